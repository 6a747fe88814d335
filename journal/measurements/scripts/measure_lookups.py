#!/usr/bin/env python3
"""Times a read-only gateway's lookups on a long history of a private chain.

    journal/measurements/scripts/measure_lookups.py PROGRAMS [--cycles N] [--period-rows ROWS]

Each cycle nets 100,000 trades among 20,000 accounts. One trade in a hundred fails, and one in
twenty credits account 0. After each, another venue pays in under the reference `rent`.
"""

import argparse
import http.client
import json
import random
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

ACCOUNTS, TRADES = 20_000, 100_000
LEDGER = f"""
venues = 2
assets = [{{ name = "USD", decimals = 2 }}]
accounts = [
  {{ count = {ACCOUNTS}, asset = 0, venue = 0, balance = 1000000 }},
  {{ count = 1, asset = 0, venue = 1, balance = 1000000 }},
]
"""


def trade(cycle: int, line: int) -> dict[str, object]:
    payer, payee = random.sample(range(1, ACCOUNTS), 2)
    amount = 10**9 if line % 100 == 50 else 1
    return {"settle": [[payer, -amount], [payee if line % 20 else 0, amount]], "ref": f"T-{cycle}-{line}"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", type=Path)
    parser.add_argument("--cycles", type=int, default=50)
    parser.add_argument("--period-rows", type=int, default=1 << 20)
    options = parser.parse_args()
    program = str(options.programs.resolve() / "tidewater")
    with ExitStack() as stack:
        home = Path(stack.enter_context(tempfile.TemporaryDirectory()))

        def start(words: str) -> "subprocess.Popen[str]":
            child = subprocess.Popen([program, *words.split()], cwd=home, stdout=subprocess.PIPE, text=True)
            stack.callback(child.wait)
            stack.callback(child.terminate)
            return child

        def run(words: str, *lines: object) -> None:
            text = "\n".join(map(json.dumps, lines))
            subprocess.run([program, *words.split()], cwd=home, input=text, text=True, stdout=subprocess.DEVNULL, check=True)

        (home / "ledger.toml").write_text(LEDGER)
        start("localnet --validators 1 --dir . --ledger ledger.toml --private")
        while not (home / "localnet.json").exists():
            time.sleep(0.1)
        run("delegate clerk.key --key venues/venue-0.key")
        start(f"index --key clerk.key --period-rows {options.period_rows}")
        for cycle in range(options.cycles):
            run(f"submit - --net --key venues/venue-0.key --journal {cycle} --id {cycle}", *(trade(cycle, n) for n in range(TRADES)))
            (home / str(cycle)).unlink()
            run(f"submit - --key venues/venue-1.key --journal south --id {cycle}", {"settle": [[ACCOUNTS, -1], [7, 1]], "ref": "rent" if cycle else "first"})
        port = int(start("gateway --key clerk.key --listen 127.0.0.1:0").stdout.readline().rsplit(":", 1)[1])
        headers = {"Authorization": f"Bearer {(home / 'clerk.key.token').read_text().strip()}"}

        def ask(path: str) -> tuple[float, dict]:
            connection, began = http.client.HTTPConnection("127.0.0.1", port), time.monotonic()
            connection.request("GET", path, headers=headers)
            body = connection.getresponse().read()
            return time.monotonic() - began, json.loads(body)

        while not (end := ask("/payments?ref=none")[1]).get("current"):
            time.sleep(1)
        print(f"{options.cycles * TRADES} trades, {(home / 'books.db').stat().st_size >> 20} MiB of books")
        past = f"to={end['to']['moment']}"
        for path in [
            "/payments?ref=T-3-77777",
            *(f"/payments?ref={ref}&{past}" for ref in ("T-3-77777", "none", "first", "rent")),
            *(f"/statement?account={account}&{past}" for account in (7, 0)),
            f"/failures?account=7&{past}",
            f"/failures?{past}",
            f"/balances?at={end['to']['moment']}",
        ]:
            times, answers = zip(*(ask(path) for _ in range(5)))
            [items] = [it for it in answers[0].values() if isinstance(it, list)]
            print(f"{path:50} {len(items):6} items  median {statistics.median(times) * 1e3:6.0f} ms, worst {max(times) * 1e3:6.0f}")


if __name__ == "__main__":
    main()
