//! A chain for tests: venues 0 and 1 have keys 0 and 1, and its one validator has key 9.

use std::sync::Arc;

use tidewater_ledger::State;
use tidewater_types::{
    Chain, Contribution, Council, Decree, Genesis, HandOver, LedgerFile, Order, Plan, SecretKey,
    Time, ValidatorEntry, ValidatorId,
};
use tidewater_validator::Execution;

const COUNCILLOR: u8 = 5;

pub(super) fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

pub(super) fn chain(name: &str) -> Arc<Chain> {
    let ledger: LedgerFile = toml::from_str("venues = 2\nassets = ['USD']\naccounts = []").unwrap();
    let (address, api) = ("alder:7400".into(), "https://alder:7401".into());
    let validators = vec![ValidatorEntry { key: key(9).public(), address, api }];
    let venues = vec![key(0).public(), key(1).public()];
    Arc::new(Chain::new(ledger.test_genesis(name, venues, validators)).unwrap())
}

pub(super) fn chain_with_a_council() -> Arc<Chain> {
    let members = vec![key(COUNCILLOR).public()];
    let council = Some(Council { threshold: 1, notice_s: 0, members });
    Arc::new(Chain::new(Genesis { council, ..chain("governed").genesis().clone() }).unwrap())
}

/// Has such a chain follow the hand-over of its first decree.
pub(super) fn enact(chain: &Arc<Chain>, order: Order, contributions: Vec<Contribution>) {
    let (id, orders, signatures) = (chain.id(), vec![order], Vec::new());
    let (serial, deadline) = (1, Time::MAX);
    let mut decree =
        Decree { chain: id, serial, hand_over: id, deadline, orders, contributions, signatures };
    decree.sign(0, &key(COUNCILLOR));
    let mut execution = Execution::new(chain.clone(), 1, State::genesis(chain.genesis()), None);
    let base = execution.execute(Time::default(), Vec::new(), Default::default()).header;
    let plan = Plan::ending(chain, base, Arc::new(decree), Vec::new());
    let validators = vec![(ValidatorId(0), plan.sign(chain, &key(9)))];
    chain.follow(Arc::new(HandOver { plan, validators, councillors: Vec::new() })).unwrap();
}
