//! The charters that a validator knows: those of the epochs up to the latest hand-over, and those that
//! the council has decreed for the epoch after.

use std::sync::Arc;

use tidewater_consensus::Orderer;
use tidewater_types::state::Pending;
use tidewater_types::{
    CertifiedHeader, Chain, Decree, Epoch, Epochs, HandOver, HeightRecord, Round, Timestamp,
};

use crate::EpochRound;

/// A charter that has been decreed, and has not taken effect. Another may do so in its place.
#[derive(Clone, Debug)]
pub struct Successor {
    /// The epoch that it would begin.
    pub chain: Arc<Chain>,
    /// Its decree.
    pub decree: Arc<Decree>,
    /// When its notice ends.
    pub due: Timestamp,
}

impl Successor {
    pub(super) fn of(pending: &Pending, present: &Chain) -> Self {
        let chain = present.next(&pending.decree).expect("the ledger has checked the decree");
        Self { chain: Arc::new(chain), decree: pending.decree.clone(), due: pending.due }
    }
}

pub(crate) struct Charters {
    pub(crate) epochs: Epochs,
    /// In rising order of serial. All are for epochs after the latest that is known.
    successors: Vec<Successor>,
}

impl Charters {
    pub(super) fn new(epochs: Epochs, successors: Vec<Successor>) -> Self {
        let mut charters = Self { epochs, successors: Vec::new() };
        charters.add(successors);
        charters
    }

    /// Takes what execution has found, some of which may be known already.
    pub(super) fn add(&mut self, successors: Vec<Successor>) {
        let newest = self.successors.last().map(|known| known.decree.serial);
        self.successors.extend(successors.into_iter().filter(|it| Some(it.decree.serial) > newest));
        self.successors.retain(|successor| successor.chain.epoch() > self.epochs.epoch());
    }

    /// The newest charter that has been decreed to follow `epoch`, unless that is known to have ended.
    pub(crate) fn newest_after(&self, epoch: Epoch) -> Option<&Successor> {
        self.successors.iter().rfind(|successor| successor.chain.epoch() == epoch + 1)
    }

    /// The epoch that follows `epoch`, given that the decree of `serial` has closed it. `None` until
    /// execution has reached that decree.
    pub(crate) fn after(&self, epoch: Epoch, serial: u64) -> Option<&Arc<Chain>> {
        let decreed = || self.successors.iter().find(|it| it.decree.serial == serial);
        self.epochs.chain(epoch + 1).or_else(|| decreed().map(|successor| &successor.chain))
    }

    /// The hand-over of an epoch's last header, if its decree is known.
    pub(super) fn hand_over(&self, certified: &Arc<CertifiedHeader>) -> Option<HandOver> {
        let digest = certified.header.decree?;
        let ended = self.epochs.end_of(certified.header.epoch).map(|known| &known.decree);
        let mut decrees = ended.into_iter().chain(self.successors.iter().map(|it| &it.decree));
        let decree = decrees.find(|decree| decree.digest() == digest)?.clone();
        Some(HandOver { certified: certified.clone(), decree })
    }
}

impl EpochRound {
    /// What is not needed to go on from a height: its collection round, or the whole of its epoch's
    /// graph if it is the last. `None` if its epoch is unknown or its ordering state is malformed.
    pub fn collected_by(record: &HeightRecord, epochs: &Epochs) -> Option<Self> {
        let chain = epochs.chain(record.header().epoch)?;
        Some(Self::after(record, &Orderer::resume(chain, &record.resume).ok()?))
    }

    pub(super) fn after(record: &HeightRecord, orderer: &Orderer) -> Self {
        let epoch = record.header().epoch;
        match record.header().decree {
            Some(_) => Self { epoch: epoch + 1, round: Round(0) },
            None => Self { epoch, round: orderer.collected() },
        }
    }
}
