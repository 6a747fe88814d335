//! A chain's heights, made by the serial reference, with every account as it was after each.

use std::io;
use std::sync::Arc;

use tidewater_books::{Bookkeeper, Error, Settings};
use tidewater_ledger::{Block, State, reference};
use tidewater_types::{
    Account, AccountId, Batch, CertifiedHeader, Chain, Digest, Genesis, Header, Height,
    HeightRecord, SecretKey, Timestamp, ValidatorEntry,
};

use crate::common::NOW;

pub struct History {
    pub chain: Chain,
    pub records: Vec<HeightRecord>,
    /// By height, from 0.
    pub accounts: Vec<Vec<(AccountId, Account)>>,
    state: State,
}

impl History {
    pub fn new(mut genesis: Genesis) -> Self {
        let key = SecretKey::from_seed([2; 32]).public();
        genesis.validators.push(ValidatorEntry { key, address: "".into(), api: "".into() });
        let state = State::genesis(&genesis);
        let chain = Chain::new(genesis).unwrap();
        Self { chain, records: Vec::new(), accounts: vec![accounts(&state)], state }
    }

    pub fn add(&mut self, timestamp: Timestamp, batches: Vec<Batch>) {
        let last = self.records.last().map(HeightRecord::header);
        let first_position = last.map(Header::next_position).unwrap_or_default();
        let block = Block { time: NOW.into(), first_position, batches: &batches };
        let results = reference::execute(&mut self.state, block).results;
        let header = Header {
            height: Height(self.records.len() as u64 + 1),
            previous: last.map_or(self.chain.id(), Header::digest),
            timestamp,
            first_position,
            transactions: results.iter().map(|result| result.outcomes.len() as u64).sum(),
            order: Batch::order_digest(&batches),
            results: HeightRecord::results_tree(&results).root(),
            state: self.state.root(),
            resume: Digest::default(),
            extension: self.chain.extension_after(last, self.state.leave_header(last)),
        };
        let certified = Arc::new(CertifiedHeader { header, certificate: <_>::default() });
        self.records.push(HeightRecord { certified, resume: <_>::default(), batches, results });
        self.accounts.push(accounts(&self.state));
    }

    pub fn keeper(&self, location: &str, settings: Settings) -> Result<Bookkeeper, Error> {
        let opening = || Ok(self.chain.genesis().ranged_accounts().map(io::Result::Ok));
        Bookkeeper::open(&location.parse().unwrap(), &self.chain, settings, opening)
    }

    pub fn enter_all(&self, location: &str, settings: Settings) {
        let mut keeper = self.keeper(location, settings).unwrap();
        self.records.iter().for_each(|record| keeper.enter(record).unwrap());
        keeper.commit().unwrap();
    }
}

/// A meter's room is not money, and is in no books.
fn accounts(state: &State) -> Vec<(AccountId, Account)> {
    let ids = (0..state.account_count()).map(AccountId);
    ids.filter_map(|id| Some((id, state.account(id)?)))
        .filter(|(_, one)| one.meter_of.is_none())
        .collect()
}
