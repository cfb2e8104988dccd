"""A shard or the catalog loses its majority. It refuses rather than guesses, and all else goes on."""

import os
import pty
import subprocess
from collections.abc import Callable

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, PROGRAM, Cluster, Node, StartCluster, eventually
from handles import carried_over
from load import ORACLE_IDS, StartLoad


def answer_recover(cluster: Cluster, answer: str) -> subprocess.CompletedProcess[str]:
    """Runs `embedps recover` at a terminal."""
    keyboard, terminal = pty.openpty()
    try:
        os.write(keyboard, f"{answer}\n".encode())
        return subprocess.run(
            [PROGRAM, "recover"],
            env=cluster.environment,
            stdin=terminal,
            capture_output=True,
            text=True,
            timeout=2 * PATIENCE_S,
        )
    finally:
        os.close(keyboard)
        os.close(terminal)


def test_other_shards_serve_and_status_says_what_is_missing(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster(6, shards=6)
    load, gone = start_load(cluster, through_outages=True), cluster.replicas(0)[:2]
    lost = [shard for shard in load.shards if set(gone) < set(cluster.replicas(shard))]
    others = [shard for shard in load.shards if shard not in lost]
    assert others
    with cluster.connect() as client:
        table = client.table(load.name)
    for node in gone:
        node.kill()
    load.assert_refused(lost)
    load.advance(others)

    with cluster.connect() as client, pytest.raises(embedps.ShardUnavailable) as raised:
        carried_over(table, client).pull(ORACLE_IDS, timeout=3)
    assert raised.value.shards == lost
    status = cluster.status()
    assert not status["healthy"] and "no majority" in status["problems"][0]
    for node in gone:
        assert node.address in str(raised.value) and node.address in status["problems"][0]
        assert all(node.address in status["shards"][shard]["missing"] for shard in lost)
    assert not any(status["shards"][shard]["serving"] for shard in lost)

    for node in gone:
        node.start()
    load.finish()


@pytest.mark.parametrize("second", [Node.wipe, Node.power_off], ids=["destroyed", "rebooted"])
def test_only_recover_helps_when_one_is_destroyed_and_another_is(
    start_cluster: StartCluster, start_load: StartLoad, second: Callable[[Node], None]
) -> None:
    cluster = start_cluster()
    load, (a, b, _) = start_load(cluster, through_outages=True), cluster.nodes
    # The survivor has every saved push, though it cannot know that. So here `recover` may lose none.
    with load.held():
        cluster.verify()
        a.wipe()
        second(b)
    a.start()
    b.start()
    load.assert_refused()
    assert "embedps recover" in cluster.status()["problems"][0]

    for unconfirmed in (cluster.run("recover", check=False), answer_recover(cluster, "no")):
        assert unconfirmed.returncode != 0 and "MAY LOSE" in unconfirmed.stdout
        assert "nothing was changed" in unconfirmed.stderr
    load.assert_refused()

    confirmed = answer_recover(cluster, "yes")
    assert confirmed.returncode == 0, confirmed.stderr
    load.finish(may_be=["in_doubt"])


def test_memory_mode_refuses_until_its_last_checkpoint_is_accepted(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster(init_arguments=["--durability", "memory"])
    ids, ones = np.arange(1000), np.ones((1000, 4), np.float32)
    with cluster.connect() as client:
        client.table("early", dim=4).push(ids, -ones)
    load = start_load(cluster, through_outages=True)

    def checkpoints() -> list[int]:
        return [sum(m["checkpoints"] for m in shard["members"]) for shard in cluster.status()["shards"]]

    before = np.array(checkpoints())
    eventually(lambda: (checkpoints() > before).all(), "a checkpoint of each shard", timeout=2 * PATIENCE_S)
    for node in cluster.nodes:
        node.kill()
    cluster.start()
    load.assert_refused()
    load.judge()

    assert "last checkpoint" in cluster.run("recover", "--yes").stdout
    with cluster.connect() as client:
        assert (client.table("early").pull(ids, PATIENCE_S) == 1).all()
    start_load(cluster, name="after").finish()


def test_shards_elect_leaders_while_the_catalog_has_no_majority(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster(9, shards=9)
    load, status = start_load(cluster, through_outages=True), cluster.wait_settled()
    gone = [cluster.node(address) for address in status["catalog"]["replicas"][:2]]
    whole = [shard for shard in load.shards if not set(gone) & set(cluster.replicas(shard))]
    assert whole
    for node in gone:
        node.kill()
    eventually(lambda: not cluster.status()["catalog"]["leader"], "the catalog to lose its leader")

    for _ in range(2):
        leader = cluster.leader(whole[0])
        leader.kill()
        load.advance(whole[:1])
        leader.start()
        eventually(lambda: cluster.status()["shards"][whole[0]]["healthy"], "the shard to be whole again")
    load.advance(whole)
    assert not cluster.status()["catalog"]["leader"]
    for node in gone:
        node.start()
    load.finish()
