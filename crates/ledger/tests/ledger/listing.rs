//! Any state that transactions can reach can be listed, and a listing gives no other.

use std::sync::Arc;

use crate::common::{World, block, genesis};
use tidewater_ledger::{Listing, Restore, State, Unfit, reference};
use tidewater_types::state::{Capped, Metering, Profile, Restriction};
use tidewater_types::{AccountId, AccountsFile, AssetId, Digest, Genesis, VenueId};

fn list(
    like: &Genesis,
    count: u32,
    accounts: &[(Profile, u64)],
) -> (Genesis, Result<State, Unfit>) {
    let accounts_file = Some(AccountsFile { digest: Digest::default(), count });
    let genesis = Genesis { accounts: Vec::new(), accounts_file, ..like.clone() };
    let mut listing = Listing::new(&genesis);
    let pushed = accounts.iter().try_for_each(|(profile, balance)| listing.push(profile, *balance));
    (genesis, pushed.and_then(|()| listing.finish()))
}

#[test]
fn a_listed_state_has_the_same_accounts_and_its_snapshot_needs_no_file() {
    let mut meters = 0;
    for seed in 0..40 {
        let mut world = World::new(seed, [0, 20, 700][seed as usize % 3]);
        let mut state = State::genesis(&world.genesis);
        let supplies = state.supplies();
        reference::execute(&mut state, block(&world.batches(2000)));
        state.root();
        let line = |id| {
            let mut profile = state.profiles().get(id).unwrap().clone();
            meters +=
                profile.metering.take_if(|one| matches!(**one, Metering::Meters(_))).iter().len();
            (profile, state.account(id).unwrap().balance)
        };
        let lines: Vec<_> = (0..state.account_count()).map(AccountId).map(line).collect();
        let (genesis, listed) = list(&world.genesis, state.account_count(), &lines);
        let mut listed = listed.unwrap();
        let [before, after] = [&state, &listed].map(|one| one.prove_account(AccountId(0)).summary);
        assert_eq!((after.balances, after.profiles), (before.balances, before.profiles));
        assert_eq!(listed.supplies(), supplies);

        let mut restore = Restore::new(&genesis, listed.root(), &listed.begin_snapshot()).unwrap();
        while let Some((index, piece)) = listed.next_piece() {
            assert!((piece.len() as u64) < Restore::max_part_bytes(&genesis, genesis.venues.len()));
            restore.add(index, &piece).unwrap();
        }
        assert_eq!(restore.finish().unwrap().root(), listed.root());
    }
    assert!(meters > 0, "no state had a meter");
}

#[test]
fn what_no_transaction_could_make_is_refused() {
    let plain = |asset, venue| Profile::new(AssetId(asset), VenueId(venue));
    let funded = |by| Profile { funder: Some(AccountId(by)), ..plain(0, 0) };
    let meter = |account, venue| {
        let capped = Capped { account: AccountId(account), venue: VenueId(venue) };
        Profile { metering: Some(Arc::new(Metering::MeterOf(capped))), ..plain(0, 0) }
    };
    let start = [(plain(0, 0), 1 << 62), (plain(1, 0), 0), (meter(0, 1), (1 << 63) - 1)];
    let judge = |count, last: &Profile, balance| {
        let accounts = [&start[..], &[(last.clone(), balance)]].concat();
        list(&genesis(3, 2, 0, Vec::new()), count, &accounts).1.map(drop).map_err(|unfit| unfit.0.0)
    };
    assert_eq!([judge(4, &funded(0), (1 << 62) - 1), judge(4, &meter(0, 2), 9)], [Ok(()); 2]);
    assert_eq!([judge(3, &plain(0, 0), 0), judge(5, &plain(0, 0), 0)], [Err(3), Err(4)]);
    assert_eq!([judge(4, &plain(0, 0), 1 << 62), judge(4, &meter(0, 2), 1 << 63)], [Err(3); 2]);
    let unfit = [
        plain(2, 0),
        plain(0, 3),
        Profile { mandates: [VenueId(3)].into_iter().collect(), ..plain(0, 0) },
        Profile { restriction: Restriction::All, ..meter(0, 2) },
    ];
    let funders = [1, 2, 3, 4].map(funded);
    let meters = [(0, 0), (0, 1), (0, 3), (1, 2), (2, 2), (3, 2)].map(|(on, of)| meter(on, of));
    for profile in unfit.iter().chain(&funders).chain(&meters) {
        assert_eq!(judge(4, profile, 0), Err(3), "{profile:?}");
    }
}
