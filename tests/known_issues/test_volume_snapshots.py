"""Workers go on after the cluster has gone back to volume snapshots on purpose."""

from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster
from test_recover_plans import IDS, counts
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


@pytest.mark.open_bug("Some pairs of faults need `recover`", always=False)
@pytest.mark.parametrize("since", ["a_recover", "control"])
def test_no_worker_halts_a_cluster_that_has_gone_back_on_purpose(
    start_cluster: StartCluster, since: str
) -> None:
    """Since the volume snapshots were taken, two disks were lost and `recover` was run.
    In the control one disk was lost, which needs no `recover`."""
    cluster = start_cluster(shards=2)
    with impatient(cluster) as client:
        table = counts(client)
        table.push(IDS, MINUS_ONES).result(PATIENCE_S)
        volumes = save(cluster.nodes)
        lost = cluster.nodes[: 1 if since == "control" else 2]
        for node in lost:
            node.wipe()
        for node in lost:
            node.start()
        if since != "control":
            cluster.run("recover", "--yes")
        cluster.wait_healthy()
        table.push(IDS, MINUS_ONES, PATIENCE_S).result(PATIENCE_S)

        go_back(cluster, volumes)
        with suppress(embedps.Error):
            assert set(table.pull(IDS, 20).flat) == {1}
    status = cluster.status()
    assert not any(it["halted"] for it in [*status["shards"], status["catalog"]]), status["problems"]


@pytest.mark.open_bug(
    "After a rollback undoes a swap, a snapshot or a follower takes the other table", always=False
)
@pytest.mark.parametrize("since", ["a_swap", "control"])
def test_a_snapshot_of_a_table_object_has_that_tables_rows(
    start_cluster: StartCluster, tmp_path: Path, since: str
) -> None:
    """Two tables swap their names, and a worker opens one of them. The volume snapshots are from
    before the swap, or in the control from after it."""
    cluster = start_cluster(shards=2)
    with cluster.connect() as client:
        counts(client, "live").push(IDS, MINUS_ONES)
        counts(client, "trial").push(IDS, 100 * MINUS_ONES)
    volumes = save(cluster.nodes)
    with cluster.connect() as client:
        client.rename_table("trial", "live", swap=True)
    if since == "control":
        volumes = save(cluster.nodes)

    with impatient(cluster) as worker:
        table = worker.table("live", timeout=PATIENCE_S)
        go_back(cluster, volumes)
        table.push(IDS, MINUS_ONES, PATIENCE_S).result(PATIENCE_S)
        assert set(table.pull(IDS).flat) == {101}
        try:
            worker.snapshot(tmp_path / "snapshot", tables=[table]).result(PATIENCE_S)
        except embedps.Error:
            return
    with start_cluster().connect() as reader:
        reader.restore(tmp_path / "snapshot")
        saved = {name: np.unique(it.pull(IDS)).tolist() for name, it in reader.tables().items()}
    assert [*saved.values()] == [[101]], f"the worker's rows are 101, but its snapshot holds {saved}"
