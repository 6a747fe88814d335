//! Turning heights into rows, which wait in memory until they are committed together.

use std::collections::{BTreeMap, HashSet};
use std::iter::Peekable;
use std::thread;

use tidewater_client::{Cause, for_each_movement_by_trade};
use tidewater_types::{
    AccountId, AssetId, AssetKind, BatchResult, CycleLine, Height, Instruction, Line, Order,
    Outcome, Position, Seen, Timestamp, Transaction, TransactionRef, VenueId, View, committed,
};

use crate::balances::Balances;
use crate::database::{CHUNK_ROWS, Database, Value, row};
use crate::failures::{Failures, NONE};
use crate::{Error, asset_names};

/// Rows that have not been written. They are all of one period.
#[derive(Default)]
pub(crate) struct Rows {
    assets: Vec<(AssetId, String, u8)>,
    asset_kinds: BTreeMap<(AssetId, Height), Option<AssetKind>>,
    pub accounts: Vec<[Value; 4]>,
    asset_runs: Vec<[Value; 2]>,
    pub heights: Vec<[Value; 4]>,
    pub transactions: Vec<[Value; 11]>,
    pub trades: Vec<[Value; 5]>,
    pub entries: Vec<Entry>,
    pub failures: Failures,
    withheld_accounts: Vec<(u64, i64, u32)>,
    unnumbered_nets: Vec<[Value; 3]>,
    /// How many of them have their balances.
    struck: usize,
}

pub(crate) struct Entry {
    pub account: AccountId,
    pub position: u64,
    pub line: u32,
    pub trade: Option<u32>,
    pub amount: i64,
    pub balance: u64,
    pub cause: Cause,
}

/// What all the rows of one height share.
#[derive(Clone, Copy)]
struct Stamp {
    period: u64,
    height: Height,
    timestamp: Timestamp,
}

/// The `body` of a transaction that a private chain shows only as lines. Its `nonce` means nothing.
pub(crate) const WITHHELD: &str = "null";

impl Rows {
    pub fn len(&self) -> usize {
        self.heights.len() + self.transactions.len() + self.trades.len() + self.entries.len()
    }

    /// Adds a height's rows for the accounts of `venue`, or of all, and moves their balances. With
    /// `by_keeper`, each venue's movements are numbered as its view has them.
    pub fn add(
        &mut self,
        record: &Seen,
        timestamp: Timestamp,
        period: u64,
        (venue, by_keeper): (Option<VenueId>, bool),
        balances: &mut Balances,
    ) {
        let height = record.height();
        self.heights.push(row![height.0, period, timestamp.0, record.header().next_position().0]);
        let view = match record {
            Seen::Whole(_) => None,
            Seen::Part(view) => Some(view),
        };
        for (decree, outcome) in record.decrees() {
            for (asset, account, new) in decree.listings(&outcome) {
                self.assets.push((asset, new.name.clone(), new.decimals));
                self.asset_kinds.insert((asset, height), new.kind);
                self.open((account, new.venue, asset), height, venue, balances);
            }
            for order in &decree.orders {
                if let Order::Asset { asset, kind, .. } = *order {
                    self.asset_kinds.insert((asset, height), kind);
                }
            }
        }
        let mut earlier = None;
        let mut lines = view.into_iter().flat_map(View::lines).peekable();
        let stamp = Stamp { period, height, timestamp };
        let counts = CycleLine::trades_before(record.results());
        for ((batch, result), count) in committed(record.batches(), record.results()).zip(counts) {
            let BatchResult { venue: signer, first_nonce, first_position, .. } = *result;
            self.add_foreign(&mut lines, first_position, stamp, balances);
            let end = first_position + result.outcomes.len() as u64;
            while lines.next_if(|line| line.position < end).is_some() {}
            let is_ours = venue.is_none_or(|venue| venue == signer);
            // In a view, another venue's batch may have come between the two.
            let before = earlier.replace((batch, end)).filter(|before| before.1 == first_position);
            let is_joined =
                before.is_some_and(|(before, _)| batch.joins(before, record.header().rules()));
            let cosigners: Vec<_> = batch.signers().iter().filter(|&one| one != signer).collect();
            let is_cosigned = venue.is_some_and(|venue| cosigners.contains(&venue));
            let cosigners = (!cosigners.is_empty()).then(|| json(&cosigners));
            for (index, (instruction, outcome)) in
                (0..).zip(batch.instructions().zip(result.outcomes.iter()))
            {
                if !is_joined {
                    self.strike_balances(balances);
                }
                let Instruction { transaction, reference } = instruction;
                let position = (first_position + index).0;
                if let (&Transaction::Open { asset }, &Outcome::Opened(id)) =
                    (&transaction, &outcome)
                {
                    self.open((id, signer, asset), height, venue, balances);
                }
                let moved = self.add_entries(position, &transaction, &outcome, by_keeper, balances);
                let is_signer = is_ours || is_cosigned;
                if is_signer || moved || names_any(transaction.as_ref(), balances) {
                    let is_kept = |trade: TransactionRef| is_signer || names_any(trade, balances);
                    self.add_trades(position, period, &transaction, &outcome, is_kept);
                    match outcome {
                        Outcome::Failed(_) => {
                            self.failures.add(position, None, transaction.as_ref())
                        }
                        Outcome::Netted(_) if count.is_none() && batch.part().is_some() => {
                            self.unnumbered_nets.push(row![position, NONE, NONE]);
                        }
                        _ => {}
                    }
                    self.transactions.push(row![
                        position,
                        period,
                        height.0,
                        timestamp.0,
                        signer.0,
                        (first_nonce + index).0,
                        cosigners.clone(),
                        reference.map(|reference| reference.to_string()),
                        outcome.code(),
                        json(&transaction),
                        (outcome != Outcome::Ok).then(|| json(&outcome)),
                    ]);
                }
            }
        }
        self.add_foreign(&mut lines, record.header().next_position(), stamp, balances);
        self.strike_balances(balances);
    }

    fn open(
        &mut self,
        (account, keeper, asset): (AccountId, VenueId, AssetId),
        height: Height,
        venue: Option<VenueId>,
        balances: &mut Balances,
    ) {
        if venue.is_none_or(|venue| venue == keeper) {
            balances.keep_for(account, venue.is_none().then_some(keeper));
            self.accounts.push(row![account.0, keeper.0, asset.0, height.0]);
        } else {
            self.asset_runs.push(row![account.0, asset.0]);
        }
    }

    /// Adds the transactions before `end` that the venue did not sign, and so sees only as lines.
    fn add_foreign(
        &mut self,
        lines: &mut Peekable<impl Iterator<Item = Line>>,
        end: Position,
        Stamp { period, height, timestamp }: Stamp,
        balances: &mut Balances,
    ) {
        const NULL: Option<String> = None;
        let (text, ok) =
            (|line: &Line| line.reference.as_ref().map(ToString::to_string), Outcome::Ok.code());
        while let Some(first) = lines.peek().filter(|line| line.position < end) {
            if !first.joined {
                self.strike_balances(balances);
            }
            let (position, signer) = (first.position.0, first.signer.0);
            let (start, mut reference, mut last_trade) = (self.entries.len(), None, None);
            while let Some(next) = lines.next_if(|line| line.position.0 == position) {
                let Line { account, trade, delta: amount, cause, .. } = next;
                match trade {
                    None => reference = text(&next),
                    Some(trade) if last_trade.replace(trade) != Some(trade) => {
                        reference =
                            next.net_reference.as_ref().map(ToString::to_string).or(reference);
                        self.trades.push(row![position, trade, period, text(&next), ok]);
                    }
                    Some(_) => {}
                }
                self.withheld_accounts.push((position, trade.map_or(NONE, i64::from), account.0));
                let line = (self.entries.len() - start) as u32;
                self.entries.push(Entry {
                    account,
                    position,
                    line,
                    trade,
                    amount,
                    balance: 0,
                    cause,
                });
            }
            self.transactions.push(row![
                position,
                period,
                height.0,
                timestamp.0,
                signer,
                0u64,
                NULL,
                reference,
                ok,
                WITHHELD,
                NULL
            ]);
        }
    }

    /// If the transaction is a `net`, adds those of its trades that are kept or that moved an entry.
    fn add_trades(
        &mut self,
        position: u64,
        period: u64,
        transaction: &Transaction,
        outcome: &Outcome,
        is_kept: impl Fn(TransactionRef) -> bool,
    ) {
        let (Transaction::Net(net), Outcome::Netted(netted)) = (transaction, outcome) else {
            return;
        };
        // A trade can draw on a kept funder without naming it.
        let entries = self.entries.iter().rev().take_while(|entry| entry.position == position);
        let moved: HashSet<_> = entries.filter_map(|entry| entry.trade).collect();
        for (index, (trade, outcome)) in (0u32..).zip(net.trades().zip(netted.trades.iter())) {
            if is_kept(Transaction::Settle(trade.postings)) || moved.contains(&index) {
                let reference = trade.reference.map(String::from);
                self.trades.push(row![position, index, period, reference, outcome.code()]);
                if matches!(outcome, Outcome::Failed(_)) {
                    self.failures.add(position, Some(index), Transaction::Settle(trade.postings));
                }
            }
        }
    }

    /// Says whether the transaction moved any account that is kept.
    fn add_entries(
        &mut self,
        position: u64,
        transaction: &Transaction,
        outcome: &Outcome,
        by_keeper: bool,
        balances: &Balances,
    ) -> bool {
        let (first, mut lines, mut counts) = (self.entries.len(), 0.., BTreeMap::new());
        for_each_movement_by_trade(transaction, outcome, |trade, account, delta, cause| {
            let mut line = lines.next().expect("the range has no end");
            if balances.get(account).is_some() {
                if by_keeper {
                    let count = counts.entry(balances.keeper(account)).or_insert(0);
                    line = std::mem::replace(count, *count + 1);
                }
                let amount = delta.try_into().expect("no more than a posting or a balance moves");
                let trade = trade.map(|index| index as u32);
                self.entries.push(Entry {
                    account,
                    position,
                    line,
                    trade,
                    amount,
                    balance: 0,
                    cause,
                });
            }
        });
        self.entries.len() > first
    }

    /// Applies the entries of one transaction, or of joined nets. A posting can overdraw an account
    /// until a later one or a draw, so a balance is taken only after all.
    fn strike_balances(&mut self, balances: &mut Balances) {
        let entries = &mut self.entries[self.struck..];
        entries.iter().for_each(|entry| balances.add(entry.account, entry.amount));
        for entry in &mut *entries {
            entry.balance = balances.get(entry.account).expect("it is kept");
        }
        self.struck = self.entries.len();
    }

    /// Writes them within the caller's transaction.
    pub fn write(mut self, database: &mut dyn Database, period: u64) -> Result<(), Error> {
        // An admitted venue's books may have these from a proof already.
        let mut assets = Vec::new();
        for (asset, name, decimals) in &self.assets {
            database.all("DELETE FROM assets WHERE asset = $1", &row![asset.0])?;
            assets.push(row![asset.0, asset_names::stored(database, name)?, *decimals]);
        }
        for (asset, height) in self.asset_kinds.keys() {
            let sql = "DELETE FROM asset_kinds WHERE asset = $1 AND height = $2";
            database.all(sql, &row![asset.0, height.0])?;
        }
        database.insert("assets", &assets)?;
        let kinds = self.asset_kinds.iter();
        let kinds =
            kinds.map(|((asset, height), kind)| row![asset.0, height.0, kind.map(AssetKind::name)]);
        database.insert("asset_kinds", &Vec::from_iter(kinds))?;
        database.insert("accounts", &self.accounts)?;
        database.insert("asset_runs", &self.asset_runs)?;
        database.insert("heights", &self.heights)?;
        thread::scope(|scope| {
            // In the order of their key, so that the database passes over the period's pages once.
            scope.spawn(|| {
                self.entries.sort_unstable_by_key(|it| (it.account, it.position, it.line))
            });
            database.insert("transactions", &self.transactions)?;
            database.insert("trades", &self.trades)
        })?;
        self.failures.write(database, period)?;
        database.insert("withheld_accounts", &self.unnumbered_nets)?;
        self.withheld_accounts.sort_unstable();
        self.withheld_accounts.dedup();
        let withheld =
            self.withheld_accounts.iter().map(|&(at, trade, account)| row![at, trade, account]);
        database.insert("withheld_accounts", &Vec::from_iter(withheld))?;
        let row = |&Entry { account, position, line, trade, amount, balance, cause }: &Entry| {
            row![period, account.0, position, line, amount, balance, cause.name(), trade]
        };
        let mut chunks = self.entries.chunks(CHUNK_ROWS);
        chunks.try_for_each(|chunk| {
            database.insert("entries", &Vec::from_iter(chunk.iter().map(row)))
        })
    }
}

/// So that a venue also sees the failures of what others meant to do with its accounts.
fn names_any(transaction: TransactionRef, balances: &Balances) -> bool {
    let mut named = false;
    transaction.for_each_account(|account| named |= balances.get(account).is_some());
    named
}

fn json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("it holds only text, numbers and lists")
}
