// Settles and reads through generated clients. `.ci/generated` runs it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

import * as gateway from "./gateway";
import * as validator from "./validator";

function failure(placed: gateway.Placed): gateway.Failure | undefined {
  return (placed.outcome as gateway.OutcomeObject).failed;
}

async function use(id: string): Promise<void> {
  const { GATEWAY, VALIDATOR, TOKEN } = process.env;
  const venue = new gateway.DefaultApi(new gateway.Configuration({ basePath: GATEWAY, accessToken: TOKEN }));
  const report = await venue.settle({ id, body: new Blob([readFileSync("../cycle.jsonl", "utf8")]) });
  assert.equal(failure(report.failures[0]), "unbalanced");
  assert.equal((failure(report.failures[1]) as gateway.FailureObject).insufficientFunds?.account, 4);
  const [batch] = (await venue.lookUp({ id })).batches;
  assert.equal(batch.outcomes?.[0], "ok");
  assert.equal((await venue.receipts({ id }))[0].batch?.txs[0].ref, "T-1");

  const [event] = (await venue.events({ after: "0" })).events;
  assert.equal(event.delta, "-5");
  assert.ok(Math.abs(event.timestamp - Date.now()) < 3_600_000);
  const { account } = await venue.account({ number: 9 });
  assert.equal((account?.restriction as gateway.RestrictionObject).pledged.until, 4_102_444_800_000);
  assert.ok(!(await venue.account({ number: 4_000_000_000 })).account);
  assert.equal((await venue.accounts({ numbers: "7-9" })).accounts["7"].balance, "1000000");

  const toValidator = new validator.Configuration({ basePath: VALIDATOR });
  const chain = new validator.VenuesApi(toValidator);
  assert.equal((await chain.account({ account: 7, proof: true })).account?.balance, "1000000");
  const { committed } = await chain.lookup({ venue: 0, nonce: batch.firstNonce, minHeight: batch.height });
  assert.equal(committed?.certified.header.timestamp, batch.timestamp);
  assert.ok((await chain.log({ fromHeight: batch.height, limit: 1 })).heights[0].batches.length);
  assert.equal((await new validator.OperatorsApi(toValidator).status()).peers.length, 4);
}

void use(process.argv[2]);
