//! Generated chains with scarce and extreme funds, draws, sweeps, failures and dropped batches.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tempfile::TempDir;
use tidewater_books::{Books, Holding, Moment, Paging, Settings, Time};
use tidewater_types::{AccountId, Height, Outcome, Timestamp, VenueId};

use crate::common::World;
use crate::databases::{Server, assert_same_rows, sql};
use crate::history::History;
use crate::{file, open};

const HEIGHTS: u64 = 60;

/// Three heights share each time.
fn generate(world: &mut World) -> History {
    let mut history = History::new(world.genesis.clone());
    for height in 1..=HEIGHTS {
        let count = *[0, 3, 40, 300].choose(&mut world.rng).unwrap();
        history.add(Timestamp(height.div_ceil(3) * 10), world.batches(count));
    }
    history
}

/// Commits at random, and as often loses what it has not committed.
fn enter_fitfully(world: &mut World, history: &History, location: &str, settings: Settings) {
    let mut keeper = history.keeper(location, settings).unwrap();
    while let Some(record) = history.records.get(keeper.height().0 as usize) {
        keeper.enter(record).unwrap();
        match world.rng.random_range(0..8) {
            0 => keeper.commit().unwrap(),
            1 => {
                drop(keeper);
                keeper = history.keeper(location, settings).unwrap();
            }
            _ => {}
        }
    }
    keeper.commit().unwrap();
}

fn check_holdings(books: &mut Books, history: &History, venue: VenueId) {
    let by_height = (0..=HEIGHTS).map(|height| (Moment::Height(Height(height)), height));
    let by_time = [(0, 0), (10, 0), (11, 3), (20, 3), (200, 57)]
        .map(|(time, height)| (Moment::Time(Time(Timestamp(time))), height));
    for (moment, height) in by_height.chain(by_time) {
        let kept = history.accounts[height as usize].iter().filter(|(_, one)| one.venue == venue);
        let expected: Vec<_> = kept
            .map(|(id, one)| Holding {
                account: *id,
                venue: one.venue,
                asset: one.asset,
                balance: one.balance,
            })
            .collect();
        let cut = books.cut(moment).unwrap();
        assert_eq!(books.holdings(venue, cut).unwrap(), expected, "venue {venue} at {moment}");
    }
}

fn check_statements(books: &mut Books, history: &History, venue: VenueId, world: &mut World) {
    let balance = |id, height: u64| {
        let mut accounts = history.accounts[height as usize].iter();
        accounts.find(|(other, _)| *other == id).map_or(0, |(_, account)| account.balance)
    };
    let kept = history.accounts[HEIGHTS as usize].iter().filter(|(_, one)| one.venue == venue);
    for &(id, _) in kept.take(40) {
        let from = world.rng.random_range(0..=HEIGHTS);
        let to = world.rng.random_range(from..=HEIGHTS);
        let [start, end] = [from, to].map(|height| Moment::Height(Height(height)));
        let statement = books.statement(id, start, end).unwrap();
        assert_eq!((statement.opening, statement.closing), (balance(id, from), balance(id, to)));
        let mut lines = Vec::new();
        let note = |line: tidewater_books::Line<'_>| {
            lines.push((line.height.0, line.position, line.line, line.balance));
            Ok(())
        };
        books.lines(&statement, note).unwrap();
        assert!(lines.is_sorted());
        let (mut paging, mut paged) =
            (Paging { start: None, most: 1 + lines.len() / 3 }, Vec::new());
        let mut note = |line: tidewater_books::Line<'_>| {
            paged.push((line.height.0, line.position, line.line, line.balance));
            Ok(())
        };
        while let Some(next) = books.page_of_lines(&statement, paging, &mut note).unwrap() {
            paging.start = Some(next);
        }
        assert_eq!(paged, lines);
        for lines in lines.chunk_by(|one, next| one.0 == next.0) {
            let (height, .., after) = lines[lines.len() - 1];
            assert!(from < height && height <= to);
            assert_eq!(after, balance(id, height), "account {id} at height {height}");
        }
    }
}

/// Each failure that names `account`, by the ledger and by pages of the books.
fn check_failures(books: &mut Books, history: &History, account: Option<AccountId>) {
    let mut expected = Vec::new();
    for record in &history.records[9..50] {
        for (batch, result) in tidewater_types::committed(&record.batches, &record.results) {
            for (at, (asked, outcome)) in
                (0..).zip(batch.transactions().zip(result.outcomes.iter()))
            {
                let mut note = |trade, asked: tidewater_types::TransactionRef, outcome| {
                    let mut is_named = account.is_none();
                    asked.for_each_account(|it| is_named |= Some(it) == account);
                    if is_named && matches!(outcome, Outcome::Failed(_)) {
                        expected.push((result.first_position + at, trade, outcome));
                    }
                };
                match (&asked, outcome) {
                    (tidewater_types::Transaction::Net(net), Outcome::Netted(netted)) => {
                        for (at, (trade, outcome)) in
                            net.trades().zip(netted.trades.iter()).enumerate()
                        {
                            note(Some(at), trade.to_instruction().transaction.as_ref(), outcome);
                        }
                    }
                    (_, outcome) => note(None, asked.as_ref(), outcome),
                }
            }
        }
    }
    let span = [9, 50].map(|height| books.cut(Moment::Height(Height(height))).unwrap());
    let (mut paging, mut found) =
        (Paging { start: None, most: 1 + expected.len() / 7 }, Vec::new());
    loop {
        let (page, next) = books.failures(account, span, paging).unwrap();
        assert!(page.len() <= paging.most);
        found.extend(page.into_iter().map(|it| (it.position, it.trade, it.outcome)));
        let Some(next) = next else { break };
        paging.start = Some(next);
    }
    assert_eq!(found, expected, "{account:?}");
}

/// Takes the books back to version 3, and has them upgraded.
fn upgrade_again(history: &History, location: &str, settings: Settings) {
    let noted = sql(location, "SELECT last_rows FROM books").remove(0).remove(0).unwrap();
    let noted = noted.rsplitn(3, ' ').last().unwrap();
    sql(location, "DROP TABLE failed_trades");
    sql(location, "DROP TABLE withheld_accounts");
    sql(location, &format!("UPDATE books SET version = 3, last_rows = '{noted}'"));
    let paging = Paging { start: None, most: 1 };
    assert_eq!(
        open(location).failures(None, Default::default(), paging).unwrap_err().code(),
        "other_books"
    );
    history.keeper(location, settings).unwrap();
}

#[test]
fn the_books_agree_with_the_ledger_wherever_they_were_interrupted() {
    interrupt_and_compare(None);
}

#[test]
#[ignore = "needs a PostgreSQL server installed; see CONTRIBUTING.md"]
fn the_books_in_postgresql_agree_with_the_ledger_wherever_they_were_interrupted() {
    interrupt_and_compare(Some(&Server::start()));
}

/// In SQLite, and in `server` too if there is one.
fn interrupt_and_compare(server: Option<&Server>) {
    let folder = TempDir::new().unwrap();
    let mut brought_forward = 0;
    for seed in 0..16u64 {
        let new_world = if seed < 12 { World::new } else { World::with_nets };
        let mut world = new_world(seed, [0, 0, 30][seed as usize % 3]);
        let history = generate(&mut world);
        let venue = (seed % 2 == 1).then_some(VenueId(seed as u16 % 3));
        let settings =
            Settings { venue, period_rows: [700, 1500, 700, 1 << 20][seed as usize % 4] };
        let straight = file(&folder, &format!("straight-{seed}"));
        history.enter_all(&straight, settings);
        brought_forward += sql(&straight, "SELECT DISTINCT period FROM brought_forward").len();

        let url = server.map(|server| {
            sql(&server.url(), &format!("CREATE SCHEMA seed{seed}"));
            format!("{}&options=-csearch_path%3Dseed{seed}", server.url())
        });
        for location in [file(&folder, &format!("fitful-{seed}"))].into_iter().chain(url) {
            enter_fitfully(&mut world, &history, &location, settings);
            assert_same_rows(&location, &straight);
            if seed % 3 == 0 {
                upgrade_again(&history, &location, settings);
                assert_same_rows(&location, &straight);
            }
            let mut books = open(&location);
            let kept =
                history.accounts[0].iter().filter(|it| venue.is_none_or(|v| v == it.1.venue));
            for account in kept.take(2).map(|it| Some(it.0)).chain(venue.is_none().then_some(None))
            {
                check_failures(&mut books, &history, account);
            }
            for venue in (0..3).map(VenueId).filter(|&one| venue.is_none_or(|only| only == one)) {
                check_holdings(&mut books, &history, venue);
                check_statements(&mut books, &history, venue, &mut world);
            }
        }
    }
    assert!(brought_forward > 24, "balances were hardly ever brought forward");
}
