//! The ledger never forgets an id, and no thief leaves a new key without any.

use std::ops::RangeInclusive;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tidewater_ledger::{Block, Listing, State, reference};
use tidewater_types::protocol::ceilings::{FIRST_CEILING, FORGOTTEN_FROM, IDS_FOR_A_KEY};
use tidewater_types::protocol::{CYCLE_NONCES, MAX_NONCE_RUNS, MAX_OPEN_CYCLES, SPARE_LIMIT};
use tidewater_types::state::{LAST_CEILING, Pledge, VenueState};
use tidewater_types::*;

use crate::common::council::{
    self, FIRST_SPARE, approved, carried, freeing, key, ready, with_council,
};
use crate::common::{NOW, block, genesis, range, restored, terms, with_part};

/// Venue 0 is robbed, 1 is the thief's accomplice, and 2 carries the decrees.
const ROBBED: VenueId = VenueId(0);
/// The most ids that one batch ends.
const SPAN: u64 = SPARE_LIMIT / CYCLE_NONCES;
const NOOP: [Transaction; 1] = [Transaction::Noop {}];

fn on_nonces(venue: u16, nonces: RangeInclusive<u64>, cycle: Digest) -> Batch {
    let part = Part { cycle, spare: nonces.end() - nonces.start(), numbers: Vec::new() };
    with_part(terms(venue, *nonces.start()), Some(part), &[], &NOOP)
}

fn ending(venue: u16, ids: RangeInclusive<u64>) -> Batch {
    let nonces = Nonce::all_of(*ids.start()).start().0..=Nonce::all_of(*ids.end()).end().0;
    on_nonces(venue, nonces, Digest::default())
}

fn whole(id: u64) -> Batch {
    ending(0, id..=id)
}

fn reopening(id: u64) -> Batch {
    with_part(terms(0, id * CYCLE_NONCES), None, &[], &[Transaction::Reopen {}])
}

/// The first batch of a cycle, or else all the rest.
fn part_of(id: u64, is_first: bool) -> Batch {
    let (first, last) = Nonce::all_of(id).into_inner();
    on_nonces(0, if is_first { first.0..=first.0 } else { first.0 + 1..=last.0 }, Digest([7; 32]))
}

/// The accomplice drafts it, and it takes `id` of the robbed venue.
fn cosigned(drafters_id: u64, id: u64) -> Batch {
    let part = Part { cycle: Digest::default(), spare: CYCLE_NONCES - 1, numbers: vec![id] };
    with_part(terms(1, drafters_id * CYCLE_NONCES), Some(part), &[0], &NOOP)
}

struct Ledger {
    genesis: Genesis,
    state: State,
    next_key: usize,
    /// Every height so far, as the vectors have it.
    heights: Vec<Value>,
}

impl Ledger {
    fn new(protocol_version: u32) -> Self {
        let mut genesis = with_council(genesis(3, 1, 5, vec![range(1, 0, 0, 100)]));
        genesis.venues = Vec::from_iter((0..3).map(|at| key(FIRST_SPARE + at).public()));
        genesis.protocol_version = protocol_version;
        let state = State::genesis(&genesis);
        Self { genesis, state, next_key: FIRST_SPARE + 3, heights: Vec::new() }
    }

    fn leaf(&self) -> &VenueState {
        &self.state.venues()[ROBBED.index()]
    }

    fn has_used(&self, id: u64) -> bool {
        self.leaf().used.contains_all(Nonce::all_of(id))
    }

    fn drops(&mut self, batches: &[Batch]) -> Vec<DropReason> {
        let dropped = reference::execute(&mut self.state, block(batches)).dropped;
        dropped.into_iter().map(|(_, reason)| reason).collect()
    }

    fn new_key(&mut self) -> usize {
        self.next_key += 1;
        self.next_key - 1
    }

    /// Passes a decree in a height with `others`, and begins any epoch that it calls for.
    fn decree(&mut self, orders: Value, free_from: Option<u64>, others: Vec<Batch>) {
        let (before, number) = (self.state.council().unwrap().clone(), self.new_key());
        let mut decree =
            council::decree(&before, serde_json::from_value(orders).unwrap(), || number);
        if let Some(id) = free_from {
            decree.contributions = vec![freeing(number, id)];
        }
        let (decree, id) = (approved(decree, &before), self.state.venues()[2].first_fresh_id());
        let batches = [vec![carried(2, id * CYCLE_NONCES, decree.clone())], others].concat();
        let executed = reference::execute(&mut self.state, block(&batches));
        assert_eq!(executed.results[0].outcomes.get(0), Some(Outcome::Ok));
        let passed = self.state.council().unwrap().clone();
        let notes = if passed.pending.is_some() { ready(&passed, 0..4) } else { Vec::new() };
        self.state.take_notes(&notes, NOW + 5000);
        let hand_over = self.state.closing_decree().map(|_| decree.digest());
        self.heights.push(json!({
            "decree_digest": decree.digest(),
            "batches": Vec::from_iter(batches.iter().map(|batch| hex::encode(batch.bytes()))),
            "dropped": executed.dropped,
            "notes": notes,
            "state_root": self.state.root(),
            "then_hand_over": hand_over,
        }));
        hand_over.into_iter().for_each(|digest| self.state.begin_epoch(digest));
    }

    fn rekey(&mut self) {
        self.decree(json!([{"rekey": 0}]), None, Vec::new());
    }

    fn free_from(&mut self, id: u64) {
        self.decree(json!([{"suspend": 0}, {"rekey": 0}]), Some(id), Vec::new());
    }

    fn upgrade(&mut self, version: u32) {
        self.decree(json!([{"version": version}]), None, Vec::new());
    }

    /// The chain must still be in its first epoch.
    fn rekey_offline(&mut self) {
        let (chain, none) = (Chain::new(self.genesis.clone()).unwrap(), Digest::default());
        let base = Header {
            height: Height(1),
            previous: chain.id(),
            timestamp: NOW,
            first_position: Position(0),
            transactions: 0,
            order: none,
            results: none,
            state: none,
            resume: none,
            extension: chain.extension_after(None, &Frontier::default()),
        };
        let mut plan = Plan::after(&chain, base);
        plan.charter.venues[ROBBED.index()].key = key(self.new_key()).public();
        let sign = |number: u8| plan.sign(&chain, key(number.into()));
        let validators = (0..4).map(|id| (ValidatorId(id.into()), sign(id))).collect();
        let councillors = (0..2).map(|at| (at, sign(4 + at))).collect();
        chain.follow(HandOver { plan, validators, councillors }.into()).unwrap();
        self.state.enter_epoch(&chain.latest());
    }

    fn found_successor(&mut self) {
        self.state.end_ids_for_export();
        let accounts_file = Some(AccountsFile { digest: Digest::default(), count: 1 });
        let protocol_version = protocol::VERSION;
        self.genesis = Genesis {
            accounts: Vec::new(),
            accounts_file,
            protocol_version,
            ..self.genesis.clone()
        };
        let mut listing = Listing::new(&self.genesis);
        listing.push(self.state.profiles().get(AccountId(0)).unwrap(), 100).unwrap();
        for (venue, leaf) in (0..).map(VenueId).zip(self.state.venues()) {
            listing.carry_over(venue, leaf.clone()).unwrap();
        }
        self.state = listing.finish().unwrap();
    }

    /// What `withdraw --through` sends.
    fn withdraw(&mut self, ids: RangeInclusive<u64>) {
        let (mut next, end) = (ids.start() * CYCLE_NONCES, (ids.end() + 1) * CYCLE_NONCES);
        while next < end {
            let leaf = self.leaf();
            let run = leaf.used.runs().find(|run| run.end().0 >= next);
            if let Some(run) = run.as_ref().filter(|run| run.start().0 <= next) {
                next = run.end().0 + 1;
                continue;
            }
            let hole_end = run.map_or(end, |run| end.min(run.start().0));
            let whole_ids = (hole_end - next).min(SPARE_LIMIT) / CYCLE_NONCES;
            let stop = match next % CYCLE_NONCES == 0 && whole_ids > 0 {
                true => next + whole_ids * CYCLE_NONCES,
                false => hole_end.min((next / CYCLE_NONCES + 1) * CYCLE_NONCES),
            };
            let cycle = leaf.open_cycle(next / CYCLE_NONCES).unwrap_or_default();
            assert_eq!(self.drops(&[on_nonces(0, next..=stop - 1, cycle)]), []);
        }
    }
}

/// Batches that aim at the ceiling, at the room in the leaf, and at the ids of the next key.
fn thefts(dice: &mut ChaCha8Rng, ceiling: u64) -> Vec<Batch> {
    let (style, start) = (dice.random_range(0..6), ceiling - dice.random_range(1..4 * SPAN));
    let one = |nth: u64| {
        let id = match dice.random_range(0..4) {
            0 => ceiling - 3 + dice.random_range(0..6),
            1 => dice.random_range(ceiling..ceiling + 2 * IDS_FOR_A_KEY),
            2 => LAST_CEILING - 1,
            _ => ceiling - dice.random_range(1..4 * SPAN),
        };
        match (style, dice.random_range(0..5)) {
            (0, _) => whole(start - 2 * nth),
            (1, _) => part_of(start - nth, true),
            (_, 0) => ending(0, id.saturating_sub(dice.random_range(0..SPAN))..=id),
            (_, 1) => cosigned(dice.random_range(0..1 << 20), id),
            (_, 2) => part_of(id, dice.random()),
            (_, 3) => with_part(terms(0, Nonce::all_of(id).end().0), None, &[], &NOOP),
            _ => whole(id),
        }
    };
    (0..[MAX_NONCE_RUNS + 9, MAX_OPEN_CYCLES + 9, 40, 40, 40, 40][style] as u64).map(one).collect()
}

fn assert_keeps(before: &VenueState, after: &VenueState, seed: u64) {
    let is_kept = before.used.runs().all(|run| after.used.contains_all(run));
    assert!(is_kept && before.ceiling <= after.ceiling, "seed {seed}: an id was forgotten");
    assert!(Some(after.first_fresh_id()) <= after.ceiling, "seed {seed}: the ceiling was passed");
}

#[test]
fn used_nonces_never_shrink_and_after_any_thiefs_batches_a_new_key_can_pay() {
    let (mut kept_out, mut full) = (0, 0);
    for seed in 0..60 {
        let (mut ledger, mut dice) = (Ledger::new(12), ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..4 {
            let mut before = ledger.leaf().clone();
            let ceiling = before.ceiling.unwrap();
            for height in 0..4 {
                let drops = ledger.drops(&thefts(&mut dice, ceiling));
                kept_out += drops.iter().filter(|it| **it == DropReason::AboveCeiling).count();
                assert_keeps(
                    &std::mem::replace(&mut before, ledger.leaf().clone()),
                    ledger.leaf(),
                    seed,
                );
                assert_eq!(ledger.leaf().ceiling, Some(ceiling), "seed {seed}");
                if height == 2 && dice.random() {
                    // From here the thief can only bar ids, and tries those above the ceiling too.
                    ledger.decree(json!([{"suspend": 0}]), None, Vec::new());
                    for ids in [ceiling - 9..=ceiling - 1, ceiling..=ceiling + 99] {
                        let mut bar = api::BatchJson::from(&ending(0, ids));
                        bar.deadline = None;
                        ledger.drops(&[bar.try_into().unwrap()]);
                    }
                    assert!(ledger.leaf().barred.covers(ceiling..=ceiling), "seed {seed}");
                }
            }
            let is_first_epoch = ledger.state.council().unwrap().charter.epoch == Epoch(0);
            match dice.random_range(0..3) {
                0 => ledger.found_successor(),
                1 if is_first_epoch => ledger.rekey_offline(),
                // The thief goes on up to the last height of its key.
                _ => ledger.decree(json!([{"rekey": 0}]), None, thefts(&mut dice, ceiling)),
            }
            assert_keeps(&before, ledger.leaf(), seed);
            let (fresh, raised) = (ledger.leaf().first_fresh_id(), ledger.leaf().ceiling.unwrap());
            assert!(fresh + IDS_FOR_A_KEY <= raised && raised <= ceiling + IDS_FOR_A_KEY);

            let cycle = [part_of(fresh + 270104, true), part_of(fresh + 270104, false)];
            if !ledger.drops(&cycle).is_empty() {
                // The manual's cure for `too_many_runs`.
                full += 1;
                ledger.leaf().open.clone().into_iter().for_each(|(id, _)| ledger.withdraw(id..=id));
                let lowest = ledger.leaf().used.runs().map(|run| run.end().cycle());
                let lowest = lowest.filter(|id| id + 8 * SPAN > ceiling).min().unwrap();
                ledger.withdraw(lowest..=fresh - 1);
                ledger.drops(&cycle);
            }
            assert!(ledger.has_used(fresh + 270104), "seed {seed}: the new key cannot pay");
            assert_eq!(
                ledger.drops(&[whole(raised - 1), whole(raised)]),
                [DropReason::AboveCeiling]
            );
        }
    }
    assert!(kept_out > 1000 && full > 20, "{kept_out} met the ceiling, and {full} filled a leaf");
}

#[test]
fn spare_nonces_and_a_cosigners_id_count_against_the_ceiling() {
    let mut ledger = Ledger::new(12);
    let over = [ending(0, FIRST_CEILING - 1..=FIRST_CEILING), cosigned(1, FIRST_CEILING)];
    assert_eq!(ledger.drops(&over), [DropReason::AboveCeiling; 2]);
    assert!(ledger.state.venues().iter().all(|leaf| leaf.first_fresh_id() == 0));
    assert_eq!(ledger.drops(&[cosigned(1, FIRST_CEILING - 1)]), []);
    ledger.rekey();
    ledger.state = restored(&ledger.genesis, &mut ledger.state);
    assert_eq!(ledger.drops(&[cosigned(2, FIRST_CEILING)]), []);
    let others = ending(1, FIRST_CEILING..=FIRST_CEILING);
    assert_eq!(ledger.drops(&[others]), [DropReason::AboveCeiling], "only the new key's has risen");
}

#[test]
fn a_venue_whose_ids_were_high_before_the_upgrade_goes_on_with_them() {
    for highest in [3 * FIRST_CEILING, LAST_CEILING - 2] {
        let mut ledger = Ledger::new(11);
        assert_eq!(ledger.drops(&[whole(highest)]), []);
        ledger.upgrade(12);
        assert_eq!(ledger.leaf().ceiling, Some(LAST_CEILING.min(highest + 1 + IDS_FOR_A_KEY)));
        assert_eq!(ledger.drops(&[whole(highest + 1), whole(1)]), []);
    }
}

#[test]
fn the_upgrade_or_an_export_uses_up_just_the_ids_that_protocol_11_had_freed() {
    for leave in [|it: &mut Ledger| it.upgrade(12), Ledger::found_successor] {
        let (mut ledger, high) = (Ledger::new(11), 2 * FIRST_CEILING);
        let thiefs = ending(0, LAST_CEILING - 9..=LAST_CEILING - 1);
        assert_eq!(ledger.drops(&[whole(1), part_of(5, true), whole(high), thiefs]), []);
        ledger.free_from(2);
        assert_eq!(ledger.drops(&[part_of(5, true), part_of(6, true)]), []);
        leave(&mut ledger);
        assert!([1, 5, high].map(|id| ledger.has_used(id)) == [true; 3]);
        assert_eq!(ledger.leaf().ceiling, Some(high + 1 + IDS_FOR_A_KEY), "the top is left free");
        assert_eq!(ledger.drops(&[whole(2), part_of(6, false), whole(high + 1)]), []);
    }
}

#[test]
fn a_freeing_that_left_no_record_uses_up_even_the_ids_above_the_first_ceiling() {
    let (mut ledger, paid) = (Ledger::new(10), [7, 5_027_010_400_017, FORGOTTEN_FROM - 1]);
    assert_eq!(ledger.drops(&[&[whole(1)], &paid.map(whole)[..]].concat()), []);
    ledger.free_from(5);
    ledger.upgrade(12);
    assert_eq!(ledger.drops(&paid.map(whole)), [DropReason::NonceUsed; 3]);
    assert_eq!(ledger.leaf().ceiling, Some(FORGOTTEN_FROM + IDS_FOR_A_KEY));
    assert_eq!(ledger.drops(&[whole(4), whole(17_027_010_400_017)]), []);
}

/// The state is the same whether the highest id was a thief's or the venue's own, so only the venue
/// can say where its new ids begin.
#[test]
fn a_venue_whose_highest_freed_ids_stay_forgotten_pays_nothing_until_it_reopens() {
    let payment = |id: u64| {
        let sweep = Transaction::Sweep { from: AccountId(0), to: AccountId(1), keep: 0 };
        with_part(terms(0, id * CYCLE_NONCES), None, &[], &[sweep])
    };
    let cases = [(10, 7, true), (11, FORGOTTEN_FROM, true), (11, FORGOTTEN_FROM - 1, false)];
    for (version, freed, is_held) in cases {
        let mut ledger = Ledger::new(version);
        assert_eq!(ledger.drops(&[whole(FORGOTTEN_FROM - 2), whole(freed)]), []);
        ledger.free_from(5);
        ledger.decree(json!([{"resume": 0}, {"version": 12}]), None, Vec::new());
        let held = Vec::from_iter(ledger.state.council().unwrap().holds.iter().map(|it| it.venue));
        assert_eq!(held, Vec::from_iter(is_held.then_some(ROBBED)));
        let drops = ledger.drops(&[payment(FORGOTTEN_FROM)]);
        assert_eq!(drops, Vec::from_iter(is_held.then_some(DropReason::OnHold)));
        assert_eq!(ledger.drops(&[reopening(FORGOTTEN_FROM + 1)]), []);
        assert_eq!(ledger.drops(&[payment(FORGOTTEN_FROM + 2)]), []);
    }
}

/// A restart holds every venue, so only this upgrade shows whose hold disputes a pledge.
#[test]
fn a_hold_on_one_venue_disputes_only_the_pledges_that_it_gave_or_took_and_that_have_ended() {
    let (mut ledger, resumed_at) = (Ledger::new(11), NOW + 9000);
    let ended = resumed_at - 1;
    // Each is the keeper, the pledgee and the end of the pledge on one new account.
    let pledges = [(0, 1, ended), (1, 0, ended), (1, 2, ended), (1, 0, resumed_at)];
    for (id, (keeper, pledgee, until)) in (1..).zip(pledges) {
        let to = Restriction::Pledged(Pledge::new(VenueId(pledgee), until));
        let lines = [
            Transaction::Open { asset: AssetId(0) },
            Transaction::Restrict { account: AccountId(id), to },
        ];
        let first_nonce = u64::from(id) * CYCLE_NONCES;
        assert_eq!(ledger.drops(&[with_part(terms(keeper, first_nonce), None, &[], &lines)]), []);
    }
    assert_eq!(ledger.drops(&[whole(FORGOTTEN_FROM)]), []);
    ledger.free_from(5);
    ledger.decree(json!([{"resume": 0}, {"version": 12}]), None, Vec::new());
    reference::execute(&mut ledger.state, Block { time: resumed_at.into(), ..block(&[]) });

    let pledge = |id| ledger.state.account(AccountId(id)).unwrap().restriction.pledge().unwrap();
    assert_eq!([1, 2, 3, 4].map(|id| pledge(id).disputed), [true, true, false, false]);
}

#[test]
fn freed_ids_that_were_scattered_are_all_restored_and_leave_the_venue_room() {
    let mut ledger = Ledger::new(11);
    let scattered = |from: u64| (0..MAX_NONCE_RUNS as u64).map(move |nth| from + 2 * nth);
    for from in [1_000_000, 2_000_000] {
        assert_eq!(ledger.drops(&Vec::from_iter(scattered(from).map(whole))), []);
        ledger.free_from(0);
    }
    ledger.upgrade(12);
    assert!(scattered(1_000_000).chain(scattered(2_000_000)).all(|id| ledger.has_used(id)));
    assert_eq!(ledger.drops(&[whole(1), whole(10), whole(1_500_000)]), []);
}

/// Venue 1 frees ids under protocol 10, and venue 0 under 11. Then both meet their ceilings.
#[test]
fn the_vectors_of_ceilings_hold() {
    let mut ledger = Ledger::new(10);
    let (genesis_root, high) = (ledger.state.root(), 2 * FIRST_CEILING);
    let opening = |id| {
        let opens = vec![Transaction::Open { asset: AssetId(0) }; 6];
        with_part(terms(0, id * CYCLE_NONCES), None, &[], &opens)
    };
    let orders = json!([{"suspend": 1}, {"rekey": 1}, {"version": 11}]);
    ledger.decree(orders, Some(7), vec![ending(1, 3..=9)]);
    let thiefs = vec![whole(1), part_of(5, true), whole(high), whole(LAST_CEILING - 1)];
    ledger.decree(json!([{"suspend": 0}, {"rekey": 0}]), Some(2), thiefs);
    let orders = json!([{"resume": 0}, {"resume": 1}, {"version": 12}]);
    ledger.decree(orders, None, vec![part_of(5, true), part_of(6, true)]);
    let ceiling = ledger.leaf().ceiling.unwrap();
    let tries = vec![
        whole(5),
        ending(1, 8..=8),
        opening(9),
        ending(0, ceiling - 1..=ceiling),
        cosigned(FORGOTTEN_FROM, ceiling),
        cosigned(FORGOTTEN_FROM, ceiling - 1),
    ];
    ledger.decree(json!([{"rekey": 0}]), None, tries);
    let tries = vec![opening(10), whole(ceiling), whole(ceiling + IDS_FOR_A_KEY)];
    ledger.decree(json!([]), None, tries);

    pin("ceilings", &ledger, genesis_root);
}

/// Venue 0 tries to leave a suspension by its pledges, each time under another administrator.
#[test]
fn the_vectors_of_suspensions_hold() {
    let mut ledger = Ledger::new(12);
    ledger.genesis.accounts = vec![range(2, 0, 0, 100), range(1, 0, 1, 0)];
    ledger.state = State::genesis(&ledger.genesis);
    let (genesis_root, mut ids) = (ledger.state.root(), 1..);
    let mut sent = |venue, transactions: Value| {
        let transactions: Vec<Transaction> = serde_json::from_value(transactions).unwrap();
        with_part(terms(venue, ids.next().unwrap() * CYCLE_NONCES), None, &[], &transactions)
    };
    let pledge = |account: u32, venue: u16| {
        let to = json!({"pledged": {"venue": venue, "until": 1u64 << 50}});
        json!({"restrict": {"account": account, "to": to}})
    };
    let take = |account: u32| json!({"settle": [[account, -1], [2, 1]]});
    let suspend = json!([{"suspend": {"venue": 0, "pledgees": "keep"}}]);
    ledger.decree(suspend, None, vec![sent(0, json!([pledge(0, 0)]))]);
    ledger.rekey();
    for by in [2, 0, 0] {
        let tries = vec![sent(0, json!([take(0), pledge(1, 1)])), sent(1, json!([take(1)]))];
        assert_eq!(ledger.state.balance(AccountId(2)), 0);
        ledger.decree(json!([{"administer": {"venue": 0, "by": by}}]), None, tries);
    }
    assert_eq!(ledger.state.balance(AccountId(2)), 2);
    pin("suspensions", &ledger, genesis_root);
}

fn pin(name: &str, ledger: &Ledger, genesis_root: Digest) {
    let vectors = json!({
        "genesis": ledger.genesis,
        "chain_id": ledger.state.council().unwrap().chain,
        "genesis_root": genesis_root,
        "timestamp": NOW,
        "timestamp_of_notes": NOW + 5000,
        "heights": ledger.heights,
    });
    hold_vectors(12, name, &vectors);
}

/// Only the unreleased protocol's can be rewritten.
pub fn hold_vectors(version: u32, name: &str, vectors: &Value) {
    let path =
        format!("{}/../../vectors/protocol-{version}/{name}.json", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("WRITE_VECTORS").is_some() && version == protocol::VERSION {
        std::fs::write(&path, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(*vectors, serde_json::from_slice::<Value>(&std::fs::read(path).unwrap()).unwrap());
}
