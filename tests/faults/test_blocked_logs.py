"""The nodes' standard error goes into pipes, whose collector has stopped reading."""

import contextlib
import os
from pathlib import Path

import numpy as np

import embedps
from cluster import Node, StartCluster


def test_nodes_serve_while_nobody_reads_their_logs(start_cluster: StartCluster, tmp_path: Path) -> None:
    """A drop makes each leader log a line."""
    pipes: list[int] = []

    def prepare(node: Node) -> None:
        os.mkfifo(path := tmp_path / f"log-{len(pipes)}")
        pipes.append(os.open(path, os.O_RDWR | os.O_NONBLOCK))
        node.wrapper = ["sh", "-c", 'exec "$@" 2>"$0"', str(path)]

    cluster = start_cluster(shards=8, prepare=prepare)
    client, failure = cluster.connect(), None
    table = client.table("t", dim=1)
    table.load(np.ones((100, 1)))
    for pipe in pipes:
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe, b"\n")
    with contextlib.suppress(embedps.ShardUnavailable):
        client.table("scratch", dim=1, timeout=20)
        client.drop_table("scratch", timeout=20)
    try:
        table.push(np.arange(100), np.ones((100, 1), np.float32)).result(20)
    except (embedps.ShardUnavailable, TimeoutError) as error:
        failure = error
    with contextlib.suppress(embedps.Error):
        client.close(0)
    for pipe in pipes:
        os.close(pipe)
    assert failure is None, "sound nodes wait for their logs to be read"
