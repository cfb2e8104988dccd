"""A read token that asks for more rows than a shard can give."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster
from intruder import AS_READER, token
from raw import Raw, pull, section
from test_hostile_tokens import MIB, one_node, steps


def flood(readers: list[Raw], burst: bytes, end: float) -> None:
    unsent, buffer = dict.fromkeys(readers, memoryview(b"")), bytearray(8 * MIB)
    for reader in readers:
        reader.socket.setblocking(False)
    while time.monotonic() < end:
        for reader, rest in unsent.items():
            rest = rest or memoryview(burst)
            with suppress(BlockingIOError):
                unsent[reader] = rest[reader.socket.send(rest) :]
            with suppress(BlockingIOError):
                assert reader.socket.recv_into(buffer)
        time.sleep(len(readers) / 1000)


@pytest.mark.parametrize(("connections", "ids"), [(100, 7500), (8, 10**6)], ids=["large", "huge"])
def test_a_read_token_does_not_stop_training_with_pulls_of_rows(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, connections: int, ids: int
) -> None:
    """A reader keeps its connections full of pulls of one shard. A worker must keep a tenth of its steps."""
    cluster = one_node(start_cluster, monkeypatch, 4096)
    read = token(cluster, "read")
    with cluster.connect() as client, ExitStack() as closing, ThreadPoolExecutor(1) as pool:
        table = client.table("t", dim=4)
        readers = [closing.enter_context(Raw(cluster.nodes[0], read, AS_READER)) for _ in range(connections)]
        request = pull(0, section(readers[0].table_id("t"), np.arange(ids)))
        alone = steps(table, time.monotonic() + 5)
        end = time.monotonic() + 6
        flooding = pool.submit(flood, readers, request * (1 + MIB // len(request)), end)
        time.sleep(1)
        beside = steps(table, end)
        flooding.result()
    assert beside >= alone / 10, f"steps in 5 s: {alone} alone, and {beside} beside the reader"


def test_a_read_tokens_huge_pulls_are_spaced_out_between_pushes(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each counts for 66 ms, and they get a quarter of the time. A slow machine only spaces them further."""
    cluster = one_node(start_cluster, monkeypatch, 4096)
    with cluster.connect() as client, Raw(cluster.nodes[0], token(cluster, "read"), AS_READER) as reader:
        table = client.table("t", dim=4)
        request = pull(0, section(reader.table_id("t"), np.arange(10**6)))
        began = time.monotonic()
        for _ in range(8):
            table.push([0], np.ones((1, 4), np.float32), PATIENCE_S).result(PATIENCE_S)
            reader.ask(request)
        assert time.monotonic() - began > 7 * 0.26, "a huge pull follows the last at once"
