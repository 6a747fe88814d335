//! Holding one venue's past in the books against the verified log.
//!
//! Each height is made into rows again, as the indexer does, and those are compared with the books
//! some at a time. Books from a venue's views lack some of what whole heights give, and before
//! protocol 13 number lines otherwise, so only what both have is compared.
//!
//! Invariant: the first balances are the books' own, and each later one follows from the log. So if
//! no row differs, and a proof shows the last balances, then every balance is true.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_types::{
    AccountId, Chain, Header, Height, Outcome, Position, Seen, Transaction, VenueId,
};

use crate::balances::{Balances, last_brought_forward};
use crate::database::{Database, Value, row};
use crate::failures::NONE;
use crate::rebooking::Rebooking;
use crate::rows::{Rows, WITHHELD};
use crate::{Books, Cut, Error, Moment};

/// They take about 130 MB to compare. Each time, that passes over all of their period's entries.
const MOST_PENDING_ROWS: usize = 1 << 17;

/// A row that the books lack, or have otherwise than the log, or that the log does not give.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FalseRow {
    /// Its table.
    pub table: &'static str,
    /// What finds it there, by the names of those columns.
    #[serde(flatten)]
    pub key: BTreeMap<&'static str, i64>,
}

/// The first of them, and how many there are.
#[derive(Default)]
pub struct FalseRows {
    /// No more than [`Self::MOST_LISTED`].
    pub listed: Vec<FalseRow>,
    /// All.
    pub count: usize,
    /// The leaps whose booking time cannot be judged, since a hand-over may have dropped its setback.
    pub unjudged_leaps: Vec<Height>,
}

/// A table's rows by their key. An entry's key leaves out its line, so it may have several.
type Keyed<const N: usize> = BTreeMap<[i64; N], Vec<Vec<Value>>>;

impl FalseRows {
    /// One false amount can make every later balance of its account differ.
    pub const MOST_LISTED: usize = 100;

    fn add<const N: usize>(&mut self, table: &'static str, names: [&'static str; N], at: [i64; N]) {
        self.count += 1;
        if self.listed.len() < Self::MOST_LISTED {
            self.listed.push(FalseRow { table, key: names.into_iter().zip(at).collect() });
        }
    }

    /// Compares rows that begin with the columns `names`.
    fn compare<const N: usize>(
        &mut self,
        (table, names): (&'static str, [&'static str; N]),
        due: impl IntoIterator<Item = impl Into<Vec<Value>>>,
        found: impl IntoIterator<Item = Vec<Value>>,
    ) {
        let (due, found) = (keyed(due.into_iter().map(Into::into)), keyed(found));
        let keys = BTreeSet::from_iter(due.keys().chain(found.keys()));
        for key in keys.into_iter().filter(|&key| due.get(key) != found.get(key)) {
            self.add(table, names, *key);
        }
    }
}

fn keyed<const N: usize>(rows: impl IntoIterator<Item = Vec<Value>>) -> Keyed<N> {
    let mut keyed = Keyed::new();
    for row in rows {
        keyed.entry(std::array::from_fn(|at| row[at].signed())).or_default().push(row);
    }
    keyed
}

// The columns of `transactions`.
const PERIOD: usize = 1;
const HEIGHT: usize = 2;
const TIMESTAMP: usize = 3;
const SIGNER: usize = 4;
const COSIGNERS: usize = 6;
const REFERENCE: usize = 7;
const OUTCOME: usize = 8;
const BODY: usize = 9;
const EFFECTS: usize = 10;

/// One venue's part of some books, as it is being compared.
pub struct Past<'a> {
    books: &'a mut Books,
    chain: &'a Chain,
    false_rows: &'a mut FalseRows,
    venue: VenueId,
    balances: Balances,
    /// Each period, by its first height.
    periods: BTreeMap<Height, u64>,
    /// The last height that has been compared, and the first position after it.
    compared: (Height, Position),
    /// The same of the heights that have been taken.
    taken: (Height, Position),
    pending: Rows,
    times: Rebooking,
    /// From here on all books number lines alike.
    numbered_from: Position,
}

impl Books {
    /// Begins to compare the heights after `from`. `accounts` are all that `venue` keeps on the
    /// chain, since the books may have dropped one.
    pub fn past<'a>(
        &'a mut self,
        chain: &'a Chain,
        (venue, accounts): (VenueId, &[AccountId]),
        from: Cut,
        false_rows: &'a mut FalseRows,
    ) -> Result<Past<'a>, Error> {
        let mut kept = BTreeMap::from_iter(accounts.iter().map(|&account| (account, 0)));
        kept.extend(self.holdings(venue, from)?.iter().map(|it| (it.account, it.balance)));
        let mut balances = Balances::default();
        kept.into_iter().for_each(|(account, balance)| balances.keep(account, balance));
        let sql = "SELECT first_height, period FROM periods";
        let periods = self.answer(|books| books.database.all(sql, &[]))?;
        let periods = periods.iter().map(|it| (Height(it[0].unsigned()), it[1].unsigned()));
        let start = (from.height, from.position);
        if from.height == Height(0) && (from.time, from.position, from.period) != Default::default()
        {
            false_rows.add("heights", ["height"], [0]);
        }
        let mut past = Past {
            books: self,
            chain,
            false_rows,
            venue,
            balances,
            periods: periods.collect(),
            compared: start,
            taken: start,
            pending: Rows::default(),
            times: Rebooking::after(from.time.0),
            numbered_from: from.position,
        };
        past.compare()?;
        Ok(past)
    }

    /// The cut after a height, whichever epoch the books have it in.
    pub fn after(&mut self, height: Height) -> Result<Cut, Error> {
        self.cut(Moment::HeightIn(height, self.epoch()))
    }
}

impl Past<'_> {
    /// The last height that it has taken.
    pub fn height(&self) -> Height {
        self.taken.0
    }

    /// Takes the next height, which has been verified.
    pub fn take(&mut self, record: &Seen) -> Result<(), Error> {
        assert_eq!(record.height(), self.height() + 1, "heights come in order");
        if let Some(viewer) = record.venue().filter(|&viewer| viewer != self.venue) {
            return Err(Error::Other(format!("of venue {}, not {viewer}", self.venue)));
        }
        let period = self.period_of(record.height());
        let header = record.header();
        let booked =
            self.times.next(header, || self.books.after(header.height).map(|it| it.time.0))?;
        let epoch = self.chain.in_epoch(header.epoch()).expect("the header has been verified");
        let is_numbered = epoch.rules().counts_lines_by_keeper();
        if !is_numbered {
            self.numbered_from = header.next_position();
        }
        let kept = (Some(self.venue), is_numbered && epoch.charter().is_private());
        self.pending.add(record, booked, period, kept, &mut self.balances);
        self.taken = (record.height(), record.header().next_position());
        let is_full = self.pending.len() >= MOST_PENDING_ROWS;
        if is_full || self.ends_period(self.height()) { self.compare() } else { Ok(()) }
    }

    /// The last header that it has taken, if [`Self::finish`] needs the setbacks after that.
    pub fn in_doubt_at(&self) -> Option<Header> {
        self.times.in_doubt_at()
    }

    /// Notes each leap that the books land where no setback did, of those taken and these later ones.
    pub fn finish(mut self, setbacks: &[Header]) {
        setbacks.iter().for_each(|it| self.times.hear_of(it));
        for leap in self.times.unexplained() {
            match self.chain.end_of(leap.epoch()) {
                Some(_) => self.false_rows.unjudged_leaps.push(leap.height),
                None => self.false_rows.add("heights", ["height"], [leap.height.0 as i64]),
            }
        }
    }

    fn period_of(&self, height: Height) -> u64 {
        self.periods.range(..=height).next_back().map_or(0, |(_, &period)| period)
    }

    fn ends_period(&self, height: Height) -> bool {
        self.periods.contains_key(&(height + 1))
    }

    /// Compares the heights that it has taken since it last did.
    pub fn compare(&mut self) -> Result<(), Error> {
        let (from, to) = (mem::replace(&mut self.compared, self.taken), self.taken);
        let begins_period = from.0 == Height(0) || self.ends_period(from.0);
        let next_period = self.periods.get(&(to.0 + 1)).copied();
        let span = Span {
            venue: self.venue,
            heights: row![from.0.0, to.0.0],
            positions: row![from.1.0, to.1.0],
            // A row that is filed under a wrong period would be in statements too.
            of_period: row![
                self.period_of(to.0),
                if begins_period { i64::MIN } else { from.1.0 as i64 },
                if next_period.is_some() { i64::MAX } else { to.1.0 as i64 },
            ],
            balances: &self.balances,
            numbered_from: self.numbered_from,
        };
        let (due, false_rows) = (mem::take(&mut self.pending), &mut *self.false_rows);
        self.books.answer(|books| {
            if from.0 < to.0 {
                span.compare_rows(books, due, false_rows)?;
            }
            let database = &mut *books.database;
            next_period.map_or(Ok(()), |it| span.compare_brought_forward(database, it, false_rows))
        })
    }
}

/// Some heights of one period, as the parameters of queries.
struct Span<'a> {
    venue: VenueId,
    heights: [Value; 2],
    positions: [Value; 2],
    of_period: [Value; 3],
    balances: &'a Balances,
    numbered_from: Position,
}

impl Span<'_> {
    fn compare_rows(
        &self,
        books: &mut Books,
        due: Rows,
        wrong: &mut FalseRows,
    ) -> Result<(), Error> {
        const HEIGHTS: &str = "SELECT height, period, timestamp, next_position FROM heights
            WHERE height > $1 AND height <= $2";
        const OPENED: &str = "SELECT account, venue, asset, opened FROM accounts
            WHERE opened > $1 AND opened <= $2 AND venue = $3";
        const TRANSACTIONS: &str = "SELECT position, period, height, timestamp, venue, nonce,
            cosigners, reference, outcome, body, effects FROM transactions
            WHERE position >= $1 AND position < $2";
        const TRADES: &str = "SELECT position, trade, period, reference, outcome FROM trades
            WHERE position >= $1 AND position < $2";
        const FAILED: &str = "SELECT position, trade, account FROM failed_trades
            WHERE period = $1 AND position >= $2 AND position < $3";
        let (database, summary) = (&mut *books.database, &books.summary);
        wrong.compare(("heights", ["height"]), due.heights, database.all(HEIGHTS, &self.heights)?);
        let opened = database.all(OPENED, &[&self.heights[..], &row![self.venue.0]].concat())?;
        wrong.compare(("accounts", ["account"]), due.accounts, opened);

        let ours = Told::of(due.transactions, due.trades);
        let is_due = |row: &[Value]| ours.transactions.contains_key(&row[0].signed());
        let is_ours = |row: &[Value]| is_due(row) || self.has_signed(row);
        let transactions = select(database, TRANSACTIONS, &self.positions, is_ours)?;
        let trades = match summary.has_trades {
            true => select(database, TRADES, &self.positions, is_due)?,
            false => Vec::new(),
        };
        let theirs = Told::of(transactions, trades);
        for &position in
            BTreeSet::from_iter(ours.transactions.keys().chain(theirs.transactions.keys()))
        {
            if !self.agree(ours.transactions.get(&position), theirs.transactions.get(&position)) {
                wrong.add("transactions", ["position"], [position]);
            }
        }

        let signed = ours.transactions.iter().filter(|(_, row)| self.has_signed(row));
        let signed = BTreeSet::from_iter(signed.map(|(&position, _)| position));
        let is_signed = |row: &[Value]| signed.contains(&row[0].signed());
        let [due_trades, trades] =
            [&ours, &theirs].map(|it| it.trades.values().filter(|row| is_signed(row)).cloned());
        wrong.compare(("trades", ["position", "trade"]), due_trades, trades);
        if summary.version >= 4 {
            let failed = BTreeSet::from_iter(due.failures.0).into_iter();
            let failed = failed.map(|(account, position, trade)| row![position, trade, account]);
            wrong.compare(
                ("failed_trades", ["position", "trade", "account"]),
                failed.filter(|row| is_signed(row)),
                select(database, FAILED, &self.of_period, is_signed)?,
            );
        }

        let sql = format!(
            "SELECT position, account, amount, balance, cause, {}, line FROM entries
            WHERE period = $1 AND position >= $2 AND position < $3 ORDER BY account, position, line",
            if summary.has_trades { "trade" } else { "CAST(NULL AS BIGINT)" }
        );
        let entries = select(database, &sql, &self.of_period, |row| self.keeps(&row[1]))?;
        let due_entries = due.entries.iter().map(|it| {
            row![
                it.position,
                it.account.0,
                it.amount,
                it.balance,
                it.cause.name(),
                it.trade,
                it.line
            ]
            .into()
        });
        let comparable = |mut entry: Vec<Value>| {
            entry.truncate(
                entry.len() - usize::from(entry[0].signed() < self.numbered_from.0 as i64),
            );
            entry
        };
        wrong.compare(
            ("entries", ["position", "account"]),
            due_entries.map(|entry| ours.as_stated(comparable(entry))),
            entries.into_iter().map(|entry| theirs.as_stated(comparable(entry))),
        );
        Ok(())
    }

    fn compare_brought_forward(
        &self,
        database: &mut dyn Database,
        period: u64,
        wrong: &mut FalseRows,
    ) -> Result<(), Error> {
        const BROUGHT: &str =
            "SELECT period, account, balance FROM brought_forward WHERE period = $1";
        if last_brought_forward(database, period)? == period {
            let held = self.balances.iter().filter(|&(_, balance)| balance > 0);
            wrong.compare(
                ("brought_forward", ["period", "account"]),
                held.map(|(account, balance)| row![period, account.0, balance]),
                select(database, BROUGHT, &row![period], |row| self.keeps(&row[1]))?,
            );
        }
        Ok(())
    }

    fn keeps(&self, account: &Value) -> bool {
        self.balances.get(AccountId(account.unsigned() as u32)).is_some()
    }

    fn has_signed(&self, transaction: &[Value]) -> bool {
        let cosigners = parsed::<Vec<VenueId>>(&transaction[COSIGNERS]).unwrap_or_default();
        transaction[SIGNER] == self.venue.0.into() || cosigners.contains(&self.venue)
    }

    /// Views have another venue's transaction only if it moved something, and then without its body.
    /// Its entries show whether the books lack it.
    fn agree(&self, due: Option<&Vec<Value>>, found: Option<&Vec<Value>>) -> bool {
        let (Some(due), Some(found)) = (due, found) else {
            return due.or(found).is_none_or(|it| !self.has_signed(it));
        };
        let is_withheld = [due, found].iter().any(|it| it[BODY].text() == WITHHELD);
        if is_withheld && !self.has_signed(due) && !self.has_signed(found) {
            return [PERIOD, HEIGHT, TIMESTAMP, SIGNER, OUTCOME]
                .iter()
                .all(|&at| due[at] == found[at]);
        }
        due[..BODY] == found[..BODY]
            && mean_the_same::<Transaction>(&due[BODY], &found[BODY])
            && mean_the_same::<Outcome>(&due[EFFECTS], &found[EFFECTS])
    }
}

/// The rows of `transactions` and `trades`, by their keys.
struct Told {
    transactions: BTreeMap<i64, Vec<Value>>,
    trades: BTreeMap<(i64, i64), Vec<Value>>,
}

impl Told {
    fn of(transactions: Vec<impl Into<Vec<Value>>>, trades: Vec<impl Into<Vec<Value>>>) -> Self {
        let transactions = transactions.into_iter().map(Into::into);
        let trades = trades.into_iter().map(Into::into);
        Self {
            transactions: transactions.map(|it| (it[0].signed(), it)).collect(),
            trades: trades.map(|it| ((it[0].signed(), it[1].signed()), it)).collect(),
        }
    }

    /// An entry, and then the reference that a statement gives it, unless it has no transaction.
    fn as_stated(&self, mut entry: Vec<Value>) -> Vec<Value> {
        let (position, trade) = (entry[0].signed(), entry[5].present().map_or(NONE, Value::signed));
        let own = self.trades.get(&(position, trade)).and_then(|it| it[3].present());
        entry.extend(
            self.transactions.get(&position).map(|it| own.unwrap_or(&it[REFERENCE]).clone()),
        );
        entry
    }
}

fn select(
    database: &mut dyn Database,
    sql: &str,
    parameters: &[Value],
    is_wanted: impl Fn(&[Value]) -> bool,
) -> Result<Vec<Vec<Value>>, Error> {
    let mut rows = Vec::new();
    database.each(sql, parameters, &mut |row| {
        rows.extend(is_wanted(row).then(|| row.to_vec()));
        Ok(())
    })?;
    Ok(rows)
}

/// An earlier release may have written the same value as other JSON.
fn mean_the_same<T: DeserializeOwned + PartialEq>(due: &Value, found: &Value) -> bool {
    due == found || parsed::<T>(found).is_some_and(|found| parsed(due) == Some(found))
}

fn parsed<T: DeserializeOwned>(json: &Value) -> Option<T> {
    serde_json::from_str(json.present()?.text()).ok()
}
