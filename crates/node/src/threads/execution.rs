//! The thread that owns the state, and the one that writes its checkpoints.

use std::io;
use std::sync::mpsc::{Receiver, Sender, SyncSender};
use std::time::Instant;

use tidewater_api::LedgerNews;
use tidewater_store::CheckpointWriter;
use tidewater_validator::{CheckpointWrite, Execution, Job, Output};

use super::timeline::Timeline;
use super::{Inbox, Input};
use super::{decisions, seen_ids};
use crate::NodeError;
use crate::metrics::Metrics;
use crate::opening::Opening;

/// Enough to keep the disk busy, without copying the state into the queue.
const PIECES_IN_FLIGHT: usize = 2;
/// Execution waits for the disk beyond this, which only a peer's checkpoint reaches. Peers can be quicker than the disk.
pub(crate) const MOST_UNWRITTEN: usize = 16;

/// Work for the execution thread. The validator bounds its jobs, and the API's permits its reads.
pub(crate) enum Task {
    Run(Job),
    Read(Box<dyn FnOnce(&mut Execution) + Send>),
    /// The checkpoint thread has taken one step.
    Written,
    Stop,
}

pub(crate) fn run(
    mut execution: Execution,
    mut unread: Option<Opening>,
    tasks: &Receiver<Task>,
    checkpoints: &SyncSender<CheckpointWrite>,
    ordering: &Inbox,
    (news, mut decisions, seen_ids): (&LedgerNews, decisions::Watcher, seen_ids::Watcher),
    metrics: &Metrics,
) -> Result<(), NodeError> {
    news.update(&execution);
    let (mut unwritten, mut timeline) = (0, Timeline::new());
    for task in tasks {
        let mut writes = Vec::new();
        match task {
            Task::Run(job) => {
                if let Some(opening) = unread.take_if(|_| execution.is_first_height(&job)) {
                    execution.open(opening.read()?);
                }
                let started = Instant::now();
                timeline.began();
                let outputs = execution.run(job);
                seen_ids.look_at(&execution);
                decisions.look_at(&mut execution);
                for output in outputs {
                    match output {
                        Output::Report(report) => {
                            timeline.reported(&report);
                            ordering.send(Input::Executed(report));
                        }
                        Output::Checkpoint(write) => writes.push(write),
                    }
                }
                news.update(&execution);
                metrics.execution_seconds.observe(started.elapsed().as_secs_f64());
                if let Ok(mut executed) = metrics.executed.lock() {
                    *executed = execution.stats();
                }
            }
            Task::Read(read) => read(&mut execution),
            Task::Written => unwritten -= 1,
            Task::Stop => break,
        }
        while unwritten + writes.len() < PIECES_IN_FLIGHT
            && let Some(write) = execution.checkpoint_step()
        {
            writes.push(write);
        }
        unwritten += writes.len();
        for write in writes {
            // If the checkpoint thread has failed, it has said why.
            let _ = checkpoints.send(write);
        }
    }
    Ok(())
}

pub(crate) fn write_checkpoints(
    mut writer: CheckpointWriter,
    writes: &Receiver<CheckpointWrite>,
    execution: &Sender<Task>,
) -> io::Result<()> {
    super::lower_priority();
    for write in writes {
        writer.write(write)?;
        let _ = execution.send(Task::Written);
    }
    Ok(())
}
