//! A venue's key with no journal.

use pyo3::prelude::*;
use tidewater_client::{Cycle, Draft, DraftError, Error};
use tidewater_types::api::NonceRead;
use tidewater_types::{Batch, DropReason, Nonce, SecretKey, Timestamp};

use crate::arguments::{Decoded, Number, Seconds, all_decoded, decode};
use crate::calls::Unforked;
use crate::client::Client;
use crate::errors::Problem;
use crate::files::Key;
use crate::transactions::Transactions;
use crate::values::{Object, ToPython};

#[pyclass(frozen, module = "tidewater._native")]
pub struct Sender(Unforked<(tidewater_client::Sender, SecretKey)>);

impl Sender {
    pub fn library(&self) -> Result<&tidewater_client::Sender, Problem> {
        Ok(&self.0.get()?.0)
    }
}

#[pymethods]
impl Sender {
    #[new]
    pub fn new(client: &Client, key: &Key, lifetime_s: Seconds) -> PyResult<Self> {
        let client = client.scope.get()?.client;
        let (venue, key) = key.venue(client.chain())?;
        let sender = tidewater_client::Sender::new(client, venue, key.clone(), Nonce(0));
        Ok(Self(Unforked::new((sender.map_err(Problem::from)?.valid_for(lifetime_s.0), key))))
    }

    fn number(&self) -> PyResult<u16> {
        Ok(self.library()?.id().0)
    }

    fn sign<'py>(
        &self,
        transactions: &Bound<'py, Transactions>,
        first_nonce: Number<u64>,
        ordered: bool,
    ) -> Object<'py> {
        let (py, sender) = (transactions.py(), self.library()?);
        let cycle = Cycle { ordered, ..Cycle::new(transactions.borrow_mut().take()) };
        let batches = py.detach(|| sender.sign_cycle(cycle, Nonce(first_nonce.0)));
        batches.map_err(Problem::from)?.to_python(py)
    }

    /// Signs expired batches again, unless the encoded `read` of the venue's nonces shows that the
    /// ledger has no room for any that could commit next.
    fn renew<'py>(&self, expired: Vec<Decoded<Batch>>, read: &Bound<'py, PyAny>) -> Object<'py> {
        let (py, sender, expired) = (read.py(), self.library()?, all_decoded(expired));
        let read: NonceRead = decode(read, "bad_proof")?;
        let (leaf, time): (_, Timestamp) = (&read.proof.leaf, read.certified.header.timestamp);
        let is_due = |batch: &&Batch| {
            !leaf.used.overlaps(batch.nonces())
                && batch.terms().after.is_none_or(|after| leaf.used.contains(after))
        };
        let lacks_room = |batch: &&Batch| {
            let cycle = batch.part().map(|part| part.cycle);
            leaf.clone().take_nonces(batch.nonces(), cycle) == Err(DropReason::TooManyRuns)
        };
        let due = Vec::from_iter(expired.iter().filter(is_due));
        if let Some(first) = due.first().filter(|_| due.iter().all(lacks_room)) {
            return Err(Problem::from(Error::TooManyRuns(first.nonces().start().cycle())).into());
        }
        let renewed: Result<Vec<_>, _> =
            py.detach(|| expired.iter().map(|batch| sender.renew(batch, time)).collect());
        renewed.map_err(Problem::from)?.to_python(py)
    }

    fn cosign<'py>(&self, py: Python<'py>, batch: Decoded<Batch>) -> Object<'py> {
        let ((sender, key), draft) = (self.0.get()?, Draft::from(batch.0));
        let (chain, venue) = (sender.client().chain(), sender.id());
        draft.verify(chain).map_err(Problem::from)?;
        let signed = draft.batch.cosigned(chain, venue, key);
        let signed = signed.filter(|batch| batch.terms().venue != venue);
        signed.ok_or(Problem::from(DraftError::NotAsked(venue)))?.to_python(py)
    }
}
