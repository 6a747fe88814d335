//! Reading the books.
//!
//! Each answer is as of a height that was whole when the books were opened, and its rows are never
//! changed, but for empty heights that a hand-over drops. So it is consistent while more heights are
//! entered. A failover can take heights away, so each answer also checks that they are still there.

use tidewater_client::Cursor;
use tidewater_types::{
    AccountId, Asset, AssetId, AssetKind, Chain, Epoch, Header, Height, Position, VenueId,
};

use crate::balances::Balances;
use crate::database::{Access, Database, Value, row};
use crate::summary::Summary;
use crate::{Cut, Error, Location, Moment, schema, wholeness};

/// Books, open for reading, as they were when they were opened.
pub struct Books {
    pub(crate) database: Box<dyn Database>,
    pub(crate) summary: Summary,
    assets: Vec<Asset>,
    /// The first position after their end.
    next_position: Position,
}

/// What one account held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    /// The account.
    pub account: AccountId,
    /// Its keeper.
    pub venue: VenueId,
    /// What it is an account of.
    pub asset: AssetId,
    /// Its balance.
    pub balance: u64,
}

impl Books {
    /// Opens books that [`crate::Bookkeeper`] has started.
    pub fn open(location: &Location) -> Result<Self, Error> {
        let mut database = schema::connect(location, Access::Read)?;
        if !database.has_table("books")? {
            return Err(Error::Missing);
        }
        let (summary, assets, next_position) = read_end(&mut *database)?;
        Ok(Self { database, summary, assets, next_position })
    }

    /// Takes in the heights that have been entered since they were opened.
    pub fn refresh(&mut self) -> Result<(), Error> {
        (self.summary, self.assets, self.next_position) = read_end(&mut *self.database)?;
        Ok(())
    }

    /// Reads from one state of the database, which must still reach the books' end. Between two
    /// statements a pooler may otherwise turn to a replica that is behind.
    pub(crate) fn answer<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        const END: &str = "SELECT height FROM heights WHERE height = $1 AND next_position = $2";
        let height = self.summary.height;
        self.database.begin_snapshot()?;
        let answer = read(self);
        let end = match answer {
            Err(Error::Database(_)) => Ok(true),
            _ => {
                self.database.one(END, &row![height.0, self.next_position.0]).map(|it| it.is_some())
            }
        };
        let ended = self.database.end_snapshot();
        if !end? {
            return Err(Error::Database(format!(
                "the books lost height {height} while they were read, as in a failover. Ask again"
            )));
        }
        answer.and_then(|answer| ended.map(|()| answer))
    }

    /// The chain's id, in hexadecimal.
    pub fn chain(&self) -> &str {
        &self.summary.chain
    }

    /// Refuses books of another chain.
    pub fn check_chain(&self, chain: &Chain) -> Result<(), Error> {
        self.summary.check(chain, self.summary.venue)
    }

    /// Whose accounts they keep, if not everyone's.
    pub fn venue(&self) -> Option<VenueId> {
        self.summary.venue
    }

    /// The chain's assets, by number.
    pub fn assets(&self) -> &[Asset] {
        &self.assets
    }

    /// Where the books end.
    pub fn end(&self) -> Moment {
        let height = self.summary.height;
        match self.summary.notes.dropped.iter().any(|old| height <= old.height) {
            true => Moment::HeightIn(height, self.epoch()),
            false => Moment::Height(height),
        }
    }

    /// The epoch of the last hand-over that they have crossed.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.summary.bases.len() as u64)
    }

    /// Where a reader of the log goes on from their end.
    pub fn cursor(&self, chain: &Chain) -> Cursor {
        let (epoch, next) = (self.epoch(), self.summary.height + 1);
        let after = |last: Header| Cursor::after(chain, epoch, (&last).into());
        self.last_header().map_or(Cursor::bare(epoch, next), after)
    }

    /// That of their last height, if they have kept it. It is not verified again.
    pub fn last_header(&self) -> Option<Header> {
        let last = self.summary.notes.certified.as_ref()?.header;
        (last.height == self.summary.height).then_some(last)
    }

    /// Finds a moment in the log, unless the books have not passed it.
    pub fn cut(&mut self, moment: Moment) -> Result<Cut, Error> {
        self.answer(|books| books.summary.cut(&mut *books.database, moment))
    }

    /// The asset of any venue's account, which must exist, unless the chain was private at `height`.
    pub(crate) fn asset(
        &mut self,
        id: AccountId,
        height: Height,
    ) -> Result<Option<AssetId>, Error> {
        const RUN: &str = "SELECT asset FROM asset_runs WHERE first_account <= $1
            ORDER BY first_account DESC LIMIT 1";
        // An earlier release's indexer notes only that it has entered a view.
        let Summary { notes, has_views, .. } = &self.summary;
        let is_private = notes.private_from.map_or(*has_views, |first| height >= first);
        if let Some((_, asset)) = self.account(id)? {
            return Ok(Some(asset));
        } else if is_private {
            return Ok(None);
        }
        let run = self.database.one(RUN, &row![id.0])?;
        let run = run.ok_or_else(|| Error::Damaged(format!("account {id} has no asset")))?;
        Ok(Some(AssetId(run[0].unsigned() as u16)))
    }

    /// An account's keeper and asset, if the books keep it.
    pub fn account(&mut self, id: AccountId) -> Result<Option<(VenueId, AssetId)>, Error> {
        let sql = "SELECT venue, asset FROM accounts WHERE account = $1";
        let found = self.database.one(sql, &row![id.0])?;
        let Some(row) = found else { return Ok(None) };
        let asset = AssetId(row[1].unsigned() as u16);
        self.require_asset(asset)?;
        Ok(Some((VenueId(row[0].unsigned() as u16), asset)))
    }

    /// Makes sure that [`Self::assets`] has an account's asset, which may be newer than that list.
    fn require_asset(&mut self, asset: AssetId) -> Result<(), Error> {
        if asset.index() >= self.assets.len() {
            self.assets = read_assets(&mut *self.database, &self.summary, self.summary.height)?;
        }
        self.assets.get(asset.index()).map(drop).ok_or(Error::LacksAssets)
    }

    /// Whether the books can tell that the chain has this venue.
    fn knows(&mut self, venue: VenueId) -> Result<bool, Error> {
        const ANY: &str = "SELECT account FROM accounts WHERE venue >= $1 AND opened <= $2 LIMIT 1";
        const COUNTED: &str = "SELECT venues FROM books WHERE venues > $1";
        if schema::counts_venues(&mut *self.database)?
            && self.database.one(COUNTED, &row![venue.0])?.is_some()
        {
            return Ok(true);
        }
        // Venues are numbered without a gap, so a later one's account also shows that this one exists.
        Ok(self.database.one(ANY, &row![venue.0, self.summary.height.0])?.is_some())
    }

    /// Every account that `venue` kept at `cut`, in order.
    pub fn holdings(&mut self, venue: VenueId, cut: Cut) -> Result<Vec<Holding>, Error> {
        const OF_VENUE: &str =
            "SELECT account, asset, venue FROM accounts WHERE venue = $1 AND opened <= $2";
        self.answer(|books| {
            books.check_keeps(Some(venue))?;
            books.read_holdings(OF_VENUE, venue.0, cut)
        })
    }

    /// Every account that held any of `asset` at `cut`, in order: at one venue, or at all.
    pub fn holders(
        &mut self,
        asset: AssetId,
        venue: Option<VenueId>,
        cut: Cut,
    ) -> Result<Vec<Holding>, Error> {
        const OF_ASSET: &str =
            "SELECT account, asset, venue FROM accounts WHERE asset = $1 AND opened <= $2";
        let mut holdings = self.answer(|books| {
            books.check_keeps(venue)?;
            books.read_holdings(OF_ASSET, asset.0, cut)
        })?;
        holdings.retain(|it| it.balance > 0 && venue.is_none_or(|venue| venue == it.venue));
        Ok(holdings)
    }

    /// Fails unless they have every account of `venue`, or with none, of the chain.
    fn check_keeps(&mut self, venue: Option<VenueId>) -> Result<(), Error> {
        match (self.summary.venue, venue) {
            (Some(only), _) if Some(only) != venue => Err(Error::OtherVenue(only)),
            (None, Some(venue)) if !self.knows(venue)? => Err(Error::UnknownVenue(venue)),
            _ => Ok(()),
        }
    }

    /// The accounts that `sql` finds for `key` and a height.
    fn read_holdings(
        &mut self,
        sql: &'static str,
        key: u16,
        cut: Cut,
    ) -> Result<Vec<Holding>, Error> {
        // The cut may be from before a refresh that found the books shorter.
        self.summary.cut(&mut *self.database, Moment::HeightIn(cut.height, cut.epoch))?;
        let (mut holdings, mut balances) = (Vec::new(), Balances::default());
        self.database.each(sql, &row![key, cut.height.0], &mut |row| {
            let account = AccountId(row[0].unsigned() as u32);
            let [asset, venue] = [1, 2].map(|at| row[at].unsigned() as u16);
            holdings.push(Holding {
                account,
                venue: VenueId(venue),
                asset: AssetId(asset),
                balance: 0,
            });
            balances.keep(account, 0);
            Ok(())
        })?;
        holdings.iter().try_for_each(|holding| self.require_asset(holding.asset))?;
        holdings.sort_unstable_by_key(|holding| holding.account);
        balances.load(&mut *self.database, cut)?;
        for (holding, (_, balance)) in holdings.iter_mut().zip(balances.iter()) {
            holding.balance = balance;
        }
        Ok(holdings)
    }
}

/// Where the books end, with their assets and next position there.
fn read_end(database: &mut dyn Database) -> Result<(Summary, Vec<Asset>, Position), Error> {
    database.begin_snapshot()?;
    let end = Summary::read(database).and_then(|summary| {
        summary.check_unforked()?;
        if summary.version == schema::OLDEST_VERSION {
            // They note no last rows, so this takes the indexer's own checks, until it upgrades them.
            wholeness::check_empty_tables(database)?;
            summary.count_open_period(database)?;
        }
        let assets = read_assets(database, &summary, summary.height)?;
        let position = summary.after(database, summary.height)?.position;
        Ok((summary, assets, position))
    });
    let ended = database.end_snapshot();
    end.and_then(|end| ended.map(|()| end))
}

/// Every asset, with the kind that it had at `height`.
pub(crate) fn read_assets(
    database: &mut dyn Database,
    summary: &Summary,
    height: Height,
) -> Result<Vec<Asset>, Error> {
    const KINDS: &str = "SELECT asset, kind FROM asset_kinds WHERE height <= $1 ORDER BY height";
    let rows = database.all("SELECT name, decimals, asset FROM assets ORDER BY asset", &[])?;
    if rows.last().is_some_and(|last| last[2].unsigned() >= rows.len() as u64) {
        let gap = || Error::Damaged("the table `assets` has a gap".into());
        return Err(summary.venue.map_or_else(gap, |_| Error::LacksAssets));
    }
    let asset = |row: &Vec<Value>| Asset {
        decimals: row[1].unsigned() as u8,
        ..crate::asset_names::read(row[0].text()).as_str().into()
    };
    let mut assets = Vec::from_iter(rows.iter().map(asset));
    if summary.has_trades {
        for row in database.all(KINDS, &row![height.0])? {
            let asset = assets.get_mut(row[0].unsigned() as usize);
            let asset = asset.ok_or_else(|| Error::Damaged("a kind is of no asset".into()))?;
            let is_named =
                |kind: &AssetKind| row[1].present().map(Value::text) == Some(kind.name());
            asset.kind = [AssetKind::Currency, AssetKind::Security].into_iter().find(is_named);
        }
    }
    Ok(assets)
}
