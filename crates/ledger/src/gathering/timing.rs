//! Whether a batch came in time for all that ends: its deadline, its decree's, and the pledges that
//! it debits or prolongs by a freeze.
//!
//! A minority of slow clocks can hold a height's time back, so that time does not show when a batch
//! came. Its parcel's acknowledgements do, if half of all validators gave timely ones: a majority
//! has right clocks, and so one of those is right. Any other batch is **in doubt**. It is known only
//! to have come by the deadlines that it or its parcel had, for which clocks have vouched.
//!
//! Invariant, from protocol 13: a height lists a batch only if a right clock held it before each of
//! those ends, and also held the batch that ends its wait. Any other is **left out**. It is not
//! failed, since it may be in time beside fast clocks, and its carrier can still show that.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tidewater_types::protocol::holding::{MOST_GRACE_MS, NO_END_MS};
use tidewater_types::protocol::resuming::MOST_LAG_MS;
use tidewater_types::state::{Pledge, PledgeState, Profile};
use tidewater_types::{
    AccountId, Batch, Digest, Opened, Time, Timestamp, Transaction, VenueId, deadlines_of,
};

use super::is_live;
use crate::State;

/// The batches of one height that are in doubt, each with the deadlines of its parcels.
#[derive(Clone, Debug, Default)]
pub struct InDoubt(HashMap<Digest, Vec<Time>>);

impl InDoubt {
    /// Those of a height's `parcels`, if some of them are `in_doubt`.
    pub fn new(parcels: &[&Opened], in_doubt: impl Fn(&Opened) -> bool) -> Self {
        let mut doubts = Self::default();
        for opened in parcels.iter().filter(|it| in_doubt(it)) {
            let deadline = opened.parcel.deadline();
            opened.batches.iter().for_each(|batch| doubts.add(batch, deadline));
        }
        if !doubts.is_empty() {
            // Or a liar could bring any batch into doubt, by copying it.
            let timely = parcels.iter().filter(|it| !in_doubt(it)).flat_map(|it| &it.batches);
            timely.for_each(|batch| _ = doubts.0.remove(&batch.digest()));
        }
        doubts
    }

    /// Adds a batch that came in a parcel with this `deadline` of its own.
    pub fn add(&mut self, batch: &Batch, deadline: Option<Time>) {
        self.0.entry(batch.digest()).or_default().extend(deadline);
    }

    /// Whether every batch is known to have come by the height's time.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether this one is in doubt.
    pub fn contains(&self, batch: &Batch) -> bool {
        self.0.contains_key(&batch.digest())
    }
}

/// A batch that a height has left out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeftOut {
    /// The batch.
    pub batch: Batch,
    /// The deadline that a parcel needs for it to be listed.
    pub due: Time,
}

/// What the validators' clocks have shown of some ordered batches, and so of all that they release.
#[derive(Clone, Copy)]
pub(super) struct Vouched {
    /// The deadline for which a majority has vouched.
    deadline: Time,
    /// A time by which a right clock held them.
    held_by: Timestamp,
}

impl Vouched {
    /// What holds of these, if they commit only because the `earlier` ones have.
    pub fn after(self, earlier: Self) -> Self {
        let deadline = self.deadline.min(earlier.deadline);
        Self { deadline, held_by: self.held_by.max(earlier.held_by) }
    }
}

/// Judges the links of one height, in the order in which they are listed.
pub(super) struct Timing<'a> {
    state: &'a State,
    now: Time,
    doubts: Option<&'a InDoubt>,
    /// The earliest end of the pledges that the links so far may have made, by account and pledgee.
    made: BTreeMap<(AccountId, VenueId), Timestamp>,
    pub left_out: Vec<LeftOut>,
}

impl<'a> Timing<'a> {
    pub fn new(state: &'a State, now: Time, doubts: &'a InDoubt) -> Self {
        let doubts = Some(doubts).filter(|it| !it.is_empty() && state.rules().lists_only_in_time());
        Self { state, now, doubts, made: BTreeMap::new(), left_out: Vec::new() }
    }

    pub fn has_doubts(&self) -> bool {
        self.doubts.is_some()
    }

    /// What is known of a link that this height has ordered or completed.
    pub fn vouched(&self, link: &[Batch]) -> Vouched {
        let held_by = |batch: &Batch| {
            let parcels = self.doubts?.0.get(&batch.digest())?.iter().copied();
            // Validators confirm a parcel without a look at the deadlines that have passed.
            let open = parcels.chain(deadlines_of(batch)).filter(|it| *it >= self.now);
            Some(open.map(|it| it.ms).min().unwrap_or(Time::MAX.ms))
        };
        let deadlines = link.iter().map(|batch| batch.terms().expires_after());
        Vouched {
            deadline: deadlines.max().expect("a link has a batch"),
            held_by: link.iter().filter_map(held_by).max().unwrap_or_default(),
        }
    }

    /// Whether an ordered link may be listed. If not, it is left out.
    pub fn admits(&mut self, link: &[Batch]) -> bool {
        let Some(ms) = self.missed(link, self.vouched(link)) else { return true };
        let due = Time { ms, ..self.now };
        self.left_out.extend(link.iter().map(|batch| LeftOut { batch: batch.clone(), due }));
        false
    }

    /// Whether a link that has waited may be listed behind the `vouched` ones. If not, it is let go.
    pub fn releases(&self, link: &[Batch], vouched: Vouched) -> bool {
        let is_covered = |batch: &Batch| match self.state.rules().dates_waiting_decrees() {
            true => deadlines_of(batch).all(|deadline| vouched.deadline <= deadline),
            false => vouched.deadline <= batch.terms().expires_after(),
        };
        link.iter().all(|batch| is_covered(batch) && is_live(batch, self.state, self.now))
            && self.missed(link, vouched).is_none()
    }

    /// Notes the pledges that a listed link may make, since a later one could debit them.
    pub fn note(&mut self, link: &[Batch]) {
        let standing = self.state.profiles.standing();
        for batch in link.iter().filter(|it| self.doubts.is_some() && it.page_count() > 0) {
            let is_its_own = |it: &Profile| standing.acting_keeper(it) == batch.terms().venue;
            for transaction in batch.transactions() {
                if let Transaction::Restrict { account, to } = transaction
                    && let Some(Pledge { venue, until, .. }) = to.pledge()
                    && until >= self.now.ms
                    && self.state.profiles.get(account).is_none_or(is_its_own)
                {
                    let end = self.made.entry((account, venue)).or_insert(until);
                    *end = until.min(*end);
                }
            }
        }
    }

    /// The earliest end that is still to come by the height's time, if the link may have missed it.
    fn missed(&self, link: &[Batch], Vouched { held_by, .. }: Vouched) -> Option<Timestamp> {
        if held_by <= self.now.ms {
            return None;
        }
        let live = link.iter().filter(|batch| is_live(batch, self.state, self.now));
        let ends = live.flat_map(|batch| {
            let open = deadlines_of(batch).filter(|it| *it >= self.now).map(|it| it.ms);
            let grace = self.begins_a_grace(batch).then_some(self.now.ms + MOST_LAG_MS);
            open.chain(self.first_end_of_a_pledge(batch)).chain(grace)
        });
        ends.min().filter(|end| *end < held_by && end.0 < NO_END_MS)
    }

    /// Of the pledges to a batch's signers on the accounts that it debits, and of all on those that
    /// it freezes.
    fn first_end_of_a_pledge(&self, batch: &Batch) -> Option<Timestamp> {
        let profiles = &self.state.profiles;
        batch.read_unpacked(|unpacked| {
            let (signers, mut first) = (unpacked.signers(), None);
            let mut note = |account, counts: &dyn Fn(VenueId) -> bool| {
                let made = self.made.range((account, VenueId(0))..=(account, VenueId(u16::MAX)));
                let all = made.map(|(key, end)| (key.1, *end)).chain(self.pledge_on(account));
                first = all.filter(|it| counts(it.0)).map(|it| it.1).chain(first).min();
            };
            let issues =
                |it: &Profile| profiles.standing().stops.issuer(it.asset) == Some(signers.venue);
            for transaction in unpacked.transactions() {
                transaction.for_each_debit(|account| note(account, &|it| signers.contains(it)));
                if let Transaction::Freeze { account } = transaction
                    && profiles.get(account).is_none_or(issues)
                {
                    note(account, &|_| true);
                }
            }
            first
        })
    }

    /// Whether a batch ends a halt, or a freeze of collateral. Pledgees then get a day from the
    /// height's time, which is worth nothing if that time is a day behind.
    fn begins_a_grace(&self, batch: &Batch) -> bool {
        let (profiles, stops) = (&self.state.profiles, &self.state.profiles.standing().stops);
        let issues = |asset| stops.issuer(asset) == Some(batch.terms().venue);
        let is_stopped = |it: &Profile| it.frozen && it.restriction.pledge().is_some();
        (batch.has_controls() || batch.page_count() > 0)
            && batch.transactions().any(|transaction| match transaction {
                Transaction::Resume { asset } => {
                    issues(asset) && stops.halted_since(asset).is_some()
                }
                Transaction::Unfreeze { account } => {
                    profiles.get(account).is_some_and(|it| issues(it.asset) && is_stopped(it))
                }
                _ => false,
            })
    }

    /// The pledgee of an account, and the time at which it would lose the right to debit it.
    fn pledge_on(&self, account: AccountId) -> Option<(VenueId, Timestamp)> {
        let (standing, profile) =
            (self.state.profiles.standing(), self.state.profiles.get(account)?);
        let Pledge { venue, until, .. } = match standing.stops.pledge_state(profile, self.now.ms) {
            PledgeState::InForce(pledge) => pledge,
            PledgeState::Unpledged
            | PledgeState::Disputed(_)
            | PledgeState::Void(_)
            | PledgeState::Lapsed(_) => return None,
        };
        // A freeze can end within a height. A hold or a halt cannot, and stops the pledge's clock.
        let end = if profile.frozen { until.max(self.now.ms + MOST_GRACE_MS) } else { until };
        (end >= self.now.ms && venue != standing.acting_keeper(profile)).then_some((venue, end))
    }
}
