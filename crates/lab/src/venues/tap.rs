//! Writes down what happens to each line, as the client library reports it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use tidewater_client::{Fault, Observation, Observer};
use tidewater_types::api::{Answer, Code, Progress};
use tidewater_types::{Batch, Digest, Timestamp, ValidatorSet};

use crate::check::{HeldReceipt, Promise, Violation};

tokio::task_local! {
    /// The line that this task is settling. Nonces cannot say, since forced lines share them.
    static LINE: SharedLog;
}

/// What has happened to one line so far.
#[derive(Default)]
pub struct LineLog {
    /// When its batches had first been signed.
    pub signed: Option<Instant>,
    pub receipts: Vec<Received>,
    /// Batches that were proved never to commit.
    pub denials: Vec<Digest>,
    /// When its last answer had been verified.
    pub finished: Option<Instant>,
    /// Whether there was nothing that the client could sign.
    pub refused: bool,
    /// Why the client gave up on it.
    pub error: Option<String>,
    pub counts: BTreeMap<&'static str, u64>,
    pub caught: Vec<Violation>,
}

/// A verified receipt.
pub struct Received {
    pub held: HeldReceipt,
    pub txs: u64,
    /// The committed time of its height.
    pub timestamp: Timestamp,
    pub verified: Instant,
}

/// A line's log, which outlives the task that settles the line.
#[derive(Clone, Default)]
pub struct SharedLog(Arc<Mutex<LineLog>>);

impl SharedLog {
    pub fn lock(&self) -> MutexGuard<'_, LineLog> {
        self.0.lock().expect("no holder panics")
    }

    /// Writes here whatever the [`Tap`] observes while `settling` runs.
    pub fn records<F: Future>(&self, settling: F) -> impl Future<Output = F::Output> + use<F> {
        LINE.scope(self.clone(), settling)
    }
}

/// The observer of every venue's client.
pub struct Tap {
    pub liars: ValidatorSet,
}

impl Observer for Tap {
    fn observe(&self, observation: Observation<'_>) {
        LINE.with(|log| self.note(observation, &mut log.lock()));
    }
}

impl Tap {
    fn note(&self, observation: Observation<'_>, log: &mut LineLog) {
        let (name, count) = match observation {
            Observation::Signed(batches) if log.signed.is_some() => ("signed_again", batches.len()),
            Observation::Signed(batches) => {
                log.signed = Some(Instant::now());
                ("signed", batches.len())
            }
            Observation::Sent { batches, hold, .. } => {
                (if hold.is_zero() { "sent_to_propose" } else { "sent_to_stand_by" }, batches.len())
            }
            Observation::Answered { batch, answer, verdict: Ok(()), .. } => {
                (note_answer(batch, answer, log), 1)
            }
            Observation::Answered { validator, batch, verdict: Err(error), .. } => {
                if !self.liars.contains(validator) {
                    let evidence =
                        format!("validator {validator} answered {batch:?} falsely: {error}");
                    log.caught.push(Violation { promise: Promise::AnswersHold, evidence });
                }
                ("false_answers", 1)
            }
            Observation::Told { progress, .. } => match progress {
                Progress::Pending | Progress::Gathered => ("pending", 1),
                Progress::Dropped(_) => ("dropped", 1),
                Progress::RetryLater => ("retry_later", 1),
                Progress::NotHeld => ("not_held", 1),
            },
            Observation::Failed { fault, .. } => (failure_name(fault), 1),
        };
        *log.counts.entry(name).or_default() += count as u64;
    }
}

fn note_answer(batch: &Batch, answer: &Answer, log: &mut LineLog) -> &'static str {
    let Answer::Committed(receipt) = answer else {
        log.denials.push(batch.digest());
        return if matches!(answer, Answer::Expired(_)) { "expired" } else { "superseded" };
    };
    let header = &receipt.certified.header;
    log.receipts.push(Received {
        held: HeldReceipt::of(header, &receipt.result),
        txs: batch.item_count() as u64,
        timestamp: header.timestamp,
        verified: Instant::now(),
    });
    "receipts"
}

fn failure_name(fault: &Fault) -> &'static str {
    match fault {
        Fault::Refused(refusal) if refusal.code == Code::RetryLater => "retry_later",
        Fault::Refused(_) => "requests_refused",
        Fault::Unreachable(_) => "requests_unreachable",
        Fault::TimedOut => "requests_timed_out",
        Fault::Garbled(_) | Fault::False(_) => "requests_answered_falsely",
    }
}
