//! Times the coding of a stripe at 150 validators. The simulator's prices come from this.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_parcels::Shape;

/// The least of several times, since anything else on the machine only adds.
fn time<T>(mut work: impl FnMut() -> T) -> Duration {
    let once = |_| {
        let began = Instant::now();
        std::hint::black_box(work());
        began.elapsed()
    };
    (0..100).map(once).min().expect("there are some")
}

fn main() {
    for bytes in [13_000, 50_000, 200_000, 500_000, 1_000_000] {
        let stripe = Bytes::from_iter((0..bytes).map(|at| (at * 31) as u8));
        let shape = Shape::of_venue(bytes, 150, 0);
        let half = shape.split(&stripe).into_iter().enumerate().skip(shape.needed / 2);
        let half = half.take(shape.needed).collect();
        let (encoding, decoding) = (time(|| shape.split(&stripe)), time(|| shape.join(&half)));
        println!("{shape:?}: {encoding:?} to encode, and {decoding:?} to decode");
    }
}
