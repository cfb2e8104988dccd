"""Pushes that hang for ever, are lost in silence, or get the wrong outcome.

Each test asserts the right behaviour, and so fails until its bug is mended.
"""

import contextlib
import itertools
import resource
import secrets
import select
import signal
import socket
import threading
import time
from collections.abc import Container, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually, reserve_port
from intruder import token
from network import shell

IDS = np.arange(100)
MINUS_ONES = np.full((100, 2), -1, dtype=np.float32)
# Several times what any of these pushes needs.
BOUND_S = 50

# The last byte of a caller's greeting says what the connection is for: see `crates/net/src/handshake.rs`.
GREETING_BYTES = 45
CLIENTS, NODES, LOG_LANE = (0, 4, 5), (1, 2, 3), (2,)


class Wire:
    """One connection through a proxy."""

    def __init__(self, kind: int) -> None:
        self.kind = kind
        # It confirms what it is sent, and passes nothing on.
        self.is_stuck = False


class Proxies:
    """One at each node's address, like that of `test_silences.py`. New connections always work."""

    def __init__(self) -> None:
        self.closing = contextlib.ExitStack()
        self.wires: list[Wire] = []
        # Of what each client sends to each node.
        self.bytes_per_s: float | None = None

    def attach(self, node: Node) -> None:
        behind = self.closing.enter_context(reserve_port()).getsockname()
        node.listen = f"127.0.0.1:{behind[1]}"
        node.reservation.listen()
        self.closing.callback(node.reservation.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._accept, args=(node.reservation, behind), daemon=True).start()

    def get_stuck(self, kinds: Container[int]) -> None:
        for wire in self.wires:
            wire.is_stuck |= wire.kind in kinds

    def _accept(self, server: socket.socket, behind: tuple[str, int]) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._carry, args=(server.accept()[0], behind), daemon=True).start()

    def _carry(self, caller: socket.socket, behind: tuple[str, int]) -> None:
        with contextlib.suppress(OSError, IndexError), caller, socket.create_connection(behind) as node:
            for end in (caller, node):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            greeting = caller.recv(GREETING_BYTES, socket.MSG_WAITALL)
            self.wires.append(wire := Wire(greeting[GREETING_BYTES - 1]))
            node.sendall(greeting)
            while True:
                for source in select.select([caller, node], [], [])[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    if wire.is_stuck:
                        continue
                    (node if source is caller else caller).sendall(data)
                    if self.bytes_per_s and source is caller and wire.kind in CLIENTS:
                        time.sleep(len(data) / self.bytes_per_s)


@pytest.fixture
def proxies(start_cluster: StartCluster) -> Iterator[Proxies]:
    proxies = Proxies()
    with proxies.closing:
        yield proxies


def give_up(client: embedps.Client) -> None:
    with contextlib.suppress(embedps.Error):
        client.close(0)


@contextlib.contextmanager
def worker(cluster: Cluster) -> Iterator[embedps.Client]:
    """A client that does not wait at the end for pushes that hang."""
    client = cluster.connect()
    try:
        yield client
    finally:
        give_up(client)


def settled_leader(cluster: Cluster) -> Node:
    """Of shard 0, once the handovers after a start are over."""
    cluster.wait_settled()
    time.sleep(3)
    return cluster.leader(0)


def wide(megabytes: float) -> tuple[np.ndarray, np.ndarray]:
    """A push of about this size, for a table of 64 columns."""
    rows = int(megabytes * 2**20) // (8 + 4 * 64)
    return np.arange(rows), np.full((rows, 64), -1, np.float32)


def assert_all_are_saved(clients: Sequence[embedps.Client], megabytes: float) -> None:
    """Each client makes one push, and then there is no further load."""
    ids, gradients = wide(megabytes)
    tables = [client.table("wide", dim=64) for client in clients]
    pushes = [table.push(ids, gradients) for table in tables]
    with contextlib.suppress(AssertionError):
        eventually(lambda: all(push.done() for push in pushes), "the pushes", BOUND_S)
    saved = sum(push.done() and push.exception() is None for push in pushes)
    resends = sum(client.stats()["push_resends"] for client in clients)
    assert saved == len(pushes), f"{saved} of {len(pushes)} saved after {BOUND_S} s and {resends} resends"


@pytest.mark.open_bug("Large pushes that outlast their grants turn each other away for ever", always=False)
def test_large_pushes_that_outlast_their_grants_are_saved(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    """Six workers make one push each, which takes a second to send. The node has nothing else to do, and must
    not turn each away, for ever, because it has just granted that push's room to the next."""
    cluster = start_cluster(shards=1, serve_arguments=["--memory-limit", "256MiB"], prepare=proxies.attach)
    proxies.bytes_per_s = 10e6
    for workers in (1, 6):
        with contextlib.ExitStack() as closing:
            assert_all_are_saved([closing.enter_context(worker(cluster)) for _ in range(workers)], 10)


@pytest.mark.open_bug("With train tokens, a full link never drains", always=False)
@pytest.mark.isolated
def test_workers_with_train_tokens_get_their_pushes_through_a_full_link(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Forty workers push 4 MiB each over a link of 100 Mbit/s, which takes 14 s with the cluster's secret.
    A node must not hang up on a request that is still arriving, or all begin again for ever."""
    cluster = start_cluster(1, shards=1, replicas=1, token=secrets.token_hex(32))
    monkeypatch.setenv("EMBEDPS_TOKEN", token(cluster, "train"))
    shell(
        "ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb;"
        "tc class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 60000;"
        "tc qdisc add dev lo parent 1:1 tbf rate 100mbit burst 64k latency 100ms;"
        "tc filter add dev lo parent 1: protocol ip u32"
        f" match ip dport {cluster.address.partition(':')[2]} 0xffff flowid 1:1"
    )
    with contextlib.ExitStack() as closing:
        assert_all_are_saved([closing.enter_context(worker(cluster)) for _ in range(40)], megabytes=4)


def cpu_s(node: Node) -> float:
    """The clock is the one that `clock_getcpuclockid` names."""
    assert node.process is not None
    return time.clock_gettime(~node.process.pid << 3 | 2)


def throttle(node: Node, cores: float, stop: threading.Event) -> None:
    """Pauses the node for some milliseconds whenever it has used more than its share."""
    assert node.process is not None
    credit_s, last, used_s = 0.0, time.monotonic(), cpu_s(node)
    while not stop.wait(0.005):
        now, now_used_s = time.monotonic(), cpu_s(node)
        credit_s = min(credit_s + (now - last) * cores - (now_used_s - used_s), 0.01)
        last, used_s = now, now_used_s
        node.process.send_signal(signal.SIGSTOP if credit_s < 0 else signal.SIGCONT)
    node.resume()


@pytest.mark.open_bug(
    "One burst leaves a node with 3,000 workers behind, at a load that it carried before", always=False
)
def test_a_node_gains_on_a_burst_of_three_thousand_workers(start_cluster: StartCluster) -> None:
    """The node has half as much CPU again as the steady load takes. Then each worker adds four steps, once.
    The backlog must shrink from then on, and not grow. It takes two minutes, and depends on the machine."""
    workers, period_s = 3000, 22
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = start_cluster(
        1,
        shards=48,
        replicas=1,
        serve_arguments=["--memory-limit", "256MiB"],
        init_arguments=["--durability", "memory"],
        prepare=lambda node: setattr(node, "threads", 1),
    )
    node, ids, gradients = cluster.nodes[0], np.arange(300), np.full((300, 16), -1, np.float32)
    with ThreadPoolExecutor(50) as pool, contextlib.ExitStack() as closing:
        clients = list(pool.map(lambda _: cluster.connect(), range(workers)))
        closing.callback(lambda: list(pool.map(give_up, clients)))
        closing.callback(node.kill)
        tables = list(pool.map(lambda client: client.table("t", dim=16, timeout=PATIENCE_S), clients))
        list(pool.map(lambda table: table.push(ids, gradients).result(PATIENCE_S), tables))
        turns = itertools.cycle(tables)

        def train(seconds: int) -> int:
            """Returns the megabytes that are unanswered at the end."""
            began = time.monotonic()
            for step in range(seconds * workers // period_s):
                time.sleep(max(0, began + step * period_s / workers - time.monotonic()))
                next(turns).push(ids, gradients, timeout=PATIENCE_S)
            return sum(client.stats()["window_bytes"] for client in clients) >> 20

        train(3)
        before_s = cpu_s(node)
        train(10)
        cores, stop = 1.5 * (cpu_s(node) - before_s) / 10, threading.Event()
        closing.callback(pool.submit(throttle, node, cores, stop).result)
        closing.callback(stop.set)
        assert train(10) < 5, "the steady load is too much by itself"
        for table in tables * 4:
            table.push(ids, gradients)
        backlogs = [train(20) for _ in range(4)]
        assert backlogs[-1] < backlogs[0], f"megabytes every 20 s: {backlogs}, with {cores:.2f} cores"


@pytest.mark.open_bug("The client hangs up on a push that drains slowly through a proxy")
def test_a_push_that_drains_slowly_through_a_proxy_is_acknowledged(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    """The push takes 17 s, most of them in the buffers of the kernel and the proxy. Its bytes move all that
    time, so the client must not take the connection for dead after 10 s, each time anew."""
    cluster = start_cluster(1, shards=1, replicas=1, prepare=proxies.attach)
    with worker(cluster) as client:
        proxies.bytes_per_s = 150e3
        assert_all_are_saved([client], megabytes=2.4)


@pytest.mark.open_bug("Nodes never replace a connection among themselves that carries nothing")
@pytest.mark.parametrize("lanes", [NODES, LOG_LANE], ids=["all_lanes", "log_lane"])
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


@pytest.mark.open_bug("A push finds no new leader if its connections to the followers carry nothing")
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
        time.sleep(1)
        proxies.get_stuck(CLIENTS)
        leader.kill()
        push = table.push(IDS, MINUS_ONES)
        with cluster.connect() as newcomer:
            newcomer.table("counts").push(IDS + 100, MINUS_ONES).result(PATIENCE_S)
        push.result(BOUND_S)


@pytest.mark.open_bug("After a rollback, a push hangs if the leader that the client knew is gone")
def test_a_push_ends_after_a_rollback_though_the_last_leader_that_it_knew_is_gone(
    start_cluster: StartCluster,
) -> None:
    """The cluster goes back to old disks, and so to lower terms. Then the leader that the client knew dies.
    The client must believe the others about its heir, so that its push ends and the shard halts."""
    cluster = start_cluster(shards=1)
    disks = {node: node.save_disk() for node in cluster.nodes}
    cluster.start()
    for _ in range(4):
        cluster.wait_healthy()
        cluster.leader(0).restart()
    leader = settled_leader(cluster)
    with worker(cluster) as client:
        table = client.table("counts", dim=2)
        table.push(IDS, MINUS_ONES).result(PATIENCE_S)
        time.sleep(1)
        for node, disk in disks.items():
            node.power_off()
            node.restore_disk(disk)
        cluster.start()
        cluster.wait_healthy()
        leader.kill()
        eventually(lambda: cluster.status()["shards"][0]["leader"], "an heir")
        with pytest.raises(embedps.Error):
            table.push(IDS, MINUS_ONES).result(30)
