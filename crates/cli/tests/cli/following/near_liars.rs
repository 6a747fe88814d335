//! What a liar cannot gain by being nearer to a client than the honest validators are.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tidewater_client::{Client, Draft, LogStart, Options};
use tidewater_types::{Height, Transaction, VenueId};

use super::client::open;
use super::in_time;
use super::stage::{Role, Stage};

/// The liar would serve one height each time. A fair lot fails this once in 2^39 runs.
#[tokio::test]
async fn a_near_liar_does_not_get_every_search_for_a_pruned_height() {
    let (stage, branch) = Stage::start().await;
    let [liar, archive] = <[Arc<AtomicUsize>; 2]>::default();
    stage.cast(0, Role::Pruned(branch.clone()));
    stage.cast(1, Role::Counts(branch.clone(), liar.clone()));
    stage.cast(2, Role::Pruned(branch.clone()));
    stage.cast(3, Role::Counts(branch, archive.clone()));
    for _ in 0..40 {
        let delays = [0, 0, 0, 50].map(Duration::from_millis).into();
        let options = Options { delays, ..Options::default() };
        let client = Client::connect(stage.chain(), options).await.unwrap();
        let search = async {
            while client.chain().committee().members().any(|id| client.round_trip(id).is_none()) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            client.log(LogStart::Height(Height(1))).next().await
        };
        assert_eq!(in_time(search).await.unwrap().height(), Height(1));
        if [&liar, &archive].iter().all(|requests| requests.load(Ordering::Relaxed) > 0) {
            return;
        }
    }
    panic!("the liar served {liar:?} searches, and the archive {archive:?}");
}

/// The drafter must verify a recent height before it reads the first account.
#[tokio::test]
async fn a_near_liar_cannot_hide_a_drafts_account_by_a_read_from_before_its_opening() {
    let (stage, branch) = Stage::start().await;
    stage.cast(0, Role::Serves(branch.fork_at(2)));
    let venue = stage.venue().await;
    branch.commit(1, &open(3, 0));
    let trade: Transaction = serde_json::from_str(r#"{"settle": [[0, -5], [3, 5]]}"#).unwrap();
    let draft = venue.draft(2, vec![trade.into()], &[(VenueId(1), 1)], Draft::USUAL_LIFE);
    let draft = in_time(draft).await.unwrap();
    assert_eq!(draft.accounts(venue.client().chain()).unwrap().len(), 2);
}
