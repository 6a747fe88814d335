//! The sizes of parcels, and the bound of every buffer that holds them.

use tidewater_types::{Chain, MAX_BATCH_BYTES};

/// The sizes that follow from a chain's numbers of validators and venues.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many validators there are.
    pub validators: usize,
    /// What a venue may have in a validator's pool, however full others have made it.
    pub reserve_bytes: usize,
    /// The longest stripe.
    pub stripe_bytes: usize,
    /// How much of one peer's unused pieces a validator keeps.
    pub ring_bytes: usize,
    /// How many rounds are in flight at once.
    pub depth: u64,
    /// What one relay may have in a validator's pool, beyond its first stripe.
    pub relay_bytes: usize,
}

impl Limits {
    /// The longest parcel, and the widest window of a venue.
    pub const PARCEL_BYTES: usize = 24 << 20;
    /// The heaviest parcel that is ordered only whole.
    pub const WHOLE_WEIGHT: u64 = 16 << 20;
    /// The longest batch with its length, and so the longest stripe of a relay.
    pub const LEAST_STRIPE_BYTES: usize = MAX_BATCH_BYTES + 3;
    /// The most stripes in a parcel.
    pub const STRIPES: u8 = 128;
    /// The most parcels that a venue has under way.
    pub const OPEN_PARCELS: usize = 64;
    /// The most that a validator queues or pools for one venue, which may run two instances.
    pub const HELD_PARCELS: usize = 2 * Self::OPEN_PARCELS;
    /// Venues' pieces that wait to be forwarded.
    pub const QUEUE_BYTES: usize = 32 << 20;
    /// Whole batches that wait at their relay.
    pub const RELAY_QUEUE_WEIGHT: usize = 32 << 20;
    /// The part of the pool that is for relays' parcels.
    pub const RELAYED_BYTES: usize = 32 << 20;
    /// All venues' reserves together.
    pub const RESERVES_BYTES: usize = 32 << 20;
    /// The part of the pool that venues share.
    pub const SHARED_BYTES: usize = 88 << 20;
    /// Forwarding stops at this much of it, which leaves room for the pieces on their way.
    pub const FORWARD_BYTES: usize = 64 << 20;
    /// Stripes of certified heights, kept for peers that lack them.
    pub const SERVED_BYTES: usize = 16 << 20;
    /// How many ordered parcels a validator remembers, so that it ignores their replays.
    pub const REMEMBERED: usize = 1 << 15;

    /// The limits of a chain.
    pub fn of(chain: &Chain) -> Self {
        let depth = chain.protocol().preview.depth();
        Self { depth, ..Self::new(chain.committee().size(), chain.charter().venues.len()) }
    }

    /// The limits for so many validators and venues.
    pub fn new(validators: usize, venues: usize) -> Self {
        let reserve_bytes = (Self::RESERVES_BYTES / venues.max(1)).max(Self::LEAST_STRIPE_BYTES);
        // Together the rings hold what an uplink brings while near pieces wait for far ones. Each
        // holds three of a venue's longest pieces, or a relay's whole stripe.
        let least_ring = ((75 << 20) / validators).clamp(MAX_BATCH_BYTES * 9 / 8, 512 << 10);
        let ring_bytes = ((32 << 20) / validators).clamp(least_ring, 4 << 20);
        // Liars can take two thirds of that part of the pool.
        let relay_bytes = 2 * Self::RELAYED_BYTES / validators.max(4);
        Self {
            validators,
            reserve_bytes,
            stripe_bytes: reserve_bytes.min(1 << 20),
            ring_bytes,
            depth: 1,
            relay_bytes,
        }
    }

    /// The most that a validator's pieces and stripes take. Ordered stripes that are not yet
    /// certified come on top, and its host bounds those.
    pub fn memory_bytes(&self) -> usize {
        Self::QUEUE_BYTES
            + self.validators * self.ring_bytes
            + Self::RELAY_QUEUE_WEIGHT
            + Self::RELAYED_BYTES
            + Self::RESERVES_BYTES
            + Self::SHARED_BYTES
            + Self::SERVED_BYTES
    }
}
