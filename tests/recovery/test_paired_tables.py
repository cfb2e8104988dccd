"""`recover --from` pairs tables by ID, and otherwise only as the operator spells out."""

import pytest

from cluster import PATIENCE_S, StartCluster
from snapshots import count
from test_recover_after_restore import lose_a_shard, rows
from test_recover_from_snapshot import snapshot


@pytest.mark.parametrize("was_restored", [False, True], ids=["control", "restored"])
def test_a_table_that_was_once_restored_takes_no_newer_tables_rows(
    start_cluster: StartCluster, was_restored: bool
) -> None:
    """Table "old" was restored as "live". The snapshot has a later "live", whose clone goes on."""
    cluster = start_cluster(3, shards=3, replicas=1)
    with cluster.connect() as client:
        count(client.table("live", 1)).result(PATIENCE_S)
        if was_restored:
            client.restore(snapshot(cluster))
        client.rename_table("live", "old")
        client.drop_table("live")
        for _ in range(2):
            count(client.table("live", 1)).result(PATIENCE_S)
        client.snapshot(path := cluster.folder / "second", tables=["live"]).result(PATIENCE_S)
        client.clone_table("live", "next")
        client.rename_table("next", "live", swap=True)
        client.drop_table("next")
    lose_a_shard(cluster)
    recover = ["recover", "--yes", "--from", str(path), "--empty", "--same-table", "live"]
    assert 'the snapshot has no table "old"' in cluster.run(*recover, "--same-table=old", check=False).stderr
    assert '"old", which will be EMPTY' in cluster.run(*recover).stdout
    assert rows(cluster, "live", "old") == [{2}, {0, 1}]


def test_a_pair_that_is_misspelled_or_contradicts_an_id_changes_nothing(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=3, replicas=1)
    with cluster.connect() as client:
        count(client.table("kept", 1)).result(PATIENCE_S)
        count(client.clone_table("kept", "a=b")).result(PATIENCE_S)
        client.restore(path := snapshot(cluster), tables=["a=b"])
        client.rename_table("a=b", "c=d")
    lose_a_shard(cluster)
    for options, why in [
        ([], 'under the names ["c=d"]'),
        (["--empty"], 'under the names ["c=d"]'),
        (["--same-table=c=d"], 'the snapshot has no table "c=d"'),
        (["--same-table=c=d=typo"], "give a table of the cluster"),
        (["--same-table=c=d=a=b", "--same-table=c=d=kept"], """table "c=d" is the snapshot's "a=b\""""),
        (["--same-table=c=d=a=b", "--same-table=kept=a=b"], """table "kept" is the snapshot's "kept\""""),
    ]:
        done = cluster.run("recover", "--yes", "--from", path, *options, check=False)
        assert "nothing was changed" in done.stderr and why in done.stderr, done
    cluster.run("recover", "--yes", "--from", path, "--same-table=c=d=a=b")
    assert rows(cluster, "kept", "c=d") == [{1}, {2}]
