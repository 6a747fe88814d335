//! Calls that are under way when a hand-over undoes heights.
//!
//! A call gathers its answers one by one, and each is verified when it comes. A hand-over may give
//! the early ones up while it waits for the rest.
//!
//! Invariant: no call returns what it verified before the client learnt of such a hand-over.

use tidewater_types::{Epoch, Fate, Mark};

use crate::{Client, Error};

/// What the known hand-overs have done to the headers that this client had verified.
#[derive(Default)]
pub(crate) struct Undone {
    /// The newest epoch that has been taken into account.
    epoch: Epoch,
    /// A header that contradicts a hand-over which claimed to give nothing up.
    refuting: Option<Mark>,
}

impl Client {
    /// Begins `call` again whenever a hand-over may have given up something that it has seen. So
    /// `call` must be safe to drop and to repeat.
    pub(crate) async fn in_one_history<T, F: Future<Output = Result<T, Error>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T, Error> {
        loop {
            self.note_hand_overs();
            let mut undone = self.following().undone.subscribe();
            let refuting = undone.borrow().refuting;
            if let Some(mark) = refuting.filter(|&it| self.chain().fate(it) == Fate::Forked) {
                return Err(Error::Refuted(mark.height));
            }
            let answer = tokio::select! {
                biased;
                _ = undone.changed() => continue,
                answer = Box::pin(call()) => answer,
            };
            self.note_hand_overs();
            if !undone.has_changed().expect("the client has the sender") {
                return answer;
            }
        }
    }

    /// Holds any new hand-over against the highest header that was verified before it.
    pub(crate) fn note_hand_overs(&self) {
        let epoch = self.chain().latest().epoch();
        if self.following().undone.borrow().epoch >= epoch {
            return;
        }
        self.following().undone.send_if_modified(|undone| {
            let is_new = undone.epoch < epoch;
            // What a call has signed for an earlier history has lapsed.
            let history = |epoch| self.chain().in_epoch(epoch).map(|it| it.history());
            let has_lapsed = is_new && history(undone.epoch) != history(epoch);
            undone.epoch = undone.epoch.max(epoch);
            let Some(highest) = self.witnesses().verified().filter(|_| is_new) else {
                return has_lapsed;
            };
            let mark = Mark::from(&highest.header);
            if highest.refuse_fork(self.chain()).is_err() {
                self.witnesses().keep(&highest);
                undone.refuting = Some(mark);
            }
            has_lapsed || !matches!(self.chain().fate(mark), Fate::Stands | Fate::DroppedEmpty)
        });
    }
}
