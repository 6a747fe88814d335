//! A back office's commands: `index` keeps the books, and `books` answers from them, offline.
//!
//! Answers are written as they are read, so only an exit status of 0 says that one is whole. JSON
//! gives amounts in whole units, as the API does. Tables and CSV put in the point.

mod balances;
mod failures;
mod holders;
pub mod index;
mod past;
mod reference;
mod sheet;
mod statement;
mod verify;

use std::io::{self, BufWriter, Write};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use tidewater_books::{Books, Cut, Error, Location, Moment, Time};

use crate::booking::refuse_if_ahead;
use crate::output::{Failure, Format};
use crate::when::When;

/// Enough for a commit on the chain, and then one in the books.
const WAIT_FOR_INDEXER: Duration = Duration::from_secs(3);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// Books that end longer ago than this do not answer for `now`.
const OLDEST_FOR_NOW: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Question {
    /// What became of each transaction with a reference, and what it moved.
    Reference(reference::Options),
    /// One account's movements between two moments, with its opening and closing balances.
    Statement(statement::Options),
    /// The transactions and trades that failed: all, or those of one account.
    Failures(failures::Options),
    /// Every account of a venue, as of a height or a time.
    Balances(balances::Options),
    /// Every account that holds an asset, as of a height or a time.
    Holders(holders::Options),
    /// Holds a venue's balances and entries against the chain. Only this needs the network.
    Verify(verify::Options),
}

/// Which books.
#[derive(clap::Args)]
struct Where {
    /// A SQLite file, a postgresql:// URL, or settings such as "host=db dbname=books". The password
    /// may be in PGPASSWORD.
    #[arg(long = "books", value_name = "FILE|URL", default_value = "books.db")]
    location: Location,
}

/// Which books, and in what form they answer.
#[derive(clap::Args)]
struct Asking {
    #[command(flatten)]
    books: Where,
    #[command(flatten)]
    format: Format,
    /// Print CSV, with a heading.
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

/// Whether an answer for `now` has all that was final when it was asked. It says nothing for any
/// other moment.
#[derive(Clone, Copy, Serialize)]
struct Freshness {
    #[serde(skip_serializing_if = "Option::is_none")]
    current: Option<bool>,
}

impl Freshness {
    /// For the end of a table's heading.
    fn remark(self) -> &'static str {
        if self.current == Some(false) { " (NOT known to be current)" } else { "" }
    }
}

pub fn run(question: &Question) -> ExitCode {
    match question {
        Question::Verify(options) => verify::run(options),
        Question::Reference(options) => options.asking.answer(|b, out| options.answer(b, out)),
        Question::Statement(options) => options.asking.answer(|b, out| options.answer(b, out)),
        Question::Failures(options) => options.asking.answer(|b, out| options.answer(b, out)),
        Question::Holders(options) => options.asking.answer(|b, out| options.answer(b, out)),
        Question::Balances(options) => options.asking.answer(|b, out| options.answer(b, out)),
    }
}

impl Asking {
    /// The moment that is meant, which by default is where the books end.
    ///
    /// The books are current if they pass the time of the call, which no liar can fake. If they had
    /// passed it already, a clock is wrong. Only an indexer can bring them there, so one that is
    /// running is waited for. Books that end a little earlier still answer, as not current.
    fn moment(
        &self,
        books: &mut Books,
        when: Option<When>,
    ) -> Result<(Moment, Freshness), Failure> {
        match when {
            None => return Ok((books.end(), Freshness { current: None })),
            Some(When::At(moment)) => return Ok((moment, Freshness { current: None })),
            Some(When::Now) => {}
        }
        let (now, deadline) = (Time::now(), Instant::now() + WAIT_FOR_INDEXER);
        let first = books.cut(books.end())?.time;
        refuse_if_ahead(first.0, now.0)?;
        while books.cut(books.end())?.time <= now && Instant::now() < deadline {
            thread::sleep(LOOK_AGAIN_AFTER);
            books.refresh()?;
        }
        let Cut { height, time, .. } = books.cut(books.end())?;
        let age = Duration::from_millis(now.0.since(time.0));
        if age > OLDEST_FOR_NOW {
            return Err(Error::Behind { height, time, asked: Moment::Time(now) }.into());
        }
        if time <= now {
            let age = age.as_secs_f64();
            _ = writeln!(
                io::stderr(),
                "warning: this is NOT current. The books end at {time}, {age:.1} s before it was \
                 asked. Either no `tidewater index` is running, or it is not getting new heights"
            );
        } else if first > now {
            _ = writeln!(
                io::stderr(),
                "warning: this is NOT known to be current. The books had reached {first}, which is \
                 ahead of this machine's clock, so one of the two is wrong"
            );
        }
        Ok((books.end(), Freshness { current: Some(first <= now && now < time) }))
    }

    fn answer(
        &self,
        write: impl FnOnce(&mut Books, &mut dyn Write) -> Result<(), Failure>,
    ) -> ExitCode {
        let answer = || {
            let mut out = BufWriter::new(io::stdout().lock());
            write(&mut Books::open(&self.books.location)?, &mut out)?;
            Ok(out.flush().map_err(Error::from)?)
        };
        match answer() {
            Ok(()) => ExitCode::SUCCESS,
            Err(failure) => self.format.finish(Err::<&str, _>(failure)),
        }
    }
}

fn write_json(out: &mut dyn Write, value: &impl Serialize) -> Result<(), Error> {
    serde_json::to_writer(&mut *out, value).map_err(io::Error::from)?;
    Ok(writeln!(out)?)
}

/// Ends an object whose last field is a list that was streamed. After a failure it is left open, so
/// that no parser takes a part for the whole, and the error gets the next line to itself.
fn end_json_list(out: &mut dyn Write, listed: Result<(), Error>) -> Result<(), Error> {
    let ended = writeln!(out, "{}", if listed.is_ok() { "]}" } else { "" });
    listed.and(ended.map_err(Error::from))
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::new(error.code(), error)
    }
}
