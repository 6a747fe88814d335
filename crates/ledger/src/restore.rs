//! Rebuilding a state from a snapshot whose manifest and pieces may come from liars.
//!
//! The manifest is checked against the state root, and each piece against the manifest, before
//! anything is kept. A state has only one set of pieces that pass.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_types::state::layout::{self, PAGE_ACCOUNTS, PROFILE_DEPTH, VENUE_DEPTH};
use tidewater_types::state::{ProfileRun, StateSummary, VenueState};
use tidewater_types::{DecodeError, Digest, Genesis, Reader, Wire};

use crate::balances::TOP_DEPTH;
use crate::opening::Opening;
use crate::profiles::{Page, push_page};
use crate::snapshot::{Manifest, PIECE_VENUES, SHARD_PAGE_DEPTH, shard_accounts};
use crate::tree::Tree;
use crate::venues::Venues;
use crate::{Balances, Hasher, Profiles, SHARD_ACCOUNTS, State};

/// Why part of a snapshot was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RestoreError {
    /// The bytes are not a manifest, or not a piece.
    #[error("the snapshot's bytes are malformed ({0}); fetch them from another validator")]
    Undecodable(#[from] DecodeError),
    /// The manifest is of another state, or of another chain.
    #[error("the manifest does not match the state root; fetch it from another validator")]
    FalseManifest,
    /// This piece is of another state, or the manifest has no such piece.
    #[error("piece {0} does not match the manifest; fetch it from another validator")]
    FalsePiece(u32),
    /// This piece has not been added.
    #[error("piece {0} of the snapshot is missing")]
    MissingPiece(u32),
}

/// A state that is being put together from pieces, in any order.
pub struct Restore {
    opening: Opening,
    manifest: Manifest,
    added: Vec<bool>,
    balances: Balances,
    /// Each shard's pages.
    pages: Vec<Vec<Arc<Page>>>,
    venues: Vec<VenueState>,
    /// Where a shard is decoded and hashed before it is believed.
    decoded: Vec<u64>,
    quarantine: Balances,
}

impl Restore {
    /// Starts on the state that has `state_root`.
    pub fn new(
        genesis: &Genesis,
        state_root: Digest,
        manifest: &Bytes,
    ) -> Result<Self, RestoreError> {
        let opening = Opening::new(genesis);
        let manifest = Manifest::decode(manifest)?;
        let (accounts, shards) = (manifest.accounts as usize, manifest.shards.len());
        let fits = (opening.accounts()..=opening.capacity()).contains(&accounts)
            && shards == accounts.div_ceil(SHARD_ACCOUNTS)
            && manifest.venues.len() == opening.venues;
        if !fits || summary(&manifest).root() != state_root {
            return Err(RestoreError::FalseManifest);
        }
        let mut balances = Balances::reserve(opening.capacity(), accounts);
        balances.expect(accounts);
        Ok(Self {
            added: vec![false; shards + opening.venues.div_ceil(PIECE_VENUES)],
            balances,
            pages: vec![Vec::new(); shards],
            venues: vec![VenueState::default(); opening.venues],
            decoded: Vec::new(),
            quarantine: Balances::reserve(SHARD_ACCOUNTS, 0),
            opening,
            manifest,
        })
    }

    /// How many pieces there are. They are numbered from 0.
    pub fn piece_count(&self) -> u32 {
        self.added.len() as u32
    }

    /// Checks a piece and keeps it. A bad piece changes nothing, and nor does a repeat.
    pub fn add(&mut self, index: u32, piece: &Bytes) -> Result<(), RestoreError> {
        let reader = Reader::new(piece);
        let genuine = match (index as usize).checked_sub(self.pages.len()) {
            None => self.add_shard(index as usize, reader)?,
            Some(group) => index < self.piece_count() && self.add_venues(group, reader)?,
        };
        if !genuine {
            return Err(RestoreError::FalsePiece(index));
        }
        self.added[index as usize] = true;
        Ok(())
    }

    /// The state, with its root fresh.
    pub fn finish(self) -> Result<State, RestoreError> {
        if let Some(missing) = self.added.iter().position(|added| !added) {
            return Err(RestoreError::MissingPiece(missing as u32));
        }
        let profiles = Profiles::from_pages(self.pages.into_iter().flatten().collect());
        Ok(State::assemble(self.opening, self.balances, profiles, Venues::new(self.venues)))
    }

    fn add_shard(&mut self, shard: usize, mut reader: Reader<'_>) -> Result<bool, DecodeError> {
        let accounts = shard_accounts(shard, self.manifest.accounts);
        let (mut pages, mut digests) = (Vec::new(), Vec::new());
        for _ in 0..accounts.len().div_ceil(PAGE_ACCOUNTS) {
            let runs: Vec<ProfileRun> = reader.list(PAGE_ACCOUNTS, "page of profiles")?;
            digests.push(layout::page_digest(&runs));
            let page = Page::from_runs(runs).ok_or(DecodeError::Invalid("page of profiles"))?;
            push_page(&mut pages, page);
        }
        self.opening.balances(accounts, &mut self.decoded);
        take_differences(&mut reader, &mut self.decoded)?;
        self.quarantine.load(&self.decoded);
        self.quarantine.whole().rehash(Hasher::fastest());

        let nodes = (self.quarantine.shard_root(0), Tree::root_of(SHARD_PAGE_DEPTH, digests));
        let genuine = nodes == self.manifest.shards[shard];
        if genuine {
            self.balances.copy_shard(shard, &self.quarantine);
            self.pages[shard] = pages;
        }
        Ok(genuine)
    }

    fn add_venues(&mut self, group: usize, mut reader: Reader<'_>) -> Result<bool, DecodeError> {
        let range = group * PIECE_VENUES..self.venues.len().min((group + 1) * PIECE_VENUES);
        let venues = range.clone().map(|_| reader.take()).collect::<Result<Vec<_>, _>>()?;
        if !reader.is_empty() {
            return Err(DecodeError::Trailing);
        }
        let expected = self.manifest.venues[range.clone()].iter().copied();
        let genuine = venues.iter().map(layout::venue_digest).eq(expected);
        if genuine {
            self.venues.splice(range, venues);
        }
        Ok(genuine)
    }
}

fn summary(manifest: &Manifest) -> StateSummary {
    let shards = manifest.shards.iter();
    StateSummary {
        accounts: manifest.accounts,
        balances: Tree::root_of(TOP_DEPTH, shards.clone().map(|nodes| nodes.0)),
        profiles: Tree::root_of(PROFILE_DEPTH - SHARD_PAGE_DEPTH, shards.map(|nodes| nodes.1)),
        venues: Tree::root_of(VENUE_DEPTH, manifest.venues.iter().copied()),
    }
}

/// Turns opening balances into the snapshot's, using up the rest of `reader`.
fn take_differences(reader: &mut Reader<'_>, balances: &mut [u64]) -> Result<(), DecodeError> {
    let mut balances = balances.iter_mut();
    while !reader.is_empty() {
        let (skipped, difference): (usize, i64) = reader.take()?;
        let balance = balances.nth(skipped).filter(|_| difference != 0);
        let balance = balance.ok_or(DecodeError::Invalid("change of balance"))?;
        *balance = balance.wrapping_add_signed(difference);
    }
    Ok(())
}
