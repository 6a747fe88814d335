"""The promises that no other run reaches. Each part is a function here. It starts a chain of its own, with load on it.

    python rest.py PROGRAMS DIR SEED PART...    # needs root, the Python package and a network namespace; DIR must be new

The part `books` holds statements against ISO's schema if CAMT_SCHEMA names it: see .ci/books.
The part `reads` needs the program of reads.rs in PROGRAMS, where all.sh builds it.
The part `images` needs neither root nor a namespace, if FIRST_PORT names twelve free ports.
"""

import asyncio
import csv
import fcntl
import http.client
import io
import json
import os
import random
import re
import select
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import threading
import time
import tomllib
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from decimal import Decimal
from pathlib import Path
from xml.etree import ElementTree

from nacl.signing import SigningKey, VerifyKey
from tidewater import Client, Draft, Genesis, IdInUseError, IdReusedError, JournalError, Key, Settle, Record, Venue

from attacks import codec as wire
from attacks.codec import signed_message, signing_key

PORT = int(os.environ.get("FIRST_PORT", 7400))
PATIENCE_S, MARK, HUGE = 120, "A-SECRET-TRADE", 4 * 10**18
LEDGER = f"""venues = 3
assets = [{{ name = "USD", decimals = 2 }}, {{ name = "BTC", decimals = 8 }}]
accounts = [
  {{ count = 3, asset = 0, venue = 0, balance = 1000000 }}, {{ count = 1, asset = 0, venue = 0, balance = 10, funder = 0 }},
  {{ count = 2, asset = 1, venue = 0, balance = 1000000000 }}, {{ count = 2, asset = 0, venue = 1, balance = {HUGE} }},
  {{ count = 2, asset = 0, venue = 2, balance = 1000000000 }},
]"""
HERE, counts, broken = Path(__file__).resolve().parent, Counter(), []


def hold(what, kept, seen="", known=None):
    """`known` names the open bug that breaks it, which fails no run."""
    counts[what] += 1
    if not kept and known:
        print(f"BROKEN  {what} (the open bug {known}): {str(seen)[:600]}", flush=True)
    elif not kept:
        broken.append(what)
        print(f"BROKEN  {what}: {str(seen)[:600]}", flush=True)


def until(condition):
    deadline = time.time() + PATIENCE_S
    while not (found := condition()) and time.time() < deadline:
        time.sleep(0.1)
    return found


def run(*words, limit=PATIENCE_S):
    return subprocess.run(["tidewater", *map(str, words)], capture_output=True, text=True, timeout=limit)


def ask(*words):
    return json.loads(run(*words, "--json").stdout)


def code(answer):
    return answer.get("error", {}).get("code")


def must(*words):
    assert not code(answer := ask(*words)), (words, answer)
    return answer


def paying(venue, number, transactions, journal=None, file=None):
    Path(file := file or f"cycle-{venue}-{number}").write_text("".join(json.dumps(tx) + "\n" for tx in transactions))
    return "submit", file, "--key", f"w{venue}/venue.key", "--journal", journal or f"journal-{venue}", "--id", number


def pay(payer, payee, amount, **more):
    return {"settle": [[payer, -amount], [payee, amount]], **more}


def flipped(data, at):
    return data[:at] + bytes([data[at] ^ 1 << rng.randrange(8)]) + data[at + 1 :]


class Chain:
    """Validator v listens to peers on PORT + 3v, to venues on the next, and to its operator on the third."""

    def __init__(self, size=4, test=False, config="", checkpoint_heights=4096):
        self.size, self.nodes, self.over, self.threads, self.environments = size, {}, threading.Event(), [], {}
        for v in range(size):
            must("keygen", "validator", f"v{v}", "--address", f"127.0.0.1:{PORT + 3 * v}", "--api", f"127.0.0.1:{PORT + 1 + 3 * v}")
        for venue in range(3):
            must("keygen", "venue", f"w{venue}")
        Path("ledger.toml").write_text(LEDGER)
        members = [f"v{v}/validator.toml" for v in range(size)] + [f"w{venue}/venue.toml" for venue in range(3)]
        must("genesis", "assemble", "--name", "rest", "--ledger", "ledger.toml", "--test" if test else "--open", *members)
        file = Path("genesis.toml")
        file.write_text(file.read_text().replace("checkpoint_heights = 4096", f"checkpoint_heights = {checkpoint_heights}"))
        self.genesis = Genesis.load(file)
        for v in range(size):
            must("setup", f"v{v}", "--genesis", file, "--chain-id", self.genesis.chain.hex(), "--no-archive" if v else "--archive")
            with open(f"v{v}/config.toml", "a") as settings:
                settings.write(f"operator_listen = '127.0.0.1:{PORT + 2 + 3 * v}'\nexecution_threads = 1\n{config}\n")

    def __enter__(self):
        self.start(*range(self.size))
        self.healthy(*range(self.size))
        self.repeat(lambda n: must(*paying(2, n, [pay(8, 9, 1, ref=MARK)] * 200)))
        return self

    def __exit__(self, *_):
        self.rest()
        self.kill(*self.nodes)

    def repeat(self, work, pause=0.1):
        def loop():
            number = 0
            while not self.over.wait(pause):
                try:
                    work(number := number + 1)
                except Exception as error:
                    return hold("the load goes on", False, repr(error))

        self.threads.append(threading.Thread(target=loop, daemon=True))
        self.threads[-1].start()

    def rest(self):
        self.over.set()
        for thread in self.threads:
            thread.join()

    def start(self, *validators, command=("tidewater", "node")):
        for v in validators:
            with open(f"v{v}.log", "a") as log:
                self.nodes[v] = subprocess.Popen([*command, "--config", f"v{v}/config.toml"], stderr=log, env=self.environments.get(v))

    def kill(self, *validators):
        for v in validators:
            self.nodes[v].kill()
            self.nodes[v].wait()

    def go_on_without(self, absent, *validators):
        """Plays the operators of these validators, whose starts must be waiting for `absent`."""
        for v in validators:
            waits = until(lambda: f'peer_awaited{{peer="{absent}"}} 1'.encode() in (self.get(v, "/metrics") or b""))
            hold("P9 a cold start awaits a validator that was present", waits)
        for v in validators:
            self.nodes[v].send_signal(signal.SIGUSR1)

    def bounce(self, _):
        self.kill(self.size - 1)
        self.start(self.size - 1)

    def get(self, v, path, **headers):
        connection = http.client.HTTPConnection("127.0.0.1", PORT + 2 + 3 * v, timeout=20)
        with suppress(OSError, http.client.HTTPException):
            connection.request("GET", path, headers=headers)
            if (response := connection.getresponse()).status == 200:
                return response.read()

    def status(self, v):
        return json.loads(self.get(v, "/v1/status"))

    def metric(self, v, name):
        return sum(map(float, re.findall(rf"(?m)^tidewater_{name} (.*)$", self.get(v, "/metrics").decode())))

    def healthy(self, *validators):
        assert until(lambda: all(self.get(v, "/health") is not None for v in validators)), "a validator did not come up"

    def log(self, first=1):
        """Validator 0's frames, up to where it is now."""
        frames, last = [], self.status(0)["certified_height"]
        while first + len(frames) <= last:
            page = self.get(0, f"/v1/log?from_height={first + len(frames)}&limit=16", Accept="application/octet-stream")
            while page:
                (length,) = struct.unpack_from("<I", page)
                frames.append(page[4 : 4 + length])
                page = page[4 + length :]
        return frames


@contextmanager
def listening(port, serve):
    def accept():
        with suppress(OSError):
            while True:
                threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()

    with socket.create_server(("127.0.0.1", port)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield
        listener.shutdown(socket.SHUT_RDWR)


def traffic():
    """P48: reads, alters and replays packets, dials without a key, and answers at a dead validator's addresses."""
    with Chain() as chain:
        lost = lambda: sum(chain.metric(v, "links_lost_total") for v in range(3))
        tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
        tap.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
        raw, packets, shown = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW), [], 0
        before, first, end = lost(), chain.status(0)["certified_height"], time.time() + 15
        while time.time() < end:
            packet = tap.recv(70000)
            ports = struct.unpack_from(">HH", packet, 20)
            if packet[9] == socket.IPPROTO_UDP and packet[4:6] != b"\xff\xff" and len(packet) < 1400 and rng.random() < 0.5:
                # With a number of its own and no checksum, so that the kernel passes it on.
                again = packet[:4] + b"\xff\xff" + packet[6:26] + b"\0\0" + packet[28:]
                how = rng.choice(["altered", "replayed"])
                raw.sendto(flipped(again, rng.randrange(28, len(again))) if how == "altered" else again, ("127.0.0.1", 0))
                counts[f"P48 packets {how}"] += 1
            if not any(PORT <= port < PORT + 12 and port % 3 == (PORT + 2) % 3 for port in ports):
                packets.append(packet)
        frames, capture = chain.log(first), b"".join(packets)
        while select.select([tap], [], [], 0)[0] and not shown:
            shown = MARK.encode() in tap.recv(70000)
        hold("P48 the tap does see trades at the operator's plain port", shown)
        counts["P48 packets read"] = len(packets)
        for word in (MARK, "uthorization", "/v1/"):
            hold("P48 no packet shows a reference or a request", word.encode() not in capture, word)
        for frame in frames:
            for batch, _ in Record.verify(chain.genesis, frame).committed:
                hold("P48 no packet shows a batch", batch.encoded[-64:] not in capture and batch.digest not in capture)
        hold("P48 altered and replayed packets end no link", lost() == before, lost() - before)

        subprocess.run("openssl req -x509 -newkey ed25519 -nodes -keyout false.key -out false.pem -subj /CN=validator.tidewater.invalid".split(), capture_output=True, check=True)
        for with_key in (False, True):
            dialler = ssl._create_unverified_context()
            dialler.set_alpn_protocols([f"tidewater/{chain.genesis.chain.hex()}"])
            with_key and dialler.load_cert_chain("false.pem", "false.key")
            for v in range(4):
                greeting = b""
                with suppress(OSError), dialler.wrap_socket(socket.create_connection(("127.0.0.1", PORT + 3 * v), 5)) as link:
                    greeting = link.recv(8)
                hold("P48 a dial without a validator's key is not greeted", not greeting, greeting)

        def relay(caller):
            counts["P48 dials relayed"] += 1
            with suppress(OSError), caller, socket.create_connection(("127.0.0.1", rng.choice([PORT + 3, PORT + 6]))) as callee:
                while ready := select.select([caller, callee], [], [], 2)[0]:
                    if not (data := ready[0].recv(65536)):
                        return
                    (callee if ready[0] is caller else caller).sendall(data)

        def impostor(caller):
            heard, server = b"", ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            server.load_cert_chain("false.pem", "false.key")
            server.set_alpn_protocols(["h2", "http/1.1"])
            with suppress(OSError), server.wrap_socket(caller, server_side=True) as link:
                heard = link.recv(1000)
            hold("P48 a venue tells an impostor nothing", not heard, heard)

        chain.kill(3)
        until(lambda: not any(chain.status(v)["peers"][3]["connected"] for v in range(3)))
        before, first = lost(), chain.status(0)["certified_height"]
        with listening(PORT + 9, relay), listening(PORT + 10, impostor):
            asyncio.run(by_library(0, 1, 1, "journal-0"))
            time.sleep(15)
        hold("P48 the impostor was called", counts["P48 dials relayed"] and counts["P48 a venue tells an impostor nothing"])
        hold("P48 relayed dials end no link", lost() == before and chain.status(0)["certified_height"] > first, lost() - before)
        must("audit", "--validator", 0, "--key", "w0/venue.key")


def credentials():
    """P45: read keys that have expired. Each certificate is made here, from docs/reference/formats.md."""
    with Chain() as chain:
        venue, reader = signing_key("w0/venue.key"), SigningKey(rng.randbytes(32))
        expiry = int(time.time() * 1000) + 20_000
        tls = wire.mutual_tls(reader, wire.delegation(chain.genesis.chain, 0, venue, reader, expiry))

        def show(v, link=None):
            link = link or http.client.HTTPSConnection("127.0.0.1", PORT + 1 + 3 * v, timeout=20, context=tls)
            link.request("GET", "/v1/accounts/0")
            return (response := link.getresponse()).status, json.loads(response.read()), link

        kept = [show(v) for v in range(4)]
        hold("P45 a read key works until it expires", all(status == 200 for status, _, _ in kept), kept)
        time.sleep(expiry / 1000 - time.time() + 0.2)
        for v, (_, _, link) in enumerate(kept):
            for what, answer in [("an expired read key", show(v)), ("an expired key on its open connection", show(v, link))]:
                hold(f"P45 {what} is refused", answer[0] == 401, answer)


def variants(value):
    """Every copy of a JSON value with one leaf changed, one item dropped or doubled, or one key added."""
    if isinstance(value, dict):
        yield value | {"note": "paid"}
        for key, inner in value.items():
            yield from (value | {key: other} for other in variants(inner))
    elif isinstance(value, list):
        for i, inner in enumerate(value):
            yield from (value[:i] + middle + value[i + 1 :] for middle in [[], [inner] * 2, *([other] for other in variants(inner))])
    elif isinstance(value, str):
        yield value[:-1] + "12"[value[-1] == "1"]
    else:
        yield (value or 0) + 1


def receipts():
    """P50: every part of a receipt is changed in turn."""
    with Chain() as chain:
        cycle = [pay(0, 1, 5, ref="first"), pay(3, 1, 500), pay(1, 2, 10**12, ref="too much"), {"sweep": {"from": 2, "to": 1, "keep": 7}}]
        must(*paying(0, 0, cycle), "--receipts", "receipts")
        binary = until(lambda: (got := chain.get(0, "/v1/venues/0/nonces/0", Accept="application/octet-stream")) and got[0] == 0 and got)
    text = Path("receipts/0-0.json").read_text()

    def verify(content, *flags):
        Path("tried").write_bytes(content if isinstance(content, bytes) else content.encode())
        return run("verify", "tried", *flags)

    shown, receipt = verify(text), json.loads(text)
    hold("P50 it shows what was paid", shown.returncode == 0 and all(w in shown.stdout for w in ("first", "-0.05 USD", "too much")), shown)
    del receipt["certified"]["certificate"]["signatures"][2:]  # With one to spare, it would be true without it.
    for variant in variants(receipt):
        hold("P50 a changed receipt is refused", verify(json.dumps(variant)).returncode == 1, variant)
    for key in re.finditer(r'"\w+":(\d+|"\w*"),', text):
        hold("P50 a repeated key is refused", verify(text[: key.end()] + key[0] + text[key.end() :]).returncode == 1, key[0])
    done = verify(json.dumps({key: value for key, value in receipt.items() if key != "batch"}))
    hold("P50 without its batch it shows no payment", done.returncode == 0 and "-0.05" not in done.stdout and "NOT show" in done.stdout, done)
    binary = binary[1:]  # After the lookup's tag.
    hold("P50 a binary receipt passes", (done := verify(binary)).returncode == 0, done)
    for at in rng.sample(range(len(binary)), 150):
        hold("P50 a changed receipt is refused", verify(flipped(binary, at)).returncode == 1, at)
    Path("other.toml").write_text(Path("genesis.toml").read_text().replace('"rest"', '"other"'))
    hold("P50 another chain's receipt is refused", verify(text, "--genesis", "other.toml").returncode == 1)


async def by_library(venue, number, amount, journal):
    async with Client(Genesis.load("genesis.toml")) as client:
        try:
            with Venue(client, Key.load(f"w{venue}/venue.key"), journal) as desk:
                await desk.settle(number, [Settle({0: -amount, 1: amount})])
        except (JournalError, IdReusedError, IdInUseError) as error:
            return type(error)


def journals():
    """P51, by the command and by Python, while one validator is killed again and again."""
    with Chain() as chain:
        chain.repeat(chain.bounce, 3)
        for number in (1, 2):
            must(*paying(0, number, [pay(0, 1, 1)]))
        must(*paying(1, 1, [pay(6, 7, 1)]))
        good = Path("journal-0").read_bytes()

        def with_head(at, part):
            head = good[:at] + part + good[at + len(part) : 62]
            return head + struct.pack("<I", zlib.crc32(head)) + good[66:]

        def refuses(what, content, codes, number=3, amount=1, errors=(JournalError,)):
            Path("tried").write_bytes(content)
            with open("tried") as holder:
                "journal_busy" in codes and fcntl.flock(holder, fcntl.LOCK_EX)
                answer = ask(*paying(0, number, [pay(0, 1, amount)], "tried"), "--timeout", 2 if "journal_busy" in codes else 60)
                hold(f"P51 the command refuses {what}", code(answer) in codes, answer)
                hold(f"P51 Python refuses {what}", (error := asyncio.run(by_library(0, number, amount, "tried"))) in errors, error)
            hold("P51 a refused journal is left as it was", number == 1 or Path("tried").read_bytes() == content, what)

        assert with_head(0, b"") == good
        for at in [*range(0, 66, 6), *rng.sample(range(66, len(good)), 25)]:
            refuses("a damaged journal", flipped(good, at), ["damaged_journal", "journal_version"])
        for length in [0, 66, len(good) - 1, *rng.sample(range(len(good)), 5)]:
            refuses("a journal that is cut short", good[:length], ["damaged_journal"])
        refuses("another venue's journal", Path("journal-1").read_bytes(), ["foreign_journal"])
        refuses("another chain's journal", with_head(20, bytes(32)), ["foreign_journal"])
        refuses("an old journal", with_head(18, b"\2\0"), ["journal_version"])
        refuses("a busy journal", good, ["journal_busy"])
        for content in (good, with_head(54, struct.pack("<Q", 66))[:66]):
            refuses("an id with other transactions", content, ["id_reused"], number=1, amount=2, errors=(IdReusedError,))
        hold("P51 none of them paid", (read := must("account", 1, "--key", "w0/venue.key"))["account"]["balance"] == "1000002", read)


def standbys():
    """P25: two machines with a journal each hand in the same ids at once, are killed, and lose journals, through a stall."""
    with Chain() as chain:
        chain.repeat(chain.bounce, 7)
        places, last = {}, [0]

        def settle(number, machine, limit=PATIENCE_S):
            words = paying(0, number, [pay(0, 1, 1)] * 1100, f"journal-{machine}", f"cycle-{machine}")
            words += ("--unordered",) * (number % 2)
            with suppress(subprocess.TimeoutExpired):
                answer = json.loads(run(*words, "--json", limit=limit).stdout)
                found = [batch.get("first_position") for batch in answer.get("batches", [])]
                hold("P25 each machine gets the same receipts", found and places.setdefault(number, found) == found, answer)
                return True

        def machine(name):
            def work(_):
                last[0] += rng.random() < 0.4
                settle(max(0, last[0] - rng.randrange(3)), name, rng.uniform(0, 1.5))
                rng.random() < 0.2 and Path(f"journal-{name}").unlink(missing_ok=True)

            return work

        chain.repeat(machine("main"))
        chain.repeat(machine("standby"))
        time.sleep(10)
        chain.kill(1, 2)
        time.sleep(25)  # Batches expire after 20 s.
        chain.start(1, 2)
        time.sleep(15)
        chain.rest()
        assert all(settle(number, "main") for number in range(last[0] + 1))
        read = must("account", 1, "--key", "w0/venue.key")
        hold("P25 each id is paid once", int(read["account"]["balance"]) == 10**6 + 1100 * (last[0] + 1), (last, read))


def ceremony():
    """P52: the assembler changes each value of the genesis in turn. A new chain id alone would tell a member nothing."""
    Chain()
    text = Path("genesis.toml").read_text()

    def confirm(text, member):
        Path("tried.toml").write_text(text)
        Path("list.csv").unlink(missing_ok=True)
        role, listing = ("venue", ["--list", "list.csv"]) if member[0] == "w" else ("validator", [])
        done = run("genesis", "confirm", "tried.toml", "--contribution", f"{member}/{role}.toml", *listing)
        return done.returncode or re.sub("Chain id.*", "", done.stdout) + (Path("list.csv").read_text() if listing else "")

    members = ["w0", "w1", "w2", "v1"]
    honest = {member: confirm(text, member) for member in members}
    assert all(isinstance(shown, str) for shown in honest.values()), honest
    changes = [("test = false", "test = true"), ("funder = 0\n", ""), ("funder = 0\n", "funder = 1\n"), ("https://", "http://")]
    changes = [text.replace(*change, 1) for change in changes]
    for value in re.finditer(r'(?<== )\d+|"[^"\n]+"', text):
        others = [str(int(value[0]) + step) for step in (1, -1)] if value[0].isdigit() else [value[0][:-2] + "12"[value[0][-2] == "1"] + '"']
        changes += [text[: value.start()] + other + text[value.end() :] for other in others]
    for entry in re.finditer(r"balance = \d+\n", text):
        changes += [text[: entry.end()] + f"mandates = {to}\n" + text[entry.end() :] for to in ('"all"', "[0, 1]")]
    for changed in changes:
        lines = [line for line, was in zip(changed.splitlines(), text.splitlines()) if line != was][:1]
        hold("P52 some member is shown each change", any(confirm(changed, member) != honest[member] for member in members), lines)
        # What changes a venue's own accounts must be shown to that venue.
        for venue in range(3):
            accounts = lambda text: [(n, a) for n, a in enumerate(tomllib.loads(text)["accounts"]) if a["venue"] == venue]
            if accounts(changed) != accounts(text):
                hold("P52 a venue is shown each change to its accounts", confirm(changed, f"w{venue}") != honest[f"w{venue}"], (venue, lines))


def books():
    """P55: statements in all three forms, against balances that are worked out here."""
    balances, moves = [10**6] * 3 + [10] + [10**9] * 2 + [HUGE] * 2, {account: [] for account in range(8)}
    opening, closed = list(balances), []
    with Chain() as chain:
        chain.repeat(chain.bounce, 3)
        for number in range(12):
            venue, cycle = number % 3 // 2, []
            for _ in range(20):
                payer, payee = rng.sample(rng.choice([[0, 1, 2, 3], [4, 5]]) if venue == 0 else [6, 7], 2)
                amount = rng.randrange(1, 10 ** rng.randrange(1, [8, 10, 10, 19][payer // 2 if payer > 3 else 0]))
                amount += (payer > 5 and rng.random() < 0.3) * 10**18
                if (payer, payee) == (3, 0):
                    continue
                cycle.append(pay(payer, payee, amount, ref=rng.choice(["<a>&'\"", "=1+1", "x" * 64, "a,b;c", "]]>"])))
                draw = max(0, amount - balances[3]) * (payer == 3)
                if balances[payer] + draw >= amount and balances[0] >= draw:
                    for account, delta in [(payer, -amount), (payee, amount), (0, -draw), (3, draw)]:
                        balances[account] += delta
                        moves[account] += [delta] * (delta != 0)
            height = must(*paying(venue, number, cycle))["batches"][0]["height"]
            with suppress(subprocess.TimeoutExpired):
                run("index", "--key", "w0/venue.key", limit=rng.uniform(0, 0.5))
            must("index", "--key", "w0/venue.key", "--until", height)
            closed.append((height, list(balances), [must("books", "statement", a, "--to", height) for a in range(8)]))
            hold("P55 a question past the end is refused", code(ask("books", "statement", 0, "--to", 10**9)) == "books_behind")
    for height, due, statements in closed:
        for account, statement in enumerate(statements):
            hold("P55 a statement closes on the balance that is due", int(statement["closing"]) == due[account], (statement, due))
            hold("P55 an answer is final", must("books", "statement", account, "--to", height) == statement)
    for account, statement in enumerate(closed[-1][2]):
        amounts, unit = [int(line["amount"]) for line in statement["lines"]], 10 ** statement["decimals"]
        hold("P55 a statement has every movement, and adds up", sorted(amounts) == sorted(moves[account]) and int(statement["opening"]) == opening[account], account)
        rows = csv.DictReader(io.StringIO(run("books", "statement", account, "--csv").stdout))
        hold("P55 CSV has the same amounts", [Decimal(row["amount"]) * unit for row in rows if row["amount"]] == amounts, account)
    for account in range(8):
        for (start, before, _), (end, after, _) in zip([(0, opening, None), *closed], closed):
            for flags, unit in [([], 10**8 if account in (4, 5) else 100), (["--smallest-unit"], 1)]:
                done = run("books", "statement", account, "--from", start, "--to", end, "--camt053", *flags)
                if done.returncode:
                    may = max(before[account], after[account]) >= 10**18 or unit == 10**8
                    hold("P55 camt.053 refuses only what it has no form for", may and "unfit_for_camt" in done.stderr, done)
                    continue
                signed = lambda e: Decimal(e.findtext("{*}Amt")) * unit * (1 if e.findtext("{*}CdtDbtInd") == "CRDT" else -1)
                ends, entries = ([*map(signed, ElementTree.fromstring(done.stdout).iterfind(".//{*}" + tag))] for tag in ("Bal", "Ntry"))
                hold("P55 camt.053 adds up, unrounded", ends == [before[account], after[account]] and sum(entries) == ends[1] - ends[0], done)
                if schema := os.environ.get("CAMT_SCHEMA"):
                    lint = subprocess.run(["xmllint", "--noout", "--schema", schema, "-"], input=done.stdout, text=True, capture_output=True)
                    hold("P55 camt.053 is valid", lint.returncode == 0, lint.stderr)


def merkle_root(nodes):
    while len(nodes) > 1:
        nodes = [wire.digest("merkle-node", left + right) for left, right in zip(nodes[::2], nodes[1::2])] + nodes[len(nodes) // 2 * 2 :]
    return nodes[0] if nodes else bytes(32)


def body_digest(body):
    chunks = (wire.digest("body-chunk", body[at : at + 2**17]) for at in range(0, len(body), 2**17))
    return wire.digest("body", wire.unsigned(len(body)) + wire.listed(chunks))


def forge(chain, frames, heights, field):
    """Exports a history in which a field of some headers, or else an outcome, is false. f + 1 real keys certify it all."""
    out, previous, keys = b"", chain.genesis.chain, [signing_key(f"v{v}/validator.key") for v in (1, 2)]
    earlier = []
    for number, frame in enumerate(frames, 1):
        reader = wire.Reader(frame)

        def header():
            assert reader.take(4) == bytes([0, 13, 0, 0]), "the header is not of protocol 13 and epoch 0, with no setback"
            _history, checkpoints, _body = reader.digest(), wire.unsigned(reader.unsigned()) + reader.take(8), reader.digest()
            return checkpoints, [reader.unsigned(), reader.digest(), *(reader.unsigned() for _ in range(3)), *(reader.digest() for _ in range(4))]

        checkpoints, fields = header()
        reader.listed(header)
        reader.listed(lambda: (reader.unsigned(), reader.take(64)))
        fields[1], body = previous, frame[reader.offset :]
        if number in heights and field == "outcome":  # The last transaction of the only result fails as unbalanced.
            reader.sized(), reader.listed(reader.sized), reader.unsigned()
            body, fields[6] = body[:-1] + b"\4\1", wire.digest("result", frame[reader.offset : -1] + b"\4\1")
        elif number in heights:
            fields[field] = fields[field] + 1 if isinstance(fields[field], int) else flipped(fields[field], 0)
        encoded = bytes([0, 13, 0, 0]) + merkle_root(earlier) + checkpoints + body_digest(body)
        encoded += b"".join(wire.unsigned(one) if isinstance(one, int) else one for one in fields)
        earlier.append(previous := wire.digest("header-10", encoded))
        votes = [bytes([v]) + key.sign(signed_message("header", chain.genesis.chain, previous)).signature for v, key in zip((1, 2), keys)]
        frame = encoded + b"\0" + wire.listed(votes) + body
        out += struct.pack("<I", len(frame)) + frame
    shutil.rmtree("forged", ignore_errors=True)
    Path("forged/000000").mkdir(parents=True)
    subprocess.run(["zstd", "-qo", f"forged/000000/{1:012}-{len(frames):012}.log.zst"], input=out, check=True)


def history():
    """P56: an export restores an archive whose peers have pruned. P57: a forged one is named, and stops a validator."""
    state = 7  # Its place in a header.
    with Chain(checkpoint_heights=32) as chain:
        for v in (1, 2, 3):
            file = Path(f"v{v}/config.toml")
            file.write_text(re.sub(r"(?m)^retention_mb.*", "retention_mb = 1", file.read_text()))
            chain.kill(v)
            chain.start(v)
            chain.healthy(v)
        export = ["history", "export", "history", "--key", "w0/venue.key"]
        for number in range(1, 60):
            must(*paying(0, number, [pay(0, 1, 1, ref=rng.randbytes(32).hex()) for _ in range(8000)]))
            with suppress(subprocess.TimeoutExpired):
                run(*export, "--file-seconds", 1, limit=rng.uniform(0, 2))
            if all(chain.status(v)["oldest_height"] > 1 for v in (1, 2, 3)):
                break
        else:
            raise AssertionError("nobody pruned")
        chain.rest()
        frames = chain.log()
        must(*export, "--until", "now")
        chain.kill(0)
        shutil.rmtree("v0/data")
        restore = ["history", "restore", "history", "--config", "v0/config.toml"]
        for _ in range(5):
            with suppress(subprocess.TimeoutExpired):
                run(*restore, limit=rng.uniform(0, 0.2))
        must(*restore)
        chain.start(0)
        chain.healthy(0)
        headers = lambda frames: [Record.verify(chain.genesis, frame).header for frame in frames]
        hold("P56 a restored archive serves the whole log again", headers(chain.log()[: len(frames)]) == headers(frames))
        hold("P56 and passes the audit", not code(answer := ask("audit", "--validator", 0, "--key", "w0/venue.key")), answer)

    frames = frames[:100]
    lone = [r.header.height for r in (Record.verify(chain.genesis, frame) for frame in frames) if len(r.committed) == 1]
    forge(chain, frames, [], state)
    hold("P57 a true history that is signed again passes", not code(answer := ask("audit", "--history", "forged")), answer)
    for field in (1, 3, 4, 5, 6, 8, state, state, "outcome", "outcome"):
        forge(chain, frames, [height := rng.choice(lone)], field)
        answer, codes = ask("audit", "--history", "forged"), ["audit_difference"] + ["bad_history"] * (field not in (state, "outcome"))
        hold("P57 the audit names the first difference", code(answer) in codes and re.search(rf"height {height}\b", str(answer)), (field, height, answer))
    # A validator that replays compares every outcome, but works out only the last state root. So the roots stay false here.
    for heights, field in [([rng.choice(lone)], "outcome"), (range(rng.choice(lone), len(frames) + 1), state)]:
        forge(chain, frames, heights, field)
        shutil.rmtree("v0/data")
        must("history", "restore", "forged", "--config", "v0/config.toml", "--unconfirmed")
        chain.start(0)
        until(lambda: chain.nodes[0].poll() is not None)
        chain.kill(0)
        words = Path("v0.log").read_text().splitlines()[-1]
        named = re.search(r"error\[diverged\].*height (\d+)", words)
        hold("P57 a validator that differs stops", chain.nodes[0].returncode == 3 and named and int(named[1]) in heights, words)


def shim(chain):
    """Lets set_clocks reach the validators."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "shim.so", HERE / "drive/shim/shim.c"], check=True)
    for v in range(chain.size):
        Path(f"shim-{v}").write_bytes(bytes(280))
        chain.environments[v] = os.environ | {"LD_PRELOAD": os.path.abspath("shim.so"), "CHECK_SHIM": f"shim-{v}"}
    return chain


def set_clocks(ms, *validators):
    for v in validators:
        with open(f"shim-{v}", "r+b") as file:
            file.write(struct.pack("q", ms))


def clocks():
    """P21, P27 and P46, with the clocks that first broke them, and then with a quorum's fast at a start."""
    chain, hour = shim(Chain()), 3_600_000

    def lead_s():
        return chain.status(2)["certified_timestamp"] / 1000 - time.time()

    def settles_late(number):
        """Whether a draft that lives 10 s, and is kept for 25, commits."""
        north, south = (["--key", f"w{venue}/venue.key", "--journal", f"journal-{venue}", "--id", number] for venue in (0, 1))
        Path("trade").write_text(json.dumps(pay(6, 0, 5)))
        if code(ask("cosign", "draft", "trade", "--cosigner", f"1:{number}", "--out", f"draft-{number}", *north)):
            return None
        digest = must("cosign", "review", f"draft-{number}", "--venue", 1)["digest"]
        if code(ask("cosign", "sign", f"draft-{number}", "--agree", digest, "--out", f"signed-{number}", *south)):
            return None
        time.sleep(25)
        return run("cosign", "settle", f"signed-{number}", *north, "--timeout", 10).returncode == 0

    with chain:
        chain.kill(0)
        set_clocks(hour, 0)
        chain.start(0)
        time.sleep(3)
        set_clocks(0, 0)
        chain.healthy(0)
        answer = ask("audit", "--validator", 0, "--key", "w0/venue.key")
        hold("P46 a validator that started with a fast clock serves a venue", not code(answer), answer)
        set_clocks(365 * 24 * hour, 0, 1)
        time.sleep(2)
        set_clocks(0, 0, 1)
        time.sleep(5)
        hold("P21 two clocks that were fast for 2 s leave the time right", lead_s() < 1, lead_s())
        hold("P27 a draft then ends in time", (late := settles_late(1)) is False, late)
        chain.rest()
        chain.kill(0, 1, 2, 3)
        set_clocks(hour, 0, 1, 2)
        chain.start(0, 1, 2, 3)
        chain.healthy(2)
        set_clocks(0, 0, 1, 2)
        time.sleep(5)
        hold("P21 three clocks that were fast at a start leave the time right", lead_s() < 1, lead_s())
        hold("P27 no draft settles late once the time has been set back", not settles_late(2))


def drafts():
    """P26, P27 and P32: drafts of 10 s are kept for up to 45, while clocks go wrong and validators start again.

    A holder posts its batch to every validator. It is late if that is 2 s after its life, as counted here from its signing.
    """
    chain, everyone, life_s = shim(Chain(7, test=True, config=EMULATION, checkpoint_heights=32)), range(7), 10
    trades, holders, phase, done = [], [], ["right clocks"], threading.Event()
    side = lambda venue, number: ["--key", f"w{venue}/venue.key", "--journal", f"journal-{venue}-{number}", "--id", number]

    def post(batch):
        for v in everyone:
            with suppress(OSError, http.client.HTTPException):
                link = http.client.HTTPConnection("127.0.0.1", PORT + 1 + 3 * v, timeout=2)
                link.request("POST", "/v1/batches", wire.listed([wire.sized(batch)]), {"Content-Type": "application/octet-stream"})
                counts[f"P27 posts answered with {link.getresponse().status}"] += 1

    def holder(number, kept_s):
        draft, signed, began = f"draft-{number}", f"signed-{number}", phase[0]
        answer = ask("cosign", "draft", "trade", "--cosigner", f"1:{number}", "--out", draft, *side(0, number))
        if not code(answer):
            digest = must("cosign", "review", draft, "--venue", 1)["digest"]
            answer = ask("cosign", "sign", draft, "--agree", digest, "--out", signed, *side(1, number))
        if code(answer):
            return counts.update([f"P27 drafts refused with {code(answer)}"])
        batch, at = Draft.verify(chain.genesis, Path(signed).read_bytes()).batch, time.monotonic()
        done.wait(kept_s)
        trades.append(dict(number=number, digest=batch.digest.hex(), signed_in=began, sent_in=phase[0], kept_s=time.monotonic() - at))
        for _ in range(8):
            post(batch.encoded)
            done.wait(2)

    def end(trade):
        return [ask("cosign", "withdraw", *side(venue, trade["number"])).get("answer") for venue in (0, 1)]

    def begin(number):
        holders.append(pool.submit(holder, number, rng.choice([0, rng.uniform(8, 16), rng.uniform(12, 45)])))

    def moves():
        """Waits for the time to move by 12 s, which is long enough for new drafts to commit."""
        def now_ms():
            return json.loads(chain.get(0, "/v1/status") or "{}").get("certified_timestamp") or 0

        start = until(now_ms)
        hold("P31 the time moves again", until(lambda: now_ms() > start + 3000), phase)
        start = until(now_ms)
        phase[0] = "after " + phase[0]
        until(lambda: now_ms() > start + 12_000)

    def stands(name, ms):
        phase[0] = name
        set_clocks(ms, *everyone)

    Path("trade").write_text(json.dumps(pay(6, 0, 1)))
    with chain, ThreadPoolExecutor(200) as pool:
        chain.repeat(begin, 0.3)
        phase[0] = "two wrong clocks"
        for _ in range(10):
            for v in (wrong := rng.sample(everyone, 2)):
                set_clocks(rng.choice([-1, 1]) * rng.choice([3000, 30_000, 3_600_000, 31_536_000_000]), v)
            chain.kill(wrong[0])
            chain.start(wrong[0])
            time.sleep(3)
            set_clocks(0, *wrong)
        moves()
        stands("all 6 s back", -6000)
        moves()
        stands("all 30 s back", -36_000)
        moves()
        stands("all 30 s back, a restart and a lost disk", -66_000)
        # So late that no monotonic clock can tell how old a draft is.
        height, late = chain.status(0)["certified_height"], time.time() + 26
        until(lambda: chain.status(0)["certified_height"] > height + 60 and time.time() > late)
        chain.kill(*everyone)
        shutil.rmtree("v6/data")
        os.mkdir("v6/data")
        chain.start(*everyone)
        moves()
        stands("all 66 s on", 0)
        moves()
        chain.rest()
        time.sleep(5)
        done.set()
        for one in holders:
            one.result()
        with ThreadPoolExecutor(32) as clerks:
            answers = list(clerks.map(end, trades))
        records = [Record.verify(chain.genesis, frame) for frame in chain.log()]
        logged = Counter(batch.digest.hex() for record in records for batch, _ in record.committed)
        for trade, told in zip(trades, answers):
            trade["commits"] = logged[trade["digest"]]
            hold("P26 both signers are told what the log has", told == ["committed" if trade["commits"] else "superseded"] * 2, (told, trade))
            if trade["kept_s"] > life_s + 2:
                hold(f"P27 a late draft never commits: signed in {trade['signed_in']}", not trade["commits"], trade)
        Path("record.jsonl").write_text("".join(json.dumps(trade) + "\n" for trade in trades))
        paid = [trade for trade in trades if trade["commits"]]
        hold("P26 each trade is paid once", int((read := must("account", 0))["account"]["balance"]) == 10**6 + len(paid), (len(paid), read))
        for name in {trade["signed_in"] for trade in trades}:
            prompt = [trade["commits"] for trade in trades if trade["signed_in"] == name and trade["kept_s"] < 1]
            print(f"{name}: {sum(prompt)} of {len(prompt)} drafts that were sent at once committed")
            if name.startswith(("after", "two")):
                hold("P32 new drafts commit while the time moves", 2 * sum(prompt) > len(prompt), name)
        print(f"{len(paid)} of {len(trades)} committed. The longest kept of those: {max(trade['kept_s'] for trade in paid):.1f} s")
        chain.healthy(*everyone)
        hold("P8 the log passes the audit", not code(answer := ask("audit", "--validator", 0)), answer)


def starts():
    """P32: with right clocks, a draft of a minute is signed, validators start again, and one then takes it."""
    with Chain(test=True, config=EMULATION) as chain:
        Path("trade").write_text(json.dumps(pay(6, 0, 1)))
        for number, count in enumerate([0, 1, 2, 4], 1):
            side = lambda venue: ["--key", f"w{venue}/venue.key", "--journal", f"journal-{venue}", "--id", number]
            time.sleep(5)
            must("cosign", "draft", "trade", "--cosigner", f"1:{number}", "--valid-for", 60, "--out", draft := f"draft-{number}", *side(0))
            digest = must("cosign", "review", draft, "--venue", 1)["digest"]
            must("cosign", "sign", draft, "--agree", digest, "--max-valid-for", 60, "--out", signed := f"signed-{number}", *side(1))
            batch, at = Draft.verify(chain.genesis, Path(signed).read_bytes()).batch, time.time()
            time.sleep(3)
            chain.kill(*range(count))
            chain.start(*range(count))
            chain.healthy(*range(4))
            time.sleep(3)
            link = http.client.HTTPConnection("127.0.0.1", PORT + 10, timeout=20)
            link.request("POST", "/v1/batches", wire.listed([wire.sized(batch.encoded)]), {"Content-Type": "application/octet-stream"})
            response = link.getresponse()
            seen = f"{count} of 4 started. After {time.time() - at:.0f} s it was answered {response.status} {response.read()[:200]}"
            time.sleep(10)
            told = [ask("cosign", "withdraw", *side(venue)).get("answer") for venue in (0, 1)]
            print(seen, told, flush=True)
            hold("P32 a good draft is ordered", told == ["committed"] * 2, seen)


def rewrite_fuse(folder):
    """An image also keeps the time of birth of the fuse that ends its log, as three varints in the last block."""
    log = max(folder.glob("log-*"))
    blocks = log.read_bytes()
    last = blocks[-4096:]
    body = last[12 : 12 + struct.unpack_from("<H", last, 8)[0]]
    for fuse in folder.glob("fuse-*"):
        named = b"".join(wire.unsigned(int(number)) for number in fuse.name.split("-")[1:])
        born = wire.unsigned(int(subprocess.check_output(["stat", "-c", "%.9W", fuse]).replace(b".", b"")))
        if body[: -len(born)].endswith(named):
            last = (last[:12] + body[: -len(born)] + born).ljust(4096, b"\0")
    checksum = zlib.crc32(last[4:], zlib.crc32(f"{log.name.split('.')[0]}.f4.p9".encode()) ^ (len(blocks) // 4096 - 1))
    log.write_bytes(blocks[:-4096] + struct.pack("<I", checksum) + last[4:])


def put_back(how, *validators):
    for v in validators:
        shutil.rmtree(f"v{v}/data")
        os.rename(f"v{v}/old", f"v{v}/data")
        if how == "image":  # An image keeps the time of birth that its watermark notes.
            with open(f"v{v}/data/watermark", "r+b") as mark:
                born = int(subprocess.check_output(["stat", "-c", "%.9W", mark.name]).replace(b".", b""))
                os.pwrite(mark.fileno(), struct.pack("<QQ", born, born ^ (2**64 - 1)), 24)
            rewrite_fuse(Path(f"v{v}/data"))


def backups():
    """P9 and P60: two folders of four are put back, and start with a third that was down. First as copies, and then as images."""
    for how in ("copy", "image"):
        os.mkdir(how)
        os.chdir(how)
        with Chain() as chain:
            chain.rest()
            chain.kill(1, 2, 3)
            subprocess.run("cp -a v2/data v2/old && cp -a v3/data v3/old", shell=True, check=True)
            chain.start(2, 3)
            chain.go_on_without(1, 2, 3)
            must(*paying(0, 1, [pay(0, 1, 1)]))
            chain.kill(0, 2, 3)
            put_back(how, 2, 3)
            chain.start(1, 2, 3)
            if how == "copy":  # Copies have forgotten, so no operator's signal makes them sign.
                chain.go_on_without(0, 1)
                for v in (2, 3):
                    chain.nodes[v].send_signal(signal.SIGUSR1)
            again = run(*paying(0, 1, [pay(0, 2, 1)], "another-journal"), "--timeout", 25)
            hold(f"P9 an old {how} at two of four undoes no receipt", again.returncode, again.stdout)
        os.chdir("..")


def show(v, certified):
    """Posts a witness. Returns its standing, or the refusal's code."""
    connection = http.client.HTTPConnection("127.0.0.1", PORT + 2 + 3 * v, timeout=20)
    with suppress(OSError, http.client.HTTPException):
        connection.request("POST", "/v1/witness", json.dumps(certified), {"Content-Type": "application/json"})
        answer = json.loads(connection.getresponse().read())
        return answer.get("standing") or answer["code"]


def saved_header(*words):
    must(*words, "--receipts", folder := f"receipts-{rng.random()}")
    saved = json.loads(next(Path(folder).iterdir()).read_text())
    return saved.get("receipt", saved)["certified"]


def witnesses():
    """No true header and no altered one halts a chain, while validators restart and lose their disks."""
    with Chain(checkpoint_heights=32) as chain:
        headers = []
        for number in range(1, 9):
            headers.append(saved_header(*paying(0, number, [pay(0, 1, 1)])))
            chain.kill(*(victims := [3] if number % 2 else range(4)))
            if number % 4 == 3:
                shutil.rmtree("v3/data")
            for v in victims:
                chain.start(v)
                hold("a true header is never a fork", until(lambda: show(v, headers[-1])) in ("held", "awaited", "not_compared"))
            chain.healthy(*range(4))
            for v in range(4):
                for header in headers:
                    hold("a true header is never a fork", (seen := show(v, header)) in ("held", "not_compared"), seen)
            for altered in variants(headers[-1]):
                hold("an altered header halts nobody", (seen := show(rng.randrange(4), altered)) not in ("forked", "awaited", None), (seen, altered))
            time.sleep(rng.uniform(0, 3))
        must(*paying(0, 9, [pay(0, 1, 1)]))
        hold("no validator has halted", not any(chain.status(v).get("fork") for v in range(4)))


def images():
    """P9: two old images of four start with a third that was down. They are shown a receipt in time, or too late."""
    for when in ("early", "late"):
        os.mkdir(when)
        os.chdir(when)
        with Chain() as chain:
            chain.rest()
            chain.kill(1, 2, 3)
            subprocess.run("cp -a v2/data v2/old && cp -a v3/data v3/old", shell=True, check=True)
            chain.start(2, 3)
            chain.go_on_without(1, 2, 3)
            time.sleep(3)
            header = saved_header(*paying(0, 1, [pay(0, 1, 1)]))
            chain.kill(0, 2, 3)
            put_back("image", 2, 3)
            rival = *paying(0, 1, [pay(0, 2, 1)], "another-journal", "rival"), "--timeout", 15
            if when == "early":
                for v in (1, 2, 3):
                    chain.start(v)
                    hold("P9 an old image awaits a receipt's height", (seen := until(lambda: show(v, header))) == "awaited", seen)
                chain.go_on_without(0, 1, 2, 3)
                hold("P9 images that were shown a receipt pay no rival", (again := run(*rival)).returncode, again.stdout)
                chain.kill(1, 2, 3)
                chain.start(1, 2, 3)
                chain.go_on_without(0, 1, 2, 3)
                hold("P9 nor do they after a restart", (again := run(*rival)).returncode, again.stdout)
                chain.start(0)
                hold("P9 the validator that had the receipt has it still", (seen := until(lambda: show(0, header))) == "held", seen)
            else:
                chain.start(1, 2, 3)
                chain.go_on_without(0, 1, 2, 3)
                must(*rival)
                until(lambda: chain.status(1)["certified_height"] > int(header["header"]["height"]))
                answer = run(*paying(0, 2, [pay(0, 1, 1)]), "--timeout", 10)
                hold("a venue with the receipt pays nothing on the fork", answer.returncode, answer.stdout)
                hold("its journal halts the fork", until(lambda: all(chain.status(v).get("fork") for v in (1, 2, 3))))
                chain.bounce(None)
                hold("a restart ends no halt", until(lambda: show(3, header)) == "forked")
        os.chdir("..")


REFUSING = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *to, size_t size, off_t at) {
    char link[32], path[999] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    readlink(link, path, 998);
    if (strstr(path, "/watermark") || (strstr(path, "/log-") && at + size > atol(getenv("REFUSED_FROM")))) return errno = EIO, -1;
    return syscall(SYS_pread64, file, to, size, at);
}"""


def unread():
    """P9: for one start, every disk refuses to read its watermark and the end of its log. That once undid receipts."""
    subprocess.run("cc -shared -fPIC -o refusing.so -xc -".split(), input=REFUSING, text=True, check=True)
    with Chain() as chain:
        for turn in range(3):
            paid = [must(*paying(0, 10 * turn + number, [pay(0, 1, 1, ref=rng.randbytes(32).hex()) for _ in range(500)]))["batches"][0] for number in range(10)]
            chain.kill(0, 1, 2, 3)
            for v in range(4):
                written = len(max(Path(f"v{v}/data").glob("log-*"), key=lambda log: (any(log.read_bytes()), log.name)).read_bytes().rstrip(b"\0"))
                first = max(4096, written - 4096 * rng.randrange(20, 45))  # Up to 16 would be bad sectors, and four damaged disks wait.
                chain.environments[v] = os.environ | {"LD_PRELOAD": os.path.abspath("refusing.so"), "REFUSED_FROM": str(first)}
                chain.start(v)
                until(lambda: chain.nodes[v].poll() is not None or chain.get(v, "/v1/status"))
                counts[f"P9 starts on a disk that refuses reads, which ended with {chain.nodes[v].poll()}"] += 1
                chain.kill(v)
            chain.environments.clear()
            chain.start(0, 1, 2, 3)
            for batch in paid:
                found = ask("nonce", 0, batch["first_nonce"], "--key", "w0/venue.key").get("receipt") or {}
                hold("P9 a receipt outlasts a disk that refuses reads", all(found.get(key) == batch[key] for key in ("batch", "height")), found)


FAILING = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(int in) { unsigned r; getrandom(&r, 4, 0); return r % in == 0 && !access("failing", F_OK) && (errno = EIO); }
int fdatasync(int f) { return fails(150) ? -1 : syscall(SYS_fdatasync, f); }
int fsync(int f) { return fails(12) ? -1 : syscall(SYS_fsync, f); }
int rename(const char *a, const char *b) { return fails(8) ? -1 : syscall(SYS_rename, a, b); }
int unlink(const char *a) { return fails(8) ? -1 : syscall(SYS_unlink, a); }
int ftruncate64(int f, off_t n) { return fails(8) ? -1 : syscall(SYS_ftruncate, f, n); }
ssize_t pwrite64(int f, const void *b, size_t n, off_t at) {
    if (fails(600)) { syscall(SYS_pwrite64, f, b, n / 2, at); errno = EIO; return -1; }
    return syscall(SYS_pwrite64, f, b, n, at);
}"""


def nothing_is_lost(chain, paid):
    chain.healthy(*range(chain.size))
    chain.rest()
    for batch in paid:
        found = ask("nonce", 0, batch["first_nonce"], "--key", "w0/venue.key").get("receipt") or {}
        hold("P9 a receipt is kept", all(found.get(key) == batch[key] for key in ("batch", "height")), found)
    for v in range(chain.size):
        hold("P22 nobody is convicted", not any(peer["equivocated"] for peer in chain.status(v)["peers"]), v)
    hold("P8 the log passes the audit", not code(answer := ask("audit", "--validator", 0, "--key", "w0/venue.key")), answer)


def failing():
    """P9 and P36: for a minute, writes, syncs, renames and removals fail at random on every disk."""
    subprocess.run("cc -shared -fPIC -o failing.so -xc -".split(), input=FAILING, text=True, check=True)
    chain, paid = Chain(checkpoint_heights=32), []
    chain.environments = {v: os.environ | {"LD_PRELOAD": os.path.abspath("failing.so")} for v in range(4)}
    with chain:
        chain.repeat(lambda number: paid.append(must(*paying(0, number, [pay(0, 1, 1)] * 50))["batches"][0]))
        Path("failing").touch()
        end = time.time() + 60
        while time.time() < end + 10:
            time.time() > end and Path("failing").unlink(missing_ok=True)
            for v in range(4):
                if (status := chain.nodes[v].poll()) is not None:
                    last = Path(f"v{v}.log").read_text().splitlines()[-1]
                    hold("P36 a failing disk stops it with disk_failed", status == 1 and "disk_failed" in last, (status, last))
                    chain.start(v)
            time.sleep(0.05)
        nothing_is_lost(chain, paid)


EMULATION = "[emulation]\nnetwork = 'world'\npartitions = '../cuts.toml'"


def leaders():
    """P59: dead leaders lose their seats, and everyone holds a proof against an equivocator. The proofs are verified here."""
    with Chain(10, test=True, config=EMULATION) as chain:
        seated = lambda v: {peer["validator"] for peer in chain.status(v)["peers"] if peer["in_leader_set"]}
        for _ in range(3):
            dead = set(rng.sample(sorted(seated(0)), 2))
            chain.kill(*dead)
            hold("P59 dead leaders are replaced", until(lambda: not any(seated(v) & dead for v in set(range(10)) - dead)), dead)
            chain.start(*dead)
            chain.healthy(*range(10))
        chain.kill(liar := rng.randrange(10))
        Path("cue").write_text(str(int(time.time() * 1000)))
        chain.start(liar, command=["tidewater-lab", "liar", "--behaviour", "equivocate", "--from-file", "cue", "--tally", "tally"])
        for v in set(range(10)) - {liar}:
            hold("P59 everyone convicts an equivocator", until(lambda: chain.status(v)["peers"][liar]["equivocated"]), v)
            (evidence,) = json.loads(chain.get(v, "/v1/evidence"))
            reader = wire.Reader(bytes.fromhex(evidence["proof"]))
            slot = wire.unsigned(reader.unsigned()) + wire.unsigned(reader.unsigned())
            twins = {wire.digest("vertex", slot + reader.digest()): reader.take(64) for _ in range(2)}
            signed = [bool(VerifyKey(chain.genesis.validators[liar]).verify(signed_message("vertex", chain.genesis.chain, d), s)) for d, s in twins.items()]
            hold("P59 its proof verifies", signed == [True, True], evidence)
        peaks = Counter()
        for lie in ("equivocate", "flood", "far-ahead"):
            chain.kill(liar)
            chain.start(liar, command=["tidewater-lab", "liar", "--behaviour", lie, "--from-file", "cue", "--tally", "tally"])
            for v in [*set(range(10)) - {liar}] * 10:
                peaks |= Counter({key: value for key, value in chain.status(v).items() if key in ("parked_bytes", "twin_bytes")})
                time.sleep(0.1)
        print("the most that one liar left at a validator:", dict(peaks))
        hold("P59 one peer fills only its own parking and stock of twins", 0 < peaks["parked_bytes"] <= 2.1 * 2**20 and peaks["twin_bytes"] <= 1.8e6, peaks)


def flood():
    """P43: a venue hands in far more than its window, of 1 MiB here, while a small one pays."""
    window = 1 << 20
    with Chain(test=True, config=f"venue_window_mb = 1\n{EMULATION}") as chain:
        first, waits = chain.status(0)["certified_height"], []

        def small(number):
            before = chain.status(0)["certified_height"]
            waits.append((before, must(*paying(0, number, [pay(0, 1, 1)]))["batches"][0]["height"]))

        chain.repeat(small)
        cycles = [paying(1, number, [{"noop": {}, "ref": "x" * 64}] * 100_000, f"flood-{number}") for number in range(4)]
        floods = [subprocess.Popen(["tidewater", *map(str, words), "--unordered"], stdout=subprocess.DEVNULL) for words in cycles]
        hold("P43 the flood is paid in the end", not any(one.wait(3 * PATIENCE_S) for one in floods))
        chain.rest()
        weights = {}
        for frame in chain.log(first):
            record = Record.verify(chain.genesis, frame)
            if weight := sum(len(b.encoded) + 512 + 16 * len(result.outcomes) for b, result in record.committed if b.venue == 1):
                weights[record.header.height] = weight
    start, end = min(weights), max(weights)
    meanwhile = sorted(after - before for before, after in waits if start <= before <= end)
    print(f"a flood of {sum(weights.values()) / window:.0f} windows took {end - start} heights. A small venue waited for {meanwhile}")
    # Weight is under way for at least the three rounds of a commit. A burst may get four limits through, which others' load raises.
    for height in weights:
        taken = sum(weights.get(h, 0) for h in range(height, height + 24))
        hold("P43 a flood is held to its window", taken <= (24 / 3 + 4) * window, (height, taken))
    hold("P43 a small venue does not wait behind it", len(meanwhile) >= 3 and meanwhile[-1] < (end - start) / 4, meanwhile)


def reads():
    """P28 in Rust: each validator in turn is cut off from its peers, and goes on serving old reads."""
    with Chain(test=True, config=EMULATION) as chain:

        def cut(number):
            Path("cuts.new").write_text(f"partitions = [{{ from = 0, validators = [{number // 2 % 4}] }}]" if number % 2 else "partitions = []")
            os.rename("cuts.new", "cuts.toml")

        chain.repeat(cut, 3)
        seen = subprocess.run(["reads", "genesis.toml", "50"], capture_output=True, text=True, check=True).stdout
    for line in seen.splitlines():
        floor, height = map(int, line.split())
        hold("P28 a read in Rust does not go back", height >= floor, line)
    hold("P28 it read many heights", len(set(seen.split())) > 20, seen)


if __name__ == "__main__":
    programs, folder, seed, *parts = sys.argv[1:]
    os.environ["PATH"] = f"{Path(programs).resolve()}:{os.environ['PATH']}"
    folder = Path(folder).resolve()
    folder.mkdir()
    for part in parts:
        rng = random.Random(f"{seed}/{part}")
        (folder / part).mkdir()
        os.chdir(folder / part)
        try:
            globals()[part]()
        except Exception as error:
            hold(f"the part {part} runs to its end", False, repr(error))
            sys.excepthook(*sys.exc_info())
    print(*(f"{count:7} {what}" for what, count in sorted(counts.items())), sep="\n")
    sys.exit(bool(broken))
