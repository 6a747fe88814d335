//! `old-keys`: certificates that are validly signed, by the liars and by every validator that has left.
//!
//! A client that has not heard of a hand-over is promised nothing against keys that leak at once. So this
//! lies only to those that have, and any of them that believes it has a fault.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use tidewater_types::{
    Batch, Certificate, CertifiedHeader, Epoch, Epochs, Header, Height, Kind, SecretKey, Timestamp,
    VenueId,
};

/// A batch that is valid for longer than this after some moment was signed after it.
const LONGEST_LIFE_MS: u64 = 22_000;

pub(super) struct OldKeys {
    /// The liars' own keys.
    accomplices: Vec<SecretKey>,
    /// The keys of honest validators, each of which leaks when it has been unseated.
    leavers: Vec<SecretKey>,
    /// When each venue was first seen to know of each epoch.
    knew: Mutex<HashMap<(VenueId, Epoch), Timestamp>>,
}

impl OldKeys {
    pub fn new(accomplices: Vec<SecretKey>, leavers: Vec<SecretKey>) -> Self {
        Self { accomplices, leavers, knew: Mutex::default() }
    }

    /// An epoch whose end the signer of `batches` knew of when it signed them, given that it knows
    /// `known` at `now`.
    pub fn ended_before(&self, batches: &[Batch], known: Epoch, now: Timestamp) -> Option<Epoch> {
        let terms = batches.iter().map(Batch::terms).min_by_key(|terms| terms.valid_until)?;
        let mut knew = self.knew.lock().expect("nothing panics under the lock");
        let mut knew_first = |epoch| *knew.entry((terms.venue, Epoch(epoch))).or_insert(now);
        let in_time =
            (1..=known.0).filter(|&e| knew_first(e) + LONGEST_LIFE_MS < terms.valid_until);
        in_time.max().map(|epoch| Epoch(epoch - 1))
    }

    /// The latest epoch whose end is known to a client that asks for nothing below `floor`.
    pub fn ended_by(epochs: &Epochs, floor: Height) -> Option<Epoch> {
        let ends = epochs.hand_overs().iter().map(|hand_over| hand_over.header());
        ends.rev().find(|last| last.height <= floor).map(|last| last.epoch)
    }

    /// Certifies the roots of `false_header` in the epoch that has `ended`: at its own height, as if that
    /// epoch had gone on, or in the past, where nothing but the chain of headers shows it to be false.
    pub fn certify(
        &self,
        epochs: &Epochs,
        ended: Epoch,
        false_header: Header,
    ) -> Option<Arc<CertifiedHeader>> {
        let (chain, last) = (epochs.chain(ended)?, *epochs.end_of(ended)?.header());
        let mut header = Header { epoch: ended, decree: None, ..false_header };
        if rand::random_ratio(3, 4) {
            header.height = Height(last.height.0.saturating_sub(2));
            (header.timestamp, header.first_position) = (last.timestamp, last.first_position);
            header.transactions = 0;
        }
        let has_left = |key: &&SecretKey| {
            let sits = epochs.latest().charter().validator_of(&key.public());
            sits.is_none()
        };
        let sign = |key: &SecretKey| {
            let signer = chain.charter().validator_of(&key.public())?;
            Some((signer, key.sign(Kind::Header, chain, header.digest())))
        };
        let keys = self.leavers.iter().filter(has_left).chain(&self.accomplices);
        let mut signatures = Vec::from_iter(keys.filter_map(sign));
        signatures.sort_by_key(|&(signer, _)| signer);
        signatures.dedup_by_key(|&mut (signer, _)| signer);
        signatures.truncate(chain.committee().one_honest());
        let certificate = Certificate { descendants: Vec::new(), signatures };
        Some(Arc::new(CertifiedHeader { header, certificate }))
    }
}
