"""Faults that strike, last a while, and are lifted. Liars and lost disks stay within `f`."""

import random
import signal
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from consortium import until
from past import ARCHIVE
from record import VENUES, Recorder
from rig import ROLES, Offices, Rig, number_of

LIES = ["equivocate", "forge", "withhold", "censor", "silent", "slow", "false-parcels", "withhold-parcels"]
WRONG_CLOCKS_S = [-1.7e9, -86400, -30, -5, -2.5, -1.2, 0.9, 1.2, 2.5, 5, 30, 3600, 86400 * 400]
# A lost disk counts among the `f` until its old vertices are collected.
HEIGHTS_TO_FORGIVE = 100


class Faults:
    def __init__(self, rig: Rig, offices: Offices, recorder: Recorder, dice: random.Random) -> None:
        self.rig, self.offices, self.recorder, self.dice = rig, offices, recorder, dice
        self.liars = set[int]()

    def kinds(self) -> dict[str, Callable[[], None]]:
        kinds = [self.kill, self.terminate, self.kill_all, self.power_cut, self.pause, self.stall, self.cut]
        kinds += [self.loss, self.slow_disk, self.wrong_clock, self.wipe, self.liar]
        kinds += [self.kill_clients, self.pause_clients, self.client_clock]
        return {kind.__name__.replace("_", "-"): kind for kind in kinds}

    def hold(self) -> None:
        time.sleep(self.dice.choice([0.2, 1, 2, 3, 5]))

    def some(self) -> list[int]:
        seated = self.rig.seated
        return self.dice.sample(seated, self.dice.choice([1, 1, 1, 2, len(seated) - 1]))

    def one_to_betray(self) -> int:
        """The only archive keeps its disk and its honesty, since the judge needs its log."""
        convicts = [v for v in self.rig.seated if v in self.liars]
        return self.dice.choice(convicts or [v for v in self.rig.seated if v != ARCHIVE])

    def bring_back(self, validators: Iterable[int]) -> None:
        for v in self.dice.sample(back := list(validators), len(back)):
            self.rig.launch(v)
            time.sleep(self.dice.choice([0, 0, 0.5]))

    def settle(self) -> None:
        until("all are healthy", lambda: all(map(self.rig.is_healthy, self.rig.seated)))

    def await_heights(self, count: int) -> None:
        last = self.rig.status(ARCHIVE)["certified_height"] + count
        until("heights pass", lambda: self.rig.status(ARCHIVE)["certified_height"] > last)

    def kill(self) -> None:
        self.rig.kill(victims := self.some())
        self.hold()
        self.bring_back(victims)

    def terminate(self) -> None:
        self.rig.terminate(victims := self.some())
        self.hold()
        self.bring_back(victims)

    def kill_all(self) -> None:
        self.rig.kill(victims := list(self.rig.nodes))
        self.hold()
        self.bring_back(victims)

    def power_cut(self) -> None:
        victims = list(self.rig.nodes)
        self.rig.cut_power()
        self.bring_back(victims)

    def pause(self) -> None:
        self.rig.send(signal.SIGSTOP, victims := self.some())
        self.hold()
        self.rig.send(signal.SIGCONT, victims)

    def stall(self) -> None:
        """So few run that nothing which is sent meanwhile can commit."""
        seated = self.rig.seated
        victims = self.dice.sample(seated, (len(seated) - 1) // 3 + 1)
        self.rig.send(signal.SIGSTOP, victims)
        threads = [it for v in victims for it in Path(f"/proc/{self.rig.nodes[v].pid}/task").glob("*/status")]
        until(
            "they have stopped", lambda: all("T (stopped)" in it.read_text() for it in threads if it.exists())
        )
        self.recorder.add("stalled")
        time.sleep(3)
        self.hold()
        self.recorder.add("unstalled")
        self.rig.send(signal.SIGCONT, victims)

    def lose_packets(self, percent: Callable[[int, int], int]) -> None:
        """`percent` is given the receiver and the sender."""
        for v in self.rig.seated:
            self.rig.shim(v).set(lost_percent={number_of(it): percent(v, it) for it in self.rig.seated})
        self.hold()
        for v in self.rig.seated:
            self.rig.shim(v).set()

    def cut(self) -> None:
        """It may be one way only."""
        side, ways = self.some(), self.dice.choice([[True], [False], [True, False]])
        self.lose_packets(lambda to, by: 100 * ((to in side) != (by in side) and (to in side) in ways))

    def loss(self) -> None:
        self.lose_packets(lambda _, __: self.dice.choice([0, 0, 10, 30, 100]))

    def slow_disk(self) -> None:
        for v in (victims := self.some()):
            self.rig.shim(v).set(sync_ms=self.dice.choice([50, 300, 1500, 20_000]))
        self.hold()
        for v in victims:
            self.rig.shim(v).set()

    def wrong_clock(self) -> None:
        shim = self.rig.shim(self.one_to_betray())
        shim.set(clock_s=self.dice.choice(WRONG_CLOCKS_S))
        self.hold()
        shim.set()

    def wipe(self) -> None:
        self.settle()
        self.rig.kill([victim := self.one_to_betray()])
        self.rig.wipe(victim)
        self.rig.launch(victim)
        self.settle()
        self.await_heights(HEIGHTS_TO_FORGIVE)

    def liar(self) -> None:
        """One runs the lab's program for a while. It stays the only one until it is unseated."""
        self.settle()
        self.rig.kill([victim := self.one_to_betray()])
        self.liars.add(victim)
        self.rig.lies[victim] = self.dice.choice(LIES)
        self.recorder.add("liar", number=number_of(victim), behaviour=self.rig.lies[victim])
        Path("cue").write_text("0")
        self.rig.launch(victim)
        time.sleep(3)
        self.hold()
        self.rig.kill([victim])
        del self.rig.lies[victim]
        self.rig.launch(victim)

    def kill_clients(self) -> None:
        for role in self.dice.sample(ROLES, 2):
            self.offices.relaunch(role, self.dice.randrange(VENUES), may_lose_journals=True)

    def pause_clients(self) -> None:
        venue = self.dice.randrange(VENUES)
        victims = [self.offices.processes[role, venue] for role in self.dice.sample(ROLES, 3)]
        for process in victims:
            process.send_signal(signal.SIGSTOP)
        self.dice.choice([self.hold, self.kill, self.kill_all])()
        for process in victims:
            process.send_signal(signal.SIGCONT)

    def client_clock(self) -> None:
        shim = self.offices.shims[self.dice.randrange(VENUES)]
        self.recorder.add("client clock wrong")
        shim.set(clock_s=self.dice.choice([-3600, -30, -5, -1, 1, 5, 30, 3600]))
        self.hold()
        shim.set()
        self.recorder.add("client clock right")
