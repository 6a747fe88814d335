// Asks the validator how it is twice a second, while the page can be seen.

import { ask, askJson, count, find, html, terms } from "./dom.js";
import { drawGraph } from "./graph.js";
import { offerSearch } from "./search.js";
import { Trend } from "./trend.js";

const REFRESH_MS = 500;
// Venues send in bursts, so rates are taken over a few seconds.
const SMOOTHING_MS = 4000;
// A peer across the world is often a round or two behind.
const LAGGING_ROUNDS = 5;

const chain = await askJson("page/chain.json", null);
const [throughput, wait] = [new Trend(find("#throughput")), new Trend(find("#wait"))];
const pause = find("#graph button");
let samples = [];

async function sample() {
  const text = await ask("metrics");
  const total = (name) => Number(text.match(new RegExp(`^tidewater_${name} (.+)$`, "m"))?.[1]);
  return {
    at: performance.now(),
    trades: total("trades_total"),
    failed: total("trades_failed_total"),
    waited: total("wait_seconds_sum"),
    heights: total("wait_seconds_count"),
    threads: total("execution_threads"),
    executed: total("executed_total"),
    again: total("executed_again_total"),
    serially: total("executed_serially_total"),
  };
}

function showRates(now) {
  // Totals start again when the validator does.
  samples = [...samples.filter(({ at, heights }) => now.at - at < SMOOTHING_MS && heights <= now.heights), now];
  const rise = (name) => now[name] - samples[0][name];
  throughput.add(now.at, (1000 * rise("trades")) / rise("at"));
  find("#throughput span").textContent = rise("failed") > 0 ? `, of which ${((100 * rise("failed")) / rise("trades")).toFixed(1)}% failed` : "";
  wait.add(now.at, (1000 * rise("waited")) / rise("heights"));
  showExecution(now.threads, rise);
}

function showExecution(threads, rise) {
  const share = (name) => (rise("executed") > 0 ? `${((100 * rise(name)) / rise("executed")).toFixed(1)}%` : "–");
  find("#execution b").textContent = count(threads);
  find("#execution span").textContent = threads === 1 ? "thread" : "threads";
  find("#execution dl").replaceChildren(...terms({
    "Executed again": share("again"),
    "Finished serially": share("serially"),
  }));
}

function showProgress(status) {
  const who = [status.validator, status.validator_names[status.validator]].filter((it) => it || it === 0).join(", ");
  document.title = `Validator ${who} · Tidewater`;
  find("#title").textContent = `Tidewater validator ${who}`;
  chain.venues = status.venue_names;
  find("#chain").textContent = `${chain.name} · ${chain.test ? "test chain" : "chain"} ${status.chain.slice(0, 12)} · protocol ${status.versions.protocol}`;
  find("#progress b").textContent = count(status.certified_height);
  find("#progress dl").replaceChildren(...terms({
    Round: count(status.round),
    "Anchors committed": count(status.anchors_committed),
    "Anchors skipped": count(status.anchors_skipped),
  }));
}

function standing(peer, { validator, round, incompatible_peers, attendance }) {
  const other = incompatible_peers.find((each) => each.validator === peer.validator);
  if (other) return ["bad", `${other.of} ${other.theirs}, not ${other.ours}`];
  if (peer.equivocated) return ["bad", "twins"];
  if (!peer.connected && peer.validator !== validator) return ["bad", "no link"];
  const { percent } = attendance.find((each) => each.validator === peer.validator) ?? {};
  if (percent < 50) return ["bad", `present ${percent}%`];
  if (peer.suspect) return ["warn", "suspect"];
  if (peer.accused) return ["warn", "accused"];
  if (round - peer.round > LAGGING_ROUNDS) return ["warn", "behind"];
  return ["", peer.validator === validator ? "this one" : "in step"];
}

function showPeers(status) {
  const best = Math.max(1, ...status.peers.map((peer) => peer.score));
  const card = (peer) => {
    const [tone, words] = standing(peer, status);
    const name = status.validator_names[peer.validator];
    const bar = html("i", {});
    bar.style.width = `${(100 * peer.score) / best}%`;
    const title = `Latest round ${peer.round}, reputation ${peer.score}${peer.in_leader_set ? ", leader" : ""}`;
    return html("li", { class: peer.in_leader_set ? `${tone} leader` : tone, title }, html("b", {}, peer.validator), html("span", {}, words), ...(name ? [html("small", {}, name)] : []), bar);
  };
  const linked = status.peers.filter((peer) => peer.connected || peer.validator === status.validator);
  find("#peers ul").replaceChildren(...status.peers.map(card));
  find("#peers p").textContent =
    `${linked.length} of ${status.peers.length} linked, and a quorum is ${chain.quorum}. Bars show reputation, and ★ the leader set.`;
}

function showHealth(ailment, isStale) {
  const words = ailment ? ailment[0].toUpperCase() + ailment.slice(1).split(";")[0] : "Healthy";
  if (find("#health").textContent !== words) find("#health").textContent = words;
  find("#health").classList.toggle("good", !ailment);
  document.body.classList.toggle("stale", isStale);
}

// The page never asks for a secret: a validator may lie, and serves this script.
function showAccess(isNeeded) {
  find("#access").hidden = !isNeeded;
  find("#links").hidden = isNeeded;
  document.body.classList.toggle("locked", isNeeded);
}

async function refresh() {
  const health = askJson("health").then(() => null, (error) => error.message);
  const answers = await Promise.all([askJson("v1/status"), sample(), health]).catch((error) => error);
  if (answers.status === 401) {
    showAccess(true);
    return showHealth(await health, false);
  }
  if (answers instanceof Error) return showHealth("not answering", true);
  showAccess(false);
  const [status, totals, ailment] = answers;
  showHealth(ailment, false);
  showProgress(status);
  showRates(totals);
  if (pause.ariaPressed === "true") return;
  drawGraph(find("#graph svg"), status);
  showPeers(status);
}

pause.addEventListener("click", () => (pause.ariaPressed = String(pause.ariaPressed !== "true")));
find("#access pre").textContent = `tidewater proxy ${chain.validator} --key YOUR.key`;
offerSearch(find("#search"), find("#found"), chain);
for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((wake) => setTimeout(wake, REFRESH_MS));
}
