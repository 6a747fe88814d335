//! The client: its links, what it knows of each validator, and reads that get past bad ones.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_types::api::{Identity, NonceRead};
use tidewater_types::{
    CertifiedHeader, Chain, Committee, Epoch, Header, Height, ProofError, Time, ValidatorId,
    VenueId,
};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

use crate::ancestries::Ancestries;
use crate::certificates::Certificates;
use crate::committee::Links;
use crate::costs::Costs;
use crate::coverage::LastDecision;
use crate::denials::{Denials, WAIT_FOR_THE_REST};
use crate::epochs::{Following, keep_confirming};
use crate::link::Link;
use crate::outflow::Outflow;
use crate::remote::GRACE;
use crate::routing::{Order, Ranking};
use crate::sender::LeafWatch;
use crate::window::SendWindow;
use crate::witness::{Witnesses, place};
use crate::{Distance, Error, Fault, Log, LogStart, Observation, Options, Remote, Views, survey};

/// A read that has had no answer for this long is put to as many validators again.
const READ_PATIENCE: Duration = Duration::from_millis(500);
/// The pause before validators that have all failed a read are asked again.
pub(crate) const READ_PAUSE: Duration = Duration::from_millis(200);

/// A connection to a chain. Clones share it.
///
/// Its reads are of the present, as [`Client::latest_header`] defines it, unless they are made
/// through [`Client::at_least`]. None goes back behind a height that the client has verified.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    chain: Arc<Chain>,
    options: Options,
    identity: OnceLock<Identity>,
    pub(crate) links: Links,
    ranking: Mutex<Ranking>,
    /// Tells the survey that the ranking may want a check.
    pub(crate) wakes_survey: Arc<Notify>,
    /// Tells whoever waits that a validator has gone down, come back, or been measured.
    pub(crate) health_news: watch::Sender<()>,
    window: SendWindow,
    pub(crate) leaves: LeafWatch,
    certificates: Certificates,
    witnesses: Witnesses,
    following: Following,
    ancestries: Ancestries,
    /// The place of the latest header that has been verified.
    verified: Mutex<(Epoch, Height)>,
    /// The caller's own floor for reads, which no hand-over lowers.
    raised_height: AtomicU64,
    verified_setbacks: AtomicU64,
    pub(crate) last_decision: LastDecision,
    pub(crate) answered_parts: AtomicU64,
    pub(crate) outflow: Outflow,
    pub(crate) costs: Arc<Costs>,
    /// The member of the panel that last gave [`Client::ask_panel`] its answer.
    pub(crate) last_to_serve: Mutex<Option<ValidatorId>>,
    /// The chain's time at a read of the present, and when that ended.
    pub(crate) pulse: Mutex<Option<(Time, Instant)>>,
    /// How much of the log it has ever received.
    pub(crate) log_bytes: AtomicU64,
}

impl Client {
    /// Finds the nearest validators. It goes on measuring the others in the background, and stays
    /// connected to a sample of them. Validators that are down are not an error.
    pub async fn connect(chain: Arc<Chain>, options: Options) -> Result<Self, Error> {
        let client = Self::unsurveyed(chain, options)?;
        client.survey().await;
        if client.chain().awaited().is_some() {
            client.follow_epochs().await?;
        }
        Ok(client)
    }

    /// The rest of [`Client::connect`], for a client that was made [unsurveyed](Client::unsurveyed).
    /// Call it once.
    pub async fn survey(&self) {
        self.following().begin_canvassing();
        let confirm = || tokio::spawn(keep_confirming(Arc::downgrade(&self.0)));
        // The survey may be waiting for founders that have left, which only a canvass shows. But a
        // stranger's would be refused, and would then count against the key that a venue lends it.
        let confirming = self.identity().map(|_| confirm());
        survey::start(self).await;
        drop(confirming.unwrap_or_else(confirm));
    }

    /// A client that measures nothing and dials only when asked: for one who names each
    /// [`Client::validator`] itself, as a monitor does. It learns only of the hand-overs that
    /// those validators show it, unless it is asked to [follow epochs](Client::follow_epochs).
    pub fn unsurveyed(chain: Arc<Chain>, options: Options) -> Result<Self, Error> {
        let uplink = options.uplink_mbit.map(crate::thin::ThinUplink::new);
        let (of, Options { urls, delays, outages, packets, .. }) = (chain.clone(), options.clone());
        let outflow = Outflow::default();
        let (of_links, deputies) = (outflow.clone(), crate::tls::Deputies::default());
        let (costs, wakes_survey) = (Arc::<Costs>::default(), Arc::<Notify>::default());
        let reports = (costs.clone(), wakes_survey.clone());
        let link = move |id: ValidatorId| {
            let one_way = delays.get(id.index()).copied().unwrap_or_default();
            let outages = outages.get(id.index()).cloned();
            let distance = Distance { one_way, packets };
            let link = match urls.get(&id) {
                Some(url) => Link::to(url, of.clone(), id, distance, outages),
                None => Link::new(of.clone(), id, distance, outages),
            };
            let link = link.map(|link| link.reporting_to(reports.0.clone(), reports.1.clone()));
            link.map(|link| link.with(deputies.clone()).behind(of_links.clone(), uplink.clone()))
        };
        if let Some((id, bad)) = chain.entries().find(|(id, _)| link(*id).is_none()) {
            return Err(Error::BadUrl(id, options.urls.get(&id).unwrap_or(&bad.api).clone()));
        }
        let links = Links::new(Box::new(link));
        Ok(Self(Arc::new(Shared {
            ranking: Mutex::new(Ranking::new(
                chain.entries().map(|_| rand::random()),
                Instant::now(),
            )),
            wakes_survey,
            costs,
            last_to_serve: Mutex::default(),
            pulse: Mutex::default(),
            health_news: watch::Sender::default(),
            identity: options.identity.clone().map(OnceLock::from).unwrap_or_default(),
            chain,
            options,
            links,
            window: SendWindow::default(),
            leaves: LeafWatch::default(),
            certificates: Certificates::default(),
            witnesses: Witnesses::default(),
            following: Following::default(),
            ancestries: Ancestries::default(),
            verified: Mutex::default(),
            raised_height: AtomicU64::new(0),
            verified_setbacks: AtomicU64::new(0),
            last_decision: LastDecision::default(),
            answered_parts: AtomicU64::new(0),
            outflow,
            log_bytes: AtomicU64::new(0),
        })))
    }

    /// The chain.
    pub fn chain(&self) -> &Arc<Chain> {
        &self.0.chain
    }

    /// One validator of the committee, for asking it and no other.
    pub fn validator(&self, id: ValidatorId) -> Remote {
        assert!(
            self.validators().contains(id) || self.chain().last_entry(id).is_some(),
            "there is no validator {id}"
        );
        Remote::new(self.clone(), id)
    }

    /// The measured round trip to a validator of the committee, if it has ever answered.
    pub fn round_trip(&self, id: ValidatorId) -> Option<Duration> {
        self.ranking().health.round_trip(id)
    }

    /// The highest height whose certificate this client has verified. It falls back to the base of
    /// a hand-over that gives that height up.
    pub fn verified_height(&self) -> Height {
        let (epoch, height) = *self.0.verified.lock().expect("no panic under the lock");
        let height = self.chain().end_of(epoch).map_or(height, |base| base.height.min(height));
        height.max(Height(self.0.raised_height.load(Ordering::Relaxed)))
    }

    /// A count that rises whenever any of its batches get their answers, for showing progress.
    pub fn answered_parts(&self) -> u64 {
        self.0.answered_parts.load(Ordering::Relaxed)
    }

    /// Has no read go back behind `height`, such as the verified height of an earlier client.
    pub fn raise_verified_height(&self, height: Height) {
        self.0.raised_height.fetch_max(height.0, Ordering::Relaxed);
    }

    /// Takes a header from an earlier run, such as that of a saved receipt. Validators are shown
    /// the highest of those on each connection, as they are the highest that this client has
    /// verified. One whose disk was rolled back then signs nothing that contradicts it, and one that
    /// already has halts. A [`Venue`](crate::Venue) does this with its journal's highest.
    pub fn keep_witness(&self, certified: &Arc<CertifiedHeader>) -> Result<(), ProofError> {
        // One that refutes a hand-over is outside the chain's history, and matters most of all.
        if certified.refuse_fork(self.chain()).is_ok() {
            certified.verify_unanchored(self.chain())?;
        }
        self.witnesses().keep(certified);
        Ok(())
    }

    /// Fails if `f + 1` validators have last said that they halted at a fork. Reads and the log
    /// then fail too. Cycles wait for the operators, as in any stall.
    ///
    /// It also fails once the client has seen rival hand-overs, and so do cycles.
    pub fn check_unforked(&self) -> Result<(), Error> {
        self.check_unrivalled()?;
        let mut forks = self.validators().iter().filter_map(|id| self.link(id).fork());
        forks.nth(self.committee().max_faulty()).map_or(Ok(()), |it| Err(Error::Forked(it)))
    }

    /// If the last tries to connect have failed at more than `f` validators, says so and why. It is
    /// for one who has given up waiting for a cycle.
    pub fn describe_unreachable(&self) -> Option<String> {
        let committee = self.committee();
        let failed =
            self.validators().iter().filter_map(|id| Some((id, self.link(id).dial_fault()?)));
        let failed = Vec::from_iter(failed);
        let (id, why) = failed.get(committee.max_faulty())?;
        let (count, size) = (failed.len(), committee.size());
        Some(format!("{count} of {size} validators are out of reach, such as {id}: {why}"))
    }

    /// The header of one height.
    pub async fn header(&self, height: Height) -> Result<Arc<CertifiedHeader>, Error> {
        self.ask(Height(0), |remote| async move { remote.header(height).await }).await
    }

    /// The committed log from `start` on, for ever. On a private chain it needs an auditor.
    pub fn log(&self, start: LogStart) -> Log {
        Log::new(self.clone(), start)
    }

    /// The same with a venue's views in place of private heights.
    pub fn views(&self, venue: VenueId, start: LogStart) -> Views {
        Views::new(self.clone(), Some(venue), start)
    }

    /// The latest of `f + 1` validators' reads, so no older than what some honest validator has.
    /// Unlike [`Client::used_nonces`] it waits for no commit, and may miss the last few.
    pub async fn latest_nonce_read(&self, venue: VenueId) -> Result<NonceRead, Error> {
        let question = |remote: Remote| async move { Ok(remote.read_nonces(venue).await?.0) };
        let reads =
            self.ask_several(|it| it.one_honest(), self.rekeyed_at(venue), question).await?;
        Ok(reads.into_iter().max_by_key(|read| place(&read.certified)).expect("one at least"))
    }

    pub(crate) async fn ask<T, F>(
        &self,
        floor: Height,
        question: impl Fn(Remote) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        Ok(self.ask_several(|_| 1, floor, question).await?.swap_remove(0))
    }

    /// Puts a question to more and more validators, until `enough` different ones have answered
    /// from `floor` or above. It begins again, and counts anew, if the committee changes.
    pub(crate) async fn ask_several<T, F>(
        &self,
        enough: fn(Committee) -> usize,
        floor: Height,
        question: impl Fn(Remote) -> F,
    ) -> Result<Vec<T>, Error>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        loop {
            let epoch = self.chain().latest().epoch();
            let asking = self.ask_until_refused(enough, floor, &question);
            let Some(answers) = asking.await.transpose() else { continue };
            if !matches!(answers, Err(Error::NotHeld)) {
                return answers;
            }
            // Validators lack a height that was given up just as they lack one that they have pruned.
            _ = self.ask_for_hand_overs().await;
            if self.chain().end_of(epoch).is_none() {
                return answers;
            }
        }
    }

    /// Gives `None` if the committee has changed meanwhile, so that others must be asked.
    async fn ask_until_refused<T, F>(
        &self,
        enough: fn(Committee) -> usize,
        floor: Height,
        question: &impl Fn(Remote) -> F,
    ) -> Result<Option<Vec<T>>, Error>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let (verified, started) = (self.verified_height(), Instant::now());
        let (mut next_at, seated) = (started, self.chain().latest());
        let enough = enough(self.committee());
        let (mut deadline, mut is_pruned) = (started + self.options().read_timeout, false);
        let (order, mut pages) = (self.order().validators, self.ancestries().pages());
        let (mut last, mut may_extend) = ((order[0], Fault::TimedOut), true);
        let (mut asked, mut denials) = (0, Denials::default());
        let mut canvass = Some(self.clone());
        let (mut pending, mut answers) = (FuturesUnordered::new(), BTreeMap::new());
        while answers.len() < enough {
            if self.is_reseated_since(&seated) {
                return Ok(None);
            }
            let is_done = |id| answers.contains_key(&id) || is_pruned && denials.lacks(id);
            if order.iter().copied().all(is_done) {
                return Err(Error::NotHeld);
            }
            tokio::select! {
                () = sleep_until(next_at) => {
                    let turns = asked..due(enough, started.elapsed()).min(order.len()).max(asked + 1);
                    asked = turns.end;
                    for id in turns.map(|turn| order[turn % order.len()]) {
                        if !is_done(id) {
                            // A hand-over may have lowered the verified height meanwhile.
                            let floor = floor.max(verified.min(self.verified_height()));
                            let answer = question(self.validator(id).at_least(floor));
                            pending.push(async move { (id, answer.await) });
                            next_at = Instant::now() + READ_PATIENCE;
                        }
                    }
                }
                Some((id, answer)) = pending.next() => {
                    let fault = match answer {
                        Ok(answer) => {
                            answers.insert(id, answer);
                            continue;
                        }
                        Err(fault) => fault,
                    };
                    self.ranking().failed(id, &fault, Instant::now());
                    self.check_unforked()?;
                    denials.note(id, &fault);
                    // They may wait for a height that a hand-over has given up.
                    if let Some(client) = canvass.take_if(|_| denials.are_behind(self.committee())) {
                        tokio::spawn(async move { client.ask_for_hand_overs().await });
                    }
                    match denials.check(self) {
                        Err(Error::NotHeld) if asked >= order.len() => {
                            deadline = deadline.min(Instant::now() + WAIT_FOR_THE_REST);
                            is_pruned = true;
                        }
                        Err(refused) if asked >= order.len() => return Err(refused),
                        _ => {}
                    }
                    last = (id, fault);
                    let pause = if asked < order.len() { Duration::ZERO } else { READ_PAUSE };
                    next_at = next_at.min(Instant::now() + pause);
                }
                () = sleep_until(deadline) => {
                    // The walk to an anchor may be of any length, and a new run begins it again.
                    if pages < self.ancestries().pages() {
                        pages = self.ancestries().pages();
                        deadline = Instant::now() + self.options().read_timeout;
                        continue;
                    }
                    // An archive's answer may be here, and wait only for a canvass.
                    if is_pruned && may_extend && self.following().is_in_doubt() {
                        (deadline, may_extend) = (Instant::now() + GRACE, false);
                        continue;
                    }
                    let unanswered = Error::Unanswered { validator: last.0, fault: last.1 };
                    return Err(if is_pruned { Error::NotHeld } else { unanswered });
                }
            }
        }
        Ok((!self.is_reseated_since(&seated)).then(|| answers.into_values().collect()))
    }

    pub(crate) fn note_height(&self, header: &Header) {
        let mut verified = self.0.verified.lock().expect("no panic under the lock");
        *verified = (header.epoch(), header.height).max(*verified);
        self.0.verified_setbacks.fetch_max(header.time().setbacks, Ordering::Relaxed);
    }

    /// The most setbacks that a verified header has shown.
    pub(crate) fn verified_setbacks(&self) -> u64 {
        self.0.verified_setbacks.load(Ordering::Relaxed)
    }

    pub(crate) fn certificates(&self) -> &Certificates {
        &self.0.certificates
    }

    pub(crate) fn following(&self) -> &Following {
        &self.0.following
    }

    pub(crate) fn ancestries(&self) -> &Ancestries {
        &self.0.ancestries
    }

    pub(crate) fn order(&self) -> Order {
        self.note_broken_links();
        self.ranking().order(Instant::now())
    }

    /// A killed validator shows by its closed connection, before anything is sent to it.
    pub(crate) fn note_broken_links(&self) {
        let panel = self.ranking().health.panel();
        let broken = self.links(panel).into_iter().filter(|(_, link)| link.is_broken());
        broken.for_each(|(id, _)| self.ranking().health.lost(id));
    }

    pub(crate) fn observe(&self, observation: Observation<'_>) {
        if let Some(observer) = &self.options().observer {
            observer.observe(observation);
        }
    }

    pub(crate) fn options(&self) -> &Options {
        &self.0.options
    }

    pub(crate) fn identity(&self) -> Option<&Identity> {
        self.0.identity.get()
    }

    /// The venue in whose name it reads, unless it is an auditor or a stranger.
    pub fn venue(&self) -> Option<VenueId> {
        self.identity()?.signer().venue()
    }

    /// That venue, if the chain is known to be private, and so shows it only its own part.
    pub fn confined_to(&self) -> Option<VenueId> {
        self.venue().filter(|_| self.chain().is_private())
    }

    /// Has a client that is a stranger prove this identity from now on.
    pub(crate) fn adopt(&self, identity: Identity) {
        self.0.identity.get_or_init(|| identity);
    }

    pub(crate) fn witnesses(&self) -> &Witnesses {
        &self.0.witnesses
    }

    pub(crate) fn window(&self) -> &SendWindow {
        &self.0.window
    }

    pub(crate) fn ranking(&self) -> MutexGuard<'_, Ranking> {
        let mut ranking = self.0.ranking.lock().expect("no panic under the lock");
        ranking.seat(self.validators(), rand::random);
        ranking
    }
}

/// How many validators a read should have asked after `waited`. It starts with so many that half may
/// be silent, and doubles, so that 49 silent neighbours cost a read 3 s at most.
fn due(enough: usize, waited: Duration) -> usize {
    let doublings = (waited.as_millis() / READ_PATIENCE.as_millis()).min(16);
    ((2 * enough) << doublings) - 1
}
