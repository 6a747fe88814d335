"""What `status`, a gateway's `/health` and the alerts say of real faults."""

import json
import os
import signal
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event
from typing import Any

import pytest

from consortium import EVERYONE, PATIENCE_S, until
from gateways import Gateway
from harbour import LEDGER, VENUES, Harbour

ROOT = Path(__file__).resolve().parents[2]
PROMETHEUS, ALERTS = ROOT / "target/prometheus/usr/bin", ROOT / "deploy/alerts.yml"
READER = ["--key", "w0/venue.key"]
PAY = {"settle": [[0, -1], [1, 1]]}
NAMES = ["Alder Bank", 'Birch "B" \\ Co', "Cedar", "Damson"]
# A disk that is full while the file `full` exists, and finishes no sync while `frozen` does.
FAULTY_DISK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    if (access("full", F_OK) == 0) return errno = ENOSPC, -1;
    return ((typeof(&pwrite64))dlsym(RTLD_NEXT, "pwrite64"))(file, bytes, count, offset);
}
int fdatasync(int file) {
    while (access("frozen", F_OK) == 0) usleep(50000);
    return ((typeof(&fdatasync))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
"""


@pytest.fixture
def named(empty: Harbour, monkeypatch: pytest.MonkeyPatch) -> Harbour:
    """A private chain that has not been started, whose validators and first venue have names."""

    def make_validator(v: int) -> None:
        peers, api = (f"127.0.0.1:{empty.first_port + 3 * v + k}" for k in (0, 1))
        empty.run("keygen", "validator", f"v{v}", "--address", peers, "--api", api, "--name", NAMES[v])

    monkeypatch.setattr(empty, "make_validator", make_validator)
    empty.run("keygen", "venue", Path(VENUES[0]).parent, "--name", "North")
    empty.set_up(empty.assemble(LEDGER, "--private", "--notice-s", 0), "--accounts", "openings/accounts.csv")
    return empty


def faulty_disk(chain: Harbour) -> str:
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", "disk.so", "-ldl"]
    subprocess.run(command, input=FAULTY_DISK.encode(), cwd=chain.home, check=True)
    return str(chain.home / "disk.so")


def fetch(url: str) -> str | None:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=PATIENCE_S) as it:
            return str(it.read().decode())
    except OSError:
        return None


def scrape(chain: Harbour, v: int) -> dict[str, str]:
    lines = (fetch(f"http://{chain.operator(v)}/metrics") or "").splitlines()
    return dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))


def gauge(chain: Harbour, v: int, name: str) -> float:
    return float(scrape(chain, v).get(f"tidewater_{name}", "nan"))


def shown(chain: Harbour, v: int) -> Any:
    return chain.attempt("status", *READER)["validators"][v]


def test_names_are_shown_and_outlast_a_move_and_a_hand_over(named: Harbour) -> None:
    chain = named
    assert 'validator 0 "Alder Bank"' in (summary := chain.words("genesis", "confirm", "genesis.toml"))
    assert 'venue 0 "North"' in summary
    (chain.home / "copy.toml").write_text((chain.home / "genesis.toml").read_text())
    move = [
        "genesis",
        "move",
        "--key",
        "v0/validator.key",
        "--address",
        "a.example:1",
        "--api",
        "a.example:2",
    ]
    chain.run(*move, "--out", "moved.toml")
    chain.run("genesis", "update", "copy.toml", "moved.toml")
    chain.start()
    chain.hand_over()
    assert [it["name"] for it in chain.attempt("status", *READER)["validators"]] == NAMES
    assert chain.status(0)["venue_names"] == ["North", "", ""]
    assert "call themselves healthy" in chain.words("status"), "a stranger hears no peers"


def test_status_names_a_validator_that_is_mostly_frozen_until_it_has_been_back_for_a_while(
    named: Harbour,
) -> None:
    chain, enough = named, Event()
    chain.start()

    def freeze() -> None:
        while not enough.is_set():
            chain.nodes[3].send_signal(signal.SIGSTOP)
            time.sleep(1.7)
            chain.nodes[3].send_signal(signal.SIGCONT)
            time.sleep(0.3)

    with ThreadPoolExecutor() as pool:
        pool.submit(freeze)
        try:
            until("its peers say so", lambda: "took part in only" in (shown(chain, 3)["problem"] or ""))
            until("it knows so itself", lambda: gauge(chain, 3, "attendance") < 0.5)
        finally:
            enough.set()
    until("all are healthy", lambda: chain.attempt("status", *READER)["healthy"] == 4)
    until("it knows that it is back", lambda: 0.5 <= gauge(chain, 3, "attendance") <= 1)


def test_status_names_a_convicted_validator_that_calls_itself_healthy(empty: Harbour) -> None:
    chain = empty
    chain.set_up(chain.assemble(LEDGER, "--private", "--test"), "--accounts", "openings/accounts.csv")
    chain.start([0, 1, 2])
    (chain.home / "cue").write_text("0")
    lying = ["liar", "--config=v3/config.toml", "--behaviour=equivocate", "--from-file=cue", "--tally=tally"]
    chain.children.append(
        subprocess.Popen([chain.program.with_name("tidewater-lab"), *lying], cwd=chain.home)
    )
    liar = until(
        "it is convicted", lambda: (it := shown(chain, 3))["evidence"] and it["answer_ms"] is not None and it
    )
    assert "CONVICTED" in liar["problem"]
    assert [shown(chain, v)["evidence"] for v in range(3)] == [None] * 3


def test_a_net_counts_its_trades_and_their_failures(chain: Harbour) -> None:
    chain.outcomes(0, [PAY] * 70 + [{"settle": [[2, -5000], [3, 5000]]}] * 7, "--net")
    chain.outcomes(1, [{"settle": [[100, -1], [101, 2]]}])
    until("both are counted", lambda: gauge(chain, 0, "trades_total") == 78)
    counts = scrape(chain, 0)
    for series, count in {
        "transactions_total": 2,
        "trades_failed_total": 8,
        'venue_trades_total{venue="0"}': 77,
        'venue_trades_failed_total{venue="0"}': 7,
        'failures_total{outcome="insufficient_funds"}': 7,
        'failures_total{outcome="unbalanced"}': 1,
    }.items():
        assert counts[f"tidewater_{series}"] == str(count)


def test_a_gateway_that_cannot_pay_fails_its_health_check_and_recovers_unasked(named: Harbour) -> None:
    chain = named
    chain.start()
    env = os.environ | {"LD_PRELOAD": faulty_disk(chain)}
    gateway = Gateway(chain, "south", "--key", "w1/venue.key", "--journal", "south", env=env)
    for fault in "full", "frozen":
        gateway.await_health()
        (chain.home / fault).touch()
        gateway.await_health("bad_journal")
        assert "tidewater_gateway_healthy 0\n" in gateway.ok("GET", "/metrics")
        (chain.home / fault).unlink()
    gateway.await_health()
    gateway.ok("PUT", "/cycles/1", {"noop": {}})

    chain.kill([2, 3])
    gateway.await_health("not_current")
    # It does not wait for the client, which goes on asking for 20 s.
    assert "within 5s" in gateway.call("GET", "/health")[1]["error"]["message"]
    chain.start([2, 3])
    gateway.await_health()
    chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
    gateway.await_health("suspended", "not_permitted", "bad_credential")
    assert gateway.refusal("PUT", "/cycles/2", {"noop": {}}) == (403, "suspended")
    chain.decree([{"resume": 1}])
    gateway.await_health()
    chain.run("keygen", "venue", "new")
    gateway.log.write_text("")
    chain.decree([{"rekey": 1, "files": ["new/venue.toml"]}])
    gateway.await_health("wrong_key", "bad_credential")


class Minutes:
    """Real scrapes, which Prometheus's own engine then judges as if they were a minute apart.

    They are a second more than that apart, since real ones never fall on the moment of judging.
    """

    def __init__(self, chain: Harbour) -> None:
        self.chain = chain
        self.scrapes: list[list[dict[str, str]]] = []
        self.expected: list[Any] = []

    def scrape_healthy(self, v: int) -> dict[str, str] | None:
        began = time.monotonic()
        found = scrape(self.chain, v) if self.chain.is_healthy(v) else None
        return found if time.monotonic() - began < 4 else None

    def pass_one(self, *pages: tuple[str, int], healthy: bool = True) -> None:
        """Exactly these alerts must then page, each for that validator."""
        labels = [f'{{alertname="{name}", instance="{v}"}}' for name, v in pages]
        # Those two depend on the machine that runs the test.
        firing = (
            'ALERTS{severity="page", alertstate="firing", alertname!~"DiskFilling|ValidatorMostlyAbsent"}'
        )
        self.expected.append(
            {
                "expr": f"count by (alertname, instance) ({firing})",
                "eval_time": f"{len(self.scrapes) + 1}m",
                "exp_samples": [{"labels": it, "value": 1} for it in labels],
            }
        )
        scrapes = [
            until("it is healthy", lambda v=v: self.scrape_healthy(v))
            if healthy and v in self.chain.nodes
            else scrape(self.chain, v)
            for v in EVERYONE
        ]
        self.scrapes.append([it | {"up": str(int(bool(it)))} for it in scrapes])

    def check(self) -> None:
        series = []
        for v in EVERYONE:
            for name in {name for minute in self.scrapes for name in minute[v] if "{" not in name}:
                values = " ".join(
                    minute[v].get(name, "stale").replace("NaN", "stale") for minute in self.scrapes
                )
                series.append({"series": f'{name}{{job="tidewater", instance="{v}"}}', "values": values})
        test = {"interval": "61s", "input_series": series, "promql_expr_test": self.expected}
        file = self.chain.home / "minutes.yml"
        file.write_text(
            json.dumps({"rule_files": [str(ALERTS)], "evaluation_interval": "1m", "tests": [test]})
        )
        subprocess.run([PROMETHEUS / "promtool", "test", "rules", file], check=True)


def test_at_the_default_interval_only_a_crash_loop_pages(chain: Harbour) -> None:
    minutes = Minutes(chain)
    for _ in range(3):
        minutes.pass_one()
    for restarts in 1, 2, 3:
        chain.kill([3])
        if restarts == 1:
            minutes.pass_one()
        chain.start([3])
        minutes.pass_one(*[("CrashLoop", 3)] * (restarts == 3))
    minutes.check()


def test_at_the_default_interval_a_stall_pages_whoever_is_up(chain: Harbour) -> None:
    minutes = Minutes(chain)
    chain.kill([2, 3])
    until("it has stalled", lambda: all(gauge(chain, v, "stalled_seconds") > 30 for v in (0, 1)))
    # One that lacks a height which two peers have is only behind.
    level = [v for v in (0, 1) if gauge(chain, v, "network_height") <= gauge(chain, v, "certified_height")]
    minutes.pass_one(
        ("ValidatorDown", 2), ("ValidatorDown", 3), *(("ChainStalled", v) for v in level), healthy=False
    )
    minutes.check()


def test_a_frozen_disk_is_named_by_a_running_prometheus_and_by_health_and_the_log(
    named: Harbour, monkeypatch: pytest.MonkeyPatch
) -> None:
    chain, server = named, f"127.0.0.1:{named.first_port + 20}"
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", faulty_disk(chain))
        chain.launch(3)
    chain.start([0, 1, 2])
    gateway = Gateway(chain, "north", *READER, "--journal", "north")
    jobs = [
        {"job_name": "tidewater", "static_configs": [{"targets": list(map(chain.operator, EVERYONE))}]},
        {
            "job_name": "tidewater-gateway",
            "authorization": {"credentials_file": str(gateway.token_file)},
            "static_configs": [{"targets": [f"127.0.0.1:{gateway.port}"]}],
        },
    ]
    every = {"scrape_interval": "5s", "evaluation_interval": "1s"}
    config = {"global": every, "rule_files": [str(ALERTS)], "scrape_configs": jobs}
    (chain.home / "prometheus.yml").write_text(json.dumps(config))
    command = [str(PROMETHEUS / "prometheus"), f"--web.listen-address={server}", "--log.level=error"]
    command += ["--config.file=prometheus.yml", "--storage.tsdb.path=series"]
    chain.children.append(subprocess.Popen(command, cwd=chain.home))

    def query(series: str, label: str) -> set[str]:
        found = fetch(f"http://{server}/api/v1/query?query={series}")
        return {it["metric"][label] for it in json.loads(found)["data"]["result"]} if found else set()

    (chain.home / "frozen").touch()
    frozen = 'ALERTS{alertname="DiskFrozen",alertstate="firing"}'
    until("it pages", lambda: chain.operator(3) in query(frozen, "instance"))
    until("it has the names", lambda: query("tidewater_peer_name", "name") == set(NAMES))
    until(
        "it has the gateway",
        lambda: all(
            query(f"tidewater_gateway_{it}", "job") for it in ("healthy", "on_hold", "start_time_seconds")
        ),
    )
    until("status says so", lambda: "for its disk" in (shown(chain, 3)["problem"] or ""))
    until("it is logged", lambda: "A frozen disk" in (chain.home / "v3.log").read_text())
    # By now the log's queue is full, and the ordering thread waits too.
    until("its metrics go on", lambda: gauge(chain, 3, "disk_wait_seconds") > 20)
    (chain.home / "frozen").unlink()
    until("it is well again", lambda: chain.is_healthy(3))
