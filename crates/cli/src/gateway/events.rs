//! `/events`: the venue's movements and failures from the verified log, by long polling.
//!
//! A page ends with a whole height, and its cursor names that height and its history. So the gateway
//! remembers no caller, and a cursor works at any gateway of the venue.

use std::sync::Mutex;
use std::time::Duration;

use axum::Json;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater_client::{Client, Cursor, Failed, Movement, Page, Statement};
use tidewater_types::{Height, Position, Timestamp};
use tokio::time::{Instant, timeout, timeout_at};

use super::Shared;
use super::reply::Parameters;
use crate::anchored::Anchored;
use crate::output::Failure;

/// A page ends with the height that brings it to this many events.
const FULL_PAGE: usize = 100_000;
/// The longest that one request reads or waits, which is within common HTTP clients' time limits.
const LONGEST: Duration = Duration::from_secs(20);
/// How long a request waits to learn the present. That takes one commit, unless the chain is stalled.
const WAIT_FOR_PRESENT: Duration = Duration::from_secs(6);

/// How many callers at once can each be part of the way through a large height.
const MOST_IDLE: usize = 4;

/// Earlier requests' statements, the oldest first. Each knows who keeps which account, which takes
/// a read for every 1,024 accounts to learn.
pub type IdleStatement = Mutex<Vec<Reading>>;

pub struct Reading {
    statement: Statement,
    /// Where it is, if its request ended while a height was on its way. That may take many requests.
    interrupted_at: Option<Cursor>,
}

/// A request's reading, which is put back however the request ends.
struct Borrowed<'a> {
    idle: &'a IdleStatement,
    reading: Option<Reading>,
}

impl<'a> Borrowed<'a> {
    fn at(start: Cursor, idle: &'a IdleStatement, new: impl FnOnce() -> Statement) -> Self {
        let mut all = idle.lock().expect("no panic under the lock");
        let find = |place| all.iter().position(|reading| reading.interrupted_at == place);
        let found = find(Some(start)).or_else(|| find(None)).map(|at| all.remove(at));
        let mut reading =
            found.unwrap_or_else(|| Reading { statement: new(), interrupted_at: None });
        if reading.interrupted_at.is_none() {
            reading.statement.seek(start);
        }
        Self { idle, reading: Some(reading) }
    }
}

impl Drop for Borrowed<'_> {
    fn drop(&mut self) {
        let mut all = self.idle.lock().expect("no panic under the lock");
        all.extend(self.reading.take());
        if all.len() > MOST_IDLE {
            let finished = all.iter().position(|reading| reading.interrupted_at.is_none());
            all.remove(finished.unwrap_or(0));
        }
    }
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Wanted {
    /// A page's cursor, a height or `now`. By default 0. A height that a hand-over has made ambiguous
    /// needs its epoch, as EPOCH-HEIGHT.
    after: String,
    /// How long to wait for an event, up to 20,000.
    wait_ms: u32,
}

#[derive(Serialize, JsonSchema)]
pub struct Events {
    events: Vec<Event>,
    /// The next request's `after`. Store it with the events.
    cursor: String,
    /// Whether the chain is known to have heights beyond the cursor.
    more: bool,
    /// False if there seem to be no more, but the validators that say so may be behind.
    #[serde(skip_serializing_if = "Option::is_none")]
    current: Option<bool>,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
}

#[derive(Serialize, JsonSchema)]
struct Event {
    height: Height,
    timestamp: Timestamp,
    /// The id of the signer's cycle or trade, unless a private chain withholds the nonce.
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<String>,
    #[serde(flatten)]
    kind: Kind,
}

#[derive(Serialize, JsonSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Kind {
    Movement(Movement),
    Failure(Failed),
}

pub async fn page(
    gateway: Shared,
    Parameters(wanted): Parameters<Wanted>,
) -> Result<Json<Events>, Failure> {
    let (client, venue) = (&gateway.client, gateway.id);
    let (start, began) = (Start::parse(&wanted.after)?, Instant::now());
    let (present, seen) = tokio::join!(
        timeout(WAIT_FOR_PRESENT, client.latest_header()),
        client.latest_nonce_read(venue)
    );
    let present = present.ok().and_then(Result::ok).map(|it| it.header.height);
    let latest = present.unwrap_or(seen?.certified.header.height);
    let mut anchored = Anchored(client.knows_newest_epoch());
    let mut cursor = start.resolve(client, latest).await?;
    let mut borrowed = Borrowed::at(cursor, &gateway.statement, || client.statement(venue, cursor));
    let reading = borrowed.reading.as_mut().expect("it is taken only when dropped");

    let mut events = Vec::new();
    let wait = Duration::from_millis(wanted.wait_ms.into()).min(LONGEST);
    while events.len() < FULL_PAGE && (cursor.next <= latest || events.is_empty()) {
        let is_behind = cursor.next <= latest;
        let deadline = began + if is_behind { LONGEST } else { wait };
        if deadline <= Instant::now() {
            break;
        }
        reading.interrupted_at = is_behind.then_some(cursor);
        let Ok(page) = timeout_at(deadline, reading.statement.next()).await else { break };
        reading.interrupted_at = None;
        // The next request crosses the hand-over, and learns whether it gave anything up.
        if client.chain().latest().epoch() != cursor.epoch {
            break;
        }
        let page = page?;
        cursor = page.cursor();
        anchored = Anchored(client.is_anchored(&page.certified.header));
        add(&mut events, page);
    }
    let more = cursor.next <= latest || client.chain().latest().epoch() != cursor.epoch;
    let current = (!more && present.is_none()).then_some(false);
    Ok(Json(Events { events, cursor: cursor.to_string(), more, current, anchored }))
}

/// What `after` can name.
enum Start {
    Now,
    Height(Height),
    Cursor(Box<Cursor>),
}

impl Start {
    fn parse(text: &str) -> Result<Self, Failure> {
        let start = match text {
            "" => Some(Self::Height(Height(0))),
            "now" => Some(Self::Now),
            _ if text.contains('-') => text.parse().ok().map(Box::new).map(Self::Cursor),
            _ => text.parse().ok().filter(|&last| last < u64::MAX).map(Height).map(Self::Height),
        };
        start.ok_or(Failure::new(
            "bad_cursor",
            "`after` is a page's whole cursor, a height or `now`",
        ))
    }

    /// Where to read from. A start in the future would pass over events, and is refused.
    async fn resolve(self, client: &Client, latest: Height) -> Result<Cursor, Failure> {
        let newest = || client.chain().latest().epoch();
        let given = match self {
            Self::Now => {
                let present = client.latest_header().await?.header;
                return Ok(Cursor::after(client.chain(), present.epoch(), (&present).into()));
            }
            Self::Height(after) => client.cursor_at(after + 1).await?,
            Self::Cursor(cursor) => *cursor,
        };
        let (epoch, first) = (given.epoch, client.carry_over(given).await?);
        // Another gateway may have seen a later height than those who answered this one.
        if first.next > latest + 1 || epoch > newest() {
            let present = client.latest_header().await?.header.height;
            if first.next > present + 1 || epoch > newest() {
                let message = format!(
                    "the chain is only at {}-{present}; is the cursor of another chain?",
                    newest()
                );
                return Err(Failure::new("bad_cursor", message).not_final());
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
