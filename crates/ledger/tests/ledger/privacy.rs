//! Views, salts and answers, on blocks that are hard on the ledger.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::common::{World, batch, block, genesis, range, restored, sliced, terms};
use crate::holds::Run;
use bytes::Bytes;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tidewater_ledger::{Block, Listing, State, reference};
use tidewater_types::state::{Profile, layout};
use tidewater_types::*;

/// The bytes of a line that has no trade and no reference.
const LINE_BYTES: usize = 21;

struct Private {
    chain: Chain,
    state: State,
}

impl Private {
    fn new(genesis: &Genesis) -> Self {
        let key = SecretKey::from_seed([2; 32]).public();
        let validators = vec![ValidatorEntry { key, address: String::new(), api: String::new() }];
        let genesis = Genesis { private: true, validators, ..genesis.clone() };
        Self { state: State::genesis(&genesis), chain: Chain::new(genesis).unwrap() }
    }

    /// Executes a height. Its header has only what views rest on.
    fn execute(&mut self, batches: Vec<Batch>) -> HeightRecord {
        let results = reference::execute(&mut self.state, block(&batches)).results;
        let secrets = self.state.secrets(&batches, &results, &[]);
        let mut certified: CertifiedHeader = Reader::new(&vec![0; 512].into()).take().unwrap();
        let version = self.chain.version();
        certified.header.extension = Some(Extension { version, ..Extension::default() });
        certified.header.first_position = block(&batches).first_position;
        certified.header.transactions = results.iter().map(|it| it.outcomes.len() as u64).sum();
        certified.header.results = HeightRecord::tree_of(&results, secrets.as_ref()).root();
        let resume = secrets.map(|it| it.add_to_resume(&Bytes::new())).unwrap_or_default();
        HeightRecord { certified: Arc::new(certified), resume, batches, results }
    }

    fn view(&self, record: &HeightRecord, venue: usize) -> View {
        record.view(VenueId(venue as u16), &record.tree(), self.state.keepers())
    }

    fn balances(&self) -> Vec<i128> {
        let accounts = (0..self.state.account_count()).map(|id| self.state.account(AccountId(id)));
        accounts
            .flatten()
            .map(|it| if it.meter_of.is_some() { 0 } else { it.balance.into() })
            .collect()
    }
}

/// Venue `v` keeps accounts `2v` and `2v + 1`.
fn three_venues() -> Private {
    Private::new(&genesis(3, 1, 9, (0..3).map(|venue| range(2, 0, venue, 100_000)).collect()))
}

fn pay(from: u32, to: u32, delta: i64) -> Transaction {
    let mut postings = [(from, -delta), (to, delta)];
    postings.sort_unstable();
    Transaction::Settle(
        postings.map(|(id, delta)| Posting { account: AccountId(id), delta }).into(),
    )
}

#[test]
fn the_views_of_a_height_have_every_movement_once_and_each_only_for_its_keeper() {
    let mut causes = BTreeSet::new();
    for seed in 0..60 {
        let mut world = World::with_nets(seed, [0, 10, 400][seed as usize % 3]);
        let mut private = Private::new(&world.genesis);
        for _ in 0..4 {
            let mut balances = private.balances();
            let record = private.execute(world.batches(200));
            balances.resize(private.state.account_count() as usize, 0);
            for venue in 0..world.genesis.venues.len() {
                let view = private.view(&record, venue);
                assert_eq!(view.verify_parts(&private.chain), Ok(()), "seed {seed}");
                assert_eq!(View::decode(&view.encode()).as_ref(), Ok(&view));
                assert!(!view.lacks_net_references(), "seed {seed}");
                let all = committed(&record.batches, &record.results).map(|(batch, _)| batch);
                assert!(all.filter(|it| it.signers().contains(view.venue)).eq(&view.batches));
                let mut last = None;
                for line in view.lines() {
                    if last.replace(line.position) != Some(line.position) && !line.joined {
                        assert!(balances.iter().all(|&balance| balance >= 0), "seed {seed}");
                    }
                    let account = private.state.account(line.account).unwrap();
                    assert_eq!((account.venue, account.asset), (view.venue, line.asset));
                    balances[line.account.index()] += i128::from(line.delta);
                    causes.insert((line.cause.name(), line.trade.is_some()));
                }
            }
            assert_eq!(balances, private.balances(), "seed {seed}");
        }
    }
    assert!(causes.len() >= 5, "not every kind of line came up: {causes:?}");
}

#[test]
fn a_view_too_long_to_be_hashed_at_once_verifies() {
    let mut private = three_venues();
    let payments = |nth: u64| batch(terms(0, 1000 * nth), &vec![pay(0, 2, 1); 1000]);
    let record = private.execute((0..4).map(payments).collect());
    let view = private.view(&record, 1);
    assert_eq!((view.verify_parts(&private.chain), view.lines().count()), (Ok(()), 4000));
}

#[test]
fn a_view_with_anything_dropped_added_moved_or_changed_is_refused() {
    let mut private = three_venues();
    let record = private.execute(vec![
        batch(terms(0, 0), &[pay(0, 2, 5), pay(1, 3, 6)]),
        batch(terms(1, 0), &[pay(2, 0, 7)]),
        batch(terms(1, 1), &[Transaction::Noop {}]),
    ]);
    let (view, idle) = (private.view(&record, 1), private.view(&record, 2));
    assert_eq!((view.lines().count(), idle.verify_parts(&private.chain)), (3, Ok(())));
    let lines = Vec::from_iter(view.lines.chunks(LINE_BYTES));
    let with_lines = |order: &[usize]| {
        let lines = order.iter().flat_map(|&nth| lines[nth].to_vec()).collect();
        View { lines, ..view.clone() }
    };
    let with_batches = |order: &[usize]| {
        let pair = |&nth: &usize| (view.batches[nth].clone(), view.results[nth].clone());
        let (batches, results) = order.iter().map(pair).unzip();
        View { batches, results, ..view.clone() }
    };
    assert_eq!((with_lines(&[0, 1, 2]), with_batches(&[0, 1])), (view.clone(), view.clone()));

    let later = private.execute(vec![batch(terms(0, 2), &[pay(0, 2, 5)])]).certified;
    let empty = private.execute(Vec::new());
    let mut lies = vec![
        View { venue: view.venue, ..idle },
        View { certified: later, ..view.clone() },
        View { certified: empty.certified.clone(), ..view.clone() },
        View { certified: view.certified.clone(), ..private.view(&empty, 1) },
    ];
    lies.extend([&[][..], &[1, 2], &[0, 2], &[0, 1], &[0, 1, 2, 2], &[1, 0, 2]].map(with_lines));
    lies.extend([&[][..], &[0], &[1], &[1, 0], &[0, 1, 1]].map(with_batches));
    let bytes = view.encode();
    for at in view.certified.encode().len()..bytes.len() {
        let mut changed = bytes.to_vec();
        changed[at] ^= 1;
        lies.extend(View::decode(&changed.into()));
    }
    for lie in lies {
        assert!(lie.verify_parts(&private.chain).is_err(), "{lie:?}");
    }
}

#[test]
fn a_view_proves_the_reference_of_a_net_whose_trade_has_its_own() {
    let mut private = three_venues();
    let net = |nonce, name: Option<&str>, payee: u32| {
        let own = json!({"settle": [[0, -3], [payee, 2], [payee + 1, 1]], "ref": "T"});
        let trades = json!({"net": [own, {"settle": [[0, -1], [payee, 1]]}]});
        let reference = name.map(|name| Reference::new(name).unwrap());
        let line = Instruction { transaction: serde_json::from_value(trades).unwrap(), reference };
        let terms = BatchTerms { chain: private.chain.id(), ..terms(0, nonce) };
        Batch::sign(&private.chain, &SecretKey::from_seed([1; 32]), terms, &[line]).unwrap()
    };
    let nets = [(0, Some("A"), 4), (1, Some("B"), 2), (2, None, 2), (3, Some("C"), 2)];
    let nets = nets.map(|(nonce, name, payee)| net(nonce, name, payee));
    let record = private.execute(nets.into());
    let view = private.view(&record, 1);
    assert_eq!((view.verify_parts(&private.chain), view.lacks_net_references()), (Ok(()), false));
    let names = view.lines().map(|line| json!([line.reference, line.net_reference]));
    let of_net = |name: Option<&str>| [json!(["T", name]), json!(["T", name]), json!([name, null])];
    assert_eq!(Vec::from_iter(names), [Some("B"), None, Some("C")].map(of_net).concat());

    let with = |net_references: &[NetReference]| View {
        net_references: net_references.into(),
        ..view.clone()
    };
    let [b, c] = <[_; 2]>::try_from(view.net_references.clone()).unwrap();
    let lacking = with(std::slice::from_ref(&c));
    assert!(lacking.verify_parts(&private.chain).is_ok() && lacking.lacks_net_references());
    let renamed = NetReference { reference: c.reference.clone(), ..b.clone() };
    let moved = NetReference { offset: b.offset, ..c.clone() };
    for lie in [[renamed, c.clone()], [moved, c.clone()], [c, b]] {
        assert!(with(&lie).verify_parts(&private.chain).is_err());
    }
}

#[test]
fn an_empty_answer_says_whose_accounts_it_covers() {
    let mut run = Run::new(protocol::VERSION);
    let covers = |run: &Run, venue, venues: &[u16]| {
        let (salt, venue, account) = (Salt::default(), VenueId(venue), AccountId(9999));
        let question = Question { salt, venue, account, kind: Asked::Account };
        let venues = Vec::from_iter(venues.iter().copied().map(VenueId));
        run.state.cover(&question) == Some(question.cover(&venues))
    };
    assert!(covers(&run, 0, &[0]) && covers(&run, 2, &[2]));
    let (venue, by) = (VenueId(0), VenueId(2));
    assert_eq!(run.order(1, Order::Suspend(Suspension::blocking(venue))), "ok");
    assert_eq!(
        run.order(1, Order::Administer(Administration { venue, by, void_pledges: false })),
        "ok"
    );
    assert!(covers(&run, 0, &[]) && !covers(&run, 0, &[0]) && covers(&run, 2, &[0, 2]));
}

/// Venue 0 knows exactly what the others did, and lacks only venue 1's signature.
#[test]
fn no_digest_that_a_venue_gets_confirms_a_perfect_guess() {
    let shown_if_venue_1_signs = |signature| {
        let mut private = three_venues();
        let theirs = batch(terms(1, 0), &[pay(2, 3, 7)]).with_signature(VenueId(1), signature);
        let record = private.execute(vec![batch(terms(0, 0), &[pay(0, 1, 5)]), theirs.unwrap()]);
        let (root, tree) = (private.state.root(), record.tree());
        let nonces = private.state.prove_nonces(VenueId(0)).unwrap();
        assert!(nonces.verify(root, VenueId(0)).is_ok());
        let summary = nonces.summary;
        let roots = vec![root, tree.root(), summary.balances, summary.profiles, summary.venues];
        let paths = [record.receipt(&tree, 0).path, private.view(&record, 0).path];
        let all = [roots, nonces.path].into_iter().chain(paths.map(|path| path.siblings));
        BTreeSet::from_iter(all.flatten().filter(|&digest| digest != Digest::default()))
    };
    let (truth, guess) = [1, 2].map(|byte| shown_if_venue_1_signs(Signature([byte; 64]))).into();
    assert!(truth.len() > 8 && truth.is_disjoint(&guess));
    assert!(!truth.contains(&layout::venue_digest(&Default::default())));
}

#[test]
fn a_restored_state_goes_on_with_the_same_salts_and_proves_its_accounts() {
    let mut world = World::with_nets(3, 10);
    let mut private = Private::new(&world.genesis);
    private.execute(world.batches(200));
    let state = restored(private.chain.genesis(), &mut private.state);
    let mut other = Private { state, chain: private.chain.latest() };
    let batches = world.batches(200);
    assert_eq!(private.execute(batches.clone()), other.execute(batches));
    let (root, id) = (private.state.root(), AccountId(1));
    assert_eq!(other.state.root(), root);
    assert_eq!(other.state.prove_account(id).verify(root, id), Ok(private.state.account(id)));
    assert!(other.state.prove_pages(&[0]).verify(root, &[0]).is_ok());
}

#[test]
fn a_venue_is_told_of_an_account_only_as_far_as_its_rights_go() {
    let (mut private, account) = (three_venues(), AccountId(0));
    let grant = |venue| Transaction::Mandate { account, venue: VenueId(venue), allow: true };
    let cap = Transaction::Cap { account, venue: VenueId(1) };
    let fund = Transaction::Funder { account, from: Some(AccountId(1)) };
    private.execute(vec![batch(terms(0, 0), &[cap, grant(1), grant(2), fund])]);
    let ask = |venue, account, kind| {
        let (venue, account) = (VenueId(venue), AccountId(account));
        private.state.answer(&Question { salt: Salt::default(), venue, account, kind })
    };
    let read = |venue, account| ask(venue, account, Asked::Account).account();
    let whole = private.state.account(account).unwrap();
    assert_eq!((read(0, 0), whole.meters.len()), (Some(whole.clone()), 1));
    let holders = |venue| Account { funder: None, mandates: vec![VenueId(venue)], ..whole.clone() };
    assert_eq!(read(1, 0), Some(holders(1)));
    assert_eq!(read(2, 0), Some(Account { meters: Vec::new(), ..holders(2) }));
    assert_eq!([read(1, 6).is_some(), read(2, 6).is_some()], [true, false], "it is 1's meter");
    assert_eq!([read(1, 1), read(1, 99)], [None, None]);

    let label = Account { balance: 0, mandates: Vec::new(), meters: Vec::new(), ..holders(0) };
    assert_eq!([0, 1].map(|venue| ask(venue, 0, Asked::Label).account()), [Some(label), None]);
    let own = [2, 3].map(|id| (AccountId(id), read(1, id).unwrap()));
    assert_eq!(ask(1, 0, Asked::Page).page(), own);
}

#[test]
fn a_pledgee_is_told_the_balance_only_while_its_pledge_is_in_force() {
    let (mut private, account, venue) = (three_venues(), AccountId(0), VenueId(1));
    let to = Restriction::Pledged(Pledge::new(venue, block(&[]).time.ms));
    private.execute(vec![batch(terms(0, 0), &[Transaction::Restrict { account, to }])]);
    let question = Question { salt: Salt::default(), venue, account, kind: Asked::Account };
    for mut state in [restored(private.chain.genesis(), &mut private.state), private.state] {
        for (later_ms, is_told) in [(0, true), (1, false)] {
            reference::execute(
                &mut state,
                Block { time: block(&[]).time + later_ms, ..block(&[]) },
            );
            assert_eq!(state.answer(&question).account().is_some(), is_told);
        }
    }
}

#[test]
fn lines_of_nets_that_were_netted_together_say_so() {
    let net = |terms, trade| {
        batch(terms, &[Net::try_from(vec![Instruction::from(trade)]).unwrap().into()])
    };
    let second = BatchTerms { after: Some(Nonce(0)), ..terms(0, 1) };
    let chained = [terms(0, 0), second, terms(0, 2)].map(|terms| net(terms, pay(0, 2, 1)));
    let slices = [sliced(&chained[0], 0, 2), sliced(&chained[1], 1, 2), chained[2].clone()];
    for (version, nets, joins) in [(12, &chained, true), (13, &chained, false), (13, &slices, true)]
    {
        let genesis =
            Genesis { protocol_version: version, ..three_venues().chain.genesis().clone() };
        let mut private = Private::new(&genesis);
        let record = private.execute(nets.into());
        let joined = Vec::from_iter(private.view(&record, 1).lines().map(|it| it.joined));
        assert_eq!(joined, [false, joins, false]);
    }
}

#[test]
fn a_holder_is_told_of_anothers_pledge_only_that_it_refuses_debits() {
    let (mut private, account, venue) = (three_venues(), AccountId(0), VenueId(1));
    let to = Restriction::Pledged(Pledge::new(VenueId(2), block(&[]).time.ms));
    let grant = Transaction::Mandate { account, venue, allow: true };
    private.execute(vec![batch(terms(0, 0), &[grant, Transaction::Restrict { account, to }])]);
    let question = Question { salt: Salt::default(), venue, account, kind: Asked::Account };
    for (later_ms, told) in [(0, Restriction::Debits), (1, Restriction::None)] {
        let time = block(&[]).time + later_ms;
        reference::execute(&mut private.state, Block { time, ..block(&[]) });
        assert_eq!(private.state.answer(&question).account().unwrap().restriction, told);
    }
}

/// Venue 1 keeps the empty account 4, and account 5. It has mandates on 2 and 3, whose funders 0
/// and 1 it may not read. Nor may it read 6 and 7, of which it knows that 7 is frozen.
fn outcome_of_probe(funds: u64, is_frozen: bool, probe: &Transaction) -> Outcome {
    let mandates = Some(Mandates::Venues(vec![VenueId(1)]));
    let funded = |by| AccountRange {
        funder: Some(AccountId(by)),
        mandates: mandates.clone(),
        ..range(1, 0, 0, 0)
    };
    let mut ranges = vec![range(1, 0, 0, funds), range(1, 0, 0, 0), funded(0), funded(1)];
    ranges.extend([range(1, 0, 1, 0), range(1, 0, 1, 1000), range(2, 0, 0, 0)]);
    let mut private = Private::new(&genesis(2, 1, 9, ranges));
    let freeze = |id| Transaction::Restrict { account: AccountId(id), to: Restriction::All };
    let freezes = batch(terms(0, 0), &[freeze(7), freeze(if is_frozen { 6 } else { 7 })]);
    let record = private.execute(vec![freezes, batch(terms(1, 0), std::slice::from_ref(probe))]);
    record.results[1].outcomes.get(0).unwrap()
}

fn settle(postings: &[(u32, i64)]) -> Transaction {
    let posting = |&(id, delta): &(u32, i64)| Posting { account: AccountId(id), delta };
    Transaction::Settle(postings.iter().map(posting).collect())
}

fn net_of(trades: &[Transaction]) -> Transaction {
    Net::try_from(Vec::from_iter(trades.iter().cloned().map(Instruction::from))).unwrap().into()
}

#[test]
fn a_transaction_that_is_sure_to_move_nothing_shows_neither_a_funder_nor_a_freeze() {
    let doomed = [
        settle(&[(2, -50), (4, -1), (6, 51)]),
        settle(&[(2, -50), (3, -1), (6, 51)]),
        settle(&[(2, -50), (6, 49), (7, 1)]),
        settle(&[(5, -2), (6, 1), (7, 1)]),
    ];
    // The last two settle only together, so they show in which order trades were taken out.
    let watched = net_of(&[doomed[0].clone(), pay(4, 3, 1), pay(3, 4, 1)]);
    let nets = doomed.each_ref().map(|trade| net_of(std::slice::from_ref(trade)));
    let sweep = Transaction::Sweep { from: AccountId(4), to: AccountId(6), keep: 0 };
    for probe in doomed.iter().chain(&nets).chain([&watched, &sweep]) {
        let worlds = [(49, false), (50, false), (49, true), (50, true)];
        let seen = worlds.map(|(funds, is_frozen)| outcome_of_probe(funds, is_frozen, probe));
        assert!(seen.iter().all(|outcome| *outcome == seen[0]), "{probe:?}: {seen:?}");
    }
}

/// Whatever the net, two worlds give it different outcomes only if in the better one it pays the
/// hidden account, or debits the one with the hidden funder. Their keeper sees either.
#[test]
fn a_net_shows_a_freeze_or_a_funder_only_by_a_trade_that_its_keeper_sees() {
    let (rng, mut unseen) = (&mut ChaCha8Rng::seed_from_u64(0), 0);
    for _ in 0..3000 {
        let trades = Vec::from_iter((0..rng.random_range(2..7)).map(|_| {
            let payer = rng.random_range(2..5);
            let count = rng.random_range(1..3);
            let payees = [2, 3, 4, 6, 7].into_iter().filter(|&it| it != payer).sample(rng, count);
            let mut postings = Vec::from_iter(payees.into_iter().map(|payee| (payee, 1)));
            postings.push((payer, -(count as i64)));
            postings.sort_unstable();
            postings
        }));
        let net = net_of(&Vec::from_iter(trades.iter().map(|it| settle(it))));
        let best = outcome_of_probe(9, false, &net);
        let Outcome::Netted(netted) = &best else { unreachable!() };
        let settled = trades.iter().zip(netted.trades.iter());
        let settled = settled.filter(|(_, outcome)| !matches!(outcome, Outcome::Failed(_)));
        let moved = Vec::from_iter(settled.flat_map(|(postings, _)| postings));
        for (is_seen, funds, is_frozen) in [
            (moved.iter().any(|(id, _)| *id == 6), 9, true),
            (moved.iter().any(|&&(id, delta)| id == 2 && delta < 0), 0, false),
        ] {
            unseen += usize::from(!is_seen);
            assert!(is_seen || outcome_of_probe(funds, is_frozen, &net) == best, "{trades:?}");
        }
    }
    assert!(unseen > 1000);
}

#[test]
fn a_frozen_payee_undoes_no_netting_on_hidden_funders_and_no_other_payment() {
    // Account 2 can draw only what it owes on balance.
    let net = net_of(&[pay(2, 4, 100), pay(4, 2, 90), pay(5, 7, 1), pay(5, 6, 1)]);
    let Outcome::Netted(netted) = outcome_of_probe(10, false, &net) else { unreachable!() };
    let declined = Outcome::Failed(Failure::Declined);
    assert_eq!(
        Vec::from_iter(netted.trades.iter()),
        [Outcome::Ok, Outcome::Ok, declined, Outcome::Ok]
    );
}

#[test]
fn a_third_venue_sees_a_draw_on_its_funder_though_the_net_pays_it_back() {
    let to = |venue| Some(Mandates::Venues(vec![VenueId(venue)]));
    let funder = AccountRange { mandates: to(1), ..range(1, 0, 2, 100) };
    let funded = AccountRange { mandates: to(0), funder: Some(AccountId(0)), ..range(1, 0, 1, 0) };
    let ranges = vec![funder, funded, range(1, 0, 0, 1), range(1, 0, 0, 0)];
    let mut private = Private::new(&genesis(3, 1, 9, ranges));
    // The first trade has the others taken out, and they then settle one by one.
    let net = net_of(&[pay(2, 3, 5), settle(&[(1, -100), (2, -1), (3, 101)]), pay(3, 1, 100)]);
    let record = private.execute(vec![batch(terms(0, 0), &[net])]);
    assert_eq!(Vec::from_iter(private.view(&record, 2).lines().map(|it| it.delta)), [-1]);
    assert_eq!(private.balances(), [99, 1, 0, 1]);
}

/// Venue 0 guesses that venue 2's funder has 100, and pays back what it draws.
#[test]
#[should_panic(expected = "known limit a-mandate-measures-a-funder")]
fn a_draw_that_is_paid_back_tells_a_mandates_holder_nothing_of_the_funders_balance() {
    let [enough, short] = [100, 99].map(|funds| {
        let to = |venue| Some(Mandates::Venues(vec![VenueId(venue)]));
        let funder = AccountRange { mandates: to(1), ..range(1, 0, 2, funds) };
        let funded =
            AccountRange { mandates: to(0), funder: Some(AccountId(0)), ..range(1, 0, 1, 0) };
        let ranges = vec![funder, funded, range(1, 0, 0, 1), range(1, 0, 0, 0)];
        let mut private = Private::new(&genesis(3, 1, 9, ranges));
        let guess = settle(&[(1, -100), (2, -1), (3, 101)]);
        let net = net_of(&[pay(2, 3, 5), guess, pay(3, 1, 100)]);
        let record = private.execute(vec![batch(terms(0, 0), &[net])]);
        assert!(private.balances()[0] + 1 >= funds.into(), "the draw was paid back");
        record.results[0].outcomes.get(0).unwrap()
    });
    assert_eq!(enough, short, "known limit a-mandate-measures-a-funder");
}

/// So no rule for nets can hide that balance from whoever may draw on it.
#[test]
fn a_mandates_holder_can_measure_a_funder_by_plain_payments_that_leave_nothing_moved() {
    for funds in [3, 7] {
        let to = |venue| Some(Mandates::Venues(vec![VenueId(venue)]));
        let funder = AccountRange { mandates: to(1), ..range(1, 0, 2, funds) };
        let funded =
            AccountRange { mandates: to(0), funder: Some(AccountId(0)), ..range(1, 0, 1, 0) };
        let mut private = Private::new(&genesis(3, 1, 9, vec![funder, funded, range(1, 0, 0, 0)]));
        let before = private.balances();
        let guesses = Vec::from_iter((1..10).flat_map(|it| [pay(1, 2, it), pay(2, 0, it)]));
        let record = private.execute(vec![batch(terms(0, 0), &guesses)]);
        let drew = record.results[0].outcomes.iter().filter(|it| matches!(it, Outcome::Drew(_)));
        assert_eq!((drew.count() as u64, private.balances()), (funds, before));
    }
}

#[test]
fn a_payment_that_only_something_hidden_stops_is_declined() {
    let payment = pay(2, 6, 50);
    assert!(matches!(outcome_of_probe(50, false, &payment), Outcome::Drew(_)));
    let sweep = Transaction::Sweep { from: AccountId(5), to: AccountId(6), keep: 0 };
    for (funds, is_frozen, probe) in
        [(49, false, &payment), (50, true, &payment), (50, true, &sweep)]
    {
        assert_eq!(outcome_of_probe(funds, is_frozen, probe), Outcome::Failed(Failure::Declined));
    }
}

#[test]
fn the_first_root_of_a_salted_file_confirms_no_guess() {
    let accounts_file = Some(AccountsFile { digest: Digest::default(), count: 1 });
    let root = |private, salt| {
        let mut listing =
            Listing::new(&Genesis { private, accounts_file, ..genesis(1, 1, 9, vec![]) });
        listing.push(&Profile::new(AssetId(0), VenueId(0)), 7).unwrap();
        listing.start_seed_from(Seed(Digest([salt; 32])));
        listing.finish().unwrap().root()
    };
    assert_ne!(root(true, 1), root(true, 2));
    assert_eq!(root(false, 1), root(false, 2));
}
