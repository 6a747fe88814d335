//! Keys and epochs for the tests.

use std::sync::Arc;
use std::time::Duration;

use tidewater_ordering::{Epoch, Params};
use tidewater_types::{Budget, Chain, LedgerFile, SecretKey, ValidatorEntry, ValidatorId};

pub fn key(id: usize) -> SecretKey {
    SecretKey::from_seed([id as u8 + 1; 32])
}

pub fn id(index: usize) -> ValidatorId {
    ValidatorId(index as u16)
}

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// An epoch whose first leader is validator 0. The `name` seeds its lots.
pub fn epoch(size: usize, name: u64, params: Params) -> Epoch {
    epoch_with_id_of(10, size, name, params)
}

/// Lots are drawn from the chain id, so they change with the `version` that it covers.
pub fn epoch_with_id_of(version: u32, size: usize, name: u64, params: Params) -> Epoch {
    let entry = |id| ValidatorEntry { key: key(id).public(), address: "".into(), api: "".into() };
    let ledger =
        LedgerFile { venues: 1, assets: vec!["USD".into()], open_quota: None, accounts: vec![] };
    let validators = (0..size).map(entry).collect();
    let genesis = ledger.test_genesis(&format!("t{name}"), vec![key(200).public()], validators);
    let genesis = tidewater_types::Genesis { version_in_id: Some(version), ..genesis };
    let chain = Arc::new(Chain::new(genesis).unwrap());
    Epoch { chain, first_leader: Some(id(0)), params }
}

/// What a validator of 150 allows each peer.
pub fn serving() -> Budget {
    Budget::new((32 << 20) / 150, 2 << 20)
}
