//! `tidewater books statement`: one account between two moments.

use std::io::{self, Write};
use std::mem;

use serde_json::json;
use tidewater_books::{Books, Cut, Error, Line, Moment, Statement, Time, camt};
use tidewater_types::AccountId;

use super::sheet::Column::{Number, Text};
use super::sheet::Sheet;
use super::{Asking, Freshness};
use crate::output::Failure;
use crate::when::When;

#[derive(clap::Args)]
pub struct Options {
    /// The account's number.
    account: u32,
    /// When the opening balance is taken: a height, a date or a time.
    #[arg(long, value_name = "MOMENT", default_value = "0")]
    from: Moment,
    /// When the closing balance is taken, which may also be `now` [default: the end of the books]
    #[arg(long, value_name = "MOMENT")]
    to: Option<When>,
    /// Print ISO 20022 XML: camt.053.001.08.
    #[arg(long, conflicts_with_all = ["json", "csv"])]
    camt053: bool,
    /// In it, count in the asset's smallest unit, since camt.053 allows only 5 decimals.
    #[arg(long, requires = "camt053")]
    smallest_unit: bool,
    #[command(flatten)]
    pub(super) asking: Asking,
}

impl Options {
    pub(super) fn answer(&self, books: &mut Books, out: &mut dyn Write) -> Result<(), Failure> {
        let (to, freshness) = self.asking.moment(books, self.to)?;
        let mut statement = books.statement(AccountId(self.account), self.from, to)?;
        if self.smallest_unit {
            statement.asset = camt::smallest_unit(&statement.asset);
        }
        Ok(if self.camt053 {
            camt::write(books, &statement, Time::now(), out)
        } else if self.asking.format.json {
            write_json(books, &statement, freshness, out)
        } else {
            write_sheet(books, &statement, freshness, self.asking.csv, out)
        }?)
    }
}

fn write_json(
    books: &mut Books,
    statement: &Statement,
    freshness: Freshness,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let Statement { account, venue, asset, from, to, opening, closing } = statement;
    let mut heading = json!({
        "account": account, "venue": venue, "asset": asset.name, "decimals": asset.decimals,
        "from": from, "to": to, "opening": opening.to_string(), "closing": closing.to_string(),
    });
    if let Some(current) = freshness.current {
        heading["current"] = current.into();
    }
    // The lines go inside that object, without ever being held.
    let heading = heading.to_string();
    write!(out, r#"{},"lines":["#, &heading[..heading.len() - 1])?;
    let mut separator = "";
    books.lines(statement, |line| {
        out.write_all(mem::replace(&mut separator, ",").as_bytes())?;
        Ok(serde_json::to_writer(&mut *out, &line).map_err(io::Error::from)?)
    })?;
    Ok(writeln!(out, "]}}")?)
}

/// The first and the last row give the balances, as on a bank's statement.
fn write_sheet(
    books: &mut Books,
    statement: &Statement,
    freshness: Freshness,
    csv: bool,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let Statement { account, venue, ref asset, from, to, opening, closing } = *statement;
    if !csv {
        let (name, remark) = (asset.shown_name(), freshness.remark());
        writeln!(out, "Account {account}, {name}, kept by venue {venue}{remark}\n")?;
    }
    let columns = [
        Text("time", 24),
        Number("height", 8),
        Number("position", 10),
        Number("venue", 5),
        Number("nonce", 17),
        Text("cause", 7),
        Number("amount", 16),
        Number("balance", 18),
        Text("reference", 0),
    ];
    let mut sheet = Sheet::begin(out, csv, columns)?;
    let bound = |sheet: &mut Sheet<'_, 9>, name: &str, cut: Cut, balance: u64| {
        let balance = asset.decimal(balance);
        sheet.row([&cut.time, &cut.height, &"", &"", &"", &name, &"", &balance, &""])
    };
    bound(&mut sheet, "opening", from, opening)?;
    books.lines(statement, |line| {
        let Line { time, height, position, venue, nonce, cause, .. } = &line;
        let (amount, balance) = (&asset.decimal(line.amount), &asset.decimal(line.balance));
        let reference = &line.reference.unwrap_or_default();
        Ok(sheet.row([time, height, position, venue, nonce, cause, amount, balance, reference])?)
    })?;
    bound(&mut sheet, "closing", to, closing)?;
    Ok(sheet.end()?)
}
