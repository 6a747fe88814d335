//! Refusing to sign a pledge that the council has voided in advance.
//!
//! Protocol 12 answers such a pledge `ok`, and its receipt would tell the pledgee that it has
//! collateral.

use std::borrow::Borrow;
use std::collections::BTreeSet;

use tidewater_types::state::{Restriction, Stops};
use tidewater_types::{AccountId, Chain, Instruction, Transaction, VenueId};

use super::Venue;
use super::committed_batches::is_touched;
use crate::{Error, Reads};

impl Venue {
    /// Call it before `lines` are signed or sent for `id`. It reads nothing unless one is a pledge.
    pub(super) async fn check_pledges(
        &self,
        id: u64,
        lines: impl IntoIterator<Item: Borrow<Instruction>>,
    ) -> Result<(), Error> {
        let client = self.client();
        let may_be_ok = |chain: Chain| chain.has_council() && !chain.rules().refuses_void_pledges();
        if !may_be_ok(client.chain().latest()) {
            return Ok(());
        }
        let pledged = lines.into_iter().filter_map(|line| match line.borrow().transaction {
            Transaction::Restrict { account, to: Restriction::Pledged(_) } => Some(account),
            _ => None,
        });
        let pledged = BTreeSet::from_iter(pledged);
        if pledged.is_empty() {
            return Ok(());
        }
        // The first look waits for no commit, but may be from before a `resume`.
        let recent = client.header_of_an_honest_validator().await?.header.height;
        if self.voided_keeper(&pledged, client.at_least(recent)).await?.is_none() {
            return Ok(());
        }
        // The repeat of a cycle that has begun must get its receipts.
        let now = client.now().await?;
        if is_touched(&now.nonce_read(self.id()).await?, id) {
            return Ok(());
        }
        self.voided_keeper(&pledged, now).await?.map_or(Ok(()), |it| Err(Error::VoidPledge(it)))
    }

    async fn voided_keeper(
        &self,
        ids: &BTreeSet<AccountId>,
        reads: Reads<'_>,
    ) -> Result<Option<VenueId>, Error> {
        let council = reads.council().await?.value;
        // Only an account's administrator can pledge it.
        if !council.administrations.iter().any(|it| it.by == self.id() && it.void_pledges) {
            return Ok(None);
        }
        let stops = Stops::of(&council);
        for &id in ids {
            // An earlier line of the cycle may open the account.
            let keeper = reads.account(id).await?.value.map_or(self.id(), |it| it.venue);
            if stops.voids_pledges_of(keeper) {
                return Ok(Some(keeper));
            }
        }
        Ok(None)
    }
}
