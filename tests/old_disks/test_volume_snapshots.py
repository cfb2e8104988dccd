"""Workers go on after the cluster has gone back to volume snapshots on purpose."""

import os
import pty
import shutil
from contextlib import suppress
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from test_recover_plans import IDS, counts, read_plan, recovering
from test_regrowth import MINUS_ONES, impatient
from test_rollbacks import reboot_onto, save

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


def go_back(cluster: Cluster, volumes: dict[Node, Path]) -> None:
    """The four steps of the manual."""
    for node in cluster.nodes:
        node.stop()
    reboot_onto(volumes)
    cluster.wait_healthy()
    cluster.run("recover", "--force", "all", "--yes")
    cluster.wait_healthy()


@pytest.mark.parametrize("since", ["a_recover", "a_return"])
def test_no_worker_halts_a_cluster_that_has_gone_back_on_purpose(
    start_cluster: StartCluster, since: str
) -> None:
    """Since the volume snapshots were taken, two disks were lost and `recover` was run.
    Or the cluster has gone back to the same snapshots once before."""
    cluster = start_cluster(shards=2)
    with impatient(cluster) as client:
        table = counts(client)
        table.push(IDS, MINUS_ONES).result(PATIENCE_S)
        volumes = save(cluster.nodes)
        if since == "a_return":
            go_back(cluster, {node: shutil.copytree(it, Path(f"{it}-copy")) for node, it in volumes.items()})
        else:
            for node in cluster.nodes[:2]:
                node.wipe()
            for node in cluster.nodes[:2]:
                node.start()
            cluster.run("recover", "--yes")
        cluster.wait_healthy()
        table.push(IDS, MINUS_ONES, PATIENCE_S).result(PATIENCE_S)

        go_back(cluster, volumes)
        assert set(table.pull(IDS, PATIENCE_S).flat) == {1}
        table.push(IDS, MINUS_ONES, PATIENCE_S).result(PATIENCE_S)
        assert set(table.pull(IDS, PATIENCE_S).flat) == {2}
        client.table("new", 1, timeout=PATIENCE_S)
    status = cluster.status()
    assert not any(it["halted"] for it in [*status["shards"], status["catalog"]]), status["problems"]


def halt_all(cluster: Cluster, table: embedps.Table) -> None:
    """A worker that no shard serves asks for the map, and so shows the catalog what it remembers too."""

    def has_halted() -> bool:
        with suppress(embedps.ShardUnavailable):
            table.pull(IDS, timeout=2)
        status = cluster.status()
        return all(it["halted"] for it in [*status["shards"], status["catalog"]])

    eventually(has_halted, "every group to halt")


@pytest.mark.parametrize("when", ["before the plan", "after the plan"])
def test_one_run_is_enough_if_workers_halt_the_cluster_before_the_last_step(
    start_cluster: StartCluster, when: str
) -> None:
    """Each remembers another history, and a halt names only the first one's."""
    cluster, (keyboard, terminal) = start_cluster(shards=1), pty.openpty()
    with impatient(cluster) as first, impatient(cluster) as second:
        tables = [counts(first), counts(second)]
        tables[0].push(IDS, MINUS_ONES).result(PATIENCE_S)
        volumes = save(cluster.nodes)
        for client, table in zip([first, second], tables, strict=True):
            cluster.run("recover", "--force", "0,catalog", "--yes")
            client.tables(PATIENCE_S)
            table.push(IDS, MINUS_ONES, PATIENCE_S).result(PATIENCE_S)
        reboot_onto(volumes)
        cluster.wait_healthy()
        if when == "before the plan":
            halt_all(cluster, tables[0])
        with recovering(cluster, "--force", "all", terminal=terminal) as recover:
            read_plan(recover)
            for table in tables:
                halt_all(cluster, table)
            os.write(keyboard, b"yes\n")
            said = recover.communicate(timeout=2 * PATIENCE_S)[0]
        os.close(keyboard)
        os.close(terminal)
        assert recover.returncode == 0, said
        assert [set(table.pull(IDS, PATIENCE_S).flat) for table in tables] == [{1}, {1}]
    cluster.wait_healthy()
