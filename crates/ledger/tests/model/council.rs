//! The rules for decrees, written as `docs/council.md` reads. They use none of the product's own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_types::Failure::*;
use tidewater_types::state::Pending;
use tidewater_types::*;

use crate::common::NOW;
use crate::common::council::key;
use crate::model::{Model, empty, require};

impl Model {
    pub fn decree(&mut self, decree: Decree) -> Result<Outcome, Failure> {
        let state = &self.council;
        require(decree.serial == state.serial + 1, WrongSerial)?;
        require(decree.chain == state.chain && decree.hand_over == state.hand_over, WrongEpoch)?;
        require(NOW <= decree.valid_until, DecreeExpired)?;
        require(self.is_approved(&decree), NotApproved)?;
        let next = self.charter_after(&decree).ok_or(BadOrders)?;
        require(self.allows(&decree, &next), BadOrders)?;

        let (state, mut outcome) = (&mut self.council, Outcome::Ok);
        state.serial += 1;
        for order in &decree.orders {
            match order {
                &Order::Suspend(venue) => state.suspended = state.suspended.with(venue, true),
                &Order::Resume(venue) if !decree.orders.contains(&Order::Rekey(venue)) => {
                    state.suspended = state.suspended.with(venue, false);
                }
                Order::List(NewAsset { name, decimals, venue, supply }) => {
                    let asset = AssetId(state.assets.len() as u16);
                    if outcome == Outcome::Ok {
                        let account = AccountId(self.accounts.len() as u32);
                        outcome = Outcome::Listed { asset, account };
                    }
                    state.assets.push(Asset { name: name.clone(), decimals: *decimals });
                    self.accounts.push(Account { balance: *supply, ..empty(asset, *venue) });
                }
                _ => {}
            }
        }
        let is_at_once =
            |order: &Order| matches!(order, Order::Suspend(_) | Order::Resume(_) | Order::List(_));
        if !decree.orders.iter().all(is_at_once) {
            let due = NOW + 1000 * state.charter.parameters.0["notice_s"];
            state.pending.push(Pending { due, decree: Arc::new(decree) });
        }
        Ok(outcome)
    }

    pub fn begin_epoch(&mut self, last: &Header) {
        let mut pending = std::mem::take(&mut self.council.pending).into_iter();
        let decree = pending.find(|one| Some(one.decree.digest()) == last.decree).unwrap().decree;
        self.council.charter = Arc::new(self.charter_after(&decree).unwrap());
        self.council.hand_over = last.digest();
        for venue in (0..self.used.len() as u16).map(VenueId) {
            if [Order::Rekey(venue), Order::Resume(venue)]
                .iter()
                .all(|one| decree.orders.contains(one))
            {
                self.council.suspended = self.council.suspended.with(venue, false);
            }
        }
        self.used.resize(self.council.charter.venues.len(), BTreeSet::new());
        self.opened.resize(self.used.len(), 0);
    }

    /// Ed25519 gives one signature for a key and a message, so a true one can be made again.
    fn is_approved(&self, decree: &Decree) -> bool {
        let is_true = |&(number, signature): &(u8, Signature)| {
            let member = self.council.charter.councillors.get(usize::from(number));
            let secret = member.and_then(|it| (0..).map(key).find(|one| one.public() == it.key));
            let mut again = Decree { signatures: Vec::new(), ..decree.clone() };
            secret.into_iter().for_each(|secret| again.sign(number, secret));
            again.signatures == [(number, signature)]
        };
        decree.signatures.len() >= self.council.charter.threshold.into()
            && decree.signatures.windows(2).all(|pair| pair[0].0 < pair[1].0)
            && decree.signatures.iter().all(is_true)
    }

    fn charter_after(&self, decree: &Decree) -> Option<Charter> {
        let mut next = Charter::clone(&self.council.charter);
        next.epoch.0 += 1;
        let mut validators = BTreeMap::from_iter(next.validators.clone());
        let mut contributions = decree.contributions.iter();
        let mut take = |role| {
            let one = contributions.next().filter(|one| one.role.name() == role)?;
            Some(Member { key: one.key.clone(), name: one.name.clone() })
        };
        for order in decree.orders.clone() {
            match order {
                Order::Seat(id) => {
                    validators.insert(id, take("validator")?).is_none().then_some(())?
                }
                Order::Unseat(id) => drop(validators.remove(&id)?),
                Order::Admit(id) => {
                    (id.index() == next.venues.len()).then_some(())?;
                    next.venues.push(take("venue")?);
                }
                Order::Rekey(id) => {
                    next.venues.get_mut(id.index())?.key = take("venue")?.key;
                    next.removed = next.removed.with(id, false);
                }
                Order::Remove(id) => next.removed = next.removed.with(id, true),
                Order::Council { threshold, size } => {
                    next.threshold = threshold;
                    next.councillors =
                        (0..size).map(|_| take("councillor")).collect::<Option<_>>()?;
                }
                Order::Set(set) => next.parameters.0.extend(set.0),
                Order::Version(version) => next.version = version,
                Order::Suspend(_) | Order::Resume(_) | Order::List(_) => {}
            }
        }
        next.validators = validators.into_iter().collect();
        contributions.next().is_none().then_some(next)
    }

    fn allows(&self, decree: &Decree, next: &Charter) -> bool {
        let now = &*self.council.charter;
        let numbers = |of: &Charter| BTreeSet::from_iter(of.validators.iter().map(|one| one.0));
        let (before, after) = (numbers(now), numbers(next));
        let exists = |venue: &VenueId| venue.index() < now.venues.len();
        let mut names = Vec::from_iter(self.council.assets.iter().map(|asset| &asset.name));
        let orders = decree.orders.iter().all(|order| match order {
            Order::Seat(id) => !before.contains(id),
            Order::Unseat(id) => before.contains(id),
            Order::Rekey(id) | Order::Remove(id) | Order::Suspend(id) | Order::Resume(id) => {
                exists(id)
            }
            Order::Council { threshold, size } => threshold <= size && 2 * threshold > *size,
            Order::Version(version) => *version > now.version,
            Order::List(NewAsset { name, decimals, venue, supply }) => {
                let is_new = !names.contains(&name);
                names.push(name);
                is_new && *decimals <= 18 && exists(venue) && *supply < 1 << 63
            }
            Order::Admit(_) | Order::Set(_) => true,
        });
        let keys = decree.contributions.iter().all(|one| {
            let councillors = now.councillors.iter().filter(|_| one.role != Role::Councillor);
            let mut members =
                now.validators.iter().map(|it| &it.1).chain(&now.venues).chain(councillors);
            members.all(|member| member.key != one.key)
                && decree.contributions.iter().filter(|other| other.key == one.key).count() == 1
                && one.check().is_ok()
        });
        let committee =
            after.len() >= 4 && after.difference(&before).count() <= (after.len() - 1) / 3;
        orders && keys && committee
    }
}
