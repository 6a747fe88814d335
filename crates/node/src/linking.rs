//! Making links while the data folder loads. A link takes a redial and four round trips, and loading
//! takes the processor, so each can hide the other.
//!
//! Nothing is answered meanwhile. What peers send is kept for the validator's first step, which
//! then has their greetings and the newest rounds at once.
//!
//! Invariant: the validator is given all that a link has brought, or never hears of that link. So a
//! long load, which would keep too much, closes every link and begins again when it is over.
//!
//! A peer's newest link wins. So a machine that a supervisor restarts in vain would keep taking the
//! links of the one that has replaced it. A start therefore links early only if the last one loaded.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use tidewater_transport::{Event, Mesh};

use crate::NodeError;
use crate::port::Port;

/// This file is in the data folder from when a load begins until one has succeeded.
const LOADING: &str = "loading";
/// After this long, the second that early links save is not worth misleading the peers' operators.
const LONGEST_LOAD: Duration = Duration::from_secs(5);
const MOST_KEPT_BYTES: usize = 32 << 20;
/// A short message may keep its whole packet in memory.
const LEAST_EVENT_BYTES: usize = 1 << 10;
/// How often it looks whether the load is over.
const TURN: Duration = Duration::from_millis(2);

/// Runs `load` on `folder`, and gives the mesh that `open` makes on `port`. That has yet to tell of
/// all that has happened on it.
pub(crate) fn link_beside<T>(
    folder: &Path,
    port: Port,
    open: impl Fn(Port) -> Result<Mesh, NodeError>,
    load: impl FnOnce() -> Result<T, NodeError>,
) -> Result<(T, Mesh), NodeError> {
    let marker = folder.join(LOADING);
    let ready = match fs::File::create_new(&marker) {
        Ok(_) => link_during(port, open, load)?,
        Err(_) => (load()?, open(port)?),
    };
    // If it stays, the next start is only slower.
    _ = fs::remove_file(marker);
    Ok(ready)
}

/// Has another thread tend the mesh meanwhile.
fn link_during<T>(
    port: Port,
    open: impl Fn(Port) -> Result<Mesh, NodeError>,
    load: impl FnOnce() -> Result<T, NodeError>,
) -> Result<(T, Mesh), NodeError> {
    let (claim_again, is_loaded) = (port.claimer(), AtomicBool::new(false));
    let mesh = open(port)?;
    let (loaded, kept) = thread::scope(|scope| {
        let link = || match keep_events(mesh, &is_loaded).map_err(NodeError::System)? {
            Some(mesh) => Ok(Ok(mesh)),
            None => claim_again().map(Err),
        };
        let linking = thread::Builder::new().name("linking".into()).spawn_scoped(scope, link);
        let linking = linking.map_err(NodeError::System)?;
        let loaded = load();
        is_loaded.store(true, Relaxed);
        let kept = linking.join().map_err(|_| NodeError::ThreadDied("linking"))?;
        Ok::<_, NodeError>((loaded?, kept?))
    })?;
    Ok((loaded, kept.or_else(open)?))
}

/// Gives `None`, and closes the mesh, if the load takes too long.
fn keep_events(mut mesh: Mesh, is_loaded: &AtomicBool) -> io::Result<Option<Mesh>> {
    let (began, mut events, mut bytes) = (Instant::now(), Vec::new(), 0);
    while !is_loaded.load(Relaxed) {
        if began.elapsed() > LONGEST_LOAD || bytes > MOST_KEPT_BYTES {
            tracing::debug!(bytes, "closing the links until the folder is loaded");
            return Ok(None);
        }
        for event in mesh.receive(TURN)? {
            let length = if let Event::Message(_, message) = &event { message.len() } else { 0 };
            bytes += length.max(LEAST_EVENT_BYTES);
            events.push(event);
        }
        mesh.flush(Instant::now());
    }
    mesh.put_back(events);
    Ok(Some(mesh))
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;

    use bytes::Bytes;
    use tidewater_transport::{Emulator, Greeter};
    use tidewater_types::{
        Chain, Lane, LedgerFile, SecretKey, ValidatorEntry, ValidatorId, Versions,
    };

    use super::*;
    use crate::NodeConfig;

    const LOADER: ValidatorId = ValidatorId(0);
    const PEER: ValidatorId = ValidatorId(1);

    fn load_beside_a_peer(load: impl FnOnce(&mut Mesh)) -> (Vec<Event>, usize) {
        let (events, opened) = start_on(tempfile::tempdir().unwrap().path(), |peer| {
            load(peer);
            Ok(())
        });
        (events.unwrap(), opened)
    }

    /// Loads for as long as `load` drives the peer's mesh. Gives what the validator would be told,
    /// and how many meshes it has opened.
    fn start_on(
        folder: &Path,
        load: impl FnOnce(&mut Mesh) -> Result<(), NodeError>,
    ) -> (Option<Vec<Event>>, usize) {
        let key = |id: ValidatorId| SecretKey::from_seed([id.0 as u8; 32]);
        let claim = || Port::claim("peer_listen", SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let listener = claim().listen().unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let entry =
            |id| ValidatorEntry { key: key(id).public(), address: address.clone(), api: "".into() };
        let ledger: LedgerFile =
            toml::from_str("venues = 1\nassets = ['USD']\naccounts = []").unwrap();
        let genesis =
            ledger.test_genesis("ours", vec![key(PEER).public()], [LOADER, PEER].map(entry).into());
        let (chain, config) = (Arc::new(Chain::new(genesis).unwrap()), NodeConfig::default());
        let mesh = |id, listener| {
            let greeter = Greeter::new(Versions::IN_GREETINGS);
            let emulator = Emulator::new(&config.emulation).unwrap();
            Mesh::new(&chain, id, &key(id), greeter, listener, &config, emulator).unwrap()
        };
        let (mut peer, opened) = (mesh(PEER, listener), AtomicUsize::new(0));
        let open = |port: Port| {
            opened.fetch_add(1, Relaxed);
            Ok(mesh(LOADER, port.listen()?))
        };
        let started = link_beside(folder, claim(), open, || load(&mut peer)).ok();
        let events = started.map(|((), mut mesh)| mesh.receive(Duration::ZERO).unwrap().collect());
        (events, opened.into_inner())
    }

    fn turn(mesh: &mut Mesh) -> Vec<Event> {
        mesh.flush(Instant::now());
        mesh.receive(TURN).unwrap().collect()
    }

    #[test]
    fn what_a_peer_sends_during_the_load_is_kept_unless_that_link_is_never_told_of() {
        let message = Bytes::from_static(b"witness");
        let (events, opened) = load_beside_a_peer(|peer| {
            while turn(peer).is_empty() {}
            peer.send(LOADER, message.clone(), Lane::Control, Instant::now());
            while peer.queued_bytes(LOADER) > 0 {
                turn(peer);
            }
        });
        // A busy machine may take longer over even this load than links are kept.
        let whole = [Event::Connected(PEER), Event::Message(PEER, message)];
        assert_eq!(events, if opened == 1 { &whole[..] } else { &[] });
    }

    #[test]
    fn a_peer_that_floods_the_load_has_all_links_begin_again() {
        let (events, opened) = load_beside_a_peer(|peer| {
            while !turn(peer).contains(&Event::Disconnected(LOADER)) {
                if peer.queued_bytes(LOADER) == 0 {
                    peer.send(LOADER, vec![0; 1 << 20].into(), Lane::History, Instant::now());
                }
            }
        });
        assert_eq!((events, opened), (Vec::new(), 2));
    }

    #[test]
    fn after_a_load_that_failed_no_link_is_made_until_one_has_succeeded() {
        let folder = tempfile::tempdir().unwrap();
        let fail = || start_on(folder.path(), |_| Err(NodeError::ThreadDied("loading"))).1;
        assert_eq!([fail(), fail(), fail()], [1, 0, 0]);
        assert_eq!(start_on(folder.path(), |_| Ok(())).1, 1);
        assert_eq!([fail(), fail()], [1, 0]);
    }
}
