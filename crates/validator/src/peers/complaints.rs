//! Whom the peers say that they shun.
//!
//! This is how the few that a withholder does serve learn to stop citing it. It takes `f + 1`
//! complaints, so liars alone can have nobody shunned.

use tidewater_types::{Committee, ValidatorId, ValidatorSet};

pub(super) struct Complaints {
    committee: Committee,
    /// Whom each peer complains of.
    latest: Vec<ValidatorSet>,
    /// How many peers complain of each validator.
    counts: Vec<usize>,
    denounced: ValidatorSet,
}

impl Complaints {
    pub(super) fn new(committee: Committee) -> Self {
        Self {
            committee,
            latest: vec![ValidatorSet::default(); committee.size()],
            counts: vec![0; committee.size()],
            denounced: ValidatorSet::default(),
        }
    }

    /// Those of whom `f + 1` peers complain.
    pub(super) fn denounced(&self) -> ValidatorSet {
        self.denounced
    }

    pub(super) fn hear(&mut self, from: ValidatorId, authors: ValidatorSet) {
        let earlier = std::mem::replace(&mut self.latest[from.index()], authors);
        for author in self.committee.members() {
            let count = &mut self.counts[author.index()];
            *count = *count + usize::from(authors.contains(author))
                - usize::from(earlier.contains(author));
            if *count >= self.committee.one_honest() {
                self.denounced.insert(author);
            } else {
                self.denounced.remove(author);
            }
        }
    }
}
