//! The assets that a private chain listed before it admitted the books' venue.
//!
//! A venue's views from before its admission are empty, so they come from a proof of the council's
//! state instead. That may be newer than the books, so a listing in the log replaces its row.

use tidewater_types::{Asset, AssetKind, Chain, Epoch, Height, VenueId};

use crate::database::{Database, row};
use crate::{Error, schema, wholeness};

/// The last height that a private chain kept from `venue`, if it admitted that venue later.
pub(crate) fn last_unseen_height(chain: &Chain, venue: VenueId) -> Option<Height> {
    let epochs = (0..=chain.latest().epoch().0).filter_map(|epoch| chain.in_epoch(Epoch(epoch)));
    let before = epochs.take_while(|it| it.venue_key(venue).is_none()).last()?;
    let admitting = chain.in_epoch(before.epoch() + 1).filter(|_| before.charter().is_private())?;
    Some(admitting.base_height())
}

/// Whether they have been entered as of `height`.
pub(crate) fn are_entered(database: &mut dyn Database, height: Height) -> Result<bool, Error> {
    let sql = "SELECT asset FROM asset_kinds WHERE height = $1 LIMIT 1";
    Ok(database.one(sql, &row![height.0])?.is_some())
}

/// Enters what the books lack of `assets`, with their kinds as of `height`, within a transaction.
pub(crate) fn enter(
    database: &mut dyn Database,
    assets: &[Asset],
    height: Height,
) -> Result<(), Error> {
    wholeness::check_last_rows(database, schema::VERSION)?;
    for (number, asset) in (0u32..).zip(assets) {
        if database.one("SELECT asset FROM assets WHERE asset = $1", &row![number])?.is_none() {
            database.insert("assets", &[row![number, asset.name.clone(), asset.decimals]])?;
        }
        let later = "SELECT asset FROM asset_kinds WHERE asset = $1 AND height >= $2 LIMIT 1";
        if database.one(later, &row![number, height.0])?.is_none() {
            let kind = asset.kind.map(AssetKind::name);
            database.insert("asset_kinds", &[row![number, height.0, kind]])?;
        }
    }
    wholeness::note_last_rows(database)
}
