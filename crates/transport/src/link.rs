//! One link: a [`Session`], how it is read and written, and the TCP connection that made it.
//!
//! That connection carries nothing after the handshake. It is kept because the peer's kernel closes
//! it the moment the peer's process dies. A machine that is reset closes nothing, so it is probed
//! for as long as the link would bear a long silence.
//!
//! A link that falls silent is **suspended**. To the validator it has ended, and the peer is dialled
//! again. But it keeps its keys and its socket for a while, so that if the peer was only paused or
//! cut off, one packet does the work of a handshake.
//!
//! ```text
//!         first packet            silence              a long silence
//!   New ───────────────▶ Up ───────────────▶ Suspended ──────────────▶ ended
//!                           ◀───────────────
//!                               any packet
//! ```

use std::io::{ErrorKind, Read};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::net::TcpStream;
use mio::{Registry, Token};
use socket2::{SockRef, TcpKeepalive};
use tidewater_settings::NodeTimers;
use tidewater_types::ValidatorId;
use tidewater_types::{Budget, Lane};

use super::LinkError;
use super::outlet::Outlet;
use super::session::{Head, Session};
use super::socket::{MAX_BURST_PACKETS, Socket};

pub(super) const MAX_QUEUED_BYTES: usize = 16 << 20;
/// How much of its budget one peer may spend before the others have their turn.
const TURN_COST_BYTES: usize = 512 << 10;
/// What a read and a message are charged to the peer's budget, beside their bytes.
const HANDLING_COST_BYTES: usize = 3 << 10;
const PACKET_COST_BYTES: usize = 512;

/// A link or a handshake waits up to this many doublings longer for a peer that may be far away.
pub(super) const MOST_DOUBLINGS: u32 = 6;

/// A suspended link ends after this many times the silence that suspended it.
const SILENCES_UNTIL_ENDED: u32 = 16;
/// Meanwhile it pings this often, which is how late the end of a cut may be noticed.
const SUSPENDED_PING_EVERY: Duration = Duration::from_millis(150);

const PROBE_EVERY: Duration = Duration::from_secs(1);
/// Linux takes no more.
const MOST_PROBES: u64 = 127;

pub(super) struct Link {
    pub session: Session,
    pub lifeline: TcpStream,
    peer: ValidatorId,
    pub opened: Instant,
    /// A link is up from its first packet: a firewall may pass TCP and drop UDP.
    heard: Option<Instant>,
    wrote: Instant,
    /// No acknowledgement was owed before this, since one end or the path was out.
    resumed: Instant,
    /// How many links in a row to this peer have ended before a round trip was measured.
    failures: u32,
}

impl Link {
    pub fn new(
        peer: ValidatorId,
        session: Session,
        lifeline: TcpStream,
        failures: u32,
        now: Instant,
    ) -> Self {
        Self {
            session,
            lifeline,
            peer,
            opened: now,
            heard: None,
            wrote: now,
            resumed: now,
            failures,
        }
    }

    /// What the peer's next link starts with, if this one ends now.
    pub fn failures_after(&self) -> u32 {
        if self.session.measured_distance().is_none() {
            MOST_DOUBLINGS.min(self.failures + 1)
        } else {
            0
        }
    }

    /// How long a silence ends the link. Until it is measured, the round trip may be what ended the
    /// last link.
    fn patience(&self, usual: Duration) -> Duration {
        match self.session.measured_distance() {
            None => usual * (1 << self.failures),
            Some(round_trip) => (3 * round_trip).clamp(usual, usual * (1 << MOST_DOUBLINGS)),
        }
    }

    pub fn is_up(&self) -> bool {
        self.heard.is_some() && !self.session.is_suspended()
    }

    /// Takes it that this process has been stopped, and tells the peer that it runs again.
    pub fn resume(&mut self, now: Instant) {
        self.resumed = now;
        self.session.resume();
        self.session.ping();
    }

    /// Whether `source` is on the host at the other end of the TCP connection. The port may differ,
    /// since a NAT chooses one for each protocol.
    pub fn is_peers_host(&self, source: SocketAddr) -> bool {
        let host = |address: SocketAddr| address.ip().to_canonical();
        self.lifeline.peer_addr().is_ok_and(|peer| host(peer) == host(source))
    }

    /// Opens a socket at the lifeline's address. It sends to `remote`, or else where that goes.
    pub fn open_socket(
        &mut self,
        remote: Option<SocketAddr>,
        registry: &Registry,
        outlet: &mut Outlet,
    ) -> Result<(), LinkError> {
        let remote = remote.map_or_else(|| self.lifeline.peer_addr(), Ok)?;
        let (local, token) = (self.lifeline.local_addr()?, Token(self.peer.index()));
        outlet.sockets[self.peer.index()] = Some(Socket::open(local, remote, registry, token)?);
        self.session.ping();
        Ok(())
    }

    /// Has the kernel end the lifeline after this much `silence`, if the link itself would wait longer.
    pub fn probe_lifeline(&self, silence: Duration) -> Result<(), LinkError> {
        if self.failures > 0 {
            let count = (silence.as_secs() / PROBE_EVERY.as_secs()).clamp(1, MOST_PROBES);
            let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
            SockRef::from(&self.lifeline).set_tcp_keepalive(&probes.with_retries(count as u32))?;
        }
        Ok(())
    }

    pub fn check_lifeline(&mut self) -> Result<(), LinkError> {
        match self.lifeline.read(&mut [0]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            Err(error) => Err(error.into()),
            Ok(_) => Err(LinkError::Closed),
        }
    }

    pub fn push(&mut self, message: Bytes, lane: Lane) -> Result<(), LinkError> {
        self.session.push(message, lane);
        if self.session.queued_bytes() > MAX_QUEUED_BYTES {
            Err(LinkError::Overflow)
        } else {
            Ok(())
        }
    }

    /// Reads for one turn, or until the peer's budget is spent. Says whether it read all there was.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        budget: &mut Budget<Instant>,
        outlet: &mut Outlet,
        now: Instant,
        mut deliver: impl FnMut(Bytes),
    ) -> Result<bool, LinkError> {
        let mut turn_cost = 0;
        while turn_cost < TURN_COST_BYTES && budget.allows(now) {
            let socket = outlet.sockets[self.peer.index()].as_ref();
            let Some(packets) = socket.and_then(|socket| socket.receive(scratch)) else {
                return Ok(true);
            };
            outlet.traffic[self.peer.index()].received_bytes += packets.len() as u64;
            let cost = self.take(packets, now, &mut deliver)?;
            budget.spend(cost, now);
            turn_cost += cost;
            if self.session.owes_ack() {
                self.write_express(outlet, now);
            }
        }
        Ok(false)
    }

    /// Takes what one read gave, and says what to charge for it.
    pub fn take(
        &mut self,
        mut packets: &mut [u8],
        now: Instant,
        deliver: &mut impl FnMut(Bytes),
    ) -> Result<usize, LinkError> {
        let mut cost = HANDLING_COST_BYTES + packets.len();
        while let Some(head) = Head::of(packets) {
            cost += PACKET_COST_BYTES;
            let mut deliver = |message| {
                cost += HANDLING_COST_BYTES;
                deliver(message);
            };
            let was_suspended = self.session.is_suspended();
            if self.session.read(head, packets, now, &mut deliver)? {
                self.heard = Some(now);
                if was_suspended {
                    self.resumed = now;
                }
            }
            packets = &mut packets[head.len..];
        }
        Ok(cost)
    }

    /// Sends whatever does not wait for a turn at the uplink.
    pub fn write_express(&mut self, outlet: &mut Outlet, now: Instant) {
        while self.write_burst(Session::write_express, MAX_BURST_PACKETS, outlet, now) > 0 {}
    }

    /// Sends bulk for one turn at the uplink.
    pub fn write_bulk(&mut self, outlet: &mut Outlet, now: Instant) {
        let mut left = outlet.uplink.packets_in_a_turn();
        while let sent @ 1.. = self.write_burst(Session::write_bulk, left, outlet, now) {
            left -= sent;
        }
    }

    /// Sends up to `most` packets in one call, and says how many. One that is not full ends the burst.
    fn write_burst(
        &mut self,
        write: fn(&mut Session, &mut Vec<u8>, Instant) -> bool,
        most: usize,
        outlet: &mut Outlet,
        now: Instant,
    ) -> usize {
        let (burst, full) = (&mut outlet.burst, self.session.packet_bytes());
        burst.clear();
        let mut packets = 0;
        while packets < most
            && burst.len() == packets * full
            && write(&mut self.session, burst, now)
        {
            packets += 1;
        }
        if packets > 0 {
            self.wrote = now;
            outlet.send_burst(self.peer, now);
        }
        packets
    }

    /// Keeps an idle link alive, suspends a silent one, and gives up on a dead one.
    pub fn tend(
        &mut self,
        outlet: &Outlet,
        timers: NodeTimers,
        now: Instant,
    ) -> Result<(), LinkError> {
        if self.failures > 0 && self.session.measured_distance().is_some() {
            self.failures = 0;
            SockRef::from(&self.lifeline).set_keepalive(false)?;
        }
        let patience = self.patience(timers.link_silence);
        let silence = now.saturating_duration_since(self.heard.unwrap_or(self.opened));
        let is_owed = |since: Instant| now > since.max(self.resumed) + patience;
        if self.session.is_suspended() {
            if silence > patience * SILENCES_UNTIL_ENDED {
                return Err(LinkError::Silent);
            }
        } else if silence > patience || self.session.unacknowledged_since().is_some_and(is_owed) {
            // In an outage the acknowledgements are overdue a little before the silence is.
            if silence <= patience / 2 {
                return Err(LinkError::Stalled);
            } else if self.session.measured_distance().is_none() {
                return Err(if self.is_up() { LinkError::Silent } else { LinkError::NoPackets });
            }
            self.session.suspend();
        }
        let idle =
            if self.session.is_suspended() { SUSPENDED_PING_EVERY } else { timers.keep_alive };
        let has_socket = outlet.sockets[self.peer.index()].is_some();
        if has_socket && (self.heard.is_none() || now > self.wrote + idle) {
            self.session.ping();
        }
        Ok(())
    }
}
