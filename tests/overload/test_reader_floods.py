"""A read token that asks for more rows than a shard can give."""

import os
import select
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Node, StartCluster
from intruder import AS_READER, AS_TRAINER, token
from raw import ASSIGN, ROWS, SAVED, Raw, pull, push, section
from test_hostile_tokens import SECRET, one_node


@pytest.mark.parametrize(
    ("connections", "ids", "most"), [(100, 7500, 10), (8, 10**6, 1)], ids=["large", "huge"]
)
def test_a_push_does_not_wait_for_a_read_tokens_backlog_of_pulls(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, connections: int, ids: int, most: int
) -> None:
    """While the node is paused, a pull arrives on each of a reader's connections, and then a push.

    The rows show which pulls were served before it. With one thread and no disk, that order does not
    depend on the machine's speed."""

    def with_one_thread(node: Node) -> None:
        node.threads = 1

    limit, in_memory = ["--memory-limit", "16GiB"], ["--durability", "memory"]
    cluster = start_cluster(
        1,
        replicas=1,
        shards=1,
        token=SECRET,
        serve_arguments=limit,
        init_arguments=in_memory,
        prepare=with_one_thread,
    )
    (node,), read = cluster.nodes, token(cluster, "read")
    monkeypatch.setenv("EMBEDPS_TOKEN", SECRET)
    with cluster.connect() as client:
        client.table("t", dim=4).pull([0], PATIENCE_S)
    with ExitStack() as closing:
        readers = [closing.enter_context(Raw(node, read, AS_READER)) for _ in range(connections)]
        trainer = closing.enter_context(Raw(node, token(cluster, "train"), AS_TRAINER))
        table, session = trainer.table_id("t"), trainer.open_session(0)
        request = pull(0, section(table, np.arange(ids)))
        steps = served = 0
        deadline = time.monotonic() + PATIENCE_S
        # A pause may outlast the node's read lease, and it then declines the pulls.
        while served < 3 * connections:
            assert time.monotonic() < deadline, f"only {served} pulls were served in {steps} steps"
            marks = np.full(4000, steps + 1, "<f4").tobytes()
            batch = section(table, np.arange(1000), 4, ASSIGN)[: -len(marks)] + marks
            for reader in readers:
                reader.socket.sendall(request[:-1])
                # The last byte must fit while the node reads nothing.
                (room := select.poll()).register(reader.socket, select.POLLOUT)
                assert room.poll(1000 * PATIENCE_S)
            node.pause()
            for reader in readers:
                reader.socket.sendall(request[-1:])
            trainer.socket.sendall(push(0, session, steps, batch, table))
            node.resume()
            assert trainer.receive().kind == SAVED
            replies = [reply for reader in readers if (reply := reader.receive()).kind == ROWS]
            ahead = sum(marks[:16] not in reply.rest for reply in replies)
            assert ahead <= most, f"the push has waited for {ahead} of {connections} pulls"
            steps, served = steps + 1, served + len(replies)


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


@pytest.mark.parametrize("ids", [1000, 4000])
def test_pulls_that_cost_more_than_their_size_says_leave_the_shard_to_training_too(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, ids: int
) -> None:
    """These rows must be drawn and packed, which takes ten times as long as to copy their bytes.

    They get a quarter of the time, and a busy machine only gives them less CPU in it."""
    cluster = one_node(start_cluster, monkeypatch, 4096)
    (node,), read = cluster.nodes, token(cluster, "read")
    with cluster.connect() as client, Raw(node, read, AS_READER) as one, Raw(node, read, AS_READER) as other:
        table = client.table("t", dim=4096, init=embedps.Normal(0, 1), wire="int8")
        request = pull(0, section(one.table_id("t"), np.arange(ids)))
        began, before = time.monotonic(), cpu_s(node)
        for _ in range(4):
            table.push([0], np.ones((1, 4096), np.float32), PATIENCE_S).result(PATIENCE_S)
            other.socket.sendall(request)
            one.ask(request)
            other.receive()
        used = cpu_s(node) - before
        assert used < (time.monotonic() - began) * 0.6, "a reader keeps the shard busy"


def test_a_flood_of_small_pulls_leaves_half_of_the_shard_to_training(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each is just too small to count as large. A busy machine only gives them less CPU in their half."""
    cluster = one_node(start_cluster, monkeypatch, 4096)
    (node,), read = cluster.nodes, token(cluster, "read")
    with cluster.connect() as client, ExitStack() as closing:
        table = client.table("t", dim=4096, init=embedps.Normal(0, 1), wire="int8")
        readers = [closing.enter_context(Raw(node, read, AS_READER)) for _ in range(16)]
        request = pull(0, section(readers[0].table_id("t"), np.arange(58)))
        began, before = time.monotonic(), cpu_s(node)
        for reader in readers:
            reader.socket.sendall(request)
        for _ in range(150):
            table.push([0], np.ones((1, 4096), np.float32), PATIENCE_S)
            for reader in readers:
                reader.receive()
                reader.socket.sendall(request)
        share = (cpu_s(node) - before) / (time.monotonic() - began)
        assert share < 0.85, "a reader keeps the shard busy"


def cpu_s(node: Node) -> float:
    assert node.process
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
