//! How ordering is stepped, and what it asks of the validator's other parts.

use std::time::Duration;

use tidewater_consensus::{Commit, Orderer, Resume};
use tidewater_store::{Absentees, CoreRecord};
use tidewater_types::{HeightRecord, Round, ValidatorId, ValidatorSet};

use super::Ordering;
use crate::clock::Stamper;
use crate::context::Context;
use crate::dag::proposer::{ROUNDS_TO_ACKNOWLEDGE, longest_wait};
use crate::data::parcels::Progress;
use crate::finality::Extent;
use crate::parts::{Decided, Parts};
use crate::{Config, Memory, Message, Now, ReadIndex, Urgency};

impl Ordering {
    /// Starts after the `last` certified height, with what the log held.
    pub(crate) fn start(
        config: &Config,
        last: Option<&HeightRecord>,
        memory: Memory,
        logged: &[CoreRecord],
        absentees: &Absentees,
        cx: &mut Context,
    ) -> Self {
        let chain = &config.chain;
        // Each epoch begins with an empty graph.
        let last = last.filter(|last| last.header().epoch() == chain.epoch());
        let orderer = match last {
            Some(record) => {
                Orderer::resume(chain, &record.resume).expect("an honest validator encoded it")
            }
            None => Orderer::first(chain),
        };
        let last_certified = last.map(|record| record.resume.clone());
        Self { last_certified, ..Self::new(config, orderer, memory, logged, absentees, cx) }
    }

    /// Grows the graph, reads off it every height that it decides, and takes in parcels.
    fn order(&mut self, parts: &mut Parts) {
        let Parts { cx, parcels, finality, ordered, .. } = parts;
        let has_risen = self.grow_graph(cx);
        while finality.make_room_after(Extent::of(&self.resume), cx)
            && let Some((commit, opens_reads)) =
                self.next_commit(finality.witness_of(self.resume.height + 1), cx)
        {
            parcels.ordered(&commit.parcels, &self.resume, cx);
            if opens_reads {
                finality.open_reads_from(commit.height);
            }
            let Commit { height, time, parcels, in_doubt, resume, .. } = commit;
            ordered.push_back(Decided { height, time, parcels, in_doubt, resume });
        }
        parcels.step(self.progress(), cx);
        if has_risen {
            parcels.expect(&self.expected(), &self.resume, cx.now);
        }
        if has_risen || self.far_holders.are_awaited() {
            let since = self.top() - ROUNDS_TO_ACKNOWLEDGE;
            let short = self.orderer.short_of_a_holder(&self.intake.graph, since);
            self.far_holders.review(
                short.filter_map(|id| Some((id, parcels.first_needed(&id)?))),
                &self.intake.graph,
                &cx.peers,
            );
        }
    }

    fn sign(&mut self, now: Now, parts: &mut Parts) {
        let Parts { cx, clock, parcels, finality, notes, .. } = parts;
        let doubted = self.doubted(clock, cx.now);
        let stamp = clock.step(now, cx);
        if self.is_closed {
            return;
        }
        self.try_clear(finality, stamp.unwrap_or(now.timestamp), cx);
        let latest_at = |moment| clock.latest_at(moment, now);
        let now = stamp.map(|timestamp| Now { timestamp, ..now });
        let awaited = finality.tip().and_then(|tip| notes.awaited(tip.timestamp));
        let (unheard, chain) = (self.unheard(awaited), self.config.chain.clone());
        let contents = |round, resume: &Resume| {
            let most = crate::dag::bounded::most_acknowledgements(chain.committee());
            let acks = parcels.acknowledge(round, most, resume, latest_at);
            (acks, notes.take(&chain))
        };
        let age_ms = stamp.zip(finality.tip()).map_or(0, |(it, tip)| it.since(tip.timestamp));
        self.propose(contents, now, (doubted, unheard, Duration::from_secs(age_ms / 1000)), cx);
    }

    /// The possible parents of our next vertex whose stamps `clock` doubts.
    fn doubted(&self, clock: &mut Stamper, now: Duration) -> ValidatorSet {
        let Some(pacemaker) = &self.proposer.pacemaker else { return ValidatorSet::EMPTY };
        let round = pacemaker.next_round(&self.orderer) - 1;
        let nodes = self.intake.graph.row(round).into_iter().flat_map(|row| row.firsts());
        let stamps = nodes.map(|node| (node.vertex().author(), node.vertex().timestamp()));
        clock.doubted(round, stamps.filter(|(author, _)| *author != self.config.id), now)
    }

    /// Tells a peer that has just connected all that it may have missed.
    pub(crate) fn greet(&mut self, peer: ValidatorId, cx: &mut Context) {
        self.linked_at = cx.now;
        let proofs = Some(cx.peers.convictions.in_force()).filter(|all| !all.is_empty());
        let messages = self.last_proposal().into_iter().chain(proofs.map(Message::Proofs));
        messages.for_each(|message| cx.outbox.send(peer, &message));
        self.challenge_on_link(peer, cx);
        self.repeat_words_to(peer, cx);
    }

    /// Takes a message that is not for parcels, finality or the clock.
    pub(crate) fn hear(&mut self, from: ValidatorId, message: Message, cx: &mut Context) {
        match message {
            Message::Proposal(hinted) => self.hear_proposal(from, hinted, cx),
            Message::Relay(hinted) => self.hear_relay(from, hinted, cx),
            Message::StopRelays => self.hear_stop_relays(from),
            Message::AskTwins(twins) => self.endorse(from, twins, cx),
            Message::Endorsed(twins) => self.hear_endorsed(from, &twins, cx),
            Message::Words(words) => self.hear_words(from, &words),
            Message::Proofs(proofs) => self.hear_proofs(from, proofs, cx),
            Message::Fetch(fetch) => self.hear_fetch(from, fetch),
            Message::Fetched(vertices) => self.hear_fetched(from, vertices, cx),
            Message::Challenge(challenge) => self.hear_challenge(from, challenge, cx),
            Message::Answer { challenge, forgotten, mine, yours } => {
                self.hear_answer(from, challenge, forgotten, mine, yours, cx);
            }

            _ => cx.nonsense(from, "sent a message out of place"),
        }
    }

    /// Takes a height that is certified and has gone to the log.
    pub(crate) fn certified(&mut self, record: &HeightRecord, after: &Resume, parts: &mut Parts) {
        // A validator with a slow disk may take every height from its peers, and order none.
        if after.height > self.orderer.height() && self.began_after_this_start(after.round) {
            parts.finality.open_reads_from(after.height);
        }
        self.collect(after, &record.resume);
    }

    /// Steps the parcels, signs what is due, and hands over every height that there is room for.
    pub(crate) fn step(&mut self, now: Now, parts: &mut Parts) {
        self.order(parts);
        parts.execute();
        self.sign(now, parts);
    }

    /// In a stall, retransmits what peers may lack.
    pub(crate) fn repeat(&mut self, cx: &mut Context) {
        if let Some(proposal) = self.last_proposal() {
            cx.outbox.broadcast(&proposal, Urgency::Enclosed);
        }
        self.repeat_words(cx);
    }

    pub(crate) fn progress(&self) -> Progress<'_> {
        Progress {
            resume: &self.resume,
            acks: self.acks(),
            latest: self.intake.graph.latest_of_all(),
            cited_acks: self.cited_acks(),
            top: self.top(),
            proposed: self.proposed(),
        }
    }

    /// The last height that it has ordered.
    pub(crate) fn resume(&self) -> &Resume {
        &self.resume
    }

    /// Those who may anchor `round`, the likeliest first.
    pub(crate) fn leaders_of(&self, round: Round) -> Vec<ValidatorId> {
        self.orderer.leaders_in(&self.intake.graph, round)
    }

    /// See [`longest_wait`].
    pub(crate) fn longest_wait(&self, round: Round) -> Option<Duration> {
        let (graph, certified) = (&self.intake.graph, self.intake.certified_round);
        longest_wait(graph, &self.orderer, certified, round, self.config.tuning.waits)
    }

    /// Whether the vertices of `round` draw lots for its anchor.
    pub(crate) fn is_by_lot(&self, round: Round) -> bool {
        self.orderer.is_by_lot(round)
    }

    pub(crate) fn read_index(&self) -> ReadIndex {
        let (ordered, height) = self.own_ordered;
        ReadIndex { epoch: self.config.chain.epoch(), sent: self.proposed(), ordered, height }
    }
}
