//! Refusing to sign a pledge that the council has voided in advance.
//!
//! Protocol 12 answers such a pledge `ok`, and its receipt would tell the pledgee that it has
//! collateral.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tidewater_types::state::Stops;
use tidewater_types::{AccountId, Batch, Height, Instruction, Nonce, VenueId};

use super::Venue;
use super::committed_batches::is_touched;
use super::refusing::USED;
use crate::draft::pledged_by;
use crate::{Draft, Error, Reads};

impl Venue {
    /// Call it before any of a cycle's `lines` are signed or sent for `id`. It takes them all, and
    /// reads nothing unless one is a pledge.
    pub(super) async fn check_pledges(
        &self,
        id: u64,
        lines: impl IntoIterator<Item: Borrow<Instruction>>,
    ) -> Result<(), Error> {
        let nonces = (Nonce::all_of(id).start().0..=u64::MAX).map(|it| Nonce(it)..=Nonce(it));
        let pledged = self.doubtful_pledges(lines.into_iter().zip(nonces));
        self.check_pledges_by(self.id(), id, pledged, &[]).await
    }

    /// The same for a trade, whose pledges are its drafter's. `drafts` are copies of it.
    pub(super) async fn check_drafted_pledges(
        &self,
        id: u64,
        batch: &Batch,
        drafts: &[Draft],
    ) -> Result<(), Error> {
        // A trade takes its whole id, or nothing.
        let pledged = self.doubtful_pledges(batch.instructions().map(|it| (it, Nonce::all_of(id))));
        self.check_pledges_by(batch.terms().venue, id, pledged, drafts).await
    }

    /// The accounts that a draft of `trade` must also describe, so that a cosigner can tell them from
    /// those whose pledges are void. Clients of protocol 12 refuse such a draft, so there are none
    /// unless this venue administers any of those.
    pub(super) async fn pledges_to_prove(
        &self,
        trade: &[Instruction],
    ) -> Result<BTreeSet<AccountId>, Error> {
        let pledged = self.doubtful_pledges(trade.iter().map(|line| (line, ())));
        let pledged = BTreeSet::from_iter(pledged.into_iter().map(|(account, ())| account));
        if pledged.is_empty() || !self.client().chain().is_private() {
            return Ok(BTreeSet::new());
        }
        let council = self.client().at_least(Height(0)).council().await?.value;
        let voids = council.administrations.iter().any(|it| it.by == self.id() && it.void_pledges);
        Ok(if voids { pledged } else { BTreeSet::new() })
    }

    /// The accounts that `lines` pledge, each with its line's place, unless the ledger would itself
    /// fail a void pledge.
    fn doubtful_pledges<P>(
        &self,
        lines: impl Iterator<Item = (impl Borrow<Instruction>, P)>,
    ) -> Vec<(AccountId, P)> {
        let chain = self.client().chain().latest();
        if !chain.has_council() || chain.rules().refuses_void_pledges() {
            return Vec::new();
        }
        lines.filter_map(|(line, place)| Some((pledged_by(line.borrow())?, place))).collect()
    }

    /// Each account comes with the nonces that its pledge needs.
    async fn check_pledges_by(
        &self,
        pledger: VenueId,
        id: u64,
        mut pledged: Vec<(AccountId, RangeInclusive<Nonce>)>,
        drafts: &[Draft],
    ) -> Result<(), Error> {
        let client = self.client();
        if pledged.is_empty() {
            return Ok(());
        }
        let proved = drafts.iter().flat_map(|draft| draft.accounts(client.chain())).flatten();
        let proved = BTreeMap::from_iter(proved.map(|(id, account)| (id, account.venue)));
        let ranged = |id| Some(client.chain().genesis().range_of(id)?.venue);
        let keeper = |id| (id, proved.get(&id).copied().or_else(|| ranged(id)));
        let keepers =
            |all: &[(AccountId, _)]| BTreeMap::from_iter(all.iter().map(|it| keeper(it.0)));
        // The first look waits for no commit, but may be from before a `resume`.
        let recent = client.header_of_an_honest_validator().await?.header.height;
        if self.void_pledge(pledger, keepers(&pledged), client.at_least(recent)).await?.is_none() {
            return Ok(());
        }
        // A pledge whose nonce is used cannot be made again, and a repeat must get its receipt.
        let now = client.now().await?;
        let read = now.nonce_read(self.id()).await?;
        pledged.retain(|(_, nonces)| !read.proof.leaf.used.overlaps(nonces.clone()));
        if pledged.is_empty() {
            return Ok(());
        }
        match self.void_pledge(pledger, keepers(&pledged), now).await? {
            Some(void) if is_touched(&read, id) => {
                Err(Error::RefusedInUse { id, state: USED, why: void.to_string() })
            }
            void => void.map_or(Ok(()), Err),
        }
    }

    /// The refusal, if there is one. Each account comes with its keeper, if that is known.
    async fn void_pledge(
        &self,
        pledger: VenueId,
        accounts: BTreeMap<AccountId, Option<VenueId>>,
        reads: Reads<'_>,
    ) -> Result<Option<Error>, Error> {
        let council = reads.council().await?.value;
        // Only an account's administrator can pledge it.
        let voided = council.administrations.iter().find(|it| it.by == pledger && it.void_pledges);
        let Some(voided) = voided else { return Ok(None) };
        let is_hidden = self.client().confined_to().is_some_and(|reader| reader != pledger);
        let stops = Stops::of(&council);
        for (account, known) in accounts {
            let keeper = match known {
                None => reads.account(account).await?.value.map(|it| it.venue),
                known => known,
            };
            if keeper.is_none() && is_hidden {
                return Ok(Some(Error::PledgeMayBeVoid { account, keeper: voided.venue }));
            }
            // An earlier line of the cycle may open the account.
            let keeper = keeper.unwrap_or(pledger);
            if stops.voids_pledges_of(keeper) {
                return Ok(Some(Error::VoidPledge(keeper)));
            }
        }
        Ok(None)
    }
}
