"""In memory mode an orderly stop loses nothing, and what it leaves is a disk like any other."""

import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, PROGRAM, Node, StartCluster, reserve_port
from load import StartLoad
from small_disks import mount

IN_MEMORY = ["--durability", "memory"]


def stop_together(nodes: Sequence[Node], signal_number: int = signal.SIGTERM) -> None:
    for node in nodes:
        assert node.process
        node.process.send_signal(signal_number)
    assert [node.stop() for node in nodes] == [0] * len(nodes)


@pytest.mark.parametrize("replicas", [1, 3])
def test_in_memory_mode_all_nodes_stop_and_come_back(
    start_cluster: StartCluster, start_load: StartLoad, replicas: int
) -> None:
    cluster = start_cluster(replicas=replicas, init_arguments=IN_MEMORY)
    load = start_load(cluster)
    for signal_number, reboots in [(signal.SIGTERM, False), (signal.SIGINT, True), (signal.SIGTERM, True)]:
        load.advance(steps=40)
        stop_together(cluster.nodes, signal_number)
        if reboots:
            for node in cluster.nodes:
                node.power_off()
        cluster.start()
    load.finish()


def test_in_memory_mode_a_rolling_restart_need_not_wait(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster(init_arguments=IN_MEMORY)
    load = start_load(cluster)
    for reboots in (False, True, False):
        load.advance(steps=40)
        for node in cluster.nodes:
            assert node.stop() == 0
            if reboots:
                node.power_off()
            node.start()
    load.finish()


def test_in_memory_mode_a_crash_does_not_bring_back_an_earlier_stop(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster(init_arguments=IN_MEMORY)
    load = start_load(cluster, through_outages=True)
    stop_together(cluster.nodes)
    cluster.start()
    cluster.wait_healthy()
    load.advance()
    for node in cluster.nodes:
        node.kill()
    cluster.start()
    load.assert_refused()
    load.judge()


@pytest.mark.parametrize("reboots", [False, True], ids=["with its mark", "rebooted"])
def test_b_and_c_refuse_when_b_returns_to_an_earlier_stop(
    start_cluster: StartCluster, start_load: StartLoad, reboots: bool
) -> None:
    cluster = start_cluster(init_arguments=IN_MEMORY)
    load, (a, b, c) = start_load(cluster, through_outages=True), cluster.nodes
    b.stop()
    old = b.save_disk()
    b.start()
    cluster.wait_healthy()
    c.stop()
    load.advance()

    a.pause()
    b.restore_disk(old)
    if reboots:
        b.power_off()
    b.start()
    c.start()
    load.assert_refused()
    a.resume()
    load.finish()


def test_up_keeps_the_rows_of_a_cluster_in_memory(tmp_path: Path) -> None:
    ids = np.arange(1000)
    with reserve_port() as reservation:
        port = reservation.getsockname()[1]
        up = [PROGRAM, "up", "--nodes=1", "--replicas=1", f"--port={port}", f"--data={tmp_path}", *IN_MEMORY]
        for pushes in (1, 2):
            with subprocess.Popen(up, stdout=subprocess.PIPE, text=True) as process:
                try:
                    assert process.stdout and any("Ctrl-C" in line for line in process.stdout)
                    with embedps.connect(f"127.0.0.1:{port}", timeout=PATIENCE_S) as client:
                        table = client.table("t", dim=1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
                        table.push(ids, np.full((len(ids), 1), -1, np.float32)).result(PATIENCE_S)
                        assert (table.pull(ids) == pushes).all()
                finally:
                    process.send_signal(signal.SIGINT)
            assert process.returncode == 0


@pytest.mark.isolated
@pytest.mark.parametrize("arguments", [[], ["--log-limit", "1GiB"]], ids=["plain", "log limit"])
def test_in_memory_mode_nodes_take_no_more_rows_than_a_stop_can_write(
    start_cluster: StartCluster, mounts: list[Path], arguments: list[str]
) -> None:
    def prepare(node: Node) -> None:
        mount(node, 64, mounts)
        node.arguments += arguments

    cluster, saved = start_cluster(prepare=prepare, init_arguments=IN_MEMORY), 0
    with pytest.raises(embedps.PushError, match="disk"), cluster.connect() as client:
        table = client.table("t", 64)
        while saved < 400_000:
            table.push(np.arange(4096) + saved, -np.ones((4096, 64), np.float32)).result(PATIENCE_S)
            saved += 4096
    stop_together(cluster.nodes)
    for node in cluster.nodes:
        node.start()
    with cluster.connect() as client:
        assert (client.table("t").pull(np.arange(saved)) == 1).all()
