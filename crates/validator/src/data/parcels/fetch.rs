//! Fetching attested parcels that did not arrive by themselves, and serving such fetches.
//!
//! If a Byzantine carrier has withheld a parcel, most of those who acknowledge it may be liars too. So
//! it is asked of those who have answered quickest before, and of twice as many each time that none
//! does. A request that is over its sender's budget waits, for up to 512 parcels from each peer.
//!
//! But a missing parcel is usually just late, because some uplink is full, and then every copy that is
//! fetched makes others later. Asking two peers after 20 ms, and doubling every 100, made four copies
//! of every parcel on real machines and stopped the chain. So one peer is asked at first, and is given
//! at least `parcel_within` to answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_consensus::{Acknowledgements, ParcelId, Slot};
use tidewater_types::{Committee, Round, ValidatorId, ValidatorSet, Wire};

use super::inbox::Inbox;
use super::store::ParcelStore;
use crate::context::Context;
use crate::{Effect, Message, Tuning};

/// A request is given up on after this many times the usual time for an answer.
const GIVEN_UP_AFTER: u32 = 4;
/// More peers are asked after this many times `parcel_within` at the latest.
const LONGEST_WAIT: u32 = 3;
/// The most parcels that one peer may be waiting for.
const MAX_REQUESTED: usize = 512;

struct Want {
    /// When to ask more peers.
    due: Duration,
    /// How many were asked the last time.
    asked: usize,
    /// Who has been asked and has not answered. A request that is given up on may be made again, and its answer is still read.
    owed_by: ValidatorSet,
    /// Whether a parcel of its slot has been found in the inbox.
    was_found: bool,
}

pub(super) struct ParcelFetcher {
    tuning: Tuning,
    wanted: BTreeMap<ParcelId, Want>,
    /// The requests that each peer has not answered, and when they were made.
    outstanding: Vec<BTreeMap<ParcelId, Duration>>,
    /// How long each peer took over its last request.
    response: Vec<Duration>,
    /// Breaks ties differently on each validator, so that fetches are spread over the holders.
    me: ValidatorId,
}

impl ParcelFetcher {
    pub(super) fn new(committee: Committee, me: ValidatorId, tuning: Tuning) -> Self {
        let outstanding = vec![BTreeMap::new(); committee.size()];
        let response = vec![tuning.parcel_within / 2; committee.size()];
        Self { tuning, wanted: BTreeMap::new(), outstanding, response, me }
    }

    pub(super) fn deadline(&self) -> Option<Duration> {
        self.wanted.values().map(|want| want.due).min()
    }

    /// What is being fetched of one carrier.
    pub(super) fn wanted_of(&self, carrier: ValidatorId) -> impl Iterator<Item = &ParcelId> {
        self.wanted.keys().filter(move |id| id.carrier() == carrier)
    }

    /// Fetches a parcel from `due` on, or sooner if it was wanted sooner. Once a peer has been
    /// asked, this hurries nothing.
    pub(super) fn want(&mut self, id: ParcelId, due: Duration) {
        let new = Want { due, asked: 0, owed_by: ValidatorSet::EMPTY, was_found: false };
        let want = self.wanted.entry(id).or_insert(new);
        if want.asked == 0 {
            want.due = want.due.min(due);
        }
    }

    /// Stops fetching a parcel. Returns whether it was wanted.
    pub(super) fn got(&mut self, id: &ParcelId) -> bool {
        self.wanted.remove(id).is_some()
    }

    pub(super) fn want_nothing(&mut self) {
        self.wanted.clear();
    }

    pub(super) fn collect(&mut self, round: Round) {
        self.wanted = self.wanted.split_off(&ParcelId::after(round));
    }

    /// A link to `peer` has come up, so earlier requests to it were lost and may be made again. It
    /// may be the only honest holder.
    pub(super) fn reconnected(&mut self, peer: ValidatorId, now: Duration) {
        let (requests, response) =
            (&mut self.outstanding[peer.index()], &mut self.response[peer.index()]);
        // The time that they went unanswered still counts, or a liar could reset its response time by
        // closing the link.
        *response =
            std::mem::take(requests).values().map(|at| now - *at).fold(*response, Duration::max);
    }

    /// Whether `peer` has been asked for a parcel of `slot`, and has not answered.
    pub(super) fn awaits(&self, peer: ValidatorId, slot: Slot) -> bool {
        let mut onwards = self.outstanding[peer.index()].range(ParcelId::before(slot)..);
        let wanted = self.wanted.range(ParcelId::before(slot)..);
        onwards.next().is_some_and(|(id, _)| id.slot == slot)
            || wanted.take_while(|(id, _)| id.slot == slot).any(|(_, it)| it.owed_by.contains(peer))
    }

    /// Notes that `peer` has sent a parcel, and returns whether it was asked for that one. A peer that
    /// sends a different parcel of the same slot is ranked last, or liars could stay the quickest to
    /// answer without ever serving.
    ///
    /// After a correct answer, we forget its unanswered requests for parcels that we no longer want. An
    /// honest peer may have garbage collected those, and would otherwise be ranked as slow for seconds.
    pub(super) fn answered(&mut self, peer: ValidatorId, id: &ParcelId, now: Duration) -> bool {
        let wanted = self.wanted.range_mut(ParcelId::before(id.slot)..);
        for (_, want) in wanted.take_while(|(other, _)| other.slot == id.slot) {
            want.owed_by.remove(peer);
        }
        let requests = &mut self.outstanding[peer.index()];
        let asked_at = requests.remove(id);
        self.response[peer.index()] = match asked_at {
            Some(asked_at) => {
                requests.retain(|asked, _| self.wanted.contains_key(asked));
                now - asked_at
            }
            None => {
                requests.retain(|asked, _| asked.slot != id.slot);
                self.tuning.answer_within * GIVEN_UP_AFTER
            }
        };
        asked_at.is_some()
    }

    /// The parcels that are due to be asked for, and whose slots have a parcel in the `inbox`. Each is returned once,
    /// since a liar may have put another there, and telling them apart takes a hash of it.
    pub(super) fn look_in(&mut self, inbox: &Inbox, now: Duration) -> Vec<ParcelId> {
        let mut found = Vec::new();
        for (id, want) in self.wanted.iter_mut().filter(|(_, it)| it.due <= now && !it.was_found) {
            want.was_found = inbox.in_slot(id.slot).is_some();
            found.extend(want.was_found.then_some(*id));
        }
        found
    }

    /// Asks for each parcel that is due, of those who acknowledge it.
    pub(super) fn ask(&mut self, acks: &Acknowledgements, cx: &mut Context) {
        if self.deadline().is_none_or(|due| cx.now < due) {
            return;
        }
        let sources = self.rank(cx.peers.connected(), cx.now);
        let mut requests: BTreeMap<ValidatorId, Vec<ParcelId>> = BTreeMap::new();
        for (id, want) in self.wanted.iter_mut().filter(|(_, want)| want.due <= cx.now) {
            let holders = acks.of(id);
            let unasked = |peer: &&ValidatorId| {
                holders.contains(**peer) && !self.outstanding[peer.index()].contains_key(id)
            };
            want.asked = (2 * want.asked).min(sources.len()).max(1);
            let mut chosen = sources.iter().filter(unasked).take(want.asked).peekable();
            // Where even the quickest holder is slow the network is, and more requests would not help.
            let usual = chosen.peek().map(|quickest| self.response[quickest.index()]);
            let timeout = self.tuning.parcel_within;
            want.due =
                cx.now + (2 * usual.unwrap_or_default()).clamp(timeout, LONGEST_WAIT * timeout);
            for peer in chosen {
                want.owed_by.insert(*peer);
                requests.entry(*peer).or_default().push(*id);
            }
        }
        for (peer, parcels) in requests {
            tracing::debug!(seat = %peer, parcels = parcels.len(), "fetching parcels");
            self.outstanding[peer.index()].extend(parcels.iter().map(|id| (*id, cx.now)));
            cx.outbox.send(peer, &Message::FetchParcels(parcels));
        }
    }

    /// The `peers`, quickest first. An unanswered request counts for as long as it has waited.
    ///
    /// Of those who take longer than we would wait, the one that owes the fewest answers comes first.
    /// By time alone, an honest holder that had once been down for 6 s stayed behind liars who had been
    /// silent for less, and was never asked again (`withhold-parcels`).
    fn rank(&mut self, peers: ValidatorSet, now: Duration) -> Vec<ValidatorId> {
        let given_up = self.tuning.answer_within * GIVEN_UP_AFTER;
        for (requests, response) in self.outstanding.iter_mut().zip(&mut self.response) {
            *response =
                requests.values().map(|asked_at| now - *asked_at).fold(*response, Duration::max);
            requests.retain(|_, asked_at| now < *asked_at + given_up);
        }
        let mut ranked: Vec<_> = peers.iter().collect();
        let too_slow = LONGEST_WAIT * self.tuning.parcel_within;
        ranked.sort_by_key(|id| {
            let response = self.response[id.index()];
            let owed = if response > too_slow { self.outstanding[id.index()].len() } else { 0 };
            (owed, response, id.0.wrapping_sub(self.me.0))
        });
        ranked
    }
}

/// The parcels that each peer has asked for and not yet been sent.
#[derive(Default)]
pub(super) struct Requests(BTreeMap<ValidatorId, BTreeSet<ParcelId>>);

impl Requests {
    pub(super) fn hear(&mut self, from: ValidatorId, parcels: &[ParcelId]) {
        let requested = self.0.entry(from).or_default();
        requested.extend(parcels.iter().take(MAX_REQUESTED - requested.len()));
    }

    /// Sends each peer its oldest, as far as its budget goes. Returns those who asked for a parcel
    /// that is not held. If they are honest it has been collected, and they must take its height.
    pub(super) fn serve(&mut self, store: &ParcelStore, cx: &mut Context) -> ValidatorSet {
        let mut disappointed = ValidatorSet::default();
        self.0.retain(|peer, requested| {
            let budget = &mut cx.peers.get_mut(*peer).parcels_out;
            while budget.allows(cx.now)
                && let Some(id) = requested.pop_first()
            {
                if let Some(held) = store.get(&id) {
                    let message = Message::FetchedParcel(held.opened.parcel.clone()).encode();
                    budget.spend(message.len(), cx.now);
                    cx.outbox.push(Effect::Send(*peer, message));
                } else {
                    disappointed.insert(*peer);
                }
            }
            !requested.is_empty()
        });
        disappointed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_true_answer_excuses_only_silence_about_parcels_that_are_no_longer_wanted() {
        let (committee, ms) = (Committee::of(4), Duration::from_millis);
        let mut fetcher = ParcelFetcher::new(committee, ValidatorId(0), Tuning::default());
        let [collected, withheld, served] = [1, 2, 3]
            .map(|round| ParcelId::before(Slot { round: Round(round), author: ValidatorId(1) }));
        fetcher.want(withheld, ms(0));
        for (peer, unanswered) in [(1, withheld), (3, collected)] {
            fetcher.outstanding[peer].extend([(unanswered, ms(0)), (served, ms(1000))]);
            assert!(fetcher.answered(ValidatorId(peer as u16), &served, ms(1050)));
        }
        let peers = (1..4).map(ValidatorId).collect();
        assert_eq!(fetcher.rank(peers, ms(1100)), [3, 2, 1].map(ValidatorId));
    }

    #[test]
    fn a_request_that_was_given_up_on_has_one_answer_read_and_only_from_that_peer() {
        let mut fetcher = ParcelFetcher::new(Committee::of(4), ValidatorId(0), Tuning::default());
        let (asked, now) = (ValidatorId(2), Duration::from_secs(5));
        let parcel = ParcelId::before(Slot { round: Round(1), author: ValidatorId(1) });
        fetcher.want(parcel, Duration::ZERO);
        fetcher.wanted.get_mut(&parcel).unwrap().owed_by.insert(asked);
        assert!(fetcher.awaits(asked, parcel.slot) && !fetcher.awaits(ValidatorId(3), parcel.slot));
        assert!(!fetcher.answered(asked, &ParcelId { weight: 1, ..parcel }, now));
        assert!(!fetcher.awaits(asked, parcel.slot));
    }

    #[test]
    fn a_holder_that_was_once_down_for_long_is_asked_before_one_that_is_silent_now() {
        let (committee, ms) = (Committee::of(4), Duration::from_millis);
        let mut fetcher = ParcelFetcher::new(committee, ValidatorId(0), Tuning::default());
        let parcel = ParcelId::before(Slot { round: Round(1), author: ValidatorId(1) });
        fetcher.outstanding[2].insert(parcel, ms(0));
        fetcher.reconnected(ValidatorId(2), ms(5000));
        fetcher.outstanding[1].insert(parcel, ms(5000));
        let peers = (1..4).map(ValidatorId).collect();
        assert_eq!(fetcher.rank(peers, ms(7000)), [3, 2, 1].map(ValidatorId));
    }
}
