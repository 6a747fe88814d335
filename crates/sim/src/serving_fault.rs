//! Liars that are honest but for how they serve history to a validator that is catching up.

use std::time::Duration;

use bytes::Bytes;
use clap::ValueEnum;
use tidewater_types::Wire;
use tidewater_validator::{Answer, Message, Reply, Request};

/// How such a liar answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum ServingFault {
    /// With the least that is true, just before it would be asked whether an answer was lost.
    Drip,
    /// At once, with one bit wrong.
    Falsify,
    /// At once, that it holds nothing.
    Deny,
    /// Never.
    Stall,
}

impl ServingFault {
    /// The replies and their delay. `serve` gives the true replies to a request.
    pub(super) fn reply(
        self,
        mut request: Request,
        serve: impl FnOnce(Request) -> Vec<Bytes>,
    ) -> (Vec<Bytes>, Duration) {
        let falsify = |reply: Bytes| {
            let mut reply = reply.to_vec();
            *reply.last_mut().expect("a message has a tag") ^= 1;
            reply.into()
        };
        let replies = match self {
            Self::Drip => {
                request.chunks.truncate(1);
                return (serve(request), Duration::from_millis(700));
            }
            Self::Falsify => serve(request).into_iter().map(falsify).collect(),
            Self::Deny => {
                let answers = vec![Answer::Lacking; request.chunks.len()];
                vec![Message::Reply(Reply::of(request.id, answers)).encode()]
            }
            Self::Stall => Vec::new(),
        };
        (replies, Duration::ZERO)
    }
}
