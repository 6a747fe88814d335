//! Rollback protection. A **witness** is a certified header that a client or a peer shows to this
//! validator, whose disk may be an old image that looks intact.
//!
//! ```text
//!           shown one above its own heights
//!   level ─────────────────────────────────▶ below: signs no new header, keeps the witness on
//!     │   ◀─────────────────────────────────   │    disk, and passes it on
//!     │          reaches the same header       │
//!     │ holds another header of that height    │ reaches another header of that height
//!     └──────────────▶ forked ◀────────────────┘
//!                      does nothing but show both headers to its peers, also after a restart
//! ```
//!
//! A forked validator still takes hand-overs. One may show that its witness could have been forged,
//! as with a key that was retired while it was away. But a true witness looks the same. So it is
//! then **unjoined**: it enters the new epoch, still halted, and fetches heights but no checkpoint.
//! It goes on only once those have joined its own history to the hand-over's base.
//!
//! Invariant: no header is signed that could contradict a witness. Vertices are still signed below
//! one, once the graph leads to it: after a loss of power, it may take new rounds to get there.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use schemars::JsonSchema;
use serde::Serialize;
use tidewater_store::KeptWitness;
use tidewater_types::{
    Certificate, CertifiedHeader, Chain, Digest, Epoch, Fate, Header, Height, ProofError,
    ValidatorId,
};

use super::{History, MAX_UNCERTIFIED};
use crate::context::Context;
use crate::disk::Withheld;
use crate::{Budget, Config, Effect, Message, Record, Status, Unsent, Urgency};

/// How many of one peer's witnesses are checked in a second, and twice as many at once. An honest
/// peer shows one on connecting, and then at most one in each `answer_within`.
const CHECKS_PER_S: usize = 2;

/// A verified header that this validator has been shown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Witness(KeptWitness);

impl Witness {
    /// Verifies what was `shown`, unless it is no news. `held` is the validator's own header of
    /// [`CertifiedHeader::signed_header`]'s height, if it has one.
    pub fn check(
        shown: &CertifiedHeader,
        held: Option<Arc<CertifiedHeader>>,
        chain: &Chain,
    ) -> Result<Option<Self>, ProofError> {
        let header = *shown.signed_header();
        assert!(held.as_ref().is_none_or(|ours| ours.header.height == header.height));
        if held.as_ref().is_some_and(|ours| ours.header == header) {
            return Ok(None);
        }
        if let Some(refuting) = Self::refuting(shown, chain) {
            return Ok(Some(refuting));
        }
        shown.verify(chain)?;
        Ok(Some(Self(KeptWitness { shown: as_signed(shown), ours: held })))
    }

    /// The proof of a fork, if `shown` has payments that a hand-over claimed not to give up. This
    /// validator's side of it is that hand-over's base.
    fn refuting(shown: &CertifiedHeader, chain: &Chain) -> Option<Self> {
        let header = chain.end_of(shown.header.epoch())?;
        let shown = Some(as_signed(shown)).filter(|it| it.refuse_fork(chain).is_err())?;
        let ours = Arc::new(CertifiedHeader { header, certificate: Certificate::default() });
        Some(Self(KeptWitness { shown, ours: Some(ours) }))
    }

    /// The answer to an [`Effect::Compare`]: a witness, if `history` has another header.
    pub fn compare(shown: &CertifiedHeader, history: &impl History, chain: &Chain) -> Option<Self> {
        let held = history.height(shown.signed_header().height)?.certified.clone();
        Self::check(shown, Some(held), chain).ok()?
    }
}

/// Two headers of one height, of which at least the one that was shown is certified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema, thiserror::Error)]
#[error(
    "this validator has halted, since the chain has forked: at height {height} it has the header \
     {ours}, and was shown a certificate for {shown}; keep its data folder, and see \"A fork\" in \
     docs/operators/recovering.md"
)]
pub struct Fork {
    /// The height. The histories may have parted earlier.
    pub height: Height,
    /// The digest of this validator's header.
    pub ours: Digest,
    /// The digest of the header that it was shown.
    pub shown: Digest,
}

impl Fork {
    fn between(ours: &Header, shown: &Header) -> Self {
        Self { height: shown.height, ours: ours.digest(), shown: shown.digest() }
    }
}

pub(super) struct Witnesses {
    config: Config,
    /// The last certified headers, oldest first. It has all that the log may not be able to read
    /// yet.
    recent: VecDeque<Arc<CertifiedHeader>>,
    /// The witnesses that are neither certified nor computed here. The lower ones are kept too, or
    /// liars could silence a slow validator by always showing a higher one before it gets there.
    ahead: BTreeMap<Height, Arc<CertifiedHeader>>,
    /// Since when there have been any.
    below_since: Duration,
    /// The height of the one that the disk and the peers were last given.
    spread: Height,
    spread_at: Duration,
    has_certified: bool,
    checks: BTreeMap<ValidatorId, Budget>,
    /// The two headers of a fork, of which the first is the next to be shown to peers.
    forked: Option<(Fork, [Arc<CertifiedHeader>; 2])>,
    /// The one of them that it was shown, and the latest epoch in which that is known to count.
    proof: Option<(Arc<CertifiedHeader>, Epoch)>,
    /// The fork and the epoch of our side of it, until our history leads to that epoch's end.
    unjoined: Option<(Fork, Epoch)>,
}

impl Witnesses {
    pub(super) fn new(
        config: &Config,
        tip: Option<Arc<CertifiedHeader>>,
        stored: Option<KeptWitness>,
        cx: &mut Context,
    ) -> Self {
        let mut witnesses = Self {
            config: config.clone(),
            recent: tip.into_iter().collect(),
            ahead: BTreeMap::new(),
            below_since: cx.now,
            spread: Height(0),
            spread_at: cx.now,
            has_certified: false,
            checks: BTreeMap::new(),
            forked: None,
            proof: None,
            unjoined: None,
        };
        let Some(stored) = stored else { return witnesses };
        if still_proves(&stored.shown, &config.chain) {
            witnesses.take(Witness(stored.clone()), cx);
        }
        if let KeptWitness { shown, ours: Some(ours) } = stored
            && witnesses.forked.is_none()
            && !witnesses.has_finished(ours.header.epoch())
            && shown.verify_signatures(&config.chain).is_ok()
        {
            let fork = Fork::between(&ours.header, &shown.header);
            witnesses.unjoined = Some((fork, ours.header.epoch()));
            cx.outbox.push(Effect::Forked(fork));
        }
        witnesses
    }

    /// Goes on in the later epoch of `config`, where no earlier witness counts.
    pub(super) fn enter(&mut self, config: &Config, cx: &mut Context) {
        *self = Self { unjoined: self.unjoined, ..Self::new(config, self.tip(), None, cx) };
    }

    /// Whether it may be on the lost side of a fork, whether or not the proof still counts.
    pub(super) fn is_unjoined(&self) -> bool {
        self.unjoined.is_some()
    }

    /// Ends the halt, if the proof is void and our history has reached the hand-over's base.
    pub(super) fn rejoin(&mut self, cx: &mut Context) {
        if self.forked.is_none() && self.unjoined.is_some_and(|(_, it)| self.has_finished(it)) {
            self.unjoined = None;
            store(None, cx);
            cx.outbox.push(Effect::Unforked);
        }
    }

    /// Whether the last certified header is the base that ended `epoch`, or of a later epoch.
    fn has_finished(&self, epoch: Epoch) -> bool {
        let base = self.config.chain.end_of(epoch);
        self.recent.back().is_some_and(|tip| tip.header.epoch() > epoch || Some(tip.header) == base)
    }

    pub(super) fn tip(&self) -> Option<Arc<CertifiedHeader>> {
        self.recent.back().cloned()
    }

    pub(super) fn fork(&self) -> Option<Fork> {
        self.forked.as_ref().map(|(fork, _)| *fork)
    }

    /// Whether it has halted for a header that a later hand-over shows to prove nothing.
    pub(super) fn is_fork_void(&mut self) -> bool {
        let (chain, known) = (&self.config.chain, self.config.chain.latest().epoch());
        // The check is dear, and only another hand-over can change its result.
        let shown = self.proof.as_mut().filter(|(_, checked_in)| *checked_in < known);
        shown.is_some_and(|(shown, checked_in)| {
            *checked_in = known;
            !still_proves(shown, chain)
        })
    }

    /// Whether a header that no certificate bears out may be signed.
    pub(super) fn allow_signing(&self) -> bool {
        self.ahead.is_empty() && self.unjoined.is_none()
    }

    /// The height of the highest witness that is not yet reached.
    pub(super) fn ahead(&self) -> Option<Height> {
        self.ahead.keys().next_back().copied()
    }

    pub(super) fn ahead_at(&self, height: Height) -> Option<&Header> {
        self.ahead.get(&height).map(|shown| &shown.header)
    }

    /// A height to fetch although `f + 1` peers may not claim it, since this validator has not got
    /// there by itself.
    pub(super) fn awaited(&self) -> Height {
        self.spread
    }

    /// The highest certified header that is known here.
    pub(super) fn highest_header(&self) -> Option<&Header> {
        self.ahead.values().next_back().or(self.recent.back()).map(|highest| &highest.header)
    }

    /// What a peer is shown when it connects.
    pub(super) fn highest(&self) -> Option<Arc<CertifiedHeader>> {
        self.ahead.values().next_back().or(self.recent.back()).map(|highest| as_signed(highest))
    }

    /// Checks what a peer shows, unless that is no news or is for the log to compare.
    pub(super) fn hear(
        &mut self,
        from: ValidatorId,
        shown: Arc<CertifiedHeader>,
        cx: &mut Context,
    ) -> Option<Witness> {
        let header = shown.signed_header();
        let held = self.held(header.height).cloned();
        if self.is_no_witness(header) || held.as_ref().is_some_and(|ours| ours.header == *header) {
            return None;
        }
        // A check costs `f + 1` signatures or a read of the disk, so each peer gets only a few.
        let checks = self.checks.entry(from).or_insert(Budget::new(CHECKS_PER_S, 2 * CHECKS_PER_S));
        if !checks.allows(cx.now) {
            return None;
        }
        checks.spend(1, cx.now);
        let chain = &self.config.chain;
        if header.epoch() != chain.epoch() && chain.fate(header.into()) == Fate::Forked {
            return Witness::refuting(&shown, &self.config.chain);
        }
        // An old height must be read from the log, on another thread. A certificate with more
        // signatures than there are validators is refused below instead, so that it takes no room
        // in that queue.
        let fits = shown.certificate.signatures.len() <= self.config.chain.committee().size();
        if held.is_none() && header.height <= self.height() && fits {
            cx.outbox.push(Effect::Compare(from, as_signed(&shown)));
            return None;
        }
        let checked = Witness::check(&shown, held, &self.config.chain);
        checked.inspect_err(|_| cx.nonsense(from, "showed a false certificate")).ok()?
    }

    /// Takes a witness, and returns its header if that is above the certified heights.
    pub(super) fn take(
        &mut self,
        Witness(KeptWitness { shown, ours }): Witness,
        cx: &mut Context,
    ) -> Option<Arc<CertifiedHeader>> {
        let height = shown.header.height;
        if self.is_no_witness(&shown.header) {
            return None;
        }
        if let Some(ours) = ours.or_else(|| self.held(height).cloned()) {
            self.halt_unless_same(shown, ours, cx);
            return None;
        }
        // The hand-over already binds this validator to the heights of an epoch that has ended.
        if height <= self.height() || shown.header.epoch() != self.config.chain.epoch() {
            return None;
        }
        if self.ahead.is_empty() {
            self.below_since = cx.now;
        }
        self.ahead.insert(height, shown.clone());
        // When there are too many, the lowest stay, which will be reached first, and the highest,
        // which is the one to pass on.
        if self.ahead.len() as u64 > MAX_UNCERTIFIED
            && let Some(&second_highest) = self.ahead.keys().nth_back(1)
        {
            self.ahead.remove(&second_highest);
        }
        Some(shown)
    }

    /// Compares a header that was computed from a committed height, and returns the witness that
    /// certifies it, if there is one.
    pub(super) fn computed(
        &mut self,
        header: &Header,
        cx: &mut Context,
    ) -> Option<Arc<CertifiedHeader>> {
        let shown = self.ahead.remove(&header.height)?;
        let certificate = Certificate { descendants: Vec::new(), signatures: Vec::new() };
        let ours = Arc::new(CertifiedHeader { header: *header, certificate });
        self.halt_unless_same(shown.clone(), ours, cx);
        self.forked.is_none().then_some(shown)
    }

    /// Compares a header that peers have served, and says whether it may be adopted.
    pub(super) fn admit(&mut self, fetched: &Arc<CertifiedHeader>, cx: &mut Context) -> bool {
        if let Some(shown) = self.ahead.get(&fetched.header.height) {
            self.halt_unless_same(shown.clone(), fetched.clone(), cx);
        }
        // The chain has gone on from another header than ours, so the fork was true.
        if let Some((fork, _)) = self.unjoined
            && self.recent.back().is_some_and(|tip| tip.header.digest() != fetched.header.previous)
        {
            self.forked.get_or_insert((fork, [as_signed(fetched), as_signed(fetched)]));
        }
        self.forked.is_none()
    }

    /// Takes the new last height, while the log is `synced` to that one.
    pub(super) fn certified(
        &mut self,
        tip: &Arc<CertifiedHeader>,
        synced: Height,
        cx: &mut Context,
    ) {
        debug_assert!(tip.header.height > self.height(), "`recent` is searched by height");
        self.has_certified = true;
        // We have jumped over this witness with a checkpoint, and will never have a header of its
        // height. Only peers that hold that height can still compare it.
        if let Some((_, passed)) = self.ahead.range(..tip.header.height).next_back() {
            cx.outbox.broadcast(&Message::Witness(passed.clone()), Urgency::Now);
        }
        self.ahead = self.ahead.split_off(&(tip.header.height + 1));
        self.recent.push_back(tip.clone());
        // A client's witness may have been looked up in the log a moment before its height came.
        while self.recent.pop_front_if(|it| it.header.height + MAX_UNCERTIFIED < synced).is_some() {
        }
    }

    /// Gives the disk and the peers the highest witness, if it is not soon reached. On a running
    /// chain most are a height or two ahead, and each would cost a sync and `n` messages.
    pub(super) fn spread(&mut self, cx: &mut Context) {
        debug_assert!(self.ahead.keys().next().is_none_or(|lowest| *lowest > self.height()));
        let tuning = &self.config.tuning;
        if cx.now < self.spread_at {
            return;
        }
        let shown = if let Some((_, headers)) = &mut self.forked {
            // A peer compares one header at a time, and may be on either side of the fork.
            headers.swap(0, 1);
            headers[1].clone()
        } else if let Some((&height, highest)) = self.ahead.last_key_value()
            && height > self.spread
            // The disk keeps one witness, which must stay the fork's.
            && self.unjoined.is_none()
            && (!self.has_certified || cx.now >= self.below_since + tuning.stall)
        {
            self.spread = height;
            store(Some(KeptWitness { shown: highest.clone(), ours: None }), cx);
            highest.clone()
        } else {
            return;
        };
        self.spread_at = cx.now + tuning.answer_within;
        cx.outbox.broadcast(&Message::Witness(shown), Urgency::Now);
    }

    pub(super) fn describe(&self, status: &mut Status) {
        status.witness_height = self.ahead();
        status.fork = self.unjoined.map(|(fork, _)| fork);
    }

    fn height(&self) -> Height {
        self.recent.back().map(|tip| tip.header.height).unwrap_or_default()
    }

    fn held(&self, height: Height) -> Option<&Arc<CertifiedHeader>> {
        let recent = self.recent.binary_search_by_key(&height, |it| it.header.height);
        recent.map(|at| &self.recent[at]).ok().or_else(|| self.ahead.get(&height))
    }

    /// Whether a header is of another epoch, in which its certificate proves no fork. Otherwise
    /// given-up receipts would halt the chain for ever, and so could retired keys.
    fn is_no_witness(&self, header: &Header) -> bool {
        let (chain, epoch) = (&self.config.chain, header.epoch());
        if epoch >= chain.epoch() {
            return epoch > chain.epoch();
        }
        match chain.fate(header.into()) {
            Fate::Forked => false,
            Fate::Stands => chain.is_forgeable(epoch) || chain.fate_of_lost(epoch) == Fate::GivenUp,
            Fate::DroppedEmpty | Fate::GivenUp | Fate::Unknown => true,
        }
    }

    fn halt_unless_same(
        &mut self,
        shown: Arc<CertifiedHeader>,
        ours: Arc<CertifiedHeader>,
        cx: &mut Context,
    ) {
        if ours.header == shown.header || self.forked.is_some() {
            return;
        }
        // A header that we only computed proves nothing to a peer.
        let is_certified = !ours.certificate.signatures.is_empty();
        let for_peers = [shown.clone(), if is_certified { ours.clone() } else { shown.clone() }];
        let fork = Fork::between(&ours.header, &shown.header);
        self.unjoined = Some((fork, ours.header.epoch()));
        self.forked = Some((fork, for_peers));
        self.proof = Some((shown.clone(), self.config.chain.epoch()));
        self.spread_at = cx.now;
        // With both headers on disk, a restart halts again instead of signing on one side of the
        // fork.
        store(Some(KeptWitness { shown, ours: Some(ours) }), cx);
        cx.outbox.push(Effect::Forked(fork));
    }
}

/// Whether a header that was once verified still counts, by the hand-overs that are known now. One
/// that refutes a hand-over fails to verify for that very reason, and must still halt the validator.
fn still_proves(shown: &CertifiedHeader, chain: &Chain) -> bool {
    matches!(shown.verify(chain), Ok(()) | Err(ProofError::Refutes(_)))
}

fn store(witness: Option<KeptWitness>, cx: &mut Context) {
    cx.outbox.push(Effect::Append(Record::Witness(witness)));
    cx.outbox.push(Effect::Sync(Unsent::new(Withheld::Nothing)));
}

/// The header that the signatures are on, which is the highest that they certify.
fn as_signed(certified: &CertifiedHeader) -> Arc<CertifiedHeader> {
    let signatures = certified.certificate.signatures.clone();
    let certificate = Certificate { descendants: Vec::new(), signatures };
    Arc::new(CertifiedHeader { header: *certified.signed_header(), certificate })
}
