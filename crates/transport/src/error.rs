//! Why a handshake fails, or a link ends.

use std::io;

use tidewater_types::{ValidatorId, VersionMismatch};

use super::session::Violation;

#[derive(Debug, thiserror::Error)]
pub(super) enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error("validator {0} answered in place of the one that was dialled")]
    WrongPeer(ValidatorId),
    #[error("the peer has {0}")]
    Incompatible(#[from] VersionMismatch),
    #[error("the handshake is too long")]
    LongHandshake,
    #[error(
        "the handshake passed over TCP, but no UDP packet came from the same IP address; open the \
         peer port for both"
    )]
    NoPackets,
    #[error("the peer sent {0}")]
    Violation(#[from] Violation),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer opened a newer connection")]
    Replaced,
    #[error("its key is no longer that of a validator")]
    Unseated,
    #[error("the peer has said nothing for longer than `link_silence_ms`")]
    Silent,
    #[error("the peer has acknowledged nothing for longer than `link_silence_ms`")]
    Stalled,
    #[error("the peer is too far behind in reading")]
    Overflow,
}
