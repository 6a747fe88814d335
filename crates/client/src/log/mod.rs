//! The committed log without gaps or repeats, from whichever validator will serve it.

mod rotation;

use std::time::Duration;

use tidewater_types::{Header, Height, HeightRecord, Position, ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep};

use self::rotation::Rotation;
use crate::denials::Denials;
use crate::sender::now;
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
    rotation: Rotation,
    /// When the present wait began. It outlives a future that is dropped, or a caller with a short
    /// timeout would never leave a slow validator.
    asked_at: Option<Instant>,
}

impl Log {
    pub(crate) fn new(client: Client, next: LogStart) -> Self {
        Self { client, next, source: None, rotation: Rotation::new(), asked_at: None }
    }

    /// The next height, however long that takes. It fails only if the height has been pruned, or
    /// the client may not read.
    ///
    /// Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<HeightRecord, Error> {
        let (mut tried, mut denials) = (ValidatorSet::default(), Denials::default());
        loop {
            match self.walk_to_next().await {
                Err(Error::Unconfirmed(_) | Error::Unanswered { .. }) => continue,
                prepared => prepared?,
            }
            let untried = || self.rotation.choose(&self.client.order().validators, tried);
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
            let asked_at = *self.asked_at.get_or_insert_with(Instant::now);
            let answer = self.next_from(id).await;
            self.asked_at = None;
            match answer {
                Ok(Some(record)) => {
                    self.rotation.served(id, asked_at.elapsed(), record.header().timestamp, now());
                    self.source.take_if(|_| self.rotation.is_over(id));
                    self.next = LogStart::Height(record.height() + 1);
                    return Ok(record);
                }
                Ok(None) => self.rotation.ended(id, asked_at.elapsed()),
                Err(fault) => {
                    self.rotation.failed(id);
                    denials.note(id, &fault);
                    self.client.ranking().failed(id, &fault, Instant::now());
                }
            }
            self.source = None;
        }
    }

    /// Walks back from a hand-over with every validator's help, where [`Heights`] would have only its own.
    async fn walk_to_next(&mut self) -> Result<(), Error> {
        if let LogStart::Height(height) = self.next {
            self.client.ancestor(height.max(Height(1))).await?;
        }
        self.client.reach_trusted().await
    }

    async fn next_from(&mut self, id: ValidatorId) -> Result<Option<HeightRecord>, Fault> {
        let (_, heights) = match &mut self.source {
            Some(source) => source,
            none => none.insert((id, self.client.validator(id).log(self.next, FOLLOW_FOR).await?)),
        };
        heights.next().await
    }
}
