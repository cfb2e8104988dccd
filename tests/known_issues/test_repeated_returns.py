"""The cluster goes back to the same volume snapshots twice, with a `recover` in between."""

import shutil
from pathlib import Path

import pytest

from cluster import PATIENCE_S, StartCluster
from test_recover_plans import IDS, counts
from test_regrowth import MINUS_ONES, impatient
from test_rollbacks import save
from test_volume_snapshots import go_back

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


@pytest.mark.open_bug(
    "A worker can halt a cluster that returns to the same volume snapshots twice", always=False
)
@pytest.mark.parametrize("has_recovered", [False, True], ids=["control", "recovered"])
def test_no_worker_halts_a_cluster_that_has_gone_back_twice(
    start_cluster: StartCluster, has_recovered: bool
) -> None:
    cluster = start_cluster(shards=1)
    with impatient(cluster) as client:
        table = counts(client)
        table.push(IDS, MINUS_ONES).result(PATIENCE_S)
        volumes = save(cluster.nodes)
        go_back(cluster, {node: shutil.copytree(it, Path(f"{it}-copy")) for node, it in volumes.items()})
        if has_recovered:
            cluster.run("recover", "--force", "0", "--yes")
        table.push(IDS, MINUS_ONES, PATIENCE_S).result(PATIENCE_S)
        go_back(cluster, volumes)
        assert set(table.pull(IDS, 20).flat) == {1}
