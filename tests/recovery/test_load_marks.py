"""A shard whose own log lacks the rows of a restore or a clone refuses that table."""

from contextlib import suppress

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from old_shards import go_back, save_the_catalogs_nodes
from tallies import connected, count, tally
from test_recover_from_snapshot import snapshot
from test_recover_plans import IDS, add, counts

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


def read(cluster: Cluster, name: str, timeout: float = 3) -> dict[float, int]:
    """Nothing if it is refused."""
    with suppress(embedps.ShardUnavailable, embedps.TableNotFound), connected(cluster) as client:
        return tally(client.table(name, timeout=timeout).pull(IDS, timeout))
    return {}


@pytest.mark.parametrize("case", ["control", "restore", "clone", "clone_in_the_shorter_line"])
def test_a_loaded_table_is_never_served_as_initial_values(start_cluster: StartCluster, case: str) -> None:
    """Its rows are 5 at all times. The control's disks are from after the restore."""
    cluster, name = start_cluster(6, shards=2), "copy" if "clone" in case else "counts"
    add(cluster, 5)
    path = snapshot(cluster)
    if case == "control":
        cluster.run("restore", path)
    old_disks = save_the_catalogs_nodes(cluster)
    with cluster.connect() as client:
        if case == "restore":
            client.restore(path)
        elif "clone" in case:
            client.clone_table("counts", "copy")
        counts(client, "later")
    go_back(cluster, old_disks, new_tables=50 if "shorter" in case else 0)
    assert set(read(cluster, name)) <= {5}
    done = cluster.run("recover", "--yes", "--force", "all", check=False)
    if case == "control":
        assert read(cluster, name, PATIENCE_S) == {5: len(IDS)}
    assert set(read(cluster, name)) <= {5}, done


@pytest.mark.parametrize("way_out", ["clone", "empty"])
def test_only_that_table_is_refused_also_after_a_split(start_cluster: StartCluster, way_out: str) -> None:
    cluster = start_cluster(6, shards=2)
    add(cluster, 5)
    old_disks = save_the_catalogs_nodes(cluster)
    with cluster.connect() as client:
        client.clone_table("counts", "copy")
    old_shard = go_back(cluster, old_disks)
    cluster.run("recover", "--yes")
    eventually(
        lambda: 'table "copy" are LOST' in str(cluster.status()["problems"]), "status to name the table"
    )
    with connected(cluster) as client:
        is_lost = client.table("counts").shard_of(IDS) == old_shard
    cluster.run("split", "--shards", "4")
    with connected(cluster) as client:
        copy = client.table("copy")
        assert tally(client.table("counts").pull(IDS, PATIENCE_S)) == {5: len(IDS)}
        assert set(tally(copy.pull(IDS[~is_lost], PATIENCE_S))) == {5}
        shards = copy.shard_of(IDS)
        lost_shards = set(shards[is_lost].tolist())
        assert len(lost_shards) == 2
        for shard in lost_shards:
            with pytest.raises(embedps.ShardUnavailable):
                copy.pull(IDS[shards == shard], 2)
        with pytest.raises(embedps.PushError, match="has lost the rows"):
            count(copy, IDS[is_lost]).result(PATIENCE_S)
    if way_out == "empty":
        cluster.run("recover", "--yes", "--empty", "--force", ",".join(map(str, lost_shards)))
    else:
        with connected(cluster) as client:
            client.drop_table("copy")
            client.clone_table("counts", "copy")
    cluster.wait_healthy()
    assert set(read(cluster, "copy", PATIENCE_S)) == ({0, 5} if way_out == "empty" else {5})


def test_the_shard_keeps_the_table_that_a_lost_restore_has_replaced(start_cluster: StartCluster) -> None:
    cluster = start_cluster(6, shards=2)
    add(cluster, 5)
    path = snapshot(cluster)
    add(cluster, 2)
    old_disks = save_the_catalogs_nodes(cluster)
    cluster.run("restore", path)
    old_shard = go_back(cluster, old_disks)
    cluster.run("recover", "--yes")
    eventually(lambda: cluster.status()["parked"], "the shard to park the table")
    cluster.run("restore", path)
    cluster.run("tables", "adopt", "counts", "before", "--empty")
    assert read(cluster, "counts", PATIENCE_S) == {5: len(IDS)}
    with connected(cluster) as client:
        table = client.table("before")
        assert set(tally(table.pull(IDS[table.shard_of(IDS) == old_shard], PATIENCE_S))) == {7}
