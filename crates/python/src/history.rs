//! The log and statements, fetched a few heights at a time.
//!
//! Invariant: a height that has left the library is in the queue, so a cancelled call loses none.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use futures_util::FutureExt;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use tidewater_client::{Client, Cursor, Error, Log, Statement};
use tidewater_types::VenueId;

use crate::calls::{Unforked, lock};
use crate::errors::Problem;
use crate::values::{Object, Read, ToPython};

/// One call fetches no more heights once it has so many, counting each transaction as another.
/// Waking the loop costs more than verifying an empty height.
const ENOUGH: u64 = 1024;

/// A height, and where to go on after it.
type Item = (Cursor, Box<dyn ToPython + Send>);

pub enum Source {
    Log(Box<Log>),
    Statement(VenueId, Box<Statement>),
}

impl Source {
    /// The next height, and how many transactions it has.
    async fn next(&mut self, client: &Client) -> Result<(u64, Item), Error> {
        Ok(match self {
            Self::Log(log) => {
                let record = log.next().await?;
                let cursor = log.cursor().expect("it has returned a height");
                (record.header().transactions, (cursor, Box::new(record.marked_by(client))))
            }
            Self::Statement(venue, statement) => {
                client.require_venue(*venue).await?;
                let page = statement.next().await?;
                (
                    page.certified.header.transactions,
                    (page.cursor(), Box::new(page.marked_by(client))),
                )
            }
        })
    }
}

struct Shared {
    source: tokio::sync::Mutex<Source>,
    queue: Mutex<VecDeque<Item>>,
}

#[pyclass(frozen, generic, module = "tidewater._native")]
pub struct History(Unforked<Arc<Shared>>);

impl History {
    pub fn new(source: Source) -> Self {
        Self(Unforked::new(Arc::new(Shared { source: source.into(), queue: Mutex::default() })))
    }

    /// Waits for one height, and adds those that have arrived behind it.
    pub fn fetch(
        &self,
        client: Client,
    ) -> Result<impl Future<Output = Result<(), Error>> + use<>, Problem> {
        let shared = self.0.get()?.clone();
        Ok(async move {
            let mut source = shared.source.lock().await;
            let (mut next, mut fetched) = (Some(source.next(&client).await?), 0);
            while let Some((transactions, item)) = next {
                lock(&shared.queue).push_back(item);
                fetched += 1 + transactions;
                // An error comes again at the next call, if its height is wanted at all.
                next =
                    (fetched < ENOUGH).then(|| source.next(&client).now_or_never()?.ok()).flatten();
            }
            Ok(())
        })
    }
}

#[pymethods]
impl History {
    /// The next height that has been fetched, after the fields of its cursor, or `None`.
    fn pop<'py>(&self, py: Python<'py>) -> Object<'py> {
        let item = lock(&self.0.get()?.queue).pop_front();
        let Some((Cursor { epoch, next, trail }, height)) = item else { return ().to_python(py) };
        let trail = trail.map(|trail| trail.to_string()).unwrap_or_default();
        (epoch.0, next.0 - 1, trail, height.to_python(py)?).into_bound_py_any(py)
    }
}
