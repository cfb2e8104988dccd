"""Without certificates, whoever listens on a node's address and lacks the secret can only forward."""

import contextlib
import select
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, reserve_port
from intruder import OPENING_BYTES, hear_hello, receive, route_of

# Where a greeting has the newest level that its sender speaks.
NEWEST = 46


def as_level_1(greeting: bytes) -> bytes:
    return greeting[:NEWEST] + b"\1\0" + greeting[NEWEST + 2 :]


def test_a_proof_that_is_passed_on_admits_nobody(cluster: Cluster) -> None:
    with ThreadPoolExecutor(1) as pool, socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(PATIENCE_S)
        pool.submit(embedps.connect, f"127.0.0.1:{server.getsockname()[1]}", 10)
        with server.accept()[0] as caller, cluster.nodes[0].dial() as node:
            node.sendall(hear_hello(caller))
            caller.sendall(receive(node, OPENING_BYTES) + route_of(caller))
            proof = receive(caller, 33)[-32:]
            node.sendall(b"\0" + proof)
            assert len(proof) == 32 and receive(node, 65)[-32:] == bytes(32), "the relay is admitted"


def test_a_node_of_release_0_3_0_gets_no_proof_since_that_would_cover_no_route(cluster: Cluster) -> None:
    with ThreadPoolExecutor(1) as pool, socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(PATIENCE_S)
        connecting = pool.submit(embedps.connect, f"127.0.0.1:{server.getsockname()[1]}", PATIENCE_S)
        with server.accept()[0] as caller:
            caller.sendall(as_level_1(hear_hello(caller)[:OPENING_BYTES]))
            assert receive(caller, 1) == b""
        with pytest.raises(embedps.Error, match=r"release 0\.3\.0.*0\.4\.0.*embedps upgrade finalize"):
            connecting.result(PATIENCE_S)


def test_a_forwarded_port_works_and_shows_neither_names_nor_rows(start_cluster: StartCluster) -> None:
    seen = bytearray()

    def carry(caller: socket.socket, to: Node) -> None:
        with contextlib.suppress(OSError), caller, to.dial() as node:
            while data := (source := select.select([caller, node], [], [])[0][0]).recv(1 << 16):
                seen.extend(data)
                (node if source is caller else caller).sendall(data)

    def accept(node: Node) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=carry, args=(node.reservation.accept()[0], node), daemon=True).start()

    def forward(node: Node) -> None:
        node.listen = f"127.0.0.1:{closing.enter_context(reserve_port()).getsockname()[1]}"
        node.reservation.listen()
        closing.callback(node.reservation.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=accept, args=[node], daemon=True).start()

    row = np.random.rand(1, 16).astype(np.float32)
    with contextlib.ExitStack() as closing, start_cluster(1, replicas=1, prepare=forward).connect() as client:
        table = client.table("a-private-name", 16, timeout=PATIENCE_S)
        table.assign([7], row).result(PATIENCE_S)
        assert (table.pull([7], PATIENCE_S) == row).all()
    assert seen and b"a-private-name" not in seen and row.tobytes() not in seen
