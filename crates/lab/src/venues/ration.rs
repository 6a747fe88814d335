//! Holds back the venues of a run whose disk is nearly full.
//!
//! What has been sent is written later, and all at once if heights are slow. So looking at the disk
//! cannot keep a run within it, unless what is under way is counted too.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

const TRY_EVERY: Duration = Duration::from_millis(20);

/// How many transactions may be sent. There is no limit until one is [granted](Self::grant).
pub struct Ration {
    most: AtomicU64,
    sent: AtomicU64,
    answered: AtomicU64,
    was_short: AtomicBool,
    was_ever_short: AtomicBool,
}

impl Default for Ration {
    fn default() -> Self {
        let (sent, answered) = (AtomicU64::new(0), AtomicU64::new(0));
        let (was_short, was_ever_short) = Default::default();
        Self { most: AtomicU64::new(u64::MAX), sent, answered, was_short, was_ever_short }
    }
}

impl Ration {
    /// Waits until so many more may be sent.
    pub async fn take(&self, count: u64) {
        let add = |sent| Some(sent + count).filter(|&all| all <= self.most.load(SeqCst));
        while self.sent.fetch_update(SeqCst, SeqCst, add).is_err() {
            self.was_short.store(true, SeqCst);
            self.was_ever_short.store(true, SeqCst);
            tokio::time::sleep(TRY_EVERY).await;
        }
    }

    /// So many are no longer under way.
    pub fn give_back(&self, count: u64) {
        self.answered.fetch_add(count, SeqCst);
    }

    /// Lets as many be under way as `room` finds space for, and says whether a venue has had to
    /// wait since the last call. What is answered while it looks counts as still under way.
    pub fn grant(&self, room: impl FnOnce() -> u64) -> bool {
        let answered = self.answered.load(SeqCst);
        self.most.store(answered.saturating_add(room()), SeqCst);
        self.was_short.swap(false, SeqCst)
    }

    /// What the report must say, if a venue has ever had to wait.
    pub fn warning(&self) -> Option<String> {
        let warning = "venues were held back to keep within --disk-mb, which lengthens their waits";
        self.was_ever_short.load(SeqCst).then(|| warning.into())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn nothing_more_is_sent_while_what_is_under_way_would_fill_the_room() {
        let ration = Ration::default();
        ration.take(70).await;
        assert!(!ration.grant(|| 100) && ration.warning().is_none());
        assert!(ration.take(31).now_or_never().is_none());
        ration.give_back(70);
        assert!(ration.take(31).now_or_never().is_none(), "they are on the disk by now");
        assert!(ration.grant(|| 31));
        assert!(ration.take(31).now_or_never().is_some());
        assert!(ration.warning().is_some());
    }
}
