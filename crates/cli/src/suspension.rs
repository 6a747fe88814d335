//! Following the log through a suspension of the reader's venue.

use std::time::Duration;

use tidewater_client::{Client, Error};
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOKS_FOR_EACH_WARNING: u64 = 60;

/// Repeats `read` while it is refused because the client's venue is suspended. If the council
/// replaces the key instead, that ends it.
pub async fn outwaiting<T>(
    client: &Client,
    warn: fn(&str),
    mut read: impl AsyncFnMut() -> Result<T, Error>,
) -> Result<T, Error> {
    let (mut looks, mut may_have_been_resumed) = (0, true);
    loop {
        let refusal = match read().await {
            Err(refusal) if refusal.code() == "not_permitted" => refusal,
            answer => return answer,
        };
        match client.is_suspended().await {
            Ok(true) | Err(Error::Unanswered { .. }) => may_have_been_resumed = true,
            Ok(false) if std::mem::take(&mut may_have_been_resumed) => {}
            Ok(false) => return Err(refusal),
            Err(error) => return Err(error),
        }
        if may_have_been_resumed && looks % LOOKS_FOR_EACH_WARNING == 0 {
            warn(&format!("waiting for the council to resume this venue, since {refusal}"));
        }
        looks += 1;
        sleep(LOOK_EVERY).await;
    }
}
