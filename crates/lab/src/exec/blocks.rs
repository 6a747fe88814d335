//! Cutting a trace into signed batches, as the venues would, and those into blocks of one size.

use anyhow::Result;
use rayon::prelude::*;
use tidewater_types::{
    Batch, BatchError, BatchTerms, Chain, Instruction, MAX_BATCH_TRANSACTIONS, Nonce, SecretKey,
    Time,
};
use tidewater_workload::{Line, Trace};

/// The trace's well-formed lines, in blocks of `block_size` transactions. The last may be smaller.
/// Each trade counts as one, and a `net` goes whole into the block in which it begins.
pub fn cut(
    trace: &Trace,
    block_size: usize,
    chain: &Chain,
    key: &SecretKey,
) -> Result<Vec<Vec<Batch>>> {
    let mut next_nonces = vec![Nonce(0); chain.genesis().venues.len()];
    let mut total = 0;
    let mut cutters = Vec::new();
    for line in trace.lines.iter().filter(|line| line.is_well_formed()) {
        let next_nonce = &mut next_nonces[line.venue.index()];
        let first_nonce = line
            .first_nonce
            .unwrap_or_else(|| std::mem::replace(next_nonce, *next_nonce + line.count as u64));
        cutters.push(Cutter { line, first_nonce, offset: total, block_size, chain, key });
        total += line.items;
    }
    let lines = cutters.par_iter().map(Cutter::batches).collect::<Result<Vec<_>>>()?;
    let mut blocks = vec![Vec::new(); total.div_ceil(block_size)];
    for (block, batch) in lines.into_iter().flatten() {
        blocks[block].push(batch);
    }
    blocks.retain(|block| !block.is_empty());
    Ok(blocks)
}

struct Cutter<'a> {
    line: &'a Line,
    first_nonce: Nonce,
    /// How many transactions of the trace come before the line.
    offset: usize,
    block_size: usize,
    chain: &'a Chain,
    key: &'a SecretKey,
}

impl Cutter<'_> {
    /// The line's batches, each with the number of its block.
    fn batches(&self) -> Result<Vec<(usize, Batch)>> {
        let transactions = self.line.transactions().unwrap_or_default();
        let cap = self.line.max_batch.unwrap_or(usize::MAX).clamp(1, MAX_BATCH_TRANSACTIONS);
        let (mut batches, mut done, mut items) = (Vec::new(), 0, self.offset);
        while done < transactions.len() {
            let room = self.block_size - items % self.block_size;
            let end = transactions.len().min(done + cap.min(room));
            let alone =
                transactions[done..end].iter().position(|one| one.transaction.needs_protocol_10());
            let end = alone.map_or(end, |at| done + at.max(1));
            let batch = self.sign_what_fits(done, &transactions[done..end])?;
            let block = items / self.block_size;
            (done, items) = (done + batch.count(), items + batch.item_count());
            batches.push((block, batch));
        }
        Ok(batches)
    }

    fn sign_what_fits(&self, done: usize, transactions: &[Instruction]) -> Result<Batch> {
        let first_nonce = self.first_nonce + done as u64;
        let terms = BatchTerms {
            chain: self.chain.id(),
            venue: self.line.venue,
            first_nonce,
            deadline: (!self.line.cosigners.is_empty()).then_some(Time::MAX),
            after: (self.line.ordered && done > 0).then(|| first_nonce - 1),
        };
        let cosigners = &self.line.cosigners;
        match Batch::draft(self.chain, self.key, terms, cosigners, transactions) {
            Err(BatchError::Oversized(_)) if transactions.len() > 1 => {
                self.sign_what_fits(done, &transactions[..transactions.len() / 2])
            }
            draft => Ok(cosigners.iter().fold(draft?, |batch, &cosigner| {
                batch.cosigned(self.chain, cosigner, self.key).expect("it is a cosigner")
            })),
        }
    }
}
