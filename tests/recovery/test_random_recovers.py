"""Runs of `recover` overlap and are killed, amid pushes, moves and faults. Only what a plan names is lost.

Each push has a row of its own on each shard, so the rows say exactly which pushes are left. A round harms
a majority of a shard's nodes, and destroys a minority, so all that was saved before it must stay.

`EMBEDPS_TEST_SEEDS=0..50` runs more seeds.
"""

import os
import random
import re
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import (
    OWN_GROUP,
    PATIENCE_S,
    PROGRAM,
    Cluster,
    Node,
    StartCluster,
    despite_failed_pushes,
    eventually,
)
from waiting import elapse

SEEDS = range(*map(int, os.environ.get("EMBEDPS_TEST_SEEDS", "0..2").split("..")))
SHARDS, ROUNDS, STEPS = 3, 2, 8
OLD_PUSHES, MAX_PUSHES = 20, 40_000


@dataclass
class Push:
    ids: np.ndarray
    handle: embedps.Handle[None]

    def outcome(self, shard: int) -> str:
        error = self.handle.exception(PATIENCE_S)
        assert error is None or isinstance(error, embedps.PushError), error
        if error is None or shard in error.saved:
            return "saved"
        return "refused" if shard in error.refused else "in doubt"


class Worker(threading.Thread):
    def __init__(self, client: embedps.Client) -> None:
        super().__init__(daemon=True)
        self.table = client.table("ones", 1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
        ids = np.arange(2 * SHARDS * MAX_PUSHES)
        shards = self.table.shard_of(ids)
        self.unused = zip(*(ids[shards == shard] for shard in range(SHARDS)), strict=False)
        self.pushes: list[Push] = []
        self.stopping = threading.Event()

    def run(self) -> None:
        while not self.stopping.wait(0.01):
            ids = np.array(next(self.unused))
            ack = despite_failed_pushes(self.table.push, ids, -np.ones((SHARDS, 1), np.float32), PATIENCE_S)
            self.pushes.append(Push(ids, ack))

    def wait_for_saved(self, count: int) -> None:
        eventually(lambda: len(self.pushes) >= count, "pushes")
        self.pushes[count - 1].handle.result(PATIENCE_S)


class Commands:
    """Those of one round, and all that they print."""

    def __init__(self, cluster: Cluster, closing: ExitStack) -> None:
        self.cluster, self.closing = cluster, closing
        self.outputs: dict[subprocess.Popen[bytes], Path] = {}
        closing.callback(lambda: print(*self.said(), sep="\n----\n"))

    def start(self, *arguments: str) -> subprocess.Popen[bytes]:
        with tempfile.NamedTemporaryFile(dir=self.cluster.folder, delete=False) as output:
            process = subprocess.Popen(
                [PROGRAM, *arguments], env=self.cluster.environment, stdout=output, stderr=output, **OWN_GROUP
            )
        self.closing.enter_context(process)
        self.closing.callback(process.kill)
        self.outputs[process] = Path(output.name)
        return process

    def recover(self, *arguments: str) -> subprocess.Popen[bytes]:
        return self.start("recover", "--yes", "--timeout", "15", *arguments)

    def signal(self, number: int, processes: list[subprocess.Popen[bytes]] | None = None) -> None:
        for process in self.outputs if processes is None else processes:
            process.send_signal(number)

    def said(self) -> list[str]:
        return [file.read_text() for file in self.outputs.values()]


def least_kept(plans: list[str], shard: int) -> float:
    """The fewest pushes that any plan which admits a loss has promised to keep."""
    counts = []
    for plan in plans:
        for groups, what in re.findall(r"^  (.*?): ((?:start|STILL).*\n.*)", plan, re.MULTILINE):
            spans = [(int(it[0]), int(it[1] or it[0])) for it in re.findall(r"(\d+)(?:-(\d+))?", groups)]
            if any(first <= shard <= last for first, last in spans) and "LOSES NOTHING" not in what:
                count = re.search(rf"shard {shard} - \S+ has (\d+)", plan)
                counts.append(int(count[1]) if count else 0)
    return min(counts, default=np.inf)


def disturb(
    cluster: Cluster, commands: Commands, victims: list[Node], doomed: list[Node], dice: random.Random
) -> str:
    """Takes one random step, and says which."""
    node = dice.choice(victims)
    step = dice.choice(["force"] * 4 + ["recover", "interrupt", "drain", "start"] + ["harm"] * 3)
    if step == "force":
        since = {it: it.log.stat().st_size for it in cluster.nodes}
        step = dice.choice(["all", "all", "catalog", *map(str, range(SHARDS))])
        for _ in range(dice.choice([1, 1, 2])):
            commands.recover("--force", step)
        # So that the next step falls into the midst of it.
        deadline = time.monotonic() + dice.choice([0, 5, 5])
        while time.monotonic() < deadline and not any(
            b"asks to recover" in it.log.read_bytes()[size:] for it, size in since.items()
        ):
            time.sleep(0.002)
    elif step == "recover":
        commands.recover()
    elif step == "interrupt":
        step += f" {(number := dice.choice([signal.SIGKILL, signal.SIGSTOP])).name}"
        commands.signal(number, list(commands.outputs)[-1:])
    elif step == "drain":
        commands.start("drain", dice.choice(cluster.nodes).address)
    elif node.is_running() and step == "harm":
        step = dice.choice(
            ["kill", "restart", "power_off", "pause", "pause", "wipe" if node in doomed else "kill"]
        )
        getattr(node, step)()
    else:
        step = "start"
        (node.resume if node.is_running() else node.start)()
    elapse(dice.choice([0, 0.005, 0.03, 0.3, 1]), "the time between faults")
    return f"{step} {node}"


def heal(cluster: Cluster, commands: Commands) -> None:
    """Brings every node back, lets the commands end, and runs `recover` as often as it takes."""
    for node in cluster.nodes:
        (node.resume if node.is_running() else node.start)()
    commands.signal(signal.SIGCONT)
    for process in commands.outputs:
        if "drain" in str(process.args):
            process.kill()
        process.wait(PATIENCE_S)

    def is_healed() -> bool:
        commands.recover().wait(PATIENCE_S)
        status = cluster.status()
        for node in status.get("nodes", []):
            if node["state"] != "active":
                cluster.run("drain", "--undo", node["address"], check=False)
        return bool(status.get("healthy")) and all(it["up"] for it in status["nodes"])

    eventually(is_healed, "the cluster to heal")


@pytest.mark.filterwarnings("ignore::embedps.PushesLost")
@pytest.mark.parametrize("seed", SEEDS)
def test_random_runs_of_recover_lose_only_what_their_plans_name(
    start_cluster: StartCluster, seed: int
) -> None:
    dice, replicas, durability = random.Random(seed), 5 if seed % 5 == 4 else 3, ["disk", "memory"][seed % 2]
    init_arguments = ["--durability", durability, "--grace", "3s"]
    nodes = replicas + dice.choice([0, 1, 2])
    cluster = start_cluster(nodes, shards=SHARDS, replicas=replicas, init_arguments=init_arguments)
    pushes: list[Push] = []
    before = np.zeros((0, SHARDS), np.float32)
    for _ in range(ROUNDS):
        with ExitStack() as closing:
            commands, client = Commands(cluster, closing), cluster.connect()
            closing.callback(close, client)
            worker = Worker(client)
            for _ in pushes:
                next(worker.unused)
            worker.start()
            closing.callback(worker.stopping.set)
            worker.wait_for_saved(OLD_PUSHES)
            cluster.verify()
            victims = dice.sample(cluster.nodes, replicas // 2 + 1)
            # In memory mode a crash has already cost a replica, and the checkpoints are what is left.
            doomed = victims[1:] if durability == "disk" else []
            for _ in range(STEPS):
                print(disturb(cluster, commands, victims, doomed, dice))
            heal(cluster, commands)
            worker.stopping.set()
            worker.join()
            outcomes = np.array([[push.outcome(it) for it in range(SHARDS)] for push in worker.pushes])
            plans = commands.said()
        pushes += worker.pushes
        cluster.verify()
        with cluster.connect() as reader:
            ids = np.concatenate([push.ids for push in pushes])
            rows = reader.table("ones").pull(ids, timeout=PATIENCE_S).reshape(-1, SHARDS)
        old, new = rows[: len(before)], rows[len(before) :]
        assert (old == before).all() and new[:OLD_PUSHES].all(), "rows from before the faults have changed"
        assert set(new.flat) <= {0, 1} and not new[outcomes == "refused"].any()
        for shard in range(SHARDS):
            lost = np.flatnonzero((outcomes[:, shard] == "saved") & (new[:, shard] == 0))
            print(f"shard {shard} has lost {len(lost)} of {len(new)} pushes")
            assert not len(lost) or old[:, shard].sum() + lost[0] >= least_kept(plans, shard), (shard, lost)
        before = rows


def close(client: embedps.Client) -> None:
    with suppress(embedps.Error):
        client.close(timeout=0)
