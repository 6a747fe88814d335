//! The report in words, for the terminal and the top of the page.

use tidewater_workload::Outage;

use super::returns::Returns;
use super::{Conditions, Recovery, Report, Verdict, Waits};

impl Report {
    /// The main figures, for people.
    pub(super) fn headlines(&self) -> Vec<(&'static str, String)> {
        let Self { validators, accounts, cores, committed_tps, offered_tps, .. } = self;
        let waits =
            |Waits { p50, p99, max }| format!("p50 {p50:.0}, p99 {p99:.0}, max {max:.0} ms");
        let for_each = |share| format!("{share:.3} for each transaction");
        let mut headlines = self.introduction();
        headlines.extend([
            ("Size", format!("{validators} validators, {accounts} accounts, {cores} cores")),
            ("Committed", format!("{committed_tps:.0} tx/s of {offered_tps:.0} offered")),
            ("Cycle time", waits(self.cycle_ms)),
            ("Over the last 15 s", waits(self.last_15_s_cycle_ms)),
            ("Wait by transaction", waits(self.tx_ms)),
            ("Worst venue's p99", format!("{:.0} ms", self.worst_venue_p99_ms)),
            ("Longest stall", format!("{} ms", self.longest_stall_ms)),
            ("Unanswered lines", format!("{} of {}", self.unanswered, self.lines["all"])),
            ("CPU of the mean validator", format!("{:.2} µs a transaction", self.cpu_us_per_tx)),
            (
                "Busy cores",
                format!(
                    "{:.1}, of which the lab {:.1}",
                    self.cpu_cores["machines"], self.cpu_cores["lab"]
                ),
            ),
            ("Largest validator", format!("{:.0} MB", self.peak_rss_mb)),
            (
                "Sent, and written to disk",
                format!("{:.0} and {:.0} kB/s", self.sent_kb_s, self.disk_kb_s),
            ),
            ("Overhead of a vertex", format!("{:.0} bytes", self.vertex_overhead_bytes)),
            ("Duplicates", self.duplicate_share.map_or("not measured".into(), for_each)),
        ]);
        if let Some((netted, gross)) =
            self.shares.settled_share.zip(self.shares.gross_settled_share)
        {
            let [netted, gross] = [netted, gross].map(|share| 100.0 * share);
            headlines.push(("Trades settled", format!("{netted:.1}%, and {gross:.1}% if gross")));
        }
        if let Some(burst) = self.burst {
            headlines.push(("The burst", format!("{:.0} ms", burst.burst_ms)));
            headlines.push(("Beside the burst", waits(burst.beside_burst_ms)));
        }
        for (outage, Returns { returns, p50, p90, max, .. }) in &self.catch_up_s_by_kind {
            let name = match outage {
                Outage::Restart => "Catching up after a restart",
                Outage::Pause => "Catching up after a pause",
                Outage::Cut => "Catching up after a cut",
                Outage::Wipe => "Catching up after a wipe",
            };
            headlines.push((name, format!("p50 {p50}, p90 {p90}, max {max} s, of {returns}")));
        }
        for Recovery { first_receipt_ms, backlog_cleared_ms, .. } in &self.recoveries {
            let [first, last] = [first_receipt_ms, backlog_cleared_ms]
                .map(|ms| ms.map_or("never".into(), |ms| format!("in {ms} ms")));
            headlines
                .push(("After a heal", format!("first receipt {first}, backlog cleared {last}")));
        }
        if !self.lies.is_empty() {
            let each: Vec<_> =
                self.lies.iter().map(|(how, lies)| format!("{how} {lies}")).collect();
            headlines.push(("Lies", each.join(", ")));
        }
        if !self.pests.is_empty() {
            let each = self.pests.iter().map(|(kind, did)| format!("{kind} {}", did.requests));
            headlines.push(("Pests' requests", each.collect::<Vec<_>>().join(", ")));
        }
        headlines
    }

    fn introduction(&self) -> Vec<(&'static str, String)> {
        let Conditions { workload, seed, network, commit, machine, .. } = &self.conditions;
        let result = match self.result {
            Verdict::Passed => "passed",
            Verdict::Failed if self.violations.is_empty() => "FAILED",
            Verdict::Failed => "FAILED: a promise was broken",
            Verdict::CouldNotCheck => "COULD NOT CHECK: no promise was seen to break",
        };
        let seed = seed.map(|seed| format!(", seed {seed}")).unwrap_or_default();
        let threads = self.conditions.execution_threads;
        let signatures = if self.conditions.fast_signatures {
            "checked by quicker code that only a test chain may use"
        } else {
            "checked as on a real chain"
        };
        vec![
            ("Result", result.into()),
            ("Workload", format!("{workload}{seed}, on the network {network}")),
            ("Commit", commit.clone()),
            ("Machine", machine.clone()),
            ("Execution threads", threads.map_or("unknown".into(), |threads| threads.to_string())),
            ("Signatures", signatures.into()),
        ]
    }

    /// Violations, what could not be checked, and then warnings.
    pub(super) fn problems(&self) -> impl Iterator<Item = String> {
        let broken =
            self.violations.iter().map(|v| format!("violation of {:?}: {}", v.promise, v.evidence));
        let unchecked = self.unchecked.iter().map(|what| format!("could not check: {what}"));
        broken
            .chain(unchecked)
            .chain(self.warnings.iter().map(|warning| format!("warning: {warning}")))
    }
}
