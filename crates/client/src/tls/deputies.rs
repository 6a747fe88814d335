//! The [`Deputy`] that all of one client's connections share, if its key is in a device.
//!
//! Invariant: the device is asked for one signature at a time, on a thread that may block, and under
//! no timeout of the network's. A dial that gives up leaves that signature for the next one.

use std::io;
use std::sync::{Arc, Mutex};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use tidewater_types::api::Identity;
use tidewater_types::{Chain, SecretKey, Timestamp};

use crate::sender::now;

/// A new deputy is named when half of this has passed, so clocks may differ by the other half.
const LIFE_MS: u64 = 24 * 60 * 60 * 1000;

type Naming = Shared<BoxFuture<'static, Result<Identity, String>>>;

/// Clones share the deputy.
#[derive(Clone, Default)]
pub(crate) struct Deputies(Arc<Mutex<Option<(Timestamp, Naming)>>>);

impl Deputies {
    /// What shakes hands for `identity`, which must be the same in every call.
    pub async fn acting_for(
        &self,
        identity: &Identity,
        chain: &Arc<Chain>,
    ) -> io::Result<Identity> {
        if identity.key().is_in_memory() {
            return Ok(identity.clone());
        }
        self.naming(identity, chain, now()).await.map_err(io::Error::other)
    }

    #[expect(clippy::disallowed_methods, reason = "all dials share one job")]
    fn naming(&self, identity: &Identity, chain: &Arc<Chain>, now: Timestamp) -> Naming {
        let mut last = self.0.lock().expect("no panic under the lock");
        last.take_if(|(named_at, naming)| {
            named_at.0.abs_diff(now.0) > LIFE_MS / 2 || naming.peek().is_some_and(Result::is_err)
        });
        let begin = || {
            let (identity, chain) = (identity.clone(), chain.clone());
            let (key, until) = (SecretKey::from_seed(rand::random()), Timestamp(now.0 + LIFE_MS));
            let named = tokio::task::spawn_blocking(move || identity.by_deputy(&chain, key, until));
            let named = async {
                named.await.map_err(|why| why.to_string())?.map_err(|why| why.to_string())
            };
            (now, named.boxed().shared())
        };
        last.get_or_insert_with(begin).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures_util::future::join_all;
    use tidewater_types::{Genesis, Signature, SigningDevice, SigningError, ValidatorEntry};

    use super::*;

    /// Fails its first signature.
    struct Device(SecretKey, AtomicUsize);

    impl SigningDevice for Device {
        fn sign(&self, message: &[u8]) -> Result<Signature, SigningError> {
            match self.1.fetch_add(1, Relaxed) {
                0 => Err(SigningError("it is unplugged".into())),
                _ => self.0.sign_for_tls(message),
            }
        }
    }

    #[tokio::test]
    async fn a_device_signs_once_for_150_dials_and_again_after_a_failure_or_half_a_day() {
        let key = SecretKey::from_seed([1; 32]);
        let (address, api) = ("127.0.0.1:1".into(), "http://127.0.0.1:2".into());
        let validator = SecretKey::from_seed([2; 32]).public();
        let genesis = Genesis {
            name: "deputies".into(),
            test: true,
            assets: vec!["USD".into()],
            venues: vec![key.public()],
            validators: vec![ValidatorEntry { key: validator, address, api }],
            ..Genesis::default()
        };
        let chain = Arc::new(Chain::new(genesis).unwrap());
        let device = Arc::new(Device(key.clone(), AtomicUsize::new(0)));
        let identity = Identity::unplaced(SecretKey::in_device(key.public(), device.clone()), None);
        let deputies = Deputies::default();
        for (now_ms, signatures) in [(0, 1), (1, 2), (LIFE_MS / 2, 2), (LIFE_MS / 2 + 2, 3)] {
            let dial = |_| deputies.naming(&identity, &chain, Timestamp(now_ms));
            let named = join_all((0..150).map(dial)).await;
            assert!(named.iter().all(|named| named.is_ok() == (signatures > 1)));
            assert_eq!(device.1.load(Relaxed), signatures);
        }
    }
}
