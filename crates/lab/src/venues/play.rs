//! Plays a trace open-loop: each line goes to its venue's client when it is due, unless the disk
//! has no room for it. Its wait counts from when it was due.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_client::{Cycle, Error, Sender, Settled, Settlement};
use tidewater_types::VenueId;
use tidewater_workload::Line;
use tokio::sync::oneshot;
use tokio::task::{JoinSet, spawn_blocking};

use super::Ration;
use super::tap::SharedLog;
use crate::check::{Promise, Violation};
use crate::clock::RunClock;

/// A line is expanded this long before it is due. A real venue already holds its transactions, so
/// that is not part of its wait. Cutting and signing are.
const EXPAND_AHEAD_MS: u64 = 100;
/// A longer line is expanded on a thread of its own, and a millisecond sooner for each so many
/// transactions. It would otherwise be late, and hold up other venues' clients.
const LONG_LINE: usize = 10_000;
const EXPANDED_IN_A_MS: u64 = 1000;
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A forced line that cannot commit may wait for ever.
const FORCED_PATIENCE: Duration = Duration::from_secs(30);

/// A line, and what has become of it.
pub struct Played {
    pub line: Line,
    pub log: SharedLog,
}

/// Plays one venue's lines. Dropping the future abandons those that have no answer yet.
pub async fn play(
    id: VenueId,
    venue: Sender,
    lines: Arc<[Played]>,
    clock: RunClock,
    ration: Arc<Ration>,
) {
    let mut settling = JoinSet::new();
    let own = lines.iter().enumerate().filter(|(_, played)| played.line.venue == id);
    let mut expanding = JoinSet::new();
    let mut expand_if_long = |line: &Line, index| {
        let (expanded, cycle) = oneshot::channel();
        let expand = expand_ahead(lines.clone(), index, clock);
        (line.items > LONG_LINE).then(|| {
            expanding.spawn(async { _ = expanded.send(expand.await) });
            cycle
        })
    };
    let own =
        Vec::from_iter(own.map(|(at, played)| (at, played, expand_if_long(&played.line, at))));
    for (index, Played { line, log }, long) in own {
        clock.reach(line.at_ms.saturating_sub(EXPAND_AHEAD_MS)).await;
        let cycle = match long {
            Some(cycle) => cycle.await.expect("expanding does not panic"),
            None => cycle_of(line),
        };
        clock.reach(line.at_ms).await;
        let (count, ration) = (line.items as u64, ration.clone());
        ration.take(count).await;
        let send = |cycle| match line.id {
            Some(id) => venue.settle_as(id, cycle),
            None => venue.settle(cycle),
        };
        let Some(settlement) = cycle.and_then(|cycle| send(cycle).ok()) else {
            log.lock().refused = true;
            ration.give_back(count);
            continue;
        };
        let settled = settle(settlement, lines.clone(), index);
        settling.spawn(async move {
            settled.await;
            ration.give_back(count);
        });
    }
    settling.join_all().await;
}

async fn expand_ahead(lines: Arc<[Played]>, index: usize, clock: RunClock) -> Option<Cycle> {
    let line = &lines[index].line;
    let ahead_ms = EXPAND_AHEAD_MS + line.items as u64 / EXPANDED_IN_A_MS;
    clock.reach(line.at_ms.saturating_sub(ahead_ms)).await;
    spawn_blocking(move || cycle_of(&lines[index].line)).await.expect("expanding does not panic")
}

fn cycle_of(line: &Line) -> Option<Cycle> {
    Some(Cycle {
        not_after: None,
        transactions: line.transactions().ok().filter(|transactions| !transactions.is_empty())?,
        ordered: line.ordered,
        joins_nets: true,
        in_parts: false,
        max_batch: line.max_batch,
        first_nonce: line.first_nonce,
        via: line.via.clone(),
        cosigners: line.cosigners.clone(),
    })
}

async fn settle(settlement: Settlement, lines: Arc<[Played]>, index: usize) {
    let Played { line, log } = &lines[index];
    match log.records(settlement).await {
        Ok(settled) => {
            let finished = Instant::now();
            let lines = lines.clone();
            let faithful = spawn_blocking(move || is_faithful(&lines[index].line, &settled));
            let faithful = faithful.await.expect("comparing does not panic");
            let mut log = log.lock();
            log.finished = Some(finished);
            if !faithful {
                let (venue, at_ms) = (line.venue, line.at_ms);
                let evidence =
                    format!("venue {venue}'s answers are not for its line of {at_ms} ms");
                log.caught.push(Violation { promise: Promise::AnswersHold, evidence });
            }
        }
        // Its own choice of nonces is proved to keep it out, which is all the answer that it can get.
        Err(Error::TooManyRuns(_) | Error::Stranded(_) | Error::AboveCeiling { .. })
            if line.first_nonce.is_some() =>
        {
            log.lock().finished = Some(Instant::now());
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
