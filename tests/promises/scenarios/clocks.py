"""Wrong clocks, and packets that are long on their way."""

import fcntl
import heapq
import itertools
import os
import random
import select
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

import numpy as np

from machines import Node, sh
from record import now
from run import Process, Run

from .common import harm, rounds, scenario

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
JUMPS_S = [0, 1, 5, 100, 3600, 86_400, 10 * 365 * 86_400]


class Detour:
    """Delays packets, by routing them through a device that a thread reads, and writes back later."""

    def __init__(self, run: Run):
        self.run, self.device, self.carried = run, os.open("/dev/net/tun", os.O_RDWR), 0
        self.delays: dict[bytes, tuple[float, float]] = {}
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH22x", b"detour", TUN_WITHOUT_HEADER))
        for device in "all", "detour":
            Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
        sh(
            "ip",
            "-batch",
            "-",
            text="link set detour up txqueuelen 20000\nroute add default dev detour table 100\n"
            "rule add pref 10 iif detour lookup main\nrule add pref 11 iif lo lookup main\n",
        )
        threading.Thread(target=self.carry, daemon=True).start()

    def delay(
        self, these: list[Node], those: list[Node | Process], seconds: float, jitter: float = 0
    ) -> None:
        """One way. Jitter reorders packets."""
        for a, b in itertools.product(these, those):
            pair = socket.inet_aton(a.machine.ip) + socket.inet_aton(b.machine.ip)
            if a is not b and pair not in self.delays:
                sh("ip", "rule", "add", "pref", 20, "from", a.machine.ip, "to", b.machine.ip, "lookup", 100)
            self.delays[pair] = seconds, jitter
        self.run.record.note(
            "fault", text=f"{these} -> {those} takes {seconds:.3f} s and up to {jitter} more"
        )

    def end(self) -> None:
        self.delays = dict.fromkeys(self.delays, (0, 0))
        self.run.record.note("fault", text="packets take no time")

    def carry(self) -> None:
        waiting: list[tuple[float, bytes]] = []
        while True:
            if select.select([self.device], [], [], max(0, waiting[0][0] - now()) if waiting else 1)[0]:
                packet = os.read(self.device, 1 << 16)
                seconds, jitter = self.delays.get(packet[12:20], (0, 0))
                heapq.heappush(waiting, (now() + seconds + jitter * random.random(), packet))
                self.carried += seconds > 0
            while waiting and waiting[0][0] <= now():
                os.write(self.device, heapq.heappop(waiting)[1])


def wrong_clocks(run: Run) -> np.memmap:
    """Every process that starts from now on has the clocks of clocks.c. Returns their control."""
    library, path = run.folder / "clocks.so", run.folder / "clocks.control"
    sh("cc", "-shared", "-fPIC", "-o", library, Path(__file__).parent.with_name("clocks.c"), "-ldl")
    control = np.memmap(path, np.int64, "w+", shape=512)
    os.environ.update(LD_PRELOAD=str(library), CLOCKS_CONTROL=str(path))
    control[1:] = 3600
    assert int(subprocess.check_output(["date", "+%s"])) > time.time() + 3000, "the wall clock is not wrong"
    control[1:] = 0
    return control


@scenario("wall-clocks", {"durability": "disk"}, safe=[49], live=[49])
@scenario("wall-clocks-memory", {"durability": "memory"}, safe=[49], live=[49])
def wall_clocks(run: Run, durability: str) -> None:
    """The wall clocks of all nodes and workers jump by up to ten years, each its own way, amid faults. Two
    nodes run 2% slow."""
    control, slow = wrong_clocks(run), {"environment": {"CLOCKS_SLOW": "1"}}
    cluster = run.begin(durability=durability, each=[slow, slow])
    assert control[0], "no node has read a slow clock"
    run.worker(role="catalog")
    run.worker(role="snapshots", pause=2, may_fail=True)
    run.worker(role="changes", pause=1)

    def jump() -> None:
        while True:
            control[1:] = [random.choice(JUMPS_S) * random.choice([-1, 1]) for _ in control[1:]]
            time.sleep(random.uniform(0.05, 1.5))

    threading.Thread(target=jump, daemon=True).start()
    for _ in rounds(30):
        harm(run, [node := cluster.leader()], ["kill", "pause", "cut", "cut", "reboot", "wipe"])
        run.must_serve(f"{node} returned")
        if not run.must_heal(f"{node} returned"):
            break
    run.finish()


@scenario("delays", {"nodes": 3, "replicas": 3}, safe=[49])
@scenario("delays-five", {"nodes": 5, "replicas": 5}, safe=[49])
def delays(run: Run, **options: int) -> None:
    """Round trips among the nodes take up to 120 ms, and those of one node up to 2 s. Then a leader fails."""
    cluster, detour = run.begin(shards=3, **options), Detour(run)
    for _ in rounds(40):
        detour.delay(cluster.nodes, cluster.nodes, run.rng.uniform(0.005, 0.05), run.rng.choice([0, 0.01]))
        far, seconds = (
            [run.rng.choice([cluster.leader(), *cluster.nodes])],
            run.rng.choice([0.09, 0.15, 0.3, 1]),
        )
        ways = [(far, cluster.others(*far)), (cluster.others(*far), far)]
        for these, those in run.rng.sample(ways, run.rng.choice([1, 2])):
            detour.delay(these, those, seconds, 0.02)
        run.sleep(2, 3)
        run.must_serve(f"{far} moved far away")
        harm(run, [cluster.leader()], seconds=(0.5, 2))
    assert detour.carried, "no packet was delayed"
    detour.end()
    run.finish()


@scenario(safe=[49])
def far_apart(run: Run) -> None:
    """Round trips among all nodes take 160 ms to 1 s. Pushes must be saved, and a pull may wait, but not be
    old."""
    cluster, detour = run.begin(shards=3), Detour(run)
    pushers = [worker for worker in run.trainers if not worker.settings.get("pulls", True)]
    for seconds in 0.08, 0.095, 0.11, 0.25, 0.5:
        detour.delay(cluster.nodes, cluster.nodes, seconds)
        run.sleep(3)
        harm(run, [cluster.leader()], seconds=(1, 2))
        run.must_serve(f"round trips came to take {2 * seconds} s", workers=pushers)
    assert detour.carried, "no packet was delayed"
    detour.end()
    run.finish()
