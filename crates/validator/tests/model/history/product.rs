//! The product's own source files for bounded history, and the little that they need around them.
//!
//! They are private to the validator, and a real share holds eight vertices, which no exhaustive search
//! reaches. So they are compiled here a second time, beside a smaller share. They name their
//! surroundings as `crate::...`, which is why `main.rs` imports these modules.

#![allow(dead_code, reason = "the model has no use for all of it")]

use self::bounded::Words;

#[path = "../../../src/dag/bounded"]
pub mod bounded {
    mod light;
    mod region;
    mod slow_path;
    mod visibility;

    use tidewater_consensus::Vertex;
    use tidewater_types::Committee;

    pub(crate) use self::light::LightHistory;
    pub(crate) use self::region::Region;
    pub(crate) use self::slow_path::{Holdup, SlowPath, Words};
    pub(crate) use self::visibility::Visibility;

    pub const VERTICES_IN_A_SHARE: usize = 2;

    pub fn share(_: Committee) -> usize {
        VERTICES_IN_A_SHARE
    }

    /// A share holds two honest vertices, or one of a liar's. At 150 validators, too, it holds only one
    /// vertex with the most acknowledgements.
    pub fn weight(_: Committee, vertex: &Vertex) -> usize {
        if crate::history::dag::is_heavy(vertex) { VERTICES_IN_A_SHARE } else { 1 }
    }
}

#[path = "../../../src/dag/proposer"]
pub mod proposer {
    mod parents;

    use tidewater_consensus::{Graph, Hint, Layer, Orderer, Slot};
    use tidewater_types::ValidatorSet;

    use super::bounded::Visibility;

    #[derive(Clone, Copy)]
    struct View<'a> {
        graph: &'a Graph,
        visibility: &'a Visibility,
        orderer: &'a Orderer,
        outlook: Outlook,
    }

    #[derive(Clone, Copy)]
    struct Outlook {
        convicted: ValidatorSet,
        fresh_convicts: ValidatorSet,
        is_bound_lifted: bool,
        bytes_for_convicts: Option<usize>,
    }

    /// A vertex's parents, or else those whom it could cite, if the graph has a quorum.
    pub type Choice = Result<(Vec<Layer>, Vec<Hint>), Option<ValidatorSet>>;

    /// The parents that the pacemaker takes once its deadline has passed, if they are a quorum. It hopes
    /// for every vertex that is absent, which makes it least willing to cite a suspect.
    pub(crate) fn parents(
        (graph, visibility, orderer): (&Graph, &Visibility, &Orderer),
        slot: Slot,
        (convicted, suspects): (ValidatorSet, ValidatorSet),
    ) -> Choice {
        if !graph.has_quorum(slot.round - 1) {
            return Err(None);
        }
        let eligible = graph.authors(slot.round - 1) - convicted;
        let vote = orderer.leaders_of(slot.round - 1).into_iter().find(|id| eligible.contains(*id));
        let others = graph.committee().members().filter(|id| *id != slot.author);
        let coming = ValidatorSet::from_iter(others) - graph.authors(slot.round - 1) - convicted;
        // A fresh convict gets no more cited than a suspect whose proof is late, and scenes have those.
        let fresh_convicts = ValidatorSet::EMPTY;
        let outlook =
            Outlook { convicted, fresh_convicts, is_bound_lifted: false, bytes_for_convicts: None };
        let view = View { graph, visibility, orderer, outlook };
        let parents = parents::Parents::choose(&view, slot, vote, (suspects | convicted, coming));
        let cited = parents.cited;
        graph.committee().is_quorum(cited).then(|| parents.into_layers()).ok_or(Some(cited))
    }
}

pub mod context {
    use std::time::Duration;

    use tidewater_types::ValidatorSet;

    use super::{Effect, Message, Urgency};

    #[derive(Default)]
    pub struct Context {
        pub now: Duration,
        pub peers: Peers,
        pub outbox: Outbox,
    }

    #[derive(Default)]
    pub struct Peers(pub ValidatorSet);

    impl Peers {
        pub fn convicted(&self) -> ValidatorSet {
            self.0
        }

        /// The model has no time.
        pub fn lag_heavily(&self) -> bool {
            false
        }
    }

    #[derive(Default)]
    pub struct Outbox(pub std::collections::VecDeque<Effect>);

    impl Outbox {
        pub fn push(&mut self, effect: Effect) {
            self.0.push_back(effect);
        }

        pub fn broadcast(&mut self, Message::Words(words): &Message, _: Urgency) {
            self.push(Effect::Broadcast(words.clone()));
        }
    }
}

pub mod disk {
    pub enum Withheld {
        Words(super::Words),
    }
}

pub mod sync {
    use tidewater_consensus::Graph;
    use tidewater_types::Round;

    /// No scene has as many rounds as the horizon.
    pub fn is_in_reach(_: &Graph, _: Round) -> bool {
        true
    }
}

pub enum Effect {
    Append(Record),
    Sync(Unsent),
    Broadcast(Words),
}

pub enum Record {
    Said(Words),
}

pub enum Message {
    Words(Words),
}

pub struct Unsent(pub disk::Withheld);

impl Unsent {
    pub fn new(withheld: disk::Withheld) -> Self {
        Self(withheld)
    }
}

#[derive(Clone, Copy)]
pub enum Urgency {
    Critical,
    Now,
}
