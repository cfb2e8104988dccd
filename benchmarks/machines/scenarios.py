"""Whole measurements, made of the phases. A rate is in thousands of rows a second for each server."""

import math

from phases import Machine

import results

FLOOR = "set,push=1,pick=2,hedge=15,warm=1,secs=6"
# The full size of `brief`. The workload `real-step` has its share of distinct IDs on a table of any size.
SHARDS, WORKERS, IDS_PER_STEP, DISTINCT_SHARE = 512, 3000, 600_000, 0.79
WINDOW_S = 60
WARMUP_S = 15
# The backlog is steady once the rows pushed in the window are within this share of those saved in it.
STEADY_GROWTH = 0.03


def interactive(machine: Machine, share: str = "0.667", runs: str = "3") -> None:
    servers = len(machine.servers)
    # The distinct IDs of a standard step, fitted to tables of 12 to 159 million rows.
    rows = round(10_700 + 770 * math.log(servers / 16))
    counts = sorted({math.ceil(servers * tenths / 10) for tenths in (1, *range(3, 15))})
    table = machine.floor("floor", f"{FLOOR},rows={rows}", *(f"w{it},workers={it}" for it in counts))
    capacity = machine.announce(results.floor_capacity(table) if table else 0)
    workers = max(1, round(capacity * float(share)))
    if machine.is_observer:
        print(f"the floor's capacity is {capacity} workers")
    machine.start()
    machine.form(f"--shards={servers}")
    for run in range(1, int(runs) + 1):
        machine.load(f"w{workers}-{run}", WARMUP_S, WINDOW_S, f"--workers={workers}")


class Brief:
    """The largest job that embedps is meant for, in slow motion, and shrunk to a shard for each server."""

    def __init__(self, machine: Machine) -> None:
        self.machine, self.shards = machine, min(SHARDS, len(machine.servers))
        self.workers, self.ids = (it * self.shards // SHARDS for it in (WORKERS, IDS_PER_STEP))
        self.rows = round(self.ids * DISTINCT_SHARE)

    def period_ms(self, rate: str) -> int:
        return round(self.workers * self.rows / len(self.machine.servers) / float(rate))

    def climb(self, *rates: str) -> None:
        # The floor's workers share their machine's connections, so one on each does for all.
        hosts = len(self.machine.workers)
        runs = (f"r{it},period={self.period_ms(it) * hosts // self.workers}" for it in rates)
        settle_s = 2 + self.period_ms(rates[0]) * hosts // self.workers // 1000
        shape = f"rows={self.rows},workers={hosts},prefetch=1,hedge=0,warm={settle_s},gap={settle_s}"
        self.machine.floor("floor", f"{FLOOR},{shape}", *runs)
        self.machine.start()
        self.machine.form(f"--shards={self.shards}")
        for rate in rates:
            if not self.machine.announce(results.holds(self.load(f"r{rate}", rate))):
                break

    def load(self, name: str, rate: str, least_s: int = WINDOW_S, *options: str) -> results.Run:
        period_ms = self.period_ms(rate)
        job = ["--workload=real-step", f"--workers={self.workers}", f"--ids-per-step={self.ids}"]
        # In its first period a worker pulls twice.
        warmup_s, seconds = WARMUP_S + period_ms // 1000, max(least_s, math.ceil(3 * period_ms / 1000))
        return self.machine.load(
            name, warmup_s, seconds, *job, f"--period={period_ms}ms", "--drop-overdue", *options
        )


def brief(machine: Machine, *rates: str) -> None:
    Brief(machine).climb(*rates or map(str, range(40, 130, 10)))


def brief_again(machine: Machine, name: str, rate: str, seconds: str, *options: str) -> None:
    machine.watch_health(name)
    Brief(machine).load(name, rate, int(seconds), *options)


def steady(machine: Machine, name: str, seconds: str, *options: str) -> None:
    for warmup_s in (WARMUP_S << doublings for doublings in range(4)):
        speed = machine.load(f"{name}-after{warmup_s}", warmup_s, seconds, *options).get("speed") or {}
        if not machine.announce((speed.get("backlog_growth") or 0) > STEADY_GROWTH):
            break
