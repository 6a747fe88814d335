//! Refusals that asking again will not change.

use std::time::Duration;

use tidewater_types::api::{ApiError, Code};
use tidewater_types::{Committee, ValidatorId, ValidatorSet};

use crate::{Client, Error, Fault};

/// Once `n - f` have said that they lack a height, the rest have this long. One may be an archive.
pub(crate) const WAIT_FOR_THE_REST: Duration = Duration::from_secs(5);

/// Who has given such a refusal. Liars alone are never enough to end a read.
#[derive(Default)]
pub(crate) struct Denials {
    lacking: ValidatorSet,
    behind: ValidatorSet,
    forbidding: ValidatorSet,
    reason: Option<ApiError>,
}

impl Denials {
    pub fn note(&mut self, id: ValidatorId, fault: &Fault) {
        let Fault::Refused(refusal) = fault else { return };
        match refusal.code {
            Code::NotHeld if refusal.behind => _ = self.behind.insert(id),
            Code::NotHeld => _ = self.lacking.insert(id),
            Code::CredentialRequired | Code::BadCredential | Code::NotPermitted => {
                self.forbidding.insert(id);
                self.reason = Some(refusal.clone());
            }
            _ => {}
        }
    }

    /// Whether this validator has said that it lacks the height.
    pub fn lacks(&self, id: ValidatorId) -> bool {
        self.lacking.contains(id)
    }

    /// Whether some honest validator has said that it has yet to reach the height.
    pub fn are_behind(&self, committee: Committee) -> bool {
        self.behind.len() >= committee.one_honest()
    }

    /// The error to give up with, for one who has asked every validator.
    pub fn check(&self, client: &Client) -> Result<(), Error> {
        let (committee, seated) = (client.committee(), client.validators());
        let is_quorum = |ids: ValidatorSet| {
            ids.iter().filter(|&id| seated.contains(id)).count() >= committee.quorum()
        };
        match &self.reason {
            _ if is_quorum(self.lacking) => Err(Error::NotHeld),
            Some(reason) if is_quorum(self.forbidding) => {
                // A validator of protocol 9 looks for the key elsewhere than in the handshake.
                let is_unmigrated = reason.code == Code::CredentialRequired
                    && client.identity().is_some()
                    && client.chain().latest().is_protocol_9();
                Err(if is_unmigrated {
                    Error::Unmigrated
                } else {
                    Error::NotAdmitted(reason.clone())
                })
            }
            _ => Ok(()),
        }
    }
}
