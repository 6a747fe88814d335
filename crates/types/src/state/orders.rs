//! Which orders a decree may give, and what they do to the council's state at once.
//!
//! Invariant: no decree leaves the council unable to pass the next one. Some venue can carry it,
//! in this epoch and in the one that is pending, and no notice outlasts [`MAX_NOTICE_S`].

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::asset::MAX_DECIMALS;
use crate::charter::check_threshold;
use crate::contribution::is_private_api;
use crate::listing::is_plain_name;
use crate::protocol::council::{
    MAX_ASSETS, MAX_NAME_BYTES, MAX_NOTICE_S, MAX_PARAMETERS, MAX_SERIES, MIN_VALIDATORS,
};
use crate::state::{AssetState, CouncilState, Pending};
use crate::{
    Administration, Charter, Committee, Contribution, Decree, Flaw, KeyUse, Lister, NewAsset,
    Order, PRIVATE, Pledgees, Role, Suspension, Timestamp, ValidatorSet, VenueId,
};

/// The rest of a sentence that begins with an order.
type Problem = String;

const NO_CARRIER: &str = "leave no venue with a working key, to carry the next decree";

impl CouncilState {
    /// The state that the orders of `decree` leave at a height with the timestamp `now`, or why they
    /// are not allowed, in words. It asks for no councillor's signature.
    pub fn carry_out(&self, decree: &Arc<Decree>, now: Timestamp) -> Result<Self, Flaw> {
        let mut after = self.obey_all(decree)?;
        let is_new = |it: &Order| matches!(it, Order::Suspend(it) if it.pledgees == Pledgees::Keep);
        let can_say = self.charter.rules().spares_pledgees() || !decree.orders.iter().any(is_new);
        Flaw::unless(can_say, "orders", "let pledgees keep their rights, which needs protocol 12")?;
        if decree.changes_charter() {
            let (due, ready) = (now + 1000 * self.charter.notice_s(), ValidatorSet::default());
            after.pending = Some(Pending { due, ready, decree: decree.clone() });
        }
        after.check_way_on(decree).map(|()| after)
    }

    /// Refuses orders that an offline hand-over may not give. The rules are a decree's, but for
    /// those on the time until the next epoch, since no height comes between.
    pub fn check_offline(&self, decree: &Decree) -> Result<(), Flaw> {
        let next = self.obey_all(decree)?.next_epoch(decree, self.hand_over)?;
        let problem = format_args!("{NO_CARRIER}: add a `rekey` or an `admit`");
        Flaw::unless(next.has_carrier(), "orders", problem)
    }

    /// Checks every order and every new key, and does whatever the orders do at once.
    fn obey_all(&self, decree: &Decree) -> Result<Self, Flaw> {
        self.check_charter(&self.charter.after(decree)?)?;
        let mut after = Self { serial: self.serial + 1, ..self.clone() };
        after.supersede_by(decree);
        let mut new_keys = BTreeSet::new();
        for (at, (order, joining)) in decree.orders_with_keys()?.into_iter().enumerate() {
            let flaw = |problem| Order::flaw(at, problem);
            after.obey(order).map_err(flaw)?;
            // An issuer may list meanwhile, and take the number that the councillors had in mind.
            if matches!(order, Order::Asset { asset, .. } if asset.index() >= self.assets.len())
                && self.charter.rules().empowers_issuers()
            {
                return Err(flaw("names an asset that does not exist before this decree".into()));
            }
            for contribution in joining {
                let is_first = new_keys.insert(&contribution.key);
                Flaw::unless(is_first, format_args!("orders.{at}"), "brings in one key twice")?;
                self.check_key(order, contribution).map_err(flaw)?;
            }
        }
        after.claim_numbers(decree.listed().count() as u64)?;
        Ok(after)
    }

    /// Compares one order with the present charter, and does whatever it does at once.
    fn obey(&mut self, order: &Order) -> Result<(), Problem> {
        let charter = &*self.charter;
        let [first, second] = match *order {
            Order::Rekey(venue) | Order::Remove(venue) | Order::LiftHold(venue) => {
                [Some(venue), None]
            }
            Order::Suspend(Suspension { venue, .. }) | Order::Resume(venue) => [Some(venue), None],
            Order::List(NewAsset { venue, issuer, .. }) => [Some(venue), issuer],
            Order::Asset { issuer, .. } => [issuer, None],
            Order::AllowListing(Lister { venue, .. }) => [Some(venue), None],
            Order::Administer(Administration { venue, by, .. }) => [Some(venue), Some(by)],
            _ => [None, None],
        };
        let mut named = first.into_iter().chain(second);
        if let Some(venue) = named.find(|venue| venue.index() >= charter.venues.len()) {
            return Err(format!("names venue {venue}, which is not in the present charter"));
        }
        match *order {
            Order::Seat(id) if charter.validator(id).is_some() => {
                return Err(format!("seats validator {id}, a number that must rest for an epoch"));
            }
            Order::Unseat(id) if charter.validator(id).is_none() => {
                return Err(format!("unseats validator {id}, which does not sit"));
            }
            Order::Council { threshold, size } => check_threshold(threshold, size.into())?,
            Order::Version(version) if version <= charter.version => {
                let present = charter.version;
                return Err(format!("sets version {version}, which must rise from {present}"));
            }
            Order::Set(ref set) if set.0.keys().any(|name| name.len() > MAX_NAME_BYTES) => {
                return Err("sets a parameter whose name is longer than 64 bytes".into());
            }
            Order::Set(ref set) if set.0.get(PRIVATE).is_some_and(|&value| value != 1) => {
                return Err("sets `private` to other than 1, and a private chain stays so".into());
            }
            Order::Suspend(suspension) => self.suspend(suspension),
            Order::Resume(venue) => self.resume(venue),
            Order::LiftHold(_) if !charter.rules().has_holds() => {
                return Err("lifts a hold, which needs protocol 12".into());
            }
            Order::LiftHold(venue) => self.lift_hold(venue),
            Order::Administer(Administration { venue, .. }) if !self.suspended.contains(venue) => {
                return Err(format!("administers venue {venue}, which must be suspended first"));
            }
            Order::Administer(new) => {
                match self.administrations.binary_search_by_key(&new.venue, |one| one.venue) {
                    Ok(at) => self.administrations[at] = new,
                    Err(at) => self.administrations.insert(at, new),
                }
            }
            Order::List(ref new) => self.list(new)?,
            Order::AllowListing(ref lister) => self.allow_listing(lister.clone())?,
            Order::Asset { asset, kind, issuer } => {
                let unknown = || format!("names asset {asset}, which does not exist");
                let state = self.assets.get_mut(asset.index()).ok_or_else(unknown)?;
                (state.kind, state.issuer) = (kind, issuer);
            }
            _ => {}
        }
        Ok(())
    }

    fn resume(&mut self, venue: VenueId) {
        self.suspended = self.suspended.with(venue, false);
        self.suspended_keys = self.suspended_keys.with(venue, false);
        self.honours_pledges = self.honours_pledges.with(venue, false);
        self.administrations.retain(|one| one.venue != venue);
    }

    /// Replaces what a venue may list. A count of 0 leaves it nothing.
    pub fn allow_listing(&mut self, lister: Lister) -> Result<(), &'static str> {
        if !self.charter.rules().empowers_issuers() {
            return Err("lets a venue list assets, which needs protocol 12");
        } else if !is_plain_name(&lister.prefix) {
            return Err("has a prefix that is not 1 to 64 printable ASCII characters");
        }
        self.listers.retain(|it| it.venue != lister.venue);
        if lister.count > 0 {
            self.listers.insert(self.listers.partition_point(|it| it.venue < lister.venue), lister);
        }
        Ok(())
    }

    fn list(&mut self, new: &NewAsset) -> Result<(), &'static str> {
        let NewAsset { ref name, decimals, supply, .. } = *new;
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || name.contains('\0') {
            Err("lists an asset whose name is not 1 to 64 bytes, or has a NUL")
        } else if decimals > MAX_DECIMALS {
            Err("lists an asset with more than 18 decimals")
        } else if supply == 0 && self.test && self.charter.version > crate::protocol::VERSION {
            // The one rule of `Chain::rehearsing_next_version`. No other program runs that version.
            Err("lists an asset with no supply")
        } else if supply >= 1 << 63 {
            Err("lists a supply of 2^63 or more")
        } else if self.assets.iter().any(|other| other.name == *name) {
            Err("lists an asset under a name that another has")
        } else if self.assets.len() == MAX_ASSETS {
            Err("lists more assets than 16 bits can number")
        } else {
            self.assets.push(AssetState::new(new.asset(), supply));
            Ok(())
        }
    }

    /// The rules on the next charter as a whole.
    fn check_charter(&self, next: &Charter) -> Result<(), Flaw> {
        let (before, after) = (self.charter.validator_set(), next.validator_set());
        let (size, new) = (after.len(), (after - before).len());
        let problem = format_args!("leave {size} validators, and must leave {MIN_VALIDATORS}");
        Flaw::unless(before == after || size >= MIN_VALIDATORS, "orders", problem)?;
        // Only the present validators say which programs they run.
        let keeps_one = before == after || next.version == self.charter.version;
        let problem = "change both the version and the validators, which takes two decrees";
        Flaw::unless(keeps_one || !self.charter.rules().upgrades_alone(), "orders", problem)?;
        // Those who stay are then a quorum, even if every newcomer fails.
        let most = Committee::of(size.min(before.len())).max_faulty();
        let problem = format_args!("seat {new} validators, and may seat {most} in one epoch");
        Flaw::unless(new <= most, "orders", problem)?;
        let problem = format_args!("make more than {MAX_PARAMETERS} parameters");
        Flaw::unless(next.parameters.0.len() <= MAX_PARAMETERS, "orders", problem)?;
        let problem = format_args!("free ids, which a chain can do {MAX_SERIES} times");
        Flaw::unless(next.series.len() <= MAX_SERIES, "orders", problem)?;
        let problem = format_args!("set a notice of over {MAX_NOTICE_S} seconds");
        Flaw::unless(next.notice_s() <= MAX_NOTICE_S, "orders", problem)
    }

    fn check_key(&self, order: &Order, contribution: &Contribution) -> Result<(), Problem> {
        let (Contribution { role, usage, key, .. }, charter) = (contribution, &*self.charter);
        let mut others = charter.validators.iter().map(|(_, member)| member).chain(&charter.venues);
        let is_taken = others.any(|member| member.key == *key)
            || *role != Role::Councillor && charter.councillor_of(key).is_some()
            || *role != Role::Auditor && charter.has_auditor(key);
        if is_taken {
            return Err(format!("brings in the key {key}, which a member already has"));
        }
        if contribution.free_from.is_some() && charter.rules().has_ceilings() {
            return Err("has a contribution with `free_from`, and no id can be freed".into());
        }
        if contribution.free_from.is_some() && !matches!(order, Order::Rekey(_)) {
            return Err("has a contribution with `free_from`, which only `rekey` takes".into());
        }
        if !self.test && *usage == KeyUse::Test {
            return Err("brings a test key into a real chain".into());
        }
        if !self.test && matches!(role, Role::Validator { api, .. } if !is_private_api(api)) {
            return Err("seats a validator whose API is not https://".into());
        }
        contribution.check().map_err(|flaw| format!("has a contribution whose {flaw}"))
    }

    /// The rules on the state that `decree` has left, and on the epoch that is pending in it.
    fn check_way_on(&self, decree: &Decree) -> Result<(), Flaw> {
        Flaw::unless(self.has_carrier(), "orders", NO_CARRIER)?;
        let Some(Pending { decree: pending, .. }) = &self.pending else { return Ok(()) };
        let next = self.next_epoch(pending, self.hand_over)?;
        Flaw::unless(next.has_carrier(), "orders", format_args!("{NO_CARRIER} in the next epoch"))?;
        for (order, joining) in pending.orders_with_keys()? {
            let Order::Rekey(venue) = *order else { continue };
            let problem = format_args!(
                "resume venue {venue} while its new key is pending, which would restore the old one"
            );
            Flaw::unless(!decree.orders.contains(&Order::Resume(venue)), "orders", problem)?;
            // A key that went on paying those ids would have them paid twice.
            let is_safe = joining[0].free_from.is_none() || !self.has_working_key(venue);
            let problem = format_args!("free ids of venue {venue}, which must be suspended first");
            Flaw::unless(is_safe, "orders", problem)?;
        }
        Ok(())
    }

    fn has_carrier(&self) -> bool {
        (0..self.charter.venues.len()).any(|venue| self.has_working_key(VenueId(venue as u16)))
    }
}
