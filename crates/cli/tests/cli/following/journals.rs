//! What a journal remembers of an id holds through repeats, outages and hand-overs.

use std::time::Duration;

use tidewater_client::{Cycle, Error, JournalError, Options, Settled, Stage as Progress, Venue};
use tidewater_node::wall_clock;
use tidewater_settings::{KeyFile, KeyUse};
use tidewater_types::{
    AccountId, Epoch, Header, Height, Instruction, RoomChange, Transaction, VenueId,
};

use super::stage::{REOPENED_AT, Role, Stage, payment, venue_key};
use super::{in_time, settle_or_repeat};

/// Begins the id 1 while nobody answers, and gives up once it is in the journal.
async fn begin_in_an_outage(stage: &Stage, venue: &Venue, cycle: Cycle) {
    (0..4).for_each(|id| stage.cast(id, Role::Silent));
    let length = || stage.path("journal").metadata().unwrap().len();
    let empty = length();
    tokio::select! {
        _ = venue.settle(1, cycle) => panic!("nobody answers"),
        () = super::commands::until(|| length() > empty) => {}
    }
    // A request that is on its way must meet the silence too.
    tokio::time::sleep(Duration::from_secs(1)).await;
}

#[tokio::test]
async fn a_repeat_keeps_the_cut_off_of_the_first_try() {
    let (not_after, (stage, branch)) = (Some(wall_clock() + 3_600_000), Stage::start().await);
    let venue = stage.venue().await;
    begin_in_an_outage(&stage, &venue, Cycle { not_after, ..payments(1) }).await;
    stage.serve(&branch);
    in_time(venue.settle(1, payments(1))).await.unwrap();
    assert_eq!(branch.batch().terms().deadline.map(|it| it.ms), not_after);
}

#[tokio::test]
async fn a_cut_off_that_an_earlier_signing_outlasts_is_refused_and_nothing_is_sent() {
    let cut_off = wall_clock() + 3_600_000;
    for first in [None, Some(cut_off + 1)] {
        let (stage, branch) = Stage::start().await;
        let venue = stage.venue().await;
        branch.stall_at(branch.height());
        tokio::select! {
            _ = venue.settle(1, Cycle { not_after: first, ..payments(1) }) => panic!("it stalls"),
            () = async {
                while venue.stage(1).await == Progress::New {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            } => {}
        }
        let length = || stage.path("journal").metadata().unwrap().len();
        let (before, not_after) = (length(), Some(cut_off));
        let repeat = in_time(venue.settle(1, Cycle { not_after, ..payments(1) })).await;
        assert_eq!((repeat.unwrap_err().code(), length()), ("cut_off_refused", before));

        branch.stall_at(u64::MAX);
        in_time(venue.settle(1, Cycle { not_after: first, ..payments(1) })).await.unwrap();
        in_time(venue.settle(1, Cycle { not_after, ..payments(1) })).await.expect("it was in time");
    }
}

#[tokio::test]
async fn a_cycle_that_another_machine_paid_after_the_cut_off_is_no_success() {
    let (stage, _) = Stage::start().await;
    let paid = headers(in_time(stage.venue().await.settle(1, payments(1))).await)[0].timestamp;
    std::fs::remove_file(stage.path("journal")).unwrap();
    let venue = stage.venue().await;
    let by = |cut_off| in_time(venue.settle(1, Cycle { not_after: Some(cut_off), ..payments(1) }));
    assert_eq!(by(paid - 1).await.unwrap_err().code(), "paid_late");
    assert!(in_time(venue.settle(1, payments(1))).await.is_ok(), "its receipts can be had");
    assert!(by(paid).await.is_ok());

    let short = serde_json::from_str::<Transaction>(r#"{"settle": [[0, -5000], [1, 5000]]}"#);
    let short = Cycle::new(vec![short.unwrap()]);
    in_time(venue.settle(2, short.clone())).await.unwrap();
    let repeat = in_time(venue.settle(2, Cycle { not_after: Some(paid - 1), ..short })).await;
    assert!(repeat.is_ok(), "it paid nothing, and its caller needs the failure");
}

#[tokio::test]
async fn every_given_up_id_is_unfinished_again_and_resuming_repeats_a_withdrawal() {
    let (stage, old) = Stage::start().await;
    old.run_ahead(600_000);
    in_time(stage.venue().await.settle(1, Cycle::new(vec![payment()]))).await.unwrap();
    std::fs::remove_file(stage.path("journal")).unwrap();
    let venue = stage.venue().await;
    assert!(in_time(venue.paid(1)).await.unwrap().is_final);
    assert!(in_time(venue.withdraw(2)).await.unwrap().is_empty());

    stage.serve(&old.hand_over_at(2, true).reopen());
    venue.client().ask_for_hand_overs().await.unwrap();
    assert_eq!(venue.unfinished().await, [1, 2]);
    assert!(venue.stage(1).await != Progress::Finished, "the journal itself must know");
    assert_eq!(in_time(venue.resume(2)).await.unwrap_err().code(), "before_restart");
    assert!(in_time(venue.paid(2)).await.unwrap().is_withdrawn);
    assert_eq!(in_time(venue.settle(1, payments(2))).await.unwrap_err().code(), "before_restart");
    settle_or_repeat(&venue, 1, Cycle::new(vec![payment()])).await.unwrap();
    assert!(venue.unfinished().await.is_empty());
}

fn payments(count: usize) -> Cycle {
    Cycle::new(vec![payment(); count])
}

fn headers(settled: Result<Vec<Settled>, Error>) -> Vec<Header> {
    settled.unwrap().iter().map(|one| one.receipt().unwrap().certified.header).collect()
}

#[tokio::test]
async fn receipts_below_the_base_outlive_pruning_and_only_the_given_up_batch_is_paid_again() {
    for not_after in [None, Some(wall_clock() + 3_600_000)] {
        let (stage, old) = Stage::start().await;
        let cycle = || Cycle { not_after, ..payments(3073) };
        let before = headers(in_time(stage.venue().await.settle(1, cycle())).await);
        let new = old.hand_over_at(5, true).reopen().idle(4);
        new.prune_below(9);
        stage.serve(&new);
        for _ in 0..2 {
            let venue = stage.venue().await;
            let after = headers(settle_or_repeat(&venue, 1, cycle()).await);
            assert_eq!((&after[..3], after[3].epoch()), (&before[..3], Epoch(1)));
            let marks = Vec::from_iter(after.iter().map(|it| venue.client().is_anchored(it)));
            // The base names its parent, and nothing joins the first.
            assert_eq!(marks, [false, true, true, true]);
            let paid = in_time(venue.paid(1)).await.unwrap();
            assert_eq!((paid.batches.len(), paid.is_final, paid.is_anchored), (4, true, false));
            assert_eq!((new.height(), venue.unfinished().await), (11, vec![]));
        }
        std::fs::remove_file(stage.path("journal")).unwrap();
        let forgetful = in_time(stage.venue().await.settle(1, cycle())).await;
        assert!(matches!(forgetful, Err(Error::UsedBefore(1))));
        assert_eq!(new.height(), 11);
    }
}

#[tokio::test]
async fn a_receipt_from_the_lost_side_of_a_pruned_fork_is_refuted_by_the_leaf() {
    let (stage, lost) = Stage::start().await;
    headers(in_time(stage.venue().await.settle(1, payments(1))).await);
    let new = lost.fork_at(2).idle(10).hand_over_at(12, true).reopen();
    new.prune_below(8);
    stage.serve(&new);
    assert_eq!(stage.venue().await.unfinished().await, [1]);
    let repeated = in_time(stage.venue().await.settle(1, payments(1))).await;
    assert_eq!(repeated.unwrap_err().code(), "before_restart");
}

/// The base's position is beyond the receipt's, so the hand-over alone does not refute it.
#[tokio::test]
async fn the_leaf_refutes_such_a_receipt_although_the_kept_side_has_paid_more() {
    let (stage, lost) = Stage::start().await;
    headers(in_time(stage.venue().await.settle(1, payments(1))).await);
    let new = lost.fork_at(2).pay(2).pay(3).idle(8).hand_over_at(12, true).reopen();
    new.prune_below(8);
    stage.serve(&new);
    let repeated = in_time(stage.venue().await.settle(1, payments(1))).await;
    assert_eq!(repeated.unwrap_err().code(), "before_restart");
}

#[tokio::test]
async fn a_partly_paid_id_whose_receipts_are_pruned_is_not_said_to_have_ended() {
    let (stage, whole) = Stage::start().await;
    headers(in_time(stage.venue().await.settle(1, payments(1025))).await);
    std::fs::remove_file(stage.path("journal")).unwrap();
    let half = whole.fork_at(3).idle(2);
    half.prune_below(5);
    stage.serve(&half);
    let venue = stage.venue().await;
    let keep_committing = async {
        loop {
            half.idle(1);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        paid = in_time(venue.paid(1)) => assert_eq!(paid.unwrap_err().code(), "not_held"),
        () = keep_committing => {}
    }
}

#[tokio::test]
async fn validators_that_have_yet_to_remake_a_height_are_not_taken_to_have_pruned_it() {
    let (stage, branch) = Stage::start().await;
    let options = Options { read_timeout: Duration::from_secs(2), ..Options::default() };
    let client = tidewater_client::Client::connect(stage.chain(), options).await.unwrap();
    client.raise_verified_height(Height(branch.height() + 1));
    let venue = Venue::open(client, VenueId(0), venue_key(), &stage.path("journal")).unwrap();
    assert_eq!(in_time(venue.withdraw(1)).await.unwrap_err().code(), "unanswered");
}

#[tokio::test]
async fn a_cycle_that_waits_through_a_hand_over_returns_no_receipt_that_was_undone() {
    for gives_up in [true, false] {
        let (stage, old) = Stage::start().await;
        old.stall_at(3);
        let venue = stage.venue().await;
        let hand_over = async {
            super::commands::until(|| venue.client().verified_height() == Height(3)).await;
            stage.serve(&old.hand_over_at(2, gives_up).reopen());
        };
        let cycle = Cycle { ordered: false, ..payments(1025) };
        let (settled, ()) = tokio::join!(in_time(venue.settle(1, cycle)), hand_over);
        if gives_up {
            assert_eq!(settled.unwrap_err().code(), "before_restart");
        } else {
            assert_eq!(settled.unwrap_err().code(), "forked");
        }
    }
}

#[tokio::test]
async fn a_receipt_that_refutes_a_plain_hand_over_is_a_fork_until_a_later_one_gives_it_up() {
    let (stage, old) = Stage::start().await;
    headers(in_time(stage.venue().await.settle(1, payments(1))).await);
    let new = old.hand_over_at(2, false).idle(1);
    stage.serve(&new);
    for _ in 0..2 {
        let venue = stage.venue().await;
        assert_eq!(in_time(venue.settle(1, payments(1))).await.unwrap_err().code(), "forked");
        assert_eq!(in_time(venue.resume(1)).await.unwrap_err().code(), "forked");
        assert_eq!(in_time(venue.withdraw(1)).await.unwrap_err().code(), "forked");
        assert_eq!(in_time(venue.paid(1)).await.unwrap_err().code(), "forked");
    }
    assert_eq!(new.height(), 3);
    new.hand_over(true);
    new.reopen();
    assert_eq!(in_time(stage.venue().await.resume(1)).await.unwrap_err().code(), "before_restart");
}

#[tokio::test]
async fn a_mandate_whose_cap_was_given_up_is_not_granted_again() {
    let (stage, old) = Stage::start().await;
    let venue = stage.venue().await;
    let grant = |ids| in_time(venue.grant_capped(ids, AccountId(0), VenueId(1), 500));
    assert_eq!(grant([1, 2]).await.unwrap(), AccountId(3));
    // A validator has kept the mandate's batch, and the cap's id goes to something else.
    assert!(!old.hand_over_at(2, true).reopen().pay(1).tries(old.batch()));

    // Another account takes the meter's number, and only the mandate's id is resumed.
    let open = Transaction::Open { asset: tidewater_types::AssetId(0) };
    let new = old.hand_over_at(2, true).reopen().commit(9, &[open]);
    stage.serve(&new);
    venue.client().ask_for_hand_overs().await.unwrap();
    assert_eq!(in_time(venue.resume(2)).await.unwrap_err().code(), "unknown_account");
    assert_eq!(grant([1, 2]).await.unwrap_err().code(), "unknown_account");
    assert!(mandates(&venue).await.is_empty());
    assert_eq!(grant([REOPENED_AT + 1, REOPENED_AT + 2]).await.unwrap(), AccountId(4));
}

async fn mandates(venue: &Venue) -> Vec<VenueId> {
    let read = in_time(venue.client().at_least(Height(0)).account(AccountId(0))).await;
    read.unwrap().value.unwrap().mandates
}

#[tokio::test]
async fn a_journal_alone_does_not_promise_that_nothing_will_ever_be_paid() {
    let (stage, _) = Stage::start().await;
    assert!(in_time(stage.venue().await.withdraw(1)).await.unwrap().is_empty());
    (0..4).for_each(|id| stage.cast(id, Role::Silent));
    assert_eq!(in_time(stage.venue().await.withdraw(1)).await.unwrap_err().code(), "unanswered");
}

#[tokio::test]
async fn a_cycle_whose_withdrawal_was_given_up_is_withdrawn_again_and_not_paid() {
    let (stage, old) = Stage::start().await;
    assert!(in_time(stage.venue().await.withdraw(1)).await.unwrap().is_empty());
    stage.serve(&old.hand_over_at(2, true).reopen());
    let venue = stage.venue().await;
    assert_eq!(in_time(venue.settle(1, payments(1))).await.unwrap_err().code(), "before_restart");
    assert!(in_time(venue.paid(1)).await.unwrap().is_withdrawn);
}

#[tokio::test]
async fn a_mandate_that_waits_for_no_cap_is_struck_out_once_the_cap_is_given_up() {
    let (stage, old) = Stage::start().await;
    let (venue, account, holder) = (stage.venue().await, AccountId(0), VenueId(1));
    let room = Transaction::Room(RoomChange::set(AccountId(3), 500));
    let mandate = vec![room, Transaction::Mandate { account, venue: holder, allow: true }];
    for (id, cycle) in [(1, vec![Transaction::Cap { account, venue: holder }]), (2, mandate)] {
        headers(in_time(venue.settle(id, Cycle::new(cycle))).await);
    }
    stage.serve(&old.hand_over_at(2, true).reopen());
    venue.client().ask_for_hand_overs().await.unwrap();
    headers(in_time(venue.resume(2)).await);
    assert!(mandates(&venue).await.is_empty());
}

#[tokio::test]
async fn an_id_of_a_range_whose_withdrawal_was_given_up_is_withdrawn_again() {
    let (stage, old) = Stage::start().await;
    in_time(stage.venue().await.close(1..=9)).await.unwrap();
    stage.serve(&old.hand_over_at(2, true).reopen());
    let venue = stage.venue().await;
    assert_eq!(in_time(venue.settle(5, payments(1))).await.unwrap_err().code(), "before_restart");
    assert!(in_time(venue.paid(5)).await.unwrap().is_withdrawn);
}

#[tokio::test]
async fn a_finished_id_is_answered_however_many_cycles_are_stalled() {
    let (stage, _) = Stage::start().await;
    let venue = stage.venue().await;
    let paid = headers(in_time(venue.settle(0, payments(1))).await);
    (0..4).for_each(|id| stage.cast(id, Role::Silent));
    let mut stalled = tokio::task::JoinSet::new();
    for (id, venue) in (1..1100).zip(std::iter::repeat(venue.clone())) {
        // Calls for one id take room each, and write to the journal once.
        stalled.spawn(async move { venue.settle(1 + id % 2, payments(1)).await });
    }
    while venue.stage(1).await == Progress::New {
        tokio::task::yield_now().await;
    }
    assert_eq!(headers(in_time(venue.settle(0, payments(1))).await), paid);
}

#[tokio::test]
async fn the_copy_of_a_damaged_journal_has_the_receipts_beyond_the_flaw() {
    let (stage, old) = Stage::start().await;
    let (journal, new) = (stage.path("journal"), old.hand_over_at(2, false).idle(1));
    stage.serve(&new);
    let venue = stage.venue().await;
    let (flaw_at, mut paid) = (journal.metadata().unwrap().len() as usize, Vec::new());
    // The first entry, which gets the flaw, is the hand-over.
    venue.client().ask_for_hand_overs().await.unwrap();
    venue.unfinished().await;
    drop(venue);
    // The same flaw twice, so that the first copy could pass for the second. Then three in the head.
    for (last, flaw_at) in [(0, flaw_at), (1, flaw_at), (2, flaw_at - 1), (3, 3), (4, 19)] {
        paid.push(headers(in_time(stage.venue().await.settle(last, payments(1))).await));
        new.prune_below(new.idle(1).height());
        let mut bytes = std::fs::read(&journal).unwrap();
        bytes[flaw_at] ^= 1;
        std::fs::write(stage.path("damaged"), bytes).unwrap();
        let open = async |path| Venue::open(stage.client().await, VenueId(0), venue_key(), path);
        let damaged = stage.path("damaged");
        let Err(Error::Journal { source: JournalError::Salvaged { copy, .. }, .. }) =
            open(&damaged).await
        else {
            panic!("no copy")
        };
        let venue = open(&copy).await.unwrap();
        assert!(venue.unfinished().await.is_empty());
        for (id, paid) in (0..).zip(&paid) {
            assert_eq!(headers(in_time(venue.settle(id, payments(1))).await), *paid);
        }
    }
}

#[tokio::test]
async fn a_statement_fails_if_its_height_is_given_up_while_it_reads_the_accounts() {
    let (stage, old) = Stage::start().await;
    let open = Transaction::Open { asset: tidewater_types::AssetId(0) };
    old.commit(1, &[open, serde_json::from_str(r#"{"settle": [[0, -5], [3, 5]]}"#).unwrap()]);
    let mut statement = stage.client().await.statement(VenueId(0), Height(3));
    let asked = std::sync::Arc::new(tokio::sync::Notify::new());
    (0..4).for_each(|id| stage.cast(id, Role::HidesAccounts(old.clone(), asked.clone())));
    tokio::select! {
        _ = statement.next() => panic!("nobody shows the account"),
        () = asked.notified() => {}
    }
    stage.serve(&old.hand_over_at(2, true).idle(2));
    assert_eq!(in_time(statement.next()).await.unwrap_err().code(), "given_up");
}

#[tokio::test]
async fn equal_trades_are_told_apart_by_the_references_of_their_nets() {
    let (stage, _) = Stage::start().await;
    let fee = |month| {
        let line = serde_json::json!({"net": [{"settle": [[0, -5], [1, 5]]}], "ref": month});
        serde_json::from_value::<Instruction>(line).unwrap()
    };
    let venue = stage.venue().await;
    headers(in_time(venue.settle(1, Cycle::new(vec![fee("FEB")]))).await);
    let unpaid = in_time(venue.unpaid(1, &[fee("JAN"), fee("FEB")])).await.unwrap();
    assert_eq!(unpaid, Some(vec![fee("JAN")]));
    assert_eq!(in_time(venue.unpaid(1, &[payment().into()])).await.unwrap(), Some(Vec::new()));
}

#[tokio::test]
async fn a_repeat_keeps_the_anchor_of_a_saved_receipt_whose_height_is_pruned() {
    let (stage, old) = Stage::start().await;
    std::fs::write(stage.path("cycle"), serde_json::to_string(&payment()).unwrap()).unwrap();
    let key = KeyFile { usage: KeyUse::Test, key: venue_key(), delegation: None };
    key.save(&stage.path("key")).unwrap();
    let submit = || stage.succeeds("submit cycle --key key --journal journal --id 1 --receipts .");
    submit().await;
    let new = old.idle(3).hand_over_at(5, true).idle(2);
    stage.serve(&new);
    submit().await;
    new.prune_below(6);
    assert_eq!(submit().await["batches"][0]["anchored"], false);
    let verify = format!("verify 0-1048576.json --trust {}", new.digest());
    assert_eq!(stage.succeeds(&verify).await["anchored"], true);
}

#[tokio::test]
async fn a_signed_cycle_that_lost_its_id_does_not_get_it_back_by_a_give_up() {
    for has_looked_it_up in [false, true] {
        let (stage, old) = Stage::start().await;
        let venue = stage.venue().await;
        old.stall_at(0);
        let is_signed = async {
            while venue.stage(8).await == Progress::New {
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            _ = venue.settle(8, payments(1)) => panic!("nothing commits"),
            () = is_signed => {}
        }
        // The rival is paid on a branch that no request for this signing can reach.
        let (elsewhere, rival) = Stage::start().await;
        headers(in_time(elsewhere.venue().await.settle(8, payments(2))).await);
        assert!(old.tries(rival.batch()));
        if has_looked_it_up {
            in_time(venue.paid(8)).await.unwrap();
        }
        let refusal = async || in_time(venue.settle(8, payments(1))).await.unwrap_err().code();
        assert_eq!(refusal().await, "id_reused");

        stage.serve(&old.hand_over_at(2, true).reopen());
        venue.client().ask_for_hand_overs().await.unwrap();
        assert!(in_time(venue.resume(8)).await.is_err());
        assert_eq!(refusal().await, "before_restart");
    }
}

#[tokio::test]
async fn a_range_stays_withdrawn_though_its_call_was_killed_after_the_commit() {
    let (stage, old) = Stage::start().await;
    let venue = stage.venue().await;
    let has_committed = async {
        while old.height() == 2 {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        _ = venue.close(1..=9) => panic!("it reads its leaf after the commit"),
        () = has_committed => drop(venue),
    }
    stage.serve(&old.hand_over_at(2, true).reopen());
    let venue = stage.venue().await;
    assert_eq!(in_time(venue.settle(5, payments(1))).await.unwrap_err().code(), "before_restart");
    assert!(in_time(venue.paid(5)).await.unwrap().is_withdrawn);
}

#[tokio::test]
async fn a_half_paid_id_stays_withdrawn_though_its_receipts_were_pruned() {
    let (stage, whole) = Stage::start().await;
    headers(in_time(stage.venue().await.settle(1, payments(1025))).await);
    std::fs::remove_file(stage.path("journal")).unwrap();
    let half = whole.fork_at(3).idle(2);
    half.prune_below(5);
    stage.serve(&half);
    assert_eq!(in_time(stage.venue().await.withdraw(1)).await.unwrap_err().code(), "used_before");
    let new = half.hand_over_at(5, true).idle(1);
    new.prune_below(5);
    stage.serve(&new);
    let repeated = in_time(stage.venue().await.settle(1, payments(1025))).await;
    assert_eq!(repeated.unwrap_err().code(), "used_before");
    assert!(new.batch().transactions().eq([Transaction::Noop {}]));
}
