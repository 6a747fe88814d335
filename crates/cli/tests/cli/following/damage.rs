//! A damaged journal's copy has all that the damage did not itself destroy.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use tidewater_client::{Client, Cycle, Error, JournalError, Settled, Stage as Progress, Venue};
use tidewater_node::wall_clock;
use tidewater_types::{Receipt, SecretKey, Timestamp, VenueId, Wire};

use super::stage::{Stage, payment, venue_key};
use super::{in_time, settle_or_repeat};

const HEAD_BYTES: usize = 66;

fn payments(count: usize) -> Cycle {
    Cycle::new(vec![payment(); count])
}

fn receipts(settled: &[Settled]) -> Vec<Receipt> {
    settled.iter().map(|one| one.receipt().unwrap().clone()).collect()
}

fn open(client: &Client, path: &Path) -> Result<Venue, Error> {
    Venue::open(client.clone(), VenueId(0), venue_key(), path)
}

/// The copy that is made of a journal with these bytes.
fn copy_of(stage: &Stage, client: &Client, bytes: &[u8]) -> PathBuf {
    fs::write(stage.path("damaged"), bytes).unwrap();
    match open(client, &stage.path("damaged")).map(drop) {
        Err(Error::Journal { source: JournalError::Salvaged { copy, flaw, .. }, .. }) => {
            assert_eq!(flaw.code(), "damaged_journal");
            copy
        }
        other => panic!("no copy: {other:?}"),
    }
}

fn spoilt(bytes: &[u8], range: Range<usize>) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[range].iter_mut().for_each(|byte| *byte ^= 0x5a);
    bytes
}

/// Where each entry is, with its length and its checksum.
fn entries(bytes: &[u8]) -> Vec<Range<usize>> {
    let entry_at = |start: usize| {
        Some(start..start + 8 + u32::from_le_bytes(*bytes[start..].first_chunk()?) as usize)
    };
    std::iter::successors(entry_at(HEAD_BYTES), |last| entry_at(last.end)).collect()
}

/// Signs a cycle on a chain that is stalled.
pub async fn begin(venue: &Venue, id: u64, cycle: Cycle) {
    let is_signed = async {
        while venue.stage(id).await == Progress::New {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        _ = venue.settle(id, cycle) => panic!("nothing commits"),
        () = is_signed => {}
    }
}

fn by(cut_off: Timestamp) -> Cycle {
    Cycle { not_after: Some(cut_off), ..payments(1) }
}

#[tokio::test]
async fn one_changed_byte_costs_nothing_wherever_it_is() {
    let (stage, old) = Stage::start().await;
    let branch = old.hand_over_at(2, false).idle(1);
    stage.serve(&branch);
    let venue = stage.venue().await;
    in_time(venue.settle(1, payments(1))).await.unwrap();
    in_time(venue.close(5..=9)).await.unwrap();
    branch.stall_at(0);
    begin(&venue, 2, by(wall_clock() + 3_600_000)).await;
    let whole = fs::read(stage.path("journal")).unwrap();
    for at in 0..whole.len() {
        let mut bytes = whole.clone();
        bytes[at] ^= (at % 255 + 1) as u8;
        let copy = copy_of(&stage, venue.client(), &bytes);
        assert!(fs::read(&copy).unwrap() == whole, "byte {at}");
    }
}

#[tokio::test]
async fn a_whole_receipt_is_saved_though_its_batch_is_damaged() {
    let (stage, branch) = Stage::start().await;
    let paid = in_time(stage.venue().await.settle(1, payments(2049))).await.unwrap();
    branch.prune_below(branch.idle(1).height());
    let (whole, client) = (fs::read(stage.path("journal")).unwrap(), stage.client().await);
    // The head, and the start and the first batch of both the signing and the answer.
    let starts = entries(&whole).into_iter().flat_map(|it| [it.start - 4, it.start + 50]);
    let flaws = starts.map(|at| at + 4..at + 12).chain([0..HEAD_BYTES, 0..512]);
    for flaw in flaws {
        let venue = open(&client, &copy_of(&stage, &client, &spoilt(&whole, flaw))).unwrap();
        assert!(venue.unfinished().await.is_empty());
        let repeated = in_time(venue.settle(1, payments(2049))).await.unwrap();
        assert_eq!(receipts(&repeated), receipts(&paid));
    }
}

#[tokio::test]
async fn a_spoilt_receipt_takes_no_other_of_its_cycle_with_it() {
    let (stage, branch) = Stage::start().await;
    let paid = in_time(stage.venue().await.settle(1, payments(2049))).await.unwrap();
    branch.prune_below(branch.height());
    let (whole, client) = (fs::read(stage.path("journal")).unwrap(), stage.client().await);
    let end = whole.len();
    for bytes in [spoilt(&whole, end - 60..end - 40), whole[..end - 40].to_vec()] {
        let copy = copy_of(&stage, &client, &bytes);
        let repeated = in_time(open(&client, &copy).unwrap().settle(1, payments(2049))).await;
        assert_eq!(receipts(&repeated.unwrap()), receipts(&paid));
        fs::remove_file(copy).unwrap();
    }
}

#[tokio::test]
async fn unfinished_ids_beyond_a_flaw_are_listed_and_never_resumed_without_their_cut_offs() {
    let ((stage, branch), cut_off) = (Stage::start().await, wall_clock() + 3_600_000);
    let (venue, live) = (stage.venue().await, branch.fork_at(2));
    branch.stall_at(0);
    for (id, cycle) in [(1, by(cut_off)), (2, by(cut_off)), (3, payments(1025)), (4, payments(1))] {
        begin(&venue, id, cycle).await;
    }
    let whole = fs::read(stage.path("journal")).unwrap();
    drop(venue);
    // The first id loses its cut-off, and the third its first batch.
    let (entries, client) = (entries(&whole), stage.client().await);
    let bytes = spoilt(&whole, entries[0].clone());
    let bytes = spoilt(&bytes, entries[4].start..entries[4].start + 512);
    let venue = open(&client, &copy_of(&stage, &client, &bytes)).unwrap();
    assert_eq!(venue.unfinished().await, [1, 2, 3, 4]);
    assert_eq!(in_time(venue.resume(1)).await.unwrap_err().code(), "damaged_journal");
    assert_eq!(in_time(venue.settle(1, payments(1))).await.unwrap_err().code(), "damaged_journal");
    assert!(matches!(in_time(venue.resume(3)).await, Err(Error::UnknownId(3))));

    stage.serve(&live);
    let deadline = |paid: Vec<Settled>| paid[0].batch.terms().deadline.map(|it| it.ms);
    assert_eq!(deadline(in_time(venue.settle(1, by(cut_off))).await.unwrap()), Some(cut_off));
    assert_eq!(deadline(in_time(venue.resume(2)).await.unwrap()), Some(cut_off));
    in_time(venue.settle(3, payments(1025))).await.unwrap();
    in_time(venue.resume(4)).await.unwrap();
    assert!(venue.unfinished().await.is_empty());
}

#[tokio::test]
async fn another_venues_or_chains_journal_does_not_become_ours_by_losing_its_head() {
    let ((stage, _), (elsewhere, _)) = (Stage::start().await, Stage::named("elsewhere").await);
    let venue = stage.venue().await;
    in_time(venue.settle(1, payments(1))).await.unwrap();
    in_time(venue.close(5..=9)).await.unwrap();
    let whole = fs::read(stage.path("journal")).unwrap();
    let wiped = [&[0; HEAD_BYTES], &whole[HEAD_BYTES..]].concat();
    for bytes in [wiped, spoilt(&whole, 60..61), spoilt(&whole, 56..64)] {
        copy_of(&stage, venue.client(), &bytes);
        for (stage_of_other, id) in [(&stage, 1), (&elsewhere, 0)] {
            let (client, key) =
                (stage_of_other.client().await, SecretKey::from_seed([100 + id; 32]));
            let opened = Venue::open(client, VenueId(id.into()), key, &stage.path("damaged"));
            let Err(Error::Journal { source, .. }) = opened else { panic!("it was opened") };
            assert!(!matches!(source, JournalError::Salvaged { .. }), "{source}");
        }
    }
}

/// The first release stored each batch only once.
#[tokio::test]
async fn a_receipt_whose_only_batch_is_destroyed_is_saved_in_a_file_that_verifies() {
    let (stage, _) = Stage::start().await;
    let paid = receipts(&in_time(stage.venue().await.settle(1, payments(1))).await.unwrap());
    let mut bytes = fs::read(stage.path("journal")).unwrap();
    let signing = entries(&bytes).swap_remove(0);
    let answer = (1u64, (1u8, vec![(None::<u8>, paid[0].encode())])).encode();
    bytes.truncate(signing.end);
    bytes.extend([answer.len() as u32, crc32fast::hash(&answer)].map(u32::to_le_bytes).concat());
    bytes.extend_from_slice(&answer);
    let copy = copy_of(&stage, &stage.client().await, &spoilt(&bytes, signing));
    let verify = format!("verify {}.{}.receipt", copy.display(), paid[0].result.batch);
    assert_eq!(stage.succeeds(&verify).await["height"], 3);
}

#[tokio::test]
async fn a_paid_cycle_that_has_lost_its_cut_off_is_not_sent_again_after_a_give_up() {
    let (stage, old) = Stage::start().await;
    in_time(stage.venue().await.settle(1, by(wall_clock() + 3_600_000))).await.unwrap();
    let (whole, client) = (fs::read(stage.path("journal")).unwrap(), stage.client().await);
    let bytes = spoilt(&whole, entries(&whole).swap_remove(0));
    let venue = open(&client, &copy_of(&stage, &client, &bytes)).unwrap();
    in_time(venue.settle(1, payments(1))).await.unwrap();
    stage.serve(&old.hand_over_at(2, true).reopen());
    client.ask_for_hand_overs().await.unwrap();
    assert_eq!(
        settle_or_repeat(&venue, 1, payments(1)).await.unwrap_err().code(),
        "damaged_journal"
    );
}
