//! Restarting a PKCS #11 module, since some look for their tokens only when they start.
//!
//! A process has one copy of each module, whatever keys it loads. A restart ends all their sessions,
//! and the module may then give the same handles out again.
//!
//! Invariant: no thread is inside a module while it restarts, and no earlier session is used after.
//! These locks are taken only with a [`Pass`](super::gate::Pass), so a fork finds them free.

use std::collections::BTreeMap;
use std::mem::forget;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::object::ObjectHandle;
use cryptoki::session::Session;

use super::POISONED;

#[derive(Default)]
pub struct Module {
    inside: RwLock<()>,
    restarts: AtomicU64,
    /// False if the program around this library started it, and so has sessions of its own.
    is_ours: AtomicBool,
}

impl Module {
    pub fn at(path: &Path) -> Arc<Self> {
        static ALL: Mutex<BTreeMap<PathBuf, Arc<Module>>> = Mutex::new(BTreeMap::new());
        let path = path.canonicalize().unwrap_or_else(|_| path.into());
        ALL.lock().expect(POISONED).entry(path).or_default().clone()
    }

    /// Keep this for as long as any call into the module lasts.
    pub fn enter(&self) -> RwLockReadGuard<'_, ()> {
        self.inside.read().expect(POISONED)
    }

    pub fn start(&self, library: &Pkcs11) -> Result<(), Error> {
        match library.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => Ok(()),
            started => started.map(|()| self.is_ours.store(true, SeqCst)),
        }
    }

    /// Says whether it has restarted. It never waits, since a thread inside may have hung.
    pub fn restart(&self, library: &Pkcs11) -> bool {
        let Some(_alone) = self.inside.try_write().ok().filter(|_| self.is_ours.load(SeqCst))
        else {
            return false;
        };
        self.restarts.fetch_add(1, SeqCst);
        // This fails if the last start did.
        _ = library.clone().finalize();
        self.start(library).is_ok()
    }
}

/// A session, and the private key's handle in it. Use and drop it only inside the module.
pub struct Login {
    open: Option<(Session, ObjectHandle)>,
    module: Arc<Module>,
    restarts: u64,
}

impl Login {
    pub fn new(module: &Arc<Module>, open: (Session, ObjectHandle)) -> Self {
        Self { open: Some(open), module: module.clone(), restarts: module.restarts.load(SeqCst) }
    }

    /// `None` if a restart has ended it.
    pub fn get(&self) -> Option<&(Session, ObjectHandle)> {
        self.open.as_ref().filter(|_| self.restarts == self.module.restarts.load(SeqCst))
    }
}

impl Drop for Login {
    fn drop(&mut self) {
        if self.get().is_none() {
            forget(self.open.take());
        }
    }
}
