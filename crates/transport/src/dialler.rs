//! Reconnection with exponential backoff: when and where to dial one peer. Of each pair, the
//! validator with the lower number dials. The other only looks up where the calls will come from.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tidewater_settings::NodeTimers;

const FIRST_PAUSE: Duration = Duration::from_millis(50);

pub(super) struct Dialler {
    /// `host:port`, from the genesis.
    name: String,
    addresses: Vec<SocketAddr>,
    /// Looking up a name blocks, so each lookup has a thread of its own.
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
    /// Never, if the name is itself an address.
    next_lookup: Option<Instant>,
    pause: Duration,
    next_dial: Instant,
}

impl Dialler {
    pub fn new(name: &str, now: Instant) -> Self {
        let addresses = Vec::from_iter(name.parse());
        let next_lookup = addresses.is_empty().then_some(now);
        let name = name.to_owned();
        Self { name, addresses, lookup: None, next_lookup, pause: FIRST_PAUSE, next_dial: now }
    }

    /// Starts afresh if `name` is not the one that it dials, and says whether it did.
    pub fn rename(&mut self, name: &str, now: Instant) -> bool {
        let is_new = self.name != name;
        if is_new {
            *self = Self::new(name, now);
        }
        is_new
    }

    /// Where to dial, if it is time. The next attempt waits longer, by a random share so that
    /// validators that lost a peer together do not all call it together.
    pub fn attempt(&mut self, timers: &NodeTimers, now: Instant) -> Option<SocketAddr> {
        if now < self.next_dial || self.addresses.is_empty() {
            return None;
        }
        self.next_dial = now + self.pause.mul_f64(rand::random_range(0.5..1.0));
        self.pause = timers.redial.min(2 * self.pause);
        self.addresses.rotate_left(1);
        self.addresses.last().copied()
    }

    /// Starts the pauses afresh, after a link that worked.
    pub fn reset(&mut self) {
        self.pause = FIRST_PAUSE;
    }

    /// Whether the peer's name has led to `host`.
    pub fn is_at(&self, host: IpAddr) -> bool {
        self.addresses.iter().any(|address| address.ip().to_canonical() == host.to_canonical())
    }

    /// Resolves the name anew, at most once in `interval`.
    pub fn look_up(&mut self, interval: Duration, now: Instant) {
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished()) {
            match lookup.join() {
                Ok(found) if !found.is_empty() => self.addresses = found,
                _ => tracing::warn!(name = self.name, "a validator's address does not resolve"),
            }
        }
        if self.lookup.is_none() && self.next_lookup.is_some_and(|next| next <= now) {
            self.next_lookup = Some(now + interval);
            let name = self.name.clone();
            let look_up = move || name.to_socket_addrs().map(Vec::from_iter).unwrap_or_default();
            self.lookup = thread::Builder::new().name("lookup".into()).spawn(look_up).ok();
        }
    }
}
