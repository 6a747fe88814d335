//! Makes the package's dataclasses from verified values.
//!
//! An outcome that has no class of its own becomes an `Other`, with its JSON form.

use std::ops::RangeInclusive;
use std::sync::Arc;

use std::collections::BTreeMap;

use pyo3::IntoPyObjectExt;
use pyo3::call::PyCallArgs;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{IntoPyDict, PyBytes, PyDict, PyList, PyRange, PyTuple};
use serde::Serialize;
use tidewater_client::{
    Cause, Client, Draft, LineFate, Movement, Page, Paid, Proved, Rights, Settled,
};
use tidewater_types::api::{Answer, Lookup, NonceRead};
use tidewater_types::state::AssetState;
use tidewater_types::{
    Account, AccountId, Batch, BatchResult, CertifiedHeader, Digest, Draw, HeightRecord, Nonce,
    Outcome, Receipt, SavedReceipt, Wire,
};

pub type Object<'py> = PyResult<Bound<'py, PyAny>>;

pub trait ToPython {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py>;
}

/// Something with receipts in it, and the client whose hand-overs they are to carry.
pub struct Verified<T>(pub T, pub Client);

/// A read, and whether its header was [anchored](Client::is_anchored) when it came.
pub struct Marked<T>(T, bool);

/// A verified read, with the header that it is of.
pub trait Read: ToPython + Sized {
    fn certified(&self) -> &CertifiedHeader;

    /// Finds the `Header` in the read's Python form.
    fn header_in<'py>(read: &Bound<'py, PyAny>) -> Object<'py> {
        read.getattr("header")
    }

    fn marked_by(self, client: &Client) -> Marked<Self> {
        let is_anchored = client.is_anchored(&self.certified().header);
        Marked(self, is_anchored)
    }
}

impl Read for Arc<CertifiedHeader> {
    fn certified(&self) -> &CertifiedHeader {
        self
    }

    fn header_in<'py>(read: &Bound<'py, PyAny>) -> Object<'py> {
        Ok(read.clone())
    }
}

impl Read for Page {
    fn certified(&self) -> &CertifiedHeader {
        &self.certified
    }

    fn header_in<'py>(read: &Bound<'py, PyAny>) -> Object<'py> {
        read.get_item(0)
    }
}

impl<T> Read for Proved<T>
where
    Self: ToPython,
{
    fn certified(&self) -> &CertifiedHeader {
        &self.certified
    }
}

impl Read for NonceRead {
    fn certified(&self) -> &CertifiedHeader {
        &self.certified
    }
}

impl Read for HeightRecord {
    fn certified(&self) -> &CertifiedHeader {
        &self.certified
    }
}

impl<T: Read> ToPython for Marked<T> {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let read = self.0.to_python(py)?;
        if !self.1 {
            mark_anchored(&T::header_in(&read)?, Some(false))?;
        }
        Ok(read)
    }
}

/// A `Header` is frozen, so this is only for one that no caller has yet.
pub fn mark_anchored(header: &Bound<'_, PyAny>, anchored: Option<bool>) -> PyResult<()> {
    header.getattr("__dict__")?.set_item("anchored", anchored)
}

pub fn package(py: Python<'_>) -> PyResult<&Bound<'_, PyModule>> {
    static PACKAGE: PyOnceLock<Py<PyModule>> = PyOnceLock::new();
    Ok(PACKAGE.get_or_try_init(py, || py.import("tidewater").map(Bound::unbind))?.bind(py))
}

/// An instance of the package's class of this name.
pub fn make<'py>(py: Python<'py>, class: &str, fields: impl PyCallArgs<'py>) -> Object<'py> {
    running_python(|| package(py)?.getattr(class)?.call1(fields))
}

/// Calls something that runs Python code, during which a daemon thread may find the interpreter gone.
///
/// Before 3.14 Python then ends the thread by unwinding its stack, which aborts the process once it
/// reaches the frame that catches panics. So the thread stays here, as it does from 3.14 on.
pub fn running_python<T>(call: impl FnOnce() -> T) -> T {
    struct StayIfEnded;

    impl Drop for StayIfEnded {
        fn drop(&mut self) {
            while !std::thread::panicking() {
                std::thread::park();
            }
        }
    }

    let guard = StayIfEnded;
    // Behind a pointer, the compiler cannot conclude that the call never unwinds.
    let result = std::hint::black_box(Box::new(call) as Box<dyn FnOnce() -> T + '_>)();
    std::mem::forget(guard);
    result
}

pub fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every key is text")
}

fn tuple<'py, T: ToPython>(py: Python<'py>, items: impl IntoIterator<Item = T>) -> Object<'py> {
    let items = items.into_iter().map(|item| item.to_python(py));
    Ok(PyTuple::new(py, items.collect::<PyResult<Vec<_>>>()?)?.into_any())
}

macro_rules! to_python {
    ($($name:ty: |$value:pat_param, $py:ident| $convert:expr;)*) => {$(
        impl ToPython for $name {
            fn to_python<'py>(&self, $py: Python<'py>) -> Object<'py> {
                let $value = self;
                $convert
            }
        }
    )*};
}

to_python! {
    (): |(), py| py.None().into_bound_py_any(py);
    u64: |number, py| number.into_bound_py_any(py);
    AccountId: |account, py| account.0.into_bound_py_any(py);
    Digest: |digest, py| Ok(PyBytes::new(py, &digest.0).into_any());
    RangeInclusive<Nonce>: |nonces, py| {
        py.get_type::<PyRange>().call1((nonces.start().0, u128::from(nonces.end().0) + 1))
    };
    Verified<Settled>: |Verified(one, client), py| make_answer(py, &one.answer, client);
    Verified<Vec<Settled>>: |Verified(all, client), py| {
        let answers = all.iter().map(|one| make_answer(py, &one.answer, client));
        Ok(PyList::new(py, answers.collect::<PyResult<Vec<_>>>()?)?.into_any())
    };
    Rights: |rights, py| package(py)?.getattr("Rights")?.call_method1("_parse", (json(rights),));
    Draw: |draw, py| make(py, "Draw", (draw.account.0, draw.funder.0, draw.amount));
    Proved<Option<Account>>: |read, py| {
        make(py, "AccountRead", (read.certified.to_python(py)?, read.value.to_python(py)?))
    };
    Page: |page, py| (page.certified.to_python(py)?, page.movements.to_python(py)?).into_bound_py_any(py);
}

impl<T: ToPython> ToPython for &T {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        T::to_python(self, py)
    }
}

impl<T: ToPython> ToPython for Option<T> {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        self.as_ref().map_or_else(|| ().to_python(py), |value| value.to_python(py))
    }
}

impl<T: ToPython> ToPython for Vec<T> {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let items = self.iter().map(|item| item.to_python(py));
        Ok(PyList::new(py, items.collect::<PyResult<Vec<_>>>()?)?.into_any())
    }
}

impl ToPython for Arc<CertifiedHeader> {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let header = &self.header;
        let fields = (
            header.height.0,
            header.previous.to_python(py)?,
            header.timestamp.0,
            header.first_position.0,
            header.transactions,
            header.order.to_python(py)?,
            header.results.to_python(py)?,
            header.state.to_python(py)?,
            header.resume.to_python(py)?,
            header.epoch().0,
            header.time().setbacks,
        );
        make(py, "Header", fields)
    }
}

impl ToPython for Outcome {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        // Nearly every outcome is this one, and a cycle has thousands.
        static OK: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        match self {
            Self::Ok => {
                let ok = OK.get_or_try_init(py, || make(py, "Ok", ()).map(Bound::unbind))?;
                Ok(ok.bind(py).clone())
            }
            Self::Drew(draws) => make(py, "Ok", (tuple(py, draws)?,)),
            Self::Listed { asset, account } => make(py, "Listed", (asset.0, account.0)),
            Self::Opened(account) => make(py, "Opened", (account.0,)),
            Self::Swept(amount) => make(py, "Swept", (amount,)),
            Self::Metered(meter) => make(py, "Metered", (meter.0,)),
            Self::RoomChanged(delta) => make(py, "RoomChanged", (delta,)),
            Self::Failed(failure) => {
                let short = failure.shortfalls().iter().map(|one| (one.account.0, one.shortfall));
                let account = failure.account().to_python(py)?;
                make(py, "Failed", (failure.code(), account, short.into_py_dict(py)?))
            }
            Self::Netted(netted) => {
                make(py, "Netted", (tuple(py, netted.trades.iter())?, tuple(py, &netted.draws)?))
            }
            #[allow(unreachable_patterns, reason = "a new outcome needs no class")]
            other => {
                make(py, "Other", (py.import("json")?.call_method1("loads", (json(other),))?,))
            }
        }
    }
}

impl ToPython for BatchResult {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let fields = (
            self.batch.to_python(py)?,
            self.venue.0,
            self.nonces().to_python(py)?,
            self.first_position.0,
            tuple(py, self.outcomes.iter())?,
            PyTuple::new(py, self.numbers.iter().map(|(venue, id)| (venue.0, id)))?,
        );
        make(py, "Result", fields)
    }
}

pub fn make_receipt<'py>(
    py: Python<'py>,
    saved: &SavedReceipt,
    anchored: Option<bool>,
) -> Object<'py> {
    let Receipt { certified, result, .. } = &saved.receipt;
    let (header, result) = (certified.to_python(py)?, result.to_python(py)?);
    if anchored != Some(true) {
        mark_anchored(&header, anchored)?;
    }
    make(py, "Receipt", (header, result, &saved.encode()[..], anchored))
}

fn receipt_from<'py>(py: Python<'py>, receipt: &Receipt, client: &Client) -> Object<'py> {
    let anchored = client.is_anchored(&receipt.certified.header);
    make_receipt(py, &client.to_saved(receipt), Some(anchored))
}

impl ToPython for NonceRead {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let (leaf, open) = (&self.proof.leaf, PyDict::new(py));
        for (id, digest) in &leaf.open {
            open.set_item(id, digest.to_python(py)?)?;
        }
        let (header, used) = (self.certified.to_python(py)?, tuple(py, leaf.used.runs())?);
        make(py, "NonceRead", (header, used, open, &self.encode()[..], leaf.ceiling, leaf.opened))
    }
}

fn make_answer<'py>(py: Python<'py>, answer: &Answer, client: &Client) -> Object<'py> {
    let verified = |receipt| receipt_from(py, receipt, client);
    match answer {
        Answer::Committed(receipt) => verified(receipt),
        Answer::Superseded(receipt) => make(py, "Superseded", (verified(receipt)?,)),
        Answer::Expired(read) => {
            make(py, "Expired", (NonceRead::clone(read).marked_by(client).to_python(py)?,))
        }
    }
}

impl ToPython for Verified<LineFate> {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let (answer, outcome, receipt) = match &self.0 {
            LineFate::Committed(it) => ("committed", Some(&it.outcome), Some(&it.receipt)),
            LineFate::Withdrawn(receipt) => ("withdrawn", None, Some(receipt)),
            LineFate::NoSuchLine(receipt) => ("spare", None, Some(receipt)),
            LineFate::Undecided(_) => ("unused", None, None),
            LineFate::Unknown(_) => ("unknown", None, None),
        };
        let outcome = outcome.map(|it| it.to_python(py)).transpose()?;
        let receipt = receipt.map(|it| receipt_from(py, it, &self.1)).transpose()?;
        make(py, "Line", (answer, outcome, receipt))
    }
}

impl ToPython for Verified<Lookup> {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        match &self.0 {
            Lookup::Committed(receipt) => receipt_from(py, receipt, &self.1),
            Lookup::Unused(read) => NonceRead::clone(read).marked_by(&self.1).to_python(py),
        }
    }
}

impl ToPython for Account {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let meters = PyDict::new(py);
        for one in &self.meters {
            meters.set_item(one.venue.0, one.meter.0)?;
        }
        let capped = self.meter_of.map(|it| make(py, "Capped", (it.account.0, it.venue.0)));
        let fields = (
            self.balance,
            self.asset.0,
            self.venue.0,
            self.funder.to_python(py)?,
            PyTuple::new(py, self.mandates.iter().map(|venue| venue.0))?,
            match self.restriction.pledge() {
                Some(pledge) => {
                    make(py, "Pledge", (pledge.venue.0, pledge.until.0, pledge.disputed))?
                }
                None => self.restriction.code().into_pyobject(py)?.into_any(),
            },
            meters,
            capped.transpose()?,
            self.frozen,
        );
        make(py, "Account", fields)
    }
}

impl ToPython for Proved<Option<AssetState>> {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let asset = self.value.as_ref().map(|it| {
            let (kind, issuer) = (it.kind.map(|kind| kind.name()), it.issuer.map(|venue| venue.0));
            let halted = it.halted_since.is_some();
            make(py, "Asset", (&it.name, it.decimals, kind, issuer, it.outstanding, halted))
        });
        make(py, "AssetRead", (self.certified.to_python(py)?, asset.transpose()?))
    }
}

impl ToPython for Proved<BTreeMap<AccountId, Account>> {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let accounts = PyDict::new(py);
        for (id, account) in &self.value {
            accounts.set_item(id.0, account.to_python(py)?)?;
        }
        make(py, "AccountsRead", (self.certified.to_python(py)?, accounts))
    }
}

impl ToPython for Verified<Paid> {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let Self(Paid { batches, is_final, is_withdrawn, is_barred, is_anchored }, client) = self;
        let receipts = Verified(batches.clone(), client.clone()).to_python(py)?;
        make(py, "Paid", (receipts, *is_final, *is_withdrawn, *is_anchored, *is_barred))
    }
}

impl ToPython for Batch {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let (terms, part) = (self.terms(), self.part());
        let part = part.map(|part| {
            let numbers = PyTuple::new(py, part.numbers)?;
            make(py, "Part", (part.cycle.to_python(py)?, part.spare, numbers))
        });
        let fields = (
            terms.chain.to_python(py)?,
            terms.venue.0,
            self.nonces().to_python(py)?,
            terms.deadline.map(|deadline| deadline.ms.0),
            terms.after.map(|nonce| nonce.0),
            self.digest().to_python(py)?,
            &self.bytes()[..],
            PyTuple::new(py, self.signers().cosigners.iter().map(|venue| venue.0))?,
            part.transpose()?,
            terms.deadline.map_or(0, |deadline| deadline.setbacks),
            self.signing(),
        );
        make(py, "Batch", fields)
    }
}

impl ToPython for Draft {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let reads = self.accounts.iter().map(|(account, read)| (account.0, &read[..]));
        let (batch, nonces) = (self.batch.to_python(py)?, self.nonces.to_python(py)?);
        let hand_overs = self.hand_overs.iter().map(|one| PyBytes::new(py, &one.encode()));
        make(py, "Draft", (batch, nonces, PyTuple::new(py, reads)?, PyTuple::new(py, hand_overs)?))
    }
}

impl ToPython for HeightRecord {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let mut batches = self.batches.iter();
        let committed = self.results.iter().map(|result| {
            let batch = batches.find(|batch| batch.digest() == result.batch);
            Ok((batch.expect("its results were verified").to_python(py)?, result.to_python(py)?))
        });
        let committed = PyTuple::new(py, committed.collect::<PyResult<Vec<_>>>()?)?;
        make(py, "Record", (self.certified.to_python(py)?, committed, &self.encode()[..]))
    }
}

/// Only its fields, since a height can have so many that Python must make them a few at a time.
impl ToPython for Movement {
    fn to_python<'py>(&self, py: Python<'py>) -> Object<'py> {
        let cause = match self.cause {
            Cause::Posting => pyo3::intern!(py, "settle").clone(),
            other => pyo3::types::PyString::intern(py, other.name()),
        };
        let reference = self.reference.as_ref().map(|text| text.as_str());
        let Self { account, delta, position, signer, nonce, .. } = *self;
        // The stable ABI makes a wide integer in several steps.
        let delta = match i64::try_from(delta) {
            Ok(narrow) => narrow.into_bound_py_any(py)?,
            Err(_) => delta.into_bound_py_any(py)?,
        };
        let (nonce, nth) = (nonce.map(|it| it.0), self.movement_id.nth);
        (account.0, delta, cause, position.0, signer.0, nonce, reference, nth).into_bound_py_any(py)
    }
}
