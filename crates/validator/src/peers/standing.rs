//! Whom this validator shuns or ignores, and for how long.
//!
//! A peer is *shunned*, which is to say left uncited, while it is *sentenced* for an offence, is
//! *owing* a vertex, is *idle*, or is *denounced* by others. Apart from that, it is *muted* or
//! *gagged* for a few seconds after a message that no honest validator would send.

use std::time::Duration;

use tidewater_consensus::Graph;
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::Peers;
use crate::Evidence;

const SENTENCE_FOR_WITHHOLDING: Duration = Duration::from_secs(10);
const SENTENCE_FOR_OFFENCE: Duration = Duration::from_secs(60);
const MAX_SENTENCE: Duration = Duration::from_secs(3600);
/// A peer that sends what no honest validator would is heard only for its vertices, for this long.
const MUTE: Duration = Duration::from_secs(5);
/// A peer is complained of when this many rounds pass without a usable vertex from it.
const IDLE_ROUNDS: u64 = 3;
/// A link this young may have missed vertices through nobody's fault.
const YOUNG_LINK: Duration = Duration::from_secs(1);

/// What this validator has seen one peer do, and the penalties that it has earned.
#[derive(Default)]
pub(super) struct Conduct {
    pub(super) connected_at: Duration,
    /// Offences up to this round have been paid for.
    convicted_through: Round,
    muted_until: Duration,
    gagged_until: Duration,
    sentenced_until: Duration,
    sentences: u32,
    /// The round of the last vertex that it sent itself, and of a later one that we had to fetch.
    delivered: Round,
    owed: Option<Round>,
    /// How far its vertices had both come and been accepted, and for how many of our rounds since.
    kept_up_to: Round,
    idle_rounds: u64,
}

impl Conduct {
    /// Only a link that lasts shows what a peer has left out.
    pub(super) fn forget_deliveries(&mut self) {
        (self.delivered, self.owed, self.idle_rounds) = Default::default();
    }
}

impl Peers {
    pub(crate) fn shunned(&self) -> ValidatorSet {
        let mut shunned = self.accused() | self.complaints.denounced();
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

    pub(crate) fn mute(&mut self, id: ValidatorId, why: &str, now: Duration) {
        tracing::debug!(peer = %id, why, "ignoring a peer for a while");
        self.get_mut(id).conduct.muted_until = now + MUTE;
    }

    /// Stops hearing even the vertices of a peer that makes us check false ones.
    pub(crate) fn gag(&mut self, id: ValidatorId, now: Duration) {
        self.mute(id, "sent an invalid vertex", now);
        self.get_mut(id).conduct.gagged_until = now + MUTE;
    }

    pub(crate) fn is_gagged(&self, id: ValidatorId, now: Duration) -> bool {
        now < self.get(id).conduct.gagged_until
    }

    pub(crate) fn is_muted(&self, id: ValidatorId, now: Duration) -> bool {
        now < self.get(id).conduct.muted_until
    }

    /// Whether evidence from `round` against `author` would change anything.
    pub(crate) fn wants_evidence(&self, author: ValidatorId, round: Round) -> bool {
        let peer = self.get(author);
        peer.evidence.is_none()
            || !self.sentenced.contains(author) && round > peer.conduct.convicted_through
    }

    pub(crate) fn convict(&mut self, evidence: Evidence, through: Round, now: Duration) {
        let (author, offence) = (evidence.first.author(), evidence.offence());
        tracing::warn!(%author, round = %evidence.first.round(), ?offence, "a validator is convicted");
        let peer = self.get_mut(author);
        (peer.evidence, peer.conduct.convicted_through) = (Some(evidence), through);
        self.sentence(author, SENTENCE_FOR_OFFENCE, now);
    }

    /// Notes that a current vertex had to be fetched. Its author owes it until it sends one itself.
    pub(crate) fn note_fetched(&mut self, author: ValidatorId, round: Round, now: Duration) {
        let linked = self.connected.contains(author);
        let conduct = &mut self.get_mut(author).conduct;
        let is_since_last = conduct.delivered > Round(0) && round > conduct.delivered;
        if linked && is_since_last && now >= conduct.connected_at + YOUNG_LINK {
            conduct.owed.get_or_insert(round);
            self.owing.insert(author);
        }
    }

    /// Notes that an author sent its vertex itself. A link keeps order, so if this is the one that
    /// it owes it was only slow, and if it is a later one it left us out.
    pub(crate) fn note_delivered(&mut self, author: ValidatorId, round: Round, now: Duration) {
        let conduct = &mut self.get_mut(author).conduct;
        conduct.delivered = round;
        let Some(owed) = conduct.owed.take_if(|owed| *owed <= round) else { return };
        self.owing.remove(author);
        if owed < round && !self.sentenced.contains(author) {
            tracing::info!(%author, "shunning a validator whose vertices have to be fetched");
            self.sentence(author, SENTENCE_FOR_WITHHOLDING, now);
        }
    }

    /// Notes, once a round, who has sent us nothing usable lately. A withholder's vertices may
    /// never be fetched with success, and those that it serves must be told all the same.
    pub(crate) fn take_attendance(&mut self, graph: &Graph) {
        let is_idle = |id: &ValidatorId| {
            let conduct = &mut self.peers[id.index()].conduct;
            let reached = conduct.delivered.min(graph.latest(*id));
            let advanced = std::mem::replace(&mut conduct.kept_up_to, reached) != reached;
            conduct.idle_rounds = if advanced { 0 } else { conduct.idle_rounds + 1 };
            conduct.idle_rounds >= IDLE_ROUNDS
        };
        self.idle = self.connected.iter().filter(is_idle).collect();
    }

    /// Takes a peer's latest complaints, in place of its earlier ones.
    pub(crate) fn hear_complaints(&mut self, from: ValidatorId, authors: ValidatorSet) {
        self.complaints.hear(from, authors);
    }

    pub(super) fn end_sentences(&mut self, now: Duration) {
        let still = |id: &ValidatorId| now < self.get(*id).conduct.sentenced_until;
        self.sentenced = self.sentenced.iter().filter(still).collect();
    }

    fn sentence(&mut self, author: ValidatorId, first_time: Duration, now: Duration) {
        let conduct = &mut self.get_mut(author).conduct;
        conduct.sentenced_until =
            now + MAX_SENTENCE.min(first_time * 4u32.pow(conduct.sentences.min(5)));
        conduct.sentences += 1;
        self.sentenced.insert(author);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::tests::{SUSPECT, linked};

    fn shuns_at(peers: &mut Peers, now: Duration) -> bool {
        peers.expire(now);
        peers.shunned().contains(SUSPECT)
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
        for lasts in [1, 4].map(|times| times * SENTENCE_FOR_OFFENCE) {
            peers.sentence(SUSPECT, SENTENCE_FOR_OFFENCE, now);
            now += lasts;
            assert!(shuns_at(&mut peers, now - Duration::from_millis(1)));
            assert!(!shuns_at(&mut peers, now));
        }
    }
}
