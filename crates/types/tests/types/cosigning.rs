//! A cosignature is good for one batch, exactly as it was signed, and none can be left out.

use serde_json::json;
use tidewater_types::api::BatchJson;
use tidewater_types::*;

use crate::fixture::{self, terms};

fn key(venue: u16) -> SecretKey {
    SecretKey::from_seed([0x40 + venue as u8; 32])
}

fn chain() -> Chain {
    let venues = (0..17).map(|venue| key(venue).public()).collect();
    Chain::new(Genesis { venues, ..fixture::chain("cosigning", 1).genesis().clone() }).unwrap()
}

/// Venue 0 takes `amount` from account 1.
fn draft(chain: &Chain, cosigners: &[u16], amount: i64) -> Result<Batch, BatchError> {
    let trade = json!({"settle": [[1, -amount], [0, amount]], "ref": "T-4711"});
    let trade: Instruction = serde_json::from_value(trade).unwrap();
    let cosigners = Vec::from_iter(cosigners.iter().copied().map(VenueId));
    Batch::draft(chain, &key(0), terms(chain, 0), &cosigners, &[trade])
}

fn signed_by(chain: &Chain, draft: Batch, cosigners: &[u16]) -> Batch {
    let sign = |batch: Batch, &one| batch.cosigned(chain, VenueId(one), &key(one)).unwrap();
    cosigners.iter().fold(draft, sign)
}

fn flaw(chain: &Chain, batch: Batch) -> Option<BatchError> {
    Batch::verify_all(&[batch], chain).err().map(|(_, error)| error)
}

#[test]
fn a_draft_keeps_its_digest_and_verifies_once_all_have_signed_in_any_order() {
    let chain = chain();
    let draft = draft(&chain, &[3, 7], 100).unwrap();
    let half = signed_by(&chain, draft.clone(), &[7]);
    assert_eq!(flaw(&chain, half.clone()), Some(BatchError::BadSignature(VenueId(3))));
    assert_eq!(half.cosigned(&chain, VenueId(4), &key(4)), None);
    let whole = signed_by(&chain, half, &[3]);
    assert_eq!((whole.digest(), flaw(&chain, whole.clone())), (draft.digest(), None));
    assert_eq!(Batch::parse(whole.bytes().clone()).unwrap().digest(), draft.digest());
    assert_eq!(Batch::try_from(BatchJson::from(&whole)).as_ref(), Ok(&whole));
    assert_ne!(Batch::order_digest(&[whole]), Batch::order_digest(&[draft]));
}

#[test]
fn a_cosignature_does_not_stretch_to_one_unit_more_or_to_any_other_change() {
    let chain = chain();
    let agreed = signed_by(&chain, draft(&chain, &[3], 100).unwrap(), &[3]);
    let (terms, trade) = (*agreed.terms(), Vec::from_iter(agreed.instructions()));
    let redrafted = |terms, trade: &[Instruction]| {
        Batch::draft(&chain, &key(0), terms, &[VenueId(3)], trade).unwrap()
    };
    for changed in [
        draft(&chain, &[3], 101).unwrap(),
        signed_by(&chain, draft(&chain, &[3, 4], 100).unwrap(), &[4]),
        redrafted(BatchTerms { first_nonce: Nonce(1), ..terms }, &trade),
        redrafted(BatchTerms { deadline: Some(terms.expires_after() + 1), ..terms }, &trade),
        redrafted(terms, &[trade[0].clone(), trade[0].clone()]),
        redrafted(terms, &[trade[0].transaction.clone().into()]),
    ] {
        let cosignature = agreed.signatures().last().unwrap();
        let forged = changed.with_signature(VenueId(3), cosignature).unwrap();
        assert_eq!(flaw(&chain, forged), Some(BatchError::BadSignature(VenueId(3))));
    }
}

#[test]
fn cosigners_are_up_to_15_other_venues_in_rising_order() {
    let chain = chain();
    let most = Vec::from_iter(1..=15);
    assert_eq!(flaw(&chain, signed_by(&chain, draft(&chain, &most, 1).unwrap(), &most)), None);
    for bad in [&[0][..], &[3, 3], &[7, 3], &Vec::from_iter(1..=16)] {
        assert_eq!(draft(&chain, bad, 1).unwrap_err().code(), "malformed_batch", "{bad:?}");
    }
    let stranger = signed_by(&chain, draft(&chain, &[17], 1).unwrap(), &[17]);
    assert_eq!(flaw(&chain, stranger), Some(BatchError::UnknownVenue(VenueId(17))));
}

#[test]
fn in_json_an_empty_list_means_none_and_each_cosigner_has_a_signature() {
    let chain = chain();
    let alone = draft(&chain, &[], 1).unwrap();
    let with = |key: &str, value| {
        let mut json = json!(BatchJson::from(&alone));
        json[key] = value;
        Batch::try_from(serde_json::from_value::<BatchJson>(json).unwrap())
    };
    assert_eq!(with("cosigners", json!([])).as_ref(), Ok(&alone));
    assert!(with("cosigners", json!([3])).is_err());
    assert!(with("cosignatures", json!([Signature::BLANK])).is_err());
}
