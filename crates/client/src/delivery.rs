//! Gets a verified final answer for every batch of one part, whatever validators do.
//!
//! [`Recipients`] say whom to ask and when. This makes those requests, and verifies what comes back.
//! The first good answer wins. If every validator that had the part is busy, or the answer is very late,
//! the whole venue backs off, or overload would feed itself.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidewater_types::api::{Answer, ApiError, Code, Progress, Reply};
use tidewater_types::{Batch, Chain, DropReason, ProofError, ValidatorId};
use tokio::time::{Instant, sleep, sleep_until};

use crate::backoff::Out;
use crate::routing::{Escape, Part, Recipient, Recipients, Setback};
use crate::{Client, Error, Fault, Observation, Replies, Settled};

/// How long each validator is asked to wait for the answers.
const WAIT: Duration = Duration::from_secs(10);
/// No liars make a part this late, so the chain is full or has stopped. Validators' queues hold enough
/// that requests time out, and are sent again, long before all of them refuse a part.
const CONGESTED_AFTER: Duration = Duration::from_secs(5);

/// What became of a part.
pub(crate) struct Delivered {
    /// One for each batch, in order.
    pub settled: Vec<Settled>,
    /// Whether some validator said that the venue's nonces are in too many runs.
    pub too_many_runs: bool,
}

/// One request to one validator.
struct Attempt {
    validator: ValidatorId,
    /// The place in the part of each batch of the request.
    places: Vec<usize>,
    /// Whether it has had no setback. After one, the same validator may have a newer request.
    holds_all: bool,
}

/// An attempt's next reply and the rest of its response, or `None` if that has ended.
type Heard = Result<Option<(Replies, (usize, Reply))>, Fault>;

struct Delivery {
    client: Client,
    /// An epoch under whose keys the signatures are good.
    signed_under: Arc<Chain>,
    recipients: Recipients,
    batches: Vec<Batch>,
    settled: Vec<Option<Settled>>,
    unanswered: usize,
    listening: FuturesUnordered<BoxFuture<'static, (Attempt, Heard)>>,
    too_many_runs: bool,
}

/// Waits until the venue has room for a part of these batches.
pub(crate) async fn admit<'a>(client: &'a Client, batches: &[Batch]) -> Out<'a> {
    client.backoff().admit(bytes_of(batches)).await
}

/// Sends a part's batches to its first recipients, and then to whoever it takes.
pub(crate) async fn deliver(
    client: &Client,
    signed_under: Arc<Chain>,
    batches: Vec<Batch>,
    part: Part,
    out: &Out<'_>,
) -> Result<Delivered, Error> {
    let usual = client.options().escape;
    let escape = if out.has_waited { Escape { standbys: 0, ..usual } } else { usual };
    let delivery = Delivery {
        client: client.clone(),
        signed_under,
        recipients: Recipients::new(part, escape, &client.order(), Instant::now()),
        settled: vec![None; batches.len()],
        unanswered: batches.len(),
        batches,
        listening: FuturesUnordered::new(),
        too_many_runs: false,
    };
    delivery.run().await
}

fn bytes_of(batches: &[Batch]) -> usize {
    batches.iter().map(|batch| batch.bytes().len()).sum()
}

impl Delivery {
    async fn run(mut self) -> Result<Delivered, Error> {
        let mut health_news = self.client.0.health_news.subscribe();
        let head_start = self.recipients.head_start();
        for one in self.recipients.first().to_vec() {
            self.send(one, if one.hold.is_zero() { Duration::ZERO } else { head_start });
        }
        let mut congestion = pin!(sleep(CONGESTED_AFTER).fuse());
        while self.unanswered > 0 {
            self.check_keys()?;
            let more = self.recipients.poll(&self.client.ranking(), Instant::now());
            more.into_iter().for_each(|one| self.send(one, Duration::ZERO));
            let deadline = self.recipients.deadline(&self.client.ranking());
            tokio::select! {
                biased;
                Some((attempt, heard)) = self.listening.next() => self.hear(attempt, heard)?,
                _ = health_news.changed() => {}
                () = &mut congestion => self.client.backoff().crowded_out(),
                () = sleep_until(deadline) => {}
            }
        }
        self.recipients.finish(&mut self.client.ranking(), Instant::now());
        let settled = self.settled.into_iter().flatten().collect();
        Ok(Delivered { settled, too_many_runs: self.too_many_runs })
    }

    /// Sends every batch that has no answer, in order, `after` a pause.
    fn send(&mut self, Recipient { validator, hold, .. }: Recipient, after: Duration) {
        let places: Vec<_> =
            (0..self.batches.len()).filter(|&place| self.settled[place].is_none()).collect();
        let batches: Vec<_> = places.iter().map(|&place| self.batches[place].clone()).collect();
        self.client.observe(Observation::Sent { validator, batches: &batches, hold });
        self.client.ranking().health.sending(validator, bytes_of(&batches));
        self.client.0.wakes_survey.notify_one();

        let (attempt, remote) =
            (Attempt { validator, places, holds_all: true }, self.client.validator(validator));
        self.listen(attempt, async move {
            if !after.is_zero() {
                sleep(after).await;
            }
            remote.submit(batches, hold, WAIT).await
        });
    }

    /// Every validator refuses a batch whose signer has been given another key, so it would go round for
    /// ever. It may have committed before that.
    fn check_keys(&mut self) -> Result<(), Error> {
        let (before, now) = (&self.signed_under, self.client.chain());
        if before.epoch() != now.epoch() {
            let mut signers =
                self.batches.iter().flat_map(|batch| Vec::from_iter(batch.signers().iter()));
            if let Some(signer) = signers.find(|&id| before.venue_key(id) != now.venue_key(id)) {
                return Err(Error::Rekeyed(signer));
            }
            self.signed_under = now;
        }
        Ok(())
    }

    fn listen(
        &mut self,
        attempt: Attempt,
        replies: impl Future<Output = Result<Replies, Fault>> + Send + 'static,
    ) {
        let heard = async move {
            let mut replies = replies.await?;
            Ok(replies.next_unverified().await?.map(|reply| (replies, reply)))
        };
        self.listening.push(heard.map(|heard| (attempt, heard)).boxed());
    }

    fn hear(&mut self, mut attempt: Attempt, heard: Heard) -> Result<(), Error> {
        match heard.and_then(|heard| heard.map(|heard| self.read(&mut attempt, heard)).transpose())
        {
            Ok(Some(replies)) => self.listen(attempt, async { Ok(replies) }),
            Ok(None) => self.set_back(&mut attempt, Setback::Failed),
            Err(fault) => {
                let validator = attempt.validator;
                self.client.observe(Observation::Failed { validator, fault: &fault });
                self.client.ranking().failed(validator, &fault, Instant::now());
                if matches!(fault, Fault::TimedOut) || fault.code() == Some(Code::RetryLater) {
                    self.turned_away(&mut attempt);
                } else {
                    self.set_back(&mut attempt, Setback::Failed);
                }
            }
        }
        let committee = self.client.chain().committee();
        let all_asked = self.recipients.sent() > committee.size();
        if self.unanswered > 0
            && all_asked
            && committee.is_quorum(self.recipients.lacking() & committee.set())
        {
            return Err(Error::NotHeld);
        }
        Ok(())
    }

    /// Takes in every reply of an attempt that has arrived.
    fn read(
        &mut self,
        attempt: &mut Attempt,
        (mut replies, first): (Replies, (usize, Reply)),
    ) -> Result<Replies, Fault> {
        let mut next = Some(first);
        while let Some((index, reply)) = next {
            let place = attempt.places[index];
            match reply {
                _ if self.settled[place].is_some() => {}
                Reply::Final(mut answer) => {
                    let verdict = replies.verify(index, &mut answer);
                    self.answered(attempt.validator, place, answer, verdict)?;
                }
                Reply::NotFinal(progress) => self.told(attempt, place, progress),
            }
            next = replies.arrived_unverified()?;
        }
        Ok(replies)
    }

    fn answered(
        &mut self,
        validator: ValidatorId,
        place: usize,
        answer: Answer,
        verdict: Result<(), ProofError>,
    ) -> Result<(), Fault> {
        let batch = &self.batches[place];
        self.client.observe(Observation::Answered { validator, batch, answer: &answer, verdict });
        verdict?;
        let verified_at = std::time::Instant::now();
        self.settled[place] =
            Some(Settled { batch: batch.clone(), answer, validator: Some(validator), verified_at });
        self.unanswered -= 1;
        Ok(())
    }

    fn told(&mut self, attempt: &mut Attempt, place: usize, progress: Progress) {
        let validator = attempt.validator;
        self.client.observe(Observation::Told { validator, batch: &self.batches[place], progress });
        match progress {
            Progress::Pending => self.set_back(attempt, Setback::LetGo),
            Progress::Dropped(reason) => {
                self.too_many_runs |= reason == DropReason::TooManyRuns;
                self.set_back(attempt, Setback::Dropped);
            }
            Progress::RetryLater => {
                let busy = ApiError::new(Code::RetryLater, "").into();
                self.client.ranking().failed(validator, &busy, Instant::now());
                self.turned_away(attempt);
            }
            Progress::NotHeld => self.set_back(attempt, Setback::NotHeld),
        }
    }

    fn turned_away(&mut self, attempt: &mut Attempt) {
        self.set_back(attempt, Setback::LetGo);
        let have_enough_said_so = self.recipients.sent() >= self.usual_recipients();
        if have_enough_said_so && !self.recipients.is_held() {
            self.client.backoff().crowded_out();
        }
    }

    /// How many a part goes to when the venue is not backing off.
    fn usual_recipients(&self) -> usize {
        (1 + self.client.options().escape.standbys).min(self.client.chain().committee().size())
    }

    /// Only an attempt's first setback counts, so a liar cannot cause a request with each reply.
    fn set_back(&mut self, attempt: &mut Attempt, setback: Setback) {
        if std::mem::take(&mut attempt.holds_all) {
            self.recipients.set_back(attempt.validator, setback);
        }
    }
}
