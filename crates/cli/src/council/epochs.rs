//! `tidewater epochs`: follows the hand-overs to the present, and shows the charter and what is
//! pending.

use std::fmt;
use std::process::ExitCode;
use std::sync::Arc;

use serde::Serialize;
use tidewater_books::Time;
use tidewater_types::api::CouncilRead;
use tidewater_types::state::{CouncilState, Pending};
use tidewater_types::{
    Charter, Digest, Epoch, Epochs, Height, Order, Timestamp, ValidatorId, VenueId,
};

use super::words;
use crate::output::{Failure, Format};
use crate::venue::Genesis;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Report {
    epoch: Epoch,
    /// Of the latest hand-over, or the chain id: what another member can pass as `--trust`.
    digest: Digest,
    first_height: Height,
    protocol_version: u32,
    validators: Vec<ValidatorId>,
    /// The serial of the last decree that passed.
    serial: u64,
    pending: Vec<Waiting>,
    suspended: Vec<VenueId>,
    assets: Vec<Listed>,
    charter: Arc<Charter>,
}

#[derive(Serialize)]
struct Waiting {
    serial: u64,
    digest: Digest,
    /// When its notice ends.
    due: Timestamp,
    orders: Vec<Order>,
    in_words: Vec<String>,
}

#[derive(Serialize)]
struct Listed {
    name: String,
    decimals: u8,
    #[serde(skip)]
    shown_name: String,
}

pub fn run(options: &Options) -> ExitCode {
    let report = present(&options.genesis).map(|(epochs, _, state)| Report::new(&epochs, &state));
    options.format.finish(report)
}

/// The epochs so far, and the council's state in the last of them, with its proof.
pub(super) fn present(
    genesis: &Genesis,
) -> Result<(Epochs, CouncilRead, Arc<CouncilState>), Failure> {
    genesis.access(None)?.unsurveyed(true, async |client| {
        let (proof, state) = client.council().await?;
        client.save_epochs()?;
        Ok((Epochs::clone(&client.epochs()), proof, state))
    })
}

impl Report {
    fn new(epochs: &Epochs, state: &CouncilState) -> Self {
        let (chain, epoch) = (epochs.latest(), epochs.epoch());
        let waiting = |Pending { due, decree }: &Pending| Waiting {
            serial: decree.serial,
            digest: decree.digest(),
            due: *due,
            orders: decree.orders.clone(),
            in_words: words::orders(decree, state),
        };
        let listed = |asset: &tidewater_types::Asset| Listed {
            name: asset.name.clone(),
            decimals: asset.decimals,
            shown_name: asset.shown_name(),
        };
        Self {
            epoch,
            digest: epochs.digest(),
            first_height: epochs.first_height(epoch).expect("the latest epoch is known"),
            protocol_version: chain.version(),
            validators: chain.committee().members().collect(),
            serial: state.serial,
            pending: state.pending.iter().map(waiting).collect(),
            suspended: state.suspended.iter().collect(),
            assets: state.assets.iter().map(listed).collect(),
            charter: state.charter.clone(),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let charter = &*self.charter;
        writeln!(f, "Epoch       {}, from height {}", self.epoch, self.first_height)?;
        writeln!(f, "Digest      {}", self.digest)?;
        writeln!(f, "Protocol    version {}", self.protocol_version)?;
        let names = Vec::from_iter(self.assets.iter().map(|asset| asset.shown_name.as_str()));
        writeln!(f, "Assets      {}", names.join(", "))?;
        if charter.councillors.is_empty() {
            writeln!(f, "Council     none, so the chain cannot change")?;
        } else {
            let (size, notice) = (charter.councillors.len(), words::duration(charter.notice_s()));
            writeln!(f, "Council     {} of {size}, with {notice} of notice", charter.threshold)?;
            writeln!(f, "Decrees     {} have passed", self.serial)?;
        }
        for (id, member) in &charter.validators {
            write!(f, "\n  {}  {}", words::validator(charter, *id), member.key)?;
        }
        for (id, member) in (0..=u16::MAX).map(VenueId).zip(&charter.venues) {
            let removed = if charter.removed.contains(id) { "  REMOVED" } else { "" };
            let suspended = if self.suspended.contains(&id) { "  SUSPENDED" } else { "" };
            write!(f, "\n  {}  {}{removed}{suspended}", words::venue(charter, id), member.key)?;
        }
        for (number, member) in charter.councillors.iter().enumerate() {
            write!(f, "\n  {}  {}", words::member("councillor", number, &member.name), member.key)?;
        }
        for Waiting { serial, due, in_words, .. } in &self.pending {
            writeln!(f, "\n\nDecree {serial} is PENDING. Its notice ends at {}.", Time(*due))?;
            f.write_str(words::numbered(in_words, "  ").trim_end())?;
        }
        Ok(())
    }
}
