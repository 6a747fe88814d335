//! Loopback ports that stay ours, even while the validator that uses them is down.
//!
//! Ports that the kernel picks come from the ephemeral range, where any outgoing connection can
//! take one before its validator binds it again. So networks take blocks below that range, and
//! claim a block by listening on its first port.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result};
use tidewater_types::MAX_VALIDATORS;

use super::Seat;

const BELOW_EPHEMERAL: Range<u16> = 10_000..32_000;
const BLOCK: u16 = 2 + 2 * MAX_VALIDATORS as u16;

/// A block of ports, which other test networks leave alone until this is dropped.
#[derive(Debug)]
pub struct Ports {
    _claim: TcpListener,
    seats: Vec<Seat>,
}

impl Ports {
    /// Claims a block with room for `validators`, who are at most [`MAX_VALIDATORS`].
    pub fn claim(validators: usize) -> Result<Self> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let try_block = |first: u16| {
            let claim = bind(first)?;
            let ports = first + 2..first + 2 + 2 * validators as u16;
            let seat = |port| Seat {
                host: Ipv4Addr::LOCALHOST.to_string(),
                listen: Ipv4Addr::LOCALHOST.into(),
                port,
            };
            (ports.clone().all(|port| bind(port).is_some()))
                .then(|| Self { _claim: claim, seats: ports.step_by(2).map(seat).collect() })
        };
        BELOW_EPHEMERAL.step_by(BLOCK.into()).find_map(try_block).with_context(|| {
            format!("no block of ports in {BELOW_EPHEMERAL:?} is free; stop another network")
        })
    }

    /// A seat for each validator.
    pub fn seats(&self) -> Vec<Seat> {
        self.seats.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_networks_get_different_ports() {
        let (first, second) = (Ports::claim(4).unwrap(), Ports::claim(4).unwrap());
        assert!(first.seats()[0].port.abs_diff(second.seats()[0].port) >= BLOCK);
    }
}
