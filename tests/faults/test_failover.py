"""A leader is killed, paused or stopped under load. No worker sees an error, and every promise holds."""

from cluster import StartCluster
from load import StartLoad


def test_leaders_are_killed(start_cluster: StartCluster, start_load: StartLoad) -> None:
    cluster = start_cluster()
    load = start_load(cluster)
    for shard in range(3):
        leader = cluster.leader(shard)
        leader.kill()
        load.advance()
        leader.start()
        cluster.wait_healthy()
    load.finish()


def test_leaders_are_paused_and_wake_up_deposed(start_cluster: StartCluster, start_load: StartLoad) -> None:
    cluster = start_cluster()
    load = start_load(cluster)
    for shard in range(3):
        leader = cluster.leader(shard)
        leader.pause()
        # It wakes with old rows, an old proof of freshness, and requests waiting in its sockets.
        load.advance(steps=30)
        leader.resume()
        cluster.wait_healthy()
    load.finish()


def test_five_replicas_go_on_without_two(start_cluster: StartCluster, start_load: StartLoad) -> None:
    cluster = start_cluster(5, replicas=5)
    load = start_load(cluster)
    killed = cluster.leader(0)
    killed.kill()
    load.advance()
    paused = cluster.leader(0)
    paused.pause()
    load.advance()
    killed.start()
    paused.resume()
    load.finish()


def test_a_rolling_restart_causes_no_error(start_cluster: StartCluster, start_load: StartLoad) -> None:
    cluster = start_cluster()
    load = start_load(cluster)
    for node in cluster.nodes:
        assert node.stop() == 0
        node.start()
        cluster.wait_healthy()
    load.finish()
