//! Expiry of drafts, for when the chain's time stands still.
//!
//! The chain's time never falls, so it stops when clocks are set back, and then nothing expires. That does no harm
//! to a venue's own batch. A co-signed one is an option for whoever holds it, so it is neither carried nor
//! acknowledged if it is **overdue**:
//!
//! - Every one is, while the chain's time is ahead of this validator's clock and stands still.
//! - So is one whose `valid_until` is behind its **running time**: the furthest that any time since its date, which a
//!   height had or `f + 1` validators stamped, has been carried on by the monotonic clock. That covers a stall, of which no
//!   height can tell.
//!
//! Invariant: whoever helped to commit a height saw its time before any draft could bear that date, and so knows such a draft's
//! true age. A quorum did, and a quorum must acknowledge the draft. Only a pause, or a start with no note of its running time or without the end of its log, [forgets](super::lost_time).
//!
//! Its holder could wait until the time moves again. So one that is [dated](Batch::date) at or before the ordering
//! state's last standstill is **ended**. It is not carried, and a height leaves it out, so no parcel is refused for it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_consensus::Resume;
use tidewater_types::protocol::MAX_ACK_LEAD_MS;
use tidewater_types::{Batch, Height, Round, Timestamp};

use super::lost_time::LostTime;
use tidewater_types::is_draft;

/// No rounds pass in a stall, so a time that has not moved for this long stands still whatever they say.
const LONGEST_STILL: Duration = Duration::from_secs(60);
/// Only a time that creeps leaves more than a few. The oldest are kept, since they have got furthest.
const MOST_CARRIED: usize = 4096;

/// How far past its time a batch is still taken, and for how many rounds the chain's time may stand still. Those are
/// rounds and not seconds, so that a validator that has only just caught up counts the same as the others.
struct Grace {
    ms: u64,
    rounds: u64,
}

/// A loss counts only if the stamps of `f + 1` validators bear it out, since our own clock may be slow. Liars and one fast clock
/// can take the running time 2 s ahead of those whenever they like, and they are a round or two old.
const UNREPORTED_MS: u64 = MAX_ACK_LEAD_MS + 1000;
/// A leap of our own stamps that shows a pause. One fast clock can sign half as much, and the rest is for clocks that differ.
const PAUSE_MS: u64 = 2 * MAX_ACK_LEAD_MS;

/// A carrier gives a batch up before its peers do, since they would hold back its whole parcel.
const TO_CARRY: Grace = Grace { ms: MAX_ACK_LEAD_MS / 2, rounds: 32 };
const TO_ACKNOWLEDGE: Grace = Grace { ms: MAX_ACK_LEAD_MS, rounds: 40 };

#[derive(Default)]
pub(crate) struct Overdue {
    /// The last certified height, its time, and the round in which that time was reached.
    height: Height,
    of_chain: Timestamp,
    moved_in: Round,
    /// The time at the start or at the last checkpoint taken. It may have stood there for any number of rounds.
    first_seen: Timestamp,
    stood_still_at: Option<Timestamp>,
    /// Times that have got further than any later one, and when each came.
    carried: VecDeque<(Timestamp, Duration)>,
    /// The latest time that was seen before this start, and the running time that came of it.
    recalled: Option<(Timestamp, (Timestamp, Duration))>,
    /// What the graph's stamps had reached at our last vertex.
    reached: Timestamp,
    /// The later of the wall clock and the running time at our last vertex, or else at this start.
    last_known: Option<(Timestamp, Duration)>,
    wall: Timestamp,
    now: Duration,
    /// For how many rounds the time has stood still, if it is ahead of this validator's clock.
    stuck_for: u64,
    /// The least that the running time has been ahead of the stamps since the last note that had to last.
    least_lost_ms: u64,
    pub(super) lost_time: LostTime,
    /// If set, the running time covers only these dates, and a draft of any other is held back.
    known_dates: Option<RangeInclusive<Timestamp>>,
}

impl Overdue {
    /// Takes a certified height's time, and the ordering state after it.
    pub(crate) fn certified(&mut self, time: Timestamp, after: &Resume, now: Duration) {
        self.stood_still_at = after.stood_still_at;
        self.reach(after.height, time, after.round, now);
        // Those dates are refused anyway, and what was lost since them needs no more reports.
        while self.carried.len() > 1 && Some(self.carried[0].0) <= self.stood_still_at {
            self.carried.pop_front();
        }
        self.recalled.take_if(|(seen, _)| Some(*seen) <= self.stood_still_at);
    }

    fn reach(&mut self, height: Height, time: Timestamp, round: Round, now: Duration) {
        if std::mem::replace(&mut self.height, height) + 1 != height {
            self.first_seen = time;
            if height > Height(0) {
                self.lost_time.was_away();
            }
        }
        self.lost_time.certified(round, self.stood_still_at == Some(time));
        if time > self.of_chain {
            (self.of_chain, self.moved_in) = (time, round);
            self.see(time, now);
            let lost_ms = self.running(Timestamp(0), now).since(time.max(self.reached));
            self.lost_time.moved(lost_ms > UNREPORTED_MS);
        }
    }

    /// Takes the round and stamp of a vertex that is about to be signed, and the latest time of any height that it can help to commit.
    /// Liars may hold that height's certificate long before we do.
    pub(super) fn signs(&mut self, round: Round, stamp: Timestamp, reached: Timestamp) {
        self.reached = reached;
        self.see(reached, self.now);
        // A stamp follows a leap of the wall clock only once peers have borne it out.
        if self.is_a_leap(stamp.min(self.wall)) {
            self.lost_time.forgot();
        }
        self.last_known = Some(self.known());
        self.lost_time.signs(round);
    }

    fn is_a_leap(&self, time: Timestamp) -> bool {
        self.last_known.is_some_and(|(known, at)| {
            time.since(known) > PAUSE_MS + self.now.saturating_sub(at).as_millis() as u64
        })
    }

    fn known(&self) -> (Timestamp, Duration) {
        (self.running(Timestamp(0), self.now).max(self.wall), self.now)
    }

    fn see(&mut self, time: Timestamp, now: Duration) {
        if self.carried.back().is_none_or(|(last, _)| time > *last) {
            while self.carried.pop_back_if(|earlier| carry(earlier, now) <= time).is_some() {}
            self.carried.truncate(MOST_CARRIED - 1);
            self.carried.push_back((time, now));
        }
    }

    /// Takes the highest round that has a quorum, and this validator's clocks.
    pub(crate) fn step(&mut self, top: Round, wall: Timestamp, now: Duration) {
        (self.wall, self.now) = (wall, now);
        self.last_known = self.last_known.or_else(|| Some(self.known()));
        // Rounds from before a stop can still move the time a little.
        let has_moved = self.of_chain.since(self.first_seen) > MAX_ACK_LEAD_MS;
        let is_recent = self.carried.back().is_some_and(|(_, came)| now < *came + LONGEST_STILL);
        let is_counted = has_moved && is_recent;
        let still_for = if is_counted { top.since(self.moved_in) } else { u64::MAX };
        self.stuck_for = if self.of_chain.since(wall) > MAX_ACK_LEAD_MS { still_for } else { 0 };
    }

    /// At the start, takes the running time that was noted `age` ago, and the time that the logged graph has `reached`.
    /// If the note is older than that, it counts as having come with the note, so any old note is safe.
    pub(crate) fn recall(
        &mut self,
        running: Timestamp,
        (age, is_whole): (Duration, bool),
        reached: Timestamp,
        now: Duration,
    ) {
        if is_whole {
            self.lost_time.recalled();
        }
        let seen = reached.max(self.of_chain);
        self.recalled = Some((seen, (carry(&(running.max(seen), Duration::ZERO), age), now)));
    }

    pub(crate) fn know_only(&mut self, dates: RangeInclusive<Timestamp>) {
        self.known_dates = Some(dates);
    }

    /// This validator has forgotten what it signed. Others may hold a height that it helped to commit, even if it has none.
    pub(crate) fn forgot(&mut self) {
        self.lost_time.forgot();
    }

    /// It has signed before this start. So it may have helped to commit a height, however few its log has.
    pub(crate) fn started_again(&mut self) {
        self.lost_time.was_away();
    }

    /// The running time at the last step, and whether a later start may rely on it to cover every date.
    pub(crate) fn note(&self) -> (Timestamp, bool) {
        let is_unsure = self.lost_time.is_unsure() || self.is_a_leap(self.wall);
        (self.running(Timestamp(0), self.now), !is_unsure)
    }

    /// Whether this note must outlast a loss of power: the running time has got further ahead of the stamps than in ordinary
    /// rounds, and by a second since the last such note.
    pub(crate) fn has_lost_more(&mut self) -> bool {
        let lost_ms = self.running(Timestamp(0), self.now).since(self.of_chain.max(self.reached));
        let is_more = lost_ms > UNREPORTED_MS.max(self.least_lost_ms + 1000);
        if is_more || lost_ms < self.least_lost_ms {
            self.least_lost_ms = lost_ms;
        }
        is_more
    }

    /// Whether our vertex with this `stamp` reports lost time. Heights that are merely late leave the stamp where it was.
    pub(crate) fn reports_lost_time(&self, stamp: Timestamp) -> bool {
        let lost_ms = self.running(Timestamp(0), self.now).since(stamp);
        self.lost_time.is_reported(lost_ms > TO_ACKNOWLEDGE.ms)
    }

    pub(crate) fn is_too_late_to_carry(&self, batch: &Batch) -> bool {
        is_ended(batch, self.stood_still_at)
            || is_draft(batch)
                && self.is_past(batch.date(), batch.terms().expires_after().ms, TO_CARRY)
    }

    /// Whether our acknowledgement must wait, since it could help an overdue batch to commit. It cannot once the chain's
    /// time is past the batch, or a standstill has ended it.
    pub(crate) fn is_held_back(&self, batch: &Batch) -> bool {
        let until = batch.terms().expires_after().ms;
        let is_unknown = |known: &RangeInclusive<_>| !known.contains(&batch.date());
        is_draft(batch)
            && (self.lost_time.is_unsure()
                || self.known_dates.as_ref().is_some_and(is_unknown)
                || self.is_past(batch.date(), until, TO_ACKNOWLEDGE))
            && until >= self.of_chain
            && !is_ended(batch, self.stood_still_at)
    }

    fn is_past(&self, date: Timestamp, until: Timestamp, grace: Grace) -> bool {
        self.stuck_for > grace.rounds || self.running(date, self.now).since(until) > grace.ms
    }

    fn running(&self, date: Timestamp, now: Duration) -> Timestamp {
        let furthest = self.carried.get(self.carried.partition_point(|(time, _)| *time < date));
        let recalled = self.recalled.iter().filter(|(seen, _)| date <= *seen).map(|(_, it)| it);
        recalled.chain(furthest).map(|it| carry(it, now)).max().unwrap_or_default()
    }
}

/// Whether a standstill has ended the batch. Headers depend on this, since a height leaves such a batch out.
pub(super) fn is_ended(batch: &Batch, stood_still_at: Option<Timestamp>) -> bool {
    is_draft(batch) && Some(batch.date()) <= stood_still_at
}

/// It loses a thousandth. Otherwise drift would add up, and a draft with an old date would be overdue at some validators
/// only, which would then refuse the others' parcels.
fn carry(&(time, since): &(Timestamp, Duration), now: Duration) -> Timestamp {
    let ms = now.saturating_sub(since).as_millis() as u64;
    time + (ms - ms / 1000)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STUCK: Timestamp = Timestamp(1_000_000);

    #[test]
    fn a_start_behind_the_chains_time_ends_every_draft_until_that_time_moves() {
        let is_past = |height, of_chain, wall| {
            let mut overdue = Overdue::default();
            overdue.reach(Height(7), STUCK, Round(9), Duration::ZERO);
            overdue.reach(Height(height), of_chain, Round(height + 2), Duration::ZERO);
            overdue.step(Round(height + 5), wall, Duration::ZERO);
            overdue.is_past(STUCK, STUCK + 20_000, TO_ACKNOWLEDGE)
        };
        assert!(is_past(8, STUCK, STUCK - 5000) && is_past(8, STUCK + 1000, STUCK - 5000));
        assert!(is_past(500, STUCK + 3000, STUCK - 5000), "a checkpoint shows no movement");
        assert!(!is_past(8, STUCK, STUCK + 100), "an ordinary restart");
        assert!(!is_past(8, STUCK + 3000, STUCK - 5000), "only this clock is slow");
    }

    #[test]
    fn liars_that_move_the_time_a_little_do_not_hold_the_running_time_back() {
        let mut overdue = Overdue::default();
        for second in 0..5000 {
            let now = Duration::from_secs(second);
            overdue.reach(Height(second + 1), STUCK + second, Round(second), now);
            overdue.step(Round(second), Timestamp(0), now);
            assert_eq!(overdue.running(STUCK, now), STUCK + 999 * second);
            assert_eq!(overdue.running(STUCK + second, now), STUCK + second);
            assert!(overdue.carried.len() <= MOST_CARRIED);
        }
    }

    #[test]
    fn a_monotonic_clock_that_gains_makes_no_old_date_overdue() {
        let mut overdue = Overdue::default();
        for minute in 0..10_000 {
            let (time, now) = (STUCK + 60_000 * minute, Duration::from_millis(60_030 * minute));
            overdue.reach(Height(minute + 1), time, Round(minute), now);
            overdue.step(Round(minute), time, now);
            assert_eq!(overdue.running(Timestamp(0), now), time);
        }
    }
}
