//! What this validator thinks of each peer, and how much it will do for it.
//!
//! All of this is local opinion. It changes whom we cite, wait for, ask and serve, and never what
//! is valid or committed. Every penalty expires, because honest validators earn them too, after a
//! partition or a rollback.

use std::time::Duration;

use tidewater_consensus::{Company, Graph, Parking};
use tidewater_types::{Committee, Height, Round, ValidatorId, ValidatorSet};

use crate::Evidence;
use crate::budget::Budget;
use crate::history::SLICE_BYTES;

/// What all peers together may be relayed, be served, make us hold in twins, and be answered.
const RELAY_BYTES_PER_S: usize = 64 << 20;
const HISTORY_BYTES_PER_S: usize = 256 << 20;
const TWIN_BYTES_PER_S: usize = 16 << 20;
const ANSWER_BYTES_PER_S: usize = 4 << 20;
const BURST_BYTES: usize = 1 << 20;

const SHUN_FOR_WITHHOLDING: Duration = Duration::from_secs(10);
const SHUN_FOR_OFFENCE: Duration = Duration::from_secs(60);
const MAX_SHUN: Duration = Duration::from_secs(3600);
/// A peer that sends what no honest validator would is heard only for its vertices, for this long.
const MUTE: Duration = Duration::from_secs(5);
/// A peer's last vertices may still come by way of others for this long after its link has gone.
const LAST_WORDS: Duration = Duration::from_millis(200);
/// A peer is complained of when this many rounds pass without a usable vertex from it.
const IDLE_ROUNDS: u64 = 3;
/// A link this young may have missed vertices through nobody's fault.
const YOUNG_LINK: Duration = Duration::from_secs(1);

pub(crate) struct Peer {
    /// The latest height and round that it claims to have reached.
    pub(crate) height: Height,
    pub(crate) round: Round,
    /// Its relays are welcome until then.
    pub(crate) asked_until: Duration,
    pub(crate) relays: Budget,
    pub(crate) history: Budget,
    pub(crate) twins: Budget,
    pub(crate) answers: Budget,
    pub(crate) evidence: Option<Evidence>,
    /// Offences up to this round have been paid for.
    convicted_through: Round,
    connected_at: Duration,
    muted_until: Duration,
    gagged_until: Duration,
    shunned_until: Duration,
    times_shunned: u32,
    /// The round of the last vertex that it sent itself, and of a later one that we had to fetch.
    delivered: Round,
    owed: Option<Round>,
    /// How far its vertices had both come and been accepted, and for how many of our rounds since.
    kept_up_to: Round,
    idle_rounds: u64,
    complaints: ValidatorSet,
}

pub(crate) struct Peers {
    me: ValidatorId,
    committee: Committee,
    peers: Vec<Peer>,
    connected: ValidatorSet,
    /// Those whose links have just gone, and when to stop expecting their last vertices.
    departed: (ValidatorSet, Duration),
    /// Shunned for a time, for what we saw ourselves.
    sentenced: ValidatorSet,
    /// Shunned until they send us a vertex themselves.
    owing: ValidatorSet,
    /// Shunned until a vertex that they send us can be accepted.
    idle: ValidatorSet,
    /// How many peers complain of each validator.
    complaint_counts: Vec<usize>,
    /// Shunned because `f + 1` peers complain.
    denounced: ValidatorSet,
    /// Where the next choice of a peer starts, so that requests are spread.
    turn: usize,
}

impl Peers {
    pub(crate) fn new(committee: Committee, me: ValidatorId) -> Self {
        let share = |total| total / committee.size();
        let peer = |_| Peer {
            height: Height(0),
            round: Round(0),
            asked_until: Duration::ZERO,
            relays: Budget::new(
                share(RELAY_BYTES_PER_S),
                BURST_BYTES.max(share(RELAY_BYTES_PER_S)),
            ),
            history: Self::history_budget(committee, 4),
            twins: Budget::new(share(TWIN_BYTES_PER_S), BURST_BYTES),
            answers: Budget::new(share(ANSWER_BYTES_PER_S), BURST_BYTES / 16),
            evidence: None,
            convicted_through: Round(0),
            connected_at: Duration::ZERO,
            muted_until: Duration::ZERO,
            gagged_until: Duration::ZERO,
            shunned_until: Duration::ZERO,
            times_shunned: 0,
            delivered: Round(0),
            owed: None,
            kept_up_to: Round(0),
            idle_rounds: 0,
            complaints: ValidatorSet::default(),
        };
        Self {
            me,
            committee,
            peers: committee.members().map(peer).collect(),
            connected: ValidatorSet::default(),
            departed: Default::default(),
            sentenced: ValidatorSet::default(),
            owing: ValidatorSet::default(),
            idle: ValidatorSet::default(),
            complaint_counts: vec![0; committee.size()],
            denounced: ValidatorSet::default(),
            turn: me.index(),
        }
    }

    /// The rate at which one validator serves history to another, with a burst of some slices.
    pub(crate) fn history_budget(committee: Committee, slices: usize) -> Budget {
        Budget::new(HISTORY_BYTES_PER_S / committee.size(), slices * SLICE_BYTES)
    }

    pub(crate) fn get(&self, id: ValidatorId) -> &Peer {
        &self.peers[id.index()]
    }

    pub(crate) fn get_mut(&mut self, id: ValidatorId) -> &mut Peer {
        &mut self.peers[id.index()]
    }

    pub(crate) fn connect(&mut self, id: ValidatorId, now: Duration) {
        self.connected.insert(id);
        self.get_mut(id).connected_at = now;
    }

    /// What the peer claimed goes with the link: it may come back with less.
    pub(crate) fn disconnect(&mut self, id: ValidatorId, now: Duration) {
        if self.departed.0.is_empty() {
            self.departed.1 = now + LAST_WORDS;
        }
        self.departed.0.insert(id);
        self.owing.remove(id);
        self.connected.remove(id);
        self.hear_complaints(id, ValidatorSet::default());
        let peer = self.get_mut(id);
        (peer.height, peer.round, peer.delivered, peer.owed, peer.idle_rounds) = Default::default();
    }

    pub(crate) fn connected(&self) -> ValidatorSet {
        self.connected
    }

    pub(crate) fn shunned(&self) -> ValidatorSet {
        let mut shunned = self.accused() | self.denounced;
        shunned.remove(self.me);
        shunned
    }

    /// Those that we shun for a set time, for what we saw ourselves.
    pub(crate) fn sentenced(&self) -> ValidatorSet {
        self.sentenced
    }

    /// Those that we shun for what we saw ourselves, and complain of.
    pub(crate) fn accused(&self) -> ValidatorSet {
        self.sentenced | self.owing | self.idle
    }

    pub(crate) fn company(&self, graph: &Graph, parking: &Parking) -> Company {
        let (mut connected, shunned) = (self.connected | self.departed.0, self.shunned());
        connected.insert(self.me);
        Company {
            connected,
            shunned,
            outcast: shunned & (self.sentenced | self.denounced),
            sought: parking.sought(graph, graph.top(), shunned),
            parked: parking.authors(graph.top()),
        }
    }

    /// The highest value that an honest peer claims too, if `f + 1` are connected.
    pub(crate) fn vouched<T: Ord + Copy>(&self, claim: impl Fn(&Peer) -> T) -> Option<T> {
        let mut claims: Vec<_> = self.connected.iter().map(|id| claim(self.get(id))).collect();
        let rank = claims.len().checked_sub(self.committee.one_honest())?;
        Some(*claims.select_nth_unstable(rank).1)
    }

    /// The next connected peer in turn that `suits`, passing over the shunned if another does.
    pub(crate) fn choose(
        &mut self,
        suits: impl Fn(ValidatorId, &Peer) -> bool,
    ) -> Option<ValidatorId> {
        let size = self.committee.size();
        let in_turn = (1..=size).map(|step| ValidatorId(((self.turn + step) % size) as u16));
        let find = |among: ValidatorSet| {
            in_turn.clone().find(|id| among.contains(*id) && suits(*id, self.get(*id)))
        };
        let chosen = find(self.connected - self.shunned()).or_else(|| find(self.connected))?;
        self.turn = chosen.index();
        Some(chosen)
    }

    /// The connected peers, starting after this validator and going round.
    pub(crate) fn neighbours(&self) -> impl Iterator<Item = ValidatorId> {
        let after = self.connected.iter().filter(|id| *id > self.me);
        after.chain(self.connected.iter().filter(|id| *id < self.me))
    }

    pub(crate) fn mute(&mut self, id: ValidatorId, why: &str, now: Duration) {
        tracing::debug!(peer = %id, why, "ignoring a peer for a while");
        self.get_mut(id).muted_until = now + MUTE;
    }

    /// Stops hearing even the vertices of a peer that makes us check false ones.
    pub(crate) fn gag(&mut self, id: ValidatorId, now: Duration) {
        self.mute(id, "sent an invalid vertex", now);
        self.get_mut(id).gagged_until = now + MUTE;
    }

    pub(crate) fn is_gagged(&self, id: ValidatorId, now: Duration) -> bool {
        now < self.get(id).gagged_until
    }

    pub(crate) fn is_muted(&self, id: ValidatorId, now: Duration) -> bool {
        now < self.get(id).muted_until
    }

    /// Whether evidence from `round` against `author` would change anything.
    pub(crate) fn wants_evidence(&self, author: ValidatorId, round: Round) -> bool {
        let peer = self.get(author);
        peer.evidence.is_none()
            || !self.sentenced.contains(author) && round > peer.convicted_through
    }

    pub(crate) fn convict(&mut self, evidence: Evidence, through: Round, now: Duration) {
        let (author, offence) = (evidence.first.author(), evidence.offence());
        tracing::warn!(%author, round = %evidence.first.round(), ?offence, "a validator is convicted");
        let peer = self.get_mut(author);
        (peer.evidence, peer.convicted_through) = (Some(evidence), through);
        self.shun(author, SHUN_FOR_OFFENCE, now);
    }

    /// Notes that a current vertex had to be fetched. Its author owes it until it sends one itself.
    pub(crate) fn note_fetched(&mut self, author: ValidatorId, round: Round, now: Duration) {
        let linked = self.connected.contains(author);
        let peer = self.get_mut(author);
        let is_since_last = peer.delivered > Round(0) && round > peer.delivered;
        if linked && is_since_last && now >= peer.connected_at + YOUNG_LINK {
            peer.owed.get_or_insert(round);
            self.owing.insert(author);
        }
    }

    /// Notes that an author sent its vertex itself. A link keeps order, so if this is the one that
    /// it owes it was only slow, and if it is a later one it left us out.
    pub(crate) fn note_delivered(&mut self, author: ValidatorId, round: Round, now: Duration) {
        let peer = self.get_mut(author);
        peer.delivered = round;
        let Some(owed) = peer.owed.take_if(|owed| *owed <= round) else { return };
        self.owing.remove(author);
        if owed < round && !self.sentenced.contains(author) {
            tracing::info!(%author, "shunning a validator whose vertices have to be fetched");
            self.shun(author, SHUN_FOR_WITHHOLDING, now);
        }
    }

    /// Notes, once a round, who has sent us nothing usable lately. A withholder's vertices may
    /// never be fetched with success, and those that it serves must be told all the same.
    pub(crate) fn take_attendance(&mut self, graph: &Graph) {
        let is_idle = |id: &ValidatorId| {
            let peer = &mut self.peers[id.index()];
            let reached = peer.delivered.min(graph.latest(*id));
            let advanced = std::mem::replace(&mut peer.kept_up_to, reached) != reached;
            peer.idle_rounds = if advanced { 0 } else { peer.idle_rounds + 1 };
            peer.idle_rounds >= IDLE_ROUNDS
        };
        self.idle = self.connected.iter().filter(is_idle).collect();
    }

    /// Takes a peer's latest complaints. They are how the few that a withholder does serve learn
    /// to stop citing it.
    pub(crate) fn hear_complaints(&mut self, from: ValidatorId, authors: ValidatorSet) {
        let earlier = std::mem::replace(&mut self.get_mut(from).complaints, authors);
        for author in self.committee.members() {
            let count = &mut self.complaint_counts[author.index()];
            *count = *count + usize::from(authors.contains(author))
                - usize::from(earlier.contains(author));
            if *count >= self.committee.one_honest() {
                self.denounced.insert(author);
            } else {
                self.denounced.remove(author);
            }
        }
    }

    pub(crate) fn expire(&mut self, now: Duration) {
        if now >= self.departed.1 {
            self.departed.0 = ValidatorSet::default();
        }
        let still = |id: &ValidatorId| now < self.get(*id).shunned_until;
        self.sentenced = self.sentenced.iter().filter(still).collect();
    }

    fn shun(&mut self, author: ValidatorId, first_time: Duration, now: Duration) {
        let peer = self.get_mut(author);
        peer.shunned_until = now + MAX_SHUN.min(first_time * 4u32.pow(peer.times_shunned.min(5)));
        peer.times_shunned += 1;
        self.sentenced.insert(author);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUSPECT: ValidatorId = ValidatorId(6);

    /// Validator 0 of seven, linked to everyone.
    fn linked() -> Peers {
        let mut peers = Peers::new(Committee::of(7), ValidatorId(0));
        (1..7).for_each(|id| peers.connect(ValidatorId(id), Duration::ZERO));
        peers
    }

    fn shuns_at(peers: &mut Peers, now: Duration) -> bool {
        peers.expire(now);
        peers.shunned().contains(SUSPECT)
    }

    #[test]
    fn liars_alone_vouch_for_nothing() {
        let mut peers = linked();
        for (id, height) in [(1, u64::MAX), (2, u64::MAX), (3, 8), (4, 7)] {
            peers.get_mut(ValidatorId(id)).height = Height(height);
        }
        assert_eq!(peers.vouched(|peer| peer.height), Some(Height(8)));
        (3..7).for_each(|id| peers.disconnect(ValidatorId(id), Duration::ZERO));
        assert_eq!(peers.vouched(|peer| peer.height), None);
    }

    #[test]
    fn it_takes_an_honest_complaint_to_have_someone_shunned() {
        let mut peers = linked();
        let complaint: ValidatorSet = [SUSPECT, ValidatorId(0)].into_iter().collect();
        [1, 2, 2].into_iter().for_each(|id| peers.hear_complaints(ValidatorId(id), complaint));
        assert!(peers.shunned().is_empty());
        peers.hear_complaints(ValidatorId(3), complaint);
        assert!(peers.shunned().iter().eq([SUSPECT]));
        peers.disconnect(ValidatorId(3), Duration::ZERO);
        assert!(peers.shunned().is_empty());
    }

    #[test]
    fn shunning_expires_and_lasts_longer_the_next_time() {
        let (mut peers, mut now) = (linked(), Duration::ZERO);
        for lasts in [1, 4].map(|times| times * SHUN_FOR_OFFENCE) {
            peers.shun(SUSPECT, SHUN_FOR_OFFENCE, now);
            now += lasts;
            assert!(shuns_at(&mut peers, now - Duration::from_millis(1)));
            assert!(!shuns_at(&mut peers, now));
        }
    }

    #[test]
    fn peers_are_chosen_in_turn_and_the_shunned_only_if_nobody_else_suits() {
        let mut peers = linked();
        peers.shun(SUSPECT, SHUN_FOR_OFFENCE, Duration::ZERO);
        let chosen: ValidatorSet = (0..5).filter_map(|_| peers.choose(|_, _| true)).collect();
        assert!(chosen.iter().eq((1..6).map(ValidatorId)));
        assert_eq!(peers.choose(|id, _| id == SUSPECT), Some(SUSPECT));
    }
}
