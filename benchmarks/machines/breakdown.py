"""Shows where the time of `brief` went, from what the observer kept.

    breakdown.py FOLDER [rate75] [at-once] [lost=UNIXTIME] [zone=UNIXTIME]

The times are those at which the server was destroyed, and at which the zone returned.
For each phase it prints when half, 90% and all of the machines had finished, what they did until the 90%,
and how the last ones differed.
"""

import collections
import gzip
import itertools
import json
import math
import statistics
import sys
from collections.abc import Iterable
from pathlib import Path

import usage

import results

# A replica set counts as behind while the oldest push at one of its nodes has waited so long.
BEHIND_S = 0.5
# The last machines, whose figures are set beside the median machine's.
LAST_SHARE, NAMED = 0.1, 3
TICKS_PER_S = 100
MACHINE_COUNTERS = "time", "ticks", "busy", "stolen", "io_wait", "bytes"
MODES = "user", "system"
Span = tuple[float, float]


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)] if ordered else math.nan


def ranks(values: Iterable[float], *shares: float) -> str:
    values = list(values)
    return " / ".join(f"{rank(values, share):.3g}" for share in shares)


def seconds(micros: int | None) -> float:
    return math.inf if micros is None else micros / 1e6


class Run:
    def __init__(self, folder: Path, name: str) -> None:
        self.report = json.loads((folder / f"{name}.json").read_text())
        columns = json.loads(gzip.decompress((folder / f"{name}.samples.gz").read_bytes()))
        self.samples = {machine: usage.rows(it) for machine, it in columns.items() if it}
        self.servers, self.workers = ([it for it in self.samples if it[0] == side] for side in "sw")
        self.status = json.loads((folder / f"{name}.status").read_text())
        sets = ([node.split(":")[0] for node in it["nodes"]] for it in self.status["sets"])
        self.set_of = {node: nodes for nodes in sets for node in nodes}
        self.steps = {}
        if "job" in self.report:
            job = self.report["job"]
            self.opens = job["start_at"] + job["warmup_s"]
            self.window = self.opens, self.opens + job["seconds"]
            for part, steps in enumerate(json.loads((folder / f"{name}.steps").read_text())):
                self.steps[f"w{part}"] = [it | {"due": job["start_at"] + it["due_us"] / 1e6} for it in steps]

    def grown(self, machine: str, span: Span) -> Iterable[tuple[Span, collections.Counter[str]]]:
        """Each interval between two samples, with the share of its growth that falls into the span."""
        samples = self.samples.get(machine, [])
        for one, other in itertools.pairwise(samples):
            begins, ends = max(span[0], one["time"]), min(span[1], other["time"])
            if ends > begins:
                share = (ends - begins) / (other["time"] - one["time"])
                # A server that did not answer has no metrics in that sample.
                both = one.get("uptime_seconds") and other.get("uptime_seconds")
                names = [it for it in one if both or it in MACHINE_COUNTERS or it.endswith(MODES)]
                yield (begins, ends), collections.Counter({it: share * (other[it] - one[it]) for it in names})

    def gauge(self, machine: str, name: str, span: Span) -> list[float]:
        near = span[0] - usage.SAMPLE_PERIOD_S / 2, span[1] + usage.SAMPLE_PERIOD_S / 2
        return [it.get(name, 0) for it in self.samples.get(machine, []) if near[0] <= it["time"] <= near[1]]

    def awaited(self, machine: str, span: Span) -> dict[str, float]:
        """The shares of the span in which something was outstanding, by what it was."""
        if machine[0] == "s":
            nodes = self.set_of.get(machine, [machine])
            backlog = max(
                (it for node in nodes for it in self.gauge(node, "backlog_seconds", span)), default=0
            )
            return {"its set, which is behind" if backlog >= BEHIND_S else "the next request": 1}
        if not self.steps:
            return {"the servers": 1}
        pulls, pushes, asked = [], [], None
        for step in sorted(self.steps[machine], key=lambda it: (it["worker"], it["due"])):
            asked = asked[1] if asked and asked[0] == step["worker"] else step["due"]
            if step["fetch_us"] is not None:
                pulls.append((asked, asked + seconds(step["fetch_us"])))
            if step["done_us"] is not None:
                done = step["due"] + seconds(step["done_us"])
                pushes.append((done - seconds(step["ack_us"]), done))
            # The next pull leaves once this step has its rows.
            if step["wait_us"] is not None:
                asked = step["due"] + seconds(step["wait_us"] - step["in_push_us"])
            asked = step["worker"], asked
        moments = [span[0] + (span[1] - span[0]) * (nth + 0.5) / 10 for nth in range(10)]
        shares: collections.Counter[str] = collections.Counter()
        for at in moments:
            pulling, pushing = (any(begins <= at < ends for begins, ends in it) for it in (pulls, pushes))
            shares["rows" if pulling else "acknowledgements" if pushing else "the next step"] += 1 / len(
                moments
            )
        return shares

    def shares(self, machines: list[str], span: Span) -> str:
        """Of their processors' time. What the kernel does counts as sending, unless it is for the disk."""
        used: collections.Counter[str] = collections.Counter()
        for machine in machines:
            for interval, it in self.grown(machine, span):
                used.update(it)
                idle = it["ticks"] - it["busy"] - it["io_wait"]
                used.update(
                    {f"idle for {why}": idle * part for why, part in self.awaited(machine, interval).items()}
                )
        disk_system = used["disk_system"] + used["kernel_system"]
        parts = {
            "computing": used["own_user"] - used["disk_user"],
            "sending": used["system"] - disk_system + used["tunnel_user"],
            "(the tunnel's part of that)": used["tunnel_user"] + used["tunnel_system"],
            "disk's CPU": used["disk_user"] + disk_system,
            "idle for the disk": used["io_wait"],
            "other programs": used["user"] - used["own_user"] - used["tunnel_user"],
            "taken by the host": used["stolen"],
            **{name: ticks for name, ticks in used.items() if name.startswith("idle for")},
        }
        return ", ".join(f"{name} {ticks / max(1, used['ticks']):.1%}" for name, ticks in parts.items())

    def traits(self, machine: str, span: Span) -> dict[str, float]:
        used: collections.Counter[str] = collections.Counter()
        for _, it in self.grown(machine, span):
            used.update(it)
        ticks, took = max(1, used["ticks"]), max(1e-9, used["time"])
        traits = {
            "loop_us": rank(self.gauge(machine, "loop_us", span), 0.5),
            "busy": used["busy"] / ticks,
            "stolen": used["stolen"] / ticks,
            "MB/s": used["bytes"] / took / 1e6,
            "ns/byte": 1e9 * used["busy"] / TICKS_PER_S / max(1, used["bytes"]),
        }
        if machine[0] == "w":
            return traits | {"workers": len({it["worker"] for it in self.steps.get(machine, [])})}
        replicas = (self.gauge(machine, f'replicas{{phase="{it}"}}', span) for it in ("leading", "following"))
        return traits | {
            "replicas": rank(map(sum, zip(*replicas, strict=True)), 0.5),
            "leads": rank(self.gauge(machine, "shards_led", span), 0.5),
            "elections": used["elections_won"],
        }

    def busiest(self, server: str, span: Span) -> str:
        nodes = [it for it in self.set_of.get(server, [server]) if it in self.samples]
        return max(nodes, key=lambda it: self.traits(it, span)["busy"], default=server)

    def compare(self, title: str, ordered: list[str], span: Span) -> None:
        """The machines are in the order in which they finished."""
        traits = [self.traits(it, span) for it in ordered]
        last = math.ceil(LAST_SHARE * len(ordered))
        lines = {"all": traits, f"the last {last}": traits[-last:]}
        lines |= {name: [it] for name, it in list(zip(ordered, traits, strict=True))[-NAMED:]}
        for name, some in lines.items():
            medians = (f"{trait} {statistics.median(it[trait] for it in some):.4g}" for trait in traits[0])
            print(f"  {title}, {name}: {', '.join(medians)}")

    def phase(self, title: str, took: dict[str, float], span: Span | float) -> None:
        """`took` has each machine's seconds. Given only its beginning, the span lasts until the 90%."""
        if not took:
            return print(f"{title}: no machine took part")
        if not isinstance(span, tuple):
            span = span, span + max(1, rank(took.values(), 0.9))
        print(
            f"{title}: half / 90% / the last of {len(took)} machines: {ranks(took.values(), 0.5, 0.9, 1)} s"
        )
        ordered = sorted(took, key=took.__getitem__)
        for side, machines in ("servers", self.servers), ("workers' machines", self.workers):
            print(f"  {side}: {self.shares(machines, span)}")
            if machines and ordered[0][0] == machines[0][0] and len(took) < len(machines) / 2:
                print(f"  those that took part: {self.shares(ordered, span)}")
        self.compare("themselves", ordered, span)
        if ordered[0][0] == "s":
            self.compare("the busiest of their sets", [self.busiest(it, span) for it in ordered], span)
        return None

    def requests(self) -> None:
        steps = [it for part in self.steps.values() for it in part if it["due"] >= self.opens]
        for title, time in ("step wait", "wait_us"), ("pull", "fetch_us"), ("acknowledgement", "ack_us"):
            print(f"a step's {title}, p50 / p99: {ranks((seconds(it[time]) for it in steps), 0.5, 0.99)} s")
        for kind in "pull", "push":
            named = self.report["server_histograms"].items()
            counts = sorted((float(name.split('"')[1]), it) for name, it in named if name.startswith(kind))
            under = (
                next(bound for bound, it in counts if it >= share * counts[-1][1]) for share in (0.5, 0.99)
            )
            print(f"a {kind} inside one server, p50 / p99: under {' / '.join(map(str, under))} s")

    def sets(self) -> None:
        """A push is acknowledged once the last replica set has saved it."""
        by_shard = self.report["speed"]["ack_ms_by_shard"]
        took = collections.defaultdict(list)
        for shard in self.status["shards"]:
            if times := by_shard.get(str(shard["id"])):
                took[self.set_of[shard["replicas"][0].split(":")[0]][0]].append(
                    (times["p50"] or math.inf) / 1e3
                )
        medians = {self.busiest(node, self.window): statistics.median(it) for node, it in took.items()}
        self.phase("a set's median acknowledgement, by its busiest member", medians, self.window)

    def ready_after(self, began: float) -> dict[str, float]:
        """How long the servers took that have lacked a replica's rows since then, to the next sample."""
        took = {}
        for server in self.servers:
            samples = [it for it in self.samples[server] if it["time"] > began and it.get("uptime_seconds")]
            behind = [nth for nth, it in enumerate(samples) if not it.get("ready")]
            if behind:
                took[server] = ([it["time"] - began for it in samples[behind[-1] + 1 :]] or [math.inf])[0]
        return took


def forming(folder: Path) -> None:
    run = Run(folder, "form")
    for title, side, began in ("forming", "s", run.report["began"]), ("preload", "w", run.report["filling"]):
        run.phase(
            title, {name: at - began for name, at in run.report["done"].items() if name[0] == side}, began
        )


def steady(run: Run) -> None:
    run.requests()
    for title, time in ("a step's pull", "fetch_us"), ("a push's acknowledgement", "ack_us"):
        times = {
            name: [seconds(it[time]) for it in part if it["due"] >= run.opens]
            for name, part in run.steps.items()
        }
        run.phase(
            f"{title}, as each machine's median",
            {name: rank(it, 0.5) for name, it in times.items()},
            run.window,
        )
    run.sets()


def start(run: Run) -> None:
    run.requests()
    first = {name: [it for it in part if it["due"] <= run.opens] for name, part in run.steps.items()}
    ends = {
        "have their rows": lambda it: seconds(it["wait_us"] and it["wait_us"] - it["in_push_us"]),
        "have saved a step": lambda it: seconds(it["done_us"]),
    }
    for title, end in ends.items():
        each = (end(it) for part in first.values() for it in part)
        print(f"single workers {title}, p50 / p99: {ranks(each, 0.5, 0.99)} s")
        run.phase(
            f"all workers {title}", {name: max(map(end, part)) for name, part in first.items()}, run.opens
        )
    run.sets()


def main() -> None:
    folder = Path(sys.argv[1])
    if (folder / "floor.txt").exists():
        tables = (folder / "floor.txt").read_text()
        busy = ", ".join(f"{it:.1%} at {rate:.0f}" for rate, it in results.floor_busy(tables).items())
        print(
            f"the floor's median server is busy {busy} rows/s, and full at {results.floor_limit(tables):.0f}"
        )
    forming(folder)
    for name, _, at in (it.partition("=") for it in sys.argv[2:]):
        run = Run(folder, name)
        print(f"\n{name}: {results.summary(run.report)}")
        if at:
            run.requests()
            run.phase("all replicas are back", run.ready_after(float(at)), float(at))
        else:
            (start if run.report["job"]["cold"] else steady)(run)


if __name__ == "__main__":
    main()
