//! A venue's key with no journal.

use std::path::PathBuf;

use pyo3::prelude::*;
use tidewater_client::{Cycle, Draft, DraftError, find_key_in_journal};
use tidewater_types::{Batch, Nonce, SecretKey};

use crate::arguments::{Decoded, Number, Seconds};
use crate::calls::Unforked;
use crate::client::{Client, Connection};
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
    pub fn new(
        py: Python<'_>,
        client: &Client,
        key: &Key,
        lifetime_s: Option<Seconds>,
        trust_chain_time: bool,
        journal: Option<PathBuf>,
    ) -> PyResult<Self> {
        let Connection { client, patience, .. } = client.scope.get()?;
        if let Some(journal) = journal {
            py.detach(|| find_key_in_journal(&journal, client.chain(), &key.0.key.public()));
        }
        key.look_for(py, client.chain(), patience)?;
        let (venue, key) = key.venue(client.chain())?;
        let sender = tidewater_client::Sender::new(client, venue, key.clone(), Nonce(0));
        let sender = sender.map_err(Problem::from)?.valid_for(lifetime_s.map(|life| life.0));
        Ok(Self(Unforked::new((sender.trust_chain_time(trust_chain_time), key))))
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

    fn renew<'py>(&self, py: Python<'py>, expired: Decoded<Batch>) -> Object<'py> {
        let sender = self.library()?;
        py.detach(|| sender.renew(&expired.0)).map_err(Problem::from)?.to_python(py)
    }

    fn cosign<'py>(&self, py: Python<'py>, batch: Decoded<Batch>) -> Object<'py> {
        let ((sender, key), draft) = (self.0.get()?, Draft::from(batch.0));
        let (chain, venue) = (sender.client().chain(), sender.id());
        draft.verify(chain).map_err(Problem::from)?;
        let signed = py.detach(|| key.signing(|key| draft.batch.cosigned(chain, venue, key)));
        let signed = signed.map_err(Problem::from)?.filter(|batch| batch.terms().venue != venue);
        signed.ok_or(Problem::from(DraftError::NotAsked(venue)))?.to_python(py)
    }
}
