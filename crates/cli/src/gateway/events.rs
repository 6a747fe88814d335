//! `/events`: the venue's movements and failures from the verified log, by long polling.
//!
//! A page ends with a whole height, and its cursor names that height and the epoch. So the gateway
//! remembers no caller, and a cursor works at any gateway of the venue.

use std::sync::Mutex;
use std::time::Duration;

use axum::Json;
use serde::{Deserialize, Serialize};
use tidewater_client::{Client, Cursor, Failed, Movement, Page, Statement};
use tidewater_types::{Epoch, Height, Position, Timestamp};
use tokio::time::{Instant, timeout_at};

use super::Shared;
use super::reply::Parameters;
use crate::anchored::Anchored;
use crate::output::Failure;

/// A page ends with the height that brings it to this many events.
const FULL_PAGE: usize = 100_000;
/// The longest that one request reads or waits, which is within common HTTP clients' time limits.
const LONGEST: Duration = Duration::from_secs(20);

/// The last request's statement. It knows who keeps which account, which takes a read for every
/// 1,024 accounts to learn.
pub type IdleStatement = Mutex<Option<Statement>>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Wanted {
    after: String,
    wait_ms: u32,
}

#[derive(Serialize)]
pub struct Events {
    events: Vec<Event>,
    cursor: String,
    /// Whether the chain is known to have heights beyond the cursor.
    more: bool,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
}

#[derive(Serialize)]
struct Event {
    height: Height,
    timestamp: Timestamp,
    /// The id of the signer's cycle or trade, unless a private chain withholds the nonce.
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<String>,
    #[serde(flatten)]
    kind: Kind,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Kind {
    Movement(Movement),
    Failure(Failed),
}

pub async fn page(
    gateway: Shared,
    Parameters(wanted): Parameters<Wanted>,
) -> Result<Json<Events>, Failure> {
    let (client, venue) = (gateway.venue.client(), gateway.venue.id());
    let start = Start::parse(&wanted.after)?;
    let latest = client.latest_nonce_read(venue).await?.certified.header.height;
    let mut anchored = Anchored(client.knows_newest_epoch());
    let start = start.resolve(client, latest).await?;
    let Cursor { epoch, mut next } = start;
    let idle = gateway.statement.lock().expect("no panic under the lock").take();
    let mut statement = idle.unwrap_or_else(|| client.statement(venue, start));
    statement.seek(start);

    let (began, mut events) = (Instant::now(), Vec::new());
    let wait = Duration::from_millis(wanted.wait_ms.into()).min(LONGEST);
    while events.len() < FULL_PAGE && (next <= latest || events.is_empty()) {
        let deadline = began + if next <= latest { LONGEST } else { wait };
        if deadline <= Instant::now() {
            break;
        }
        let Ok(page) = timeout_at(deadline, statement.next()).await else { break };
        // The next request crosses the hand-over, and learns whether it gave anything up.
        if client.chain().latest().epoch() != epoch {
            break;
        }
        let page = page?;
        next = page.cursor().next;
        anchored = Anchored(client.is_anchored(&page.certified.header));
        add(&mut events, page);
    }
    *gateway.statement.lock().expect("no panic under the lock") = Some(statement);
    let cursor = format!("{epoch}-{}", next - 1);
    Ok(Json(Events { events, cursor, more: next <= latest, anchored }))
}

/// What `after` can name.
enum Start {
    Now,
    Height(Height),
    Cursor(Epoch, Height),
}

impl Start {
    fn parse(text: &str) -> Result<Self, Failure> {
        let number = |digits: &str| {
            let number = digits.parse().ok().filter(|&number| number < u64::MAX);
            number
                .ok_or(Failure::new("bad_cursor", "`after` is a page's cursor, a height or `now`"))
        };
        Ok(match (text, text.split_once('-')) {
            ("", _) => Self::Height(Height(0)),
            ("now", _) => Self::Now,
            (_, None) => Self::Height(Height(number(text)?)),
            (_, Some((epoch, at))) => Self::Cursor(Epoch(number(epoch)?), Height(number(at)?)),
        })
    }

    /// Where to read from. A start in the future would pass over events, and is refused.
    async fn resolve(self, client: &Client, latest: Height) -> Result<Cursor, Failure> {
        let newest = || client.chain().latest().epoch();
        let (epoch, after) = match self {
            Self::Now => {
                let present = client.latest_header().await?.header;
                return Ok(Cursor { epoch: present.epoch(), next: present.height + 1 });
            }
            Self::Height(after) => (client.cursor_at(after + 1).await?.epoch, after),
            Self::Cursor(epoch, after) => (epoch, after),
        };
        let first = Cursor { epoch, next: after + 1 }.cross_hand_overs(client.chain())?;
        // Another gateway may have seen a later height than those who answered this one.
        if first.next > latest + 1 || epoch > newest() {
            let present = client.latest_header().await?.header.height;
            if first.next > present + 1 || epoch > newest() {
                let message = format!(
                    "the chain is only at {}-{present}; is the cursor of another chain?",
                    newest()
                );
                return Err(Failure::new("bad_cursor", message));
            }
        }
        Ok(first)
    }
}

fn add(events: &mut Vec<Event>, page: Page) {
    let (height, timestamp) = (page.certified.header.height, page.certified.header.timestamp);
    let moved = page.movements.into_iter().map(|it| (it.nonce, Kind::Movement(it)));
    let failed = page.failures.into_iter().map(|it| (Some(it.nonce), Kind::Failure(it)));
    let from = events.len();
    for (nonce, kind) in moved.chain(failed) {
        let id = nonce.map(|nonce| nonce.cycle().to_string());
        events.push(Event { height, timestamp, id, kind });
    }
    events[from..].sort_by_key(Event::position);
}

impl Event {
    fn position(&self) -> Position {
        match &self.kind {
            Kind::Movement(movement) => movement.position,
            Kind::Failure(failed) => failed.position,
        }
    }
}
