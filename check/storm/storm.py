"""Plays load, faults and changes on a real chain, records what its clients are told, and judges that."""

import argparse
import asyncio
import os
import pickle
import random
import sys
import time
from contextlib import closing
from pathlib import Path

from tidewater import Client, Genesis, Key, Record

import judge
import plant
from changes import Changes
from consortium import PATIENCE_S, until
from faults import Faults
from past import ARCHIVE, AUDITOR, OPENING
from record import CLERK, END, EPOCHS, ERA, STOP, VENUES, Recorder, Settings, read_record
from rig import Offices, Rig, number_of


class Storm:
    def __init__(self, rig: Rig, seed: int) -> None:
        self.rig, self.recorder, self.dice = rig, Recorder("storm"), random.Random(seed)
        self.offices = Offices(rig)
        self.faults = Faults(rig, self.offices, self.recorder, self.dice)
        self.kinds = self.faults.kinds() | Changes(self.faults).kinds()

    def play(self, names: list[str], seconds: float) -> None:
        """Each kind comes once, and then they are drawn until the time is up."""
        self.offices.open()
        began, due = time.monotonic(), list(names)
        time.sleep(3)
        while due or time.monotonic() < began + seconds:
            name = due.pop(0) if due else self.dice.choice(names)
            print(f"{time.monotonic() - began:6.1f} s  {name}", flush=True)
            self.recorder.add("fault", kind=name)
            self.kinds[name]()
            self.revive_clients()
            if self.dice.random() < 0.7:
                self.faults.settle()
            time.sleep(self.dice.uniform(0, 2))

    def revive_clients(self) -> None:
        """As systemd would. The judge decides whether one had cause to stop."""
        for (role, venue), process in self.offices.processes.items():
            if process.poll() is not None:
                last_words = Path(f"{role}-{venue}.log").read_text()[-600:]
                self.recorder.add("stopped", role=role, venue=venue, last_words=last_words)
                self.offices.launch(role, venue)

    def await_ends(self, role: str, venues: list[int]) -> None:
        for venue in venues:
            process = self.offices.processes.pop((role, venue))
            assert process.wait(2 * PATIENCE_S) == 0, Path(f"{role}-{venue}.log").read_text()[-2000:]

    def calm(self) -> None:
        """Lets venues finish, repeats what was final, and waits for the readers to catch up."""
        self.faults.settle()
        self.revive_clients()
        STOP.touch()
        self.await_ends("payer", list(range(VENUES)))
        self.await_ends("pulse", [CLERK])
        for venue in range(VENUES + 1):
            self.offices.launch("repeats", venue)
        self.await_ends("repeats", list(range(VENUES + 1)))
        self.revive_clients()
        last = self.rig.run("account", 0, *AUDITOR)["height"]

        def have_caught_up() -> bool:
            time.sleep(0.5)
            entries = read_record("readers*")
            there = {(it["op"], it["venue"]) for it in entries if "cursor" in it and it["height"] >= last}
            return len(there) == 2 * VENUES

        until("events and statements catch up", have_caught_up)
        END.touch()
        for process in self.offices.processes.values():
            process.kill()
            process.wait()

    def examine(self) -> None:
        """Has the product check itself, and saves the log for the judge."""
        rig = self.rig
        for venue in range(VENUES):
            rig.run(*self.offices.indexing(venue), "--until", "now")
            rig.run("books", "verify", venue, *self.offices.books(venue))
        rig.run("audit", "--validator", ARCHIVE, *AUDITOR, *OPENING)
        receipts = sorted(Path().glob("w*/receipts/*.json"))
        for receipt in self.dice.sample(receipts, min(20, len(receipts))):
            rig.run("verify", receipt, "--epochs", EPOCHS)
        liars = {number_of(v) for v in self.faults.liars}
        for v in rig.seated:
            convicts = {it["validator"] for it in rig.get(v, "/v1/evidence")}
            assert convicts <= liars, f"validator {v} has convicted {convicts}"
        Path("log.pickle").write_bytes(pickle.dumps(asyncio.run(read_log())))


async def read_log() -> list[Record]:
    async with Client(Genesis.load("genesis.toml"), key=Key.load(AUDITOR[1])) as auditor:
        last = await auditor.latest()
        return [record async for record in auditor.log(until=last.height)]


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path)
    parser.add_argument("folder", type=Path, help="a new folder, for the chain and the record")
    parser.add_argument(
        "--seed", type=int, default=1, help="of the faults, but not of the load or the timing"
    )
    parser.add_argument("--seconds", type=float, default=0, help="by default, each kind comes once")
    parser.add_argument("--rate", type=int, default=1500, help="the busiest venue's transactions a second")
    parser.add_argument("--kinds", nargs="+", help="of faults and changes; by default, all")
    parser.add_argument("--disk-mb", type=int, default=4000, help="for all the data folders together")
    parser.add_argument("--plant", action="store_true", help="also show that the judge can fail")
    options = parser.parse_args()
    program = options.programs.absolute() / "tidewater"
    options.folder.mkdir()
    os.chdir(options.folder)
    Settings(str(program), options.rate, time.time() - time.monotonic()).save()
    ERA.write_text("0")
    with closing(Rig(program, options.disk_mb)) as rig:
        storm = Storm(rig, options.seed)
        kinds = options.kinds or storm.dice.sample(list(storm.kinds), len(storm.kinds))
        if unknown := {*kinds} - {*storm.kinds}:
            parser.error(f"{unknown} is not among {', '.join(storm.kinds)}")
        rig.found_with_past(can_lie="liar" in kinds)
        storm.play(kinds, options.seconds)
        storm.calm()
        storm.examine()
    return judge.main() and (not options.plant or plant.main())


if __name__ == "__main__":
    sys.exit(not main())
