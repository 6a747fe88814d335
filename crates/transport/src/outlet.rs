//! The send path: every packet is counted against the uplink here, and then written to its link's
//! socket or to the emulator.

use std::time::Instant;

use tidewater_types::{MAX_VALIDATORS, ValidatorId, ValidatorSet};

use super::Traffic;
use super::emulator::Emulator;
use super::socket::Socket;
use super::uplink::Uplink;

pub(super) struct Outlet {
    me: ValidatorId,
    pub uplink: Uplink,
    pub emulator: Emulator,
    /// By peer.
    pub traffic: Vec<Traffic>,
    /// By peer. The side that was dialled has one only once it knows where the packets come from.
    pub sockets: Vec<Option<Socket>>,
    /// Packets for one peer, of which all but the last are full.
    pub burst: Vec<u8>,
}

impl Outlet {
    pub fn new(me: ValidatorId, uplink: Uplink, emulator: Emulator) -> Self {
        let sockets = (0..MAX_VALIDATORS).map(|_| None).collect();
        let traffic = vec![Traffic::default(); MAX_VALIDATORS];
        Self { me, uplink, emulator, traffic, sockets, burst: Vec::new() }
    }

    pub fn send_burst(&mut self, to: ValidatorId, now: Instant) {
        self.traffic[to.index()].sent_bytes += self.burst.len() as u64;
        self.traffic[to.index()].writes += 1;
        self.uplink.charge(&self.burst, now);
        if self.emulator.is_in_the_way() {
            self.emulator.carry(self.me, to, &self.burst, now);
        } else if let Some(socket) = &mut self.sockets[to.index()] {
            socket.send(&self.burst);
        }
    }

    /// Sends what the emulator has held for long enough.
    pub fn release(&mut self, cut_off: ValidatorSet, now: Instant) {
        self.emulator.release(now, |to, burst| {
            if let Some(socket) =
                self.sockets[to.index()].as_mut().filter(|_| !cut_off.contains(to))
            {
                socket.send(burst);
            }
        });
    }
}
