//! The client's links, which follow the committee from epoch to epoch.
//!
//! The client knows validators by number. One that has left keeps its link, for the requests that
//! are under way, and is asked nothing new.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tidewater_types::{Chain, Committee, Epoch, ValidatorEntry, ValidatorId, ValidatorSet};

use crate::Client;
use crate::link::Link;

type MakeLink = Box<dyn Fn(ValidatorId) -> Option<Link> + Send + Sync>;

pub(crate) struct Links {
    make: MakeLink,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// The epoch whose validators have been given links, and their numbers.
    epoch: Option<Epoch>,
    members: ValidatorSet,
    links: BTreeMap<ValidatorId, (ValidatorEntry, Arc<Link>)>,
}

impl Links {
    /// `make` gives `None` only for a bad URL, which no decree can bring in.
    pub fn new(make: MakeLink) -> Self {
        Self { make, known: Mutex::default() }
    }
}

impl Client {
    /// The numbers of the validators in the latest epoch that the client knows.
    pub fn validators(&self) -> ValidatorSet {
        self.known().members
    }

    /// Their thresholds.
    pub fn committee(&self) -> Committee {
        Committee::of(self.validators().len())
    }

    /// Whether other validators sit now than in the epoch of `then`, though perhaps under its numbers.
    pub fn is_reseated_since(&self, then: &Chain) -> bool {
        let now = self.chain().latest();
        now.epoch() != then.epoch() && !now.entries().eq(then.entries())
    }

    pub(crate) fn link(&self, id: ValidatorId) -> Arc<Link> {
        let new =
            || self.new_link(id, self.chain().last_entry(id).expect("it has been a validator"));
        self.known().links.entry(id).or_insert_with(new).1.clone()
    }

    /// The links that these validators have been given.
    pub(crate) fn links(&self, ids: ValidatorSet) -> Vec<(ValidatorId, Arc<Link>)> {
        let known = self.known();
        ids.iter().filter_map(|id| Some((id, known.links.get(&id)?.1.clone()))).collect()
    }

    fn new_link(&self, id: ValidatorId, entry: ValidatorEntry) -> (ValidatorEntry, Arc<Link>) {
        (entry, Arc::new((self.0.links.make)(id).expect("its URL has been checked")))
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        let mut known = self.0.links.known.lock().expect("no panic under the lock");
        let latest = self.chain().latest();
        if known.epoch.replace(latest.epoch()) != Some(latest.epoch()) {
            known.members = latest.charter().validator_set();
            // A number may have gone to another validator.
            known.links.retain(|id, (entry, _)| latest.last_entry(*id).as_ref() == Some(entry));
            self.0.wakes_survey.notify_one();
        }
        known
    }
}
