//! An epochs file proves every digest that it can, and each command that is given it heeds them.

use std::fs;

use crate::cursors::after_an_unnoticed_fork;
use crate::stage::{Role, Stage};

/// Saves a file `epochs` that refutes `lost.json`. Then no validator answers.
async fn refute_and_go_offline(stage: &Stage) {
    let epochs = stage.succeeds("epochs --ancestry-from 3").await;
    fs::write(stage.path("epochs"), epochs.to_string()).unwrap();
    (0..4).for_each(|validator| stage.cast(validator, Role::Silent));
    stage.fails("verify lost.json --epochs epochs", "forked").await;
}

async fn refuses_the_lost_sides_history(command: &str) {
    let (stage, lost) = Stage::start().await;
    lost.pay(1).idle(4);
    stage.succeeds("nonce 0 1048576 --save lost.json").await;
    stage.succeeds("history export log --until 7").await;
    stage.serve(&lost.fork_at(2).pay(2).idle(17).hand_over_at(20, false).idle(1));
    refute_and_go_offline(&stage).await;
    let report = stage.run(&format!("{command} --history log --epochs epochs")).await;
    assert!(!report["error"].is_null(), "known issue books-take-a-refuted-history: {report}");
}

#[tokio::test]
#[should_panic(expected = "known issue books-take-a-refuted-history")]
async fn new_books_refuse_a_history_that_their_epochs_file_refutes() {
    refuses_the_lost_sides_history("index --books new.db --until 4").await;
}

#[tokio::test]
#[should_panic(expected = "known issue books-take-a-refuted-history")]
async fn an_audit_refuses_a_history_that_its_epochs_file_refutes() {
    refuses_the_lost_sides_history("audit --to-height 4").await;
}

#[tokio::test]
#[should_panic(expected = "known issue refreshed-epochs-lose-their-proofs")]
async fn an_epochs_file_that_is_refreshed_in_an_outage_keeps_its_proofs() {
    let (stage, _) = after_an_unnoticed_fork(false).await;
    refute_and_go_offline(&stage).await;
    let refreshed = stage.succeeds("epochs --epochs epochs").await;
    fs::write(stage.path("refreshed"), refreshed.to_string()).unwrap();
    let report = stage.run("verify lost.json --epochs refreshed").await;
    assert!(!report["error"].is_null(), "known issue refreshed-epochs-lose-their-proofs: {report}");
    assert_eq!(report["error"]["code"], "forked");
}

#[tokio::test]
#[should_panic(expected = "known issue held-heights-are-not-proved")]
async fn heights_just_above_the_pruned_ones_are_proved() {
    let (stage, kept) = after_an_unnoticed_fork(false).await;
    stage.succeeds("epochs --ancestry-from 102").await;
    kept.prune_below(100);
    let report = stage.run("epochs --ancestry-from 102").await;
    assert_ne!(report["error"]["code"], "not_held", "known issue held-heights-are-not-proved");
    assert!(report["error"].is_null(), "{report}");
}
