"""One team's mistakes or bad input must not harm another team, or a node."""

import struct
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
import raw
from cluster import PATIENCE_S, StartCluster, eventually
from intruder import AS_TRAINER
from test_hostile_tokens import peak_mib
from test_recover_plans import reboot_onto, shard_apart_from_the_catalog
from test_rollbacks import save
from token_holders import IDS, Holder, failure, ones

SMALL = embedps.Lifetime(max_rows=1000)


@pytest.mark.open_bug("A team's token can get round its quota and the cluster's limits", always=False)
@pytest.mark.parametrize("prefix", ["ads.", ""], ids=["prefix", "control"])
def test_a_teams_writers_take_no_node_past_its_memory_limit(start_cluster: StartCluster, prefix: str) -> None:
    """A token sends the request with which a restore sets positions, for a table that is in
    place."""
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    cluster.run("quota", "ads.", "1MiB")
    (node,), ads, feed = cluster.nodes, Holder(cluster, prefix), Holder(cluster, "feed.")
    with ads.connect() as team, feed.connect() as other:
        team.table("ads.t", 1, lifetime=SMALL)
        assert failure(other.table("feed.t", 1)) is None
    with raw.Raw(node, ads.token, AS_TRAINER) as trainer:
        position = raw.var(0, 1, trainer.table_id("ads.t"), 1)
        for shard in range(4):
            for part in range(250):
                names = (raw.text(f"ads.{part}.{nth}.".ljust(250, "x")) for nth in range(200))
                op = raw.var(25, shard, 4, 200) + b"".join(name + position for name in names)
                if trainer.ask(raw.frame(op, shards=4)).kind == raw.REFUSED:
                    break
    peak = peak_mib(node)
    node.restart()
    is_served = False
    with feed.connect() as other, suppress(embedps.ShardUnavailable):
        is_served = bool((other.table("feed.t").pull(IDS, 20) == -1).all())
    assert peak <= 128 and is_served, (
        f"{peak} MiB of 128; another team is served after a restart: {is_served}"
    )


@pytest.mark.open_bug("A team's token can get round its quota and the cluster's limits", always=False)
@pytest.mark.parametrize("at_once", [True, False], ids=["at_once", "control"])
def test_a_teams_restores_make_no_more_tables_than_a_cluster_may_have(
    start_cluster: StartCluster, at_once: bool
) -> None:
    """A token begins 30 restores of 1,000 tiny tables. The control finishes each before the
    next."""
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    cluster.run("quota", "ads.", "10MiB")
    (node,), ads, last = cluster.nodes, Holder(cluster, "ads."), "ads.t"
    with ads.connect() as team:
        team.table(last, 1, lifetime=SMALL)
    # SGD with a rate of 1, zeros, and max_rows=4. The table's present rate follows.
    one, zero = struct.pack("<f", 1), struct.pack("<f", 0)
    definition = raw.var(1, 0) + one + raw.var(0, 0, 0) + zero + raw.var(0, 0, 0, 2, 0, 1, 0, 4, 0) + one
    with raw.Raw(node, ads.token, AS_TRAINER) as trainer:
        for key in range(1, 31):
            names = [f"ads.{key}.{nth}x" for nth in range(1000)]
            version = trainer.table_id(last) + (key > 1 and not at_once)
            tables = b"".join(raw.text(name) + definition for name in names)
            if trainer.ask(raw.frame(raw.var(20, 3, key, version, len(names)) + tables)).kind == raw.REFUSED:
                break
            last = names[-1]
            if not at_once:
                trainer.ask(raw.frame(raw.var(20, 1, key)))
        for key in range(1, 31):
            trainer.ask(raw.frame(raw.var(20, 1, key)))
    with cluster.connect() as operator:
        count, peak = len(operator.tables(PATIENCE_S)), peak_mib(node)
    assert count <= 4096 and peak <= 128, f"there are {count} tables, and the node took {peak} MiB of 128"


@pytest.mark.open_bug("A team's token can get round its quota and the cluster's limits", always=False)
@pytest.mark.parametrize(("dim", "max_rows"), [(1024, 32), (16, 20_000)], ids=["few_wide_rows", "control"])
def test_a_team_reserves_no_more_than_its_quota(start_cluster: StartCluster, dim: int, max_rows: int) -> None:
    """A team creates tables until one is refused. A tenth beyond its quota is excused."""
    cluster = start_cluster(1, replicas=1, shards=16, serve_arguments=["--memory-limit", "512MiB"])
    cluster.run("quota", "ads.", "10MiB")
    reserved_mib, lifetime = 0.0, embedps.Lifetime(max_rows=max_rows)
    with Holder(cluster, "ads.").connect() as team, suppress(embedps.Error):
        for nth in range(100):
            table = team.table(f"ads.t{nth}", dim, optimizer=embedps.Adam(lr=0.1), lifetime=lifetime)
            reserved_mib += table.stats()["reserved_bytes"] / 2**20
    assert reserved_mib <= 11, f"they reserve {reserved_mib:.0f} MiB. {cluster.run('quota').stdout}"


@pytest.mark.open_bug("A team's token can get round its quota and the cluster's limits", always=False)
@pytest.mark.parametrize("prefix", ["ads.", None], ids=["prefix", "control"])
def test_a_teams_restore_leaves_other_teams_room_to_train(
    start_cluster: StartCluster, tmp_path: Path, prefix: str | None
) -> None:
    """The snapshot is of another cluster, and is a tenth too large for what is free here."""
    with start_cluster(1, replicas=1, shards=2).connect() as source:
        source.table("ads.t", 64).load(np.ones((420_000, 64), np.float32))
        source.snapshot(tmp_path / "s").result(PATIENCE_S)
    cluster = start_cluster(1, replicas=1, shards=2, serve_arguments=["--memory-limit", "256MiB"])
    with Holder(cluster, prefix).connect() as team, Holder(cluster, "feed.").connect() as other:
        table = other.table("feed.t", 64)
        table.load(np.ones((100_000, 64), np.float32))
        with suppress(embedps.SnapshotError):
            team.restore(tmp_path / "s")
        time.sleep(2)
        error = failure(table, IDS + 10**7)
        assert error is None, f"the restore has taken the memory that another team's pushes need: {error}"


@pytest.mark.open_bug("A team's token can get round its quota and the cluster's limits", always=False)
@pytest.mark.parametrize("max_rows", [700_000, 100_000], ids=["large", "control"])
def test_a_table_that_its_quota_refuses_holds_no_room(start_cluster: StartCluster, max_rows: int) -> None:
    """One team asks once a second for a table that is over its quota. Another creates one
    that fits."""
    cluster = start_cluster(shards=2, serve_arguments=["--memory-limit", "512MiB"])
    cluster.run("quota", "ads.", "10MiB")
    cluster.run("quota", "feed.", "200MiB")
    stop, refusals = threading.Event(), []
    with Holder(cluster, "ads.").connect() as team, Holder(cluster, "feed.").connect() as other:

        def keep_asking() -> None:
            while not stop.wait(1 if refusals else 0):
                try:
                    team.table("ads.t", 64, lifetime=embedps.Lifetime(max_rows=max_rows))
                except embedps.Error as error:
                    refusals.append(str(error))

        asker = threading.Thread(target=keep_asking)
        asker.start()
        try:
            assert "their quota is 10 MiB" in eventually(lambda: refusals, "the first refusal")[0]
            other.table("feed.t", 64, lifetime=embedps.Lifetime(max_rows=300_000), timeout=20)
        except embedps.ShardUnavailable as error:
            pytest.fail(f"another team's refused table keeps this one from being created: {error}")
        finally:
            stop.set()
            asker.join()


@pytest.mark.open_bug("`recover` of the catalog can bring back older tables", always=False)
@pytest.mark.parametrize("changes", [6, 0], ids=["rival_map", "control"])
def test_recover_gives_no_team_the_rows_of_another(start_cluster: StartCluster, changes: int) -> None:
    """A table is renamed from one team to another, which writes rows. The catalog's nodes return on
    disks from before that, and an unrelated table's rate is set before the other nodes are back."""
    cluster = start_cluster(6, shards=2)
    sound = shard_apart_from_the_catalog(cluster)
    others, ads, feed = cluster.replicas(sound), Holder(cluster, "ads."), Holder(cluster, "feed.")
    with cluster.connect() as operator:
        operator.table("other", 1)
        operator.table("ads.t", 1)
    old_disks = save([node for node in cluster.nodes if node not in others])
    with cluster.connect() as operator:
        operator.rename_table("ads.t", "feed.t", timeout=PATIENCE_S)
    with feed.connect() as team:
        table = team.table("feed.t", timeout=PATIENCE_S)
        ids = IDS[table.shard_of(IDS) == sound]
        table.assign(ids, 7 * ones(ids)).result(PATIENCE_S)
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    with cluster.connect() as operator:
        for rate in range(changes):
            operator.table("other", timeout=PATIENCE_S).set_lr(rate + 2, timeout=PATIENCE_S)
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: cluster.status()["shards"][sound]["healthy"], "the sound shard")
    done = cluster.run("recover", "--yes", check=False)
    if done.returncode == 0:
        with ads.connect() as team:
            read = [name for name, table in team.tables(PATIENCE_S).items() if (table.pull(ids) == 7).any()]
        assert not read, f"the former team reads the other's rows as {read}. The plan was:\n{done.stdout}"


@pytest.mark.open_bug("A few valid inputs are mishandled", always=False)
@pytest.mark.parametrize("lr", [-0.0, 0.0], ids=["negative_zero", "control"])
def test_no_rate_makes_the_replicas_differ(start_cluster: StartCluster, lr: float) -> None:
    """The table may be refused. Only the signs of zeros differ, but `verify` fails for all
    teams."""
    cluster = start_cluster(shards=1)
    with Holder(cluster, "ads.").connect() as team, suppress(ValueError):
        table = team.table("ads.t", 1, optimizer=embedps.SGD(lr=lr))
        table.assign(IDS, -0.0 * ones(IDS)).result(PATIENCE_S)
        assert failure(table) is None
    done = cluster.run("verify", check=False)
    assert done.returncode == 0, f"a team's table has made the replicas differ:\n{done.stdout}"


@pytest.mark.open_bug("A team's token can get round its quota and the cluster's limits", always=False)
@pytest.mark.parametrize("is_altered", [True, False], ids=["altered", "control"])
def test_a_shard_can_be_rebuilt_whatever_a_team_alters(start_cluster: StartCluster, is_altered: bool) -> None:
    """A team pushes IDs whose hashes share ten bits, and only then gives its table admission.
    The pushes or the alteration may be refused."""
    cluster = start_cluster(shards=1, serve_arguments=["--memory-limit", "2GiB"])
    ads, node = Holder(cluster, "ads."), cluster.nodes[2]
    with raw.Raw(node, ads.token, AS_TRAINER) as trainer:
        ids = raw.ids_with_hashes(np.arange(28_800, dtype=np.uint64) << np.uint64(39), trainer.seed())
    with ads.connect() as team, suppress(embedps.Error):
        table = team.table("ads.t", 1024, optimizer=embedps.Adam(lr=0.1), wire="int8")
        for part in np.split(ids, 12):
            failure(table, part)
        if is_altered:
            table.alter(lifetime=embedps.Lifetime(admit_after=2, candidates=2**14))
        table.stats(PATIENCE_S)
    node.wipe()
    node.start()
    eventually(lambda: cluster.status().get("healthy"), "the shard of all teams to be rebuilt", timeout=45)
