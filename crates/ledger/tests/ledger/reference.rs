//! The reference against a model that follows `docs/reference/ledger.md` word by word, with no
//! thought of speed, and the incremental root against one built from nothing by
//! `docs/reference/formats.md`.

use std::collections::BTreeSet;

use crate::common::council::{FIRST_SPARE, Politics, key, with_council};
use crate::common::{World, block};
use crate::model::Model;
use rand::RngExt;
use tidewater_ledger::{Hasher, OneThread, Partitioning, State, reference};
use tidewater_types::*;

#[test]
fn the_reference_follows_the_rules_and_its_root_equals_a_rebuild_with_any_simd() {
    let hashers = Hasher::available();
    let mut seen = BTreeSet::new();
    for seed in 0..120 {
        let mut world = World::of_protocol_9(seed, [0, 10, 400][seed as usize % 3]);
        let (mut state, mut model) = (State::genesis(&world.genesis), Model::new(&world.genesis));
        assert_eq!(state.root(), model.root(), "seed {seed}, genesis");
        for &hasher in &hashers {
            for _ in 0..world.rng.random_range(1..4) {
                let batches = world.batches(300);
                let executed = reference::execute(&mut state, block(&batches));
                assert_eq!(executed, model.execute(&batches), "seed {seed}");
                let outcomes = executed.results.iter().flat_map(|result| result.outcomes.iter());
                seen.extend(outcomes.map(|outcome| match outcome {
                    Outcome::Drew(draws) if draws.len() > 2 => "several draws",
                    outcome => outcome.code(),
                }));
            }
            let partitioning = Partitioning::new(1 + seed as usize % 5);
            let root = state.root_with(&mut OneThread, partitioning, hasher);
            assert_eq!(root, model.root(), "seed {seed}, {hasher:?}");
        }

        let (root, count) = (state.root(), state.account_count());
        for id in (0..40).chain(count.saturating_sub(40)..count + 2).map(AccountId) {
            let expected = model.accounts.get(id.index()).cloned();
            assert_eq!(state.account(id), expected);
            assert_eq!(state.prove_account(id).verify(root, id), Ok(expected));
        }
    }
    assert_eq!(seen.len(), 12, "not every outcome came up: {seen:?}");
}

#[test]
fn nets_and_shortfalls_follow_the_rules_and_keep_every_supply() {
    let mut seen = BTreeSet::new();
    for seed in 0..400 {
        let mut world = World::with_nets(seed, [0, 10][seed as usize % 2]);
        let (mut state, mut model) = (State::genesis(&world.genesis), Model::new(&world.genesis));
        for _ in 0..8 {
            let batches = world.batches(80);
            let executed = reference::execute(&mut state, block(&batches));
            assert_eq!(executed, model.execute(&batches), "seed {seed}");
            for outcome in executed.results.iter().flat_map(|result| result.outcomes.iter()) {
                let Outcome::Netted(netted) = outcome else { continue };
                seen.extend((netted.draws.len() > 2).then_some("several draws"));
                seen.extend(netted.trades.iter().map(|trade| match trade {
                    Outcome::Drew(_) => "drew by itself",
                    Outcome::Failed(why) if why.shortfalls().len() > 2 => "several short",
                    trade => trade.code(),
                }));
            }
        }
        let supplies =
            Vec::from_iter(state.council().unwrap().assets.iter().map(|it| it.outstanding));
        assert_eq!((state.root(), state.supplies()), (model.root(), supplies), "seed {seed}");
    }
    assert_eq!(seen.len(), 10, "not every outcome of a trade came up: {seen:?}");
}

#[test]
fn issues_redemptions_and_pledges_follow_the_rules() {
    let mut seen = BTreeSet::new();
    for seed in 0..200 {
        let mut world = World::with_nets(seed, 0);
        let (mut state, mut model) = (State::genesis(&world.genesis), Model::new(&world.genesis));
        let batches = world.batches(2000).into_iter().filter(|batch| !batch.is_net());
        for batch in batches.map(|batch| [batch]) {
            let executed = reference::execute(&mut state, block(&batch));
            assert_eq!(executed, model.execute(&batch), "seed {seed}");
            let outcomes = executed.results.iter().flat_map(|result| result.outcomes.iter());
            let new = batch[0].transactions().zip(outcomes).filter(|it| it.0.needs_protocol_10());
            seen.extend(new.map(|(one, outcome)| (one.encode()[0], outcome.code())));
        }
        assert_eq!(state.root(), model.root(), "seed {seed}");
    }
    // A pledge has five outcomes, an issue five, and a redemption six, with nobody suspended.
    assert_eq!(seen.len(), 5 + 5 + 6, "not every outcome came up: {seen:?}");
}

#[test]
fn numbered_batches_follow_the_rules_and_a_snapshot_keeps_their_open_cycles() {
    let (mut trades, mut other_cycles, mut open) = (0, 0, 0);
    for seed in 0..120 {
        let mut world = World::new(seed, 0);
        let (mut state, mut model) = (State::genesis(&world.genesis), Model::new(&world.genesis));
        for first in [0, 0, 5, 5, 1 << 40, 1 << 40] {
            let batches = world.numbered(first, 40);
            let executed = reference::execute(&mut state, block(&batches));
            assert_eq!(executed, model.execute(&batches), "seed {seed}");
            assert_eq!(state.root(), model.root(), "seed {seed}");
            trades += executed.results.iter().filter(|one| !one.numbers.is_empty()).count();
            other_cycles +=
                executed.dropped.iter().filter(|one| one.1 == DropReason::OtherCycle).count();
            open += state.venues()[0].open.len();

            state = crate::common::restored(&world.genesis, &mut state);
        }
    }
    assert!(trades.min(other_cycles).min(open) > 100, "{trades}, {other_cycles}, {open}");
}

#[test]
fn a_private_chain_follows_the_rules_and_declines_only_from_protocol_12() {
    let mut declined = [0; 2];
    for seed in 0..400 {
        let (mut world, mut politics) = (World::with_nets(seed, 0), Politics::new(seed));
        let is_old = seed % 8 == 0;
        let (private, protocol_version) = (true, if is_old { 11 } else { 12 });
        let genesis = Genesis { private, protocol_version, ..with_council(world.genesis.clone()) };
        let (mut state, mut model) = (State::genesis(&genesis), Model::new(&genesis));
        for _ in 0..20 {
            let mut batches = world.batches(100);
            politics.meddle(state.council().unwrap(), &mut batches);
            let mut executed = reference::execute(&mut state, block(&batches));
            executed.results.iter_mut().for_each(|result| result.salt = None);
            assert_eq!(executed, model.execute(&batches), "seed {seed}");
            for outcome in executed.results.iter().flat_map(|result| result.outcomes.iter()) {
                let is_declined = |it: &Outcome| it.code() == "declined";
                declined[0] += usize::from(is_declined(&outcome));
                if let Outcome::Netted(netted) = outcome {
                    declined[1] += netted.trades.iter().filter(is_declined).count();
                }
            }
        }
    }
    assert!(declined.iter().all(|&count| count > 100), "{declined:?}");
}

#[test]
fn protocol_13_follows_the_rules_on_open_and_private_chains() {
    for seed in 0..300 {
        let (mut world, mut politics) = (World::with_nets(seed, 0), Politics::new(seed));
        let (private, protocol_version) = (seed % 2 == 0, 13);
        let genesis = Genesis { private, protocol_version, ..with_council(world.genesis.clone()) };
        let (mut state, mut model) = (State::genesis(&genesis), Model::new(&genesis));
        for _ in 0..20 {
            let mut batches = world.batches(100);
            politics.meddle(state.council().unwrap(), &mut batches);
            let mut executed = reference::execute(&mut state, block(&batches));
            executed.results.iter_mut().for_each(|result| result.salt = None);
            assert_eq!(executed, model.execute(&batches), "seed {seed}");
            let ids = (0..state.account_count()).map(AccountId);
            let balances = model.accounts.iter().map(|it| it.balance);
            assert!(ids.map(|id| state.balance(id)).eq(balances), "seed {seed}");
        }
    }
}

#[test]
fn decrees_notes_and_epochs_follow_the_rules_and_a_snapshot_keeps_them() {
    let (mut seen, mut orders, mut series) = (BTreeSet::new(), BTreeSet::new(), 0);
    for seed in 0..300 {
        let (mut world, mut politics) = (World::with_nets(seed, 0), Politics::new(seed));
        // The later ones can free ids, until a decree raises their version.
        let protocol_version = if seed < 60 { 12 } else { 10 + seed as u32 % 2 };
        let genesis = Genesis { protocol_version, ..with_council(world.genesis.clone()) };
        let (mut state, mut model) = (State::genesis(&genesis), Model::new(&genesis));
        for height in 0..40 {
            let (mut batches, council) = (world.batches(60), state.council().unwrap().clone());
            politics.meddle(&council, &mut batches);
            let executed = reference::execute(&mut state, block(&batches));
            assert_eq!(executed, model.execute(&batches), "seed {seed}");
            let (notes, now) = politics.notes(&council);
            state.take_notes(&notes, now);
            model.take_notes(&notes, now);
            assert_eq!(state.council().map(|it| &**it), model.council.as_ref(), "seed {seed}");
            assert_eq!(state.root(), model.root(), "seed {seed}");

            for result in &executed.results {
                seen.extend(result.outcomes.iter().map(|outcome| outcome.code()));
                let batch = batches.iter().find(|batch| batch.digest() == result.batch).unwrap();
                let has_passed = result.outcomes.get(0).unwrap().code() == "ok";
                for decree in batch.decree().iter().filter(|_| has_passed) {
                    orders.extend(decree.orders.iter().map(|order| order.encode()[0]));
                }
            }
            if height % 4 == 0 {
                state = crate::common::restored(&genesis, &mut state);
            }
            assert_eq!(state.closing_decree().is_some(), model.has_ended());
            // Now and then a height is ordered after the last.
            if model.has_ended() && height % 3 != 0 {
                state.begin_epoch(Digest([height; 32]));
                model.begin_epoch(Digest([height; 32]));
            }
        }
        let council = state.council().unwrap();
        let outstanding = council.assets.iter().map(|asset| asset.outstanding);
        assert_eq!(Vec::from_iter(outstanding), state.supplies(), "seed {seed}");
        series += council.charter.series.len();
    }
    assert_eq!(seen.len(), 23, "not every outcome came up: {seen:?}");
    assert_eq!(orders.len(), 15, "not every kind of order passed: {orders:?}");
    assert!(series > 10, "ids were freed only {series} times");
}

#[test]
fn an_earlier_state_is_read_with_its_root_and_the_present_one_is_left_as_it_was() {
    for seed in 0..30 {
        let mut world = World::with_nets(seed, [0, 10, 400][seed as usize % 3]);
        let (genesis, mut politics) = (with_council(world.genesis.clone()), Politics::new(seed));
        let (mut state, mut model) = (State::genesis(&genesis), Model::new(&genesis));
        let mut past = Vec::new();
        for height in 0..12 {
            let (mut batches, council) = (world.batches(100), state.council().unwrap().clone());
            politics.meddle(&council, &mut batches);
            let ((notes, now), root) = (politics.notes(&council), state.root());
            let ((), undo) = state.with_undo(|state| {
                if model.has_ended() {
                    state.begin_epoch(Digest([height; 32]));
                    model.begin_epoch(Digest([height; 32]));
                }
                assert_eq!(reference::execute(state, block(&batches)), model.execute(&batches));
                state.take_notes(&notes, now);
                model.take_notes(&notes, now);
            });
            past.push((root, undo));

            let undone = &past[world.rng.random_range(0..past.len())..];
            let undos = Vec::from_iter(undone.iter().map(|(_, undo)| undo));
            let (root, (last, proof)) = state.before(&undos, |state| {
                let last = AccountId(state.account_count() - 1);
                (last, state.prove_account(last))
            });
            assert!(root == undone[0].0 && proof.verify(root, last).is_ok(), "seed {seed}");
            assert!(state.prove_account(last).verify(model.root(), last).is_ok(), "seed {seed}");
        }
    }
}

/// All that the API can ask of a state about the accounts around its last.
fn every_read(state: &State) -> impl PartialEq + use<> {
    let last = state.account_count() - 1;
    let accounts = [0, last, last + 1, last + 2, last + 1024, u32::MAX].map(AccountId);
    let venues = Vec::from_iter((0..=state.venues().len() as u16).map(VenueId));
    let mut told = Vec::new();
    for kind in [Asked::Account, Asked::Label, Asked::Page, Asked::Onward] {
        for (&venue, account) in venues.iter().flat_map(|it| accounts.map(|id| (it, id))) {
            told.push(state.answer(&Question { salt: Salt([0; _]), venue, account, kind }));
        }
    }
    let pages = state.prove_pages(&accounts.map(|id| id.0 / protocol::PAGE_ACCOUNTS as u32));
    let nonces = Vec::from_iter(venues.iter().map(|&it| state.prove_nonces(it).encode()));
    let accounts = accounts.map(|id| (state.account(id), state.prove_account(id).encode()));
    (told, accounts, pages.encode(), nonces, state.prove_council().encode())
}

#[test]
fn an_earlier_state_answers_every_question_as_it_did_then() {
    for seed in 0..30 {
        let mut world = World::with_nets(seed, [0, 10, 400][seed as usize % 3]);
        let genesis = Genesis { private: seed % 4 != 0, ..with_council(world.genesis.clone()) };
        let (mut state, mut politics) = (State::genesis(&genesis), Politics::new(seed));
        let mut past = Vec::new();
        for height in 0..12 {
            let (mut batches, council) = (world.batches(100), state.council().unwrap().clone());
            politics.meddle(&council, &mut batches);
            let ((notes, now), answers) = (politics.notes(&council), every_read(&state));
            let ((), undo) = state.with_undo(|state| {
                if state.closing_decree().is_some() {
                    state.begin_epoch(Digest([height; 32]));
                }
                reference::execute(state, block(&batches));
                state.take_notes(&notes, now);
            });
            past.push((answers, undo));

            let undone = &past[world.rng.random_range(0..past.len())..];
            let undos = Vec::from_iter(undone.iter().map(|(_, undo)| undo));
            assert!(state.before(&undos, every_read).1 == undone[0].0, "seed {seed}");
        }
    }
}

#[test]
fn bars_follow_the_rules_through_suspensions_and_new_keys_and_a_snapshot_keeps_them() {
    let mut kept_out = 0;
    for seed in 0..80 {
        let (mut world, mut politics) = (World::new(seed, 0), Politics::new(seed));
        let mut genesis = with_council(world.genesis.clone());
        genesis.protocol_version = (10 + seed as u32 % 8).min(protocol::VERSION);
        let (mut state, mut model) = (State::genesis(&genesis), Model::new(&genesis));
        for height in 0..60 {
            let mut batches = world.numbered_and_ended(u64::from(height) / 2, 6);
            politics.meddle(state.council().unwrap(), &mut batches);
            let before = state.venues().to_vec();
            let executed = reference::execute(&mut state, block(&batches));
            assert_eq!(executed, model.execute(&batches), "seed {seed}");
            batches.retain(|it| executed.dropped.contains(&(it.digest(), DropReason::OtherCycle)));
            batches.retain(|it| before[it.terms().venue.index()].barred.overlaps(it.ids()));
            kept_out += batches.len();
            let (notes, now) = politics.notes(state.council().unwrap());
            state.take_notes(&notes, now);
            model.take_notes(&notes, now);
            if model.has_ended() {
                state.begin_epoch(Digest([height; 32]));
                model.begin_epoch(Digest([height; 32]));
            }
            assert_eq!(state.root(), model.root(), "seed {seed}");
            state = crate::common::restored(&genesis, &mut state);
        }
    }
    assert!(kept_out > 20, "only {kept_out} batches met a bar");
}

#[test]
fn a_new_key_in_an_offline_hand_over_renews_its_venues_quota_and_no_other() {
    let mut renewed = 0;
    for seed in 0..20 {
        let mut world = World::new(seed, 10);
        let mut genesis = with_council(world.genesis.clone());
        let mut keys = (FIRST_SPARE..).map(|number| key(number).public());
        genesis.venues.iter_mut().for_each(|venue| *venue = keys.next().unwrap());
        let (mut state, mut model) = (State::genesis(&genesis), Model::new(&genesis));
        let chain = Chain::new(genesis).unwrap();
        let extension = chain.extension_after(None, &Frontier::default());
        let none = Digest::default();
        let base = Header {
            height: Height(1),
            previous: chain.id(),
            timestamp: crate::common::NOW,
            first_position: Position(0),
            transactions: 0,
            order: none,
            results: none,
            state: none,
            resume: none,
            extension,
        };
        for venue in [0, 1, 0, 2].map(VenueId) {
            let mut plan = Plan::after(&chain, base);
            plan.charter.venues[venue.index()].key = keys.next().unwrap();
            renewed += model.opened[venue.index()];
            model.rekey_offline(venue, &plan);
            let sign = |number: u8| plan.sign(&chain, key(number.into()));
            let validators = (0..4).map(|id| (ValidatorId(id.into()), sign(id))).collect();
            let councillors = (0..2).map(|at| (at, sign(4 + at))).collect();
            chain.follow(HandOver { plan, validators, councillors }.into()).unwrap();
            state.enter_epoch(&chain.latest());

            let batches = [world.batches(1000), world.numbered_and_ended(1 << 30, 6)].concat();
            assert_eq!(reference::execute(&mut state, block(&batches)), model.execute(&batches));
            assert_eq!(state.root(), model.root(), "seed {seed}");
        }
    }
    assert!(renewed > 100, "only {renewed} accounts were given back");
}
