"""North drafts a purchase of South's bonds, and tries to keep South's signature as a free option.

South is honest, signs last, sends at once, and uses the commands' defaults. At 68054f5 North could keep
the signed trade for ten minutes, and the review said only that North could cancel it.
"""

import asyncio
import re
from collections.abc import AsyncIterator

import pytest
from tidewater import Batch, Client, Draft, Expired, InvalidError, Noop, Part, Receipt, Settle, Venue

from workspace import Workspace, venue

pytestmark = pytest.mark.anyio

LEDGER = """venues = 2
assets = [{ name = "USD", decimals = 2 }, "GILT-2030"]
accounts = [
  { count = 1, asset = 0, venue = 0, balance = 5000000 },
  { count = 1, asset = 1, venue = 0, balance = 0 },
  { count = 1, asset = 0, venue = 1, balance = 0 },
  { count = 1, asset = 1, venue = 1, balance = 100 },
]
"""
TRADE = Settle({0: -985000, 2: 985000, 3: -10, 1: 10}, ref="T-4711")
SOUTH = f"{venue(1)} --id 17"
MAX_RUNS = 4096


class North:
    """A hostile drafter, which keeps no journal and writes its drafts by hand."""

    def __init__(self, workspace: Workspace, client: Client) -> None:
        self.workspace, self.client = workspace, client
        self.genesis, self.key = workspace.genesis(), workspace.key(0)

    async def draft(self, life_s: int, after: int | None = None, dated: bool = True) -> Draft:
        await self.client.latest_nonces(0)
        read = await self.client.lookup(0, 10_000)
        assert not isinstance(read, Receipt)
        until_ms = read.header.timestamp_ms + 1000 * life_s
        batch = Batch.sign(
            self.genesis,
            self.key,
            [TRADE],
            first_nonce=10_000,
            valid_until_ms=until_ms,
            cosigners=[1],
            after=after,
            part=Part(bytes(32), 0, (17,)),
        )
        draft = Draft(batch, read if dated else None)
        (self.workspace.folder / "trade.draft").write_bytes(draft.encode())
        return draft

    async def use_nonces(self, nonces: range) -> None:
        noops = [
            Batch.sign(self.genesis, self.key, [Noop()], first_nonce=n, valid_until_ms=2**62) for n in nonces
        ]
        assert all(isinstance(answer, Receipt) for answer in await self.client.submit(noops))

    async def wait_until_after(self, time_ms: int) -> None:
        while True:
            if (await self.client.latest_nonces(0)).header.timestamp_ms > time_ms:
                return
            await asyncio.sleep(0.1)

    def signed(self) -> Batch:
        """A dropped batch is in the log with every signature, so North has this once South has sent it."""
        return Draft.verify(self.genesis, (self.workspace.folder / "signed.draft").read_bytes()).batch


@pytest.fixture
async def north(workspace: Workspace) -> AsyncIterator[North]:
    workspace.start_network(LEDGER)
    async with Client(workspace.genesis()) as client:
        yield North(workspace, client)


def sign(draft: Draft) -> str:
    return f"cosign sign trade.draft --agree {draft.batch.digest.hex()} --out signed.draft {SOUTH}"


@pytest.mark.parametrize(
    ("life_s", "after", "dated", "refusal"),
    [
        (595, None, True, "as an option for"),
        (10, 1, True, "not allowed an `after`"),
        (10, None, False, "does not prove the chain's time"),
    ],
    ids=["a far valid_until", "an after", "no certified time"],
)
async def test_south_does_not_sign_a_draft_made_for_keeping(
    workspace: Workspace, north: North, life_s: int, after: int | None, dated: bool, refusal: str
) -> None:
    draft = await north.draft(life_s, after, dated)
    assert workspace.error_code(sign(draft)) == "bad_draft"
    assert refusal in workspace.attempt(sign(draft)).stderr
    south = Venue(north.client, workspace.key(1), workspace.folder / "python.journal")
    with south, pytest.raises(InvalidError, match=refusal):
        await south.cosign(17, draft)


async def test_filled_runs_keep_a_trade_no_longer_than_the_review_said(
    workspace: Workspace, north: North
) -> None:
    await north.use_nonces(range(0, 2 * MAX_RUNS, 2))
    draft = await north.draft(life_s=5)
    reviewed_at_ms = (await north.client.latest_nonces(0)).header.timestamp_ms
    review = workspace.run("cosign review trade.draft --venue 1")
    stated = re.search(r"Venue 0 can KEEP THIS AS AN OPTION for at most (\d+) s", review)
    assert stated
    assert "Even if you send it at once, venue 0 can delay it" in review

    workspace.run(sign(draft))
    assert "has expired (verified)" in workspace.attempt(f"cosign settle {SOUTH} --allow-renewal").stdout
    await north.wait_until_after(reviewed_at_ms + 1000 * int(stated[1]))
    await north.use_nonces(range(1, 2))
    [answer] = await north.client.submit([north.signed()])
    assert isinstance(answer, Expired)


async def test_drafting_again_does_not_extend_the_option_unless_south_agrees(
    workspace: Workspace, north: North
) -> None:
    workspace.run(sign(await north.draft(life_s=0)))
    assert "has expired (verified)" in workspace.attempt(f"cosign settle {SOUTH} --allow-renewal").stdout
    await north.wait_until_after(north.signed().valid_until_ms)
    renewal = await north.draft(life_s=10)
    assert workspace.error_code(sign(renewal)) == "bad_draft"
    workspace.run(f"{sign(renewal)} --allow-renewal")


async def test_an_honest_draft_lives_for_seconds_and_its_drafter_is_told(
    workspace: Workspace, north: North
) -> None:
    workspace.write("trade.jsonl", '{"settle": [[3, -10], [1, 10]]}\n')
    said = workspace.run(f"cosign draft trade.jsonl --cosigner 1:1 --out trade.draft {venue(0)} --id 1")
    by_command = Draft.verify(north.genesis, (workspace.folder / "trade.draft").read_bytes())
    with Venue(north.client, workspace.key(1), workspace.folder / "python.journal") as south:
        by_package = await south.draft(2, [TRADE], {0: 2})
    for draft in by_command, by_package:
        assert draft.nonces
        assert draft.batch.valid_until_ms <= draft.nonces.header.timestamp_ms + 10_000
    assert "Another signer can keep it as an option for at most" in said
