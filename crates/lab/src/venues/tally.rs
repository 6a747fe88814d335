//! Reduces what happened to each line of the trace to a small record for the report, and to
//! evidence for the checker.

use std::collections::BTreeMap;

use tidewater_workload::Line;

use super::Outlook;
use super::tap::{LineLog, Received};
use crate::check::Evidence;
use crate::record::{LastBatch, LineKind, LineRecord, VenuesRecord};

pub fn add_line(
    line: &Line,
    log: LineLog,
    outlook: &Outlook,
    record: &mut VenuesRecord,
    evidence: &mut Evidence,
) {
    let (clock, due_ms) = (&outlook.clock, line.at_ms as f64);
    let kind = match line.first_nonce {
        _ if log.refused => LineKind::Refused,
        Some(_) => LineKind::Forced,
        None if Some(line.venue) == outlook.hostile => LineKind::Hostile,
        None => LineKind::Ordinary,
    };
    let known_ms = |receipt: &Received| {
        let verified_ms = clock.ms_at(receipt.verified) as u64;
        outlook.first_seen_ms(receipt.held.height).map_or(verified_ms, |ms| ms.min(verified_ms))
    };
    let signed_ms = log.signed.map_or(due_ms, |at| clock.ms_at(at));
    record.lines.push(LineRecord {
        venue: line.venue,
        due_ms: line.at_ms,
        txs: line.items as u64,
        kind,
        first_commit_ms: log.receipts.iter().map(known_ms).min(),
        cycle_ms: log.finished.map(|at| ((clock.ms_at(at) - due_ms) * 10.0).ceil() / 10.0),
        last_batch: log.receipts.last().map(|Received { held, .. }| LastBatch {
            first_nonce: held.first_nonce,
            height: held.height,
            due: clock.timestamp(line.at_ms),
            signed_ms: signed_ms - due_ms,
        }),
    });

    record.trades_submitted += if kind == LineKind::Ordinary { line.trades as u64 } else { 0 };
    let is_timed = kind == LineKind::Ordinary && outlook.run.timed().contains(&line.at_ms);
    for receipt in &log.receipts {
        let verified_ms = clock.ms_at(receipt.verified);
        *record.committed.entry(verified_ms as u64).or_default() += receipt.txs;
        if is_timed {
            count(&mut record.tx_waits, verified_ms - due_ms, receipt.txs);
            let stamped_ms = clock.ms_of(receipt.timestamp).max(signed_ms).min(verified_ms);
            for (stage, ms) in [
                ("due_to_signed", signed_ms - due_ms),
                ("signed_to_timestamp", stamped_ms - signed_ms),
                ("timestamp_to_verified", verified_ms - stamped_ms),
            ] {
                count(record.stages.entry(stage.into()).or_default(), ms, 1);
            }
        }
    }
    if is_timed && log.finished.is_none() {
        let answered: u64 = log.receipts.iter().map(|receipt| receipt.txs).sum();
        record.tx_unanswered += (line.items as u64).saturating_sub(answered);
    }

    // A hostile venue is rightly told to retry, and that must not read as harm to the others.
    let whose = if kind == LineKind::Hostile { "hostile_" } else { "" };
    for (name, count) in log.counts {
        *record.client.entry(format!("{whose}{name}")).or_default() += count;
    }
    if let Some(error) = log.error {
        let warning = format!("venue {} gave up on a line: {error}", line.venue);
        if !record.warnings.contains(&warning) {
            record.warnings.push(warning);
        }
    }
    evidence.receipts.extend(log.receipts.iter().map(|receipt| receipt.held));
    evidence.denials.extend(log.denials);
    evidence.caught.extend(log.caught);
}

fn count(waits: &mut BTreeMap<u64, u64>, ms: f64, weight: u64) {
    *waits.entry(ms.ceil() as u64).or_default() += weight;
}
