//! The genesis and keys, read as the commands read them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use pyo3::prelude::*;
use pyo3::types::PyTuple;
use tidewater_client::{Client, Options, venue_of};
use tidewater_settings::{FileError, KeyFile, KeyUse, load_chain, load_epochs};
use tidewater_types::api::Identity;
use tidewater_types::{Asset, Chain, Digest, SecretKey, VenueId};
use tokio::time::timeout;

use crate::arguments::Number;
use crate::calls::{lock, runtime};
use crate::errors::{Problem, invalid};
use crate::values::Object;

const HEED_SIGNALS_EVERY: Duration = Duration::from_millis(100);

/// A file that cannot be opened is an `OSError`, as Python's own `open` raises it.
fn load<T: Send>(
    py: Python<'_>,
    path: &Path,
    read: impl FnOnce(&Path) -> Result<T, FileError> + Send,
) -> PyResult<T> {
    py.detach(|| read(path)).or_else(|error| {
        py.import("io")?.call_method1("FileIO", (path.as_os_str(),))?.call_method0("close")?;
        Err(invalid(error.code(), error))
    })
}

/// A chain's id, keys and validators. Confirm `chain.hex()` with its operators once.
#[pyclass(frozen, module = "tidewater")]
pub struct Genesis(pub Arc<Chain>, Listed);

/// The decimals of the assets that clients have read, by history and number. The interpreter's lock
/// keeps a fork from finding the mutex held.
type Listed = Mutex<BTreeMap<(Digest, u16), u8>>;

#[pymethods]
impl Genesis {
    /// A client follows hand-overs by itself. Offline, `epochs` is a file of them. With `trust`, only
    /// the history that has the hand-over with that digest is believed.
    #[staticmethod]
    #[pyo3(signature = (path, *, epochs = None, trust = None))]
    fn load(
        py: Python<'_>,
        path: PathBuf,
        epochs: Option<PathBuf>,
        trust: Option<[u8; 32]>,
    ) -> PyResult<Self> {
        let chain = load(py, &path, load_chain)?;
        trust.into_iter().for_each(|digest| chain.trust(Digest(digest)));
        epochs.iter().try_for_each(|file| load(py, file, |file| load_epochs(file, &chain)))?;
        Ok(Self(chain.into(), Listed::default()))
    }

    /// The newest epoch whose hand-over has been verified, by anything that was given this genesis.
    #[getter]
    fn epoch(&self) -> u64 {
        self.0.latest().epoch().0
    }

    #[getter]
    fn chain(&self) -> [u8; 32] {
        self.0.id().0
    }

    #[getter]
    fn assets<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        PyTuple::new(py, self.0.genesis().assets.iter().map(|asset| &asset.name))
    }

    #[getter]
    fn decimals<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        PyTuple::new(py, self.0.genesis().assets.iter().map(|asset| asset.decimals))
    }

    /// How many accounts and meters a venue may open, in the latest epoch that is known.
    fn quota(&self, venue: Number<u16>) -> u64 {
        let venue = tidewater_types::VenueId(venue.0);
        self.0.latest().charter().quota(venue, self.0.genesis().open_quota)
    }

    #[getter]
    fn venues<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        PyTuple::new(py, self.0.genesis().venues.iter().map(|key| key.to_bytes()))
    }

    #[getter]
    fn validators<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        PyTuple::new(py, self.0.genesis().validators.iter().map(|entry| entry.key.to_bytes()))
    }

    #[getter]
    fn apis<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        PyTuple::new(py, self.0.genesis().validators.iter().map(|entry| &entry.api))
    }

    #[getter]
    fn max_faulty(&self) -> usize {
        self.0.committee().max_faulty()
    }

    #[getter]
    fn quorum(&self) -> usize {
        self.0.committee().quorum()
    }

    /// An amount of the smallest unit, with its point put in. An asset that was listed later must
    /// first be read, by `client.asset`.
    fn decimal<'py>(&self, py: Python<'py>, asset: Number<u16>, amount: i128) -> Object<'py> {
        let Number(number) = asset;
        let founding = self.0.genesis().assets.get(usize::from(number)).map(|it| it.decimals);
        let listed = || lock(&self.1).get(&(self.0.latest().history(), number)).copied();
        let decimals = founding.or_else(listed).ok_or_else(|| {
            let why = format!(
                "asset {number} is not in the genesis; first read `client.asset({number})`"
            );
            invalid("unknown_asset", why)
        })?;
        let text = Asset { decimals, .."".into() }.decimal(amount);
        py.import("decimal")?.call_method1("Decimal", (text,))
    }

    fn _learn_asset(&self, asset: Number<u16>, decimals: u8) {
        lock(&self.1).insert((self.0.latest().history(), asset.0), decimals);
    }
}

/// A venue's secret key, or a key that may only read.
#[pyclass(frozen, module = "tidewater")]
pub struct Key(pub KeyFile);

#[pymethods]
impl Key {
    #[new]
    fn new(seed: &[u8]) -> PyResult<Self> {
        let seed = seed.try_into().map_err(|_| invalid("bad_key", "a key's seed is 32 bytes"))?;
        Ok(Self(KeyFile { usage: KeyUse::Real, key: SecretKey::from_seed(seed), delegation: None }))
    }

    #[staticmethod]
    fn load(py: Python<'_>, path: PathBuf) -> PyResult<Self> {
        load(py, &path, KeyFile::load).map(Self)
    }

    #[getter]
    fn public(&self) -> [u8; 32] {
        self.0.key.public().to_bytes()
    }
}

impl Key {
    fn usable(&self, chain: &Chain) -> PyResult<KeyFile> {
        let refuse = || invalid("bad_key", "this is a test key, and the chain is not a test chain");
        self.0.suits(chain).then(|| self.0.clone()).ok_or_else(refuse)
    }

    /// If `chain` lacks this key, asks the validators whether a hand-over has brought it in.
    pub fn look_for(&self, py: Python<'_>, chain: &Arc<Chain>, patience: Duration) -> PyResult<()> {
        let file = self.usable(chain)?;
        let is_known = || file.clone().identity(chain).is_some();
        if is_known() {
            return Ok(());
        }
        let identity = Some(Identity::unplaced(file.key.clone(), file.delegation.clone()));
        let client = Client::unsurveyed(chain.clone(), Options { identity, ..Options::default() });
        let (client, runtime) = (client.map_err(Problem::from)?, runtime(py)?);
        let mut asking = pin!(client.follow_until(is_known, patience));
        loop {
            match py.detach(|| {
                runtime.block_on(async { timeout(HEED_SIGNALS_EVERY, &mut asking).await })
            }) {
                Ok(asked) => return Ok(asked.map_err(Problem::from)?),
                Err(_) => py.check_signals()?,
            }
        }
    }

    pub fn identity(&self, chain: &Chain) -> PyResult<Identity> {
        let refuse = || invalid("bad_key", "this key is neither a venue's nor a read key");
        self.usable(chain)?.identity(chain).ok_or_else(refuse)
    }

    pub fn venue(&self, chain: &Chain) -> PyResult<(VenueId, SecretKey)> {
        let key = self.usable(chain)?.key;
        Ok((venue_of(chain, &key.public()).map_err(Problem::from)?, key))
    }
}
