//! `tidewater books failures`: the transactions and trades that failed, which no statement shows.

use std::io::{self, Write};

use serde_json::json;
use tidewater_books::{Books, Cut, Error, Moment, Paging, Referenced};
use tidewater_types::{AccountId, Outcome};

use super::Asking;
use super::sheet::Column::{Number, Text};
use super::sheet::{Sheet, cell, place};
use crate::output::Failure;
use crate::when::When;

#[derive(clap::Args)]
pub struct Options {
    /// Only those that name this account.
    account: Option<u32>,
    /// Where to start: a height, a date or a time.
    #[arg(long, value_name = "MOMENT", default_value = "0")]
    from: Moment,
    /// Where to end, which may also be `now` [default: the end of the books]
    #[arg(long, value_name = "MOMENT")]
    to: Option<When>,
    #[command(flatten)]
    pub(super) asking: Asking,
}

impl Options {
    pub(super) fn answer(&self, books: &mut Books, out: &mut dyn Write) -> Result<(), Failure> {
        let (to, freshness) = self.asking.moment(books, self.to)?;
        let span = [books.cut(self.from)?, books.cut(to)?];
        // A question that is refused prints nothing else.
        books.failures(self.account.map(AccountId), span, Paging { start: None, most: 1 })?;
        if !self.asking.format.json {
            return Ok(self.write_sheet(books, span, out)?);
        }
        let mut heading = json!(freshness);
        (heading["from"], heading["to"]) = (json!(span[0]), json!(span[1]));
        let (heading, mut separator) = (heading.to_string(), "");
        write!(out, r#"{},"failures":["#, &heading[..heading.len() - 1]).map_err(Error::from)?;
        let listed = self.each(books, span, |failed| {
            let mut shown = json!(failed);
            shown["ref"] = json!(failed.reference);
            write!(out, "{}{shown}", std::mem::replace(&mut separator, ","))
        });
        Ok(super::end_json_list(out, listed)?)
    }

    fn write_sheet(
        &self,
        books: &mut Books,
        span: [Cut; 2],
        out: &mut dyn Write,
    ) -> Result<(), Error> {
        let columns = [
            Text("time", 24),
            Number("position", 10),
            Number("venue", 5),
            Number("id", 13),
            Number("line", 5),
            Text("outcome", 18),
            Number("account", 10),
            Text("reference", 0),
        ];
        let mut sheet = Sheet::begin(out, self.asking.csv, columns)?;
        self.each(
            books,
            span,
            |Referenced { time, position, venue, cycle, outcome, reference, .. }| {
                let [_, id, line] = &place(None, *cycle);
                let account = if let Outcome::Failed(why) = outcome { why.account() } else { None };
                let (account, reference) = (&cell(account), &cell(reference.as_ref()));
                sheet.row([time, position, venue, id, line, &outcome.code(), account, reference])
            },
        )?;
        Ok(sheet.end()?)
    }

    fn each(
        &self,
        books: &mut Books,
        span: [Cut; 2],
        mut visit: impl FnMut(&Referenced) -> io::Result<()>,
    ) -> Result<(), Error> {
        let mut paging = Paging { start: None, most: 4096 };
        loop {
            let (found, next) = books.failures(self.account.map(AccountId), span, paging)?;
            found.iter().try_for_each(&mut visit)?;
            let Some(next) = next else { return Ok(()) };
            paging.start = Some(next);
        }
    }
}
