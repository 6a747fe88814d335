"""A venue repeats its ids on a chain that starts from the old one's accounts. This fails on 34ef07c."""

import json
import socket

import pytest
from tidewater import Client, Key, Settle, UsedBeforeError, Venue

from keeper import Keeper
from proxy import serving
from workspace import Workspace

pytestmark = pytest.mark.anyio
LEDGER = 'venues = 1\nassets = ["USD"]\n'
MOVE = "genesis move --key old/validator.key --address a:1 --out moved.toml"


def start_chain(workspace: Workspace, name: str, accounts: str, kind: str = "") -> str:
    """Starts one as docs/operators/starting.md says, and returns the options with which North signs on it."""
    run = workspace.run
    with socket.create_server(("127.0.0.1", 0)) as peer, socket.create_server(("127.0.0.1", 0)) as api:
        ports = [one.getsockname()[1] for one in (peer, api)]
    run(f"keygen validator {name} --address 127.0.0.1:{ports[0]} --api http://127.0.0.1:{ports[1]}")
    members = f"{name}/validator.toml north/venue.toml"
    files = f"--ledger {name}.ledger {accounts} --out {name}.toml"
    run(f"genesis assemble --open {kind} --name {name} {files} {members}")
    chain = workspace.genesis(f"{name}.toml").chain.hex()
    run(f"setup {name} --genesis {name}.toml --chain-id {chain} {accounts}")
    workspace.start("tidewater", "node", "--config", f"{name}/config.toml", until_exists=name)
    return f"--genesis {name}.toml --key north/venue.key"


@pytest.fixture
def old(workspace: Workspace, request: pytest.FixtureRequest) -> str:
    workspace.write(
        "old.ledger", LEDGER + "accounts = [{ count = 2, asset = 0, venue = 0, balance = 10000 }]"
    )
    workspace.write("new.ledger", LEDGER)
    workspace.run("keygen venue north")
    return start_chain(workspace, "old", "", getattr(request, "param", ""))


def move(workspace: Workspace, old: str) -> str:
    workspace.run(f"export-accounts accounts.csv {old} --validator 0")
    return start_chain(workspace, "new", "--accounts accounts.csv")


def paid(workspace: Workspace, chain: str) -> int:
    return int(workspace.json(f"account 1 {chain}")["account"]["balance"]) - 10000


async def test_an_id_that_was_paid_on_the_old_chain_is_repeated_on_the_new(
    workspace: Workspace, old: str
) -> None:
    workspace.write("cycle.jsonl", json.dumps({"settle": [[0, -100], [1, 100]]}))
    workspace.run(f"submit cycle.jsonl {old} --journal old.journal --id 1")
    new = move(workspace, old)
    repeats = [
        workspace.attempt(f"submit cycle.jsonl {new} --journal {one}.journal --id 1 --json")
        for one in ("old", "new")
    ]
    assert paid(workspace, new) == 100
    assert [json.loads(one.stdout)["error"]["code"] for one in repeats] == ["foreign_journal", "used_before"]

    key = Key.load(workspace.folder / "north/venue.key")
    async with Client(workspace.genesis("new.toml"), key=key) as client:
        with Venue(client, key, workspace.folder / "python.journal") as north:
            with pytest.raises(UsedBeforeError):
                await north.settle(1, [Settle({0: -100, 1: 100})])
            await north.reopen(2)
            await north.settle(3, [Settle({0: -1, 1: 1})])
    assert paid(workspace, new) == 101
    workspace.run(f"audit {new} --accounts accounts.csv --validator 0")


# On a real chain North would send nothing to a stand-in that lacks the validator's key.
@pytest.mark.parametrize("old", ["--test"], indirect=True)
@pytest.mark.parametrize("ordered", [True, False])
async def test_a_cycle_that_the_old_chain_paid_in_part_gets_no_further_on_the_new(
    workspace: Workspace, old: str, ordered: bool
) -> None:
    # North is told that the validator has moved, to where its batches are kept. Only the first goes on.
    key, keeper = Key.load(workspace.folder / "north/venue.key"), Keeper(())
    async with serving(1, keeper.answer) as [api]:
        workspace.write("kept.toml", (workspace.folder / "old.toml").read_text())
        workspace.run(f"{MOVE} --api {api}")
        workspace.run("genesis update kept.toml moved.toml")
        async with Client(workspace.genesis("kept.toml")) as client:
            with Venue(client, key, workspace.folder / "old.journal") as north:
                cycle = [Settle({0: -1, 1: 1})] * 1030
                kept = await keeper.interrupt(north.settle(7, cycle, ordered=ordered), 7)
    async with Client(workspace.genesis("old.toml"), key=key) as client:
        await client.submit(kept[:1])
    new = move(workspace, old)
    assert paid(workspace, new) == 1024

    for name, amount in ("other", 2), ("same", 1):
        workspace.write(name, (json.dumps({"settle": [[0, -amount], [1, amount]]}) + "\n") * 1030)
    desk = f"{new} --journal new.journal --id 7{'' if ordered else ' --unordered'}"
    assert workspace.error_code(f"submit same {desk}") == "on_hold"
    workspace.run(f"reopen {new} --journal new.journal --id 8")
    # The old chain may have paid or withdrawn the rest after its export.
    for name in "other", "same", "same":
        assert workspace.error_code(f"submit {name} {desk}") == "before_restart"
        assert paid(workspace, new) == 1024
