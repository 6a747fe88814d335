"""Checks that what a release stored opens whole under today's program, and that its chain goes on.

    python upgrade.py PROGRAMS DIR SEED RELEASE VALIDATORS ARCHIVES [needed]

RELEASE is the folder of the release's programs. Needs a network namespace, and DIR must be new.
The release makes a real chain, and is killed under load just after it has pruned to a checkpoint.
With `needed`, one validator is by then behind what its peers hold, and f others do not start again.
Each cycle pays an account of its own, so the final balances say how often each was paid.
"""

import http.client
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

VENUES, ACCOUNTS, BALANCE, CHECKPOINT_HEIGHTS, LARGE, PATIENCE_S = 4, 2000, 10**9, 150, 60_000, 90
counts, broken, nodes, sizes, places, record = Counter(), [], {}, {}, {}, []


def hold(what, kept, seen=""):
    counts[what] += 1
    if not kept:
        broken.append(what)
        print(f"BROKEN  {what}, at a load of {os.getloadavg()[0]:.0f}: {str(seen)[:600]}", flush=True)


def until(what, condition):
    deadline = time.time() + PATIENCE_S
    while not condition():
        assert time.time() < deadline, f"{what}: {[str(get(v, '/v1/status'))[170:500] for v in nodes]}"
        time.sleep(0.02)


def spawn(program, *words):
    return subprocess.Popen([program, *map(str, words), "--json"], stdout=subprocess.PIPE, text=True)


def must(program, *words):
    child = spawn(program, *words)
    output = child.communicate(timeout=2 * PATIENCE_S)[0]
    assert child.returncode == 0, (words, output)
    return json.loads(output)


def get(v, path):
    connection = http.client.HTTPConnection("127.0.0.1", 7402 + 3 * v, timeout=10)
    with suppress(OSError, http.client.HTTPException):
        connection.request("GET", path)
        if (response := connection.getresponse()).status == 200:
            body = response.read()
            return json.loads(body) if body.startswith(b"{") else body or True


def start(program, validators):
    for v in validators:
        with open(f"v{v}.log", "a") as log:
            nodes[v] = subprocess.Popen([program, "node", "--config", f"v{v}/config.toml"], stderr=log)


def kill(validators):
    dying = [nodes.pop(v) for v in list(validators)]
    for node in dying:
        hold("no validator ends by itself", node.poll() is None, node.args)
        node.kill()
    for node in dying:
        node.wait()


def await_health():
    until("all are healthy", lambda: all(get(v, "/health") for v in nodes))


def paid(v, venue, number):
    read = get(v, f"/v1/accounts/{venue * ACCOUNTS + 1 + number}")
    return read and int(read["account"]["balance"]) - BALANCE


def submit(program, venue, number, size, journal, *flags):
    if (venue, number) not in sizes:
        sizes[venue, number], payer = size, venue * ACCOUNTS
        line = {"settle": [[payer, -1], [payer + 1 + number, 1]], "ref": f"{venue}-{number}-".ljust(32, "x")}
        Path(f"cycle-{venue}-{number}").write_text(f"{json.dumps(line)}\n" * size)
    words = ["--key", f"w{venue}/venue.key", "--journal", journal, "--id", number, "--timeout", PATIENCE_S]
    return spawn(program, "submit", f"cycle-{venue}-{number}", *words, *flags)


def finish(child, venue, number, is_ordered=False, limit_s=None):
    """Holds a run's answer against every earlier one for its id. With a limit, the run may be killed."""
    try:
        output = child.communicate(timeout=limit_s)[0]
    except subprocess.TimeoutExpired:
        child.kill()
        output = child.communicate()[0]
    record.append(dict(words=child.args, ended=time.time(), code=child.returncode, output=output))
    if child.returncode != -9:
        hold("a run that is not killed succeeds", child.returncode == 0, record[-1])
    if child.returncode == 0:
        batches = json.loads(output)["batches"]
        found = sorted([int(b[key]) for key in ("first_nonce", "height", "first_position")] for b in batches)
        hold("an id always gives the same receipts", places.setdefault((venue, number), found) == found, record[-1])
        if is_ordered:
            hold("a cycle runs in its order", found == sorted(found, key=lambda place: place[2]), record[-1])


def make_chain():
    for v in everyone:
        must(old, "keygen", "validator", f"v{v}", "--address", f"127.0.0.1:{7400 + 3 * v}", "--api", f"127.0.0.1:{7401 + 3 * v}")
    for venue in range(VENUES):
        must(old, "keygen", "venue", f"w{venue}")
    ranges = ", ".join(f"{{ count = {ACCOUNTS}, asset = 0, venue = {v}, balance = {BALANCE} }}" for v in range(VENUES))
    Path("ledger.toml").write_text(f"venues = {VENUES}\nassets = ['USD']\naccounts = [{ranges}]")
    members = [f"v{v}/validator.toml" for v in everyone] + [f"w{venue}/venue.toml" for venue in range(VENUES)]
    must(old, "genesis", "assemble", "--name", "upgrade", "--ledger", "ledger.toml", *members)
    file = Path("genesis.toml")
    file.write_text(file.read_text().replace("checkpoint_heights = 4096", f"checkpoint_heights = {CHECKPOINT_HEIGHTS}"))
    chain = must(old, "genesis", "confirm", file)["chain_id"]
    for v in everyone:
        must(old, "setup", f"v{v}", "--genesis", file, "--chain-id", chain, *["--archive"] * (v < archives))
        config = Path(f"v{v}/config.toml")
        text = config.read_text().replace("retention_mb = 16384", "retention_mb = 1")
        config.write_text(f"{text}operator_listen = '127.0.0.1:{7402 + 3 * v}'\nexecution_threads = 1\n")


def run_the_release():
    """Returns the height of the checkpoint that the release was killed just after."""
    start(old, everyone)
    await_health()
    followers = [spawn(old, "index", *READER), spawn(old, "history", "export", "history", "--file-seconds", 2, *READER)]
    if is_needed:
        kill([last])
    height, number = lambda: get(0, "/v1/status")["certified_height"], 0
    while height() < 3 * CHECKPOINT_HEIGHTS - 60:
        flags = ["--receipts", "receipts"] + ["--ordered"] * (number % 2)
        finish(submit(old, 0, number, rng.choice([1, 1100, 5000]), "journal-0", *flags), 0, number, number % 2)
        number += 1
    checkpoint = (height() // CHECKPOINT_HEIGHTS + 1) * CHECKPOINT_HEIGHTS
    until("a checkpoint is due", lambda: height() >= checkpoint - 10)
    halves = [submit(old, 1, 0, LARGE, "journal-1", "--ordered"), submit(old, 2, 0, LARGE, "journal-2")]
    halves.append(submit(old, 3, 0, LARGE, "journal-3"))
    until("a cycle is half paid", lambda: height() > checkpoint and any(paid(0, venue, 0) for venue in (1, 2, 3)))
    for child in halves + followers:
        child.kill()
    seen = [height(), [paid(0, venue, 0) for venue in (1, 2, 3)], get(last - 1, "/v1/status")["oldest_height"]]
    kill(nodes)
    print(f"killed after the checkpoint of {checkpoint}: height, amounts paid, and oldest height: {seen}", flush=True)
    return checkpoint


def upgrade():
    resting = list(range(last - faulty, last)) if is_needed else []
    began = time.time()
    start(new, [v for v in everyone if v not in resting])
    await_health()
    print(f"healthy {time.time() - began:.1f} s after the upgrade", flush=True)
    start(new, resting)
    await_health()
    kill([last])
    shutil.rmtree(f"v{last}/data")
    start(new, [last])
    os.remove("journal-3")
    halves = {venue: submit(new, venue, 0, LARGE, f"journal-{venue}") for venue in (1, 2, 3)}
    for venue, child in halves.items():
        finish(child, venue, 0, is_ordered=venue == 1)
    await_health()
    for venue, number in list(sizes):
        finish(submit(new, venue, number, 0, f"journal-{venue}"), venue, number)
        if archives:
            finish(submit(new, venue, number, 0, f"empty-{venue}-{number}"), venue, number)
    for receipt in rng.sample(files := sorted(Path("receipts").iterdir()), min(20, len(files))):
        hold("a saved receipt verifies", must(new, "verify", receipt))


def race():
    """Two instances of each venue pay the same ids and are killed, while validators are too."""
    over = threading.Event()

    def trade(venue, other):
        chance, number = random.Random(f"{seed}/{venue}"), 0
        while not over.is_set():
            number, size = number + 1, chance.choice([1, 1100, 5000, 12000])
            for is_last in (False, True):
                limit_s = None if is_last else chance.uniform(0, 0.8)
                ours = submit(new, venue, number, size, f"journal-{venue}")
                theirs = submit(other, venue, number, size, f"standby-{venue}")
                finish(ours, venue, number, other == new, limit_s)
                finish(theirs, venue, number, other == new, limit_s)

    desks = [threading.Thread(target=trade, args=pair, daemon=True) for pair in [(1, new), (2, new), (3, old)]]
    for desk in desks:
        desk.start()
    for count in (faulty, len(everyone), faulty + 1, len(everyone)):
        time.sleep(rng.uniform(3, 6))
        kill(victims := rng.sample(everyone, count))
        time.sleep(rng.uniform(0, 2))
        start(new, victims)
        await_health()
    over.set()
    for desk in desks:
        desk.join()


def judge():
    top = max(place[1] for found in places.values() for place in found)
    for v in everyone:
        until("each has the last receipt", lambda: get(v, f"/v1/accounts/0?min_height={top}"))
        hold("no validator has halted", not get(v, "/v1/status").get("fork"))
        for (venue, number), size in sizes.items():
            hold("a cycle is paid once", paid(v, venue, number) == size, (v, venue, number))
    if not archives:
        hold("a pruned chain is audited", must(new, "audit", "--from", "checkpoint", "--validator", last, *READER))
        return
    must(new, "index", "--until", top, *READER)
    must(new, "history", "export", "history", "--until", top, *READER)
    hold("the exported history is whole", must(new, "audit", "--history", "history", "--to-height", top))
    must(old, "index", "--books", "fresh.db", "--until", top, *READER)
    for venue in range(VENUES):
        ours = must(new, "books", "balances", venue, "--at", top)
        theirs = must(new, "books", "balances", venue, "--at", top, "--books", "fresh.db")
        hold("the books equal those that the release makes afresh", ours == theirs, venue)
    must(new, "export-accounts", "quick.csv", "--validator", last, *READER)
    height = must(new, "export-accounts", "newest.csv", "--validator", 0, *READER)["heights"]
    must(old, "export-accounts", "slow.csv", "--validator", 0, "--to-height", height, *READER)
    exports = {Path(f"{name}.csv").read_text() for name in ("quick", "newest", "slow")}
    hold("an export from a checkpoint equals the release's from the genesis", len(exports) == 1)


if __name__ == "__main__":
    programs, folder, seed, release, validators, archives, *options = sys.argv[1:]
    new, old = (str(Path(each, "tidewater").resolve()) for each in (programs, release))
    everyone, archives, is_needed = list(range(int(validators))), int(archives), options == ["needed"]
    last, faulty, rng, READER = everyone[-1], everyone[-1] // 3, random.Random(seed), ["--key", "w0/venue.key"]
    os.mkdir(folder)
    os.chdir(folder)
    try:
        for step in (make_chain, run_the_release, upgrade, race, judge):
            step()
    finally:
        kill(nodes)
        Path("record.json").write_text(json.dumps(record))
        print(*(f"{count:7} {what}" for what, count in sorted(counts.items())), sep="\n")
    sys.exit(bool(broken))
