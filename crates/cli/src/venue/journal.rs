//! `tidewater journal recover`: rebuilds a lost or old journal from the chain's log.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use serde::Serialize;
use tidewater_client::{Error, FormerKeys, History, Recovery, Venue};
use tidewater_node::KeyFile;
use tidewater_types::{Epochs, Height, Verified};

use super::desk::KeyAndJournal;
use crate::output::{Failure, Format};

#[derive(clap::Subcommand)]
pub enum Step {
    /// Rebuilds a lost or old journal from the log, so that every id can be repeated and is paid once.
    ///
    /// It commits a fence, after which the chain takes nothing that any other journal of this key has
    /// signed or will sign, drafts included. If it is interrupted, run it again.
    Recover(Options),
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    files: KeyAndJournal,
    /// A folder that `history export` wrote, for heights that the validators have pruned.
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
    /// A key that the venue had before the council gave it this one, to read the ids of the batches that
    /// the journal lacks. Give it once for each.
    #[arg(long, value_name = "FILE")]
    former_key: Vec<PathBuf>,
    /// After a theft: from this height on, what a former key signed and the journal lacks is the thief's.
    /// With a journal that has lost nothing, give 1.
    #[arg(long, value_name = "HEIGHT")]
    disown_from: Option<u64>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
#[serde(transparent)]
struct Report(Recovery);

/// Fails also if it finds an id that may have been paid twice, though the journal is then usable.
pub fn run(Step::Recover(options): &Step) -> ExitCode {
    let report = recover(options);
    let has_conflicts = report.as_ref().is_ok_and(|Report(found)| !found.conflicts.is_empty());
    let code = options.format.finish(report);
    if has_conflicts { ExitCode::FAILURE } else { code }
}

fn recover(options: &Options) -> Result<Report, Failure> {
    let (mut access, key) = options.files.load()?;
    let load = |path: &PathBuf| KeyFile::load_for(path, access.known.latest());
    let keys = options.former_key.iter().map(load).collect::<Result<_, _>>()?;
    let former = FormerKeys { keys, disown_from: options.disown_from.map(Height) };
    access.known = access.unsurveyed(true, async |client| Ok(Epochs::clone(&client.epochs())))?;
    let mut history = History::new(options.files.venue(access.known.latest(), &key)?);
    if let Some(folder) = &options.history {
        let mut reader = access.history(folder, None)?;
        while let Some(record) = reader.next()? {
            let epoch = record.header().epoch;
            history.add(&Verified::vouch(record, epoch));
        }
    }
    access.online(async |client| {
        match Venue::recover_rekeyed(client, key, &options.files.journal, history, &former).await {
            Ok((_, recovery)) => Ok(Report(recovery)),
            Err(error @ Error::NotHeld) => Err(Failure::new(
                error.code(),
                "the validators have pruned heights at which this key settled, so nothing was \
                 recovered. Start from the newest copy of the journal, pass exported history with \
                 --history, or have an archive validator brought up",
            )),
            Err(error) => Err(error.into()),
        }
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Recovery { height, generation, recovered, unfinished, unlabelled, conflicts, disowned } =
            &self.0;
        writeln!(f, "recovered {recovered} ids from the log, up to height {height} (verified)")?;
        writeln!(f, "this journal is of generation {generation}, and every older one is fenced")?;
        for id in unfinished {
            writeln!(f, "{id:?} is UNFINISHED; repeat it, and only what is missing is paid")?;
        }
        for id in conflicts {
            writeln!(
                f,
                "{id:?} is in conflict, as when two journals are in use at once: it MAY HAVE BEEN \
                 PAID TWICE, or share one payment with another id"
            )?;
        }
        for (first, last) in disowned {
            writeln!(
                f,
                "nonces {first} to {last} are DISOWNED; an id that they paid would be paid again"
            )?;
        }
        if *unlabelled > 0 {
            writeln!(f, "{unlabelled} batches were signed without a journal, and have no id")?;
        }
        write!(f, "Repeat every id that you are unsure of. What has been paid is not paid again.")
    }
}
