//! Writes a height for a reader of the log: whole if there is room for that, and else a piece at a time.
//!
//! A member is always given a height, however full the pool is. So that this costs little, nothing of a
//! height is kept but the one piece that its reader has yet to take. The height is read again for the next.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use schemars::JsonSchema;
use serde::Serialize;
use tidewater_types::api::BatchJson;
use tidewater_types::{
    BatchResult, CertifiedHeader, Decree, Height, HeightRecord, Keepers, Line, MerklePath, Outcome,
    Salt, VenueId, View, Wire,
};
use tokio::sync::oneshot;

use super::extract::Format;
use super::history::weight_of_height;
use super::limits::{Pool, least_piece_bytes};
use super::quota::{Held, Quota, guarded};
use super::{Api, Certified, Refusal};

/// A place in a height's encoding: so many bytes into one of its [parts](put_part).
type Mark = (usize, usize);

/// What turns a private height into one venue's view.
pub(super) struct Lens {
    pub venue: VenueId,
    pub keepers: Arc<Keepers>,
}

/// A piece that is charged to its reader.
pub(super) struct Piece {
    pub bytes: Bytes,
    rest: Option<(Rest, oneshot::Receiver<()>)>,
}

/// What is left of a height.
struct Rest {
    height: Height,
    lens: Option<Lens>,
    format: Format,
    from: Mark,
    room: usize,
    /// It serves each piece in turn, so a height that has begun is never refused.
    held: Arc<Held>,
}

impl Piece {
    /// The first, and what it weighed.
    pub fn first(
        certified: &Certified,
        lens: Option<Lens>,
        format: Format,
        quota: &Quota,
    ) -> (Result<Self, Refusal>, usize) {
        let record = &certified.record;
        let least = least_piece_bytes(weight_of_height(record));
        let room = 1 << quota.room_for_a_piece().max(least).ilog2();
        let (bytes, next, weight) = cut(certified, lens.as_ref(), format, (0, 0), room);
        let whole = |bytes| Self { bytes, rest: None };
        let piece = match next {
            None if format == Format::Binary => quota.hold_response(bytes.into()).map(whole),
            _ => quota.hold(Pool::ResponseBytes, bytes.capacity()).map(|held| {
                let (height, held) = (record.height(), Arc::new(held));
                Rest { height, lens, format, from: (0, 0), room, held }.piece(bytes, next)
            }),
        };
        (piece, weight)
    }

    /// This piece and the others, each made once the one before it is dropped. It fails if the height is pruned meanwhile.
    pub fn and_the_rest(self, api: Api) -> impl Stream<Item = io::Result<Bytes>> {
        let others = stream::try_unfold((self.rest, api), async |(rest, api)| {
            let Some((rest, gone)) = rest else { return Ok(None) };
            _ = gone.await;
            let piece = api.with_height(rest.height, |_| usize::MAX, |it| rest.next(&it));
            let piece = piece.await.ok_or(io::ErrorKind::NotFound)?;
            Ok(Some((piece.bytes, (piece.rest, api))))
        });
        stream::iter([Ok(self.bytes)]).chain(others)
    }
}

impl Rest {
    fn next(self, certified: &Certified) -> (Piece, usize) {
        let (bytes, next, weight) =
            cut(certified, self.lens.as_ref(), self.format, self.from, self.room);
        (self.piece(bytes, next), weight)
    }

    fn piece(self, bytes: Vec<u8>, next: Option<Mark>) -> Piece {
        let (going, gone) = oneshot::channel::<()>();
        let bytes = guarded(bytes.into(), (self.held.clone(), going));
        Piece { bytes, rest: next.map(|from| (Self { from, ..self }, gone)) }
    }
}

pub(super) fn weight_of_frame(record: &HeightRecord) -> usize {
    weight_of_height(record) / 16
}

/// Up to `room` bytes of a height from a mark, the mark after them unless they are its last, and what that weighed.
fn cut(
    certified: &Certified,
    lens: Option<&Lens>,
    format: Format,
    from: Mark,
    room: usize,
) -> (Vec<u8>, Option<Mark>, usize) {
    let record = &certified.record;
    let Some(Lens { venue, keepers }) = lens else {
        let parts = record.batches.len() + record.results.len() + 3;
        let put = |index, out: &mut Vec<u8>| put_part(record, format, index, out);
        let (piece, next, written) = cut_parts(parts, put, format, from, room);
        return (
            piece,
            next,
            if format == Format::Json { written } else { weight_of_frame(record) },
        );
    };
    let view = record.view(*venue, certified.tree(), keepers);
    let search = if view.lines.is_empty() { 0 } else { weight_of_height(record) / 8 };
    let put = |index, out: &mut Vec<u8>| put_view_part(&view, format, index, out);
    let (piece, next, written) = cut_parts(2, put, format, from, room);
    (piece, next, search + if format == Format::Json { written } else { written / 16 })
}

/// The same for an encoding in so many `parts`, with how many bytes had to be written.
fn cut_parts(
    parts: usize,
    put_part: impl Fn(usize, &mut Vec<u8>),
    format: Format,
    (first, mut skip): Mark,
    room: usize,
) -> (Vec<u8>, Option<Mark>, usize) {
    let (mut piece, mut part, mut next, mut written) = (Vec::new(), Vec::new(), None, 0);
    // A frame begins with its length, for which every part must be written.
    let needs_length = format == Format::Binary && first == 0;
    for index in first..parts {
        part.clear();
        put_part(index, &mut part);
        written += part.len();
        if next.is_none() {
            // The first part is never cut, since another reading might have another certificate.
            let fits = if index == 0 { usize::MAX } else { room.saturating_sub(piece.len()) };
            let end = part.len().min(skip.saturating_add(fits));
            // Buffers of a few sizes are used again, where each new size would take megabytes of heap.
            piece.reserve_exact((piece.len() + end - skip).next_power_of_two() - piece.len());
            piece.extend_from_slice(&part[skip..end]);
            (next, skip) = ((end < part.len()).then_some((index, end)), 0);
        } else if !needs_length {
            break;
        }
    }
    if needs_length {
        piece[..4].copy_from_slice(&(written as u32 - 4).to_le_bytes());
    }
    (piece, next, written)
}

fn put_json(before: &str, value: &impl Serialize, out: &mut Vec<u8>) {
    out.extend(before.bytes());
    serde_json::to_writer(out, value).expect("every key in our JSON is a string");
}

/// The JSON of the log and of views is written in pieces, by [`put_part`] and [`put_view_part`]. These
/// four types say what they write.
#[derive(JsonSchema)]
#[schemars(description = "Consecutive heights.")]
#[expect(dead_code, reason = "it only describes")]
pub(super) struct LogPage {
    heights: Vec<RecordJson>,
}

/// A venue's part of consecutive heights.
#[derive(JsonSchema)]
#[expect(dead_code, reason = "it only describes")]
pub(super) struct ViewsPage {
    heights: Vec<ViewJson>,
}

/// One height, with everything that its header commits to but the state.
#[derive(JsonSchema)]
#[schemars(rename = "HeightRecord")]
#[expect(dead_code, reason = "it only describes")]
struct RecordJson {
    certified: CertifiedHeader,
    /// The ordering state, in hexadecimal.
    resume: String,
    /// The ordered batches, dropped ones included.
    batches: Vec<BatchJson>,
    /// The results of those that committed.
    results: Vec<BatchResult>,
}

/// A venue's part of a private height. An open height is whole, as in the log, and has no `lines`.
#[derive(JsonSchema)]
#[schemars(rename = "View")]
#[serde(untagged)]
#[expect(dead_code, reason = "it only describes")]
enum ViewJson {
    Open(RecordJson),
    Private {
        certified: CertifiedHeader,
        venue: VenueId,
        salt: Salt,
        path: MerklePath,
        batches: Vec<BatchJson>,
        results: Vec<BatchResult>,
        /// Each decree that passed, with its outcome.
        decrees: Vec<(Decree, Outcome)>,
        lines: Vec<Line>,
    },
}

/// A view has two parts: up to the end of its certificate, and the rest.
fn put_view_part(view: &View, format: Format, index: usize, out: &mut Vec<u8>) {
    let View { certified, venue, salt, path, batches, results, decrees, .. } = view;
    match (format, index) {
        (Format::Binary, 0) => {
            out.extend([0; 4]);
            view.put_head(out);
        }
        (Format::Binary, _) => view.put_body(out),
        (Format::Json, 0) => put_json(r#"{"certified":"#, certified, out),
        (Format::Json, _) => {
            put_json(r#","venue":"#, venue, out);
            put_json(r#","salt":"#, salt, out);
            put_json(r#","path":"#, path, out);
            put_json(r#","batches":"#, &Each(|| batches.iter().map(BatchJson::from)), out);
            put_json(r#","results":"#, results, out);
            put_json(r#","decrees":"#, decrees, out);
            put_json(r#","lines":"#, &Each(|| view.lines()), out);
            out.push(b'}');
        }
    }
}

/// A list whose items are made one at a time.
struct Each<F>(F);

impl<F: Fn() -> I, I: Iterator<Item: Serialize>> Serialize for Each<F> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0())
    }
}

/// The parts are a height's beginning, each batch, what comes between, each result, and its end.
fn put_part(record: &HeightRecord, format: Format, index: usize, out: &mut Vec<u8>) {
    let HeightRecord { certified, resume, batches, results } = record;
    let (between, comma) = (1 + batches.len(), |nth| if nth == 0 { "" } else { "," });
    let batch = index.checked_sub(1).and_then(|nth| Some((nth, batches.get(nth)?)));
    let result = index.checked_sub(between + 1).and_then(|nth| Some((nth, results.get(nth)?)));
    match (format, batch, result) {
        (Format::Binary, Some((_, batch)), _) => batch.put(out),
        (Format::Binary, _, Some((_, result))) => result.put(out),
        (Format::Binary, ..) if index == 0 => {
            out.extend([0; 4]);
            certified.put(out);
            resume.put(out);
            batches.len().put(out);
        }
        (Format::Binary, ..) if index == between => results.len().put(out),
        (Format::Binary, ..) => {}
        (Format::Json, Some((nth, batch)), _) => put_json(comma(nth), &BatchJson::from(batch), out),
        (Format::Json, _, Some((nth, result))) => put_json(comma(nth), result, out),
        (Format::Json, ..) if index == 0 => {
            put_json(r#"{"certified":"#, certified, out);
            put_json(r#","resume":"#, &hex::encode(resume), out);
            out.extend(br#","batches":["#);
        }
        (Format::Json, ..) if index == between => out.extend(br#"],"results":["#),
        (Format::Json, ..) => out.extend(b"]}"),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use tidewater_types::api::put_frame;
    use tidewater_types::*;

    use super::*;
    use crate::fixture::{chain, key};
    use crate::limits::MEMBERS;
    use crate::party::Party;
    use crate::quota::Class;

    /// A height of so many batches, each of one `settle` with so many postings.
    fn record(batches: usize, postings: u32) -> Certified {
        fn blank<T: Wire>() -> T {
            Reader::new(&vec![0; 512].into()).take().unwrap()
        }
        let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
        let (chain, settle) =
            (chain("a"), Transaction::Settle((0..postings).map(posting).collect()));
        let terms = BatchTerms { chain: chain.id(), ..BatchTerms::default() };
        let batch = Batch::sign(&chain, &key(0), terms, &[settle]).unwrap();
        let result = BatchResult {
            batch: batch.digest(),
            venue: VenueId(0),
            first_nonce: Nonce(0),
            spare: 0,
            numbers: Default::default(),
            first_position: Position(0),
            outcomes: vec![Outcome::Ok].into(),
            salt: None,
        };
        let (batches, results) = (vec![batch; batches], vec![result; batches]);
        let record = HeightRecord { certified: blank(), resume: "resume".into(), batches, results };
        Certified::new(record.into(), Vec::new())
    }

    #[test]
    fn pieces_of_any_size_add_up_to_the_height() {
        let records = [0, 1, 3].map(|batches| record(batches, 3));
        for (record, room) in records.iter().flat_map(|it| (1..400).map(move |room| (it, room))) {
            let joined = |format| {
                let (mut all, mut next) = (Vec::new(), Some((0, 0)));
                while let Some(from) = next {
                    let (piece, after, _) = cut(record, None, format, from, room);
                    assert!(from == (0, 0) || (1..=room).contains(&piece.len()));
                    all.extend(piece);
                    next = after;
                }
                all
            };
            let (record, mut frame) = (&record.record, Vec::new());
            put_frame(record, &mut frame);
            assert_eq!(joined(Format::Binary), frame);

            let whole = json!({
                "certified": record.certified,
                "resume": hex::encode(&record.resume),
                "batches": Vec::from_iter(record.batches.iter().map(BatchJson::from)),
                "results": record.results,
            });
            assert_eq!(serde_json::from_slice::<Value>(&joined(Format::Json)).unwrap(), whole);
        }
    }

    /// Each venue and its readers ask for a height that is over 20 MB in JSON, and read none of it.
    #[test]
    fn large_heights_that_nobody_reads_stay_within_the_memory_that_is_counted_for_the_api() {
        let record = record(44, 16_000);
        assert!(cut(&record, None, Format::Json, (0, 0), usize::MAX).0.len() > 20_000_000);
        for format in [Format::Json, Format::Binary] {
            let class = Class::new(MEMBERS, [].into());
            let parties = (0..60).map(VenueId).flat_map(|id| [Party::Venue(id), Party::Reader(id)]);
            let first =
                |party| Piece::first(&record, None, format, &class.quota(party)).0.ok().unwrap();
            let unread = Vec::from_iter(parties.map(first));
            let bytes = unread.iter().map(|piece| piece.bytes.len()).sum::<usize>();
            assert!(bytes <= (64 + 120 * 2) << 20, "{bytes}");
        }
    }
}
