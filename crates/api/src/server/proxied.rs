//! The PROXY protocol, by which a TCP proxy names the caller at the start of a connection.
//! See <https://www.haproxy.org/download/3.0/doc/proxy-protocol.txt>.
//!
//! Limits before a handshake go by address, so without it all of a proxy's callers are one party.

use std::net::IpAddr;

use proxy_header::{ParseConfig, ProxyHeader};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

/// A proxy sends its header in one segment, and the least that a segment can hold is this.
const MOST_BYTES: usize = 536;

/// Reads the header, if the connection begins with one, and gives the address in it, if any.
pub(super) async fn caller(socket: &mut TcpStream) -> Option<IpAddr> {
    let mut start = [0; MOST_BYTES];
    let seen = socket.peek(&mut start).await.ok()?;
    let (header, length) = ProxyHeader::parse(&start[..seen], ParseConfig::default()).ok()?;
    let caller = header.proxied_address().map(|pair| pair.source.ip());
    socket.read_exact(&mut start[..length]).await.ok().and(caller)
}
