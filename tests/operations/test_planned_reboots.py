"""`embedps drain --reboot` empties a node, and takes it back once it has restarted."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from load import StartLoad
from waiting import elapse

SHARDS = 5


def held_by(cluster: Cluster, node: Node) -> int:
    return sum(node in cluster.replicas(shard) for shard in range(SHARDS))


@pytest.mark.parametrize("is_forgotten", [False, True], ids=["short", "longer than the grace period"])
def test_a_crash_beside_a_planned_reboot_needs_no_operator_in_memory_mode(
    start_cluster: StartCluster, start_load: StartLoad, tmp_path: Path, is_forgotten: bool
) -> None:
    grace = "3s" if is_forgotten else "60s"
    cluster = start_cluster(5, shards=SHARDS, init_arguments=["--durability", "memory", "--grace", grace])
    load, (rebooted, crashed, _) = start_load(cluster, through_outages=True), cluster.replicas(0)
    with ThreadPoolExecutor() as pool:
        command = pool.submit(
            cluster.run, "drain", rebooted.address, "--reboot", "--with", f"touch {tmp_path}/go"
        )
        eventually((tmp_path / "go").exists, "the node to be empty")
        assert held_by(cluster, rebooted) == 0
        elapse(1, "the old process must not pass for a restarted one")
        rebooted.power_off()
        crashed.restart()
        if is_forgotten:
            eventually(lambda: len(cluster.status()["nodes"]) == 4, "the catalog to forget the node")
        assert not command.done()
        rebooted.start()
        assert "takes its share again" in command.result(PATIENCE_S).stdout
    eventually(lambda: held_by(cluster, rebooted), "replicas to return")
    cluster.wait_healthy()
    load.finish()


def test_the_command_may_know_only_the_node_that_it_reboots(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    node = (cluster := start_cluster(4)).nodes[3]
    go, down = tmp_path / "go", tmp_path / "down"
    reboot = f"touch {go}; until [ -e {down} ]; do sleep 0.05; done"
    with ThreadPoolExecutor() as pool:
        command = pool.submit(
            cluster.run, "drain", node.address, "--reboot", "--with", reboot, "--address", node.address
        )
        eventually(go.exists, "the node to be empty")
        node.power_off()
        down.touch()
        elapse(3, "the command must find nobody at its address")
        node.start()
        assert "takes its share again" in command.result(PATIENCE_S).stdout


def test_a_drain_that_is_called_off_ends_the_wait_for_the_reboot(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(4)
    node = cluster.nodes[3].address
    with ThreadPoolExecutor() as pool:
        command = pool.submit(
            cluster.run, "drain", node, "--reboot", "--with", f"touch {tmp_path}/go", check=False
        )
        eventually((tmp_path / "go").exists, "the node to be empty")
        cluster.run("drain", node, "--undo")
        done = command.result(PATIENCE_S)
    assert done.returncode and "do not reboot it now" in done.stderr


def test_nothing_is_rebooted_if_the_replicas_have_nowhere_to_go(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(3)
    done = cluster.run(
        "drain", cluster.nodes[0].address, "--reboot", "--with", f"touch {tmp_path}/go", check=False
    )
    assert done.returncode and not (tmp_path / "go").exists()
