//! What "now" means to a client.
//!
//! A certificate shows that a height is final, and not that it is recent, so a liar can offer a
//! true but old height as its latest. Every read of the present therefore starts from
//! [`Client::latest_header`], which is the only place that decides what the present is.

use std::sync::Arc;
use std::time::Duration;

use futures_util::TryFutureExt;
use tidewater_types::api::Code;
use tidewater_types::{CertifiedHeader, Height, Timestamp};
use tokio::time::{sleep, timeout};

use crate::{Client, DraftError, Error, Fault, Remote, sender};

/// An honest validator says that it lacks a height only after waiting for it. A liar need not wait.
const PAUSE_AFTER_NOT_HELD: Duration = Duration::from_millis(200);
/// How far the chain's time may be ahead of this machine's clock, and need no second look.
const CLOCK_SLACK: Duration = Duration::from_secs(2);
/// How long the chain's time is watched before it counts as standing still.
const MOVES_WITHIN: Duration = Duration::from_secs(5);

impl Client {
    /// A header at or above every height that was final when this was called.
    ///
    /// With up to `f` liars, it gives two guarantees:
    ///
    /// 1. Its timestamp is later than this machine's clock was at the call. A timestamp is never
    ///    ahead of every honest validator's clock, so the height committed after the call, and
    ///    follows every receipt that anyone held then. If this machine's clock is behind an honest
    ///    validator's, it may miss what committed within that difference.
    /// 2. It is no lower than the latest headers of `f + 1` validators. So whatever the clocks say,
    ///    it is as recent as some honest validator was.
    ///
    /// The first takes about as long as a commit. If the chain is stalled it cannot be met, and the
    /// error is [`Error::NotCurrent`], with the height that meets the second.
    ///
    /// The client's later reads are of this height or above.
    pub async fn latest_header(&self) -> Result<Arc<CertifiedHeader>, Error> {
        let called_at = sender::now();
        let fresh = self.ask(Height(0), |remote| self.header_stamped_after(called_at, remote));
        let fresh = async { Ok(fresh.await) };
        let (vouched, fresh) = tokio::try_join!(self.header_of_an_honest_validator(), fresh)?;
        let Ok(fresh) = fresh else {
            let (height, timestamp) = (vouched.header.height, vouched.header.timestamp);
            return Err(Error::NotCurrent { height, age_ms: sender::now().since(timestamp) });
        };
        Ok(std::cmp::max_by_key(vouched, fresh, |certified| certified.header.height))
    }

    /// Refuses a draft that is dated `time`, if the chain's time is stuck ahead, where nothing expires.
    ///
    /// To a slow clock every chain seems to be ahead. But then its time moves.
    pub(crate) async fn check_time_moves(&self, time: Timestamp) -> Result<(), Error> {
        let ahead = Duration::from_millis(time.since(sender::now()));
        if ahead <= CLOCK_SLACK {
            return Ok(());
        }
        // The drafter chose `time`, and may have taken it from before the chain's time stopped. So may
        // `f` liars and `f` validators that lag, who could then show it moving.
        let time = time
            .max(self.highest_header_of(self.chain().committee().quorum()).await?.header.timestamp);
        let later = self.ask(Height(0), |remote| self.header_stamped_after(time, remote));
        match timeout(MOVES_WITHIN, later).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(DraftError::TimeStandsStill(ahead).into()),
        }
    }

    /// The highest of the latest headers of `f + 1` validators.
    pub(crate) async fn header_of_an_honest_validator(
        &self,
    ) -> Result<Arc<CertifiedHeader>, Error> {
        self.highest_header_of(self.chain().committee().one_honest()).await
    }

    async fn highest_header_of(&self, among: usize) -> Result<Arc<CertifiedHeader>, Error> {
        let latest = |remote: Remote| async move { remote.latest_header().await };
        let highest = |headers: Vec<Arc<CertifiedHeader>>| {
            headers.into_iter().max_by_key(|one| one.header.height).expect("one at least")
        };
        self.ask_several(among, Height(0), latest).map_ok(highest).await
    }

    /// Follows one validator's headers until one is stamped after `time`.
    async fn header_stamped_after(
        &self,
        time: Timestamp,
        remote: Remote,
    ) -> Result<Arc<CertifiedHeader>, Fault> {
        loop {
            match remote.clone().at_least(self.verified_height() + 1).latest_header().await {
                Ok(certified) if certified.header.timestamp > time => return Ok(certified),
                Ok(_) => {}
                Err(fault) if fault.code() == Some(Code::NotHeld) => {
                    sleep(PAUSE_AFTER_NOT_HELD).await;
                }
                Err(fault) => return Err(fault),
            }
        }
    }
}
