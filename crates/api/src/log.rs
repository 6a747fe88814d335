//! The handlers that stream the committed log and serve old headers. A response never skips a
//! height: it ends instead.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use tidewater_types::api::{BatchJson, MAX_WAIT_MS, put_frame};
use tidewater_types::{Batch, BatchResult, CertifiedHeader, Height, HeightRecord, Position};
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

use super::extract::{Format, Path, Query, millis, stream, to_json, weighed, written_json};
use super::history::weight_of_height;
use super::limits::Pool;
use super::openapi::{Refusals, schema};
use super::{Api, Refusal};
use crate::Certified;

/// A binary response starts no new height after this long, and is cut off soon after.
const STREAM_TIME: Duration = Duration::from_millis(MAX_WAIT_MS);
/// A JSON response ends at whichever of these it reaches first.
const PAGE_HEIGHTS: usize = 256;
const PAGE_BYTES: usize = 1 << 20;

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Options {
    /// Start at this height. The default is the oldest that is held.
    #[param(nullable = false, maximum = 18_446_744_073_709_551_615u64)]
    from_height: Option<u64>,
    /// Start at the height that holds this position instead.
    #[param(nullable = false, maximum = 18_446_744_073_709_551_615u64)]
    from_position: Option<u64>,
    /// The most heights to give.
    #[param(nullable = false, maximum = 18_446_744_073_709_551_615u64)]
    limit: Option<u64>,
    /// In binary, follow the log for this long. In JSON, wait this long for the first height.
    #[param(maximum = 30_000, required = false)]
    wait_ms: u64,
}

/// A height in JSON. Its batches are decoded one at a time, as they are written.
struct RecordJson<'a>(&'a HeightRecord);

impl Serialize for RecordJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        fn spell_out<S: Serializer>(batches: &[Batch], serializer: S) -> Result<S::Ok, S::Error> {
            serializer.collect_seq(batches.iter().map(BatchJson::from))
        }

        #[derive(Serialize)]
        struct Fields<'a> {
            certified: &'a CertifiedHeader,
            #[serde(with = "hex")]
            resume: &'a [u8],
            #[serde(serialize_with = "spell_out")]
            batches: &'a [Batch],
            results: &'a [BatchResult],
        }

        let HeightRecord { certified, resume, batches, results } = self.0;
        Fields { certified, resume, batches, results }.serialize(serializer)
    }
}

/// Read the header of a height
#[utoipa::path(
    get,
    path = "/v1/headers/{height}",
    tag = "venues",
    params(("height" = u64, Path, maximum = 18_446_744_073_709_551_615u64)),
    responses(
        (status = OK, description = "The header and its certificate", content(
            (schema::CertifiedHeader = "application/json"), (schema::Binary = "application/octet-stream"))),
        Refusals,
    ),
)]
pub(super) async fn header(
    api: Api,
    Path(height): Path<Height>,
    format: Format,
) -> Result<Response, Refusal> {
    let found = api.header(height).await;
    let found = found.ok_or_else(|| Refusal::not_held(format_args!("height {height}")))?;
    Ok(format.respond(&api.quota, found).await)
}

/// Read the committed log
///
/// Gives consecutive heights, each of which proves itself. To go on, ask from the next height.
#[utoipa::path(
    get,
    path = "/v1/log",
    tag = "venues",
    params(Options),
    responses(
        (status = OK, description = "A page of heights in JSON, or a stream of them in binary", content(
            (schema::LogPage = "application/json"), (schema::Binary = "application/octet-stream"))),
        Refusals,
    ),
)]
pub(super) async fn log(
    api: Api,
    Query(options): Query<Options>,
    format: Format,
) -> Result<Response, Refusal> {
    let started = Instant::now();
    let deadline = started + millis("wait_ms", options.wait_ms, MAX_WAIT_MS)?;
    let (place, quota) = (api.quota.hold(Pool::LogStreams, 1)?, api.quota.clone());
    // A height can be larger than any request.
    let transfer = 2 * api.timers.api_transfer;
    let mut cursor = Cursor::at(api, &options).await?;
    if format == Format::Json {
        return cursor.page(deadline).await;
    }
    Ok(stream(quota, started + STREAM_TIME + transfer, |chunks| async move {
        let _place = place;
        while started.elapsed() < STREAM_TIME {
            chunks.send(cursor.next(deadline, Format::Binary).await?).await?;
        }
        Some(())
    }))
}

/// Writes a height, and says what that weighed.
fn write(record: &HeightRecord, format: Format) -> (Vec<u8>, usize) {
    if format == Format::Json {
        return weighed(to_json(&RecordJson(record)));
    }
    // Buffers of a few sizes are used again, where each new size would take megabytes of heap.
    let bytes = record.batches.iter().map(|batch| batch.bytes().len()).sum::<usize>();
    let mut chunk = Vec::with_capacity((bytes + (8 << 10)).next_power_of_two());
    put_frame(record, &mut chunk);
    (chunk, weight_of_frame(record))
}

fn weight_of_frame(record: &HeightRecord) -> usize {
    weight_of_height(record) / 16
}

struct Cursor {
    api: Api,
    next: Height,
    /// Heights that end at or before this position are passed over.
    from: Option<Position>,
    left: u64,
}

impl Cursor {
    /// Refuses a start that is past and not held. One that is still to come is waited for.
    async fn at(api: Api, options: &Options) -> Result<Self, Refusal> {
        let from = options.from_position.map(Position);
        let oldest = || api.node.store().retained().map(|held| *held.start()).unwrap_or_default();
        let next = match from {
            Some(position) => start_for(&api, position).await?,
            None => options.from_height.map_or_else(oldest, Height).max(Height(1)),
        };
        if next <= api.last_height() && api.header(next).await.is_none() {
            return Err(Refusal::not_held(format_args!("height {next}")));
        }
        Ok(Self { api, next, from, left: options.limit.unwrap_or(u64::MAX) })
    }

    /// Heights in JSON. It waits for the first only, and ends early if no more will fit.
    async fn page(&mut self, mut deadline: Instant) -> Result<Response, Refusal> {
        let (mut pieces, mut bytes) = (vec![Bytes::from(r#"{"heights":["#)], 0);
        for count in 0..PAGE_HEIGHTS {
            let Some(height) = self.next(deadline, Format::Json).await else { break };
            bytes += height.len();
            match self.api.quota.hold(Pool::ResponseBytes, height.capacity()) {
                Err(refusal) if count == 0 => return Err(refusal),
                Err(_) => break,
                Ok(held) => {
                    pieces.extend((count > 0).then_some(Bytes::from(",")));
                    pieces.push(held.until_sent(height.into()));
                }
            }
            if bytes >= PAGE_BYTES {
                break;
            }
            deadline = Instant::now();
        }
        let pieces = pieces.into_iter().chain([Bytes::from("]}")]).map(Ok::<_, Infallible>);
        Ok(written_json(Body::from_stream(futures_util::stream::iter(pieces))))
    }

    async fn next(&mut self, deadline: Instant, format: Format) -> Option<Vec<u8>> {
        self.left = self.left.checked_sub(1)?;
        let from = self.from;
        let estimate = if format == Format::Json { weight_of_height } else { weight_of_frame };
        let job = move |certified: Arc<Certified>| {
            let is_wanted = from < Some(certified.record.header().next_position());
            let (bytes, weight) = is_wanted.then(|| write(&certified.record, format)).unzip();
            (bytes, weight.unwrap_or_default())
        };
        loop {
            if self.next > self.api.last_height() {
                timeout_at(deadline, self.api.node.recent().reached(self.next)).await.ok()?;
            }
            let written = self.api.with_height(self.next, estimate, job).await?;
            self.next = self.next + 1;
            if written.is_some() {
                return written;
            }
        }
    }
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
