//! Canvasses the committee for this validator's callers, and answers its peers' canvasses.
//!
//! A client's lease on the epoch needs a quorum's signatures on something that it has just drawn.
//! Here the challenges of all who wait go into one tree, as in Roughtime, and peers sign its root.
//! So a client needs one connection, and validators' work does not grow with the number of clients.
//!
//! Invariant: one canvass is under way at a time, and no peer gets over [`ANSWERS_PER_S`] signatures.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_api::Canvassed;
use tidewater_types::api::Canvass;
use tidewater_types::{
    Budget, Chain, Claim, Digest, Kind, MerkleTree, SecretKey, Signature, ValidatorId, ValidatorSet,
};
use tidewater_validator::Message;

/// The least time between the beginnings of two canvasses.
const LEAST_GAP: Duration = Duration::from_millis(250);
/// The same while only patient callers wait, who renew a lease that still holds.
const PATIENT_GAP: Duration = Duration::from_secs(1);
/// A peer that was in another epoch, or had no link, is asked again after this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);
/// Twice what an honest peer asks for.
const ANSWERS_PER_S: usize = 8;

/// A finished canvass and the caller's place in its tree, or `None` if it found no quorum.
pub(crate) type Outcome = Option<(Arc<Canvassed>, usize)>;

/// `Caller` is whatever the driver answers a caller by.
pub(crate) struct Canvasser<Caller> {
    chain: Arc<Chain>,
    id: ValidatorId,
    key: SecretKey,
    linked: ValidatorSet,
    budgets: BTreeMap<ValidatorId, Budget<Instant>>,
    /// The callers of the next canvass, and when it may begin.
    waiting: Vec<(Digest, Caller)>,
    due_at: Option<Instant>,
    last_began_at: Option<Instant>,
    under_way: Option<UnderWay<Caller>>,
    /// What the driver must send, and to whom.
    pub messages: Vec<(ValidatorSet, Message)>,
    /// Whom the driver must answer.
    pub outcomes: Vec<(Caller, Outcome)>,
}

struct UnderWay<Caller> {
    /// In the epoch that is being confirmed.
    chain: Chain,
    callers: Vec<(Digest, Caller)>,
    tree: MerkleTree,
    /// By number. Each is heard once, so a liar costs one false signature.
    unheard: ValidatorSet,
    /// By seat. They are checked together, once they could be enough.
    unchecked: Vec<(ValidatorId, Signature)>,
    checked: Vec<(ValidatorId, Signature)>,
    asks_at: Instant,
    gives_up_at: Instant,
}

impl<Caller> Canvasser<Caller> {
    pub fn new(chain: Arc<Chain>, id: ValidatorId, key: SecretKey) -> Self {
        Self {
            chain,
            id,
            key,
            linked: ValidatorSet::from_iter([id]),
            budgets: BTreeMap::new(),
            waiting: Vec::new(),
            due_at: None,
            last_began_at: None,
            under_way: None,
            messages: Vec::new(),
            outcomes: Vec::new(),
        }
    }

    pub fn connected(&mut self, peer: ValidatorId) {
        self.linked.insert(peer);
    }

    pub fn disconnected(&mut self, peer: ValidatorId) {
        self.linked.remove(peer);
    }

    /// Puts a caller's challenge in the next canvass.
    pub fn add(&mut self, challenge: Digest, is_patient: bool, caller: Caller, now: Instant) {
        let gap = if is_patient { PATIENT_GAP } else { LEAST_GAP };
        let due_at = self.last_began_at.map_or(now, |at| at + gap);
        self.due_at = Some(self.due_at.map_or(due_at, |at| at.min(due_at)));
        self.waiting.push((challenge, caller));
    }

    pub fn hear(&mut self, peer: ValidatorId, message: Message, now: Instant) {
        match message {
            Message::Canvass { epoch, root } => {
                let full = || Budget::full_at(now, ANSWERS_PER_S, ANSWERS_PER_S);
                let (budget, chain) =
                    (self.budgets.entry(peer).or_insert_with(full), self.chain.latest());
                if epoch == chain.epoch() && budget.allows(now) {
                    budget.spend(1, now);
                    let signature = self.key.sign(Kind::Confirmation, &chain, root);
                    let answer = Message::Confirmed { epoch, root, signature };
                    self.messages.push((ValidatorSet::from_iter([peer]), answer));
                }
            }
            Message::Confirmed { epoch, root, signature } => {
                let is_it =
                    |it: &&mut UnderWay<_>| (it.chain.epoch(), it.tree.root()) == (epoch, root);
                if let Some(canvass) = self.under_way.as_mut().filter(is_it) {
                    canvass.hear(peer, signature);
                }
            }
            _ => {}
        }
    }

    /// When to call [`Canvasser::step`] if nothing happens first.
    pub fn deadline(&self) -> Option<Instant> {
        self.under_way.as_ref().map(|it| it.asks_at).or(self.due_at)
    }

    pub fn step(&mut self, now: Instant) {
        // The same callers are canvassed for in the new epoch, which its hand-over shows them.
        if let Some(ended) =
            self.under_way.take_if(|it| it.chain.end_of(it.chain.epoch()).is_some())
        {
            self.waiting.extend(ended.callers);
            self.due_at = Some(now);
        }
        self.end_if_over(now);
        if self.under_way.is_none() && self.due_at.take_if(|at| *at <= now).is_some() {
            self.begin(now);
            self.end_if_over(now);
        }
        if let Some(canvass) = self.under_way.as_mut().filter(|it| it.asks_at <= now) {
            canvass.asks_at = now + ASK_AGAIN_AFTER;
            let (epoch, root) = (canvass.chain.epoch(), canvass.tree.root());
            self.messages.push((canvass.unheard, Message::Canvass { epoch, root }));
        }
    }

    fn begin(&mut self, now: Instant) {
        let (chain, callers) = (self.chain.latest(), std::mem::take(&mut self.waiting));
        let tree = Canvass::tree(callers.iter().map(|(challenge, _)| *challenge));
        let own = self.key.sign(Kind::Confirmation, &chain, tree.root());
        let mut canvass = UnderWay {
            unheard: chain.charter().validator_set(),
            chain,
            callers,
            tree,
            unchecked: Vec::new(),
            checked: Vec::new(),
            asks_at: now,
            gives_up_at: now + GIVE_UP_AFTER,
        };
        canvass.hear(self.id, own);
        (self.under_way, self.last_began_at) = (Some(canvass), Some(now));
    }

    fn end_if_over(&mut self, now: Instant) {
        let Some(canvass) = &mut self.under_way else { return };
        let quorum = canvass.chain.committee().quorum();
        if canvass.checked.len() + canvass.unchecked.len() >= quorum {
            canvass.check();
        }
        let has_quorum = canvass.checked.len() >= quorum;
        let hopeful = canvass.unchecked.len() + (canvass.unheard & self.linked).len();
        let is_hopeless = canvass.checked.len() + hopeful < quorum || canvass.gives_up_at <= now;
        let Some(UnderWay { callers, tree, mut checked, .. }) =
            self.under_way.take_if(|_| has_quorum || is_hopeless)
        else {
            return;
        };
        checked.truncate(quorum);
        checked.sort_unstable_by_key(|(seat, _)| *seat);
        let canvassed = has_quorum.then(|| Arc::new(Canvassed { tree, signatures: checked }));
        for (place, (_, caller)) in callers.into_iter().enumerate() {
            self.outcomes.push((caller, canvassed.clone().map(|it| (it, place))));
        }
    }
}

impl<Caller> UnderWay<Caller> {
    fn hear(&mut self, peer: ValidatorId, signature: Signature) {
        if self.unheard.contains(peer) {
            self.unheard.remove(peer);
            self.unchecked.extend(self.chain.seat_of(peer).map(|seat| (seat, signature)));
        }
    }

    fn check(&mut self) {
        let (chain, root) = (&self.chain, self.tree.root());
        let claim = |(seat, signature): &(ValidatorId, Signature)| {
            let key = chain.validator_key(*seat).expect("it has a seat");
            Claim::new(Kind::Confirmation, chain, root, key, signature)
        };
        let verdicts = Claim::which_hold(&Vec::from_iter(self.unchecked.iter().map(claim)));
        let judged = self.unchecked.drain(..).zip(verdicts);
        self.checked.extend(judged.filter_map(|(signed, holds)| holds.then_some(signed)));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{Epoch, Genesis, ValidatorEntry};

    use super::*;

    fn key(id: u16) -> SecretKey {
        SecretKey::from_seed([id as u8; 32])
    }

    /// Seven validators, all linked. Callers are known by their challenges' bytes.
    fn committee() -> Vec<Canvasser<u8>> {
        let entry = |id| ValidatorEntry {
            key: key(id).public(),
            address: format!("127.0.0.1:{}", id + 1),
            api: format!("http://127.0.0.1:{}", id + 11),
        };
        let genesis = Genesis {
            name: "canvass".into(),
            test: true,
            assets: vec!["USD".into()],
            venues: vec![key(99).public()],
            validators: (0..7).map(entry).collect(),
            ..Genesis::default()
        };
        let chain = Arc::new(Chain::new(genesis).unwrap());
        let linked = |id| Canvasser {
            linked: ValidatorSet::below(7),
            ..Canvasser::new(chain.clone(), ValidatorId(id), key(id))
        };
        (0..7).map(linked).collect()
    }

    /// Steps validator 0, and brings it the answers of the `peers`. Says how many it has asked.
    fn exchange(all: &mut [Canvasser<u8>], peers: &[u16], now: Instant) -> usize {
        all[0].step(now);
        let asks = std::mem::take(&mut all[0].messages);
        for (to, ask) in &asks {
            for peer in to.iter().filter(|peer| peers.contains(&peer.0)) {
                all[peer.index()].hear(ValidatorId(0), ask.clone(), now);
                for (_, answer) in std::mem::take(&mut all[peer.index()].messages) {
                    all[0].hear(peer, answer, now);
                }
            }
        }
        all[0].step(now);
        asks.iter().map(|(to, _)| to.len()).sum()
    }

    fn confirmed(canvasser: &mut Canvasser<u8>) -> Vec<bool> {
        let confirms = |(caller, outcome): (u8, Outcome)| {
            let Some((it, place)) = outcome else { return false };
            let (path, signatures) = (it.tree.path(place), it.signatures.clone());
            let canvass = Canvass { hand_overs: Vec::new(), path, signatures };
            assert!(canvass.confirms(&canvasser.chain, Digest([caller; 32])));
            assert!(!canvass.confirms(&canvasser.chain, Digest([!caller; 32])));
            true
        };
        canvasser.outcomes.drain(..).map(confirms).collect()
    }

    #[test]
    fn one_request_to_each_peer_serves_any_number_of_callers() {
        let (mut all, now) = (committee(), Instant::now());
        (0..100).for_each(|caller| all[0].add(Digest([caller; 32]), true, caller, now));
        assert_eq!(exchange(&mut all, &[1, 2, 3, 4], now), 6);
        assert_eq!(confirmed(&mut all[0]), [true; 100]);

        all[0].add(Digest([1; 32]), true, 1, now);
        assert_eq!(exchange(&mut all, &[1, 2, 3, 4], now + LEAST_GAP), 0);
        all[0].add(Digest([2; 32]), false, 2, now);
        assert_eq!(exchange(&mut all, &[1, 2, 3, 4], now + LEAST_GAP), 6);
        assert_eq!(confirmed(&mut all[0]), [true; 2]);
        assert_eq!(all[0].deadline(), None);
    }

    #[test]
    fn false_signatures_are_left_out_and_the_silent_are_asked_again() {
        let (mut all, now) = (committee(), Instant::now());
        (all[1].key, all[2].key) = (key(3), key(3));
        all[0].add(Digest([1; 32]), false, 1, now);
        exchange(&mut all, &[1, 2, 3, 4], now);
        assert_eq!(confirmed(&mut all[0]), [false; 0]);
        assert_eq!(exchange(&mut all, &[1, 2, 5, 6], now + ASK_AGAIN_AFTER), 2);
        assert_eq!(confirmed(&mut all[0]), [true]);
    }

    #[test]
    fn with_no_quorum_callers_are_refused_and_at_once_if_the_links_show_it() {
        let (mut all, now) = (committee(), Instant::now());
        all[0].add(Digest([1; 32]), false, 1, now);
        exchange(&mut all, &[1, 2, 3], now);
        exchange(&mut all, &[1, 2, 3], now + GIVE_UP_AFTER);
        assert_eq!(confirmed(&mut all[0]), [false]);

        (4..7).for_each(|peer| all[0].disconnected(ValidatorId(peer)));
        all[0].add(Digest([1; 32]), false, 1, now + GIVE_UP_AFTER);
        assert_eq!(exchange(&mut all, &[], now + GIVE_UP_AFTER), 0);
        assert_eq!(confirmed(&mut all[0]), [false]);
    }

    #[test]
    fn a_peer_gets_few_signatures_and_none_for_another_epoch() {
        let (mut all, now) = (committee(), Instant::now());
        let ask = |epoch| Message::Canvass { epoch: Epoch(epoch), root: Digest([1; 32]) };
        all[0].hear(ValidatorId(1), ask(1), now);
        assert!(all[0].messages.is_empty());
        (0..1000).for_each(|_| all[0].hear(ValidatorId(1), ask(0), now));
        all[0].hear(ValidatorId(2), ask(0), now);
        assert_eq!(all[0].messages.len(), ANSWERS_PER_S + 1);
    }
}
