//! A client's congestion window: how many bytes of batches it has under way.
//!
//! A part is **uploading** from when it is admitted until some validator begins to reply, and **out**
//! until it is answered. Each has a limit, and what does not fit waits here, where it costs nothing.
//!
//! | Limit on | Is | So that |
//! | --- | --- | --- |
//! | uploading | what the uplink lately carried in [`SPAN`], counting every copy | parts on a thin uplink do not all time out together |
//! | out | raised by prompt answers, lowered by late ones, and halved when a part finds no room at any validator | a large cycle waits here, where a small one can pass it, and overload does not feed itself |
//!
//! A large cycle is uploaded once, and its standbys only [watch](crate::routing::Recipients). A
//! middling one goes to its carriers first, and [then](Standbys::Following) to its standbys.
//!
//! After a quiet time the largest cycle may all be out at once, on an **allowance for bursts**.
//!
//! Small cycles have a lane of their own, with the same limits. Within a lane, cycles take turns.
//! `journal/decisions/086-a-window-for-the-venue.md` has the measurements.

use std::time::Duration;

use tidewater_types::Batch;
use tokio::time::Instant;

use crate::Escape;
use crate::delivery::WAIT;
use crate::routing::Standbys;

/// How long what is uploading should take. It is longer than any round trip on Earth.
pub(crate) const SPAN: Duration = Duration::from_millis(500);
/// The first limit on uploading, which is 170 Mbit/s. The largest part fits with all its copies. Below
/// this the uplink is **thin**.
const FIRST_UPLOAD_BYTES: usize = 10 << 20;
/// A cycle above this size is watched. The main job's largest is half of it, and its copies cost
/// less than the round trip that a watcher adds.
const WATCHED_CYCLE_BYTES: usize = 1 << 20;
/// That is 17 Mbit/s. Below it, even the copy that a lying watcher asks for is too dear.
const LEAST_WATCHED_UPLOAD_BYTES: usize = 1 << 20;
/// How long a watched part may take to leave a full window. A far carrier's needs more than a span.
const WATCHED_SPAN: Duration = Duration::from_millis(750);
/// That is 2 Mbit/s. When no more than this is slow to upload, the validators are the likelier cause.
const LEAST_UPLOAD_BYTES: usize = 128 << 10;
/// A cycle of a million, with all its copies.
const MOST_UPLOAD_BYTES: usize = 128 << 20;
/// The first limit on what is out. It is a little more than validators carry at once for a venue that
/// is alone, so more would only wait in their queues. Late answers lower it no further.
const FIRST_OUT_BYTES: usize = 4 << 20;
/// What may go beyond the limit on what is out, after a quiet time. Validators have the same
/// allowance for bursts, in weight.
const BURST_BYTES: usize = 28 << 20;
const BURST_REFILLS_IN: Duration = Duration::from_secs(60);
/// What a byte of a cycle adds to the wait for its answers. A cycle of a million adds about a second.
const TO_CARRY_A_BYTE: Duration = Duration::from_nanos(50);
/// An answer is late after this long, or half as long again as the quickest lately, if that is more.
pub(crate) const LATE_AFTER: Duration = Duration::from_secs(1);
/// About the main job's largest cycle, so no refusal can make that wait for itself.
pub(crate) const LEAST_OUT_BYTES: usize = 512 << 10;
/// Refusals within this time of each other are about the same excess.
pub(crate) const HALVED_ONCE_IN: Duration = Duration::from_secs(1);
/// A cycle of up to this size takes the small lane.
const SMALL_CYCLE_BYTES: usize = 64 << 10;
/// The most parts that are out in one lane. Each is a request at several validators, however small.
const MOST_PARTS: usize = 1024;
/// The two lanes.
const LARGE: usize = 0;
const SMALL: usize = 1;

/// One client's limits, and what counts against them.
pub struct Limits {
    /// By lane.
    uploading_bytes: [usize; 2],
    out_bytes: [usize; 2],
    out_parts: [usize; 2],
    upload_limit: usize,
    /// The same as watched parts have found it. They have no copies, and so never overstate it.
    watched_limit: usize,
    /// What the uplink last carried in a span, even if that is below the least limit.
    measured_bytes: usize,
    /// When a stuck part last lowered the limit.
    cut_at: Option<Instant>,
    /// All that has ever been uploaded.
    uploaded_bytes: u64,
    out_limit: usize,
    /// When the allowance for bursts is whole again, if it has been used.
    burst_whole_at: Option<Instant>,
    halved_at: Option<Instant>,
    /// The least wait for a large cycle's part. It creeps up, so that an old one is forgotten.
    least_wait: Duration,
}

/// Batches that are next in their cycle.
#[derive(Clone, Copy)]
pub struct Offer<'a> {
    /// The size of each. There is one at least.
    pub sizes: &'a [usize],
    /// The size of the whole cycle.
    pub cycle_bytes: usize,
    /// How many validators they would go to, with standbys.
    pub copies: usize,
    /// Whether those standbys could be watchers.
    pub may_be_watched: bool,
    /// Whether parts that are out get no answer until these have gone. They then wait only for the
    /// uplink, and behind no other cycle.
    pub is_awaited: bool,
}

/// Leave to send the first batches of an offer, until it is [released](Limits::release).
pub struct Lease {
    lane: usize,
    /// How many batches.
    pub count: usize,
    /// Whether they go without standbys, because the cycle's copies would crowd a thin uplink.
    pub goes_alone: bool,
    /// When their standbys are sent them.
    pub standbys: Standbys,
    bytes: usize,
    cycle_bytes: usize,
    /// Its bytes in all their copies.
    all_bytes: usize,
    is_uploading: bool,
    admitted: Mark,
}

/// The start of a request, from which the uplink's speed is measured.
#[derive(Clone, Copy)]
pub struct Mark {
    /// When.
    pub at: Instant,
    uploaded_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            uploading_bytes: [0; 2],
            out_bytes: [0; 2],
            out_parts: [0; 2],
            upload_limit: FIRST_UPLOAD_BYTES,
            watched_limit: FIRST_UPLOAD_BYTES,
            measured_bytes: 0,
            cut_at: None,
            uploaded_bytes: 0,
            out_limit: FIRST_OUT_BYTES,
            burst_whole_at: None,
            halved_at: None,
            least_wait: Duration::MAX,
        }
    }
}

impl Offer<'_> {
    pub(crate) fn lane(&self) -> usize {
        if self.cycle_bytes <= SMALL_CYCLE_BYTES { SMALL } else { LARGE }
    }
}

impl Limits {
    /// Admits as many batches as the uplink should carry in one span, if there is room for any.
    pub fn admit(&mut self, offer: Offer<'_>, now: Instant) -> Option<Lease> {
        let is_watched = offer.may_be_watched
            && offer.cycle_bytes > WATCHED_CYCLE_BYTES
            && self.upload_limit >= LEAST_WATCHED_UPLOAD_BYTES;
        let (lane, limit) = (offer.lane(), self.limit_on_uploading(is_watched));
        let burst_whole_at = self.burst_whole_at.map_or(now, |at| at.max(now));
        let is_burst = self.out_bytes[lane] >= self.out_limit;
        let may_burst = lane == LARGE
            && self.out_limit >= FIRST_OUT_BYTES
            && burst_whole_at < now + BURST_REFILLS_IN;
        let is_full = is_burst && !may_burst || self.out_parts[lane] >= MOST_PARTS;
        if self.uploading_bytes[lane] >= limit || is_full && !offer.is_awaited {
            return None;
        }
        let ahead = (self.uploading_bytes[lane] + offer.cycle_bytes).min(limit);
        let standbys = if is_watched {
            Standbys::Watching(WATCHED_SPAN.mul_f64(ahead as f64 / limit as f64))
        } else if lane == LARGE && offer.copies > 1 && limit >= FIRST_UPLOAD_BYTES {
            // The measured limit counts copies that have yet to leave, so it would be too hopeful.
            let once = offer.cycle_bytes.min(WATCHED_CYCLE_BYTES);
            Standbys::Following(SPAN.mul_f64(once as f64 / FIRST_UPLOAD_BYTES as f64))
        } else {
            Standbys::AtOnce
        };
        let goes_alone =
            !is_watched && limit < FIRST_UPLOAD_BYTES && offer.cycle_bytes * offer.copies > limit;
        let copies = if is_watched || goes_alone { 1 } else { offer.copies };
        let (mut count, mut bytes) = (1, offer.sizes[0]);
        while let Some(size) = offer.sizes.get(count).filter(|&it| (bytes + it) * copies <= limit) {
            (count, bytes) = (count + 1, bytes + size);
        }
        if is_burst && may_burst {
            let refills_in = BURST_REFILLS_IN.mul_f64(bytes as f64 / BURST_BYTES as f64);
            self.burst_whole_at = Some(burst_whole_at + refills_in);
        }
        let (all_bytes, is_uploading) = (bytes * copies, true);
        self.uploading_bytes[lane] += all_bytes;
        self.out_bytes[lane] += bytes;
        self.out_parts[lane] += 1;
        let cycle_bytes = offer.cycle_bytes;
        Some(Lease {
            lane,
            count,
            goes_alone,
            standbys,
            bytes,
            cycle_bytes,
            all_bytes,
            is_uploading,
            admitted: self.mark(now),
        })
    }

    /// Frees a part's room, whether or not it was answered.
    pub fn release(&mut self, lease: &Lease) {
        if lease.is_uploading {
            self.uploading_bytes[lease.lane] -= lease.all_bytes;
        }
        self.out_bytes[lease.lane] -= lease.bytes;
        self.out_parts[lease.lane] -= 1;
    }

    /// Takes it that every validator that had a part has said to retry later. One validator's word
    /// is not enough, or any liar could hold the venue back.
    pub fn crowded_out(&mut self, now: Instant) {
        if self.halved_at.is_none_or(|at| now >= at + HALVED_ONCE_IN) {
            let used = self.out_bytes[LARGE].max(self.out_bytes[SMALL]).min(self.out_limit);
            (self.out_limit, self.halved_at) = ((used / 2).max(LEAST_OUT_BYTES), Some(now));
            self.burst_whole_at = self.burst_whole_at.max(Some(now + BURST_REFILLS_IN));
        }
    }

    /// Notes the start of a request.
    pub fn mark(&self, now: Instant) -> Mark {
        Mark { at: now, uploaded_bytes: self.uploaded_bytes }
    }

    /// Takes it that a validator has read the request that began at `mark`. The first one speaks for
    /// all the copies, since any other may be dark.
    pub fn uploaded(&mut self, lease: &mut Lease, mark: Mark, now: Instant) {
        if !std::mem::take(&mut lease.is_uploading) {
            return;
        }
        let took = now - mark.at;
        self.uploaded_bytes += lease.all_bytes as u64;
        let carried = (self.uploaded_bytes - mark.uploaded_bytes) as f64;
        let in_a_span = (carried * SPAN.div_duration_f64(took)) as usize;
        // A quick upload shows only the least that the uplink carries.
        let uploading = self.uploading_bytes[lease.lane];
        let was_full = match lease.watched_after() {
            // The last parts of a cycle go furthest, and have the uplink to themselves.
            Some(_) => took > WATCHED_SPAN && uploading > self.limit_on_uploading(true) / 2,
            None => took > SPAN && uploading > LEAST_UPLOAD_BYTES,
        };
        if lease.watched_after().is_some() {
            self.watched_limit = self.watched_limit.max(in_a_span);
        }
        if was_full || in_a_span > self.upload_limit {
            self.set_upload_limit(in_a_span);
            // A small part is read before its other copies have left, so it overstates the pace.
            if was_full || lease.lane == LARGE {
                self.measured_bytes = in_a_span;
            }
        }
        self.uploading_bytes[lease.lane] -= lease.all_bytes;
    }

    /// Takes it that every batch of the part has its answer.
    pub fn answered(&mut self, lease: &Lease, now: Instant) {
        let wait = now - lease.admitted.at;
        if lease.lane == LARGE {
            self.least_wait = wait.min(self.least_wait.saturating_add(wait / 256));
        }
        let is_late = wait > LATE_AFTER.max(self.least_wait.saturating_add(self.least_wait / 2));
        self.out_limit = match self.out_limit {
            limit if limit < FIRST_OUT_BYTES => limit + lease.bytes / 2,
            limit if is_late => (limit - lease.bytes.min(limit)).max(FIRST_OUT_BYTES),
            // A limit that is far from reached has not been shown to be too low.
            limit if 2 * self.out_bytes[lease.lane] > limit => limit + lease.bytes,
            limit => limit,
        };
    }

    /// Whether the uplink is thin, or has carried too little to tell.
    pub(crate) fn may_be_thin(&self) -> bool {
        self.upload_limit < FIRST_UPLOAD_BYTES || self.uploaded_bytes < FIRST_UPLOAD_BYTES as u64
    }

    /// Whether other parts are uploading beside this one, which the least limit would have kept
    /// waiting.
    pub(crate) fn is_crowded(&self, lease: &Lease) -> bool {
        let uploading = self.uploading_bytes[lease.lane];
        lease.is_uploading && lease.bytes.min(uploading - lease.all_bytes) > LEAST_UPLOAD_BYTES
    }

    /// Whether a second copy of the part would delay the first by much. One copy is more than the
    /// uplink carries in a span, or the uplink is not known to carry even the least limit.
    pub(crate) fn is_filled_by(&self, lease: &Lease) -> bool {
        lease.bytes > self.upload_limit
            || lease.goes_alone && self.measured_bytes <= LEAST_UPLOAD_BYTES
    }

    /// How long a copy that began at `mark` should take, beside all that has shared the uplink with
    /// it. It is `None` unless the uplink has been measured since it was stuck.
    pub(crate) fn time_to_upload(&self, lease: &Lease, mark: Mark) -> Option<Duration> {
        let own = if lease.is_uploading { 0 } else { lease.bytes };
        let passed = (self.uploaded_bytes - mark.uploaded_bytes) as usize;
        let bytes = own + passed + self.uploading_bytes[lease.lane];
        let measured = self.measured_bytes;
        (measured > 0).then(|| SPAN.mul_f64(bytes as f64 / measured as f64))
    }

    /// When the part is stuck, if it is still uploading then. A watched part has only its carrier to
    /// read it, so it is the uplink that is stuck only if that has carried little else.
    pub(crate) fn stuck_at(&self, lease: &Lease) -> Option<Instant> {
        let carried = (self.uploaded_bytes - lease.admitted.uploaded_bytes) as usize;
        let may_stick = match lease.watched_after() {
            Some(_) => carried < LEAST_WATCHED_UPLOAD_BYTES / 2,
            None => lease.can_shrink(),
        };
        (lease.is_uploading && may_stick).then(|| lease.admitted.at + 2 * SPAN)
    }

    /// Takes it that the part was stuck, and lowers the limit once for all that were admitted with it.
    pub(crate) fn stuck(&mut self, lease: &Lease, now: Instant) {
        if self.cut_at.is_none_or(|at| at <= lease.admitted.at) {
            // The uplink carries under half of this in a span, and the next upload will show how much.
            let uploading =
                self.uploading_bytes[lease.lane].max(lease.all_bytes).min(self.upload_limit);
            self.set_upload_limit(uploading / 16);
            (self.measured_bytes, self.cut_at) = (0, Some(now));
        }
    }

    /// Limits whose allowance for bursts is used up for good.
    #[cfg(test)]
    pub(crate) fn steady() -> Self {
        Self { burst_whole_at: Some(Instant::now() + 1000 * BURST_REFILLS_IN), ..Self::default() }
    }

    fn limit_on_uploading(&self, is_watched: bool) -> usize {
        if is_watched { self.upload_limit.min(self.watched_limit) } else { self.upload_limit }
    }

    fn set_upload_limit(&mut self, bytes: usize) {
        if bytes < self.upload_limit {
            self.watched_limit = self.watched_limit.min(bytes.max(LEAST_WATCHED_UPLOAD_BYTES));
        }
        self.upload_limit = bytes.clamp(LEAST_UPLOAD_BYTES, MOST_UPLOAD_BYTES);
    }
}

impl Lease {
    /// If its standbys are watchers, the time in which the part should have left the uplink.
    pub fn watched_after(&self) -> Option<Duration> {
        match self.standbys {
            Standbys::Watching(after) => Some(after),
            Standbys::AtOnce | Standbys::Following(_) => None,
        }
    }

    /// How the part, which is these `batches`, gets past a bad carrier.
    pub fn escape(&self, usual: Escape, batches: &[Batch]) -> Escape {
        let overdue = usual.overdue + TO_CARRY_A_BYTE * self.cycle_bytes.min(BURST_BYTES) as u32;
        let usual = Escape { overdue, ..usual };
        if !self.goes_alone {
            return usual;
        }
        // Its upload may take two spans, and copies that were sent meanwhile would slow it further.
        let mut overdue = usual.overdue + 2 * SPAN;
        // A slice cannot be cut to fit a span, and its answer is not due before the others have gone.
        if batches.iter().any(|batch| batch.slice().is_some()) {
            overdue += WAIT;
        }
        Escape { standbys: 0, overdue, ..usual }
    }

    /// Whether the part could go again with fewer batches or copies, and is large enough to need that.
    pub(crate) fn can_shrink(&self) -> bool {
        (self.count > 1 || self.all_bytes > self.bytes) && self.all_bytes > LEAST_UPLOAD_BYTES
    }

    pub(crate) fn is_uploading(&self) -> bool {
        self.is_uploading
    }

    #[cfg(test)]
    pub(crate) fn all_bytes(&self) -> usize {
        self.all_bytes
    }
}
