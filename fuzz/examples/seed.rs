//! Writes valid inputs for every target into `corpus/`, under the current folder.

use std::fs;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use tidewater_consensus::{Equivocation, Slot, UnsignedVertex, Vertex};
use tidewater_fuzz::council::{STORY, Step};
use tidewater_fuzz::privacy::PRIVATE;
use tidewater_fuzz::world::{ACCOUNT, SALT, WORLD, key};
use tidewater_fuzz::{folder, join};
use tidewater_store::{SimulatedDisk, initialise, open};
use tidewater_types::api::*;
use tidewater_types::*;
use tidewater_validator::{
    CheckpointWrite, Chunk, EquivocationCharge, Execution, Fetch, Hinted, Holdings, Item, Message,
    Parcel, Record, Request, Words, serve,
};

fn main() {
    let records = WORLD.records.iter().map(Wire::encode);
    write("record", records.chain([(WORLD.last().clone(), WORLD.manifest.clone()).encode()]));
    write("message", messages().iter().map(Wire::encode));
    write("parcel", WORLD.parcels.iter().chain([&liars_parcel()]).map(Wire::encode));
    write("fetch", [fetch().encode()]);
    write("resume", WORLD.records.iter().map(|record| record.resume.clone()));
    let batches = [&WORLD.batches[..], &[net()]].concat();
    write("batch", batches.iter().map(|batch| batch.bytes().clone()));
    write("batch_json", batches.iter().map(|batch| json(&BatchJson::from(batch))));
    write("net", (0..32).map(|world| vec![world, 0, 0, 0, 1, 8, 1, 2, 8, 2, 0, 8].into()));

    let lookups: Vec<_> = WORLD
        .receipts()
        .map(Lookup::Committed)
        .chain([Lookup::Unused(WORLD.nonces.clone())])
        .collect();
    let reads = [WORLD.account.encode(), WORLD.nonces.encode(), WORLD.last().certified.encode()];
    write("answers", lookups.iter().map(Wire::encode).chain(reads));
    let others = [json(&WORLD.account), json(&ApiError::new(Code::NotHeld, "no"))];
    write("answers_json", replies().iter().map(json).chain(lookups.iter().map(json)).chain(others));
    write("replies", replies().windows(2).map(response));

    let epochs = Epochs { hand_overs: vec![WORLD.hand_over()] };
    let saved = WORLD.receipts().map(|receipt| {
        let (hand_overs, anchor) =
            (epochs.hand_overs.clone(), Some(AncestryProof::Between(Vec::new())));
        SavedReceipt { receipt, hand_overs, anchor }.encode()
    });
    write("hand_overs", saved.chain([epochs.encode(), json(&epochs)]));

    write("link_packets", [link_script()]);
    let pieces = WORLD.pieces.iter().map(|(index, piece)| tagged(*index as u8, piece));
    write("snapshot", pieces.chain([tagged(u8::MAX, &WORLD.manifest)]));
    write("folder", [false, true].map(data_folder));
    write("journal", [journal()]);
    write("draft", [draft()]);
    let forms = |step: &Step| [step.decree.encode(), json(&step.decree), step.proof.encode()];
    write("decree", STORY.iter().flat_map(forms));
    write("api", requests());
    write("validator", scripts());
    write("proofs", proofs());
    PRIVATE.views.iter().for_each(|view| view.verify_parts(&PRIVATE.chain).unwrap());
    let views = PRIVATE.views.iter().map(Wire::encode);
    write("views", views.chain(PRIVATE.answers.iter().map(Wire::encode)));
    let converting = [None, Some((Height(3), Some(Digest([2; 32]))))];
    write("seal", converting.map(|converting| ((Epoch(1), Digest([1; 32])), converting).encode()));
}

fn proofs() -> Vec<Bytes> {
    let (chain, last, page) = (&WORLD.chain, WORLD.last().header(), WORLD.history_page());
    Paging::of(chain, last).unwrap().verify(0, &page).unwrap();
    WORLD.pages.verify(last.state, &[0]).unwrap();
    let mut confirmation = Confirmation::sign(chain, &key(0), chain.id(), Digest::default());
    confirmation.hand_overs.push(WORLD.hand_over());
    let cursor = tidewater_client::Cursor::after(chain, Epoch(0), last.into()).to_string();
    let council = STORY.iter().map(|step| {
        let (header, certificate) = (Header { state: step.root, ..*last }, Certificate::default());
        let certified = Arc::new(CertifiedHeader { header, certificate });
        CouncilRead { certified, proof: step.proof.clone() }.encode()
    });
    let others = [page.encode(), WORLD.pages.encode(), confirmation.encode(), cursor.into()];
    council.chain(others).collect()
}

fn net() -> Batch {
    let trades =
        r#"{"net": [{"settle": [[1, -5], [2, 5]], "ref": "T-1"}, {"settle": [[2, -5], [1, 5]]}]}"#;
    let net: Instruction = serde_json::from_str(trades).unwrap();
    Batch::sign(&WORLD.chain, &key(0), *WORLD.batches[0].terms(), &[net]).unwrap()
}

/// The co-signed batch, with a read of its venue's nonces and one of an account.
fn draft() -> Bytes {
    let mut bytes = b"tidewater draft 2\n".to_vec();
    WORLD.batches[1].put(&mut bytes);
    Some(WORLD.nonces.clone()).put(&mut bytes);
    wire::put_list(&[(ACCOUNT, WORLD.account.encode())], &mut bytes);
    bytes.into()
}

fn write(target: &str, seeds: impl IntoIterator<Item = Bytes>) {
    fs::create_dir_all(format!("corpus/{target}")).unwrap();
    for (number, seed) in seeds.into_iter().enumerate() {
        fs::write(format!("corpus/{target}/seed-{number}"), seed).unwrap();
    }
}

/// A parcel is sent, its first packet is acknowledged beside a message, and time passes.
fn link_script() -> Bytes {
    let preface = [&[1][..], &1u64.to_le_bytes(), &1u128.to_le_bytes(), &[0; 4]].concat();
    let plain = [&preface[..], b"\x01\0\0\0\0\x02\0\0\0\0\0\x01\0hi"].concat();
    [&[1, 2, 100, 0, 0, plain.len() as u8][..], &plain, &[2, 200, 0]].concat().into()
}

fn json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).unwrap().into()
}

fn tagged(tag: u8, bytes: &[u8]) -> Bytes {
    [&[tag], bytes].concat().into()
}

fn liars_parcel() -> Parcel {
    let slot = Slot { round: Round(1), author: ValidatorId(3) };
    Parcel::sign(&WORLD.chain, &key(3), slot, [WORLD.batches[1].bytes()])
}

fn fetch() -> Fetch {
    let held = Holdings::of(&WORLD.graph(), &[Round(1)].into());
    Fetch { wanted: vec![WORLD.vertices[5].vertex.citation()], held, subscribes: true }
}

/// One of each kind, as validator 3 might send it.
fn messages() -> Vec<Message> {
    let [first, second] = [0, 5].map(|at| WORLD.vertices[at].vertex.clone());
    let hinted = Hinted { hints: vec![first.citation()], vertex: second };
    let (height, round) = (Height(300), Round(1));
    let slot = Slot { round, author: ValidatorId(3) };
    let [twin, other] = [1, 2].map(|salt| {
        Vertex::sign(
            &WORLD.chain,
            &key(3),
            UnsignedVertex { slot, salt: [salt; 8], ..UnsignedVertex::default() },
        )
    });
    vec![
        Message::Words(Words { echoes: vec![twin.citation()], vouches: vec![first.citation()] }),
        Message::Proofs(vec![Equivocation::of(&twin, &other)]),
        Message::Proposal(hinted.clone()),
        Message::Relay(WORLD.vertices[0].clone()),
        WORLD.messages().pop().unwrap().1,
        Message::Fetch(fetch()),
        Message::Fetch(Fetch { wanted: Vec::new(), held: Holdings::default(), subscribes: true }),
        Message::StopRelays,
        Message::AskTwins(vec![first.citation(), twin.citation()]),
        Message::Endorsed(vec![twin.citation()]),
        Message::Fetched(WORLD.vertices[..2].to_vec()),
        Message::Parcel(liars_parcel()),
        Message::FetchParcels(first.acks().to_vec()),
        Message::FetchedParcel(WORLD.parcels[0].clone()),
        Message::Progress { height, round },
        Message::AskCertificate,
        Message::Certificate(WORLD.records[0].certified.clone()),
        Message::Witness(WORLD.records[0].certified.clone()),
        Message::Challenge(SALT),
        Message::Answer { challenge: SALT, forgotten: false, mine: Some(hinted), yours: None },
        Message::Request(request()),
        Message::decode(&serve(request(), &*WORLD)[0]).unwrap(),
        Message::Reply(tidewater_validator::Reply::of(
            0,
            vec![tidewater_validator::Answer::TooLong(3 << 20)],
        )),
    ]
}

/// It has the id of the first request that the validator makes, and begins with the same chunk.
fn request() -> Request {
    let (first, last) = (Height(1), WORLD.last().height());
    let items = [Item::Record(first), Item::Manifest(last), Item::Piece(last, 0)].map(Chunk::Item);
    let parts = [Chunk::Body(first, 0), Chunk::Slice(Item::Piece(last, 0), 0)];
    let id = (u64::from_le_bytes(SALT) & !1) + 2;
    Request { id, named: Height(0), room: 1 << 20, chunks: [&items[..], &parts].concat() }
}

fn replies() -> Vec<Reply> {
    let answers =
        WORLD.receipts().map(Answer::Committed).chain([Answer::Expired(WORLD.nonces.clone())]);
    let dropped = Reply::NotFinal(Progress::Dropped(DropReason::AfterUnused));
    answers.map(Reply::Final).chain([dropped]).collect()
}

fn response(replies: &[Reply]) -> Bytes {
    let (mut encoder, mut out) = (ReplyEncoder::default(), vec![9]);
    for (index, reply) in replies.iter().enumerate() {
        encoder.put(index, reply.clone(), &mut out);
    }
    out.into()
}

fn data_folder(with_checkpoint: bool) -> Bytes {
    let disk = SimulatedDisk::default();
    initialise(&disk, &WORLD.chain, ValidatorId(0)).unwrap();
    let start = || open::<Execution>(Arc::new(disk.clone()), &folder::options()).unwrap();
    let (mut store, collected) = (start(), Round(0));
    let twin = WORLD.vertices[0].vertex.citation();
    let first = [
        Record::Charge(EquivocationCharge { twin, sender: Some(ValidatorId(1)) }),
        Record::Said(Words { echoes: vec![twin], vouches: Vec::new() }),
        Record::Parcel(WORLD.parcels[0].clone()),
        Record::Accepted(WORLD.vertices[0].clone()),
        Record::Signed(WORLD.vertices[1].clone()),
    ];
    let heights =
        WORLD.records.iter().map(|record| Record::Height { record: record.clone(), collected });
    first.into_iter().chain(heights).for_each(|record| store.log.append(record).unwrap());
    store.log.sync().unwrap();
    if with_checkpoint {
        let (record, manifest) = (WORLD.last().clone(), WORLD.manifest.clone());
        let pieces = WORLD.pieces.iter().cloned();
        let steps = ([CheckpointWrite::Begin { record, collected, manifest }].into_iter())
            .chain(pieces.map(|(index, bytes)| CheckpointWrite::Piece { index, bytes }))
            .chain([CheckpointWrite::Finish(WORLD.last().height())]);
        steps.for_each(|step| store.checkpoints.write(step).unwrap());
        drop(start());
    }
    let input = folder::to_input(&disk);
    let copy = open::<Execution>(Arc::new(folder::from_input(&input)), &folder::options()).unwrap();
    assert_eq!(copy.recovered.height.as_ref(), Some(WORLD.last()), "the layout of blocks changed");
    input
}

/// A cycle and its receipt, and an id that is forgotten. Each part's tag is its entry's kind.
fn journal() -> Bytes {
    let batches = vec![WORLD.batches[0].bytes().clone()];
    let takers: Vec<_> =
        WORLD.receipts().take(1).map(|one| (None::<Bytes>, one.encode())).collect();
    join([(0, batches.encode()), (1, takers.encode()), (0x82, Bytes::new())])
}

/// The tag's lowest bit makes a request a POST, the next its body binary, and the next its answer.
fn requests() -> Vec<Bytes> {
    let request =
        |tag, path: &str, body: &[u8]| tagged(tag, &[path.as_bytes(), b"\n", body].concat());
    let batches = WORLD.batches.each_ref().map(BatchJson::from);
    let mut requests = vec![
        request(1, "/v1/batches?wait_ms=5", &json(&serde_json::json!({ "batches": batches }))),
        request(7, "/v1/batches?hold_ms=5", &WORLD.batches.to_vec().encode()),
    ];
    for path in [
        "/v1/accounts/1?min_height=2&proof=true",
        "/v1/venues/0/nonces",
        "/v1/venues/0/nonces/3",
        "/v1/headers/latest",
        "/v1/headers/1",
        "/v1/log?from_height=1&limit=2&wait_ms=3",
        "/v1/log?from_position=1",
        "/v1/status",
    ] {
        requests.extend([0, 4].map(|tag| request(tag, path, b"")));
    }
    requests
}

/// The honest history, and a little of it followed by each of the liar's messages.
fn scripts() -> Vec<Bytes> {
    let honest = |count: usize| (0..count as u8).map(|number| (number, Bytes::new()));
    let lie = |message: &Message| join(honest(10).chain([(u8::MAX, message.encode())]));
    let all = || honest(WORLD.messages().len());
    // The parcels never come by themselves, and after a wait the liar answers the fetch.
    let answer = (u8::MAX, Message::FetchedParcel(WORLD.parcels[0].clone()).encode());
    let withheld = all().take(20).filter(|(tag, _)| !(3..5).contains(tag));
    let fetching = join(withheld.chain([(40, Bytes::new()), (40, Bytes::new()), answer]));
    // After a stall the liar's claim is followed up, and it replies with the height.
    let claim = Message::Progress { height: Height(1), round: Round(0) }.encode();
    let reply = serve(Request::of(request().id, Item::Record(Height(1))), &*WORLD).remove(0);
    let catching_up = join([(u8::MAX, claim), (100, Bytes::new()), (u8::MAX, reply)]);
    messages().iter().map(lie).chain([join(all()), fetching, catching_up]).collect()
}
