//! Choosing a checkpoint and keeping to it. Of the six peers, any three include an honest one.

use tidewater_types::Position;

use super::*;
use crate::fixture::certify;

impl Absentee {
    /// Far behind, with peer `n + 1` offering `newest[n]`. It has been told nothing else.
    fn offered(newest: [u64; 6]) -> Self {
        let mut absentee = Self::among(7, 9000);
        let asked = absentee.after_ms(0);
        // Nobody claims a height from now on, so that no request for heights keeps a peer busy.
        for one in asked.iter().filter(|(_, request)| request.query != Query::Newest) {
            absentee.answer(*one, Bytes::new());
        }
        absentee.catch_up.pruned.peers = absentee.peers.connected();
        (1..7).for_each(|id| absentee.peers.get_mut(ValidatorId(id)).height = Height(0));
        absentee.offer(newest);
        absentee
    }

    fn offer(&mut self, newest: [u64; 6]) {
        let survey = Request { id: 0, query: Query::Newest, offset: 0 };
        (1..).zip(newest).for_each(|(peer, at)| self.answer((peer, survey), Height(at).encode()));
    }

    /// Like [`Absentee::after_ms`], without the surveys.
    fn fetches_after_ms(&mut self, ms: u64) -> Vec<Asked> {
        let mut asked = self.after_ms(ms);
        asked.retain(|(_, request)| request.query != Query::Newest);
        asked
    }

    fn send_manifest(&mut self, asked: Asked, height: u64) {
        let record = record(&self.chain, height, &self.resume, &[]);
        self.answer(asked, self.checkpoint(record, Bytes::from("manifest")));
    }

    /// Has it take a true manifest of height 1000, and returns its requests for the pieces.
    fn begin_pieces(&mut self, pieces: u32) -> Vec<Asked> {
        let asked = self.fetches_after_ms(10)[0];
        self.send_manifest(asked, 1000);
        assert_eq!(self.fetches_after_ms(10), []);
        self.catch_up.manifest_checked(Height(1000), Some(pieces), self.now);
        self.fetches_after_ms(100)
    }

    fn send_piece(&mut self, asked: Asked, good: bool) {
        let Query::Piece { height, index } = asked.1.query else { panic!("{asked:?}") };
        self.answer(asked, "piece");
        self.catch_up.piece_checked(height, index, good, self.now);
    }

    fn is_downloading(&mut self, height: u64) -> bool {
        self.catch_up.checkpoints.download_of(Height(height)).is_some()
    }
}

#[test]
fn checkpoints_are_asked_about_from_256_heights_behind_and_once_a_second() {
    let surveys = |absentee: &mut Absentee, ms| {
        absentee.after_ms(ms).iter().filter(|(_, request)| request.query == Query::Newest).count()
    };
    assert_eq!(surveys(&mut Absentee::among(7, 257), 0), 0);
    let mut absentee = Absentee::among(7, 258);
    assert_eq!([0, 999, 1].map(|ms| surveys(&mut absentee, ms)), [6, 0, 6]);
}

#[test]
fn a_height_is_taken_for_pruned_when_three_lack_it_or_one_has_for_ten_seconds() {
    for (lacking, surveyed_after_ms) in [(3, 0), (2, 10_000), (1, 10_000)] {
        let mut absentee = Absentee::among(7, 100);
        let (began, query) = (absentee.now, Query::Heights { from: Height(1), count: 1 });
        (1..=lacking).for_each(|id| {
            absentee.catch_up.note_lacking(ValidatorId(id), query, absentee.at, began);
        });
        let mut asked = absentee.after_ms(0);
        while !asked.iter().any(|(_, request)| request.query == Query::Newest) {
            assert!(absentee.now < began + Duration::from_secs(11));
            asked = absentee.after_ms(500);
        }
        assert_eq!((absentee.now - began).as_millis(), surveyed_after_ms);
    }
}

#[test]
fn an_offer_that_only_liars_may_hold_is_tried_once_all_have_had_a_second_to_agree() {
    let mut absentee = Absentee::offered([0, 0, 0, 0, 2000, 2000]);
    assert_eq!(absentee.fetches_after_ms(999), []);
    let asked = absentee.fetches_after_ms(1);
    assert!(matches!(asked[..], [(5 | 6, Request { query: Query::Checkpoint(Height(2000)), .. })]));
}

#[test]
fn no_offer_takes_a_validator_from_a_checkpoint_that_an_honest_peer_holds() {
    let mut absentee = Absentee::offered([1000, 1000, 1000, 0, 0, 0]);
    absentee.after_ms(10);
    absentee.offer([1000, 1000, 1000, 2000, 2000, 2000]);
    absentee.after_ms(10);
    assert!(absentee.is_downloading(1000));
}

#[test]
fn one_that_only_liars_may_hold_gives_way_to_any_that_is_vouched_for() {
    for vouched in [1000, 3000] {
        let mut absentee = Absentee::offered([0, 0, 0, 0, 2000, 2000]);
        absentee.after_ms(1000);
        assert!(absentee.is_downloading(2000));
        absentee.offer([vouched, vouched, 0, 0, vouched, 2000]);
        absentee.after_ms(10);
        assert!(absentee.is_downloading(vouched));
    }
}

/// Otherwise they could vouch for two checkpoints in turn, each with one honest holder, for ever.
#[test]
fn sponsors_that_disown_a_checkpoint_are_followed_only_to_a_later_one() {
    for (other, is_followed) in [(500, false), (2000, true)] {
        let mut absentee = Absentee::offered([1000, 1000, 1000, 0, 0, 0]);
        let asked = absentee.fetches_after_ms(10)[0];
        absentee.answer(asked, Bytes::new());
        absentee.offer([other, other, 1000, other, 0, 0]);
        absentee.after_ms(10);
        assert!(absentee.is_downloading(if is_followed { other } else { 1000 }));
    }
}

#[test]
fn a_later_manifest_is_taken_only_when_more_sponsors_than_could_lie_have_moved_on() {
    let mut absentee = Absentee::offered([1000; 6]);
    for moved_on in 1..=3 {
        let asked = absentee.fetches_after_ms(10)[0];
        absentee.send_manifest(asked, 2000);
        assert_eq!(absentee.is_downloading(2000), moved_on == 3);
    }
}

/// One of the two sponsors lies, and so does peer 5.
#[test]
fn a_liars_false_height_does_not_count_as_a_sponsor_that_has_moved_on() {
    let mut absentee = Absentee::offered([1000, 1000, 0, 0, 0, 0]);
    absentee.catch_up.pruned.peers.remove(ValidatorId(5));
    absentee.peers.get_mut(ValidatorId(5)).height = Height(9000);
    absentee.at.stalled = true;
    let [manifest, heights @ (5, _)] = absentee.fetches_after_ms(1000)[..] else { panic!() };
    absentee.answer(heights, "false");
    absentee.send_manifest(manifest, 2000);
    assert!(absentee.is_downloading(1000));
}

#[test]
fn a_checkpoint_is_restored_only_if_that_is_quicker_than_replaying() {
    // A height costs a thousand transactions, and a checkpoint of no accounts 256 heights.
    for (height, position, is_quicker) in
        [(256, 0, false), (257, 0, true), (200, 56_000, false), (200, 56_001, true)]
    {
        let mut absentee = Absentee::offered([height; 6]);
        let asked = absentee.fetches_after_ms(10)[0];
        absentee.catch_up.pruned = Pruned::default();
        let mut record = record(&absentee.chain, height, &absentee.resume, &[]);
        let header = Header { first_position: Position(position), ..*record.header() };
        record.certified = certify(&absentee.chain, header);
        absentee.answer(asked, absentee.checkpoint(record, Bytes::new()));
        assert_eq!(absentee.is_downloading(height), is_quicker);
    }
}

#[test]
fn of_a_checkpoint_that_is_already_ordered_only_the_certificate_is_taken() {
    let mut absentee = Absentee::offered([30; 6]);
    absentee.at.ordered = Height(30);
    let asked = absentee.fetches_after_ms(10)[0];
    absentee.send_manifest(asked, 30);
    assert_eq!(absentee.catch_up.take_certificate().unwrap().header.height, Height(30));
    assert_eq!(absentee.fetches_after_ms(999), []);
    assert_eq!(absentee.fetches_after_ms(1).len(), 1);
}

#[test]
fn whoever_sends_a_false_manifest_is_not_asked_for_the_next_try() {
    let mut absentee = Absentee::offered([1000, 0, 0, 0, 0, 0]);
    let asked = absentee.fetches_after_ms(1000)[0];
    absentee.send_manifest(asked, 1000);
    absentee.catch_up.manifest_checked(Height(1000), None, absentee.now);
    assert_eq!(absentee.fetches_after_ms(9999), []);
    assert!(matches!(absentee.tasks[..], [Task::Restore { .. }, Task::Abandon]));
}

#[test]
fn a_checkpoints_record_may_be_as_long_as_its_height_allows_and_the_manifest_too() {
    for (total, goes_on) in [((5 << 20) + 4096, true), (1 << 30, false)] {
        let mut absentee = Absentee::offered([1000; 6]);
        absentee.resume = resume(&absentee.chain, Load { of_last_height: 1 << 20, total: 1 << 20 });
        let (asked, mut slice) =
            (absentee.fetches_after_ms(10)[0], absentee.heights(1000..=1000, 0));
        slice.resize(SLICE_BYTES, 0);
        absentee.send_slice(asked, total, slice.into());
        assert_eq!(absentee.fetches_after_ms(100)[0].1.offset > 0, goes_on);
    }
}

#[test]
fn heights_are_still_asked_for_while_a_manifest_is_awaited() {
    let mut absentee = Absentee::offered([1000; 6]);
    absentee.after_ms(10);
    (1..7).for_each(|id| absentee.peers.get_mut(ValidatorId(id)).height = Height(9000));
    let asked = absentee.fetches_after_ms(500);
    assert!(matches!(asked[..], [(_, Request { query: Query::Heights { .. }, .. })]));
}

#[test]
fn heights_do_not_wait_for_a_checkpoint_while_the_chain_is_stalled() {
    for is_chain_stalled in [false, true] {
        let mut absentee = Absentee::offered([1000, 1000, 1000, 0, 0, 0]);
        // The one peer that has the next height is also busy with a piece, and more pieces are wanted.
        let piece = absentee.begin_pieces(20)[0];
        absentee.peers.get_mut(ValidatorId(piece.0)).height = Height(1000);
        (absentee.at.stalled, absentee.at.is_chain_stalled) = (true, is_chain_stalled);
        absentee.send_piece(piece, true);
        let asked = absentee.fetches_after_ms(1000);
        let is_for_heights = |(_, request): &Asked| matches!(request.query, Query::Heights { .. });
        assert_eq!(asked.iter().any(is_for_heights), is_chain_stalled);
    }
}

#[test]
fn pieces_come_from_every_peer_and_a_false_one_is_fetched_from_another() {
    let mut absentee = Absentee::offered([1000, 1000, 1000, 0, 0, 0]);
    let asked = absentee.begin_pieces(6);
    assert_eq!(peers_of(&asked), [1, 2, 3, 4, 5, 6]);
    asked.iter().rev().for_each(|one| absentee.send_piece(*one, one.0 != 2));
    assert!(absentee.catch_up.take_checkpoint(Height(0)).is_none());

    let [again] = absentee.fetches_after_ms(100)[..] else { panic!("one piece is missing") };
    assert!(again.0 != 2 && again.1.query == asked[1].1.query);
    absentee.send_piece(again, true);
    assert!(absentee.catch_up.take_checkpoint(Height(1000)).is_none());
    assert!(absentee.catch_up.take_checkpoint(Height(999)).is_some());
}

#[test]
fn no_more_than_32_pieces_wait_to_be_checked_and_nothing_else_is_asked_for_meanwhile() {
    let mut absentee = Absentee::offered([1000; 6]);
    let mut asked = absentee.begin_pieces(100);
    (1..7).for_each(|id| absentee.peers.get_mut(ValidatorId(id)).height = Height(9000));
    while !asked.is_empty() {
        assert!(asked.iter().all(|(_, request)| matches!(request.query, Query::Piece { .. })));
        asked.iter().for_each(|one| absentee.answer(*one, "piece"));
        asked = absentee.after_ms(500);
    }
    assert_eq!(absentee.tasks.iter().filter(|task| matches!(task, Task::Piece { .. })).count(), 32);
}

#[test]
fn a_download_is_given_up_only_when_every_peer_has_failed_it_and_nothing_is_being_checked() {
    let mut absentee = Absentee::offered([1000; 6]);
    let mut asked = absentee.begin_pieces(6);
    let last = asked.pop().unwrap();
    asked.iter().for_each(|one| absentee.send_piece(*one, false));
    absentee.answer(last, "piece");
    absentee.peers.disconnect(ValidatorId(last.0));
    absentee.after_ms(10);
    assert!(!matches!(absentee.tasks.last(), Some(Task::Abandon)));

    absentee.send_piece(last, false);
    absentee.after_ms(10);
    assert!(matches!(absentee.tasks.last(), Some(Task::Abandon)));
}

#[test]
fn a_download_that_the_graph_has_overtaken_is_abandoned() {
    let mut absentee = Absentee::offered([1000; 6]);
    absentee.begin_pieces(6);
    for ordered in [999, 1000] {
        absentee.at.ordered = Height(ordered);
        absentee.after_ms(10);
        assert_eq!(matches!(absentee.tasks.last(), Some(Task::Abandon)), ordered == 1000);
    }
}

#[test]
fn a_checkpoint_of_the_very_next_height_is_taken_and_one_that_is_passed_is_not() {
    let mut absentee = Absentee::offered([1; 6]);
    let asked = absentee.fetches_after_ms(10)[0];
    absentee.after_ms(10);
    absentee.send_manifest(asked, 1);
    absentee.after_ms(10);
    assert!(matches!(absentee.tasks[..], [Task::Restore { .. }]));

    let mut absentee = Absentee::offered([1; 6]);
    absentee.after_ms(10);
    absentee.reach(5);
    absentee.after_ms(10);
    assert!(!absentee.is_downloading(1));
}

/// Peers 5 and 6 lie, and get the first turn. Each request to one of them goes to `play`. Peer 1 has the only true checkpoint.
fn the_only_honest_sponsor_gets_a_turn(mut play: impl FnMut(&mut Absentee, Asked)) -> bool {
    let mut absentee = Absentee::offered([1000, 0, 0, 0, 2000, 2000]);
    (0..36_000).any(|_| {
        for asked in absentee.fetches_after_ms(100) {
            match asked {
                (1, Request { query: Query::Checkpoint(Height(1000)), .. }) => return true,
                (5 | 6, _) => play(&mut absentee, asked),
                _ => absentee.answer(asked, Bytes::new()),
            }
        }
        false
    })
}

/// Each has moved on to a later height, whose manifest proves false. By then the other has offered that height too.
#[test]
fn two_liars_cannot_keep_their_turn_by_superseding_each_other() {
    assert!(the_only_honest_sponsor_gets_a_turn(|absentee, asked| {
        let Query::Checkpoint(Height(height)) = asked.1.query else { panic!("{asked:?}") };
        absentee.send_manifest(asked, height + 1);
        absentee.catch_up.manifest_checked(Height(height + 1), None, absentee.now);
        absentee.offer([1000, 0, 0, 0, height + 1, height + 1]);
    }));
}

/// Whichever is asked drops its link. The other is linked meanwhile.
#[test]
fn two_liars_cannot_keep_their_turn_by_dropping_their_links() {
    for sends_manifest in [false, true] {
        assert!(the_only_honest_sponsor_gets_a_turn(|absentee, asked| {
            if sends_manifest && asked.1.query == Query::Checkpoint(Height(2000)) {
                absentee.send_manifest(asked, 2000);
                return absentee.catch_up.manifest_checked(Height(2000), Some(1), absentee.now);
            }
            absentee.peers.disconnect(ValidatorId(asked.0));
            absentee.peers.connect(ValidatorId(5 + 6 - asked.0));
        }));
    }
}

#[test]
fn a_download_outlives_any_number_of_lost_links_while_pieces_come_between_them() {
    let mut absentee = Absentee::offered([1000; 6]);
    let mut asked = absentee.begin_pieces(100);
    for _ in 0..3 {
        absentee.send_piece(asked[0], true);
        absentee.after_ms(100);
        (1..7).for_each(|id| absentee.peers.disconnect(ValidatorId(id)));
        absentee.after_ms(1000);
        (1..7).for_each(|id| absentee.peers.connect(ValidatorId(id)));
        asked = absentee.fetches_after_ms(1000);
    }
    assert!(!absentee.tasks.iter().any(|task| matches!(task, Task::Abandon)));
}

/// In a stall, with peer `n + 1` offering `newest[n]`. Each other request goes to `play`, until peer 1 is asked for its checkpoint.
fn peer_1_gets_a_turn_in_a_stall(
    size: u16,
    newest: [u64; 6],
    mut play: impl FnMut(&mut Absentee, Asked),
) -> bool {
    let mut absentee = Absentee::among(size, 0);
    (absentee.at.stalled, absentee.at.is_chain_stalled) = (true, true);
    (1..)
        .zip(newest)
        .for_each(|(id, at)| absentee.peers.get_mut(ValidatorId(id)).height = Height(at));
    (0..36_000).any(|_| {
        absentee.offer(newest);
        for asked in absentee.fetches_after_ms(100) {
            match asked {
                (1, Request { query: Query::Checkpoint(Height(1000)), .. }) => return true,
                _ => play(&mut absentee, asked),
            }
        }
        false
    })
}

/// Nobody lies. Among many, a peer's budget takes longer to allow another request than that peer rests from heights.
#[test]
fn the_only_disk_is_asked_for_its_checkpoint_in_a_committee_of_any_size() {
    for size in [7, 31, 64, 150] {
        let lack = |absentee: &mut Absentee, asked| absentee.answer(asked, Bytes::new());
        assert!(peer_1_gets_a_turn_in_a_stall(size, [1000, 0, 0, 0, 0, 0], lack), "{size}");
    }
}

/// Each says that it lacks the heights, and is gone before it can be asked for its checkpoint. The other is linked meanwhile.
#[test]
fn two_liars_cannot_keep_their_turn_by_leaving_between_requests() {
    assert!(peer_1_gets_a_turn_in_a_stall(7, [1000, 0, 0, 0, 2000, 2000], |absentee, asked| {
        absentee.answer(asked, Bytes::new());
        if asked.0 >= 5 {
            let other = ValidatorId(5 + 6 - asked.0);
            absentee.peers.disconnect(ValidatorId(asked.0));
            absentee.now += Duration::from_millis(300);
            absentee.peers.connect(other);
            absentee.peers.get_mut(other).height = Height(2000);
        }
    }));
}
