//! `tidewater reopen`: shows a venue's rights after a restart, corrects them, and lifts its hold.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use schemars::JsonSchema;
use serde::Serialize;
use tidewater_client::{AccountRights, IdNote, Limit, LostSweep, Rights, Undone};
use tidewater_types::state::Restriction;
use tidewater_types::{Instruction, ValidatorId, VenueId};

use super::cycle_file::CycleFile;
use super::desk::{Desk, Open};
use super::words;
use crate::output::{Failure, Format};

#[derive(clap::Args)]
#[command(mut_arg("id", |id| id.help(ID_HELP).required(false).required_unless_present("show").default_value_if("show", "true", "0")))]
pub struct Options {
    /// Lines that put your rights back as they should be, such as {"mandate": {"account": 4,
    /// "venue": 0, "allow": false}}. They run first, and if one fails the hold stays.
    corrections: Option<PathBuf>,
    #[command(flatten)]
    desk: Desk,
    /// Only shows your mandates, limits and pledges, and sends nothing. It needs no --id.
    #[arg(long, conflicts_with = "corrections")]
    show: bool,
    /// Validators that have noted a higher id, which your books show that you never sent.
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',', conflicts_with = "show")]
    overrule: Vec<u16>,
    /// The directory whose names the corrections use.
    #[arg(long, value_name = "FILE", requires = "corrections")]
    directory: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

const ID_HELP: &str = "An id above every one that any of your machines has ever sent. This uses it \
                       up, and your new cycles take higher ones";

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "VenueRights")]
pub struct Report {
    venue: VenueId,
    #[serde(flatten)]
    rights: Rights,
}

pub fn run(options: &Options) -> ExitCode {
    options.format.finish(options.desk.load().and_then(|signer| {
        let read = |path| CycleFile::read(path, options.directory.as_deref(), &signer);
        let file = options.corrections.as_deref().map(read).transpose()?;
        let corrections = file.map(|file| file.transactions).unwrap_or_default();
        signer.online(async |open| match options.show {
            true => show(&open).await,
            false => reopen(open, corrections, &options.overrule).await,
        })
    }))
}

pub async fn show(open: &Open) -> Result<Report, Failure> {
    let rights = open.before_deadline(open.venue.rights()).await?;
    Ok(Report { venue: open.venue.id(), rights })
}

/// The report has the rights as the corrections have left them.
pub async fn reopen(
    open: Open,
    corrections: Vec<Instruction>,
    overruled: &[u16],
) -> Result<Report, Failure> {
    let overruled = Vec::from_iter(overruled.iter().copied().map(ValidatorId));
    open.before_deadline(open.venue.reopen_overruling(open.id, corrections, &overruled)).await?;
    show(&open.restarted()).await.map_err(|Failure { code, message, .. }| {
        Failure::new(code, format!("the venue has reopened, but its rights are unread: {message}"))
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { venue, rights } = self;
        rights.accounts.iter().try_for_each(|run| self.accounts(f, run))?;
        for Limit { meter, account, venue, room } in &rights.limits {
            writeln!(
                f,
                "meter {meter}: venue {venue} may take {room} units from account {account}"
            )?;
        }
        for Undone { id, line } in &rights.undone {
            let line = serde_json::to_string(line).or(Err(fmt::Error))?;
            writeln!(
                f,
                "A restart UNDID this line of the id {id}, and no repeat makes it again: {line}"
            )?;
        }
        for LostSweep { id, line, amount } in &rights.swept {
            let line = serde_json::to_string(line).or(Err(fmt::Error))?;
            writeln!(
                f,
                "A restart UNDID this sweep of the id {id}, which had moved {amount} in the smallest \
                 unit, and no repeat moves that again: {line}"
            )?;
        }
        for IdNote { validator, id } in &rights.doubted_ids {
            writeln!(
                f,
                "Validator {validator} has NOTED THE ID {id}, which nothing proves. Reopen above \
                 that, or with --overrule if your books show that you never sent it."
            )?;
        }
        if !rights.unheard.is_empty() {
            let unheard = Vec::from_iter(rights.unheard.iter().map(ValidatorId::to_string));
            writeln!(
                f,
                "These validators did not say which ids they had seen: {}.",
                unheard.join(", ")
            )?;
        }
        if rights.hold_lifted {
            writeln!(
                f,
                "The council has lifted the hold, so these pledges ALREADY WORK. On protocol 12 the \
                 mandates do too."
            )?;
        }
        write!(f, "At height {} (verified), venue {venue} ", rights.height)?;
        match (rights.reopened_at, rights.highest_id) {
            (Some(id), _) => write!(f, "has reopened. New cycles take ids above {id}."),
            _ if !rights.on_hold => write!(f, "is not on hold."),
            (None, None) => {
                write!(f, "is ON HOLD. Reopen with an id above all that you have sent.")
            }
            (None, Some(id)) => write!(
                f,
                "is ON HOLD. Reopen with an id above {id}, and above all that your other machines \
                 have sent."
            ),
        }
    }
}

impl Report {
    fn accounts(&self, f: &mut fmt::Formatter<'_>, run: &AccountRights) -> fmt::Result {
        let AccountRights { first, last, venue, mandates, funder, restriction } = run;
        match first == last {
            true => write!(f, "account {first}: ")?,
            false => write!(f, "accounts {first} to {last}: ")?,
        }
        let holders = Vec::from_iter(mandates.iter().map(VenueId::to_string)).join(", ");
        match mandates.len() {
            _ if *venue != self.venue => write!(f, "kept by venue {venue}")?,
            0 => write!(f, "no mandate")?,
            1 => write!(f, "venue {holders} MAY DEBIT")?,
            _ => write!(f, "venues {holders} MAY DEBIT")?,
        }
        if let Some(funder) = funder {
            write!(f, "; funded by account {funder}")?;
        }
        match *restriction {
            Restriction::None => writeln!(f),
            Restriction::Pledged(pledge) => writeln!(f, "; PLEDGED {}", words::pledge(pledge)),
            other => writeln!(f, "; restricted: {}", other.code()),
        }
    }
}
