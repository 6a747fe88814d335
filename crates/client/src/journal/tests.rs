use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use tempfile::TempDir;
use tidewater_types::{
    Chain, Domain, Genesis, Nonce, SecretKey, Timestamp, Transaction, ValidatorEntry,
};

use super::file::HEAD_BYTES;
use super::syncs::{self, Synced};
use super::*;

const OWNER: Owner = Owner { chain: Digest([7; 32]), venue: VenueId(1) };

/// Ten transactions. The journal checks no signature.
/// A batch of protocol 9.
fn batch(first_nonce: u64, valid_until: u64) -> Batch {
    let (first_nonce, valid_until) = (Nonce(first_nonce), Timestamp(valid_until));
    let Owner { chain, venue } = OWNER;
    let terms = ((chain, venue), (first_nonce, (valid_until, None::<Nonce>)));
    Batch::parse((terms, (vec![Transaction::Noop {}; 10], [0u8; 64])).encode()).unwrap()
}

/// Six unfinished ids, one of them signed twice, and one that is forgotten.
fn written() -> (TempDir, PathBuf) {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("journal");
    let mut journal = Journal::open(&path, OWNER).unwrap();
    for id in (1..=7).rev() {
        journal.sign(id, &[batch(id << 20, 5)]).unwrap();
    }
    journal.forget(7).unwrap();
    journal.sign(5, &[batch(5 << 20, 9)]).unwrap();
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1, "a journal is one file");
    (folder, path)
}

const UNFINISHED: [u64; 6] = [6, 4, 3, 2, 1, 5];

fn refusal(path: &Path, owner: Owner) -> JournalError {
    Journal::open(path, owner).map(drop).unwrap_err()
}

fn chain() -> Chain {
    let key = |seed| SecretKey::from_seed([seed; 32]).public();
    let (address, api) = ("127.0.0.1:1".into(), "http://127.0.0.1:2".into());
    let genesis = Genesis {
        name: "journal".into(),
        test: true,
        assets: vec!["USD".into()],
        venues: vec![key(0)],
        validators: vec![ValidatorEntry { key: key(1), address, api }],
        ..Genesis::default()
    };
    Chain::new(genesis).unwrap()
}

fn copy_of(path: &Path) -> PathBuf {
    match salvage(path, OWNER, &chain(), refusal(path, OWNER)) {
        JournalError::Salvaged { copy, .. } => copy,
        flaw => panic!("no copy: {flaw}"),
    }
}

#[test]
fn everything_survives_any_number_of_restarts() {
    let (_folder, path) = written();
    for _ in 0..2 {
        let mut journal = Journal::open(&path, OWNER).unwrap();
        assert_eq!(journal.unfinished(), UNFINISHED);
        assert_eq!(
            [6, 7, 8].map(|id| journal.stage(id)),
            [Stage::Unfinished, Stage::New, Stage::New]
        );
        let renewed = Recorded { signed: vec![batch(5 << 20, 9)], ..Recorded::default() };
        assert_eq!(journal.read(5).unwrap(), renewed);
    }
}

/// What each sync found is all that a loss of power is sure to leave.
#[test]
fn the_name_each_entry_and_then_its_head_are_synced() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("journal");
    let (mut journal, synced) = syncs::during(|| Journal::open(&path, OWNER).unwrap());
    let empty = fs::read(&path).unwrap();
    let opening = [Synced::File(empty.clone()), Synced::Folder(vec!["journal".into()])];
    assert_eq!(synced[0], opening[0], "the draft");
    assert_eq!(synced[1..], opening);

    let (_, synced) = syncs::during(|| journal.sign(0, &[batch(0, 5)]));
    let whole = fs::read(&path).unwrap();
    let uncovered = [&empty, &whole[empty.len()..]].concat();
    assert_eq!(synced, [Synced::File(uncovered), Synced::File(whole)]);
}

#[test]
fn an_entry_whose_sync_failed_was_never_begun_and_does_not_stop_the_next() {
    let (_folder, path) = written();
    let mut journal = Journal::open(&path, OWNER).unwrap();
    let failed = syncs::failing_after(0, || journal.sign(8, &[batch(8 << 20, 5)]));
    assert_eq!(failed.unwrap_err().code(), "bad_journal");
    assert_eq!(journal.read(8).unwrap(), Recorded::default());

    journal.sign(9, &[batch(9 << 20, 5)]).unwrap();
    let unfinished = [&UNFINISHED[..], &[9]].concat();
    assert_eq!(journal.unfinished(), unfinished);
    drop(journal);
    assert_eq!(Journal::open(&path, OWNER).unwrap().unfinished(), unfinished);
}

/// The head then covers the entry only in memory. A batch that was read and sent could be lost.
#[test]
fn an_entry_whose_head_failed_to_sync_is_not_read_until_a_sync_succeeds() {
    let (_folder, path) = written();
    let (mut journal, signed) = (Journal::open(&path, OWNER).unwrap(), [batch(8 << 20, 5)]);
    syncs::failing_after(1, || {
        assert_eq!(journal.sign(8, &signed).unwrap_err().code(), "bad_journal");
        assert_eq!(journal.read(8).unwrap_err().code(), "bad_journal");
    });
    let (recorded, synced) = syncs::during(|| journal.read(8).unwrap());
    assert_eq!(recorded.signed, signed);
    assert!(synced.contains(&Synced::File(fs::read(&path).unwrap())));
    assert_eq!(refusal(&path, OWNER).code(), "journal_busy");
}

#[test]
fn every_flipped_bit_and_every_truncation_is_refused() {
    let (_folder, path) = written();
    let (whole, file) =
        (fs::read(&path).unwrap(), File::options().write(true).open(&path).unwrap());
    for (offset, &byte) in (0..).zip(&whole) {
        for bit in 0..8 {
            file.write_all_at(&[byte ^ 1 << bit], offset).unwrap();
            let code = refusal(&path, OWNER).code();
            assert!(["damaged_journal", "journal_version"].contains(&code), "{offset}: {code}");
        }
        file.write_all_at(&[byte], offset).unwrap();
    }
    Journal::open(&path, OWNER).unwrap();
    for length in (0..whole.len() as u64).rev() {
        file.set_len(length).unwrap();
        assert_eq!(refusal(&path, OWNER).code(), "damaged_journal", "{length}");
    }
}

#[test]
fn the_entries_before_a_flaw_are_saved_as_an_older_journal() {
    let (_folder, path) = written();
    let size = fs::metadata(&path).unwrap().len();
    Journal::open(&path, OWNER).unwrap().sign(8, &[batch(8 << 20, 5)]).unwrap();
    File::options().write(true).open(&path).unwrap().set_len(size).unwrap();
    let copy = copy_of(&path);
    assert_eq!(Journal::open(&copy, OWNER).unwrap().unfinished(), UNFINISHED);
}

#[test]
fn damage_after_opening_is_refused_too() {
    let (_folder, path) = written();
    let mut journal = Journal::open(&path, OWNER).unwrap();
    let file = File::options().write(true).open(&path).unwrap();
    file.write_all_at(b"!", HEAD_BYTES as u64 + 200).unwrap();
    assert_eq!(journal.read(6).unwrap_err().code(), "damaged_journal");
}

/// A crash before the head is rewritten leaves any part of the new entry, or rubbish.
#[test]
fn a_cycle_that_the_head_does_not_cover_was_never_begun() {
    let (_folder, path) = written();
    let before = fs::read(&path).unwrap();
    let begin = || Journal::open(&path, OWNER)?.sign(8, &[batch(8 << 20, 5)]);
    begin().unwrap();
    let entry = fs::read(&path).unwrap().split_off(before.len());
    let torn = (0..=entry.len()).map(|length| &entry[..length]);
    for tail in torn.chain([&[0; 999][..], &[0xff; 999]]) {
        fs::write(&path, [&before, tail].concat()).unwrap();
        assert_eq!(Journal::open(&path, OWNER).unwrap().unfinished(), UNFINISHED);
        begin().unwrap();
        assert_eq!(Journal::open(&path, OWNER).unwrap().unfinished().len(), 7);
    }
}

#[test]
fn a_journal_that_is_open_foreign_or_of_another_version_is_refused() {
    let (_folder, path) = written();
    let journal = Journal::open(&path, OWNER).unwrap();
    assert_eq!(refusal(&path, OWNER).code(), "journal_busy");
    drop(journal);
    for other in [Owner { venue: VenueId(2), ..OWNER }, Owner { chain: Digest([8; 32]), ..OWNER }] {
        assert_eq!(refusal(&path, other).code(), "foreign_journal");
    }
    File::options().write(true).open(&path).unwrap().write_all_at(&[2], 18).unwrap();
    let message = refusal(&path, OWNER).to_string();
    assert_eq!(message, "its format is version 2, and this program reads versions 3 to 5");
}

#[test]
fn a_journal_that_is_put_in_place_late_is_taken_up_and_loses_nothing() {
    for is_moved in [true, false] {
        let (folder, real) = written();
        let path = folder.path().join("late");
        let mut journal = Journal::open(&path, OWNER).unwrap();
        if is_moved { fs::rename(&real, &path) } else { fs::copy(&real, &path).map(drop) }.unwrap();
        journal.sign(8, &[batch(8 << 20, 5)]).unwrap();
        assert_eq!(refusal(&path, OWNER).code(), "journal_busy");
        drop(journal);
        let unfinished = Journal::open(&path, OWNER).unwrap().unfinished();
        assert_eq!(unfinished, [&UNFINISHED[..], &[8]].concat());
    }
}

#[test]
fn a_journal_that_is_closed_is_free_though_a_child_still_has_its_descriptor() {
    let (_folder, path) = written();
    let journal = Journal::open(&path, OWNER).unwrap();
    let _inherited = journal.file.descriptor();
    drop(journal);
    Journal::open(&path, OWNER).unwrap();
}

/// If this fails, the format has changed: give it a new version.
#[test]
fn the_bytes_are_those_of_version_3() {
    let (_folder, path) = written();
    let digest = Domain::new("tidewater/journal").hash(&fs::read(path).unwrap());
    assert_eq!(&digest.to_string()[..16], "e87c3dc899f4c293");
}

#[test]
fn an_answer_has_each_receipt_and_each_batch_that_was_not_signed_here() {
    let committed_batches = vec![(None, "c".into()), (Some("d".into()), "e".into())];
    assert_eq!(
        (300u64, Event::Answered(committed_batches)).encode(),
        b"\xac\x02\x01\x02\0\x01c\x01\x01d\x01e"[..]
    );
}

#[test]
fn a_copy_keeps_the_ids_that_had_ended_beyond_a_spoilt_length() {
    let (_folder, path) = written();
    Journal::open(&path, OWNER).unwrap().close(10..=19).unwrap();
    File::options().write(true).open(&path).unwrap().write_all_at(&[9], HEAD_BYTES as u64).unwrap();
    let copy = copy_of(&path);
    let copy = Journal::open(&copy, OWNER).unwrap();
    assert!(copy.is_closed(12) && copy.unfinished() == UNFINISHED);
    assert_eq!(copy.stage(7), Stage::New, "it stays forgotten");
}

#[test]
fn a_refused_head_leaves_no_lock_with_a_child_that_is_starting() {
    let (_folder, path) = written();
    let stranger = Owner { venue: VenueId(2), ..OWNER };
    let start_child = |_| assert!(std::process::Command::new("true").status().unwrap().success());
    std::thread::scope(|scope| {
        let children = scope.spawn(|| (0..200).for_each(start_child));
        while !children.is_finished() {
            let refused = file::JournalFile::open(&path, stranger, |_, _| Ok(())).map(drop);
            assert!(!matches!(refused.unwrap_err(), JournalError::Busy));
        }
    });
}

#[test]
fn an_earlier_releases_cut_off_stays_with_a_cycle_that_was_forgotten() {
    let (_folder, path) = written();
    let mut journal = Journal::open(&path, OWNER).unwrap();
    let (wrong, right) = (Digest([1; 32]), Digest([2; 32]));
    let part = tidewater_types::Part { cycle: wrong, spare: 0, numbers: Vec::new() };
    let (terms, key) = (*batch(9 << 20, 5).terms(), SecretKey::from_seed([0; 32]));
    let signed =
        Batch::of_cycle(&chain(), &key, terms, Some(part), &[], &[Transaction::Noop {}]).unwrap();
    journal.append(9, Event::CutOff(Timestamp(5))).unwrap();
    journal.sign(9, &[signed]).unwrap();
    journal.forget(9).unwrap();
    let found = [wrong, right].map(|cycle| journal.cut_off_of(9, |it| it == cycle).unwrap());
    assert_eq!(found, [Some(Timestamp(5)), None]);
}
