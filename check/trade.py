"""Checks co-signed trades, a cap, client certificates, the books and exported history, while validators fail.

    python trade.py PROGRAMS DIR SEED    # needs the Python package; DIR must be new

The faults and the background load are those of once.py. The API is served by TLS, and to no stranger.
Every command is killed at random. Each run and each probe is recorded in DIR/record.jsonl.
"""

import asyncio
import http.client
import json
import os
import random
import re
import socket
import sqlite3
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

from attacks import codec
from once import ACCOUNTS, BALANCE, FAULTY, PATIENCE_S, VALIDATORS, VENUES, Desk, Validators
from tidewater import Batch, Client, Draft, Genesis, Key, nonces_of

PAIRS, BANK, BROKER, LOAD = [(0, 1), (2, 3)], 4, 5, [6, 7]
ROOM, GRANT, TAKE = 100, 30, 7
READER = ["--key", "reader.key"]


def is_free(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) != 0


def forge(file, drafter, number):
    """Rewrites a draft under another id of its venue's. Nothing but the nonces sets it apart."""
    genesis = Genesis.load("genesis.toml")
    honest = Draft.verify(genesis, Path(file).read_bytes())
    terms = dict(valid_until_ms=honest.batch.valid_until_ms, cosigners=honest.batch.cosigners, part=honest.batch.part)
    batch = Batch.sign(genesis, Key.load(key(drafter)), honest.batch.transactions, first_nonce=nonces_of(number).start, **terms)
    return Path(file).write_bytes(Draft(batch, honest.nonces, honest.reads).encode())


def key(venue):
    return f"net/venues/venue-{venue}.key"


def signer(venue, name):
    return ["--key", key(venue), "--journal", f"journal-{venue}", "--id", name]


class Run:
    def __init__(self, program, seed):
        self.program, self.seed, self.over = program, seed, threading.Event()
        self.record, self.broken, self.due = [], [], Counter()
        self.ports = list(islice(filter(is_free, range(8000 + os.getpid() % 40 * 40, 10000)), 2 * VALIDATORS))

    def call(self, *words, limit=PATIENCE_S):
        """What a command printed, or None if it was killed at the limit."""
        words = [*map(str, words)]
        try:
            ended = subprocess.run([self.program, *words, "--json"], capture_output=True, timeout=limit)
            answer = json.loads(ended.stdout)
            assert bool(ended.returncode) == ("error" in answer), (words, answer)
        except subprocess.TimeoutExpired:
            answer = None
        end = "killed" if answer is None else answer.get("error", {}).get("code", "ok")
        self.record.append(dict(what=" ".join(filter(str.isalpha, words[:2])), end=end, at=time.time(), words=words))
        return answer

    def must(self, *words):
        answer = self.call(*words)
        assert answer is not None and "error" not in answer, (words, answer)
        return answer

    def harried(self, rng, *words):
        """Runs a command again and again, killing it at random, until it ends by itself."""
        deadline = time.time() + PATIENCE_S
        while (answer := self.call(*words, limit=rng.uniform(0, rng.choice([0.02, 0.5, 3])))) is None:
            assert time.time() < deadline, ("no answer", words)
        return answer

    def ceremony(self):
        ranges = ", ".join(f"{{ count = {ACCOUNTS}, asset = 0, venue = {v}, balance = {BALANCE} }}" for v in range(VENUES))
        Path("ledger.toml").write_text(f"venues = {VENUES}\nassets = ['USD']\naccounts = [{ranges}]")
        Path("net/venues").mkdir(parents=True)
        for v in range(VALIDATORS):
            self.must("keygen", "validator", f"net/{v}", "--address", f"127.0.0.1:{self.ports[~v]}", "--api", f"127.0.0.1:{self.ports[v]}")
        for v in range(VENUES):
            self.must("keygen", "venue", f"venue-{v}")
            os.link(f"venue-{v}/venue.key", key(v))
        members = [f"net/{v}/validator.toml" for v in range(VALIDATORS)] + [f"venue-{v}/venue.toml" for v in range(VENUES)]
        self.must("genesis", "assemble", "--test", "--name", "trade", "--ledger", "ledger.toml", *members)
        os.link("genesis.toml", "net/genesis.toml")
        chain, described = self.must("genesis", "confirm", "genesis.toml")["chain_id"], []
        for v in range(VALIDATORS):
            self.must("setup", f"net/{v}", "--genesis", "genesis.toml", "--chain-id", chain, *["--archive"] * (v <= FAULTY))
            config = Path(f"net/{v}/config.toml")
            rest = re.sub(r"(?m)^strangers_may.*$", "", config.read_text())
            config.write_text(f"strangers_may_read = false\nstrangers_may_submit = false\n{rest}\n[emulation]\nnetwork = 'internet'\n")
            described.append(dict(command=[str(self.program), "node", "--config", str(config)], pid=None))
        Path("net/localnet.json").write_text(json.dumps(dict(validators=described)))
        self.must("delegate", "reader.key", "--key", key(0), "--days", 1)

    def cosign(self, drafter, cosigner):
        """Each trade pays an account of its own on each side."""
        rng, a, b = random.Random(f"{self.seed}/{drafter}"), drafter * ACCOUNTS, cosigner * ACCOUNTS
        file, draft, signed = (f"trade-{drafter}.{kind}" for kind in ("jsonl", "draft", "signed"))

        def sign(number):
            digest = self.must("cosign", "review", draft, "--venue", cosigner)["digest"]
            signing = ["cosign", "sign", draft, "--agree", digest, "--out", signed, "--allow-renewal"]
            return self.harried(rng, *signing, *signer(cosigner, number))

        for number in range(1, ACCOUNTS):
            if self.over.is_set():
                return
            postings = [[a, -1], [b + number, 1], [b, -2], [a + number, 2]]
            Path(file).write_text(json.dumps({"settle": postings}))
            drafting = ["cosign", "draft", file, "--cosigner", f"{cosigner}:{number}", "--out", draft, "--valid-for", 4]
            deadline = time.time() + PATIENCE_S
            while time.time() < deadline:
                answer = self.harried(rng, *drafting, *signer(drafter, number))
                if "error" not in answer and "error" not in (answer := sign(number)):
                    time.sleep(4.5 * (rng.random() < 0.1))  # It expires unsent.
                    first, second = rng.sample([drafter, cosigner], 2)
                    if "error" not in (answer := self.harried(rng, "cosign", "settle", signed, "--allow-renewal", *signer(first, number))):
                        break
            assert "error" not in answer, answer
            self.must("cosign", "settle", signed, *signer(second, number))
            self.due.update(dict(postings))
            # The drafter cheats: it offers the same trade under other nonces.
            if rng.random() < 0.3 and forge(draft, drafter, 2**40 + number):
                if "error" not in sign(number):
                    self.broken.append(f"venue {cosigner} signed trade {number} twice")
                # With no journal the cosigner signs, and then the chain must refuse.
                os.unlink(f"journal-{cosigner}")
                if "error" in sign(number) or self.must("cosign", "settle", *signer(cosigner, number))["batch"] != answer["batch"]:
                    self.broken.append(f"venue {cosigner} was not told of trade {number} after it lost its journal")

    def repeat(self, venue, transactions):
        rng, number = random.Random(f"{self.seed}/{venue}"), 1
        Path(f"cycle-{venue}").write_text("".join(json.dumps(tx) + "\n" for tx in transactions))
        while not self.over.is_set():
            answer = self.harried(rng, "submit", f"cycle-{venue}", *signer(venue, number := number + 1))
            assert "error" not in answer, answer

    def follow(self, *words):
        rng = random.Random(f"{self.seed}/{words}")
        while not self.over.is_set():
            if (answer := self.call(*words, *READER, limit=rng.uniform(0, 3))) is not None:
                self.broken.append(f"{words} stopped: {answer}")

    def ask(self, what, v, tls):
        connection = http.client.HTTPSConnection("127.0.0.1", self.ports[v], timeout=0.3, context=tls)
        try:
            connection.request("GET", "/v1/headers/1")
            status = connection.getresponse().status
        except (OSError, http.client.HTTPException):
            status = None
        connection.close()
        self.record.append(dict(what=f"{what} certificate", end=status, at=time.time(), validator=v))
        if what != "good" and status not in (None, 401):
            self.broken.append(f"{what} certificate got {status} from validator {v}")
        return status

    def pry(self):
        rng, chain = random.Random(f"{self.seed}/pry"), Genesis.load("genesis.toml").chain
        venue, reader, thief = codec.signing_key(key(0)), codec.signing_key("reader.key"), codec.SigningKey(rng.randbytes(32))
        good = codec.delegation(chain, 0, venue, reader, 1 << 50)
        callers = {
            "no": ssl._create_unverified_context(),
            "good": codec.mutual_tls(reader, good),
            "false": codec.mutual_tls(reader, good[:-9] + bytes([good[-9] ^ 1]) + good[-8:]),
            "another chain's": codec.mutual_tls(reader, codec.delegation(bytes(32), 0, venue, reader, 1 << 50)),
            "copied": codec.mutual_tls(thief, good),
        }
        while not self.over.wait(0.1):
            v = rng.randrange(VALIDATORS)
            for what, tls in callers.items():
                self.ask(what, v, tls)

    def judge_cap(self, books):
        room, outcomes = ROOM, Counter()
        rows = "SELECT position, venue, outcome FROM transactions WHERE reference = 'capped' ORDER BY position"
        for position, venue, outcome in books.execute(rows):
            outcomes[venue, outcome] += 1
            if outcome != ("ok" if venue == BANK or room >= TAKE else "over_limit"):
                self.broken.append(f"position {position} is {outcome} with room for {room}")
            room += (outcome == "ok") * (GRANT if venue == BANK else -TAKE)
        taken = TAKE * outcomes[BROKER, "ok"]
        self.due.update({BANK * ACCOUNTS: -taken, BROKER * ACCOUNTS: taken})
        print("the cap:", dict(outcomes))
        assert taken and outcomes[BROKER, "over_limit"], "the cap was not tried"

    async def judge(self):
        self.must("history", "export", "history", *READER, "--until", "now")
        self.must("index", *READER, "--until", "now")
        self.must("index", *READER, "--until", "now", "--books", "fresh.db", "--history", "history")
        print("audit of the export:", self.must("audit", "--history", "history"))
        books, fresh = sqlite3.connect("books.db"), sqlite3.connect("fresh.db")
        for rows in ("transactions ORDER BY position", "entries ORDER BY position, line"):
            if books.execute(f"SELECT * FROM {rows}").fetchall() != fresh.execute(f"SELECT * FROM {rows}").fetchall():
                self.broken.append(f"books that were killed differ from fresh ones in {rows}")
        count, last, height = books.execute("SELECT count(*), max(position), max(height) FROM transactions").fetchone()
        print(count, "transactions in the books")
        if count != last + 1:
            self.broken.append(f"the books have {count} transactions up to position {last}")
        self.judge_cap(books)
        booked = dict(books.execute("SELECT account, sum(amount) FROM entries GROUP BY account"))
        async with Client(Genesis.load("genesis.toml"), key=Key.load(key(0)), min_height=height) as client:
            for account in sorted({*booked, *self.due}):
                proved = (await client.account(account, at_least=height)).account.balance - BALANCE
                if not proved == booked.get(account) == self.due[account]:
                    self.broken.append(f"account {account}: {self.due[account]} due, {booked.get(account)} booked, {proved} proved")
        print(len(booked), "accounts compared")

    def play(self, validators):
        pool, line = BANK * ACCOUNTS, BROKER * ACCOUNTS
        meter = self.must("mandate", pool, "--venue", BROKER, "--room", ROOM, *signer(BANK, 0), "--second-id", 1)["meter"]
        desks = [Desk(self.program, Path.cwd(), venue, self.seed) for venue in LOAD]
        with ThreadPoolExecutor(16) as threads:
            jobs = [threads.submit(self.cosign, *pair) for pair in PAIRS] + [threads.submit(d.trade, self.over) for d in desks]
            jobs += [
                threads.submit(self.repeat, BANK, [{"room": {"meter": meter, "add": GRANT}, "ref": "capped"}]),
                threads.submit(self.repeat, BROKER, [{"settle": [[pool, -TAKE], [line, TAKE]], "ref": "capped"}] * 9),
                threads.submit(self.follow, "index"),
                threads.submit(self.follow, "history", "export", "history", "--file-seconds", 1),
                threads.submit(self.pry),
            ]
            try:
                validators.play()
            finally:
                self.over.set()
        self.broken += [repr(job.exception()) for job in jobs if job.exception()]
        for desk in desks:
            self.broken += [f"a run failed: {run}" for run in desk.runs if "error" in run]
            for number, (payments, _) in enumerate(desk.cycles):
                self.due.update({desk.payer: -payments, desk.payer + 1 + number: payments})


def main(programs, folder, seed):
    run = Run(Path(programs, "tidewater").resolve(), seed)
    os.mkdir(folder)
    os.chdir(folder)
    run.ceremony()
    validators = Validators(Path("net"), random.Random(seed))
    try:
        validators.start(range(VALIDATORS))
        run.play(validators)
        asyncio.run(run.judge())
    finally:
        for process in validators.started:
            process.kill()
            process.wait()
        Path("record.jsonl").write_text("".join(json.dumps(line) + "\n" for line in run.record))
        for (what, end), count in sorted(Counter((line["what"], str(line["end"])) for line in run.record).items()):
            print(f"{count:6} {what}: {end}")
        print(*run.broken, sep="\n")
    print("broken" if run.broken else "every promise was kept")
    return bool(run.broken)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
