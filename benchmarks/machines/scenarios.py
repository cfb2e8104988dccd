"""The standard job on many machines, beside the floor."""

import math

from phases import Machine

import results

FLOOR = "set,push=1,pick=2,hedge=15,warm=1,secs=6"
WINDOW_S = 60
WARMUP_S = 15
# A p99 wait above the usual target may still be so many times the floor's.
FLOOR_FACTOR = 1.5
# The backlog is steady once the rows pushed in the window are within this share of those saved in it.
STEADY_GROWTH = 0.03


def interactive(machine: Machine, share: str = "0.5", runs: str = "3", other: str = "") -> None:
    servers = len(machine.servers)
    # The distinct IDs of a standard step, fitted to tables of 12 to 159 million rows.
    floor = f"{FLOOR},rows={round(10_700 + 770 * math.log(servers / 16))}"
    counts = sorted({math.ceil(servers * tenths / 10) for tenths in (1, *range(3, 15))})
    table = machine.floor("floor", floor, *(f"w{it},workers={it}" for it in counts))
    capacity = results.floor_capacity(table) if table else 0
    workers = machine.announce(max(1, round(capacity * float(share))), to_servers=True)
    table = machine.floor("floor-beside", floor, f"w{workers},workers={workers},secs={WINDOW_S // 2}")
    programs = {"-other": other, "": machine.embedps} if other else {"": machine.embedps}
    waits = {suffix: [] for suffix in programs}
    for number in range(1, int(runs) + 1):
        for suffix, machine.embedps in programs.items():
            machine.start()
            machine.form(f"--shards={servers}")
            run = machine.load(f"w{workers}-{number}{suffix}", WARMUP_S, WINDOW_S, f"--workers={workers}")
            waits[suffix].append((run.get("correct") and run["speed"]["step_wait_ms"]["p99"]) or math.inf)
            machine.stop()
    if machine.is_observer:
        floor_ms = results.floor_waits(table)[workers]
        limit_ms = max(results.MAX_WAIT_MS, FLOOR_FACTOR * floor_ms)
        for suffix, p99s in waits.items():
            figures = ", ".join(f"{it:.0f}" for it in p99s)
            text = f"{workers} of {capacity} workers; p99 waits {figures} ms, the floor's {floor_ms:.0f}"
            machine.tell(f"interactive{suffix}", max(p99s) <= limit_ms, text)


def steady(machine: Machine, name: str, seconds: str, *options: str) -> None:
    for warmup_s in (WARMUP_S << doublings for doublings in range(4)):
        speed = machine.load(f"{name}-after{warmup_s}", warmup_s, seconds, *options).get("speed") or {}
        if not machine.announce((speed.get("backlog_growth") or 0) > STEADY_GROWTH):
            break
