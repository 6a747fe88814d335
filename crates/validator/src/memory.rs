//! What the disk says about this validator's own vertices, in the graph of each epoch.
//!
//! Invariant: if it says anything of a graph but [`Memory::Forgotten`], then no vertex that this
//! validator has sent in that graph is later than the one that it names. Only a disk that was
//! restored from an old copy breaks that, which is why every start has its challenge.

use tidewater_types::{Epoch, wire_struct};

use crate::{Hinted, Record};

/// A validator signs in two graphs at most, so the last vertex of any earlier one is not kept.
const GRAPHS: usize = 2;

/// What the disk says about this validator's own vertices in one graph.
#[derive(Clone, Debug)]
pub enum Memory {
    /// It has never signed one.
    NeverSigned,
    /// This is the last that it signed, as far as this disk knows.
    LastSigned(Hinted),
    /// The disk was empty, or is damaged where the last may have been, or is marked as forgotten.
    Forgotten,
}

/// A [`Memory`] for every graph. By default all are forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Memories {
    /// In rising order of epoch.
    last_signed: Vec<(Epoch, Hinted)>,
    /// From this epoch on, it has signed nothing in any graph that is not listed above.
    complete_from: Option<Epoch>,
}
wire_struct!(Memories { last_signed[GRAPHS], complete_from });

impl Memories {
    /// What set-up writes.
    pub fn never_signed() -> Self {
        Self { last_signed: Vec::new(), complete_from: Some(Epoch(0)) }
    }

    /// What is known of the graph of `epoch`.
    pub fn of(&self, epoch: Epoch) -> Memory {
        match self.last_signed.iter().find(|(signed_in, _)| *signed_in == epoch) {
            Some((_, last)) => Memory::LastSigned(last.clone()),
            None if self.is_complete_from(epoch) => Memory::NeverSigned,
            None => Memory::Forgotten,
        }
    }

    /// Whether nothing is forgotten of the graph of `epoch`, or of any later one.
    pub fn is_complete_from(&self, epoch: Epoch) -> bool {
        self.complete_from.is_some_and(|from| from <= epoch)
    }

    /// Takes the next record of the log.
    pub fn note(&mut self, record: &Record) {
        match *record {
            Record::Signed(epoch, ref hinted) => self.signed(epoch, hinted.clone()),
            Record::Forgotten(epoch) if !matches!(self.of(epoch), Memory::Forgotten) => {
                self.last_signed.retain(|(signed_in, _)| *signed_in < epoch);
                self.complete_from = None;
            }
            Record::NeverSignedFrom(epoch) => self.complete_from = Some(epoch),
            _ => {}
        }
    }

    fn signed(&mut self, epoch: Epoch, hinted: Hinted) {
        self.last_signed.retain(|(signed_in, _)| *signed_in != epoch);
        let at = self.last_signed.partition_point(|(signed_in, _)| *signed_in < epoch);
        self.last_signed.insert(at, (epoch, hinted));
        if self.last_signed.len() > GRAPHS {
            let (oldest, _) = self.last_signed.remove(0);
            self.complete_from = self.complete_from.map(|from| from.max(oldest + 1));
        }
    }
}
