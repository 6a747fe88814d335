//! Plays a trace open-loop: each line goes to its venue's client when it is due, come what may.
//!
//! The lab's own work on a line is kept off the runtime's workers, where it would delay other venues.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_client::{Cycle, Error, Settled, Settlement};
use tidewater_types::Nonce;
use tidewater_workload::Line;
use tokio::task::{JoinSet, block_in_place};

use super::tap::SharedLog;
use super::{Outlook, Player};
use crate::check::{Promise, Violation};

/// A line is expanded this long before it is due. A real venue already holds its transactions, so
/// that is not part of its wait. Cutting and signing are.
const EXPAND_AHEAD_MS: u64 = 100;
/// And a millisecond earlier for this many transactions, which take about a third of that.
const EXPANDED_IN_A_MS: u64 = 3000;
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A forced line that cannot commit is answered only once it has expired.
const FORCED_PATIENCE: Duration = Duration::from_secs(30);

/// A line, and what has become of it.
pub struct Played {
    pub line: Line,
    pub log: SharedLog,
}

/// Plays one venue's lines. Dropping the future abandons those that have no answer yet.
pub async fn play(player: Player, lines: Arc<[Played]>, outlook: Arc<Outlook>) {
    let (player, mut settling, mut nonce) = (Arc::new(player), JoinSet::new(), Nonce(0));
    for (index, Played { line, log }) in lines.iter().enumerate() {
        if line.venue != player.id {
            continue;
        }
        let ahead_ms = EXPAND_AHEAD_MS + line.count as u64 / EXPANDED_IN_A_MS;
        outlook.clock.reach(line.at_ms.saturating_sub(ahead_ms)).await;
        let cycle = block_in_place(|| cycle_of(line));
        outlook.clock.reach(line.at_ms).await;
        let Some(settlement) = begin(&player, cycle, nonce, log, &outlook).await else { continue };
        let (player, lines, outlook) = (player.clone(), lines.clone(), outlook.clone());
        settling.spawn(async move {
            settle(settlement, &lines[index], &player, nonce, &outlook).await;
        });
        nonce = nonce + if line.first_nonce.is_none() { line.count as u64 } else { 0 };
    }
    settling.join_all().await;
}

/// Hands a line to the client, or writes in its log why it cannot.
async fn begin(
    player: &Player,
    cycle: Option<Cycle>,
    nonce: Nonce,
    log: &SharedLog,
    outlook: &Outlook,
) -> Option<Settlement> {
    let sender = player.sender(nonce, outlook).await;
    let sender = sender.inspect_err(|error| log.lock().error = Some(error.to_string())).ok()?;
    let settlement = sender.zip(cycle).and_then(|(sender, cycle)| sender.settle(cycle).ok());
    log.lock().refused = settlement.is_none();
    settlement
}

fn cycle_of(line: &Line) -> Option<Cycle> {
    Some(Cycle {
        transactions: line.transactions().ok().filter(|transactions| !transactions.is_empty())?,
        ordered: line.ordered,
        max_batch: line.max_batch,
        first_nonce: line.first_nonce,
        via: line.via.clone(),
        cosigners: line.cosigners.clone(),
    })
}

/// A line that a change of key overtakes is signed again on the same nonces, so it is paid once.
async fn settle(
    settlement: Settlement,
    Played { line, log }: &Played,
    player: &Player,
    nonce: Nonce,
    outlook: &Outlook,
) {
    let mut ending = log.records(settlement).await;
    while matches!(ending, Err(Error::Rekeyed(_))) {
        let Some(again) = begin(player, cycle_of(line), nonce, log, outlook).await else { return };
        ending = log.records(again).await;
    }
    match ending {
        Ok(settled) => {
            let finished = Instant::now();
            let faithful = block_in_place(|| is_faithful(line, &settled));
            let mut log = log.lock();
            log.finished = Some(finished);
            if !faithful {
                let (venue, at_ms) = (line.venue, line.at_ms);
                let evidence =
                    format!("venue {venue}'s answers are not for its line of {at_ms} ms");
                log.caught.push(Violation { promise: Promise::AnswersHold, evidence });
            }
        }
        Err(error) => log.lock().error = Some(error.to_string()),
    }
}

/// Whether the answered batches hold just the line's transactions, in order, on consecutive nonces,
/// under its cosigners.
fn is_faithful(line: &Line, settled: &[Settled]) -> bool {
    let batches = || settled.iter().map(|settled| &settled.batch);
    let consecutive = (batches().zip(batches().skip(1)))
        .all(|(batch, next)| *batch.nonces().end() + 1 == next.terms().first_nonce);
    let sent = line.transactions().unwrap_or_default();
    let signed = batches().flat_map(|batch| batch.instructions());
    let cosigned = batches().all(|batch| *batch.signers().cosigners == line.cosigners);
    consecutive && cosigned && signed.eq(sent)
}

/// Waits until every line has its answer, or until nothing has come for `patience`.
pub async fn await_answers(mut open: Vec<&Played>, patience: Duration) {
    let mut last_news = Instant::now();
    loop {
        open.retain(|Played { log, .. }| {
            let log = log.lock();
            let news = log.finished.or(log.receipts.last().map(|receipt| receipt.verified));
            last_news = last_news.max(news.unwrap_or(last_news));
            log.finished.is_none() && log.error.is_none() && !log.refused
        });
        let only_forced = open.iter().all(|played| played.line.first_nonce.is_some());
        let patience = if only_forced { patience.min(FORCED_PATIENCE) } else { patience };
        if open.is_empty() || last_news.elapsed() >= patience {
            return;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
