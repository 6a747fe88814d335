//! Timing each batch that an honest validator is asked to carry, until that validator holds its
//! answer in a certified height.

use std::collections::HashMap;
use std::time::Duration;

use tidewater_types::{Batch, Chain, Digest, Height, HeightRecord, ValidatorId};

use super::judge::Judge;

struct Waiting {
    batch: Batch,
    carrier: ValidatorId,
    since: Duration,
    /// The height that orders it, or makes it needless.
    answer: Option<Height>,
}

/// One batch's wait at one validator.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wait {
    pub carrier: ValidatorId,
    pub since: Duration,
    pub lasted: Duration,
}

#[derive(Default)]
pub(super) struct Waits {
    /// Oldest first.
    open: Vec<Waiting>,
    closed: Vec<Wait>,
    /// The last height that ordered each batch. One that was dropped may be sent again.
    ordered_at: HashMap<Digest, Height>,
}

impl Waits {
    /// A validator that holds the heights up to `certified` has taken a batch to carry.
    pub(super) fn open(
        &mut self,
        batch: &Batch,
        (carrier, certified): (ValidatorId, Height),
        judge: &Judge,
        now: Duration,
    ) {
        if !judge.is_settled(batch) {
            // It cannot know yet that the batch has been ordered, and rightly takes it for a repeat.
            let answer = self.ordered_at.get(&batch.digest()).copied().filter(|&at| at > certified);
            self.open.push(Waiting { batch: batch.clone(), carrier, since: now, answer });
        }
    }

    /// Takes a new height of the one log, which the judge already has.
    pub(super) fn commit(&mut self, record: &HeightRecord, judge: &Judge) {
        let height = record.height();
        self.ordered_at.extend(record.batches.iter().map(|batch| (batch.digest(), height)));
        for Waiting { batch, answer, .. } in self.open.iter_mut().filter(|it| it.answer.is_none()) {
            let is_ordered = self.ordered_at.get(&batch.digest()) == Some(&height);
            *answer = (is_ordered || judge.is_settled(batch)).then_some(height);
        }
    }

    /// A validator holds every height up to `certified`.
    pub(super) fn close(&mut self, carrier: ValidatorId, certified: Height, now: Duration) {
        let is_over =
            |it: &mut Waiting| it.carrier == carrier && it.answer.is_some_and(|at| at <= certified);
        self.closed.extend(self.open.extract_if(.., is_over).map(|waiting| waiting.until(now)));
    }

    /// A validator has stopped, and its queue has gone with it.
    pub(super) fn abandon(&mut self, carrier: ValidatorId) {
        self.open.retain(|waiting| waiting.carrier != carrier);
    }

    /// A new epoch has begun, in which no batch with an old key is answered.
    pub(super) fn keep_signed_in(&mut self, chain: &Chain) {
        self.open.retain(|it| Batch::verify_all(std::slice::from_ref(&it.batch), chain).is_ok());
    }

    /// The waits that go on, oldest first, as long as they have been so far.
    pub(super) fn unfinished(&self, now: Duration) -> impl Iterator<Item = Wait> {
        self.open.iter().map(move |waiting| waiting.until(now))
    }

    /// Those that are over, in the order that they ended.
    pub(super) fn finished(&self) -> &[Wait] {
        &self.closed
    }
}

impl Waiting {
    fn until(&self, now: Duration) -> Wait {
        Wait { carrier: self.carrier, since: self.since, lasted: now - self.since }
    }
}
