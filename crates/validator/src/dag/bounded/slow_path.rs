//! Bracha's reliable broadcast, run on the digests of vertices, and only when a round is held up.
//!
//! - A validator **echoes** a recent vertex that it holds and that [could be honest](could_be_honest),
//!   if `f + 1` others have echoed that vertex, or with fewer echoes if its own next proposal is [held
//!   up](Holdup). It echoes one of any age if a parcel [waits for its author](SlowPath::await_acks_of).
//! - It **vouches** for a vertex (Bracha's READY) that a quorum has echoed, or `f + 1` have vouched for.
//! - A vertex that a quorum has vouched for is **delivered**, and so becomes public.
//!
//! An echo or a vouch is called a **word**. A validator sends each kind at most once for a slot, to
//! everyone, unsigned, and after a sync of the log. So a vertex that is delivered anywhere is delivered
//! everywhere, even across restarts, and `f + 1` honest validators have it on disk. Every honest
//! validator's latest vertex is delivered if a round stays held up, and then anyone may cite it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::time::Duration;

use tidewater_consensus::dag::Place;
use tidewater_consensus::{Citation, Graph, Slot};
use tidewater_types::{MAX_VALIDATORS, Round, ValidatorId, ValidatorSet, wire_struct};

use super::Visibility;
use super::light::{could_be_honest, has_few_twins};
use crate::context::Context;
use crate::dag::sync::is_in_reach;
use crate::disk::Withheld;
use crate::{Effect, Message, Record, Unsent, Urgency};

/// One message of the reliable broadcast: a validator's ECHOs and READYs, for many vertices at once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Words {
    /// It holds these vertices with their history, and an honest author could have signed them.
    pub echoes: Vec<Citation>,
    /// It knows that a quorum has echoed these.
    pub vouches: Vec<Citation>,
}
wire_struct!(Words { echoes[MAX_VALIDATORS], vouches[MAX_VALIDATORS] });

impl Words {
    /// The highest round that they speak of.
    pub fn round(&self) -> Round {
        let all = self.echoes.iter().chain(&self.vouches);
        all.map(|citation| citation.slot.round).max().unwrap_or_default()
    }

    /// As messages, each of which is short enough to be decoded.
    fn in_parts(&self) -> impl Iterator<Item = Self> {
        let part = |all: &[Citation], nth| {
            all.chunks(MAX_VALIDATORS).nth(nth).map(<[_]>::to_vec).unwrap_or_default()
        };
        let parts = self.echoes.len().max(self.vouches.len()).div_ceil(MAX_VALIDATORS);
        (0..parts).map(move |nth| Self {
            echoes: part(&self.echoes, nth),
            vouches: part(&self.vouches, nth),
        })
    }
}

/// Whether a validator's next proposal is held up, and why. This decides which vertices it echoes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Holdup {
    /// It is not held up, and echoes only vertices that `f + 1` others have echoed.
    None,
    /// Its round has timed out, perhaps because a peer is limited. It echoes any vertex that another
    /// validator has echoed, but starts no broadcast itself. If it echoed everything, that traffic
    /// would slow an overloaded network further, until it stopped.
    Late,
    /// It holds vertices that it needs as parents, and the limit on history forbids citing them. Beside
    /// what a late validator echoes, it echoes every vertex from round `parents` on, except the parents
    /// by `cited`, which it can cite already.
    Limited { parents: Round, cited: ValidatorSet },
    /// It has signed nothing for longer than `f` liars can hold up a round, so more than `f` may have failed.
    /// An honest vertex may then never look honest. So it echoes every recent vertex, and excuses all that one
    /// rests on but for more than so many `shares` of twins.
    Stuck { shares: usize },
}

/// Who has said one kind of word of each vertex. Only a validator's first for a slot is kept.
#[derive(Default)]
struct Tally {
    by_vertex: BTreeMap<Citation, ValidatorSet>,
    by_slot: BTreeMap<Slot, ValidatorSet>,
}

impl Tally {
    /// Returns how many have now said it of this vertex, unless `from` has spoken of the slot before.
    fn add(&mut self, from: ValidatorId, citation: Citation) -> Option<usize> {
        self.by_slot.entry(citation.slot).or_default().insert(from).then(|| {
            let senders = self.by_vertex.entry(citation).or_default();
            senders.insert(from);
            senders.len()
        })
    }

    fn senders(&self, citation: Citation) -> ValidatorSet {
        self.by_vertex.get(&citation).copied().unwrap_or_default()
    }

    fn has_spoken(&self, id: ValidatorId, slot: Slot) -> bool {
        self.by_slot.get(&slot).is_some_and(|senders| senders.contains(id))
    }

    fn keep_from(&mut self, first: Citation) {
        self.by_vertex = self.by_vertex.split_off(&first);
        self.by_slot = self.by_slot.split_off(&first.slot);
    }
}

pub(crate) struct SlowPath {
    me: ValidatorId,
    /// The least time between two of our messages, so that each speaks of many vertices.
    gap: Duration,
    echoes: Tally,
    vouches: Tally,
    /// The vertices that others have given us cause to echo, and to vouch for.
    to_echo: BTreeSet<Citation>,
    to_vouch: BTreeSet<Citation>,
    /// The authors whose acknowledgements a parcel waits for, until their vertices have next been looked at.
    awaited: ValidatorSet,
    /// Those that are delivered, and not yet accepted here.
    missing: BTreeSet<Citation>,
    /// Those that `f + 1` have vouched for, and that are not yet accepted here.
    vouched: BTreeSet<Citation>,
    /// Our own words that are synced, and so may be repeated.
    said: Words,
    quiet_until: Duration,
    /// `echoes_heard` counts the times that a vertex has reached one echo or `f + 1`. With the graph's
    /// version and the holdup it makes `looked_at`, so that the search for vertices to echo is repeated
    /// only when its result could differ.
    echoes_heard: u64,
    looked_at: Option<(u64, u64, Holdup)>,
    deadline: Option<Duration>,
}

impl SlowPath {
    pub(crate) fn new(me: ValidatorId, gap: Duration) -> Self {
        let (echoes, vouches, to_echo, to_vouch, missing, vouched, said) = Default::default();
        let (quiet_until, echoes_heard, looked_at, deadline) = Default::default();
        Self {
            me,
            gap,
            echoes,
            vouches,
            to_echo,
            to_vouch,
            awaited: ValidatorSet::EMPTY,
            missing,
            vouched,
            said,
            quiet_until,
            echoes_heard,
            looked_at,
            deadline,
        }
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// The vertices that are delivered and that we lack, each with those who say that they hold it.
    pub(crate) fn missing(&self) -> impl Iterator<Item = (Citation, ValidatorSet)> {
        self.missing.iter().map(|citation| (*citation, self.echoes.senders(*citation)))
    }

    /// All that we have said of uncollected vertices, for peers that may have missed it.
    pub(crate) fn said(&self) -> impl Iterator<Item = Message> {
        self.said.in_parts().map(Message::Words)
    }

    /// The part of that which speaks of these `rounds`.
    pub(crate) fn said_of(&self, rounds: impl RangeBounds<Round>) -> Vec<Message> {
        let is_meant = |citation: &Citation| rounds.contains(&citation.slot.round);
        let [echoes, vouches] = [&self.said.echoes, &self.said.vouches]
            .map(|all| all.iter().copied().filter(is_meant).collect());
        Words { echoes, vouches }.in_parts().map(Message::Words).collect()
    }

    /// Takes our own words from the log.
    pub(crate) fn recall(&mut self, graph: &Graph, words: Words) {
        self.count(graph, self.me, &words, |round| round > graph.collected());
        self.remember(words);
    }

    /// Takes a peer's words. Those of rounds too far ahead are dropped, and the peer repeats them if
    /// there is a stall.
    pub(crate) fn hear(&mut self, graph: &Graph, from: ValidatorId, words: &Words) {
        self.count(graph, from, words, |round| is_in_reach(graph, round));
    }

    /// Has these authors' vertices made public, since a parcel cannot be ordered until one of them is cited. The limit on
    /// history may forbid that for as long as liars like, while no round is held up.
    pub(crate) fn await_acks_of(&mut self, authors: ValidatorSet) {
        self.awaited = authors;
    }

    /// Makes public whatever is both delivered and accepted.
    pub(crate) fn deliver(&mut self, graph: &Graph, visibility: &mut Visibility) {
        let held = self.missing.extract_if(.., |citation| graph.get(*citation).is_some());
        held.for_each(|citation| visibility.delivered(graph, citation));
        let held = self.vouched.extract_if(.., |citation| graph.get(*citation).is_some());
        held.for_each(|citation| visibility.vouched(graph, citation));
    }

    /// Logs whatever we should now say. It is sent by [`Self::synced`].
    pub(crate) fn speak(
        &mut self,
        graph: &Graph,
        visibility: &Visibility,
        holdup: Holdup,
        cx: &mut Context,
    ) {
        // Only the last two rounds are echoed. The highest honest vertex is never below the top round,
        // and delivering it makes its whole history public, which is all that a validator needs.
        // Echoing older vertices would only let liars have late vertices for old slots made public.
        let oldest = (graph.top() - 1).max(graph.collected() + 1);
        self.to_echo.retain(|citation| citation.slot.round >= oldest);
        let seen = (visibility.version(), self.echoes_heard, holdup);
        let may_echo =
            self.looked_at != Some(seen) && (holdup != Holdup::None || !self.to_echo.is_empty());
        let has_news = may_echo || !self.to_vouch.is_empty() || !self.awaited.is_empty();
        self.deadline = Some(self.quiet_until).filter(|until| has_news && cx.now < *until);
        if !has_news || self.deadline.is_some() {
            return;
        }
        self.quiet_until = cx.now + self.gap;
        self.looked_at = Some(seen);

        let convicted = cx.peers.convicted();
        let recent = graph.rows().skip_while(|(round, _)| *round < oldest);
        let echoes = (recent.flat_map(|(_, row)| row.firsts()))
            .map(|node| node.vertex().citation())
            .filter(|citation| match holdup {
                Holdup::None => self.to_echo.contains(citation),
                Holdup::Late => !self.echoes.senders(*citation).is_empty(),
                Holdup::Limited { parents, cited } => {
                    let Slot { round, author } = citation.slot;
                    let is_needed = round > parents || round == parents && !cited.contains(author);
                    is_needed || !self.echoes.senders(*citation).is_empty()
                }
                Holdup::Stuck { .. } => true,
            })
            .filter(|citation| !self.echoes.has_spoken(self.me, citation.slot))
            .filter(|citation| {
                could_be_honest(graph, visibility, citation.slot, convicted)
                    || matches!(holdup, Holdup::Stuck { shares } if has_few_twins(graph, visibility, *citation, shares))
            });
        let mut words = Words { echoes: echoes.collect(), vouches: Vec::new() };
        self.hear(graph, self.me, &words);
        let awaited =
            Words { echoes: self.take_awaited(graph, visibility, convicted), ..Words::default() };
        self.hear(graph, self.me, &awaited);
        words.echoes.extend(awaited.echoes);
        for citation in std::mem::take(&mut self.to_vouch) {
            if self.count_vouch(graph, self.me, citation) {
                words.vouches.push(citation);
            }
        }
        if words != Words::default() {
            let (echoes, vouches) = (words.echoes.len(), words.vouches.len());
            tracing::debug!(echoes, vouches, ?holdup, "on the slow path");
            words.in_parts().for_each(|part| cx.outbox.push(Effect::Append(Record::Said(part))));
            cx.outbox.push(Effect::Sync(Unsent::new(Withheld::Words(words))));
        }
    }

    /// Sends the words that a sync was for.
    pub(crate) fn synced(&mut self, words: Words, cx: &mut Context) {
        let urgency = if cx.peers.lag_heavily() { Urgency::Now } else { Urgency::Critical };
        for part in words.in_parts() {
            cx.outbox.broadcast(&Message::Words(part), urgency);
        }
        self.remember(words);
    }

    pub(crate) fn collect(&mut self, round: Round) {
        let first = Citation::before(round + 1);
        self.echoes.keep_from(first);
        self.vouches.keep_from(first);
        for set in [&mut self.to_echo, &mut self.to_vouch, &mut self.missing, &mut self.vouched] {
            *set = set.split_off(&first);
        }
        for said in [&mut self.said.echoes, &mut self.said.vouches] {
            said.retain(|citation| *citation >= first);
        }
    }

    /// The awaited authors' vertices that may be echoed. Those may be many rounds late, so age does not count, and for
    /// that reason none is excused for a twin.
    fn take_awaited(
        &mut self,
        graph: &Graph,
        visibility: &Visibility,
        convicted: ValidatorSet,
    ) -> Vec<Citation> {
        let authors = std::mem::take(&mut self.awaited) - convicted;
        let private = graph.rows().flat_map(|(round, row)| {
            let private = (graph.authors(round) & authors) - visibility.public().at(round).firsts;
            private.iter().map(|author| row.node(Place::First(author)).vertex().citation())
        });
        private
            .filter(|citation| !self.echoes.has_spoken(self.me, citation.slot))
            .filter(|citation| could_be_honest(graph, visibility, citation.slot, convicted))
            .filter(|citation| has_few_twins(graph, visibility, *citation, 0))
            .collect()
    }

    fn remember(&mut self, words: Words) {
        self.said.echoes.extend(words.echoes);
        self.said.vouches.extend(words.vouches);
    }

    fn count(
        &mut self,
        graph: &Graph,
        from: ValidatorId,
        words: &Words,
        is_in_reach: impl Fn(Round) -> bool,
    ) {
        let committee = graph.committee();
        let counts = |citation: &&Citation| {
            is_in_reach(citation.slot.round) && committee.contains(citation.slot.author)
        };
        for &citation in words.echoes.iter().filter(counts) {
            let echoes = self.echoes.add(from, citation).unwrap_or_default();
            self.echoes_heard += u64::from(echoes == 1 || echoes == committee.one_honest());
            if self.echoes.has_spoken(self.me, citation.slot) {
                self.to_echo.remove(&citation);
            } else if echoes >= committee.one_honest() {
                self.to_echo.insert(citation);
            }
            if echoes >= committee.quorum() && !self.vouches.has_spoken(self.me, citation.slot) {
                self.to_vouch.insert(citation);
            }
        }
        for &citation in words.vouches.iter().filter(counts) {
            self.count_vouch(graph, from, citation);
        }
    }

    /// Returns whether it is that validator's first vouch for the slot.
    fn count_vouch(&mut self, graph: &Graph, from: ValidatorId, citation: Citation) -> bool {
        let Some(vouches) = self.vouches.add(from, citation) else { return false };
        let committee = graph.committee();
        if vouches >= committee.one_honest() && !self.vouches.has_spoken(self.me, citation.slot) {
            self.to_vouch.insert(citation);
        }
        if vouches == committee.one_honest() {
            self.vouched.insert(citation);
        }
        if vouches == committee.quorum() {
            self.missing.insert(citation);
        }
        true
    }
}
