"""`embedps purge` and `embedps drain` leave alone the files that `recover` may need."""

import os
import pty
import subprocess

from barriers import map_spread
from cluster import PATIENCE_S, PROGRAM, StartCluster, eventually
from tallies import IDS, connected, count, tally
from test_deleting import values
from test_set_aside import files_aside, lose_pushes_to_a_recover, set_aside


def test_purge_spares_a_shard_that_the_map_has_lost(start_cluster: StartCluster) -> None:
    """A spare node misses a split. While the others are down, `recover` starts the catalog from its map."""
    cluster = start_cluster(3, shards=1)
    with connected(cluster) as client:
        count(client.table("t", 1)).result(PATIENCE_S)
    holders, spare = list(cluster.nodes), cluster.add_node()
    cluster.address = cluster.environment["EMBEDPS_ADDRESS"] = ",".join(it.address for it in cluster.nodes)
    eventually(lambda: len(cluster.status()["nodes"]) == 4, "the spare node to join")
    cluster.wait_settled([spare])
    map_spread(cluster)
    spare.stop()
    eventually(lambda: max(it["heard_s"] for it in cluster.status()["nodes"]) > 3, "it to count as down")
    with connected(cluster) as client:
        cluster.run("split", "--shards", "2")
        count(table := client.table("t")).result(PATIENCE_S)
        rows = tally(table.pull(IDS, PATIENCE_S))
    cluster.verify()
    for node in holders:
        node.stop()
    spare.start()
    assert "LEFT CLOSED" in cluster.run("recover", "--yes", check=False).stdout
    for node in holders:
        node.start()
    eventually(lambda: sum(it["shard"] == 1 for it in set_aside(cluster)) == 3, "the alarms")

    (alarm,) = (it for it in cluster.wait_healthy()["alarms"] if "shard 1" in it)
    assert "Run `embedps recover`" in alarm and "purge" not in alarm
    assert cluster.run("purge", "--yes", check=False).returncode == 1
    cluster.run("recover", "--yes")
    with connected(cluster) as client:
        assert tally(client.table("t", timeout=PATIENCE_S).pull(IDS, PATIENCE_S)) == rows


def test_purge_spares_a_shard_that_has_broken_during_its_question(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=1)
    keeper = lose_pushes_to_a_recover(cluster)
    others = [node for node in cluster.nodes if node is not keeper]
    terminal, its_end = pty.openpty()
    with subprocess.Popen(
        [PROGRAM, "purge"], env=cluster.environment, stdin=its_end, stderr=subprocess.PIPE, text=True
    ) as purge:
        assert purge.stderr and "Type yes" in purge.stderr.readline()
        for node in others:
            node.wipe()
        os.write(terminal, b"yes\n")
        assert purge.wait(PATIENCE_S) == 1 and "some files stay" in purge.stderr.read()
    os.close(terminal)
    os.close(its_end)

    for node in others:
        node.start()
    cluster.run("recover", "--yes")
    assert values(cluster) == {5}


def test_a_drained_node_is_not_empty_until_it_is_purged(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=1)
    keeper = lose_pushes_to_a_recover(cluster)
    cluster.add_node()
    eventually(lambda: len(cluster.status()["nodes"]) == 4, "the new node to join")
    drain = cluster.run("drain", keeper.address, check=False)
    assert drain.returncode == 1 and "SET ASIDE" in drain.stderr and files_aside(keeper)
    cluster.wait_settled([keeper])
    keeper.stop()
    assert "is empty" not in cluster.run("drain", keeper.address).stdout
    keeper.start()
    eventually(lambda: set_aside(cluster), "the alarm")
    cluster.run("purge", "--yes")
    assert "is empty" in cluster.run("drain", keeper.address).stdout
