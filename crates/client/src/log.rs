//! The committed log without gaps or repeats, from whichever validator will serve it.

use std::time::Duration;

use tidewater_types::{
    Header, Height, HeightRecord, Position, Timestamp, ValidatorId, ValidatorSet,
};
use tokio::time::{Instant, sleep};

use crate::denials::Denials;
use crate::{Client, Error, Fault, Heights};

/// How long each request follows the log. One that brings nothing moves on to another validator.
const FOLLOW_FOR: Duration = Duration::from_secs(2);
/// The pause after every validator has been tried in vain.
const PAUSE: Duration = Duration::from_millis(250);
/// A validator that gives heights more slowly than the chain makes them is left after losing this
/// much time. Otherwise the nearest one could keep a venue behind for ever, with the truth.
const MAX_LAG: Duration = Duration::from_secs(3);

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
    /// The last height's time, and by how much the waits for heights have outrun the chain's time.
    timestamp: Timestamp,
    lag: Duration,
}

impl Log {
    pub(crate) fn new(client: Client, next: LogStart) -> Self {
        Self { client, next, source: None, timestamp: Timestamp(0), lag: Duration::ZERO }
    }

    /// The next height, however long that takes. It fails only if the height has been pruned, or
    /// the client may not read.
    ///
    /// Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<HeightRecord, Error> {
        let (mut tried, mut denials) = (ValidatorSet::default(), Denials::default());
        loop {
            let untried =
                || self.client.order().validators.into_iter().find(|&id| !tried.contains(id));
            let current = self.source.as_ref().map(|(id, _)| *id);
            let Some(id) = current.or_else(untried) else {
                denials.check(self.client.chain().committee())?;
                tried = ValidatorSet::default();
                sleep(PAUSE).await;
                continue;
            };
            if current.is_none() {
                tried.insert(id);
            }
            let asked_at = Instant::now();
            match self.next_from(id).await {
                Ok(Some(record)) => {
                    self.leave_if_slow(id, asked_at.elapsed(), record.header().timestamp);
                    self.next = LogStart::Height(record.height() + 1);
                    return Ok(record);
                }
                Ok(None) => {}
                Err(fault) => {
                    denials.note(id, &fault);
                    self.client.ranking().failed(id, &fault, Instant::now());
                }
            }
            self.source = None;
        }
    }

    fn leave_if_slow(&mut self, id: ValidatorId, waited: Duration, timestamp: Timestamp) {
        let gained = timestamp.since(std::mem::replace(&mut self.timestamp, timestamp));
        self.lag = (self.lag + waited).saturating_sub(Duration::from_millis(gained));
        if self.lag > MAX_LAG {
            self.client.ranking().failed(id, &Fault::TimedOut, Instant::now());
            (self.source, self.lag) = (None, Duration::ZERO);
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
