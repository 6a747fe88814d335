//! The PROXY protocol, by which a TCP proxy names the caller at the start of a connection.
//! See <https://www.haproxy.org/download/3.0/doc/proxy-protocol.txt>.
//!
//! Limits before a handshake go by address, so without it all of a proxy's callers are one party.

use std::net::IpAddr;
use std::time::Duration;

use proxy_header::{Error, ParseConfig, ProxyHeader};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

/// How soon to look again at a start that may be that of `POST` or `PRI`, and so must stay unread.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// Reads the header, if the connection begins with one, and gives the address in it, if any. The
/// format holds a header to 64 KiB.
pub(super) async fn caller(socket: &mut TcpStream) -> Option<IpAddr> {
    let (mut start, mut more) = (Vec::new(), [0; 512]);
    loop {
        let seen = socket.peek(&mut more).await.ok().filter(|&seen| seen > 0)?;
        let read = start.len();
        if read == 0 && b"PR".starts_with(&more[..seen]) {
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
            continue;
        }
        start.extend_from_slice(&more[..seen]);
        match ProxyHeader::parse(&start, ParseConfig::default()) {
            Ok((header, length)) => {
                socket.read_exact(&mut more[..length.checked_sub(read)?]).await.ok()?;
                return header.proxied_address().map(|pair| pair.source.ip());
            }
            Err(Error::BufferTooShort) => socket.read_exact(&mut more[..seen]).await.ok()?,
            Err(_) => return None,
        };
    }
}
