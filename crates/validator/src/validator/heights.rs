//! The way of a height: ordered here or taken from peers, executed, certified, and logged.
//!
//! Invariant: certified ≤ executed ≤ ordered for heights ordered here, and the graph is collected
//! only as far as a certified height that has gone to the log. So whatever parent a vertex of ours
//! lacks, the header that waives it is synced before that vertex is sent.

use std::sync::Arc;

use tidewater_consensus::{Orderer, Vertex};
use tidewater_types::{Batch, Chain, HeightRecord};

use super::Validator;
use crate::certifier::{Final, MAX_UNCERTIFIED};
use crate::disk::Withheld;
use crate::execution::{Finding, Task, is_checkpoint};
use crate::{Effect, Halt, HeaderSignature, Message, Record, Report, Unsent, Urgency};

/// With this much waiting to be executed, proposals carry no batches, and venues are told to wait.
const CONGESTED_BYTES: usize = 4 << 20;
/// With this much, no more heights are handed over.
const MAX_EXECUTING_BYTES: usize = 16 << 20;

/// The ordering state that a certified height holds.
pub(super) fn orderer_after(chain: &Chain, record: &HeightRecord) -> Orderer {
    Orderer::resume(chain, &record.resume).expect("an honest validator encoded it")
}

impl Validator {
    pub(super) fn is_congested(&self) -> bool {
        self.executing.iter().sum::<usize>() > CONGESTED_BYTES
    }

    /// Hands execution every height that the graph decides.
    pub(super) fn order(&mut self) {
        while self.can_execute()
            && self.orderer.height() < self.certifier.height() + MAX_UNCERTIFIED
            && let Some(commit) = self.orderer.next(&self.intake.graph)
        {
            let opens_reads = commit.vertices.iter().any(|v| self.proposer.signed_since_start(v));
            tracing::debug!(height = %commit.height, round = %self.orderer.round(), "ordered");
            self.tallies.count(&commit, opens_reads);
            let carriers = commit.vertices.iter().filter(|vertex| !vertex.payload().is_empty());
            self.carriers.insert(commit.height, carriers.map(Vertex::author).collect());
            self.hand_over(&commit.batches);
            let (timestamp, batches, resume) = (commit.timestamp, commit.batches, commit.resume);
            self.outbox.execute(Task::Execute { timestamp, batches, resume, opens_reads });
        }
    }

    pub(super) fn take_report(&mut self, report: Report) -> Result<(), Halt> {
        let now = self.timers.now;
        match report.0 {
            Finding::Computed(computed) => {
                self.executing.pop_front();
                if let Some(signature) = self.certifier.sign(*computed) {
                    self.announce(signature);
                }
            }
            Finding::Replayed => drop(self.executing.pop_front()),
            Finding::Manifest { height, pieces } => {
                self.catch_up.manifest_checked(height, pieces, now)
            }
            Finding::Piece { height, index, good } => {
                self.catch_up.piece_checked(height, index, good, now);
            }
            Finding::Diverged(halt) => return Err(halt),
        }
        Ok(())
    }

    /// Venues wait at the validators that carried their batches, so those few are sent the
    /// signature at once. For the rest it rides with the next vertex, and costs no message of its
    /// own.
    fn announce(&mut self, signature: HeaderSignature) {
        tracing::debug!(height = %signature.height, "executed");
        let message = Message::Signature(signature);
        let carriers = self.carriers.remove(&signature.height).unwrap_or_default();
        for carrier in (carriers & self.peers.connected()).iter() {
            self.outbox.send(carrier, &message);
        }
        self.outbox.broadcast(&message, Urgency::Enclosed);
    }

    pub(super) fn certify(&mut self) -> Result<(), Halt> {
        let mut forgers = Vec::new();
        for certified in self.certifier.certify(&mut forgers)? {
            self.finalise(certified);
        }
        for forger in forgers {
            self.peers.mute(forger, "sent a false signature", self.timers.now);
        }
        Ok(())
    }

    /// Takes in the checkpoint and the heights that catching up has brought.
    pub(super) fn adopt_history(&mut self) -> Result<(), Halt> {
        if let Some(certified) = self.catch_up.take_certificate() {
            self.certifier.add_certificate(&certified);
        }
        if let Some(record) = self.catch_up.take_checkpoint(self.orderer.height()) {
            self.tallies.checkpoints_fetched += 1;
            self.orderer = orderer_after(&self.config.chain, &record);
            self.outbox.execute(Task::Install);
            self.carriers.clear();
            self.certifier.jump(*record.header());
            self.finalise(Final { record, dropped: Vec::new() });
        }
        while let Some(record) = self.next_fetched() {
            if record.height() > self.orderer.height() {
                self.tallies.heights_fetched += 1;
                self.orderer = orderer_after(&self.config.chain, &record);
                self.hand_over(&record.batches);
                self.outbox.execute(Task::Replay(record.clone()));
            }
            let certified = self.certifier.adopt(record)?;
            self.finalise(certified);
        }
        Ok(())
    }

    /// A height that is being executed here waits, so that the two results can be compared.
    fn next_fetched(&mut self) -> Option<Arc<HeightRecord>> {
        let next = self.certifier.height() + 1;
        let ready = if self.orderer.height() < next {
            self.can_execute()
        } else {
            self.certifier.has_computed_next()
        };
        ready.then(|| self.catch_up.take_height(next)).flatten()
    }

    fn finalise(&mut self, Final { record, dropped }: Final) {
        let ordered = orderer_after(&self.config.chain, &record);
        let collected = ordered.collected();
        self.intake.graph.shed_below(ordered.round());
        self.outbox.push(Effect::Append(Record::Height { record: record.clone(), collected }));
        tracing::debug!(height = %record.height(), "certified");
        self.intake.graph.collect(collected);
        self.mempool.certified(&record.batches, collected);
        if is_checkpoint(record.header(), self.config.chain.protocol()) {
            self.outbox.push(Effect::Sync(Unsent(Withheld::Checkpoint(record.clone(), collected))));
        }
        self.outbox.push(Effect::Certified { record, dropped });
        self.timers.certified_at = self.timers.now;
    }

    fn can_execute(&self) -> bool {
        (self.executing.len() as u64) < MAX_UNCERTIFIED
            && self.executing.iter().sum::<usize>() < MAX_EXECUTING_BYTES
    }

    fn hand_over(&mut self, batches: &[Batch]) {
        self.mempool.ordered(batches);
        self.executing.push_back(batches.iter().map(|batch| batch.bytes().len()).sum());
    }
}
