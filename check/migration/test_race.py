"""On a migrated chain, two instances of each venue pay the same ids, while they and validators are killed."""

import json
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from consortium import ACCOUNTS, ARCHIVE, EVERYONE, PATIENCE_S, Consortium

Places = list[tuple[int, ...]]


def finish(child: subprocess.Popen[bytes], limit_s: float | None) -> Places | None:
    """Each batch's first nonce, height and position, unless the run is killed at its limit."""
    try:
        output = child.communicate(timeout=limit_s)[0]
    except subprocess.TimeoutExpired:
        child.kill()
        output = child.communicate()[0]
        if child.returncode == -9:
            return None
    assert child.returncode == 0, (child.args, output)
    keys = "first_nonce", "height", "first_position"
    return sorted(tuple(int(batch[key]) for key in keys) for batch in json.loads(output)["batches"])


def trade(chain: Consortium, venue: int, over: threading.Event) -> list[tuple[int, int, int]]:
    """Each cycle pays an account of its own. Gives that account, the cycle's size and its last height."""
    chance, payer = random.Random(venue), venue * ACCOUNTS
    cycles: list[tuple[int, int, int]] = []
    while not over.is_set():
        number, size = len(cycles), chance.choice([1, 1100, 5000, 12000])
        payee = payer + 1 + number
        line = {"settle": [[payer, -1], [payee, 1]], "ref": f"{venue}-{number}-".ljust(32, "x")}
        (chain.home / f"cycle-of-{venue}").write_text(f"{json.dumps(line)}\n" * size)
        desk = ["--key", f"w{venue}/venue.key", "--id", number, "--timeout", PATIENCE_S]
        answers = []
        for limit_s in chance.uniform(0, 0.8), None:
            journals = f"journal-{venue}", f"standby-{venue}"
            both = [chain.spawn("submit", f"cycle-of-{venue}", *desk, "--journal", it) for it in journals]
            answers += [finish(child, limit_s) for child in both]
        places = answers[-1]
        assert places
        assert all(answer in (places, None) for answer in answers)
        assert places == sorted(places, key=lambda place: place[2]), "it ran out of order"
        cycles.append((payee, size, places[-1][1]))
    return cycles


def test_racing_instances_get_the_same_receipts_and_pay_once(chain: Consortium) -> None:
    chain.pay(ACCOUNTS - 2)
    chain.upgrade()
    chance, over = random.Random(0), threading.Event()
    with ThreadPoolExecutor() as pool:
        desks = [pool.submit(trade, chain, venue, over) for venue in (0, 1)]
        try:
            for count in 1, 4, 2, 4:
                time.sleep(chance.uniform(3, 6))
                chain.kill(victims := chance.sample(EVERYONE, count))
                time.sleep(chance.uniform(0, 2))
                chain.start(victims)
        finally:
            over.set()
    cycles = [cycle for desk in desks for cycle in desk.result()]
    top = chain.pay(ACCOUNTS - 3)[-1][0]  # Whatever was paid twice is below it.
    for v in EVERYONE:
        assert [chain.paid(payee - 1, v, top) for payee, _, _ in cycles] == [size for _, size, _ in cycles]
        assert not chain.status(v).get("fork")
    chain.run("audit", "--validator", ARCHIVE, "--key", "w0/venue.key")
