//! Making links while the data folder loads. A link takes a redial and four round trips, and loading
//! takes the processor, so each can hide the other.
//!
//! Nothing is answered meanwhile. What peers send is kept for the validator's first step, which
//! then has their greetings and the newest rounds at once.
//!
//! Invariant: the validator is given all that a link has brought, or never hears of that link. So a
//! long load, which would keep too much, closes every link and begins again when it is over.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use tidewater_transport::{Event, Mesh};

use crate::NodeError;
use crate::port::Port;

/// After this long, the second that early links save is not worth misleading the peers' operators.
const LONGEST_LOAD: Duration = Duration::from_secs(5);
const MOST_KEPT_BYTES: usize = 32 << 20;
/// A short message may keep its whole packet in memory.
const LEAST_EVENT_BYTES: usize = 1 << 10;
/// How often it looks whether the load is over.
const TURN: Duration = Duration::from_millis(2);

/// Runs `load`, while another thread tends the mesh that `open` makes on `port`. That mesh has
/// yet to tell of all that happened on it.
pub(crate) fn link_beside<T>(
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
