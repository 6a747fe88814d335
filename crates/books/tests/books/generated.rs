//! Generated chains with scarce and extreme funds, draws, sweeps, failures and dropped batches.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tempfile::TempDir;
use tidewater_books::{Books, Holding, Moment, Settings, Time};
use tidewater_types::{Height, Timestamp, VenueId};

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
        for lines in lines.chunk_by(|one, next| one.0 == next.0) {
            let (height, .., after) = lines[lines.len() - 1];
            assert!(from < height && height <= to);
            assert_eq!(after, balance(id, height), "account {id} at height {height}");
        }
    }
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
            let mut books = open(&location);
            for venue in (0..3).map(VenueId).filter(|&one| venue.is_none_or(|only| only == one)) {
                check_holdings(&mut books, &history, venue);
                check_statements(&mut books, &history, venue, &mut world);
            }
        }
    }
    assert!(brought_forward > 24, "balances were hardly ever brought forward");
}
