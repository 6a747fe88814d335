//! `tidewater statement`: every movement on a venue's accounts, a line each.
//!
//! The cursor moves only after a height has been printed, so an interruption can repeat a height
//! and never skips one. A position and a line tell a repeat from a new movement. If the output is a
//! file, that holds after a loss of power too.

use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::ExitCode;
use std::time::Duration;
use std::{fmt, fs};

use serde::Serialize;
use tidewater_client::{Client, Cursor, Error, Movement, Page};
use tidewater_settings::publish;
use tidewater_types::{Asset, CycleLine, Epoch, Height, Timestamp, VenueId};

use super::words;
use tokio::time::timeout;

use crate::anchored::Anchored;
use crate::chain::{Caller, Genesis, present, with_client};
use crate::files::{unreadable, unwritable};
use crate::output::{Failure, Format};
use crate::suspension::outwaiting;

/// The cursor is saved after every height with a movement, and after this many without.
const SAVE_EVERY_HEIGHTS: u64 = 256;

#[derive(clap::Args)]
#[command(mut_arg("json", |json| json.help("Print a JSON object for each movement, and then the ending or the error")))]
pub struct Options {
    /// The venue's number.
    venue: u16,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    caller: Caller,
    /// The first height, unless the cursor file says otherwise.
    #[arg(long, value_name = "HEIGHT", default_value_t = 1, value_parser = height)]
    from: u64,
    /// The epoch of --from, as the statement that you go on from gave it. It is needed once a
    /// hand-over has given that height two meanings. To start afresh, give the newest.
    #[arg(long, value_name = "EPOCH", requires = "from")]
    epoch: Option<u64>,
    /// Starts where this file says, and keeps it up to date.
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Stops at this height, instead of at the present, which a stalled chain cannot show.
    #[arg(long, value_name = "HEIGHT", conflicts_with = "follow", value_parser = height)]
    until: Option<u64>,
    /// Goes on for ever, instead of stopping at the present.
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    format: Format,
}

fn height(text: &str) -> Result<u64, &'static str> {
    tidewater_books::parse_height(text).map(|height| height.0)
}

#[derive(Serialize)]
struct Line<'a> {
    height: Height,
    timestamp: Timestamp,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<String>,
    #[serde(flatten)]
    movement: &'a Movement,
    #[serde(skip)]
    asset: &'a Asset,
}

#[derive(Serialize)]
struct Ending {
    movements: usize,
    /// The first height that was read, unless that is also the cursor.
    from: Height,
    /// The height to go on from.
    cursor: Height,
    /// The `--epoch` that goes with it, once there has been a hand-over.
    #[serde(skip_serializing_if = "is_first")]
    epoch: Epoch,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
}

fn is_first(epoch: &Epoch) -> bool {
    *epoch == Epoch(0)
}

pub fn run(options: &Options) -> ExitCode {
    let ending = options.genesis.load().and_then(|chain| {
        // A later venue's key brings the hand-over that admitted it.
        let identity = options.caller.identity(&chain)?;
        let venue = crate::chain::find_venue(&chain, identity.clone(), options.venue)?;
        with_client(chain, identity, async |client| print_all(options, client, venue).await)
    });
    options.format.finish(ending)
}

async fn print_all(options: &Options, client: Client, venue: VenueId) -> Result<Ending, Failure> {
    let saved = options.cursor.as_deref().map(load_cursor).transpose()?.flatten();
    client.follow_epochs().await?;
    let next = Height(options.from);
    let start = match saved.or(options.epoch.map(|epoch| Cursor::bare(Epoch(epoch), next))) {
        Some(cursor) => cursor,
        None => client.cursor_at(next).await?,
    };
    let start = client.carry_over(start).await?;
    let from = start.next.max(Height(1));
    let anchored = Anchored(client.knows_newest_epoch());
    let mut ending = Ending { movements: 0, from, cursor: from, epoch: start.epoch, anchored };
    let last = last_height(options, &client, from).await?;
    let mut statement = client.statement(venue, start);
    let mut assets = client.chain().genesis().assets.clone();
    while last.is_none_or(|last| ending.cursor <= last) {
        let page = match last {
            None => outwaiting(&client, warn, async || statement.next().await).await?,
            Some(_) => telling_of_silence(&client, statement.next()).await?,
        };
        ending.anchored = Anchored(client.is_anchored(&page.certified.header));
        ending.from = ending.from.min(page.certified.header.height);
        if page.movements.iter().any(|moved| moved.asset.index() >= assets.len()) {
            assets = client.assets().await?;
        }
        let printed = print(&page, ending.anchored, &assets, options.format);
        printed.map_err(|why| unwritable("standard output".as_ref(), why))?;
        ending.movements += page.movements.len();
        Cursor { epoch: ending.epoch, next: ending.cursor, .. } = page.cursor();
        let due = !page.movements.is_empty()
            || Some(ending.cursor - 1) == last
            || ending.cursor.0.is_multiple_of(SAVE_EVERY_HEIGHTS);
        if let Some(path) = options.cursor.as_ref().filter(|_| due) {
            save_cursor(path, page.cursor()).map_err(|why| unwritable(path, why))?;
        }
    }
    Ok(ending)
}

fn warn(why: &str) {
    _ = writeln!(io::stderr(), "warning: {why}");
}

/// The log is waited for through any outage, which must not pass for a hang.
async fn telling_of_silence<T>(client: &Client, read: impl Future<Output = T>) -> T {
    const EVERY: Duration = Duration::from_secs(10);
    let mut read = pin!(read);
    loop {
        if let Ok(done) = timeout(EVERY, &mut read).await {
            return done;
        }
        let why = client.describe_unreachable().map(|why| format!(": {why}")).unwrap_or_default();
        warn(&format!("no height has come for {EVERY:?}, and this goes on waiting{why}"));
    }
}

/// Where the statement ends, if it does.
async fn last_height(
    options: &Options,
    client: &Client,
    from: Height,
) -> Result<Option<Height>, Failure> {
    if options.follow || options.until.is_some() {
        return Ok(options.until.map(Height));
    }
    let present = present(client, "--until").await?;
    if from > present + 1 {
        let message = format!(
            "the statement would start at height {from}, and the chain is only at {present}; is the \
             cursor of another chain?"
        );
        return Err(Failure::new("bad_span", message).not_final());
    }
    Ok(Some(present))
}

fn print(page: &Page, anchored: Anchored, assets: &[Asset], format: Format) -> io::Result<()> {
    let (height, timestamp) = (page.certified.header.height, page.certified.header.timestamp);
    let mut out = io::BufWriter::new(io::stdout().lock());
    for movement in &page.movements {
        let asset = &assets[movement.asset.index()];
        let id = movement.nonce.map(|nonce| nonce.cycle().to_string());
        let line = Line { height, timestamp, anchored, id, movement, asset };
        if format.json {
            serde_json::to_writer(&mut out, &line)?;
            writeln!(out)?;
        } else {
            writeln!(out, "{line}")?;
        }
    }
    out.flush()
}

/// The file has the next height, the newest epoch and the trail. Earlier releases left out the
/// trail, and epoch 0.
fn load_cursor(path: &Path) -> Result<Option<Cursor>, Failure> {
    match fs::read_to_string(path) {
        Ok(text) => parse_cursor(&text).map(Some).map_err(|why| unreadable(path, why)),
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(why) => Err(unreadable(path, why)),
    }
}

fn parse_cursor(text: &str) -> Result<Cursor, Error> {
    let mut words = text.split_whitespace();
    let next: u64 = words.next().and_then(|next| next.parse().ok()).ok_or(Error::BadCursor)?;
    let place = format!("{}-{}", words.next().unwrap_or("0"), next.saturating_sub(1));
    words.fold(place, |place, trail| format!("{place}-{trail}")).parse()
}

fn save_cursor(path: &Path, Cursor { epoch, next, trail }: Cursor) -> io::Result<()> {
    // After a loss of power the cursor must not be ahead of the lines.
    let out = fs::File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if out.metadata()?.is_file() {
        out.sync_data()?;
    }
    let fresh = path.with_added_extension("new");
    let trail = trail.map(|trail| format!(" {trail}")).unwrap_or_default();
    fs::write(&fresh, format!("{next} {epoch}{trail}\n"))?;
    publish(&fresh, path)
}

impl fmt::Display for Line<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Movement {
            position,
            movement_id,
            signer,
            nonce,
            cycle_line,
            account,
            delta,
            cause,
            reference,
            ..
        } = self.movement;
        let (delta, cause) = (words::change(Some(self.asset), *delta), cause.name());
        write!(
            f,
            "height {:<8} position {position:<12} account {account:<10} {delta:>24}  {cause:<7}  \
             venue {signer}",
            self.height,
        )?;
        let place = nonce.map(|nonce| CycleLine { id: nonce.cycle(), line: *cycle_line });
        place.iter().try_for_each(|place| write!(f, ", {place}"))?;
        reference.iter().try_for_each(|reference| write!(f, "  ref {:?}", reference.as_str()))?;
        write!(f, "  movement {movement_id}{}", self.anchored)
    }
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { movements, from, cursor, epoch, anchored } = *self;
        if cursor == from {
            write!(f, "no height was read: the next is {cursor}")?;
        } else {
            write!(f, "{movements} movements, verified in heights {from} to {}", cursor - 1)?;
        }
        if !is_first(&epoch) {
            write!(f, ", as of epoch {epoch}")?;
        }
        write!(f, "{anchored}")
    }
}
