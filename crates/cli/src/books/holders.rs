//! `tidewater books holders`: every account that holds an asset, as of a height or a time.

use std::io::Write;

use serde::Serialize;
use tidewater_books::{Books, Cut, Error, Holding};
use tidewater_types::{AccountId, Asset, AssetId, VenueId, amount};

use super::sheet::Column::Number;
use super::sheet::Sheet;
use super::{Asking, Freshness, write_json};
use crate::output::Failure;
use crate::when::When;

#[derive(clap::Args)]
pub struct Options {
    /// The asset's name or number.
    asset: String,
    /// A height, a date, a time or `now` [default: the end of the books]
    #[arg(long, value_name = "MOMENT")]
    at: Option<When>,
    /// Only this venue's accounts. One venue's books need it, since they know of no other holder.
    #[arg(long)]
    venue: Option<u16>,
    #[command(flatten)]
    pub(super) asking: Asking,
}

#[derive(Serialize)]
struct Report<'a> {
    asset: &'a str,
    decimals: u8,
    #[serde(skip_serializing_if = "Option::is_none")]
    venue: Option<u16>,
    at: Cut,
    #[serde(flatten)]
    freshness: Freshness,
    #[serde(with = "amount")]
    total: u64,
    holders: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    account: AccountId,
    venue: VenueId,
    #[serde(with = "amount")]
    balance: u64,
}

impl Options {
    pub(super) fn answer(&self, books: &mut Books, out: &mut dyn Write) -> Result<(), Failure> {
        let (at, freshness) = self.asking.moment(books, self.at)?;
        let (at, id) = (books.cut(at)?, self.find_asset(books.assets())?);
        if let (Some(only), None) = (books.venue(), self.venue) {
            let message = format!(
                "these books hold the accounts of venue {only} alone. Pass --venue {only} for its \
                 own holders, or use books of the whole chain"
            );
            return Err(Failure::new(Error::OtherVenue(only).code(), message));
        }
        let row = |Holding { account, venue, balance, .. }| Row { account, venue, balance };
        let holders = books.holders(id, self.venue.map(VenueId), at)?;
        let (holders, asset) =
            (Vec::from_iter(holders.into_iter().map(row)), &books.assets()[id.index()]);
        let total = holders.iter().map(|it| it.balance).sum();
        let (decimals, venue) = (asset.decimals, self.venue);
        let report = Report { asset: &asset.name, decimals, venue, at, freshness, total, holders };
        Ok(self.write(asset, &report, out)?)
    }

    fn find_asset(&self, assets: &[Asset]) -> Result<AssetId, Failure> {
        let named = assets.iter().position(|it| it.name == self.asset);
        let numbered = self.asset.parse().ok().filter(|&number| number < assets.len());
        let problem = match (named, numbered) {
            (Some(one), Some(other)) if one != other => {
                format!("is the name of asset {one}, and the number of another")
            }
            (Some(number), _) | (_, Some(number)) => return Ok(AssetId(number as u16)),
            (None, None) => "is no asset's name or number in these books".into(),
        };
        Err(Failure::new("unknown_asset", format!("{:?} {problem}", self.asset)))
    }

    fn write(&self, asset: &Asset, report: &Report, out: &mut dyn Write) -> Result<(), Error> {
        if self.asking.format.json {
            return write_json(out, report);
        }
        if !self.asking.csv {
            let Report { at: Cut { time, height, .. }, freshness, .. } = report;
            let place = self.venue.map_or(String::new(), |venue| format!(" at venue {venue}"));
            let (total, remark) = (asset.display(report.total), freshness.remark());
            writeln!(out, "Holders of {total}{place} at {time}, after height {height}{remark}\n")?;
        }
        let columns = [Number("account", 10), Number("venue", 5), Number("balance", 20)];
        let mut sheet = Sheet::begin(out, self.asking.csv, columns)?;
        for Row { account, venue, balance } in &report.holders {
            sheet.row([account, venue, &asset.decimal(*balance)])?;
        }
        Ok(sheet.end()?)
    }
}
