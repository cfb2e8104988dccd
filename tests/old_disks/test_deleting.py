"""No log and no checkpoint is deleted or overwritten while it may be the last copy of something."""

import os
import random
import re
import select
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, PROGRAM, Cluster, Node, StartCluster, eventually
from waiting import elapse
from web import needs

IDS = np.arange(1000)
IN_MEMORY = ["--durability", "memory"]


def counts(client: embedps.Client) -> embedps.Table:
    sgd, zeros = embedps.SGD(lr=1.0), embedps.Zeros()
    return client.table("counts", dim=1, optimizer=sgd, init=zeros, timeout=PATIENCE_S)


def add(cluster: Cluster, pushes: int) -> None:
    """Adds 1 to each row so many times, and returns once all of that is acknowledged."""
    with cluster.connect() as client:
        table = counts(client)
        for _ in range(pushes):
            table.push(IDS, -np.ones((len(IDS), 1), np.float32), PATIENCE_S).result(PATIENCE_S)


def values(cluster: Cluster) -> set[float]:
    """All the different values that a new client reads."""
    with cluster.connect() as client:
        return set(client.table("counts", timeout=PATIENCE_S).pull(IDS, PATIENCE_S).flatten().tolist())


def failing_reads(node: Node, when: str, shard: str = "0") -> list[str]:
    """A wrapper under which these reads of the shard's checkpoint fail. Each thread counts its own."""
    if not shutil.which("strace"):
        pytest.skip("needs strace")
    file = node.data / "checkpoints" / f"{shard}.checkpoint"
    inject = ["-e", "trace=pread64", "-e", f"inject=pread64:error=EIO:when={when}"]
    return ["strace", "-qq", "-o", os.devnull, "-Df", "-P", str(file), *inject]


def end_failing_reads(node: Node) -> None:
    """The node goes on running."""
    assert node.process
    status = Path(f"/proc/{node.process.pid}/status")
    (tracer,) = re.findall(r"TracerPid:\s*([1-9]\d*)", status.read_text())
    # A read that strace has only begun to fail would get ENOSYS. A thread pauses only between two calls.
    node.pause()
    os.kill(int(tracer), signal.SIGKILL)
    eventually(lambda: "TracerPid:\t0" in status.read_text(), "strace to end")
    node.resume()


def start_all_and_recover(cluster: Cluster) -> str:
    for node in cluster.nodes:
        if not node.is_running():
            node.start()
    eventually(
        lambda: sum(it["up"] for it in cluster.status().get("nodes", [])) == len(cluster.nodes), "the nodes"
    )
    return cluster.run("recover", "--yes").stdout


@pytest.mark.parametrize("replicas", [1, 3])
def test_a_read_that_fails_once_at_a_start_deletes_no_log(start_cluster: StartCluster, replicas: int) -> None:
    """The nodes start while their volumes give an I/O error for a checkpoint. At the next start all is well.
    No byte on any disk was harmed, so every push must be there, with `recover` or without."""
    cluster = start_cluster(replicas, shards=1, replicas=replicas)
    add(cluster, 3)
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.wrapper = failing_reads(node, "1")
        with suppress(AssertionError):  # It may also refuse to start.
            node.start()
    elapse(3, "the time that the nodes run after the failed read")
    for node in cluster.nodes:
        node.kill()
        node.wrapper = []

    plan = start_all_and_recover(cluster)
    assert values(cluster) == {3}, f"pushes are lost. {plan}"


@pytest.mark.parametrize("replicas", [1, 3])
def test_recover_loses_nothing_to_a_read_that_failed_once(start_cluster: StartCluster, replicas: int) -> None:
    """As above, but nobody restarts the nodes."""
    cluster = start_cluster(replicas, shards=1, replicas=replicas)
    add(cluster, 3)
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.wrapper = failing_reads(node, "1")
    plan = start_all_and_recover(cluster)
    assert values(cluster) == {3}, f"pushes are lost. {plan}"


@pytest.mark.parametrize("when", ["1+", "2+"], ids=["head", "piece"])
def test_a_replica_comes_back_once_its_disk_reads_again(start_cluster: StartCluster, when: str) -> None:
    cluster = start_cluster(1, shards=2, replicas=1, serve_arguments=["--log-limit", "4MiB"])
    (node,) = cluster.nodes
    overrun_the_log(cluster, 0)
    add(cluster, 3)
    node.kill()
    node.wrapper = failing_reads(node, when)
    node.start()
    eventually(lambda: node.log.read_text().count("Input/output error") >= 3, "the node to try again")
    overrun_the_log(cluster, 1)

    end_failing_reads(node)
    add(cluster, 1)
    assert values(cluster) == {4}
    node.wrapper = []
    node.restart()
    assert values(cluster) == {4}


def overrun_the_log(cluster: Cluster, shard: int) -> int:
    """Pushes ten times the log's limit to the shard, and returns the size of the only node's log."""
    with cluster.connect() as client:
        bulk = client.table("bulk", dim=256)
        ids = IDS[bulk.shard_of(IDS) == shard][:256]
        for _ in range(160):
            bulk.push(ids, np.ones((len(ids), 256), np.float32), PATIENCE_S).result(PATIENCE_S)
    return log_bytes(cluster.nodes[0])


def log_bytes(node: Node) -> int:
    with suppress(FileNotFoundError):
        return sum(file.stat().st_size for file in (node.data / "log").iterdir())
    return log_bytes(node)


@pytest.mark.parametrize("when", ["1+", "2+"], ids=["head", "piece"])
def test_the_log_of_an_unreadable_replica_is_kept_while_other_shards_go_on(
    start_cluster: StartCluster, when: str
) -> None:
    cluster = start_cluster(1, shards=2, replicas=1, serve_arguments=["--log-limit", "4MiB"])
    (node,) = cluster.nodes
    overrun_the_log(cluster, 0)
    add(cluster, 3)
    node.kill()
    node.wrapper = failing_reads(node, when)
    node.start()
    eventually(lambda: "restart the node" in cluster.run("status", check=False).stdout, "status to say so")
    assert "ERASED UNREAD" in cluster.run("recover", "--empty", check=False).stdout
    overrun_the_log(cluster, 1)

    node.wrapper = []
    node.restart()
    assert values(cluster) == {3}


def test_the_log_of_a_damaged_replica_does_not_fill_the_disk(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=2, replicas=1, serve_arguments=["--log-limit", "4MiB"])
    (node,) = cluster.nodes
    overrun_the_log(cluster, 0)
    add(cluster, 3)
    node.kill()
    (node.data / "checkpoints" / "0.checkpoint").write_bytes(bytes(8192))
    node.start()
    assert overrun_the_log(cluster, 1) < 20 << 20


def recover_until(cluster: Cluster, node: Node, news: str) -> None:
    """Ends `recover` once the node has logged this of shard 0."""
    known = len(node.log.read_text())
    with subprocess.Popen([PROGRAM, "recover", "--yes"], env=cluster.environment) as recover:
        try:
            eventually(lambda: re.search(rf"{news}.* shard=0", node.log.read_text()[known:]), news)
            # For whatever it writes then.
            elapse(1, "a watch for its writes")
        finally:
            recover.kill()


def lose_the_source_of_a_copy(cluster: Cluster, source: Node, copier: Node) -> None:
    """The copy of 4 MB would take 16 s."""
    slow = ["tbf", "rate", "2mbit", "burst", "128kb", "latency", "100ms"]
    subprocess.run([needs("tc"), "qdisc", "add", "dev", "lo", "root", *slow], check=True)
    recover_until(cluster, copier, "copying the shard")
    source.wipe()
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)


def copy_beside_what_is_unreadable(start_cluster: StartCluster, *init_arguments: str) -> tuple[Cluster, Node]:
    """`recover` starts from one disk, which dies while a node copies from it that cannot read its own."""
    cluster = start_cluster(shards=1, init_arguments=init_arguments)
    source, unreadable, dead = cluster.nodes
    with cluster.connect() as client:
        client.table("bulk", dim=1024).push(IDS, np.ones((len(IDS), 1024), np.float32)).result(PATIENCE_S)
    add(cluster, 3)
    cluster.verify()
    if init_arguments:
        # It is left with a checkpoint of all pushes, and no log.
        dead.wipe()
        assert unreadable.stop() == 0
        shutil.rmtree(unreadable.data / "log")
    dead.wipe()
    unreadable.kill()
    unreadable.wrapper = failing_reads(unreadable, "1+")
    unreadable.start()
    lose_the_source_of_a_copy(cluster, source, unreadable)
    return cluster, unreadable


@pytest.mark.isolated
def test_an_unreadable_log_is_kept_until_the_copy_that_replaces_it_is_whole(
    start_cluster: StartCluster,
) -> None:
    """The node's own disk works again at its next start."""
    cluster, unreadable = copy_beside_what_is_unreadable(start_cluster)
    unreadable.kill()
    unreadable.wrapper = []
    plan = start_all_and_recover(cluster)
    assert values(cluster) == {3}, f"pushes are lost. {plan}"


@pytest.mark.isolated
@pytest.mark.parametrize("arguments", [[], IN_MEMORY], ids=["replica", "checkpoint"])
def test_a_copy_that_has_lost_its_source_hides_nothing_that_the_disk_reads_again(
    start_cluster: StartCluster, arguments: list[str]
) -> None:
    """As above, but nobody restarts the node."""
    cluster, unreadable = copy_beside_what_is_unreadable(start_cluster, *arguments)
    end_failing_reads(unreadable)
    plan = start_all_and_recover(cluster)
    assert values(cluster) == {3}, f"pushes are lost. {plan}"


def wait_for_checkpoints(cluster: Cluster, nodes: list[Node]) -> None:
    """Until each of the nodes has finished another checkpoint of shard 0. In memory mode that takes 23 s."""

    def finished() -> dict[str, int]:
        return {it["node"]: it["checkpoints"] for it in cluster.status()["shards"][0]["members"]}

    before = finished()
    eventually(lambda: all(finished()[it.address] > before[it.address] for it in nodes), "checkpoints")


@pytest.mark.parametrize("replicas", [1, 3])
def test_a_move_in_memory_mode_leaves_a_checkpoint(start_cluster: StartCluster, replicas: int) -> None:
    """A shard that has checkpoints is moved to new nodes, which then crash.
    `recover` must still find a checkpoint, and not start the shard empty."""
    cluster = start_cluster(shards=1, replicas=replicas, init_arguments=IN_MEMORY)
    add(cluster, 1)
    old = cluster.replicas(0)
    wait_for_checkpoints(cluster, old)
    new = [cluster.add_node() for _ in old]
    eventually(lambda: len(cluster.status()["nodes"]) == 3 + len(new), "the new nodes")
    for node in old:
        cluster.run("drain", node.address)
    for node in cluster.nodes:
        node.kill()
    cluster.start()

    plan = cluster.run("recover", "--yes").stdout
    assert values(cluster) == {1}, f"pushes are lost. {plan}"


@contextmanager
def up(
    folder: Path, marks: Path, port: int, *arguments: str, ending: int = signal.SIGINT
) -> Iterator[tuple[str, list[int]]]:
    """Yields the cluster's address and its nodes' pids, and ends the command with that signal."""
    command = [PROGRAM, "up", "--data", str(folder), "--port", str(port), "--shards", "2", *arguments]
    environment = {**os.environ, "EMBEDPS_MARK_DIR": str(marks), "EMBEDPS_LOG": "error"}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            output = process.stdout
            assert output is not None
            text = "".join(iter(lambda: output.readline().partition("Ctrl-C")[0], ""))
            address = re.findall(r"EMBEDPS_ADDRESS=(\S+)", text)
            yield "".join(address), [int(pid) for pid in re.findall(r"pid (\d+)", text)]
        finally:
            process.send_signal(ending)
            try:
                process.wait(PATIENCE_S)
            finally:
                process.kill()


def free_ports(count: int) -> int:
    """The first of so many in a row, below those that the kernel hands out."""
    while True:
        first = random.randrange(10_000, 30_000)
        with suppress(OSError), ExitStack() as closing:
            for port in range(first, first + count):
                closing.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first


def test_up_comes_back_after_one_node_was_killed(tmp_path: Path, marks: Path) -> None:
    """In memory mode one node is killed, as the first steps invite, and Ctrl-C stops the others in order.
    No machine has rebooted, so the same `up` must serve all rows again without `recover`."""
    port = free_ports(3)
    with up(tmp_path, marks, port, *IN_MEMORY) as (address, pids), embedps.connect(address) as client:
        os.kill(pids[1], signal.SIGKILL)
        counts(client).push(IDS, -np.ones((len(IDS), 1), np.float32)).result(PATIENCE_S)
    with up(tmp_path, marks, port, *IN_MEMORY) as (address, _), embedps.connect(address) as client:
        assert (client.table("counts").pull(IDS, timeout=15) == 1).all()


def test_the_nodes_write_their_rows_when_up_is_killed(tmp_path: Path, marks: Path) -> None:
    port = free_ports(3)
    with (
        up(tmp_path, marks, port, *IN_MEMORY, ending=signal.SIGKILL) as (address, pids),
        embedps.connect(address) as client,
    ):
        counts(client).push(IDS, -np.ones((len(IDS), 1), np.float32)).result(PATIENCE_S)
        nodes = [os.pidfd_open(pid) for pid in pids]
    for node in nodes:
        assert select.select([node], [], [], PATIENCE_S)[0], "a node outlives the command"
        os.close(node)
    with up(tmp_path, marks, port, *IN_MEMORY) as (address, _), embedps.connect(address) as client:
        assert (client.table("counts").pull(IDS, timeout=PATIENCE_S) == 1).all()


def flip_a_byte(file: Path, at: int) -> None:
    data = bytearray(file.read_bytes())
    data[at] ^= 0xFF
    file.write_bytes(data)


def test_up_puts_no_new_cluster_over_the_checkpoints_of_a_damaged_one(tmp_path: Path, marks: Path) -> None:
    """A lone node's log has a bad byte, and its checkpoints are sound.
    `up` must not run `init` on that folder, which overwrites them and serves initial values."""
    port, shape = free_ports(1), ["--nodes", "1", "--replicas", "1", *IN_MEMORY]
    ids = np.arange(100_000)
    with up(tmp_path, marks, port, *shape) as (address, _), embedps.connect(address) as client:
        counts(client).push(ids, -np.ones((len(ids), 1), np.float32)).result(PATIENCE_S)
    saved_bytes = (tmp_path / "node-0" / "checkpoints" / "0.checkpoint").stat().st_size
    flip_a_byte(min((tmp_path / "node-0" / "log").glob("*.log")), 4096 + 30)

    with up(tmp_path, marks, port, *shape) as (address, _):
        sizes = [file.stat().st_size for file in tmp_path.rglob("*.checkpoint")]
        assert max(sizes) >= saved_bytes, f"{saved_bytes} bytes are now {sizes}"
        with pytest.raises(embedps.Error), embedps.connect(address, timeout=5) as client:
            client.table("counts", dim=1, timeout=5).pull(ids, timeout=5)
        environment = {**os.environ, "EMBEDPS_ADDRESS": address}
        subprocess.run([PROGRAM, "recover", "--yes"], env=environment, check=True, timeout=PATIENCE_S)
        with embedps.connect(address) as client:
            assert set(counts(client).pull(ids, timeout=PATIENCE_S).flat) == {1}


def lose_the_log(start_cluster: StartCluster) -> Cluster:
    """A lone node in memory mode stops in order, so its checkpoints are complete. Then its log rots."""
    cluster = start_cluster(1, shards=2, replicas=1, init_arguments=IN_MEMORY)
    add(cluster, 3)
    assert cluster.nodes[0].stop() == 0
    flip_a_byte(min((cluster.nodes[0].data / "log").glob("*.log")), 4096 + 30)
    return cluster


def test_recover_brings_a_lone_node_back_from_its_checkpoints(start_cluster: StartCluster) -> None:
    """The catalog's checkpoint is older than the table, which only the shards' checkpoints know."""
    cluster = lose_the_log(start_cluster)
    plan = start_all_and_recover(cluster)
    assert values(cluster) == {3}, f"pushes are lost. {plan}"


def test_init_refuses_a_node_that_has_checkpoints_and_no_map(start_cluster: StartCluster) -> None:
    cluster = lose_the_log(start_cluster)
    (cluster.nodes[0].data / "checkpoints" / "catalog.checkpoint").unlink()
    cluster.start()
    refused = cluster.run("init", "--nodes", "1", "--replicas", "1", "--timeout", "20", check=False)
    assert refused.returncode and "holds checkpoints" in refused.stderr, "init takes it for an empty node"


@pytest.mark.parametrize("nodes", [1, 3])
def test_recover_finds_the_cluster_in_a_checkpoint_that_is_read_late(
    start_cluster: StartCluster, nodes: int
) -> None:
    """Every log is lost, and at first no node can read the catalog's checkpoint."""
    cluster = start_cluster(nodes, shards=1, replicas=nodes, init_arguments=IN_MEMORY)
    add(cluster, 3)
    for node in cluster.nodes:
        assert node.stop() == 0
        shutil.rmtree(node.data / "log")
        node.wrapper = failing_reads(node, "1", "catalog")
    plan = start_all_and_recover(cluster)
    assert values(cluster) == {3}, f"pushes are lost. {plan}"


@pytest.mark.parametrize("fails_once", [False, True], ids=["at-once", "reread"])
def test_recover_keeps_a_table_that_only_the_checkpoints_of_other_nodes_know(
    start_cluster: StartCluster, fails_once: bool
) -> None:
    """Every log is lost. The catalog's node has only its checkpoint, which is older than the table."""
    cluster = start_cluster(2, shards=1, replicas=1, init_arguments=IN_MEMORY)
    cluster.wait_settled()
    add(cluster, 3)
    assert cluster.replicas(0) != [cluster.catalog_leader()]
    for node in cluster.nodes:
        assert node.stop() == 0
        shutil.rmtree(node.data / "log")
        node.wrapper = failing_reads(node, "1") if fails_once else []
    plan = start_all_and_recover(cluster)
    with cluster.connect() as client:
        assert set(counts(client).pull(IDS, PATIENCE_S).flat) == {3}, f"pushes are lost. {plan}"
