//! After a restart nothing of a venue's moves until it reopens, and that costs no pledgee anything.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tidewater_ledger::{Block, Decision, Listing, State, reference};
use tidewater_types::protocol::holding::NO_END_MS;
use tidewater_types::state::{Pledge, Reopening};
use tidewater_types::*;

use crate::common::council::{approved, decree, key, with_council};
use crate::common::{batch, cosigned, genesis, range, restored, terms};

/// Venue `v` keeps the accounts `2v` and `2v + 1`, with 100 in each.
pub const KEEPER: u16 = 0;
pub const OTHER: u16 = 1;
pub const DAY_MS: u64 = 24 * 60 * 60 * 1000;

pub struct Run {
    pub chain: Chain,
    pub state: State,
    pub now: Timestamp,
    /// Each height so far, as the vectors have it.
    pub heights: Vec<Value>,
    noted_hand_overs: usize,
    next_id: u64,
}

pub fn pay(from: u32, to: u32) -> Value {
    json!({"settle": [[from, -10], [to, 10]]})
}

pub fn pledge(until: u64) -> Value {
    json!({"restrict": {"account": 0, "to": {"pledged": {"venue": OTHER, "until": until}}}})
}

pub fn mandate(account: u32, allow: bool) -> Value {
    json!({"mandate": {"account": account, "venue": OTHER, "allow": allow}})
}

fn release() -> Value {
    json!({"restrict": {"account": 0, "to": "none"}})
}

pub fn reopen() -> Value {
    json!({"reopen": {}})
}

impl Run {
    pub fn new(protocol_version: u32) -> Self {
        let accounts = (0..3).map(|venue| range(2, 0, venue, 100)).collect();
        let genesis = Genesis { protocol_version, ..with_council(genesis(3, 1, 10, accounts)) };
        let (state, chain) = (State::genesis(&genesis), Chain::new(genesis).unwrap());
        Self {
            chain,
            state,
            now: Timestamp(1000),
            heights: Vec::new(),
            noted_hand_overs: 0,
            next_id: 0,
        }
    }

    pub fn hand_over(&mut self, version: u32, gives_up: bool) {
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
    pub fn restart(&mut self) {
        self.hand_over(self.chain.latest().charter().version_handed_on(), true);
        self.height(&[]);
    }

    pub fn sign(&mut self, signers: &[u16], line: Value) -> Batch {
        self.next_id += 1;
        let (deadline, first) = (Some(Time::MAX), Nonce::all_of(self.next_id).start().0);
        let terms = BatchTerms { deadline, ..terms(signers[0], first) };
        cosigned(terms, &signers[1..], &[serde_json::from_value(line).unwrap()])
    }

    /// Gives the outcome of each batch's one line, or `on_hold`.
    pub fn height(&mut self, batches: &[Batch]) -> Vec<&'static str> {
        let block = Block { time: self.now.into(), first_position: Position(0), batches };
        let (committing, root) = (self.state.count_committing(block), self.state.root());
        let (executed, undo) = self.state.with_undo(|state| reference::execute(state, block));
        assert_eq!(self.state.before(&[&undo], |_| ()).0, root, "the height can be undone");
        assert_eq!(committing, executed.results.len() as u64);
        assert_eq!(restored(self.chain.genesis(), &mut self.state).root(), self.state.root());
        let new = Vec::from_iter(self.chain.hand_overs().into_iter().skip(self.noted_hand_overs));
        self.noted_hand_overs += new.len();
        self.heights.push(json!({
            "hand_overs": hex::encode(api::Epochs { hand_overs: new }.encode()),
            "timestamp": self.now,
            "batches": Vec::from_iter(batches.iter().map(|batch| hex::encode(batch.bytes()))),
            "state_root": self.state.root(),
        }));
        let answer = |batch: &Batch| {
            let result = executed.results.iter().find(|it| it.batch == batch.digest());
            let is_held = executed.dropped.contains(&(batch.digest(), DropReason::OnHold));
            result.map_or(if is_held { "on_hold" } else { "dropped" }, |it| {
                it.outcomes.get(0).unwrap().code()
            })
        };
        batches.iter().map(answer).collect()
    }

    pub fn send(&mut self, venue: u16, line: Value) -> &'static str {
        let batch = self.sign(&[venue], line);
        self.height(&[batch])[0]
    }

    pub fn order(&mut self, carrier: u16, order: Order) -> &'static str {
        let council = self.state.council().unwrap();
        let decree = Decree { deadline: Time::MAX, ..decree(council, vec![order], || 0) };
        self.send(carrier, json!({"decree": approved(decree, council)}))
    }

    fn reopen_all(&mut self) {
        assert_eq!([OTHER, KEEPER, 2].map(|venue| self.send(venue, reopen())), ["ok"; 3]);
    }

    fn pledge(&self) -> Option<Pledge> {
        self.state.profiles().get(AccountId(0)).unwrap().restriction.pledge()
    }

    /// Who can take from account 0 at the time `ms`.
    pub fn takers_at(&mut self, ms: u64) -> Vec<u16> {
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
        // A setback of the clock does not let the pledge go.
        assert_eq!(run.takers_at(4000), [0; 0]);
        assert_eq!(run.takers_at(3000), [0; 0]);
        assert_eq!(run.takers_at(1000 + held_ms), [0; 0]);
        run.send(KEEPER, reopen());
        assert_eq!(run.takers_at(1000 + held_ms + grace_ms), [OTHER]);
        assert_eq!(run.takers_at(1001 + held_ms + grace_ms), [KEEPER]);
    }
}

#[test]
fn a_restart_revives_no_pledge_that_lapsed_in_a_kept_height_and_shortens_none() {
    for (until, taker) in [(2000, KEEPER), (9000, OTHER)] {
        let mut run = Run::new(protocol::VERSION);
        run.send(KEEPER, pledge(until));
        run.takers_at(2001);
        run.restart();
        run.now = Timestamp(3000);
        run.reopen_all();
        assert_eq!([3000, 9000, 9001].map(|ms| run.takers_at(ms)), [[taker], [taker], [KEEPER]]);
    }
}

#[test]
fn a_pledge_does_not_lapse_while_its_pledgee_is_held() {
    for is_lifted_by_order in [false, true] {
        let mut run = Run::new(protocol::VERSION);
        run.send(KEEPER, pledge(2000));
        run.restart();
        run.send(KEEPER, reopen());
        assert_eq!(run.takers_at(5000), [0; 0]);
        if is_lifted_by_order {
            run.order(KEEPER, Order::LiftHold(VenueId(OTHER)));
            assert_eq!(run.takers_at(9000), [0; 0]);
        } else {
            run.send(OTHER, reopen());
            assert_eq!(run.takers_at(9000), [OTHER]);
        }
        assert_eq!(run.takers_at(9001), [KEEPER]);
    }
}

/// The pledge ended at 2,000, and the chain is restarted at 5,000. In the lost heights it may have
/// lapsed, after any `reopen`. Or a hold kept it in force, or its pledgee took the collateral.
fn disputed(earlier_restarts: usize) -> Run {
    let mut run = Run::new(protocol::VERSION);
    run.send(KEEPER, mandate(0, true));
    run.send(KEEPER, pledge(2000));
    for _ in 0..earlier_restarts {
        run.restart();
        run.now = Timestamp(4000);
        run.height(&[]);
        // This one makes no height.
        run.hand_over(protocol::VERSION, true);
    }
    run.now = Timestamp(5000);
    run.restart();
    run.reopen_all();
    run
}

#[test]
fn a_pledge_that_may_have_lapsed_in_lost_heights_pays_neither_side() {
    for earlier_restarts in 0..3 {
        let mut run = disputed(earlier_restarts);
        assert_eq!([5000, 1500, 30 * DAY_MS].map(|ms| run.takers_at(ms).len()), [0; 3]);
        assert_eq!(run.send(OTHER, pay(0, 2)), "restricted");
        assert_eq!(run.send(KEEPER, json!({"funder": {"account": 1, "from": 0}})), "ok");
        assert_eq!(
            run.send(KEEPER, json!({"settle": [[1, -150], [2, 150]]})),
            "insufficient_funds"
        );
    }
}

#[test]
fn each_side_can_end_a_dispute_only_in_the_others_favour() {
    let to_third = json!({"pledged": {"venue": 2, "until": NO_END_MS}});
    let to_third = json!({"restrict": {"account": 0, "to": to_third}});
    let mut run = disputed(1);
    for line in [release(), pledge(5001), pledge(NO_END_MS - 1), to_third] {
        assert_eq!(run.send(KEEPER, line), "not_authorised");
    }
    assert_eq!(run.send(OTHER, pledge(NO_END_MS)), "not_authorised");
    assert_eq!(run.send(KEEPER, pledge(NO_END_MS)), "ok");
    assert_eq!(run.takers_at(30 * DAY_MS), [OTHER]);

    let mut run = disputed(1);
    assert_eq!(run.send(OTHER, release()), "ok");
    assert_eq!(run.send(KEEPER, pay(0, 2)), "ok");

    let pledge = Pledge { disputed: true, ..Pledge::new(VenueId(OTHER), Timestamp(9000)) };
    let line = [Transaction::Restrict { account: AccountId(0), to: Restriction::Pledged(pledge) }];
    assert!(Batch::sign(&run.chain, key(0), terms(0, 0), &line).is_err(), "only a restart may");
}

#[test]
fn the_council_can_end_a_dispute_either_way() {
    for (void_pledges, line, taker) in
        [(false, pledge(NO_END_MS), OTHER), (true, release(), KEEPER)]
    {
        let (mut run, venue) = (disputed(1), VenueId(KEEPER));
        run.order(OTHER, Order::Suspend(Suspension { venue, pledgees: Pledgees::Keep }));
        run.order(OTHER, Order::Administer(Administration { venue, by: VenueId(2), void_pledges }));
        assert_eq!(run.send(2, line), "ok");
        run.order(OTHER, Order::Resume(venue));
        assert_eq!(run.takers_at(6000).first(), Some(&taker));
    }
}

/// Whatever is lost, and whenever the two reopen: once the keeper has had the account back, the
/// pledgee never takes from it. And the keeper has it back only if the pledge lapsed at a height
/// that was kept, and the pledgee could take from it in that same history.
#[test]
fn across_any_restarts_no_pledge_comes_back_and_none_lapses_unseen() {
    let mut ends = BTreeSet::new();
    for seed in 0..100 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut run = Run::new(protocol::VERSION);
        let genesis = run.chain.genesis().clone();
        run.send(KEEPER, pledge(rng.random_range(1000..9000)));
        let mut kept = vec![(restored(&genesis, &mut run.state), run.now)];
        let (mut had_its_chance, mut has_lapsed, mut takers) = (true, false, Vec::new());
        for _ in 0..10 {
            let now = run.now + rng.random_range(0..1500);
            run.now = now;
            match rng.random_range(0..7) {
                0 | 1 => {
                    kept.truncate(rng.random_range(1..=kept.len()));
                    let (base, time) = kept.last_mut().unwrap();
                    // An empty height gives the copy its time.
                    (run.state, run.now) = (restored(&genesis, base), *time);
                    run.height(&[]);
                    let stops = state::Stops::of(run.state.council().unwrap());
                    let account = run.state.account(AccountId(0)).unwrap();
                    let is_over = |_| {
                        matches!(stops.pledge_state(&account, *time), state::PledgeState::Lapsed(_))
                    };
                    had_its_chance = run.pledge().is_none_or(is_over);
                    run.now = now;
                    run.restart();
                }
                2..6 => _ = run.send(rng.random_range(0..2), reopen()),
                _ => {}
            }
            takers = run.takers_at(now.0);
            assert!(!(has_lapsed && takers.contains(&OTHER)), "seed {seed}: it came back");
            assert!(had_its_chance || !takers.contains(&KEEPER), "seed {seed}: it lapsed unseen");
            has_lapsed |= takers.contains(&KEEPER);
            had_its_chance |= takers.contains(&OTHER);
            kept.push((restored(&genesis, &mut run.state), now));
        }
        ends.insert((takers, run.pledge().is_some_and(|it| it.disputed)));
    }
    let wanted = [(vec![], false), (vec![], true), (vec![KEEPER], false), (vec![OTHER], false)];
    assert_eq!(ends, wanted.into());
}

#[test]
fn a_pledge_whose_release_was_lost_gives_nothing_until_its_keeper_has_reopened() {
    let mut run = Run::new(protocol::VERSION);
    run.send(KEEPER, pledge(9000));
    run.restart();
    run.send(OTHER, reopen());
    assert_eq!(run.send(OTHER, pay(0, 2)), "on_hold");
    assert_eq!(run.send(OTHER, release()), "ok");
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
fn a_successor_holds_every_venue_and_disputes_a_pledge_that_only_a_hold_had_kept() {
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
    assert_eq!(run.takers_at(9000), [0; 0]);
    assert_eq!(run.send(KEEPER, pledge(NO_END_MS)), "ok");
    assert_eq!(run.takers_at(9000), [OTHER]);
}

/// Random pledges, debits and reopenings through restarts and setbacks, which the Go ledger replays.
#[test]
fn the_vectors_of_holds_hold() {
    let (mut run, mut rng) = (Run::new(12), ChaCha8Rng::seed_from_u64(4));
    let mut seen = BTreeSet::new();
    for height in 1..80 {
        let restarts = if height % 10 == 0 { rng.random_range(1..3) } else { 0 };
        (0..restarts).for_each(|_| run.hand_over(12, true));
        run.now = run.now + rng.random_range(0..300) + 300 * restarts - 50;
        let batches = [(); 3].map(|()| {
            let (account, anyone) = (rng.random_range(0..6), rng.random_range(0..3));
            let pledge = run.state.profiles().get(AccountId(account)).unwrap().restriction.pledge();
            let (keeper, pledgee) = (account as u16 / 2, pledge.map_or(anyone, |it| it.venue.0));
            let restrict = |to| json!({"restrict": {"account": account, "to": to}});
            let until =
                |until: u64| restrict(json!({"pledged": {"venue": pledgee, "until": until}}));
            let (venue, line) = match rng.random_range(0..14) {
                0..4 => (keeper, until(run.now.0 + rng.random_range(0..900) - 100)),
                4 => (keeper, until(NO_END_MS)),
                5 | 6 => (pledgee, restrict(json!("none"))),
                7 => (keeper, pay(account, (account + 1) % 6)),
                8 | 9 => (pledgee, pay(account, (account + 1) % 6)),
                _ => (anyone, reopen()),
            };
            run.sign(&[venue], line)
        });
        seen.extend(run.height(&batches));
    }
    // Only a dispute is `restricted` here.
    assert!(
        ["restricted", "on_hold", "pledge_lapsed"].iter().all(|it| seen.contains(it)),
        "{seen:?}"
    );
    super::ceilings::hold_vectors(
        12,
        "holds",
        &json!({"genesis": run.chain.genesis(), "heights": run.heights}),
    );
}
