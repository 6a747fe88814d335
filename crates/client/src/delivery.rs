//! Gets a verified final answer for every batch of one part, whatever validators do.
//!
//! [`Recipients`] say whom to ask and when. This makes those requests, and verifies what comes back.
//! The first good answer wins. If every validator that had the part is busy, the whole venue backs
//! off, or overload would feed itself.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidewater_types::api::{Answer, ApiError, Code, Progress, Reply, Signer};
use tidewater_types::{Batch, DropReason, ValidatorId, ValidatorSet, VenueId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::denials::{Denials, WAIT_FOR_THE_REST};
use crate::remote::SLOWEST_BYTE;
use crate::routing::{Escape, Part, Recipient, Recipients, Setback};
use crate::slices::{LastCopy, Slices};
use crate::window::{Mark, Pass, SPAN};
use crate::{Client, Error, Fault, Observation, OwnParts, Replies, Settled};

/// How long each validator is asked to wait for the answers.
pub(crate) const WAIT: Duration = Duration::from_secs(10);
/// The longest that clients support.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(2);

/// News of a cycle's batches, for a caller who may not want to wait for all their answers.
#[derive(Default)]
pub(crate) struct News {
    /// A batch is said to be dropped.
    pub dropped: Notify,
    /// Another batch is proved to have taken a batch's nonce.
    pub superseded: Notify,
    /// Who is told when a part comes back with a receipt.
    pub watchers: Vec<Arc<crate::Progress>>,
    /// How many transactions have an answer, with each trade of a net as one.
    pub answered: Arc<AtomicU64>,
}

impl News {
    pub fn note_receipt(&self) {
        OwnParts::note_step();
        self.watchers.iter().for_each(|progress| progress.note());
    }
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

/// A request that a validator has read whole, or has failed to.
type Taken = (Attempt, Mark, Result<Replies, Fault>);

struct Delivery<'a> {
    pass: Pass<'a>,
    client: Client,
    recipients: Recipients,
    batches: Vec<Batch>,
    settled: Vec<Option<Settled>>,
    /// Who has said `not_held` of each batch that has no answer.
    lacking: Vec<ValidatorSet>,
    /// Who has said that this client may not hand the batches in.
    forbidding: Denials,
    unanswered: usize,
    uploading: FuturesUnordered<BoxFuture<'static, Taken>>,
    listening: FuturesUnordered<BoxFuture<'static, (Attempt, Heard)>>,
    /// How many more requests have been read whole than have timed out before that.
    read_less_timed_out: isize,
    /// The check of a validator's word that a signer is suspended. At most one is under way.
    inquiry: FuturesUnordered<BoxFuture<'static, Option<VenueId>>>,
    /// Requests for hand-overs.
    following: FuturesUnordered<BoxFuture<'static, ()>>,
    news: Arc<News>,
    /// The slices of its cycle, and how many of its own have yet to be read by any validator.
    slices: Arc<Slices>,
    unsent_slices: usize,
    last_copy: Arc<LastCopy>,
    /// Whether a validator has read the part, and none has since said that it needs sending again.
    is_handed_in: bool,
    /// Who is to be sent the part once the upload that is under way has ended.
    deferred: Vec<Recipient>,
    last_upload: Option<Upload>,
    /// The validator that was [guessed](crate::outflow) to be silent, while its upload lasts.
    suspect: Option<ValidatorId>,
}

#[derive(Clone, Copy)]
struct Upload {
    to: Recipient,
    began: Instant,
    /// When it has had twice the time that it needs, if the uplink has been measured.
    late_at: Option<Instant>,
}

/// Sends a part's batches to its first recipients, and then to whoever it takes. It gives
/// `None` if the part was too large for the uplink, and must be admitted again.
pub(crate) async fn deliver(
    client: &Client,
    batches: Vec<Batch>,
    part: Part,
    pass: Pass<'_>,
    news: &Arc<News>,
    slices: &Arc<Slices>,
) -> Result<Option<Vec<Settled>>, Error> {
    assert_eq!(batches.len(), pass.count);
    let mut escape = client.options().escape;
    if pass.goes_alone {
        // Its upload may take two spans, and copies that were sent meanwhile would slow it further.
        escape = Escape { standbys: 0, overdue: escape.overdue + 2 * SPAN, ..escape };
        // A slice cannot be cut to fit a span, and its answer is not due before the others have gone.
        if batches.iter().any(|batch| batch.slice().is_some()) {
            escape.overdue += WAIT;
        }
    }
    let delivery = Delivery {
        pass,
        client: client.clone(),
        recipients: Recipients::sized(
            part,
            request_sizes(&batches).sum(),
            escape,
            &client.order(),
            Instant::now(),
        ),
        settled: vec![None; batches.len()],
        lacking: vec![ValidatorSet::default(); batches.len()],
        forbidding: Denials::default(),
        unanswered: batches.len(),
        slices: slices.clone(),
        unsent_slices: batches.iter().filter(|batch| batch.slice().is_some()).count(),
        last_copy: Arc::default(),
        is_handed_in: false,
        deferred: Vec::new(),
        last_upload: None,
        suspect: None,
        batches,
        uploading: FuturesUnordered::new(),
        listening: FuturesUnordered::new(),
        read_less_timed_out: 0,
        inquiry: FuturesUnordered::new(),
        following: FuturesUnordered::new(),
        news: news.clone(),
    };
    let _out = OwnParts::send_one();
    let answers = delivery.run().await?;
    Ok(answers.inspect(|_| OwnParts::note_step()))
}

/// What each batch adds to a request.
pub(crate) fn request_sizes(batches: &[Batch]) -> impl Iterator<Item = usize> {
    batches.iter().map(|batch| batch.bytes().len())
}

impl Delivery<'_> {
    async fn run(mut self) -> Result<Option<Vec<Settled>>, Error> {
        let mut health_news = self.client.0.health_news.subscribe();
        self.recipients.first().to_vec().into_iter().for_each(|one| self.send(one));
        let mut give_up_at = None;
        while self.unanswered > 0 {
            self.client.check_unrivalled()?;
            self.forbidding.check(&self.client)?;
            self.check_key()?;
            let (now, left) = (Instant::now(), self.may_yet_hold());
            give_up_at = left.map(|_| give_up_at.unwrap_or(now + WAIT_FOR_THE_REST));
            if left == Some(0) || give_up_at.is_some_and(|at| at <= now) {
                return Err(Error::NotHeld);
            }
            let stuck_at = self.pass.stuck_at();
            // A liar can reply before it has read a request, and so make a thin uplink look wide.
            let is_timing_out =
                self.read_less_timed_out < 0 && (self.pass.can_shrink() || self.pass.is_crowded());
            if is_timing_out || stuck_at.is_some_and(|at| at <= now) {
                self.pass.stuck();
                return Ok(None);
            }
            self.leave_stalled_upload();
            let more = self.recipients.poll(&self.client.ranking(), Instant::now());
            std::mem::take(&mut self.deferred).into_iter().chain(more).for_each(|it| self.send(it));
            let deadline = self.recipients.deadline(&self.client.ranking());
            let late_at = self.copies_wait_until();
            let deadline =
                [give_up_at, stuck_at, late_at].into_iter().flatten().fold(deadline, Instant::min);
            tokio::select! {
                biased;
                Some((attempt, heard)) = self.listening.next() => self.hear(attempt, heard),
                Some(Some(signer)) = self.inquiry.next() => return Err(Error::Suspended(signer)),
                Some(taken) = self.uploading.next() => self.taken(taken),
                Some(()) = self.following.next() => {}
                _ = health_news.changed() => {}
                () = sleep_until(deadline) => {}
            }
        }
        self.pass.answered();
        self.recipients.finish(&mut self.client.ranking(), Instant::now());
        Ok(Some(self.settled.drain(..).flatten().collect()))
    }

    /// Two copies of a full `net` at once would both run out of time. So while one is uploading, this
    /// says when it no longer needs the uplink.
    fn copies_wait_until(&self) -> Option<Instant> {
        let Upload { to, began, late_at } = self.last_upload?;
        let is_heavy = || self.batches.iter().all(Batch::is_net) && self.pass.fills_the_uplink();
        if self.is_handed_in || self.uploading.is_empty() || !is_heavy() {
            return None;
        }
        let outflow = &self.client.0.outflow;
        let mut silent_at = outflow.idle_at(began) + to.round_trip.min(LONGEST_ROUND_TRIP);
        if !outflow.may_guess() {
            let bytes: usize = request_sizes(&self.batches).sum();
            silent_at = silent_at.max(began + SLOWEST_BYTE * bytes as u32 + 2 * SPAN);
        }
        Some(late_at.map_or(silent_at, |at| at.min(silent_at)))
    }

    fn leave_stalled_upload(&mut self) {
        if self.copies_wait_until().is_none_or(|at| Instant::now() < at) {
            return;
        }
        let (stalled, outflow) = (self.last_upload.take(), &self.client.0.outflow);
        if outflow.may_guess() {
            outflow.guess();
            self.suspect = stalled.map(|upload| upload.to.validator);
        }
        if self.deferred.is_empty() {
            self.recipients.hasten();
        }
    }

    /// Sends every batch that has no answer, in order.
    fn send(&mut self, recipient: Recipient) {
        if self.copies_wait_until().is_some() {
            return self.deferred.push(recipient);
        }
        let began = Instant::now();
        let late_at = self.pass.time_to_upload().map(|time| began + 2 * time);
        self.last_upload = Some(Upload { to: recipient, began, late_at });
        let Recipient { validator, hold, .. } = recipient;
        let places: Vec<_> =
            (0..self.batches.len()).filter(|&place| self.settled[place].is_none()).collect();
        let batches: Vec<_> = places.iter().map(|&place| self.batches[place].clone()).collect();
        let is_sliced = batches.iter().all(|batch| batch.slice().is_some());
        let only_asks = is_sliced && self.is_handed_in && self.slices.are_on_their_way();
        let is_thin_copy = is_sliced && self.unsent_slices == 0 && self.pass.goes_alone;
        let (slices, last_copy) = (self.slices.clone(), self.last_copy.clone());
        self.client.observe(Observation::Sent { validator, batches: &batches, hold });
        self.client.ranking().health.sending(validator, request_sizes(&batches).sum());
        self.client.0.wakes_survey.notify_one();

        let (attempt, remote) =
            (Attempt { validator, places, holds_all: true }, self.client.validator(validator));
        let mark = self.pass.mark();
        let request = async move {
            let replies = if only_asks {
                remote.listen(batches, WAIT).await
            } else if is_thin_copy {
                slices.copy(&remote, batches, &last_copy, hold).await
            } else {
                remote.submit(batches, hold, WAIT).await
            };
            (attempt, mark, replies)
        };
        self.uploading.push(request.boxed());
    }

    fn taken(&mut self, (attempt, mark, replies): Taken) {
        self.suspect.take_if(|suspect| *suspect == attempt.validator);
        if replies.is_ok() && self.suspect.take().is_some() {
            self.client.0.outflow.guessed_right();
        }
        if replies.as_ref().err().is_none_or(|fault| fault.code() == Some(Code::RetryLater)) {
            self.pass.uploaded(mark);
            self.is_handed_in |= replies.is_ok();
            if self.unsent_slices > 0 {
                // A net has no receipt until its end, so this is its only sign of progress.
                self.news.note_receipt();
                self.slices.uploaded(std::mem::take(&mut self.unsent_slices));
            }
            self.read_less_timed_out += 1;
        } else if matches!(replies, Err(Fault::TimedOut)) {
            self.read_less_timed_out -= 1;
        }
        match replies {
            Ok(replies) => self.listen(attempt, replies),
            Err(fault) => self.hear(attempt, Err(fault)),
        }
        std::mem::take(&mut self.deferred).into_iter().for_each(|one| self.send(one));
    }

    fn listen(&mut self, attempt: Attempt, mut replies: Replies) {
        let heard =
            async move { Ok(replies.next_unverified().await?.map(|reply| (replies, reply))) };
        self.listening.push(heard.map(|heard| (attempt, heard)).boxed());
    }

    fn hear(&mut self, mut attempt: Attempt, heard: Heard) {
        match heard.and_then(|heard| heard.map(|heard| self.read(&mut attempt, heard)).transpose())
        {
            Ok(Some(replies)) => self.listen(attempt, replies),
            Ok(None) => self.set_back(&mut attempt, Setback::Failed),
            Err(fault) => {
                let validator = attempt.validator;
                self.client.observe(Observation::Failed { validator, fault: &fault });
                self.client.ranking().failed(validator, &fault, Instant::now());
                match fault.code() {
                    Some(Code::NotHeld) => {}
                    // Only a hand-over proves that the key has been replaced.
                    Some(Code::BadSignature | Code::UnknownVenue) => self.follow(validator),
                    _ => self.forbidding.note(validator, &fault),
                }
                if matches!(fault, Fault::TimedOut) || fault.code() == Some(Code::RetryLater) {
                    self.turned_away(&mut attempt);
                } else {
                    self.set_back(&mut attempt, Setback::Failed);
                }
            }
        }
    }

    fn follow(&mut self, validator: ValidatorId) {
        let remote = self.client.validator(validator);
        let follow = async move { _ = remote.follow_epochs().await };
        self.following.push(follow.boxed());
    }

    /// Fails if a hand-over has taken away the key with which this client signed the batches.
    fn check_key(&self) -> Result<(), Error> {
        let Some((identity, venue)) = self.client.identity().zip(self.client.venue()) else {
            return Ok(());
        };
        let chain = self.client.chain().latest();
        if !matches!(identity.signer(), Signer::Venue(_))
            || chain.venue_key(venue) == Some(&identity.key().public())
            || Batch::verify_in_any_history(&self.batches[..1], &chain).is_ok()
        {
            return Ok(());
        }
        let why = format!(
            "this key is no longer venue {venue}'s. What it signed may have committed before, so \
             repeat the id with the new key"
        );
        Err(Error::NotAdmitted(ApiError::new(Code::BadCredential, why)))
    }

    /// Once every validator has been asked, and `n - f` have said `not_held` of one batch that still
    /// has no answer, how many have not.
    fn may_yet_hold(&self) -> Option<usize> {
        let committee = self.client.committee();
        let lacking = (self.recipients.sent() > committee.size()).then_some(&self.lacking)?;
        let pruned = lacking.iter().filter(|&&lacking| committee.is_quorum(lacking));
        pruned.map(|lacking| committee.size() - lacking.len()).min()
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
        let verdict = (self.client.verify(answer.certified_mut()))
            .and_then(|()| answer.verify_under_header(self.client.chain(), batch));
        self.client.observe(Observation::Answered { validator, batch, answer: &answer, verdict });
        verdict?;
        if matches!(answer, Answer::Superseded(_)) {
            self.news.superseded.notify_one();
        }
        let verified_at = std::time::Instant::now();
        self.settled[place] =
            Some(Settled { batch: batch.clone(), answer, validator: Some(validator), verified_at });
        self.lacking[place] = ValidatorSet::default();
        self.unanswered -= 1;
        Ok(())
    }

    fn told(&mut self, attempt: &mut Attempt, place: usize, progress: Progress) {
        let validator = attempt.validator;
        self.client.observe(Observation::Told { validator, batch: &self.batches[place], progress });
        match progress {
            Progress::Pending | Progress::Gathered => self.set_back(attempt, Setback::LetGo),
            Progress::Dropped(reason) => {
                if reason == DropReason::Suspended && self.inquiry.is_empty() {
                    let batch = self.batches[place].clone();
                    self.inquiry.push(self.client.clone().suspended_signer(batch).boxed());
                }
                self.news.dropped.notify_one();
                self.is_handed_in = false;
                self.set_back(attempt, Setback::Dropped);
            }
            Progress::RetryLater => {
                let busy = ApiError::new(Code::RetryLater, "").into();
                self.client.ranking().failed(validator, &busy, Instant::now());
                self.turned_away(attempt);
            }
            Progress::NotHeld => {
                self.lacking[place].insert(validator);
                self.set_back(attempt, Setback::NotHeld);
            }
        }
    }

    fn turned_away(&mut self, attempt: &mut Attempt) {
        self.set_back(attempt, Setback::LetGo);
        if !self.recipients.is_held() {
            self.client.window().crowded_out();
        }
    }

    /// Only an attempt's first setback counts, so a liar cannot cause a request with each reply.
    fn set_back(&mut self, attempt: &mut Attempt, setback: Setback) {
        if std::mem::take(&mut attempt.holds_all) {
            self.recipients.set_back(attempt.validator, setback);
        }
    }
}
