//! A port that is claimed first and listened on later.
//!
//! A port in use is then reported before a long recovery, and callers during that recovery are
//! refused at once, where a listening socket would leave them hanging.

use std::io;
use std::net::{SocketAddr, TcpListener};

use rustix::process::{Resource, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};

use crate::NodeError;

const BACKLOG: i32 = 1024;

pub(crate) struct Port {
    setting: &'static str,
    address: SocketAddr,
    socket: Socket,
}

impl Port {
    pub fn claim(setting: &'static str, address: SocketAddr) -> Result<Self, NodeError> {
        let socket =
            bind(address).map_err(|source| NodeError::Listen { setting, address, source })?;
        Ok(Self { setting, address, socket })
    }

    /// Claims the same port, once this claim and its listener are gone.
    pub fn claimer(&self) -> impl Fn() -> Result<Self, NodeError> + use<> {
        let (setting, address) = (self.setting, self.address);
        move || Self::claim(setting, address)
    }

    /// The listener is non-blocking.
    pub fn listen(self) -> Result<TcpListener, NodeError> {
        let Self { setting, address, socket } = self;
        socket.listen(BACKLOG).map_err(|source| NodeError::Listen { setting, address, source })?;
        Ok(socket.into())
    }
}

fn bind(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // A restart must not have to wait for the last process's connections to time out.
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Links, handshakes and venues together can need more than the usual 1,024 descriptors.
pub fn raise_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::debug!(%error, "could not raise the limit on open files");
    }
}
