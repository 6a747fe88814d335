//! `tidewater mandate`: grants a mandate that is never without its cap.

use std::fmt;
use std::process::ExitCode;

use serde::Serialize;
use tidewater_client::parse_id;
use tidewater_types::{AccountId, Asset, VenueId, amount};

use super::assets::Assets;
use super::desk::Desk;
use super::words;
use crate::anchored::Anchored;
use crate::chain::known_venue;
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// An account that you keep.
    account: u32,
    /// The venue that may then debit it, and draw on it as a funder.
    #[arg(long)]
    venue: u16,
    /// The most that it may take, less what it pays back, in the asset's smallest unit. This
    /// replaces any room that it has.
    #[arg(long, value_name = "AMOUNT")]
    room: u64,
    #[command(flatten)]
    desk: Desk,
    /// Another id of yours. The cap is one cycle, under --id, and the mandate is a second.
    #[arg(long, value_name = "ID")]
    second_id: String,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Report {
    account: AccountId,
    venue: VenueId,
    meter: AccountId,
    #[serde(with = "amount")]
    room: u64,
    #[serde(skip)]
    asset: Option<Asset>,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
}

pub fn run(options: &Options) -> ExitCode {
    options.format.finish(grant(options))
}

fn grant(options: &Options) -> Result<Report, Failure> {
    let (desk, account, room) = (&options.desk, AccountId(options.account), options.room);
    let second_id = parse_id(&options.second_id)?;
    desk.load()?.online(async |open| {
        open.venue.client().learn_of(VenueId(options.venue)).await?;
        let venue = known_venue(open.venue.client().chain(), options.venue)?;
        let granted = open.venue.grant_capped([open.id, second_id], account, venue, room);
        let meter = open.before_deadline(granted).await?;
        let mut assets = Assets::new(open.venue.client().chain());
        assets.learn_from_chain(open.venue.client(), &[account]).await;
        let anchored =
            Anchored(open.before_deadline(open.venue.paid(second_id)).await?.is_anchored);
        Ok(Report { account, venue, meter, room, anchored, asset: assets.of(account).cloned() })
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { account, venue, meter, anchored, .. } = self;
        let room = words::amount(self.asset.as_ref(), self.room);
        write!(
            f,
            "venue {venue} was given a mandate on account {account}, with {room} of room in meter \
             {meter} (verified){anchored}"
        )
    }
}
