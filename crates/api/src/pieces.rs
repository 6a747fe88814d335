//! Writes a height for a reader of the log: whole if there is room for that, and else a piece at a time.
//!
//! A member is always given a height, however full the pool is. So that this costs little, nothing of a
//! height is kept but the one piece that its reader has yet to take. The height is read again for the next.
//!
//! A venue's view can be hundreds of times the size of its height. So no more of it is ever made than one
//! piece needs, and a piece's memory is charged before it is made.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use schemars::JsonSchema;
use serde::Serialize;
use tidewater_types::api::BatchJson;
use tidewater_types::{
    BatchResult, CertifiedHeader, Decree, Height, HeightRecord, Keepers, Line, MerklePath,
    NetReference, Outcome, Salt, Stretches, VenueId, View, Wanted, Wire,
};
use tokio::sync::oneshot;

use super::extract::Format;
use super::history::weight_of_height;
use super::limits::{Pool, SMALL_RESPONSE_BYTES, least_piece_bytes};
use super::quota::{Held, Quota, guarded};
use super::{Api, Certified, Refusal};

/// The most of a view that is made at once, whoever asks.
const MOST_VIEW_BYTES: usize = 16 << 20;

/// A place in a height's encoding: so many bytes into one of its [parts](put_part).
type Mark = (usize, usize);

/// What turns a private height into one venue's view.
pub(super) struct Lens {
    pub venue: VenueId,
    pub keepers: Arc<Keepers>,
    pub with_net_references: bool,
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
        let most = if lens.is_some() { MOST_VIEW_BYTES } else { usize::MAX };
        let room = 1 << quota.room_for_a_piece().max(least).min(most).ilog2();
        let held = quota.hold(Pool::ResponseBytes, room.min(MOST_VIEW_BYTES));
        // A party that has had its share of that memory still gets a small height.
        let room = if held.is_ok() { room } else { SMALL_RESPONSE_BYTES };
        let (bytes, next, weight) = cut(certified, lens.as_ref(), format, (0, 0), room);
        let is_small = next.is_none() && bytes.len() <= SMALL_RESPONSE_BYTES;
        let piece = match held {
            _ if is_small && format == Format::Binary => {
                quota.hold_response(bytes.into()).map(|bytes| Self { bytes, rest: None })
            }
            held => held.map(|mut held| {
                held.settle_at(bytes.capacity());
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
    let Some(Lens { venue, keepers, with_net_references }) = lens else {
        let parts = record.batches.len() + record.results.len() + 3;
        let put = |index, out: &mut Vec<u8>| put_part(record, format, index, out);
        let (piece, next, written) = cut_parts((parts, 0), put, format, from, room);
        return (
            piece,
            next,
            if format == Format::Json { written } else { weight_of_frame(record) },
        );
    };
    // One part begins the view, and three more begin its lists. Each batch and result is a part.
    let first_stretch = 4 + 2 * record.batches.len();
    let wanted = Wanted {
        from: from.0.saturating_sub(first_stretch),
        further_bytes: room,
        stand_alone: format == Format::Json,
    };
    let (mut view, stretches) = record.view_in_stretches(*venue, certified.tree(), keepers, wanted);
    if !with_net_references {
        view.net_references.clear();
    }
    let search = if stretches.count == 0 { 0 } else { weight_of_height(record) / 8 };
    let search = search + stretches.all_bytes / 16;
    let unwritten = stretches.all_bytes - stretches.kept.iter().map(Bytes::len).sum::<usize>();
    // If the last stretch is not among those kept, they overfill the piece before this many parts.
    let parts = first_stretch + wanted.from + stretches.kept.len() + 1;
    let in_parts =
        ViewParts { view, stretches, first_kept: wanted.from, slots: record.batches.len() };
    let put = |index, out: &mut Vec<u8>| in_parts.put(format, index, out);
    let (piece, next, written) = cut_parts((parts, unwritten), put, format, from, room);
    (piece, next, search + if format == Format::Json { written } else { written / 16 })
}

/// The same for an encoding in so many `parts`, with how many bytes had to be written. A frame has so
/// many `unwritten` bytes after those parts.
fn cut_parts(
    (parts, unwritten): (usize, usize),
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
        piece[..4].copy_from_slice(&((written + unwritten) as u32 - 4).to_le_bytes());
    }
    (piece, next, written)
}

fn put_json(before: &str, value: &impl Serialize, out: &mut Vec<u8>) {
    out.extend(before.bytes());
    serde_json::to_writer(out, value).expect("every key in our JSON is a string");
}

/// The JSON of the log and of views is written in pieces, by [`put_part`] and [`ViewParts`]. These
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
        /// The proof of each `net_ref` in the lines.
        net_references: Option<Vec<NetReference>>,
    },
}

/// A view, with only the lines that one piece needs.
struct ViewParts {
    view: View,
    stretches: Stretches,
    first_kept: usize,
    /// How many parts there are for batches, and again for results. Those that it lacks are empty.
    slots: usize,
}

impl ViewParts {
    /// The parts are: up to the end of the certificate, up to the batches, each batch, what comes
    /// between, each result, up to the lines, each stretch of lines, and the end.
    fn put(&self, format: Format, index: usize, out: &mut Vec<u8>) {
        let View { certified, venue, salt, path, batches, results, decrees, .. } = &self.view;
        let (between, before_lines) = (2 + self.slots, 3 + 2 * self.slots);
        let batch = index.checked_sub(2).and_then(|nth| Some((nth, batches.get(nth)?)));
        let result = index.checked_sub(between + 1).and_then(|nth| Some((nth, results.get(nth)?)));
        match (format, batch, result) {
            _ if index > before_lines => self.put_stretch(format, index - before_lines - 1, out),
            (Format::Binary, Some((_, batch)), _) => batch.put(out),
            (Format::Binary, _, Some((_, result))) => result.put(out),
            (Format::Binary, ..) if index == 0 => {
                out.extend([0; 4]);
                self.view.put_head(out);
            }
            (Format::Binary, ..) if index == 1 => {
                (*venue, *salt).put(out);
                path.put(out);
                batches.len().put(out);
            }
            (Format::Binary, ..) if index == between => results.len().put(out),
            (Format::Binary, ..) if index == before_lines => {
                decrees.put(out);
                self.stretches.all_bytes.put(out);
            }
            (Format::Json, Some((nth, it)), _) => put_json(comma(nth), &BatchJson::from(it), out),
            (Format::Json, _, Some((nth, result))) => put_json(comma(nth), result, out),
            (Format::Json, ..) if index == 0 => put_json(r#"{"certified":"#, certified, out),
            (Format::Json, ..) if index == 1 => {
                put_json(r#","venue":"#, venue, out);
                put_json(r#","salt":"#, salt, out);
                put_json(r#","path":"#, path, out);
                out.extend(br#","batches":["#);
            }
            (Format::Json, ..) if index == between => out.extend(br#"],"results":["#),
            (Format::Json, ..) if index == before_lines => {
                put_json(r#"],"decrees":"#, decrees, out);
                out.extend(br#","lines":["#);
            }
            _ => {}
        }
    }

    fn put_stretch(&self, format: Format, nth: usize, out: &mut Vec<u8>) {
        match (format, self.stretches.kept.get(nth - self.first_kept)) {
            (Format::Binary, Some(stretch)) => out.extend_from_slice(stretch),
            (Format::Binary, None) => self.view.put_tail(out),
            (Format::Json, Some(stretch)) => {
                for (at, line) in self.view.lines_in(stretch).enumerate() {
                    put_json(comma(nth + at), &line, out);
                }
            }
            (Format::Json, None) if self.view.net_references.is_empty() => out.extend(b"]}"),
            (Format::Json, None) => {
                put_json(r#"],"net_references":"#, &self.view.net_references, out);
                out.push(b'}');
            }
        }
    }
}

/// What goes before an item of a list.
fn comma(nth: usize) -> &'static str {
    if nth == 0 { "" } else { "," }
}

/// The parts are a height's beginning, each batch, what comes between, each result, and its end.
fn put_part(record: &HeightRecord, format: Format, index: usize, out: &mut Vec<u8>) {
    let HeightRecord { certified, resume, batches, results } = record;
    let between = 1 + batches.len();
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

    fn blank<T: Wire>() -> T {
        Reader::new(&vec![0; 512].into()).take().unwrap()
    }

    /// A height of so many batches, each of one `settle` with so many postings.
    fn record(batches: usize, postings: u32) -> Certified {
        let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
        let (chain, settle) =
            (chain("a"), Transaction::Settle((0..postings).map(posting).collect()));
        let terms = BatchTerms { chain: chain.id(), ..BatchTerms::default() };
        let line = Instruction { transaction: settle, reference: Reference::new("trade 7").ok() };
        let batch = Batch::sign(&chain, &key(0), terms, &[line]).unwrap();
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

    fn joined(height: &Certified, lens: Option<&Lens>, format: Format, room: usize) -> Vec<u8> {
        let (mut all, mut next) = (Vec::new(), Some((0, 0)));
        while let Some(from) = next {
            let (piece, after, _) = cut(height, lens, format, from, room);
            assert!(from == (0, 0) || (1..=room).contains(&piece.len()));
            all.extend(piece);
            next = after;
        }
        all
    }

    #[test]
    fn pieces_of_any_size_add_up_to_the_height() {
        let records = [0, 1, 3].map(|batches| record(batches, 3));
        for (record, room) in records.iter().flat_map(|it| (1..400).map(move |room| (it, room))) {
            let joined = |format| joined(record, None, format, room);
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

    /// The same as a private height, in which venue 0 keeps three accounts in four, and its lens.
    fn private(batches: usize, postings: u32) -> (Certified, Lens) {
        let (mut record, mut keepers) =
            (HeightRecord::clone(&record(batches, postings).record), Keepers::default());
        let mut more = keepers.extend();
        (0..postings).for_each(|at| more.push(1, (VenueId((at % 4 / 3) as u16), AssetId(0)), true));
        drop(more);
        let views =
            view_digests(&record.batches, &record.results, &keepers, 2, record.header().rules());
        let secrets = Secrets { seed: blank(), venues: 2, views, answers: Vec::new() };
        record.resume = secrets.add_to_resume(&record.resume);
        let lens = Lens { venue: VenueId(0), keepers: keepers.into(), with_net_references: true };
        (Certified::new(record.into(), Vec::new()), lens)
    }

    #[test]
    fn pieces_of_any_size_add_up_to_the_view() {
        for (batches, postings, venue) in
            [(0, 2, 0), (1, 2, 0), (3, 500, 0), (2, 512, 1), (1, 2, 1)]
        {
            let (certified, lens) = private(batches, postings);
            let lens = Lens { venue: VenueId(venue), ..lens };
            let view = certified.record.view(lens.venue, certified.tree(), &lens.keepers);
            let mut frame = Vec::new();
            put_frame(&Seen::<HeightRecord>::Part(view.clone()), &mut frame);
            let whole = json!({
                "certified": view.certified, "venue": view.venue, "salt": view.salt, "path": view.path,
                "batches": Vec::from_iter(view.batches.iter().map(BatchJson::from)),
                "results": view.results, "decrees": view.decrees, "lines": Vec::from_iter(view.lines()),
            });
            for room in [97, 1000, 5376, 5377, 20_000, 1 << 20] {
                assert_eq!(joined(&certified, Some(&lens), Format::Binary, room), frame);
                let json = joined(&certified, Some(&lens), Format::Json, room);
                assert_eq!(serde_json::from_slice::<Value>(&json).unwrap(), whole);
            }
        }
    }

    /// A piece of JSON weighs the bytes that were written for it, and the search for its lines.
    #[test]
    fn little_more_of_a_large_view_is_written_than_the_piece_that_is_asked_for() {
        const ROOM: usize = 1 << 20;
        let (certified, lens) = private(40, 8000);
        let (mut from, mut all_bytes) = (Some((0, 0)), 0);
        while let Some(mark) = from {
            let (piece, next, weight) = cut(&certified, Some(&lens), Format::Json, mark, ROOM);
            assert!(piece.len() <= ROOM && weight < 3 * ROOM, "{weight}");
            (from, all_bytes) = (next, all_bytes + piece.len());
        }
        assert!(all_bytes > 30 * ROOM);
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
