//! One running validator, with the node's threads turned into queues that are served in simulated
//! time. Whatever is still in a queue when the process stops is lost.
//!
//! All its work is counted by its meter, and whatever leaves it is a copy. See [`super::heap`].

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::dag::walks;
use tidewater_node::Participant;
use tidewater_store::{CheckpointWriter, LogWriter, Scrubber, StoreReader};
use tidewater_types::{AccountId, CertifiedHeader, Chain, Effort, Height};
use tidewater_validator::{
    Effect, Execution, Job, Now, Output, Record, Report, Request, Unsent, Witness, serve,
};

use super::cost::{self, Traffic};
use super::heap::Meter;
use super::judge::Read;
use super::network::Letter;

/// The threads of a node.
#[derive(Clone, Copy, Debug)]
pub(super) enum Thread {
    Ordering,
    /// Carries out the effects of a step, once the step has taken its time.
    Effects,
    Log,
    Execution,
    Checkpoints,
    /// Sends the messages that have waited long enough for another to travel with.
    Courier,
}

impl Thread {
    pub(super) const ALL: [Self; 6] = [
        Self::Ordering,
        Self::Effects,
        Self::Log,
        Self::Execution,
        Self::Checkpoints,
        Self::Courier,
    ];
}

pub(super) enum LogWork {
    Append(Record),
    Sync(Unsent),
}

pub(super) struct Process {
    pub validator: Box<dyn Participant>,
    /// In the epoch that the effects which were carried out so far have reached.
    pub chain: Arc<Chain>,
    pub execution: Execution,
    pub log: LogWriter,
    pub checkpoints: CheckpointWriter,
    pub reader: StoreReader,
    pub scrubber: Scrubber,
    pub started: Duration,
    pub salt: [u8; 8],
    pub certified: Height,
    pub queues: Queues,
    pub meter: Meter,
}

#[derive(Default)]
pub(super) struct Queues {
    /// When each thread next runs.
    pub due: [Option<Duration>; Thread::ALL.len()],
    /// Until then the ordering thread is paying for work that it has done.
    pub busy_until: Duration,
    /// What has come since the last step.
    pub received: Traffic,
    pub effects: VecDeque<Effect>,
    pub log: VecDeque<LogWork>,
    /// How many of the first of those a slow disk is taking its time over.
    pub writing: Option<usize>,
    pub jobs: VecDeque<Job>,
    /// What the job that is taking its time will report.
    pub reports: Vec<Report>,
    pub enclosed: Vec<Letter>,
    /// Whether it has entered an epoch since it started.
    pub is_new_epoch: bool,
    /// The last epoch in which it was seen to have ended its start.
    pub running_in: Option<tidewater_types::Epoch>,
    /// When it last signed a vertex.
    pub signed_at: Option<Duration>,
    /// Answers that wait for their height to be certified.
    pub reads: VecDeque<Read>,
    /// How many steps in a row have asked to be run again at once.
    pub spins: u32,
    /// How many steps in a row the scrubber has found nothing lacking.
    pub clean_scrubs: u32,
}

impl Process {
    /// Does something as this process, for its meter.
    pub(super) fn counted<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let mut meter = self.meter;
        let result = meter.count(|| work(self));
        self.meter = meter;
        result
    }

    /// Frees something that this process allocated.
    pub(super) fn discard<T>(&mut self, value: T) {
        self.meter.count(|| drop(value));
    }

    /// Exchanges a message of its own for a copy that is the network's.
    pub(super) fn export(&mut self, message: Bytes) -> Bytes {
        let copy = Bytes::copy_from_slice(&message);
        self.discard(message);
        copy
    }

    /// Steps the validator, and says how long that takes and what it checked. Its effects are queued.
    pub(super) fn step(&mut self, now: Now) -> (Duration, Effort) {
        let (((), checks), visited) = self.counted(|process| {
            walks::count(|| {
                Effort::of(|| process.queues.effects.extend(process.validator.step(now)))
            })
        });
        let received = std::mem::take(&mut self.queues.received);
        (cost::of_step(received, checks, visited), checks)
    }

    pub(super) fn serve(&mut self, request: Request) -> Vec<Bytes> {
        let mut replies = self.counted(|process| serve(request, &process.reader));
        let exported = replies.drain(..).map(|reply| self.export(reply)).collect();
        self.discard(replies);
        exported
    }

    /// Takes a client's header, as the API would.
    pub(super) fn witness(&mut self, shown: &CertifiedHeader, chain: &Chain) {
        self.counted(|Self { validator, reader, .. }| {
            let held = reader.height(shown.signed_header().height).map(|it| it.certified.clone());
            if let Some(witness) = Witness::check(shown, held, chain).expect("it was certified") {
                validator.witness(witness);
            }
        });
    }

    /// Compares a peer's header with the log, and says whether the validator has news.
    pub(super) fn compare(&mut self, shown: Arc<CertifiedHeader>, chain: &Chain) -> bool {
        self.counted(move |Self { validator, reader, .. }| {
            Witness::compare(&shown, reader, chain).map(|it| validator.witness(it)).is_some()
        })
    }

    /// Starts on the log's queue, unless it has, and says how long a disk takes over its parcels.
    pub(super) fn begin_writing(&mut self, mb_per_s: u64) -> Duration {
        let Queues { log, writing: writing @ None, .. } = &mut self.queues else {
            return Duration::ZERO;
        };
        *writing = Some(log.len());
        let bytes = log.iter().map(|work| match work {
            LogWork::Append(Record::Parcel(parcel)) => parcel.bytes() as u64,
            _ => 0,
        });
        Duration::from_nanos(bytes.sum::<u64>() * 1000 / mb_per_s)
    }

    /// Does what it has started on, or else all of the log's queue, and says whether the validator has news.
    pub(super) fn write_log(&mut self) -> io::Result<bool> {
        self.counted(|Self { queues, log, validator, .. }| {
            let mut synced = false;
            let count = queues.writing.take().unwrap_or(queues.log.len());
            for work in queues.log.drain(..count) {
                match work {
                    LogWork::Append(record) => log.append(record)?,
                    LogWork::Sync(unsent) => {
                        validator.synced(unsent.sync(log)?);
                        synced = true;
                    }
                }
            }
            Ok(synced)
        })
    }

    /// Runs one job, and says how long that takes. Its reports are queued.
    pub(super) fn execute(&mut self) -> io::Result<Duration> {
        let Some(job) = self.queues.jobs.pop_front() else { return Ok(Duration::ZERO) };
        let before = self.execution.transactions();
        self.counted(|Self { queues, execution, checkpoints, .. }| {
            execution.run(job).into_iter().try_for_each(|output| match output {
                Output::Checkpoint(step) => checkpoints.write(step),
                Output::Report(report) => {
                    queues.reports.push(report);
                    Ok(())
                }
            })
        })?;
        Ok(cost::of_executing(
            self.execution.transactions() - before,
            self.chain.charter().is_private(),
        ))
    }

    pub(super) fn report(&mut self) {
        self.counted(|Self { queues, validator, .. }| {
            queues.reports.drain(..).for_each(|report| validator.executed(report));
        });
    }

    /// Writes one step of a checkpoint, and says whether there was one.
    pub(super) fn write_checkpoint(&mut self) -> io::Result<bool> {
        self.counted(|Self { execution, checkpoints, .. }| {
            let step = execution.checkpoint_step();
            step.map_or(Ok(false), |step| checkpoints.write(step).map(|()| true))
        })
    }

    /// Has the scrubber read a little more, and says whether the validator has news.
    pub(super) fn scrub(&mut self) -> bool {
        self.counted(|Self { scrubber, validator, queues, .. }| {
            let is_lacking = scrubber.step().map(|heights| validator.mend(heights)).is_some();
            queues.clean_scrubs = if is_lacking { 0 } else { queues.clean_scrubs + 1 };
            is_lacking
        })
    }

    /// Gives the validator a height from its own log, and says whether that has it.
    pub(super) fn recall(&mut self, height: Height) -> bool {
        self.counted(|Self { reader, validator, .. }| {
            reader.height(height).map(|record| validator.recalled(record)).is_some()
        })
    }

    /// Asks for an account, as the API would.
    pub(super) fn read(&mut self, account: AccountId) {
        self.counted(|Self { execution, queues, .. }| {
            let answer = execution.read(|state| state.prove_account(account));
            queues.reads.extend(answer.map(|(height, proof)| Read { height, account, proof }));
        });
    }

    /// The next answer whose height is certified.
    pub(super) fn answer(&mut self) -> Option<Read> {
        self.queues.reads.pop_front_if(|read| read.height <= self.certified)
    }
}
