"""A log that has lost its end commits no entries that the shard had discarded."""

import contextlib
import os
from pathlib import Path

import numpy as np

import embedps
from cluster import StartCluster, eventually
from waiting import elapse

DIM = 64
IDS = np.arange(100)
ONE_UP = -np.ones((len(IDS), DIM), np.float32)


def test_one_truncated_log_neither_halts_the_shard_nor_loses_a_push(start_cluster: StartCluster) -> None:
    """A is deposed with unsaved pushes during a checkpoint. Later its log loses its end."""
    cluster = start_cluster(shards=1)
    with cluster.connect() as client:
        ballast = client.table("ballast", DIM)
        client.table("saved", DIM)
        client.table("abandoned", DIM)
        # With so many rows, a checkpoint lasts for seconds.
        for start in range(0, 200_000, 10_000):
            ballast.push(np.arange(start, start + 10_000), np.zeros((10_000, DIM), np.float32)).result()
    a = cluster.leader(0)
    others = [node for node in cluster.nodes if node is not a]

    def end_of_log() -> tuple[Path, int]:
        file = max((a.data / "log").iterdir())
        return file, -(-len(file.read_bytes().rstrip(b"\0")) // 4096) * 4096

    doomed = cluster.connect()
    abandoned = doomed.table("abandoned")
    abandoned.push(IDS, 0 * ONE_UP).result()
    eventually((a.data / "checkpoints/0.draft").exists, "a checkpoint to begin")
    for node in others:
        node.kill()
    for _ in range(16):
        abandoned.push(IDS, ONE_UP)
    with contextlib.suppress(embedps.Error):
        doomed.close(timeout=0.3)
    a.pause()
    end = end_of_log()

    for node in others:
        node.start()
    with embedps.connect(others[0].address) as client:
        client.table("saved").push(IDS, ONE_UP).result()
    a.resume()
    eventually(lambda: not (a.data / "checkpoints/0.draft").exists(), "the checkpoint to end")
    cluster.wait_healthy()
    with cluster.connect() as client:
        client.table("saved").push(IDS, ONE_UP).result()
    cluster.verify()

    a.kill()
    os.truncate(*end)
    a.start()
    elapse(3, "a watch that the shard does not halt")

    def outcome() -> str:
        text = cluster.run("status", check=False).stdout
        return text if "HALTED" in text or "is healthy" in text else ""

    is_halted = "HALTED" in eventually(outcome, "a healthy cluster")
    if is_halted:
        cluster.run("recover", "--yes")
    with cluster.connect() as client:
        has_both = (client.table("saved").pull(IDS) == 2).all()
    assert has_both, "the shard has halted, and `recover` has lost a push that two sound disks of three held"
    assert not is_halted, "a truncated log on one disk of three has halted the shard"
