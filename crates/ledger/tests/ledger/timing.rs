//! A height lists a batch in doubt only if it is known to have come before all that ends.

use serde_json::{Value, json};
use tidewater_ledger::{Block, Gathering, InDoubt, reference};
use tidewater_types::protocol::holding::NO_END_MS;
use tidewater_types::*;

use crate::common::{block, cosigned, sliced, terms};
use crate::holds::{KEEPER, OTHER, Run, pay, pledge};

const END: u64 = 5000;

struct Heights {
    run: Run,
    gathering: Gathering,
    height: Height,
}

/// How a batch comes to a height.
#[derive(Clone, Copy)]
enum Came {
    Timely,
    Doubtful,
    /// In doubt, in a parcel with this deadline.
    By(u64),
}
use Came::*;

impl Heights {
    fn of(version: u32) -> Self {
        Self { run: Run::new(version), gathering: Gathering::default(), height: Height(0) }
    }

    /// Account 0 is pledged to `OTHER` until `END`.
    fn pledged() -> Self {
        let mut heights = Self::of(13);
        assert_eq!(heights.run.send(KEEPER, pledge(END)), "ok");
        heights
    }

    /// Gives how many batches commit, and the deadline that each one which is left out needs.
    fn order(&mut self, ordered: &[(&Batch, Came)]) -> (usize, Vec<u64>) {
        let Self { run: Run { state, now, .. }, gathering, height } = self;
        let (time, mut doubts) = (Time::from(*now), InDoubt::default());
        for &(batch, came) in ordered {
            match came {
                Timely => {}
                Doubtful => doubts.add(batch, None),
                By(ms) => doubts.add(batch, Some(Timestamp(ms).into())),
            }
        }
        let ordered = ordered.iter().map(|it| it.0.clone()).collect();
        let (batches, left_out) =
            gathering.complete(ordered, &doubts, Default::default(), state, time);
        let block = Block { time, ..block(&batches) };
        let mut executed = reference::execute(state, block);
        *height = *height + 1;
        gathering.note(block, *height, state, || false, &mut executed.dropped);
        (executed.results.len(), left_out.iter().map(|it| it.due.ms.0).collect())
    }

    fn collateral(&self) -> u64 {
        self.run.state.balance(AccountId(0))
    }
}

fn undated(venue: u16, nonce: u64) -> BatchTerms {
    BatchTerms { deadline: None, ..terms(venue, nonce) }
}

fn until(ms: u64, terms: BatchTerms) -> BatchTerms {
    BatchTerms { deadline: Some(Timestamp(ms).into()), ..terms }
}

fn signed(terms: BatchTerms, cosigners: &[u16], line: Value) -> Batch {
    cosigned(terms, cosigners, &[serde_json::from_value(line).unwrap()])
}

#[test]
fn a_pledgees_debit_of_any_kind_is_listed_once_it_is_known_to_be_in_time() {
    let sweep = json!({"sweep": {"from": 0, "to": 2, "keep": 90}});
    for line in [pay(0, 2), sweep, json!({"net": [pay(3, 2), pay(0, 2)]})] {
        for came in [Timely, By(END)] {
            let (mut it, debit) =
                (Heights::pledged(), signed(undated(OTHER, 0), &[], line.clone()));
            // Nobody has vouched for a parcel's deadline that had passed.
            for doubt in [Doubtful, By(END + 1), By(999)] {
                assert_eq!(it.order(&[(&debit, doubt)]), (0, vec![END]));
            }
            assert_eq!((it.order(&[(&debit, came)]), it.collateral()), ((1, vec![]), 90));
        }
    }
}

#[test]
fn a_deadline_within_the_pledge_is_enough_even_for_a_cosigner() {
    for (venue, cosigners) in [(OTHER, &[][..]), (2, &[OTHER])] {
        let mut it = Heights::pledged();
        let debit = |ms| signed(until(ms, undated(venue, 0)), cosigners, pay(0, 2));
        assert_eq!(it.order(&[(&debit(END + 1), Doubtful)]), (0, vec![END]));
        assert_eq!((it.order(&[(&debit(END), Doubtful)]), it.collateral()), ((1, vec![]), 90));
    }
}

#[test]
fn no_doubt_keeps_out_what_the_end_of_a_pledge_would_not_change() {
    let mut it = Heights::pledged();
    let lines = [(OTHER, pay(2, 0)), (KEEPER, pay(0, 1)), (2, pay(0, 4)), (OTHER, pay(1, 2))];
    for (nonce, (venue, line)) in (0..).zip(lines) {
        assert_eq!(it.order(&[(&signed(undated(venue, nonce), &[], line), Doubtful)]), (1, vec![]));
    }
    let debit = |nonce| signed(undated(OTHER, nonce), &[], pay(0, 2));
    it.run.now = Timestamp(END + 1);
    assert_eq!((it.order(&[(&debit(8), Doubtful)]), it.collateral()), ((1, vec![]), 110));
    assert_eq!(it.run.send(KEEPER, pledge(NO_END_MS)), "ok");
    assert_eq!((it.order(&[(&debit(9), Doubtful)]), it.collateral()), ((1, vec![]), 100));
}

#[test]
fn a_pledge_counts_in_the_height_that_makes_it_and_only_if_its_keeper_does() {
    let debit = signed(undated(OTHER, 0), &[], pay(0, 2));
    for (maker, expected) in [(KEEPER, (1, vec![END])), (2, (2, vec![]))] {
        let made = signed(undated(maker, 0), &[], pledge(END));
        assert_eq!(Heights::of(13).order(&[(&made, Timely), (&debit, Doubtful)]), expected);
    }
}

#[test]
fn a_debit_that_has_waited_is_released_only_by_a_batch_that_is_in_time_for_it() {
    let chained = |nonce| BatchTerms { after: Some(Nonce(nonce - 1)), ..undated(OTHER, nonce) };
    let first = signed(undated(OTHER, 0), &[], pay(2, 3));
    let (between, debit) = (signed(chained(1), &[], pay(2, 3)), signed(chained(2), &[], pay(0, 2)));
    for (came, committed) in [(Timely, 3), (By(END), 3), (By(END + 1), 2), (Doubtful, 2)] {
        let mut it = Heights::pledged();
        assert_eq!(it.order(&[(&debit, Timely)]), (0, vec![]));
        assert_eq!(it.order(&[(&between, Timely), (&first, came)]), (committed, vec![]));
        assert_eq!(it.gathering.batches().count(), 0, "its venue is told to send it again");
    }
    assert_eq!(Heights::pledged().order(&[(&debit, Doubtful)]), (0, vec![END]));
}

#[test]
fn the_slice_that_completes_a_net_must_be_in_time_for_all_of_them() {
    let slice =
        |terms, index, trade| sliced(&signed(terms, &[], json!({"net": [trade]})), index, 2);
    let last = slice(until(END + 1, undated(OTHER, 1)), 1, pay(2, 3));
    for (first, end) in [
        (slice(undated(OTHER, 0), 0, pay(0, 2)), END),
        (slice(until(3000, undated(OTHER, 0)), 0, pay(3, 2)), 3000),
    ] {
        let mut it = Heights::pledged();
        assert_eq!(it.order(&[(&first, Timely)]), (0, vec![]));
        assert_eq!(it.order(&[(&last, Doubtful)]), (0, vec![end; 2]));
        assert_eq!(it.order(&[(&last, By(end))]), (2, vec![]));
    }
}

/// Its end would give the pledge another day.
#[test]
fn an_issuers_freeze_of_collateral_must_be_in_time_too() {
    let mut it = Heights::pledged();
    let order = Order::Asset { asset: AssetId(0), kind: None, issuer: Some(VenueId(2)) };
    assert_eq!(it.run.order(2, order), "ok");
    let freeze = |venue, account: u32| {
        signed(undated(venue, account.into()), &[], json!({"freeze": {"account": account}}))
    };
    assert_eq!(it.order(&[(&freeze(OTHER, 0), Doubtful), (&freeze(2, 1), Doubtful)]), (2, vec![]));
    assert_eq!(it.order(&[(&freeze(2, 0), Doubtful)]), (0, vec![END]));
    assert_eq!(it.order(&[(&freeze(2, 0), By(END))]), (1, vec![]));
}

/// The pledgee's day would otherwise be counted from a time that is long past.
#[test]
fn a_halt_or_a_freeze_ends_only_at_a_time_that_is_at_most_an_hour_behind() {
    let (asset, account) = (json!({"asset": 0}), json!({"account": 0}));
    for (begin, end, of) in [("halt", "resume", asset), ("freeze", "unfreeze", account)] {
        let mut it = Heights::pledged();
        let order = Order::Asset { asset: AssetId(0), kind: None, issuer: Some(VenueId(2)) };
        assert_eq!([it.run.order(2, order), it.run.send(2, json!({begin: of}))], ["ok"; 2]);
        let (end, due) = (signed(undated(2, 0), &[], json!({end: of})), it.run.now.0 + 3_600_000);
        for doubt in [Doubtful, By(due + 1)] {
            assert_eq!(it.order(&[(&end, doubt)]), (0, vec![due]));
        }
        assert_eq!(it.order(&[(&end, By(due))]), (1, vec![]));
    }
}

#[test]
#[should_panic(expected = "known limit a-late-halt-prolongs-a-pledge")]
fn a_halt_that_may_be_late_prolongs_no_pledge() {
    let mut it = Heights::pledged();
    let order = Order::Asset { asset: AssetId(0), kind: None, issuer: Some(VenueId(2)) };
    assert_eq!(it.run.order(2, order), "ok");
    for (nonce, kind, came) in [(0, "halt", Doubtful), (1, "resume", By(2 * END))] {
        it.run.now = it.run.now + 1;
        it.order(&[(&signed(undated(2, nonce), &[], json!({kind: {"asset": 0}})), came)]);
    }
    assert_eq!(it.run.takers_at(END + 1), [KEEPER], "known limit a-late-halt-prolongs-a-pledge");
}

#[test]
fn protocol_12_leaves_nothing_out() {
    let mut it = Heights::of(12);
    assert_eq!(it.run.send(KEEPER, pledge(END)), "ok");
    assert_eq!(it.order(&[(&signed(undated(OTHER, 0), &[], pay(0, 2)), Doubtful)]), (1, vec![]));
}
