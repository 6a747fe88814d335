//! A parcel that came after a pause is not ordered at a time from before it.

use std::ops::Range;

use tidewater_consensus::dag::walks;
use tidewater_consensus::testing::{Figure, Fixture, all_anchors, layers, parcel, slot};
use tidewater_consensus::{Graph, Orderer, ParcelId, UnsignedVertex, Valid, Vertex};
use tidewater_types::Timestamp;

const RIGHT: Range<usize> = 0..16;
/// The ten between these lie.
const PAUSED: Range<usize> = 26..31;
const AFTER_THE_PAUSE: Timestamp = Timestamp(60_000);

/// The chain stalls after round 4. The paused had lagged, so they acknowledge the parcel in round 3
/// and sign on to round 5 without seeing a later stamp.
#[test]
fn paused_laggards_and_liars_cannot_backdate_a_parcel() {
    let fixture = Fixture::new(31, all_anchors(32));
    let (mut graph, late) = (Graph::new(fixture.chain.committee()), parcel(slot(3, 16), 0));
    let mut below = Vec::<Vertex>::new();
    for round in 1..=12 {
        let sign = |author: usize| {
            let is_cited = |parent: &&Vertex| match round {
                4 if RIGHT.contains(&author) => !PAUSED.contains(&parent.author().index()),
                6 => parent.author().index() >= 10,
                _ => true,
            };
            let parents = Vec::from_iter(below.iter().filter(is_cited).cloned());
            let knows = round > 5 || round == 5 && RIGHT.contains(&author);
            fixture.sign_as_it_is(UnsignedVertex {
                slot: slot(round, author),
                timestamp: if knows { AFTER_THE_PAUSE } else { Timestamp(0) },
                layers: layers(&parents),
                acks: Vec::from_iter((round == 3 && !RIGHT.contains(&author)).then_some(late)),
                ..UnsignedVertex::default()
            })
        };
        below = (0..31).map(sign).collect();
        for vertex in &below {
            graph.accept(&Valid::logged(vertex.clone(), &fixture.chain).unwrap(), &[]).unwrap();
        }
    }
    let mut orderer = Orderer::first(&fixture.chain);
    let height = std::iter::from_fn(|| orderer.next(&graph)).find(|it| it.parcels == [late]);
    assert_eq!(height.unwrap().time.ms, AFTER_THE_PAUSE);
}

/// Seven of 16 acknowledgements make the parcel ready, and are too few to bear out its time.
#[test]
fn a_parcel_that_is_too_young_to_be_borne_out_costs_no_walk_of_the_graph() {
    let visited = |acks: &str| {
        let mut figure = Figure::run(&format!(
            "validators a b c d e f g h i j k l m n o p
             rounds 1-6: all cite all
             round 7: a b c d e f g cite all{acks}; others cite all
             rounds 8-11: all cite all"
        ));
        walks::count(|| figure.extend("order all heights")).1
    };
    assert_eq!(visited(" and ack a7"), visited(""));
}

/// Two of four have acknowledged a draft in round 2, and the chain stalls after round 3. The liar
/// signs both those rounds only afterwards, with or without a third acknowledgement.
#[test]
#[should_panic(expected = "known limit draft-undecided-in-a-stall")]
fn a_liar_cannot_choose_after_a_stall_whether_a_draft_is_in_time() {
    const LIAR: usize = 0;
    let fixture = Fixture::new(4, all_anchors(32));
    let draft = ParcelId { has_deadline: true, ..parcel(slot(2, 1), 0) };
    let [with_it, without] = [LIAR..3, LIAR + 1..3].map(|holders| {
        let (mut graph, mut below) = (Graph::new(fixture.chain.committee()), Vec::<Vertex>::new());
        for round in 1..=12 {
            let sign = |author: usize| {
                let has_come =
                    |it: &&Vertex| round != 3 || author == LIAR || it.author().index() != LIAR;
                fixture.sign_as_it_is(UnsignedVertex {
                    slot: slot(round, author),
                    timestamp: if round > 3 { AFTER_THE_PAUSE } else { Timestamp(0) },
                    layers: layers(&Vec::from_iter(below.iter().filter(has_come).cloned())),
                    acks: Vec::from_iter(
                        (round == 2 && holders.contains(&author)).then_some(draft),
                    ),
                    ..UnsignedVertex::default()
                })
            };
            below = (0..4).map(sign).collect();
            for vertex in &below {
                graph.accept(&Valid::logged(vertex.clone(), &fixture.chain).unwrap(), &[]).unwrap();
            }
        }
        let mut orderer = Orderer::first(&fixture.chain);
        let height = std::iter::from_fn(|| orderer.next(&graph)).find(|it| it.parcels == [draft]);
        height.is_some_and(|it| it.time.ms < AFTER_THE_PAUSE)
    });
    assert!(with_it == without, "known limit draft-undecided-in-a-stall");
}
