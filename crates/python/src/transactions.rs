//! Transactions from Python. They cross in their JSON form, so a new kind needs nothing here.

use std::mem::take;

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict, PyList};
use tidewater_types::{AccountId, Instruction, Posting, Reference, Transaction};

use crate::errors::invalid;
use crate::values::package;

/// A cycle's transactions, which Python hands over a few at a time so that its loop can run.
#[pyclass(module = "tidewater._native")]
#[derive(Default)]
pub struct Transactions(Vec<Instruction>);

impl Transactions {
    pub fn take(&mut self) -> Vec<Instruction> {
        take(&mut self.0)
    }
}

#[pymethods]
impl Transactions {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn extend(&mut self, transactions: &Bound<'_, PyList>) -> PyResult<()> {
        let module = package(transactions.py())?.getattr("transactions")?;
        let (settle, to_json) = (module.getattr("Settle")?, module.getattr("to_json")?);
        for given in transactions {
            let quick = given.get_type().is(&settle).then(|| sound_settle(&given)).flatten();
            let instruction = match quick {
                Some(instruction) => instruction,
                None => self
                    .parse(crate::values::running_python(|| to_json.call1((given,)))?.extract()?)?,
            };
            self.0.push(instruction);
        }
        Ok(())
    }
}

impl Transactions {
    fn parse(&self, json: &str) -> PyResult<Instruction> {
        serde_json::from_str(json).map_err(|error| {
            // The place is in a text that the caller has never seen.
            let words = error.to_string();
            let why = words.rsplit_once(" at line ").map_or(&*words, |(why, _)| why);
            let message = format!("transaction {} of the cycle is malformed: {why}", self.0.len());
            invalid("malformed_transaction", message)
        })
    }
}

/// Reads a `Settle` without JSON, since nearly every transaction is one. If anything is wrong with
/// it, the other way says what.
fn sound_settle(settle: &Bound<'_, PyAny>) -> Option<Instruction> {
    let py = settle.py();
    let deltas = settle.getattr(intern!(py, "postings")).ok()?.cast_into::<PyDict>().ok()?;
    let mut postings = Vec::with_capacity(deltas.len());
    for (account, delta) in deltas {
        if account.is_instance_of::<PyBool>() || delta.is_instance_of::<PyBool>() {
            return None;
        }
        let (account, delta) = (AccountId(account.extract().ok()?), delta.extract().ok()?);
        postings.push(Posting { account, delta });
    }
    let text = settle.getattr(intern!(py, "ref")).ok()?;
    let reference = text.extract::<Option<&str>>().ok()?.map(Reference::new).transpose().ok()?;
    Some(Instruction { transaction: Transaction::Settle(postings), reference })
}
