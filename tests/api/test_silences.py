"""A request that gets no answer is not waited on in silence, nor for ever."""

import contextlib
import select
import socket
import threading
from collections.abc import Container, Iterator

import numpy as np
import pytest

from cluster import PATIENCE_S, Node, StartCluster, eventually, reserve_port
from waiting import elapse
from wires import BOUND_S, CLIENTS, CONTROL_LANE, LOG_LANE, NODES, Proxies, settled_leader, worker
from wires import proxies as proxies

IDS = np.arange(100)
MINUS_ONES = np.full((100, 2), -1, dtype=np.float32)


class Proxy:
    """Stands at a node's address. Once stuck, it confirms what its connections send and passes nothing on."""

    def __init__(self) -> None:
        self.closing = contextlib.ExitStack()
        self.generation = 0

    def attach(self, node: Node) -> None:
        behind = self.closing.enter_context(reserve_port()).getsockname()
        node.listen = f"127.0.0.1:{behind[1]}"
        node.reservation.listen()
        self.closing.callback(node.reservation.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._accept, args=(node.reservation, behind), daemon=True).start()

    def get_stuck(self) -> None:
        """Later connections work."""
        self.generation += 1

    def _accept(self, server: socket.socket, behind: tuple[str, int]) -> None:
        with contextlib.suppress(OSError):
            while True:
                arguments = (server.accept()[0], behind, self.generation)
                threading.Thread(target=self._carry, args=arguments, daemon=True).start()

    def _carry(self, caller: socket.socket, behind: tuple[str, int], generation: int) -> None:
        with contextlib.suppress(OSError), caller, socket.create_connection(behind) as node:
            while True:
                source = select.select([caller, node], [], [])[0][0]
                if not (data := source.recv(1 << 16)):
                    return
                if generation == self.generation:
                    (node if source is caller else caller).sendall(data)


@pytest.fixture
def proxy(start_cluster: StartCluster) -> Iterator[Proxy]:
    proxy = Proxy()
    with proxy.closing:
        yield proxy


def test_a_connection_that_stands_and_carries_nothing_is_replaced(
    start_cluster: StartCluster, proxy: Proxy
) -> None:
    with start_cluster(1, replicas=1, prepare=proxy.attach).connect() as client:
        table = client.table("counts", dim=2)
        table.push(IDS, MINUS_ONES).result(PATIENCE_S)
        proxy.get_stuck()
        push = table.push(IDS, MINUS_ONES)
        with pytest.raises(TimeoutError, match="does not respond"):
            push.result(timeout=2)
        push.result(PATIENCE_S)
        assert (table.pull(IDS) == 2).all()


def test_a_node_says_what_its_shards_wait_for(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    for node in cluster.nodes[1:]:
        node.pause()
    log = cluster.nodes[0].log
    eventually(lambda: "it knows no leader" in log.read_text(), "a warning")
    for node in cluster.nodes[1:]:
        node.resume()
    eventually(lambda: "no shard is held up any more" in log.read_text(), "its end")


@pytest.mark.parametrize(
    "lanes", [NODES, LOG_LANE, CONTROL_LANE], ids=["all_lanes", "log_lane", "control_lane"]
)
def test_nodes_replace_connections_among_themselves_that_carry_nothing(
    start_cluster: StartCluster, proxies: Proxies, lanes: Container[int]
) -> None:
    """All three nodes run, and any new connection between them would work.
    So the shards must serve again without a restart."""
    cluster = start_cluster(prepare=proxies.attach)
    settled_leader(cluster)
    with worker(cluster) as client:
        table = client.table("counts", dim=2)
        table.push(IDS, MINUS_ONES).result(PATIENCE_S)
        proxies.get_stuck(lanes)
        table.push(IDS, MINUS_ONES).result(BOUND_S)


def test_a_worker_finds_a_new_leader_though_its_connections_to_the_followers_carry_nothing(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    """A connection that carries nothing is replaced after about 12 s. That must hold for those over which
    the client only asks who leads, or a push never finds the heir of a dead leader."""
    cluster = start_cluster(shards=1, prepare=proxies.attach)
    leader = settled_leader(cluster)
    with worker(cluster) as client:
        table = client.table("counts", dim=2)
        table.push(IDS, MINUS_ONES).result(PATIENCE_S)
        eventually(lambda: table.pull(IDS).any() and len(client.stats()["slowest_nodes"]) == 3, "all three")
        elapse(1, "the time for which the connections have been idle")
        proxies.get_stuck(CLIENTS)
        leader.kill()
        push = table.push(IDS, MINUS_ONES)
        with cluster.connect() as newcomer:
            newcomer.table("counts").push(IDS + 100, MINUS_ONES).result(PATIENCE_S)
        push.result(BOUND_S)
