//! What a journal remembers of an id holds through repeats, outages and hand-overs.

use std::time::Duration;

use tidewater_client::Cycle;
use tidewater_node::wall_clock;

use crate::in_time;
use crate::stage::{Role, Stage, payment};

#[tokio::test]
async fn a_cycle_is_paid_with_its_cut_off_whichever_attempt_gave_that() {
    let cut_off = Some(wall_clock() + 3_600_000);
    for (first, second) in [(cut_off, None), (None, cut_off)] {
        let (stage, branch) = Stage::start().await;
        let venue = stage.venue().await;
        let settle =
            |not_after| venue.settle(1, Cycle { not_after, ..Cycle::new(vec![payment()]) });
        (0..4).for_each(|id| stage.cast(id, Role::Silent));
        let length = || stage.path("journal").metadata().unwrap().len();
        let empty = length();
        tokio::select! {
            _ = settle(first) => panic!("nobody answers"),
            () = crate::commands::until(|| length() > empty) => {}
        }
        // A request that is on its way must meet the silence too.
        tokio::time::sleep(Duration::from_secs(1)).await;
        stage.serve(&branch);
        in_time(settle(second)).await.unwrap();
        assert_eq!(branch.batch().terms().deadline.map(|it| it.ms), cut_off);
    }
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

    stage.serve(&old.hand_over_at(2, true).idle(1));
    venue.client().ask_for_hand_overs().await.unwrap();
    assert_eq!(venue.unfinished().await, [1, 2]);
    assert!(in_time(venue.resume(2)).await.unwrap().is_empty());
    assert!(in_time(venue.paid(2)).await.unwrap().is_withdrawn);
    in_time(venue.settle(1, Cycle::new(vec![payment()]))).await.unwrap();
    assert!(venue.unfinished().await.is_empty());
}
