//! The client: its links, what it knows of each validator, and reads that get past bad ones.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_types::api::{Identity, NonceRead};
use tidewater_types::{
    CertifiedHeader, Committee, Epochs, Height, ProofError, ValidatorId, VenueId,
};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::ancestry::Ancestry;
use crate::backoff::Backoff;
use crate::denials::Denials;
use crate::following::View;
use crate::freshness::Freshness;
use crate::link::Link;
use crate::routing::{Order, Ranking};
use crate::survey::START_TIME;
use crate::{Error, Fault, Log, LogStart, Observation, Options, Remote, survey};

/// A read that has had no answer for this long is put to as many validators again.
const READ_PATIENCE: Duration = Duration::from_millis(500);
/// The pause before validators that have all failed a read are asked again.
const READ_PAUSE: Duration = Duration::from_millis(200);

/// A connection to a chain. Clones share it.
///
/// Its reads are of the present, as [`Client::latest_header`] defines it, unless they are made
/// through [`Client::at_least`]. None goes back behind a height that the client has verified.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub(crate) view: watch::Sender<Arc<View>>,
    /// Held while a hand-over is verified, and while a quorum is asked for later ones.
    pub(crate) learning: Mutex<()>,
    pub(crate) confirming: tokio::sync::Mutex<()>,
    freshness: Mutex<Freshness>,
    ancestry: Mutex<Ancestry>,
    options: Options,
    identity: OnceLock<Identity>,
    ranking: Mutex<Ranking>,
    /// Tells the survey that the ranking may want a check.
    pub(crate) wakes_survey: Arc<Notify>,
    /// Tells whoever waits that a validator has gone down, come back, or been measured.
    pub(crate) health_news: watch::Sender<()>,
    backoff: Backoff,
}

impl Client {
    /// Finds the nearest validators. It goes on measuring the others in the background, and keeps
    /// a connection to each. Validators that are down are not an error.
    ///
    /// `known` is the genesis's [`Chain`](tidewater_types::Chain), or [`Epochs`] that go further.
    pub async fn connect(known: impl Into<Epochs>, options: Options) -> Result<Self, Error> {
        let client = Self::unsurveyed(known, options)?;
        // So that a venue that has been admitted, or given a new key, finds itself in the charter.
        _ = tokio::join!(survey::start(&client), timeout(START_TIME, client.confirm_epoch()));
        client.reach_trusted().await?;
        Ok(client)
    }

    /// A client that measures nothing and dials only when asked: for one who names each
    /// [`Client::validator`] itself, as a monitor does.
    pub fn unsurveyed(known: impl Into<Epochs>, options: Options) -> Result<Self, Error> {
        let mut epochs = known.into();
        options.epochs_file.iter().try_for_each(|file| file.load_into(&mut epochs))?;
        let (committee, now) = (epochs.latest().committee(), Instant::now());
        let mut ranking = Ranking::new((0..committee.span()).map(|_| rand::random()), now);
        ranking.seat(committee.set(), |_| rand::random());
        Ok(Self(Arc::new(Shared {
            view: watch::Sender::new(Arc::new(View::first(epochs, &options)?)),
            learning: Mutex::default(),
            confirming: Default::default(),
            freshness: Mutex::default(),
            ancestry: Mutex::default(),
            ranking: Mutex::new(ranking),
            wakes_survey: Arc::default(),
            health_news: watch::Sender::default(),
            identity: options.identity.clone().map(OnceLock::from).unwrap_or_default(),
            options,
            backoff: Backoff::default(),
        })))
    }

    /// One validator, for asking it and no other. It is unreachable until the client knows of an epoch
    /// in which it sits.
    pub fn validator(&self, id: ValidatorId) -> Remote {
        Remote::new(self.clone(), id)
    }

    /// The measured round trip to a validator of the committee, if it has ever answered.
    pub fn round_trip(&self, id: ValidatorId) -> Option<Duration> {
        self.ranking().health.round_trip(id)
    }

    /// The highest height whose certificate this client has verified.
    pub fn verified_height(&self) -> Height {
        Height(self.view().verified_height.load(Ordering::Relaxed))
    }

    /// The header of one height.
    pub async fn header(&self, height: Height) -> Result<Arc<CertifiedHeader>, Error> {
        self.ask(Height(0), |remote| async move { remote.header(height).await }).await
    }

    /// The committed log from `start` on, for ever.
    pub fn log(&self, start: LogStart) -> Log {
        Log::new(self.clone(), start)
    }

    /// The latest of `f + 1` validators' reads, so no older than what some honest validator has.
    /// Unlike [`Client::used_nonces`] it waits for no commit, and may miss the last few.
    pub(crate) async fn latest_nonce_read(&self, venue: VenueId) -> Result<NonceRead, Error> {
        let question = |remote: Remote| async move { Ok(remote.read_nonces(venue).await?.0) };
        let reads = self.ask_several(Committee::one_honest, Height(0), question).await?;
        Ok(reads.into_iter().max_by_key(|read| read.certified.header.height).expect("one at least"))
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
    /// from `floor` or above. At a change of epoch it starts again, with the new committee.
    pub(crate) async fn ask_several<T, F>(
        &self,
        enough: fn(&Committee) -> usize,
        floor: Height,
        question: impl Fn(Remote) -> F,
    ) -> Result<Vec<T>, Error>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let mut views = self.0.view.subscribe();
        loop {
            let committee = views.borrow_and_update().epochs.latest().committee();
            let answers = tokio::select! {
                answers = self.ask_committee(committee, enough(&committee), floor, &question) => answers,
                _ = views.changed() => continue,
            };
            // The last answer may itself have brought the hand-over.
            if !views.has_changed().expect("the client has the sender") {
                return answers.map_err(|error| match error {
                    Error::Unanswered { .. } if !self.has_trusted() => Error::Untrusted,
                    Error::Unanswered { .. } if !self.is_fresh() => {
                        Error::Unconfirmed(self.chain().epoch())
                    }
                    error => error,
                });
            }
        }
    }

    async fn ask_committee<T, F>(
        &self,
        committee: Committee,
        enough: usize,
        floor: Height,
        question: impl Fn(Remote) -> F,
    ) -> Result<Vec<T>, Error>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let (floor, started) = (floor.max(self.verified_height()), Instant::now());
        let mut next_at = started;
        let deadline = started + self.options().read_timeout;
        let order = self.order().validators;
        let mut last = (order[0], Fault::TimedOut);
        let (mut asked, mut denials) = (0, Denials::default());
        let (mut pending, mut answers) = (FuturesUnordered::new(), BTreeMap::new());
        while answers.len() < enough {
            tokio::select! {
                () = sleep_until(next_at) => {
                    let turns = asked..due(enough, started.elapsed()).min(order.len()).max(asked + 1);
                    asked = turns.end;
                    for id in turns.map(|turn| order[turn % order.len()]) {
                        if !answers.contains_key(&id) {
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
                    denials.note(id, &fault);
                    if asked >= order.len() {
                        denials.check(committee)?;
                    }
                    last = (id, fault);
                    let pause = if asked < order.len() { Duration::ZERO } else { READ_PAUSE };
                    next_at = next_at.min(Instant::now() + pause);
                }
                () = sleep_until(deadline) => {
                    return Err(Error::Unanswered { validator: last.0, fault: last.1 });
                }
            }
        }
        Ok(answers.into_values().collect())
    }

    /// Checks a header's signatures, and **not that retired keys did not make them**. That is enough only
    /// for what [`Remote`] has passed, and what the journal has kept of that.
    pub(crate) fn verify_offline(
        &self,
        certified: &mut Arc<CertifiedHeader>,
    ) -> Result<(), ProofError> {
        let view = self.view();
        view.certificates.verify(&view.epochs, certified)?;
        view.verified_height.fetch_max(certified.header.height.0, Ordering::Relaxed);
        Ok(())
    }

    pub(crate) fn order(&self) -> Order {
        self.note_broken_links();
        self.ranking().order(Instant::now())
    }

    /// A killed validator shows by its closed connection, before anything is sent to it.
    pub(crate) fn note_broken_links(&self) {
        let view = self.view();
        let is_broken = |&id: &ValidatorId| view.link(id).is_some_and(|link| link.is_broken());
        let broken = view.epochs.latest().committee().members().filter(is_broken);
        broken.for_each(|id| self.ranking().health.lost(id));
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

    /// Has a client that is a stranger prove this identity from now on.
    pub fn adopt(&self, identity: Identity) {
        self.0.identity.get_or_init(|| identity);
    }

    pub(crate) fn backoff(&self) -> &Backoff {
        &self.0.backoff
    }

    pub(crate) fn link(&self, id: ValidatorId) -> Result<Arc<Link>, Fault> {
        let unknown =
            || Fault::Unreachable("no known epoch gives it a URL that can be called".into());
        self.view().link(id).cloned().ok_or_else(unknown)
    }

    pub(crate) fn freshness(&self) -> MutexGuard<'_, Freshness> {
        self.0.freshness.lock().expect("no panic under the lock")
    }

    pub(crate) fn ancestry(&self) -> MutexGuard<'_, Ancestry> {
        self.0.ancestry.lock().expect("no panic under the lock")
    }

    pub(crate) fn ranking(&self) -> MutexGuard<'_, Ranking> {
        self.0.ranking.lock().expect("no panic under the lock")
    }
}

/// How many validators a read should have asked after `waited`. It starts with so many that half may
/// be silent, and doubles, so that 49 silent neighbours cost a read 3 s at most.
fn due(enough: usize, waited: Duration) -> usize {
    let doublings = (waited.as_millis() / READ_PATIENCE.as_millis()).min(16);
    ((2 * enough) << doublings) - 1
}
