//! A council for a test ledger, and a seeded stream of its decrees, of which many are bad.

use std::sync::{Arc, LazyLock};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_types::state::CouncilState;
use tidewater_types::*;

use super::{NOW, batch, terms};

/// Every key that a test may use. The first few are the genesis's.
static KEYS: LazyLock<Vec<SecretKey>> =
    LazyLock::new(|| (0..64).map(|number| SecretKey::from_seed([100 + number; 32])).collect());
const FIRST_COUNCILLOR: usize = 4;
/// The first key that no member of the genesis has.
pub const FIRST_SPARE: usize = 7;

/// `genesis` with four validators, and a council of two out of three that gives 5 s of notice.
pub fn with_council(genesis: Genesis) -> Genesis {
    let entry =
        |key: &SecretKey| ValidatorEntry { key: key.public(), address: "".into(), api: "".into() };
    let validators = KEYS[..FIRST_COUNCILLOR].iter().map(entry).collect();
    let members = KEYS[FIRST_COUNCILLOR..FIRST_SPARE].iter().map(SecretKey::public).collect();
    Genesis { validators, council: Some(Council { threshold: 2, notice_s: 5, members }), ..genesis }
}

pub fn key(number: usize) -> &'static SecretKey {
    &KEYS[number]
}

pub fn contribution(role: &str, key: usize) -> Contribution {
    let role = match role {
        "validator" => Role::Validator { address: "a:1".into(), api: "https://a:2".into() },
        "venue" => Role::Venue,
        _ => Role::Councillor,
    };
    Contribution::sign(&KEYS[key], KeyUse::Real, role)
}

/// A venue's new key, which frees its ids from `id` on.
pub fn freeing(key: usize, id: u64) -> Contribution {
    Contribution { free_from: Some(id), ..contribution("venue", key) }.signed_by(&KEYS[key])
}

/// The next decree, unsigned. Its new keys are those that `next_key` numbers.
pub fn decree(
    state: &CouncilState,
    orders: Vec<Order>,
    mut next_key: impl FnMut() -> usize,
) -> Decree {
    let roles =
        orders.iter().filter_map(Order::new_keys).flat_map(|(role, count)| vec![role; count]);
    let contributions = roles.map(|role| contribution(role, next_key())).collect();
    let (chain, serial, hand_over) = (state.chain, state.serial + 1, state.hand_over);
    Decree {
        chain,
        serial,
        hand_over,
        deadline: Time { setbacks: 0, ms: NOW },
        orders,
        contributions,
        signatures: Vec::new(),
    }
}

/// `decree`, signed by just enough of the present councillors.
pub fn approved(mut decree: Decree, state: &CouncilState) -> Decree {
    for (number, member) in (0..state.charter.threshold).zip(&state.charter.councillors) {
        decree.sign(number, KEYS.iter().find(|key| key.public() == member.key).unwrap());
    }
    decree
}

pub fn carried(venue: u16, nonce: u64, decree: Decree) -> Batch {
    batch(terms(venue, nonce), &[Transaction::Decree(Arc::new(decree))])
}

/// The notes of `authors` that they are ready for the pending decree of `state`.
pub fn ready(
    state: &CouncilState,
    authors: impl IntoIterator<Item = u16>,
) -> Vec<(ValidatorId, Note)> {
    let note = Note::Ready(state.pending.as_ref().unwrap().decree.digest());
    authors.into_iter().map(|author| (ValidatorId(author), note)).collect()
}

pub struct Politics {
    rng: ChaCha8Rng,
    /// Far above those of any other batch.
    nonce: u64,
    /// Every decree so far, to be replayed.
    earlier: Vec<Decree>,
    /// Suspensions that are signed, and are sent at later heights.
    in_reserve: Vec<Decree>,
}

impl Politics {
    pub fn new(seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(!seed);
        Self { rng, nonce: 1 << 40, earlier: Vec::new(), in_reserve: Vec::new() }
    }

    /// Puts a few decrees among `batches`, and batches that use what the council has added.
    pub fn meddle(&mut self, state: &CouncilState, batches: &mut Vec<Batch>) {
        for nth in 0..self.rng.random_range(0..4) {
            let (decree, venue) = (self.decree(state, nth), self.venue(state, 0).0);
            self.earlier.push(decree.clone());
            let asset = AssetId(
                self.rng.random_range(state.assets.len() - 1..state.assets.len() + 1) as u16,
            );
            let debit =
                [(0, -1), (1, 1)].map(|(id, delta)| Posting { account: AccountId(id), delta });
            let business = [Transaction::Open { asset }, Transaction::Settle(debit.into())];
            let both = [
                carried(venue, self.nonce, decree),
                batch(terms(venue, self.nonce + 1), &business),
            ];
            self.nonce += 3;
            both.into_iter()
                .for_each(|one| batches.insert(self.rng.random_range(0..=batches.len()), one));
        }
        if state.charter.rules().empowers_issuers() {
            self.control(state, batches);
        }
    }

    /// Adds issuers' controls, leave to list, and suspensions that were signed some time ago.
    fn control(&mut self, state: &CouncilState, batches: &mut Vec<Batch>) {
        let (venue, prefix) =
            (self.venue(state, 0), *["A", "AB", ""].choose(&mut self.rng).unwrap());
        let signed = |order| approved(decree(state, vec![order], || 0), state);
        let mut lines = Vec::new();
        match self.rng.random_range(0..12) {
            0 => self.in_reserve.push(signed(Order::Suspend(Suspension::blocking(venue)))),
            1 => lines.extend(self.in_reserve.last().cloned()),
            2 | 3 => {
                let count = self.rng.random_range(0..4);
                lines.push(signed(Order::AllowListing(Lister {
                    venue,
                    prefix: prefix.into(),
                    count,
                })));
            }
            _ => {}
        }
        let mut added =
            Vec::from_iter(lines.into_iter().map(|it| carried(venue.0, self.nonce, it)));
        let controls = Vec::from_iter((0..self.rng.random_range(1..8)).map(|_| {
            let rng = &mut self.rng;
            // The first assets have the issuers of the same numbers.
            let asset = AssetId(if rng.random() { venue.0 } else { rng.random_range(0..6) });
            let account = AccountId(rng.random_range(0..24));
            let name = format!("A{}", ['A', 'B', 'C', 'D'].choose(rng).unwrap());
            match rng.random_range(0..12) {
                0 => Transaction::Halt { asset },
                1..=3 => Transaction::Resume { asset },
                4 | 5 => Transaction::Freeze { account },
                6..=9 => Transaction::Unfreeze { account },
                10 => Transaction::Issue { account, amount: 1 },
                _ => Transaction::List(OwnAsset::new(name, 2, AssetKind::Security).unwrap().into()),
            }
        }));
        added.push(batch(terms(venue.0, self.nonce + 1), &controls));
        self.nonce += 9;
        for one in added {
            batches.insert(self.rng.random_range(0..=batches.len()), one);
        }
    }

    /// Some notes, and the time of their height. A few are early, strangers', or for other decrees.
    pub fn notes(&mut self, state: &CouncilState) -> (Vec<(ValidatorId, Note)>, Timestamp) {
        let Some(pending) = &state.pending else { return (Vec::new(), NOW) };
        let authors = (0..self.rng.random_range(0..24)).map(|_| self.rng.random_range(0..9));
        let mut notes = ready(state, Vec::from_iter(authors));
        for (_, note) in &mut notes {
            if self.rng.random_ratio(1, 8) {
                *note = Note::Ready(self.earlier.choose(&mut self.rng).unwrap().digest());
            }
        }
        (notes, pending.due + self.rng.random_range(0..5) - 1)
    }

    fn decree(&mut self, state: &CouncilState, nth: u64) -> Decree {
        let orders = (0..self.rng.random_range(0..4)).map(|_| self.order(state)).collect();
        let mut one = decree(state, orders, || self.rng.random_range(0..KEYS.len()));
        for offer in one.contributions.iter_mut().filter(|offer| offer.role == Role::Venue) {
            if self.rng.random() {
                // The second id is that of this generator's own nonces.
                let id = *[0, 1 << 20, (1 << 20) + 1].choose(&mut self.rng).unwrap();
                *offer = freeing(self.rng.random_range(0..KEYS.len()), id);
            }
        }
        // An earlier one of the same height may have passed.
        one.serial += self.rng.random_range(0..=nth);
        match self.rng.random_range(0..40) {
            0 => one.chain.0[0] ^= 1,
            1 => one.hand_over = one.chain,
            2 => one.deadline.ms = NOW - 1,
            3 => one.contributions.iter_mut().for_each(|one| one.name = "Altered".into()),
            4 => one.contributions.reverse(),
            5 => one.contributions.push(contribution("venue", KEYS.len() - 1)),
            _ => {}
        }
        one = approved(one, state);
        match self.rng.random_range(0..40) {
            0 => drop(one.signatures.pop()),
            1 => one.signatures = vec![one.signatures[0]; one.signatures.len()],
            2 => one.signatures.reverse(),
            3 => one.sign(self.rng.random_range(0..4), key(self.rng.random_range(0..FIRST_SPARE))),
            4 | 5 => return self.earlier.choose(&mut self.rng).cloned().unwrap_or(one),
            _ => {}
        }
        one
    }

    /// One that exists, or one of the next `beyond`.
    fn venue(&mut self, state: &CouncilState, beyond: usize) -> VenueId {
        VenueId(self.rng.random_range(0..state.charter.venues.len() + beyond) as u16)
    }

    fn order(&mut self, state: &CouncilState) -> Order {
        let (venue, validator) = (self.venue(state, 1), ValidatorId(self.rng.random_range(0..9)));
        let suspended = Vec::from_iter(state.suspended.iter());
        let issuer = Some(self.venue(state, 1)).filter(|_| self.rng.random());
        let rng = &mut self.rng;
        let kind =
            *[None, Some(AssetKind::Currency), Some(AssetKind::Security)].choose(rng).unwrap();
        match rng.random_range(0..18) {
            0 | 1 => Order::Seat(validator),
            2 => Order::Unseat(validator),
            3 => Order::Admit(VenueId(
                state.charter.venues.len() as u16 + rng.random_range(0..5) / 4,
            )),
            4 | 5 => Order::Rekey(suspended.choose(rng).copied().unwrap_or(venue)),
            6 => Order::Remove(venue),
            7 => Order::Council { threshold: rng.random_range(1..4), size: rng.random_range(0..4) },
            8 => {
                let notice_s = *[0, 1, 2, u64::MAX].choose(rng).unwrap();
                Order::Set(Parameters([(NOTICE_S.into(), notice_s)].into()))
            }
            9 => Order::Version(state.charter.version + rng.random_range(0..3)),
            10 => Order::Suspend(Suspension::blocking(venue)),
            11 => Order::Suspend(Suspension { venue, pledgees: Pledgees::Keep }),
            12 | 13 => Order::Resume(suspended.choose(rng).copied().unwrap_or(venue)),
            14 => Order::Administer(Administration {
                venue: suspended.choose(rng).copied().unwrap_or(venue),
                by: venue,
                void_pledges: rng.random(),
            }),
            15 => Order::Asset { asset: AssetId(rng.random_range(0..6)), kind, issuer },
            _ => Order::List(NewAsset {
                name: rng.random_range(0..20).to_string(),
                decimals: rng.random_range(0..20),
                venue,
                supply: *[0, 9, 1000, (1 << 63) - 1, 1 << 63].choose(rng).unwrap(),
                kind,
                issuer,
            }),
        }
    }
}
