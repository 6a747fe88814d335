//! Entering heights in the books.
//!
//! The rows follow from the log and the settings alone. Where commits fall, and so where crashes
//! do, makes no difference to them.

use std::ops::Range;
use std::sync::Arc;
use std::{io, mem};

use tidewater_types::state::Profile;
use tidewater_types::{
    AccountId, Asset, CertifiedHeader, Chain, Digest, Epoch, Header, Height, HeightRecord, Seen,
    Timestamp, VenueId,
};

use crate::balances::{Balances, last_brought_forward};
use crate::database::{Access, CHUNK_ROWS, Database, Value, row};
use crate::notes::Notes;
use crate::rows::Rows;
use crate::summary::Summary;
use crate::upgrade::upgrade;
use crate::{
    Books, Error, Leap, Location, Moment, Time, earlier_assets, hand_overs, schema, wholeness,
};

/// Balances are brought forward once there have been this many rows for each account. That bounds
/// both what they add to the books, and the entries that must be read to find a balance.
const ROWS_FOR_EACH_BROUGHT_FORWARD: u64 = 8;
/// Rows are committed unasked once there are this many, which take about 100 MB. A whole
/// period in one commit is quickest, since its entries are then added in the order of their key.
const MOST_PENDING_ROWS: usize = Settings::PERIOD_ROWS as usize;

/// What is fixed when books are started.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Whose accounts to keep, if not everyone's.
    pub venue: Option<VenueId>,
    /// How many rows make a period. It is ignored for books that exist.
    pub period_rows: u64,
}

impl Settings {
    /// A period of this many rows takes about 40 MB, and so stays in a database's cache.
    pub const PERIOD_ROWS: u64 = 1 << 20;
}

/// The one writer of some books. After an error it must be dropped, and the books opened again.
pub struct Bookkeeper {
    database: Box<dyn Database>,
    /// In the latest epoch that the books have been taken into.
    chain: Chain,
    /// As it will be after the next commit.
    summary: Summary,
    committed: Height,
    timestamp: Timestamp,
    balances: Balances,
    pending: Rows,
    /// The digests of the headers since the last commit.
    pending_headers: Vec<Digest>,
}

impl Bookkeeper {
    /// Takes up books where they were left. If there are none, it starts them with the `opening`
    /// accounts, which it does not otherwise ask for.
    ///
    /// `chain` follows the hand-overs that the books have, and the books cross those that it has.
    pub fn open<Accounts: Iterator<Item = io::Result<(Profile, u64)>>>(
        location: &Location,
        chain: &Chain,
        settings: Settings,
        opening: impl FnOnce() -> io::Result<Accounts>,
    ) -> Result<Self, Error> {
        Self::open_numbered(location, chain, settings, || opening().map(numbered))
    }

    /// The same with each account's number, so that one venue's books need only its own.
    pub fn open_numbered<Accounts: Iterator<Item = io::Result<Numbered>>>(
        location: &Location,
        chain: &Chain,
        settings: Settings,
        opening: impl FnOnce() -> io::Result<Accounts>,
    ) -> Result<Self, Error> {
        let mut database = schema::connect(location, Access::Write)?;
        database.begin()?;
        if !database.has_table("books")? {
            start(&mut *database, chain, settings, opening().map_err(Error::Opening)?)?;
        }
        let found = Summary::read(&mut *database)?;
        found.check(chain, settings.venue)?;
        found.count_open_period(&mut *database)?;
        if found.version < schema::VERSION {
            upgrade(&mut *database, found.version, chain)?;
        }
        database.run("COMMIT")?;
        let chain = hand_overs::cross_all(&mut *database, chain)?;

        // Like every read of the writer's, this must not go to a replica.
        database.begin()?;
        let mut summary = Summary::read(&mut *database)?;
        let private_from = settings.venue.and(first_private_height(&chain));
        if mem::replace(&mut summary.notes.private_from, private_from) != private_from {
            summary.notes.write(&mut *database)?;
        }
        let mut balances = Balances::default();
        database.each("SELECT account, venue FROM accounts", &[], &mut |row| {
            let keeper = settings.venue.is_none().then(|| VenueId(row[1].unsigned() as u16));
            balances.keep_for(AccountId(row[0].unsigned() as u32), keeper);
            Ok(())
        })?;
        let end = summary.after(&mut *database, summary.height)?;
        balances.load(&mut *database, end)?;
        database.run("COMMIT")?;
        Ok(Self {
            database,
            chain,
            pending_headers: Vec::new(),
            committed: summary.height,
            timestamp: end.time.0,
            summary,
            balances,
            pending: Rows::default(),
        })
    }

    /// Has any books of `chain` answer no more until they [are continued](Self::note_continued),
    /// since they may be on the lost side of a fork.
    pub fn note_fork(location: &Location, chain: &Chain) -> Result<(), Error> {
        match Books::open(location).and_then(|books| books.check_chain(chain)) {
            Ok(()) => {}
            Err(failed @ Error::Database(_)) => return Err(failed),
            Err(_) => return Ok(()),
        }
        let mut database = schema::connect(location, Access::Write)?;
        database.begin()?;
        if let version @ ..schema::VERSION = Summary::read(&mut *database)?.version {
            upgrade(&mut *database, version, chain)?;
        }
        let mut notes = Notes::read(&mut *database)?;
        notes.has_met_fork = true;
        notes.write(&mut *database)?;
        database.run("COMMIT")
    }

    /// Whether they need the chain's assets from a proof, since a private chain admitted their venue.
    pub fn lacks_earlier_assets(&mut self) -> Result<bool, Error> {
        let Some(height) = self.last_unseen_height() else { return Ok(false) };
        self.database.begin()?;
        let are_entered = earlier_assets::are_entered(&mut *self.database, height)?;
        self.database.run("COMMIT").map(|()| !are_entered)
    }

    /// Takes those, as they were at the height `proved_at`, which is after the admission.
    pub fn enter_earlier_assets(
        &mut self,
        assets: &[Asset],
        proved_at: Height,
    ) -> Result<(), Error> {
        let Some(height) = self.last_unseen_height() else { return Ok(()) };
        self.database.begin()?;
        earlier_assets::enter(&mut *self.database, assets, height)?;
        self.summary.notes.assets_proved = Some(height + 1..=proved_at);
        self.summary.notes.write(&mut *self.database)?;
        self.database.run("COMMIT")
    }

    fn last_unseen_height(&self) -> Option<Height> {
        earlier_assets::last_unseen_height(&self.chain, self.summary.venue?)
    }

    /// Notes that the next height comes from the validators, and so is of the side that goes on.
    pub fn note_continued(&mut self) {
        self.summary.notes.has_met_fork = false;
    }

    /// Fails if they have not been continued since a [fork was noted](Self::note_fork).
    pub fn check_unforked(&self) -> Result<(), Error> {
        self.summary.check_unforked()
    }

    /// The last height that has been entered.
    pub fn height(&self) -> Height {
        self.summary.height
    }

    /// The last height's booking time.
    pub fn booked(&self) -> Timestamp {
        self.timestamp
    }

    /// The header of the last height that was entered with its certificate. It is not verified again.
    pub fn last_certified(&self) -> Option<&Arc<CertifiedHeader>> {
        self.summary.notes.certified.as_ref()
    }

    /// Whether the heights that have been entered are all that come before `moment`.
    pub fn has_passed(&self, moment: Moment) -> bool {
        moment
            .on(&self.chain)
            .is_some_and(|it| it.is_passed_by(self.summary.height, self.timestamp))
    }

    /// Enters the next height, which has been verified. Nobody sees it before the next commit.
    ///
    /// It is booked at its own time. One who follows a real chain looks out for a [`Leap`],
    /// and calls [`Bookkeeper::enter_at`].
    pub fn enter(&mut self, record: &HeightRecord) -> Result<(), Error> {
        self.enter_at(&Seen::Whole(record.clone()), record.header().timestamp)
    }

    /// The same with this booking time, or with the last height's if that is later.
    /// One venue's books also take that venue's views.
    pub fn enter_at(&mut self, record: &Seen, time: Timestamp) -> Result<(), Error> {
        if record.venue().is_some() {
            self.summary.check(&self.chain, record.venue())?;
        }
        self.check_follows(record)?;
        self.check_leaps(record.header())?;
        self.summary.notes.by_the_clock.extend(Leap::between(self.timestamp, time));
        self.pending_headers.push(record.header().digest());
        let summary = &mut self.summary;
        self.timestamp = self.timestamp.max(time);
        summary.notes.certified = Some(record.certified().clone());
        let before = self.pending.len();
        let epoch = self.chain.in_epoch(record.header().epoch()).expect("it is not a later one");
        let by_keeper = epoch.charter().is_private() && epoch.rules().counts_lines_by_keeper();
        self.pending.add(
            record,
            self.timestamp,
            summary.period,
            (summary.venue, by_keeper),
            &mut self.balances,
        );
        summary.filled_rows += (self.pending.len() - before) as u64;
        (summary.height, summary.header) = (record.height(), record.header().digest().to_string());
        if summary.filled_rows >= summary.period_rows || self.pending.len() >= MOST_PENDING_ROWS {
            self.commit()?;
        }
        Ok(())
    }

    /// Notes that the next height leaps over these times, though a setback may yet undo that.
    pub fn leap_unconfirmed(&mut self, times: Range<Timestamp>) {
        self.summary.notes.unconfirmed.push(times);
    }

    /// Closes the books if `header` is set back into a leap that was
    /// [unconfirmed](Self::leap_unconfirmed), or that this machine's clock no longer confirms.
    fn check_leaps(&mut self, header: &Header) -> Result<(), Error> {
        let Notes { unconfirmed, by_the_clock, .. } = &mut self.summary.notes;
        unconfirmed.retain(|times| !Leap::is_outlasted(times, header));
        by_the_clock.retain(|times| !Leap::is_outlasted(times, header));
        let disowned =
            by_the_clock.iter().filter(|it| Leap::between(Time::now().0, it.end).is_some());
        if !unconfirmed.iter().chain(disowned).any(|times| times.contains(&header.timestamp)) {
            return Ok(());
        }
        self.summary.notes.misdated = Some(header.height);
        self.database.begin()?;
        self.summary.notes.write(&mut *self.database)?;
        self.database.run("COMMIT")?;
        Err(Error::Misdated(header.height))
    }

    /// Closes the books, whose last header has been shown not to lead to the end of its `epoch`.
    pub fn give_up(mut self, epoch: Epoch) -> Error {
        hand_overs::refuse(&mut *self.database, &self.chain, epoch)
    }

    fn check_follows(&mut self, record: &Seen) -> Result<(), Error> {
        let header = record.header();
        if header.epoch() > self.chain.epoch() {
            return Err(Error::NewEpoch(header.height));
        }
        if header.previous.to_string() == self.summary.header {
            return Ok(());
        }
        // The books are on the side of a fork that a hand-over gave up, if this epoch has ended so.
        match self.chain.ending_of(header.epoch()) {
            Some(end) if end.plan.gives_up => {
                Err(hand_overs::refuse(&mut *self.database, &self.chain, header.epoch()))
            }
            _ => Err(Error::Forked(header.height)),
        }
    }

    /// Makes every height that has been entered durable and visible, all at once.
    pub fn commit(&mut self) -> Result<(), Error> {
        const ADVANCE: &str = "UPDATE books SET height = $1, header = $2, period = $3,
            filled_rows = $4 WHERE height = $5 RETURNING height";
        if self.committed == self.summary.height {
            return Ok(());
        }
        self.database.begin()?;
        wholeness::check_last_rows(&mut *self.database, schema::VERSION)?;
        mem::take(&mut self.pending).write(&mut *self.database, self.summary.period)?;
        if self.summary.filled_rows >= self.summary.period_rows {
            self.begin_period()?;
        }
        let Summary { height, ref header, period, filled_rows, .. } = self.summary;
        let advance = row![height.0, header.clone(), period, filled_rows, self.committed.0];
        // Fails if the books were put back from a backup, or a replica took over, under our feet.
        self.database.one(ADVANCE, &advance)?.ok_or(Error::Locked)?;
        self.summary.notes.write(&mut *self.database)?;
        wholeness::note_last_rows(&mut *self.database)?;
        let digests = mem::take(&mut self.pending_headers);
        hand_overs::note_headers(&mut *self.database, height, &digests)?;
        self.database.run("COMMIT")?;
        self.committed = height;
        if let Some(first) = self.summary.notes.private_from.filter(|_| !self.summary.has_views) {
            // Without this table, the last release's readers give others' accounts a wrong asset.
            // An indexer that may not create one must go on all the same.
            let first = format!("SELECT CAST({first} AS BIGINT) AS height");
            _ = self.database.run(&format!("CREATE TABLE first_view AS {first}"));
            self.summary.has_views = true;
        }
        Ok(())
    }

    fn begin_period(&mut self) -> Result<(), Error> {
        let Self { database, summary, balances, .. } = self;
        (summary.period, summary.filled_rows) = (summary.period + 1, 0);
        database.insert("periods", &[row![summary.period, (summary.height + 1).0]])?;
        let periods = summary.period - last_brought_forward(&mut **database, summary.period)?;
        if periods * summary.period_rows >= ROWS_FOR_EACH_BROUGHT_FORWARD * balances.count() {
            let held = balances.iter().filter(|&(_, balance)| balance > 0);
            let mut rows = held.map(|(account, balance)| row![summary.period, account.0, balance]);
            while let chunk = rows.by_ref().take(CHUNK_ROWS).collect::<Vec<_>>()
                && !chunk.is_empty()
            {
                database.insert("brought_forward", &chunk)?;
            }
        }
        Ok(())
    }
}

/// The first height of a private epoch, up to the one that `chain` is in.
fn first_private_height(chain: &Chain) -> Option<Height> {
    let epochs = (0..=chain.epoch().0).filter_map(|epoch| chain.in_epoch(Epoch(epoch)));
    epochs.filter(|it| it.charter().is_private()).map(|it| it.base_height() + 1).min()
}

/// An opening account's number, profile and balance.
type Numbered = (AccountId, (Profile, u64));

/// Numbers all of a chain's opening accounts, from 0.
pub fn numbered(
    accounts: impl Iterator<Item = io::Result<(Profile, u64)>>,
) -> impl Iterator<Item = io::Result<Numbered>> {
    accounts.zip(0..=u32::MAX).map(|(account, number)| Ok((AccountId(number), account?)))
}

/// Makes the tables of the oldest version and enters the genesis, within the caller's transaction.
fn start(
    database: &mut dyn Database,
    chain: &Chain,
    Settings { venue, period_rows }: Settings,
    opening: impl Iterator<Item = io::Result<Numbered>>,
) -> Result<(), Error> {
    const ZERO: Value = Value::Integer(0);
    database.require_unicode()?;
    database.create_tables(include_str!("schema.sql"))?;
    database.create_tables(include_str!("trades.sql"))?;
    let (id, keeper) = (chain.id().to_string(), venue.map(|venue| venue.0));
    let venues = chain.genesis().venues.len() as u64;
    let books =
        row![schema::OLDEST_VERSION, id.clone(), keeper, period_rows, ZERO, id, ZERO, ZERO, venues];
    database.insert("books", &[books])?;
    database.insert("periods", &[[ZERO; 2]])?;
    database.insert("heights", &[[ZERO; 4]])?;
    let assets = (0u32..).zip(&chain.genesis().assets);
    let assets = assets.map(|(number, asset)| row![number, asset.name.clone(), asset.decimals]);
    database.insert("assets", &assets.collect::<Vec<_>>())?;
    let kinds = (0u32..).zip(&chain.genesis().assets);
    let kinds = kinds.filter_map(|(number, asset)| Some(row![number, ZERO, asset.kind?.name()]));
    database.insert("asset_kinds", &Vec::from_iter(kinds))?;

    let (mut opening, mut run_asset) = (opening.peekable(), None);
    while opening.peek().is_some() {
        let (mut accounts, mut balances, mut runs) = (Vec::new(), Vec::new(), Vec::new());
        for account in opening.by_ref().take(CHUNK_ROWS) {
            let (AccountId(number), (profile, balance)) = account.map_err(Error::Opening)?;
            if venue.is_none_or(|venue| venue == profile.venue) && profile.meter_of().is_none() {
                accounts.push(row![number, profile.venue.0, profile.asset.0, ZERO]);
                balances.extend((balance > 0).then(|| row![ZERO, number, balance]));
            } else if venue.is_some() && run_asset.replace(profile.asset) != Some(profile.asset) {
                runs.push(row![number, profile.asset.0]);
            }
        }
        database.insert("accounts", &accounts)?;
        database.insert("asset_runs", &runs)?;
        database.insert("brought_forward", &balances)?;
    }
    Ok(())
}
