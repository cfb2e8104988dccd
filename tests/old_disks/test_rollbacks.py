"""A majority goes back to old disks. Whoever knows halts the shard, and `recover` accepts the loss."""

import os
import signal
import subprocess
import sys
import urllib.request
import warnings
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import OWN_GROUP, PATIENCE_S, Cluster, Node, StartCluster, eventually, reserve_port
from waiting import elapse
from wires import settled_leader, worker

ONE = np.ones((1, 1), np.float32)
IDS = np.arange(100)
MINUS_ONES = np.full((100, 2), -1, dtype=np.float32)


def counter(client: embedps.Client, shard: int = 0) -> tuple[embedps.Table, np.ndarray]:
    """A table, and one ID of the shard."""
    table = client.table("counts", dim=1, timeout=PATIENCE_S)
    ids = np.arange(1000, dtype=np.uint64)
    return table, ids[table.shard_of(ids) == shard][:1]


def add(table: embedps.Table, ids: np.ndarray, pushes: int) -> None:
    for _ in range(pushes):
        table.push(ids, -ONE).result(PATIENCE_S)


def save(nodes: Sequence[Node]) -> dict[Node, Path]:
    disks = {node: node.save_disk() for node in nodes}
    for node in nodes:
        node.start()
    nodes[0].cluster.wait_healthy()
    return disks


def reboot_onto(disks: dict[Node, Path]) -> None:
    for node, disk in disks.items():
        node.power_off()
        node.restore_disk(disk)
    for node in disks:
        node.start()


def assert_halted(cluster: Cluster, shard: int, holder: str) -> None:
    status = eventually(lambda: s if (s := cluster.status())["shards"][shard]["halted"] else {}, "a halt")
    assert not status["healthy"]
    assert any(f"HALTED: {holder}" in it and "embedps recover" in it for it in status["problems"]), status
    with cluster.connect() as newcomer:
        table, ids = counter(newcomer, shard)
        with pytest.raises(embedps.ShardUnavailable, match="lost acknowledged pushes"):
            table.pull(ids, timeout=PATIENCE_S)


def all_three(cluster: Cluster, push: Callable[[], None]) -> None:
    disks = save(cluster.nodes)
    push()
    reboot_onto(disks)


def two_while_the_third_missed_the_pushes(cluster: Cluster, push: Callable[[], None]) -> None:
    *two, third = cluster.nodes
    disks = save(two)
    third.kill()
    push()
    reboot_onto(disks)
    third.start()


def the_tail_of_the_log(cluster: Cluster, push: Callable[[], None]) -> None:
    (node,) = cluster.nodes
    cluster.verify()
    file = max((node.data / "log").iterdir())
    before = file.read_bytes()
    push()
    node.power_off()
    file.write_bytes(before)
    node.start()


@pytest.mark.parametrize(
    ("nodes", "roll_back"),
    [(3, all_three), (3, two_while_the_third_missed_the_pushes), (1, all_three), (1, the_tail_of_the_log)],
)
def test_a_client_whose_pushes_are_gone_halts_the_shard(
    start_cluster: StartCluster, nodes: int, roll_back: Callable[[Cluster, Callable[[], None]], None]
) -> None:
    cluster = start_cluster(nodes, shards=1, replicas=nodes)
    with cluster.connect() as client:
        table, ids = counter(client)
        add(table, ids, 5)
        roll_back(cluster, lambda: add(table, ids, 10))

        # Neither has a timeout of its own.
        with pytest.raises(embedps.ShardUnavailable, match="lost acknowledged pushes"):
            table.prefetch(ids).result(PATIENCE_S)
        with pytest.raises(embedps.PushError, match="lost acknowledged pushes"):
            table.push(ids, -ONE).result(PATIENCE_S)
        with pytest.raises(embedps.PushError):
            client.flush()
        assert_halted(cluster, 0, "")
        assert cluster.run("verify", "--timeout", "1", check=False).returncode != 0

        assert "LOSES" in cluster.run("recover", "--yes").stdout
        with pytest.warns(embedps.PushesLost, match=r"shards \[0\]"):
            add(table, ids, 1)
        with warnings.catch_warnings():
            warnings.simplefilter("error")
            assert table.pull(ids, timeout=PATIENCE_S).item() == 6
    cluster.wait_healthy()
    cluster.verify()


READS: dict[str, Callable[[embedps.Client, embedps.Table, Path], object]] = {
    "scan": lambda _, table, __: table.scan(5).read_all(),
    "changes": lambda _, table, __: table.changes(timeout=2),
    "stats": lambda _, table, __: table.stats(5),
    "snapshot": lambda client, _, folder: client.snapshot(folder / "snapshot", timeout=5).result(),
    "clone": lambda client, table, _: client.clone_table(table.name, "clone", timeout=5),
    "writers": lambda client, *_: client.writers(5),
    "resume": lambda client, table, _: client.resume(table, timeout=5),
}


@pytest.mark.parametrize("read", READS)
def test_any_read_of_a_client_whose_pushes_are_gone_halts_the_shard(
    start_cluster: StartCluster, tmp_path: Path, read: str
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        table, ids = counter(client)
        add(table, ids, 5)
        disks = save(cluster.nodes)
        # The shard has a new leader, so the claims of a sound shard are shown too.
        READS["stats"](client, table, tmp_path)
        add(table, ids, 10)
        reboot_onto(disks)
        cluster.wait_healthy()
        with pytest.raises(embedps.Error):
            READS[read](client, table, tmp_path)
        assert_halted(cluster, 0, "")


def test_a_client_halts_a_shard_that_had_moved_since_the_disks_were_saved(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(4, shards=1, replicas=1)
    cluster.wait_settled()
    disks, (holder,) = save(cluster.nodes), cluster.replicas(0)
    cluster.run("drain", holder.address)
    cluster.wait_settled(away_from=[holder])
    with cluster.connect() as client:
        table, ids = counter(client)
        add(table, ids, 10)
        reboot_onto(disks)

        def is_halted() -> bool:
            with pytest.raises(embedps.ShardUnavailable):
                table.pull(ids, timeout=1)
            return bool(cluster.status()["shards"][0]["halted"])

        eventually(is_halted, "a halt")


def test_the_catalog_halts_a_shard_though_its_clients_are_gone(start_cluster: StartCluster) -> None:
    cluster = start_cluster(12, shards=4)
    status = cluster.wait_settled()
    shard = next(
        it["id"] for it in status["shards"] if not set(it["replicas"]) & set(status["catalog"]["replicas"])
    )
    nodes = cluster.replicas(shard)
    with reserve_port() as port:
        http = f"127.0.0.1:{port.getsockname()[1]}"
    nodes[0].arguments += ["--http", http]
    with cluster.connect() as client:
        table, ids = counter(client, shard)
        disks = save(nodes)
        add(table, ids, 200)

        def recorded() -> int:
            members = cluster.status()["catalog"]["members"]
            return int(max(member["applied"] for member in members))

        # Only the shards' reports move the catalog's log here.
        before = recorded()
        eventually(lambda: add(table, ids, 1) or recorded() >= before + 4, "the catalog to hear")  # type: ignore[func-returns-value]
    reboot_onto(disks)

    with cluster.connect() as newcomer:
        table, ids = counter(newcomer, shard)
        with pytest.raises(embedps.ShardUnavailable):
            table.pull(ids, timeout=PATIENCE_S)
    assert_halted(cluster, shard, "the catalog")
    metrics = f"http://{http}/metrics"
    eventually(
        lambda: b'embedps_replicas{phase="halted"} 0' not in urllib.request.urlopen(metrics).read(),
        "a metric",
    )
    cluster.run("recover", "--yes")
    cluster.wait_healthy()


def test_going_back_to_snapshots_on_purpose(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=2)
    with cluster.connect() as client:
        table, ids = counter(client)
        add(table, ids, 5)
        disks = save(cluster.nodes)
        add(table, ids, 10)
        later = client.table("later", dim=1, timeout=PATIENCE_S)
        table.set_lr(2.0, timeout=PATIENCE_S)
        reboot_onto(disks)
        cluster.run("recover", "--force", "all", "--yes")

        # The session is the old one, and the client has heard nothing since.
        with pytest.warns(embedps.PushesLost):
            add(table, ids, 1)
        assert table.pull(ids, timeout=PATIENCE_S).item() == 6
        other = client.table("other", dim=1, init=embedps.Uniform(1.0, 2.0), timeout=PATIENCE_S)
        with pytest.raises(embedps.TableNotFound):
            later.pull(ids, timeout=PATIENCE_S)
        assert other.pull(ids, timeout=PATIENCE_S).item() >= 1
    cluster.wait_healthy()


READER = """
import os, signal, sys
import numpy as np
import embedps

patience = float(sys.argv[2])
forgotten = embedps.connect(sys.argv[1], timeout=patience).table("forgotten", dim=1, timeout=patience)
assert forgotten.pull(np.arange(1), timeout=patience).item() == 0
os.kill(os.getpid(), signal.SIGSTOP)
try:
    print(forgotten.pull(np.arange(1), timeout=3))
except (embedps.ShardUnavailable, embedps.TableNotFound):
    print("refused")
"""


def test_a_table_that_the_catalog_has_forgotten_is_not_mistaken_for_a_new_one(
    start_cluster: StartCluster,
) -> None:
    """The reader sleeps until the new table is there. Awake, it could halt the catalog before that."""
    cluster = start_cluster(shards=1)
    disks = save(cluster.nodes)
    command = [sys.executable, "-c", READER, cluster.address, str(PATIENCE_S)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **OWN_GROUP) as reader:
        try:
            state = os.waitid(os.P_PID, reader.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            assert state and state.si_code == os.CLD_STOPPED, "the reader failed"
            reboot_onto(disks)
            with cluster.connect() as other:
                add(other.table("new", dim=1, timeout=PATIENCE_S), np.arange(1), 3)
            reader.send_signal(signal.SIGCONT)
            assert reader.communicate(timeout=PATIENCE_S)[0] == "refused\n"
        finally:
            reader.kill()


def test_recover_keeps_the_replica_that_has_the_pushes(start_cluster: StartCluster) -> None:
    """Two return with their marks and elect a leader, whose later term must not outrank the third."""
    cluster = start_cluster(shards=1)
    *two, third = cluster.nodes
    with cluster.connect() as client:
        table, ids = counter(client)
        add(table, ids, 5)
        memories = {node: node.save_memory() for node in two}
        disks = save(two)
        add(table, ids, 20)
    cluster.verify()
    third.pause()
    for node in two:
        node.restore_disk(disks[node])
        node.marks = memories[node]()
    for node in two:
        node.start()
    eventually(lambda: cluster.status()["shards"][0]["leader"], "the two to elect")
    third.resume()

    eventually(lambda: cluster.status()["shards"][0]["halted"], "a halt")
    assert f"from the replica on {third}" in cluster.run("recover", "--yes").stdout
    with cluster.connect() as client:
        assert counter(client)[0].pull(ids, timeout=PATIENCE_S).item() == 25


def test_former_members_that_know_only_each_other_serve_nothing_and_halt_nothing(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(shards=1)
    former = list(cluster.nodes)
    with cluster.connect() as client:
        table, ids = counter(client)
        add(table, ids, 1)
        disks = save(former)
        present = [cluster.add_node() for _ in former]
        eventually(lambda: len(cluster.status()["nodes"]) == 6, "the new nodes")
        for node in former:
            cluster.run("drain", node.address)
        add(table, ids, 1)
        reboot_onto(disks)

        # It is given only the former nodes, and reads until they have been told.
        with cluster.connect() as newcomer:
            assert counter(newcomer)[0].pull(ids, timeout=PATIENCE_S) == 2
        cluster.wait_settled(away_from=former)
        add(table, ids, 1)
    assert not any("MAY BE LOST" in node.log.read_text() for node in present)


def test_a_push_ends_after_a_rollback_though_the_last_leader_that_it_knew_is_gone(
    start_cluster: StartCluster,
) -> None:
    """The cluster goes back to old disks, and so to lower terms. Then the leader that the client knew dies.
    The client must believe the others about its heir, so that its push ends and the shard halts."""
    cluster = start_cluster(shards=1)
    disks = {node: node.save_disk() for node in cluster.nodes}
    cluster.start()
    for _ in range(4):
        cluster.wait_healthy()
        cluster.leader(0).restart()
    leader = settled_leader(cluster)
    with worker(cluster) as client:
        table = client.table("counts", dim=2)
        table.push(IDS, MINUS_ONES).result(PATIENCE_S)
        elapse(1, "the time between the push and the rollback")
        for node, disk in disks.items():
            node.power_off()
            node.restore_disk(disk)
        cluster.start()
        cluster.wait_healthy()
        leader.kill()
        eventually(lambda: cluster.status()["shards"][0]["leader"], "an heir")
        with pytest.raises(embedps.Error):
            table.push(IDS, MINUS_ONES).result(30)
