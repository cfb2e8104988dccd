"""What a run of the rig shows, from the report of `embedps bench` and the servers' metrics.

Goodput is the steps saved on all shards, as a share of the capacity. A backlog is in seconds of the capacity.
"""

import itertools
from dataclasses import dataclass
from typing import Any

# A backlog has gone once it stays below this for so long.
CALM_BACKLOG_S = 1.0
CALM_S = 10
MIN_GOODPUT = 0.9
COUNTED = {
    "packets": "packets",
    "offers": "offers_total",
    "probes": "probes_total",
    "hedges": "hedges_total",
    "copies": "repeated_pushes_total",
}
TOTALLED = ("pulls_total", "declined_pulls_total", "connections", "zero_window_probes", "resent_packets")

Sample = list[dict[str, float]]


@dataclass
class Run:
    report: dict[str, Any]
    # Of every server, at the start of each second.
    samples: list[Sample]
    steps_per_s: float
    shards: int

    @property
    def seconds(self) -> int:
        return len(self.samples) - 1

    def steps(self, kind: str, span: range) -> int:
        return sum(self.report["speed"]["steps_by_second"][second][kind] for second in span)

    def goodput(self, span: range) -> float:
        return self.steps("saved", span) / len(span) / self.steps_per_s

    def backlog_s(self, second: int) -> float:
        return self.steps("backlog", range(second, second + 1)) / self.steps_per_s

    def growth(self, name: str, span: range) -> list[float]:
        """Of a counter, at each server. It begins anew when its server does."""

        def steps(server: int) -> list[float]:
            counts = [sample[server].get(name, 0) for sample in self.samples[span.start : span.stop + 1]]
            return [new - old if new >= old else new for old, new in itertools.pairwise(counts)]

        return [sum(steps(server)) for server in range(len(self.samples[0]))]

    def calm_after_s(self, since: int) -> int | None:
        def is_calm(first: int) -> bool:
            return all(self.backlog_s(it) < CALM_BACKLOG_S for it in range(first, self.seconds)[:CALM_S])

        return next((it - since for it in range(since, self.seconds) if is_calm(it)), None)

    def saved_after_s(self, steps: int) -> int | None:
        return next((it for it in range(self.seconds + 1) if self.steps("saved", range(it)) >= steps), None)

    def first_steps_s(self) -> str:
        spread = self.report["speed"].get("first_step_ms", {})
        return ", ".join(f"{ms / 1e3:.0f}" if (ms := spread.get(it)) else "unknown" for it in ("p50", "max"))

    def serving_after_s(self, since: int) -> int | None:
        stale = [sum(it.get("replicas_not_serving", 0) for it in sample) for sample in self.samples]
        return next((it - since for it in range(since, self.seconds) if not any(stale[it:])), None)

    def longest_ack_s(self, span: range) -> float:
        """Of the pushes made in that time, but for the tenths of a second in which a step was not saved."""
        worst = self.report["speed"]["worst_ack_ms_per_100_ms"][10 * span.start : 10 * span.stop]
        return max((float(ms) / 1e3 for ms in worst if ms is not None), default=0.0)

    def timeline(self) -> str:
        spans = [range(first, first + 10) for first in range(0, self.seconds - 9, 10)]
        goodputs = " ".join(f"{100 * self.goodput(span):3.0f}" for span in spans)
        backlogs = " ".join(f"{self.backlog_s(span[-1]):3.0f}" for span in spans)
        return f"goodput by 10 s: {goodputs}\nbacklog by 10 s: {backlogs}"

    def describe(self, name: str, span: range) -> str:
        parts = max(1, self.steps("saved", span) * self.shards)
        costs = [f"{sum(self.growth(metric, span)) / parts:.2f} {it}" for it, metric in COUNTED.items()]
        busy = "/".join(f"{100 * it / len(span):.0f}" for it in self.growth("busy_s", span))
        leads = "/".join(f"{it.get('shards_led', 0):.0f}" for it in self.samples[span.stop])
        return (
            f"{name}, {len(span)} s: goodput {self.goodput(span):.0%}, failed {self.steps('failed', span)}, "
            f"skipped {self.steps('skipped', span)}, slowest push {self.longest_ack_s(span):.1f} s, "
            f"elections {sum(self.growth('elections_won_total', span)):.0f}, busy {busy}, leads {leads}\n"
            f"    for each saved part: {', '.join(costs)}"
        )

    def describe_sockets(self) -> str:
        def most_mb(name: str) -> str:
            return f"{max(it.get(name, 0) for sample in self.samples for it in sample) / 1e6:.0f} MB"

        unsent, unread = most_mb("unsent_bytes"), most_mb("unread_bytes")
        counts = [f"{sum(self.growth(it, range(self.seconds))):.0f} {it}" for it in TOTALLED]
        return (
            f"the most in a server's sockets: {unsent} unsent, {unread} unread\n"
            f"    in all: {', '.join(counts)}"
        )

    def misses(self, load: float, judged: range, may_elect: bool) -> list[str]:
        whole = range(self.seconds)
        failed, goodput = self.steps("failed", whole), self.goodput(judged)
        elections = sum(self.growth("elections_won_total", whole))
        # Steps that come in waves leave a backlog most of the time, but it must go between two.
        comes_in_waves = self.report["job"]["workload"] == "lockstep"
        left_s = min(map(self.backlog_s, judged[len(judged) // 2 :] if comes_in_waves else whole[-1:]))
        checks = [
            (not self.report["correct"], "a promise is broken, or unchecked"),
            (goodput < MIN_GOODPUT * min(1, load), f"goodput {goodput:.0%}"),
            (load < 1 and failed > 0, f"{failed} steps failed"),
            (load < 1 and left_s > 2 * CALM_BACKLOG_S, f"a backlog of {left_s:.0f} s is left"),
            (not may_elect and elections > 0, f"{elections:.0f} elections"),
        ]
        return [miss for is_missed, miss in checks if is_missed]
