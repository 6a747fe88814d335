//! The simulated council: it decrees the plan's changes of epoch one after another, and decrees again any
//! that a rival has made void.

use std::sync::Arc;
use std::time::Duration;

use tidewater_types::state::CouncilState;
use tidewater_types::{
    Contribution, Council as Founders, Decree, Digest, KeyUse, Order, Parameters, Role, SecretKey,
    Timestamp, ValidatorSet, VenueId,
};

use super::plan::Change;
use super::venues::{key, validator_key};

/// The venue whose key a change may replace.
pub const REKEYED: VenueId = VenueId(1);
const COUNCILLORS: u8 = 3;
const THRESHOLD: u8 = 2;

fn councillor_key(number: u8) -> SecretKey {
    key(2, number.into())
}

/// The key that the decree of `serial` gives a venue.
pub(super) fn replacement_key(serial: u64) -> SecretKey {
    key(3, serial as u16)
}

/// The council of the genesis. It gives no notice.
pub(super) fn founders() -> Founders {
    let members = (0..COUNCILLORS).map(|number| councillor_key(number).public()).collect();
    Founders { threshold: THRESHOLD, notice_s: 0, members }
}

pub(super) struct Council<'a> {
    /// The changes that have not taken effect.
    changes: &'a [Change],
    /// When the first one's rival was seen to have passed.
    rival_passed: Option<Duration>,
    /// The last decree that was signed, and whether it is for that change or is its rival.
    last: Option<(Arc<Decree>, bool)>,
}

impl<'a> Council<'a> {
    pub(super) fn new(changes: &'a [Change]) -> Self {
        Self { changes, rival_passed: None, last: None }
    }

    pub(super) fn is_done(&self) -> bool {
        self.changes.is_empty()
    }

    /// An epoch has ended by the decree with this digest.
    pub(super) fn took_effect(&mut self, digest: Digest) {
        if self.last.take_if(|(last, is_real)| *is_real && last.digest() == digest).is_some() {
            (self.changes, self.rival_passed) = (&self.changes[1..], None);
        }
    }

    /// The last decree that was signed, if it has not passed and still could.
    pub(super) fn unpassed(&self, state: &CouncilState) -> Option<Arc<Decree>> {
        let (last, _) = self.last.as_ref()?;
        (state.serial < last.serial && state.hand_over == last.hand_over).then(|| last.clone())
    }

    /// The next decree to submit, if one is due, given the council's `state` in the ledger.
    pub(super) fn poll(&mut self, state: &CouncilState, now: Duration) -> Option<Arc<Decree>> {
        let change = self.changes.first().filter(|change| change.at <= now)?;
        if let Some((last, is_real)) = &self.last {
            let (has_passed, is_void) =
                (state.serial >= last.serial, state.hand_over != last.hand_over);
            if !is_void && (*is_real || !has_passed) {
                return None;
            }
            self.rival_passed.get_or_insert(now);
        }
        let is_real = match change.after_rival.zip(self.rival_passed) {
            Some((delay, passed)) if now < passed + delay => return None,
            Some(_) => true,
            None => change.after_rival.is_none(),
        };
        let members = state.charter.validator_set();
        let decree = match is_real {
            true => sign(state, change.members, &change.orders),
            false => sign(state, members, &[]),
        };
        self.last = Some((decree.clone(), is_real));
        Some(decree)
    }
}

/// A decree that changes the committee to `members`, and gives these `others` orders too.
fn sign(state: &CouncilState, members: ValidatorSet, others: &[Order]) -> Arc<Decree> {
    let (present, serial) = (state.charter.validator_set(), state.serial + 1);
    let mut orders = Vec::from_iter((present - members).iter().map(Order::Unseat));
    orders.extend((members - present).iter().map(Order::Seat).chain(others.iter().cloned()));
    if orders.is_empty() {
        orders.push(Order::Set(Parameters([("notice_s".to_owned(), 0)].into())));
    }
    let contribution = |order: &Order| match *order {
        Order::Seat(id) => {
            let role = Role::Validator { address: "sim:1".into(), api: "http://sim:2".into() };
            Some(Contribution::sign(&validator_key(id), KeyUse::Test, role))
        }
        Order::Rekey(_) => {
            Some(Contribution::sign(&replacement_key(serial), KeyUse::Test, Role::Venue))
        }
        _ => None,
    };
    let mut decree = Decree {
        chain: state.chain,
        serial,
        hand_over: state.hand_over,
        valid_until: Timestamp(u64::MAX),
        contributions: orders.iter().filter_map(contribution).collect(),
        orders,
        signatures: Vec::new(),
    };
    assert_eq!(state.check_orders(&decree), Ok(()), "a plan's changes are allowed");
    (0..THRESHOLD).for_each(|number| decree.sign(number, &councillor_key(number)));
    Arc::new(decree)
}
