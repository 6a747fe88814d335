#!/usr/bin/env python3
"""Uses a validator's page in Chromium, on a local network of four that loses a validator,
and on a real chain, where it has to sign in.

    scripts/check_page.py [--programs DIR]

It needs the `playwright` package, and `chromium` on the PATH or in $CHROMIUM.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

ROOT = Path(__file__).resolve().parent.parent
PATIENCE_MS = 60_000
OFFLINE = ["--disable-background-networking", "--disable-component-update", "--disable-sync"]
REAL_LEDGER = """
venues = 1
assets = ["USD"]
accounts = [{ count = 1, asset = 0, venue = 0, balance = 500 }]
"""


@contextlib.contextmanager
def local_network(tidewater, folder):
    localnet = subprocess.Popen([tidewater, "localnet", "--validators", "4", "--dir", folder])
    try:
        while not (folder / "localnet.json").exists():
            assert localnet.poll() is None, "the network did not start"
            time.sleep(0.1)
        yield json.loads((folder / "localnet.json").read_text())
    finally:
        localnet.terminate()
        localnet.wait()


def settle(tidewater, folder, network):
    cycle = folder / "cycle.jsonl"
    cycle.write_text('{"settle": [[0, -250], [1, 250]]}\n{"settle": [[2, -9000000], [1, 9000000]]}\n')
    key = network["venues"][0]["key_file"]
    files = ["--genesis", network["genesis"], "--key", key, "--journal", folder / "journal"]
    subprocess.run([tidewater, "submit", cycle, *files, "--id", "0"], check=True)
    cycle.write_text('{"settle": [[4, -1], [5, 1]]}\n' * 2 + '{"settle": [[3, -9000000], [5, 9000000]]}\n')
    subprocess.run([tidewater, "submit", cycle, *files, "--id", "1", "--net"], check=True)


def check_a_healthy_chain(page):
    expect(page.locator("#health")).to_have_text("Healthy")
    expect(page.locator("#wait b")).to_have_text(re.compile(r"\d"))
    expect(page.locator("#execution b")).to_have_text(re.compile(r"\d"))
    expect(page.locator("#execution dt")).to_have_text(["Executed again", "Finished serially"])
    expect(page.locator("#graph circle.committed").first).to_be_visible()
    expect(page.locator("#graph path.committed")).to_have_attribute("d", re.compile("L"))
    expect(page.locator("#peers li span")).to_have_text(["this one"] + ["in step"] * 3)


def check_search(page):
    for query, answer in [
        ("account 1", "1,000,250 USD"),
        ("999999", "has not been opened"),
        ("venue 0 nonce 1", "insufficient_funds in account 2"),
        ("venue 0 id 0_0 line 2", "id 0, line 2 of venue 0"),
        ("venue 0 id 1 line 3", "insufficient_funds in account 3"),
        ("venue 0 id 2", "id 2, line 1 of venue 0 is unused"),
        ("0 18446744073709551615", "nonce 18446744073709551615 of venue 0 is unused"),
        ("height 1", "State root"),
        ("venue 77 nonce 0", "venue 77 has never been admitted"),
        ("<img src=x>", "Search for"),
    ]:
        page.get_by_role("searchbox").fill(query)
        page.get_by_role("button", name="Find").click()
        expect(page.locator("#found")).to_contain_text(answer)


def check_a_large_committee(page):
    """The status is made up here, since 150 validators are too many for a test."""

    def enlarge(route):
        status = route.fetch().json()
        status["peers"] = [{**status["peers"][1], "validator": number} for number in range(150)]
        status["peers"][7]["equivocated"] = True
        slots = {"authors": [*range(150)], "twins": [7], "committed": [8], "skipped": [9]}
        status["graph"] = [{"round": number, "parents": None, **slots} for number in range(1, 26)]
        route.fulfill(json=status)

    page.route("**/v1/status", enlarge)
    for kind, slots in [("vertex", 147), ("twin", 1), ("committed", 1), ("skipped", 1)]:
        expect(page.locator(f"#graph rect.{kind}")).to_have_count(25 * slots)
    expect(page.locator("#peers li").nth(7)).to_contain_text("twins")
    page.unroute_all(behavior="wait")


def check_failures(page, validators):
    os.kill(validators[3]["pid"], signal.SIGKILL)
    expect(page.locator("#peers li").nth(3)).to_contain_text("no link")
    os.kill(validators[2]["pid"], signal.SIGKILL)
    expect(page.locator("#health")).to_contain_text("certified nothing")
    os.kill(validators[0]["pid"], signal.SIGKILL)
    expect(page.locator("#health")).to_have_text("Not answering")


@contextlib.contextmanager
def real_chain(tidewater, folder):
    """Yields the API of a real chain's only validator, and a way to start commands beside its genesis."""

    def run(words):
        return subprocess.run([tidewater, *words.split()], cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(words):
        return subprocess.Popen([tidewater, *words.split()], cwd=folder, stdout=subprocess.PIPE, text=True)

    with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as other:
        address, api = (f"127.0.0.1:{each.getsockname()[1]}" for each in (one, other))
    run(f"keygen validator alder --address {address} --api {api}")
    run("keygen venue north")
    (folder / "ledger.toml").write_text(REAL_LEDGER)
    run("genesis assemble --open --name harbour --ledger ledger.toml alder/validator.toml north/venue.toml")
    chain_id = json.loads(run("genesis confirm genesis.toml --json"))["chain_id"]
    run(f"setup alder --genesis genesis.toml --chain-id {chain_id}")
    node = subprocess.Popen([tidewater, "node", "--config", folder / "alder/config.toml"])
    try:
        while subprocess.run(["curl", "-sf", "-o", os.devnull, f"{api}/health"], check=False).returncode:
            assert node.poll() is None, "the validator did not start"
            time.sleep(0.1)
        yield f"https://{api}", start
    finally:
        node.terminate()
        node.wait()


def check_the_proxy(page, api, start):
    page.goto(api)
    expect(page.locator("#access")).to_be_visible()
    expect(page.locator("#health")).to_have_text("Healthy")
    expect(page.locator("#throughput")).to_be_hidden()

    command = page.locator("#access pre").inner_text().removeprefix("tidewater ")
    with start(command.replace("YOUR.key", "north/venue.key")) as proxy:
        try:
            page.goto(proxy.stdout.readline())
            expect(page.locator("#wait b")).to_have_text(re.compile(r"\d"))
            expect(page.locator("#peers li span")).to_have_text(["this one"])
            expect(page.locator("#access")).to_be_hidden()
            page.get_by_role("searchbox").fill("account 0")
            page.get_by_role("button", name="Find").click()
            expect(page.locator("#found")).to_contain_text("500 USD")
            assert page.evaluate("origin") == "null", "a validator's script could read this machine's cookies"
        finally:
            proxy.terminate()
    expect(page.locator("#health")).to_have_text("Not answering")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--programs", type=Path, default=ROOT / "target/release")
    tidewater = parser.parse_args().programs.resolve() / "tidewater"
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    expect.set_options(timeout=PATIENCE_MS)

    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        network = stack.enter_context(local_network(tidewater, folder))
        playwright = stack.enter_context(sync_playwright())
        browser = playwright.chromium.launch(executable_path=chromium, args=OFFLINE)
        page = browser.new_page()
        errors, requests, api = [], [], network["validators"][0]["api"]
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: requests.append(request.url))
        page.goto(api)

        check_a_healthy_chain(page)
        settle(tidewater, folder, network)
        check_search(page)
        check_a_large_committee(page)
        check_failures(page, network["validators"])

        real_folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        # A browser is shown a self-signed certificate, unless the operator has an ordinary one.
        page = browser.new_page(ignore_https_errors=True)
        page.on("pageerror", lambda error: errors.append(error))
        check_the_proxy(page, *stack.enter_context(real_chain(tidewater, real_folder)))
        assert not errors, errors
        assert all(url.startswith(api) for url in requests), "the page asked another host"
    print("The page works.")


if __name__ == "__main__":
    main()
