"""A node that cannot yet tell whose a table is says so, and one that can does not keep its team waiting."""

import secrets
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster
from network import Network
from waiting import elapse

IDS = np.arange(200)
ONES = np.ones((len(IDS), 1), np.float32)


def token_of_the_team(cluster: Cluster, role: str) -> str:
    return cluster.run("token", "--role", role, "--prefix", "ads.").stdout.strip()


def connect(cluster: Cluster, token: str) -> embedps.Client:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("EMBEDPS_TOKEN", token)
        return embedps.connect(cluster.address, PATIENCE_S)


def test_a_table_that_was_renamed_into_a_prefix_takes_its_pushes(start_cluster: StartCluster) -> None:
    """One node is paused from before each rename until the push has been made."""
    cluster = start_cluster(shards=6)
    token = token_of_the_team(cluster, "train")
    with cluster.connect() as operator, connect(cluster, token) as team, ThreadPoolExecutor(1) as pool:
        team.table("ads.other", 1).push(IDS, ONES).result(PATIENCE_S)
        for nth in range(60):
            old, new = f"staging.t{nth}", f"ads.t{nth}"
            operator.table(old, 1).push(IDS, ONES).result(PATIENCE_S)
            leader = cluster.catalog_leader()
            node = [node for node in cluster.nodes if node is not leader][nth % 2]
            node.pause()
            renaming = pool.submit(operator.rename_table, old, new, timeout=PATIENCE_S)
            while new not in team.tables(PATIENCE_S) and not renaming.done():
                time.sleep(0.001)
            push = team.table(new).push(IDS, ONES)
            elapse(0.02, "the time that the node lags behind the push")
            node.resume()
            push.result(PATIENCE_S)
            renaming.result()


@pytest.mark.isolated
def test_a_cut_off_node_does_not_call_a_teams_table_dropped(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    network, secret = Network(), secrets.token_hex(32)

    def attach(node: Node) -> None:
        network.attach(node)
        node.arguments.remove("--insecure")

    monkeypatch.setenv("EMBEDPS_TOKEN", secret)
    cluster = start_cluster(shards=6, prepare=attach, token=secret)
    token = token_of_the_team(cluster, "train")
    with cluster.connect() as operator:
        operator.table("staging.t", 1).load(ONES)
        leader = cluster.catalog_leader()
        network.cut([next(node for node in cluster.nodes if node is not leader)])
        operator.rename_table("staging.t", "ads.t", timeout=PATIENCE_S)
    for nth in range(10):
        with connect(cluster, token) as team:
            table = team.table("ads.t", timeout=PATIENCE_S)
            for _ in range(10):
                assert (table.pull(IDS, PATIENCE_S) == 1).all()
            if nth == 0:
                assert (
                    table.stats(PATIENCE_S)["rows"] == len(table.changes(timeout=PATIENCE_S).ids) == len(IDS)
                )


def test_a_teams_reader_gets_a_pull_that_is_too_large_for_one_request(start_cluster: StartCluster) -> None:
    """The node must say that the pull is too large, so that the client asks in slices."""
    cluster = start_cluster(1, replicas=1, shards=1, serve_arguments=["--memory-limit", "128MiB"])
    with cluster.connect() as operator:
        operator.table("ads.t", 1).load(ONES)
    with connect(cluster, token_of_the_team(cluster, "read")) as reader:
        assert reader.table("ads.t").pull(np.arange(300_000), 20).sum() == len(IDS)
