//! Decrees, notes and epochs, written as `docs/reference/ledger.md` and `docs/reference/formats.md`
//! read. They use none of the product's rules.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_types::state::{AssetState, CouncilState, Decided, Hold, Pending, Superseded};

use super::*;
use crate::common::council::key;

fn ensure(holds: bool) -> Option<()> {
    holds.then_some(())
}

fn works(state: &CouncilState, venue: VenueId) -> bool {
    !state.charter.removed.contains(venue) && !state.suspended_keys.contains(venue)
}

fn has_carrier(state: &CouncilState) -> bool {
    (0..state.charter.venues.len() as u16).any(|venue| works(state, VenueId(venue)))
}

/// Each venue that `decree` re-keys, with the id from which it frees that venue's.
fn rekeyed(decree: &Decree) -> Vec<(VenueId, Option<u64>)> {
    let offers = decree.contributions.iter().filter(|one| one.role == Role::Venue);
    let orders =
        decree.orders.iter().filter(|one| matches!(one, Order::Admit(_) | Order::Rekey(_)));
    let pair = |(order, offer): (&Order, &Contribution)| match order {
        Order::Rekey(venue) => Some((*venue, offer.free_from)),
        _ => None,
    };
    orders.zip(offers).filter_map(pair).collect()
}

/// Whether it only suspends, and was drafted on a state in which nothing that matters was yet to come.
fn still_suspends(state: &CouncilState, decree: &Decree) -> bool {
    let Superseded { hand_overs, cancelled_at, venues } = &state.superseded;
    let all = [&hand_overs[..], &[state.hand_over]].concat();
    let later = all.iter().rev().take_while(|&&it| it != decree.hand_over).count();
    let is_open = |order: &Order| {
        let Order::Suspend(Suspension { venue, .. }) = *order else { return false };
        let mut own = venues.iter().filter(|it| it.venue == venue);
        own.all(|it| {
            it.serial < decree.serial && it.epoch.0 + later as u64 <= state.charter.epoch.0
        })
    };
    state.charter.version >= 12
        && decree.chain == state.chain
        && later < all.len()
        && *cancelled_at < decree.serial
        && decree.serial <= state.serial + 1
        && !decree.orders.is_empty()
        && decree.orders.iter().all(is_open)
}

fn decide_on(venue: VenueId, state: &mut CouncilState) {
    let (epoch, serial, all) = (state.charter.epoch, state.serial, &mut state.superseded.venues);
    all.retain(|it| it.venue != venue);
    all.push(Decided { venue, epoch, serial });
    all.sort_by_key(|it| it.venue);
}

impl Model {
    pub(super) fn found_council(&mut self) {
        let supply = |asset| {
            let held = self.accounts.iter().filter(|account| account.asset.index() == asset);
            held.map(|account| account.balance).sum()
        };
        let supplies = Vec::from_iter((0..self.genesis.assets.len()).map(supply));
        let has_council = !self.genesis.is_protocol_9();
        self.council = has_council.then(|| CouncilState::first(&self.genesis, &supplies));
    }

    pub(super) fn is_suspended(&self, id: AccountId) -> bool {
        let keeper = self.accounts[id.index()].venue;
        self.council.as_ref().is_some_and(|state| state.suspended.contains(keeper))
            || self.is_stopped_by_hold(&self.accounts[id.index()])
    }

    pub fn has_ended(&self) -> bool {
        let Some(CouncilState { charter, pending: Some(pending), .. }) = &self.council else {
            return false;
        };
        let size = charter.validators.len();
        pending.ready.len() >= size - (size - 1) / 3
    }

    pub(super) fn decree(&mut self, decree: &Arc<Decree>) -> Result<Outcome, Failure> {
        let state = self.council.as_ref().unwrap();
        if !still_suspends(state, decree) {
            require(decree.serial == state.serial + 1, WrongSerial)?;
            require(
                decree.chain == state.chain && decree.hand_over == state.hand_over,
                WrongEpoch,
            )?;
        }
        require((0, NOW) <= decree.deadline.into(), DecreeExpired)?;
        require(is_approved(&state.charter, decree), NotApproved)?;
        let (mut asset, after) = (state.assets.len() as u16, obey(state, decree).ok_or(BadOrders)?);
        self.council = Some(after);

        let mut first = None;
        for order in &decree.orders {
            if let Order::List(new) = order {
                let account = AccountId(self.accounts.len() as u32);
                first.get_or_insert(Outcome::Listed { asset: AssetId(asset), account });
                self.accounts
                    .push(Account { balance: new.supply, ..empty(AssetId(asset), new.venue) });
                asset += 1;
            }
        }
        Ok(first.unwrap_or(Outcome::Ok))
    }

    pub fn take_notes(&mut self, notes: &[(ValidatorId, Note)], now: Timestamp) {
        if self.has_ended() {
            return;
        }
        let CouncilState { charter, pending, .. } = self.council.as_mut().unwrap();
        for pending in pending.iter_mut().filter(|pending| now >= pending.due) {
            for &(author, note) in notes {
                let sits = charter.validators.iter().any(|(id, _)| *id == author);
                if sits && note == Note::Ready(pending.decree.digest()) {
                    pending.ready.insert(author);
                }
            }
        }
    }

    /// An offline hand-over that gives one venue a new key, and changes nothing else.
    pub fn rekey_offline(&mut self, venue: VenueId, plan: &Plan) {
        let state = self.council.as_mut().unwrap();
        (state.charter, state.hand_over) = (plan.charter.clone().into(), plan.digest());
        state.account_limit += state.open_quota as u32;
        state.superseded = Superseded::default();
        self.opened[venue.index()] = 0;
        self.barred[venue.index()].clear();
    }

    pub fn begin_epoch(&mut self, hand_over: Digest) {
        let state = self.council.as_ref().unwrap();
        let mut places = state.charter.series.len() as u16..;
        for (venue, from) in rekeyed(&state.pending.as_ref().unwrap().decree) {
            self.barred[venue.index()].clear();
            if state.charter.version >= 12 {
                self.opened[venue.index()] = 0;
            }
            let Some(from) = from else { continue };
            let used = &mut self.used[venue.index()];
            let erased = Vec::from_iter(used.iter().map(|it| it.start.max(from << 20)..it.end));
            let entry = (places.next().unwrap(), crate::model::as_set(&erased));
            self.erased[venue.index()].extend((state.charter.version >= 11).then_some(entry));
            used.iter_mut().for_each(|nonces| nonces.end = nonces.end.min(from << 20));
            used.retain(|nonces| !nonces.is_empty());
            self.open[venue.index()].split_off(&from);
        }
        let mut next = CouncilState { hand_over, ..next_epoch(state).unwrap() };
        let venues = next.charter.venues.len();
        self.used.resize(venues, Vec::new());
        self.open.resize(venues, BTreeMap::new());
        self.erased.resize(venues, Vec::new());
        self.barred.resize(venues, Vec::new());
        self.opened.resize(venues, 0);
        self.ceilings.resize(venues, None);
        for venue in (0..venues as u16).map(VenueId) {
            if next.charter.version >= 12 && self.ceilings[venue.index()].is_none() {
                let is_held = self.restore_freed_ids(venue, &next.charter);
                next.holds.extend(is_held.then_some(Hold { venue, since: None }));
            }
        }
        // Those that had lapsed are cleared when a hold begins, and no other outlasts `NOW`.
        for account in
            self.accounts.iter_mut().filter(|_| next.holds.iter().any(|it| it.since.is_none()))
        {
            if account.restriction.pledge().is_some_and(|it| { it.until } < NOW) {
                account.restriction = Restriction::None;
            }
        }
        self.council = Some(next);
    }

    /// Nobody reopens in these runs, so a venue that is held stays so.
    pub fn is_held(&self, venue: VenueId) -> bool {
        self.council.iter().flat_map(|state| &state.holds).any(|hold| hold.venue == venue)
    }

    pub(super) fn is_stopped_by_hold(&self, account: &Account) -> bool {
        let issuer = self.council.as_ref().and_then(|it| it.assets[account.asset.index()].issuer);
        self.is_held(account.venue) || issuer.is_some_and(|it| self.is_held(it))
    }

    pub(super) fn meets_hold(&self, batch: &Batch) -> bool {
        let signers = Vec::from_iter(batch.signers().iter());
        let waits = |id: AccountId, may_draw: bool| {
            let counts = |it: &&Account| it.meter_of.is_none() || !self.is_13();
            let Some(own) = self.accounts.get(id.index()).filter(counts) else { return false };
            let is_pledgee =
                own.restriction.pledge().is_some_and(|it| signers.contains(&{ it.venue }));
            let may_draw = may_draw && !is_pledgee && !self.is_suspended(id);
            let funder = own.funder.filter(|_| may_draw).map(|it| &self.accounts[it.index()]);
            let administrator = self.administration(id).map(|it| it.by);
            let has_claim = |&it: &VenueId| super::may_debit(it, own) || administrator == Some(it);
            (self.is_stopped_by_hold(own)
                || funder.is_some_and(|it| {
                    self.is_stopped_by_hold(it) && super::may_debit(own.venue, it)
                }))
                && (is_pledgee || signers.iter().any(has_claim))
        };
        let any_waits =
            |all: &[Posting]| all.iter().any(|it| it.delta < 0 && waits(it.account, true));
        let is_signer_held = signers.iter().any(|&it| self.is_held(it));
        batch.transactions().any(|line| {
            is_signer_held && (signers.len() > 1 || line.moves_money())
                || match line {
                    Transaction::Settle(postings) => any_waits(&postings),
                    Transaction::Net(net) => any_waits(net.postings()),
                    Transaction::Sweep { from, .. } => waits(from, false),
                    Transaction::Redeem { account, .. } => waits(account, false),
                    _ => false,
                }
        })
    }

    /// Says whether any stay forgotten.
    fn restore_freed_ids(&mut self, venue: VenueId, charter: &Charter) -> bool {
        let (at, ceiling) = (venue.index(), 17_000_000_000_000);
        let unrecorded = (0..).zip(&charter.series).filter(|(place, series)| {
            series.venue == venue && self.erased[at].iter().all(|it| it.0 != *place)
        });
        let from = unrecorded.map(|(_, series)| series.from).min();
        self.ceilings[at] = Some(from.map_or(super::FIRST_CEILING, |_| ceiling + 100_000_000_000));
        if let Some(from) = from {
            self.used[at].iter_mut().for_each(|nonces| nonces.end = nonces.end.min(from << 20));
            self.used[at].push(from << 20..ceiling << 20);
            self.open[at].split_off(&from);
        }
        for (_, nonces) in std::mem::take(&mut self.erased[venue.index()]) {
            for id in nonces.runs().flat_map(|run| run.start().cycle()..=run.end().cycle()) {
                let (used, all) = (&mut self.used[venue.index()], id << 20..(id + 1) << 20);
                let outside = |it: &std::ops::Range<u64>| {
                    [it.start..it.end.min(all.start), it.start.max(all.end)..it.end]
                };
                *used = used.iter().flat_map(outside).filter(|it| !it.is_empty()).collect();
                used.push(all);
                self.open[venue.index()].remove(&id);
            }
        }
        from.is_some()
    }
}

/// Ed25519 gives one signature for a key and a message, so a true one can be made again.
fn is_approved(charter: &Charter, decree: &Decree) -> bool {
    let is_true = |&(number, signature): &(u8, Signature)| {
        let member = charter.councillors.get(usize::from(number));
        let secret = member.and_then(|it| (0..).map(key).find(|one| one.public() == it.key));
        let mut again = Decree { signatures: Vec::new(), ..decree.clone() };
        secret.into_iter().for_each(|secret| again.sign(number, secret));
        again.signatures == [(number, signature)]
    };
    decree.signatures.len() >= charter.threshold.into()
        && decree.signatures.windows(2).all(|pair| pair[0].0 < pair[1].0)
        && decree.signatures.iter().all(is_true)
}

/// The state that the orders leave, unless they are bad.
fn obey(before: &CouncilState, decree: &Arc<Decree>) -> Option<CouncilState> {
    let (now, mut state) = (&*before.charter, before.clone());
    ensure(may_follow(now, &charter_after(now, decree)?, decree))?;
    let exists = |venue: &VenueId| venue.index() < now.venues.len();
    state.serial += 1;
    if decree.orders.is_empty() && now.version >= 12 {
        state.superseded.cancelled_at = state.serial;
    }
    for order in decree.orders.clone() {
        match order {
            Order::Suspend(Suspension { venue, .. }) | Order::Resume(venue) => {
                ensure(exists(&venue))?;
                if now.version >= 12 {
                    decide_on(venue, &mut state);
                }
                let suspends = order != Order::Resume(venue);
                let honours = suspends && order != Order::Suspend(Suspension::blocking(venue));
                ensure(!honours || now.version >= 12)?;
                state.honours_pledges = state.honours_pledges.with(venue, honours);
                state.suspended = state.suspended.with(venue, suspends);
                state.suspended_keys = state.suspended_keys.with(venue, suspends);
                state.administrations.retain(|one| suspends || one.venue != venue);
            }
            Order::Administer(new) => {
                ensure(state.suspended.contains(new.venue) && exists(&new.by))?;
                state.administrations.retain(|one| one.venue != new.venue);
                state.administrations.push(new);
                state.administrations.sort_by_key(|one| one.venue);
            }
            Order::List(NewAsset { name, decimals, venue, supply, kind, issuer }) => {
                ensure(state.assets.iter().all(|other| other.name != name) && decimals <= 18)?;
                ensure(exists(&venue) && issuer.iter().all(exists) && supply < 1 << 63)?;
                // Tests rehearse an upgrade with this rule.
                ensure(supply > 0 || !state.test || state.charter.version <= 13)?;
                state.assets.push(AssetState::new(Asset { name, decimals, kind, issuer }, supply));
                state.account_limit += 1;
            }
            Order::Asset { asset, kind, issuer } => {
                ensure(issuer.iter().all(exists))?;
                ensure(now.version < 12 || asset.index() < before.assets.len())?;
                let asset = state.assets.get_mut(asset.index())?;
                (asset.kind, asset.issuer) = (kind, issuer);
            }
            Order::AllowListing(new) => {
                ensure(now.version >= 12 && exists(&new.venue) && !new.prefix.is_empty())?;
                state.listers.retain(|it| it.venue != new.venue);
                state.listers.extend(Some(new).filter(|it| it.count > 0));
                state.listers.sort_by_key(|it| it.venue);
            }
            _ => {
                let (due, decree) = (NOW + 1000 * now.parameters.0["notice_s"], decree.clone());
                state.pending = Some(Pending { due, ready: ValidatorSet::default(), decree });
            }
        }
    }
    ensure(has_carrier(&state))?;
    if let Some(pending) = &state.pending {
        ensure(has_carrier(&next_epoch(&state)?))?;
        for (venue, from) in rekeyed(&pending.decree) {
            ensure(!decree.orders.contains(&Order::Resume(venue)))?;
            ensure(from.is_none() || !works(&state, venue))?;
        }
    }
    Some(state)
}

fn next_epoch(state: &CouncilState) -> Option<CouncilState> {
    let mut next = state.clone();
    let decree = next.pending.take()?.decree;
    next.charter = Arc::new(charter_after(&state.charter, &decree)?);
    for (venue, _) in rekeyed(&decree) {
        next.suspended_keys = next.suspended_keys.with(venue, false);
    }
    if state.charter.version >= 12 {
        rekeyed(&decree).into_iter().for_each(|(venue, _)| decide_on(venue, &mut next));
        let earlier = &mut next.superseded.hand_overs;
        earlier.push(state.hand_over);
        *earlier = earlier[earlier.len().saturating_sub(16)..].to_vec();
    }
    let admitted = decree.orders.iter().filter(|order| matches!(order, Order::Admit(_))).count();
    let keys = state.charter.venues.iter().zip(&next.charter.venues);
    let renewed =
        keys.filter(|(old, new)| state.charter.version >= 12 && old.key != new.key).count();
    next.account_limit += (admitted + renewed) as u32 * state.open_quota as u32;
    Some(next)
}

fn charter_after(now: &Charter, decree: &Decree) -> Option<Charter> {
    let mut next = Charter { epoch: now.epoch + 1, ..now.clone() };
    let mut validators = BTreeMap::from_iter(next.validators.clone());
    let mut contributions = decree.contributions.iter();
    let mut take = |role| contributions.next().filter(|one| one.role.name() == role);
    let member = |one: &Contribution| Member { key: one.key.clone(), name: one.name.clone() };
    for order in decree.orders.clone() {
        match order {
            Order::Seat(id) => ensure(validators.insert(id, member(take("validator")?)).is_none())?,
            Order::Unseat(id) => drop(validators.remove(&id)?),
            Order::Admit(id) => {
                ensure(id.index() == next.venues.len())?;
                next.venues.push(member(take("venue").filter(|one| one.free_from.is_none())?));
            }
            Order::Rekey(venue) => {
                let offer =
                    take("venue").filter(|it| it.free_from.is_none() || now.version < 12)?;
                next.venues.get_mut(venue.index())?.key = offer.key.clone();
                next.removed = next.removed.with(venue, false);
                next.series.extend(offer.free_from.map(|from| Series {
                    venue,
                    epoch: next.epoch,
                    from,
                }));
            }
            Order::Remove(id) => next.removed = next.removed.with(id, true),
            Order::Council { threshold, size } => {
                next.threshold = threshold;
                next.councillors =
                    (0..size).map(|_| take("councillor").map(member)).collect::<Option<_>>()?;
            }
            Order::Auditors(count) => {
                next.auditors =
                    (0..count).map(|_| take("auditor").map(member)).collect::<Option<_>>()?;
            }
            Order::Set(set) => next.parameters.0.extend(set.0),
            Order::Version(version) => next.version = version,
            Order::Suspend(_) | Order::Resume(_) | Order::List(_) | Order::Asset { .. } => {}
            Order::LiftHold(_) | Order::AllowListing(_) => {}
            Order::Administer(_) => {}
        }
    }
    next.validators = validators.into_iter().collect();
    contributions.next().is_none().then_some(next)
}

fn may_follow(now: &Charter, next: &Charter, decree: &Decree) -> bool {
    let numbers = |of: &Charter| BTreeSet::from_iter(of.validators.iter().map(|one| one.0));
    let (before, after) = (numbers(now), numbers(next));
    let orders = decree.orders.iter().all(|order| match order {
        Order::Seat(id) => !before.contains(id),
        Order::Unseat(id) => before.contains(id),
        Order::Rekey(id) | Order::Remove(id) => id.index() < now.venues.len(),
        Order::Council { threshold, size } => threshold <= size && 2 * threshold > *size,
        Order::Version(version) => *version > now.version,
        _ => true,
    });
    let keys = decree.contributions.iter().all(|one| {
        let councillors = now.councillors.iter().filter(|_| one.role != Role::Councillor);
        let mut members =
            now.validators.iter().map(|it| &it.1).chain(&now.venues).chain(councillors);
        members.all(|member| member.key != one.key)
            && decree.contributions.iter().filter(|other| other.key == one.key).count() == 1
            && one.check().is_ok()
    });
    let smaller = before.len().min(after.len());
    let committee = after.len() >= 4 && after.difference(&before).count() <= (smaller - 1) / 3;
    let is_alone = before == after || next.version == now.version || now.version < 12;
    orders && keys && is_alone && committee && next.parameters.0["notice_s"] <= 90 * 86_400
}
