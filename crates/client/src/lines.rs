//! What became of one line of a cycle, for anyone who may read its venue's receipts.
//!
//! A line is a transaction, except in a [netted cycle](CycleLine::trades_before), where it is a
//! trade. So what a number names can depend on the cycle's other batches.
//!
//! Invariant: an answer rests on the nonces that were used at one height, however many commit
//! while it is worked out.

use std::collections::BTreeMap;

use tidewater_types::api::{Lookup, NonceRead};
use tidewater_types::protocol::CYCLE_NONCES;
use tidewater_types::{
    Batch, CycleLine, Header, Height, Nonce, Outcome, Position, Receipt, Transaction, VenueId,
};

use crate::id::check_id;
use crate::{Client, Cycle, Error, Reads};

/// A transaction or a trade, as it is asked for.
#[derive(Clone, Copy, Debug)]
pub enum Sought {
    /// Whatever has this nonce. A `net` is taken whole.
    Nonce(Nonce),
    /// An id, and a line of its cycle from 1 to 2^20.
    Line(u64, u64),
}

/// What became of a line.
#[derive(Clone, Debug)]
pub enum LineFate {
    /// It committed, and was paid unless its outcome is a failure.
    Committed(Committed),
    /// This withdrawal took its place, so it is unpaid for good.
    Withdrawn(Receipt),
    /// The cycle ends before it, with this batch.
    NoSuchLine(Receipt),
    /// It had not committed by this height, and may yet.
    Undecided(Header),
    /// Only some nets of the cycle had committed by this height. They do not show whether the
    /// number names a trade or a transaction, and those have different fates.
    Unknown(Header),
}

/// A transaction or a trade that has committed.
#[derive(Clone, Debug)]
pub struct Committed {
    /// Its batch's.
    pub receipt: Receipt,
    /// Its transaction's place in that batch.
    pub index: usize,
    /// Its place in that `net`, if it is one trade.
    pub trade: Option<usize>,
    /// Its own.
    pub outcome: Outcome,
}

impl Committed {
    /// Its transaction's place in the log.
    pub fn position(&self) -> Position {
        self.receipt.result.first_position + self.index as u64
    }
}

impl Sought {
    /// A line of the cycle with this id, if there can be one.
    pub fn line(id: u64, line: u64) -> Result<Self, Error> {
        check_id(id)?;
        let is_in_range = (1..=CYCLE_NONCES).contains(&line);
        let refusal = Error::BadIds("a cycle's lines are numbered from 1 to 1048576");
        is_in_range.then_some(Self::Line(id, line)).ok_or(refusal)
    }

    /// The nonce that it has, unless it is a trade.
    pub fn nonce(self) -> Nonce {
        match self {
            Self::Nonce(nonce) => nonce,
            Self::Line(id, line) => *Nonce::all_of(id).start() + line.saturating_sub(1),
        }
    }
}

/// Whether a batch only uses nonces up. A cycle's batch may be one `noop` too. But an empty cycle
/// has its own digest, and no withdrawal has an `after` or a number of signing.
pub fn is_withdrawal(batch: &Batch) -> bool {
    let is_empty_cycle = |digest| Cycle::default().cut_for_id().is_ok_and(|it| it.1 == digest);
    batch.signature_count() == 1
        && (batch.signing(), batch.terms().after) == (0, None)
        && batch.instructions().eq([Transaction::Noop {}.into()])
        && !batch.part().is_some_and(|part| is_empty_cycle(part.cycle))
}

impl Client {
    /// What has become of a line by now. Only an answer that can still change waits for
    /// [`Client::latest_header`].
    pub async fn line(&self, venue: VenueId, sought: Sought) -> Result<LineFate, Error> {
        let look_up = || async {
            match self.at_least(Height(0)).line_and_finality(venue, sought).await? {
                (fate, true) => Ok(fate),
                _ => self.now().await?.line(venue, sought).await,
            }
        };
        self.in_one_history(look_up).await
    }
}

impl Reads<'_> {
    /// What had become of a line. It is [`Error::UsedBefore`] if the line seems unpaid, and an
    /// earlier release may have freed its id after paying it.
    pub async fn line(self, venue: VenueId, sought: Sought) -> Result<LineFate, Error> {
        Ok(self.line_and_finality(venue, sought).await?.0)
    }

    async fn line_and_finality(
        self,
        venue: VenueId,
        sought: Sought,
    ) -> Result<(LineFate, bool), Error> {
        let mut id = Id { reads: self, venue, leaf: None, found: BTreeMap::new() };
        let fate = id.fate(sought).await?;
        if let LineFate::Withdrawn(receipt) | LineFate::NoSuchLine(receipt) = &fate {
            let (number, header) = (sought.nonce().cycle(), &receipt.certified.header);
            if self.client.may_have_freed(venue, number, header)
                || self.client.may_have_forgotten(venue, number).await?
            {
                return Err(Error::UsedBefore(number));
            }
        }
        let is_final = matches!(fate, LineFate::Committed(_)) || id.leaf.is_none();
        Ok((fate, is_final))
    }
}

/// What has become of a nonce.
#[derive(Clone)]
enum Use {
    Unused(Header),
    Withdrawal(Receipt),
    Batch(Receipt),
}

/// What the used nonces of an id show of its cycle.
enum Shape {
    /// Its lines are its transactions.
    Plain,
    /// It is these nets, and nothing else.
    Netted(Vec<Receipt>),
    /// It may be either. Under both, no line above this one has committed.
    Either(u64),
}

/// One id, while it is read.
struct Id<'a> {
    reads: Reads<'a>,
    venue: VenueId,
    /// The first proof that a nonce was unused. No read goes back behind an earlier one, so every
    /// receipt so far is of its height or below, and any nonce that it lacks counts as unused.
    leaf: Option<NonceRead>,
    /// By the last nonce that each took.
    found: BTreeMap<Nonce, Use>,
}

impl Id<'_> {
    async fn fate(&mut self, sought: Sought) -> Result<LineFate, Error> {
        let nonce = sought.nonce();
        let own = self.use_of(nonce).await?;
        if let Sought::Line(id, line) = sought {
            let shape = match &own {
                Use::Batch(receipt) if receipt.result.trade_count().is_none() => Shape::Plain,
                // The one batch of a co-signed trade uses up a cosigner's whole id.
                Use::Batch(it) if it.result.venue != self.venue => Shape::Netted(vec![it.clone()]),
                _ => self.shape(id).await?,
            };
            match shape {
                Shape::Netted(nets) => return Ok(fate_of_trade(nets, line - 1)),
                Shape::Either(reach) if line <= reach => {
                    return Ok(LineFate::Unknown(self.header()));
                }
                Shape::Either(_) | Shape::Plain => {}
            }
        }
        Ok(match own {
            Use::Unused(header) => LineFate::Undecided(header),
            Use::Withdrawal(receipt) => LineFate::Withdrawn(receipt),
            Use::Batch(receipt) => {
                let result = &receipt.result;
                let is_own = result.venue == self.venue;
                let index = if is_own { nonce.since(result.first_nonce) } else { nonce.index() };
                match result.outcomes.get(index as usize) {
                    None => LineFate::NoSuchLine(receipt),
                    Some(outcome) => {
                        let index = index as usize;
                        LineFate::Committed(Committed { receipt, index, trade: None, outcome })
                    }
                }
            }
        })
    }

    /// Goes through the id's batches, until one is not a net.
    async fn shape(&mut self, id: u64) -> Result<Shape, Error> {
        let (first, last) = Nonce::all_of(id).into_inner();
        let (mut nets, mut next) = (Vec::new(), Some(first));
        while let Some(nonce) = next {
            next = match self.use_of(nonce).await? {
                Use::Unused(_) => {
                    let used = self.leaf.iter().flat_map(|read| read.proof.leaf.used.runs());
                    used.map(|run| *run.start()).find(|&start| start > nonce && start <= last)
                }
                Use::Withdrawal(receipt) => {
                    Some(*receipt.result.nonces().end()).filter(|&end| end < last).map(|it| it + 1)
                }
                Use::Batch(receipt) => {
                    if receipt.result.trade_count().is_none()
                        || nonce.index() >= CycleLine::MOST_NETS
                    {
                        return Ok(Shape::Plain);
                    }
                    let is_last = receipt.result.spare > 0;
                    nets.push(receipt);
                    (!is_last).then(|| nonce + 1)
                }
            };
        }
        let results = || nets.iter().map(|net| &net.result);
        if CycleLine::trades_before(results()).first().is_some_and(Option::is_some) {
            return Ok(Shape::Netted(nets));
        }
        // Behind a net that has not committed, a trade may have any number.
        let has_gap = (0..).zip(results()).any(|(at, net)| net.first_nonce.index() != at);
        let trades = results().filter_map(|net| net.trade_count()).sum();
        Ok(Shape::Either(if has_gap { u64::MAX } else { trades }))
    }

    async fn use_of(&mut self, nonce: Nonce) -> Result<Use, Error> {
        if let Some(read) = self.leaf.as_ref().filter(|it| !it.proof.leaf.used.contains(nonce)) {
            return Ok(Use::Unused(read.certified.header));
        }
        if let Some((_, known @ (Use::Batch(it) | Use::Withdrawal(it)))) =
            self.found.range(nonce..).next()
            && it.result.took(self.venue, nonce..=nonce)
        {
            return Ok(known.clone());
        }
        let receipt = match self.reads.lookup(self.venue, nonce).await? {
            Lookup::Committed(receipt) => receipt,
            // Only a hand-over can free a nonce that the leaf has.
            Lookup::Unused(_) if self.leaf.is_some() => return Err(Error::NotHeld),
            Lookup::Unused(read) => {
                return Ok(Use::Unused(self.leaf.insert(read).certified.header));
            }
        };
        let (result, client) = (&receipt.result, self.reads.client);
        let last = if result.venue == self.venue { *result.nonces().end() } else { nonce };
        // A withdrawal has the result of any one payment, so only its batch can tell.
        let is_like_one = result.numbers.is_empty() && result.outcomes.iter().eq([Outcome::Ok]);
        let found =
            match is_like_one && is_withdrawal(&client.batch_in(self.venue, &receipt).await?) {
                true => Use::Withdrawal(receipt),
                false => Use::Batch(receipt),
            };
        self.found.insert(last, found.clone());
        Ok(found)
    }

    /// The height that the answer is of.
    fn header(&self) -> Header {
        let receipts = self.found.values().map(|found| match found {
            Use::Unused(header) => *header,
            Use::Batch(receipt) | Use::Withdrawal(receipt) => receipt.certified.header,
        });
        let all = receipts.chain(self.leaf.as_ref().map(|read| read.certified.header));
        all.max_by_key(|header| header.height).expect("a nonce has been looked up")
    }
}

/// That of the trade which has `before` others ahead of it in these nets.
fn fate_of_trade(nets: Vec<Receipt>, mut before: u64) -> LineFate {
    let last = nets.last().expect("a netted cycle has a net").clone();
    for receipt in nets {
        let trades = receipt.result.outcomes.items();
        if let Some(outcome) = trades.get(before as usize) {
            let trade = Some(before as usize);
            return LineFate::Committed(Committed { receipt, index: 0, trade, outcome });
        }
        before -= trades.len() as u64;
    }
    LineFate::NoSuchLine(last)
}
