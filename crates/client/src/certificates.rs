//! The certificates that have been verified lately, so that each height is paid for once.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tidewater_types::{CertifiedHeader, Chain, Epoch, Height, ProofError};

const REMEMBERED_HEIGHTS: usize = 128;

#[derive(Default)]
pub(crate) struct Certificates(Mutex<BTreeMap<(Epoch, Height), Arc<CertifiedHeader>>>);

impl Certificates {
    /// Checks that the header is final. If that was known, the certificate that showed it replaces
    /// the one given, so that what the venue keeps verifies even if a liar handed it over.
    pub fn verify(
        &self,
        chain: &Chain,
        certified: &mut Arc<CertifiedHeader>,
    ) -> Result<(), ProofError> {
        // Verifying under the lock makes the replies that arrive together wait for one check.
        let mut known = self.0.lock().expect("no panic under the lock");
        let place = (certified.header.epoch(), certified.header.height);
        match known.get(&place) {
            Some(verified) if verified.header == certified.header => {
                // A hand-over may have given it up since.
                chain.place(&verified.header)?;
                *certified = verified.clone();
            }
            _ => {
                certified.verify_unanchored(chain)?;
                if known.len() >= REMEMBERED_HEIGHTS {
                    known.pop_first();
                }
                known.insert(place, certified.clone());
            }
        }
        Ok(())
    }
}
