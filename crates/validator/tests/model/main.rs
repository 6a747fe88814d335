//! Model checks of the rules for ordering parcels, keeping them, coming back, refusing votes,
//! and bounded history.
//!
//! Each model is explored to its last state under the rules as they are built, and again with each
//! of some planted errors, for which it must find a counterexample.
//! `journal/reviews/the-model-checks.md` says what is abstracted. This prints the counts and the
//! counterexamples:
//!
//! ```sh
//! cargo test -p tidewater-validator --test model -- --nocapture
//! ```

mod coming_back;
mod epochs;
mod history;
mod keeping;
mod order;
mod refusing;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

// The product's files that `history` compiles look for these here.
use self::history::product::{
    self as dag, Effect, Message, Record, Unsent, Urgency, bounded, context, disk,
};

/// Explores every state. No invariant may break, and every `sometimes` property must be met.
///
/// One thread is used, so that the path by which a state is first reached is always the same.
fn holds<M>(model: M)
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let (states, steps) = (checker.unique_state_count(), checker.state_count());
    println!("{:?}: {states} states, {steps} steps", checker.model());
    checker.assert_properties();
}

/// Explores until `property` breaks, which it must.
fn breaks<M>(model: M, property: &'static str)
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let until = HasDiscoveries::AnyOf([property].into());
    let checker = model.checker().finish_when(until).spawn_bfs().join();
    let model = checker.model();
    let path =
        checker.discovery(property).unwrap_or_else(|| panic!("{model:?} keeps {property:?}"));
    let keeps = model.property(property).condition;
    let steps = path.into_vec().into_iter().take_while(|(state, _)| keeps(model, state));
    let actions: Vec<_> = steps.filter_map(|(_, action)| action).collect();
    println!("{model:?} breaks {property:?}: {actions:?}");
}
