//! The cost model: how much processor time each kind of work takes.
//! `journal/decisions/028-a-simulator-that-charges.md` has the sources.
//!
//! Work is counted as the real code does it, and priced here, so a run takes the same simulated
//! time on any machine.

use std::time::Duration;

use tidewater_types::Effort;

const NS_FOR_A_STEP: u64 = 10_000;
/// The kernel, the cipher and the bookkeeping, at each end.
const NS_TO_SEND: u64 = 8_000;
const NS_TO_RECEIVE: u64 = 12_000;
const NS_FOR_A_BYTE_SENT: u64 = 1;
/// To decrypt, hash, parse and log it.
const NS_FOR_A_BYTE_RECEIVED: u64 = 4;
const NS_FOR_A_SIGNATURE_ALONE: u64 = 24_000;
const NS_FOR_A_SIGNATURE_AMONG_OTHERS: u64 = 10_000;
/// For each vertex that a walk visits, with all else that making a height does with it.
const NS_FOR_A_VERTEX_VISITED: u64 = 400;
/// With its share of the state root.
const NS_FOR_A_TRANSACTION: u64 = 550;
/// For a transaction's lines in the views of a private chain.
const NS_FOR_VIEWS: u64 = 150;

/// Messages, and their bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Traffic {
    pub messages: u64,
    pub bytes: u64,
}

impl Traffic {
    pub(super) fn add(&mut self, bytes: usize) {
        self.messages += 1;
        self.bytes += bytes as u64;
    }
}

/// One step of a validator, in which it took in `received`, made these checks, and `visited` so
/// many vertices to make heights.
pub(super) fn of_step(received: Traffic, checks: Effort, visited: u64) -> Duration {
    Duration::from_nanos(
        NS_FOR_A_STEP
            + received.messages * NS_TO_RECEIVE
            + received.bytes * NS_FOR_A_BYTE_RECEIVED
            + checks.alone * NS_FOR_A_SIGNATURE_ALONE
            + checks.together * NS_FOR_A_SIGNATURE_AMONG_OTHERS
            + visited * NS_FOR_A_VERTEX_VISITED,
    )
}

pub(super) fn of_sending(bytes: usize) -> Duration {
    Duration::from_nanos(NS_TO_SEND + bytes as u64 * NS_FOR_A_BYTE_SENT)
}

pub(super) fn of_executing(transactions: u64, is_private: bool) -> Duration {
    Duration::from_nanos(
        transactions * (NS_FOR_A_TRANSACTION + NS_FOR_VIEWS * u64::from(is_private)),
    )
}
