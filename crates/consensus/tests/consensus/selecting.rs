//! Which parcels the heights of the next core take, and when.

use tidewater_consensus::testing::Fixture;
use tidewater_consensus::{
    Anchored, ParcelId, Reading, Selected, Selector, Slot, Stated, Statement,
};
use tidewater_types::{Chain, Digest, Protocol, Round, Timestamp, ValidatorId, Wire};

/// Seven validators, of whom two may lie. A parcel needs four.
const SIZE: u16 = 7;

/// Makes each height twice: from memory, and from nothing but the last height's bytes.
struct Heights {
    chain: Chain,
    selector: Selector,
    last: Option<Selected>,
    round: Round,
}

impl Heights {
    fn new() -> Self {
        let chain = Fixture::new(SIZE.into(), Protocol::default()).chain;
        Self { selector: Selector::genesis(&chain), chain, last: None, round: Round(1) }
    }

    /// The next anchor, whose parents are all stamped `time_ms` and which orders these `vertices`.
    fn next(&mut self, time_ms: u64, vertices: Vec<(u16, u64, Statement)>) -> Vec<ParcelId> {
        let stated = |(author, stamp, statement)| Stated {
            slot: Slot { round: self.round, author: ValidatorId(author) },
            stamp: Timestamp(stamp),
            statement,
        };
        let anchored = Anchored {
            round: self.round + 1,
            collected: self.round + 1 - 32,
            parents: (0..SIZE)
                .map(|id| (ValidatorId(id), Reading { stamp: Timestamp(time_ms), seen: Round(0) }))
                .collect(),
            vertices: vertices.into_iter().map(stated).collect(),
            core: self.round.encode(),
        };
        let selected = self.selector.next(anchored.clone());
        if let Some(last) = self.last.replace(selected.clone()) {
            let mut resumed = Selector::resume(&self.chain, &last.resume).unwrap();
            assert_eq!(resumed.next(anchored), selected);
        }
        self.round = self.round + 1;
        selected.parcels.iter().map(|(id, _)| *id).collect()
    }

    fn acknowledge(&mut self, authors: std::ops::Range<u16>, id: ParcelId) -> Vec<ParcelId> {
        self.next(0, authors.map(|author| (author, 0, acks([id]))).collect())
    }
}

fn parcel(carrier: u16, twin: u8) -> ParcelId {
    let slot = Slot { round: Round(1), author: ValidatorId(carrier) };
    ParcelId { slot, weight: 4096, has_deadline: false, digest: Digest([twin; 32]) }
}

fn acks(ids: impl IntoIterator<Item = ParcelId>) -> Statement {
    Statement { acks: ids.into_iter().collect() }
}

#[test]
fn acknowledgements_add_up_across_heights_and_a_slot_is_ordered_once() {
    let (mut heights, id) = (Heights::new(), parcel(0, 0));
    assert_eq!(heights.acknowledge(0..2, id), []);
    assert_eq!(heights.acknowledge(0..3, id), [], "an author counts once");
    assert_eq!(heights.acknowledge(3..4, id), [id]);
    assert_eq!(heights.acknowledge(0..SIZE, id), []);
    assert_eq!(heights.acknowledge(0..SIZE, parcel(0, 1)), []);
}

#[test]
fn a_parcel_lapses_with_its_round() {
    let (mut heights, id) = (Heights::new(), parcel(0, 0));
    heights.acknowledge(0..3, id);
    (0..32).for_each(|_| _ = heights.next(0, Vec::new()));
    assert_eq!(heights.acknowledge(0..SIZE, id), []);
}

#[test]
fn what_came_after_a_heights_time_waits_for_the_next_height_and_with_a_deadline_for_its_time() {
    let (mut heights, plain, day_ms) = (Heights::new(), parcel(0, 0), 86_400_000);
    let draft = ParcelId { has_deadline: true, ..parcel(1, 0) };
    let stamp = |author| if author < 2 { 0 } else { day_ms };
    let vertices = || Vec::from_iter((0..SIZE).map(|id| (id, stamp(id), acks([plain, draft]))));
    assert_eq!(heights.next(0, vertices()), [], "two liars gave them an early stamp");
    assert_eq!(heights.next(0, vertices()), [plain], "no clock keeps it out");
    assert_eq!(heights.next(day_ms, vertices()), [draft]);
}

#[test]
fn liars_inventions_neither_grow_the_state_for_ever_nor_displace_an_honest_count() {
    let (mut heights, id) = (Heights::new(), ParcelId { weight: u32::MAX >> 12, ..parcel(4, 0) });
    let mut sizes = Vec::new();
    heights.acknowledge(2..3, id);
    for round in 0..20 {
        let invent = |liar: u16| {
            let fake = |at: u8| ParcelId {
                weight: round,
                ..parcel(liar + SIZE * u16::from(at.is_multiple_of(9)), at)
            };
            (liar, 0, acks((0..Statement::MAX_ACKS as u8).map(fake)))
        };
        assert_eq!(heights.next(0, vec![invent(0), invent(1)]), []);
        sizes.push(heights.last.as_ref().unwrap().resume.len());
    }
    assert_eq!(sizes[5], sizes[19]);
    assert!(
        sizes[19] < Statement::MAX_BYTES,
        "every height stores it, so it is less than a vertex"
    );
    assert_eq!(heights.acknowledge(3..6, id), [id]);
}

#[test]
fn old_parcels_that_liars_have_shown_to_a_few_do_not_displace_the_count_of_a_new_one() {
    let mut heights = Heights::new();
    let junk = (0..Statement::MAX_ACKS as u8).map(|twin| parcel(0, twin));
    heights.next(0, vec![(2, 0, acks(junk))]);
    let id =
        ParcelId { slot: Slot { round: heights.round, author: ValidatorId(4) }, ..parcel(4, 0) };
    heights.acknowledge(2..3, id);
    assert_eq!(heights.acknowledge(3..6, id), [id]);
}

#[test]
fn a_payload_that_is_malformed_or_names_a_later_round_acknowledges_nothing() {
    let statement = acks([parcel(0, 0)]);
    let payload = statement.payload();
    assert_eq!(Statement::read(&payload, Round(1)), statement);
    assert_eq!(Statement::read(&payload, Round(0)), Statement::default());
    assert_eq!(Statement::read(&payload.slice(1..), Round(1)), Statement::default());
    assert!(Statement::default().payload().is_empty());

    let slot = Slot { round: Round(u64::MAX), author: ValidatorId(255) };
    let longest = ParcelId { slot, has_deadline: true, ..parcel(0, 0) };
    assert!(acks([longest; Statement::MAX_ACKS]).payload().len() <= Statement::MAX_BYTES);
}
