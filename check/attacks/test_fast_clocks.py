"""Every validator's clock is an hour fast.

If they are put right in a stall, a draft of "at most 10 s" by the chain's time could be kept for an hour.
"""

import asyncio
import json
import shutil
import sqlite3
import subprocess
import sys
import time
from datetime import UTC, datetime, timedelta

import httpx
import pytest
from tidewater import Client, InvalidError, Receipt, Sender, Venue

from desk import Desk, offer, payment, wrong_clock
from proxy import BINARY, standing_in
from workspace import HANG_S, Workspace
from workspace import venue as signer

pytestmark = [
    pytest.mark.anyio,
    pytest.mark.skipif(sys.platform != "linux", reason="it moves clocks with LD_PRELOAD"),
]
LOCALNET, READY = ("tidewater", "localnet", "--validators", "4", "--dir", "net"), "net/localnet.json"


def start(
    net: Workspace, ahead_s: int, last: subprocess.Popen[bytes] | None = None
) -> subprocess.Popen[bytes]:
    if last:
        last.terminate()
        last.wait()
        (net.folder / READY).unlink(missing_ok=True)
    chain = net.start("env", f"LD_PRELOAD={wrong_clock(net, ahead_s)}", *LOCALNET, until_exists=READY)
    shutil.copy(net.folder / "net/genesis.toml", net.folder)
    return chain


async def test_nobody_drafts_or_cosigns_by_a_time_that_is_ahead(workspace: Workspace) -> None:
    net, trade = workspace, [payment(0, 5)]
    net.write("trade.jsonl", json.dumps({"settle": [[0, -5], [1, 5]]}))
    fast = start(net, 3600)
    async with Client(net.genesis()) as client:
        desks = [Desk(net, client, number) for number in (0, 1)]
        early = [await offer(client, Sender(client, net.key(1 - n)), trade, {n: 1}, 1, 10) for n in (0, 1)]
        for desk in desks:
            assert await desk.sign("journal", 1, early[desk.number]) == "bad_draft"

        drafting = "cosign draft trade.jsonl --cosigner 1:4 --id 4 --out 4.draft"
        assert "--trust-chain-time" in (await desks[0].report(drafting, "journal"))["error"]["message"]
        with desks[1].open("journal") as venue, pytest.raises(InvalidError, match="this machine's clock"):
            await venue.draft(4, trade, {0: 4})

        # A signer with a slow clock sees the same, and must be able to sign.
        assert "digest" in await desks[0].report(f"{drafting} --trust-chain-time", "journal")
        with Venue(client, net.key(1), net.folder / "trusting", trust_chain_time=True) as venue:
            assert not (await venue.cosign(1, early[1])).unsigned

    # No validator's word counts, so neither liars nor a stall can change the refusal.
    fast.terminate()
    fast.wait()
    async with Client(net.genesis()) as client:
        for number in 0, 1:
            assert await Desk(net, client, number).sign("journal", 1, early[number]) == "bad_draft"


async def test_payments_trades_and_books_go_on_after_the_clocks_were_a_day_fast(workspace: Workspace) -> None:
    net, chain, began_ms = workspace, None, 1000 * time.time()
    net.write("pay.jsonl", json.dumps({"settle": [[0, -5], [1, 5]]}))
    for number, ahead_s in enumerate([0, 86_400, 0]):
        chain = start(net, ahead_s, chain)
        assert net.json(f"submit pay.jsonl {signer(0)} --id {number}")["failures"] == []

    async with Client(net.genesis()) as client, asyncio.timeout(HANG_S):
        while not (await client.latest()).setbacks:
            pass
        with Desk(net, client, 0).open("trades") as north, Desk(net, client, 1).open("trades") as south:
            await south.cosign(7, await north.draft(7, [payment(0, 5)], {1: 7}, valid_for_s=60), longest_s=60)
            assert isinstance(await south.conclude(7), Receipt)
    assert net.json(f"submit pay.jsonl {signer(0)} --id 3 --valid-for 60")["failures"] == []

    net.run("index --books books.db --until now")
    rows = sqlite3.connect(net.folder / "books.db").execute(
        "SELECT timestamp FROM transactions ORDER BY position"
    )
    times = [began_ms, *(booked for (booked,) in rows), 1000 * time.time()]
    assert (len(times), times) == (7, sorted(times))


async def test_a_setback_before_a_cycles_cut_off_does_not_end_it(workspace: Workspace) -> None:
    """Its batch is signed while the clocks are fast, and reaches no validator until they are put right."""
    net, sent, set_back = workspace, asyncio.Event(), asyncio.Event()
    net.write("pay.jsonl", json.dumps({"settle": [[0, -5], [1, 5]]}))
    fast, apis = start(net, 86_400), net.genesis().apis
    net.run(f"submit pay.jsonl {signer(0)} --id 0")

    async def answer(number: int, path: str, body: bytes) -> tuple[int, bytes]:
        if path.startswith(("/v1/batches", "/v1/pieces")) and not set_back.is_set():
            sent.set()
            return 503, b""
        url = f"{apis[number]}{path}"
        response = await web.request("POST" if body else "GET", url, content=body, headers=BINARY)
        return response.status_code, response.content

    cut_off = (datetime.now(UTC) + timedelta(days=2)).isoformat()
    line = f"submit pay.jsonl {signer(0)} --id 1 --not-after {cut_off} --genesis held.toml --timeout {HANG_S}"
    async with (
        httpx.AsyncClient(timeout=None, trust_env=False) as web,
        standing_in(net.folder / "genesis.toml", net.folder / "held.toml", answer),
        asyncio.timeout(HANG_S),
    ):
        report = asyncio.create_task(asyncio.to_thread(net.json, line))
        await sent.wait()
        await asyncio.to_thread(start, net, 0, fast)
        apis = net.genesis().apis  # A local network may come back on other ports.
        async with Client(net.genesis()) as client:
            while not (await client.latest()).setbacks:
                pass
        set_back.set()
        assert [batch["answer"] for batch in (await report)["batches"]] == ["committed"]
