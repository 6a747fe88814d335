//! Neither a given-up header nor one that retired keys have signed passes as anchored.

use tidewater_client::{Cycle, Venue};
use tidewater_types::api::CONFIRMED_FOR;
use tidewater_types::{Epoch, Timestamp, VenueId};

use super::stage::{REOPENED_AT, Role, Stage, payment, venue_key};
use super::{in_time, settle_or_repeat};

/// The epoch of an id's receipt, and whether it is anchored.
async fn settle(venue: &Venue, id: u64) -> (Epoch, bool) {
    let settled = settle_or_repeat(venue, id, Cycle::new(vec![payment()])).await.unwrap();
    let header = settled[0].receipt().unwrap().certified.header;
    (header.epoch(), venue.client().is_anchored(&header))
}

/// The whole program is paused meanwhile, so it sees no connection end, and renews nothing.
#[tokio::test]
async fn a_venue_gives_no_given_up_receipt_once_the_signers_have_waited() {
    let (stage, old) = Stage::start().await;
    let venue = stage.venue().await;
    assert_eq!(settle(&venue, 1).await, (Epoch(0), true));
    std::thread::sleep(CONFIRMED_FOR);
    stage.serve(&old.hand_over_at(2, true).reopen());
    assert_eq!(settle(&venue, 1).await, (Epoch(1), true));
}

/// The nearest validator pays the batch at once, in a height of the ended epoch that is stamped now.
#[tokio::test]
async fn a_fresh_header_does_not_vouch_for_its_own_epoch() {
    let (stage, old) = Stage::start().await;
    stage.serve(&old.hand_over_at(2, false));
    stage.cast(0, Role::Serves(old));
    assert_eq!(settle(&stage.venue().await, 1).await, (Epoch(1), true));
}

#[tokio::test]
async fn a_venue_that_is_cut_off_from_a_quorum_knows_that_its_receipt_is_not_anchored() {
    let (stage, forged) = Stage::start().await;
    stage.cast(2, Role::Replays(forged.clone()));
    stage.cast(3, Role::Replays(forged.clone()));
    let venue = stage.venue().await;
    assert_eq!(settle(&venue, 1).await, (Epoch(0), false));
    assert_eq!(stage.succeeds("epochs").await["current"], false);
    assert_eq!(stage.succeeds("nonce 0 1048576").await["receipt"]["anchored"], false);

    let real = forged.hand_over_at(2, false).idle(1);
    stage.serve(&real);
    venue.client().ask_for_hand_overs().await.unwrap();
    assert_eq!(in_time(venue.resume(1)).await.unwrap_err().code(), "forked");
    real.hand_over(true);
    real.reopen();
    venue.client().ask_for_hand_overs().await.unwrap();
    assert_eq!(in_time(venue.resume(1)).await.unwrap_err().code(), "before_restart");
    assert_eq!(settle(&venue, 2 * REOPENED_AT + 1).await, (Epoch(2), true));
}

#[tokio::test]
async fn a_venue_that_is_cut_off_from_a_quorum_is_not_told_that_a_late_id_has_ended_for_good() {
    let (stage, forged) = Stage::start().await;
    (2..4).for_each(|id| stage.cast(id, Role::Replays(forged.clone())));
    let late = Cycle { not_after: Some(Timestamp(1)), ..Cycle::new(vec![payment()]) };
    let venue = stage.venue().await;
    assert_eq!(in_time(venue.settle(1, late.clone())).await.unwrap_err().code(), "unanswered");
    stage.serve(&forged);
    assert_eq!(in_time(venue.settle(1, late)).await.unwrap_err().code(), "too_late");
}

#[tokio::test]
async fn reads_say_that_they_are_not_anchored_just_while_no_quorum_confirms_the_epoch() {
    let (stage, branch) = Stage::start().await;
    branch.run_ahead(600_000);
    branch.pay(1);
    for has_quorum in [false, true] {
        stage.serve(&branch);
        if !has_quorum {
            (2..4).for_each(|id| stage.cast(id, Role::Replays(branch.clone())));
        }
        for line in [
            "account 0",
            "statement 0",
            "audit --validator 0",
            &format!("index --books {has_quorum}.db --until 2"),
            &format!("history export {has_quorum} --until 3"),
        ] {
            let report = stage.succeeds(line).await;
            assert_eq!(report["anchored"] != false, has_quorum, "{line}: {report}");
        }
    }
}

/// The chain has paid the id, unseated a validator, and pruned those heights.
#[tokio::test]
async fn a_withdrawal_that_retired_keys_forged_never_becomes_the_journals_word() {
    for was_late in [false, true] {
        let (stage, forged) = Stage::start().await;
        let real = forged.fork_at(2).idle(20);
        stage.serve(&real);
        let journal = stage.path("another");
        let other = Venue::open(stage.client().await, VenueId(0), venue_key(), &journal).unwrap();
        settle(&other, 1).await;
        real.idle(3);
        real.retire_a_key();
        real.idle(2).keep_time().prune_below(real.height());

        stage.serve(&forged);
        (2..4).for_each(|id| stage.cast(id, Role::Replays(forged.clone())));
        let late = Cycle { not_after: Some(Timestamp(1)), ..Cycle::new(vec![payment()]) };
        let venue = stage.venue().await;
        if was_late {
            assert_eq!(
                in_time(venue.settle(1, late.clone())).await.unwrap_err().code(),
                "unanswered"
            );
        } else {
            let marked = in_time(venue.withdraw_marked(1)).await.unwrap();
            assert!(marked.is_withdrawn && !marked.is_anchored);
        }
        drop(venue);

        stage.serve(&real);
        let venue = stage.venue().await;
        venue.client().ask_for_hand_overs().await.unwrap();
        let codes = [
            in_time(venue.withdraw(1)).await.map(drop),
            in_time(venue.unpaid(1, &late.transactions)).await.map(drop),
            in_time(venue.settle(1, late)).await.map(drop),
        ];
        assert_eq!(codes.map(|it| it.map_err(|why| why.code())), [Err("used_before"); 3]);
    }
}

#[tokio::test]
async fn a_doubted_withdrawal_counts_once_a_quorum_has_confirmed_its_epoch() {
    let (stage, branch) = Stage::start().await;
    (2..4).for_each(|id| stage.cast(id, Role::Replays(branch.clone())));
    let venue = stage.venue().await;
    assert!(!in_time(venue.withdraw_marked(1)).await.unwrap().is_anchored);
    stage.serve(&branch);
    assert!(in_time(venue.withdraw(1)).await.unwrap().is_empty());
    assert_eq!(venue.stage(1).await, tidewater_client::Stage::Finished);
}

/// The chain has paid both batches, and the first is truly anchored.
#[tokio::test]
async fn a_doubted_withdrawal_of_the_rest_of_a_cycle_is_not_passed_on_unmarked() {
    let (stage, whole) = Stage::start().await;
    in_time(stage.venue().await.settle(1, Cycle::new(vec![payment(); 1025]))).await.unwrap();
    std::fs::remove_file(stage.path("journal")).unwrap();
    let half = whole.fork_at(3).idle(2);
    stage.serve(&half);
    (2..4).for_each(|id| stage.cast(id, Role::Replays(half.clone())));
    let venue = stage.venue().await;
    let answer = in_time(venue.withdraw(1)).await.map(|paid| paid.len());
    assert_eq!(answer.map_err(|why| why.code()), Err("unanswered"));
    stage.serve(&half);
    assert_eq!(in_time(venue.withdraw(1)).await.unwrap().len(), 1);
}
