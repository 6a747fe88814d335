//! The committed log without gaps or repeats, from whichever validator will serve it.

use std::time::Duration;

use tidewater_types::api::Code;
use tidewater_types::{Header, Height, HeightRecord, Position, ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep};

use crate::{Client, Error, Fault, Heights};

/// How long each request follows the log. One that brings nothing moves on to another validator.
const FOLLOW_FOR: Duration = Duration::from_secs(2);
/// The pause after every validator has been tried in vain.
const PAUSE: Duration = Duration::from_millis(250);

/// Where in the log to start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogStart {
    /// At this height. The first is 1.
    Height(Height),
    /// At the height that holds this position, which it gives whole.
    Position(Position),
}

impl LogStart {
    pub(crate) fn is_in(self, header: &Header) -> bool {
        match self {
            Self::Height(height) => header.height == height.max(Height(1)),
            Self::Position(at) => (header.first_position..header.next_position()).contains(&at),
        }
    }
}

/// Verified heights, in order, across broken connections and changes of validator.
pub struct Log {
    client: Client,
    next: LogStart,
    source: Option<(ValidatorId, Heights)>,
}

impl Log {
    pub(crate) fn new(client: Client, next: LogStart) -> Self {
        Self { client, next, source: None }
    }

    /// The next height, however long that takes. It fails only if the height has been pruned.
    ///
    /// Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<HeightRecord, Error> {
        let (mut tried, mut lacking) = (ValidatorSet::default(), ValidatorSet::default());
        loop {
            let untried =
                || self.client.order().validators.into_iter().find(|&id| !tried.contains(id));
            let current = self.source.as_ref().map(|(id, _)| *id);
            let Some(id) = current.or_else(untried) else {
                if self.client.chain().committee().is_quorum(lacking) {
                    return Err(Error::NotHeld);
                }
                tried = ValidatorSet::default();
                sleep(PAUSE).await;
                continue;
            };
            if current.is_none() {
                tried.insert(id);
            }
            match self.next_from(id).await {
                Ok(Some(record)) => {
                    self.next = LogStart::Height(record.height() + 1);
                    return Ok(record);
                }
                Ok(None) => {}
                Err(fault) if fault.code() == Some(Code::NotHeld) => _ = lacking.insert(id),
                Err(fault) => self.client.ranking().failed(id, &fault, Instant::now()),
            }
            self.source = None;
        }
    }

    async fn next_from(&mut self, id: ValidatorId) -> Result<Option<HeightRecord>, Fault> {
        let (_, heights) = match &mut self.source {
            Some(source) => source,
            none => none.insert((id, self.client.validator(id).log(self.next, FOLLOW_FOR).await?)),
        };
        heights.next().await
    }
}
