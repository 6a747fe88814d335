//! Gets a verified final answer for every batch of one part, whatever validators do.
//!
//! Sending a batch again is always safe, so the only question is when it is worth the bytes. It
//! goes to one more validator at once when one fails, after a pause when failures repeat, and on a
//! slowing timer while nothing is heard. A validator that is merely busy is replaced only if nobody
//! else holds the part, and then the whole venue backs off, or overload would feed itself. The first good answer wins.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::future::{AbortHandle, Abortable, BoxFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidewater_types::api::{Answer, ApiError, Code, Progress, Reply};
use tidewater_types::{Batch, DropReason, ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep_until};

use crate::route::Part;
use crate::{Client, Error, Fault, Observation, Replies, Settled};

/// How long each validator is asked to wait for the answers.
const WAIT: Duration = Duration::from_secs(10);
/// The hold that means "now, unless it is already in a parcel".
const UNLESS_SEEN: Duration = Duration::from_millis(1);
/// Each further validator stands by this much longer than the one before, so that a part which
/// has spread during a stall is not carried by all of them when the stall ends.
const STAGGER: Duration = Duration::from_millis(100);
/// Beyond this many open requests, the oldest is dropped.
const MAX_OPEN: usize = 12;
/// How many failures are made good at once, before pauses begin.
const PROMPT_FAILURES: u32 = 6;
const FIRST_PAUSE: Duration = Duration::from_millis(25);
/// Knocking at a closed port costs nothing, so the end of an outage is noticed soon...
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// ...but each try at a busy validator costs it the whole part.
const MAX_BUSY_PAUSE: Duration = Duration::from_secs(4);

/// What became of a part.
pub(crate) struct Delivered {
    /// One for each batch, in order.
    pub settled: Vec<Settled>,
    /// Whether some validator said that the venue's nonces are in too many runs.
    pub too_many_runs: bool,
}

/// One request to one validator.
struct Attempt {
    number: usize,
    validator: ValidatorId,
    hold: Duration,
    far: bool,
    /// The place in the part of each batch of the request.
    places: Vec<usize>,
    /// Whether the validator has let go of no batch.
    holds_all: bool,
}

/// An attempt that is being listened to.
struct Open {
    number: usize,
    /// Its validator, unless that has let go of a batch.
    holder: Option<ValidatorId>,
    listener: AbortHandle,
}

/// An attempt's next reply and the rest of its response, or `None` if that has ended.
type Heard = Result<Option<(Replies, (usize, Reply))>, Fault>;

pub(crate) struct Delivery {
    client: Client,
    batches: Vec<Batch>,
    settled: Vec<Option<Settled>>,
    unanswered: usize,
    started: Instant,
    listening: FuturesUnordered<Abortable<BoxFuture<'static, (Attempt, Heard)>>>,
    /// The attempts in `listening`, oldest first.
    open: VecDeque<Open>,
    /// How many attempts there have been.
    asked: usize,
    /// How many of those were the first recipients.
    first_recipients: usize,
    /// Who has been asked since everyone last had been.
    tried: ValidatorSet,
    lacking: ValidatorSet,
    failures: u32,
    pauses: u32,
    /// When to send again, and with what hold.
    resend: Option<(Instant, Duration)>,
    too_many_runs: bool,
}

impl Delivery {
    pub fn new(client: Client, batches: Vec<Batch>) -> Self {
        Self {
            client,
            settled: vec![None; batches.len()],
            unanswered: batches.len(),
            batches,
            started: Instant::now(),
            listening: FuturesUnordered::new(),
            open: VecDeque::new(),
            asked: 0,
            first_recipients: 0,
            tried: ValidatorSet::default(),
            lacking: ValidatorSet::default(),
            failures: 0,
            pauses: 0,
            resend: None,
            too_many_runs: false,
        }
    }

    /// Sends the batches to the part's recipients, and then to whoever it takes.
    pub async fn run(mut self, part: &Part) -> Result<Delivered, Error> {
        let (client, bytes) = (self.client.clone(), self.batches.iter().map(|it| it.bytes().len()));
        let _out = client.backoff().admit(bytes.sum()).await;
        self.started = Instant::now();
        self.first_recipients = part.recipients.len();
        part.recipients.iter().for_each(|one| self.send(one.validator, one.hold, one.far));
        let (mut widening, mut widen_at) = (part.widening, self.started + part.widening.after);

        while self.unanswered > 0 {
            let resend_at = self.resend.map_or(widen_at, |(at, _)| at);
            tokio::select! {
                biased;
                Some(heard) = self.listening.next() => {
                    if let Ok((attempt, heard)) = heard {
                        self.hear(attempt, heard)?;
                    }
                }
                () = sleep_until(widen_at) => {
                    self.send_to_another(UNLESS_SEEN, widening.far);
                    widening = widening.next();
                    widen_at = Instant::now() + widening.after;
                }
                () = sleep_until(resend_at) => {
                    if let Some((_, hold)) = self.resend.take() {
                        self.send_to_another(hold, false);
                    }
                }
            }
        }
        self.client.ranking().delivered(&part.recipients, self.started.elapsed(), Instant::now());
        let settled = self.settled.into_iter().flatten().collect();
        Ok(Delivered { settled, too_many_runs: self.too_many_runs })
    }

    /// Sends to the best validator that has not been asked, or the best far one.
    fn send_to_another(&mut self, hold: Duration, far: bool) {
        let order = self.client.order();
        if self.tried.len() == order.validators.len() {
            self.tried = self.holders();
        }
        if let Some(validator) = order.untried(self.tried, far) {
            let ahead = self.open.iter().filter(|open| open.number >= self.first_recipients);
            let stagger = if hold.is_zero() { hold } else { STAGGER * ahead.count() as u32 };
            self.send(validator, hold.max(stagger), far);
        }
    }

    /// Sends every batch that has no answer, in order.
    fn send(&mut self, validator: ValidatorId, hold: Duration, far: bool) {
        let places: Vec<_> =
            (0..self.batches.len()).filter(|&place| self.settled[place].is_none()).collect();
        let batches: Vec<_> = places.iter().map(|&place| self.batches[place].clone()).collect();
        self.client.observe(Observation::Sent { validator, batches: &batches, hold });
        let attempt = Attempt { number: self.asked, validator, hold, far, places, holds_all: true };
        self.asked += 1;
        self.tried.insert(validator);

        let remote = self.client.validator(validator);
        self.listen(attempt, async move { remote.submit(batches, hold, WAIT).await });
        if self.open.len() > MAX_OPEN
            && let Some(oldest) = self.open.pop_front()
        {
            oldest.listener.abort();
        }
    }

    fn listen(
        &mut self,
        attempt: Attempt,
        replies: impl Future<Output = Result<Replies, Fault>> + Send + 'static,
    ) {
        let (listener, registration) = AbortHandle::new_pair();
        let holder = attempt.holds_all.then_some(attempt.validator);
        self.open.push_back(Open { number: attempt.number, holder, listener });
        let heard = async move {
            let mut replies = replies.await?;
            Ok(replies.next_unverified().await?.map(|reply| (replies, reply)))
        };
        let heard = heard.map(|heard| (attempt, heard)).boxed();
        self.listening.push(Abortable::new(heard, registration));
    }

    fn hear(&mut self, mut attempt: Attempt, heard: Heard) -> Result<(), Error> {
        self.open.retain(|open| open.number != attempt.number);
        match heard.and_then(|heard| heard.map(|heard| self.read(&mut attempt, heard)).transpose())
        {
            Ok(Some(replies)) => self.listen(attempt, async { Ok(replies) }),
            Ok(None) if self.holders().is_empty() => self.send_again(UNLESS_SEEN, MAX_PAUSE),
            Ok(None) => {}
            Err(fault) => {
                let validator = attempt.validator;
                self.client.observe(Observation::Failed { validator, fault: &fault });
                self.client.ranking().failed(validator, &fault, Instant::now());
                // It may have carried the part before it failed.
                let hold = attempt.hold.saturating_sub(self.started.elapsed()).max(UNLESS_SEEN);
                if matches!(fault, Fault::TimedOut) || fault.code() == Some(Code::RetryLater) {
                    self.turned_away();
                } else if self.unanswered > 0 && self.failures < PROMPT_FAILURES {
                    self.failures += 1;
                    self.send_to_another(hold, attempt.far);
                } else {
                    self.send_again(hold, MAX_PAUSE);
                }
            }
        }
        let committee = self.client.chain().committee();
        let all_asked = self.asked > committee.size();
        if self.unanswered > 0 && all_asked && committee.is_quorum(self.lacking) {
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
                Reply::Final(answer) => self.answered(attempt.validator, place, answer)?,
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
        mut answer: Answer,
    ) -> Result<(), Fault> {
        let batch = &self.batches[place];
        let verdict =
            self.client.verify(answer.certified_mut()).and_then(|()| answer.verify_path(batch));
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
        attempt.holds_all = false;
        self.client.observe(Observation::Told { validator, batch: &self.batches[place], progress });
        match progress {
            Progress::Pending => {}
            Progress::Dropped(reason) => {
                self.too_many_runs |= reason == DropReason::TooManyRuns;
                self.send_again(Duration::ZERO, MAX_PAUSE);
            }
            Progress::RetryLater => {
                let busy = ApiError::new(Code::RetryLater, "").into();
                self.client.ranking().failed(validator, &busy, Instant::now());
                self.turned_away();
            }
            Progress::NotHeld => {
                self.lacking.insert(validator);
                self.resend.get_or_insert((Instant::now() + FIRST_PAUSE, UNLESS_SEEN));
            }
        }
    }

    fn turned_away(&mut self) {
        if self.holders().is_empty() {
            self.client.backoff().crowded_out();
            self.send_again(UNLESS_SEEN, MAX_BUSY_PAUSE);
        }
    }

    /// The validators that, for all we know, are waiting to answer every batch.
    fn holders(&self) -> ValidatorSet {
        self.open.iter().filter_map(|open| open.holder).collect()
    }

    /// Sends to another validator after a pause, which doubles each time. Calls during it merge.
    fn send_again(&mut self, hold: Duration, max_pause: Duration) {
        if let Some((_, pending_hold)) = &mut self.resend {
            *pending_hold = hold.min(*pending_hold);
            return;
        }
        let pause = max_pause.min(FIRST_PAUSE * (1 << self.pauses.min(8)));
        self.pauses = self.pauses.saturating_add(1);
        self.resend = Some((Instant::now() + pause.mul_f64(rand::random_range(0.5..1.0)), hold));
    }
}
