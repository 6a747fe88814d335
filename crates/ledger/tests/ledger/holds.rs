//! After a restart nothing of a venue's moves until it reopens, and that costs no pledgee anything.

use serde_json::{Value, json};
use tidewater_ledger::{Block, Decision, Listing, State, reference};
use tidewater_types::state::Reopening;
use tidewater_types::*;

use crate::common::council::{approved, decree, key, with_council};
use crate::common::{batch, cosigned, genesis, range, restored, terms};

/// Venue `v` keeps the accounts `2v` and `2v + 1`, with 100 in each.
const KEEPER: u16 = 0;
const OTHER: u16 = 1;
const DAY_MS: u64 = 24 * 60 * 60 * 1000;

struct Run {
    chain: Chain,
    state: State,
    now: Timestamp,
    next_id: u64,
}

fn pay(from: u32, to: u32) -> Value {
    json!({"settle": [[from, -10], [to, 10]]})
}

fn pledge(until: u64) -> Value {
    json!({"restrict": {"account": 0, "to": {"pledged": {"venue": OTHER, "until": until}}}})
}

fn mandate(account: u32, allow: bool) -> Value {
    json!({"mandate": {"account": account, "venue": OTHER, "allow": allow}})
}

fn reopen() -> Value {
    json!({"reopen": {}})
}

impl Run {
    fn new(protocol_version: u32) -> Self {
        let accounts = (0..3).map(|venue| range(2, 0, venue, 100)).collect();
        let genesis = Genesis { protocol_version, ..with_council(genesis(3, 1, 10, accounts)) };
        let (state, chain) = (State::genesis(&genesis), Chain::new(genesis).unwrap());
        Self { chain, state, now: Timestamp(1000), next_id: 0 }
    }

    fn hand_over(&mut self, version: u32, gives_up: bool) {
        let (ending, none) = (self.chain.latest(), Digest::default());
        let first = Header {
            height: Height(1),
            previous: ending.id(),
            timestamp: self.now,
            first_position: Position(0),
            transactions: 0,
            order: none,
            results: none,
            state: none,
            resume: none,
            extension: ending.extension_after(None, &Frontier::default()),
        };
        let mut plan = Plan { gives_up, ..Plan::after(&ending, *ending.base().unwrap_or(&first)) };
        plan.charter.version = version;
        let validators = [0, 1, 2].map(|id| (ValidatorId(id), plan.sign(&ending, key(id.into()))));
        let councillors = [0, 1].map(|at| (at, plan.sign(&ending, key(4 + usize::from(at)))));
        let (validators, councillors) = (validators.into(), councillors.into());
        self.chain.follow(HandOver { plan, validators, councillors }.into()).unwrap();
        self.state.enter_epoch(&self.chain.latest());
    }

    /// Its first height is at `now`.
    fn restart(&mut self) {
        self.hand_over(protocol::VERSION, true);
        self.height(&[]);
    }

    fn sign(&mut self, signers: &[u16], line: Value) -> Batch {
        self.next_id += 1;
        let (deadline, first) = (Some(Time::MAX), Nonce::all_of(self.next_id).start().0);
        let terms = BatchTerms { deadline, ..terms(signers[0], first) };
        cosigned(terms, &signers[1..], &[serde_json::from_value(line).unwrap()])
    }

    /// Gives the outcome of each batch's one line, or `on_hold`.
    fn height(&mut self, batches: &[Batch]) -> Vec<&'static str> {
        let block = Block { time: self.now.into(), first_position: Position(0), batches };
        let (committing, root) = (self.state.count_committing(block), self.state.root());
        let (executed, undo) = self.state.with_undo(|state| reference::execute(state, block));
        assert_eq!(self.state.before(&[&undo], |_| ()).0, root, "the height can be undone");
        assert_eq!(committing, executed.results.len() as u64);
        assert_eq!(restored(self.chain.genesis(), &mut self.state).root(), self.state.root());
        let answer = |batch: &Batch| {
            let result = executed.results.iter().find(|it| it.batch == batch.digest());
            let is_held = executed.dropped.contains(&(batch.digest(), DropReason::OnHold));
            result.map_or(if is_held { "on_hold" } else { "dropped" }, |it| {
                it.outcomes.get(0).unwrap().code()
            })
        };
        batches.iter().map(answer).collect()
    }

    fn send(&mut self, venue: u16, line: Value) -> &'static str {
        let batch = self.sign(&[venue], line);
        self.height(&[batch])[0]
    }

    fn order(&mut self, carrier: u16, order: Order) -> &'static str {
        let council = self.state.council().unwrap();
        let decree = Decree { deadline: Time::MAX, ..decree(council, vec![order], || 0) };
        self.send(carrier, json!({"decree": approved(decree, council)}))
    }

    /// Who can take from account 0 at the time `ms`.
    fn takers_at(&mut self, ms: u64) -> Vec<u16> {
        self.now = Timestamp(ms);
        [KEEPER, OTHER].into_iter().filter(|&venue| self.send(venue, pay(0, 2)) == "ok").collect()
    }
}

#[test]
fn a_revived_mandate_debits_nothing_and_its_keeper_revokes_it_before_reopening() {
    let mut run = Run::new(protocol::VERSION);
    assert_eq!([0, 1].map(|account| run.send(KEEPER, mandate(account, true))), ["ok"; 2]);
    run.restart();
    assert_eq!(run.send(OTHER, pay(2, 3)), "on_hold");
    assert_eq!(run.send(OTHER, reopen()), "ok");
    assert_eq!(run.send(OTHER, pay(2, 0)), "ok", "anyone may credit a held account");

    let sweep = json!({"sweep": {"from": 1, "to": 2, "keep": 0}});
    let debits = [pay(0, 2), pay(1, 2), sweep, json!({"net": [pay(2, 3), pay(1, 2)]})];
    let debits = debits.map(|line| run.sign(&[OTHER], line));
    assert_eq!(run.height(&debits), ["on_hold"; 4]);
    assert_eq!(run.send(OTHER, pay(4, 2)), "not_authorised", "a stranger learns of no hold");

    assert_eq!([mandate(0, false), reopen()].map(|line| run.send(KEEPER, line)), ["ok"; 2]);
    assert_eq!(run.height(&debits), ["not_authorised", "ok", "ok", "ok"]);
}

#[test]
fn a_held_venue_moves_no_money_alone_or_as_a_cosigner() {
    let mut run = Run::new(protocol::VERSION);
    run.send(KEEPER, mandate(0, true));
    run.restart();
    run.send(KEEPER, reopen());
    assert_eq!(run.send(OTHER, pay(0, 2)), "on_hold");
    let trade = [run.sign(&[KEEPER, OTHER], pay(0, 2))];
    assert_eq!(run.height(&trade), ["on_hold"]);
    assert_eq!(run.send(OTHER, json!({"noop": {}})), "ok");
    run.send(OTHER, reopen());
    assert_eq!(run.height(&trade), ["ok"]);
}

#[test]
fn a_held_funder_covers_no_shortfall_even_if_it_is_named_in_the_same_height() {
    let mut run = Run::new(protocol::VERSION);
    run.send(KEEPER, mandate(0, true));
    run.restart();
    run.send(OTHER, reopen());
    let overdraft = json!({"settle": [[2, -150], [3, 150]]});
    let funder = json!({"funder": {"account": 2, "from": 0}});
    let both = [funder, overdraft.clone()].map(|line| run.sign(&[OTHER], line));
    assert_eq!(run.height(&both), ["ok", "suspended"]);
    assert_eq!(run.send(OTHER, overdraft.clone()), "on_hold");
    run.send(KEEPER, reopen());
    assert_eq!(run.send(OTHER, overdraft), "ok");
}

#[test]
fn a_held_funder_delays_neither_a_pledgee_nor_a_sweep() {
    let mut run = Run::new(protocol::VERSION);
    run.send(2, json!({"mandate": {"account": 4, "venue": KEEPER, "allow": true}}));
    run.send(KEEPER, pledge(9000));
    run.restart();
    for account in [0, 1] {
        assert_eq!(run.send(KEEPER, json!({"funder": {"account": account, "from": 4}})), "ok");
    }
    assert_eq!([OTHER, KEEPER].map(|venue| run.send(venue, reopen())), ["ok"; 2]);
    assert_eq!(run.takers_at(2000), [OTHER]);
    assert_eq!(run.send(KEEPER, pay(1, 2)), "on_hold");
    assert_eq!(run.send(KEEPER, json!({"sweep": {"from": 1, "to": 2, "keep": 0}})), "ok");
}

#[test]
fn a_reopen_below_a_used_id_is_dropped_and_one_above_is_recorded() {
    let mut run = Run::new(protocol::VERSION);
    let low = run.sign(&[KEEPER], reopen());
    run.send(KEEPER, pay(0, 1));
    run.restart();
    assert_eq!(run.height(&[low]), ["on_hold"]);
    assert_eq!(run.state.venues()[0].reopening, Some(Reopening::Due));
    assert_eq!(run.send(KEEPER, reopen()), "ok");
    assert_eq!(run.state.venues()[0].reopening, Some(Reopening::At(run.next_id)));

    let lines = [Transaction::Noop {}, Transaction::Reopen {}];
    assert!(Batch::sign(&run.chain, key(0), terms(0, 0), &lines).is_err(), "it must be alone");
    let old = Run::new(11).chain;
    assert!(batch(terms(0, 0), &lines[1..]).check_kinds(&old).is_err());
}

#[test]
fn a_defaulter_gains_nothing_by_reopening_after_its_pledge_has_run_out() {
    for (held_ms, grace_ms) in [(5000, 5000), (30 * DAY_MS, DAY_MS)] {
        let mut run = Run::new(protocol::VERSION);
        run.send(KEEPER, pledge(2000));
        run.restart();
        run.send(OTHER, reopen());
        assert_eq!(run.takers_at(1500), [0; 0]);
        // Neither a second restart nor a setback of the clock lets the pledge go.
        run.now = Timestamp(4000);
        run.restart();
        run.send(OTHER, reopen());
        assert_eq!(run.takers_at(3000), [0; 0]);
        assert_eq!(run.takers_at(1000 + held_ms), [0; 0]);
        run.send(KEEPER, reopen());
        assert_eq!(run.takers_at(1000 + held_ms + grace_ms), [OTHER]);
        assert_eq!(run.takers_at(1001 + held_ms + grace_ms), [KEEPER]);
    }
}

#[test]
fn a_hold_revives_no_pledge_that_lapsed_in_the_lost_heights_and_shortens_none() {
    for (until, taker) in [(2000, KEEPER), (9000, OTHER)] {
        let mut run = Run::new(protocol::VERSION);
        run.send(KEEPER, pledge(until));
        run.now = Timestamp(2001);
        run.restart();
        run.now = Timestamp(3000);
        assert_eq!([OTHER, KEEPER].map(|venue| run.send(venue, reopen())), ["ok"; 2]);
        assert_eq!([3000, 9000, 9001].map(|ms| run.takers_at(ms)), [[taker], [taker], [KEEPER]]);
    }
}

#[test]
#[should_panic(expected = "known limit a-lost-reopen-revives-a-pledge")]
fn a_second_restart_that_loses_a_reopen_revives_no_pledge() {
    let mut kept = Run::new(protocol::VERSION);
    kept.send(KEEPER, pledge(2000));
    kept.restart();
    // In the lost heights the keeper reopened, saw the pledge lapse, and spent.
    kept.now = Timestamp(5000);
    kept.restart();
    assert_eq!([OTHER, KEEPER].map(|venue| kept.send(venue, reopen())), ["ok"; 2]);
    assert!(kept.takers_at(5000) == [KEEPER], "known limit a-lost-reopen-revives-a-pledge");
}

#[test]
#[should_panic(expected = "known limit a-lost-hold-lets-a-pledge-lapse")]
fn a_second_restart_that_loses_the_whole_hold_lets_no_pledge_lapse() {
    let mut kept = Run::new(protocol::VERSION);
    kept.send(KEEPER, pledge(2000));
    // A first restart held the keeper in time, and every height since is lost.
    kept.now = Timestamp(5000);
    kept.restart();
    assert_eq!([OTHER, KEEPER].map(|venue| kept.send(venue, reopen())), ["ok"; 2]);
    assert!(kept.takers_at(5000) == [OTHER], "known limit a-lost-hold-lets-a-pledge-lapse");
}

#[test]
fn a_pledge_whose_release_was_lost_gives_nothing_until_its_keeper_has_reopened() {
    let mut run = Run::new(protocol::VERSION);
    run.send(KEEPER, pledge(9000));
    run.restart();
    run.send(OTHER, reopen());
    assert_eq!(run.send(OTHER, pay(0, 2)), "on_hold");
    assert_eq!(run.send(OTHER, json!({"restrict": {"account": 0, "to": "none"}})), "ok");
    run.send(KEEPER, reopen());
    assert_eq!(run.takers_at(2000), [KEEPER]);
}

#[test]
fn the_council_lifts_a_hold_for_pledgees_but_the_keeper_must_still_reopen() {
    let mut run = Run::new(protocol::VERSION);
    run.send(KEEPER, pledge(2000));
    run.restart();
    run.now = Timestamp(5000);
    let suspension = Suspension { venue: VenueId(KEEPER), pledgees: Pledgees::Keep };
    assert_eq!(run.order(OTHER, Order::Suspend(suspension)), "ok", "a held venue can carry it");
    run.send(OTHER, reopen());
    assert_eq!(run.send(OTHER, pay(0, 2)), "on_hold");
    assert_eq!(run.order(2, Order::LiftHold(VenueId(KEEPER))), "ok");
    assert_eq!([9000, 9001].map(|ms| run.takers_at(ms).len()), [1, 0]);
    run.order(2, Order::Resume(VenueId(KEEPER)));
    assert_eq!(run.send(KEEPER, pay(1, 2)), "on_hold");

    assert_eq!(run.order(2, Order::LiftHold(VenueId(3))), "bad_orders");
    assert_eq!(Run::new(11).order(2, Order::LiftHold(VenueId(KEEPER))), "bad_orders");
}

#[test]
fn an_upgrade_holds_every_venue_once_if_the_chain_has_ever_given_heights_up() {
    for (version, gave_up) in [(10, true), (11, true), (11, false)] {
        let mut run = Run::new(version);
        run.hand_over(version, gave_up);
        assert_eq!(run.send(KEEPER, pay(0, 1)), "ok", "the old rules hold nobody");
        let history = run.chain.latest().history();
        run.hand_over(protocol::VERSION, false);
        assert_eq!(run.send(KEEPER, pay(0, 1)), if gave_up { "on_hold" } else { "ok" });
        assert_eq!(run.chain.latest().history() != history, gave_up);
        assert_eq!(run.chain.keeps_read_keys_of(history), !gave_up);

        run.send(KEEPER, reopen());
        run.hand_over(protocol::VERSION, false);
        assert_eq!(run.send(KEEPER, pay(0, 1)), "ok");
    }
}

#[test]
fn a_successor_holds_every_venue_and_keeps_the_pledges_of_one_that_was_held() {
    let mut run = Run::new(protocol::VERSION);
    run.send(KEEPER, pledge(2000));
    run.restart();
    run.send(OTHER, reopen());
    assert_eq!(run.takers_at(5000), [0; 0]);
    run.state.clear_lapsed_pledges();

    let accounts_file = Some(AccountsFile { digest: Digest::default(), count: 6 });
    let genesis = Genesis { accounts: Vec::new(), accounts_file, ..run.chain.genesis().clone() };
    let mut listing = Listing::new(&genesis);
    for id in (0..6).map(AccountId) {
        listing.push(run.state.profiles().get(id).unwrap(), run.state.balance(id)).unwrap();
    }
    for (venue, leaf) in (0..).map(VenueId).zip(run.state.venues()) {
        listing.carry_over(venue, leaf.clone()).unwrap();
    }
    for decision in Decision::in_force(&genesis.assets, run.state.council().unwrap()) {
        listing.uphold(decision).unwrap();
    }
    (run.state, run.chain) = (listing.finish().unwrap(), Chain::new(genesis).unwrap());
    assert_eq!(run.send(OTHER, pay(2, 3)), "on_hold");
    assert_eq!([OTHER, KEEPER].map(|venue| run.send(venue, reopen())), ["ok"; 2]);
    assert_eq!(run.takers_at(9000), [OTHER]);
}
