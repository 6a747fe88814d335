//! `hostile SEED COUNT` prints random hostile cases in the form of `vectors/hostile.json`.
//!
//! `.ci/differential` has Go read them. See `docs/testing.md`.

#[path = "../tests/validator/vectors/hostile/mod.rs"]
mod hostile;

use std::collections::BTreeSet;

use anyhow::Context;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tidewater_types::{Chain, Wire};

use self::hostile::forge::{Bytes, KINDS};
use self::hostile::{Cases, Named};

fn main() -> anyhow::Result<()> {
    let number = |at| std::env::args().nth(at)?.parse::<u64>().ok();
    let (seed, count) = number(1).zip(number(2)).context("usage: hostile SEED COUNT")?;
    let vectors: Value = serde_json::from_str(include_str!("../../../vectors/genesis.json"))?;
    let chain = Chain::new(serde_json::from_value(vectors["genesis"].clone())?)?;
    let (cases, named) = (Cases::new(&chain), Named::all());

    let sites = KINDS.map(|kind| {
        let mut sites = BTreeSet::new();
        cases.one(kind, "", &mut |site, bytes| {
            sites.insert(site);
            bytes
        });
        (kind, Vec::from_iter(sites))
    });
    // The named ones first, since some are too large for the vectors.
    let (mut all, random) = (cases.named(), &mut ChaCha8Rng::seed_from_u64(seed));
    for number in 0..count {
        let (kind, sites) = sites.choose(random).expect("there are kinds");
        let edits = *[1, 1, 1, 2, 2, 3].choose(random).expect("it is not empty");
        let chosen: Vec<_> = sites.sample(random, edits).copied().collect();
        let why = format!("case {number} of seed {seed}, edited at {}", chosen.join(" and "));
        all.push(cases.one(kind, &why, &mut |site, bytes| {
            if chosen.contains(&site) { mutate(site, bytes, &named, random) } else { bytes }
        }));
    }
    println!("{}", cases.file(all));
    Ok(())
}

fn mutate(site: &str, mut bytes: Bytes, named: &[Named], random: &mut ChaCha8Rng) -> Bytes {
    let at = random.random_range(0..=bytes.len());
    let one = at.min(bytes.len().saturating_sub(1))..(at + 1).min(bytes.len());
    match random.random_range(0..10) {
        0 => bytes[one].iter_mut().for_each(|byte| *byte ^= 1 << random.random_range(0..8)),
        1 | 2 => bytes[one].fill(random.random_range(0..12)),
        3 => {
            bytes.insert(at, *[0, 1, 2, 0x7f, 0x80, 0xff].choose(random).expect("it is not empty"))
        }
        4 => _ = bytes.drain(one),
        5 => bytes.truncate(at),
        6 => _ = bytes.splice(one, integer(random)),
        7 => bytes = integer(random),
        _ => {
            let known: Vec<_> = named.iter().filter(|one| one.site == site).collect();
            bytes = known
                .choose(random)
                .map_or_else(|| bytes.repeat(2), |one| one.apply(bytes.clone()));
        }
    }
    bytes
}

/// An integer at the edge of some width, which is now and then padded.
fn integer(random: &mut ChaCha8Rng) -> Bytes {
    let bits =
        *[0, 1, 3, 7, 8, 10, 14, 16, 31, 32, 63, 64].choose(random).expect("it is not empty");
    let edge = 1u64.checked_shl(bits).unwrap_or(0);
    let mut bytes = edge.wrapping_add_signed(random.random_range(-2..=1)).encode().to_vec();
    if random.random_ratio(1, 8) {
        *bytes.last_mut().expect("an integer has a byte") |= 0x80;
        bytes.push(0);
    }
    bytes
}
