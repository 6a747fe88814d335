//! Adding certified heights to the folder of an archive validator that is not running.
//!
//! They are logged just as heights from a peer are. What the validator remembers of its own
//! signatures stays as it was, so an import can never make it sign twice.

use std::sync::Arc;

use tidewater_types::{Chain, Epochs, HandOver, HeightRecord, ProofError, ValidatorId};
use tidewater_validator::{EpochRound, Log, Record};

use crate::entry::Owner;
use crate::recovery::survey;
use crate::{Disk, LogWriter, Retention, StoreError, StoreReader, hand_overs};

/// An open data folder that takes heights. It can be cut short at any point, and begun again.
pub struct Import {
    epochs: Epochs,
    log: LogWriter,
    reader: StoreReader,
}

impl Import {
    /// Opens a folder, which may be empty. Nothing is executed until the validator starts.
    pub fn open(
        disk: Arc<dyn Disk>,
        chain: Arc<Chain>,
        validator: ValidatorId,
    ) -> Result<Self, StoreError> {
        let owner = Owner { chain: chain.id(), validator };
        let (shared, memories) = survey(disk, owner)?;
        let epochs = hand_overs::read(&*shared.disk, chain)?;
        shared.write_indexes()?;
        let log = LogWriter::start(shared.clone(), owner, Retention::Archive, memories)?;
        Ok(Self { epochs, log, reader: StoreReader(shared) })
    }

    /// The epochs whose hand-overs the folder holds.
    pub fn epochs(&self) -> &Epochs {
        &self.epochs
    }

    /// Verifies a hand-over, and keeps it if it is new. It must come before any height of the next epoch.
    pub fn add_hand_over(
        &mut self,
        hand_over: HandOver,
    ) -> Result<Result<(), ProofError>, StoreError> {
        let pushed = self.epochs.push(hand_over.clone());
        if pushed == Ok(true) {
            self.log.append(Record::HandOver(hand_over))?;
        }
        Ok(pushed.map(drop))
    }

    /// Logs a height that has been verified, unless the folder can already read it. Says whether
    /// it did.
    pub fn add(&mut self, record: HeightRecord) -> Result<bool, StoreError> {
        if self.reader.logged(record.height()).is_some() {
            return Ok(false);
        }
        let collected = EpochRound::collected_by(&record, &self.epochs);
        let collected = collected.expect("its epoch is known, and an honest validator encoded it");
        self.log.append(Record::Height { record: record.into(), collected })?;
        Ok(true)
    }

    /// Makes them all durable.
    pub fn finish(mut self) -> Result<(), StoreError> {
        Ok(self.log.sync()?)
    }
}
