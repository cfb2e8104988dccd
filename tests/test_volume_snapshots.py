"""Workers go on after the cluster has gone back to volume snapshots on purpose."""

import shutil
from pathlib import Path

import pytest

from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from test_recover_plans import IDS, counts
from test_regrowth import MINUS_ONES, impatient
from test_rollbacks import reboot_onto, save

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


def go_back(cluster: Cluster, volumes: dict[Node, Path]) -> None:
    """The four steps of the manual."""
    for node in cluster.nodes:
        node.stop()
    reboot_onto(volumes)

    def has_loaded() -> bool:
        status = cluster.status()
        return bool(status.get("healthy") or status.get("catalog", {}).get("halted"))

    eventually(has_loaded, "the nodes to load")
    # Until the last step, a worker that asks for the map rightly halts the catalog, and so outdates the plan.
    done = cluster.run("recover", "--force", "all", "--yes", check=False)
    if done.returncode:
        assert "again" in done.stderr and cluster.status()["catalog"]["halted"], done.stderr
        assert "halted again" not in done.stderr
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
