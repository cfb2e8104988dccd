"""A writer is blocked if a shard is from before its name was forgotten, even before a `recover`."""

from contextlib import suppress

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from handles import carried_over
from old_shards import go_back, save_the_catalogs_nodes
from tallies import connected, count, tally
from test_recover_from_snapshot import snapshot
from test_recover_plans import IDS, counts
from test_tombstones import forget, train, use_three_names

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


@pytest.mark.parametrize("case", ["control", "before_recover", "on_another_line"])
def test_an_acknowledged_batch_of_a_reused_name_is_applied(start_cluster: StartCluster, case: str) -> None:
    cluster = start_cluster(6, shards=2)
    use_three_names(cluster)
    old_disks = save_the_catalogs_nodes(cluster)
    forget(cluster, "w")
    with cluster.connect() as client:
        opened = counts(client)
    go_back(cluster, old_disks, new_tables=50 if case == "on_another_line" else 0)
    if case == "control":
        cluster.run("recover", "--yes")
    with connected(cluster, writer="w") as job, pytest.raises(embedps.Error, match="forget_writer"):
        count(carried_over(opened, job), batch=1).result(PATIENCE_S)
    for name, position in ("kept", 5), ("reused", 2):
        with connected(cluster, writer=name) as job:
            assert job.resume(carried_over(opened, job), timeout=PATIENCE_S) == position
    if case == "control":
        forget(cluster, "w")
        with connected(cluster, writer="w") as job:
            before = (table := counts(job)).pull(IDS, PATIENCE_S)
            count(table, IDS, batch=0).result(PATIENCE_S)
            assert tally(table.pull(IDS, PATIENCE_S) - before) == {1: len(IDS)}


@pytest.mark.parametrize("is_restored", [False, True], ids=["taken", "restored"])
def test_no_batch_is_skipped_after_the_next_job_has_pushed(
    start_cluster: StartCluster, is_restored: bool
) -> None:
    """Both shards have positions, and restored ones may rightly have a lower ID."""
    cluster = start_cluster(6, shards=2)
    use_three_names(cluster)
    if is_restored:
        path = snapshot(cluster)
        forget(cluster, "w")
        cluster.run("restore", path)
    old_disks = save_the_catalogs_nodes(cluster)
    forget(cluster, "w")
    train(cluster, "w", 1)
    with cluster.connect() as client:
        opened = counts(client)
    go_back(cluster, old_disks)
    with (
        suppress(embedps.ShardUnavailable),
        embedps.connect(cluster.address, 5, writer="w") as job,
        pytest.raises(embedps.Error, match="forget_writer"),
    ):
        count(carried_over(opened, job), batch=1).result(PATIENCE_S)
    for name, position in ("kept", 5), ("reused", 2):
        with connected(cluster, writer=name) as job:
            assert job.resume(carried_over(opened, job), timeout=PATIENCE_S) == position
    cluster.run("recover", "--yes")
    with connected(cluster, writer="w") as job, pytest.raises(embedps.Error, match="forget_writer"):
        count(counts(job), batch=1).result(PATIENCE_S)
