//! The books that the gateway answers from, and the threads that read them.
//!
//! A connection to a database blocks and cannot change threads, so each of a few keeps its own.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use tidewater_books::{Books, Error as BooksError, Location, Moment};
use tidewater_client::{Client, Cursor, Error};
use tidewater_types::{Chain, Header, VenueId};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::system;
use crate::anchored::Anchored;
use crate::output::Failure;

const THREADS: usize = 8;
/// How long a question waits to learn the present, and then for the indexer to reach it.
const WAIT_FOR_PRESENT: Duration = Duration::from_secs(6);
const WAIT_FOR_INDEXER: Duration = Duration::from_secs(5);
/// How long an answer waits for validators to show that the books are of the chain's history.
const WAIT_FOR_ANCHOR: Duration = Duration::from_secs(2);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);

type Job = Box<dyn FnOnce(&mut Reader) + Send>;

pub struct Shelf(mpsc::Sender<Job>);

struct Reader {
    location: Location,
    chain: Arc<Chain>,
    venue: VenueId,
    open: Option<Books>,
}

impl Shelf {
    /// The books need not exist yet.
    pub fn new(location: &Location, chain: &Arc<Chain>, venue: VenueId) -> Result<Self, Failure> {
        let (sender, jobs) = mpsc::channel::<Job>();
        let jobs = Arc::new(Mutex::new(jobs));
        for _ in 0..THREADS {
            let (location, chain, jobs) = (location.clone(), chain.clone(), jobs.clone());
            let work = move || {
                let mut reader = Reader { location, chain, venue, open: None };
                let next = || jobs.lock().ok()?.recv().ok();
                std::iter::from_fn(next).for_each(|job| job(&mut reader));
            };
            thread::Builder::new().name("books".into()).spawn(work).map_err(system)?;
        }
        Ok(Self(sender))
    }

    /// Asks the books as they are now.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Books) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let (reply, answer) = oneshot::channel();
        let job = move |reader: &mut Reader| {
            if !reply.is_closed() {
                _ = reply.send(reader.ask(question));
            }
        };
        self.0.send(Box::new(job)).map_err(system)?;
        answer.await.map_err(system)?
    }

    /// Asks books that have `header`'s height, and waits a little for such. Failing that it asks
    /// any. `question` is told which, by the very connection that it reads, since another may be to
    /// a replica that is ahead.
    pub async fn ask_at<T: Send + 'static>(
        &self,
        header: Option<Header>,
        question: impl Fn(&mut Books, bool) -> Result<T, Failure> + Send + Sync + 'static,
    ) -> Result<T, Failure> {
        let wanted = header.map(|it| Moment::HeightIn(it.height, it.epoch()));
        let (question, deadline) = (Arc::new(question), Instant::now() + WAIT_FOR_INDEXER);
        loop {
            let (question, may_wait) = (question.clone(), Instant::now() < deadline);
            let job = move |books: &mut Books| match wanted.map(|it| books.cut(it)) {
                Some(Err(BooksError::Behind { .. })) if may_wait => Ok(None),
                Some(Err(BooksError::Behind { .. })) | None => question(books, false).map(Some),
                Some(cut) => question(books, cut.map(|_| true)?).map(Some),
            };
            if let Some(answer) = self.ask(job).await? {
                return Ok(answer);
            }
            sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    /// Waits a little until the books have a header's height, and says whether they have.
    pub async fn reach(&self, header: &Header) -> Result<bool, Failure> {
        self.ask_at(Some(*header), |_, has_reached| Ok(has_reached)).await
    }
}

/// A header that follows all that was final when this was called, unless the chain is stalled. No
/// clock decides that, so a payment that has its receipt is never "not found".
pub async fn present(client: &Client) -> Result<Option<Header>, Failure> {
    match timeout(WAIT_FOR_PRESENT, client.latest_header()).await {
        Ok(Ok(present)) => Ok(Some(present.header)),
        Err(_) | Ok(Err(Error::NotCurrent { .. } | Error::Unanswered { .. })) => Ok(None),
        Ok(Err(refusal)) => Err(refusal.into()),
    }
}

/// Where some books ended when they answered.
pub struct End {
    cursor: Cursor,
    header: Option<Header>,
}

impl End {
    pub fn of(books: &Books, chain: &Chain) -> Self {
        Self { cursor: books.cursor(chain), header: books.last_header() }
    }

    /// Whether the books are anchored. It fails if a hand-over has undone anything in them, which
    /// their indexer may never learn, since a restart ends its read key.
    pub async fn judge(self, client: &Client) -> Result<Anchored, Failure> {
        let judge = async {
            let is_upheld = match &self.header {
                Some(header) => client.upholds(header).await.is_ok_and(|it| it),
                None => self.cursor.epoch == client.chain().latest().epoch(),
            };
            is_upheld && client.knows_newest_epoch()
        };
        if timeout(WAIT_FOR_ANCHOR, judge).await == Ok(true) {
            return Ok(Anchored(true));
        }
        match timeout(WAIT_FOR_ANCHOR, client.carry_over(self.cursor)).await {
            Ok(Err(lost)) if matches!(lost.code(), "given_up" | "forked") => Err(lost.into()),
            _ => Ok(Anchored(false)),
        }
    }
}

impl Reader {
    fn ask<T>(
        &mut self,
        question: impl FnOnce(&mut Books) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        // A server may have closed an idle connection, and a fresh one says what is really wrong.
        let books = match self.open.take().and_then(|mut it| it.refresh().is_ok().then_some(it)) {
            Some(books) => books,
            None => Books::open(&self.location)?,
        };
        books.check_chain(&self.chain)?;
        // Anyone else's would show this venue's callers more than its key may read.
        if books.venue() != Some(self.venue) {
            let message =
                format!("the books must be those of `tidewater index --venue {}`", self.venue);
            return Err(Failure::new("other_books", message));
        }
        question(self.open.insert(books))
    }
}
