"""Wrote the journals, drafts and receipt here, with the package of a7e4c72 and every clock set to 2024.

usage: write.py FOLDER_OF_A_NEW_LOCALNET
"""

import asyncio
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from tidewater import Answer, Batch, Client, Genesis, Key, Noop, Settle, Transaction, UnansweredError, Venue

PAYMENT, TRADE = Settle({0: -1, 1: 1}, ref="P-1"), Settle({2000: -100, 1: 100}, ref="T-4711")
TWO_BATCHES: list[Transaction] = [PAYMENT, *[Noop()] * 1023, PAYMENT]


class CutOff(Client):
    async def submit(self, batches: Sequence[Batch]) -> list[Answer]:
        raise UnansweredError


async def main(net: Path, out: Path) -> None:
    genesis, keys = (
        Genesis.load(net / "genesis.toml"),
        [Key.load(net / f"venues/venue-{n}.key") for n in (0, 1)],
    )
    async with Client(genesis) as client, CutOff(genesis) as cut_off:
        with (
            Venue(client, keys[0], out / "0.journal") as north,
            Venue(client, keys[1], out / "1.journal") as south,
        ):
            (out / "unsigned.draft").write_bytes((draft := await north.draft(4, [TRADE], {1: 7})).encode())
            (out / "signed.draft").write_bytes((await south.cosign(7, draft)).encode())
        with Venue(client, keys[0], out / "paid.journal") as north:
            (out / "1.receipt").write_bytes((await north.settle(1, [PAYMENT]))[0].encoded)
        with Venue(cut_off, keys[0], out / "0.journal") as north:
            for number, ordered in (2, False), (3, True):
                with suppress(UnansweredError):
                    await north.settle(number, TWO_BATCHES, ordered=ordered)


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), Path(__file__).parent))
