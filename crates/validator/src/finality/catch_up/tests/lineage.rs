//! History of an epoch whose keys have leaked. The forgeries here have all the signatures they need.

use tidewater_types::{Digest, Order, Timestamp};

use super::*;
use crate::finality::history::{ANCESTORS, History, serve};
use crate::fixture::{certify, hand_over};

const LAST: u64 = 2 * ANCESTORS + 300;

/// The heights of epoch 0.
struct Past(Vec<Arc<HeightRecord>>);

impl History for Past {
    fn height(&self, height: Height) -> Option<Arc<HeightRecord>> {
        self.0.get((height.0 as usize).checked_sub(1)?).cloned()
    }

    fn checkpoint(&self) -> Option<(Arc<HeightRecord>, Bytes)> {
        Some((self.height(Height(2000))?, "manifest".into()))
    }

    fn piece(&self, _: Height, _: u32) -> Option<Bytes> {
        None
    }
}

impl Absentee {
    /// A chain of heights up to the one before the last, all with this state root.
    fn past(&self, state: Digest) -> Past {
        let mut previous = self.chain.id();
        let next = |height| {
            let header = Header { previous, state, ..header(height, &self.resume, &[]) };
            previous = header.digest();
            let certified = certify(&self.chain, header);
            let (resume, batches, results) = (self.resume.clone(), Vec::new(), Vec::new());
            Arc::new(HeightRecord { certified, resume, batches, results })
        };
        Past((1..LAST).map(next).collect())
    }

    /// Learns of the end of the epoch, and returns the true past and a forged one.
    fn wake(&mut self) -> (Past, Past) {
        let (mut truth, forgery) = (self.past(Digest([1; 32])), self.past(Digest([2; 32])));
        let before = truth.0.last().unwrap();
        let previous = before.header().digest();
        let last = Header { height: Height(LAST), previous, ..*before.header() };
        let (hand_over, mut epochs) = (
            hand_over(&self.chain, last, Order::Unseat(ValidatorId(6))),
            Epochs::new(self.chain.clone()),
        );
        let certified = hand_over.certified.clone();
        truth.0.push(Arc::new(HeightRecord { certified, ..HeightRecord::clone(before) }));
        epochs.push(hand_over).unwrap();
        self.catch_up.learn(&epochs);
        (truth, forgery)
    }

    /// Answers what it asks in the next moment, each request from the past that `source` picks.
    fn be_served<'a>(&mut self, source: impl Fn(Asked) -> &'a Past) {
        for asked in self.after_ms(200) {
            let Ok(Message::Reply { bytes, .. }) = Message::decode(&serve(asked.1, source(asked)))
            else {
                panic!("a request gets a reply");
            };
            self.answer(asked, bytes);
        }
    }
}

#[test]
fn an_archive_takes_only_the_heights_that_lead_to_the_hand_over() {
    let mut absentee = Absentee::among(7, LAST).archive();
    let (truth, forgery) = absentee.wake();
    absentee.catch_up.doubt_until(Timestamp(0));
    absentee.at.stalled = true;
    for expected in &truth.0 {
        let taken = (0..1000).find_map(|_| {
            absentee.catch_up.take_height(expected.height()).or_else(|| {
                absentee.be_served(|(peer, _)| if peer <= 2 { &forgery } else { &truth });
                None
            })
        });
        assert_eq!(taken.as_ref(), Some(expected));
        absentee.reach(expected.height().0);
    }
}

#[test]
fn a_forgery_that_came_while_the_keys_were_trusted_is_dropped_once_they_are_not() {
    let mut absentee = Absentee::among(7, LAST).archive();
    let (_, forgery) = absentee.wake();
    absentee.be_served(|_| &forgery);
    assert!(absentee.catch_up.take_height(Height(1)).is_some());
    absentee.catch_up.doubt_until(Timestamp(0));
    assert!(absentee.catch_up.take_height(Height(2)).is_none());
}

#[test]
fn no_checkpoint_is_restored_on_the_word_of_retired_keys() {
    for is_doubted in [false, true] {
        let mut absentee = Absentee::among(7, LAST);
        let (truth, forgery) = absentee.wake();
        if is_doubted {
            absentee.catch_up.doubt_until(Timestamp(0));
        }
        for _ in 0..20 {
            let is_checkpoint = |(_, request): Asked| matches!(request.query, Query::Checkpoint(_));
            absentee.be_served(|asked| if is_checkpoint(asked) { &forgery } else { &truth });
        }
        let restores = absentee.tasks.iter().any(|task| matches!(task, Task::Restore { .. }));
        assert_eq!(restores, !is_doubted);
    }
}

#[test]
fn a_damaged_log_is_mended_only_with_the_true_heights() {
    let mut absentee = Absentee::among(7, LAST);
    let (truth, forgery) = absentee.wake();
    absentee.catch_up.doubt_until(Timestamp(0));
    absentee.reach(LAST);
    for _ in 0..30 {
        absentee.catch_up.mend(Height(5)..=Height(6));
        absentee.be_served(|(peer, request)| match request.query {
            Query::Heights { .. } if peer != 3 => &forgery,
            _ => &truth,
        });
    }
    assert!(!absentee.logged.is_empty());
    assert!(absentee.logged.iter().all(|record| truth.0[4..6].contains(record)));
}
