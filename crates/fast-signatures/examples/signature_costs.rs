//! What checking signatures costs when all are good, and when a liar picks which are false.
//!
//! `cargo run --release -p tidewater-fast-signatures --example signature_costs [tables | simd]`

use std::hint::black_box;
use std::time::Instant;

use tidewater_fast_signatures::{Simd, Tables};
use tidewater_types::{Chain, Claim, Digest, Genesis, Kind, PublicKey, SecretKey, ValidatorEntry};

/// The least of several runs, in microseconds.
fn micros<T>(check: impl Fn() -> T) -> f64 {
    let run = |_| {
        let start = Instant::now();
        black_box(check());
        start.elapsed().as_secs_f64() * 1e6
    };
    (0..9).map(run).fold(f64::INFINITY, f64::min)
}

/// The rival: halve a failed lot until every false claim is found.
fn halving(claims: &[Claim<'_>]) -> usize {
    if Claim::all_hold(claims) {
        0
    } else if claims.len() < 8 {
        claims.iter().filter(|claim| !claim.holds()).count()
    } else {
        let (left, right) = claims.split_at(claims.len() / 2);
        halving(left) + halving(right)
    }
}

fn main() {
    let keys: Vec<_> = (0..150).map(|seed| SecretKey::from_seed([seed; 32])).collect();
    let public: Vec<_> = keys.iter().map(SecretKey::public).collect();
    let entry =
        |key: &PublicKey| ValidatorEntry { key: key.clone(), address: "".into(), api: "".into() };
    let genesis = Genesis {
        name: "costs".into(),
        test: true,
        open_quota: 0,
        assets: vec!["USD".into()],
        venues: vec![public[0].clone()],
        protocol: Default::default(),
        validators: public.iter().map(entry).collect(),
        accounts: Vec::new(),
        ..Genesis::default()
    };
    let chain = Chain::new(genesis).expect("the genesis is well-formed");

    match std::env::args().nth(1).as_deref() {
        Some("tables") => chain.accelerate(Box::new(Tables::of(&chain))),
        Some("simd") => chain.accelerate(Box::new(Simd)),
        _ => Ok(()),
    }
    .expect("it is a test chain");

    println!("µs for each claim");
    println!("claims  false  halving  groups of 1  groups of 50  first false");
    for (count, one_in) in
        [2, 10, 50, 100, 512, 5000].into_iter().flat_map(|n| [0, n, 1].map(|m| (n, m)))
    {
        let is_false = |at: usize| one_in > 0 && at % one_in == one_in - 1;
        let claim = |at: usize| {
            let digest = Digest([(at / 150) as u8; 32]);
            let signer = &keys[(at + usize::from(is_false(at))) % 150];
            let signature = signer.sign(Kind::Batch, &chain, digest);
            Claim::new(Kind::Batch, &chain, digest, &public[at % 150], &signature)
        };
        let claims: Vec<_> = (0..count).map(claim).collect();
        let fifties: Vec<_> = claims.chunks(50).collect();
        let [halving, ones, fifties, first] = [
            micros(|| halving(&claims)),
            micros(|| Claim::which_hold(&claims)),
            micros(|| Claim::which_groups_hold(&fifties)),
            micros(|| Claim::first_false(&claims)),
        ]
        .map(|total| total / count as f64);
        let false_ones = (0..count).filter(|at| is_false(*at)).count();
        println!("{count:6} {false_ones:6} {halving:8.1} {ones:12.1} {fifties:13.1} {first:12.1}");
    }
}
