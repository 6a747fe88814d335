//! Reviews of random drafts, held against what the ledger then does.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tidewater_ledger::{Block, Decision, Listing, State, reference};
use tidewater_types::api::BatchJson;
use tidewater_types::protocol::VERSION;
use tidewater_types::state::{Pledge, Profile};
use tidewater_types::*;

use super::{Stake, totals};

const ACCOUNTS: u32 = 8;
const VENUES: u16 = 4;
const BALANCE: u64 = 100;

/// Any two have the same keepers, and other pledges, mandates and administrators.
fn ledger(dice: &mut StdRng, protocol_version: u32) -> State {
    let key = |seed| SecretKey::from_seed([seed as u8; 32]).public();
    let file: LedgerFile = toml::from_str("venues = 4\nassets = ['USD']").unwrap();
    let mut listing = Listing::new(&Genesis {
        protocol_version,
        accounts_file: Some(AccountsFile { digest: Digest::default(), count: ACCOUNTS }),
        council: Some(Council { threshold: 1, notice_s: 0, members: vec![key(9)] }),
        ..file.test_genesis("", (0..VENUES).map(key).collect(), vec![])
    });
    let mut venue = || VenueId(dice.random_range(0..VENUES));
    for account in 0..ACCOUNTS as u16 {
        let mut profile = Profile::new(AssetId(0), VenueId(account % VENUES));
        profile.mandates = [venue()].into_iter().collect();
        if venue().0 < 2 {
            profile.restriction = Restriction::Pledged(Pledge::new(venue(), Timestamp(9)));
        }
        listing.push(&profile, BALANCE).unwrap();
    }
    let taken_over = Administration { venue: venue(), by: venue(), void_pledges: venue().0 < 2 };
    listing
        .uphold(Decision::Suspended { venue: taken_over.venue, key: None, honours_pledges: false })
        .unwrap();
    listing.uphold(Decision::Administered(taken_over)).unwrap();
    listing.finish().unwrap()
}

fn batch(signers: &[VenueId], payer: u32, amount: i64) -> Batch {
    let payment = json!({"settle": [[payer, -amount], [(payer + 1) % ACCOUNTS, amount]]});
    let json = BatchJson {
        chain: Digest::default(),
        venue: signers[0],
        first_nonce: Nonce(0),
        deadline: Some(Timestamp(9).into()),
        valid_until: None,
        signing: None,
        after: None,
        part: None,
        slice: None,
        cosigners: signers[1..].into(),
        txs: vec![serde_json::from_value(payment).unwrap()],
        signature: Signature::BLANK,
        cosignatures: vec![Signature::BLANK; signers.len() - 1],
    };
    json.try_into().unwrap()
}

/// What the batch takes from `payer`.
fn taken(mut state: State, batch: Batch, payer: u32) -> i128 {
    let block = Block { time: Timestamp(1).into(), first_position: Position(0), batches: &[batch] };
    reference::execute(&mut state, block);
    (BALANCE - state.balance(AccountId(payer))).into()
}

/// A signer loses whatever the others could not have taken without it.
#[test]
fn a_signer_never_loses_more_than_its_review_said() {
    let mut losses_of_collateral = 0;
    for seed in 0..2000 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let (version, payer) = (dice.random_range(10..=VERSION), dice.random_range(0..ACCOUNTS));
        let signers = Vec::from_iter((0..dice.random_range(2..=3)).map(VenueId));
        let reader = signers[dice.random_range(0..signers.len())];
        let others = Vec::from_iter(signers.iter().copied().filter(|&one| one != reader));
        let (proved, draft) = (ledger(dice, version), batch(&signers, payer, 7));
        let stake = |id| {
            Stake::of(reader, &proved.account(id).unwrap(), &draft.signers(), Rules::of(version))
        };
        let said = totals(&draft, |id| Some((AssetId(0), stake(id)))).pop().unwrap_or_default();

        let later = || ledger(&mut StdRng::seed_from_u64(!seed), version);
        let lost = taken(later(), draft, payer) - taken(later(), batch(&others, payer, 7), payer);
        assert!(lost <= said.pay + said.pay_if_pledged, "seed {seed}");
        assert!(said.pay_if_pledged == 0 || reader == signers[0] || version == 10, "seed {seed}");
        losses_of_collateral += usize::from(lost > said.pay);
    }
    assert!(losses_of_collateral > 20, "the drafts must reach that case");
}
