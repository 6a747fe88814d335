//! The proof of a private chain's assets, for a venue that was admitted after some were listed.
//!
//! Its views from before are empty. No validator keeps an old state, so an export keeps the first
//! proof that it gets, and books can be made from that export alone.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use tidewater_books::last_unseen_height;
use tidewater_client::Error;
use tidewater_types::api::{CouncilRead, Identity};
use tidewater_types::{Chain, Wire};

use crate::chain::{block_on, client_of};
use crate::files::write_whole;
use crate::history_folder::Reader;
use crate::output::Failure;

const FILE: &str = "assets.proof";

/// At a height of the newest known epoch. If it `waits`, that outlasts an outage.
pub fn ask(
    chain: &Arc<Chain>,
    identity: Option<Identity>,
    waits: bool,
) -> Result<CouncilRead, Failure> {
    block_on(async {
        let client = client_of(chain, identity)?;
        if !waits {
            // With no network this fails at once, where a read would go on trying.
            client.ask_for_hand_overs().await?;
        }
        loop {
            match client.at_least(chain.latest().base_height() + 1).council_read().await {
                Err(silence @ Error::Unanswered { .. }) if waits => tracing::warn!("{silence}"),
                read => return Ok(read?),
            }
        }
    })
}

/// The proof in an export, if it has a true one.
pub fn exported(folder: &Path, chain: &Arc<Chain>) -> Option<CouncilRead> {
    let read = CouncilRead::decode(&fs::read(folder.join(FILE)).ok()?.into()).ok()?;
    let header = read.certified.header;
    // Once keys have retired, only the export's own heights can show that its header is true.
    let leads_on = || {
        let rest = Reader::open(folder, chain.clone(), Some(header.height + 1));
        rest.and_then(|rest| rest.leads_on(header)).unwrap_or(false)
    };
    let is_final = read.certified.verify(chain).is_ok()
        || read.certified.verify_unrefuted(chain).is_ok() && leads_on();
    (is_final && read.verify_path().is_ok()).then_some(read)
}

/// Gives the export of an admitted venue a proof, unless it has one. The heights matter more, so
/// validators that give none are no error.
pub fn export(
    folder: &Path,
    chain: &Arc<Chain>,
    identity: &Option<Identity>,
    waits: bool,
) -> Result<(), Failure> {
    let venue = identity.as_ref().and_then(|identity| identity.signer().venue());
    if venue.and_then(|venue| last_unseen_height(chain, venue)).is_none() {
        return Ok(());
    }
    // The heights that will anchor it may be yet to come.
    let kept = fs::read(folder.join(FILE)).ok().and_then(|it| CouncilRead::decode(&it.into()).ok());
    let stands = |it: CouncilRead| {
        it.certified.verify_unrefuted(chain).is_ok()
            && !chain.has_lost(&it.certified.header)
            && it.verify_path().is_ok()
    };
    if kept.is_some_and(stands) {
        return Ok(());
    }
    match ask(chain, identity.clone(), waits) {
        Ok(read) => {
            write_whole(&folder.join(FILE), &read.encode(), |from, to| fs::rename(from, to))
        }
        Err(why) => {
            tracing::warn!("the export has no proof of the earlier assets yet: {}", why.message);
            Ok(())
        }
    }
}
