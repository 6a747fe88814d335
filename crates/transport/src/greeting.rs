//! Version negotiation. The first thing that two validators send on a link is a *greeting*, which
//! holds their highest versions. They link unless one is older than the oldest that the other speaks.
//!
//! A greeting comes after the handshake, so a stranger cannot raise a false alarm with one. Its
//! eight bytes never change, whatever follows them, so any two programs can name their difference.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tidewater_types::{IncompatiblePeer, ValidatorId, VersionMismatch, Versioned, Versions};

/// A refused peer dials again every second or so, which is too often to log.
const BETWEEN_WARNINGS: Duration = Duration::from_secs(60);

/// The protocol's version and then the links', each in four bytes, lowest first.
pub(crate) type Greeting = [u8; 8];

/// Judges greetings, and remembers whom it refused. Clones share that memory.
#[derive(Clone)]
pub struct Greeter {
    ours: Versions,
    peers: Arc<Mutex<BTreeMap<ValidatorId, Greeted>>>,
}

#[derive(Default)]
struct Greeted {
    /// The highest version of the protocol that it can run.
    protocol: u32,
    mismatch: Option<VersionMismatch>,
    warned: Option<Instant>,
}

impl Greeter {
    /// A greeter that has refused nobody yet.
    pub fn new(ours: Versions) -> Self {
        Self { ours, peers: Arc::default() }
    }

    pub(crate) fn greeting(&self) -> Greeting {
        (u64::from(self.ours.links) << 32 | u64::from(self.ours.protocol)).to_le_bytes()
    }

    /// Whether there may be a link with `peer`, who has proved its key and said `greeting`.
    pub(crate) fn judge(
        &self,
        peer: ValidatorId,
        greeting: Greeting,
    ) -> Result<(), VersionMismatch> {
        let both = u64::from_le_bytes(greeting);
        let (ours, oldest, protocol) = (self.ours, Versions::OLDEST, both as u32);
        let verdict = (Versioned::Protocol.require_since(oldest.protocol, ours.protocol, protocol))
            .and(Versioned::Links.require_since(oldest.links, ours.links, (both >> 32) as u32));
        let mut peers = self.peers();
        let greeted = peers.entry(peer).or_default();
        (greeted.protocol, greeted.mismatch) = (protocol, verdict.err());
        if let Err(mismatch) = verdict
            && greeted.warned.is_none_or(|warned| warned.elapsed() > BETWEEN_WARNINGS)
        {
            greeted.warned = Some(Instant::now());
            tracing::warn!(%peer, "refused a peer that has {mismatch}; one of the two must change");
        }
        verdict
    }

    /// The peers that were refused when they last greeted us.
    pub fn incompatible(&self) -> Vec<IncompatiblePeer> {
        let refused = |(&validator, greeted): (_, &Greeted)| {
            greeted.mismatch.map(|mismatch| IncompatiblePeer { validator, mismatch })
        };
        self.peers().iter().filter_map(refused).collect()
    }

    /// The highest version of the protocol that this program has, and that each peer had when it last
    /// greeted us. This is how to count upgrades before decreeing one.
    pub fn protocols(&self) -> (u32, BTreeMap<ValidatorId, u32>) {
        (self.ours.protocol, self.peers().iter().map(|(id, it)| (*id, it.protocol)).collect())
    }

    fn peers(&self) -> MutexGuard<'_, BTreeMap<ValidatorId, Greeted>> {
        self.peers.lock().expect("a panic on any thread stops the node")
    }
}

#[cfg(test)]
mod tests {
    use std::io::Seek;

    use super::*;

    const OURS: Versions = Versions::OURS;
    const PEER: ValidatorId = ValidatorId(1);

    #[test]
    fn the_default_log_names_both_versions_and_is_not_flooded() {
        let log = Arc::new(tempfile::tempfile().unwrap());
        let subscriber = tracing_subscriber::fmt().with_writer(log.clone()).finish();
        tracing::subscriber::with_default(subscriber, || {
            let greeter = Greeter::new(Versions { protocol: 700, ..OURS });
            for protocol in [8, 8, 700, 8] {
                let _ = greeter.judge(PEER, Greeter::new(Versions { protocol, ..OURS }).greeting());
            }
        });
        (&*log).rewind().unwrap();
        let said = std::io::read_to_string(&*log).unwrap();
        assert_eq!(said.lines().count(), 1, "{said}");
        assert!(
            said.contains("version 8 of the protocol, and this program has version 700"),
            "{said}"
        );
    }

    #[test]
    fn the_greeting_never_changes() {
        let greeter = Greeter::new(Versions { protocol: 0x0102, links: 3, data_folder: 4 });
        assert_eq!(greeter.greeting(), [2, 1, 0, 0, 3, 0, 0, 0]);
    }
}
