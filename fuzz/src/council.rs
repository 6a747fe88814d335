//! The council's states and decrees of `vectors/council.json`.

use std::sync::LazyLock;

use serde_json::Value;
use tidewater_types::state::CouncilProof;
use tidewater_types::{Decree, Digest, Wire};

/// One height: the decree that it was given, and the state that it left.
pub struct Step {
    pub decree: Decree,
    pub root: Digest,
    pub proof: CouncilProof,
}

pub static STORY: LazyLock<Vec<Step>> = LazyLock::new(|| {
    let text = include_str!("../../vectors/council.json");
    let vectors: Value = serde_json::from_str(text).unwrap();
    let step = |height: &Value| {
        let bytes = hex::decode(height["proof"].as_str().unwrap()).unwrap();
        let proof = CouncilProof::decode(&bytes.into()).unwrap();
        let decree = serde_json::from_value(height["decree"].clone()).unwrap();
        Step { decree, root: proof.summary.root(), proof }
    };
    vectors["heights"].as_array().unwrap().iter().map(step).collect()
});
