//! Leaving out of a plan the twins that its rebuilt heights do not need.
//!
//! A liar can sign any number of valid vertices for one slot, and report them all. A plan is copied
//! once for each signer, so they could fill every operator's disk.
//!
//! Invariant: what is left orders the same heights, since that is tried.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::{Chain, HeightRecord, Wire};
use tidewater_validator::{Closing, Hinted, UnloggedGraph};

/// Two twins convict their author, and a third shows no more.
const ALWAYS_KEPT: usize = 2;

/// The evidence of `closing`, which follows `last`, with no more twins than its heights need.
pub(crate) fn thinned(closing: Closing, chain: &Chain, last: &HeightRecord) -> UnloggedGraph {
    let Closing { heights, evidence } = closing;
    let decode = |bytes| Hinted::decode(bytes).expect("the closing rule has encoded it");
    let vertices = Vec::from_iter(evidence.vertices.iter().map(decode));
    let places =
        BTreeMap::from_iter(vertices.iter().zip(0..).map(|(it, at)| (it.vertex.citation(), at)));

    let (mut kept, mut spare, mut counts) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (at, it) in vertices.iter().enumerate() {
        let count = counts.entry(it.vertex.slot()).or_insert(0);
        *count += 1;
        if *count <= ALWAYS_KEPT { &mut kept } else { &mut spare }.push(at);
    }
    // A parent that has a twin is named by a hint, and every other is kept anyway.
    let with_ancestors = |mut todo: Vec<usize>| {
        let mut chosen = BTreeSet::new();
        while let Some(at) = todo.pop() {
            if chosen.insert(at) {
                todo.extend(vertices[at].hints.iter().filter_map(|it| places.get(it)));
            }
        }
        let vertices = chosen.into_iter().map(|at| evidence.vertices[at].clone()).collect();
        UnloggedGraph { vertices, parcels: evidence.parcels.clone() }
    };
    let is_enough = |kept: &[usize], more: &[usize]| {
        let again =
            UnloggedGraph::close(chain, Some(last), &[&with_ancestors([kept, more].concat())]);
        let same =
            again.heights.iter().zip(&heights).filter(|(one, other)| one.resume == other.resume);
        same.count() == heights.len()
    };

    // A twin that nobody cites may be the vote that decides a height. Each turn finds one of those
    // by bisection. Throughout, `kept` and `spare` together are enough.
    while !spare.is_empty() && !is_enough(&kept, &[]) {
        let (mut too_few, mut enough) = (0, spare.len());
        while enough - too_few > 1 {
            let middle = too_few.midpoint(enough);
            *if is_enough(&kept, &spare[..middle]) { &mut enough } else { &mut too_few } = middle;
        }
        spare.truncate(enough);
        kept.extend(spare.pop());
    }
    with_ancestors(kept)
}
