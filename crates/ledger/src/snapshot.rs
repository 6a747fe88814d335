//! Writing out the state as it was at one root, a piece at a time, while blocks go on running.
//!
//! There is a piece for every 65,536 accounts, and then one for every eight venues. The bytes
//! follow from the state alone, so every validator makes the same ones.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_types::protocol::spacing::BALANCE_BYTES;
use tidewater_types::state::layout::{ARITY, PAGE_ACCOUNTS};
use tidewater_types::state::{CouncilState, VenueState};
use tidewater_types::{DecodeError, Digest, Reader, Seed, Wire};

use crate::{SHARD_ACCOUNTS, State};

pub(crate) const PIECE_ACCOUNTS: usize = 1 << 16;
const PIECE_PAGES: usize = PIECE_ACCOUNTS / PAGE_ACCOUNTS;
/// The level above the pages at which one node covers one piece.
pub(crate) const PIECE_PAGE_LEVEL: usize = PIECE_PAGES.ilog(ARITY) as usize;
/// The level above the shards at which one node covers one piece.
pub(crate) const PIECE_SHARD_LEVEL: usize = (PIECE_ACCOUNTS / SHARD_ACCOUNTS).ilog(ARITY) as usize;
/// Eight venues with every run of nonces that they may have come to 650 KB.
pub(crate) const PIECE_VENUES: usize = 8;

/// Enough to recompute the state root, and to check each piece by itself.
pub(crate) struct Manifest {
    pub accounts: u32,
    /// For each piece of accounts, its node in the balance tree and its node in the profile tree.
    pub nodes: Vec<(Digest, Digest)>,
    /// The leaves of the venue tree, before they are blinded.
    pub venues: Vec<Digest>,
    /// The whole of it, since it says how many venues and accounts there may be.
    pub council: Option<Arc<CouncilState>>,
    /// Present exactly if the council's charter is private.
    pub seed: Option<Seed>,
}

/// The council's state is whatever follows the rest, so a manifest without one spends no byte on it.
impl Wire for Manifest {
    fn put(&self, out: &mut Vec<u8>) {
        self.accounts.put(out);
        self.nodes.put(out);
        self.venues.put(out);
        self.council.iter().for_each(|council| council.put(out));
        self.seed.iter().for_each(|seed| seed.put(out));
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (accounts, (nodes, venues)) = reader.take()?;
        let council: Option<Arc<CouncilState>> =
            (!reader.is_empty()).then(|| reader.take()).transpose()?;
        let is_private = council.as_ref().is_some_and(|council| council.charter.is_private());
        let seed = is_private.then(|| reader.take()).transpose()?;
        Ok(Self { accounts, nodes, venues, council, seed })
    }
}

/// The accounts of one piece, when there are `count` in all.
pub(crate) fn piece_accounts(piece: usize, count: u32) -> Range<usize> {
    piece * PIECE_ACCOUNTS..(count as usize).min((piece + 1) * PIECE_ACCOUNTS)
}

/// A snapshot in progress. The balances and the profiles keep their own parts of it.
pub(crate) struct Snapshot {
    accounts: u32,
    venues: Vec<VenueState>,
    next_piece: usize,
    balances: Vec<u64>,
    opening_balances: Vec<u64>,
}

impl State {
    /// Starts a snapshot, abandoning any earlier one, and returns its manifest. No block may have
    /// run since the last root.
    pub fn begin_snapshot(&mut self) -> Bytes {
        let accounts = self.fresh_summary().accounts;
        let (balances, profiles) = (self.balances.top(), self.profiles.tree());
        let nodes = (0..(accounts as usize).div_ceil(PIECE_ACCOUNTS))
            .map(|at| (balances.node(PIECE_SHARD_LEVEL, at), profiles.node(PIECE_PAGE_LEVEL, at)))
            .collect();
        let venues = self.venues.digests().to_vec();
        self.balances.set_frozen(true);
        self.profiles.set_frozen(true);
        self.snapshot = Some(Snapshot {
            accounts,
            venues: self.venues.all().to_vec(),
            next_piece: 0,
            balances: Vec::new(),
            opening_balances: Vec::new(),
        });
        Manifest { accounts, nodes, venues, council: self.council().cloned(), seed: self.seed }
            .encode()
    }

    /// About how many bytes a snapshot would take: its profiles exactly, and a usual length for each
    /// balance. It follows from the state alone, since headers depend on it.
    pub fn snapshot_bytes(&mut self) -> u64 {
        self.profiles.encoded_bytes() + u64::from(self.account_count()) * BALANCE_BYTES
    }

    /// Gives up any snapshot, which would otherwise go on remembering what every change overwrites.
    pub fn abandon_snapshot(&mut self) {
        self.snapshot = None;
        self.balances.set_frozen(false);
        self.profiles.set_frozen(false);
    }

    /// The next piece of the state as it was at [`State::begin_snapshot`], with its number.
    pub fn next_piece(&mut self) -> Option<(u32, Bytes)> {
        let mut snapshot = self.snapshot.take()?;
        let index = snapshot.next_piece;
        let account_pieces = (snapshot.accounts as usize).div_ceil(PIECE_ACCOUNTS);
        let mut piece = Vec::new();
        if index < account_pieces {
            self.profiles.thaw(PIECE_PAGES, &mut piece);
            let accounts = piece_accounts(index, snapshot.accounts);
            self.opening.balances(accounts.clone(), &mut snapshot.opening_balances);
            self.balances.thaw(accounts, &mut snapshot.balances);
            put_differences(&snapshot.balances, &snapshot.opening_balances, &mut piece);
        } else {
            let venues = snapshot.venues.chunks(PIECE_VENUES).nth(index - account_pieces)?;
            venues.iter().for_each(|venue| venue.put(&mut piece));
        }
        snapshot.next_piece += 1;
        self.snapshot = Some(snapshot);
        Some((index as u32, piece.into()))
    }
}

/// For each account that differs from its opening balance: how many were skipped, and by how much.
fn put_differences(balances: &[u64], opening: &[u64], out: &mut Vec<u8>) {
    let mut skipped = 0usize;
    for (balance, opening) in balances.iter().zip(opening) {
        match balance.wrapping_sub(*opening) as i64 {
            0 => skipped += 1,
            difference => (std::mem::take(&mut skipped), difference).put(out),
        }
    }
}
