"""After `recover` a minority of the replicas acknowledge nothing, and no other copy is deleted for them."""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from scenario import assert_holds
from test_deleting import values
from test_recover_plans import recovering, wait_for_line

IDS = np.arange(1000)
MINUS_ONES = -np.ones((len(IDS), 1), np.float32)
# For what must not happen.
SHORT_S = 8.0


def counts(client: embedps.Client, name: str = "counts", timeout: float = PATIENCE_S) -> embedps.Table:
    return client.table(name, dim=1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros(), timeout=timeout)


def add(cluster: Cluster, pushes: int) -> None:
    """Adds 1 to each row so many times, and returns once all of that is acknowledged."""
    with cluster.connect() as client:
        table = counts(client)
        for _ in range(pushes):
            table.push(IDS, MINUS_ONES, PATIENCE_S).result(PATIENCE_S)


@contextmanager
def impatient(cluster: Cluster) -> Iterator[embedps.Client]:
    """A client that does not wait for its pushes when it ends."""
    client = cluster.connect()
    try:
        yield client
    finally:
        with suppress(embedps.Error):
            client.close(timeout=0)


def is_acknowledged(cluster: Cluster, act: Callable[[embedps.Client], object]) -> bool:
    with impatient(cluster) as client, suppress(embedps.Error, TimeoutError):
        act(client)
        return True
    return False


def push_once(client: embedps.Client) -> None:
    client.table("counts", timeout=SHORT_S).push(IDS, MINUS_ONES, SHORT_S).result(SHORT_S)


def wait_until_up(cluster: Cluster, nodes: Sequence[Node]) -> None:
    def are_up() -> bool:
        return {*map(str, nodes)} <= {it["address"] for it in cluster.status().get("nodes", []) if it["up"]}

    eventually(are_up, "the nodes")


def chosen_node(cluster: Cluster, shard: int = 0) -> Node:
    """The node that has been ordered to start the shard anew."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        for node in cluster.nodes:
            if f"asks to recover shard {shard}" in node.log.read_text():
                return node
        assert time.monotonic() < deadline, "no node has been given the order"
        time.sleep(0.001)


def leave_only(cluster: Cluster, count: int) -> tuple[list[Node], list[Node], Node]:
    """Destroys all but so many of shard 0's nodes, and runs `recover`. The cluster's one other node is off.
    Returns the survivors, the destroyed and that other, which keeps the map."""
    cluster.verify()
    members = cluster.replicas(0)
    (spare,) = [node for node in cluster.nodes if node not in members]
    spare.kill()
    for node in members[count:]:
        node.wipe()
    cluster.run("recover", "--yes", "--timeout", "20", check=False)
    return members[:count], members[count:], spare


def start_all_and_recover(cluster: Cluster) -> str:
    for node in cluster.nodes:
        if not node.is_running():
            node.start()
    wait_until_up(cluster, cluster.nodes)
    return cluster.run("recover", "--yes").stdout


@pytest.mark.parametrize(("replicas", "left"), [(3, 1), (5, 1), (5, 2)])
@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_a_push_that_is_acknowledged_after_recover_survives_a_minority(
    start_cluster: StartCluster, replicas: int, left: int, durability: str
) -> None:
    """After `recover` a push is acknowledged. Then a minority lose their disks, or crash in memory mode.
    The push must still be there, or not have been acknowledged."""
    cluster = start_cluster(
        replicas + 1, shards=1, replicas=replicas, init_arguments=["--durability", durability]
    )
    add(cluster, 3)
    survivors, _, _ = leave_only(cluster, left)
    eventually(lambda: len(cluster.replicas(0)) == left, "the survivors to be voters")
    if not is_acknowledged(cluster, push_once):
        return
    assert values(cluster) == {4}
    for node in survivors:
        node.wipe() if durability == "disk" else node.kill()

    plan = start_all_and_recover(cluster)
    assert values(cluster) == {4}, plan


def test_three_voters_of_five_do_not_acknowledge_with_two(start_cluster: StartCluster) -> None:
    """After `recover` a shard has regrown to three of five. One restarts, and the others take a push.
    Two disks are a minority of five, so their loss must not cost that push."""
    cluster = start_cluster(5, shards=1, replicas=5)
    add(cluster, 3)
    cluster.verify()
    *two, third = cluster.nodes[:3]
    for node in cluster.nodes[2:]:
        node.wipe()
    third.start()
    cluster.run("recover", "--yes")
    eventually(lambda: len(cluster.replicas(0)) == 3, "three voters")
    third.kill()
    if not is_acknowledged(cluster, push_once):
        return
    for node in two:
        node.wipe()

    plan = start_all_and_recover(cluster)
    assert values(cluster) == {4}, plan


def test_a_table_that_is_created_after_recover_survives_one_disk(start_cluster: StartCluster) -> None:
    """After `recover` of the catalog a table is created. Then one of three replicas' disks is lost.
    The table must still be there, or its creation must have failed."""
    cluster = start_cluster(4, shards=1)
    add(cluster, 3)
    survivor = cluster.catalog_leader()
    spare = next(it for it in cluster.nodes if it.address not in cluster.status()["catalog"]["replicas"])
    spare.kill()
    for node in {*cluster.nodes} - {survivor, spare}:
        node.wipe()
    cluster.run("recover", "--yes", "--timeout", "20", check=False)
    if not is_acknowledged(cluster, lambda client: counts(client, "new", SHORT_S)):
        return
    survivor.wipe()

    plan = start_all_and_recover(cluster)
    assert "new" in [table["name"] for table in cluster.status()["tables"]], plan


def test_a_restore_after_recover_survives_one_crash(start_cluster: StartCluster, tmp_path: Path) -> None:
    """In memory mode `recover` is followed by a restore, as one would. Then one process crashes.
    The restored rows must still be there, or the restore must have failed."""
    cluster = start_cluster(4, shards=1, init_arguments=["--durability", "memory"])
    add(cluster, 3)
    with cluster.connect() as client:
        client.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
    (survivor,), _, _ = leave_only(cluster, 1)
    if not is_acknowledged(cluster, lambda client: client.restore(tmp_path / "snapshot", SHORT_S)):
        return
    survivor.kill()

    plan = start_all_and_recover(cluster)
    assert values(cluster) == {3}, plan


def test_a_sole_voter_serves_reads_and_orders_and_says_what_pushes_wait_for(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(shards=1)
    add(cluster, 3)
    cluster.verify()
    with cluster.connect() as client:
        table = counts(client)
        table.push(IDS, MINUS_ONES, PATIENCE_S).result(PATIENCE_S)
        cluster.verify()
        for node in cluster.nodes[1:]:
            node.wipe()
        assert "wait until a majority" in cluster.run("recover", "--yes").stdout
        push = table.push(IDS, MINUS_ONES, PATIENCE_S)
        with pytest.raises(TimeoutError, match="majority of the replicas are rebuilt"):
            push.result(3)
        with pytest.raises(embedps.Error, match="majority of the replicas are rebuilt"):
            client.drop_table("counts", timeout=2)
        status = cluster.status()
        assert not status["shards"][0]["takes_pushes"] and not status["catalog"]["takes_pushes"]
        assert "nothing is saved until there are 2" in status["problems"][0]
        assert values(cluster) == {4}
        with cluster.connect() as other:
            other.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
        cluster.run("repairs", "pause")
        cluster.run("repairs", "resume")

        cluster.add_node()
        push.result(PATIENCE_S)
    assert values(cluster) == {5}


@pytest.mark.parametrize("case", ["forced", "forced_in_memory", "after_a_reboot"])
def test_recover_keeps_the_other_replicas_rows_until_it_has_a_second(
    start_cluster: StartCluster, case: str
) -> None:
    """Three pushes are on all three replicas. During `recover` the chosen node fails, and no push is made.
    An intact replica was on a node that never failed, so the rows must still be there."""
    in_memory = case == "forced_in_memory"
    cluster = start_cluster(shards=1, init_arguments=["--durability", "memory" if in_memory else "disk"])
    add(cluster, 3)
    cluster.verify()
    if case == "after_a_reboot":
        cluster.nodes[0].wipe()
        cluster.nodes[1].power_off()
        cluster.nodes[1].start()
    with recovering(cluster, *([] if case == "after_a_reboot" else ["--force", "0"])):
        chosen = chosen_node(cluster)
        # The copies have yet to begin. With a real shard they take from seconds to minutes.
        wait_for_line(chosen, "learner added", "shard=0")
        chosen.kill() if in_memory else chosen.wipe()

    plan = start_all_and_recover(cluster)
    assert values(cluster) == {3}, plan


def test_what_a_regrowing_shard_of_five_has_shown_outlasts_two_disks(tmp_path: Path) -> None:
    assert_holds("second-fault-five", tmp_path)
