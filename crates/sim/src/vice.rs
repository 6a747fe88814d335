//! Liars that are honest but for how they serve history to a validator that is catching up.

use std::time::Duration;

use bytes::Bytes;
use clap::ValueEnum;
use tidewater_types::Wire;
use tidewater_validator::{Answer, Message, Reply, Request};

/// How such a liar answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Vice {
    /// With the least that is true, just before it would be asked whether an answer was lost.
    Drip,
    /// At once, with one bit wrong.
    Falsify,
    /// At once, that it holds nothing.
    Deny,
    /// Never.
    Stall,
}

impl Vice {
    /// The reply and its delay. `serve` gives the true reply to a request.
    pub(super) fn reply(
        self,
        mut request: Request,
        serve: impl FnOnce(Request) -> Bytes,
    ) -> Option<(Bytes, Duration)> {
        match self {
            Self::Drip => {
                request.chunks.truncate(1);
                Some((serve(request), Duration::from_millis(700)))
            }
            Self::Falsify => {
                let mut reply = serve(request).to_vec();
                *reply.last_mut()? ^= 1;
                Some((reply.into(), Duration::ZERO))
            }
            Self::Deny => {
                let answers = vec![Answer::Lacking; request.chunks.len()];
                Some((Message::Reply(Reply { id: request.id, answers }).encode(), Duration::ZERO))
            }
            Self::Stall => None,
        }
    }
}
