"""`recover` hears the nodes that it is given or that the catalog has forgotten, whoever answers first."""

from concurrent.futures import ThreadPoolExecutor

from barriers import map_spread
from cluster import StartCluster, eventually
from test_recover_plans import add, values
from waiting import elapse


def test_no_snapshot_is_loaded_over_the_rows_of_a_forgotten_node(start_cluster: StartCluster) -> None:
    """Only a catalog that has a leader would list the node again."""
    cluster = start_cluster(4, shards=1, init_arguments=["--grace", "2s"])
    add(cluster, 2)
    cluster.run("snapshot", snapshot := str(cluster.folder / "snapshot"))
    add(cluster, 3)
    cluster.verify()
    (away := cluster.replicas(0)[2]).stop()
    cluster.wait_settled([away])
    witness = cluster.add_node()
    listed = {it.address for it in cluster.nodes if it is not away}
    eventually(
        lambda: {it["address"] for it in cluster.status()["nodes"]} == listed, "the map to lack the node"
    )
    cluster.run("repairs", "--grace", "10m")
    cluster.wait_settled([away, witness])
    map_spread(cluster)
    for node in (destroyed := cluster.replicas(0)):
        node.wipe()
    for node in [*destroyed, away]:
        node.start()
    cluster.run("recover", "--yes", "--from", snapshot, "--address", witness.address)
    assert values(cluster) == {5}


def test_a_stale_node_that_answers_first_hides_no_other(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=2, init_arguments=["--grace", "2s"])
    add(cluster, 2)
    cluster.verify()
    a, b, stale = cluster.nodes
    stale.stop()
    cluster.prepare = lambda node: setattr(node, "join", f"{a.address},{b.address}")
    new = [cluster.add_node() for _ in range(3)]
    cluster.wait_settled([stale])
    eventually(lambda: len(cluster.status()["nodes"]) == 5, "the dead node to leave the map")
    cluster.run("repairs", "--grace", "10m")
    add(cluster, 3)
    cluster.verify()
    catalog = [cluster.node(it) for it in cluster.status()["catalog"]["replicas"]]
    for node in [a, b, *[it for it in catalog if it in new][1:]]:
        node.wipe()
    stale.start()

    running = [it for it in new if it.is_running()]
    named = ",".join(it.address for it in [stale, *running])
    for command in "status", "recover":
        with ThreadPoolExecutor() as pool:
            for node in running:
                node.pause()
            said = pool.submit(cluster.run, command, "--address", named, check=False)
            elapse(0.3, "the stale node answers first")
            for node in running:
                node.resume()
            assert any(it.address in said.result().stdout for it in running), said.result()
