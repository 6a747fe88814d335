//! What needs no network: ids, batches, drafts, and verifying what has been saved.

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict};
use tidewater_client::{Draft, movements};
use tidewater_types::{
    Batch, BatchTerms, Digest, HeightRecord, Nonce, Part, ProofError, SavedReceipt, Signature,
    Timestamp, VenueId, Wire,
};

use crate::arguments::{Decoded, Id, Number, bytes_of, decode};
use crate::errors::{Problem, invalid};
use crate::files::{Genesis, Key};
use crate::transactions::Transactions;
use crate::values::{Object, ToPython, json, make_receipt, mark_anchored};

/// An id is a number. As text it is digits, which single underscores may group.
#[pyfunction]
pub fn parse_id(given: Id) -> PyResult<u64> {
    match Nonce::is_number(given.0) {
        true => Ok(given.0),
        false => Err(Problem::from(tidewater_client::Error::BadId(given.0.to_string())).into()),
    }
}

/// The nonces that an id owns. Transaction `i` of its cycle has the `i`th.
#[pyfunction]
pub fn nonces_of(py: Python<'_>, number: Id) -> Object<'_> {
    Nonce::all_of(parse_id(number)?).to_python(py)
}

/// A batch's signing, its first nonce, its deadline's setbacks and time, and its `after`.
type Terms = (Number<u32>, Number<u64>, Number<u64>, Option<Number<u64>>, Option<Number<u64>>);

#[pyfunction]
pub fn sign_batch<'py>(
    genesis: &Genesis,
    key: &Key,
    transactions: &Bound<'py, Transactions>,
    terms: Terms,
    cosigners: Vec<Number<u16>>,
    part: Option<([u8; 32], Number<u64>, Vec<u64>)>,
) -> Object<'py> {
    let (py, chain, transactions) =
        (transactions.py(), &genesis.0, transactions.borrow_mut().take());
    let ((venue, key), (signing, first_nonce, setbacks, ms, after)) = (key.venue(chain)?, terms);
    let terms = BatchTerms {
        chain: chain.latest().history(),
        venue,
        first_nonce: Nonce(first_nonce.0),
        deadline: ms.map(|ms| (setbacks.0, Timestamp(ms.0)).into()),
        after: after.map(|nonce| Nonce(nonce.0)),
    };
    let part =
        part.map(|(cycle, spare, numbers)| Part { cycle: Digest(cycle), spare: spare.0, numbers });
    let cosigners = Vec::from_iter(cosigners.iter().map(|venue| VenueId(venue.0)));
    let batch = py.detach(|| {
        key.signing(|key| {
            Batch::of_signing(signing.0, chain, key, terms, part, &cosigners, &transactions)
        })
    });
    batch.map_err(Problem::from)?.map_err(Problem::from)?.to_python(py)
}

#[pyfunction]
pub fn decode_batch<'py>(encoded: &Bound<'py, PyAny>) -> Object<'py> {
    Batch::parse(bytes_of(encoded)?).map_err(Problem::from)?.to_python(encoded.py())
}

#[pyfunction]
pub fn check_batch(genesis: &Genesis, batch: Decoded<Batch>, blanks: bool) -> Result<(), Problem> {
    if blanks {
        Draft::from(batch.0).verify(&genesis.0)?;
    } else {
        Batch::verify_in_any_history(&[batch.0], &genesis.0.latest()).map_err(|(_, why)| why)?;
    }
    Ok(())
}

/// A JSON array.
#[pyfunction]
pub fn batch_transactions(batch: Decoded<Batch>) -> String {
    json(&Vec::from_iter(batch.0.instructions()))
}

#[pyfunction]
pub fn batch_signatures(batch: Decoded<Batch>) -> Vec<(u16, [u8; 64])> {
    let signers = batch.0.signers();
    signers.iter().zip(batch.0.signatures()).map(|(signer, it)| (signer.0, it.0)).collect()
}

#[pyfunction]
pub fn with_signature(
    py: Python<'_>,
    batch: Decoded<Batch>,
    signer: Number<u16>,
    signature: [u8; 64],
) -> Object<'_> {
    let signed = batch.0.with_signature(VenueId(signer.0), Signature(signature));
    let refuse = || invalid("unknown_venue", format!("venue {} does not sign the batch", signer.0));
    signed.ok_or_else(refuse)?.to_python(py)
}

/// The cosigners that have yet to sign.
#[pyfunction]
pub fn unsigned(batch: Decoded<Batch>) -> Vec<u16> {
    Draft::from(batch.0).unsigned().iter().map(|venue| venue.0).collect()
}

#[pyfunction]
pub fn encode_draft(py: Python<'_>, draft: Decoded<Draft>) -> Bound<'_, PyBytes> {
    PyBytes::new(py, &draft.0.encode())
}

#[pyfunction]
pub fn verify_draft<'py>(genesis: &Genesis, encoded: &Bound<'py, PyAny>) -> Object<'py> {
    let (py, draft) = (encoded.py(), decode::<Draft>(encoded, "bad_draft")?);
    // Its life rests on the time that it proves, so asking for that verifies the proof.
    let verified = py.detach(|| draft.verify(&genesis.0).and_then(|()| draft.life(&genesis.0)));
    verified.map_err(Problem::from)?;
    draft.to_python(py)
}

#[pyfunction]
pub fn draft_accounts<'py>(
    py: Python<'py>,
    genesis: &Genesis,
    draft: Decoded<Draft>,
) -> Object<'py> {
    let accounts = PyDict::new(py);
    for (number, account) in py.detach(|| draft.0.accounts(&genesis.0)).map_err(Problem::from)? {
        accounts.set_item(number.0, account.to_python(py)?)?;
    }
    Ok(accounts.into_any())
}

#[pyfunction]
pub fn verify_receipt<'py>(genesis: &Genesis, encoded: &Bound<'py, PyAny>) -> Object<'py> {
    let (py, saved) = (encoded.py(), decode::<SavedReceipt>(encoded, "bad_receipt")?);
    let placement =
        py.detach(|| saved.verify(&genesis.0)).map_err(|why| refusal("bad_receipt", why))?;
    make_receipt(py, &saved, placement.anchored)
}

/// The error for a proof that does not count. It has `code`, unless hand-overs are the reason.
fn refusal(code: &str, why: ProofError) -> PyErr {
    invalid(why.hand_over_code().unwrap_or(code), why)
}

/// `next` has the `previous` of a verified header, and whether that is anchored. If so, it anchors
/// the record that it names.
#[pyfunction]
pub fn verify_record<'py>(
    genesis: &Genesis,
    encoded: &Bound<'py, PyAny>,
    next: Option<([u8; 32], Option<bool>)>,
) -> Object<'py> {
    let (py, record) = (encoded.py(), decode::<HeightRecord>(encoded, "bad_record")?);
    let verified = py.detach(|| {
        let anchored = match next {
            Some((named, _)) if Digest(named) != record.header().digest() => {
                return Err(ProofError::Mismatch("chain of headers"));
            }
            Some((_, Some(true))) => record.verify_unanchored(&genesis.0).map(|()| Some(true))?,
            _ => record.verify(&genesis.0)?.anchored,
        };
        record.verify_results().map(|()| anchored)
    });
    let anchored = verified.map_err(|why| refusal("bad_record", why))?;
    let record = record.to_python(py)?;
    mark_anchored(&record.getattr("header")?, anchored)?;
    Ok(record)
}

/// The fields of each movement of a record that has been verified.
#[pyfunction]
pub fn record_movements<'py>(encoded: &Bound<'py, PyAny>) -> Object<'py> {
    let (py, record) = (encoded.py(), decode::<HeightRecord>(encoded, "bad_record")?);
    py.detach(|| movements(&record)).to_python(py)
}
