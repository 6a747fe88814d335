//! What validators say to each other: parcels, vertices, and one message of every kind.

use bytes::Bytes;
use serde_json::json;
use tidewater_consensus::{
    Equivocation, Graph, Layer, ParcelId, Slot, UnsignedVertex, Valid, Vertex,
};
use tidewater_types::*;
use tidewater_validator::{
    Answer, Chunk, Fetch, HeaderSignature, Hinted, Holdings, Item, Message, Parcel, Reply, Request,
    Words,
};

use super::venues::{cosigned, first_height};
use super::{batch, bytes, chain, pin, pin_to_version, validator_key, venue_key};

fn parcel(chain: &Chain, carrier: u16, batches: &[Bytes]) -> Parcel {
    let slot = Slot { round: Round(2), author: ValidatorId(carrier) };
    Parcel::sign(chain, &validator_key(carrier), slot, batches)
}

/// One that has the least weight, and one in which every term of the weight counts.
fn good_parcels(chain: &Chain) -> [Parcel; 2] {
    let noop = batch(chain, 0, 20_000, None, json!([{"noop": {}}]));
    let trades =
        batch(chain, 1, 20_000, None, json!(vec![json!({"settle": [[1, -5], [2, 5]]}); 120]));
    let batches = [noop, trades].map(|batch| batch.bytes().clone());
    [parcel(chain, 1, &batches[..1]), parcel(chain, 2, &batches)]
}

fn vertex(chain: &Chain, round: u64, author: u16, parents: &[Vertex], acks: &[ParcelId]) -> Vertex {
    let layer = |parents: &[Vertex]| Layer {
        round: parents[0].round(),
        authors: parents.iter().map(Vertex::author).collect(),
        digest: Layer::digest_of(&parents.iter().map(|one| one.digest().0).collect::<Vec<_>>()),
    };
    let draft = UnsignedVertex {
        ticket: None,
        notes: Vec::new(),
        slot: Slot { round: Round(round), author: ValidatorId(author) },
        timestamp: Timestamp(1_800_000_000_000 + round),
        salt: *b"saltsalt",
        layers: parents.chunk_by(|a, b| a.round() == b.round()).map(layer).collect(),
        accusations: (round == 3).then_some(ValidatorId(3)).into_iter().collect(),
        seen: Round(round) - 2,
        refusals: Default::default(),
        complaints: (round == 3).then_some(ValidatorId(1)).into_iter().collect(),
        convicts: (round == 3).then_some(ValidatorId(2)).into_iter().collect(),
        acks: acks.to_vec(),
    };
    Vertex::sign(chain, &validator_key(author), draft)
}

/// A first round, a second without validator 3, and a vertex that cites 3 late, accuses it, and
/// acknowledges two parcels.
fn graph(chain: &Chain) -> Vec<Vertex> {
    let first: Vec<_> = (0..4).map(|author| vertex(chain, 1, author, &[], &[])).collect();
    let second: Vec<_> = (0..3).map(|author| vertex(chain, 2, author, &first[..3], &[])).collect();
    let acks = good_parcels(chain).map(|parcel| parcel.id().unwrap());
    let third = vertex(chain, 3, 0, &[&second[..], &first[3..]].concat(), &acks);
    [first, second, vec![third]].concat()
}

#[test]
fn parcels() {
    let chain = chain();
    let describe = |parcel: &Parcel| {
        let ParcelId { slot, weight, digest, .. } = parcel.id().unwrap();
        let (round, carrier, bytes) = (slot.round, slot.author, bytes(parcel));
        json!({"round": round, "carrier": carrier, "weight": weight, "digest": digest, "bytes": bytes})
    };
    let refused = |(why, batches): (&str, &[Bytes])| {
        let parcel = parcel(&chain, 1, batches);
        assert_eq!(parcel.id(), None);
        json!({"why": why, "bytes": bytes(&parcel)})
    };
    let invalid = [("no batch", &[][..]), ("a malformed batch", &[Bytes::from_static(b"abc")])];
    let valid = good_parcels(&chain).each_ref().map(describe);
    let vectors = json!({"valid": valid, "invalid": invalid.map(refused)});
    pin_to_version("parcels", Versioned::Protocol, vectors);
}

/// The parcel's own bytes do not say that it has a draft. Its id does, in the top bit of the weight.
#[test]
fn acks() {
    let chain = chain();
    let timed = batch(&chain, 0, 20_000, None, json!([{"noop": {}}]));
    let terms = BatchTerms { deadline: None, ..*timed.terms() };
    let plain = Batch::sign(&chain, &venue_key(1), terms, &[Transaction::Noop {}]).unwrap();
    let draft = cosigned(&chain, &timed, venue_key(0));
    let describe = |(batches, has_deadline): (&[&Batch], bool)| {
        let parcel =
            parcel(&chain, 1, &Vec::from_iter(batches.iter().map(|it| it.bytes().clone())));
        let id = parcel.id().unwrap();
        assert_eq!(id.has_deadline, has_deadline);
        json!({"parcel": bytes(&parcel), "weight": id.weight, "has_deadline": has_deadline, "ack": bytes(&id)})
    };
    let cases = [(&[&plain][..], false), (&[&draft], true), (&[&plain, &timed], true)];
    pin_to_version("acks", Versioned::Protocol, json!(cases.map(describe)));
}

#[test]
fn vertices() {
    let chain = chain();
    let describe = |vertex: &Vertex| {
        assert!(Valid::check_each(std::slice::from_ref(vertex), &chain)[0].is_ok());
        let Slot { round, author } = vertex.slot();
        json!({"round": round, "author": author, "digest": vertex.digest(), "bytes": bytes(vertex)})
    };
    pin("vertices", graph(&chain).iter().map(describe).collect());
}

#[test]
fn messages() {
    let chain = chain();
    let graph = graph(&chain);
    let (first, [parcel, _]) = (graph[0].clone(), good_parcels(&chain));
    let hinted = Hinted { hints: vec![first.citation()], vertex: graph[4].clone() };
    let (height, round, digest) = (Height(300), Round(2), Digest([7; 32]));
    let signature = validator_key(0).sign(Kind::Header, &chain, digest);
    let (record, piece) = (Item::Record(Height(300)), Item::Piece(Height(256), 5));
    let chunks = [record, Item::Manifest(Height(256)), piece].map(Chunk::Item);
    let chunks = [&chunks[..], &[Chunk::Body(Height(300), 1), Chunk::Slice(piece, 2)]].concat();
    let request = Request { id: 9, named: Height(256), room: 1 << 20, chunks };
    let abc = Bytes::from_static(b"abc");
    let (challenge, yours) = (*b"question", Some(graph[1].clone()));

    let mut accepted = Graph::new(chain.committee());
    accepted.accept(&Valid::logged(first.clone(), &chain).unwrap(), &[]).unwrap();
    let held = Holdings::of(&accepted, &[Round(1)].into());

    let words = Words { echoes: vec![first.citation()], vouches: vec![graph[1].citation()] };
    let twin = Vertex::sign(
        &chain,
        &validator_key(0),
        UnsignedVertex { salt: [9; 8], ..first.draft().clone() },
    );

    let messages = [
        ("proposal", Message::Proposal(Hinted { hints: vec![], vertex: graph[7].clone() })),
        ("signature", Message::Signature(HeaderSignature { height, digest, signature })),
        (
            "fetch",
            Message::Fetch(Fetch { wanted: vec![graph[7].citation()], held, subscribes: true }),
        ),
        ("fetched", Message::Fetched(vec![hinted.clone()])),
        ("relay", Message::Relay(hinted.clone())),
        ("stop relays", Message::StopRelays),
        ("ask twins", Message::AskTwins(vec![first.citation(), twin.citation()])),
        ("endorsed", Message::Endorsed(vec![twin.citation()])),
        ("parcel", Message::Parcel(parcel.clone())),
        ("progress", Message::Progress { height, round }),
        ("challenge", Message::Challenge(challenge)),
        ("answer", Message::Answer { challenge, forgotten: false, mine: Some(hinted), yours }),
        ("ask time", Message::AskTime(1000)),
        ("time", Message::Time { question: 1000, clock: Timestamp(2000) }),
        ("fetch parcels", Message::FetchParcels(graph[7].acks().to_vec())),
        ("words", Message::Words(words)),
        ("proofs", Message::Proofs(vec![Equivocation::of(&first, &twin)])),
        ("fetched parcel", Message::FetchedParcel(parcel)),
        ("ask certificate", Message::AskCertificate),
        ("certificate", Message::Certificate(first_height(&chain).0.certified)),
        ("witness", Message::Witness(first_height(&chain).0.certified)),
        ("request", Message::Request(request)),
        (
            "reply",
            Message::Reply(Reply::of(
                9,
                vec![
                    Answer::Outlined {
                        certified: first_height(&chain).0.certified,
                        outline: tidewater_types::Outline::of(&abc),
                        first: abc.clone(),
                    },
                    Answer::Whole(abc),
                    Answer::TooLong(3 << 20),
                    Answer::Lacking,
                ],
            )),
        ),
    ];
    let describe =
        |(kind, message): &(&str, Message)| json!({"kind": kind, "bytes": bytes(message)});
    pin_to_version("messages", Versioned::Links, messages.iter().map(describe).collect());
}
