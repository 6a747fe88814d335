//! `tidewater books statement`: one account between two moments.

use std::io::{self, Write};
use std::mem;
use std::path::PathBuf;
use std::str::FromStr;

use serde_json::json;
use tidewater_books::{Books, Cut, Error, Line, Moment, Statement, Time, Zone, camt};
use tidewater_types::AccountId;

use super::sheet::Column::{LastInCsv, Number, OnlyInCsv, Text};
use super::sheet::{Sheet, place};
use super::{Asking, Freshness, end_json_list};
use crate::output::Failure;
use crate::venue::directory::Directory;
use crate::when::When;

#[derive(clap::Args)]
pub struct Options {
    /// The account's number.
    account: u32,
    /// When the opening balance is taken: a height, a date or a time. Times are written in its zone,
    /// as in 2027-01-04[Asia/Tokyo], or else in that of --to.
    #[arg(long, value_name = "MOMENT", default_value = "0")]
    from: Zoned<Moment>,
    /// When the closing balance is taken, which may also be `now`. A date is that day's START
    /// [default: the end of the books]
    #[arg(long, value_name = "MOMENT")]
    to: Option<Zoned<When>>,
    /// Print ISO 20022 XML: camt.053.001.08.
    #[arg(long, conflicts_with_all = ["json", "csv"])]
    camt053: bool,
    /// In it, which assets of no stated kind are currencies, such as USD,BRL. Any other is written
    /// as XXX [default: the 18 that CLS settles]
    #[arg(long, value_name = "CODES", requires = "camt053", value_delimiter = ',', value_parser = code)]
    currencies: Option<Vec<String>>,
    /// In it, count in the asset's smallest unit, since camt.053 allows only 5 decimals.
    #[arg(long, requires = "camt053")]
    smallest_unit: bool,
    /// In it, name the account as this CSV file does: by its IBAN or other id, its ISIN and its owner.
    #[arg(long, value_name = "FILE", requires = "camt053")]
    directory: Option<PathBuf>,
    #[command(flatten)]
    pub(super) asking: Asking,
}

/// A moment, and the zone that it was given in.
#[derive(Clone)]
struct Zoned<T>(T, Option<Zone>);

impl<T: FromStr> FromStr for Zoned<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> Result<Self, T::Err> {
        Ok(Self(text.parse()?, Zone::of(text)))
    }
}

fn code(text: &str) -> Result<String, &'static str> {
    camt::is_code(text).then(|| text.into()).ok_or("a currency's code is three capitals")
}

impl Options {
    pub(super) fn answer(&self, books: &mut Books, out: &mut dyn Write) -> Result<(), Failure> {
        let Zoned(from, zone) = self.from.clone();
        let (to, freshness) = self.asking.moment(books, self.to.as_ref().map(|to| to.0))?;
        if from == to && matches!(from, Moment::Time(_)) {
            let message = "--from and --to are the same instant, so the statement would be empty. A \
                           date is its day's start, so for one day give the next as --to";
            return Err(Failure::new("bad_span", message));
        }
        let mut statement = books.statement(AccountId(self.account), from, to)?;
        statement.zone = zone.or_else(|| self.to.clone()?.1).unwrap_or_default();
        if let Some(path) = &self.directory {
            let names =
                Directory::names_in(path, statement.account, &statement.asset, books.assets());
            statement.names = Some(names?);
        }
        if self.smallest_unit {
            // The account's name must still tell the unit.
            if let Some(name) = statement.names.as_mut().and_then(|names| names.asset.take()) {
                statement.asset.name = name;
            }
            statement.asset = camt::smallest_unit(&statement.asset);
        }
        Ok(if self.camt053 {
            self.write_camt(books, &statement, out)
        } else if self.asking.format.json {
            write_json(books, &statement, freshness, out)
        } else {
            write_sheet(books, &statement, freshness, self.asking.csv, out)
        }?)
    }

    fn write_camt(
        &self,
        books: &mut Books,
        statement: &Statement,
        out: &mut dyn Write,
    ) -> Result<(), Error> {
        if let Some(currencies) = &self.currencies {
            return camt::write(books, statement, currencies, Time::now(), out);
        }
        let name = statement.asset.name.as_str();
        let may_be_currency = statement.asset.kind.is_none() && camt::is_code(name);
        if may_be_currency && !camt::USUAL_CURRENCIES.contains(&name) {
            _ = writeln!(
                io::stderr(),
                "warning: {name} is written as a security. If it is a currency, add --currencies {name}"
            );
        }
        camt::write(books, statement, &camt::USUAL_CURRENCIES, Time::now(), out)
    }
}

fn write_json(
    books: &mut Books,
    statement: &Statement,
    freshness: Freshness,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let Statement { account, venue, asset, from, to, opening, closing, .. } = statement;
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
    let listed = books.lines(statement, |line| {
        out.write_all(mem::replace(&mut separator, ",").as_bytes())?;
        Ok(serde_json::to_writer(&mut *out, &line).map_err(io::Error::from)?)
    });
    end_json_list(out, listed)
}

/// The first and the last row give the balances, as on a bank's statement.
fn write_sheet(
    books: &mut Books,
    statement: &Statement,
    freshness: Freshness,
    csv: bool,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let Statement { account, venue, ref asset, from, to, opening, closing, .. } = *statement;
    let Statement { first, last, ref zone, .. } = *statement;
    if !csv {
        let (name, remark) = (asset.shown_name(), freshness.remark());
        writeln!(out, "Account {account}, {name}, kept by venue {venue}{remark}\n")?;
    }
    let columns = [
        Text("time", zone.show(first).len().max(zone.show(last).len())),
        Number("height", 8),
        Number("position", 10),
        Number("venue", 5),
        OnlyInCsv("nonce"),
        LastInCsv("id", 13),
        LastInCsv("line", 5),
        LastInCsv("movement_id", 20),
        Text("cause", 7),
        Number("amount", 16),
        Number("balance", 18),
        Text("reference", 0),
    ];
    let mut sheet = Sheet::begin(out, csv, columns)?;
    let bound = |sheet: &mut Sheet<'_, 12>, name: &str, time, cut: Cut, balance: u64| {
        let balance = asset.decimal(balance);
        sheet.row([
            &zone.show(time),
            &cut.height,
            &"",
            &"",
            &"",
            &"",
            &"",
            &"",
            &name,
            &"",
            &balance,
            &"",
        ])
    };
    bound(&mut sheet, "opening", first, from, opening)?;
    books.lines(statement, |line| {
        let Line { height, position, venue, movement_id, cause, .. } = &line;
        let time = &zone.show(line.time);
        let [nonce, id, number] = &place(line.nonce, line.cycle);
        let (amount, balance) = (&asset.decimal(line.amount), &asset.decimal(line.balance));
        let reference = &line.reference.unwrap_or_default();
        Ok(sheet.row([
            time,
            height,
            position,
            venue,
            nonce,
            id,
            number,
            movement_id,
            cause,
            amount,
            balance,
            reference,
        ])?)
    })?;
    bound(&mut sheet, "closing", last, to, closing)?;
    Ok(sheet.end()?)
}
