use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use tempfile::TempDir;
use tidewater_types::{BatchTerms, Domain, Timestamp, Transaction};

use super::file::HEAD_BYTES;
use super::syncs::{self, Synced};
use super::*;

const OWNER: Owner = Owner { chain: Digest([7; 32]), venue: VenueId(1) };

/// Ten transactions. The journal checks no signature.
fn batch(first_nonce: u64, valid_until: u64) -> Batch {
    let (first_nonce, valid_until) = (Nonce(first_nonce), Timestamp(valid_until));
    let Owner { chain, venue } = OWNER;
    let terms = BatchTerms { chain, venue, first_nonce, valid_until, after: None };
    Batch::parse((terms, (vec![Transaction::Noop {}; 10], [0u8; 64])).encode()).unwrap()
}

/// A journal with every kind of entry: six cycles, one renewed, and an empty one that is finished.
fn written() -> (TempDir, PathBuf) {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("journal");
    let mut journal = Journal::open(&path, OWNER).unwrap();
    for (number, id) in (0..).zip(["f", "e", "d", "c", "b", "a"]) {
        journal.begin(id.into(), &[batch(10 * number, 5)], Nonce(10 * number + 10)).unwrap();
    }
    journal.begin("empty".into(), &[], Nonce(60)).unwrap();
    journal.finish("empty".into(), &[]).unwrap();
    journal.renew("e".into(), &[batch(10, 8)]).unwrap();
    journal.renew("e".into(), &[batch(10, 9)]).unwrap();
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1, "a journal is one file");
    (folder, path)
}

fn refusal(path: &Path, owner: Owner) -> JournalError {
    Journal::open(path, owner).map(drop).unwrap_err()
}

#[test]
fn everything_survives_any_number_of_restarts() {
    let (_folder, path) = written();
    for _ in 0..2 {
        let journal = Journal::open(&path, OWNER).unwrap();
        assert_eq!(journal.next_nonce(), Nonce(60));
        assert_eq!(journal.unfinished(), ["f", "e", "d", "c", "b", "a"]);
        assert_eq!([journal.stage("empty"), journal.stage("g")], [Stage::Finished, Stage::New]);
        let renewed = Recorded {
            batches: vec![batch(10, 9)],
            replaced_until: Some(Timestamp(8)),
            ..Recorded::default()
        };
        assert_eq!(journal.cycle("e").unwrap(), Some(renewed));
    }
}

#[test]
fn a_renewal_replaces_only_the_batch_of_its_nonces() {
    let (_folder, path) = written();
    let mut journal = Journal::open(&path, OWNER).unwrap();
    journal.begin("g".into(), &[60, 70, 80].map(|nonce| batch(nonce, 5)), Nonce(90)).unwrap();
    journal.renew("g".into(), &[batch(70, 8)]).unwrap();
    drop(journal);
    let cycle = Journal::open(&path, OWNER).unwrap().cycle("g").unwrap().unwrap();
    assert_eq!(cycle.batches, [batch(60, 5), batch(70, 8), batch(80, 5)]);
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

    let (_, synced) = syncs::during(|| journal.begin("a".into(), &[batch(0, 5)], Nonce(10)));
    let whole = fs::read(&path).unwrap();
    let uncovered = [&empty, &whole[empty.len()..]].concat();
    assert_eq!(synced, [Synced::File(uncovered), Synced::File(whole)]);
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
fn damage_after_opening_is_refused_too() {
    let (_folder, path) = written();
    let journal = Journal::open(&path, OWNER).unwrap();
    let file = File::options().write(true).open(&path).unwrap();
    file.write_all_at(b"!", HEAD_BYTES as u64 + 100).unwrap();
    assert_eq!(journal.cycle("f").unwrap_err().code(), "damaged_journal");
}

/// A crash before the head is rewritten leaves any part of the new entry, or rubbish.
#[test]
fn a_cycle_that_the_head_does_not_cover_was_never_begun() {
    let (_folder, path) = written();
    let before = fs::read(&path).unwrap();
    let begin = || Journal::open(&path, OWNER)?.begin("g".into(), &[batch(60, 5)], Nonce(70));
    begin().unwrap();
    let entry = fs::read(&path).unwrap().split_off(before.len());
    let torn = (0..=entry.len()).map(|length| &entry[..length]);
    for tail in torn.chain([&[0; 999][..], &[0xff; 999]]) {
        fs::write(&path, [&before, tail].concat()).unwrap();
        assert_eq!(Journal::open(&path, OWNER).unwrap().next_nonce(), Nonce(60));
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
    File::options().write(true).open(&path).unwrap().write_all_at(&[1], 18).unwrap();
    let message = refusal(&path, OWNER).to_string();
    assert_eq!(message, "its format is version 1, and this program reads version 4");
}

/// Adds the entries of a note and of a recovery, which leaves "g" with its second half missing.
fn note_and_recover(journal: &mut Journal) {
    journal.begin_note("a".into()).unwrap();
    journal.finish_note("a".into()).unwrap();
    let outline = Outline::of(&[batch(70, 5), batch(80, 5)]);
    let (batches, receipts) = (vec![batch(70, 5)], vec![]);
    let half = Rebuilt { outline, noted_until: None, finished: false, batches, receipts };
    let used = vec![(Nonce(60), Nonce(60)), (Nonce(70), Nonce(79))].try_into().unwrap();
    journal
        .recover(vec![("b".into(), None), ("g".into(), Some(half))], Nonce(90), used, Generation(1))
        .unwrap();
}

#[test]
fn a_recovery_is_written_whole_or_not_at_all_and_its_holes_can_be_filled() {
    let (_folder, path) = written();
    let mut journal = Journal::open(&path, OWNER).unwrap();
    let (_, synced) = syncs::during(|| note_and_recover(&mut journal));
    assert!(journal.cycle("g").unwrap().unwrap().incomplete().is_some());
    journal.renew("g".into(), &[batch(80, 6)]).unwrap();
    assert_eq!(journal.cycle("g").unwrap().unwrap().batches, [batch(70, 5), batch(80, 6)]);
    drop(journal);

    let state = |synced: &Synced| {
        let Synced::File(bytes) = synced else { panic!("only the file is synced") };
        fs::write(&path, bytes).unwrap();
        let journal = Journal::open(&path, OWNER).unwrap();
        (journal.unfinished().concat(), journal.next_nonce().0)
    };
    let states = Vec::from_iter(synced[4..].iter().map(state));
    let [before, after] = [("fedcba".to_owned(), 61), ("fedcag".to_owned(), 90)];
    assert_eq!(states, [before, after]);
}

/// If this fails, the format has changed: give it a new version, here and in the Python package.
#[test]
fn the_bytes_are_those_of_version_4() {
    let (_folder, path) = written();
    note_and_recover(&mut Journal::open(&path, OWNER).unwrap());
    let digest = Domain::new("tidewater/journal").hash(&fs::read(path).unwrap());
    assert_eq!(&digest.to_string()[..16], "d73d074ccf83fdeb");
}

#[test]
fn a_used_nonce_is_explained_only_by_an_answer_or_a_recovery() {
    let (_folder, path) = written();
    let mut journal = Journal::open(&path, OWNER).unwrap();
    let used = |runs: &[(u64, u64)]| {
        let mut used = UsedNonces::default();
        runs.iter().for_each(|&(first, last)| used.insert(Nonce(first)..=Nonce(last)).unwrap());
        used
    };
    journal.finish("e".into(), &[]).unwrap();
    journal.begin_note("a".into()).unwrap();
    journal.finish_note("a".into()).unwrap();
    journal.recover(vec![("d".into(), None)], Nonce(90), used(&[(80, 89)]), Generation(2)).unwrap();
    drop(journal);

    let journal = Journal::open(&path, OWNER).unwrap();
    let unexplained = journal.unexplained(&used(&[(5, 24), (60, 60), (70, 89)]));
    assert_eq!(unexplained, [(5, 9), (20, 24), (70, 79)].map(|(a, b)| Nonce(a)..=Nonce(b)));
    let holders = [5, 20, 70].map(|nonce| journal.holder(Nonce(nonce)));
    assert_eq!(holders, [Some("f".into()), None, None]);
}

/// The Python package's tests expect the same bytes.
#[test]
fn nonces_that_were_explained_stay_explained_and_their_cycle_stays_unfinished() {
    let (_folder, path) = written();
    Journal::open(&path, OWNER).unwrap().explain(vec![Nonce(0)..=Nonce(9)]).unwrap();
    assert!(fs::read(&path).unwrap().ends_with(&[0, 8, 1, 0, 9]));

    let journal = Journal::open(&path, OWNER).unwrap();
    let used = vec![(Nonce(0), Nonce(19))].try_into().unwrap();
    assert_eq!(journal.unexplained(&used), [Nonce(10)..=Nonce(19)]);
    assert_eq!(journal.stage("f"), Stage::Unfinished);
}
