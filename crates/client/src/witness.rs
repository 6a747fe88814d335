//! What a client shows each validator on connecting, so that one whose disk was rolled back signs
//! nothing that contradicts a receipt.
//!
//! Invariant: no answer is taken on a connection until the validator has replied to that. It goes
//! beside the first request, and so costs no round trip.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tidewater_types::api::Code;
use tidewater_types::{CertifiedHeader, Epoch, Height, Wire};

use crate::Fault;

/// The highest certified headers that a client knows of.
#[derive(Default)]
pub(crate) struct Witnesses(Mutex<Highest>);

/// One from an earlier run is shown even if a later one has been verified since, because that may
/// be of another history.
#[derive(Clone, Default)]
struct Highest {
    kept: Option<Arc<CertifiedHeader>>,
    verified: Option<Arc<CertifiedHeader>>,
}

/// What one connection has been shown.
#[derive(Default)]
pub(crate) struct Shown(tokio::sync::Mutex<Marks>);

#[derive(Default)]
struct Marks {
    kept: Place,
    has_verified: bool,
}

impl Witnesses {
    /// Takes a header that a journal, books or exported history hold.
    pub fn keep(&self, certified: &Arc<CertifiedHeader>) {
        raise(&mut self.0.lock().expect("no panic under the lock").kept, certified);
    }

    /// Takes a header that a validator has given.
    pub fn note_verified(&self, certified: &Arc<CertifiedHeader>) {
        raise(&mut self.0.lock().expect("no panic under the lock").verified, certified);
    }

    /// The highest of those.
    pub fn verified(&self) -> Option<Arc<CertifiedHeader>> {
        self.0.lock().expect("no panic under the lock").verified.clone()
    }

    /// Has `post` show a connection whatever is due. It fails only if the validator has forked.
    /// What it could not take for now is shown again with the next request.
    pub async fn show<F>(&self, shown: &Shown, post: impl Fn(Bytes) -> F) -> Result<(), Fault>
    where
        F: Future<Output = Result<(), Fault>>,
    {
        let Highest { kept, verified } = self.0.lock().expect("no panic under the lock").clone();
        let mut marks = shown.0.lock().await;
        if let Some(kept) = kept.as_ref().filter(|kept| place(kept) > marks.kept)
            && is_taken(post(kept.encode()).await)?
        {
            marks.kept = place(kept);
        }
        if !marks.has_verified {
            marks.has_verified = match verified.filter(|it| place_of(&kept) < place(it)) {
                Some(verified) => is_taken(post(verified.encode()).await)?,
                None => true,
            };
        }
        Ok(())
    }
}

/// Whether there is no use in showing it again.
fn is_taken(answer: Result<(), Fault>) -> Result<bool, Fault> {
    let Err(fault) = answer else { return Ok(true) };
    match fault.code() {
        Some(Code::Forked) => Err(fault),
        Some(Code::RetryLater | Code::NotReady | Code::CredentialRequired) | None => Ok(false),
        Some(_) => Ok(true),
    }
}

fn raise(highest: &mut Option<Arc<CertifiedHeader>>, certified: &Arc<CertifiedHeader>) {
    if place(certified) > place_of(highest) {
        *highest = Some(certified.clone());
    }
}

/// A later epoch's header outranks any earlier one, which may have been given up.
type Place = (Epoch, Height);

pub(crate) fn place(certified: &CertifiedHeader) -> Place {
    (certified.header.epoch(), certified.header.height)
}

fn place_of(certified: &Option<Arc<CertifiedHeader>>) -> Place {
    certified.as_deref().map(place).unwrap_or_default()
}
