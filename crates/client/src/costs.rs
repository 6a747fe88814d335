//! Counts of what a client does to stay in touch with the committee, beside its work.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Client;

#[derive(Clone, Copy)]
pub(crate) enum Cost {
    Dial,
    Check,
    Knock,
    Confirmation,
    Canvass,
}

#[derive(Default)]
pub(crate) struct Costs([AtomicU64; NAMES.len()]);

const NAMES: [&str; 5] = ["dials", "checks", "knocks", "confirmations", "canvasses"];

impl Costs {
    pub fn note(&self, cost: Cost) {
        self.0[cost as usize].fetch_add(1, Relaxed);
    }
}

impl Client {
    /// By name, for a report: the `connections` that are open, and the `dials`, health `checks` and
    /// `knocks` so far, with the requests for one validator's `confirmations` and for `canvasses`.
    pub fn costs(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let open = self.validators().iter().filter(|&id| self.link(id).is_connected()).count();
        let counts = self.0.costs.0.iter().map(|count| count.load(Relaxed));
        NAMES.into_iter().zip(counts).chain([("connections", open as u64)])
    }
}
