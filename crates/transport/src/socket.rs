//! A link's UDP socket.
//!
//! Each link has its own, connected to the peer. The kernel then keeps a buffer for each, so that
//! neither a stranger's flood nor one peer's burst can push out another peer's packets.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use socket2::{Domain, Type};

use super::session::{PACKET_BYTES, stride};

/// How many packets the kernel takes in one call: just under 64 KiB.
pub(super) const MAX_BURST_PACKETS: usize = 48;
/// An untuned Linux grants a fifth of this, which holds about 180 packets.
const BUFFER_BYTES: usize = 1 << 20;

/// Binds a socket to an address that the validator's other sockets may share.
pub(super) fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_port(true)?;
    socket.set_nonblocking(true)?;
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    socket.set_send_buffer_size(BUFFER_BYTES)?;
    socket.bind(&address.into())?;
    Ok(UdpSocket::from_std(socket.into()))
}

pub(super) struct Socket {
    socket: UdpSocket,
    /// Whether the kernel cuts a burst into packets.
    offloads: bool,
    /// The size at which it was last asked to cut.
    segment_bytes: usize,
}

impl Socket {
    pub fn open(
        local: SocketAddr,
        remote: SocketAddr,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut socket = bind(local)?;
        socket.connect(remote)?;
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Self { offloads: offload(&socket, PACKET_BYTES), segment_bytes: PACKET_BYTES, socket })
    }

    /// Sends packets of which all but the last are of one size. One that cannot be sent counts as lost.
    pub fn send(&mut self, burst: &[u8]) {
        let stride = stride(burst);
        if stride > self.segment_bytes || stride < self.segment_bytes.min(burst.len()) {
            (self.segment_bytes, self.offloads) = (stride, offload(&self.socket, stride));
        }
        if self.offloads {
            match self.socket.send(burst).map_err(|error| error.kind()) {
                Ok(_) | Err(ErrorKind::WouldBlock | ErrorKind::ConnectionRefused) => return,
                // Some drivers refuse the offload, and so does a path that must split packets.
                Err(_) => self.offloads = offload(&self.socket, 0),
            }
        }
        for packet in burst.chunks(stride) {
            let _ = self.socket.send(packet);
        }
    }

    /// Reads one or more packets, or `None` if there are none.
    pub fn receive<'a>(&self, buffer: &'a mut [u8]) -> Option<&'a mut [u8]> {
        match self.socket.recv(buffer) {
            Ok(len) => Some(&mut buffer[..len]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => None,
            // Other errors come from ICMP, which anyone can forge.
            Err(_) => Some(&mut []),
        }
    }
}

/// Has the kernel handle a burst as one (GSO and GRO), unless `segment_bytes` is 0, and says
/// whether it will send so.
#[cfg(target_os = "linux")]
fn offload(socket: &UdpSocket, segment_bytes: usize) -> bool {
    use nix::sys::socket::{setsockopt, sockopt};
    let _ = setsockopt(socket, sockopt::UdpGroSegment, &true);
    setsockopt(socket, sockopt::UdpGsoSegment, &(segment_bytes as i32)).is_ok() && segment_bytes > 0
}

#[cfg(not(target_os = "linux"))]
fn offload(_: &UdpSocket, _: usize) -> bool {
    false
}
