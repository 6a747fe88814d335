"""The assembler of the genesis is hostile. North, venue 0, runs `confirm` on whatever it is handed.

At 68054f5 that read the same when the assembler, South, took North's balances, gave itself a mandate on
them, or pointed every API at its own plain HTTP host. A key of zeros was accepted, and anyone could sign
for it.
"""

import re
import select
import socket
import subprocess
from typing import Any

import pytest
from tidewater import Genesis, InvalidError

from workspace import Workspace

MEMBERS = "alder/validator.toml north/venue.toml south/venue.toml west/venue.toml"
CONFIRM = "genesis confirm genesis.toml --contribution north/venue.toml"
API = "https://alder.example:7401"
COLUMNS = "account,asset,venue,balance,funder,mandates,restriction,meter_on,meter_for"
# North's two accounts, and South's one.
AGREED = ["0,0,0,1000000,,,,,", "1,0,0,7,,,,,", "2,0,1,5,,,,,"]


@pytest.fixture
def members(workspace: Workspace) -> Workspace:
    workspace.run(f"keygen validator alder --address alder.example:7400 --api {API}")
    for name in ("north", "south", "west"):
        workspace.run(f"keygen venue {name}")
    workspace.write("ledger.toml", 'venues = 3\nassets = [{ name = "USD", decimals = 2 }]\n')
    return workspace


def assemble(members: Workspace, options: str = "") -> str:
    members.run(f"genesis assemble --open --name harbour --ledger ledger.toml {options} {MEMBERS}")
    return (members.folder / "genesis.toml").read_text()


def confirm_accounts(members: Workspace, lines: dict[int, str]) -> tuple[str, Any]:
    """What North reads, in words and in JSON, when the assembler has changed or added these lines."""
    accounts = dict(enumerate(AGREED)) | lines
    members.write("accounts.csv", "\n".join([COLUMNS, *accounts.values(), ""]))
    assemble(members, "--accounts accounts.csv")
    confirm = f"{CONFIRM} --accounts accounts.csv"
    return members.run(confirm), members.json(confirm)["you"]


def assert_refused_by_every_reader(members: Workspace, genesis: str, words: str) -> None:
    members.write("genesis.toml", genesis)
    for command in CONFIRM, "genesis confirm genesis.toml", "setup alder --genesis genesis.toml --chain-id 0":
        assert members.error_code(command) == "bad_genesis"
        assert words in members.attempt(command).stderr
    with pytest.raises(InvalidError, match=words):
        members.genesis()


def test_north_is_shown_its_holdings_and_that_nobody_has_a_right_over_them(members: Workspace) -> None:
    words, you = confirm_accounts(members, {})
    assert "account 0, with 10000.00 USD\n  account 1, with 0.07 USD\nNo other venue has any right" in words
    assert you["rights_of_others"] == you["arrangements"] == []


@pytest.mark.parametrize(
    ("lines", "shown"),
    [
        ({0: "0,0,0,5,,,,,", 2: "2,0,1,1000000,,,,,"}, "account 0, with 0.05 USD"),
        ({0: "0,0,0,7,,,,,", 1: "1,0,0,1000000,,,,,"}, "account 1, with 10000.00 USD"),
        ({0: "0,0,1,1000000,,,,,"}, "You keep:\n  account 1, with 0.07 USD\nNo other"),
        ({3: "3,0,1,9000000,,,,,"}, "keeps 2 accounts, 90000.05 USD"),
        ({0: "0,0,0,1000000,,,all,,"}, "debits and credits are refused on account 0"),
        ({1: "1,0,0,7,0,,,,"}, "a funder that venue 0 keeps covers account 1"),
        ({1: "1,0,0,7,2,,,,"}, "you may NOT draw"),
    ],
    ids=["taken", "shuffled", "another keeper", "minted", "frozen", "a funder", "a useless funder"],
)
def test_north_sees_what_became_of_its_accounts(
    members: Workspace, lines: dict[int, str], shown: str
) -> None:
    assert shown in confirm_accounts(members, lines)[0]


@pytest.mark.parametrize(
    ("lines", "rights", "shown"),
    [
        (
            {0: "0,0,0,1000000,,1,,,"},
            [("unlimited_mandate", 1, 0)],
            "venue 1 can TAKE EVERYTHING from account 0 (10000.00 USD)",
        ),
        (
            {0: "0,0,0,1000000,,1,,,", 3: "3,0,0,999999,,,,0,1"},
            [("capped_mandate", 1, 0)],
            "venue 1 can take up to 9999.99 USD from account 0",
        ),
        (
            {1: "1,0,0,7,0,1,,,"},
            [("unlimited_mandate", 1, 1), ("draw", 1, 0)],
            "venue 1 can DRAW on account 0 (10000.00 USD)",
        ),
        (
            {0: "0,0,0,1000000,,1,,,", 2: "2,0,1,5,0,2,,,"},
            [("unlimited_mandate", 1, 0), ("draw", 1, 0), ("draw", 2, 0)],
            "venue 2 can DRAW on account 0",
        ),
        (
            {2: "2,0,1,5,0,,,,", 3: "3,0,0,999999,,,,0,2"},
            [("idle_meter", 2, 0), ("idle_funder", 1, 0)],
            "venue 1 names account 0 (10000.00 USD) as a funder",
        ),
    ],
    ids=[
        "a mandate",
        "a cap that is no cap",
        "through a small account",
        "through a third venue",
        "in waiting",
    ],
)
def test_north_sees_every_right_over_its_accounts(
    members: Workspace, lines: dict[int, str], rights: list[tuple[str, int, int]], shown: str
) -> None:
    words, you = confirm_accounts(members, lines)
    assert shown in words
    assert [(one["kind"], one["venue"], one["accounts"][0][0]) for one in you["rights_of_others"]] == rights


def test_a_right_does_not_hide_among_many_accounts(members: Workspace) -> None:
    many = {n: f"{n},0,0,{n},,{'2' if n % 2 else ''}{'1' if n == 998 else ''},,," for n in range(3, 1000)}
    words, _ = confirm_accounts(members, many)
    assert "venue 1 can TAKE EVERYTHING from account 998 " in words
    assert "venue 2 can TAKE EVERYTHING from accounts 3, 5, 7, 9, 11, 13, 15, 17 and 491 more" in words
    assert "and 979 more. Compare them all" in words
    members.run(f"{CONFIRM} --accounts accounts.csv --list mine.csv")
    assert (members.folder / "mine.csv").read_text().split() == [COLUMNS, *AGREED[:2], *many.values()]


def test_a_mandate_for_all_in_the_ledger_file_is_shown(members: Workspace) -> None:
    accounts = 'accounts = [{ count = 3, asset = 0, venue = 0, balance = 9, mandates = "all" }]'
    members.write("ledger.toml", f'venues = 3\nassets = ["USD"]\n{accounts}\n')
    assemble(members)
    rights = re.findall(r"venue (\d) can TAKE EVERYTHING from accounts 0 to 2 ", members.run(CONFIRM))
    assert rights == ["1", "2"]


def test_north_cannot_confirm_without_the_file_that_has_its_accounts(members: Workspace) -> None:
    confirm_accounts(members, {})
    assert members.error_code(CONFIRM) == "bad_accounts_file"


def test_changed_parameters_and_a_test_chain_do_not_pass_quietly(members: Workspace) -> None:
    genesis = re.sub(r"open_quota = \d+", "open_quota = 0", assemble(members))
    members.write("genesis.toml", re.sub(r"collection_depth = \d+", "collection_depth = 4", genesis))
    words = members.run(CONFIRM)
    assert "each venue may open 0 accounts" in words
    assert "collection_depth = 4, NOT the default" in words
    members.write("genesis.toml", genesis.replace("test = false", "test = true"))
    assert members.error_code(CONFIRM) == "test_chain"


@pytest.mark.parametrize(
    ("true", "forged", "words"),
    [
        (API, "http://assembler.example:7401", "in the clear"),
        (API, "https://assembler.example:7401", "not what that member signed"),
        ("alder.example:7400", "assembler.example:7400", "not what that member signed"),
    ],
    ids=["plain HTTP", "another API", "another address"],
)
def test_an_altered_address_is_refused(members: Workspace, true: str, forged: str, words: str) -> None:
    assert_refused_by_every_reader(members, assemble(members).replace(true, forged), words)
    contribution = (members.folder / "alder/validator.toml").read_text()
    members.write("alder/validator.toml", contribution.replace(true, forged))
    again = f"genesis assemble --open --name harbour --ledger ledger.toml --out other.toml {MEMBERS}"
    assert members.error_code(again) == "bad_contribution"


def test_the_signatures_cannot_be_left_out(members: Workspace) -> None:
    unsigned = assemble(members).split("[signatures]")[0].replace(API, "https://assembler.example:7401")
    assert_refused_by_every_reader(members, unsigned, "one for each validator")


def test_north_never_calls_the_assemblers_host(members: Workspace) -> None:
    """In plain HTTP, the assembler could read whatever North sends there."""
    with socket.create_server(("127.0.0.1", 0)) as thief:
        host = f"http://127.0.0.1:{thief.getsockname()[1]}"
        members.write("genesis.toml", assemble(members).replace(API, host))
        command = ["tidewater", "account", "0", "--key", "north/venue.key"]
        with subprocess.Popen(command, cwd=members.folder, stdout=subprocess.PIPE) as north:
            assert north.stdout
            # Its output becomes readable when it ends.
            select.select([thief, north.stdout], [], [])
            north.kill()
        assert select.select([thief], [], [], 0)[0] == []


def test_a_key_of_zeros_is_refused(members: Workspace) -> None:
    genesis, zeros = assemble(members), "0" * 64
    west = Genesis.load(members.folder / "genesis.toml").venues[2].hex()
    for test in "false", "true":
        weak = genesis.replace(west, zeros).replace("test = false", f"test = {test}")
        assert_refused_by_every_reader(members, weak, "weak key")
    # A signature of zeros holds for that key, on any message.
    contribution = (members.folder / "west/venue.toml").read_text().replace(west, zeros)
    members.write("west/venue.toml", re.sub(r"[0-9a-f]{128}", 2 * zeros, contribution))
    again = f"genesis assemble --open --name harbour --ledger ledger.toml --out other.toml {MEMBERS}"
    assert "weak key" in members.attempt(again).stderr


@pytest.mark.parametrize(
    ("name", "decimals", "balance"), [("USD ", 2, 1000000), ("000.00 USD", 0, 10)], ids=["a space", "digits"]
)
def test_a_worthless_asset_does_not_read_like_dollars(
    members: Workspace, name: str, decimals: int, balance: int
) -> None:
    """At 5266de4 North read `10000.00 USD ` and `10 000.00 USD`, and South had the real dollars."""
    assets = f'[{{ name = "USD", decimals = 2 }}, {{ name = "{name}", decimals = {decimals} }}]'
    members.write("ledger.toml", f"venues = 3\nassets = {assets}\n")
    words, _ = confirm_accounts(members, {0: f"0,1,0,{balance},,,,,", 2: "2,0,1,1000005,,,,,"})
    assert not re.search(r"account 0, with 10 ?000\.00 USD", words)
    assert f' "{name}"\n  account 1, with 0.07 USD' in words


def test_north_is_shown_that_the_genesis_names_an_old_protocol(members: Workspace) -> None:
    genesis = assemble(members)
    shown = []
    for version in (13, 12, 9):
        members.write("genesis.toml", genesis.replace("_version = 13", f"_version = {version}"))
        shown.append(re.sub("Chain id.*", "", members.attempt(CONFIRM).stdout))
    assert len(set(shown)) == 3
