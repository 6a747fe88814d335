//! Whose terms ended, and why, from the honest validators' accounts.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tidewater_types::ValidatorId;
use tidewater_workload::Scenario;

use crate::record::EndedTerm;

#[derive(Debug, Serialize)]
pub(super) struct Ending {
    term: u64,
    /// When the first honest validator left it.
    at_ms: u64,
    /// Whom most of them took for its leader.
    leader: ValidatorId,
    leader_was: &'static str,
    /// How many gave each reason. Those who only followed others count under `none`.
    wishes: BTreeMap<String, usize>,
}

pub(super) fn endings(accounts: &[EndedTerm], scenario: &Scenario, end_ms: u64) -> Vec<Ending> {
    let ending = |term| {
        let accounts = || accounts.iter().filter(|it| it.term == term);
        let at_ms = end_ms - accounts().map(|it| it.ago_ms).max()?;
        let leaders = count(accounts().filter_map(|it| it.leader));
        let (leader, _) = leaders.into_iter().max_by_key(|(_, count)| *count)?;
        let leader_was = if scenario.liars().contains(leader) {
            "a liar"
        } else if scenario.standing(at_ms).is_running(leader) {
            "honest"
        } else {
            "down"
        };
        let wishes = count(accounts().map(|it| it.wish.as_deref().unwrap_or("none").to_owned()));
        Some(Ending { term, at_ms, leader, leader_was, wishes })
    };
    count(accounts.iter().map(|it| it.term)).into_keys().filter_map(ending).collect()
}

fn count<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { term, at_ms, leader, leader_was, wishes } = self;
        let wishes = Vec::from_iter(wishes.iter().map(|(why, count)| format!("{why} {count}")));
        write!(f, "{term} at {at_ms} ms; leader {leader} was {leader_was}; {}", wishes.join(", "))
    }
}
