//! A venue's cache: for each id, the batches that it signed and the receipts that it got.
//!
//! No payment depends on it, so it may be lost, copied or rolled back. It lists what is unfinished,
//! and keeps receipts that validators may prune. Damage is an error, never a shorter history.
//!
//! Invariant: no later entry takes a receipt away. Which receipts count is for the reader to judge.

mod entry;
pub(crate) mod file;
mod remains;
mod salvage;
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
use tidewater_types::{
    Batch, CertifiedHeader, Chain, Digest, Epoch, HandOver, Height, PublicKey, Receipt, Timestamp,
    VenueId, Wire,
};

use self::entry::Event;
pub(crate) use self::entry::{CommittedBatch, Recorded};
use self::file::JournalFile;
pub(crate) use self::file::Owner;
pub(crate) use self::salvage::salvage;

const AFTER_DAMAGE: &str = "move it aside and repeat your ids; nothing is paid twice";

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
    #[error("its format is version {found}, and this program reads versions 3 to {supported}")]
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
    /// It has a hand-over that is not the chain's, or is a rival of the one that is trusted.
    #[error("it has followed another history of this chain; {AFTER_DAMAGE}")]
    OtherHistory,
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
    /// A flaw beside some whole entries.
    #[error("{flaw}. All that is left of it is now in the journal {}, which can take its place{}", copy.display(), bare_note(*bare))]
    Salvaged {
        /// What is wrong with the file.
        flaw: Box<JournalError>,
        /// The journal that has those entries.
        copy: std::path::PathBuf,
        /// How many receipts have lost their batches, and are in files beside the copy instead.
        bare: usize,
    },
    /// A flaw, and the system refused the copy.
    #[error("{flaw}. Keep it for its receipts, which could not be copied: {why}")]
    Unsalvaged {
        /// What is wrong with the file.
        flaw: Box<JournalError>,
        /// Why there is no copy.
        why: io::Error,
    },
    /// It is the copy of a journal whose damage may have destroyed this id's cut-off.
    #[error(
        "damage may have destroyed the cut-off of the id {0}, so nothing was sent; repeat the \
         cycle with its cut-off, or with a new journal if it had none, or withdraw the id"
    )]
    CutOffLost(u64),
    /// The system refused a read or a write.
    #[error(transparent)]
    Io(#[from] io::Error),
}

fn bare_note(count: usize) -> String {
    let note = format!(
        ". {count} receipts have lost their batches, and are beside the copy, in files that end in \
         .receipt"
    );
    if count == 0 { String::new() } else { note }
}

impl JournalError {
    /// A name for the error that will not change.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Busy => "journal_busy",
            Self::Version { .. } => "journal_version",
            Self::Foreign { .. } | Self::OtherHistory => "foreign_journal",
            Self::Salvaged { flaw, .. } | Self::Unsalvaged { flaw, .. } => flaw.code(),
            Self::CutOffLost(_) => "damaged_journal",
            Self::NotAJournal | Self::Damaged { .. } | Self::CutShort { .. } => "damaged_journal",
            Self::Io(_) => "bad_journal",
        }
    }
}

/// How far an id has got, as far as one journal knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It is not in the journal. It may have been paid without it.
    New,
    /// It is signed, and any of its batches may have committed or may yet.
    Unfinished,
    /// The journal has its receipts.
    Finished,
}

/// The offsets of the entries that count for one id.
#[derive(Clone, Copy, Default)]
struct Places {
    signed: Option<u64>,
    answered: Option<u64>,
    /// Where the latest receipt of `answered` is.
    latest: (Epoch, Height),
    /// An earlier `answered`, which a hand-over has undone.
    given_up: Option<u64>,
}

/// An entry that has receipts.
#[derive(Clone, Copy)]
struct Receipts {
    /// The `signed` entry that it refers to.
    signed: Option<u64>,
    /// Where the latest of them is.
    latest: (Epoch, Height),
}

#[derive(Default)]
struct Index {
    ids: BTreeMap<u64, Places>,
    /// By their ids and offsets.
    answers: BTreeMap<(u64, u64), Receipts>,
    /// The `signed` entries that a later one has replaced. What they signed may still commit.
    replaced: BTreeSet<(u64, u64)>,
    /// Oldest first.
    cut_offs: BTreeMap<u64, Vec<(Dated, Timestamp)>>,
    /// The ids that may have lost theirs.
    undated: BTreeSet<u64>,
    closed: Vec<RangeInclusive<u64>>,
    hand_overs: Vec<Arc<HandOver>>,
}

fn cycle_of(recorded: &Recorded) -> Option<Digest> {
    recorded.signed.first().and_then(Batch::part).map(|part| part.cycle)
}

/// Which cycle a cut-off is for. Earlier releases did not name it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Dated {
    Named(Digest),
    /// Whichever is signed under the id.
    Signed,
    /// The one that was signed at this offset, and has been forgotten.
    Forgotten(u64),
}

impl Index {
    fn date(&mut self, id: u64, cycle: Dated, cut_off: Timestamp) {
        self.undated.remove(&id);
        self.cut_offs.entry(id).or_default().push((cycle, cut_off));
    }

    fn add(&mut self, id: u64, event: &Event, offset: u64) {
        let latest = event.receipts().map(|(place, _)| place).max().unwrap_or_default();
        match event {
            Event::Signed(_) => {
                let old = self.ids.insert(id, Places { signed: Some(offset), ..Places::default() });
                self.replaced.extend(old.and_then(|it| Some((id, it.signed?))));
            }
            &Event::CutOff(cut_off) => self.date(id, Dated::Signed, cut_off),
            &Event::CutOffOf(cycle, cut_off) => self.date(id, Dated::Named(cycle), cut_off),
            Event::Received(_) => {
                _ = self.answers.insert((id, offset), Receipts { signed: None, latest })
            }
            Event::CutOffLost => _ = self.undated.insert(id),
            &Event::Closed(last) => self.closed.push(id..=last),
            Event::Erased(..) | Event::Refused(_) => {}
            Event::Answered(_) => {
                let places = self.ids.entry(id).or_default();
                self.answers.insert((id, offset), Receipts { signed: places.signed, latest });
                (places.answered, places.latest) = (Some(offset), latest);
            }
            Event::Forgotten => {
                let signed = self.ids.remove(&id).and_then(|places| places.signed);
                for (cycle, _) in self.cut_offs.get_mut(&id).into_iter().flatten() {
                    if let (Dated::Signed, Some(signed)) = (*cycle, signed) {
                        *cycle = Dated::Forgotten(signed);
                    }
                }
            }
            Event::HandedOver(hand_over) => {
                let end = (hand_over.plan.base.epoch(), hand_over.plan.base.height);
                // A salvaged journal learns of a hand-over after receipts of the epoch that it began.
                let is_undone =
                    |latest: (Epoch, Height)| latest > end && latest.0 < hand_over.plan.epoch();
                for places in self.ids.values_mut().filter(|places| is_undone(places.latest)) {
                    places.given_up = places.answered.take().or(places.given_up);
                }
                self.hand_overs.push(hand_over.clone());
            }
        }
    }
}

/// Follows a journal's hand-overs until `chain` knows `key`, so that a venue whose key a decree has
/// brought in needs no validator to open its journal.
///
/// Hand-overs prove themselves, so a journal that is missing, damaged or another's only teaches
/// nothing. Opening it then says what is wrong.
pub fn find_key_in_journal(path: &Path, chain: &Chain, key: &PublicKey) {
    // Until the trusted hand-over has been seen, nothing shows that these lead to it.
    let is_needless =
        || chain.awaited().is_some() || chain.latest().charter().venue_of(key).is_some();
    let owner = Owner { chain: chain.id(), venue: VenueId(0) };
    let mut entries = JournalFile::peek(path, owner).into_iter().flatten();
    while !is_needless()
        && let Some(entry) = entries.next()
    {
        if let Ok((_, Event::HandedOver(hand_over))) = <(u64, Event)>::decode(&entry) {
            _ = chain.follow(hand_over);
        }
    }
}

/// An open journal. Every write has been synced when it returns.
pub(crate) struct Journal {
    file: JournalFile,
    index: Index,
    /// The highest receipt that it had when it was opened.
    highest: Option<Receipt>,
}

impl Journal {
    /// Opens the file, or creates it.
    pub fn open(path: &Path, owner: Owner) -> Result<Self, JournalError> {
        let (mut index, mut highest) = (Index::default(), None::<((Epoch, Height), Bytes)>);
        let file = JournalFile::open(path, owner, |offset, entry| {
            let (id, event) = Wire::decode(&entry).or(Err(JournalError::Damaged { offset }))?;
            index.add(id, &event, offset);
            for (place, receipt) in event.receipts() {
                if highest.as_ref().is_none_or(|(highest, _)| place > *highest) {
                    highest = Some((place, receipt.clone()));
                }
            }
            Ok(())
        })?;
        let highest = highest.and_then(|(_, receipt)| Receipt::decode(&receipt).ok());
        Ok(Self { file, index, highest })
    }

    /// The highest certified header that it had when it was opened, unverified.
    pub fn highest(&self) -> Option<&Arc<CertifiedHeader>> {
        self.highest.as_ref().map(|receipt| &receipt.certified)
    }

    pub fn stage(&self, id: u64) -> Stage {
        match self.index.ids.get(&id) {
            None => Stage::New,
            Some(Places { answered: None, .. }) => Stage::Unfinished,
            Some(_) => Stage::Finished,
        }
    }

    /// Oldest first.
    pub fn unfinished(&self) -> Vec<u64> {
        let unfinished = self.index.ids.iter().filter(|(_, places)| places.answered.is_none());
        let by_age = BTreeMap::from_iter(
            unfinished.map(|(&id, places)| (places.signed.or(places.given_up), id)),
        );
        by_age.into_values().collect()
    }

    /// The highest id below `ceiling` that it has signed for, has a receipt of, or has ended.
    ///
    /// It may have higher ones, from lost heights of a protocol that had no ceilings. The chain
    /// takes neither those nor an id above them, so they must not stop the venue reopening.
    pub fn highest_id(&self, ceiling: Option<u64>) -> Option<u64> {
        let Index { ids, answers, closed, .. } = &self.index;
        let ceiling = ceiling.unwrap_or(u64::MAX);
        let signed = ids.range(..ceiling).next_back().map(|(&id, _)| id);
        let answered = answers.range(..(ceiling, 0)).next_back().map(|(&(id, _), _)| id);
        let ended = closed.iter().map(|ids| *ids.end()).filter(|&id| id < ceiling);
        ended.chain(signed).chain(answered).max()
    }

    /// The id of each entry that has receipts, in rising order, and where its latest one is.
    pub fn receipts(&self) -> impl DoubleEndedIterator<Item = (u64, (Epoch, Height))> {
        // An entry of no receipts has no place, and no height is 0.
        let all = self.index.answers.iter().map(|(&(id, _), it)| (id, it.latest));
        all.filter(|(_, (_, height))| *height > Height(0))
    }

    /// Each finished id, with the epoch of its latest receipt.
    pub fn finished(&self) -> impl Iterator<Item = (u64, Epoch)> {
        let finished = self.index.ids.iter().filter(|(_, places)| places.answered.is_some());
        finished.map(|(&id, places)| (id, places.latest.0))
    }

    /// What was last signed under `id`, and every committed batch that it has ever had, the newest first.
    pub fn read(&mut self, id: u64) -> Result<Recorded, JournalError> {
        let mut recorded = self.signed(id)?;
        let answers = self.index.answers.range((id, 0)..=(id, u64::MAX)).rev();
        for (signed, answered) in Vec::from_iter(answers.map(|(key, it)| (it.signed, key.1))) {
            recorded
                .committed_batches
                .extend(self.read_at(id, signed, Some(answered))?.committed_batches);
        }
        Ok(recorded)
    }

    fn signed(&mut self, id: u64) -> Result<Recorded, JournalError> {
        self.follow_path()?;
        self.read_at(id, self.index.ids.get(&id).and_then(|places| places.signed), None)
    }

    fn read_at(
        &mut self,
        id: u64,
        signed: Option<u64>,
        answered: Option<u64>,
    ) -> Result<Recorded, JournalError> {
        let mut recorded = Recorded::default();
        for offset in signed.into_iter().chain(answered) {
            let entry = <(u64, Event)>::decode(&self.file.read(offset)?).ok();
            let applied = entry.filter(|entry| entry.0 == id).and_then(|it| recorded.apply(it.1));
            applied.ok_or(JournalError::Damaged { offset })?;
        }
        Ok(recorded)
    }

    /// The first batch of every signing of `id`, unless that has been forgotten.
    pub fn signings(&mut self, id: u64) -> Result<Vec<Batch>, JournalError> {
        self.follow_path()?;
        let Some(last) = self.index.ids.get(&id).and_then(|places| places.signed) else {
            return Ok(Vec::new());
        };
        let replaced = self.index.replaced.range((id, 0)..=(id, u64::MAX)).map(|it| it.1);
        let mut firsts = Vec::new();
        for offset in Vec::from_iter(replaced.chain([last])) {
            firsts.extend(self.read_at(id, Some(offset), None)?.signed.into_iter().next());
        }
        Ok(firsts)
    }

    pub fn sign(&mut self, id: u64, batches: &[Batch]) -> Result<(), JournalError> {
        self.follow_path()?;
        self.append(id, Event::Signed(batches.iter().map(|it| it.bytes().clone()).collect()))
    }

    pub fn set_cut_off(
        &mut self,
        id: u64,
        cycle: Digest,
        cut_off: Timestamp,
    ) -> Result<(), JournalError> {
        self.follow_path()?;
        let last = self.index.cut_offs.get(&id).and_then(|all| all.last());
        if last == Some(&(Dated::Named(cycle), cut_off)) && !self.index.undated.contains(&id) {
            return Ok(());
        }
        self.append(id, Event::CutOffOf(cycle, cut_off))
    }

    /// The last cut-off of what is signed under `id`.
    pub fn cut_off(&mut self, id: u64) -> Result<Option<Timestamp>, JournalError> {
        let signed = self.signed_cycle(id)?;
        self.cut_off_of(id, |cycle| Some(cycle) == signed)
    }

    /// The last cut-off that one cycle was given under `id`.
    pub fn cut_off_of(
        &mut self,
        id: u64,
        is_ours: impl Fn(Digest) -> bool,
    ) -> Result<Option<Timestamp>, JournalError> {
        self.follow_path()?;
        for (cycle, cut_off) in self.index.cut_offs.get(&id).cloned().into_iter().flatten().rev() {
            let cycle = match cycle {
                Dated::Named(cycle) => Some(cycle),
                Dated::Signed => self.signed_cycle(id)?,
                Dated::Forgotten(at) => cycle_of(&self.read_at(id, Some(at), None)?),
            };
            if cycle.is_none_or(&is_ours) {
                return Ok(Some(cut_off));
            }
        }
        Ok(None)
    }

    /// Fails if nothing may be sent under `id` until it is given a cut-off.
    pub fn check_dated(&mut self, id: u64) -> Result<(), JournalError> {
        self.follow_path()?;
        if self.index.undated.contains(&id) { Err(JournalError::CutOffLost(id)) } else { Ok(()) }
    }

    fn signed_cycle(&mut self, id: u64) -> Result<Option<Digest>, JournalError> {
        Ok(cycle_of(&self.signed(id)?))
    }

    /// Records that the venue has ended these ids.
    pub fn close(&mut self, ids: RangeInclusive<u64>) -> Result<(), JournalError> {
        self.follow_path()?;
        if self.index.closed.contains(&ids) {
            return Ok(());
        }
        self.append(*ids.start(), Event::Closed(*ids.end()))
    }

    pub fn is_closed(&self, id: u64) -> bool {
        self.index.closed.iter().any(|ids| ids.contains(&id))
    }

    pub fn answer(
        &mut self,
        id: u64,
        committed_batches: &[CommittedBatch],
    ) -> Result<(), JournalError> {
        self.follow_path()?;
        self.append(
            id,
            Event::Answered(committed_batches.iter().map(CommittedBatch::stored).collect()),
        )
    }

    /// Keeps committed batches of an id that is not finished yet.
    pub fn receive(
        &mut self,
        id: u64,
        committed_batches: &[CommittedBatch],
    ) -> Result<(), JournalError> {
        if committed_batches.is_empty() {
            return Ok(());
        }
        self.follow_path()?;
        self.append(
            id,
            Event::Received(committed_batches.iter().map(CommittedBatch::stored).collect()),
        )
    }

    /// The hand-overs that it has recorded, from the first. They are not verified here.
    pub fn hand_overs(&self) -> &[Arc<HandOver>] {
        &self.index.hand_overs
    }

    /// Records those of a chain's hand-overs that it lacks.
    pub fn follow(&mut self, known: &[Arc<HandOver>]) -> Result<(), JournalError> {
        self.follow_path()?;
        if self.hand_overs().iter().zip(known).any(|(ours, theirs)| ours.plan != theirs.plan) {
            return Err(JournalError::OtherHistory);
        }
        for hand_over in known.iter().skip(self.hand_overs().len()) {
            self.append(0, Event::HandedOver(hand_over.clone()))?;
        }
        Ok(())
    }

    /// [Salvages](salvage) a file that has been put in this one's place, if that has the flaw.
    pub fn salvage_replacement(&mut self, chain: &Chain, flaw: JournalError) -> JournalError {
        match (!self.file.is_as_left()).then(|| self.file.release()) {
            Some(Ok((path, owner))) => salvage(&path, owner, chain, flaw),
            _ => flaw,
        }
    }

    /// Fails if an entry could not be added now.
    pub fn try_writing(&mut self) -> Result<(), JournalError> {
        self.follow_path()?;
        Ok(self.file.try_writing()?)
    }

    pub fn release(&mut self) -> Result<(), JournalError> {
        Ok(self.file.release().map(drop)?)
    }

    /// Stops listing `id` as unfinished.
    pub fn forget(&mut self, id: u64) -> Result<(), JournalError> {
        self.follow_path()?;
        if self.stage(id) == Stage::Unfinished { self.append(id, Event::Forgotten) } else { Ok(()) }
    }

    fn append(&mut self, id: u64, event: Event) -> Result<(), JournalError> {
        self.file.upgrade(event.version());
        let entry = (id, event);
        let offset = self.file.append(&entry.encode())?;
        self.index.add(id, &entry.1, offset);
        Ok(())
    }

    /// Takes up a file that has been put in this one's place, so as never to write over it.
    fn follow_path(&mut self) -> Result<(), JournalError> {
        if !self.file.is_as_left() {
            let (path, owner) = self.file.release()?;
            *self = Self::open(&path, owner)?;
        }
        Ok(())
    }
}
