//! The committed log without gaps or repeats, from whichever validator will serve it.

mod rotation;

use std::time::Duration;

use rand::seq::SliceRandom;
use tidewater_types::{Header, Height, HeightRecord, Position, ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep};

use self::rotation::Rotation;
use crate::denials::Denials;
use crate::remote::MAX_DOUBLINGS;
use crate::routing::Order;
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
        let rotation = Rotation::new(client.chain().committee());
        Self { client, next, source: None, rotation, asked_at: None }
    }

    /// The next height, however long that takes. It fails only if the height has been pruned, or
    /// the client may not read.
    ///
    /// Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<HeightRecord, Error> {
        let (mut tried, mut denials) = (ValidatorSet::default(), Denials::default());
        // How often this height was begun and ran out of time. It may be large, and the link narrow.
        let mut overruns = 0;
        loop {
            let untried = || {
                let Order { mut validators, usable, .. } = self.client.order();
                // All but the first are drawn by lot, or every near liar would be waited for.
                if !tried.is_empty() {
                    validators[..usable].shuffle(&mut rand::rng());
                }
                self.rotation.choose(&validators, tried)
            };
            let current = self.source.as_ref().map(|(id, _)| *id);
            let Some(id) = current.or_else(untried) else {
                // One that ran out of time may be the only archive.
                if overruns == 0 || overruns > MAX_DOUBLINGS {
                    denials.check(self.client.chain().committee())?;
                }
                tried = ValidatorSet::default();
                sleep(PAUSE).await;
                continue;
            };
            if current.is_none() {
                tried.insert(id);
            }
            let asked_at = *self.asked_at.get_or_insert_with(Instant::now);
            let answer = self.next_from(id, overruns).await;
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
                    let had_begun = self.source.is_some();
                    overruns += u32::from(had_begun && matches!(fault, Fault::TimedOut));
                    self.rotation.failed(id);
                    denials.note(id, &fault);
                    self.client.ranking().failed(id, &fault, Instant::now());
                }
            }
            self.source = None;
        }
    }

    async fn next_from(
        &mut self,
        id: ValidatorId,
        overruns: u32,
    ) -> Result<Option<HeightRecord>, Fault> {
        let (_, heights) = match &mut self.source {
            Some(source) => source,
            none => none.insert((id, self.client.validator(id).log(self.next, FOLLOW_FOR).await?)),
        };
        heights.next_patiently(overruns).await
    }
}
