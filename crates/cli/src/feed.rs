//! Verified heights in order, for a command that stores them.
//!
//! They are fetched and verified on a thread of their own, a bounded way ahead of the command.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use tidewater_books::{Moment, Time};
use tidewater_client::{Client, Cursor, Error, Views};
use tidewater_types::api::Identity;
use tidewater_types::{CertifiedHeader, Chain, Epoch, Header, Height, Seen, Timestamp, VenueId};
use tokio::time::timeout;

use crate::anchored::Anchored;
use crate::booking::Booking;
use crate::chain::{block_on, client_of, follow, with_client};
use crate::following;
use crate::history_folder::Reader;
use crate::output::Failure;
use crate::progress;
use crate::signals::signalled;
use crate::sink::Sink;
use crate::suspension::outwaiting;
use crate::when::When;

const HEIGHTS_AHEAD: usize = 64;
const REPORT_EVERY: Duration = Duration::from_secs(10);
/// How often a feed that is waiting for a height looks whether a hand-over has been followed.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// The code of the failure with which a feed ends at a new hand-over. No user sees it.
const HANDED_OVER: &str = "handed_over";

/// A height with its booking time.
type Booked = (Seen, Timestamp, Source);

enum Source {
    Validators,
    /// With any [unconfirmed leap](Sink::leap_unconfirmed) to the height.
    History(Option<Range<Timestamp>>),
}

/// Which heights are wanted.
pub struct Feed {
    pub chain: Arc<Chain>,
    /// Who is reading.
    pub identity: Option<Identity>,
    /// Whose views to take in place of private heights.
    pub venue: Option<VenueId>,
    pub first: Height,
    /// Without this, it goes on until SIGTERM or SIGINT.
    pub until: Option<When>,
    /// Whether `now` is awaited on a stalled chain. If not, it gives the heights that there are, and
    /// then fails as `not_current`.
    pub outwaits_a_stall: bool,
    /// Exported history, which is read to its end before any validator is asked.
    pub history: Option<PathBuf>,
    /// Without this, each height is given at once, with its own time.
    pub booking: Option<Booking>,
}

/// Runs a job that opens a sink and [pours](Feed::pour) into it, again after each hand-over.
///
/// A sink drops what a hand-over gave up as it is opened, so those are looked for first.
pub fn across_hand_overs<T>(
    chain: &Arc<Chain>,
    identity: &Option<Identity>,
    mut job: impl FnMut() -> Result<T, Failure>,
) -> Result<T, Failure> {
    follow(chain, identity.clone())?;
    loop {
        match job() {
            Err(Failure { code: HANDED_OVER, message, .. }) => tracing::info!("{message}"),
            ending => return ending,
        }
    }
}

impl Feed {
    /// Gives `sink` every height, and has it commit once it has held one for `patience`.
    pub fn pour(mut self, sink: &mut impl Sink, patience: Duration) -> Result<Anchored, Failure> {
        if let Some(When::At(until)) = &mut self.until {
            *until = until.on(&self.chain).unwrap_or(*until);
        }
        if matches!(self.until, Some(When::At(Moment::Height(last))) if last < self.first) {
            return self.confirm(self.chain.latest().epoch());
        }
        let (sender, heights) = mpsc::sync_channel(HEIGHTS_AHEAD);
        let witness = sink.witness();
        witness.iter().for_each(|last| following::note_stored(&last.header));
        let progress = match self.until {
            Some(When::At(Moment::Height(last))) => progress::heights(self.first, Some(last)),
            _ => progress::heights(self.first, None),
        };
        // The thread may outlive a sink that fails, and must not keep the bar on the screen.
        let (bar, first) = (progress.downgrade(), self.first);
        let ends_at = move |last: Height| {
            if let Some(bar) = bar.upgrade() {
                progress::end_after(&bar, (last.0 + 1).saturating_sub(first.0));
            }
        };
        let fetch = move || self.fetch(witness, &sender, ends_at);
        let fetcher = thread::Builder::new().name("feed".into()).spawn(fetch);
        let fetcher = fetcher.map_err(|error| Failure::new("system", error))?;
        drain(&heights, sink, patience, &progress)?;
        fetcher.join().expect("it does not panic")
    }

    /// Asks whether a hand-over beyond `epoch` can be hidden, where no height had to be asked for.
    pub fn confirm(&self, epoch: Epoch) -> Result<Anchored, Failure> {
        block_on(async {
            let client = client_of(&self.chain, self.identity.clone())?;
            client.follow_epochs().await?;
            check_epoch(&self.chain, epoch).map(|()| Anchored(client.knows_newest_epoch()))
        })
    }

    fn fetch(
        &mut self,
        mut witness: Option<Arc<CertifiedHeader>>,
        out: &SyncSender<Booked>,
        ends_at: impl FnOnce(Height),
    ) -> Result<Anchored, Failure> {
        let epoch = self.chain.latest().epoch();
        let Some(first) = self.read_history(epoch, &mut witness, out)? else {
            return self.confirm(epoch);
        };
        with_client(self.chain.clone(), self.identity.clone(), async |client| {
            if let Some(Err(why)) = witness.map(|last| client.keep_witness(&last)) {
                tracing::warn!("the last stored header is shown to no validator, since {why}");
            }
            let anchored = |()| Anchored(client.knows_newest_epoch());
            tokio::select! {
                biased;
                signalled = signalled() => signalled?,
                failure = handed_over(client.chain(), epoch) => return Err(failure),
                ending = self.follow(&client, epoch, first, out, ends_at) => {
                    return ending.map(anchored);
                }
            }
            // A script that goes on to close its books must not take this for the end.
            let early = |until| Failure::new("interrupted", format!("stopped before {until}"));
            self.until.map(early).map_or(Ok(()), Err).map(anchored)
        })
    }

    /// Returns the height to ask validators for, unless no more are wanted.
    fn read_history(
        &mut self,
        epoch: Epoch,
        last: &mut Option<Arc<CertifiedHeader>>,
        out: &SyncSender<Booked>,
    ) -> Result<Option<Height>, Failure> {
        let Some(folder) = &self.history else { return Ok(Some(self.first)) };
        let mut reader = Reader::open(folder, self.chain.clone(), Some(self.first))?;
        while let Some(record) = reader.next_seen()? {
            check_epoch(&self.chain, epoch)?;
            *last = Some(record.certified().clone());
            let booked = match &mut self.booking {
                Some(booking) => {
                    booking.by_history(record.header(), folder, &self.chain, &self.identity)?
                }
                None => Some((record.header().timestamp, None)),
            };
            let Some((booked, unconfirmed)) = booked else { return Ok(Some(record.height())) };
            if !hand_over((record, booked, Source::History(unconfirmed)), self.until, out) {
                return Ok(None);
            }
        }
        Ok(Some(self.first.max(reader.last() + 1)))
    }

    async fn follow(
        &mut self,
        client: &Client,
        epoch: Epoch,
        first: Height,
        out: &SyncSender<Booked>,
        ends_at: impl FnOnce(Height),
    ) -> Result<(), Failure> {
        let mut log = Views::new(client.clone(), self.venue, Cursor::bare(epoch, first).into());
        let (mut until, mut next) = (self.until, first);
        while matches!(until, Some(When::Now)) {
            match client.latest_header().await {
                Ok(present) => until = Some(When::At(Moment::Height(present.header.height))),
                Err(stalled @ Error::NotCurrent { height, .. }) => {
                    // What the validators still hold may be lost before the chain goes on.
                    if height >= next {
                        let held = Some(When::At(Moment::Height(height)));
                        self.follow_to(held, (client, &mut log), epoch, out).await?;
                        next = height + 1;
                    }
                    if !self.outwaits_a_stall {
                        return Err(stalled.into());
                    }
                    tracing::warn!("{stalled}");
                }
                // Like the log itself, this outwaits a chain that is out of reach.
                Err(error @ Error::Unanswered { .. }) if self.outwaits_a_stall => {
                    tracing::warn!("{error}");
                }
                // Too few run to name a height, or they serve no reads yet. Any serves its log.
                Err(error @ Error::Unanswered { .. }) => {
                    let (began, mut last) = (Time::now().0, None::<Header>);
                    while last.is_none_or(|it| it.timestamp <= began) {
                        let Ok(record) = timeout(REPORT_EVERY, log.next()).await else {
                            let stalled = last.map(|it| Error::NotCurrent {
                                height: it.height,
                                age_ms: began.since(it.timestamp),
                            });
                            return Err(stalled.unwrap_or(error).into());
                        };
                        let booked = self.book(record, client, epoch).await?;
                        (last, next) = (Some(*booked.0.header()), booked.0.height() + 1);
                        if !hand_over(booked, None, out) {
                            return Ok(());
                        }
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
        if let (Some(When::Now), Some(When::At(Moment::Height(present)))) = (self.until, until) {
            ends_at(present);
        }
        self.follow_to(until, (client, &mut log), epoch, out).await
    }

    async fn book(
        &mut self,
        record: Result<Seen, Error>,
        client: &Client,
        epoch: Epoch,
    ) -> Result<Booked, Failure> {
        let record = check_epoch(&self.chain, epoch).and(record.map_err(Failure::from))?;
        let booked = match &mut self.booking {
            Some(booking) => booking.by_validators(record.header(), client).await?,
            None => record.header().timestamp,
        };
        Ok((record, booked, Source::Validators))
    }

    async fn follow_to(
        &mut self,
        until: Option<When>,
        (client, log): (&Client, &mut Views),
        epoch: Epoch,
        out: &SyncSender<Booked>,
    ) -> Result<(), Failure> {
        loop {
            let record = match until {
                None => {
                    outwaiting(client, |why| tracing::warn!("{why}"), async || log.next().await)
                        .await
                }
                Some(_) => log.next().await,
            };
            if !hand_over(self.book(record, client, epoch).await?, until, out) {
                return Ok(());
            }
            // Heights that have already arrived would otherwise keep a signal from being seen.
            tokio::task::yield_now().await;
        }
    }
}

/// Fails if a later epoch than this is known.
fn check_epoch(chain: &Chain, epoch: Epoch) -> Result<(), Failure> {
    let Some(base) = chain.end_of(epoch) else { return Ok(()) };
    Err(Failure::new(HANDED_OVER, format!("epoch {epoch} ended at height {}", base.height)))
}

/// The log may be waiting for a height far above the base, so this does not wait for the log.
async fn handed_over(chain: &Chain, epoch: Epoch) -> Failure {
    loop {
        match check_epoch(chain, epoch) {
            Ok(()) => tokio::time::sleep(LOOK_EVERY).await,
            Err(failure) => return failure,
        }
    }
}

/// Says whether more are wanted.
fn hand_over(booked: Booked, until: Option<When>, out: &SyncSender<Booked>) -> bool {
    let (height, timestamp) = (booked.0.height(), booked.1);
    let is_last = match until {
        // A height is still named with its epoch only if that has not begun.
        None | Some(When::Now | When::At(Moment::HeightIn(..))) => false,
        Some(When::At(until)) => until.is_passed_by(height, timestamp),
    };
    out.send(booked).is_ok() && !is_last
}

fn drain(
    heights: &Receiver<Booked>,
    sink: &mut impl Sink,
    patience: Duration,
    progress: &ProgressBar,
) -> Result<(), Failure> {
    let (mut due, mut report_at, mut last) = (None, Instant::now() + REPORT_EVERY, None);
    let mut taken = None;
    loop {
        let wake_at = due.map_or(report_at, |due: Instant| due.min(report_at));
        match heights.recv_timeout(wake_at.saturating_duration_since(Instant::now())) {
            Ok((record, booked, source)) => {
                match source {
                    Source::Validators => sink.continued(),
                    Source::History(Some(times)) => sink.leap_unconfirmed(times),
                    Source::History(None) => {}
                }
                sink.take(&record, booked)?;
                progress.inc(1);
                last = Some(*record.header());
                taken = last;
                due.get_or_insert(Instant::now() + patience);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return sink.commit(),
        }
        if due.take_if(|due| *due <= Instant::now()).is_some() {
            sink.commit()?;
            taken.iter().for_each(following::note_stored);
        }
        if report_at <= Instant::now() {
            report_at = Instant::now() + REPORT_EVERY;
            let Some(header) = last.take() else {
                tracing::warn!("no height has come for {REPORT_EVERY:?}");
                continue;
            };
            let (position, behind_ms) =
                (header.next_position(), Time::now().0.since(header.timestamp));
            tracing::info!(height = %header.height, %position, behind_ms, "following");
        }
    }
}
