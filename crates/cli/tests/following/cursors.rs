//! A reader that stops, and goes on after a hand-over, misses no transaction in silence.

use tidewater_client::{Cursor, Error, LogStart, Page};
use tidewater_types::{Epoch, Height, VenueId};

use crate::in_time;
use crate::stage::Stage;

/// The first page that a new client gives.
async fn page(stage: &Stage, start: impl Into<LogStart>) -> Result<Page, Error> {
    in_time(stage.client().await.statement(VenueId(0), start).next()).await
}

#[tokio::test]
async fn a_cursor_above_the_base_goes_back_and_a_bare_height_there_is_refused() {
    let (stage, old) = Stage::start().await;
    old.idle(20);
    let saved = page(&stage, Height(20)).await.unwrap().cursor();
    stage.serve(&old.hand_over_at(4, false).idle(2).pay(1).idle(300));

    let resumed = page(&stage, saved).await.unwrap();
    assert_eq!(resumed.cursor(), Cursor { epoch: Epoch(1), next: Height(6) });
    assert_eq!(page(&stage, saved.next).await.unwrap_err().code(), "bad_cursor");
    // These miss nothing, whenever they were saved.
    for height in [3, 5, 7, 300].map(Height) {
        assert_eq!(page(&stage, height).await.unwrap().certified.header.height, height);
    }
    let later = Cursor { epoch: Epoch(1), ..saved };
    assert_eq!(page(&stage, later).await.unwrap().certified.header.height, saved.next);
    let ahead = Cursor { epoch: Epoch(2), ..saved };
    assert_eq!(page(&stage, ahead).await.unwrap_err().code(), "bad_cursor");
}

#[tokio::test]
async fn only_a_cursor_from_after_heights_were_given_up_goes_on() {
    let (stage, old) = Stage::start().await;
    old.pay(1);
    let saved = page(&stage, Height(3)).await.unwrap().cursor();
    stage.serve(&old.fork_at(2).pay(2).idle(5).hand_over_at(8, true).idle(1));
    assert_eq!(page(&stage, saved).await.unwrap_err().code(), "given_up");
    assert_eq!(page(&stage, saved.next).await.unwrap_err().code(), "bad_cursor");

    let again = page(&stage, Height(1)).await.unwrap().cursor();
    assert_eq!(page(&stage, again).await.unwrap().certified.header.height, Height(2));
}
