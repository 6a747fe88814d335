//! The committed log without gaps or repeats, from whichever validator will serve it.

mod rotation;

use std::mem::take;
use std::time::Duration;

use rand::seq::SliceRandom;
use tidewater_types::{Header, Height, HeightRecord, Position, ValidatorId, ValidatorSet};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout_at};

use self::rotation::Rotation;
use crate::denials::Denials;
use crate::remote::{GRACE, MAX_DOUBLINGS};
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
    search: Search,
}

/// The search for the next height. It outlives a future that is dropped, or a caller with a short timeout would
/// never leave a slow validator, nor learn that the height is pruned.
#[derive(Default)]
struct Search {
    /// Who is being waited for, and since when.
    awaited: Option<(ValidatorId, Instant)>,
    /// The request to it, until its response begins. A caller may not wait for even one round trip.
    request: Option<JoinHandle<Result<Heights, Fault>>>,
    tried: ValidatorSet,
    denials: Denials,
    /// How often the time for the height has doubled. It may be large, and the link narrow.
    doublings: u32,
    /// Whether one of the `tried` ran out of less than the longest time. It may be the only archive.
    was_hurried: bool,
}

impl Log {
    pub(crate) fn new(client: Client, next: LogStart) -> Self {
        let rotation = Rotation::new(client.chain().committee());
        Self { client, next, source: None, rotation, search: Search::default() }
    }

    /// The next height, however long that takes. It fails only if the height has been pruned, or
    /// the client may not read.
    ///
    /// Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<HeightRecord, Error> {
        let found = self.find().await;
        self.search = Search::default();
        found
    }

    async fn find(&mut self) -> Result<HeightRecord, Error> {
        loop {
            let awaited = self.search.awaited.or_else(|| Some((self.choose()?, Instant::now())));
            self.search.awaited = awaited;
            let Some((id, asked_at)) = awaited else {
                if !take(&mut self.search.was_hurried) {
                    self.search.denials.check(self.client.chain().committee())?;
                }
                self.search.tried = ValidatorSet::default();
                sleep(PAUSE).await;
                continue;
            };
            // The timer for the height starts again if the future is dropped.
            let deadline = asked_at + (FOLLOW_FOR + GRACE) * (1 + (1 << self.search.doublings));
            let answer = timeout_at(deadline, self.next_from(id)).await;
            (self.search.awaited, self.search.request) = (None, None);
            match answer.unwrap_or(Err(Fault::TimedOut)) {
                Ok(Some(record)) => {
                    self.rotation.served(id, asked_at.elapsed(), record.header().timestamp, now());
                    self.source.take_if(|_| self.rotation.is_over(id));
                    self.next = LogStart::Height(record.height() + 1);
                    return Ok(record);
                }
                Ok(None) => self.rotation.ended(id, asked_at.elapsed()),
                Err(fault) => {
                    let Search { denials, doublings, was_hurried, .. } = &mut self.search;
                    let overran = self.source.is_some() && matches!(fault, Fault::TimedOut);
                    if overran && *doublings < MAX_DOUBLINGS {
                        (*doublings, *was_hurried) = (*doublings + 1, true);
                    }
                    self.rotation.failed(id);
                    denials.note(id, &fault);
                    self.client.ranking().failed(id, &fault, Instant::now());
                }
            }
            self.source = None;
        }
    }

    /// The one whose response is still open, or else one that has not been tried.
    fn choose(&mut self) -> Option<ValidatorId> {
        if let Some((id, _)) = &self.source {
            return Some(*id);
        }
        let Order { mut validators, usable, .. } = self.client.order();
        let tried = &mut self.search.tried;
        // All but the first are drawn by lot, or every near liar would be waited for.
        if !tried.is_empty() {
            validators[..usable].shuffle(&mut rand::rng());
        }
        self.rotation.choose(&validators, *tried).inspect(|id| _ = tried.insert(*id))
    }

    async fn next_from(&mut self, id: ValidatorId) -> Result<Option<HeightRecord>, Fault> {
        let (_, heights) = match &mut self.source {
            Some(source) => source,
            none => {
                let (remote, start) = (self.client.validator(id), self.next);
                let request = || tokio::spawn(async move { remote.log(start, FOLLOW_FOR).await });
                let begun = self.search.request.get_or_insert_with(request).await;
                none.insert((id, begun.unwrap_or(Err(Fault::TimedOut))?))
            }
        };
        heights.next_patiently(self.search.doublings).await
    }
}
