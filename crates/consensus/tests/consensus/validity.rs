//! What makes a vertex valid, and what happens to one whose history is missing.

use tidewater_consensus::{
    Graph, Layer, Obstacle, ParcelId, Rejection, UnsignedVertex, Valid, Vertex,
};
use tidewater_types::protocol::{MAX_PARCEL_WEIGHT, MIN_PARCEL_WEIGHT};
use tidewater_types::{Chain, Genesis, Round, ValidatorId, Wire};

use tidewater_consensus::testing::{Built, Fixture, all_anchors, layers, parcel, set, slot};

fn first_round(fixture: &Fixture) -> Vec<Built> {
    (0..4).map(|author| fixture.build(slot(1, author), 0, Vec::new())).collect()
}

fn vertices(built: &[Built]) -> Vec<Vertex> {
    built.iter().map(|built| built.vertex().clone()).collect()
}

#[test]
fn each_vertex_of_a_mixed_lot_gets_its_own_verdict() {
    let fixture = Fixture::new(4, all_anchors(8));
    let parents = vertices(&first_round(&fixture));
    let acking = |acks| fixture.sign(slot(2, 0), 0, layers(&parents), acks);
    let of = |round, carrier| parcel(slot(round, carrier), 0);
    let weighing = |weight| acking(vec![ParcelId { weight, ..of(1, 0) }]);
    let citing = |round, layers| fixture.sign(slot(round, 0), 0, layers, Vec::new());
    let whole = layers(&parents)[0];
    let but_one = layers(&parents[..3])[0];
    let one_in = |round| Layer { round: Round(round), ..layers(&parents[3..])[0] };
    let strangers = [0, 1, 2, 9].map(ValidatorId).into_iter().collect();
    let mut spoiled = citing(2, vec![whole]).encode().to_vec();
    let in_signature = spoiled.len() - 40;
    spoiled[in_signature] ^= 1;

    let cases = [
        (citing(2, vec![whole]), "valid"),
        (acking(vec![of(1, 0), of(1, 3), of(2, 0), of(2, 1)]), "valid"),
        (weighing(MAX_PARCEL_WEIGHT), "valid"),
        (Vertex::decode(&spoiled.into()).unwrap(), "unsigned"),
        (acking(vec![of(1, 0), of(1, 3), of(2, 0), of(2, 1), of(2, 2)]), "forged"),
        (acking(vec![of(1, 0), parcel(slot(1, 0), 1)]), "forged"),
        (acking(vec![of(2, 0), of(1, 0)]), "forged"),
        (acking(vec![of(3, 0)]), "forged"),
        (acking(vec![of(0, 0)]), "forged"),
        (acking(vec![of(1, 4)]), "forged"),
        (weighing(MAX_PARCEL_WEIGHT + 1), "forged"),
        (weighing(MIN_PARCEL_WEIGHT - 1), "forged"),
        (
            fixture.sign_draft(UnsignedVertex {
                slot: slot(1, 0),
                accusations: strangers,
                ..UnsignedVertex::default()
            }),
            "forged",
        ),
        (citing(0, Vec::new()), "forged"),
        (citing(2, Vec::new()), "forged"),
        (citing(2, layers(&parents[..2])), "forged"),
        (citing(1, vec![whole]), "forged"),
        (citing(3, vec![whole]), "forged"),
        (citing(3, vec![Layer { round: Round(2), ..whole }, whole]), "forged"),
        (citing(2, vec![but_one, one_in(1)]), "forged"),
        (citing(2, vec![but_one, one_in(0)]), "forged"),
        (citing(2, vec![Layer { authors: strangers, ..whole }]), "forged"),
    ];
    let (lot, expected): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
    let name = |verdict| match verdict {
        Ok(_) => "valid",
        Err(Rejection::Unsigned) => "unsigned",
        Err(Rejection::Malformed(_)) => "forged",
    };
    let verdicts: Vec<_> = Valid::check_each(&lot, &fixture.chain).into_iter().map(name).collect();
    assert_eq!(verdicts, expected);
}

#[test]
fn a_vertex_refuses_at_most_f_validators_and_in_protocol_11_none() {
    let fixture = Fixture::new(4, all_anchors(8));
    let old = Genesis { protocol_version: 11, ..fixture.chain.genesis().clone() };
    let is_valid = |names, chain: &Chain| {
        let draft =
            UnsignedVertex { slot: slot(1, 0), refusals: set(names), ..UnsignedVertex::default() };
        let vertex = Vertex::decode(&fixture.sign_draft(draft).encode()).unwrap();
        vertex.draft().refusals == set(names) && Valid::logged(vertex, chain).is_ok()
    };
    let verdicts = |chain: &Chain| ["", "b", "bc", "e"].map(|names| is_valid(names, chain));
    assert_eq!(verdicts(&fixture.chain), [true, true, false, false]);
    assert_eq!(verdicts(&Chain::new(old).unwrap()), [true, false, false, false]);
}

#[test]
fn a_missing_parent_is_waived_only_by_collection() {
    let fixture = Fixture::new(4, all_anchors(8));
    let mut graph = Graph::new(fixture.chain.committee());
    let child = fixture.build(slot(2, 0), 0, vertices(&first_round(&fixture)));
    assert_eq!(graph.accept(&child.valid, &[]), Err(Obstacle::Missing));
    graph.collect(Round(1));
    assert_eq!(graph.accept(&child.valid, &[]), Ok(()));
}
