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


@pytest.mark.parametrize("trick", ["a forged route", "an old node", "an old node and an old caller"])
def test_a_proof_that_is_passed_on_admits_nobody(cluster: Cluster, trick: str) -> None:
    with ThreadPoolExecutor(1) as pool, socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(PATIENCE_S)
        pool.submit(embedps.connect, f"127.0.0.1:{server.getsockname()[1]}", 10)
        with server.accept()[0] as caller, cluster.nodes[0].dial() as node:
            hello, is_old_caller = hear_hello(caller), "old caller" in trick
            node.sendall(as_level_1(hello) if is_old_caller else hello)
            greeting = receive(node, OPENING_BYTES)
            caller.sendall(as_level_1(greeting) if "old node" in trick else greeting + route_of(caller))
            proof = receive(caller, 32 if "old node" in trick else 33)[-32:]
            node.sendall(proof if is_old_caller else b"\0" + proof)
            assert len(proof) == 32 and receive(node, 65)[-32:] == bytes(32), "the relay is admitted"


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
