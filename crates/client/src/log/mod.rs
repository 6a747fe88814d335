//! The committed log without gaps or repeats, from whichever validator will serve it.

mod cursor;
mod rotation;
pub(crate) mod straggler;
mod sweep;

use std::mem::take;
use std::time::Duration;

use rand::seq::SliceRandom;
use tidewater_types::{
    Epoch, Header, Height, HeightRecord, Position, Seen, ValidatorId, ValidatorSet, VenueId,
};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout_at};

pub use self::cursor::{Cursor, MOST_DROPPED, Trail};
use self::rotation::Rotation;
use self::straggler::Straggler;
use self::sweep::{Found, sweep};
use crate::denials::{Denials, WAIT_FOR_THE_REST};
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
    /// Where an earlier reader stopped, as [`Log::cursor`] gave it.
    Cursor(Cursor),
    /// At this height. The first is 1. A [`Log`] fails with [`Error::AmbiguousHeight`] if a
    /// hand-over has changed what lies below it.
    Height(Height),
    /// At the height that holds this position, which it gives whole. It fails in the same way
    /// once a hand-over has given heights up.
    Position(Position),
}

impl From<Cursor> for LogStart {
    fn from(cursor: Cursor) -> Self {
        Self::Cursor(cursor)
    }
}

impl From<Height> for LogStart {
    fn from(height: Height) -> Self {
        Self::Height(height)
    }
}

impl LogStart {
    pub(crate) fn is_in(self, header: &Header) -> bool {
        match self {
            Self::Height(height) | Self::Cursor(Cursor { next: height, .. }) => {
                header.height == height.max(Height(1))
            }
            Self::Position(at) => (header.first_position..header.next_position()).contains(&at),
        }
    }
}

/// Verified heights, in order, across broken connections and changes of validator.
///
/// If a hand-over gives up empty heights that were returned, the log goes back and gives the chain's
/// own heights in their place. No transaction is ever given twice.
pub struct Log {
    client: Client,
    /// Whose views it takes in place of private heights.
    venue: Option<VenueId>,
    /// A cursor, once any height has been returned.
    next: LogStart,
    returned: Option<Cursor>,
    /// The newest epoch that `next` has been held against.
    epoch: Epoch,
    source: Option<(ValidatorId, Heights)>,
    rotation: Rotation,
    search: Search,
}

/// A [`Log`] that gives a venue's verified view in place of each private height.
pub struct Views(Log);

impl Views {
    /// With no venue, it gives every height whole.
    pub fn new(client: Client, venue: Option<VenueId>, start: LogStart) -> Self {
        Self(Log { venue, ..Log::new(client, start) })
    }

    /// See [`Log::cursor`].
    pub fn cursor(&self) -> Option<Cursor> {
        self.0.cursor()
    }

    /// The next height, as in [`Log::next`].
    pub async fn next(&mut self) -> Result<Seen, Error> {
        self.0.next_seen().await
    }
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
    /// When `n - f` were first found to lack the height.
    pruned_at: Option<Instant>,
    sweep: Sweep,
    straggler: Straggler,
}

/// A search sweeps once, when one validator has pruned the height and another has stalled.
#[derive(Default)]
enum Sweep {
    #[default]
    NoStall,
    Stalled,
    Running(JoinHandle<Option<Found>>),
    Over,
}

impl Log {
    pub(crate) fn new(client: Client, next: LogStart) -> Self {
        let rotation = Rotation::new();
        Self {
            client,
            venue: None,
            next,
            returned: None,
            epoch: Epoch(0),
            source: None,
            rotation,
            search: Search::default(),
        }
    }

    /// The next height, however long that takes. It fails only if the height has been pruned, the
    /// client may not read, or what was returned is no longer of the chain's history.
    ///
    /// Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<HeightRecord, Error> {
        match self.next_seen().await? {
            Seen::Whole(record) => Ok(record),
            Seen::Part(_) => unreachable!("a view that was not asked for is refused"),
        }
    }

    async fn next_seen(&mut self) -> Result<Seen, Error> {
        loop {
            let asked_for = self.viewer();
            let found = self.find().await;
            self.search = Search::default();
            if !matches!(found, Err(Error::NotAdmitted(_))) || asked_for == self.venue {
                return found;
            }
            // A hand-over may have made the chain private, even since the epoch was last confirmed.
            if self.client.ask_for_hand_overs().await.is_err() || self.viewer().is_none() {
                return found;
            }
        }
    }

    /// The venue whose views to ask for, unless the whole log will do.
    fn viewer(&self) -> Option<VenueId> {
        self.venue.filter(|_| self.client.chain().is_private())
    }

    /// Where to go on after the last height that was returned, if one has been.
    pub fn cursor(&self) -> Option<Cursor> {
        self.returned
    }

    /// Holds what has been read, here or before the start, against any hand-overs that are new.
    async fn cross_hand_overs(&mut self) -> Result<(), Error> {
        if let (LogStart::Cursor(cursor), None) = (self.next, self.returned) {
            cursor.check_chain(self.client.chain())?;
        }
        let newest = |client: &Client| client.chain().latest().epoch();
        if let LogStart::Cursor(Cursor { epoch, .. }) = self.next
            && epoch > newest(&self.client)
        {
            self.client.ask_for_hand_overs().await?;
            if epoch > newest(&self.client) {
                return Err(Error::CursorAhead(epoch));
            }
        }
        let epoch = newest(&self.client);
        if epoch == self.epoch {
            return Ok(());
        }
        match self.next {
            LogStart::Cursor(cursor) => self.next = self.client.carry_over(cursor).await?.into(),
            LogStart::Height(first) => self.client.refuse_ambiguous(first).await?,
            LogStart::Position(first) => self.client.refuse_ambiguous_position(first)?,
        }
        (self.epoch, self.source, self.search) = (epoch, None, Search::default());
        Ok(())
    }

    /// Moves past a height that has been found. If finding it brought a hand-over to light, it may
    /// not be the next one, and is asked for again.
    fn accept(&mut self, record: Seen) -> Result<Option<Seen>, Error> {
        if self.client.chain().latest().epoch() != self.epoch {
            (self.source, self.search) = (None, Search::default());
            return Ok(None);
        }
        let before = match self.next {
            LogStart::Cursor(cursor) => cursor,
            _ => Cursor::bare(self.epoch, record.height()),
        };
        let after = before
            .past(self.client.chain(), record.header())
            .inspect_err(|_| self.source = None)?;
        (self.next, self.returned) = (after.into(), Some(after));
        Ok(Some(record))
    }

    async fn find(&mut self) -> Result<Seen, Error> {
        loop {
            match self.cross_hand_overs().await {
                // Validators may still be starting in the new epoch.
                Err(Error::Unanswered { .. }) if self.returned.is_some() => {
                    sleep(PAUSE).await;
                    continue;
                }
                crossed => crossed?,
            }
            let found = match self.sweep_if_due().await {
                None => self.search.straggler.arrived().await,
                found => found,
            };
            if let Some((id, record, rest)) = found {
                self.source = Some((id, rest)).filter(|_| !self.rotation.is_over(id));
                let Some(record) = self.accept(record)? else { continue };
                return Ok(record);
            }
            let awaited = self.search.awaited.or_else(|| Some((self.choose()?, Instant::now())));
            self.search.awaited = awaited;
            let Some((id, asked_at)) = awaited else {
                self.client.check_unforked()?;
                let verdict = self.verdict();
                if !take(&mut self.search.was_hurried) && !self.search.straggler.is_running() {
                    verdict?;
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
                    let Some(record) = self.accept(record)? else { continue };
                    return Ok(record);
                }
                Ok(None) => self.rotation.ended(id, asked_at.elapsed()),
                Err(fault) => {
                    let Search { denials, doublings, was_hurried, sweep, .. } = &mut self.search;
                    if let (Fault::TimedOut, Sweep::NoStall) = (&fault, &sweep) {
                        *sweep = Sweep::Stalled;
                    }
                    let overran = self.source.is_some() && matches!(fault, Fault::TimedOut);
                    if overran && *doublings < MAX_DOUBLINGS {
                        (*doublings, *was_hurried) = (*doublings + 1, true);
                    }
                    self.rotation.failed(id);
                    denials.note(id, &fault);
                    self.client.ranking().failed(id, &fault, Instant::now());
                    if let Some((id, heights)) = self.source.take().filter(|_| overran) {
                        self.search.straggler.offer(id, heights, asked_at);
                    }
                }
            }
            self.source = None;
        }
    }

    async fn sweep_if_due(&mut self) -> Option<Found> {
        let (venue, next) = (self.viewer(), self.next);
        let (Search { sweep: state, denials, tried, .. }, client) =
            (&mut self.search, &self.client);
        let members = || client.validators().iter();
        if matches!(state, Sweep::Stalled) && members().any(|id| denials.lacks(id)) {
            let hopeful = members().filter(|&id| !tried.contains(id) && !self.rotation.is_over(id));
            *state =
                Sweep::Running(tokio::spawn(sweep(client.clone(), hopeful.collect(), venue, next)));
        }
        let Sweep::Running(running) = state else { return None };
        let found = running.await.ok().flatten();
        *state = Sweep::Over;
        found
    }

    /// Whether to give up, once all have been tried. One that has not said that it lacks the height
    /// is asked again for a while, since it may be the only archive and have dropped a connection.
    fn verdict(&mut self) -> Result<(), Error> {
        let Search { denials, pruned_at, .. } = &mut self.search;
        match denials.check(&self.client) {
            Err(Error::NotHeld)
                if !self.client.validators().iter().all(|id| denials.lacks(id))
                    && pruned_at.get_or_insert_with(Instant::now).elapsed() < WAIT_FOR_THE_REST =>
            {
                Ok(())
            }
            verdict => verdict,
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

    async fn next_from(&mut self, id: ValidatorId) -> Result<Option<Seen>, Fault> {
        let venue = self.viewer();
        let (_, heights) = match &mut self.source {
            Some(source) => source,
            none => {
                let (remote, start) = (self.client.validator(id), self.next);
                let request = || {
                    tokio::spawn(
                        async move { remote.heights(venue, start, None, FOLLOW_FOR).await },
                    )
                };
                let begun = self.search.request.get_or_insert_with(request).await;
                none.insert((id, begun.unwrap_or(Err(Fault::TimedOut))?))
            }
        };
        heights.next_patiently(self.search.doublings).await
    }
}
