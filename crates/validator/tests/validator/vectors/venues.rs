//! Everything that a venue signs or verifies, with the false ones that it must refuse.

use std::sync::Arc;

use bytes::Bytes;
use serde_json::{Value, json};
use tidewater_ledger::{Block, State, reference};
use tidewater_types::api::*;
use tidewater_types::*;

use super::{batch, bytes, chain, pin, validator_key, venue_key};

/// The batches of the first height: three that commit, one that is superseded, one that is late,
/// a co-signed one that commits, a part that leaves its cycle open, and a numbered trade.
fn batches(chain: &Chain) -> Vec<Batch> {
    let every_kind = json!([
        {"settle": [[1, -500], [0, 500]], "ref": "T-4711"},
        {"settle": [[2, -1200], [3, 1200], [301, 7], [302, -7]]},
        {"sweep": {"from": 4, "to": 5, "keep": 100}},
        {"open": {"asset": 1}},
        {"mandate": {"account": 6, "venue": 0, "allow": true}},
        {"funder": {"account": 6, "from": 7}},
        {"funder": {"account": 8, "from": null}},
        {"noop": {}},
    ]);
    let limits = json!([
        {"cap": {"account": 6, "venue": 0}},
        {"room": {"meter": 602, "set": 500}},
        {"room": {"meter": 602, "add": -100}},
        {"restrict": {"account": 6, "to": "debits"}},
        {"settle": [[6, -1], [0, 1]]},
        {"room": {"meter": 602, "add": "9223372036854775807"}},
        {"restrict": {"account": 0, "to": "all"}},
    ]);
    let failures = json!([
        {"settle": [[8, "-9223372036854775807"], [9, "9223372036854775807"]]},
        {"settle": [[4294967295u32, -1], [9, 1]]},
        {"settle": [[8, -1], [9, 2]]},
    ]);
    vec![
        batch(chain, 0, 20_000, None, every_kind),
        batch(chain, 8, 20_000, Some(7), failures),
        batch(chain, u64::MAX, 20_000, None, json!([{"noop": {}}])),
        batch(chain, 10, 20_000, None, json!([{"noop": {}}, {"noop": {}}])),
        batch(chain, 100, 0, None, json!([{"noop": {}}])),
        cosigned(chain, &batch(chain, 200, 20_000, None, limits), venue_key(0)),
        numbered(chain, (1 << 40) + 1, 0, &[]),
        numbered(chain, 17, protocol::CYCLE_NONCES - 1, &[(1 << 44) - 1]),
    ]
}

/// The start of cycle `number`. If there are `numbers`, venue 0 is its cosigner.
fn numbered(chain: &Chain, number: u64, spare: u64, numbers: &[u64]) -> Batch {
    let first_nonce = Nonce::all_of(number).start().0;
    let terms = *batch(chain, first_nonce, 20_000, None, json!([{"noop": {}}])).terms();
    let part = Some(Part { cycle: Digest([0xab; 32]), spare, numbers: numbers.into() });
    let (cosigners, noop) = (&[VenueId(0)][..numbers.len()], [Transaction::Noop {}]);
    let batch =
        Batch::of_cycle(chain, &venue_key(1), terms, part.clone(), cosigners, &noop).unwrap();
    assert_eq!(batch.part(), part);
    assert_eq!(Batch::try_from(BatchJson::from(&batch)).as_ref(), Ok(&batch));
    batch.cosigned(chain, VenueId(0), &venue_key(0)).unwrap_or(batch)
}

/// The same batch with venue 0 as its cosigner, for whom `key` signs.
pub fn cosigned(chain: &Chain, alone: &Batch, key: SecretKey) -> Batch {
    let (cosigner, txs) = (VenueId(0), Vec::from_iter(alone.instructions()));
    let draft = Batch::draft(chain, &venue_key(1), *alone.terms(), &[cosigner], &txs).unwrap();
    draft.cosigned(chain, cosigner, &key).unwrap()
}

fn sign(chain: &Chain, header: &Header, signers: &[u16]) -> Vec<(ValidatorId, Signature)> {
    let sign =
        |&id: &u16| (ValidatorId(id), validator_key(id).sign(Kind::Header, chain, header.digest()));
    signers.iter().map(sign).collect()
}

pub fn first_height(chain: &Chain) -> (HeightRecord, State) {
    first_height_of(chain, batches(chain))
}

pub fn first_height_of(chain: &Chain, batches: Vec<Batch>) -> (HeightRecord, State) {
    let mut state = State::genesis(chain.genesis());
    let (timestamp, first_position) = (Timestamp(1_800_000_000_001), Position(0));
    let block = Block { time: timestamp.into(), first_position, batches: &batches };
    let results = reference::execute(&mut state, block).results;
    let (resume, secrets) = (Bytes::from_static(b"opaque"), state.secrets(&batches, &results, &[]));
    let resume = secrets.as_ref().map(|secrets| secrets.add_to_resume(&resume)).unwrap_or(resume);
    let mut header = Header {
        height: Height(1),
        previous: chain.id(),
        timestamp,
        first_position,
        transactions: results.iter().map(|result| result.outcomes.len() as u64).sum(),
        order: Batch::order_digest(&batches),
        results: HeightRecord::tree_of(&results, secrets.as_ref()).root(),
        state: state.root(),
        resume: Header::resume_digest(&Header::named_part(&resume, chain.rules())),
        extension: chain.extension_after(None, &Default::default()),
    };
    // The released vectors have zeros there, and nothing but a later height's secrets needs it.
    if let Some(extension) = header.extension.as_mut().filter(|_| chain.rules().omits_secrets()) {
        extension.body = Outline::of(&Outline::body(&resume, &batches, &results)).digest();
    }
    let certificate =
        Certificate { descendants: vec![], signatures: sign(chain, &header, &[0, 2]) };
    let certified = Arc::new(CertifiedHeader { header, certificate });
    (HeightRecord { certified, resume, batches, results }, state)
}

fn signed_message(kind: &str, chain: &Chain, digest: Digest) -> String {
    hex::encode([&[kind.len() as u8], kind.as_bytes(), &chain.id().0, &[0; 8], &digest.0].concat())
}

#[test]
fn genesis() {
    let chain = chain();
    let seeds = |count, key: fn(u16) -> SecretKey| -> Vec<_> {
        (0..count).map(|id| hex::encode(key(id).expose_seed())).collect()
    };
    pin(
        "genesis",
        json!({
            "genesis": chain.genesis(),
            "chain_id": chain.id(),
            "validator_seeds": seeds(4, validator_key),
            "venue_seeds": seeds(2, venue_key),
        }),
    );
}

#[test]
fn signed_batches() {
    let chain = chain();
    let good = batches(&chain);
    let lasting = [None, Some(Time { setbacks: 1 << 32, ms: Timestamp(5) })].map(|deadline| {
        let terms = BatchTerms { deadline, ..*good[0].terms() };
        Batch::of_signing(
            u32::MAX,
            &chain,
            &venue_key(1),
            terms,
            None,
            &[],
            &[Transaction::Noop {}],
        )
        .unwrap()
    });
    let valid = good.iter().chain(&lasting).map(|batch| {
        json!({
            "json": BatchJson::from(batch),
            "bytes": hex::encode(batch.bytes()),
            "digest": batch.digest(),
            "signed_message": signed_message("tidewater/batch-10", &chain, batch.digest()),
        })
    });

    let invalid = bad_batches(&chain, &good).into_iter().map(|(why, bytes)| {
        let parsed = Batch::parse(bytes.clone().into());
        let error = parsed
            .and_then(|one| Batch::verify_all(&[one], &chain).map_err(|bad| bad.1))
            .unwrap_err();
        json!({"why": why, "bytes": hex::encode(bytes), "code": error.code()})
    });
    pin("batches", json!({"valid": Vec::from_iter(valid), "invalid": Vec::from_iter(invalid)}));
}

fn bad_batches(chain: &Chain, good: &[Batch]) -> Vec<(&'static str, Vec<u8>)> {
    let (terms, noop) = (*good[4].terms(), [Transaction::Noop {}]);
    let signed =
        |key, terms| Batch::sign(chain, &venue_key(key), terms, &noop).unwrap().bytes().to_vec();
    let raw = |terms: BatchTerms, txs: &[u8]| [&terms.encode()[..], txs, &[0; 64]].concat();
    let drafted = |cosigners: &[VenueId]| {
        Batch::draft(chain, &venue_key(1), terms, cosigners, &noop).unwrap().bytes().to_vec()
    };
    let with_cosigners = |cosigners: &[u8]| {
        let blanks = vec![0; 64 * cosigners.len()];
        raw(terms, &[&[0, cosigners.len() as u8], cosigners, &[1, 5], &blanks].concat())
    };
    let part = |spare, numbers: &[u64]| {
        let part = Part { cycle: Digest([0xab; 32]), spare, numbers: numbers.into() };
        [&[0, 0, 0][..], &part.encode()].concat()
    };
    let trade = |numbers| raw(terms, &[&part(0, numbers)[..], &[0, 1, 0, 1, 5], &[0; 64]].concat());
    let timeless = BatchTerms { deadline: None, ..terms };
    let old = BatchJson { deadline: None, valid_until: Some(Time::MAX.ms), ..(&good[4]).into() };
    let of_protocol_9 =
        Batch::try_from(old).unwrap().cosigned(chain, terms.venue, &venue_key(1)).unwrap();
    vec![
        ("another venue's key", signed(0, terms)),
        ("another chain", signed(1, BatchTerms { chain: Digest([0; 32]), ..terms })),
        ("an unknown venue", signed(1, BatchTerms { venue: VenueId(2), ..terms })),
        ("a trailing byte", [signed(1, terms), vec![0]].concat()),
        ("no transactions", raw(terms, &[0])),
        ("a padded integer", raw(terms, &[0x81, 0, 5])),
        ("an unknown kind", raw(terms, &[1, 9])),
        ("a negative room", raw(terms, &[1, 7, 1, 0, 1])),
        ("an unknown restriction", raw(terms, &[1, 8, 1, 3])),
        ("a false cosignature", cosigned(chain, &good[4], venue_key(1)).bytes().to_vec()),
        ("a blank cosignature", drafted(&[VenueId(0)])),
        ("an unknown cosigner", drafted(&[VenueId(2)])),
        ("no cosignature", raw(terms, &[0, 1, 0, 1, 5])),
        ("an empty list of cosigners", raw(terms, &[0, 0, 1, 5])),
        ("its own venue as a cosigner", with_cosigners(&[1])),
        ("one cosigner twice", with_cosigners(&[0, 0])),
        ("cosigners out of order", with_cosigners(&[2, 0])),
        ("16 cosigners", with_cosigners(&Vec::from_iter(2..18))),
        ("a label, as version 8 had them", raw(terms, &[0, 0, 1, 7, 1, 5])),
        ("a part that is cut short", raw(terms, &[0, 0, 0, 1, 5])),
        ("two parts", raw(terms, &[part(0, &[]), part(0, &[]), vec![1, 5]].concat())),
        ("a spare of 2^44", raw(terms, &[part(1 << 44, &[]), vec![1, 5]].concat())),
        ("a spare past 64 bits", raw(*good[2].terms(), &[part(1, &[]), vec![1, 5]].concat())),
        ("a number and no cosigner", raw(terms, &[part(0, &[7]), vec![1, 5]].concat())),
        ("a cosigner with no number", trade(&[])),
        ("a cosigner's number of 2^44", trade(&[1 << 44])),
        ("a cosigner and no deadline", raw(timeless, &[&[0, 1, 0, 1, 5][..], &[0; 64]].concat())),
        ("the format of protocol 9", of_protocol_9.bytes().to_vec()),
        ("an empty reference", raw(terms, &[1, 0x80, 5])),
        ("a reference with a line break", raw(terms, &[1, 0x81, b'\n', 5])),
        ("a reference of 65 characters", raw(terms, &[&[1, 0xc1], &[b'x'; 65][..], &[5]].concat())),
        ("two references", raw(terms, &[1, 0x81, b'x', 0x81, b'x', 5])),
        ("a zero delta", raw(terms, &[1, 0, 2, 1, 0, 2, 0])),
        ("one account twice", raw(terms, &[1, 0, 2, 1, 1, 1, 2])),
        ("a nonce past 64 bits", raw(*good[2].terms(), &[2, 5, 5])),
    ]
}

#[test]
fn headers() {
    let chain = chain();
    let (record, _) = first_height(&chain);
    let header = *record.header();
    let next = Header { height: Height(2), previous: header.digest(), ..header };
    let case = |why, descendants, signatures| {
        let certified =
            CertifiedHeader { header, certificate: Certificate { descendants, signatures } };
        let valid = certified.verify(&chain).is_ok();
        json!({"why": why, "valid": valid, "json": certified, "bytes": bytes(&certified)})
    };
    let mut swapped = sign(&chain, &header, &[0, 2]);
    swapped[1].0 = ValidatorId(3);
    pin(
        "headers",
        json!({
            "header": header,
            "bytes": bytes(&header),
            "digest": header.digest(),
            "signed_message": signed_message("tidewater/header", &chain, header.digest()),
            "certified": [
                case("f + 1 signatures", vec![], sign(&chain, &header, &[0, 2])),
                case("signatures on a descendant", vec![next], sign(&chain, &next, &[1, 3])),
                case("f signatures", vec![], sign(&chain, &header, &[0])),
                case("one signer twice", vec![], sign(&chain, &header, &[2, 2])),
                case("a signer outside the genesis", vec![], sign(&chain, &header, &[0, 4])),
                case("another validator's signature", vec![], swapped),
                case("a descendant that does not chain", vec![header], sign(&chain, &header, &[0, 2])),
            ],
            "height_record": bytes(&record),
        }),
    );
}

#[test]
fn receipts_and_other_answers() {
    let chain = chain();
    let (record, state) = first_height(&chain);
    let (tree, certified) = (HeightRecord::results_tree(&record.results), &record.certified);
    let receipt = |index| record.receipt(&tree, index);
    let proof = state.prove_nonces(VenueId(1)).unwrap();
    let nonces = NonceRead { certified: certified.clone(), proof };
    let mut doctored = receipt(1);
    doctored.result.outcomes =
        [Outcome::Ok].into_iter().chain(doctored.result.outcomes.iter().skip(1)).collect();

    let answers = [
        ("its receipt", 0, Answer::Committed(receipt(0))),
        ("its receipt", 1, Answer::Committed(receipt(1))),
        ("its receipt", 2, Answer::Committed(receipt(2))),
        ("the receipt of a batch that took a nonce", 3, Answer::Superseded(receipt(1))),
        ("a nonce unused after the deadline", 4, Answer::Expired(nonces.clone())),
        ("its receipt", 5, Answer::Committed(receipt(3))),
        ("its receipt", 6, Answer::Committed(receipt(4))),
        ("its receipt", 7, Answer::Committed(receipt(5))),
        ("a changed outcome", 1, Answer::Committed(doctored)),
        ("another batch's receipt", 3, Answer::Committed(receipt(1))),
        ("a receipt that shares no nonce", 3, Answer::Superseded(receipt(0))),
        ("a nonce unused before the deadline", 3, Answer::Expired(nonces.clone())),
    ];
    let (mut encoder, mut stream) = (ReplyEncoder::default(), Vec::new());
    for (_, index, answer) in &answers[..8] {
        encoder.put(*index, Reply::Final(answer.clone()), &mut stream);
    }
    let answers = answers.map(|(why, index, answer)| {
        let valid = answer.verify(&chain, &record.batches[index]).is_ok();
        json!({"why": why, "batch": index, "valid": valid, "json": answer})
    });
    let receipts = (0..record.results.len()).map(receipt).map(|receipt| {
        json!({"leaf": receipt.result.digest(), "json": receipt, "bytes": bytes(&receipt)})
    });
    let account = |id| -> Value {
        let read = AccountRead { certified: certified.clone(), proof: state.prove_account(id) };
        json!({"id": id, "account": read.verify(&chain, id).unwrap(), "bytes": bytes(&read)})
    };
    pin(
        "receipts",
        json!({
            "receipts": receipts.collect::<Vec<_>>(),
            "answers": answers,
            "request": bytes(&record.batches),
            "response": hex::encode(stream),
            "account_reads": [account(AccountId(6)), account(AccountId(602)), account(AccountId(603))],
            "nonce_read": {"venue": 1, "used": nonces.proof.leaf.used, "open": nonces.proof.leaf.open, "bytes": bytes(&nonces)},
        }),
    );
}
