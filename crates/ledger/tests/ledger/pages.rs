//! Proofs of whole pages of accounts.

use crate::common::{genesis, range};
use tidewater_ledger::State;
use tidewater_types::AccountId;
use tidewater_types::state::PagesProof;

#[test]
fn pages_prove_exactly_their_accounts_and_no_change_or_omission_verifies() {
    let accounts = vec![range(1500, 0, 0, 7), range(600, 1, 1, 9), range(3, 0, 1, 0)];
    let mut state = State::genesis(&genesis(2, 2, 0, accounts));
    let (root, asked) = (state.root(), [1, 2, 3, u32::MAX]);
    let proof = state.prove_pages(&asked);
    let expected = (1024..2103).map(AccountId).map(|id| (id, state.account(id).unwrap()));
    assert_eq!(proof.verify(root, &asked), Ok(expected.collect()));
    assert!(proof.verify(root, &[0, 2]).is_err());

    let lies: [fn(&mut PagesProof); 6] = [
        |proof| proof.pages[0].balances[1023] += 1,
        |proof| proof.pages[0].profiles[0].count += 1,
        |proof| _ = proof.pages[1].balances.pop(),
        |proof| proof.pages[1].balances.clear(),
        |proof| _ = proof.pages.pop(),
        |proof| proof.summary.accounts -= 1,
    ];
    for lie in lies {
        let mut false_proof = proof.clone();
        lie(&mut false_proof);
        assert!(false_proof.verify(root, &asked).is_err());
    }
}
