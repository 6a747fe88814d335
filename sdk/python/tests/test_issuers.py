"""An issuer lists an asset, freezes a holder and halts the asset, on a private chain."""

import json
import subprocess
from pathlib import Path

import pytest
from network import PROGRAM, localnet

from tidewater import (
    Client,
    Failed,
    Freeze,
    Halt,
    InvalidError,
    Issue,
    ListAsset,
    Listed,
    Ok,
    Open,
    Opened,
    Other,
    Resume,
    Settle,
    Transaction,
    Unfreeze,
    Venue,
)

pytestmark = pytest.mark.anyio


def signed(folder: Path, order: object) -> Other:
    """The decree of one order, as a line of a cycle."""

    def council(*arguments: str) -> bytes:
        return subprocess.check_output([PROGRAM, "council", *arguments], cwd=folder)

    (folder / "orders.jsonl").write_text(json.dumps(order))
    council("draft", "orders.jsonl", "--out", "draft")
    digest = json.loads(council("review", "draft", "--json"))["digest"]
    council("sign", "draft", "--key", "council/councillor-0.key", "--agree", digest, "--out", "signed")
    return Other({"decree": json.loads((folder / "signed").read_text())["decree"]})


async def test_an_issuer_controls_a_holder_that_it_cannot_read(
    tmp_path: Path,
) -> None:
    with localnet(tmp_path / "net", "--private", "--council", "1/1") as network:
        leave = signed(tmp_path / "net", {"allow_listing": {"venue": 0, "prefix": "ELM-", "count": 1}})
        genesis, (elms, oaks, *_) = network.genesis, network.keys
        async with Client(genesis, key=elms) as at_elm, Client(genesis, key=oaks) as at_oak:
            with Venue(at_elm, elms, tmp_path / "elm") as elm, Venue(at_oak, oaks, tmp_path / "oak") as oak:
                ids = iter(range(1, 100))

                async def run(venue: Venue, *lines: Transaction) -> list[object]:
                    return [
                        outcome
                        for answer in await venue.settle(next(ids), lines)
                        for outcome in answer.result.outcomes
                    ]

                bond = ListAsset("ELM-2030", 0, "security")
                assert await run(elm, bond) == [Failed("not_allowed_to_list")]
                assert await run(elm, leave) == [Ok()]
                [listed] = await run(elm, bond)
                assert isinstance(listed, Listed)
                [opened] = await run(oak, Open(listed.asset))
                assert isinstance(opened, Opened)
                holder, sale = opened.account, Settle({opened.account: -1, listed.account: 1})

                assert await run(elm, Issue(holder, 5), Freeze(holder)) == [Ok(), Ok()]
                assert await run(oak, sale) == [Failed("frozen", holder)]
                own = (await at_oak.account(holder)).account
                assert own is not None
                assert (own.frozen, (await at_elm.account(holder)).account) == (True, None)

                assert await run(elm, Unfreeze(holder), Halt(listed.asset)) == [Ok(), Ok()]
                assert await run(oak, sale, Resume(listed.asset)) == [
                    Failed("halted", holder),
                    Failed("not_issuer"),
                ]
                asset = (await at_oak.asset(listed.asset)).asset
                assert asset is not None
                assert asset.halted
                assert await run(elm, Resume(listed.asset)) + await run(oak, sale) == [Ok(), Ok()]

                assert (await at_elm.nonces(0)).opened == 1 < genesis.quota(0)
                with pytest.raises(InvalidError, match="printable ASCII"):
                    await run(elm, ListAsset("ELM-\n", 0, "security"))
