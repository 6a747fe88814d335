//! The ledger's rules, written as they read.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_ledger::Executed;
use tidewater_types::Failure::*;
use tidewater_types::state::{Capped, CouncilState, Meter};
use tidewater_types::*;

use crate::common::{NOW, block};

mod council;
mod issuers;
mod net;

/// No test of the model goes high enough for a new key to raise it.
const FIRST_CEILING: u64 = 5_000_000_000_000;

pub struct Model {
    genesis: Genesis,
    pub accounts: Vec<Account>,
    /// What each batch used, in no order.
    pub used: Vec<Vec<Range<u64>>>,
    pub open: Vec<BTreeMap<u64, Digest>>,
    pub erased: Vec<Vec<(u16, UsedNonces)>>,
    /// Ranges of ids, in no order.
    pub barred: Vec<Vec<(u64, u64)>>,
    pub ceilings: Vec<Option<u64>>,
    pub opened: Vec<u64>,
    pub council: Option<CouncilState>,
}

/// The balances and rooms that a transaction has changed so far.
type Tentative = BTreeMap<AccountId, i128>;

fn draws_of(outcome: &Outcome) -> Vec<Draw> {
    if let Outcome::Drew(draws) = outcome { draws.clone() } else { Vec::new() }
}

pub fn as_set(used: &[Range<u64>]) -> UsedNonces {
    let mut used = Vec::from_iter(used.iter().filter(|nonces| !nonces.is_empty()));
    used.sort_by_key(|nonces| nonces.start);
    let runs = used.chunk_by(|a, b| a.end == b.start);
    let runs = runs.map(|run| (Nonce(run[0].start), Nonce(run[run.len() - 1].end - 1)));
    runs.collect::<Vec<_>>().try_into().unwrap()
}

fn require(holds: bool, otherwise: Failure) -> Result<(), Failure> {
    if holds { Ok(()) } else { Err(otherwise) }
}

fn empty(asset: AssetId, venue: VenueId) -> Account {
    let (balance, funder, mandates, restriction, meters, meter_of, frozen) = Default::default();
    Account { balance, asset, venue, funder, mandates, restriction, meters, meter_of, frozen }
}

fn may_debit(venue: VenueId, account: &Account) -> bool {
    account.venue == venue || account.mandates.contains(&venue)
}

fn meter(venue: VenueId, account: &Account) -> Option<AccountId> {
    account.meters.iter().find(|one| one.venue == venue).map(|one| one.meter)
}

impl Model {
    pub fn new(genesis: &Genesis) -> Self {
        let venues = genesis.venues.len();
        let mut accounts = Vec::new();
        for range in &genesis.accounts {
            let mandates = match range.mandates.clone() {
                None => Vec::new(),
                Some(Mandates::All) => (0..venues as u16).map(VenueId).collect(),
                Some(Mandates::Venues(venues)) => venues,
            };
            let (balance, funder) = (range.balance, range.funder);
            let account = Account { balance, funder, mandates, ..empty(range.asset, range.venue) };
            accounts.extend(vec![account; range.count as usize]);
        }
        let (used, opened) = (vec![Vec::new(); venues], vec![0; venues]);
        let mut model = Self {
            genesis: genesis.clone(),
            accounts,
            used,
            open: vec![BTreeMap::new(); venues],
            erased: vec![Vec::new(); venues],
            barred: vec![Vec::new(); venues],
            ceilings: vec![(genesis.protocol_version >= 12).then_some(FIRST_CEILING); venues],
            opened,
            council: None,
        };
        model.found_council();
        model
    }

    pub fn execute(&mut self, batches: &[Batch]) -> Executed {
        let (mut executed, mut position) = (Executed::default(), block(batches).first_position);
        if self.has_ended() {
            return executed;
        }
        self.council.iter_mut().flat_map(|it| &mut it.holds).for_each(|it| it.since = Some(NOW));
        let suspended = self.council.clone().map(|state| state.suspended_keys).unwrap_or_default();
        let (mut last_to_run, mut committed) = (Vec::new(), Vec::new());
        for (at, batch) in batches.iter().enumerate() {
            let (terms, count) = (batch.terms(), batch.count() as u64);
            let (venue, first, part) = (terms.venue, terms.first_nonce.0, batch.part());
            let (spare, numbers) =
                part.clone().map(|it| (it.spare, it.numbers)).unwrap_or_default();
            let signers: Vec<_> = batch.signers().iter().collect();
            let theirs: Vec<_> = signers[1..].iter().copied().zip(numbers).collect();
            let (nonces, all_of) = (first..first + count + spare, |n: u64| n << 20..(n + 1) << 20);
            let is_used = |venue, nonces| self.count_used(venue, nonces) > 0;
            let (cycle, open) =
                (part.map(|it| it.cycle), self.open[venue.index()].get(&(first >> 20)));
            let before =
                batch.slice().and_then(|it| Some(Slice { index: it.index.checked_sub(1)?, ..it }));
            let last = executed.results.last().map(|result: &BatchResult| result.batch);
            let has_earlier_slices = before.is_none()
                || at > 0
                    && last == Some(batches[at - 1].digest())
                    && batches[at - 1].slice() == before
                    && batch.is_net_after(&batches[at - 1]);
            let ids = first >> 20..=(nonces.end - 1) >> 20;
            let is_lone_noop =
                signers.len() == 1 && batch.transactions().eq([Transaction::Noop {}]);
            let withdraws = is_lone_noop
                && batch.signing() == 0
                && terms.after.is_none()
                && cycle.is_none_or(|it| it.0 == [0; 32] || open.is_some());
            let meets_bar = theirs.iter().any(|&(venue, n)| self.is_barred(venue, n))
                || !withdraws && ids.clone().any(|n| self.is_barred(venue, n));
            let drops = [
                (terms.deadline.is_some_and(|deadline| deadline < NOW.into()), DropReason::Expired),
                (is_used(venue, nonces.clone()), DropReason::NonceUsed),
                (signers.iter().any(|&signer| suspended.contains(signer)), DropReason::Suspended),
                (self.meets_hold(batch), DropReason::OnHold),
                (
                    terms.after.is_some_and(|n| !is_used(venue, n.0..n.0 + 1)),
                    DropReason::AfterUnused,
                ),
                (
                    theirs.iter().any(|&(venue, n)| is_used(venue, all_of(n))),
                    DropReason::OtherCycle,
                ),
                (meets_bar, DropReason::OtherCycle),
                (cycle.zip(open).is_some_and(|(ours, open)| ours != *open), DropReason::OtherCycle),
                (
                    !has_earlier_slices || !self.has_later_slices(&batches[at..]),
                    DropReason::AfterUnused,
                ),
            ];
            if let Some((_, reason)) = drops.into_iter().find(|(applies, _)| *applies) {
                executed.dropped.push((batch.digest(), reason));
                let may_bar = is_lone_noop && terms.deadline.is_none();
                match (cycle.filter(|_| may_bar), terms.after) {
                    (Some(key), Some(after)) if after.0 == first => {
                        let id = key.0[..6].iter().fold(1, |id, &byte| id << 8 | u64::from(byte));
                        self.bar(venue, id..=id);
                    }
                    (Some(cycle), None)
                        if cycle.0 == [0; 32] && reason == DropReason::Suspended =>
                    {
                        self.bar(venue, ids);
                    }
                    _ => {}
                }
                continue;
            }
            self.used[venue.index()].push(nonces);
            theirs.iter().for_each(|&(venue, n)| self.used[venue.index()].push(all_of(n)));
            let mut open = std::mem::take(&mut self.open[venue.index()]);
            open.extend(cycle.map(|cycle| (first >> 20, cycle)));
            open.retain(|&n, _| self.count_used(venue, all_of(n)) < 1 << 20);
            self.open[venue.index()] = open;
            let mut barred = std::mem::take(&mut self.barred[venue.index()]);
            barred.retain(|&(low, high)| {
                !(low..=high).contains(&(first >> 20))
                    || (low..=high).any(|n| self.count_used(venue, all_of(n)) < 1 << 20)
            });
            self.barred[venue.index()] = barred;
            last_to_run.push(batch);
            committed.push((signers, *terms, batch.unpack(), batch.slice()));
            executed.results.push(BatchResult {
                batch: batch.digest(),
                venue: terms.venue,
                first_nonce: terms.first_nonce,
                spare,
                numbers: theirs,
                first_position: position,
                outcomes: Vec::new().into(),
                salt: None,
            });
            position = position + count;
        }
        let mut outcomes = Vec::<Outcomes>::new();
        let is_13 = self.is_13();
        let runs = committed.chunk_by(|one, next| {
            let are_nets = one.2.net().is_some() && next.2.net().is_some();
            let may_join = !is_13 || next.3.is_some_and(|slice| slice.index > 0);
            are_nets && may_join && one.0 == next.0 && next.1.after == Some(one.1.first_nonce)
        });
        for run in runs {
            let ((signers, _, first, _), nets) =
                (&run[0], Vec::from_iter(run.iter().filter_map(|it| it.2.net())));
            if nets.is_empty() {
                let run = |tx| self.run(signers, tx).unwrap_or_else(Outcome::Failed);
                outcomes.push(first.transactions().map(run).collect());
            } else {
                outcomes.extend(self.net(signers, &nets).into_iter().map(|one| vec![one].into()));
            }
        }
        executed.results.iter_mut().zip(outcomes).for_each(|(result, all)| result.outcomes = all);
        for (batch, result) in last_to_run.into_iter().zip(&mut executed.results) {
            let run = |(transaction, outcome)| {
                self.decide(result.venue, transaction, outcome).unwrap_or_else(Outcome::Failed)
            };
            result.outcomes = batch.transactions().zip(result.outcomes.iter()).map(run).collect();
        }
        executed
    }

    fn is_13(&self) -> bool {
        self.council.as_ref().is_some_and(|it| it.charter.version >= 13)
    }

    fn spend_rooms(&mut self, signers: &[VenueId], draws: &[Draw]) {
        for draw in draws {
            let actor = self.actor(signers, draw.account).unwrap();
            if self.is_13()
                && actor != self.accounts[draw.account.index()].venue
                && let Some(meter) = meter(actor, &self.accounts[draw.funder.index()])
            {
                let room = &mut self.accounts[meter.index()].balance;
                *room = room.saturating_sub(draw.amount);
            }
        }
    }

    fn is_barred(&self, venue: VenueId, id: u64) -> bool {
        self.barred[venue.index()].iter().any(|&(low, high)| (low..=high).contains(&id))
    }

    fn bar(&mut self, venue: VenueId, ids: impl Iterator<Item = u64>) {
        let free = ids.skip_while(|&id| self.is_barred(venue, id));
        let free = Vec::from_iter(free.take_while(|&id| !self.is_barred(venue, id)));
        if !free.is_empty() && self.council.as_ref().is_some_and(|it| it.charter.version >= 11) {
            self.barred[venue.index()].push((free[0], free[free.len() - 1]));
        }
    }

    /// How many of `nonces` the venue has used.
    fn count_used(&self, venue: VenueId, nonces: Range<u64>) -> u64 {
        let shared = |used: &Range<u64>| {
            used.end.min(nonces.end).saturating_sub(used.start.max(nonces.start))
        };
        self.used[venue.index()].iter().map(shared).sum()
    }

    fn get(&self, id: AccountId) -> Result<Account, Failure> {
        let found = self.accounts.get(id.index()).filter(|account| account.meter_of.is_none());
        found.cloned().ok_or(UnknownAccount(id))
    }

    fn run(
        &mut self,
        signers: &[VenueId],
        transaction: TransactionRef,
    ) -> Result<Outcome, Failure> {
        let signer = signers[0];
        match transaction {
            Transaction::Settle(postings) => {
                let outcome = self.settle(signers, postings)?;
                self.spend_rooms(signers, &draws_of(&outcome));
                return Ok(outcome);
            }
            Transaction::Net(_) => unreachable!("it runs with those that join it"),
            Transaction::Sweep { from, to, keep } => return self.sweep(signers, from, to, keep),
            Transaction::Room(change) => return self.room(signer, change),
            Transaction::Cap { account, venue } => return self.cap(signer, account, venue),
            Transaction::Open { asset } => {
                let listed = self.council.as_ref().map(|state| state.assets.len());
                require(asset.index() < listed.unwrap_or(self.genesis.assets.len()), UnknownAsset)?;
                return self.open(empty(asset, signer)).map(Outcome::Opened);
            }
            Transaction::Mandate { account, venue, allow } => {
                let keeper = self.get(account)?.venue;
                require(venue.index() < self.used.len(), UnknownVenue)?;
                require(keeper == signer, NotAuthorised(account))?;
                let mandates = &mut self.accounts[account.index()].mandates;
                mandates.retain(|&holder| holder != venue);
                mandates.extend(allow.then_some(venue));
                mandates.sort();
            }
            Transaction::Funder { account, from } => {
                let (own, funder) = (self.get(account)?, from.map(|id| self.get(id)).transpose()?);
                require(funder.is_none_or(|funder| funder.asset == own.asset), AssetMismatch)?;
                require(own.venue == signer, NotAuthorised(account))?;
                self.accounts[account.index()].funder = from;
            }
            Transaction::Issue { account, amount } => self.supply(signers, account, amount)?,
            Transaction::Redeem { account, amount } => self.supply(signers, account, -amount)?,
            Transaction::Restrict { account, to } => {
                let keeper = self.get(account)?.venue;
                if let Restriction::Pledged(Pledge { venue, .. }) = to {
                    require(venue.index() < self.used.len(), UnknownVenue)?;
                }
                let may = match self.pledgee(account) {
                    Some(pledgee) => pledgee == signer && to == Restriction::None,
                    None => self.administration(account).map_or(keeper, |it| it.by) == signer,
                };
                require(may, NotAuthorised(account))?;
                let is_void =
                    self.is_13() && self.administration(account).is_some_and(|it| it.void_pledges);
                let is_escape =
                    to.pledge().is_some() && (is_void || self.is_shut_out(signer, account));
                require(!is_escape, Suspended(account))?;
                if to.pledge().is_some() {
                    self.allow_by_issuer(&[account])?;
                }
                let is_checked = self.council.as_ref().is_some_and(|it| it.charter.version >= 12);
                let has_lapsed = to.pledge().is_some_and(|it| { it.until } < NOW);
                require(!is_checked || !has_lapsed, Failure::PledgeLapsed(account))?;
                self.accounts[account.index()].restriction = to;
            }
            Transaction::Freeze { account } => self.freeze(signer, account, true)?,
            Transaction::Unfreeze { account } => self.freeze(signer, account, false)?,
            Transaction::Halt { .. } | Transaction::Resume { .. } | Transaction::List(()) => {}
            Transaction::Noop {} | Transaction::Decree(()) | Transaction::Reopen {} => {}
        }
        Ok(Outcome::Ok)
    }

    fn is_shut_out(&self, venue: VenueId, id: AccountId) -> bool {
        self.council
            .as_ref()
            .is_some_and(|it| it.charter.version >= 12 && it.suspended.contains(venue))
            && self.accounts[id.index()].venue == venue
            && self.administration(id).map(|it| it.by) != Some(venue)
    }

    fn administration(&self, id: AccountId) -> Option<Administration> {
        let keeper = self.accounts[id.index()].venue;
        self.council.as_ref()?.administrations.iter().find(|one| one.venue == keeper).copied()
    }

    /// The venue of its pledge, if one is in force.
    fn pledgee(&self, id: AccountId) -> Option<VenueId> {
        let Pledge { venue, until, .. } = self.accounts[id.index()].restriction.pledge()?;
        let is_void = self.administration(id).is_some_and(|one| one.void_pledges);
        (NOW <= until && !is_void).then_some(venue)
    }

    fn controller(&self, id: AccountId) -> VenueId {
        let administrator = self.administration(id).map(|one| one.by);
        self.pledgee(id).or(administrator).unwrap_or(self.accounts[id.index()].venue)
    }

    fn actor(&self, signers: &[VenueId], id: AccountId) -> Option<VenueId> {
        let holder = signers.iter().find(|one| self.accounts[id.index()].mandates.contains(one));
        let controller = self.controls(signers, id).then(|| self.controller(id));
        controller.or(holder.filter(|_| self.pledgee(id).is_none()).copied())
    }

    fn controls(&self, signers: &[VenueId], id: AccountId) -> bool {
        let keeper = self.accounts[id.index()].venue;
        let is_withheld = self.council.as_ref().is_some_and(|it| it.charter.version >= 11)
            && keeper != self.controller(id)
            && signers.contains(&keeper);
        let lenders = if is_withheld { &signers[..1] } else { signers };
        lenders.contains(&self.controller(id))
    }

    fn actors_meter(&self, signers: &[VenueId], id: AccountId) -> Option<AccountId> {
        let holder = self.actor(signers, id).filter(|&actor| actor != self.controller(id))?;
        meter(holder, &self.accounts[id.index()])
    }

    fn supply(
        &mut self,
        signers: &[VenueId],
        account: AccountId,
        delta: i64,
    ) -> Result<(), Failure> {
        let asset = self.get(account)?.asset.index();
        let before = self.council.as_ref().unwrap().assets[asset].clone();
        require(before.issuer == Some(signers[0]), NotAuthorised(account))?;
        let posting = [Posting { account, delta }];
        self.allow_each(signers, &posting).or_else(|why| require(why == Halted(account), why))?;
        let outstanding = i128::from(before.outstanding) + i128::from(delta);
        require(outstanding < 1 << 63, OverLimit(account))?;
        // With no signers there is no actor, and so no meter moves.
        let tentative = self.post(if delta < 0 { signers } else { &[] }, &posting)?;
        if let Ok(shortfall @ 1..) = u64::try_from(-tentative[&account]) {
            return Err(Short(Shortfalls::new(vec![Shortfall { account, shortfall }]).unwrap()));
        }
        require(!self.declines(signers, &posting), Declined)?;
        self.keep(tentative);
        self.council.as_mut().unwrap().assets[asset].outstanding = outstanding as u64;
        Ok(())
    }

    fn open(&mut self, account: Account) -> Result<AccountId, Failure> {
        require(self.opened[account.venue.index()] < self.genesis.open_quota, QuotaExceeded)?;
        self.opened[account.venue.index()] += 1;
        self.accounts.push(account);
        Ok(AccountId(self.accounts.len() as u32 - 1))
    }

    fn cap(&mut self, signer: VenueId, id: AccountId, venue: VenueId) -> Result<Outcome, Failure> {
        let account = self.get(id)?;
        require(venue.index() < self.used.len(), UnknownVenue)?;
        require(account.venue == signer && venue != signer, NotAuthorised(id))?;
        if let Some(meter) = meter(venue, &account) {
            return Ok(Outcome::Metered(meter));
        }
        let meter_of = Some(Capped { account: id, venue });
        let meter = self.open(Account { meter_of, ..empty(account.asset, signer) })?;
        let meters = &mut self.accounts[id.index()].meters;
        meters.push(Meter { venue, meter });
        meters.sort_by_key(|one| one.venue);
        Ok(Outcome::Metered(meter))
    }

    fn room(&mut self, signer: VenueId, change: RoomChange) -> Result<Outcome, Failure> {
        let id = change.meter;
        let capped = self.accounts.get(id.index()).and_then(|one| one.meter_of);
        let capped = capped.ok_or(UnknownAccount(id))?;
        require(self.get(capped.account)?.venue == signer, NotAuthorised(id))?;
        let before = i128::from(self.accounts[id.index()].balance);
        let after = (i128::from(change.amount) + if change.adds { before } else { 0 }).max(0);
        require(after < 1 << 63, OverLimit(id))?;
        self.accounts[id.index()].balance = after as u64;
        Ok(Outcome::RoomChanged((after - before) as i64))
    }

    fn sweep(
        &mut self,
        signers: &[VenueId],
        from: AccountId,
        to: AccountId,
        keep: i64,
    ) -> Result<Outcome, Failure> {
        let (source, target) = (self.get(from)?, self.get(to)?);
        require(source.asset == target.asset, AssetMismatch)?;
        let sides = [(from, -1), (to, 1)].map(|(account, delta)| Posting { account, delta });
        self.allow_each(signers, &sides)?;
        let moved = source.balance.saturating_sub(keep as u64) as i64;
        let postings =
            [(from, -moved), (to, moved)].map(|(account, delta)| Posting { account, delta });
        let tentative = self.post(signers, &postings)?;
        require(!self.declines(signers, &postings), Declined)?;
        self.keep(tentative);
        Ok(Outcome::Swept(moved as u64))
    }

    /// The failures of a `settle` that come before `over_limit`.
    fn allow(&self, signers: &[VenueId], postings: &[Posting]) -> Result<(), Failure> {
        let mut sums = BTreeMap::<_, i128>::new();
        for posting in postings {
            *sums.entry(self.get(posting.account)?.asset).or_default() += i128::from(posting.delta);
        }
        require(sums.values().all(|&sum| sum == 0), Unbalanced)?;
        self.allow_each(signers, postings)
    }

    fn allow_each(&self, signers: &[VenueId], postings: &[Posting]) -> Result<(), Failure> {
        for debit in postings.iter().filter(|posting| posting.delta < 0) {
            let has_actor = self.actor(signers, debit.account).is_some();
            require(has_actor, NotAuthorised(debit.account))?;
        }
        for debit in postings.iter().filter(|posting| posting.delta < 0) {
            let id = debit.account;
            let keeper = self.accounts[id.index()].venue;
            let is_honoured = self.pledgee(id).is_some()
                && self.council.as_ref().is_some_and(|it| it.honours_pledges.contains(keeper));
            let is_freed =
                (self.administration(id).is_some() || is_honoured) && self.controls(signers, id);
            let is_own = self.pledgee(id).is_some_and(|it| self.is_shut_out(it, id));
            require(
                !self.is_suspended(id)
                    || is_freed && !is_own && !self.is_stopped_by_hold(&self.get(id)?),
                Suspended(id),
            )?;
        }
        for &Posting { account, delta } in postings {
            match self.get(account)?.restriction {
                Restriction::None | Restriction::Pledged(_) => {}
                Restriction::Debits => require(delta > 0, Restricted(account))?,
                Restriction::All if delta > 0 && self.is_hidden(signers, account) => {}
                Restriction::All => return Err(Restricted(account)),
            }
        }
        let debits = postings.iter().filter(|posting| posting.delta < 0);
        self.allow_by_issuer(&Vec::from_iter(debits.map(|posting| posting.account)))
    }

    fn is_discreet(&self) -> bool {
        self.council.as_ref().is_some_and(|it| it.charter.is_private() && it.charter.version >= 12)
    }

    fn is_hidden(&self, signers: &[VenueId], id: AccountId) -> bool {
        self.is_discreet() && !signers.iter().any(|&it| may_debit(it, &self.accounts[id.index()]))
    }

    fn has_hidden_funder(&self, signers: &[VenueId], id: AccountId) -> bool {
        let own = &self.accounts[id.index()];
        !signers.contains(&own.venue)
            && self.allows_draws(id)
            && own.funder.is_some_and(|funder| self.is_hidden(signers, funder))
    }

    /// Whether postings that have passed the checks of rights credit an account under `all`.
    fn declines(&self, signers: &[VenueId], postings: &[Posting]) -> bool {
        postings.iter().any(|&Posting { account, delta }| {
            let is_frozen = self.accounts[account.index()].restriction == Restriction::All;
            delta > 0 && is_frozen && self.is_hidden(signers, account)
        })
    }

    fn allows_draws(&self, id: AccountId) -> bool {
        !self.is_suspended(id) && self.pledgee(id).is_none()
    }

    /// What a draw for an account takes from, if it can draw: its funder, and any meter.
    fn sources(&self, id: AccountId) -> Option<Vec<AccountId>> {
        let own = &self.accounts[id.index()];
        let source = &self.accounts[own.funder?.index()];
        let is_restricted = [Restriction::Debits, Restriction::All].contains(&source.restriction);
        let can = may_debit(own.venue, source) && !is_restricted && !source.frozen;
        let can = can && self.allows_draws(id) && self.allows_draws(own.funder?);
        can.then(|| [own.funder, meter(own.venue, source)].into_iter().flatten().collect())
    }

    fn settle(&mut self, signers: &[VenueId], postings: &[Posting]) -> Result<Outcome, Failure> {
        self.allow(signers, postings)?;
        let posted = self.post(signers, postings)?;
        let ruling = self.cover(posted.clone(), postings, |_| false);
        if self.is_discreet() {
            self.cover(posted, postings, |id| self.has_hidden_funder(signers, id))?;
            require(ruling.is_ok() && !self.declines(signers, postings), Declined)?;
        }
        let (tentative, draws) = ruling?;
        self.keep(tentative);
        Ok(if draws.is_empty() { Outcome::Ok } else { Outcome::Drew(draws) })
    }

    fn cover(
        &self,
        mut tentative: Tentative,
        postings: &[Posting],
        is_trusted: impl Fn(AccountId) -> bool,
    ) -> Result<(Tentative, Vec<Draw>), Failure> {
        let (mut draws, mut short) = (Vec::new(), Vec::new());
        for &Posting { account, .. } in postings {
            let shortfall = -tentative[&account];
            if shortfall > 0 && !is_trusted(account) {
                let own = self.get(account)?;
                if let Some(funder) = own.funder
                    && may_debit(own.venue, &self.get(funder)?)
                    && self.allows_draws(account)
                {
                    require(!self.is_suspended(funder), Suspended(funder))?;
                }
                let amount = shortfall.try_into().unwrap();
                let mut covers = |number| self.add(&mut tentative, number, 0) >= shortfall;
                let sources = self.sources(account);
                let Some(sources) = sources.filter(|all| all.iter().copied().all(&mut covers))
                else {
                    require(!self.genesis.is_protocol_9(), InsufficientFunds(account))?;
                    short.push(Shortfall { account, shortfall: amount });
                    continue;
                };
                sources.iter().for_each(|&number| _ = self.add(&mut tentative, number, -shortfall));
                tentative.insert(account, 0);
                draws.push(Draw { account, funder: sources[0], amount });
            }
        }
        Shortfalls::new(short).map_or(Ok((tentative, draws)), |short| Err(Short(short)))
    }

    /// Applies each posting to its account, and to its actor's meter unless it is a co-signed credit.
    fn post(&self, signers: &[VenueId], postings: &[Posting]) -> Result<Tentative, Failure> {
        let mut tentative = Tentative::new();
        for &Posting { account: id, delta } in postings {
            self.add(&mut tentative, id, delta.into());
            if delta > 0 && signers.len() > 1 {
                continue;
            }
            if let Some(meter) = self.actors_meter(signers, id) {
                let room = self.add(&mut tentative, meter, delta.into());
                require((0..1 << 63).contains(&room), OverLimit(id))?;
            }
        }
        Ok(tentative)
    }

    fn add(&self, tentative: &mut Tentative, number: AccountId, delta: i128) -> i128 {
        let held = tentative.entry(number).or_insert(self.accounts[number.index()].balance.into());
        *held += delta;
        *held
    }

    fn keep(&mut self, tentative: Tentative) {
        for (number, balance) in tentative {
            self.accounts[number.index()].balance = balance.try_into().unwrap();
        }
    }
}
