//! The named workloads are what `generate --help` says they are, as the serial reference sees
//! them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use clap::ValueEnum;
use tidewater_lab::generate::{Name, Options, generate};
use tidewater_ledger::{Block, State, reference};
use tidewater_types::*;
use tidewater_workload::{Action, Behaviour, Outage, Workload};

const MAKER: AccountId = AccountId(0);

fn options(name: Name, dir: &Path) -> Options {
    let (dir, network) = (dir.into(), "world".into());
    Options {
        private: false,
        with_leader: false,
        without_leader: false,
        name,
        dir,
        validators: 150,
        venues: 60,
        accounts: 200_000,
        rate: 5000,
        seconds: None,
        seed: 3,
        network,
    }
}

fn generated(options: &Options) -> Workload {
    generate(options).unwrap();
    Workload::open(&options.dir).unwrap()
}

/// Every transaction of a workload, with its outcome.
fn executed(workload: &Workload) -> Vec<(Transaction, Outcome)> {
    let key = SecretKey::from_seed([1; 32]);
    let chain = Chain::new(workload.offline_genesis(&key)).unwrap();
    let (mut state, mut log) = (State::genesis(chain.genesis()), Vec::new());
    let mut nonces = HashMap::<VenueId, Nonce>::new();
    for line in workload.trace().unwrap().lines {
        let most = if line.trades > 0 { 1 } else { MAX_BATCH_TRANSACTIONS };
        for transactions in line.transactions().unwrap().chunks(most) {
            let (venue, timestamp) = (line.venue, Timestamp(0));
            let first_nonce = nonces.get(&venue).copied().unwrap_or_default();
            nonces.insert(venue, first_nonce + transactions.len() as u64);
            let terms = BatchTerms {
                chain: chain.id(),
                venue,
                first_nonce,
                deadline: Some(timestamp.into()),
                after: None,
            };
            let batches =
                [Batch::draft(&chain, &key, terms, &line.cosigners, transactions).unwrap()];
            let block = Block {
                time: timestamp.into(),
                first_position: Position(log.len() as u64),
                batches: &batches,
            };
            let result = reference::execute(&mut state, block).results.remove(0);
            log.extend(batches[0].transactions().zip(result.outcomes.iter()));
        }
    }
    log
}

#[test]
fn venues_beyond_sixty_are_mostly_idle_and_their_trades_settle_like_any_other() {
    let dir = tempfile::tempdir().unwrap();
    for (name, venues) in [(Name::Standard, 2), (Name::Standard, 2000), (Name::Capped, 200)] {
        let workload = generated(&Options { venues, rate: 1000, ..options(name, dir.path()) });
        assert_eq!(workload.ledger.venues, venues);
        let mut cycles = vec![0; venues];
        workload.trace().unwrap().lines.iter().for_each(|line| cycles[line.venue.index()] += 1);
        let (busy, idle) = cycles.split_at(venues.min(60));
        assert!(busy.iter().all(|&sent| sent >= 17) && idle.iter().all(|&sent| sent <= 2));
        assert!(idle.iter().sum::<usize>() >= idle.len() / 3);
        assert!(percent(&executed(&workload), |(_, it)| matches!(it, Outcome::Failed(_))) < 5.0);
    }
}

#[test]
fn an_auction_comes_at_one_instant_and_half_of_it_in_one_cycle() {
    let dir = tempfile::tempdir().unwrap();
    let workload = generated(&Options { rate: 1000, ..options(Name::Auction, dir.path()) });
    let lines = workload.trace().unwrap().lines;
    let size = |line: &tidewater_workload::Line| line.transactions().unwrap().len();
    let largest = lines.iter().max_by_key(|line| size(line)).unwrap();
    let all: usize = lines.iter().filter(|line| line.at_ms == largest.at_ms).map(size).sum();
    assert_eq!((size(largest), all), (25_000, 50_000));
    assert_eq!(workload.scenario.burst_at_ms, Some(largest.at_ms));
}

#[test]
fn a_giant_is_one_ordered_cycle_of_600_000() {
    let dir = tempfile::tempdir().unwrap();
    let workload = generated(&Options { rate: 100, ..options(Name::Giant, dir.path()) });
    let lines = workload.trace().unwrap().lines;
    let burst = lines.iter().filter(|line| Some(line.at_ms) == workload.scenario.burst_at_ms);
    assert_eq!(Vec::from_iter(burst.map(|line| (line.count, line.ordered))), [(600_000, true)]);
}

fn percent<T>(items: &[T], counts: impl Fn(&T) -> bool) -> f64 {
    100.0 * items.iter().filter(|item| counts(item)).count() as f64 / items.len() as f64
}

#[track_caller]
fn assert_near(what: &str, found: f64, expected: f64, tolerance: f64) {
    assert!(
        (found - expected).abs() <= tolerance,
        "{what} is {found}, not {expected} ± {tolerance}"
    );
}

fn postings(transaction: &Transaction) -> &[Posting] {
    match transaction {
        Transaction::Settle(postings) => postings,
        _ => &[],
    }
}

fn maker_delta(transaction: &Transaction) -> i64 {
    postings(transaction).iter().find(|posting| posting.account == MAKER).map_or(0, |p| p.delta)
}

fn failed((_, outcome): &(Transaction, Outcome)) -> bool {
    matches!(outcome, Outcome::Failed(_))
}

#[test]
fn standard_has_the_stated_mix() {
    let dir = tempfile::tempdir().unwrap();
    let workload = generated(&options(Name::Standard, dir.path()));
    assert_eq!(workload.ledger.account_count(), 200_000);
    let log = executed(&workload);
    let with_postings = |count| percent(&log, |(tx, _)| postings(tx).len() == count);
    assert_near("payments, with or without a funder", with_postings(2), 46.0, 0.5);
    assert_near("deliveries", with_postings(4), 50.0, 0.5);
    assert_near("sweeps", with_postings(0), 3.0, 0.2);
    assert_near("nets", with_postings(16), 1.0, 0.1);
    assert_near("the maker's debits", percent(&log, |(tx, _)| maker_delta(tx) < 0), 15.0, 0.3);
    assert_near("the maker's credits", percent(&log, |(tx, _)| maker_delta(tx) > 0), 15.0, 0.3);
    assert_near(
        "draws",
        percent(&log, |(_, outcome)| matches!(outcome, Outcome::Drew(_))),
        2.5,
        1.5,
    );
    assert_near(
        "sweeps that move",
        percent(&log, |(_, o)| matches!(o, Outcome::Swept(1..))),
        1.5,
        1.0,
    );
    for tenth in log.chunks(log.len().div_ceil(10)) {
        assert_near("failures", percent(tenth, failed), 1.0, 0.25);
    }
}

#[test]
fn capped_is_standard_with_meters_cosigners_and_references() {
    let dir = tempfile::tempdir().unwrap();
    let workload = generated(&options(Name::Capped, dir.path()));
    let (lines, log) = (workload.trace().unwrap().lines, executed(&workload));
    let batches =
        lines.iter().flat_map(|line| vec![line; line.count.div_ceil(MAX_BATCH_TRANSACTIONS)]);
    let cosigned = percent(&Vec::from_iter(batches), |line| !line.cosigners.is_empty());
    assert_near("co-signed batches", cosigned, 10.0, 0.3);
    let all = Vec::from_iter(lines.iter().flat_map(|line| line.transactions().unwrap()));
    assert_near("references", percent(&all, |one| one.reference.is_some()), 10.0, 0.3);

    let rooms = log.iter().filter(|(_, outcome)| matches!(outcome, Outcome::RoomChanged(1..)));
    assert_eq!(rooms.count(), 59, "every venue but the maker's keeper is capped");
    assert_near("the maker's share", percent(&log, |(tx, _)| maker_delta(tx) != 0), 30.0, 0.5);
    assert_near("failures", percent(&log, failed), 1.0, 0.25);
}

#[test]
fn about_half_of_a_short_makers_debits_fail() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = executed(&generated(&options(Name::ShortMaker, dir.path())));
    assert!(log.iter().any(|(tx, _)| matches!(tx, Transaction::Sweep { from: MAKER, .. })));
    log.retain(|(tx, _)| maker_delta(tx) < 0);
    for half in log.chunks(log.len().div_ceil(2)) {
        assert_near("failed debits", percent(half, failed), 50.0, 3.0);
    }
}

#[test]
fn venues_offer_the_rate_by_rank_every_few_seconds() {
    for name in [Name::Standard, Name::Aligned] {
        let dir = tempfile::tempdir().unwrap();
        let trace = generated(&options(name, dir.path())).trace().unwrap();
        let mut timed = BTreeMap::<VenueId, Vec<_>>::new();
        for line in trace.lines.iter().filter(|line| line.at_ms >= 10_000) {
            timed.entry(line.venue).or_default().push((line.at_ms, line.count as f64));
        }
        let harmonic: f64 = (1..=60).map(|rank| 1.0 / f64::from(rank)).sum();
        let volumes: Vec<f64> =
            timed.values().map(|lines| lines.iter().map(|line| line.1).sum()).collect();
        assert_near("the rate", volumes.iter().sum::<f64>() / 60.0, 5000.0, 1.0);
        for ((lines, volume), rank) in timed.values().zip(volumes).zip(1..=60) {
            assert_near(
                "a venue's share",
                volume / 300_000.0 * harmonic * f64::from(rank),
                1.0,
                0.1,
            );
            assert!(lines.windows(2).all(|pair| (2000..=4000).contains(&(pair[1].0 - pair[0].0))));
        }
    }
}

#[test]
fn a_seed_gives_the_same_files_and_another_seed_others() {
    let trace = |seed| {
        let dir = tempfile::tempdir().unwrap();
        generate(&Options { seed, rate: 100, ..options(Name::Standard, dir.path()) }).unwrap();
        std::fs::read(dir.path().join("trace.jsonl")).unwrap()
    };
    assert!(trace(1) == trace(1) && trace(1) != trace(2));
}

#[test]
fn trouble_comes_to_f_validators_at_the_stated_times() {
    let scenario = |name| {
        let dir = tempfile::tempdir().unwrap();
        generated(&Options { rate: 1, ..options(name, dir.path()) }).scenario
    };
    let crash = &scenario(Name::Crash).faults[0];
    assert_eq!((crash.at_s, crash.action, crash.validators.len()), (30.0, Action::Kill, 49));
    let liars = scenario(Name::Liars);
    assert_eq!((liars.liars[0].at_s, liars.liars.len(), liars.liars().len()), (30.0, 8, 49));
    assert_eq!(Vec::from_iter(scenario(Name::Pests).pests.iter().map(|p| p.at_s)), [30.0; 7]);
    let outage: Vec<_> = scenario(Name::Outage).faults.iter().map(|f| (f.at_s, f.action)).collect();
    assert_eq!(outage, [(30.0, Action::Kill), (30.0, Action::Wipe), (630.0, Action::Restart)]);
    assert_eq!(scenario(Name::Partition).blackouts().len(), 2);
}

#[test]
fn churn_has_every_kind_of_return_and_never_more_than_f_faulty() {
    for (validators, seconds) in [(4, 200), (31, 40), (150, 70), (150, 240)] {
        let dir = tempfile::tempdir().unwrap();
        let (seconds, usual) = (Some(seconds), options(Name::Churn, dir.path()));
        let scenario = generated(&Options { rate: 1, validators, seconds, ..usual }).scenario;
        let members = || scenario.committee().members();
        let faulty_at = |ms: u64| {
            let (now, lately) = (scenario.standing(ms), scenario.standing(ms.saturating_sub(3000)));
            let has_just_returned =
                |id| scenario.returns(id).iter().any(|&it| (it..it + 3000).contains(&ms));
            let begun = scenario.liars.iter().filter(|it| it.at_s * 1000.0 <= ms as f64);
            let lying = ValidatorSet::from_iter(begun.map(|it| it.validators[0]));
            let is_away =
                |id| !now.is_running(id) || !lately.is_running(id) || has_just_returned(id);
            members().filter(|&id| lying.contains(id) || is_away(id)).count()
        };
        let most = scenario.faults.iter().map(|fault| faulty_at(fault.at_ms())).max().unwrap();
        let tolerated = scenario.committee().max_faulty();
        assert!((tolerated * 3 / 4..=tolerated).contains(&most), "{most} of {validators}");

        let mut returns = BTreeMap::<_, usize>::new();
        for (id, ms) in
            members().flat_map(|id| scenario.returns(id).into_iter().map(move |ms| (id, ms)))
        {
            *returns.entry(scenario.outage_before(id, ms)).or_default() += 1;
        }
        assert_eq!(returns.len(), 4, "{returns:?}");
        if seconds == Some(240) {
            assert!(
                returns[&Outage::Restart] > 250 && returns[&Outage::Pause] > 110,
                "{returns:?}"
            );
            assert_eq!((scenario.cuts().len(), returns[&Outage::Wipe]), (8, 6));
            assert_eq!(scenario.liars().len(), 16);
        }
    }
}

#[test]
fn the_liars_of_each_workload_are_those_that_its_name_says() {
    let scenario = |name| {
        let dir = tempfile::tempdir().unwrap();
        generated(&Options { rate: 1, ..options(name, dir.path()) }).scenario
    };
    let behaviours = |name| Vec::from_iter(scenario(name).liars.iter().map(|l| l.behaviour));
    for &behaviour in Behaviour::value_variants() {
        let name = Name::named(&behaviour.to_string()).unwrap();
        assert_eq!(behaviours(name), [behaviour]);
        assert_eq!(scenario(name).liars[0].validators, scenario(Name::Crash).faults[0].validators);
    }
    assert_eq!(behaviours(Name::Liars), Behaviour::TAMPERERS);
    assert_eq!(behaviours(Name::Besieged), Behaviour::TAMPERERS);
    assert_eq!(behaviours(Name::AllLiars).len(), 18);

    // Virginia has the largest venue and 19 validators. California has 19 too, and then Ireland.
    let besieged = scenario(Name::Besieged);
    let in_region = |region| besieged.liars().iter().filter(|id| id.0 % 8 == region).count();
    assert_eq!([0, 1, 2].map(in_region), [19, 19, 11]);
    assert!(besieged.liars.iter().all(|liars| liars.sit_on_batches));
}

#[test]
fn in_netting_members_hold_just_their_net_and_one_in_fifty_has_no_cash() {
    let dir = tempfile::tempdir().unwrap();
    let workload = generated(&Options { seconds: Some(20), ..options(Name::Netting, dir.path()) });
    assert_eq!(workload.ledger.account_count(), 200_000);
    let (mut trades, mut seen, mut debtors) = (0, BTreeSet::new(), Vec::new());
    for (transaction, _) in executed(&workload) {
        let Transaction::Net(net) = transaction else { panic!("{transaction:?}") };
        let mut positions = BTreeMap::<AccountId, i64>::new();
        for posting in net.trades().skip(1).flat_map(|trade| trade.postings) {
            *positions.entry(posting.account).or_default() += posting.delta;
        }
        let cash = BTreeSet::from_iter(net.trades().skip(1).map(|it| it.postings[0].account));
        let paid_in = net.trade(0).postings.iter().map(|one| (one.account, one.delta));
        let paid_in = BTreeMap::from_iter(paid_in);
        for (account, position) in positions {
            assert!(seen.insert(account), "account {account} is in two cycles");
            let held = paid_in.get(&account).copied().unwrap_or(0);
            assert!(held == (-position).max(0) || held == 0 && cash.contains(&account));
            debtors.extend((position < 0 && cash.contains(&account)).then_some(held == 0));
        }
        trades += net.trade_count();
    }
    assert_near("the rate", trades as f64 / 20.0, 5000.0, 400.0);
    assert_near("the short members", percent(&debtors, |&is_short| is_short), 2.0, 0.5);
}

#[test]
fn every_workload_can_be_as_small_as_its_venues_allow() {
    for name in Name::all() {
        let dir = tempfile::tempdir().unwrap();
        let tiny = Options {
            validators: 1,
            accounts: 661,
            rate: 50,
            seconds: Some(1),
            ..options(name, dir.path())
        };
        if name == Name::Netting {
            let workload = generated(&tiny);
            assert_eq!(executed(&workload).len(), workload.trace().unwrap().lines.len());
            continue;
        }
        // The keeper begins with a cap and its room for each of the other venues.
        let grants = if name == Name::Capped { 2 * 59 } else { 0 };
        let burst = match name {
            Name::Auction => 50 * 50,
            Name::Giant => 600_000,
            Name::Flurry => 60 * 20,
            Name::Stampede => 60 * 10_000,
            Name::Pileup => 800 * 10,
            _ => 0,
        };
        assert_eq!(executed(&generated(&tiny)).len(), 50 + grants + burst);
    }
}
