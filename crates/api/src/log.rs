//! The handlers that stream the committed log and serve old headers. A response never skips a
//! height: it ends instead.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::iter;
use schemars::JsonSchema;
use serde::Deserialize;
use tidewater_types::api::{Code, MAX_WAIT_MS};
use tidewater_types::{Height, Position, VenueId};
use tokio::time::{Instant, timeout, timeout_at};

use super::access::Sight;
use super::containment::has_commit_of;
use super::extract::{Format, Path, Query, millis, stream, written_json};
use super::history::weight_of_height;
use super::limits::Pool;
use super::pieces::{Lens, Piece, weight_of_frame};
use super::{Api, Refusal};
use crate::Certified;

/// A binary response starts no new height after this long, and is cut off soon after.
const STREAM_TIME: Duration = Duration::from_millis(MAX_WAIT_MS);
/// A JSON response ends at whichever of these it reaches first.
const PAGE_HEIGHTS: usize = 256;
const PAGE_BYTES: usize = 1 << 20;

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Options {
    /// Start at this height. The default is the oldest that is held.
    from_height: Option<u64>,
    /// Start at the height that holds this position instead.
    from_position: Option<u64>,
    /// The most heights to give.
    limit: Option<u64>,
    /// In binary, follow the log for this long. In JSON, wait this long for the first height.
    #[schemars(range(max = 30_000))]
    wait_ms: u64,
    /// Only views have it. To describe it for the log would change the calls of generated clients.
    #[schemars(skip)]
    net_references: bool,
}

#[derive(Default, JsonSchema)]
#[serde(default)]
pub(super) struct ViewOptions {
    /// Also give the reference of each net whose trade has one of its own.
    net_references: bool,
}

/// `GET /v1/headers/{height}`
pub(super) async fn header(
    api: Api,
    Path(height): Path<Height>,
    format: Format,
) -> Result<Response, Refusal> {
    let found = api.held(height, api.header(height)).await?;
    Ok(format.respond(&api.quota, found).await)
}

/// `GET /v1/log`
pub(super) async fn log(
    api: Api,
    Query(options): Query<Options>,
    format: Format,
) -> Result<Response, Refusal> {
    serve(api, None, options, format).await
}

/// `GET /v1/venues/{venue}/views`
pub(super) async fn views(
    api: Api,
    Path(venue): Path<VenueId>,
    Query(options): Query<Options>,
    format: Format,
) -> Result<Response, Refusal> {
    api.check_reads_as(venue)?;
    if venue.index() >= api.node.chain().latest().charter().venues.len() {
        return Err(Refusal::new(Code::UnknownVenue, format!("there is no venue {venue}")));
    }
    serve(api, Some(venue), options, format).await
}

async fn serve(
    api: Api,
    venue: Option<VenueId>,
    options: Options,
    format: Format,
) -> Result<Response, Refusal> {
    let (started, epoch) = (Instant::now(), api.node.chain().latest().epoch());
    let deadline = started + millis("wait_ms", options.wait_ms, MAX_WAIT_MS)?;
    let (place, quota) = (api.quota.hold(Pool::LogStreams, 1)?, api.quota.clone());
    // A height can be larger than any request.
    let transfer = 2 * api.timers.api_transfer;
    let mut cursor = Cursor::at(api, venue, &options).await?;
    if format == Format::Json {
        return cursor.page(deadline).await;
    }
    Ok(stream(quota, started + STREAM_TIME + transfer, |chunks| async move {
        let _place = place;
        while started.elapsed() < STREAM_TIME {
            let first = cursor.next(deadline, Format::Binary).await?.ok()?;
            // A new request tells the caller of the new epoch.
            if cursor.api.node.chain().latest().epoch() != epoch {
                break;
            }
            // Each further piece of a height is made once the last has gone, and has its own time.
            let pieces = first.and_the_rest(cursor.api.clone()).enumerate().map(|(at, piece)| {
                if at > 0 {
                    chunks.extend_to(Instant::now() + STREAM_TIME + transfer);
                }
                piece
            });
            chunks.send_frame(pieces).await?;
        }
        Some(())
    }))
}

struct Cursor {
    api: Api,
    /// Whose views are given in place of private heights.
    venue: Option<VenueId>,
    with_net_references: bool,
    next: Height,
    /// Heights that end at or before this position are passed over.
    from: Option<Position>,
    left: u64,
}

impl Cursor {
    /// Refuses a start that is past and not held. One that is still to come is waited for.
    async fn at(api: Api, venue: Option<VenueId>, options: &Options) -> Result<Self, Refusal> {
        let from = options.from_position.map(Position);
        let oldest = || api.node.store().retained().map(|held| *held.start()).unwrap_or_default();
        let next = match from {
            Some(position) => start_for(&api, position).await?,
            None => options.from_height.map_or_else(oldest, Height).max(Height(1)),
        };
        if next <= api.last_height() {
            let caller = api.clone();
            let check = move |it: Arc<Certified>| (check_key(&caller, &it), 0);
            api.held(next, api.with_height(next, |_| 0, check)).await??;
        } else if api.check_key(|_| false).is_err() {
            // It may be one of the key's own, which this validator has yet to reach.
            return Err(Refusal::behind(next));
        }
        let (with_net_references, left) =
            (options.net_references, options.limit.unwrap_or(u64::MAX));
        Ok(Self { api, venue, with_net_references, next, from, left })
    }

    /// Heights in JSON. It waits for the first only, and ends early if no more will fit.
    async fn page(&mut self, mut deadline: Instant) -> Result<Response, Refusal> {
        let (mut heights, mut bytes) = (Vec::new(), 0);
        while heights.len() < PAGE_HEIGHTS && bytes < PAGE_BYTES {
            let first = match self.next(deadline, Format::Json).await {
                Some(Ok(first)) => first,
                Some(Err(refusal)) if heights.is_empty() => return Err(refusal),
                _ => break,
            };
            bytes += first.bytes.len();
            heights.push(first);
            deadline = Instant::now();
        }
        let (api, text) = (self.api.clone(), |text: &'static str| iter([Ok(Bytes::from(text))]));
        let heights = iter(heights).enumerate().flat_map(move |(nth, first)| {
            text(",").take(nth.min(1)).chain(first.and_the_rest(api.clone()))
        });
        Ok(written_json(Body::from_stream(
            text(r#"{"heights":["#).chain(heights).chain(text("]}")),
        )))
    }

    /// The first piece of the next height, which is usually all of it.
    async fn next(&mut self, deadline: Instant, format: Format) -> Option<Result<Piece, Refusal>> {
        self.left = self.left.checked_sub(1)?;
        let is_cheap = format == Format::Binary && self.venue.is_none();
        let estimate = if is_cheap { weight_of_frame } else { weight_of_height };
        loop {
            if self.next > self.api.last_height() {
                timeout_at(deadline, self.api.node.recent().reached(self.next)).await.ok()?;
            }
            if let Err(refusal) = self.api.know_keys_at(self.next).await {
                return Some(Err(refusal));
            }
            let (api, from, lens) = (self.api.clone(), self.from, self.lens().await?);
            let job = move |certified: Arc<Certified>| {
                if let Err(refusal) = check_key(&api, &certified) {
                    return (Some(Err(refusal)), 0);
                }
                let header = certified.record.header();
                // The chain may become private, or the caller lose its right, while it follows.
                let is_permitted = api.sight_at(header) == Sight::Everything
                    || lens.as_ref().is_some_and(|lens| api.reads_as(lens.venue));
                if !is_permitted {
                    return (Some(Err(api.forbid("you may not read that height"))), 0);
                }
                let epoch = api.node.chain().in_epoch(header.epoch());
                let lens = lens.filter(|_| epoch.is_none_or(|it| it.charter().is_private()));
                let is_wanted = from < Some(header.next_position());
                let (piece, weight) =
                    is_wanted.then(|| Piece::first(&certified, lens, format, &api.quota)).unzip();
                (piece, weight.unwrap_or_default())
            };
            let written = self.api.with_height(self.next, estimate, job).await?;
            self.next = self.next + 1;
            if written.is_some() {
                return written;
            }
        }
    }

    /// The lens for the next height, if views are wanted. It is `None` if execution lags too far.
    async fn lens(&self) -> Option<Option<Lens>> {
        let Some(venue) = self.venue else { return Some(None) };
        let keepers = timeout(self.api.timers.api_read, self.api.node.ledger().keepers(self.next));
        let (keepers, with_net_references) = (keepers.await.ok()?, self.with_net_references);
        Some(Some(Lens { venue, keepers, with_net_references }))
    }
}

/// A venue needs a whole height to prove which batch one of its receipts is of. No such height can
/// follow its key's suspension.
fn check_key(api: &Api, certified: &Certified) -> Result<(), Refusal> {
    api.check_key(|own| has_commit_of(&certified.record, own))
}

/// The height that holds `position`, or one shortly before it if the store has not got that far.
async fn start_for(api: &Api, position: Position) -> Result<Height, Refusal> {
    let stored = api.stored_height();
    if let Some(height) = api.height_of_position(position).await {
        return Ok(height);
    }
    match api.header(stored).await {
        None if stored == Height(0) => Ok(Height(1)),
        Some(last) if last.header.next_position() <= position => Ok(stored + 1),
        _ => Err(Refusal::not_held(format_args!("position {position}"))),
    }
}
