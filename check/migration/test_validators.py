"""What the first release's validators stored goes on under today's program."""

import json
import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import pytest

from consortium import ARCHIVE, EVERYONE, Consortium, name_absent, release, until

CONFIGS = [f"v{v}/config.toml" for v in EVERYONE]


def report(chain: Consortium, validators: Iterable[int] = EVERYONE) -> list[Any]:
    chain.program = chain.today
    step = ["migrate", "report", "--config"]
    return [chain.run(*step, CONFIGS[v], "--out", f"report-{v}") for v in validators]


def sign_a_plan(chain: Consortium, validators: Iterable[int], *flags: str) -> list[str]:
    """Takes the first four steps, and names the signed copies."""
    reports = [f"report-{it['validator']}" for it in report(chain, validators)]
    chain.run("migrate", "draft", *reports, *name_absent(validators), "--out", "plan", *flags)
    sign = ["migrate", "sign", "plan", "--agree", chain.run("migrate", "review", "plan")["digest"]]
    for v in validators:
        chain.run(*sign, "--config", CONFIGS[v], "--out", f"signed-{v}")
    return [f"signed-{v}" for v in validators]


@pytest.mark.parametrize("flags", [[], ["--orders", "orders"]], ids=["as it is", "with orders"])
def test_balances_ids_heights_and_positions_go_on(chain: Consortium, flags: list[str]) -> None:
    receipts = chain.pay(0, 1500)
    until("a folder is pruned", lambda: chain.status(1)["oldest_height"] > receipts[-1][0])
    old_header = chain.get(ARCHIVE, f"/v1/headers/{receipts[0][0]}")["header"]
    chain.run("delegate", "reader.key", "--key", "w0/venue.key")
    chain.drain()
    chain.edit(CONFIGS[2], "retention_mb = 1\n", "retention_mb = 1\ntrust_forgotten_peers = false\n")
    assert "tidewater migrate" in chain.refusal_to_start(chain.today, 2)
    before = chain.fingerprint(1)
    assert "tidewater migrate" in chain.refusal_to_start(chain.today, 1)
    assert chain.fingerprint(1) == before

    chain.program = chain.today
    (chain.home / "orders").write_text('{"set": {"extra_acks_percent": 0}}')
    assert chain.refusal("migrate", "all", *CONFIGS, "--orders", "orders") == "bad_plan"
    chain.run("keygen", "councillor", "c")
    council = {"council": {"threshold": 1, "size": 1}, "files": ["c/councillor.toml"]}
    orders = [council, {"set": {"checkpoint_heights": 128}}]
    (chain.home / "orders").write_text("\n".join(map(json.dumps, orders)))
    plan = chain.migrate(*flags)
    assert "data_folder_wrong_version" in chain.refusal_to_start(chain.released, 1)
    chain.start()

    [(height, position)] = chain.pay(1)
    if flags:
        assert chain.run("council", "show", "--key", "w0/venue.key")["height"] >= plan["height"]
    assert (height > plan["height"], position) == (True, 1500)
    first = chain.get(ARCHIVE, f"/v1/headers/{plan['height'] + 1}")["header"]
    assert (first["previous"], first["extension"]["epoch"]) == (plan["header"], 1)
    assert chain.get(ARCHIVE, f"/v1/headers/{receipts[0][0]}")["header"] == old_header
    assert chain.pay(0, 1500) == chain.pay(0, 1500, "empty-journal") == receipts
    assert [chain.paid(0, v, height) for v in EVERYONE] == [1500] * 4
    assert chain.run("account", 1, "--key", "reader.key")["height"] >= height
    charter = chain.get(ARCHIVE, "/v1/council")["council"]["charter"]
    expected = (1, 128) if flags else (0, 100)
    assert (charter["threshold"], charter["parameters"]["checkpoint_heights"]) == expected


def test_a_receipt_above_every_folder_stops_the_migration(chain: Consortium) -> None:
    for number in range(40):  # It is nearly always the first.
        [(height, _)] = receipt = chain.pay(number)
        chain.kill()
        if height > max(it["height"] for it in report(chain)):
            break
        chain.program = chain.released
        chain.start()
    else:
        pytest.fail("no kill came before the receipt's height was synced")

    before = [chain.fingerprint(v) for v in EVERYONE]
    assert chain.refusal("migrate", "all", *CONFIGS) == "not_drained"
    assert [chain.fingerprint(v) for v in EVERYONE] == before

    chain.program = chain.released
    chain.start()
    chain.upgrade()
    assert chain.pay(number, journal="empty-journal") == receipt
    assert chain.paid(number) == 1


def test_a_half_paid_id_is_finished_once(chain: Consortium) -> None:
    size = 40_000
    chain.kill()
    for config in CONFIGS:  # The cycle then takes many seconds.
        chain.edit(config, "uplink_mbit = 1000", "uplink_mbit = 2")
    chain.start()
    venue = chain.spawn(*chain.submission(0, size), "--ordered")
    until("some is paid", lambda: chain.paid(0))
    venue.kill()
    chain.kill()
    for config in CONFIGS:
        chain.edit(config, "uplink_mbit = 2", "uplink_mbit = 1000")
    chain.start()

    base = chain.upgrade()["height"]
    assert 0 < chain.paid(0) < size
    receipts = chain.pay(0, size)
    assert receipts[0][0] <= base < receipts[-1][0]
    assert chain.paid(0, min_height=receipts[-1][0]) == size


def test_an_absent_validator_and_a_wiped_one_join_later(chain: Consortium) -> None:
    chain.kill([3])
    chain.pay(0)
    chain.drain()
    signed = sign_a_plan(chain, [0, 1, 2])
    assert chain.run("migrate", "review", "plan")["absent"] == [3]
    assert "data_folder_wrong_version" in chain.refusal_to_start(chain.released, 0)
    assert chain.refusal("migrate", "apply", *signed[:2], "--config", CONFIGS[0]) == "too_few"
    for v in (0, 1, 2):
        chain.run("migrate", "apply", *signed, "--config", CONFIGS[v])
    chain.start([0, 1, 2])

    (chain.home / "fetched.json").write_text(json.dumps(chain.get(0, "/v1/epochs")))
    chain.run("migrate", "apply", "fetched.json", "--config", CONFIGS[3])
    chain.start([3])
    chain.kill([2])
    shutil.rmtree(chain.home / "v2/data")
    chain.start([2])
    until("it signs again", lambda: chain.status(2)["phase"] == "running")

    chain.kill([1])  # Both newcomers are now needed.
    [(height, _)] = chain.pay(1)
    assert [chain.paid(number, v, height) for number in (0, 1) for v in (2, 3)] == [1] * 4


def test_apply_is_finished_after_a_kill_at_each_change_to_the_folder(chain: Consortium) -> None:
    receipts = chain.pay(0, 3000)
    chain.drain()
    signed = sign_a_plan(chain, EVERYONE)
    kills = 0
    for v in EVERYONE:
        apply, data = ["migrate", "apply", *signed, "--config", CONFIGS[v]], chain.home / f"v{v}/data"
        for changes in range(1, 100):
            if not is_killed_after(changes, chain.spawn(*apply), data):
                break
            kills += 1
            assert "data_folder_wrong_version" in chain.refusal_to_start(chain.released, v)
        assert not chain.run(*apply)["converted"]
    assert kills > 0
    chain.start()
    assert chain.pay(0, 3000, "empty-journal") == receipts
    assert chain.pay(1)[0][1] == 3000


def is_killed_after(changes: int, child: subprocess.Popen[bytes], folder: Path) -> bool:
    names = set(folder.iterdir())
    while changes and child.poll() is None:
        changes -= names != (names := set(folder.iterdir()))
    child.kill()
    assert child.wait() in (0, -9), child.communicate()[0]
    return child.returncode == -9


def test_history_outlives_every_disk_of_the_first_release(chain: Consortium) -> None:
    receipts = chain.pay(0)
    chain.run("history", "export", "log", "--key", "w0/venue.key", "--until", "now")
    chain.kill()
    for v in EVERYONE:
        shutil.rmtree(chain.home / f"v{v}/data")
    restore, before = ["history", "restore", "log", "--config", CONFIGS[ARCHIVE]], chain.fingerprint(ARCHIVE)
    chain.program = chain.today
    assert (chain.refusal(*restore), chain.fingerprint(ARCHIVE)) == ("migration_needed", before)
    chain.program = chain.released
    chain.run(*restore)
    chain.migrate("--give-up")
    chain.start()
    assert chain.pay(0, journal="empty-journal") == receipts


def test_a_folder_below_a_given_up_base_is_converted_once_a_peer_shows_its_side(chain: Consortium) -> None:
    receipts = chain.pay(0)
    chain.await_rounds(20)
    chain.kill([0])
    chain.await_rounds(100)
    chain.kill()
    chain.migrate("--give-up", validators=[1, 2, 3])
    apply = ["migrate", "apply", "v1/epochs.json", "--config", CONFIGS[0], "--key", "w0/venue.key"]
    assert chain.attempt(*apply)["error"]["code"] == "side_unknown"
    chain.start([1, 2, 3])
    assert chain.run(*apply)["given_up_height"] is None
    chain.start([0])
    assert chain.pay(0, journal="empty-journal") == receipts


def test_a_chain_goes_on_from_a_lower_disk_if_its_base_is_lost(chain: Consortium) -> None:
    kept = chain.pay(0)
    chain.await_rounds(20)
    chain.kill([0])
    chain.await_rounds(100)
    chain.kill()
    chain.migrate("--give-up", validators=[1, 2, 3])
    chain.start([1, 2, 3])
    chain.run("migrate", "apply", "v1/epochs.json", "--config", CONFIGS[0], "--key", "w0/venue.key")
    chain.reopen(1)
    lost = chain.pay(2)
    chain.kill()
    for v in (1, 2, 3):
        shutil.rmtree(chain.home / f"v{v}/data")
    assert chain.run("migrate", "all", *CONFIGS, "--give-up")["goes_back_to"] == 0
    chain.start()
    assert chain.pay(0, journal="empty-journal") == kept
    chain.reopen(3)
    chain.run(*chain.submission(2, 1), "--repeat-lost")
    assert chain.pay(2) != lost


@pytest.mark.parametrize(("protocol", "flags"), [(9, []), (11, ["--council=2/3"])])
def test_localnet_migrates_its_old_folder_unasked(
    programs: Consortium, protocol: int, flags: list[str]
) -> None:
    home, manifest = programs.home, programs.home / "net/localnet.json"
    (home / "cycle").write_text('{"settle": [[0, -5], [1, 5]]}\n')
    genesis = ["--genesis", "net/genesis.toml"]
    venue = ["--key", "net/venues/venue-0.key", "--journal", "journal", *genesis]
    for number, program in enumerate([release(protocol), programs.today, programs.today]):
        programs.program = program
        network = subprocess.Popen([program, "localnet", "--validators=4", "--dir=net", *flags], cwd=home)
        programs.children.append(network)
        try:
            until("it is up", lambda: manifest.exists() or programs.children[-1].poll())
            [batch] = programs.run("submit", "cycle", "--id", number, *venue)["batches"]
            assert int(batch["first_position"]) == number
            while (read := programs.run("account", 1, *genesis))["height"] < batch["height"] + 20:
                pass
            assert int(read["account"]["balance"]) == 1_000_000 + 5 * (number + 1)
        finally:
            network.terminate()
            network.wait()


def test_one_that_missed_a_later_hand_over_learns_of_it_from_a_venue(chain: Consortium) -> None:
    chain.upgrade()
    chain.kill([3])
    chain.drain()
    chain.migrate(validators=[0, 1, 2])
    chain.start([0, 1, 2])
    chain.pay(0)
    chain.kill()

    venue = chain.spawn(*chain.submission(1, 1))
    assert "error[epoch_ended]" in chain.refusal_to_start(chain.today, 3)
    assert "error[data_folder_epoch_ended]" in chain.refusal_to_start(chain.today, 3)
    applied = chain.run("migrate", "apply", "v3/epochs.json", "--config", CONFIGS[3], "--never-ran")
    assert (applied["epoch"], applied["forgotten"]) == (2, False)
    chain.start([1, 2, 3])
    assert venue.wait() == 0


def test_old_copies_that_are_migrated_again_stop_at_a_receipt_of_the_first_migration(
    chain: Consortium,
) -> None:
    chain.drain()
    for v in EVERYONE:
        shutil.copytree(chain.home / f"v{v}", chain.home / f"copy{v}")
    chain.migrate()
    chain.start()
    chain.pay(0)
    venue = ["--key", "w0/venue.key", "--journal", "journal"]
    gateway = [chain.today, "gateway", *venue, "--listen", "127.0.0.1:0"]
    chain.children.append(running := subprocess.Popen(gateway, cwd=chain.home))
    until("it has opened the journal", (chain.home / "journal.token").exists)
    chain.kill()
    for v in EVERYONE:
        shutil.rmtree(chain.home / f"v{v}")
        (chain.home / f"copy{v}").rename(chain.home / f"v{v}")
    chain.migrate("--give-up")
    assert "error[forked]" in chain.refusal_to_start(chain.today, 0)
    running.kill()
    assert "error[forked]" in chain.refusal_to_start(chain.today, 0)

    chain.migrate("--give-up")
    chain.start()
    chain.reopen(1)
    chain.pay(2, journal="another-journal")
