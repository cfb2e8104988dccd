"""`recover` of the catalog keeps one line's definitions, and no shard deletes rows for them unconfirmed."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from test_recover_plans import reboot_onto, shard_apart_from_the_catalog
from test_rollbacks import save
from waiting import elapse

IDS = np.arange(20_000)
Change = Callable[[embedps.Client], object]


def fork(cluster: Cluster, forgotten: Change, later: Change) -> tuple[str, str]:
    """The catalog's nodes forget one change, and make another before the other nodes are back.
    Returns the options that keep the forgotten line, and the later one."""
    others = cluster.replicas(sound := shard_apart_from_the_catalog(cluster))
    old_disks = save([node for node in cluster.nodes if node not in others])
    with cluster.connect() as client:
        forgotten(client)
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    with cluster.connect() as client:
        later(client)
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: cluster.status()["shards"][sound]["healthy"], "the sound shard")
    return keep(others[0]), keep(next(iter(old_disks)))


def keep(node: Node) -> str:
    return f"--keep=catalog={node}"


def rows(cluster: Cluster, shard: int) -> int:
    return int(cluster.status()["shards"][shard]["rows"])


def warm_up(table: embedps.Table) -> None:
    """Its line of maps ends with the higher versions."""
    for step in range(20):
        table.set_lr((step + 1) / 20, timeout=PATIENCE_S)


def fill(table: embedps.Table, shard: int, value: float = 1) -> None:
    ids = IDS[table.shard_of(IDS) == shard]
    table.assign(ids, np.full((len(ids), 1), value, np.float32), timeout=PATIENCE_S).result(PATIENCE_S)


def values(table: embedps.Table, shard: int) -> set[float]:
    return set(table.pull(IDS[table.shard_of(IDS) == shard], PATIENCE_S).flat)


@pytest.mark.parametrize("alters_too", [False, True], ids=["one line alters", "both lines alter"])
@pytest.mark.parametrize("keeps_lifted", [False, True], ids=["other line kept", "its line kept"])
def test_a_lifetime_that_was_lifted_deletes_no_rows(
    start_cluster: StartCluster, alters_too: bool, keeps_lifted: bool
) -> None:
    sound = shard_apart_from_the_catalog(cluster := start_cluster(6, shards=2))
    with cluster.connect() as client:
        client.table("t", 1, lifetime=embedps.Lifetime(max_rows=2000, expire_after=2))

    def lift(client: embedps.Client) -> None:
        table = client.table("t", timeout=PATIENCE_S)
        table.alter(lifetime=embedps.Lifetime(), timeout=PATIENCE_S)
        fill(table, sound)

    def later(client: embedps.Client) -> None:
        warm_up(table := client.table("t", timeout=PATIENCE_S))
        bounded = embedps.Lifetime(max_rows=3000, expire_after=None)

        def alter() -> bool:
            # The sound shard is down, and cannot confirm it.
            with pytest.raises(embedps.ShardUnavailable):
                table.alter(lifetime=bounded, timeout=2)
            return client.table("t", timeout=PATIENCE_S).lifetime == bounded

        if alters_too:
            eventually(alter, "the catalog to take the new lifetime")

    lifted, other = fork(cluster, lift, later)
    plan = cluster.run("recover", "--yes", lifted if keeps_lifted else other).stdout
    assert ('UNCONFIRMED: "t"' in plan) != keeps_lifted, plan
    with cluster.connect() as client:
        table = client.table("t", timeout=PATIENCE_S)
        assert (table.lifetime == embedps.Lifetime()) == keeps_lifted
        # A job that sets its rate confirms nothing. The new table shows when the expiry has passed.
        table.set_lr(0.5, timeout=PATIENCE_S)
        fill(clock := client.table("clock", 1, lifetime=embedps.Lifetime(expire_after=3)), sound)
        eventually(lambda: values(clock, sound) == {0}, "younger rows to expire")
        assert values(table, sound) == {1}
    assert cluster.status()["unconfirmed"] == ([] if keeps_lifted else ["t"])
    if not keeps_lifted:
        assert "tables confirm" in cluster.run("status", check=False).stdout
        # The other line had no lifetime, and nothing has been trained since.
        assert "at random" in cluster.run("tables", "confirm", "t", check=False).stderr
        cluster.run("tables", "confirm", "t", "--evict-at-random")
        eventually(lambda: rows(cluster, sound) <= 1500, "the lifetime to hold")
        assert cluster.status()["unconfirmed"] == []


@pytest.mark.parametrize("sets_rate", [False, True], ids=["as created", "with a rate"])
def test_a_bound_that_the_rollback_undid_deletes_no_later_rows(
    start_cluster: StartCluster, sets_rate: bool
) -> None:
    near = 1 - shard_apart_from_the_catalog(cluster := start_cluster(6, shards=2))
    with cluster.connect() as client:
        client.table("t", 1)

    def bound(client: embedps.Client) -> None:
        client.table("t", timeout=PATIENCE_S).alter(
            lifetime=embedps.Lifetime(max_rows=2000), timeout=PATIENCE_S
        )

    def train(client: embedps.Client) -> None:
        warm_up(client.table("t" if sets_rate else "other", 1, timeout=PATIENCE_S))
        fill(client.table("t", timeout=PATIENCE_S), near)

    bounded, _ = fork(cluster, bound, train)
    plan = cluster.run("recover", "--yes", bounded).stdout
    cluster.wait_healthy()
    for node in cluster.replicas(near):
        node.restart()
        cluster.wait_healthy()
    cluster.verify()
    with cluster.connect() as client:
        table = client.table("t", timeout=PATIENCE_S)
        assert values(table, near) == {1} and 'UNCONFIRMED: "t"' in plan
        fill(table, near)
        table.alter(lifetime=embedps.Lifetime(max_rows=4000), timeout=PATIENCE_S)
    eventually(lambda: rows(cluster, near) <= 2000, "an alter to count as a confirmation")
    assert cluster.status()["unconfirmed"] == []


@pytest.mark.parametrize("has_lost_disks", [False, True], ids=["old disks", "one survivor"])
def test_an_alter_that_no_disk_remembers_costs_no_rows(
    start_cluster: StartCluster, has_lost_disks: bool
) -> None:
    cluster = start_cluster(shards=1)
    with cluster.connect() as client:
        client.table("t", 1, lifetime=embedps.Lifetime(max_rows=2000))
        client.table("unbounded", 1)
    cluster.verify()
    survivor, *others = cluster.nodes
    old_disks = {} if has_lost_disks else save(cluster.nodes)
    if has_lost_disks:
        survivor.stop()
    with cluster.connect() as client:
        client.table("t", timeout=PATIENCE_S).alter(lifetime=embedps.Lifetime(), timeout=PATIENCE_S)
    if has_lost_disks:
        for node in others:
            node.wipe()
        for node in cluster.nodes:
            node.start()
    else:
        reboot_onto(old_disks)
        cluster.wait_healthy()

    plan = cluster.run("recover", "--yes", *([] if has_lost_disks else ["--force", "all"])).stdout
    with cluster.connect() as client:
        fill(table := client.table("t", timeout=PATIENCE_S), 0)
        assert values(table, 0) == {1}
    assert 'UNCONFIRMED: "t".' in plan and cluster.status()["unconfirmed"] == ["t"]
    cluster.run("tables", "confirm", "t")
    eventually(lambda: rows(cluster, 0) <= 2000, "the lifetime to hold")


def test_a_namesake_with_more_rows_does_not_take_the_kept_lines_name(start_cluster: StartCluster) -> None:
    """The rollback undoes a rename, so a job that restarts creates the new name anew."""
    sound = shard_apart_from_the_catalog(cluster := start_cluster(6, shards=2))
    with cluster.connect() as client:
        warm_up(client.table("trial", 1))

    def rename(client: embedps.Client) -> None:
        table = client.rename_table("trial", "live", timeout=PATIENCE_S)
        ids = IDS[table.shard_of(IDS) == sound][:50]
        table.assign(ids, np.full((len(ids), 1), 2, np.float32), timeout=PATIENCE_S).result(PATIENCE_S)

    renamed, _ = fork(cluster, rename, lambda it: fill(it.table("live", 1, timeout=PATIENCE_S), 1 - sound))
    assert 'PARKED: "live"' in cluster.run("recover", "--yes", renamed).stdout
    refused = cluster.run("tables", "adopt", "live", "--empty", check=False)
    assert refused.returncode and "there is a table of that name" in refused.stderr, refused
    cluster.run("tables", "adopt", "live", "other", "--empty")
    with cluster.connect() as client:
        tables = dict(client.tables(PATIENCE_S))
        assert 2 in values(tables.pop("live"), sound)
        assert [values(it, 1 - sound) for it in tables.values()] == [{1}]


def test_a_table_stays_with_its_new_team_and_under_its_quota(start_cluster: StartCluster) -> None:
    sound = shard_apart_from_the_catalog(cluster := start_cluster(6, shards=2))
    with cluster.connect() as client:
        client.table("other", 1)
        client.table("ads.t", 1, lifetime=embedps.Lifetime(max_rows=100_000))

    def hand_over(client: embedps.Client) -> None:
        cluster.run("quota", "feed.", "1GiB")
        fill(client.rename_table("ads.t", "feed.t", timeout=PATIENCE_S), sound)

    handed_over, _ = fork(cluster, hand_over, lambda it: warm_up(it.table("other", timeout=PATIENCE_S)))
    refused = cluster.run("recover", "--yes", check=False)
    assert refused.returncode and all(it in refused.stdout for it in ("ads.t", "feed.t", "quota")), refused
    cluster.run("recover", "--yes", handed_over)
    with cluster.connect() as client:
        assert set(client.tables(PATIENCE_S)) == {"other", "feed.t"}
        assert values(client.table("feed.t"), sound) == {1}
    assert "feed." in cluster.run("quota").stdout


@pytest.mark.parametrize("keeps_swap", [False, True])
def test_the_operator_chooses_between_two_names(start_cluster: StartCluster, keeps_swap: bool) -> None:
    sound = shard_apart_from_the_catalog(cluster := start_cluster(6, shards=2))
    with cluster.connect() as client:
        fill(client.table("live", 1), sound, 1)
        client.table("trial", 1)

    def swap(client: embedps.Client) -> None:
        fill(client.rename_table("trial", "live", swap=True, timeout=PATIENCE_S), sound, 2)

    swapped, other = fork(
        cluster, swap, lambda client: [warm_up(it) for it in client.tables(PATIENCE_S).values()]
    )
    for choices, complaint in [
        ([], "--keep catalog="),
        (["--keep=catalog=nowhere:1"], "--keep catalog="),
        ([swapped, other], "two sources"),
    ]:
        refused = cluster.run("recover", "--yes", *choices, check=False)
        assert refused.returncode and complaint in refused.stderr, refused
    assert cluster.status()["catalog"]["halted"]
    assert (
        'CHECK: "live", "trial"' in cluster.run("recover", "--yes", swapped if keeps_swap else other).stdout
    )
    names = ["trial", "live"] if keeps_swap else ["live", "trial"]
    with cluster.connect() as client:
        assert [values(client.table(name, timeout=PATIENCE_S), sound) for name in names] == [{1}, {2}]


@pytest.mark.heavy
@pytest.mark.parametrize("is_backup", [False, True], ids=["long_away", "backup"])
def test_a_node_with_an_old_disk_brings_no_table_back(
    start_cluster: StartCluster, tmp_path: Path, is_backup: bool
) -> None:
    """After a power cut, a machine that was given up boots again, and another never does.

    Or all boot, and one has a backup from before its last rebuild."""
    cluster = start_cluster(3 if is_backup else 4, shards=1)
    with cluster.connect() as client:
        for name in "t", "dropped":
            fill(client.table(name, 1), 0)
    cluster.verify()
    with cluster.connect() as reader:
        table = reader.table("t")
        if is_backup:
            backup = (old := cluster.nodes[1]).save_disk()
            cluster.leader(0).restart()
            old.wipe()
            old.start()
            cluster.wait_settled()
        else:
            (old := cluster.replicas(0)[0]).power_off()
            cluster.leader(0).restart()
            cluster.run("repairs", "--grace", "2s")
            cluster.wait_settled(away_from=[old])
            cluster.run("repairs", "--grace", "60s")
        with cluster.connect() as client:
            client.drop_table("dropped")
            client.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
            client.restore(tmp_path / "snapshot")
        # A map remembers the last 32 leaders that have changed it.
        for nth in range(36):
            (leader := cluster.catalog_leader()).stop()
            leader.start()
            cluster.wait_healthy()
            cluster.run("repairs", "--grace", f"{100 + nth}s")
        assert values(table, 0) == {1}

        lost = None if is_backup else cluster.replicas(0)[0]
        for node in cluster.nodes:
            node.power_off()
        if is_backup:
            old.restore_disk(backup)
        for node in cluster.nodes:
            if node is not lost:
                node.start()
        elapse(3, "the time before the operator acts")
        cluster.run("recover", "--yes")
        assert [it["name"] for it in cluster.wait_healthy()["tables"]] == ["t"]
        for _ in range(20):
            assert values(table, 0) == {1}
            elapse(0.25, "the pace of the pulls")
        assert list(reader.tables(PATIENCE_S)) == ["t"] and values(table, 0) == {1}
