//! One running validator, with the node's threads turned into queues that are served in simulated
//! time. Whatever is still in a queue when the process stops is lost.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use tidewater_node::Participant;
use tidewater_store::{CheckpointWriter, LogWriter, StoreReader};
use tidewater_types::{AccountId, Height};
use tidewater_validator::{Execution, Job, Output, Record, Unsent};

use super::judge::Read;

/// The threads of a node.
#[derive(Clone, Copy, Debug)]
pub(super) enum Thread {
    Ordering,
    Log,
    Execution,
    Checkpoints,
    /// Sends the messages that have waited long enough for another to travel with.
    Courier,
}

impl Thread {
    pub(super) const ALL: [Self; 5] =
        [Self::Ordering, Self::Log, Self::Execution, Self::Checkpoints, Self::Courier];
}

pub(super) enum LogWork {
    Append(Record),
    Sync(Unsent),
}

pub(super) struct Process {
    pub validator: Box<dyn Participant>,
    pub execution: Execution,
    pub log: LogWriter,
    pub checkpoints: CheckpointWriter,
    pub reader: StoreReader,
    pub started: Duration,
    pub salt: [u8; 8],
    pub certified: Height,
    pub queues: Queues,
}

#[derive(Default)]
pub(super) struct Queues {
    /// When each thread next runs.
    pub due: [Option<Duration>; Thread::ALL.len()],
    pub log: VecDeque<LogWork>,
    pub jobs: VecDeque<Job>,
    pub enclosed: Vec<Bytes>,
    /// Answers that wait for their height to be certified.
    pub reads: VecDeque<Read>,
    /// How many steps in a row have asked to be run again at once.
    pub spins: u32,
}

impl Process {
    /// Empties the log's queue, and says whether the validator has news.
    pub(super) fn write_log(&mut self) -> io::Result<bool> {
        let mut synced = false;
        while let Some(work) = self.queues.log.pop_front() {
            match work {
                LogWork::Append(record) => self.log.append(record)?,
                LogWork::Sync(unsent) => {
                    self.validator.synced(unsent.sync(&mut self.log)?);
                    synced = true;
                }
            }
        }
        Ok(synced)
    }

    /// Runs one job.
    pub(super) fn execute(&mut self) -> io::Result<()> {
        let Some(job) = self.queues.jobs.pop_front() else { return Ok(()) };
        self.execution.run(job).into_iter().try_for_each(|output| match output {
            Output::Checkpoint(step) => self.checkpoints.write(step),
            Output::Report(report) => {
                self.validator.executed(report);
                Ok(())
            }
        })
    }

    /// Writes one step of a checkpoint, and says whether there was one.
    pub(super) fn write_checkpoint(&mut self) -> io::Result<bool> {
        let step = self.execution.checkpoint_step();
        step.map_or(Ok(false), |step| self.checkpoints.write(step).map(|()| true))
    }

    /// Asks for an account, as the API would.
    pub(super) fn read(&mut self, account: AccountId) {
        if let Some((height, proof)) = self.execution.read(|state| state.prove_account(account)) {
            self.queues.reads.push_back(Read { height, account, proof });
        }
    }

    /// The next answer whose height is certified.
    pub(super) fn answer(&mut self) -> Option<Read> {
        self.queues.reads.pop_front_if(|read| read.height <= self.certified)
    }
}
