//! A lease on the newest epoch, so that no hand-over can be hidden.
//!
//! A header proves nothing about its own epoch: one that was given up is truly signed, and retired
//! keys can sign a fresh one. So a header that rests on signatures waits for a *canvass*, which
//! asks every validator to sign a random challenge in its newest epoch.
//!
//! A quorum's signatures include an honest signer's of any hand-over, and give a lease for
//! [`CONFIRMED_FOR`]. A hand-over that gives heights up waits that out. The lease is renewed in the
//! background at half its life, so a running client never waits for it.
//!
//! In a large committee one member of the panel, the *canvasser*, gathers those signatures. The
//! client checks them, and asks every validator itself only if canvassers fail while a caller waits.
//!
//! A canvass that finds no quorum lets answers through as [unanchored](Client::is_anchored), for
//! as long again as it took. A venue that reaches few validators can so still work.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use tidewater_types::api::{CONFIRMED_FOR, Confirmation, is_full_page};
use tidewater_types::{Chain, Digest, Epoch, ValidatorId, ValidatorSet, VenueId};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::client::Shared;
use crate::denials::Denials;
use crate::routing::PANEL;
use crate::undoing::Undone;
use crate::{Client, Error, Remote};

/// While every dial is refused at once, the background canvass begins no more often than this.
const LEAST_INTERVAL: Duration = Duration::from_secs(1);
/// A canvasser may wait a second for more patient callers, and then needs one long round trip.
const PATIENT_TIME: Duration = Duration::from_millis(1500);
const URGENT_TIME: Duration = Duration::from_millis(750);
/// How long canvassers have before the client asks every validator too. It is up to 3 s more while
/// all answers are late.
const HEAD_START: Duration = Duration::from_secs(2);
/// If they are only slow, CPU may be short, so the dials for that are this far apart.
const DIAL_GAP: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Following {
    leases: Mutex<Leases>,
    /// False for a client that talks only to the validators that its caller names.
    canvasses: AtomicBool,
    canvassing: tokio::sync::Mutex<()>,
    /// Whether canvassers have failed a caller, and none has served since.
    asks_everyone: AtomicBool,
    renewed: Notify,
    /// The epoch that two truly signed hand-overs both begin. That is final.
    pub rival: OnceLock<Epoch>,
    /// Who has shown a forgeable rival, in the newest epoch in which anyone has.
    dissenters: Mutex<(Epoch, ValidatorSet)>,
    /// It changes when calls that are under way must begin again.
    pub undone: watch::Sender<Undone>,
}

#[derive(Default)]
struct Leases {
    /// That of the last canvass which a quorum signed.
    confirmed: Option<Lease>,
    /// That of the last canvass, however it ended.
    last: Option<Lease>,
}

#[derive(Clone, Copy)]
struct Lease {
    /// When the challenge was drawn. The first clock stops while the machine sleeps, and the second
    /// can be set back, so either ends the lease.
    drawn: (Instant, SystemTime),
    life: Duration,
}

impl Lease {
    fn age(self) -> Duration {
        self.drawn.0.elapsed().max(self.drawn.1.elapsed().unwrap_or_default())
    }

    fn holds(self) -> bool {
        self.age() < self.life
    }
}

impl Following {
    pub fn begin_canvassing(&self) {
        self.canvasses.store(true, Relaxed);
    }

    pub fn canvasses(&self) -> bool {
        self.canvasses.load(Relaxed)
    }

    /// Whether a canvass must come before a header of the newest known epoch is believed.
    pub fn is_in_doubt(&self) -> bool {
        self.canvasses() && !self.has_asked()
    }

    pub fn is_confirmed(&self) -> bool {
        self.leases().confirmed.is_some_and(Lease::holds)
    }

    fn has_asked(&self) -> bool {
        self.is_confirmed() || self.leases().last.is_some_and(Lease::holds)
    }

    fn until_renewal(&self) -> Duration {
        let left = |last: Lease| (last.life / 2).max(LEAST_INTERVAL).saturating_sub(last.age());
        self.leases().last.map(left).unwrap_or_default()
    }

    /// Takes a quorum's signatures on a challenge that was `drawn` then.
    fn confirm(&self, drawn: (Instant, SystemTime)) {
        let (mut leases, lease) = (self.leases(), Lease { drawn, life: CONFIRMED_FOR });
        leases.confirmed = leases.confirmed.filter(|it| it.age() < lease.age()).or(Some(lease));
        leases.last = leases.confirmed;
        self.renewed.notify_waiters();
    }

    fn leases(&self) -> MutexGuard<'_, Leases> {
        self.leases.lock().expect("no panic under the lock")
    }
}

/// Whether to use canvassers. A small committee is all in the panel, and a client that awaits a
/// trusted hand-over must hear every validator.
fn can_canvass(chain: &Chain) -> bool {
    chain.rules().validators_canvass()
        && chain.committee().size() > PANEL
        && chain.awaited().is_none()
}

fn now() -> (Instant, SystemTime) {
    (Instant::now(), SystemTime::now())
}

/// Renews the lease until the client is dropped.
pub(crate) async fn keep_confirming(client: Weak<Shared>) {
    let mut after_failure = LEAST_INTERVAL;
    while let Some(client) = client.upgrade().map(Client) {
        client.renew_lease().await;
        let mut pause = client.following().until_renewal();
        // A canvass that finds no quorum costs no less, so in the end those are no more frequent.
        if client.following().is_confirmed() && !pause.is_zero() {
            after_failure = LEAST_INTERVAL;
        } else {
            pause = pause.max(after_failure);
            after_failure = (2 * after_failure).min(CONFIRMED_FOR / 2);
        }
        drop(client);
        // Venues that wait out one stall would otherwise canvass together for ever.
        sleep(pause.mul_f64(1.0 + rand::random::<f64>() / 4.0)).await;
    }
}

impl Client {
    /// Makes sure that [`Client::chain`] has every hand-over that is over ten seconds old, and every
    /// one that gave heights up. Every call that needs it does this by itself.
    ///
    /// Validators that cannot be reached are not an error: see [`Client::is_anchored`].
    pub async fn follow_epochs(&self) -> Result<(), Error> {
        self.confirm_epoch().await;
        self.check_unrivalled()?;
        self.chain().awaited().map_or(Ok(()), |digest| Err(Error::UnknownHandOver(digest)))
    }

    /// Asks for hand-overs, unless [`Client::chain`] has this venue already. One may have admitted it.
    pub async fn learn_of(&self, venue: VenueId) -> Result<(), Error> {
        if venue.index() >= self.chain().latest().charter().venues.len() {
            self.ask_for_hand_overs().await?;
        }
        Ok(())
    }

    /// Fails unless this client [knows the newest epoch](Client::knows_newest_epoch), and knew it at
    /// the call. It is for an answer that has no receipt to [mark](Client::is_anchored).
    pub async fn require_newest_epoch(&self) -> Result<(), Error> {
        if self.knows_newest_epoch() {
            return Ok(());
        }
        let epoch = self.chain().latest().epoch();
        let count = self.ask_for_hand_overs().await?;
        match self.chain().end_of(epoch) {
            None if count >= self.committee().quorum() => Ok(()),
            None => Err(Error::NoQuorum(count)),
            Some(_) => Err(Error::NoQuorum(0)),
        }
    }

    /// Asks for hand-overs until one has brought in what `is_known` looks for, or a quorum has shown
    /// that none does. It waits out an outage for `patience`.
    ///
    /// Call it before opening a [`Venue`](crate::Venue) whose key is not in the genesis, on a
    /// separate client of the same [`Chain`], whose identity is
    /// [unplaced](tidewater_types::api::Identity::unplaced).
    pub async fn follow_until(
        &self,
        is_known: impl Fn() -> bool,
        patience: Duration,
    ) -> Result<(), Error> {
        let started = Instant::now();
        while !is_known() {
            let silence = match self.ask_for_hand_overs().await {
                _ if is_known() => break,
                Ok(count) if count < self.committee().quorum() => Error::NoQuorum(count),
                Err(silence @ Error::Unanswered { .. }) => silence,
                Ok(_) | Err(Error::NotAdmitted(_)) => break,
                Err(error) => return Err(error),
            };
            if started.elapsed() >= patience {
                return Err(silence);
            }
            sleep(LEAST_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until the chain is known to have a protocol that this program pays on, and fails if a
    /// quorum confirms an older one. On those a freed id looks unused, and would be paid again.
    pub(crate) async fn require_migrated(&self) -> Result<(), Error> {
        let is_migrated = || self.chain().latest().rules().can_be_run();
        while !is_migrated() {
            match Box::pin(self.ask_for_hand_overs()).await {
                _ if is_migrated() => break,
                Ok(count) if count >= self.committee().quorum() => return Err(Error::Unmigrated),
                // The validators may be stopped for that very migration.
                Ok(_) | Err(Error::Unanswered { .. }) => sleep(LEAST_INTERVAL).await,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Notes that a validator has shown a forgeable rival, and says whether `f + 1` that sit have.
    pub(crate) fn note_dissenter(&self, id: ValidatorId) -> bool {
        let latest = self.chain().latest();
        let mut noted = self.following().dissenters.lock().expect("no panic under the lock");
        if noted.0 != latest.epoch() {
            *noted = (latest.epoch(), ValidatorSet::default());
        }
        if latest.charter().validator_set().contains(id) {
            noted.1.insert(id);
        }
        noted.1.len() >= latest.committee().one_honest()
    }

    pub(crate) fn check_unrivalled(&self) -> Result<(), Error> {
        self.following().rival.get().map_or(Ok(()), |&epoch| Err(Error::RivalHandOvers(epoch)))
    }

    /// The canvass has a task of its own, so a caller that is often dropped still sees its end.
    pub(crate) async fn confirm_epoch(&self) {
        if !self.following().has_asked() {
            let client = self.clone();
            let canvass = async move {
                let renewed = client.following().renewed.notified();
                tokio::select! {
                    () = client.canvass_if(|it| !it.has_asked()) => {}
                    () = renewed => {}
                }
            };
            _ = tokio::spawn(canvass).await;
        }
    }

    /// Nobody waits for this, so a stall or an overload that fails the canvassers costs no dial.
    async fn renew_lease(&self) {
        let (following, is_due) = (self.following(), |it: &Following| it.until_renewal().is_zero());
        while is_due(following) {
            let (chain, drawn) = (self.chain().latest(), now());
            if !can_canvass(&chain) {
                return self.canvass_if(is_due).await;
            }
            let by_canvassers = async {
                // Only a new client's first call is sure to come soon.
                let is_patient = following.leases().last.is_some();
                if self.ask_canvassers(&chain, is_patient).await {
                    following.asks_everyone.store(false, Relaxed);
                    following.confirm(drawn);
                }
            };
            let everyone = following.asks_everyone.load(Relaxed).then(|| self.canvass_if(is_due));
            tokio::join!(by_canvassers, OptionFuture::from(everyone));
            if chain.end_of(chain.epoch()).is_none() {
                return;
            }
        }
    }

    /// Those who need a canvass together share one.
    async fn canvass_if(&self, is_due: fn(&Following) -> bool) {
        let _alone = self.following().canvassing.lock().await;
        if is_due(self.following()) {
            _ = self.ask_for_hand_overs().await;
        }
    }

    /// Asks the committee for hand-overs now, and returns how many have confirmed the newest
    /// epoch, up to a quorum. It fails if none has.
    pub async fn ask_for_hand_overs(&self) -> Result<usize, Error> {
        loop {
            let chain = self.chain().latest();
            let (drawn, signers) = self.canvass(&chain).await;
            if chain.end_of(chain.epoch()).is_some() {
                continue;
            }
            if signers.as_ref().is_ok_and(|&signers| signers >= chain.committee().quorum()) {
                self.following().confirm(drawn);
            } else {
                let life = CONFIRMED_FOR.min(2 * drawn.0.elapsed());
                self.following().leases().last = Some(Lease { drawn, life });
            }
            return signers;
        }
    }

    /// Asks canvassers, and everyone if those fail or are slow. It says when the challenge was drawn.
    async fn canvass(&self, chain: &Chain) -> ((Instant, SystemTime), Result<usize, Error>) {
        let everyone = |gap| async move { (now(), self.count_confirmations(chain, gap).await) };
        if !can_canvass(chain) {
            return everyone(Duration::ZERO).await;
        }
        let (asks_everyone, drawn) = (&self.following().asks_everyone, now());
        if asks_everyone.load(Relaxed) {
            return everyone(DIAL_GAP).await;
        }
        let mut served = std::pin::pin!(self.ask_canvassers(chain, false));
        let delay = self.ranking().health.delay();
        let unserved = match timeout(HEAD_START + 3 * delay, &mut served).await {
            Ok(true) => None,
            Ok(false) if chain.end_of(chain.epoch()).is_some() => return (drawn, Ok(0)),
            Ok(false) if drawn.0.elapsed() < HEAD_START => Some(everyone(Duration::ZERO).await),
            Ok(false) => Some(everyone(DIAL_GAP).await),
            Err(_) => tokio::select! {
                true = &mut served => None,
                counted = everyone(DIAL_GAP) => Some(counted),
            },
        };
        asks_everyone.store(unserved.is_some(), Relaxed);
        unserved.unwrap_or((drawn, self.check_unrivalled().map(|()| chain.committee().quorum())))
    }

    /// Whether a canvasser has shown that a quorum confirms the epoch of `chain`. It stops early if
    /// that epoch is shown to have ended.
    async fn ask_canvassers(&self, chain: &Chain, is_patient: bool) -> bool {
        let challenge = Digest(rand::random());
        let ask =
            |remote: Remote| async move { remote.canvass(chain, challenge, is_patient).await };
        self.ask_panel(if is_patient { PATIENT_TIME } else { URGENT_TIME }, ask).await == Some(true)
    }

    /// Asks the committee of one epoch, with a `gap` between two dials. It stops early if that epoch
    /// is shown to have ended.
    async fn count_confirmations(&self, chain: &Chain, gap: Duration) -> Result<usize, Error> {
        let (committee, challenge) = (chain.committee(), Digest(rand::random()));
        let mut last_dial = Duration::ZERO;
        let ask = |seat| {
            let (id, mut pause) = (chain.number_of(seat), Duration::ZERO);
            if self.link(id).would_dial() {
                last_dial += gap;
                pause = last_dial;
            }
            async move {
                if !pause.is_zero() {
                    sleep(pause).await;
                }
                (id, self.validator(id).confirm(chain, seat, challenge).await)
            }
        };
        let mut asked = FuturesUnordered::from_iter(committee.members().map(ask));
        let (mut signers, mut denials, mut failure) = (0, Denials::default(), None);
        // The trusted hand-over may be one that most validators have a rival of.
        while (signers < committee.quorum() || chain.awaited().is_some())
            && chain.end_of(chain.epoch()).is_none()
            && let Some((validator, answer)) = asked.next().await
        {
            match answer {
                Ok(()) => signers += 1,
                Err(fault) => {
                    denials.note(validator, &fault);
                    failure = Some(Error::Unanswered { validator, fault });
                }
            }
        }
        // One validator gives the rest of a long list, and not all of them at once.
        if let Some(Error::Unanswered { validator, .. }) = failure
            && is_full_page(&chain.hand_overs_after(chain.epoch_id()), Confirmation::PAGE_BYTES)
        {
            _ = self.validator(validator).follow_epochs().await;
        }
        self.check_unrivalled()?;
        if let Err(refused @ (Error::NotAdmitted(_) | Error::Unmigrated)) = denials.check(self) {
            return Err(refused);
        }
        failure.filter(|_| signers == 0).map_or(Ok(signers), Err)
    }
}
