//! A value has one encoding, and no bytes make a decoder panic.

use std::fmt::Debug;

use bytes::Bytes;
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::select;
use serde_json::json;
use tidewater_types::api::*;
use tidewater_types::*;

use crate::fixture::*;

fn transaction() -> impl Strategy<Value = Transaction> {
    let delta = prop_oneof![1..=i64::MAX, -i64::MAX..0, 1..100i64];
    let posting = |(account, delta)| Posting { account: AccountId(account), delta };
    let (low, high) = ((0..9u32).prop_map(AccountId), (9..=u32::MAX).prop_map(AccountId));
    let any_account = || any::<u32>().prop_map(AccountId);
    prop_oneof![
        btree_map(any::<u32>(), delta, 2..40)
            .prop_map(move |all| Transaction::Settle(all.into_iter().map(posting).collect())),
        (low.clone(), high.clone(), 0..=i64::MAX).prop_map(|(from, to, keep)| Transaction::Sweep {
            from,
            to,
            keep
        }),
        any::<u16>().prop_map(|asset| Transaction::Open { asset: AssetId(asset) }),
        (high.clone(), any::<u16>().prop_map(VenueId), any::<bool>())
            .prop_map(|(account, venue, allow)| Transaction::Mandate { account, venue, allow }),
        (low, proptest::option::of(high))
            .prop_map(|(account, from)| Transaction::Funder { account, from }),
        Just(Transaction::Noop {}),
        (any_account(), any::<u16>().prop_map(VenueId))
            .prop_map(|(account, venue)| Transaction::Cap { account, venue }),
        (any_account(), 0..=i64::MAX)
            .prop_map(|(meter, room)| Transaction::Room(RoomChange::set(meter, room))),
        (any_account(), -i64::MAX..=i64::MAX)
            .prop_map(|(meter, delta)| Transaction::Room(RoomChange::add(meter, delta))),
        (any_account(), select(&[Restriction::None, Restriction::Debits, Restriction::All][..]))
            .prop_map(|(account, to)| Transaction::Restrict { account, to }),
    ]
}

fn instruction() -> impl Strategy<Value = Instruction> {
    let reference = "[ -~]{1,64}".prop_map(|text| Reference::new(&text).unwrap());
    (transaction(), proptest::option::of(reference))
        .prop_map(|(transaction, reference)| Instruction { transaction, reference })
}

/// Whatever decodes must be the one encoding of what it decodes to.
fn assert_canonical<T: Wire + Debug>(bytes: &[u8]) {
    if let Ok(value) = T::decode(&Bytes::copy_from_slice(bytes)) {
        assert_eq!(value.encode(), bytes, "{value:?}");
    }
}

fn decode<T: Wire>(bytes: &'static [u8]) -> Result<T, DecodeError> {
    T::decode(&Bytes::from_static(bytes))
}

#[test]
fn integers_have_no_padding_and_fit_their_type() {
    assert_eq!(decode::<u64>(&[0xac, 0x02]), Ok(300));
    assert_eq!(decode::<i64>(&[3]), Ok(-2));
    assert_eq!(decode::<u64>(&[0x80]), Err(DecodeError::Truncated));
    assert_eq!(decode::<u64>(&[1, 0]), Err(DecodeError::Trailing));
    assert!(decode::<u64>(&[0x81, 0]).is_err());
    assert!(decode::<u64>(&[255, 255, 255, 255, 255, 255, 255, 255, 255, 2]).is_err());
    assert!(decode::<u16>(&[0x80, 0x80, 0x04]).is_err());
    assert!(decode::<bool>(&[2]).is_err());
    assert_eq!(decode::<Vec<u8>>(&[255, 255, 255, 255, 15]), Err(DecodeError::Truncated));
}

#[test]
fn an_amount_is_read_from_a_number_or_digits_and_written_as_digits() {
    let read = |delta| serde_json::from_value::<Posting>(json!([1, delta]));
    assert_eq!(json!(read(json!(-5)).unwrap()), json!([1, "-5"]));
    assert_eq!(read(json!("-9223372036854775807")).unwrap().delta, -i64::MAX);
    for bad in [json!("+5"), json!(" 5"), json!(""), json!("1e3"), json!(1.0), json!(u64::MAX)] {
        assert!(read(bad.clone()).is_err(), "{bad}");
    }
}

#[test]
fn a_transaction_in_json_may_have_a_reference_and_no_other_key() {
    let read = |text: &str| serde_json::from_str::<Instruction>(text);
    let named = Transaction::Noop {}.with_reference(Reference::new("T \"4711\"").unwrap());
    assert_eq!(read(r#"{"noop": {}, "ref": "T \"4711\""}"#).unwrap(), named);
    assert_eq!(read(r#"{"ref": "T \"4711\"", "noop": {}}"#).unwrap(), named);
    let long = |count| format!(r#"{{"noop": {{}}, "ref": "{}"}}"#, "x".repeat(count));
    assert!(read(&long(64)).is_ok());
    for bad in [
        &long(0),
        &long(65),
        r#"{"noop": {}, "ref": "é"}"#,
        r#"{"noop": {}, "ref": "\u007f"}"#,
        r#"{"noop": {}, "ref": null}"#,
        r#"{"noop": {}, "ref": 4711}"#,
        r#"{"noop": {}, "ref": "a", "ref": "b"}"#,
        r#"{"noop": {}, "reference": "a"}"#,
        r#"{"noop": {}, "noop": {}}"#,
        r#"{"noop": {"ref": "a"}}"#,
        r#"{"ref": "a"}"#,
        r#""noop""#,
    ] {
        assert!(read(bad).is_err(), "{bad}");
    }
}

#[test]
fn a_room_is_set_or_added_to_but_not_both() {
    let is_good = |fields: &str| {
        let read = serde_json::from_str::<Instruction>(&format!(r#"{{"room": {{{fields}}}}}"#));
        read.is_ok_and(|room| room.check().is_ok())
    };
    for good in [r#""set": 0"#, r#""add": 0"#, r#""add": "-9223372036854775807""#] {
        assert!(is_good(&format!(r#""meter": 1, {good}"#)), "{good}");
    }
    for bad in [
        r#""set": -1"#,
        r#""set": 9223372036854775808"#,
        r#""add": -9223372036854775808"#,
        r#""set": 1, "add": 1"#,
        r#""set": 1, "add": null"#,
        r#""set": 1, "keep": 1"#,
    ] {
        assert!(!is_good(&format!(r#""meter": 1, {bad}"#)), "{bad}");
    }
    assert!(!is_good(r#""meter": 1"#));
}

/// These are the bytes that protocol 4 gave, before there were references, cosigners or decimals.
#[test]
fn a_batch_that_uses_no_addition_keeps_its_bytes_and_digest() {
    let bytes = hex::decode(
        "de6938beb97a1f02847d157a5c49476a9f1e31c44539687301f3cf3e2df1f9bb0100a0bcf2c2b13400080002\
         01e70700e807000402df1203e012ad020eae020d010405c801020103060001040601070408000532e5542826\
         f9fda76c6763c67d3fc83b8ab1c776f75d19d7373ce4103044182a9b79b901e214a15ef6ac1167409f4d5a4a\
         c8db42d23f20da7cd4c9fdef518609",
    )
    .unwrap();
    let batch = Batch::parse(bytes.clone().into()).unwrap();
    assert_eq!(
        batch.digest().to_string(),
        "20586d51f7d545a34310b2ffa78b3b3e3a586c370ddb678cbcdb70ff89dfeae5"
    );
    assert_eq!(Batch::try_from(BatchJson::from(&batch)).unwrap().bytes(), &bytes);
}

#[test]
fn a_reply_stream_sends_a_certificate_once_and_survives_any_cutting() {
    let chain = chain("streams", 4);
    let batches: Vec<_> = (0..3).map(|nonce| noops(&chain, terms(&chain, nonce), 1)).collect();
    let record = height(&chain, &batches[..2], &[0, 1]);
    let replies = [
        (1, Reply::Final(Answer::Committed(receipt(&record, 1)))),
        (2, Reply::NotFinal(Progress::Dropped(DropReason::AfterUnused))),
        (0, Reply::Final(Answer::Committed(receipt(&record, 0)))),
    ];
    let (mut encoder, mut bytes) = (ReplyEncoder::default(), Vec::new());
    replies.iter().for_each(|(index, reply)| encoder.put(*index, reply.clone(), &mut bytes));
    let signature = record.certified.certificate.signatures[0].1;
    assert_eq!(bytes.windows(64).filter(|window| **window == signature.0).count(), 1);

    for size in 1..bytes.len() {
        let (mut decoder, mut decoded) = (ReplyDecoder::new(batches.clone()), Vec::new());
        for piece in bytes.chunks(size) {
            decoder.push(piece);
            decoded.extend(std::iter::from_fn(|| decoder.pop().unwrap()));
        }
        assert_eq!(decoded, replies);
    }
}

#[test]
fn a_reply_stream_cannot_go_on_for_ever() {
    let chain = chain("streams", 4);
    let batch = noops(&chain, terms(&chain, 0), 1);
    let (mut header, mut pending, mut stray) = (Vec::new(), Vec::new(), Vec::new());
    put_frame(&(0u8, height(&chain, &[], &[0, 1]).certified), &mut header);
    ReplyEncoder::default().put(0, Reply::NotFinal(Progress::Pending), &mut pending);
    ReplyEncoder::default().put(1, Reply::NotFinal(Progress::Pending), &mut stray);
    for bytes in [header.repeat(2), pending.repeat(2), stray, vec![0xff; 4]] {
        let mut decoder = ReplyDecoder::new(vec![batch.clone()]);
        decoder.push(&bytes);
        assert!(decoder.pop().and_then(|_| decoder.pop()).is_err());
    }
}

proptest! {
    /// One that has eight bytes or more to go on is read a word at a time.
    #[test]
    fn an_integer_reads_the_same_whatever_follows_it(
        mut bytes in vec(prop_oneof![Just(0x80u8), 0x80..=0xffu8], 0..10),
        last in prop_oneof![0..2u8, 0..0x80u8],
        after: [u8; 8],
    ) {
        bytes.push(last);
        let followed = Bytes::from([&bytes[..], &after].concat());
        let alone = u64::decode(&bytes.clone().into());
        prop_assert_eq!(<(u64, [u8; 8])>::decode(&followed), alone.map(|value| (value, after)));
        assert_canonical::<u64>(&bytes);
        prop_assert!(alone.is_ok() || last == 0 || bytes.len() == 10);
    }

    #[test]
    fn integers_round_trip(unsigned: u64, signed: i64, shift in 0..64u32) {
        let pair = (unsigned >> shift, signed >> shift);
        prop_assert_eq!(Wire::decode(&pair.encode()), Ok(pair));
    }

    #[test]
    fn a_batch_round_trips_through_bytes_and_json(
        transactions in vec(instruction(), 1..20),
        nonce in 0..u64::MAX - 20,
        after: Option<u64>,
    ) {
        let chain = chain("batches", 1);
        let terms = BatchTerms { after: after.map(Nonce), ..terms(&chain, nonce) };
        let batch = Batch::sign(&chain, &venue_key(), terms, &transactions).unwrap();
        prop_assert!(batch.unpack().transactions().eq(transactions.iter().map(|one| one.transaction.as_ref())));
        prop_assert!(batch.instructions().eq(transactions));
        prop_assert_eq!(*batch.terms(), terms);
        let json: BatchJson = serde_json::from_value(json!(BatchJson::from(&batch))).unwrap();
        prop_assert_eq!(Batch::try_from(json), Ok(batch));
    }

    #[test]
    fn a_changed_batch_is_malformed_or_unsigned(
        transactions in vec(instruction(), 1..5),
        at: prop::sample::Index,
        flip in 1..=255u8,
    ) {
        let chain = chain("batches", 1);
        let batch = Batch::sign(&chain, &venue_key(), terms(&chain, 0), &transactions).unwrap();
        let mut bytes = batch.bytes().to_vec();
        *at.get_mut(&mut bytes) ^= flip;
        if let Ok(changed) = Batch::parse(bytes.into()) {
            prop_assert!(Batch::verify_all(&[changed], &chain).is_err());
        }
    }

    #[test]
    fn short_noise_decodes_canonically_or_not_at_all(
        bytes in vec(prop_oneof![0..10u8, any::<u8>()], 0..8),
    ) {
        assert_canonical::<Instruction>(&bytes);
        assert_canonical::<Outcome>(&bytes);
        assert_canonical::<ValidatorSet>(&bytes);
        assert_canonical::<UsedNonces>(&bytes);
        assert_canonical::<Option<(i64, u16)>>(&bytes);
        assert_canonical::<String>(&bytes);
    }

    #[test]
    fn a_changed_height_decodes_canonically_and_never_verifies(
        at: prop::sample::Index,
        flip in 1..=255u8,
    ) {
        let chain = chain("heights", 4);
        let batches = [noops(&chain, terms(&chain, 0), 2), noops(&chain, terms(&chain, 2), 1)];
        let mut bytes = height(&chain, &batches, &[1, 3]).encode().to_vec();
        *at.get_mut(&mut bytes) ^= flip;
        assert_canonical::<HeightRecord>(&bytes);
        if let Ok(changed) = HeightRecord::decode(&bytes.into()) {
            prop_assert!(changed.verify(&chain).is_err());
        }
    }
}
