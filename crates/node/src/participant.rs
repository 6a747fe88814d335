//! The trait through which a node drives its validator, so that the lab can wrap one in a liar.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::api::Awaited;
use tidewater_types::{Batch, Height, HeightRecord, Question, ValidatorId, Verified};
use tidewater_validator::{
    Asker, Effect, Look, Now, QueueFull, ReadIndex, Report, Status, Synced, Validator, Watch,
    Witness,
};

/// What the ordering thread drives: a [`Validator`], or something wrapped around one.
pub trait Participant {
    /// See [`Validator::connected`].
    fn connected(&mut self, peer: ValidatorId);
    /// See [`Validator::disconnected`].
    fn disconnected(&mut self, peer: ValidatorId);
    /// See [`Validator::receive`].
    fn receive(&mut self, peer: ValidatorId, message: Bytes);
    /// See [`Validator::synced`].
    fn synced(&mut self, synced: Synced);
    /// See [`Validator::executed`].
    fn executed(&mut self, report: Report);
    /// See [`Validator::witness`].
    fn witness(&mut self, witness: Witness);
    /// See [`Validator::submit`].
    fn submit(&mut self, batch: Verified<Batch>, hold: Duration) -> Result<(), QueueFull>;
    /// See [`Validator::look`].
    fn look(&self, batches: &[Awaited], watch: Watch) -> Look;
    /// See [`Validator::ask`].
    fn ask(&mut self, asker: Asker, question: Question) -> bool;
    /// See [`Validator::stop_waiting`].
    fn stop_waiting(&mut self);
    /// See [`Validator::mend`].
    fn mend(&mut self, heights: RangeInclusive<Height>);
    /// See [`Validator::recalled`]. A liar can do without.
    fn recalled(&mut self, _record: Arc<HeightRecord>) {}
    /// See [`Validator::step`].
    fn step(&mut self, now: Now) -> Vec<Effect>;
    /// See [`Validator::deadline`].
    fn deadline(&self) -> Duration;
    /// See [`Validator::read_index`]. A liar can do without.
    fn read_index(&self) -> Option<ReadIndex> {
        None
    }
    /// See [`Validator::status`].
    fn status(&self) -> Status;
}

impl Participant for Validator {
    fn connected(&mut self, peer: ValidatorId) {
        self.connected(peer);
    }

    fn disconnected(&mut self, peer: ValidatorId) {
        self.disconnected(peer);
    }

    fn receive(&mut self, peer: ValidatorId, message: Bytes) {
        self.receive(peer, message);
    }

    fn synced(&mut self, synced: Synced) {
        self.synced(synced);
    }

    fn executed(&mut self, report: Report) {
        self.executed(report);
    }

    fn witness(&mut self, witness: Witness) {
        self.witness(witness);
    }

    fn submit(&mut self, batch: Verified<Batch>, hold: Duration) -> Result<(), QueueFull> {
        self.submit(batch, hold)
    }

    fn look(&self, batches: &[Awaited], watch: Watch) -> Look {
        self.look(batches, watch)
    }

    fn ask(&mut self, asker: Asker, question: Question) -> bool {
        self.ask(asker, question)
    }

    fn stop_waiting(&mut self) {
        self.stop_waiting();
    }

    fn mend(&mut self, heights: RangeInclusive<Height>) {
        self.mend(heights);
    }

    fn recalled(&mut self, record: Arc<HeightRecord>) {
        self.recalled(record);
    }

    fn step(&mut self, now: Now) -> Vec<Effect> {
        self.step(now)
    }

    fn deadline(&self) -> Duration {
        self.deadline()
    }

    fn read_index(&self) -> Option<ReadIndex> {
        self.read_index()
    }

    fn status(&self) -> Status {
        self.status()
    }
}
