//! Whether a hand-over may be hidden from an audit for which no quorum has confirmed the epoch.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidewater_client::{Client, Remote};
use tidewater_types::Chain;
use tidewater_types::api::CONFIRMED_FOR;

use crate::output::Failure;

/// For an operator with no key, whom the other validators do not answer: whether its own is healthy,
/// and proves a height of the newest known epoch that is younger than any `--give-up` could be.
pub async fn is_running(remote: &Remote, chain: &Chain) -> bool {
    let Ok(latest) = remote.latest_header().await else { return false };
    let made = UNIX_EPOCH + Duration::from_millis(latest.header.timestamp.0);
    let apart = SystemTime::now().duration_since(made).unwrap_or_else(|ahead| ahead.duration());
    latest.header.epoch() == chain.latest().epoch()
        && apart < CONFIRMED_FOR
        && remote.health().await.is_ok()
}

/// Refuses an export if the validators that do not confirm the epoch are enough to have ended it.
/// The file outlives the report, and could not say so itself.
pub async fn rule_out_a_hand_over(client: &Client) -> Result<(), Failure> {
    let silent = client.committee().size() - client.ask_for_hand_overs().await.unwrap_or(0);
    if silent < client.committee().quorum() {
        return Ok(());
    }
    let message = format!(
        "{silent} validators have not confirmed this epoch, and may have handed over without these \
         balances. Export with more in reach, and with --key. If their operators say that they \
         have not, pass `--trust {}`",
        client.chain().latest().epoch_id()
    );
    Err(Failure::new("unanchored", message))
}
