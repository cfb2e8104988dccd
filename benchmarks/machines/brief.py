"""The largest job that embedps is meant for, in slow motion, and its targets.

A rate is in rows a second for each server. All machines run this, and only the observer has results.
"""

import copy
import itertools
import json
import math
import statistics

from phases import Machine

import results
from scenarios import FLOOR, WINDOW_S

# The full size. The workload `real-step` has its share of distinct IDs on a table of any size.
SHARDS, WORKERS, IDS_PER_STEP, DISTINCT_SHARE = 512, 3000, 600_000, 0.79
SETTLING_S = 5
# A group that measures the reference. One more machine observes it.
GROUP_SERVERS, GROUP_WORKERS = 12, 8
# Its search begins at this share of what it saves without a pause, and goes on in such steps.
FIRST_SHARE, SHARE_STEP = 0.9, 0.1
# At which the floor runs in such a group, in thousands of rows a second for each server.
FLOOR_RATES = 40, 80, 120
LEAST_PERCENT, LEAST_OVERLOAD_SHARE = 75, 0.85
# A backlog is gone once it has been less than the reference's work of one second for so long.
CALM_S = 10
MOST_RECOVERY_S = 60
MOST_START_PERIODS = 1.5


class Brief:
    """The job, shrunk to a shard for each server."""

    def __init__(self, machine: Machine) -> None:
        self.machine, self.shards = machine, min(SHARDS, len(machine.servers))
        self.workers = machine.options.crowd or WORKERS * self.shards // SHARDS
        self.ids = IDS_PER_STEP * self.shards // SHARDS
        self.job = ["--workload=real-step", f"--workers={self.workers}", f"--ids-per-step={self.ids}"]
        self.suffix = f"-{self.workers}" if machine.options.crowd else ""
        self.rates_file = machine.out / "rates.json"
        self.rates = json.loads(self.rates_file.read_text()) if self.rates_file.exists() else {}

    def remember(self, name: str, rate: float) -> None:
        self.rates[name] = round(rate)
        self.rates_file.write_text(json.dumps(self.rates) + "\n")

    def reference(self) -> int:
        return self.machine.announce(self.machine.options.reference or self.rates.get("reference", 0))

    def period_s(self, rate: float) -> float:
        return self.workers * self.ids * DISTINCT_SHARE / len(self.machine.servers) / rate

    def load(self, name: str, rate: float, seconds: float, is_cold: bool = False) -> results.Run:
        period_s = self.period_s(rate)
        # In its first period a worker pulls twice.
        warmup_s, start = (1, ["--cold"]) if is_cold else (SETTLING_S + math.ceil(period_s), [])
        pace = f"--period={round(1e3 * period_s)}ms", "--drop-overdue"
        return self.machine.load(name + self.suffix, warmup_s, math.ceil(seconds), *self.job, *pace, *start)

    def hold(self, name: str, rate: float) -> results.Run:
        return self.load(name, rate, max(WINDOW_S, 3 * self.period_s(rate)))

    def tell(self, line: str, run: results.Run, is_met: bool, figures: str) -> None:
        """No target is met by a run with a wrong answer or a failed step."""
        failed, skipped = steps(run, "failed"), steps(run, "skipped")
        outcome = f"{sum(failed)} steps failed, {sum(skipped)} skipped"
        if any(skipped):
            # Earlier steps may begin a whole period late, and these only until the window closes.
            outcome += (
                f", of which {sum(skipped[-math.ceil(run['job']['period_ms'] / 1e3) :])} in the last period"
            )
        outcome += "; the promises were kept"
        text = f"{figures}; {outcome}" if run.get("correct") else "the promises were not shown to be kept"
        self.machine.tell(line + self.suffix, is_met and bool(run.get("correct")) and not any(failed), text)


def steps(run: results.Run, kind: str) -> list[int]:
    """In each second of the window. Those that failed or were skipped in the warm-up count in the first."""
    return [second[kind] for second in run["speed"]["steps_by_second"]] if run.get("correct") else []


def prepare(machine: Machine, *options: str) -> None:
    machine.start()
    machine.form(f"--shards={Brief(machine).shards}", *options)


def groups_of(machine: Machine) -> tuple[int, Machine | None]:
    """How many groups the machines make, and this one's part in its group, if it has one."""
    groups = min(len(machine.servers) // GROUP_SERVERS, len(machine.workers) // (GROUP_WORKERS + 1))
    for number in range(groups):
        # Neighbours in the lists may share a host, so each group is drawn from all over them.
        servers = machine.servers[number::groups][:GROUP_SERVERS]
        *workers, observer = machine.workers[number::groups][: GROUP_WORKERS + 1]
        if machine.options.host in (*servers, *workers, observer):
            options = copy.copy(machine.options)
            options.servers, options.workers, options.observer = (
                ",".join(servers),
                ",".join(workers),
                observer,
            )
            return groups, Machine(options)
    return groups, None


def limit(machine: Machine) -> None:
    """Keeps each group's table of the floor, which moves the job's bytes and updates its rows."""
    table, group = "", groups_of(machine)[1]
    if group:
        # The floor's workers share their machine's connections, so one on each does for all.
        rows = round(Brief(group).ids * DISTINCT_SHARE)
        shape = f"{FLOOR},hedge=0,prefetch=1,workers={GROUP_WORKERS},rows={rows}"
        shape += f",table={3 * machine.options.rows // 1000}"
        runs = (f"r{it},period={round(GROUP_WORKERS * rows / GROUP_SERVERS / it)}" for it in FLOOR_RATES)
        table = group.floor("floor", shape, *runs)
    tables = [it["table"] for it in machine.meet({"table": table}) if it["table"]]
    if machine.is_observer:
        machine.keep("floor.txt", "".join(tables).rstrip())
        print(f"the floor would fill the median server at {results.floor_limit(''.join(tables)):.0f} rows/s")


def reference(machine: Machine, tries: str = "3") -> None:
    """The median of the groups' highest rates that held."""
    held, (groups, group) = 0.0, groups_of(machine)
    if group:
        prepare(group)
        held = 0.0 if group.is_server else highest_rate(Brief(group), int(tries))
        group.stop()
        held = held if group.is_observer else 0.0
        machine.all_were_right = group.all_were_right
    reports = machine.meet({"held": held, "is_right": machine.all_were_right})
    if machine.is_observer:
        machine.all_were_right = all(report["is_right"] for report in reports)
        # A group in which no rate held ranks lowest.
        rates = sorted(report["held"] for report in reports)[-groups:]
        Brief(machine).remember("reference", statistics.median(rates))
        figures = (
            f"{statistics.median(rates):.0f} rows/s, the median of {', '.join(f'{it:.0f}' for it in rates)}"
        )
        machine.tell("reference", machine.all_were_right and statistics.median(rates) > 0, figures)


def highest_rate(brief: Brief, tries: int) -> float:
    machine, share, held, missed = brief.machine, FIRST_SHARE, 0.0, math.inf
    unpaced = machine.load(
        "top", SETTLING_S, 3 * SETTLING_S, *brief.job, "--no-pause", "--max-unacknowledged=2"
    )
    top = machine.announce(round(1e3 * results.rate(unpaced)))
    for _ in range(tries if top else 0):
        if machine.announce(results.holds(brief.hold(f"r{share * top / 1e3:.0f}", share * top))):
            held = share
        else:
            missed = share
        share = (
            (held + missed) / 2
            if held and missed < math.inf
            else share + (SHARE_STEP if held else -SHARE_STEP)
        )
    return held * top


def rate(machine: Machine, percent: str = "85", tries: str = "2") -> None:
    if machine.is_server:
        return
    brief, tried = Brief(machine), [int(percent)]
    reference = brief.reference()
    for now in itertools.islice(tried, int(tries)):
        run = brief.hold(f"rate{now}", reference * now / 100)
        holds = machine.announce(results.holds(run) and keeps_up_to_the_end(run))
        if machine.is_observer:
            figures = f"{now}% of the reference {'held' if holds else 'did not hold'}, "
            figures += f"and {1e3 * results.rate(run) / reference:.0%} was saved"
            brief.tell(f"rate{now}", run, holds and now >= LEAST_PERCENT, figures)
            if holds:
                brief.remember("capacity", max(reference * now / 100, brief.rates.get("capacity", 0)))
        if (following := now + (10 if holds else -10)) not in tried:
            tried.append(following)


def keeps_up_to_the_end(run: results.Run) -> bool:
    """The warm-up's backlog is saved early in the window, and could hide one that grows later."""
    job, saved = run["job"], steps(run, "saved")
    saved_share = statistics.mean(saved[len(saved) // 2 :]) * job["period_ms"] / 1e3 / job["workers"]
    return saved_share >= results.LEAST_SAVED_SHARE and not any(steps(run, "skipped"))


def at_once(machine: Machine, percent: str = str(LEAST_PERCENT)) -> None:
    if machine.is_server:
        return
    brief = Brief(machine)
    load = brief.reference() * int(percent) / 100
    period_s = brief.period_s(load)
    run = brief.load("at-once", load, max(WINDOW_S, 3 * period_s), is_cold=True)
    if machine.is_observer:
        spread = run["speed"]["first_step_ms"] if run.get("correct") else {}
        half_s, last_s = ((spread.get(it) or math.inf) / 1e3 for it in ("p50", "max"))
        is_met = last_s <= MOST_START_PERIODS * period_s and not any(steps(run, "skipped"))
        figures = f"at {percent}%, half of the first steps were saved after {half_s:.0f} s"
        figures += f", and the last after {last_s:.0f} s or {last_s / period_s:.2f} periods"
        brief.tell("at-once", run, is_met, figures)


def fault(machine: Machine, name: str, seconds: str, percent: str = "50") -> None:
    if machine.is_server:
        return
    brief = Brief(machine)
    reference = brief.reference()
    with machine.watching_health(name + brief.suffix) as health:
        run = brief.load(name, reference * int(percent) / 100, int(seconds))
    if not machine.is_observer:
        return
    outage = longest_outage(health)
    if not outage or not run.get("correct"):
        return brief.tell(name, run, False, "the cluster was never seen to be unhealthy")
    began, healed = (at - run["job"]["start_at"] - round(run["job"]["warmup_s"]) for at in outage)
    backlog_s = [it * brief.period_s(reference) / brief.workers for it in steps(run, "backlog")]
    seconds_after = range(max(0, healed), len(backlog_s) - CALM_S + 1)
    calm = next((at - healed for at in seconds_after if max(backlog_s[at : at + CALM_S]) < 1), math.inf)
    figures = f"at {percent}%, unhealthy from second {began} to {healed} of {seconds}; the backlog reached "
    figures += f"{max(backlog_s):.1f} s, and was gone {calm} s after that"
    return brief.tell(name, run, calm <= MOST_RECOVERY_S and not any(steps(run, "skipped")), figures)


def longest_outage(health: results.Health) -> tuple[int, int] | None:
    """From its first reading to the first healthy one after it, or to the last reading of all."""
    outages, began = [], None
    for at, text in health:
        if " is healthy" not in text:
            began = began or at
        if began and (" is healthy" in text or at == health[-1][0]):
            outages.append((began, at))
            began = None
    return max(outages, key=lambda it: it[1] - it[0], default=None)


def overload(machine: Machine, percent: str = "") -> None:
    if machine.is_server:
        return
    brief = Brief(machine)
    given = brief.reference() * int(percent) // 100 if percent else 0
    capacity = machine.announce(given or brief.rates.get("capacity", 0))
    if not capacity:
        raise SystemExit("no rate has held yet; give the capacity, in percent of the reference")
    run = brief.load("overload", 2 * capacity, WINDOW_S)
    if machine.is_observer:
        share = 1e3 * results.rate(run) / capacity
        brief.tell(
            "overload", run, share >= LEAST_OVERLOAD_SHARE, f"{share:.0%} of {capacity} rows/s was saved"
        )
