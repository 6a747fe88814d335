"""The validators start with clocks an hour fast, which are then put right. The chain's time stands still.

Nothing expires until the clocks reach it, so a draft of "at most 10 s" could be kept for an hour.
"""

import asyncio
import json
import shutil
import sys
from pathlib import Path

import httpx
import pytest
from tidewater import Client, InvalidError, Sender

from codec import Reader
from desk import Desk, offer, payment, wrong_clock
from proxy import BINARY
from workspace import HANG_S, Workspace

pytestmark = [
    pytest.mark.anyio,
    pytest.mark.skipif(sys.platform != "linux", reason="it moves clocks with LD_PRELOAD"),
]
LOCALNET, READY = ("tidewater", "localnet", "--validators", "4", "--dir", "net"), "net/localnet.json"


async def test_nobody_drafts_or_cosigns_while_the_time_is_stuck_ahead(workspace: Workspace) -> None:
    net, trade = workspace, [payment(0, 5)]
    net.write("trade.jsonl", json.dumps({"settle": [[0, -5], [1, 5]]}))
    fast = net.start("env", f"LD_PRELOAD={wrong_clock(net, 3600)}", *LOCALNET, until_exists=READY)
    shutil.copy(net.folder / "net/genesis.toml", net.folder)

    # So far this is what a signer with a slow clock sees, and it must be able to sign.
    async with Client(net.genesis()) as client:
        for number in 0, 1:
            desk, rogue = Desk(net, client, number), Sender(client, net.key(1 - number))
            draft = await offer(client, rogue, trade, {number: 1}, 1)
            # It is refused while the chain stalls for 5 s, as it may on a busy machine.
            async with asyncio.timeout(HANG_S):
                while isinstance(await desk.sign("journal", 1, draft), str):
                    pass
        early = [await offer(client, Sender(client, net.key(1 - n)), trade, {n: 3}, 3, 500) for n in (0, 1)]
        dated_ms = max(draft.batch.valid_until_ms for draft in early) - 500_000
        while (await client.latest()).timestamp_ms <= dated_ms:
            pass
    fast.terminate()
    fast.wait()
    (net.folder / READY).unlink(missing_ok=True)
    net.start(*LOCALNET, until_exists=READY)
    shutil.copy(net.folder / "net/genesis.toml", net.folder)

    async with Client(net.genesis()) as client:
        # What was signed before the stop may still move the time, in the next few heights.
        height = (await client.latest()).height
        await client.nonces(0, at_least=height + 20)
        desks = [Desk(net, client, number) for number in (0, 1)]
        for desk in desks:
            rogue = Sender(client, net.key(1 - desk.number))
            draft = await offer(client, rogue, trade, {desk.number: 2}, 2, life_s=10)
            assert await desk.sign("journal", 2, draft) == "bad_draft"
            assert await desk.sign("journal", 3, early[desk.number]) == "bad_draft"

        report = await desks[0].report(
            "cosign draft trade.jsonl --cosigner 1:4 --id 4 --out 4.draft", "journal"
        )
        assert "was not seen to move" in report["error"]["message"]
        with desks[1].open("journal") as venue, pytest.raises(InvalidError, match="was not seen to move"):
            await venue.draft(4, trade, {0: 4})


async def test_a_liar_and_a_laggard_cannot_show_a_stuck_time_moving(workspace: Workspace) -> None:
    """They are the nearest, and give the true heights that followed the draft's, one by one."""
    net, trade = workspace, [payment(0, 5)]
    fast = net.start("env", f"LD_PRELOAD={wrong_clock(net, 3600)}", *LOCALNET, until_exists=READY)
    shutil.copy(net.folder / "net/genesis.toml", net.folder)
    async with Client(net.genesis()) as client, httpx.AsyncClient(headers=BINARY, trust_env=False) as http:
        draft = await offer(client, Sender(client, net.key(1)), trade, {0: 1}, 1, 500)
        headers, height = list[str](), client.height
        while len(headers) < 4:
            url = f"{client.genesis.apis[0]}/v1/headers/latest?min_height={height + 2}"
            if (got := await http.get(url, timeout=HANG_S)).status_code == 200:
                headers.append(got.content.hex())
                height = Reader(got.content).unsigned()
    net.write("lying.headers", "\n".join(headers))
    fast.terminate()
    fast.wait()
    (net.folder / READY).unlink(missing_ok=True)
    net.start(*LOCALNET, until_exists=READY)
    async with Client(net.genesis("net/genesis.toml")) as client:
        await client.nonces(0, at_least=(await client.latest()).height + 20)

    liar = Path(__file__).with_name("liar.py")
    net.start(sys.executable, liar, "net/genesis.toml", "lying.toml", "replay", until_exists="lying.toml")
    shutil.copy(net.folder / "lying.toml", net.folder / "genesis.toml")
    async with Client(net.genesis()) as client:
        assert await Desk(net, client, 0).sign("journal", 1, draft) == "bad_draft"
