//! An epochs file proves every digest that it can, and each command that is given it heeds them.

use std::fs;

use tidewater_client::Cycle;
use tidewater_types::Height;

use super::cursors::after_an_unnoticed_fork;
use super::stage::{Branch, Role, Stage, payment};

/// Saves what a command prints as the file `epochs`.
async fn save(stage: &Stage, line: &str) {
    let epochs = stage.succeeds(line).await;
    fs::write(stage.path("epochs"), epochs.to_string()).unwrap();
}

/// Saves a file `epochs` that refutes `lost.json`. Then no validator answers.
async fn refute_and_go_offline(stage: &Stage) {
    save(stage, "epochs --ancestry-from 3").await;
    (0..4).for_each(|validator| stage.cast(validator, Role::Silent));
    stage.fails("verify lost.json --epochs epochs", "forked").await;
}

/// The sides part at height 3. `log` has the lost one up to 7, and the other's base is 20.
async fn with_the_lost_side_read() -> (Stage, Branch) {
    let (stage, lost) = Stage::start().await;
    lost.pay(1).idle(4);
    stage.succeeds("nonce 0 1048576 --save lost.json").await;
    stage.succeeds("history export log --until 7").await;
    let kept = lost.fork_at(2).pay(2).idle(17).hand_over_at(20, false).idle(1);
    stage.serve(&kept);
    (stage, kept)
}

async fn refuses_the_lost_sides_history(command: &str) {
    let (stage, _) = with_the_lost_side_read().await;
    refute_and_go_offline(&stage).await;
    stage.fails(&format!("{command} --history log --epochs epochs"), "forked").await;
}

#[tokio::test]
async fn new_books_refuse_a_history_that_their_epochs_file_refutes() {
    refuses_the_lost_sides_history("index --books new.db --until 4").await;
}

#[tokio::test]
async fn an_audit_refuses_a_history_that_its_epochs_file_refutes() {
    refuses_the_lost_sides_history("audit --to-height 4").await;
}

#[tokio::test]
async fn an_epochs_file_that_is_refreshed_in_an_outage_keeps_its_proofs() {
    let (stage, _) = after_an_unnoticed_fork(false).await;
    refute_and_go_offline(&stage).await;
    let refreshed = stage.succeeds("epochs --epochs epochs").await;
    fs::write(stage.path("refreshed"), refreshed.to_string()).unwrap();
    stage.fails("verify lost.json --epochs refreshed", "forked").await;
}

#[tokio::test]
async fn a_refreshed_file_keeps_its_proofs_after_pruning_and_a_hand_over_that_goes_back() {
    for has_archives in [false, true] {
        let (stage, kept) = after_an_unnoticed_fork(false).await;
        if has_archives {
            kept.give_paths();
        }
        save(&stage, "epochs").await;
        let back = kept.hand_over_at(400, true).idle(1);
        back.prune_below(300);
        stage.serve(&back);
        save(&stage, "epochs --epochs epochs --ancestry-from 3").await;
        let once = fs::read(stage.path("epochs")).unwrap();
        save(&stage, "epochs --epochs epochs").await;
        assert!(fs::read(stage.path("epochs")).unwrap() == once);
        stage.fails("verify lost.json --epochs epochs", "given_up").await;
        stage.succeeds("verify kept.json --epochs epochs").await;
    }
}

#[tokio::test]
async fn heights_just_above_the_pruned_ones_are_proved() {
    let (stage, kept) = after_an_unnoticed_fork(false).await;
    kept.prune_below(3);
    save(&stage, "epochs").await;
    stage.fails("verify lost.json --epochs epochs", "forked").await;
    kept.prune_below(100);
    stage.succeeds("epochs --ancestry-from 99").await;
    stage.fails("epochs --ancestry-from 98", "not_held").await;
}

#[tokio::test]
async fn a_history_is_not_anchored_while_nothing_joins_it_to_its_base() {
    let (stage, kept) = with_the_lost_side_read().await;
    kept.prune_below(15);
    save(&stage, "epochs").await;
    let files = "--history log --epochs epochs";
    for command in ["audit", "index --until 4"] {
        assert_eq!(stage.succeeds(&format!("{command} {files}")).await["anchored"], false);
    }
    stage.fails(&format!("export-accounts out.csv {files}"), "unanchored").await;
    assert_eq!(stage.succeeds("history export log --until 7").await["anchored"], false);
}

#[tokio::test]
async fn a_history_is_refused_if_a_height_beyond_those_asked_for_is_refuted() {
    let (stage, _) = with_the_lost_side_read().await;
    save(&stage, "epochs --ancestry-from 6").await;
    stage.fails("audit --history log --epochs epochs --to-height 4", "forked").await;
    stage.fails("history export log --until 7", "forked").await;
}

#[tokio::test]
async fn books_on_a_lost_side_say_forked_until_a_hand_over_admits_the_loss() {
    for last in [4, 19, 20, 25] {
        let (stage, lost) = Stage::start().await;
        lost.pay(1).idle(22);
        let index = format!("index --until {last}");
        stage.succeeds(&index).await;
        let kept = lost.fork_at(2).pay(2).idle(17).hand_over_at(20, false).idle(9);
        for code in ["forked", "given_up"] {
            stage.serve(&kept);
            stage.fails(&index, code).await;
            stage.serve(&lost.idle(1));
            stage.fails("index --until 26", code).await;
            stage.fails("books statement 0", code).await;
            kept.idle(1).hand_over(true);
        }
    }
}

#[tokio::test]
async fn books_that_have_crossed_a_hand_over_are_closed_by_a_file_that_refutes_them() {
    let (stage, kept) = with_the_lost_side_read().await;
    save(&stage, "epochs").await;
    kept.prune_below(15);
    stage.succeeds("index --history log --until 4").await;
    stage.fails("index --until 4 --epochs epochs", "forked").await;
    stage.fails("books statement 0", "forked").await;
}

#[tokio::test]
async fn a_receipt_that_is_fetched_after_a_plain_hand_over_carries_its_anchor() {
    for has_archives in [false, true] {
        let (stage, kept) = after_an_unnoticed_fork(false).await;
        if has_archives {
            kept.give_paths();
        }
        stage.succeeds("nonce 0 2097152 --save again.json").await;
        save(&stage, "epochs --ancestry-from 600").await;
        for (file, anchored) in [("again", true), ("kept", false), ("lost", false)] {
            let report = stage.succeeds(&format!("verify {file}.json --epochs epochs")).await;
            assert_eq!(report["anchored"], anchored, "{file}");
        }
    }
}

#[tokio::test]
async fn a_journals_receipt_from_far_down_a_lost_side_is_refused_or_else_marked() {
    for is_pruned in [false, true] {
        let (stage, lost) = Stage::start().await;
        stage.venue().await.settle(1, Cycle::new(vec![payment()])).await.unwrap();
        let kept = lost.fork_at(2).pay(2).idle(17).hand_over_at(20, false).idle(1);
        kept.prune_below(if is_pruned { 15 } else { 1 });
        stage.serve(&kept);
        let venue = stage.venue().await;
        let repeated = venue.settle(1, Cycle::new(vec![payment()])).await;
        if is_pruned {
            let header = repeated.unwrap()[0].receipt().unwrap().certified.header;
            assert!(!venue.client().is_anchored(&header));
        } else {
            assert_eq!(repeated.unwrap_err().code(), "forked");
        }
    }
}

#[tokio::test]
async fn a_withdrawal_whose_height_is_pruned_can_be_repeated_after_a_plain_hand_over() {
    let (stage, old) = Stage::start().await;
    stage.venue().await.withdraw(1).await.unwrap();
    let new = old.idle(20).hand_over_at(20, false).idle(1);
    new.prune_below(15);
    stage.serve(&new);
    assert!(stage.venue().await.withdraw(1).await.unwrap().is_empty());
}

#[tokio::test]
async fn a_validator_on_the_lost_side_gets_no_receipt_believed() {
    let (stage, lost) = Stage::start().await;
    let kept = lost.fork_at(2).idle(1).pay(1).idle(16).hand_over_at(20, false).idle(1);
    stage.serve(&kept);
    stage.cast(0, Role::Serves(lost.pay(1).idle(4)));
    assert_eq!(stage.succeeds("nonce 0 1048576").await["receipt"]["height"], 4);
    stage.fails("audit --validator 0 --to-height 4", "false_log").await;
}

#[tokio::test]
async fn an_index_up_to_a_height_that_was_given_up_fails_and_leaves_the_books_open() {
    let (stage, old) = Stage::start().await;
    stage.serve(&old.idle(3).pay(1).hand_over_at(5, true).idle(9));
    stage.fails("index --until height:6@0", "given_up").await;
    stage.succeeds("books statement 0 --to height:5@0").await;
    stage.succeeds("index --until height:5@0").await;
}

#[tokio::test]
async fn an_export_up_to_a_height_that_was_given_up_fails_and_keeps_what_stands() {
    let (stage, old) = Stage::start().await;
    stage.serve(&old.idle(3).pay(1).hand_over_at(5, true).idle(9));
    for _ in 0..2 {
        stage.fails("history export log --until height:6@0", "given_up").await;
    }
    assert_eq!(stage.succeeds("history export log --until height:5@0").await["height"], 5);
}

#[tokio::test]
async fn ancestry_anchors_a_receipt_that_was_saved_before_a_give_up() {
    let (stage, _) = after_an_unnoticed_fork(true).await;
    for (lowest, anchored) in [(600, false), (3, true)] {
        save(&stage, &format!("epochs --ancestry-from {lowest}")).await;
        assert_eq!(stage.succeeds("verify kept.json --epochs epochs").await["anchored"], anchored);
    }
    stage.fails("verify lost.json --epochs epochs", "given_up").await;
}

#[tokio::test]
async fn a_bare_receipt_or_record_of_an_ended_epoch_is_marked_until_ancestry_proves_it() {
    let (stage, old) = Stage::start().await;
    let venue = stage.venue().await;
    let settled = venue.settle(1, Cycle::new(vec![payment()])).await.unwrap();
    let (client, receipt) = (venue.client(), settled[0].receipt().unwrap());
    let record = client.log(receipt.certified.header.height.into()).next().await.unwrap();
    let marks = || {
        let chain = client.chain();
        [receipt.verify(chain), record.verify(chain)].map(|it| it.unwrap().anchored)
    };
    assert_eq!(marks(), [None; 2]);
    stage.serve(&old.idle(20).hand_over_at(20, false).idle(1));
    client.ask_for_hand_overs().await.unwrap();
    assert_eq!(marks(), [Some(false); 2]);
    client.fetch_ancestry(Height(1)).await.unwrap();
    assert_eq!(marks(), [Some(true); 2]);
}
