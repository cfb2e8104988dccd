"""`recover` decides nothing that is the operator's to decide, and by itself loses no acknowledged push."""

import re
import time
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from load import StartLoad
from test_recover_plans import (
    IDS,
    IN_MEMORY,
    add,
    reboot_onto,
    recovering,
    shard_apart_from_the_catalog,
    values,
)
from test_rollbacks import save
from waiting import elapse


def assert_closed(cluster: Cluster, table: embedps.Table, shard: int) -> None:
    with pytest.raises(embedps.ShardUnavailable, match="stays closed"):
        table.pull(IDS[table.shard_of(IDS) == shard], timeout=2)
    status = cluster.status()
    assert not status["healthy"] and not status["shards"][shard]["serving"]
    assert any("CLOSED" in it and "--empty" in it for it in status["problems"]), status["problems"]


def lose_the_catalogs_majority(cluster: Cluster, catalog: list[str]) -> None:
    for address in catalog[:2]:
        cluster.node(address).wipe()
        cluster.node(address).start()


@pytest.mark.filterwarnings("ignore::embedps.PushesLost")
@pytest.mark.parametrize("force", [[], ["--force", "all"]], ids=["plain", "forced"])
def test_a_shard_without_a_replica_stays_closed_until_the_operator_says_empty(
    start_cluster: StartCluster, tmp_path: Path, force: list[str]
) -> None:
    cluster = start_cluster(6, shards=2)
    lost, catalog = shard_apart_from_the_catalog(cluster), cluster.status()["catalog"]["replicas"]
    add(cluster, 3)
    cluster.run("snapshot", snapshot := str(tmp_path / "snapshot"))
    cluster.verify()
    with cluster.connect() as client:
        table = client.table("counts")
        kept = table.shard_of(IDS) != lost
        for node in (destroyed := cluster.replicas(lost)):
            node.wipe()
        for node in destroyed:
            node.start()
        lose_the_catalogs_majority(cluster, catalog)

        done = cluster.run("recover", "--yes", *force, check=False)
        assert done.returncode and "LEFT CLOSED" in done.stdout and f"shard {lost}" in done.stderr, done
        assert set(table.pull(IDS[kept], PATIENCE_S).flat) == {3}
        assert cluster.status()["catalog"]["serving"]
        assert_closed(cluster, table, lost)
        assert cluster.run("restore", snapshot, "--timeout", "2", check=False).returncode
        assert cluster.run("recover", "--yes", check=False).returncode
        assert_closed(cluster, table, lost)

        cluster.run("tables", "drop", "counts")
        assert "EMPTY" in cluster.run("recover", "--yes", "--empty").stdout
        with pytest.raises(embedps.Error, match="dropped"):
            table.pull(IDS[~kept], PATIENCE_S)
        cluster.run("restore", snapshot)
    assert values(cluster) == {3}


def test_a_closed_shard_has_its_rows_when_its_nodes_return(start_cluster: StartCluster) -> None:
    cluster = start_cluster(6, shards=2, init_arguments=["--grace", "3s"])
    away = cluster.replicas(shard_apart_from_the_catalog(cluster))
    catalog = cluster.status()["catalog"]["replicas"]
    add(cluster, 3)
    cluster.verify()
    for node in away:
        node.power_off()
    lose_the_catalogs_majority(cluster, catalog)
    assert "LEFT CLOSED" in cluster.run("recover", "--yes", check=False).stdout
    eventually(lambda: cluster.status()["catalog"]["healthy"], "the catalog to be rebuilt")
    elapse(6, "longer than the grace period")
    for node in away:
        node.start()
    assert values(cluster) == {3}


def test_a_crash_before_the_first_checkpoint_leaves_the_shard_closed(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, init_arguments=IN_MEMORY)
    # An orderly stop leaves a checkpoint, which has no push.
    cluster.nodes[0].stop()
    cluster.start()
    add(cluster, 3)
    cluster.nodes[0].restart()
    done = cluster.run("recover", "--yes", check=False)
    assert done.returncode and "LEFT CLOSED" in done.stdout, done
    cluster.run("recover", "--yes", "--empty")
    assert values(cluster) == {0}


def set_rate(cluster: Cluster, rate: float) -> None:
    with cluster.connect() as client:
        client.table("counts", timeout=PATIENCE_S).set_lr(rate, timeout=PATIENCE_S)


@pytest.mark.parametrize("chosen", [0.25, 0.5])
def test_the_operator_chooses_between_two_learning_rates(start_cluster: StartCluster, chosen: float) -> None:
    cluster = start_cluster(6, shards=2)
    sound = shard_apart_from_the_catalog(cluster)
    others = cluster.replicas(sound)
    add(cluster, 3)
    old_disks: dict[Node, Path] = save([node for node in cluster.nodes if node not in others])
    set_rate(cluster, 0.5)
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    set_rate(cluster, 0.25)
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")

    done = cluster.run("recover", "--yes", check=False)
    assert done.returncode and "--keep catalog=" in done.stderr, done
    assert cluster.status()["catalog"]["halted"]

    (node,) = re.findall(rf"the map on ([^, ]+).*lr {chosen}", done.stdout)
    cluster.run("recover", "--yes", "--keep", f"catalog={node}")
    with cluster.connect() as client:
        table = client.table("counts", timeout=PATIENCE_S)
        ids = IDS[table.shard_of(IDS) == sound]
        table.push(ids, -np.ones((len(ids), 1), np.float32), PATIENCE_S).result(PATIENCE_S)
        assert set(table.pull(ids, PATIENCE_S).flat) == {3 + chosen}


@pytest.mark.parametrize("killed_at", ["never", "asks to recover", "no longer a member", "the group anew"])
def test_a_forced_recover_under_load_loses_no_acknowledged_push(
    start_cluster: StartCluster, start_load: StartLoad, killed_at: str
) -> None:
    cluster = start_cluster()
    load = start_load(cluster, through_outages=True)
    with recovering(cluster, "--force", "0,1,2,3") as recover:
        while recover.poll() is None and not any(killed_at in it.log.read_text() for it in cluster.nodes):
            time.sleep(0.002)

    def is_healed() -> bool:
        cluster.run("recover", "--yes", check=False)
        elapse(1, "longer than a leader without followers stays in office")
        return bool(cluster.status()["healthy"])

    eventually(is_healed, "the shards to serve")
    load.finish(may_be=["in_doubt"])


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_recover_loses_nothing_if_one_of_two_voters_is_wiped_as_the_third_returns(
    start_cluster: StartCluster, start_load: StartLoad, durability: str
) -> None:
    cluster = start_cluster(init_arguments=["--grace", "2s", "--durability", durability])
    load, (paused, wiped, _) = start_load(cluster, through_outages=True), cluster.nodes
    paused.pause()
    eventually(lambda: all(len(it["replicas"]) == 2 for it in cluster.status()["shards"]), "two voters")
    load.advance()
    wiped.wipe()
    paused.resume()
    wiped.start()
    assert "start anew" in cluster.run("recover", "--yes").stdout
    load.finish(may_be=["in_doubt"])
