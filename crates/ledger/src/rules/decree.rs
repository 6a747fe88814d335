//! Decrees, and the change of state from one epoch to the next.
//!
//! [`CouncilState`] says whether a decree passes. This carries out what one does to the accounts
//! and the venues.
//!
//! Invariant: it runs only between the transfers of one height and those of the next. So it may
//! credit a balance, which no amendment may, and an executor sees one set of suspended venues.

use std::sync::Arc;

use tidewater_types::state::{CouncilState, Profile};
use tidewater_types::{AccountId, AssetId, Decree, Failure, Header, Order, Outcome, Timestamp};

use super::require;
use crate::State;

impl State {
    /// Passes `decree` at a height with the timestamp `now`, or changes nothing and says why not.
    pub(crate) fn enact(&mut self, decree: Decree, now: Timestamp) -> Result<Outcome, Failure> {
        self.council.check(&decree, now)?;
        let listed = Vec::from_iter(decree.orders.iter().filter_map(|order| match order {
            Order::List(new) => Some((new.venue, new.supply)),
            _ => None,
        }));
        let (first_asset, first_account) = (self.council.assets.len(), self.account_count());
        require(first_account.checked_add(listed.len() as u32).is_some(), Failure::BadOrders)?;

        let mut council = CouncilState::clone(&self.council);
        council.pass(&Arc::new(decree), now);
        self.set_council(council);
        for (&(issuer, supply), asset) in listed.iter().zip(first_asset..) {
            self.profiles.extend(1, &Profile::new(AssetId(asset as u16), issuer));
            self.balances.extend(1, supply);
        }
        Ok(if listed.is_empty() {
            Outcome::Ok
        } else {
            Outcome::Listed {
                asset: AssetId(first_asset as u16),
                account: AccountId(first_account),
            }
        })
    }

    /// Moves on to the next epoch, if `last` ends this one. To be called before each height is
    /// executed, with the header of the one before. A second call changes nothing.
    ///
    /// It cannot be part of executing `last`: the state keeps the digest of that header, which
    /// covers the state. So a root, a proof or a snapshot at `last` is made before this call.
    ///
    /// Returns false if `last` names a decree that is not pending, so is not of this history.
    #[must_use]
    pub fn follow(&mut self, last: &Header) -> bool {
        if last.decree.is_none() || last.digest() == self.council.hand_over {
            return true;
        }
        self.council.after(last).map(|council| self.set_council(council)).is_some()
    }

    fn set_council(&mut self, council: CouncilState) {
        let keys = self.council.charter.venues.iter().zip(&council.charter.venues);
        for (venue, (old, new)) in (0..=u16::MAX).map(tidewater_types::VenueId).zip(keys) {
            if old.key != new.key {
                self.venues.get_mut(venue).expect("it is in the charter").make_room_for_a_new_key();
            }
        }
        self.venues.grow_to(council.charter.venues.len());
        self.profiles.set_suspended(council.suspended.clone());
        (self.council_digest, self.council) = (council.digest(), Arc::new(council));
        self.summary = None;
    }
}
