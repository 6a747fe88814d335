//! The core by itself, through its public interface.

mod judge;
mod liars;
mod model;
mod pace;
mod puppets;
mod seeds;
mod validity;
mod world;

use std::sync::Arc;
use std::time::Duration;

use tidewater_ordering::{Epoch, Params};
use tidewater_types::{Chain, LedgerFile, SecretKey, ValidatorEntry, ValidatorId};

fn key(id: usize) -> SecretKey {
    SecretKey::from_seed([id as u8 + 1; 32])
}

fn id(index: usize) -> ValidatorId {
    ValidatorId(index as u16)
}

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// An epoch whose first leader is validator 0. The `name` seeds its lots.
fn epoch(size: usize, name: u64, params: Params) -> Epoch {
    let entry = |id| ValidatorEntry { key: key(id).public(), address: "".into(), api: "".into() };
    let ledger =
        LedgerFile { venues: 1, assets: vec!["USD".into()], open_quota: None, accounts: vec![] };
    let validators = (0..size).map(entry).collect();
    let genesis = ledger.test_genesis(&format!("t{name}"), vec![key(200).public()], validators);
    let chain = Arc::new(Chain::new(genesis).unwrap());
    Epoch { chain, first_leader: Some(id(0)), params }
}
