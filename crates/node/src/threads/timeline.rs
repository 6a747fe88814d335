//! When each step of a cycle happened at this validator, for `scripts/where_time_goes.py`.
//!
//! It is written only if `TIDEWATER_LOG` has `timeline=trace`. An event is the wall clock in
//! microseconds, a name and some numbers. Many share a line of the log, since a validator of 150
//! has 2,000 a second.

use std::fmt::Write;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use tidewater_types::{Batch, Chain, ValidatorId, Wire};
use tidewater_validator::{Effect, Message, Record, Report, Resume};
use tracing::Level;

const LINE_BYTES: usize = 8 << 10;
const LINE_EVERY: Duration = Duration::from_millis(250);

/// What the ordering thread does while it is awake.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    Receiving,
    Computing,
    Sending,
}

/// One thread's events.
pub(crate) struct Timeline {
    is_on: bool,
    line: String,
    written: Instant,
    /// Ordering and execution count jobs alike, which ties their events together.
    jobs: u64,
    /// The thread's CPU time when it was last put down to some [`Work`], and the totals.
    counted: Duration,
    worked: [Duration; 3],
}

impl Timeline {
    pub fn new() -> Self {
        Self {
            is_on: tracing::enabled!(target: "timeline", Level::TRACE),
            line: String::new(),
            written: Instant::now(),
            jobs: 0,
            counted: Duration::ZERO,
            worked: Default::default(),
        }
    }

    /// Puts the thread's CPU time since the last call down to `work`.
    pub fn worked(&mut self, work: Work) {
        if self.is_on {
            let now = thread_cpu();
            self.worked[work as usize] += now - self.counted;
            self.counted = now;
        }
    }

    pub fn submitted(&mut self, batch: &Batch) {
        self.note("submitted", name_of(batch));
    }

    pub fn synced(&mut self) {
        self.note("synced", []);
    }

    pub fn effect(&mut self, effect: &Effect, id: ValidatorId, chain: &Arc<Chain>) {
        if !self.is_on {
            return;
        }
        match effect {
            Effect::Append(Record::Accepted(it)) => {
                self.note("accepted", [it.vertex.round().0, it.vertex.author().0.into()]);
            }
            Effect::Append(Record::Signed(it)) => self.note("signed", [it.vertex.round().0]),
            Effect::Append(Record::Parcel(parcel)) => {
                let slot = parcel.slot();
                self.note("held", [slot.round.0, slot.author.0.into()]);
                let own = (slot.author == id).then(|| parcel.clone().open()).flatten();
                for [venue, nonce] in own.iter().flat_map(|own| &own.batches).map(name_of) {
                    self.note("carried", [venue, nonce, slot.round.0]);
                }
            }
            Effect::Sync(_) => self.note("syncing", []),
            Effect::Broadcast(message, _) => {
                if let Ok(Message::Proposal(it)) = Message::decode(message) {
                    self.note("sent", [it.vertex.round().0]);
                }
            }
            Effect::Execute(_) => {
                self.jobs += 1;
                self.note("queued", [self.jobs]);
            }
            Effect::Certified { record, .. } => {
                let height = record.header().height.0;
                let resume = Resume::of(chain, record.header(), &record.resume);
                self.note("certified", [height, resume.map_or(0, |after| after.round.0)]);
                self.note("worked", self.worked.map(|time| time.as_micros() as u64));
            }
            _ => {}
        }
    }

    /// Execution begins a job.
    pub fn began(&mut self) {
        self.jobs += 1;
        self.note("began", [self.jobs]);
    }

    /// Execution reports on the job that it began last.
    pub fn reported(&mut self, report: &Report) {
        if let Some(height) = report.computed_height() {
            self.note("executed", [self.jobs, height.0]);
        }
    }

    fn note<const N: usize>(&mut self, name: &str, numbers: [u64; N]) {
        if !self.is_on {
            return;
        }
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let _ = write!(self.line, "{} {name}", now.as_micros());
        numbers.iter().for_each(|number| _ = write!(self.line, " {number}"));
        self.line.push(';');
        if self.line.len() >= LINE_BYTES || self.written.elapsed() >= LINE_EVERY {
            tracing::trace!(target: "timeline", "{}", self.line);
            self.line.clear();
            self.written = Instant::now();
        }
    }
}

fn name_of(batch: &Batch) -> [u64; 2] {
    [batch.terms().venue.0.into(), batch.terms().first_nonce.0]
}

fn thread_cpu() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::try_from(time).unwrap_or_default()
}
