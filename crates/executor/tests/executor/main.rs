//! The parallel executor against the serial reference, and its threads under a model checker.

#[path = "../../../ledger/tests/common/mod.rs"]
mod common;
#[path = "../../src/crew.rs"]
mod crew;
mod crew_model;
mod differential;

// `crew` takes its locks and atomics from here.
use crew_model::sync;
