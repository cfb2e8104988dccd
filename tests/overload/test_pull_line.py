"""A crowd's pulls wait in line, and what lies in the node's sockets stays bounded."""

import re
import socket
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Node, StartCluster, eventually
from embedps._timeouts import WhileServing
from intruder import AS_TRAINER, token
from raw import QUEUED, Raw, frame, pull, section, var
from test_hostile_tokens import one_node
from web import get, open_http

MIB = 1 << 20
CROWD = 300
# Each answer has a megabyte.
IDS, DIM = 4096, 64
# That of a node with 1 GiB. One more answer may pass it, and a socket's last segment is not counted.
BOUND_BYTES = 28 * MIB
MARGIN_BYTES = 4 * MIB
CANCEL_PULL = 45


@dataclass
class Crowd:
    node: Node
    url: str
    table: embedps.Table
    workers: list[Raw]
    request: bytes

    def metric(self, name: str) -> float:
        found = re.search(rf"\nembedps_{re.escape(name)} (\S+)", get(f"{self.url}/metrics")[1])
        assert found, f"there is no metric {name}"
        return float(found[1])

    def unsent_bytes(self) -> int:
        """In the node's sockets, by the kernel's word."""
        port = f":{int(self.node.address.rsplit(':', 1)[1]):04X}"
        lines = [it.split() for it in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        # A socket may be listed twice while others come and go.
        return sum({it[2]: int(it[4].split(":")[0], 16) for it in lines if it[1].endswith(port)}.values())

    def pull_at_once(self) -> None:
        """Returns once some of them wait in line. Nobody reads."""
        self.table.pull([0], PATIENCE_S)
        for worker in self.workers:
            worker.socket.sendall(self.request)
        eventually(lambda: self.metric("pull_notices_total") > 0, "pulls to wait in line")


@pytest.fixture
def crowd(start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch) -> Iterator[Crowd]:
    cluster = one_node(start_cluster, monkeypatch, 1024)
    (url,), (node,), train = open_http(cluster), cluster.nodes, token(cluster, "train")
    with ExitStack() as closing:
        table = closing.enter_context(cluster.connect()).table("t", dim=DIM, timeout=PATIENCE_S)
        table.pull([0], PATIENCE_S)
        workers = [closing.enter_context(Raw(node, train, AS_TRAINER)) for _ in range(CROWD)]
        for worker in workers:
            worker.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
        yield Crowd(node, url, table, workers, pull(0, section(workers[0].table_id("t"), np.arange(IDS))))


def is_told_to_wait(worker: Raw) -> bool:
    with suppress(OSError):
        return worker.receive_any().kind == QUEUED
    return False


def test_workers_that_do_not_read_stay_within_the_bound_and_hold_up_nobody(
    crowd: Crowd,
) -> None:
    most_bytes = most_measured_bytes = 0.0

    def is_line_gone() -> bool:
        nonlocal most_bytes, most_measured_bytes
        most_bytes = max(most_bytes, crowd.unsent_bytes())
        most_measured_bytes = max(most_measured_bytes, crowd.metric('socket_bytes{buffer="send"}'))
        return crowd.metric('queue_bytes{queue="pull_line"}') == 0

    crowd.pull_at_once()
    pulls = [crowd.table.prefetch(np.arange(count)) for count in (1, IDS)]
    eventually(is_line_gone, "every pull to have had its turn")
    assert [it.result(PATIENCE_S).shape for it in pulls] == [(1, DIM), (IDS, DIM)]
    assert BOUND_BYTES / 4 < most_bytes <= BOUND_BYTES + MARGIN_BYTES
    # The kernel's overhead comes on top.
    assert BOUND_BYTES / 4 < most_measured_bytes <= 2 * BOUND_BYTES
    assert "does not read its rows" in crowd.node.log.read_text()


def test_a_pull_that_is_told_to_wait_and_is_then_cancelled_is_never_gathered(crowd: Crowd) -> None:
    before = crowd.metric("pulled_rows_total")
    crowd.pull_at_once()
    for worker in crowd.workers:
        # The node may have hung up on those that have rows.
        with suppress(OSError):
            worker.socket.sendall(frame(var(CANCEL_PULL)))
    eventually(lambda: crowd.metric('queue_bytes{queue="pull_line"}') == 0, "the line to be empty")
    assert crowd.metric("pulled_rows_total") - before < CROWD * IDS * 3 / 4
    assert any(is_told_to_wait(it) for it in crowd.workers[::-1])


def test_a_pull_in_line_ends_at_the_callers_timeout_and_outlasts_a_default_one(crowd: Crowd) -> None:
    crowd.pull_at_once()
    with pytest.raises(embedps.ShardUnavailable):
        crowd.table.pull(np.arange(IDS), timeout=0.2)
    assert crowd.table.pull(np.arange(IDS), WhileServing(2)).shape == (IDS, DIM)
