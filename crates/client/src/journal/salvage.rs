//! Copying all that is left of a damaged journal to a new one beside it.
//!
//! Invariant: whatever no checksum vouches for is copied only if its signatures hold. No cycle is
//! resumed without a cut-off that may have been lost.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tidewater_types::{Batch, Chain, Epoch, Receipt, SavedReceipt, Wire};

use super::JournalError;
use super::entry::Event;
use super::file::{FIRST_VERSION, HEAD_BYTES, Owner, create, head, parse_head, prefix_of};
use super::remains::{Entry, Piece, Stretch, next_piece, next_stretch, originals};
use crate::Draft;

/// Makes the copy if `flaw` is damage, and says so in the error. It may have the last copies of
/// some receipts.
pub(crate) fn salvage(
    path: &Path,
    owner: Owner,
    chain: &Chain,
    flaw: JournalError,
) -> JournalError {
    if matches!(flaw, JournalError::Io(_) | JournalError::Busy | JournalError::Foreign { .. }) {
        return flaw;
    }
    match copy(path, Verifier { owner, chain }, &flaw) {
        Ok(Some((copy, bare))) => {
            let is_in_head =
                matches!(flaw, JournalError::Version { .. } | JournalError::NotAJournal);
            let flaw = if is_in_head { JournalError::Damaged { offset: 0 } } else { flaw };
            JournalError::Salvaged { flaw: flaw.into(), copy, bare }
        }
        Ok(None) => flaw,
        Err(why) => JournalError::Unsalvaged { flaw: flaw.into(), why },
    }
}

/// The copy's path, and how many receipts are saved beside it for want of their batches.
fn copy(
    path: &Path,
    verifier: Verifier<'_>,
    flaw: &JournalError,
) -> io::Result<Option<(PathBuf, usize)>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(path.metadata()?.len()).read_to_end(&mut bytes)?;
    let Some(mut rest) = verifier.own_entries(bytes.into(), flaw) else { return Ok(None) };
    let mut copy = Salvage::default();
    while let Some(stretch) = next_stretch(&mut rest, |entry| verifier.is_true(entry)) {
        match stretch {
            Stretch::Whole(entry) => copy.take_whole(entry, verifier),
            Stretch::Spoilt(bytes) => copy.take_spoilt(bytes, verifier),
        }
    }
    if copy.entries.is_empty() && copy.bare.is_empty() {
        return Ok(None);
    }
    let mut bytes = vec![0; HEAD_BYTES];
    for entry in copy.entries.iter().map(Wire::encode) {
        bytes.extend(prefix_of(&entry)?);
        bytes.extend_from_slice(&entry);
    }
    let version = copy.entries.iter().map(|it| it.1.version()).max().unwrap_or(FIRST_VERSION);
    let head = head(verifier.owner, version, bytes.len() as u64);
    bytes[..HEAD_BYTES].copy_from_slice(&head);
    // A file of this name is this very copy, perhaps with later entries, and so is kept.
    let path = std::path::absolute(path)?;
    let path = path.with_added_extension(format!("saved-{:08x}", crc32fast::hash(&bytes)));
    let count = copy.bare.len();
    for receipt in copy.bare {
        let name = path.with_added_extension(format!("{}.receipt", receipt.result.batch));
        let saved = SavedReceipt { receipt, hand_overs: verifier.chain.hand_overs(), anchor: None };
        create(&name, &saved.encode())?;
    }
    create(&path, &bytes)?;
    File::open(path.with_file_name("."))?.sync_all()?;
    Ok(Some((path, count)))
}

/// What has been saved so far.
#[derive(Default)]
struct Salvage {
    entries: Vec<Entry>,
    /// Receipts whose batch is nowhere whole. Only earlier releases stored a batch just once.
    bare: Vec<Receipt>,
    /// Each id's last signing, and the batches of spoilt stretches since.
    batches: HashMap<u64, Vec<Bytes>>,
    /// Once a stretch is spoilt: the ids whose cut-off has been given, or called lost, since the last.
    dated: Option<HashSet<u64>>,
    epoch: Epoch,
}

impl Salvage {
    fn take_whole(&mut self, entry: Entry, verifier: Verifier<'_>) {
        let (id, is_after_loss) = (entry.0, self.dated.is_some());
        match &entry.1 {
            // A counterparty's draft in a spoilt stretch could hold the likeness of an entry.
            Event::Signed(_) if is_after_loss && !verifier.is_true(&entry) => return,
            Event::Signed(batches) => {
                let first = batches.first().and_then(|first| Batch::parse(first.clone()).ok());
                first.inspect(|first| self.doubt_cut_off(id, first));
                self.batches.insert(id, batches.clone());
            }
            Event::Answered(committed_batches) if is_after_loss => {
                return self.answer(id, committed_batches.clone());
            }
            Event::Answered(_) => _ = self.batches.entry(id).or_default(),
            Event::CutOff(_) | Event::CutOffOf(..) | Event::CutOffLost => {
                _ = self.dated.as_mut().map(|it| it.insert(id))
            }
            Event::HandedOver(next) if next.plan.epoch() != self.epoch + 1 => return,
            Event::HandedOver(next) => {
                // If it is false, opening the copy says so.
                _ = verifier.chain.follow(next.clone());
                self.epoch = next.plan.epoch();
            }
            _ => {}
        }
        self.entries.push(entry);
    }

    fn take_spoilt(&mut self, mut rest: Bytes, verifier: Verifier<'_>) {
        self.dated = Some(HashSet::new());
        let mut answers = BTreeMap::<u64, Vec<_>>::new();
        while let Some(piece) = next_piece(&mut rest, |piece| verifier.holds(piece)) {
            let Some(id) = verifier.id_in(&piece) else { continue };
            match piece {
                Piece::Batch(batch) => {
                    self.doubt_cut_off(id, &batch);
                    if !self.batches.contains_key(&id) {
                        // A part of a cycle cannot be resumed, but its id can be listed.
                        self.entries.push((id, Event::Signed(Vec::new())));
                    }
                    self.batches.entry(id).or_default().push(batch.bytes().clone());
                }
                Piece::Receipt(it) => answers.entry(id).or_default().push((None, it.encode())),
            }
        }
        answers.into_iter().for_each(|(id, committed_batches)| self.answer(id, committed_batches));
    }

    /// Adds an answer in which each receipt has its batch.
    fn answer(&mut self, id: u64, mut committed_batches: Vec<(Option<Bytes>, Bytes)>) {
        let known = self.batches.entry(id).or_default().iter().cloned().flat_map(Batch::parse);
        let known: HashMap<_, _> = known.map(|it| (it.digest(), it.bytes().clone())).collect();
        for (batch, receipt) in committed_batches.iter_mut().filter(|(batch, _)| batch.is_none()) {
            let Ok(receipt) = Receipt::decode(receipt) else { continue };
            *batch = known.get(&receipt.result.batch).cloned();
            self.bare.extend(batch.is_none().then_some(receipt));
        }
        committed_batches.retain(|(batch, _)| batch.is_some());
        self.entries.extend(
            (!committed_batches.is_empty()).then_some((id, Event::Answered(committed_batches))),
        );
    }

    /// A cycle's deadline is either its cut-off or the end of a lifetime, and nothing shows which.
    fn doubt_cut_off(&mut self, id: u64, batch: &Batch) {
        let may_have_one = batch.terms().deadline.is_some()
            && batch.signature_count() == 1
            && !batch.is_protocol_9()
            && batch.terms().after.is_none_or(|nonce| nonce.cycle() == id);
        if may_have_one && self.dated.as_mut().is_some_and(|dated| dated.insert(id)) {
            self.entries.push((id, Event::CutOffLost));
        }
    }
}

/// Checks what is found against the chain's keys.
#[derive(Clone, Copy)]
struct Verifier<'a> {
    owner: Owner,
    chain: &'a Chain,
}

impl Verifier<'_> {
    /// The bytes of a file's entries, unless it may be another's journal, or none.
    fn own_entries(self, file: Bytes, flaw: &JournalError) -> Option<Bytes> {
        let (covered, &checksum) = file.get(..HEAD_BYTES)?.split_last_chunk()?;
        if let Some(covered) = originals(covered, checksum).next() {
            let head = [&covered[..], &crc32fast::hash(&covered).to_le_bytes()].concat();
            let (_, length) = parse_head(&head, self.owner).ok()?;
            return Some(file.slice(HEAD_BYTES..file.len().min(length as usize)));
        }
        // An earlier version may keep its checksum elsewhere. No version was 0.
        if matches!(flaw, JournalError::Version { found: 1..FIRST_VERSION, .. }) {
            return None;
        }
        let entries = file.slice(HEAD_BYTES..);
        let (mut rest, mut is_own) = (entries.clone(), self.owner.is_named_in(covered));
        while let Some(stretch) = next_stretch(&mut rest, |_| false) {
            let Stretch::Whole(entry) = stretch else { continue };
            let pieces = pieces_of(&entry.1).unwrap_or_default();
            if pieces.iter().any(|piece| self.id_in(piece).is_none()) {
                return None;
            }
            is_own = is_own || self.is_true(&entry) && !pieces.is_empty();
        }
        is_own.then_some(entries)
    }

    /// Whether all in it that is signed holds, and is the owner's.
    fn is_true(self, (id, event): &Entry) -> bool {
        if let Event::HandedOver(hand_over) = event {
            return self.chain.follow(hand_over.clone()).is_ok();
        }
        // One batch can end a range of ids, and is then the answer of each.
        let is_of_id = |own| own == *id || own < *id && matches!(event, Event::Answered(_));
        let is_true = |piece: &Piece| self.id_in(piece).is_some_and(is_of_id) && self.holds(piece);
        pieces_of(event).is_some_and(|pieces| pieces.iter().all(is_true))
    }

    fn holds(self, piece: &Piece) -> bool {
        match piece {
            Piece::Batch(batch) => {
                let epochs = (0..=self.chain.latest().epoch().0).rev().map(Epoch);
                let mut epochs = epochs.filter_map(|epoch| self.chain.in_epoch(epoch));
                epochs.any(|epoch| Draft::from(batch.clone()).verify_in(&epoch).is_ok())
            }
            Piece::Receipt(it) => {
                it.verify_path().is_ok() && it.certified.verify_signatures(self.chain).is_ok()
            }
        }
    }

    /// The first of the owner's ids that it uses.
    fn id_in(self, piece: &Piece) -> Option<u64> {
        let (venue, first_nonce, numbers) = match piece {
            Piece::Batch(it) => (it.terms().venue, it.terms().first_nonce, it.numbers()),
            Piece::Receipt(it) => {
                (it.result.venue, it.result.first_nonce, it.result.numbers.clone())
            }
        };
        let mut ids = [(venue, first_nonce.cycle())].into_iter().chain(numbers);
        ids.find(|&(signer, _)| signer == self.owner.venue).map(|(_, id)| id)
    }
}

/// Its batches and receipts, unless one does not decode.
fn pieces_of(event: &Event) -> Option<Vec<Piece>> {
    let batch = |bytes: &Bytes| Batch::parse(bytes.clone()).ok().map(Piece::Batch);
    let receipt = |bytes: &Bytes| Wire::decode(bytes).ok().map(Piece::Receipt);
    match event {
        Event::Signed(batches) => batches.iter().map(batch).collect(),
        Event::Answered(committed_batches) | Event::Received(committed_batches) => {
            committed_batches
                .iter()
                .flat_map(|it| it.0.iter().map(batch).chain([receipt(&it.1)]))
                .collect()
        }
        _ => Some(Vec::new()),
    }
}
