//! Items that are too long for a reply, and have no outline: a record of protocol 9 over 2 MiB, or
//! as long a piece or manifest, which only an extreme ledger has.
//!
//! Such an item verifies only whole, so all its slices must come from one peer. Room for one from
//! each peer would be gigabytes. So there is room for one in all, and peers take turns at it.
//!
//! The turn goes to the peer that has failed the fewest, and is twice as long for each that it has.
//! So an honest peer has long enough in the end, and then keeps the turn from every liar that has
//! wasted as much time.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::Restore;
use tidewater_types::{Chain, HeightRecord, ValidatorId};

use super::assembly::Assembly;
use super::{Falsehood, ensure};
use crate::finality::history::{Chunk, Item, MAX_REPLY_BYTES};

struct Turn {
    peer: ValidatorId,
    item: Item,
    slices: Assembly,
    ends_at: Duration,
}

pub(super) struct Oversize {
    first_turn: Duration,
    /// The last item that each peer has said is too long, and how long.
    claims: BTreeMap<ValidatorId, (Item, usize)>,
    failures: BTreeMap<ValidatorId, u32>,
    turn: Option<Turn>,
    /// The peer whose whole item is being checked, and still takes the room.
    finished: Option<ValidatorId>,
}

impl Oversize {
    pub(super) fn new(first_turn: Duration) -> Self {
        let (claims, failures) = (BTreeMap::new(), BTreeMap::new());
        Self { first_turn, claims, failures, turn: None, finished: None }
    }

    /// Takes a peer's word that an item has this `length`.
    pub(super) fn claim(
        &mut self,
        peer: ValidatorId,
        item: Item,
        length: u64,
        chain: &Chain,
    ) -> Result<(), Falsehood> {
        // A header is short, and a later record has an outline, so any such claim of those is
        // false.
        let longest = match item {
            Item::Record(height) if height > chain.restarted_at() => 0,
            Item::Header(_) => 0,
            Item::Record(_) => {
                let body = HeightRecord::max_body_bytes(chain.genesis().protocol.height_weight);
                body + MAX_REPLY_BYTES as u64
            }
            Item::Manifest(_) | Item::Piece(..) => {
                Restore::max_part_bytes(chain.genesis(), chain.charter().venues.len())
            }
        };
        ensure((1..=longest).contains(&length))?;
        self.claims.insert(peer, (item, length as usize));
        Ok(())
    }

    /// Whose turn it is, and the slices that are missing of its item.
    pub(super) fn wanted(
        &mut self,
        is_wanted: impl Fn(Item) -> bool,
        now: Duration,
    ) -> Option<(ValidatorId, Vec<(Chunk, usize)>)> {
        self.claims.retain(|_, (item, _)| is_wanted(*item));
        self.turn.take_if(|turn| !is_wanted(turn.item));
        if let Some(late) = self.turn.take_if(|turn| now >= turn.ends_at) {
            *self.failures.entry(late.peer).or_default() += 1;
        }
        let failures = |peer: &ValidatorId| self.failures.get(peer).copied().unwrap_or(0);
        if let Some(peer) = self.claims.keys().copied().min_by_key(failures)
            && self.finished.is_none()
            && self.turn.as_ref().is_none_or(|turn| failures(&peer) < failures(&turn.peer))
            && let Some((item, length)) = self.claims.remove(&peer)
        {
            let ends_at = now + self.first_turn * 2u32.saturating_pow(failures(&peer));
            self.turn = Some(Turn { peer, item, slices: Assembly::new(length), ends_at });
        }
        debug_assert!(self.turn.is_none() || self.finished.is_none(), "there is room for one item");
        let Turn { peer, item, slices, .. } = self.turn.as_ref()?;
        Some((*peer, slices.missing().map(|(at, len)| (Chunk::Slice(*item, at), len)).collect()))
    }

    /// Takes a slice, and gives the whole item, unverified, if that was its last.
    pub(super) fn receive(
        &mut self,
        peer: ValidatorId,
        (item, index): (Item, u32),
        slice: &[u8],
    ) -> Result<Option<Bytes>, Falsehood> {
        let Some(turn) = self.turn.as_mut().filter(|it| (it.peer, it.item) == (peer, item)) else {
            return Ok(None);
        };
        ensure(turn.slices.add(index, slice))?;
        let whole = self.turn.take_if(|turn| turn.slices.is_complete());
        self.finished = whole.as_ref().map(|turn| turn.peer);
        Ok(whole.map(|turn| turn.slices.join(&[])))
    }

    /// A reply of `peer` has been checked.
    pub(super) fn checked(&mut self, peer: ValidatorId, is_false: bool) {
        self.finished.take_if(|finished| *finished == peer);
        if is_false {
            self.turn.take_if(|turn| turn.peer == peer);
            *self.failures.entry(peer).or_default() += 1;
        }
    }
}
