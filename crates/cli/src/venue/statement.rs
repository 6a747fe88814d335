//! `tidewater statement`: every movement on a venue's accounts, a line each.
//!
//! The cursor moves only after a height has been printed, so an interruption can repeat a height
//! and never skips one. Positions tell a repeat from a new movement.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fmt, fs};

use serde::Serialize;
use tidewater_client::{Client, Movement, Page};
use tidewater_types::{Height, Timestamp, VenueId};

use super::{Caller, Genesis, known_venue, unreadable, unwritable, with_client};
use crate::output::{Failure, Format};

/// The cursor is saved after every height with a movement, and after this many without.
const SAVE_EVERY_HEIGHTS: u64 = 256;

#[derive(clap::Args)]
pub struct Options {
    /// The venue's number.
    venue: u16,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    caller: Caller,
    /// The first height, unless the cursor file says otherwise.
    #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
    from: u64,
    /// Starts where this file says, and keeps it up to date.
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Goes on for ever, instead of stopping at the present.
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Line<'a> {
    height: Height,
    timestamp: Timestamp,
    #[serde(flatten)]
    movement: &'a Movement,
}

#[derive(Serialize)]
struct Ending {
    movements: usize,
    /// The height to go on from.
    cursor: Height,
}

pub fn run(options: &Options) -> ExitCode {
    let ending = options.genesis.load().and_then(|chain| {
        let venue = known_venue(&chain, options.venue)?;
        let identity = options.caller.identity(&chain)?;
        with_client(chain, identity, async |client| print_all(options, client, venue).await)
    });
    options.format.finish(ending)
}

async fn print_all(options: &Options, client: Client, venue: VenueId) -> Result<Ending, Failure> {
    let saved = options.cursor.as_deref().map(load_cursor).transpose()?.flatten();
    let mut ending = Ending { movements: 0, cursor: saved.unwrap_or(Height(options.from)) };
    let present = client.latest_header().await?.header.height;
    let mut statement = client.statement(venue, ending.cursor);
    while options.follow || ending.cursor <= present {
        let page = statement.next().await?;
        print(&page, options.format).map_err(|why| unwritable("standard output".as_ref(), why))?;
        ending.movements += page.movements.len();
        ending.cursor = page.cursor();
        let due = !page.movements.is_empty()
            || ending.cursor == present + 1
            || ending.cursor.0.is_multiple_of(SAVE_EVERY_HEIGHTS);
        if let Some(path) = options.cursor.as_ref().filter(|_| due) {
            save_cursor(path, ending.cursor).map_err(|why| unwritable(path, why))?;
        }
    }
    Ok(ending)
}

fn print(page: &Page, format: Format) -> io::Result<()> {
    let (height, timestamp) = (page.certified.header.height, page.certified.header.timestamp);
    let mut out = io::BufWriter::new(io::stdout().lock());
    for line in page.movements.iter().map(|movement| Line { height, timestamp, movement }) {
        if format.json {
            serde_json::to_writer(&mut out, &line)?;
            writeln!(out)?;
        } else {
            writeln!(out, "{line}")?;
        }
    }
    out.flush()
}

fn load_cursor(path: &Path) -> Result<Option<Height>, Failure> {
    match fs::read_to_string(path) {
        Ok(text) => {
            text.trim().parse().map(|at| Some(Height(at))).map_err(|why| unreadable(path, why))
        }
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(why) => Err(unreadable(path, why)),
    }
}

fn save_cursor(path: &Path, cursor: Height) -> io::Result<()> {
    let fresh = path.with_added_extension("new");
    fs::write(&fresh, format!("{cursor}\n"))?;
    fs::rename(fresh, path)
}

impl fmt::Display for Line<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Movement { position, signer, nonce, account, delta, cause, reference } = self.movement;
        let cause = cause.name();
        write!(
            f,
            "height {:<8} position {position:<12} account {account:<10} {delta:>+20}  {cause:<7}  \
             venue {signer} nonce {nonce}",
            self.height,
        )?;
        reference.iter().try_for_each(|reference| write!(f, "  ref {:?}", reference.as_str()))
    }
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} movements, verified up to height {}", self.movements, self.cursor - 1)
    }
}
