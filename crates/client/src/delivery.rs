//! Gets a verified final answer for every batch of one part, whatever validators do.
//!
//! [`Recipients`] say whom to ask and when. This makes those requests, and verifies what comes back.
//! The first good answer wins. If every validator that had the part is busy, the whole venue backs
//! off, or overload would feed itself.
//!
//! A part that [fills the uplink](Pass::fills_the_uplink) is uploaded to one validator at a time,
//! since copies would only make each other late. The next goes when the last has been read, has
//! [stopped](crate::outflow), or has had twice its time.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidewater_types::api::{Answer, ApiError, Code, Progress, Reply, Signer};
use tidewater_types::{Batch, DropReason, ValidatorId, ValidatorSet, VenueId};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

use crate::denials::{Denials, WAIT_FOR_THE_REST};
use crate::pacing::{Mark, SPAN};
use crate::remote::{GRACE, SLOWEST_BYTE};
use crate::routing::{Part, Recipient, Recipients, Setback};
use crate::slices::{LastCopy, Slices};
use crate::window::Pass;
use crate::{Client, Error, Fault, Observation, OwnParts, Replies, Settled};

/// How long each validator is asked to wait for the answers.
pub(crate) const WAIT: Duration = Duration::from_secs(10);

/// News of a cycle's batches, for a caller who may not want to wait for all their answers.
#[derive(Default)]
pub(crate) struct News {
    /// A batch is said to be dropped.
    pub dropped: Notify,
    /// Whether the venue's leaf has lately shown that the ledger has no room for any of them.
    pub lacks_room: watch::Sender<bool>,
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
    /// Whether it only names the batches, to a watcher.
    watches: bool,
    /// Its place among the part's requests, from 1.
    number: usize,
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
    requests: usize,
    /// Those that no validator has read whole, and that have neither stopped nor become late.
    uploads: Vec<Upload>,
    /// When the first validator that read the part should have answered it.
    answer_due_at: Option<Instant>,
    /// How long that validator took to read it.
    upload_took: Option<Duration>,
}

/// An attempt that carries the batches, and does not only ask about them.
struct Upload {
    number: usize,
    validator: ValidatorId,
    bytes: usize,
    mark: Mark,
}

impl Upload {
    /// When it has stopped, or is late. A liar must gain little by reading slowly, so one that still
    /// moves has only twice its time, and never more than the least uplink needs.
    fn given_up_at(&self, client: &Client, pass: &Pass) -> Instant {
        let longest = GRACE + SLOWEST_BYTE * self.bytes as u32;
        let allowed = pass.time_to_upload(self.mark).map_or(longest, |time| 2 * time.max(SPAN));
        let late_at = self.mark.at + allowed.min(longest);
        late_at.min(client.upload_stops_at(self.validator, self.mark.at))
    }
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
    let escape = pass.escape(client.options().escape, &batches);
    let standbys = pass.standbys;
    if let Some(after) = pass.watched_after() {
        client.ranking().health.uplink_is_full_until(Instant::now() + after);
    }
    let delivery = Delivery {
        pass,
        client: client.clone(),
        recipients: Recipients::sized(
            part,
            request_sizes(&batches).sum(),
            escape,
            standbys,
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
        requests: 0,
        uploads: Vec::new(),
        answer_due_at: None,
        upload_took: None,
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
            let deadline = self.send_what_is_due();
            let deadline =
                [give_up_at, stuck_at].into_iter().flatten().fold(deadline, Instant::min);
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
        // On a thin uplink the upload says nothing of how long validators usually take.
        let upload = self.upload_took.filter(|_| self.pass.goes_alone).unwrap_or_default();
        self.recipients.finish(&mut self.client.ranking(), Instant::now() - upload);
        Ok(Some(self.settled.drain(..).flatten().collect()))
    }

    /// Makes the requests that are due, and says when to call it again if nothing happens first.
    fn send_what_is_due(&mut self) -> Instant {
        self.leave_stopped_uploads();
        std::mem::take(&mut self.deferred).into_iter().for_each(|one| self.send(one));
        let until = self.copies_wait_until().or_else(|| {
            let more = self.recipients.poll(&self.client.ranking(), Instant::now());
            more.into_iter().for_each(|one| self.send(one));
            self.copies_wait_until()
        });
        until.unwrap_or_else(|| self.recipients.deadline(&self.client.ranking()))
    }

    /// Whether the part goes to one validator at a time. Slices that have been read once have
    /// [their own rules](crate::slices).
    fn takes_turns(&self) -> bool {
        !(self.is_handed_in && self.is_sliced()) && self.pass.fills_the_uplink()
    }

    fn is_sliced(&self) -> bool {
        let mut batches = self.batches.iter().zip(&self.settled);
        batches.all(|(batch, settled)| settled.is_some() || batch.slice().is_some())
    }

    /// When to look again, if no further request may go yet.
    fn copies_wait_until(&self) -> Option<Instant> {
        if !self.takes_turns() {
            return None;
        }
        let uploads =
            self.uploads.iter().map(|upload| upload.given_up_at(&self.client, &self.pass));
        let is_held = self.is_handed_in && !self.listening.is_empty();
        uploads.chain(self.answer_due_at.filter(|&at| is_held && at > Instant::now())).min()
    }

    /// Their requests stay open, since one that was only starved may yet be the first to end.
    fn leave_stopped_uploads(&mut self) {
        if !self.takes_turns() || self.uploads.is_empty() {
            return;
        }
        let now = Instant::now();
        self.uploads.retain(|upload| now < upload.given_up_at(&self.client, &self.pass));
        if self.uploads.is_empty() && self.deferred.is_empty() && !self.is_handed_in {
            self.recipients.hasten();
        }
    }

    /// Sends every batch that has no answer, in order.
    fn send(&mut self, recipient: Recipient) {
        if self.copies_wait_until().is_some() {
            return self.deferred.push(recipient);
        }
        let Recipient { validator, hold, watches, .. } = recipient;
        let places: Vec<_> =
            (0..self.batches.len()).filter(|&place| self.settled[place].is_none()).collect();
        let batches: Vec<_> = places.iter().map(|&place| self.batches[place].clone()).collect();
        let (is_sliced, bytes) = (self.is_sliced(), request_sizes(&batches).sum());
        let only_asks = match self.pass.watched_after() {
            Some(_) => watches,
            // A first standby needs the bytes, even if it follows a carrier that has read them.
            None if self.requests < self.recipients.first().len() => false,
            None => is_sliced && self.is_handed_in && self.slices.are_on_their_way(),
        };
        let is_thin_copy = is_sliced && self.unsent_slices == 0 && self.pass.goes_alone;
        let (slices, last_copy) = (self.slices.clone(), self.last_copy.clone());
        if !watches {
            self.client.observe(Observation::Sent { validator, batches: &batches, hold });
        }
        self.client.ranking().health.sending(validator, if watches { 0 } else { bytes });
        self.client.0.wakes_survey.notify_one();

        self.requests += 1;
        let attempt =
            Attempt { validator, places, holds_all: true, watches, number: self.requests };
        let (mut remote, mark) = (self.client.validator(validator), self.pass.mark());
        if !only_asks && !is_thin_copy {
            self.uploads.push(Upload { number: attempt.number, validator, bytes, mark });
            remote = remote.patient(self.takes_turns());
        }
        self.client.0.outflow.set_pinging(self.client.window().may_be_thin());
        let request = async move {
            let replies = if watches {
                remote.watch(batches, hold, WAIT).await
            } else if only_asks {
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
        if !attempt.watches {
            self.uploaded(&attempt, mark, &replies);
        }
        match replies {
            Ok(replies) => self.listen(attempt, replies),
            Err(fault) => self.hear(attempt, Err(fault)),
        }
    }

    fn uploaded(&mut self, attempt: &Attempt, mark: Mark, replies: &Result<Replies, Fault>) {
        self.uploads.retain(|upload| upload.number != attempt.number);
        if replies.is_ok() {
            self.recipients.read(Instant::now());
            self.upload_took.get_or_insert(mark.at.elapsed());
            self.answer_due_at.get_or_insert(Instant::now() + self.client.options().escape.overdue);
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
        Err(Error::replaced_key(venue))
    }

    /// Once every validator has been asked, and `n - f` have said `not_held` of one batch that still
    /// has no answer, how many have not.
    fn may_yet_hold(&self) -> Option<usize> {
        let committee = self.client.committee();
        let lacking = (self.recipients.sent() > committee.size()).then_some(&self.lacking)?;
        let seated = lacking.iter().map(|&lacking| lacking & self.client.validators());
        let pruned = seated.filter(|&lacking| committee.is_quorum(lacking));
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
            Progress::Gathered if attempt.watches => {}
            Progress::Pending if attempt.watches => {
                let is_first = std::mem::take(&mut attempt.holds_all);
                let next = is_first.then(|| self.recipients.overdue_at(validator, Instant::now()));
                self.deferred.extend(next.flatten());
            }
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
