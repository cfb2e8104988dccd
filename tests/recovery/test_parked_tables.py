"""A table that the kept line of the catalog lacks keeps its rows, until the operator adopts or drops it."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from test_recover_plans import reboot_onto, shard_apart_from_the_catalog
from test_recovered_definitions import fill, fork, rows, values
from test_rollbacks import save


def parked(cluster: Cluster) -> dict[str, int]:
    return {it["last_name"]: it["rows"] for it in cluster.status()["parked"]}


def park(cluster: Cluster, lifetime: embedps.Lifetime | None = None) -> tuple[int, int]:
    """Returns the shard that has parked "lost", and its rows."""
    sound = shard_apart_from_the_catalog(cluster)
    _, later = fork(
        cluster,
        lambda client: fill(client.table("lost", 1, lifetime=lifetime or embedps.Lifetime()), sound),
        lambda client: client.table("new", 1, timeout=PATIENCE_S),
    )
    count = rows(cluster, sound)
    assert 'PARKED: "lost"' in cluster.run("recover", "--yes", later).stdout
    cluster.wait_healthy()
    eventually(lambda: parked(cluster) == {"lost": count}, "the shard to park the table")
    return sound, count


def test_a_parked_table_has_no_name_and_outlasts_restarts_a_rebuild_and_another_recover(
    start_cluster: StartCluster,
) -> None:
    sound, count = park(cluster := start_cluster(6, shards=2), embedps.Lifetime(expire_after=3600))
    assert all("lost" in cluster.run(it).stdout for it in ("status", "tables"))
    with cluster.connect() as client:
        assert list(client.tables(PATIENCE_S)) == ["new"]
        with pytest.raises(embedps.Error, match="tables adopt"):
            client.table("lost", 1)
        client.drop_table("new", PATIENCE_S)
    for node in cluster.replicas(sound):
        node.wipe()
        node.start()
        cluster.wait_settled()
    cluster.run("recover", "--yes", "--force", "all")
    cluster.wait_settled()
    assert parked(cluster) == {"lost": count}

    for arguments, complaint in [(["other"], "no parked table"), (["lost"], f"shard {1 - sound}")]:
        refused = cluster.run("tables", "adopt", *arguments, check=False)
        assert refused.returncode and complaint in refused.stderr, refused
    cluster.run("tables", "adopt", cluster.status()["parked"][0]["id"], "--empty", "--expire-after", "1h")
    with cluster.connect() as client:
        table = client.table("lost", 1, lifetime=embedps.Lifetime(expire_after=3600))
        assert [values(table, it) for it in (sound, 1 - sound)] == [{1}, {0}]
        fill(table, 1 - sound, 2)
    assert (status := cluster.wait_healthy())["parked"] == status["unconfirmed"] == []
    cluster.verify()


def test_a_parked_table_is_dropped_only_when_it_is_named_as_such(start_cluster: StartCluster) -> None:
    sound, count = park(cluster := start_cluster(6, shards=2))
    cluster.run("tables", "drop", "lost")
    with cluster.connect() as client:
        assert values(table := client.table("lost", 1), sound) == {0}
        assert parked(cluster) == {"lost": count}
        cluster.run("tables", "drop", "--parked", "lost")
        eventually(lambda: rows(cluster, sound) == 0, "the rows to go")
        assert parked(cluster) == {} and values(table, sound) == {0}


def test_a_split_takes_a_parked_tables_rows_along(start_cluster: StartCluster) -> None:
    _, count = park(cluster := start_cluster(6, shards=2))
    cluster.run("split", "--shards", "4")
    cluster.wait_settled()
    eventually(lambda: parked(cluster) == {"lost": count}, "the parent to free what it has ceded")
    cluster.run("tables", "adopt", "lost", "--empty")
    with cluster.connect() as client:
        assert client.table("lost").pull(range(20_000), PATIENCE_S).sum() == count


def test_a_shard_that_returns_after_recover_parks_its_table_and_spares_its_rows(
    start_cluster: StartCluster,
) -> None:
    """The command never sees the line that this shard has followed."""
    cluster = start_cluster(6, shards=2)
    others = cluster.replicas(sound := shard_apart_from_the_catalog(cluster))
    with cluster.connect() as client:
        client.table("t", 1, lifetime=embedps.Lifetime(max_rows=2000))
    old_disks: dict[Node, Path] = save([node for node in cluster.nodes if node not in others])
    with cluster.connect() as client:
        client.table("t").alter(lifetime=embedps.Lifetime(), timeout=PATIENCE_S)
        for name in "t", "lost":
            fill(client.table(name, 1), sound)
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    eventually(lambda: cluster.status()["catalog"]["healthy"], "the old disks to serve")
    assert "LEFT CLOSED" in cluster.run("recover", "--yes", "--force", "catalog", check=False).stdout
    for node in others:
        node.start()
    cluster.wait_healthy()
    cluster.run("tables", "adopt", "lost", "--empty")
    assert cluster.status()["unconfirmed"] == ["t"]
    with cluster.connect() as client:
        assert [values(client.table(name), sound) for name in ("t", "lost")] == [{1}, {1}]


def test_a_shard_that_returns_after_recover_refuses_a_table_that_it_has_dropped(
    start_cluster: StartCluster,
) -> None:
    """The command never sees the drop, so nobody has accepted initial values."""
    cluster = start_cluster(6, shards=2)
    others = cluster.replicas(sound := shard_apart_from_the_catalog(cluster))
    with cluster.connect() as client:
        for shard in 0, 1:
            fill(client.table("t", 1), shard)
    old_disks = save([node for node in cluster.nodes if node not in others])
    with cluster.connect() as client:
        client.drop_table("t", PATIENCE_S)
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    eventually(lambda: cluster.status()["catalog"]["healthy"], "the old disks to serve")
    assert "LEFT CLOSED" in cluster.run("recover", "--yes", "--force", "catalog", check=False).stdout
    for node in others:
        node.start()
    advice = "embedps tables confirm t --empty"
    eventually(lambda: advice in str(cluster.status()["problems"]), "status to name the table")
    with cluster.connect() as client:
        table, ids = client.table("t"), np.arange(100, dtype=np.uint64)
        assert values(table, 1 - sound) == {1}
        with pytest.raises(embedps.ShardUnavailable):
            table.pull(ids[table.shard_of(ids) == sound], 2)
        cluster.run(*advice.split()[1:])
        cluster.wait_healthy()
        assert [values(table, it) for it in (sound, 1 - sound)] == [{0}, {1}]


@pytest.mark.parametrize("keeps_drop", [False, True])
def test_a_table_that_one_line_has_dropped_and_the_other_has_trained(
    start_cluster: StartCluster, keeps_drop: bool
) -> None:
    sound = shard_apart_from_the_catalog(cluster := start_cluster(6, shards=2))
    with cluster.connect() as client:
        fill(client.table("t", 1), sound)

    def train(client: embedps.Client) -> None:
        (table := client.table("t", timeout=PATIENCE_S)).set_lr(0.5, timeout=PATIENCE_S)
        fill(table, 1 - sound, 2)

    dropped, trained = fork(cluster, lambda client: client.drop_table("t", PATIENCE_S), train)
    if keeps_drop:
        cluster.run("recover", "--yes", dropped)
        eventually(lambda: "the kept line has dropped it" in cluster.run("tables").stdout, "it to be parked")
        cluster.run("tables", "adopt", "t", "--empty")
    else:
        refused = cluster.run("recover", "--yes", trained, check=False)
        assert refused.returncode and 'LOSES: "t"' in refused.stdout and "--empty" in refused.stderr, refused
        cluster.run("recover", "--yes", trained, "--empty")
    with cluster.connect() as client:
        assert [values(client.table("t"), it) for it in (sound, 1 - sound)] == [{0}, {2}]


def test_a_snapshot_can_be_restored_under_a_parked_tables_name(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    with (cluster := start_cluster(6, shards=2)).connect() as client:
        client.table("lost", 1).load(np.full((100, 1), 7))
        client.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
        client.drop_table("lost", PATIENCE_S)
    _, count = park(cluster)
    cluster.run("restore", str(tmp_path / "snapshot"))
    with cluster.connect() as client:
        assert set(client.table("lost").pull(range(100), PATIENCE_S).flat) == {7}
    assert parked(cluster) == {"lost": count}


@pytest.mark.parametrize(
    "lifetime",
    [embedps.Lifetime(expire_after=3600), embedps.Lifetime(max_rows=100_000)],
    ids=["expiry", "bound"],
)
def test_a_table_whose_lifetime_is_unconfirmed_is_backed_up_and_cloned_whole(
    start_cluster: StartCluster, tmp_path: Path, lifetime: embedps.Lifetime
) -> None:
    sound = shard_apart_from_the_catalog(cluster := start_cluster(6, shards=2))
    with cluster.connect() as client:
        fill(client.table("t", 1, lifetime=lifetime), 1 - sound, 2)

    def lift(client: embedps.Client) -> None:
        (table := client.table("t")).alter(lifetime=embedps.Lifetime(), timeout=PATIENCE_S)
        fill(table, sound)

    _, bounded = fork(cluster, lift, lambda client: client.table("new", 1, timeout=PATIENCE_S))
    cluster.run("recover", "--yes", bounded)
    eventually(lambda: cluster.wait_healthy()["unconfirmed"] == ["t"], "the shard to spare its rows")
    cluster.run("snapshot", str(tmp_path / "snapshot"))
    cluster.run("tables", "clone", "t", "clone")
    cluster.run("restore", str(tmp_path / "snapshot"))
    with cluster.connect() as client:
        for table in client.table("t"), client.table("clone"):
            assert [values(table, it) for it in (sound, 1 - sound)] == [{1}, {2}]
