//! A chain that goes through three epochs, and the forgeries that every verifier must refuse.
//!
//! Epoch 0 has validators 0 to 3. Epoch 1 has 0, 1, 2 and 5, and epoch 2 has 0, 1, 5 and 6. A
//! certificate needs two signatures, and a hand-over three.

use std::sync::Arc;

use bytes::Bytes;
use serde_json::{Value, json};
use tidewater_ledger::{Block, State, reference};
use tidewater_types::api::*;
use tidewater_types::*;

use crate::{bytes, genesis, pin, validator_key, venue_key};

const START: u64 = 1_800_000_000_000;

fn councillor_key(id: u16) -> SecretKey {
    SecretKey::from_seed([0xc0 + id as u8; 32])
}

fn validator(id: u16) -> Contribution {
    let host = format!("validator-{id}.example");
    let role =
        Role::Validator { address: format!("{host}:7400"), api: format!("https://{host}:7401") };
    Contribution::named(&validator_key(id), KeyUse::Real, role, &format!("Validator {id}"))
}

fn venue(key: u16, name: &str) -> Contribution {
    Contribution::named(&venue_key(key), KeyUse::Test, Role::Venue, name)
}

fn councillor(id: u16) -> Contribution {
    Contribution::sign(&councillor_key(id), KeyUse::Real, Role::Councillor)
}

/// The genesis of the other vectors, with names and a council of two out of three.
fn founding() -> Genesis {
    let council = Some(Council { threshold: 2, notice_s: 1, members: Vec::new() });
    let mut genesis = Genesis { validators: Vec::new(), venues: Vec::new(), council, ..genesis(4) };
    let venues = [venue(0, "North Exchange"), venue(1, "")];
    (0..4)
        .map(validator)
        .chain(venues)
        .chain((0..3).map(councillor))
        .for_each(|one| genesis.admit(one));
    genesis.check_members().unwrap();
    genesis
}

/// `signers` are the councillors' numbers, each with the number of the key that signs for it.
fn signed(mut decree: Decree, signers: &[(u8, u16)]) -> Decree {
    decree.signatures.clear();
    signers.iter().for_each(|&(number, key)| decree.sign(number, &councillor_key(key)));
    decree
}

fn certify(chain: &Chain, header: Header, descendants: &[Header], by: &[u16]) -> CertifiedHeader {
    let digest = descendants.last().unwrap_or(&header).digest();
    let sign = |&id: &u16| (ValidatorId(id), validator_key(id).sign(Kind::Header, chain, digest));
    let certificate = Certificate {
        descendants: descendants.to_vec(),
        signatures: by.iter().map(sign).collect(),
    };
    CertifiedHeader { header, certificate }
}

struct Story {
    epochs: Epochs,
    state: State,
    records: Vec<HeightRecord>,
    heights: Vec<Value>,
    /// The council's state as each height left it.
    reads: Vec<CouncilRead>,
    nonce: u64,
}

impl Story {
    fn batch(&mut self, venue: u16, key: u16, transactions: Value) -> Batch {
        let transactions: Vec<Instruction> = serde_json::from_value(transactions).unwrap();
        let (chain, first_nonce) = (self.epochs.latest(), Nonce(self.nonce));
        self.nonce += transactions.len() as u64;
        let (venue, valid_until) = (VenueId(venue), Timestamp(START + 60_000));
        let terms = BatchTerms { chain: chain.id(), venue, first_nonce, valid_until, after: None };
        Batch::sign(chain, &venue_key(key), terms, &transactions).unwrap()
    }

    fn decree(&self, serial: u64, orders: Value, contributions: &[Contribution]) -> Decree {
        let decree = Decree {
            chain: self.epochs.latest().id(),
            serial,
            hand_over: self.epochs.digest(),
            valid_until: Timestamp(START + 60_000),
            orders: serde_json::from_value(orders).unwrap(),
            contributions: contributions.to_vec(),
            signatures: Vec::new(),
        };
        signed(decree, &[(0, 0), (2, 2)])
    }

    fn carry(&mut self, decree: Decree) -> Batch {
        self.batch(0, 0, json!([{"decree": decree}]))
    }

    /// Executes a height, whose outcomes must be `expected`. `closing` is the serial of the decree
    /// that ends the epoch there.
    fn height(&mut self, batches: Vec<Batch>, expected: &str, closing: Option<u64>) {
        let (chain, last) =
            (self.epochs.latest().clone(), self.records.last().map(|one| *one.header()));
        Batch::verify_all(&batches, &chain).unwrap();
        assert!(last.is_none_or(|last| self.state.follow(&last)));
        let height = Height(self.records.len() as u64 + 1);
        let timestamp = Timestamp(START + 1000 * height.0);
        let first_position = last.map(|last| last.next_position()).unwrap_or_default();
        let block = Block { timestamp, first_position, batches: &batches };
        let results = reference::execute(&mut self.state, block).results;
        let outcomes = Vec::from_iter(results.iter().flat_map(|result| result.outcomes.iter()));
        assert_eq!(Vec::from_iter(outcomes.iter().map(Outcome::code)).join(" "), expected);

        let decree =
            closing.map(|serial| self.state.council().pending(serial).unwrap().decree.clone());
        let header = Header {
            height,
            previous: last.map_or(chain.id(), |last| last.digest()),
            timestamp,
            first_position,
            transactions: outcomes.len() as u64,
            order: Batch::order_digest(&batches),
            results: HeightRecord::results_tree(&results).root(),
            state: self.state.root(),
            resume: Header::resume_digest(&[]),
            epoch: self.state.epoch(),
            decree: decree.as_ref().map(|decree| decree.digest()),
        };
        let signers = chain.committee().members().map(|id| id.0);
        let signers = Vec::from_iter(signers.take(header.signatures_needed(chain.committee())));
        let certified = Arc::new(certify(&chain, header, &[], &signers));
        if let Some(decree) = decree {
            assert_eq!(
                self.epochs.push(HandOver { certified: certified.clone(), decree }),
                Ok(true)
            );
        }
        self.reads
            .push(CouncilRead { certified: certified.clone(), proof: self.state.prove_council() });
        let record = HeightRecord { certified, resume: Bytes::new(), batches, results };
        let council = self.state.council().digest();
        self.heights
            .push(json!({"outcomes": outcomes, "council": council, "record": bytes(&record)}));
        self.records.push(record);
    }

    fn header(&self, height: usize) -> Header {
        *self.records[height - 1].header()
    }

    /// What a verifier knows once it has the first `count` hand-overs.
    fn knowing(&self, count: usize) -> Epochs {
        let known = self.epochs.hand_overs()[..count].to_vec();
        Epochs::verified(self.chain(0).clone(), known, None).unwrap()
    }

    fn chain(&self, epoch: u64) -> &Arc<Chain> {
        self.epochs.chain(Epoch(epoch)).unwrap()
    }
}

fn story() -> Story {
    let chain = Arc::new(Chain::new(founding()).unwrap());
    let (state, epochs) = (State::genesis(chain.genesis()), Epochs::new(chain));
    let (records, heights, reads) = Default::default();
    let mut it = Story { epochs, state, records, heights, reads, nonce: 0 };

    // Height 1. Venue 1 is suspended, but only from the next height.
    let euro = json!({"name": "EUR", "decimals": 2, "venue": 0, "supply": 1000});
    let first = it.decree(1, json!([{"suspend": 1}, {"list": euro}]), &[]);
    let bad = [
        Decree { serial: 2, ..first.clone() },
        Decree { hand_over: Digest([7; 32]), ..first.clone() },
        signed(Decree { valid_until: Timestamp(START), ..first.clone() }, &[(0, 0), (2, 2)]),
        signed(first.clone(), &[(0, 0)]),
        signed(first.clone(), &[(0, 0), (1, 0)]),
        Decree { signatures: vec![first.signatures[0]; 2], ..first.clone() },
        it.decree(1, json!([{"suspend": 0}, {"unseat": 3}]), &[]),
    ];
    let mut batches =
        Vec::from_iter(bad.into_iter().chain([first.clone(), first]).map(|one| it.carry(one)));
    batches.push(it.batch(
        1,
        1,
        json!([{"settle": [[1, -5], [2, 5]]}, {"open": {"asset": 2}}, {"open": {"asset": 0}}]),
    ));
    let refused =
        "wrong_serial wrong_epoch decree_expired not_approved not_approved not_approved bad_orders";
    it.height(batches, &format!("{refused} ok wrong_serial ok unknown_asset ok"), None);

    // Height 2. The suspended venue carries a decree, of which a rival follows.
    let orders = json!([{"unseat": 3}, {"seat": 5}, {"rekey": 1}, {"resume": 1}, {"admit": 2}]);
    let second =
        it.decree(2, orders, &[validator(5), venue(3, "South Exchange"), venue(2, "East")]);
    let rival = it.decree(3, json!([{"seat": 4}]), &[validator(4)]);
    let batches = vec![
        it.batch(1, 1, json!([{"noop": {}}, {"settle": [[1, -5], [2, 5]]}])),
        it.batch(0, 0, json!([{"settle": [[301, -1], [302, 1]]}, {"settle": [[0, -1], [1, 1]]}, {"open": {"asset": 2}}])),
        it.batch(1, 1, json!([{"decree": second, "ref": "minute 12"}])),
        it.carry(rival.clone()),
    ];
    it.height(batches, "suspended suspended suspended ok ok ok ok", None);
    let batches = vec![it.batch(1, 1, json!([{"noop": {}}]))];
    it.height(batches, "suspended", Some(2));

    // Height 4, the first of epoch 1. The new venue has none of the mandates of "all".
    let orders = json!([
        {"unseat": 2}, {"seat": 6}, {"remove": 2}, {"council": {"threshold": 2, "size": 2}},
        {"set": {"checkpoint_heights": 512, "notice_s": 0}}, {"version": 100},
    ]);
    let fourth = it.decree(4, orders, &[validator(6), councillor(3), councillor(0)]);
    let batches = vec![
        it.batch(1, 3, json!([{"settle": [[1, -5], [2, 5]]}])),
        it.batch(2, 2, json!([{"settle": [[0, -1], [1, 1]]}, {"open": {"asset": 2}}])),
        it.carry(signed(Decree { serial: 4, ..rival }, &[(0, 0), (2, 2)])),
        it.carry(fourth),
    ];
    it.height(batches, "ok not_authorised ok wrong_epoch ok", None);
    it.height(Vec::new(), "", None);
    it.height(Vec::new(), "", Some(4));

    // Height 7, the first of epoch 2. The former councillors count for nothing.
    let former = it.decree(5, json!([{"suspend": 2}]), &[]);
    let present = signed(former.clone(), &[(0, 3), (1, 0)]);
    let batches = vec![it.carry(former), it.carry(present)];
    it.height(batches, "not_approved ok", None);
    it
}

fn hand_over_cases(it: &Story) -> Vec<Value> {
    let case =
        |why: &str, known: usize, hand_over: HandOver, expected: Result<bool, ProofError>| {
            let mut epochs = it.knowing(known);
            assert_eq!(epochs.push(hand_over.clone()), expected, "{why}");
            assert_eq!(epochs.epoch().0, known as u64 + u64::from(expected == Ok(true)), "{why}");
            let valid = expected.is_ok();
            json!({"why": why, "known": known, "valid": valid, "bytes": bytes(&hand_over)})
        };
    let [first, second] = [0, 1].map(|at| it.epochs.hand_overs()[at].clone());
    let (last, decree) = (*second.header(), Decree::clone(&second.decree));
    let with = |certified| HandOver { certified: Arc::new(certified), ..second.clone() };
    let resigned = |header: Header, decree: Decree| {
        let header = Header { decree: Some(decree.digest()), ..header };
        HandOver { decree: Arc::new(decree), ..with(certify(it.chain(1), header, &[], &[0, 1, 2])) }
    };
    let approved = |decree| signed(decree, &[(0, 0), (2, 2)]);
    let invented = Decree {
        contributions: vec![validator(3), councillor(3), councillor(0)],
        ..decree.clone()
    };
    let ledger_only = Decree {
        orders: vec![Order::Suspend(VenueId(0))],
        contributions: vec![],
        ..decree.clone()
    };
    let after = Header { height: last.height + 1, previous: last.digest(), decree: None, ..last };

    use ProofError::*;
    let no_council = Err(BadHandOver("is not signed by enough of the council"));
    let unlinked = Err(BadHandOver("does not follow the one before"));
    let outside = Err(OutsideEpoch(Epoch(1)));
    vec![
        case("the first", 0, first.clone(), Ok(true)),
        case("the second", 1, second.clone(), Ok(true)),
        case("one that is known", 2, first, Ok(false)),
        case("the second without the first", 0, second.clone(), Err(UnknownEpoch(Epoch(1)))),
        case(
            "only f + 1 signatures",
            1,
            with(certify(it.chain(1), last, &[], &[0, 1])),
            Err(TooFewSigners { found: 2, needed: 3 }),
        ),
        case(
            "a retired key in the quorum",
            1,
            with(certify(it.chain(1), last, &[], &[0, 1, 3])),
            Err(BadSigners),
        ),
        case(
            "signatures for the epoch before",
            1,
            with(certify(it.chain(0), last, &[], &[0, 1, 2])),
            Err(BadSignature),
        ),
        case(
            "a quorum on a descendant",
            1,
            with(certify(it.chain(1), last, &[after], &[0, 1, 2])),
            Err(Irrelevant("has headers beyond the end of its epoch")),
        ),
        case(
            "a decree that the header does not name",
            1,
            HandOver { decree: Arc::new(approved(invented.clone())), ..second.clone() },
            Err(Mismatch("decree")),
        ),
        case(
            "a quorum, and a decree that the council did not sign",
            1,
            resigned(last, invented),
            no_council,
        ),
        case(
            "too few councillors",
            1,
            resigned(last, signed(decree.clone(), &[(0, 0)])),
            no_council,
        ),
        case(
            "one councillor twice",
            1,
            resigned(last, Decree { signatures: vec![decree.signatures[0]; 2], ..decree.clone() }),
            no_council,
        ),
        case(
            "the councillors that it appoints",
            1,
            resigned(last, signed(decree.clone(), &[(0, 3), (1, 0)])),
            no_council,
        ),
        case(
            "a decree of the epoch before",
            1,
            resigned(last, approved(Decree { hand_over: decree.chain, ..decree.clone() })),
            unlinked,
        ),
        case(
            "a decree of another chain",
            1,
            resigned(last, approved(Decree { chain: Digest([7; 32]), ..decree.clone() })),
            unlinked,
        ),
        case(
            "a decree that changes no charter",
            1,
            resigned(last, approved(ledger_only)),
            Err(BadHandOver("gives no new charter")),
        ),
        case(
            "a height in the epoch before",
            1,
            resigned(Header { height: Height(3), ..last }, decree.clone()),
            outside,
        ),
        case(
            "a time in the epoch before",
            1,
            resigned(Header { timestamp: Timestamp(START), ..last }, decree.clone()),
            outside,
        ),
        case(
            "a rival of one that is known",
            2,
            resigned(Header { height: Height(9), ..last }, decree.clone()),
            Err(RivalHandOver(Epoch(1))),
        ),
    ]
}

fn header_cases(it: &Story) -> Vec<Value> {
    let case =
        |why: &str, known: usize, certified: CertifiedHeader, expected: Result<(), ProofError>| {
            assert_eq!(it.knowing(known).verify(&certified), expected, "{why}");
            let valid = expected.is_ok();
            json!({"why": why, "known": known, "valid": valid, "bytes": bytes(&certified)})
        };
    let [second, end, fourth, fifth] = [2, 3, 4, 5].map(|height| it.header(height));
    // In epoch 0, validator 0 is a sitting liar and the key of validator 3 has leaked.
    let old = |header| certify(it.chain(0), header, &[], &[0, 3]);
    let new = |header| certify(it.chain(1), header, &[], &[0, 5]);
    let no_decree = Header { decree: None, ..end };
    let beyond = Header { height: Height(4), previous: no_decree.digest(), ..no_decree };

    use ProofError::*;
    let [outside_0, outside_1] = [0, 1].map(|epoch| Err(OutsideEpoch(Epoch(epoch))));
    let too_few = Err(TooFewSigners { found: 2, needed: 3 });
    let crosses = Err(Irrelevant("has headers beyond the end of its epoch"));
    vec![
        case("of the latest epoch", 1, new(fifth), Ok(())),
        case("of an epoch that has ended", 2, old(second), Ok(())),
        case(
            "the last of its epoch, with a quorum",
            0,
            certify(it.chain(0), end, &[], &[0, 1, 3]),
            Ok(()),
        ),
        case(
            "a quorum on the last as a descendant",
            1,
            certify(it.chain(0), second, &[end], &[0, 1, 3]),
            Ok(()),
        ),
        case("of an epoch that is not known", 0, new(fifth), Err(UnknownEpoch(Epoch(1)))),
        case("the last of its epoch, with f + 1", 0, old(end), too_few),
        case(
            "f + 1 on the last as a descendant",
            0,
            certify(it.chain(0), second, &[end], &[0, 3]),
            too_few,
        ),
        case(
            "a descendant in the next epoch",
            1,
            certify(it.chain(1), end, &[fourth], &[0, 1, 2]),
            crosses,
        ),
        case(
            "a retired key in the new epoch",
            1,
            certify(it.chain(1), fifth, &[], &[0, 3]),
            Err(BadSigners),
        ),
        case(
            "signatures for the epoch before",
            1,
            certify(it.chain(0), fifth, &[], &[0, 1]),
            Err(BadSignature),
        ),
        case(
            "the old epoch, at a later height",
            1,
            old(Header { height: Height(5), ..second }),
            outside_0,
        ),
        case(
            "the old epoch, at a later time",
            1,
            old(Header { timestamp: fifth.timestamp, ..second }),
            outside_0,
        ),
        case(
            "the old epoch, at a later position",
            1,
            old(Header { first_position: fifth.first_position, ..second }),
            outside_0,
        ),
        case("the old epoch's last height, without its decree", 1, old(no_decree), outside_0),
        case(
            "the old epoch's last but one, altered",
            1,
            old(Header { state: end.state, ..second }),
            outside_0,
        ),
        case(
            "an earlier end of the old epoch",
            1,
            certify(
                it.chain(0),
                Header { height: Height(1), decree: end.decree, ..second },
                &[],
                &[0, 1, 3],
            ),
            outside_0,
        ),
        case(
            "descendants that leave the old epoch",
            1,
            certify(it.chain(0), second, &[no_decree, beyond], &[0, 3]),
            outside_0,
        ),
        case(
            "the new epoch, at an earlier height",
            1,
            new(Header { height: Height(3), ..fifth }),
            outside_1,
        ),
        case(
            "the new epoch, at an earlier time",
            1,
            new(Header { timestamp: second.timestamp, ..fifth }),
            outside_1,
        ),
        case(
            "the new epoch, at an earlier position",
            1,
            new(Header { first_position: Position(0), ..fifth }),
            outside_1,
        ),
        case(
            "a first height that does not follow the hand-over",
            1,
            new(Header { previous: second.digest(), ..fourth }),
            outside_1,
        ),
    ]
}

#[test]
fn epochs() {
    let it = story();
    let hand_overs = it.epochs.hand_overs().iter().zip(1..).map(|(one, epoch)| {
        let (chain, decree) = (it.chain(epoch), &one.decree);
        let validators = Vec::from_iter(chain.validators());
        json!({
            "json": one, "bytes": bytes(one), "digest": one.digest(),
            "decree": {"bytes": bytes(decree), "digest": decree.digest()},
            "next": {"charter": chain.charter(), "bytes": bytes(chain.charter()), "validators": validators},
        })
    });
    let reads = [2, 3, 7].map(|height| {
        let read = &it.reads[height - 1];
        json!({"bytes": bytes(read), "next_height_finds": read.verify(&it.epochs).unwrap()})
    });

    // A venue that knows only the genesis is answered at height 4.
    let (record, mut encoder, mut response) =
        (&it.records[3], ReplyEncoder::knowing(Epoch(0)), Vec::new());
    let receipt = record.receipt(&HeightRecord::results_tree(&record.results), 0);
    let reply = Reply::Final(Answer::Committed(receipt));
    encoder.put_hand_overs(&it.knowing(1), &mut response);
    encoder.put(0, reply.clone(), &mut response);
    encoder.put_hand_overs(&it.knowing(1), &mut response);
    let mut decoder = ReplyDecoder::new(record.batches[..1].to_vec());
    decoder.push(&response);
    assert_eq!((decoder.pop(), decoder.pop()), (Ok(Some((0, reply))), Ok(None)));
    assert_eq!(decoder.take_hand_overs(), it.epochs.hand_overs()[..1]);

    pin(
        "epochs",
        json!({
            "genesis": it.chain(0).genesis(),
            "chain_id": it.chain(0).id(),
            "first_charter": it.chain(0).charter(),
            "heights": it.heights,
            "hand_overs": Vec::from_iter(hand_overs),
            "page": bytes(&EpochsPage::of(&it.epochs, Epoch(0))),
            "council_reads": reads,
            "request": bytes(&record.batches[..1].to_vec()),
            "response": hex::encode(response),
            "hand_over_cases": hand_over_cases(&it),
            "header_cases": header_cases(&it),
        }),
    );
}

#[test]
fn a_trusted_digest_refuses_a_list_that_is_cut_short() {
    let it = story();
    let (all, digest) = (it.epochs.hand_overs(), Some(it.epochs.digest()));
    let verified = |list: &[HandOver]| Epochs::verified(it.chain(0).clone(), list.to_vec(), digest);
    assert_eq!(verified(all).unwrap().epoch(), Epoch(2));
    assert_eq!(verified(&all[..1]).unwrap_err(), ProofError::Untrusted);
}

#[test]
fn only_validators_sign_their_epoch_and_only_they_notice_the_rehearsal_version() {
    let it = story();
    let orders = json!([{"version": protocol::REHEARSAL_VERSION}]);
    let rehearsal = it.chain(0).next(&it.decree(1, orders, &[])).unwrap();
    let agree = |kind, [one, other]: [&Chain; 2]| {
        let [first, second] = [one, other].map(|chain| venue_key(0).sign(kind, chain, chain.id()));
        first == second
    };
    use Kind::*;
    for kind in [Batch, Credential, Delegation, Decree, Header, Vertex, Parcel] {
        let is_a_validators = matches!(kind, Header | Vertex | Parcel);
        assert_eq!(agree(kind, [it.chain(0), it.chain(1)]), !is_a_validators, "{kind:?}");
        assert_eq!(agree(kind, [it.chain(1), &rehearsal]), !matches!(kind, Vertex | Parcel));
    }
    assert_eq!(
        (it.chain(1).check_runnable(false), rehearsal.check_runnable(true)),
        (Ok(()), Ok(()))
    );
    assert_eq!(rehearsal.check_runnable(false), Err(Unrunnable::Version(rehearsal.version())));
    for set in [json!({"checkpoint_heights": 0}), json!({"checkpoint_height": 1})] {
        let next = it.chain(0).next(&it.decree(1, json!([{"set": set}]), &[])).unwrap();
        assert!(matches!(next.check_runnable(true), Err(Unrunnable::Parameter(_))));
    }
}

#[test]
fn a_checked_batch_stays_checked_in_the_next_epoch_unless_a_signers_key_has_changed() {
    let it = story();
    let checked = Batch::verify_all(&it.records[1].batches[..2], it.chain(0)).unwrap();
    let carried = checked.into_iter().map(|one| one.carried_over(it.chain(0), it.chain(1)));
    assert_eq!(
        Vec::from_iter(carried.map(|one| one.ok().map(|one| one.epoch()))),
        [None, Some(Epoch(1))]
    );
}

/// Each batch is given with its answer at the last height, if a proof of expiry there is one.
#[test]
fn fences() {
    let chain = Arc::new(Chain::new(founding()).unwrap());
    let (state, epochs) = (State::genesis(chain.genesis()), Epochs::new(chain.clone()));
    let (records, heights, reads) = Default::default();
    let mut it = Story { epochs, state, records, heights, reads, nonce: 1000 };
    let terms = |venue, nonce, life_ms| {
        let (venue, first_nonce, valid_until) =
            (VenueId(venue), Nonce(nonce), Timestamp(START + life_ms));
        BatchTerms { chain: chain.id(), venue, first_nonce, valid_until, after: None }
    };
    let fence = |venue, nonce, ending, life_ms| {
        let terms = terms(venue, nonce, life_ms);
        Batch::fence(&chain, &venue_key(venue), terms, Generation(ending)).unwrap()
    };
    // Venue 0's, and venue 1 co-signs it if two generations are named.
    let noop = |nonce, named: &[u64]| {
        let (terms, cosigners) = (terms(0, nonce, 60_000), &[VenueId(1)][..named.len() - 1]);
        let (named, noop) =
            (named.iter().copied().map(Generation).collect(), [Transaction::Noop {}]);
        let batch =
            Batch::in_generations(&chain, &venue_key(0), terms, named, None, cosigners, &noop);
        let batch = batch.unwrap();
        batch.cosigned(&chain, VenueId(1), &venue_key(1)).unwrap_or(batch)
    };
    let (winner, loser) = (fence(0, 900, 0, 60_000), fence(0, 901, 0, 60_000));
    let (late, too_far) = (fence(0, 902, 0, 999), fence(0, 903, u64::MAX - 1, 60_000));

    // A fence acts at its own place. One that is late, names a later generation or comes second does not.
    let before = [late, too_far, noop(9, &[1]), noop(0, &[0]), noop(1, &[0, 0])];
    let after = [winner.clone(), loser, noop(2, &[0]), noop(3, &[0, 0]), noop(4, &[1])];
    it.height([before, after].concat(), "ok ok ok", None);
    // A replayed fence does nothing. A cosigner's ends its cosignatures, even while it is suspended.
    let suspension = it.decree(1, json!([{"suspend": 1}]), &[]);
    let carrier = it.batch(1, 1, json!([{"decree": suspension}]));
    it.height(vec![winner.clone(), noop(5, &[1, 0]), carrier], "ok ok", None);
    it.height(
        vec![fence(1, 1000, 0, 60_000), noop(6, &[1, 0]), noop(7, &[1, 1])],
        "suspended",
        None,
    );

    let certified = it.records[2].certified.clone();
    let read = NonceRead { certified, proof: it.state.prove_nonces(VenueId(0)).unwrap() };
    let begun =
        state::Fence { generation: Generation(1), session: Session(0), batch: winner.digest() };
    assert_eq!(read.proof.leaf.fence, Some(begun));
    assert_eq!(read.proof.leaf.used.runs().map(|run| run.end().0).collect::<Vec<_>>(), [1, 5, 7]);
    let mut known = KnownGenerations::default();
    it.records.iter().for_each(|record| known.learn(record));
    assert_eq!([0, 1].map(|venue| known.of(VenueId(venue)).generation), [Generation(1); 2]);

    let answers = [
        ("a fence that has acted", winner, true),
        ("a batch of an ended generation", noop(2, &[0]), true),
        ("one that committed before the fence", noop(0, &[0]), false),
        ("one of the present generation", noop(9, &[1]), false),
        ("one of a later generation", noop(9, &[2]), false),
        ("one that only a cosigner has fenced", noop(6, &[1, 0]), false),
    ];
    let answers = answers.map(|(why, batch, expired)| {
        assert_eq!(Answer::Expired(read.clone()).verify(&chain, &batch).is_ok(), expired, "{why}");
        let json = BatchJson::from(&batch);
        assert_eq!(Batch::try_from(json.clone()).as_ref(), Ok(&batch));
        json!({"why": why, "bytes": hex::encode(batch.bytes()), "json": json, "expired": expired})
    });
    pin(
        "fences",
        json!({
            "genesis": chain.genesis(),
            "first_charter": {"version": chain.version()},
            "heights": it.heights,
            "nonce_read": {"venue": 0, "fence": begun, "bytes": bytes(&read)},
            "answers": answers,
        }),
    );
}

/// The same for sessions.
#[test]
fn sessions() {
    let chain = Arc::new(Chain::new(founding()).unwrap());
    let (state, epochs) = (State::genesis(chain.genesis()), Epochs::new(chain.clone()));
    let (records, heights, reads) = Default::default();
    let mut it = Story { epochs, state, records, heights, reads, nonce: 1000 };
    let terms = |nonce| {
        let (first_nonce, valid_until) = (Nonce(nonce), Timestamp(START + 60_000));
        BatchTerms { chain: chain.id(), venue: VenueId(0), first_nonce, valid_until, after: None }
    };
    let token = |generation, session| FencingToken {
        generation: Generation(generation),
        session: Session(session),
    };
    let (key, noop) = (venue_key(0), [Transaction::Noop {}]);
    let fence = |nonce, ending| Batch::session_fence(&chain, &key, terms(nonce), ending).unwrap();
    let alone =
        |nonce, named| Batch::in_session(&chain, &key, terms(nonce), named, None, &noop).unwrap();
    let trade = |nonce| {
        let draft = Batch::draft(&chain, &key, terms(nonce), &[VenueId(1)], &noop).unwrap();
        draft.cosigned(&chain, VenueId(1), &venue_key(1)).unwrap()
    };
    let plain = |nonce| Batch::sign(&chain, &key, terms(nonce), &noop).unwrap();

    // A fence that names a later session or generation, or comes second, does nothing.
    let before = [
        fence(900, token(0, 1)),
        fence(901, token(1, 0)),
        alone(9, token(0, 1)),
        alone(0, token(0, 0)),
    ];
    let after = [
        fence(902, token(0, 0)),
        fence(903, token(0, 0)),
        alone(1, token(0, 0)),
        alone(2, token(0, 1)),
    ];
    it.height([before, after].concat(), "ok ok", None);
    // What names no session outlives it.
    it.height(vec![fence(904, token(0, 1)), trade(3), plain(4)], "ok ok", None);
    // A new generation begins in session 0, and a fence of the old one is dead whatever its session.
    let (recovery, last) =
        (Batch::fence(&chain, &key, terms(905), Generation(0)).unwrap(), fence(907, token(1, 0)));
    let batches = [
        recovery,
        fence(906, token(0, 0)),
        alone(5, token(0, 0)),
        alone(6, token(1, 0)),
        last.clone(),
    ];
    it.height(batches.into(), "ok", None);

    let certified = it.records[2].certified.clone();
    let read = NonceRead { certified, proof: it.state.prove_nonces(VenueId(0)).unwrap() };
    assert_eq!((read.token(), read.proof.leaf.fence.unwrap().batch), (token(1, 1), last.digest()));
    assert_eq!(read.proof.leaf.used.runs().map(|run| run.end().0).collect::<Vec<_>>(), [0, 4, 6]);
    let mut known = KnownGenerations::default();
    let learnt = it.records.iter().map(|record| {
        known.learn(record);
        known.of(VenueId(0))
    });
    assert_eq!(Vec::from_iter(learnt), [token(0, 1), token(0, 2), token(1, 1)]);

    let unnamed =
        Batch::in_generations(&chain, &key, terms(9), vec![Generation(1)], None, &[], &noop);
    let answers = [
        ("a fence that has acted", last, true),
        ("a batch of an ended session", alone(9, token(1, 0)), true),
        ("one of a later session of an ended generation", alone(9, token(0, 7)), true),
        ("one that committed before the fence", alone(6, token(1, 0)), false),
        ("one of the present session", alone(9, token(1, 1)), false),
        ("one of a later generation", alone(9, token(2, 0)), false),
        ("one that names no session", unnamed.unwrap(), false),
    ];
    let answers = answers.map(|(why, batch, expired)| {
        assert_eq!(Answer::Expired(read.clone()).verify(&chain, &batch).is_ok(), expired, "{why}");
        let json = BatchJson::from(&batch);
        assert_eq!(Batch::try_from(json.clone()).as_ref(), Ok(&batch));
        json!({"why": why, "bytes": hex::encode(batch.bytes()), "json": json, "expired": expired})
    });
    pin(
        "sessions",
        json!({
            "genesis": chain.genesis(),
            "first_charter": {"version": chain.version()},
            "heights": it.heights,
            "nonce_read": {"venue": 0, "fence": read.proof.leaf.fence, "bytes": bytes(&read)},
            "answers": answers,
        }),
    );
}
