//! Keys that are held outside the process, as in a hardware security module.

use std::sync::{Arc, OnceLock};

use crate::{PublicKey, Signature};

/// Signs with an Ed25519 key that it keeps to itself.
pub trait SigningDevice: Send + Sync {
    /// The signature on `message`, as RFC 8032 defines it. It may block.
    fn sign(&self, message: &[u8]) -> Result<Signature, SigningError>;
}

/// Why a [`SigningDevice`] did not sign.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the key's device did not sign: {0}")]
pub struct SigningError(pub String);

impl SigningError {
    /// A name for the error that will not change.
    pub const CODE: &str = "signing_failed";
}

#[derive(Clone)]
pub(crate) struct DeviceKey {
    pub public: PublicKey,
    pub device: Arc<dyn SigningDevice>,
    /// The first failure within one call of [`crate::SecretKey::signing`], if this is lent to one.
    pub failure: Option<Arc<OnceLock<SigningError>>>,
}

impl DeviceKey {
    /// A device may hold another key under the same name, and a journal must never keep a batch
    /// that no validator would take. So each signature is checked.
    fn try_sign(&self, message: &[u8]) -> Result<Signature, SigningError> {
        let signature = self.device.sign(message)?;
        ed25519_zebra::VerificationKey::try_from(self.public.to_bytes())
            .and_then(|key| key.verify(&signature.0.into(), message))
            .map_err(|_| SigningError(format!("its key is not {}", self.public)))?;
        Ok(signature)
    }

    pub fn sign_or_blank(&self, message: &[u8]) -> Signature {
        self.try_sign(message).unwrap_or_else(|error| {
            self.failure.iter().for_each(|first| _ = first.set(error.clone()));
            Signature::BLANK
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;

    impl SigningDevice for SecretKey {
        fn sign(&self, message: &[u8]) -> Result<Signature, SigningError> {
            self.sign_for_tls(message)
        }
    }

    #[test]
    fn a_device_that_holds_another_key_fails_the_whole_job() {
        let [ours, other] = [1, 2].map(|byte| SecretKey::from_seed([byte; 32]));
        let sign = |held: &SecretKey| {
            let key = SecretKey::in_device(ours.public(), Arc::new(held.clone()));
            key.signing(|key| key.sign_contribution(crate::Digest([7; 32])))
        };
        assert_eq!(sign(&ours), Ok(ours.sign_contribution(crate::Digest([7; 32]))));
        assert!(sign(&other).unwrap_err().0.starts_with("its key is not"));
    }
}
