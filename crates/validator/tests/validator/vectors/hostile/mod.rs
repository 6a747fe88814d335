//! Hostile bytes, each with what the Rust library reads in them, for Go to agree with.
//!
//! [`Cases::named`] gives the cases of `cases.txt`, which are `vectors/hostile.json`. `examples/hostile.rs`
//! adds random ones, which makes a differential fuzzer.

pub mod forge;
pub mod reading;

use serde_json::{Value, json};
use tidewater_types::{Batch, Chain, Wire};

use self::forge::{ACCOUNT, Bytes, FIRST_NONCES, Forge, KINDS, NONCE, VENUE, unhex};

/// One line of `cases.txt`.
pub struct Named {
    pub kind: &'static str,
    pub site: &'static str,
    edit: &'static str,
    accepted: bool,
    why: &'static str,
}

impl Named {
    pub fn all() -> Vec<Self> {
        let lines = include_str!("cases.txt").lines();
        let parse = |line: &'static str| {
            let columns: Vec<_> = line.split('|').map(str::trim).collect();
            let [kind, site, edit, verdict @ ("accept" | "refuse"), why] = columns[..] else {
                panic!("cannot read the case {line:?}")
            };
            Self { kind, site, edit, accepted: verdict == "accept", why }
        };
        lines.filter(|line| !line.is_empty() && !line.starts_with('#')).map(parse).collect()
    }

    pub fn apply(&self, mut bytes: Bytes) -> Bytes {
        match self.edit.split_once(' ').unwrap_or((self.edit, "")) {
            ("=", hex) => bytes = unhex(hex),
            ("+", hex) => bytes.extend(unhex(hex)),
            ("twice", _) => bytes = bytes.repeat(2),
            ("cut", _) => _ = bytes.pop(),
            ("flip", _) => bytes.last_mut().into_iter().for_each(|last| *last ^= 1),
            ("runs", count) => {
                let runs = (0..count.parse().unwrap()).map(|run: u64| (2 * run, 2 * run));
                bytes = runs.collect::<Vec<_>>().encode().to_vec();
            }
            _ => panic!("there is no edit {:?}", self.edit),
        }
        bytes
    }
}

/// Makes cases on one chain.
pub struct Cases<'a> {
    chain: &'a Chain,
    asked: Vec<Batch>,
}

impl<'a> Cases<'a> {
    pub fn new(chain: &'a Chain) -> Self {
        let batch = |first_nonce| Batch::parse(Forge::true_batch(chain, first_nonce).0.into());
        Self { chain, asked: FIRST_NONCES.map(|first| batch(first).unwrap()).into() }
    }

    /// `reads` is null if the case is refused.
    pub fn one(
        &self,
        kind: &str,
        why: &str,
        edit: &mut dyn FnMut(&'static str, Bytes) -> Bytes,
    ) -> Value {
        let bytes = Forge { chain: self.chain, edit }.build(kind);
        let reads = reading::read(self.chain, &self.asked, kind, bytes.clone().into()).ok();
        json!({"kind": kind, "why": why, "bytes": hex::encode(bytes), "reads": reads})
    }

    /// A true case of each kind, and those of `cases.txt`. Panics if Rust judges any wrongly.
    pub fn named(&self) -> Vec<Value> {
        let truths = KINDS.map(|kind| (self.one(kind, "the truth", &mut |_, bytes| bytes), true));
        let edited = Named::all().into_iter().map(|named| {
            let mut reached = false;
            let case = self.one(named.kind, named.why, &mut |site, bytes| {
                reached |= site == named.site;
                if site == named.site { named.apply(bytes) } else { bytes }
            });
            assert!(reached, "a {} has no site {}", named.kind, named.site);
            (case, named.accepted)
        });
        let check = |(case, accepted): (Value, bool)| {
            assert_eq!(case["reads"].is_string(), accepted, "{}: {}", case["kind"], case["why"]);
            case
        };
        truths.into_iter().chain(edited).map(check).collect()
    }

    /// The cases, with the questions that they answer.
    pub fn file(&self, cases: Vec<Value>) -> Value {
        let batches: Vec<_> = self.asked.iter().map(|batch| hex::encode(batch.bytes())).collect();
        let asked = json!({"account": ACCOUNT, "venue": VENUE, "nonce": NONCE, "batches": batches});
        json!({"asked": asked, "cases": cases})
    }
}
