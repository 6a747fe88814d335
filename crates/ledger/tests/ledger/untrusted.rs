//! Snapshots and proofs: honest ones pass, and nothing else does.

use crate::common::{World, batch, block, genesis, range, terms};
use bytes::Bytes;
use rand::RngExt;
use rand::seq::SliceRandom;
use tidewater_ledger::{Restore, RestoreError, State, Threads, reference};
use tidewater_types::{AccountId, AccountProof, AssetId, NonceProof, Transaction, VenueId, Wire};

/// A world of several pieces, after some business.
fn busy(seed: u64) -> (World, State) {
    let mut world = World::new(seed, 1500);
    let mut state = State::genesis(&world.genesis);
    reference::execute(&mut state, block(&world.batches(2000)));
    state.root();
    (world, state)
}

fn pieces(state: &mut State) -> Vec<(u32, Bytes)> {
    std::iter::from_fn(|| state.next_piece()).collect()
}

fn spoil(bytes: &Bytes, world: &mut World) -> Bytes {
    let mut bytes = bytes.to_vec();
    let at = world.rng.random_range(0..bytes.len());
    match world.rng.random_range(0..4) {
        0 => bytes.truncate(at),
        1 => bytes.extend([0, world.rng.random_range(0..3)]),
        _ => bytes[at] ^= 1 << world.rng.random_range(0..8),
    }
    bytes.into()
}

#[test]
fn a_snapshot_is_of_its_root_however_many_blocks_run_meanwhile() {
    for seed in 0..20 {
        let ((mut world, mut state), (_, mut still)) = (busy(seed), busy(seed));
        let (root, manifest) = (state.root(), state.begin_snapshot());
        let (mut blocks, mut made) = (Vec::new(), Vec::new());
        loop {
            blocks.push(world.batches(500));
            reference::execute(&mut state, block(&blocks[blocks.len() - 1]));
            let Some(piece) = state.next_piece() else { break };
            made.push(piece);
        }
        assert_eq!((&manifest, &made), (&still.begin_snapshot(), &pieces(&mut still)));

        let mut restore = Restore::new(&world.genesis, root, &manifest).unwrap();
        assert_eq!(restore.piece_count() as usize, made.len());
        made.push(made[0].clone());
        made.shuffle(&mut world.rng);
        made.iter().for_each(|(index, piece)| restore.add(*index, piece).unwrap());
        let mut restored = restore.finish().unwrap();
        assert_eq!(restored.root(), root);
        blocks.iter().for_each(|batches| _ = reference::execute(&mut restored, block(batches)));
        assert_eq!(restored.root(), state.root(), "seed {seed}");
    }
}

struct Scoped;

impl Threads for Scoped {
    fn each<T: Send>(&mut self, items: &mut [T], work: impl Fn(usize, &mut T) + Sync) {
        let (items, work) = (items.iter_mut().enumerate(), &work);
        std::thread::scope(|scope| {
            items.for_each(|(at, it)| _ = scope.spawn(move || work(at, it)))
        });
    }
}

#[test]
fn a_snapshot_that_threads_read_is_the_same_state_and_fails_for_any_bad_piece() {
    for (seed, width) in [(0, 1), (1, 2), (2, 3), (3, 64)] {
        let (mut world, mut state) = busy(seed);
        let (root, manifest, made) = (state.root(), state.begin_snapshot(), pieces(&mut state));
        let genesis = world.genesis.clone();
        let read_with = |bad: u32, instead: Option<Bytes>| {
            let read =
                |at| if at == bad { instead.clone() } else { Some(made[at as usize].1.clone()) };
            Restore::new(&genesis, root, &manifest).unwrap().read_all(&mut Scoped, width, read)
        };
        for (index, piece) in &made {
            assert!(read_with(*index, Some(spoil(piece, &mut world))).is_err());
            assert_eq!(read_with(*index, None).unwrap_err(), RestoreError::MissingPiece(*index));
        }
        let mut restored = read_with(u32::MAX, None).unwrap();
        assert_eq!((&restored.begin_snapshot(), &pieces(&mut restored)), (&manifest, &made));
        let batches = world.batches(2000);
        for state in [&mut state, &mut restored] {
            reference::execute(state, block(&batches));
        }
        assert_eq!(restored.root(), state.root());
    }
}

#[test]
fn a_new_snapshot_abandons_one_that_is_half_done() {
    let (mut world, mut state) = busy(1);
    state.begin_snapshot();
    state.next_piece();
    reference::execute(&mut state, block(&world.batches(2000)));
    let mut restore = Restore::new(&world.genesis, state.root(), &state.begin_snapshot()).unwrap();
    pieces(&mut state).iter().for_each(|(index, piece)| restore.add(*index, piece).unwrap());
    assert_eq!(restore.finish().unwrap().root(), state.root());
}

#[test]
fn accounts_opened_across_the_end_of_a_piece_are_in_the_next_snapshot_only() {
    let opens = [batch(terms(0, 0), &vec![Transaction::Open { asset: AssetId(0) }; 40])];
    for accounts in [0, 65_530, 65_536] {
        let genesis = genesis(1, 1, 40, vec![range(accounts, 0, 0, 3)]);
        let mut state = State::genesis(&genesis);
        for expected in [accounts, accounts + 40] {
            let root = state.root();
            let mut restore = Restore::new(&genesis, root, &state.begin_snapshot()).unwrap();
            reference::execute(&mut state, block(&opens));
            pieces(&mut state).iter().for_each(|(at, piece)| restore.add(*at, piece).unwrap());
            let mut restored = restore.finish().unwrap();
            assert_eq!((restored.account_count(), restored.root()), (expected, root));
        }
    }
}

#[test]
fn spoiled_manifests_and_pieces_are_refused_and_change_nothing() {
    let (mut world, mut state) = busy(2);
    let (root, manifest) = (state.root(), state.begin_snapshot());
    let pieces = pieces(&mut state);
    for _ in 0..500 {
        let spoiled = spoil(&manifest, &mut world);
        assert!(Restore::new(&world.genesis, root, &spoiled).is_err());
    }
    let empty = Restore::new(&world.genesis, root, &manifest).unwrap();
    assert_eq!(empty.finish().unwrap_err(), RestoreError::MissingPiece(0));

    let mut restore = Restore::new(&world.genesis, root, &manifest).unwrap();
    for (index, piece) in &pieces {
        for _ in 0..2 {
            for _ in 0..200 {
                assert!(restore.add(*index, &spoil(piece, &mut world)).is_err());
            }
            assert!(restore.add(index + 1, piece).is_err() && restore.add(!index, piece).is_err());
            restore.add(*index, piece).unwrap();
        }
        assert!(restore.add(*index, &spoil(piece, &mut world)).is_err());
    }
    assert_eq!(restore.finish().unwrap().root(), root);
}

#[test]
fn spoiled_or_misdirected_proofs_are_refused() {
    let (mut world, mut state) = busy(3);
    let (root, absent) = (state.root(), AccountId(state.account_count()));
    let (account, nonces) = (state.prove_account(AccountId(0)), state.prove_nonces(VenueId(1)));
    let nonces = nonces.unwrap();
    assert_eq!(nonces.verify(root, VenueId(1)).ok().as_ref(), state.used_nonces(VenueId(1)));
    for _ in 0..5000 {
        let spoiled = AccountProof::decode(&spoil(&account.encode(), &mut world));
        assert!(!spoiled.is_ok_and(|proof| proof.verify(root, AccountId(0)).is_ok()));
        let spoiled = NonceProof::decode(&spoil(&nonces.encode(), &mut world));
        assert!(!spoiled.is_ok_and(|proof| proof.verify(root, VenueId(1)).is_ok()));
    }
    // Sibling leaves that are equal share a proof, so the demand is for the truth, not for an
    // error.
    for id in (0..=absent.0).chain([u32::MAX]).map(AccountId) {
        let same_proof = state.prove_account(id) == account;
        assert_eq!(account.verify(root, id).ok(), same_proof.then(|| state.account(id)));
    }
    assert!(state.prove_account(absent).verify(root, AccountId(0)).is_err());
    assert!(nonces.verify(root, VenueId(0)).is_err() && nonces.verify(root, VenueId(3)).is_err());
}
