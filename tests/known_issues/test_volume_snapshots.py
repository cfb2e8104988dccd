"""Workers go on after the cluster has gone back to volume snapshots on purpose."""

from contextlib import suppress
from pathlib import Path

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
