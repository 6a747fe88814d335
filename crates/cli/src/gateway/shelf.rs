//! The books that the gateway answers from, and the threads that read them.
//!
//! A connection to a database blocks and cannot change threads, so each of a few keeps its own.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use tidewater_books::{Books, Location, Moment};
use tidewater_client::{Client, Error};
use tidewater_types::{Chain, Header, VenueId};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::system;
use crate::output::Failure;

const THREADS: usize = 8;
/// How long a question waits to learn the present, and then for the indexer to reach it.
const WAIT_FOR_PRESENT: Duration = Duration::from_secs(6);
const WAIT_FOR_INDEXER: Duration = Duration::from_secs(5);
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

    /// Waits a little until the books have all that was final when this was called, and says whether
    /// they have. No clock decides that, so a payment that has its receipt is never "not found".
    pub async fn catch_up(&self, client: &Client) -> Result<bool, Failure> {
        match timeout(WAIT_FOR_PRESENT, client.latest_header()).await {
            Ok(Ok(present)) => self.reach(&present.header).await,
            Err(_) | Ok(Err(Error::NotCurrent { .. } | Error::Unanswered { .. })) => Ok(false),
            Ok(Err(refusal)) => Err(refusal.into()),
        }
    }

    /// The same for one header.
    pub async fn reach(&self, header: &Header) -> Result<bool, Failure> {
        let (wanted, deadline) =
            (Moment::HeightIn(header.height, header.epoch()), Instant::now() + WAIT_FOR_INDEXER);
        loop {
            match self.ask(move |books| Ok(books.cut(wanted)?)).await {
                Err(Failure { code: "books_behind", .. }) if Instant::now() < deadline => {
                    sleep(LOOK_AGAIN_AFTER).await;
                }
                Err(Failure { code: "books_behind", .. }) => return Ok(false),
                reached => return reached.map(|_| true),
            }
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
