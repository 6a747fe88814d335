//! Netting a cycle of trades: filling consecutive `net`s with them, and reading each one's outcome.
//!
//! Where the slices are cut is part of the cycle's digest, so it depends on nothing but the trades.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_types::protocol::slices::{MAX_NET_WEIGHT, MAX_SLICES};
use tidewater_types::protocol::{SIGNATURE_WEIGHT, TRANSACTION_WEIGHT};
use tidewater_types::{
    Batch, Draw, Instruction, MAX_BATCH_BYTES, MAX_NET_POSTINGS, MAX_NET_TRADES, Malformed,
    NET_ITEM_WEIGHT, Net, Netted, Nonce, Outcome, Slice, Transaction, UsedNonces, Wire,
};
use tokio::time::sleep;

use super::Venue;
use super::cycles::digest_of;
use crate::cycle::MOST_ENVELOPE_BYTES;
use crate::sender::{Signatory, missing};
use crate::{Cycle, Error, Settled};

/// The bytes that a slice's trades may take, whoever signs it. Its tag and their count take five.
const SLICE_BYTES: usize = MAX_BATCH_BYTES - MOST_ENVELOPE_BYTES - 5;
/// Most nets have committed by then, and need no look.
const LOOK_FOR_A_SPLIT_EVERY: Duration = Duration::from_secs(3);

impl Cycle {
    /// A cycle that nets `trades`, each of which must be a `settle`.
    ///
    /// Trades that do not fit one `net` go as **slices**, which are netted as one and commit
    /// together or not at all. If they are too many for that, it needs [`Cycle::in_parts`].
    pub fn netting(trades: &[Instruction]) -> Result<Self, Error> {
        let (mut slices, mut encoded, mut bytes) = (Vec::<Net>::new(), Vec::new(), 0);
        for (index, trade) in trades.iter().enumerate() {
            let malformed = |why: Malformed| Error::Malformed(index, why);
            trade.check().map_err(malformed)?;
            let mut postings = 0;
            trade.transaction.as_ref().for_each_account(|_| postings += 1);
            encoded.clear();
            trade.put(&mut encoded);
            bytes += encoded.len();
            let has_room = |net: &Net| {
                net.trade_count() < MAX_NET_TRADES
                    && net.postings().len() + postings <= MAX_NET_POSTINGS
                    && bytes <= SLICE_BYTES
            };
            if !slices.last().is_some_and(has_room) {
                slices.push(Net::default());
                bytes = encoded.len();
            }
            slices.last_mut().expect("there is one now").push(trade).map_err(malformed)?;
        }
        Ok(Self {
            joins_nets: true,
            ..Self::new(slices.into_iter().map(Transaction::from).collect())
        })
    }

    /// The place of the transaction at `index` among consecutive nets, if they are netted as one.
    pub fn slice_at(&self, index: usize) -> Option<Slice> {
        let (earlier, rest) = self.transactions.split_at(index);
        let left = rest.iter().take_while(|one| self.is_tied(one)).count();
        let index = earlier.iter().rev().take_while(|one| left > 0 && self.is_tied(one)).count();
        let count = u8::try_from(index + left).unwrap_or(u8::MAX);
        (count > 1).then_some(Slice { index: index as u8, count })
    }

    /// The same without its leave to go in parts, unless it needs that.
    pub(crate) fn whole_if_it_fits(self) -> Self {
        let (may_part, whole) = (self.in_parts, Self { in_parts: false, ..self });
        Self { in_parts: may_part && whole.check_whole().is_err(), ..whole }
    }

    fn is_tied(&self, one: &Instruction) -> bool {
        self.joins_nets && !self.in_parts && matches!(one.transaction, Transaction::Net(_))
    }

    fn sliced_nets(&self) -> impl Iterator<Item = &[Instruction]> {
        let runs = self.transactions.chunk_by(|one, next| self.is_tied(one) && self.is_tied(next));
        runs.filter(|run| run.len() > 1)
    }

    /// Refuses a net that is too large to commit whole.
    pub(crate) fn check_size(&self) -> Result<(), Error> {
        let fits = |slices: &[Instruction]| {
            slices.len() <= MAX_SLICES
                && slices.iter().map(most_weight).sum::<usize>() <= MAX_NET_WEIGHT
        };
        if self.sliced_nets().all(fits) {
            return Ok(());
        }
        Err(Error::BadCycle(
            "it is over the limit of one net, which is 20 MiB of weight in 64 slices: 100,000 trades \
             of four postings, or about 175,000 with short references. This call signed nothing. \
             Net fewer trades, or allow parts (`--in-parts`, or `in_parts`), in which a trade that \
             the whole net covers may fail",
        ))
    }

    /// Refuses a net that the ledger could not commit whole.
    pub(crate) fn check_whole(&self) -> Result<(), Error> {
        self.check_size()?;
        if self.cosigners.is_empty() || self.sliced_nets().next().is_none() {
            return Ok(());
        }
        Err(Error::BadCycle(
            "a co-signed net holds at most 8,192 trades, 32,768 postings and 256 KiB. This call \
             signed nothing. Net fewer trades, or allow parts (`--in-parts`, or `in_parts`), in \
             which a trade that the whole net covers may fail",
        ))
    }
}

/// The most that the batch of a slice can weigh.
fn most_weight(slice: &Instruction) -> usize {
    let Transaction::Net(net) = &slice.transaction else { unreachable!("a slice is a net") };
    let items = NET_ITEM_WEIGHT as usize * (net.trade_count() + net.postings().len());
    let envelope = MOST_ENVELOPE_BYTES + (SIGNATURE_WEIGHT + TRANSACTION_WEIGHT) as usize;
    envelope + slice.encode().len() + items
}

impl Venue {
    /// Nets `trades` at most once for `id`, as [`Venue::settle`] settles [`Cycle::netting`].
    ///
    /// A trade that fails has moved nothing, and its failure is final for this id. To try it
    /// again, put it in a cycle with a new id.
    pub async fn net(&self, id: u64, trades: &[Instruction]) -> Result<Netting, Error> {
        let cycle = self.checking_refusal(id, Cycle::netting(trades)).await?;
        self.settle(id, cycle).await.map(|slices| Netting { slices })
    }

    /// Waits until a signing in parts has paid some of a net's slices, so that the others can never
    /// commit as they are. It gives `batches` with those signed again.
    pub(super) async fn once_split(&self, batches: &[Batch]) -> Result<Vec<Batch>, Error> {
        let Some(first) = batches.iter().find_map(Batch::slice) else {
            return std::future::pending().await;
        };
        // If the first slices are not here, the journal has their receipts.
        let mut pause = if first.index > 0 { Duration::ZERO } else { LOOK_FOR_A_SPLIT_EVERY };
        loop {
            sleep(std::mem::replace(&mut pause, LOOK_FOR_A_SPLIT_EVERY)).await;
            let Ok(read) = self.latest_leaf().await else { continue };
            let (leaf, used) = (&read.proof.leaf, &read.proof.leaf.used);
            let mut nets = missing(leaf, batches).filter_map(net_of);
            let Some(net) = nets.find(|net| used.overlaps(net.clone())) else { continue };
            let (first, id) = (*net.start(), net.start().cycle());
            match leaf.open_cycle(id) {
                Some(open) if open == digest_of(batches) => {}
                // Another cycle or a withdrawal has the id, and sending finds that out.
                Some(_) => continue,
                None => return Err(Error::Stranded(first)),
            }
            let taken = (first.0..=net.end().0).map(Nonce).filter(|&it| used.contains(it));
            match self
                .committed_batches_of(id, &Vec::from_iter(taken.map(|it| it..=it)), &[], &[])
                .await
            {
                Ok(committed_batches)
                    if committed_batches.iter().any(|it| !is_part_of_a_net(&it.batch)) =>
                {
                    return Err(Error::Stranded(first));
                }
                Ok(_) | Err(Error::NotHeld) => {
                    return self.with_rest_of(&net, batches, used).await;
                }
                Err(_) => {}
            }
        }
    }

    /// Signs the unpaid slices of `net` again: as one net if they are consecutive, or else apart.
    async fn with_rest_of(
        &self,
        net: &RangeInclusive<Nonce>,
        batches: &[Batch],
        used: &UsedNonces,
    ) -> Result<Vec<Batch>, Error> {
        let nonces = batches.iter().map(|batch| batch.terms().first_nonce);
        let rest = Vec::from_iter(nonces.filter(|it| net.contains(it) && !used.contains(*it)));
        let is_one = rest.len() > 1 && rest.is_sorted_by(|&below, &above| below + 1 == above);
        let batches = batches.to_vec();
        let sign_all = move |signatory: &Signatory| {
            let sign = |batch: Batch| match rest.binary_search(&batch.terms().first_nonce) {
                Ok(index) => {
                    let slice = Slice { index: index as u8, count: rest.len() as u8 };
                    signatory.with_slice(&batch, is_one.then_some(slice))
                }
                Err(_) => Ok(batch),
            };
            batches.into_iter().map(sign).collect()
        };
        self.0.sender.in_turn(sign_all).await
    }
}

/// The nonces of the net that `batch` is a slice of.
fn net_of(batch: &Batch) -> Option<RangeInclusive<Nonce>> {
    let Slice { index, count } = batch.slice()?;
    let first = batch.terms().first_nonce - u64::from(index);
    Some(first..=first + u64::from(count - 1))
}

/// Whether a signing in parts may have made it.
fn is_part_of_a_net(batch: &Batch) -> bool {
    batch.part().is_some() && batch.is_net()
}

/// What became of a netted cycle.
#[derive(Clone, Debug)]
pub struct Netting {
    /// Each slice's batch with its verified final answer, in order.
    pub slices: Vec<Settled>,
}

impl Netting {
    /// Each trade's outcome, in the cycle's order. It is `None` where the slice did not commit, as
    /// when the id was withdrawn.
    pub fn outcomes(&self) -> Vec<Option<Outcome>> {
        let mut outcomes = Vec::new();
        for slice in &self.slices {
            let end = outcomes.len() + slice.batch.trade_count();
            outcomes.extend(netted(slice).iter().flat_map(|netted| netted.trades.iter()).map(Some));
            outcomes.resize(end, None);
        }
        outcomes
    }

    /// What funders paid to cover the net positions. A trade that settled by itself has its own
    /// draws in its outcome.
    pub fn draws(&self) -> Vec<Draw> {
        self.slices.iter().filter_map(netted).flat_map(|netted| netted.draws).collect()
    }
}

fn netted(slice: &Settled) -> Option<Netted> {
    match slice.receipt()?.result.outcomes.get(0)? {
        Outcome::Netted(netted) => Some(*netted),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{AccountId, MAX_COSIGNERS, MAX_POSTINGS, Posting, Reference, VenueId};

    use super::*;

    fn trade(postings: usize, delta: i64, reference: &str) -> Instruction {
        let posting = |n| Posting { account: AccountId(u32::MAX - n as u32), delta };
        let transaction = Transaction::Settle((0..postings).map(posting).collect());
        Instruction { transaction, reference: Reference::new(reference).ok() }
    }

    #[test]
    fn slices_keep_every_trade_in_order_and_each_is_as_full_as_a_batch_allows() {
        let long = "x".repeat(64);
        for trades in [
            vec![trade(2, 1, ""); 20_000],
            vec![trade(5, 1, ""); 20_000],
            Vec::from_iter((0..20_000).map(|n| trade(2 + n % 3, 1 << 40, &format!("T-{n}")))),
            vec![trade(MAX_POSTINGS, i64::MAX, &long); 3],
        ] {
            let cosigners = Vec::from_iter((1..=MAX_COSIGNERS as u16).map(VenueId));
            let mut cycle = Cycle { cosigners, ..Cycle::netting(&trades).unwrap() };
            assert_eq!(cycle.cut_for_id().unwrap().0.len(), cycle.transactions.len());
            let mut rest = &trades[..];
            for slice in &cycle.transactions {
                let Transaction::Net(net) = &slice.transaction else { panic!("{slice:?}") };
                let own = rest.split_off(..net.trade_count()).unwrap();
                assert!(net.trades().map(|one| one.to_instruction()).eq(own.iter().cloned()));
                let fits = |net: Net| {
                    net.check().is_ok() && Transaction::from(net).encode().len() <= SLICE_BYTES + 3
                };
                let mut fuller = (**net).clone();
                assert!(fits(fuller.clone()));
                assert!(rest.first().is_none_or(|next| fuller.push(next).is_ok() && !fits(fuller)));
            }
            assert!(rest.is_empty());
        }
    }

    #[test]
    fn any_100_000_trades_of_four_postings_fit_one_net_and_a_larger_one_needs_parts() {
        let cycle = |trade, count| Cycle::netting(&vec![trade; count]).unwrap();
        assert!(cycle(trade(4, i64::MAX, &"x".repeat(64)), 100_000).check_size().is_ok());
        assert!(cycle(trade(4, 1, "T-123456"), 175_000).check_size().is_ok());
        let larger = cycle(trade(4, 1, ""), 250_000);
        assert!(larger.check_size().unwrap_err().to_string().contains("100,000 trades"));
        let in_parts = Cycle { in_parts: true, ..larger }.whole_if_it_fits();
        assert!(in_parts.check_size().is_ok() && in_parts.slice_at(1).is_none());
    }

    #[test]
    fn lines_that_are_nets_stay_apart_however_many_are_adjacent() {
        let net = Cycle::netting(&[trade(2, 1, "")]).unwrap().transactions.remove(0);
        let cycle = Cycle::new(vec![net; MAX_SLICES + 1]);
        assert!(cycle.check_size().is_ok() && cycle.slice_at(1).is_none());
    }

    #[test]
    fn a_trade_that_is_malformed_or_no_settle_is_named() {
        for bad in [trade(1, 1, ""), Transaction::Noop {}.into()] {
            let refused = Cycle::netting(&[trade(2, 1, ""), bad]);
            assert!(matches!(refused, Err(Error::Malformed(1, _))));
        }
    }
}
