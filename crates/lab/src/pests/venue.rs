//! The pests that have a venue's key. All that `wide` and `noops` send is valid, and costs far more to
//! execute or to hold than its bytes suggest. A `thief` spoils one id with each batch.

use std::sync::Arc;
use std::time::Duration;

use tidewater_client::{Fault, Remote};
use tidewater_node::wall_clock;
use tidewater_types::api::{Answer, Reply};
use tidewater_types::protocol::CYCLE_NONCES;
use tidewater_types::{
    AccountId, Batch, BatchTerms, Chain, MAX_BATCH_TRANSACTIONS, MAX_POSTINGS, Nonce, Posting,
    SecretKey, Transaction, VenueId,
};
use tidewater_workload::PestKind;

use super::STOLEN_NONCE;
use super::target::{PAUSE, Target};
use crate::check::HeldReceipt;

const WAIT: Duration = Duration::from_secs(10);
const VALID_FOR_MS: u64 = 60_000;
/// How many batches are on their way at once. Fourteen wide ones are about a megabyte.
const WIDE_BATCHES: usize = 14;
const NOOP_BATCHES: usize = 256;
const THIEF_BATCHES: usize = 8;

/// One stream of requests to one validator.
pub(super) struct HostileVenue {
    chain: Arc<Chain>,
    key: SecretKey,
    validator: Remote,
    kind: PestKind,
    next_nonce: Nonce,
    /// Sent until they are answered. Gaps in a venue's nonces would get its batches dropped, which
    /// is cheap.
    unanswered: Vec<Batch>,
}

impl HostileVenue {
    pub fn new(kind: PestKind, chain: Arc<Chain>, key: SecretKey, validator: Remote) -> Self {
        // Far from the trace's nonces, and from those of every other stream.
        let next_nonce = Nonce((1 << 62) + (rand::random::<u64>() >> 5));
        let next_nonce = if kind == PestKind::Thief { STOLEN_NONCE } else { next_nonce };
        Self { chain, key, validator, kind, next_nonce, unanswered: Vec::new() }
    }

    /// Keeps one request open for ever.
    pub async fn pester(mut self, target: &Target) {
        loop {
            self.top_up();
            let mut answered = vec![false; self.unanswered.len()];
            if self.submit(target, &mut answered).await.is_err() || answered.contains(&false) {
                tokio::time::sleep(PAUSE).await;
            }
            let mut answered = answered.into_iter();
            self.unanswered.retain(|_| answered.next() == Some(false));
        }
    }

    fn top_up(&mut self) {
        let (batches, transactions) = match self.kind {
            PestKind::Wide => (WIDE_BATCHES, vec![wide(&self.chain)]),
            PestKind::Thief => (THIEF_BATCHES, vec![Transaction::Noop {}]),
            _ => (NOOP_BATCHES, vec![Transaction::Noop {}; MAX_BATCH_TRANSACTIONS]),
        };
        while self.unanswered.len() < batches {
            let terms = BatchTerms {
                chain: self.chain.id(),
                venue: VenueId(self.chain.genesis().venues.len() as u16 - 1),
                first_nonce: self.next_nonce,
                deadline: Some((wall_clock() + VALID_FOR_MS).into()),
                after: None,
            };
            let batch = Batch::sign(&self.chain, &self.key, terms, &transactions);
            self.unanswered.push(batch.expect("it is well-formed"));
            let is_thief = self.kind == PestKind::Thief;
            let stride = if is_thief { CYCLE_NONCES } else { transactions.len() as u64 };
            self.next_nonce = self.next_nonce + stride;
        }
    }

    async fn submit(&self, target: &Target, answered: &mut [bool]) -> Result<(), Fault> {
        let bytes = self.unanswered.iter().map(|batch| batch.bytes().len()).sum();
        target.afford(bytes).await;
        target.findings().nuisance.requests += 1;
        target.findings().nuisance.sent_bytes += bytes as u64;
        let mut replies =
            self.validator.submit(self.unanswered.clone(), Duration::ZERO, WAIT).await?;
        target.findings().nuisance.granted += 1;

        let mut is_first = true;
        while let Some((index, reply)) = replies.next().await? {
            answered[index] = matches!(reply, Reply::Final(_));
            if let Reply::Final(Answer::Committed(receipt)) = reply {
                let mut findings = target.findings();
                findings.nuisance.receipts += 1;
                if std::mem::take(&mut is_first) {
                    let held = HeldReceipt::of(&receipt.certified.header, &receipt.result);
                    findings.receipts.push(held);
                }
            }
        }
        Ok(())
    }
}

/// As many postings as there may be, all over the ledger. They do not balance, so it fails and
/// changes nobody's money.
fn wide(chain: &Chain) -> Transaction {
    let accounts: u64 = chain.genesis().accounts.iter().map(|run| u64::from(run.count)).sum();
    let stride = (accounts / MAX_POSTINGS as u64).max(1) as u32;
    let posting = |number| Posting { account: AccountId(number as u32 * stride), delta: 1 };
    Transaction::Settle((0..MAX_POSTINGS).map(posting).collect())
}
