//! `tidewater council show`: one verified read of the council's present state.

use std::fmt;
use std::sync::Arc;

use serde::Serialize;
use tidewater_types::api::CouncilRead;
use tidewater_types::state::CouncilState;
use tidewater_types::{Chain, Committee, Height, Lister};

use super::words;
use crate::anchored::Anchored;
use crate::chain::{Caller, Genesis, with_client};
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    caller: Caller,
    #[command(flatten)]
    pub format: Format,
}

#[derive(Serialize)]
pub struct Shown {
    height: Height,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
    council: Arc<CouncilState>,
}

pub fn show(options: &Options) -> Result<Shown, Failure> {
    let (_, CouncilRead { certified, proof }, anchored) =
        present(&options.genesis, &options.caller)?;
    Ok(Shown { height: certified.header.height, anchored, council: proof.state })
}

/// The chain, and a verified read of its council's state now.
pub fn present(
    genesis: &Genesis,
    caller: &Caller,
) -> Result<(Arc<Chain>, CouncilRead, Anchored), Failure> {
    let chain = genesis.load()?;
    with_client(chain.clone(), caller.identity(&chain)?, async |client| {
        let read = client.now().await?.council_read().await?;
        let anchored = Anchored(client.is_anchored(&read.certified.header));
        Ok((chain, read, anchored))
    })
}

impl fmt::Display for Shown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let CouncilState { serial, charter, assets, suspended, pending, .. } = &*self.council;
        writeln!(f, "At height {} (verified), in epoch {}.", self.height, charter.epoch)?;
        writeln!(f, "Decrees    {serial} passed, and the next needs {} of:", charter.threshold)?;
        for (number, one) in charter.councillors.iter().enumerate() {
            writeln!(f, "  {}  {}", words::member("councillor", number, &one.name), one.key)?;
        }
        for (number, one) in assets.iter().enumerate() {
            let nature = words::nature(charter, one.kind, one.issuer);
            writeln!(f, "Asset {number:<4} {}, {nature}", one.asset().display(one.outstanding))?;
            if let Some(since) = one.halted_since {
                writeln!(f, "           HALTED since {}", tidewater_books::Time(since))?;
            }
        }
        for Lister { venue, prefix, count } in &self.council.listers {
            let venue = words::venue(charter, *venue);
            writeln!(f, "May list   {venue}: {count} more, whose names begin with {prefix:?}")?;
        }
        if let Some(pending) = pending {
            let (serial, due) = (pending.decree.serial, tidewater_books::Time(pending.due));
            let (ready, quorum) =
                (pending.ready.len(), Committee::of(charter.validators.len()).quorum());
            writeln!(
                f,
                "Pending    decree {serial}, due at {due}. {ready} of the {quorum} validators that it needs are ready."
            )?;
        }
        let in_words = |id| match self.council.administrator_of(id) {
            Some(by) => format!("{} (administered by venue {by})", words::venue(charter, id)),
            None if self.council.honours_pledges.contains(id) => {
                format!("{} (its pledgees keep their rights)", words::venue(charter, id))
            }
            None => words::venue(charter, id),
        };
        for hold in &self.council.holds {
            writeln!(
                f,
                "On hold    {}, which has not reopened",
                words::venue(charter, hold.venue)
            )?;
        }
        let venues = Vec::from_iter(suspended.iter().map(in_words));
        write!(
            f,
            "Suspended  {}{}",
            if venues.is_empty() { "nobody".into() } else { venues.join(", ") },
            self.anchored
        )
    }
}
