"""`recover` must not erase a shard because the operator cannot see it."""

import secrets
from pathlib import Path

import numpy as np
import pytest

from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from load import StartLoad
from network import Network
from test_recover_plans import counts, roll_the_catalog_back, values

IDS = np.arange(1000)


def save_rows(cluster: Cluster) -> None:
    with cluster.connect() as client:
        client.table("t", dim=4).push(IDS, -np.ones((len(IDS), 4), np.float32))


def assert_rows_are_kept(cluster: Cluster) -> None:
    cluster.wait_healthy()
    with cluster.connect() as client:
        assert (client.table("t").pull(IDS, PATIENCE_S) == 1).all()


@pytest.mark.isolated
def test_a_shard_that_the_operator_cannot_reach_refuses_recover(start_cluster: StartCluster) -> None:
    network = Network()
    cluster = start_cluster(6, shards=2, prepare=network.attach)
    save_rows(cluster)
    status = cluster.wait_settled()
    # The catalog has a majority in sight, so that it is a shard that must refuse.
    shard = min(status["shards"], key=lambda it: len({*it["replicas"]} & {*status["catalog"]["replicas"]}))
    network.hide(cluster.node(address) for address in shard["replicas"])

    assert "LEFT CLOSED" in cluster.run("recover", "--yes", check=False).stdout
    done = cluster.run("recover", "--yes", "--empty", check=False)
    assert done.returncode == 1 and f"cannot recover {shard['id']}: it still serves" in done.stderr, done
    network.heal()
    assert_rows_are_kept(cluster)


@pytest.mark.isolated
def test_a_refused_recover_drops_no_table_that_only_unseen_nodes_know(start_cluster: StartCluster) -> None:
    """The catalog has gone back to before the table, and on another way. Its shard serves out of sight."""
    network = Network()
    cluster = start_cluster(6, shards=1, prepare=network.attach)
    others, _ = roll_the_catalog_back(cluster, changes=0)
    assert {*others} == {*cluster.replicas(0)}
    with cluster.connect() as client:
        for nth in range(20):
            counts(client, f"new {nth}")
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: cluster.status()["shards"][0]["healthy"], "the shard")

    network.hide(others)
    done = cluster.run("recover", "--yes", "--force", "catalog", check=False)
    assert done.returncode == 1 and "cannot recover 0: it still serves" in done.stderr, done
    network.heal()
    plan = cluster.run("recover", "--yes", f"--keep=catalog={others[0]}").stdout
    assert "counts" in [table["name"] for table in cluster.status()["tables"]], f"a table is lost. {plan}"
    assert values(cluster) == {3}


def test_a_withdrawn_secret_is_named_and_erases_nothing(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    old, new = secrets.token_hex(32), secrets.token_hex(32)
    (tmp_path / "both").write_text(f"{new}\n{old}\n")

    def keep_the_old_secret_on_the_first(node: Node) -> None:
        if not node.cluster.nodes:
            node.wrapper = ["env", "EMBEDPS_TOKEN=", f"EMBEDPS_TOKEN_FILE={tmp_path / 'both'}"]

    monkeypatch.setenv("EMBEDPS_TOKEN", new)
    cluster = start_cluster(4, token=new, prepare=keep_the_old_secret_on_the_first)
    save_rows(cluster)

    cluster.environment["EMBEDPS_TOKEN"] = old
    status = cluster.status()
    assert "different secrets" in status["problems"][0] and "running" in status["problems"][0]
    assert sum(node["turned_away"] for node in status["nodes"]) == 3
    done = cluster.run("recover", "--yes", check=False)
    assert done.returncode == 1 and "nothing was changed" in done.stderr, done
    cluster.environment["EMBEDPS_TOKEN"] = new
    assert_rows_are_kept(cluster)

    cluster.nodes[1].kill()
    assert "refused" in cluster.nodes[1].status()["why_silent"]


@pytest.mark.parametrize(("force", "named"), [("1", "shard 1:"), ("all", "the catalog:")])
def test_force_starts_anew_what_still_serves(
    start_cluster: StartCluster, start_load: StartLoad, force: str, named: str
) -> None:
    cluster = start_cluster()
    load = start_load(cluster, through_outages=True)
    assert "there is no shard 9" in cluster.run("recover", "--force", "9", check=False).stderr
    with load.held():
        cluster.verify()
        plan = cluster.run("recover", "--yes", "--force", force).stdout
        assert named in plan and "STILL SERVES" in plan
        cluster.wait_settled()
    load.finish(may_be=["in_doubt"])


def test_status_and_recover_say_when_current_disks_would_lose_nothing(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster()
    load, (dead, rebooted, _) = start_load(cluster, through_outages=True), cluster.nodes
    dead.wipe()
    load.advance()
    rebooted.power_off()
    rebooted.start()
    load.assert_refused()
    assert "loses nothing if the disks of" in cluster.status()["problems"][0]
    assert "LOSES NOTHING if the disks of" in cluster.run("recover", "--yes").stdout
    dead.start()
    load.finish(may_be=["in_doubt"])
