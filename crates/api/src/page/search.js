// Finding an account, the receipt for a cycle's line or for a nonce, or a header.

import { askJson, count, html, terms } from "./dom.js";

const HELP = "Search for “account 7”, for a receipt with “venue 0 id 270104_00017 line 3”, or for “height 40”.";

// An asset is a name, or a name and its decimals.
function amountOf(asset, amount) {
  const { name = asset, decimals = 0 } = asset;
  const unit = 10n ** BigInt(decimals);
  const fraction = decimals ? `.${String(BigInt(amount) % unit).padStart(decimals, "0")}` : "";
  return `${count(BigInt(amount) / unit)}${fraction} ${name}`;
}

// The page knows the genesis's assets. A name that the council has listed may be any text.
async function assetOf(chain, number) {
  if (number < chain.assets.length) return chain.assets[number];
  const { name, decimals } = (await askJson("v1/council")).council.assets[number];
  return { name: /^[A-Za-z]([\w./-]*[A-Za-z0-9])?$/.test(name) ? name : JSON.stringify(name), decimals };
}

const venueOf = ({ venues = [] }, number) => `venue ${number}${venues[number] ? ` ${JSON.stringify(venues[number])}` : ""}`;

async function account(chain, id) {
  const { account, height } = await askJson(`v1/accounts/${id}`);
  if (!account) return [`Account ${id} has not been opened`, { "As of height": count(height) }];
  const asset = await assetOf(chain, account.asset);
  if (account.meter_of) {
    return [`Meter ${id}`, {
      Room: amountOf(asset, account.balance),
      Caps: `venue ${account.meter_of.venue} on account ${account.meter_of.account}`,
      "As of height": count(height),
    }];
  }
  const { pledged } = account.restriction;
  const meters = account.meters.map(({ venue, meter }) => `${meter} for venue ${venue}`);
  return [`Account ${id}`, {
    Balance: amountOf(asset, account.balance),
    "Kept by": venueOf(chain, account.venue),
    Funder: account.funder === null ? "none" : `account ${account.funder}`,
    Mandates: account.mandates.length ? `venues ${account.mandates.join(", ")}` : "none",
    Meters: meters.join(", ") || "none",
    Restriction: pledged ? `pledged to venue ${pledged.venue} until ${pledged.until} ms after 1970` : account.restriction,
    "As of height": count(height),
  }];
}

function describe({ opened, swept, drew, metered, room_changed, listed, netted, failed }) {
  const draw = ({ account, funder, amount }) => `account ${account} drew ${count(amount)} from ${funder}`;
  if (netted) return `${count(netted.trades.filter((it) => !it.failed).length)} of ${count(netted.trades.length)} trades settled`;
  if (opened !== undefined) return `ok: opened account ${opened}`;
  if (swept !== undefined) return `ok: moved ${count(swept)}`;
  if (drew) return `ok: ${drew.map(draw).join(", ")}`;
  if (metered !== undefined) return `ok: meter ${metered}`;
  if (room_changed !== undefined) return `ok: room changed by ${count(room_changed)}`;
  if (listed) return `ok: listed asset ${listed.asset} in account ${listed.account}`;
  if (typeof failed === "object") return `${Object.keys(failed)[0]} in account ${Object.values(failed)[0].account}`;
  return failed ?? "ok";
}

const certification = ({ header, certificate }) => ({
  Time: new Date(header.timestamp).toISOString(),
  "Signed by": `validators ${certificate.signatures.map(([signer]) => signer).join(", ")}`,
});

const CYCLE_NONCES = 1n << 20n;

// Each trade of a net counts as a line, so the nets before it are counted first.
async function line(chain, venue, id, number = "1") {
  const [first, index] = [BigInt(id.replaceAll("_", "")) * CYCLE_NONCES, BigInt(number) - 1n];
  if (index < 0n || index >= CYCLE_NONCES) return ["A cycle's lines are numbered from 1 to 1,048,576", {}];
  const name = `id ${first / CYCLE_NONCES}, line ${number} of ${venueOf(chain, venue)}`;
  for (let nonce = first, trade = Number(index); ; nonce++) {
    const result = (await askJson(`v1/venues/${venue}/nonces/${nonce}`)).committed?.result;
    const trades = result?.venue === Number(venue) && BigInt(result.first_nonce) === nonce && result.outcomes[0].netted?.trades;
    if (!trades) return receipt(chain, venue, first + index, name);
    if (trade < trades.length) return receipt(chain, venue, nonce, name, trades[trade]);
    trade -= trades.length;
  }
}

async function receipt(chain, venue, nonce, name = `nonce ${nonce} of ${venueOf(chain, venue)}`, ofTrade) {
  const { committed, unused } = await askJson(`v1/venues/${venue}/nonces/${nonce}`);
  if (unused) return [`No receipt: ${name} is unused`, { "As of height": count(unused.certified.header.height) }];
  const { result, certified } = committed;
  const index = BigInt(nonce) - BigInt(result.first_nonce);
  const outcome = result.venue === Number(venue) && (ofTrade ?? result.outcomes[index]);
  return [`Receipt for ${name}`, {
    Id: String(BigInt(nonce) / CYCLE_NONCES),
    ...(outcome && !ofTrade ? { [outcome.netted ? "Net" : "Line"]: count((BigInt(nonce) % CYCLE_NONCES) + 1n) } : {}),
    ...(outcome
      ? { Outcome: describe(outcome), Position: count(BigInt(result.first_position) + index) }
      : { Outcome: "used up, with no transaction of its own" }),
    Height: count(certified.header.height),
    ...certification(certified),
    Batch: result.batch,
  }];
}

async function header(_, height) {
  const certified = await askJson(`v1/headers/${height}`);
  return [`Height ${height}`, {
    Transactions: count(certified.header.transactions),
    "First position": count(certified.header.first_position),
    ...certification(certified),
    "State root": certified.header.state,
  }];
}

const SEARCHES = [
  [/^(?:account)?\s*(\d+)$/, account],
  [/^(?:venue)?\s*(\d+)(?:\s*nonce\s*|[\s/:]+)(\d+)$/, receipt],
  [/^(?:venue)?\s*(\d+),?\s*id\s*(\d+(?:_\d+)*)(?:,?\s*line\s*(\d+))?$/, line],
  [/^height\s*(\d+)$/, header],
];

async function answer(chain, query) {
  for (const [pattern, search] of SEARCHES) {
    const match = query.trim().toLowerCase().match(pattern);
    if (match) return search(chain, ...match.slice(1));
  }
  return [HELP, {}];
}

export function offerSearch(form, panel, chain) {
  const input = form.elements.query;
  input.addEventListener("input", () => (panel.hidden ||= input.value === ""));
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const query = input.value;
    const [title, facts] = await answer(chain, query).catch((error) => ["No answer", { Because: error.message }]);
    if (query !== input.value) return;
    panel.replaceChildren(html("h2", {}, title), html("dl", {}, ...terms(facts)));
    panel.hidden = false;
  });
}
