"""One team's mistakes or bad input must not harm another team, or a node."""

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from test_recover_plans import reboot_onto, shard_apart_from_the_catalog
from test_rollbacks import save
from token_holders import IDS, Holder, ones

SMALL = embedps.Lifetime(max_rows=1000)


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
