//! A request for vertices, and all that a true graph is asked about the holdings in it.
//! The `validator` target has a real validator answer such requests.

#![no_main]

use std::sync::LazyLock;

use tidewater_consensus::Graph;
use tidewater_fuzz::world::WORLD;
use tidewater_fuzz::{bounded, decode};
use tidewater_validator::Fetch;

static GRAPH: LazyLock<Graph> = LazyLock::new(|| WORLD.graph());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (Some(Fetch { wanted, held, .. }), graph) = (decode(input), &*GRAPH) else { return };
    bounded(input, || {
        let _ = held.top();
        wanted.iter().for_each(|root| _ = held.differing(graph, *root));
        graph.upwards_from(Default::default()).for_each(|vertex| _ = held.lacks(vertex.slot()));
    });
});
