"""Several replica sets of slow one-core servers, whose speeds may differ.

    sudo .venv/bin/python benchmarks/crowd/sets.py target/release/embedps slow --shards 48

scenarios
    equal   nothing happens, and no shard may be copied
    dip     one set runs at half speed for --lasts seconds, and no shard may be copied
    slow    one set runs at half speed from then on, and the last third of the run must save 80% of the sum
    zone    one server of each set loses all packets for --lasts seconds, and no step may fail
    lost    one server is destroyed, and each of its replicas may be copied only once

The sum is that of the servers' speeds, times the --capacity of one set alone. A --load of 1 is what equal
sets could save. A run needs what rig.py does, and three real cores.
"""

import argparse
import contextlib
import json
import math
import random
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from figures import Run
from rig import SERVERS, Rig, conclude, options_parser, run_alone
from servers import Server

SLOW_SPEED = 0.5
MIN_SHARE_OF_SUM = 0.8
# A virtual machine's stolen time changes over about this long.
DRIFT_SPAN_S = 15
STATUS_PERIOD_S = 2


def parse_options() -> argparse.Namespace:
    parser = options_parser(__doc__, ["equal", "dip", "slow", "zone", "lost"])
    add = parser.add_argument
    add("--sets", type=int, default=4)
    add("--speeds", type=float, nargs="+", default=[1], help="of the servers in turn")
    add("--drift", type=float, default=0, help="the standard deviation of each server's speed over time")
    add("--seed", type=int, help="of the drift")
    parser.set_defaults(shards=12, load=1.0, workers=40, seconds=120, rows=600_000, max_gb=20)
    return parser.parse_args()


class Sets(Rig):
    def __init__(self, options: argparse.Namespace, folder: Path, cleanup: contextlib.ExitStack) -> None:
        super().__init__(options, folder, cleanup)
        self.size = options.sets * SERVERS
        self.slowed: list[Server] = []
        self.dice = random.Random(options.seed)
        self.drifts = [0.0] * self.size
        # By the second at which each was asked for.
        self.statuses: dict[int, dict[str, Any]] = {}

    def status(self) -> dict[str, Any]:
        line = [self.options.program, "status", "--json", "--address", self.seeds]
        return dict(json.loads(subprocess.run(line, env=self.env, capture_output=True).stdout or "{}"))

    def form(self) -> None:
        super().form()
        members = {member["node"] for member in self.status()["shards"][-1]["members"]}
        self.slowed = [it for it in self.servers if f"{it.host}:7400" in members]

    def speeds(self, second: int) -> list[float]:
        """Without their drift."""
        options = self.options
        lasts = {"dip": options.lasts, "slow": options.seconds}.get(options.scenario, 0)
        slowed = self.slowed if 0 <= second - options.after < lasts else []
        return [
            options.speeds[number % len(options.speeds)] * (SLOW_SPEED if server in slowed else 1)
            for number, server in enumerate(self.servers)
        ]

    def act(self, second: int) -> None:
        kept = math.exp(-1 / DRIFT_SPAN_S)
        step = self.options.drift * math.sqrt(1 - kept**2)
        self.drifts = [kept * it + self.dice.gauss(0, step) for it in self.drifts]
        for server, speed, drift in zip(self.servers, self.speeds(second), self.drifts, strict=True):
            server.set_speed(speed * math.exp(drift))
        if self.options.scenario == "lost" and second % STATUS_PERIOD_S == 0:
            threading.Thread(target=lambda: self.statuses.update({second: self.status()})).start()
        super().act(second)

    def set_fault(self, is_on: bool) -> None:
        for server in self.servers[SERVERS - 1 :: SERVERS] if self.options.scenario == "zone" else []:
            server.cut_off(is_on)
        if self.options.scenario == "lost" and is_on:
            self.slowed[0].cut_off(True)
            self.slowed[0].process.kill()

    def after_grace_s(self, is_so: Callable[[dict[str, Any]], bool]) -> int | None:
        """From when on every status is so."""
        last = max((second for second, it in self.statuses.items() if not (it and is_so(it))), default=0)
        since = last + STATUS_PERIOD_S
        return since - self.options.after - self.options.grace if since in self.statuses else None


def judge(sets: Sets, run: Run) -> list[str]:
    """Prints the figures, and returns the misses."""
    options, whole, late = sets.options, range(run.seconds), range(2 * run.seconds // 3, run.seconds)
    speeds = sets.speeds(late[0])
    share = run.goodput(late) * len(speeds) / sum(speeds)
    copies = [sum(it.get("copies_total", 0) for it in sample) for sample in run.samples]
    copied, failed = copies[-1] - copies[0], run.steps("failed", whole)
    print(f"{options.scenario}, {options.shards} shards, load {options.load:.0%}\n{run.timeline()}")
    print(f"{run.describe('whole', whole)}\n{run.describe('late', late)}")
    for name in ("backlog_seconds", "replica_share_ratio"):
        print(f"{name}: {'/'.join(format(it.get(name, 0), '.2g') for it in run.samples[-1])}")
    if copied:
        first_s = next(second for second in whole if copies[second + 1] > copies[0]) + 1 - options.after
        last_s = copies.index(copies[-1]) - options.after
        print(f"{copied:.0f} replicas were copied, from {first_s} to {last_s} s after the fault began")
    print(f"the last third saved {share:.0%} of the sum; errors: {str(run.report['error_messages'])[:300]}")
    if is_lost := options.scenario == "lost":
        healthy_s = sets.after_grace_s(lambda it: it["healthy"])
        resting_s = sets.after_grace_s(lambda it: it["healthy"] and not it["moving"])
        print(f"seconds after the grace period until healthy: {healthy_s}; until nothing moves: {resting_s}")
    are_equal = options.scenario in ("equal", "dip") and len(set(options.speeds)) == 1
    checks = [
        (not run.report["correct"], "a promise is broken, or unchecked"),
        (failed > 0, f"{failed} steps failed"),
        (options.scenario == "slow" and share < MIN_SHARE_OF_SUM, f"{share:.0%} of the sum"),
        (are_equal and copied > 0, f"{copied:.0f} replicas were copied"),
        (is_lost and copied > math.ceil(options.shards / options.sets), f"{copied:.0f} replicas were copied"),
        (is_lost and healthy_s is None, "the cluster did not heal"),
    ]
    return [miss for is_missed, miss in checks if is_missed]


def main() -> None:
    sets, run = run_alone(Sets, parse_options())
    conclude(sets, judge(sets, run))


if __name__ == "__main__":
    main()
