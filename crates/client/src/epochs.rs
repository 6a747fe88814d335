//! Learning of hand-overs, so that nothing which they gave up is believed.
//!
//! A validator that shows a header of an unknown epoch must also show its hand-over, so inventing
//! one costs only the liar's own answer. Hiding one is the harder case: a given-up header is truly
//! signed. So a header of the newest known epoch counts only while that epoch is *confirmed*, by
//! either of two things, each of which lasts for [`CONFIRMED_FOR_MS`], or until validators
//! [restart](Restarts):
//!
//! - A header that was stamped just now. A quorum was still running its epoch, so no quorum had
//!   sealed its folders. This is the usual case, and costs nothing.
//! - A canvass, which asks every validator for later hand-overs. It ends once a quorum has answered,
//!   since that holds an honest signer of any hand-over, or else once all have answered or failed.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_types::api::Code;
use tidewater_types::{Epoch, Header, Timestamp};
use tokio::sync::{Mutex, watch};

use crate::denials::Denials;
use crate::restarts::Restarts;
use crate::sender::now;
use crate::{Client, Error};

/// Operators stop the venues this long before they stop the validators for a hand-over.
const CONFIRMED_FOR_MS: u64 = 10_000;
/// A header that is further ahead of this machine's clock may have been stamped at any time.
const CLOCK_SLACK_MS: u64 = 2000;

pub(crate) struct Following {
    started: Timestamp,
    restarts: Arc<Restarts>,
    /// When the newest known epoch was last shown to be the newest that there is.
    confirmed_at: watch::Sender<Timestamp>,
    /// False for a client that talks only to the validators that its caller names.
    canvasses: AtomicBool,
    canvassing: Mutex<()>,
    /// The epoch that two truly signed hand-overs both begin. That is final.
    pub rival: OnceLock<Epoch>,
}

impl Following {
    pub fn new(restarts: Arc<Restarts>) -> Self {
        Self {
            started: now(),
            restarts,
            confirmed_at: watch::Sender::default(),
            canvasses: AtomicBool::new(false),
            canvassing: Mutex::default(),
            rival: OnceLock::new(),
        }
    }

    pub fn begin_canvassing(&self) {
        self.canvasses.store(true, Relaxed);
    }

    /// Notes a verified header of the newest known epoch.
    pub fn note(&self, header: &Header) {
        if self.is_recent(header.timestamp) {
            self.confirmed_at.send_if_modified(|at| {
                let is_later = header.timestamp > *at;
                *at = header.timestamp.max(*at);
                is_later
            });
        }
    }

    /// Whether a canvass must come before a header of the newest known epoch is believed.
    pub fn is_in_doubt(&self) -> bool {
        self.canvasses.load(Relaxed) && !self.is_confirmed()
    }

    fn is_confirmed(&self) -> bool {
        self.is_recent(*self.confirmed_at.borrow())
    }

    fn is_recent(&self, time: Timestamp) -> bool {
        let now = now();
        time >= self.started.max(self.restarts.latest()).min(now)
            && now.since(time) <= CONFIRMED_FOR_MS
            && time.since(now) <= CLOCK_SLACK_MS
    }
}

impl Client {
    /// Makes sure that [`Client::chain`] has every hand-over, asking the validators unless that was
    /// shown in the last ten seconds. Every call that needs it does this by itself.
    ///
    /// Validators that cannot be reached are not an error. So a client that reaches none of the
    /// honest ones may miss a hand-over, unless [`Chain::trust`](tidewater_types::Chain::trust)
    /// names it.
    pub async fn follow_epochs(&self) -> Result<(), Error> {
        self.confirm_epoch().await;
        self.check_unrivalled()?;
        self.chain().awaited().map_or(Ok(()), |digest| Err(Error::UnknownHandOver(digest)))
    }

    pub(crate) fn check_unrivalled(&self) -> Result<(), Error> {
        self.following().rival.get().map_or(Ok(()), |&epoch| Err(Error::RivalHandOvers(epoch)))
    }

    /// The canvass has a task of its own, so a caller that is often dropped still sees its end.
    pub(crate) async fn confirm_epoch(&self) {
        if !self.following().is_confirmed() {
            _ = tokio::spawn(self.clone().canvass()).await;
        }
    }

    /// Starts a canvass if one is due, for one who may be waiting for a height that was given up.
    pub(crate) fn doubt_epoch(&self) {
        if self.following().is_in_doubt() && self.following().canvassing.try_lock().is_ok() {
            tokio::spawn(self.clone().canvass());
        }
    }

    async fn canvass(self) {
        let following = self.following();
        let _alone = following.canvassing.lock().await;
        let mut confirmed_at = following.confirmed_at.subscribe();
        let fresh_header = async { _ = confirmed_at.wait_for(|&at| following.is_recent(at)).await };
        tokio::select! {
            biased;
            () = fresh_header => {}
            _ = self.ask_for_hand_overs() => {
                following.confirmed_at.send_replace(now());
            }
        }
    }

    /// Asks every validator for hand-overs, and returns how many answered, up to a quorum. It fails
    /// if none did.
    pub async fn ask_for_hand_overs(&self) -> Result<usize, Error> {
        let committee = self.chain().committee();
        let ask = |id| async move { (id, self.validator(id).follow_epochs().await) };
        let mut asked = FuturesUnordered::from_iter(committee.members().map(ask));
        let (mut answers, mut denials, mut failure) = (0, Denials::default(), None);
        // The trusted hand-over may be one that most validators have a rival of.
        while (answers < committee.quorum() || self.chain().awaited().is_some())
            && let Some((validator, answer)) = asked.next().await
        {
            match answer {
                // A validator of protocol 9 has no such route, and knows no hand-over.
                Err(fault) if fault.code() != Some(Code::UnknownPath) => {
                    denials.note(validator, &fault);
                    failure = Some(Error::Unanswered { validator, fault });
                }
                _ => answers += 1,
            }
        }
        self.check_unrivalled()?;
        denials.check(committee)?;
        failure.filter(|_| answers == 0).map_or(Ok(answers), Err)
    }
}
