//! Coverage counters, so that a test can show that it reached the situation that it was written
//! for.

use std::collections::BTreeMap;

use serde::Serialize;
use tidewater_types::ValidatorSet;
use tidewater_validator::Status;

/// Something worth counting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Count {
    /// Messages that arrived.
    Messages,
    /// Receipts that venues hold.
    Receipts,
    /// Ordered batches that took no position.
    DroppedBatches,
    /// Batches with a deadline that committed.
    DeadlinesMet,
    /// Pledges that their pledgees collected.
    PledgesPaid,
    /// Times that the chain's time was set back.
    Setbacks,
    /// Trades of committed nets that settled.
    TradesSettled,
    /// Trades of committed nets that failed.
    TradesFailed,
    /// Decrees that listed an asset.
    Listings,
    /// Heights after which a venue was suspended.
    SuspendedHeights,
    /// Epochs that began.
    EpochChanges,
    /// Decrees that the council sent which need a new epoch.
    ChangesAsked,
    /// Venues that got a new key.
    Rekeys,
    /// Epochs that began a later version of the protocol.
    Raises,
    /// Validators that took a seat.
    Seatings,
    /// Validators that left one.
    Unseatings,
    /// Account reads that were answered.
    Reads,
    /// Lies that were told.
    Lies,
    /// Processes that stopped.
    Crashes,
    /// Machines that lost power, whether or not a process was running.
    PowerCuts,
    /// Processes that stopped while catching up.
    CrashesInCatchUp,
    /// Disks that were damaged, rolled back or wiped.
    DisksHarmed,
    /// Times that a scrubber named heights that its disk had lost.
    HeightsLacked,
    /// Times that an honest validator found that it had forgotten what it signed.
    Forgettings,
    /// Starts that waited for a liar, and that their operators ended.
    OperatorsSignals,
    /// Starts at which the venues held a header above the validator's last.
    WitnessesAhead,
    /// Validators that halted, since old images had computed another header than a witness.
    Forks,
    /// Anchor slots that were skipped, summed over honest validators like all below.
    AnchorsSkipped,
    /// Slots that were decided through a later anchor.
    AnchorsIndirect,

    /// Heights that were taken from peers.
    HeightsFetched,
    /// Checkpoints that were taken from peers.
    CheckpointsFetched,
    /// Validators that were proved to have lied.
    Convictions,
    /// Vouches that honest validators sent for traitors' vertices, repeats included.
    VouchesForTraitors,
    /// The bytes of traitors' vertices that honest validators sent each other in answer to fetches.
    CargoBytes,
    /// The distinct vertices among those, leaving out the first of each slot.
    CargoTwins,
    /// Requests for vertices in the last second of a run.
    FinalFetches,
}

/// How often each thing happened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally(BTreeMap<Count, u64>);

impl Tally {
    /// One count.
    pub fn of(&self, count: Count) -> u64 {
        self.0.get(&count).copied().unwrap_or(0)
    }

    pub(super) fn add(&mut self, count: Count, times: u64) {
        *self.0.entry(count).or_default() += times;
    }

    pub(super) fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&count, &times)| self.add(count, times));
    }

    /// Takes the last status of an honest validator's process.
    pub(super) fn add_status(&mut self, status: &Status) {
        self.add(Count::AnchorsSkipped, status.anchors_skipped);
        self.add(Count::AnchorsIndirect, status.anchors_indirect);
        self.add(Count::HeightsFetched, status.heights_fetched);
        self.add(Count::CheckpointsFetched, status.checkpoints_fetched);
        self.add(Count::Convictions, convicts(status).len() as u64);
    }
}

/// Those that a validator holds to have signed twins.
pub(super) fn convicts(status: &Status) -> ValidatorSet {
    status.peers.iter().filter(|peer| peer.equivocated).map(|peer| peer.validator.0).collect()
}
