//! `tidewater withdraw`: ends an id, or a range of them, so that nothing more can be paid under it.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use serde::Serialize;
use tidewater_client::parse_id;
use tidewater_types::VenueId;
use tidewater_types::api::Delegation;

use super::desk::Desk;
use super::submit::Fate;
use crate::anchored::Anchored;
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    desk: Desk,
    /// Ends every id from --id up to this one, as for ids that were skipped. That cannot be undone,
    /// and it does not say what was paid under them.
    #[arg(long, value_name = "ID")]
    through: Option<String>,
    /// Saves each batch that had been paid, with its receipt, in this folder, as VENUE-NONCE.json.
    #[arg(long, value_name = "DIR", conflicts_with = "through")]
    receipts: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Report {
    venue: VenueId,
    id: String,
    through: Option<String>,
    /// Unknown for a range.
    paid: Option<Vec<Fate>>,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
}

/// Fails if something had been paid under the id.
pub fn run(options: &Options) -> ExitCode {
    options.format.finish_unless(withdraw(options), |report| {
        report.paid.iter().flatten().next().map(|_| already_committed())
    })
}

pub fn already_committed() -> Failure {
    let message = "a batch had already committed under this id, and the withdrawal undoes nothing";
    Failure::new("already_committed", message)
}

fn withdraw(options: &Options) -> Result<Report, Failure> {
    let through = options.through.as_deref().map(parse_id).transpose()?;
    options.desk.load()?.online(async |open| {
        let (venue, id) = (&open.venue, open.id);
        let (paid, is_anchored) = if let Some(last) = through {
            open.before_deadline(venue.close(id..=last)).await?;
            (None, venue.client().knows_newest_epoch())
        } else {
            let paid = open.in_time(venue.withdraw_marked(id)).await?;
            let fates = Fate::keep_all(venue.client(), &paid.batches, options.receipts.as_deref());
            (Some(fates?), paid.is_anchored)
        };
        let through = through.map(|last| last.to_string());
        let anchored = Anchored(is_anchored);
        Ok(Report { venue: venue.id(), id: id.to_string(), through, paid, anchored })
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, anchored, .. } = self;
        if let Some(last) = &self.through {
            return write!(
                f,
                "nothing more can be paid under the ids {id} to {last} (verified){anchored}"
            );
        }
        if id.parse().is_ok_and(|id| Delegation::REVOKING_IDS.contains(&id)) {
            return write!(
                f,
                "any read key with the revoking id {id} is revoked (verified){anchored}"
            );
        }
        let paid = self.paid.as_deref().unwrap_or_default();
        if paid.is_empty() {
            return write!(
                f,
                "nothing was paid under the id {id}, and nothing ever will be (verified){anchored}"
            );
        }
        paid.iter().try_for_each(|fate| writeln!(f, "{fate}"))?;
        write!(f, "That HAD BEEN PAID under the id {id}. Nothing more can be.")
    }
}
