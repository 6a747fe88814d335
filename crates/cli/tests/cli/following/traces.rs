//! Whatever a venue has been told of an id is in its journal, and is told the same way again.

use serde_json::{Value, json};
use tidewater_client::{Cycle, Stage as Progress};
use tidewater_node::wall_clock;
use tidewater_types::Instruction;

use super::in_time;
use super::stage::{Role, Stage, payment};

fn payments(count: usize) -> Cycle {
    Cycle::new(vec![payment(); count])
}

#[tokio::test]
async fn a_cycle_that_was_refused_beside_an_unfinished_one_stays_refused_after_a_give_up() {
    let ((stage, old), (elsewhere, rival)) = (Stage::start().await, Stage::start().await);
    let venue = stage.venue().await;
    old.stall_at(0);
    super::damage::begin(&venue, 8, payments(1)).await;
    in_time(elsewhere.venue().await.settle(8, payments(2))).await.unwrap();
    assert!(old.tries(rival.batch()));
    let refusal = async |count| in_time(venue.settle(8, payments(count))).await.unwrap_err().code();
    assert_eq!([refusal(3).await, refusal(1).await], ["id_reused"; 2]);
    stage.serve(&old.hand_over_at(2, true).reopen());
    venue.client().ask_for_hand_overs().await.unwrap();
    assert_eq!(refusal(3).await, "before_restart");
}

#[tokio::test]
async fn a_receipt_of_a_half_paid_id_is_kept_once_it_has_been_shown() {
    let (stage, whole) = Stage::start().await;
    in_time(stage.venue().await.settle(1, payments(1025))).await.unwrap();
    std::fs::remove_file(stage.path("journal")).unwrap();
    let half = whole.fork_at(3);
    stage.serve(&half);
    let venue = stage.venue().await;
    let keep_committing = async {
        loop {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            half.idle(1);
        }
    };
    let shown = tokio::select! {
        paid = in_time(venue.paid(1)) => paid.unwrap().batches,
        never = keep_committing => never,
    };
    assert_eq!(venue.stage(1).await, Progress::New);
    half.prune_below(4);
    let settled = in_time(venue.settle(1, payments(1025))).await.unwrap();
    assert_eq!(settled[0].receipt(), shown[0].receipt());
}

#[tokio::test]
async fn each_paid_trade_accounts_for_one_line_whether_or_not_its_net_names_it() {
    let (stage, _) = Stage::start().await;
    let line = |line: Value| serde_json::from_value::<Instruction>(line).unwrap();
    let net = |name, count| line(json!({"net": vec![payment(); count], "ref": name}));
    let (venue, bare) = (stage.venue().await, || Instruction::from(payment()));
    in_time(venue.settle(1, Cycle::new(vec![net("A", 1), bare()]))).await.unwrap();
    let unpaid = async |cycle: &[Instruction]| in_time(venue.unpaid(1, cycle)).await.unwrap();
    assert_eq!(unpaid(&[net("A", 2)]).await, Some(vec![]));
    assert_eq!(unpaid(&[net("A", 3)]).await, Some(vec![net("A", 1)]));
    assert_eq!(unpaid(&[net("B", 1), bare()]).await, Some(vec![net("B", 1)]));
    assert_eq!(unpaid(&[bare(), bare()]).await, Some(vec![]));
}

#[tokio::test]
async fn a_cut_off_that_was_given_in_an_outage_is_not_another_cycles() {
    let (stage, branch) = Stage::start().await;
    let (venue, length) = (stage.venue().await, || stage.path("journal").metadata().unwrap().len());
    (0..4).for_each(|id| stage.cast(id, Role::Silent));
    let (empty, not_after) = (length(), Some(wall_clock() + 3_600_000));
    tokio::select! {
        _ = venue.settle(1, Cycle { not_after, ..payments(2) }) => panic!("nobody answers"),
        () = super::commands::until(|| length() > empty) => stage.serve(&branch),
    }
    in_time(venue.settle(1, payments(1))).await.unwrap();
    assert_eq!(branch.batch().terms().deadline, None);
}
