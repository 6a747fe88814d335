//! A venue's memory: for each id that it has ever used, the batches that it signed and their answers.
//!
//! A batch is here before anyone else has seen it, and nothing is ever taken out. A journal that
//! opens holds every entry that was synced to it: damage is an error, never a shorter history.

pub(crate) mod file;
#[cfg(test)]
mod syncs;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use bytes::Bytes;
use tidewater_types::api::Answer;
use tidewater_types::wire::TRUSTED;
use tidewater_types::{
    Batch, BatchTerms, Digest, Nonce, Reader, Timestamp, VenueId, Wire, wire_enum,
};

use self::file::JournalFile;
pub(crate) use self::file::Owner;

const AFTER_DAMAGE: &str = "restore a copy, or see from a statement which cycles were paid \
                            before you start a new one";

/// Why a journal cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum JournalError {
    /// Another program, or another `Venue` of this one, has it open.
    #[error("another program has it open; try again when that has finished")]
    Busy,
    /// The file does not begin as a journal does.
    #[error("it is not a journal, or its start is damaged; if it was one, {AFTER_DAMAGE}")]
    NotAJournal,
    /// Its format is not this program's.
    #[error("its format is version {found}, and this program reads version {supported}")]
    Version {
        /// The file's version.
        found: u16,
        /// This program's.
        supported: u16,
    },
    /// It is another venue's, or another chain's.
    #[error("it belongs to venue {venue} of chain {chain}; check the key and the genesis")]
    Foreign {
        /// Its chain.
        chain: Digest,
        /// Its venue.
        venue: VenueId,
    },
    /// Something that was synced has changed.
    #[error("it is damaged in the entry at byte {offset}; {AFTER_DAMAGE}")]
    Damaged {
        /// Where the entry starts.
        offset: u64,
    },
    /// Something that was synced is missing.
    #[error("it is damaged: it has {found} bytes, and had at least {written}; {AFTER_DAMAGE}")]
    CutShort {
        /// The file's length.
        found: u64,
        /// The least that it should be.
        written: u64,
    },
    /// The system refused a read or a write.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl JournalError {
    /// A name for the error that will not change.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Busy => "journal_busy",
            Self::Version { .. } => "journal_version",
            Self::Foreign { .. } => "foreign_journal",
            Self::NotAJournal | Self::Damaged { .. } | Self::CutShort { .. } => "damaged_journal",
            Self::Io(_) => "bad_journal",
        }
    }
}

/// How far a cycle has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Its id is not in the journal.
    New,
    /// It is signed, and any of its batches may have committed or may yet.
    Unfinished,
    /// Every batch has its final answer, and the journal has them.
    Finished,
}

/// What happened to a cycle. An entry is the cycle's id and one of these. Batches and answers stay
/// bytes until their cycle is asked for, so that opening costs little more than the checksums.
enum Event {
    Begun { next_nonce: Nonce, batches: Vec<Bytes> },
    Renewed(Vec<Bytes>),
    Answered(Vec<Bytes>),
}
wire_enum!(Event {
    0 => Begun { next_nonce, batches[TRUSTED] },
    1 => Renewed(batches[TRUSTED]),
    2 => Answered(answers[TRUSTED]),
});

/// A cycle as the journal has it.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Recorded {
    /// Its batches, each as last signed.
    pub batches: Vec<Batch>,
    /// One for each batch, if it is finished.
    pub answers: Option<Vec<Answer>>,
    /// The latest time until which a batch that has been replaced was valid.
    pub replaced_until: Option<Timestamp>,
}

/// Where each cycle's entries are.
#[derive(Default)]
struct Index {
    venue: VenueId,
    cycles: BTreeMap<String, (Stage, Vec<u64>)>,
    next_nonce: Nonce,
    /// The id under which each batch of another venue was co-signed, and all those ids.
    cosigned: BTreeMap<Digest, String>,
    cosigned_ids: BTreeSet<String>,
}

impl Index {
    fn stage(&self, id: &str) -> Stage {
        self.cycles.get(id).map_or(Stage::New, |&(stage, _)| stage)
    }

    /// A cycle is begun once, renewed any number of times, and answered once. Only another venue's
    /// batch is renewed after its answer: that was `expired`, and the venue has drafted it again.
    fn allows(&self, id: &str, event: &Event) -> bool {
        match event {
            Event::Begun { next_nonce, .. } => {
                self.stage(id) == Stage::New && *next_nonce >= self.next_nonce
            }
            Event::Renewed(_) if self.cosigned_ids.contains(id) => true,
            Event::Renewed(_) | Event::Answered(_) => self.stage(id) == Stage::Unfinished,
        }
    }

    fn add(&mut self, id: String, event: &Event, offset: u64) {
        if let Event::Begun { batches, .. } | Event::Renewed(batches) = event
            && let [batch] = &batches[..]
            && Reader::new(batch).take().is_ok_and(|terms: BatchTerms| terms.venue != self.venue)
            && let Ok(batch) = Batch::parse(batch.clone())
        {
            self.cosigned.insert(batch.digest(), id.clone());
            self.cosigned_ids.insert(id.clone());
        }
        let (stage, offsets) = self.cycles.entry(id).or_insert((Stage::Unfinished, Vec::new()));
        offsets.push(offset);
        match event {
            Event::Begun { next_nonce, .. } => self.next_nonce = *next_nonce,
            Event::Renewed(_) => *stage = Stage::Unfinished,
            Event::Answered(_) => *stage = Stage::Finished,
        }
    }
}

/// Every call that writes returns only when the entry would survive a loss of power.
pub(crate) struct Journal {
    file: JournalFile,
    index: Index,
}

impl Journal {
    /// Opens the file, or creates it, and checks all of it.
    pub fn open(path: &Path, owner: Owner) -> Result<Self, JournalError> {
        let mut index = Index { venue: owner.venue, ..Index::default() };
        let file = JournalFile::open(path, owner, |offset, entry| {
            match <(String, Event)>::decode(&entry) {
                Ok((id, event)) if index.allows(&id, &event) => index.add(id, &event, offset),
                _ => return Err(JournalError::Damaged { offset }),
            }
            Ok(())
        })?;
        Ok(Self { file, index })
    }

    pub fn is_empty(&self) -> bool {
        self.index.cycles.is_empty()
    }

    /// One past every nonce that a cycle here has.
    pub fn next_nonce(&self) -> Nonce {
        self.index.next_nonce
    }

    pub fn stage(&self, id: &str) -> Stage {
        self.index.stage(id)
    }

    /// The id under which another venue's batch was co-signed, if it was.
    pub fn cosigned_as(&self, batch: Digest) -> Option<&str> {
        self.index.cosigned.get(&batch).map(String::as_str)
    }

    /// The ids of the unfinished cycles, oldest first.
    pub fn unfinished(&self) -> Vec<String> {
        let cycles = self.index.cycles.iter();
        let unfinished = cycles.filter(|(_, (stage, _))| *stage == Stage::Unfinished);
        let by_age: BTreeMap<_, _> = unfinished.map(|(id, (_, at))| (at[0], id.clone())).collect();
        by_age.into_values().collect()
    }

    pub fn cycle(&self, id: &str) -> Result<Option<Recorded>, JournalError> {
        let Some((_, offsets)) = self.index.cycles.get(id) else { return Ok(None) };
        let mut cycle = Recorded::default();
        for &offset in offsets {
            cycle.apply(&self.file.read(offset)?).ok_or(JournalError::Damaged { offset })?;
        }
        Ok(Some(cycle))
    }

    /// Records a new cycle, whose nonces all lie below `next_nonce`, or a batch of another venue,
    /// which takes none of ours.
    pub fn begin(
        &mut self,
        id: String,
        batches: &[Batch],
        next_nonce: Nonce,
    ) -> Result<(), JournalError> {
        let ours = self.next_nonce()..next_nonce;
        let is_ours = |batch: &Batch| {
            ours.contains(batch.nonces().start()) && ours.contains(batch.nonces().end())
        };
        let mut own = batches.iter().filter(|batch| batch.terms().venue == self.index.venue);
        assert!(own.all(is_ours), "two cycles share a nonce");
        self.append(id, Event::Begun { next_nonce, batches: bytes_of(batches) })
    }

    /// Records batches that replace the cycle's expired ones of the same nonces.
    pub fn renew(&mut self, id: String, batches: &[Batch]) -> Result<(), JournalError> {
        self.append(id, Event::Renewed(bytes_of(batches)))
    }

    /// Records the final answer of each batch.
    pub fn finish(&mut self, id: String, answers: &[Answer]) -> Result<(), JournalError> {
        self.append(id, Event::Answered(answers.iter().map(Wire::encode).collect()))
    }

    fn append(&mut self, id: String, event: Event) -> Result<(), JournalError> {
        assert!(self.index.allows(&id, &event), "cycle {id:?} is out of turn");
        let entry = (id, event);
        let offset = self.file.append(&entry.encode())?;
        self.index.add(entry.0, &entry.1, offset);
        Ok(())
    }
}

impl Recorded {
    /// `None` if the entry makes no sense for this cycle.
    fn apply(&mut self, entry: &Bytes) -> Option<()> {
        let parse = |bytes| Batch::parse(bytes).ok();
        match <(String, Event)>::decode(entry).ok()?.1 {
            Event::Begun { batches, .. } => {
                self.batches = batches.into_iter().map(parse).collect::<Option<_>>()?;
            }
            Event::Renewed(batches) => {
                self.answers = None;
                let nonces = |batch: &Batch| batch.nonces().into_inner();
                for bytes in batches {
                    let batch = parse(bytes)?;
                    let place = self.batches.binary_search_by_key(&nonces(&batch), nonces).ok()?;
                    let replaced = std::mem::replace(&mut self.batches[place], batch);
                    self.replaced_until =
                        self.replaced_until.max(Some(replaced.terms().valid_until));
                }
            }
            Event::Answered(answers) if answers.len() == self.batches.len() => {
                let answers = answers.iter().map(|answer| Answer::decode(answer).ok());
                self.answers = Some(answers.collect::<Option<_>>()?);
            }
            Event::Answered(_) => return None,
        }
        Some(())
    }
}

fn bytes_of(batches: &[Batch]) -> Vec<Bytes> {
    batches.iter().map(|batch| batch.bytes().clone()).collect()
}
