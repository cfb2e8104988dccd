"""Runs `embedps recover`, and reads from its plan which shards may lose something."""

import contextlib
import itertools
import os
import re
import subprocess
import time

from record import now
from run import SERVE_S


class Recover:
    """One command, in the background."""

    numbers = itertools.count()

    def __init__(self, run, *options, cluster=None, asks=False):
        """With `asks`, it has a terminal, and waits there for `confirm`."""
        self.terminal, stdin = os.openpty() if asks else (None, subprocess.DEVNULL)
        self.run, self.cluster, self.began = run, cluster or run.cluster, now()
        self.log = run.folder / f"recover{next(self.numbers)}.log"
        run.record.note("fault", text=f"embedps recover {' '.join(options)} ({self.log.name})")
        with open(self.log, "w") as log:
            self.process = subprocess.Popen(
                [
                    self.cluster.release.program,
                    "recover",
                    *["--yes"] * (not asks),
                    *options,
                    "--address",
                    self.cluster.address,
                ],
                stdin=stdin,
                stdout=log,
                stderr=log,
            )

    def confirm(self) -> None:
        self.run.record.note("fault", text=f"{self.log.name} is confirmed")
        os.write(self.terminal, b"yes\n")

    def end(self, seconds: float = 0) -> bool:
        """Interrupts it after so long. Returns whether it has succeeded."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(seconds)
        self.process.kill()
        self.run.record.note(
            "fault", text=f"{self.log.name} ends with {self.process.wait()}: {self.said[:900]}"
        )
        return self.process.returncode == 0

    @property
    def said(self) -> str:
        return " ".join(self.log.read_text().split())

    def plan(self) -> dict[int, str]:
        """What it has printed about each shard."""
        entries = re.findall(
            r"^  [^:\n]*shards? ([^:\n]*): (.*(?:\n    .*)*)", self.log.read_text(), re.MULTILINE
        )
        return {
            shard: text
            for names, text in entries
            for first, last in re.findall(r"(\d+)(?:(?:-| to )(\d+))?", names)
            for shard in range(int(first), int(last or first) + 1)
        }

    def chosen(self, seconds: float = 10):
        """The node from which the plan starts its first shard, as soon as it is printed."""
        while now() < self.began + seconds:
            for text in self.plan().values():
                if found := re.search(r"[\d.]+:7400", text):
                    return next(node for node in self.cluster.nodes if node.address == found[0])
            time.sleep(0.002)

    def give_up(self, since: float | None = None) -> None:
        """Excuses the loss of what was saved from then until now, on the shards of which the plan warns.

        The scenario knows since when no surviving disk need have every push. By default that is this
        command's start.
        """
        shards = [
            shard for shard, text in self.plan().items() if "LOSE" in text and "LOSES NOTHING" not in text
        ]
        if shards:
            self.run.record.note("may_lose", began=since or self.began, shards=shards)


def recover_until_healthy(run, cluster=None, patience=8) -> list[Recover]:
    """What an operator does once the faults are over: runs `recover` if `status` does not become healthy."""
    cluster, commands = cluster or run.cluster, []
    while len(commands) < 3 and not cluster.wait(lambda status: status["healthy"], patience):
        commands.append(Recover(run, cluster=cluster))
        commands[-1].end(SERVE_S)
    return commands
