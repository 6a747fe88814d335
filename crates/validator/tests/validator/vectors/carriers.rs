//! The parcels of the fixed history, and who acknowledges each of them when.
//!
//! Most go to everyone at once. Some reach barely enough validators, or one too few, some come so
//! late that they lapse, some have twins, and for a while they weigh more than the heights can take.

use std::collections::BTreeMap;
use std::ops::Range;

use serde_json::json;
use tidewater_consensus::{ParcelId, Slot};
use tidewater_types::{Batch, Chain, Round, ValidatorId};
use tidewater_validator::Parcel;

use super::history::{ROUNDS, SIZE, TWINNER, roll};
use super::{batch, validator_key};

const HEAVY_ROUNDS: Range<u64> = 121..149;

/// Every parcel that is ever carried.
pub struct Carriers {
    pub parcels: BTreeMap<ParcelId, Parcel>,
}

impl Carriers {
    pub fn new(chain: &Chain) -> Self {
        let mut parcels = BTreeMap::new();
        for (round, carrier) in (1..=ROUNDS).flat_map(|at| (0..SIZE).map(move |by| (at, by))) {
            for twin in 0..if carrier == TWINNER { 2 } else { 1 } {
                let batches = contents(chain, round, carrier, twin);
                let slot = Slot { round: Round(round), author: ValidatorId(carrier) };
                let bytes = batches.iter().map(Batch::bytes);
                let parcel = Parcel::sign(chain, &validator_key(carrier), slot, bytes);
                parcels.extend(parcel.id().map(|id| (id, parcel)));
            }
        }
        Self { parcels }
    }

    /// The parcels of one slot.
    pub fn in_slot(&self, slot: Slot) -> impl Iterator<Item = &ParcelId> {
        let onwards = self.parcels.range(ParcelId::before(slot)..).map(|(id, _)| id);
        onwards.take_while(move |id| id.slot == slot)
    }

    /// What one vertex acknowledges. The liar's twins differ, and it acknowledges things twice.
    pub fn acks(&self, round: u64, author: u16, twin: u64) -> Vec<ParcelId> {
        let is_due = |id: &&ParcelId| {
            let (named, carrier) = (id.slot.round.0, u64::from(id.carrier().0));
            if author == TWINNER {
                let chance = roll("lie", &[named, carrier, id.digest.0[0].into(), round, twin]);
                return round <= named + 3 && chance < 128;
            }
            self.delay(id, author).is_some_and(|delay| named + delay == round)
        };
        let named = self.parcels.range(..ParcelId::after(Round(round))).map(|(id, _)| id);
        let mut acks: Vec<_> = named.filter(is_due).copied().collect();
        acks.dedup_by_key(|id| id.slot);
        acks.truncate(SIZE.into());
        acks
    }

    /// How many rounds after the one that it names an honest validator acknowledges a parcel.
    fn delay(&self, id: &ParcelId, by: u16) -> Option<u64> {
        let (named, carrier, by) = (id.slot.round.0, u64::from(id.carrier().0), u64::from(by));
        let twins: Vec<_> = self.in_slot(id.slot).collect();
        let jitter = roll("jitter", &[named, carrier, by]) % 2;
        match roll("fate", &[named, carrier]) % 8 {
            _ if twins.len() > 1 => (twins[(by + named / 2) as usize % 2] == id).then_some(jitter),
            scarce @ 0..3 => ((by + named) % 6 < 1 + scarce).then_some(jitter),
            3 => Some(4 + jitter + named % 3),
            _ => Some(jitter),
        }
    }
}

/// A third of the slots have a batch, and so do all the liar's in every other round.
fn contents(chain: &Chain, round: u64, carrier: u16, twin: u64) -> Vec<Batch> {
    let always = carrier == TWINNER && round.is_multiple_of(2);
    let carries = always || roll("carries", &[round, carrier.into(), twin]) < 85;
    let mut batches = Vec::from_iter(carries.then(|| carried(chain, round, carrier, twin)));
    if HEAVY_ROUNDS.contains(&round) && (1..=3).contains(&carrier) {
        let noops = json!(vec![json!({"noop": {}}); 1000]);
        let ballast = batch(chain, 1 << 20, 20_000, None, noops);
        batches.extend(vec![ballast; [56, 23, 9][usize::from(carrier) - 1]]);
    }
    batches
}

/// Twins and neighbours often want the same nonces.
fn carried(chain: &Chain, round: u64, carrier: u16, twin: u64) -> Batch {
    let roll = |what| roll(what, &[round, carrier.into(), twin]);
    let (a, b, amount) = (1 + roll("a"), 257 + roll("b") % 40, 1 + 9 * roll("amount") as i64);
    let (nonce, funder) = (8 * (2 * round + roll("nonce") % 2), (amount % 2 == 0).then_some(b));
    let transactions = json!([
        {"settle": [[a, -amount], [b, amount]]},
        {"settle": [[b, -amount], [a, amount], [300 + a, -amount / 20 - 1], [300 + b, amount / 20 + 1]]},
        {"settle": [[a, -1], [300 + a, 1]]},
        {"sweep": {"from": a, "to": b, "keep": amount}},
        {"open": {"asset": amount % 3}},
        {"mandate": {"account": a, "venue": amount % 3, "allow": round.is_multiple_of(2)}},
        {"funder": {"account": a, "from": funder}},
        {"noop": {}},
    ]);
    let until_ms = 100 * round + 50 * (roll("until") % 16) + 100;
    let after = (roll("after") < 64).then_some(nonce - 1);
    batch(chain, nonce, until_ms, after, transactions)
}
