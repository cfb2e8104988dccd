"""The machine under a node misbehaves: its disk fills, hangs or fails, memory runs out, or its clock jumps.

The faults are real ones, made with the kernel's own filesystems, loop devices and control groups.
"""

import shutil
import subprocess
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Node, StartCluster, despite_failed_pushes, eventually
from load import StartLoad
from network import shell

SMALL_LOG = ["--log-limit", "4MiB"]
MEMORY_LIMIT_BYTES = 256 << 20


class Disk:
    """A small ext4 filesystem for one node, on a loop device whose sparse file lies on a tmpfs.

    Only for `isolated` tests, whose mounts go when they end.
    """

    def __init__(self, node: Node) -> None:
        if not (Path("/dev/loop-control").exists() and shutil.which("mkfs.ext4")):
            pytest.skip("needs loop devices and mkfs.ext4")
        self.backing, self.folder = node.log.parent / "backing", node.log.parent / "disk"
        self.image, node.data = self.backing / "image", self.folder / "data"
        shell(f"mkdir {self.backing} {self.folder}; mount -t tmpfs -o size=256m tmpfs {self.backing}")
        shell(f"truncate -s 128M {self.image}; mkfs.ext4 -q -m 0 -b 4096 {self.image}")
        self.mount()

    def mount(self) -> None:
        shell(f"mount -o loop {self.image} {self.folder}")

    def close(self) -> None:
        shell(f"fsfreeze -u {self.folder} 2>/dev/null || true; umount -l {self.folder} {self.backing}")


def fill(folder: Path) -> Path:
    """Takes all the free space, and returns the file that holds it."""
    with suppress(OSError), (folder / "filler").open("ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))
    return folder / "filler"


@pytest.fixture
def disks(start_cluster: StartCluster) -> Iterator[dict[Node, Disk]]:
    """Its disks are thawed and unmounted before the cluster's folder is deleted."""
    disks: dict[Node, Disk] = {}
    yield disks
    for disk in disks.values():
        disk.close()


@pytest.mark.isolated
def test_disks_fill_up(start_cluster: StartCluster, start_load: StartLoad, disks: dict[Node, Disk]) -> None:
    cluster = start_cluster(prepare=lambda node: disks.update({node: Disk(node)}))
    load, first = start_load(cluster, through_outages=True), cluster.leader(0)
    fillers = [fill(disks[first].folder)]
    eventually(lambda: first.status()["disk_trouble"], "the node to report its disk")
    assert any(first.address in line and "disk is full" in line for line in cluster.status()["problems"])
    load.advance()

    with cluster.connect() as client:
        # The catalog's lead may leave the first node just as the others fill up, and no election ends then.
        table = client.table("bulk")
        fillers += [fill(disks[node].folder) for node in cluster.nodes if node is not first]
        eventually(
            lambda: sum(n["disk_trouble"] for n in cluster.status()["nodes"]) >= 2, "a second full disk"
        )
        ack = table.push([1], np.ones((1, 64), np.float32))
        with pytest.raises(embedps.ShardUnavailable, match="disk"):
            client.flush(timeout=5)
        checked = cluster.run("status", "--check", check=False)
        headline = checked.stdout.splitlines()[0]
        assert checked.returncode == 1 and ("REFUSING" in headline or "UNAVAILABLE" in headline), headline
        for filler in fillers:
            filler.unlink()
        ack.result(PATIENCE_S)
    load.finish()


@pytest.mark.isolated
def test_a_node_that_keeps_restarting_on_a_full_disk_waits_for_room(
    start_cluster: StartCluster, start_load: StartLoad, disks: dict[Node, Disk]
) -> None:
    cluster = start_cluster(prepare=lambda node: disks.update({node: Disk(node)}))
    load, node = start_load(cluster), cluster.nodes[0]
    filler = fill(disks[node].folder)
    eventually(lambda: node.status()["disk_trouble"], "the node to report its disk")

    def has_waited() -> bool:
        return "waiting to start" in node.log.read_text()

    def use_up_the_reserve() -> None:
        while filler.exists() and not has_waited():
            node.restart()

    with ThreadPoolExecutor() as pool:
        restarts = pool.submit(use_up_the_reserve)
        try:
            eventually(lambda: restarts.done() or has_waited(), "a start to find no room")
        finally:
            filler.unlink()
        restarts.result()
    load.finish()


@pytest.mark.isolated
@pytest.mark.parametrize("cut_short", [False, True], ids=["room is made", "it is killed"])
def test_in_memory_mode_a_stop_waits_for_a_full_disk(
    start_cluster: StartCluster, start_load: StartLoad, disks: dict[Node, Disk], cut_short: bool
) -> None:
    cluster = start_cluster(
        init_arguments=["--durability", "memory"], prepare=lambda node: disks.update({node: Disk(node)})
    )
    load, (node, other, _) = start_load(cluster), cluster.nodes
    load.advance(steps=100)
    filler = fill(disks[node].folder)
    assert node.process
    node.process.terminate()
    eventually(lambda: "still writing replicas" in node.log.read_text(), "the node to say what it waits for")
    load.advance()

    if cut_short:
        node.kill()
    filler.unlink()
    if not cut_short:
        assert node.stop() == 0
        # The shards now need the replicas that it has saved.
        other.kill()
    node.start()
    load.advance()
    if not cut_short:
        other.start()
    load.finish()


@pytest.mark.isolated
def test_a_leader_with_a_hung_disk_gives_way(
    start_cluster: StartCluster, start_load: StartLoad, disks: dict[Node, Disk]
) -> None:
    cluster = start_cluster(serve_arguments=SMALL_LOG, prepare=lambda node: disks.update({node: Disk(node)}))
    load, leader = start_load(cluster), cluster.leader(0)
    shell(f"fsfreeze --freeze {disks[leader].folder}")
    load.advance(steps=100)
    eventually(lambda: (node := leader.status())["disk_trouble"] and not node["leads"], "it to give way")
    shell(f"fsfreeze --unfreeze {disks[leader].folder}")
    load.finish()


@pytest.mark.isolated
def test_a_failed_sync_ends_the_node(
    start_cluster: StartCluster, start_load: StartLoad, disks: dict[Node, Disk]
) -> None:
    cluster = start_cluster(prepare=lambda node: disks.update({node: Disk(node)}))
    load, leader = start_load(cluster), cluster.leader(0)
    disk = disks[leader]
    # The filesystem still has room, so it accepts writes. The device under it cannot store them.
    filler = fill(disk.backing)
    eventually(lambda: not leader.is_running(), "the node to exit")
    assert leader.stop() != 0 and str(leader.data) in leader.log.read_text().splitlines()[-1]
    load.advance()

    filler.unlink()
    shell(f"umount {disk.folder}")
    disk.mount()
    leader.start()
    load.finish()


@pytest.fixture
def control_groups() -> Iterator[list[Path]]:
    """Ask for it before `start_cluster`: a group can be removed only when its node has ended."""
    groups: list[Path] = []
    yield groups
    for group in groups:
        group.rmdir()


def limit_memory(node: Node, groups: list[Path]) -> None:
    """Has the kernel enforce the limit, in a group inside this process's own, where it allows that."""
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controller, own = line.split(":", 2)
        group = Path(f"/sys/fs/cgroup/{controller}{own}/embedps-test-{uuid.uuid4().hex}")
        if controller not in ("memory", ""):
            continue
        with suppress(OSError):
            group.mkdir()
            groups.append(group)
            (group / ("memory.limit_in_bytes" if controller else "memory.max")).write_text(
                str(MEMORY_LIMIT_BYTES)
            )
            node.wrapper = ["sh", "-ec", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh"]
            return
    node.arguments += ["--memory-limit", str(MEMORY_LIMIT_BYTES)]


@pytest.mark.heavy
def test_memory_runs_out(
    control_groups: list[Path], start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster(
        shards=48,
        serve_arguments=["--log-limit", "128MiB"],
        prepare=lambda node: limit_memory(node, control_groups),
    )
    load, gradients = start_load(cluster), np.ones((2048, 1024), np.float32)
    with cluster.connect() as client:
        # Sent as fast as the client takes them, so that every queue on the way is full.
        table, ids = client.table("large", dim=1024), np.arange(len(gradients))
        for nth in range(2 * MEMORY_LIMIT_BYTES // gradients.nbytes):
            despite_failed_pushes(table.push, ids + nth * len(ids), gradients, PATIENCE_S)
        with pytest.raises(embedps.PushError, match="memory") as raised:
            client.flush(PATIENCE_S)
        assert raised.value.refused and not raised.value.in_doubt
        assert any("memory limit" in line for line in cluster.status()["problems"])
        assert (table.pull(ids, PATIENCE_S) == -1).all()
        client.drop_table("large")
    load.finish(may_be=["refused"])
    for node in cluster.status()["nodes"]:
        assert node["up"] and node["counters"]["peak_resident_bytes"] < MEMORY_LIMIT_BYTES


def test_wall_clocks_jump(start_cluster: StartCluster, start_load: StartLoad) -> None:
    if not shutil.which("faketime"):
        pytest.skip("needs faketime")
    library = subprocess.check_output(["faketime", "-m", "now", "printenv", "LD_PRELOAD"], text=True).strip()

    def set_clock(node: Node, offset: str) -> None:
        (draft := node.log.with_name("draft")).write_text(offset)
        draft.rename(node.log.with_name("clock"))

    def prepare(node: Node) -> None:
        set_clock(node, "+0")
        node.wrapper = [
            "env",
            f"LD_PRELOAD={library}",
            f"FAKETIME_TIMESTAMP_FILE={node.log.with_name('clock')}",
        ]
        node.wrapper += ["FAKETIME_NO_CACHE=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"]

    cluster = start_cluster(4, prepare=prepare)
    load, before = start_load(cluster), cluster.wait_settled()
    for offsets in (["+400d", "-400d", "+2h", "-1"], ["-800d", "+800d", "-2h", "+90"]):
        # A clock that goes back during a pause must not make an old proof of freshness look new.
        paused = cluster.leader(0)
        paused.pause()
        load.advance(steps=30)
        for node, offset in zip(cluster.nodes, offsets, strict=True):
            set_clock(node, offset)
        paused.resume()
        load.advance(steps=60)
    load.finish()

    # Nobody was given up for dead, and no session ended.
    assert [shard["replicas"] for shard in cluster.status()["shards"]] == [
        shard["replicas"] for shard in before["shards"]
    ]
    # The jump was real.
    cluster.nodes[0].stop()
    assert int(cluster.nodes[0].log.read_text().splitlines()[-1][:4]) < time.gmtime().tm_year
