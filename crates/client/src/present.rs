//! What "now" means to a client.
//!
//! A certificate shows that a height is final, and not that it is recent, so a liar can offer a
//! true but old height as its latest. Every read of the present therefore starts from
//! [`Client::latest_header`], which is the only place that decides what the present is.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::TryFutureExt;
use tidewater_types::api::Code;
use tidewater_types::{CertifiedHeader, Header, Height, Timestamp};
use tokio::time::{Instant, sleep};

use crate::routing::PANEL;
use crate::witness::place;
use crate::{Client, Error, Fault, Remote, sender};

/// An honest validator says that it lacks a height only after waiting for it. A liar need not wait.
const PAUSE_AFTER_NOT_HELD: Duration = Duration::from_millis(200);
/// How long this machine's steady clock is trusted to keep pace with the chain's time.
const PULSE_LASTS: Duration = Duration::from_secs(600);
const USUAL_COMMIT: Duration = Duration::from_secs(1);
/// One who watches a leaf asks `f + 1` validators once in this many times, so that a near liar cannot
/// keep it waiting with an old read.
pub(crate) const WIDELY_ONE_IN: usize = 16;

impl Client {
    /// A header at or above every height that was final when this was called.
    ///
    /// With up to `f` liars, it gives two guarantees:
    ///
    /// 1. It is no lower than the headers of `f + 1` validators, each of which has seen its height
    ///    decided after it was asked. One of them is honest, so the header follows every receipt
    ///    that anyone held at the call, whatever the clocks say.
    /// 2. Its timestamp is later than this machine's clock was at the call. That shows the same if
    ///    this clock is behind no honest validator's. It is all there is among validators of an earlier
    ///    release, which answer the first with their latest header.
    ///
    /// Both take about as long as a commit. If the chain is stalled the error is
    /// [`Error::NotCurrent`], with the highest height that any validator has shown meanwhile.
    ///
    /// The client's later reads are of this height or above.
    pub async fn latest_header(&self) -> Result<Arc<CertifiedHeader>, Error> {
        let called_at = sender::now();
        let seen = &Mutex::new(None);
        let ask = || {
            // Read now: the answers beside this one may raise it before a validator is asked.
            let known = self.verified_height();
            let is_new = move |header: &Header| header.timestamp > called_at;
            self.ask(Height(0), move |it| self.first_header_that(is_new, known, it, seen))
        };
        let fresh = async { Ok(ask().await) };
        let decided = async { Ok(self.header_decided_from_now().await) };
        let (vouched, mut fresh, decided) =
            tokio::try_join!(self.header_of_an_honest_validator(), fresh, decided)?;
        // Before a setback the clocks were fast, so a header from then shows nothing by its stamp.
        let setbacks = vouched.header.time().setbacks;
        if fresh.as_ref().is_ok_and(|fresh| fresh.header.time().setbacks < setbacks) {
            fresh = ask().await; // This starts above `vouched`.
        }
        let (Ok(fresh), Ok(decided)) = (fresh, decided) else {
            let seen = seen.lock().expect("no panic under the lock").take();
            let Header { height, timestamp, .. } =
                highest(seen.into_iter().chain([vouched])).header;
            return Err(Error::NotCurrent { height, age_ms: sender::now().since(timestamp) });
        };
        Ok(highest([vouched, fresh, decided]))
    }

    /// A header that shows the chain to be committing, for a health check that is made again and
    /// again. **It is not the present,** and may miss the last second's receipts. In a stall it may
    /// wait for ever.
    ///
    /// In a large committee it reads the present only now and then. In between, one validator's header
    /// will do, if its stamp is later than this machine's clock, and later than that present by as
    /// long as has passed. So a liar gains nothing from a slow clock.
    pub async fn sign_of_life(&self) -> Result<Arc<CertifiedHeader>, Error> {
        let pulse = || self.0.pulse.lock().expect("no panic under the lock");
        // It is put back only on success, so the check after one that was given up reads the present.
        let last = pulse().take().filter(|(_, at)| at.elapsed() < PULSE_LASTS);
        if let Some((time, at)) = last.filter(|_| self.committee().size() > PANEL) {
            let (called_at, due) = (sender::now(), time + at.elapsed().as_millis() as u64);
            let is_new = |header: &Header| header.timestamp > called_at && header.time() > due;
            let (known, seen) = (self.verified_height(), &Mutex::new(None));
            let ask = |remote| self.first_header_that(is_new, known, remote, seen);
            // Heights that come, and never reach `due`, may show only that a clock has been slewed.
            let is_adrift = async {
                sleep(2 * USUAL_COMMIT).await;
                let seen = seen.lock().expect("no panic under the lock");
                seen.as_ref().is_some_and(|it| it.header.timestamp > called_at)
            };
            // If all refuse, only the whole committee can say why.
            let answer = tokio::select! {
                answer = self.ask_panel(USUAL_COMMIT, ask) => answer,
                true = is_adrift => None,
            };
            if let Some(certified) = answer {
                *pulse() = last;
                return Ok(certified);
            }
        }
        let present = self.latest_header().await?;
        *pulse() = Some((present.header.time(), Instant::now()));
        Ok(present)
    }

    async fn header_decided_from_now(&self) -> Result<Arc<CertifiedHeader>, Error> {
        let fresh = |remote: Remote| async move {
            loop {
                match remote.fresh_header().await {
                    Err(fault) if fault.code() == Some(Code::NotHeld) => {
                        sleep(PAUSE_AFTER_NOT_HELD).await;
                    }
                    // An earlier release does not know the question.
                    Err(fault) if fault.code() == Some(Code::BadRequest) => {
                        return remote.latest_header().await;
                    }
                    answer => return answer,
                }
            }
        };
        self.ask_several(|it| it.one_honest(), Height(0), fresh).map_ok(highest).await
    }

    /// The time by this machine's clock.
    pub(crate) fn clock(&self) -> Timestamp {
        sender::now() - self.options().clock_lag.as_millis() as u64
    }

    /// The highest of the latest headers of `f + 1` validators. It waits for no commit.
    pub async fn header_of_an_honest_validator(&self) -> Result<Arc<CertifiedHeader>, Error> {
        let latest = |remote: Remote| async move { remote.latest_header().await };
        self.ask_several(|it| it.one_honest(), Height(0), latest).map_ok(highest).await
    }

    /// Follows one validator's headers above `known` until one `is_new`, and notes the highest.
    async fn first_header_that(
        &self,
        is_new: impl Fn(&Header) -> bool,
        mut known: Height,
        remote: Remote,
        seen: &Mutex<Option<Arc<CertifiedHeader>>>,
    ) -> Result<Arc<CertifiedHeader>, Fault> {
        loop {
            // A hand-over may have lowered the verified height.
            let floor = known.min(self.verified_height()) + 1;
            match remote.clone().at_least(floor).latest_header().await {
                Ok(certified) => {
                    let mut seen = seen.lock().expect("no panic under the lock");
                    *seen = Some(highest(seen.take().into_iter().chain([certified.clone()])));
                    if is_new(&certified.header) {
                        return Ok(certified);
                    }
                    known = self.verified_height();
                }
                Err(fault) if fault.code() == Some(Code::NotHeld) => {
                    sleep(PAUSE_AFTER_NOT_HELD).await;
                }
                Err(fault) => return Err(fault),
            }
        }
    }
}

fn highest(headers: impl IntoIterator<Item = Arc<CertifiedHeader>>) -> Arc<CertifiedHeader> {
    headers.into_iter().max_by_key(|one| place(one)).expect("one at least")
}
