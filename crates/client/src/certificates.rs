//! The certificates that have been verified lately, so that each height is paid for once.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tidewater_types::{CertifiedHeader, Epochs, Height, ProofError};

const REMEMBERED_HEIGHTS: usize = 128;

#[derive(Default)]
pub(crate) struct Certificates(Mutex<BTreeMap<Height, Arc<CertifiedHeader>>>);

impl Certificates {
    /// Checks that the header is final. If that was known, the certificate that showed it replaces
    /// the one given, so that what the venue keeps verifies even if a liar handed it over.
    #[expect(clippy::disallowed_methods, reason = "`Remote` sees to the epoch")]
    pub fn verify(
        &self,
        epochs: &Epochs,
        certified: &mut Arc<CertifiedHeader>,
    ) -> Result<(), ProofError> {
        // Verifying under the lock makes the replies that arrive together wait for one check.
        let mut known = self.0.lock().expect("no panic under the lock");
        let height = certified.header.height;
        match known.get(&height) {
            Some(verified) if verified.header == certified.header => *certified = verified.clone(),
            _ => {
                epochs.verify(certified)?;
                if known.len() >= REMEMBERED_HEIGHTS {
                    known.pop_first();
                }
                known.insert(height, certified.clone());
            }
        }
        Ok(())
    }
}
