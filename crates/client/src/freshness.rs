//! Knowing that the latest epoch that a client knows has not ended long ago: weak subjectivity.
//!
//! In an epoch that has ended, `f` sitting liars and one retired key can certify anything, with any
//! timestamp. So no certificate shows that its own epoch is still running. Only the validators can, by
//! each saying that it knows no later one. A true hand-over from any one of them ends the question.
//!
//! Health checks bring those answers, so a running client pays no round trip for them. Having heard them
//! of one epoch, it need not ask again when it learns of the next, which cannot have ended any earlier.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tidewater_types::api::{ApiError, Code};
use tidewater_types::{
    Chain, Committee, Epoch, Epochs, Height, Receipt, ValidatorId, ValidatorSet,
};
use tokio::time::{Instant, timeout};

use crate::ancestry::NO_ANCESTOR;
use crate::{Client, Draft, DraftError, Error, Remote};

/// A time by two clocks. The monotonic one stands still while a machine is suspended, and the wall clock
/// can be set back, so an age is the greater of the two.
#[derive(Clone, Copy)]
pub(crate) struct Moment(Instant, SystemTime);

impl Moment {
    pub fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    fn since(self, earlier: Self) -> Duration {
        (self.0 - earlier.0).max(self.1.duration_since(earlier.1).unwrap_or_default())
    }
}

#[derive(Default)]
pub(crate) struct Freshness {
    /// A time since which a quorum has said that it knows no later epoch.
    confirmed: Option<Moment>,
    /// The next such quorum, as far as it is gathered: of which epoch, since when, and who.
    gathering: Option<(Epoch, Moment, ValidatorSet)>,
}

impl Freshness {
    /// Notes that a validator, when `asked`, said that the epoch of `chain` was its latest.
    pub fn heard(&mut self, id: ValidatorId, asked: Moment, chain: &Chain) {
        let gathering = self.gathering.take().filter(|&(epoch, ..)| epoch == chain.epoch());
        let (epoch, since, mut heard) =
            gathering.unwrap_or((chain.epoch(), asked, ValidatorSet::default()));
        let since = if asked.0 < since.0 { asked } else { since };
        if chain.committee().contains(id) {
            heard.insert(id);
        }
        if chain.committee().is_quorum(heard) {
            self.confirm(since);
        } else {
            self.gathering = Some((epoch, since, heard));
        }
    }

    fn confirm(&mut self, since: Moment) {
        self.confirmed = self.confirmed.filter(|known| known.0 > since.0).or(Some(since));
    }

    fn holds(&self, now: Moment, lasts: Duration) -> bool {
        self.confirmed.is_some_and(|since| now.since(since) <= lasts)
    }
}

impl Client {
    /// Follows the hand-overs until a quorum of the latest committee has said, within
    /// [`Options::fresh_for`](crate::Options::fresh_for), that it knows no later one.
    ///
    /// No header of that epoch is believed without this, and nothing new is signed. It costs nothing
    /// in a client that has been connected for a second, or on a chain with no council.
    pub async fn confirm_epoch(&self) -> Result<(), Error> {
        self.reach_trusted().await?;
        if self.is_fresh() {
            return Ok(());
        }
        let ask = async {
            let _one_at_a_time = self.0.confirming.lock().await;
            if !self.is_fresh() {
                let started = Moment::now();
                let question = |remote: Remote| async move { remote.confirm_epoch().await };
                self.ask_several(Committee::quorum, Height(0), question).await.ok()?;
                self.freshness().confirm(started);
            }
            Some(())
        };
        let confirmed = timeout(self.options().read_timeout, ask).await.ok().flatten();
        confirmed.ok_or_else(|| Error::Unconfirmed(self.chain().epoch()))
    }

    /// Verifies a receipt from any source. Its header must chain to a hand-over, or its epoch be
    /// [confirmed](Client::confirm_epoch), so retired keys cannot have forged it.
    pub async fn verify_receipt(&self, receipt: &Receipt) -> Result<(), Error> {
        self.confirm_epoch().await?;
        let header = &receipt.certified.header;
        if header.epoch > self.chain().epoch() {
            // It may have begun since the epoch was confirmed.
            _ = self.header(header.height).await;
        }
        // Not by the cache of certificates, which would pass a true header with false signatures.
        #[expect(
            clippy::disallowed_methods,
            reason = "the epoch is confirmed, or the header chained"
        )]
        let verified = self.epochs().verify(&receipt.certified);
        verified.and_then(|()| receipt.verify_path()).map_err(Error::FalseReceipt)?;
        match self.ancestor(header.height).await? {
            Some(digest) if digest != header.digest() => Err(Error::FalseReceipt(NO_ANCESTOR)),
            _ => Ok(()),
        }
    }

    /// [Verifies](Draft::verify_offline) a draft by epochs that are confirmed, and gives those too.
    pub async fn verify_draft(&self, draft: &Draft) -> Result<(Draft, Arc<Epochs>), Error> {
        self.learn(draft.hand_overs().iter().cloned()).map_err(DraftError::FalseCouncil)?;
        self.confirm_epoch().await?;
        let epochs = self.epochs();
        Ok((draft.verify_offline(&epochs)?, epochs))
    }

    /// Follows the hand-overs as far as [`Options::trusted`](crate::Options::trusted). One validator that
    /// has them is enough, however many others hide them.
    pub async fn reach_trusted(&self) -> Result<(), Error> {
        let question = |remote: Remote| async move {
            remote.confirm_epoch().await?;
            let lacks = || ApiError::new(Code::NotReady, "it lacks the trusted hand-over").into();
            self.has_trusted().then_some(()).ok_or_else(lacks)
        };
        if !self.has_trusted() && self.chain().genesis().council.is_some() {
            _ = self.ask(Height(0), question).await;
        }
        self.has_trusted().then_some(()).ok_or(Error::Untrusted)
    }

    pub(crate) fn has_trusted(&self) -> bool {
        self.options().trusted.is_none_or(|digest| self.epochs().includes(digest))
    }

    pub(crate) fn is_fresh(&self) -> bool {
        self.has_trusted()
            && (self.chain().genesis().council.is_none()
                || self.freshness().holds(Moment::now(), self.options().fresh_for))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{Genesis, SecretKey, ValidatorEntry};

    use super::*;

    const TEN_MINUTES: Duration = Duration::from_secs(600);

    fn chain_of_four() -> Chain {
        let key = |seed| SecretKey::from_seed([seed; 32]).public();
        let entry = |seed| ValidatorEntry { key: key(seed), address: "".into(), api: "".into() };
        let (assets, venues) = (vec!["USD".into()], vec![key(9)]);
        let validators = (0..4).map(entry).collect();
        Chain::new(Genesis { test: true, assets, venues, validators, ..Genesis::default() })
            .unwrap()
    }

    fn later(Moment(steady, wall): Moment, steady_s: u64, wall_s: u64) -> Moment {
        Moment(steady + Duration::from_secs(steady_s), wall + Duration::from_secs(wall_s))
    }

    #[test]
    fn only_a_quorum_of_sitting_validators_confirms_and_only_from_its_oldest_answer() {
        let (chain, start, mut freshness) = (chain_of_four(), Moment::now(), Freshness::default());
        for id in [0, 0, 7, 1] {
            freshness.heard(ValidatorId(id), start, &chain);
        }
        assert!(!freshness.holds(start, TEN_MINUTES));
        freshness.heard(ValidatorId(2), later(start, 500, 500), &chain);
        assert!(freshness.holds(later(start, 600, 600), TEN_MINUTES));
        assert!(!freshness.holds(later(start, 601, 601), TEN_MINUTES));
    }

    #[test]
    fn neither_a_suspended_machine_nor_a_clock_that_is_set_back_stays_confirmed() {
        let (start, mut freshness) = (Moment::now(), Freshness::default());
        freshness.confirm(start);
        assert!(!freshness.holds(later(start, 1, 86_400), TEN_MINUTES));
        assert!(!freshness.holds(later(start, 86_400, 0), TEN_MINUTES));
    }
}
