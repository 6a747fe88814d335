//! What `capped` adds to `standard`: meters on the maker, cosigners and references.

use rand::{Rng, RngExt};
use tidewater_types::{
    AccountId, Instruction, MAX_BATCH_TRANSACTIONS, Reference, RoomChange, Transaction, VenueId,
};

use super::books::MAKER;
use super::cycles::Cycle;

/// The maker's keeper.
pub const KEEPER: VenueId = VenueId(0);
/// At full size the busiest venues' positions wander further than this in a minute, so their caps
/// do bind now and then. The largest debit is a fiftieth of it.
const ROOM: i64 = 50_000_000;
/// One batch in this many is co-signed, and one transaction in this many has a reference.
const ONE_IN: u32 = 10;

/// The keeper's first line, which caps every other venue's mandate. Meters are opened by
/// transactions and never at genesis, so they take the numbers after the last of `accounts`.
pub fn grants(accounts: u32, venues: usize) -> Vec<Instruction> {
    let others = (0..venues as u16).map(VenueId).filter(|&venue| venue != KEEPER);
    let grant = |(venue, meter)| {
        let room = RoomChange::set(AccountId(meter), ROOM);
        [Transaction::Cap { account: MAKER, venue }, Transaction::Room(room)]
    };
    others.zip(accounts..).flat_map(grant).map(Into::into).collect()
}

/// Gives a cosigner to each cycle that comes while less than a tenth of the batches have had one.
pub fn choose_cosigners(cycles: &mut [Cycle], venues: usize, rng: &mut impl Rng) {
    let (mut all, mut cosigned) = (0, 0);
    for cycle in cycles {
        let batches = cycle.count.div_ceil(MAX_BATCH_TRANSACTIONS);
        if cosigned * (ONE_IN as usize) < all {
            let other = (cycle.venue.index() + rng.random_range(1..venues)) % venues;
            cycle.cosigner = Some(VenueId(other as u16));
            cosigned += batches;
        }
        all += batches;
    }
}

/// A reference for one transaction in ten, of 16 characters as in a SWIFT message.
pub fn reference(rng: &mut impl Rng) -> Option<Reference> {
    let text =
        rng.random_ratio(1, ONE_IN).then(|| format!("T-{:014X}", rng.random::<u64>() >> 8))?;
    Some(Reference::new(&text).expect("it is short and printable"))
}
