//! The rules of a `net`, against the model that follows `docs/reference/ledger.md` word by word.
//!
//! Two bytes choose a ledger with funders, meters and restrictions, and one the signers. Each three
//! after that are a payment, which ends a trade or joins the next.

#![no_main]

#[path = "../../crates/ledger/tests/common/mod.rs"]
mod common;
#[allow(dead_code, reason = "the root is not compared")]
#[path = "../../crates/ledger/tests/ledger/model/mod.rs"]
mod model;

use common::{World, block, cosigned, terms};
use tidewater_ledger::{State, reference};
use tidewater_types::{AccountId, Net, Posting, Transaction};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&[low, high, signers], payments)) = input.split_first_chunk() else { return };
    let mut world = World::with_nets(u16::from_le_bytes([low, high]).into(), 0);
    let (mut net, mut postings) = (Net::default(), Vec::new());
    for &[from, to, code] in payments.as_chunks().0 {
        let amount = match i64::from(code >> 1) {
            small @ ..120 => small + 1,
            large => i64::MAX >> (large - 120),
        };
        let posting = |(id, delta): (u8, _)| Posting { account: AccountId(id.into()), delta };
        postings.extend([(from, -amount), (to, amount)].map(posting));
        if code & 1 == 0 {
            let trade = Transaction::Settle(std::mem::take(&mut postings));
            if trade.as_ref().check().is_ok() {
                net.push(&trade.into()).unwrap();
            }
        }
    }
    if net.check().is_err() {
        return;
    }
    let venue = u16::from(signers & 3);
    let cosigners = Vec::from_iter((0..4).filter(|&n| n != venue && signers >> (2 + n) & 1 == 1));
    let mut batches = world.batches(20);
    batches.push(cosigned(terms(venue, 1 << 30), &cosigners, &[net.into()]));

    let (mut state, mut model) =
        (State::genesis(&world.genesis), model::Model::new(&world.genesis));
    assert_eq!(reference::execute(&mut state, block(&batches)), model.execute(&batches));
    for (account, id) in model.accounts.iter().zip(0..) {
        assert_eq!(state.balance(AccountId(id)), account.balance);
    }
    let outstanding = state.council().unwrap().assets.iter().map(|asset| asset.outstanding);
    assert_eq!(state.supplies(), Vec::from_iter(outstanding));
});
