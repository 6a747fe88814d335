//! Prints how long a vertex waits to be ordered, in simulated time, and what the core costs.
//!
//! ```sh
//! cargo run --profile sim -p tidewater-ordering --example figures -- 150 healthy crash
//! ```
//!
//! The network is that of the tests: 2 to 80 ms one way, with no limit on bandwidth.

#![expect(dead_code, reason = "it borrows the tests' world, and needs only some of it")]

#[path = "../tests/ordering/fixture.rs"]
mod fixture;
#[path = "../tests/ordering/judge.rs"]
mod judge;
#[path = "../tests/ordering/liars.rs"]
mod liars;
#[path = "../tests/ordering/world.rs"]
mod world;

use std::time::Instant;

use fixture::{epoch, id, key, ms, serving};
use liars::{Liar, Lie};
use tidewater_types::Effort;
use world::World;

const SECONDS: u64 = 10;

fn main() {
    let mut words = std::env::args().skip(1);
    let size = words.next().and_then(|size| size.parse().ok()).expect("how many validators?");
    words.for_each(|case| measure(size, &case));
}

/// `f` validators do what `case` says. With `lead-` before it, the leader is among them.
fn measure(size: usize, case: &str) {
    let mut world = World::new(size, 1);
    world.run(1000);
    let (first, fault) = case.strip_prefix("lead-").map_or((1, case), |fault| (0, fault));
    for at in first..first + (size - 1) / 3 {
        // The victims are never the first leader, and are most of the others.
        let victims = (1..size).filter(|victim| (victim + at) % 4 > 0).map(id).collect();
        let mut lie = |lie| world.nodes[at].liar = Some(Liar::new(lie, victims));
        match fault {
            "healthy" => {}
            "crash" => world.crash(at),
            "twins" => lie(Lie::Twins),
            "hide" => lie(Lie::Hide),
            "boast" => lie(Lie::Boast),
            _ => panic!("the cases are healthy, crash, twins, hide and boast"),
        }
    }
    let totals = |world: &World| {
        let node = &world.nodes[size - 1];
        [node.sent_bytes / 1000, node.logged_bytes / 1000, world.height() as usize]
    };
    let (began, before, clock) = (world.now, totals(&world), Instant::now());
    let ((), effort) = Effort::of(|| world.run(1000 * SECONDS));
    let (wall, after) = (clock.elapsed(), totals(&world));
    let [sent, logged, heights] = [0, 1, 2].map(|at| (after[at] - before[at]) as u64 / SECONDS);

    let (honest, mut waits) = (world.honest(), Vec::new());
    for vertex in world.judge.chain.iter().flat_map(|(commit, _)| &commit.vertices) {
        if ms(vertex.stamp.0) > began && honest.contains(&vertex.author.index()) {
            let ordered_at = world.judge.ordered[&(vertex.author, vertex.round)];
            waits.push(ordered_at.as_millis() as u64 - vertex.stamp.0);
        }
    }
    waits.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    let running = world.nodes.iter().filter(|node| node.core.is_some()).count() as u64 * SECONDS;
    println!(
        "{case}: p50 {p50} ms, p99 {p99} ms, term {}; for a validator in a second: \
         {heights} heights, {sent} kB sent, {logged} kB logged, {} signatures checked alone and \
         {} together, {:.1} ms of this program's time",
        world.term(),
        effort.alone / running,
        effort.together / running,
        wall.as_secs_f64() * 1000.0 / running as f64,
    );
}
