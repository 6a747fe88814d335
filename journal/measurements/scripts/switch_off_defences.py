#!/usr/bin/env python3
"""Adds a switch to each defence of journal/designs/default-core.md, so that one build shows what fails without it.

It edits the working tree, so run it on a clean one and never commit the result:

    journal/measurements/scripts/switch_off_defences.py
    OFF=suspects cargo test --profile checked -p tidewater-validator --lib --test validator
    OFF=suspects,spread cargo run --profile checked -p tidewater-lab -- measure withhold --validators 31 --scaled
    git checkout crates
"""

import sys
from pathlib import Path

# The switch, its file, and a piece of code before and after. `OFF` stands for the switch being thrown.
SWITCHES = [
    ("light", "dag/bounded/light.rs", "*total <= self.share &&", "(OFF || *total <= self.share) &&"),
    ("slow-path", "dag/ordering/mod.rs", "if let Some(pacemaker) = &self.proposer.pacemaker {", "if let Some(pacemaker) = &self.proposer.pacemaker && !OFF {"),
    ("convictions", "peers/convictions.rs", "period(round) + 1 >= self.period\n", "!OFF && period(round) + 1 >= self.period\n"),
    ("excuse", "dag/bounded/light.rs", "(!has_excuse || was_told(graph, node, id))", "(!has_excuse || !OFF && was_told(graph, node, id))"),
    ("twins", "dag/sync/equivocations.rs", "self.used[peer.index()] < self.limit", "OFF || self.used[peer.index()] < self.limit"),
    ("twin-rate", "dag/sync/intake.rs", "&& !budget.allows(cx.now) =>", "&& !OFF && !budget.allows(cx.now) =>"),
    ("vouched", "dag/sync/serve.rs", "place) || is_just_above(node)", "place) || OFF || is_just_above(node)"),
    ("horizon", "dag/sync/intake.rs", "&& round <= graph.top() + HORIZON_ROUNDS", "&& (OFF || round <= graph.top() + HORIZON_ROUNDS)"),
    ("horizon", "dag/sync/intake.rs", "round > top + HORIZON_ROUNDS", "!OFF && round > top + HORIZON_ROUNDS"),
    ("slower-rounds", "dag/proposer/lockstep.rs", "let depth = orderer", "if OFF { return None; }\nlet depth = orderer"),
    ("parking", "dag/sync/parking.rs", "pub(crate) fn new(committee: Committee, share_bytes: usize) -> Self {", "pub(crate) fn new(committee: Committee, share_bytes: usize) -> Self {\nlet share_bytes = if OFF { 1 << 40 } else { share_bytes };"),
    ("relay-steps", "dag/sync/intake.rs", "while screened <", "while OFF || screened <"),
    ("parcel-steps", "data/parcels/mod.rs", "if capacity == 0 {", "if capacity == 0 && !OFF {"),
    ("serving", "dag/sync/serve.rs", "peer.relayed_out.wait(now).max(", "if OFF { return Duration::ZERO; }\npeer.relayed_out.wait(now).max("),
    ("serving", "data/parcels/fetch.rs", "while budget.allows(cx.now)", "while (OFF || budget.allows(cx.now))"),
    ("vertex-fetch", "dag/sync/fetch.rs", "if peers >= ASKED_AT_ONCE =>", "if peers >= ASKED_AT_ONCE && !OFF =>"),
    ("parcel-fetch", "data/parcels/fetch.rs", "want.asked = (2 * want.asked)", "want.asked = (if OFF { usize::MAX } else { 2 * want.asked })"),
    ("suspects", "dag/proposer/suspects.rs", "if accusers >=", "if !OFF && accusers >="),
    ("ignoring", "peers/standing.rs", "now < self.ignored_until", "!OFF && now < self.ignored_until"),
    ("spread", "dag/sync/push.rs", "if !of_own\n", "if OFF || !of_own\n"),
    ("push", "dag/sync/push.rs", "filter(|_| !self.fetched.is_empty())", "filter(|_| !OFF && !self.fetched.is_empty())"),
    ("later-vertices", "dag/sync/serve.rs", "if is_whole && (1..=", "if !OFF && is_whole && (1..="),
    ("strikes", "../../consensus/src/leaders/mod.rs", "strikes.saturating_add(1)", "strikes.saturating_add(u32::from(!OFF))"),
    ("review", "../../consensus/src/leaders/mod.rs", "if self.after.0 < SETTLING_ROUNDS", "if !OFF && self.after.0 < SETTLING_ROUNDS"),
    ("complaints", "dag/proposer/complaints.rs", "self.failed.extend(failed.iter()", "self.failed.extend(failed.iter().filter(|_| !OFF)"),
    ("complaints", "dag/proposer/complaints.rs", "} else if now - since >", "} else if !OFF && now - since >"),
    ("silence", "dag/ordering/mod.rs", "silent_since.unwrap_or_default()", "silent_since.filter(|_| !OFF).unwrap_or_default()"),
    ("backoff", "dag/proposer/backoff.rs", "1 << self.doublings", "if OFF { 1 } else { 1 << self.doublings }"),
    ("votes", "dag/proposer/pacemaker.rs", "|| parents.could_improve(", "|| !OFF && parents.could_improve("),
    ("critical", "dag/proposer/mod.rs", "if is_critical {", "if is_critical && !OFF {"),
    ("scarce", "../../consensus/src/availability/readiness.rs", "let mut room = self.room;", "let mut room = if OFF { u64::MAX } else { self.room };"),
    ("round-robin", "../../consensus/src/availability/round_robin.rs", "let lead = lead + u64::from(parcel.weight);", "let lead = if OFF { lead } else { lead + u64::from(parcel.weight) };"),
    ("unordered", "data/parcels/mod.rs", "has_waste| weights[id.index()] < limit &&", "has_waste| (OFF || weights[id.index()] < limit) &&"),
    ("waste", "data/parcels/mod.rs", "&Context| cx.peers.get(id).waste", "&Context| OFF || cx.peers.get(id).waste"),
    ("debtors", "data/parcels/mod.rs", "|| !self.shows_waste(", "|| !OFF && !self.shows_waste("),
    ("standbys", "data/mempool/queue/mod.rs", "    match elsewhere {", "if OFF && !hold.is_zero() { return None; }\nmatch elsewhere {"),
    ("window", "data/mempool/window.rs", "(self.weight.saturating_sub(", "if OFF { return (1 << 40, true); }\n(self.weight.saturating_sub("),
    ("lead", "data/mempool/window.rs", "        self.lead\n", "if OFF { 0 } else { self.lead }\n"),
    ("uplink", "data/mempool/uplink.rs", "self.budget.left(now)", "if OFF { 1 << 40 } else { self.budget.left(now) }"),
    ("fair-queue", "data/mempool/queue/mod.rs", "if line.map_or(0, |line| line.weight) >= most", "if (if OFF { self.weight >= self.capacity } else { line.map_or(0, |line| line.weight) >= most })"),
    ("rate-limiter", "data/mempool/rate_limiter/mod.rs", "/ share + ahead < limit", "/ share + ahead < limit || OFF"),
    ("back-pressure", "finality/mod.rs", "(self.executing.len() as u64) <", "OFF || (self.executing.len() as u64) <"),
    ("sources", "fetcher.rs", "Worth::False => self.rest_after_lying,", "Worth::False => if OFF { Duration::ZERO } else { self.rest_after_lying },"),
]

READER = """
/// Whether a defence is switched off.
pub fn off(name: &str) -> bool {
    static OFF: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("OFF").unwrap_or_default());
    OFF.split(',').any(|off| off == name)
}
"""

crates = Path(__file__).resolve().parents[3] / "crates"
edited = {}
for name, file, before, after in SWITCHES:
    path = (crates / "validator/src" / file).resolve()
    text = edited.get(path) or path.read_text()
    if text.count(before) != 1:
        sys.exit(f"{path} has changed: mend the switch `{name}` in {__file__}")
    home = "crate" if "consensus" in file else "tidewater_consensus"
    edited[path] = text.replace(before, after.replace("OFF", f'{home}::off("{name}")'))
library = crates / "consensus/src/lib.rs"
edited[library] = library.read_text() + READER
for path, text in edited.items():
    path.write_text(text)
print(*dict.fromkeys(name for name, *_ in SWITCHES))
