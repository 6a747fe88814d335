//! The chain of `vectors/epochs.json`, which has a council and goes through three epochs.

use std::sync::{Arc, LazyLock};

use serde_json::Value;
use tidewater_types::api::{CouncilRead, EpochsPage};
use tidewater_types::{Batch, Chain, Decree, Epochs, HeightRecord, Wire};

pub static STORY: LazyLock<Story> = LazyLock::new(Story::new);

pub struct Story {
    pub epochs: Epochs,
    pub reads: Vec<CouncilRead>,
    /// Every batch that is a decree, whether or not it passed.
    pub batches: Vec<Batch>,
    pub decrees: Vec<Decree>,
}

fn decoded<T: Wire>(digits: &Value) -> T {
    T::decode(&hex::decode(digits.as_str().unwrap()).unwrap().into()).unwrap()
}

impl Story {
    fn new() -> Self {
        let vectors: Value =
            serde_json::from_str(include_str!("../../vectors/epochs.json")).unwrap();
        let each = |list: &str| vectors[list].as_array().unwrap().iter();
        let first =
            Chain::new(serde_json::from_value(vectors["genesis"].clone()).unwrap()).unwrap();
        let page: EpochsPage = decoded(&vectors["page"]);
        let records = each("heights").map(|height| decoded::<HeightRecord>(&height["record"]));
        let batches = Vec::from_iter(records.flat_map(|one| one.batches).filter(Batch::is_decree));
        Self {
            epochs: Epochs::verified(Arc::new(first), page.hand_overs, None).unwrap(),
            reads: each("council_reads").map(|read| decoded(&read["bytes"])).collect(),
            decrees: batches.iter().filter_map(Batch::decree).collect(),
            batches,
        }
    }
}
