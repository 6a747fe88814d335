//! The assets that a private chain listed before it admitted the books' venue.
//!
//! A venue's views from before its admission are empty, so they come from a proof of the council's
//! state instead. That may be newer than the books, so a listing in the log replaces its row.
//! If a decree set an asset's kind between the admission and the proof, its kind before is unknown.

use tidewater_types::{Asset, AssetId, AssetKind, Chain, Epoch, Height, VenueId};

use crate::database::{Database, row};
use crate::summary::Summary;
use crate::{Error, asset_names, schema, wholeness};

/// The last height that a private chain kept from `venue`, if it admitted that venue later.
pub fn last_unseen_height(chain: &Chain, venue: VenueId) -> Option<Height> {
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
            let name = asset_names::stored(database, &asset.name)?;
            database.insert("assets", &[row![number, name, asset.decimals]])?;
        }
        let later = "SELECT asset FROM asset_kinds WHERE asset = $1 AND height >= $2 LIMIT 1";
        if database.one(later, &row![number, height.0])?.is_none() {
            let kind = asset.kind.map(AssetKind::name);
            database.insert("asset_kinds", &[row![number, height.0, kind]])?;
        }
    }
    wholeness::note_last_rows(database)
}

/// Why books cannot tell which kind an asset had.
#[derive(Clone, Copy, Debug)]
pub(crate) enum KindInDoubt {
    /// A decree that they have yet to reach may have changed it, up to this height.
    Until(Height),
    /// The decree at this height did, or set it again.
    Replaced(Height),
}

/// Whether the proof that the books took may have a later kind than `asset` had at `height`.
pub(crate) fn doubt(
    database: &mut dyn Database,
    summary: &Summary,
    asset: AssetId,
    height: Height,
) -> Result<Option<KindInDoubt>, Error> {
    const FIRST: &str = "SELECT height FROM asset_kinds
        WHERE asset = $1 AND height >= $2 AND height <= $3 ORDER BY height LIMIT 1";
    let Some(since) = &summary.notes.assets_proved else { return Ok(None) };
    let (first, proved_at) = (*since.start(), *since.end());
    let set_at = database.one(FIRST, &row![asset.0, first.0, proved_at.0])?;
    Ok(match set_at.map(|row| Height(row[0].unsigned())) {
        Some(set_at) => (height < set_at).then_some(KindInDoubt::Replaced(set_at)),
        None => (summary.height < proved_at).then_some(KindInDoubt::Until(proved_at)),
    })
}

impl From<KindInDoubt> for Error {
    fn from(doubt: KindInDoubt) -> Self {
        let (KindInDoubt::Until(height) | KindInDoubt::Replaced(height)) = doubt;
        Self::UnknownKind(match doubt {
            KindInDoubt::Until(_) => format!("index them up to height {height} first"),
            KindInDoubt::Replaced(_) => format!(
                "a decree set it at height {height}, before they were begun. Use books or an export \
                 that were begun earlier, or an auditor's"
            ),
        })
    }
}
