//! A venue's memory: for each id that it has ever used, the batches that it signed and their answers.
//!
//! A batch is here before anyone else has seen it, and nothing is ever taken out. A journal that
//! opens holds every entry that was synced to it: damage is an error, never a shorter history.

mod entry;
pub(crate) mod file;
mod outline;
#[cfg(test)]
mod syncs;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_types::api::Answer;
use tidewater_types::{
    Batch, BatchTerms, Digest, Epoch, Epochs, Generation, HandOver, Nonce, Reader, UsedNonces,
    VenueId, Wire,
};

use self::entry::{Event, bytes_of};
pub(crate) use self::entry::{Rebuilt, Recorded};
use self::file::JournalFile;
pub(crate) use self::file::Owner;
pub(crate) use self::outline::{Outline, overlap};

const AFTER_DAMAGE: &str = "move it aside, put back a copy if there is one, and run \
                            `tidewater journal recover`";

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

/// Where each cycle's entries are.
#[derive(Default)]
struct Index {
    venue: VenueId,
    cycles: BTreeMap<String, (Stage, Vec<u64>)>,
    /// Where each hand-over is.
    hand_overs: Vec<u64>,
    next_nonce: Nonce,
    /// The id under which each batch of another venue was co-signed.
    cosigned: BTreeMap<Outline, String>,
    /// Those ids, and the ids of recovered drafts.
    renewable: BTreeSet<String>,
    /// The nonces that the last recovery accounted for.
    checked: UsedNonces,
    /// The generation that it began.
    generation: Generation,
    /// The nonces that each unfinished cycle has, with no answer for them.
    unconfirmed: BTreeMap<String, Vec<RangeInclusive<Nonce>>>,
    /// The nonces that it knows the taker of, in no order.
    confirmed: Vec<RangeInclusive<Nonce>>,
}

impl Index {
    fn stage(&self, id: &str) -> Stage {
        self.cycles.get(id).map_or(Stage::New, |&(stage, _)| stage)
    }

    /// A cycle is begun once, renewed any number of times, and answered once. Only a co-signed batch
    /// is renewed when it is finished: it had expired, and its venue has drafted it again.
    fn allows(&self, id: &str, event: &Event) -> bool {
        let is_unfinished = self.stage(id) == Stage::Unfinished;
        match event {
            Event::Begun { next_nonce, .. } => {
                self.stage(id) == Stage::New && *next_nonce >= self.next_nonce
            }
            Event::Renewed(_) => is_unfinished || self.renewable.contains(id),
            Event::NoteBegun(nonce) => is_unfinished && *nonce >= self.next_nonce,
            Event::Answered(_) | Event::NoteCommitted | Event::Forgotten => is_unfinished,
            Event::Recovered { .. } | Event::Explained(_) | Event::HandOver(_) => true,
            Event::Checked { next_nonce, .. } => *next_nonce >= self.next_nonce,
        }
    }

    fn add(&mut self, id: String, event: Event, offset: u64) {
        self.note_cosigning(&id, &event);
        self.track_nonces(&id, &event);
        let stage = match event {
            Event::Begun { next_nonce, .. } => {
                self.next_nonce = next_nonce;
                Stage::Unfinished
            }
            Event::NoteBegun(nonce) => {
                self.next_nonce = nonce + 1;
                Stage::Unfinished
            }
            Event::Renewed(_) | Event::NoteCommitted => Stage::Unfinished,
            Event::Answered(_) => Stage::Finished,
            Event::Recovered { finished, .. } => {
                self.cycles.remove(&id);
                if finished { Stage::Finished } else { Stage::Unfinished }
            }
            Event::Forgotten => {
                self.cycles.remove(&id);
                return;
            }
            Event::Checked { next_nonce, used, generation } => {
                (self.next_nonce, self.checked, self.generation) = (next_nonce, used, generation);
                return;
            }
            Event::HandOver(_) => return self.hand_overs.push(offset),
            Event::Explained(runs) => {
                self.confirmed.extend(runs.into_iter().map(|(first, last)| first..=last));
                return;
            }
        };
        let cycle = self.cycles.entry(id).or_insert((stage, Vec::new()));
        cycle.0 = stage;
        cycle.1.push(offset);
    }

    fn track_nonces(&mut self, id: &str, event: &Event) {
        let mut runs = self.unconfirmed.remove(id).unwrap_or_default();
        match *event {
            Event::Begun { next_nonce, .. } if next_nonce > self.next_nonce => {
                runs.push(self.next_nonce..=next_nonce - 1);
            }
            Event::NoteBegun(nonce) => runs.push(nonce..=nonce),
            Event::NoteCommitted => self.confirmed.extend(runs.pop()),
            Event::Recovered { outline, .. } if outline.venue == self.venue => {
                runs = vec![outline.nonces()];
            }
            Event::Recovered { .. } | Event::Forgotten => runs.clear(),
            // What did not commit may have left nonces unused, which a standby gives out again.
            Event::Answered(ref answers) if !all_committed(answers) => runs.clear(),
            _ => {}
        }
        if matches!(event, Event::Answered(_) | Event::Recovered { finished: true, .. }) {
            self.confirmed.append(&mut runs);
        } else if !runs.is_empty() {
            self.unconfirmed.insert(id.into(), runs);
        }
    }

    fn note_cosigning(&mut self, id: &str, event: &Event) {
        if matches!(event, Event::Recovered { .. } | Event::Forgotten) && self.renewable.remove(id)
        {
            self.cosigned.retain(|_, other| other != id);
        }
        let outline = match event {
            Event::Begun { batches, .. } => {
                let [batch] = &batches[..] else { return };
                let terms = Reader::new(batch).take::<BatchTerms>();
                let theirs = terms.is_ok_and(|terms| terms.venue != self.venue);
                let Some(Ok(batch)) = theirs.then(|| Batch::parse(batch.clone())) else { return };
                Outline::of(&[batch])
            }
            Event::Recovered { outline, noted_until: Some(_), .. } => *outline,
            _ => return,
        };
        self.renewable.insert(id.into());
        if outline.venue != self.venue {
            self.cosigned.insert(outline, id.into());
        }
    }
}

/// Whether each of these encoded answers is its batch's own receipt.
fn all_committed(answers: &[Bytes]) -> bool {
    answers.iter().all(|answer| answer.first() == Some(&0))
}

/// Every call that writes returns only when the entry would survive a loss of power.
pub(crate) struct Journal {
    file: JournalFile,
    index: Index,
    /// The latest that its venue knows. Those that the file lacks go ahead of the next entry.
    epochs: Option<Arc<Epochs>>,
}

impl Journal {
    /// Opens the file, or creates it, and checks all of it.
    pub fn open(path: &Path, owner: Owner) -> Result<Self, JournalError> {
        let mut index = Index { venue: owner.venue, ..Index::default() };
        let file = JournalFile::open(path, owner, |offset, entry| {
            match <(String, Event)>::decode(&entry) {
                Ok((id, event)) if index.allows(&id, &event) => index.add(id, event, offset),
                _ => return Err(JournalError::Damaged { offset }),
            }
            Ok(())
        })?;
        Ok(Self { file, index, epochs: None })
    }

    /// The hand-overs that it has, by which every answer in it can be verified with no network.
    pub fn hand_overs(&self) -> Result<Vec<HandOver>, JournalError> {
        let read = |&offset: &u64| {
            let hand_over = match <(String, Event)>::decode(&self.file.read(offset)?) {
                Ok((_, Event::HandOver(bytes))) => HandOver::decode(&bytes).ok(),
                _ => None,
            };
            hand_over.ok_or(JournalError::Damaged { offset })
        };
        self.index.hand_overs.iter().map(read).collect()
    }

    /// Has later entries written in the latest of `epochs`, which must include its own hand-overs.
    pub fn follow(&mut self, epochs: Arc<Epochs>) {
        self.epochs = Some(epochs);
    }

    /// Takes away a file that has no entry, after which nothing can be written.
    pub fn remove_if_empty(&mut self) -> Result<(), JournalError> {
        self.file.remove_if_empty()
    }

    pub fn venue(&self) -> VenueId {
        self.index.venue
    }

    pub fn ids(&self) -> impl Iterator<Item = &str> {
        self.index.cycles.keys().map(String::as_str)
    }

    /// The generation in which it signs: 0, or the one that its last recovery began.
    pub fn generation(&self) -> Generation {
        self.index.generation
    }

    /// The nonces that the last recovery accounted for.
    pub fn checked(&self) -> &UsedNonces {
        &self.index.checked
    }

    /// Those of the venue's used nonces of which the journal does not know what took them.
    pub fn unexplained(&self, used: &UsedNonces) -> Vec<RangeInclusive<Nonce>> {
        // Wide numbers, since a run may end at the last nonce that there is.
        let wide = |run: RangeInclusive<Nonce>| (run.start().0.into(), u128::from(run.end().0) + 1);
        let explained = self.index.checked.runs().chain(self.index.confirmed.iter().cloned());
        let mut explained: Vec<(u128, u128)> = explained.map(wide).collect();
        explained.sort_unstable();
        let (mut explained, mut reach) = (explained.into_iter().peekable(), 0);
        let mut left = Vec::new();
        for (start, end) in used.runs().map(wide) {
            while let Some(known) = explained.next_if(|known| known.0 < end) {
                left.push(reach.max(start)..known.0);
                reach = reach.max(known.1);
            }
            left.push(reach.max(start)..end);
        }
        let left = left.into_iter().filter(|run| !run.is_empty());
        left.map(|run| Nonce(run.start as u64)..=Nonce((run.end - 1) as u64)).collect()
    }

    /// The unfinished cycle that has a nonce.
    pub fn holder(&self, nonce: Nonce) -> Option<String> {
        let mut cycles = self.index.unconfirmed.iter();
        let found = cycles.find(|(_, runs)| runs.iter().any(|run| run.contains(&nonce)));
        found.map(|(id, _)| id.clone())
    }

    /// Records that no forgotten cycle took these used nonces.
    pub fn explain(&mut self, runs: Vec<RangeInclusive<Nonce>>) -> Result<(), JournalError> {
        let runs = runs.into_iter().map(RangeInclusive::into_inner).collect();
        self.append(String::new(), Event::Explained(runs))
    }

    /// One past every nonce that a cycle here has.
    pub fn next_nonce(&self) -> Nonce {
        self.index.next_nonce
    }

    pub fn stage(&self, id: &str) -> Stage {
        self.index.stage(id)
    }

    /// The id under which another venue's batch was co-signed, for whatever time, if it was.
    pub fn cosigned_as(&self, batch: &Outline) -> Option<&str> {
        self.index.cosigned.get(batch).map(String::as_str)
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

    /// Records batches that replace the cycle's expired ones of the same nonces, or its lost ones.
    pub fn renew(&mut self, id: String, batches: &[Batch]) -> Result<(), JournalError> {
        self.append(id, Event::Renewed(bytes_of(batches)))
    }

    /// Records the final answer of each batch. Unless they all committed, it also records which of
    /// our nonces the answers show to be used.
    pub fn finish(&mut self, id: String, answers: &[Answer]) -> Result<(), JournalError> {
        let encoded = Vec::from_iter(answers.iter().map(Wire::encode));
        let ours = |answer: &Answer| match answer {
            Answer::Committed(receipt) | Answer::Superseded(receipt) => {
                (receipt.result.venue == self.venue()).then(|| receipt.result.nonces().into_inner())
            }
            Answer::Expired(_) => None,
        };
        let used = Vec::from_iter(answers.iter().filter_map(ours));
        let explained = (!used.is_empty() && !all_committed(&encoded))
            .then(|| (String::new(), Event::Explained(used)));
        self.append_all([(id, Event::Answered(encoded))].into_iter().chain(explained).collect())
    }

    /// Sets the next nonce aside for a note of the cycle's co-signed batch.
    pub fn begin_note(&mut self, id: String) -> Result<Nonce, JournalError> {
        let nonce = self.next_nonce();
        self.append(id, Event::NoteBegun(nonce)).map(|()| nonce)
    }

    /// Records that the note has committed.
    pub fn finish_note(&mut self, id: String) -> Result<(), JournalError> {
        self.append(id, Event::NoteCommitted)
    }

    /// Replaces or forgets cycles, all at once. With them, the
    /// journal accounts for all of `used`, and the next cycle starts at `next_nonce`, in `generation`.
    pub fn recover(
        &mut self,
        changes: Vec<(String, Option<Rebuilt>)>,
        next_nonce: Nonce,
        used: UsedNonces,
        generation: Generation,
    ) -> Result<(), JournalError> {
        let event = |rebuilt: Option<Rebuilt>| rebuilt.map_or(Event::Forgotten, Event::from);
        let entries = changes.into_iter().map(|(id, rebuilt)| (id, event(rebuilt)));
        let next_nonce = next_nonce.max(self.next_nonce());
        let checked = Event::Checked { next_nonce, used, generation };
        self.append_all(entries.chain([(String::new(), checked)]).collect())
    }

    fn append(&mut self, id: String, event: Event) -> Result<(), JournalError> {
        self.append_all(vec![(id, event)])
    }

    /// No two entries may be of one cycle.
    fn append_all(&mut self, entries: Vec<(String, Event)>) -> Result<(), JournalError> {
        let known = Epoch(self.index.hand_overs.len() as u64);
        let new = self.epochs.iter().flat_map(|epochs| epochs.since(known));
        let new = new.map(|hand_over| (String::new(), Event::HandOver(hand_over.encode())));
        let entries = Vec::from_iter(new.chain(entries));
        for (id, event) in &entries {
            assert!(self.index.allows(id, event), "cycle {id:?} is out of turn");
        }
        let offsets = self.file.append(entries.iter().map(Wire::encode))?;
        for ((id, event), offset) in entries.into_iter().zip(offsets) {
            self.index.add(id, event, offset);
        }
        Ok(())
    }
}
