//! The rule that decides a height's stripes, among seven validators: `f` is 2.

use std::ops::Range;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_parcels::{Ack, Acks, Name, Order, Vote};
use tidewater_types::{Committee, Digest, Round, ValidatorId, VenueId, Wire};

const WEIGHT: u32 = 1 << 20;

fn name(venue: u16, number: u32, stripes: u8) -> Name {
    let mut digest = Digest([venue as u8; 32]);
    digest.0[..4].copy_from_slice(&number.to_le_bytes());
    Name { source: VenueId(venue).into(), stripes, weight: WEIGHT, digest, ..Name::default() }
}

#[derive(Default)]
struct Heights {
    order: Order,
    votes: Vec<Vote>,
}

impl Heights {
    fn ack(&mut self, authors: Range<u16>, name: Name, stripes: Range<u8>) -> &mut [Vote] {
        let ranges = vec![Ack { name, start: stripes.start, end: stripes.end }];
        let (acks, before) = (Acks { seen: self.order.round(), ranges }, self.votes.len());
        let vote = |id| Vote { author: ValidatorId(id), is_timely: true, acks: acks.clone() };
        self.votes.extend(authors.map(vote));
        &mut self.votes[before..]
    }

    /// The venue and index of each stripe of the next height, which has room for six. It starts
    /// from the encoded state alone.
    fn next(&mut self) -> Vec<(u16, u8)> {
        let decoded = Order::decode(&self.order.encode()).unwrap();
        assert_eq!(decoded, self.order);
        let (round, votes) = (decoded.round() + 1, std::mem::take(&mut self.votes));
        let ordered = self.order.next(round, &votes, Committee::of(7), 4, u64::from(6 * WEIGHT));
        assert!(ordered.iter().all(|stripe| stripe.holders.len() >= 5));
        let venue =
            |name: Name| (0..u16::MAX).find(|it| name.source == VenueId(*it).into()).unwrap();
        ordered.iter().map(|it| (venue(it.id.name), it.id.index)).collect()
    }
}

#[test]
fn a_stripe_is_ordered_once_2f_plus_1_hold_it_and_all_before_it() {
    let (mut heights, parcel) = (Heights::default(), name(0, 0, 3));
    heights.ack(0..4, parcel, 0..3);
    heights.ack(0..4, parcel, 0..3);
    assert_eq!(heights.next(), []);
    heights.ack(4..5, parcel, 0..2);
    assert_eq!(heights.next(), [(0, 0), (0, 1)]);
    heights.ack(5..6, parcel, 2..3);
    assert_eq!(heights.next(), [(0, 2)]);
}

#[test]
fn liars_cannot_have_a_stripe_skipped_but_f_plus_1_starts_resume_a_parcel() {
    let (mut heights, parcel) = (Heights::default(), name(0, 0, 2));
    heights.ack(5..7, parcel, 1..2);
    heights.ack(5..7, parcel, 1..2);
    heights.ack(0..3, parcel, 0..2);
    assert_eq!(heights.next(), []);
    heights.ack(3..5, parcel, 0..1);
    assert_eq!(heights.next(), [(0, 0)]);
    (0..100).for_each(|_| assert_eq!(heights.next(), []));
    heights.ack(0..5, parcel, 1..2);
    assert_eq!(heights.next(), [(0, 1)]);
}

#[test]
fn acknowledgements_from_before_a_stripe_was_ordered_never_order_it_again() {
    let mut heights = Heights::default();
    let votes = heights.ack(0..7, name(0, 0, 1), 0..1).to_vec();
    assert_eq!(heights.next(), [(0, 0)]);
    for _ in 0..100 {
        heights.votes.clone_from(&votes);
        assert_eq!(heights.next(), []);
    }
}

#[test]
fn an_acknowledgement_never_counts_beyond_the_horizon() {
    for delay in 0..=Order::HORIZON {
        let (mut heights, parcel) = (Heights::default(), name(0, 0, 1));
        (0..delay).for_each(|_| drop(heights.next()));
        heights.ack(0..3, parcel, 0..1).iter_mut().for_each(|vote| vote.acks.seen = Round(0));
        while heights.order.round() <= Round(Order::HORIZON) {
            heights.ack(5..6, parcel, 0..1);
            heights.next();
        }
        heights.ack(5..7, parcel, 0..1);
        assert_eq!(heights.next(), [], "after a delay of {delay}");
    }
}

/// Holders take the second parcel for ordered, and drop it.
#[test]
fn a_parcel_is_not_ordered_on_counts_from_before_another_with_its_fingerprint() {
    let (mut heights, first, mut second) = (Heights::default(), name(0, 0, 1), name(0, 0, 1));
    second.digest.0[31] = 1;
    heights.ack(0..3, second, 0..1);
    heights.ack(0..5, first, 0..1);
    assert_eq!(heights.next(), [(0, 0)]);
    assert_eq!(heights.order.ordered(&second), 1);
    heights.ack(5..7, second, 0..1);
    assert_eq!(heights.next(), []);
}

#[test]
fn only_a_parcel_with_a_deadline_needs_a_majority_of_timely_holders_and_it_runs_first() {
    let mut heights = Heights::default();
    let (plain, draft) = (name(0, 0, 1), Name { has_deadline: true, ..name(1, 0, 2) });
    let late = |votes: &mut [Vote]| votes.iter_mut().for_each(|vote| vote.is_timely = false);
    late(heights.ack(0..5, plain, 0..1));
    late(heights.ack(0..5, draft, 0..2));
    heights.ack(4..7, draft, 0..2);
    heights.ack(0..1, draft, 0..1);
    assert_eq!(heights.next(), [(1, 0), (0, 0)]);
}

#[test]
fn venues_share_full_heights_equally() {
    let (mut heights, mut served) = (Heights::default(), [0; 4]);
    for venue in 0..4 {
        // The first venue has the most parcels, which gains it nothing.
        for number in venue..4 {
            heights.ack(0..5, name(venue, number.into(), 99), 0..99);
        }
    }
    (0..10).flat_map(|_| heights.next()).for_each(|(venue, _)| served[usize::from(venue)] += 1);
    assert_eq!(served, [15; 4]);
}

#[test]
fn liars_inventions_neither_swell_the_state_nor_displace_a_count() {
    let (mut heights, rng) = (Heights::default(), &mut ChaCha8Rng::seed_from_u64(0));
    let parcel = name(0, 0, 1);
    for author in 0..5 {
        for _ in 0..Acks::MAX {
            heights.ack(5..7, name(0, rng.random(), 1), 0..1);
            // A hostile venue has shown these to one honest validator.
            heights.ack(4..7, name(1, rng.random(), 1), 0..1);
        }
        heights.ack(author..author + 1, parcel, 0..1);
        assert_eq!(heights.next().len(), usize::from(author == 4));
        assert!(heights.order.encode().len() < Acks::MAX_BYTES);
    }
}

#[test]
fn a_whole_parcel_waits_for_its_last_stripe_and_runs_with_nothing_between() {
    let (mut heights, netting) = (Heights::default(), Name { is_whole: true, ..name(1, 0, 3) });
    heights.ack(0..7, netting, 0..2);
    assert_eq!(heights.next(), []);
    heights.ack(0..5, netting, 0..3);
    heights.ack(0..5, name(0, 0, 3), 0..3);
    assert_eq!(heights.next(), [(0, 0), (1, 0), (1, 1), (1, 2), (0, 1), (0, 2)]);
}

#[test]
fn a_whole_parcel_that_fits_no_height_holds_up_no_other() {
    let mut heights = Heights::default();
    heights.ack(0..7, Name { is_whole: true, ..name(1, 0, 7) }, 0..7);
    heights.ack(0..5, name(0, 0, 3), 0..3);
    assert_eq!(heights.next(), [(0, 0), (0, 1), (0, 2)]);
}

#[test]
fn scarce_stripes_are_ordered_at_once_until_they_are_many() {
    let (mut heights, parcel) = (Heights::default(), name(0, 0, 99));
    let mut next = |authors| {
        heights.ack(authors, parcel, 0..99);
        let (round, votes) = (heights.order.round() + 1, std::mem::take(&mut heights.votes));
        heights.order = Order::decode(&heights.order.encode()).unwrap();
        heights.order.next(round, &votes, Committee::of(150), 76, u64::MAX).len()
    };
    assert_eq!(next(0..66), 0);
    let first = next(66..67);
    let more: usize = (0..10).map(|_| next(67..98)).sum();
    assert!(first >= 2 && (1..=10).contains(&more), "{first} and {more}");
    assert_eq!(first + more + next(98..99), 99);
}
