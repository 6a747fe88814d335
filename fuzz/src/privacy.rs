//! The private chain and the views of `vectors/privacy.json`.

use std::sync::LazyLock;

use serde_json::Value;
use tidewater_types::{Answered, Chain, Seen, View, Wire};

pub struct Private {
    pub chain: Chain,
    pub views: Vec<View>,
    /// Their paths are the views', so they decode and do not verify.
    pub answers: Vec<Answered>,
}

fn read<T: Wire>(text: &Value) -> T {
    T::decode(&hex::decode(text.as_str().unwrap()).unwrap().into()).unwrap()
}

pub static PRIVATE: LazyLock<Private> = LazyLock::new(|| {
    let vectors: Value = serde_json::from_str(include_str!("../../vectors/privacy.json")).unwrap();
    let chain = Chain::new(serde_json::from_value(vectors["genesis"].clone()).unwrap()).unwrap();
    let both = |venue: &Value| {
        let Seen::Part(view) = read::<Seen>(&venue["view"]) else { panic!("it is whole") };
        let (question, answer) = (read(&venue["question"]), read(&venue["answer"]));
        let (certified, path) = (view.certified.clone(), view.path.clone());
        (view, Answered { certified, question, answer, path })
    };
    let (views, answers) = vectors["venues"].as_array().unwrap().iter().map(both).unzip();
    Private { chain, views, answers }
});
