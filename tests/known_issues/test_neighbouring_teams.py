"""One team's mistakes or bad input must not harm another team, or a node."""

from contextlib import suppress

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
