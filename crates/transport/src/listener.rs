//! The UDP listener: the socket at which the first packet of an inbound link arrives, with whatever
//! strangers send.
//!
//! That packet shows from which port the caller's packets come, which a NAT on the way may have
//! changed. From then on the link has a socket of its own, and nothing here can disturb it.

use std::io;
use std::net::SocketAddr;
use std::time::Instant;

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use tidewater_types::Budget;
use tidewater_types::MAX_VALIDATORS;

use super::socket;

const PACKETS_PER_SECOND: usize = 20_000;

pub(super) struct UdpListener {
    socket: UdpSocket,
    budget: Budget<Instant>,
}

impl UdpListener {
    pub fn new(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Self> {
        let mut socket = socket::bind(address)?;
        registry.register(&mut socket, token, Interest::READABLE)?;
        let budget = Budget::full_at(Instant::now(), PACKETS_PER_SECOND, 4 * MAX_VALIDATORS);
        Ok(Self { socket, budget })
    }

    /// The length and source of the next packet. Any beyond the budget wait in the kernel.
    pub fn receive(&mut self, buffer: &mut [u8], now: Instant) -> Option<(usize, SocketAddr)> {
        let received = self.budget.allows(now).then(|| self.socket.recv_from(buffer))?.ok()?;
        self.budget.spend(1, now);
        Some(received)
    }
}
