"""Bad input gets a clear error and changes nothing."""

import contextlib
import random
import socket
import struct
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, PROGRAM, Cluster, Node, StartCluster, eventually, reserve_port
from intruder import AS_OWNER, prove

IDS = np.arange(100)
ONES = np.ones((100, 2), dtype=np.float32)


def with_last(value: float) -> Any:
    return np.concatenate([ONES[1:], np.array([[1, value]], dtype=np.float32)])


@pytest.fixture
def table(cluster: Cluster, client: embedps.Client, name: str) -> Iterator[embedps.Table]:
    """A table that the test must leave as it was, on a cluster that it must leave working."""
    table = client.table(name, dim=2)
    table.push(IDS, ONES).result(PATIENCE_S)
    yield table
    table.push(IDS, ONES).result(PATIENCE_S)
    assert (table.pull(IDS) == -2).all()
    assert all(node.is_running() for node in cluster.nodes)


@pytest.mark.parametrize(
    ("ids", "gradients", "error", "words"),
    [
        (IDS, ONES[1:], ValueError, "shape"),
        (IDS, ONES.T, ValueError, "shape"),
        (IDS, ONES.ravel(), ValueError, "shape"),
        (IDS, ONES.astype(np.float64), TypeError, "float32"),
        (IDS, ONES.astype(np.int32), TypeError, "float32"),
        (IDS, None, TypeError, "float32"),
        (IDS, with_last(np.nan), ValueError, "ID 99 .* NaN"),
        (IDS, with_last(np.inf), ValueError, "infinite"),
        (IDS, with_last(-np.inf), ValueError, "infinite"),
    ],
)
def test_bad_gradients(
    table: embedps.Table, ids: Any, gradients: Any, error: type[Exception], words: str
) -> None:
    for push in (table.push, table.push_available):
        with pytest.raises(error, match=words):
            push(ids, gradients)


@pytest.mark.parametrize(
    ("ids", "error"),
    [
        (IDS.astype(np.float64), TypeError),
        (IDS > 5, TypeError),
        ([1.5], TypeError),
        ("7", TypeError),
        (None, TypeError),
        (IDS.reshape(50, 2), ValueError),
        (7, ValueError),
        ([2**64], ValueError),
        ([-(2**63) - 1], ValueError),
    ],
)
def test_bad_ids(table: embedps.Table, ids: Any, error: type[Exception]) -> None:
    for call in (
        table.pull,
        table.prefetch,
        table.pull_available,
        table.shard_of,
        lambda ids: table.push(ids, ONES),
    ):
        with pytest.raises(error, match="IDs"):
            call(ids)


def test_one_bad_table_stops_a_whole_push(
    cluster: Cluster, client: embedps.Client, table: embedps.Table
) -> None:
    second = client.table(table.name + "-second", dim=2)
    with pytest.raises(ValueError, match=second.name):
        client.push_many({table: (IDS, ONES), second: (IDS, with_last(np.nan))})
    with pytest.raises(ValueError, match="twice"):
        client.push_many({table: (IDS, ONES), client.table(table.name): (IDS, ONES)})
    with cluster.connect() as other, pytest.raises(ValueError, match="another client"):
        other.push_many({table: (IDS, ONES)})


def test_bad_timeouts_and_sizes(client: embedps.Client, table: embedps.Table) -> None:
    for timeout in (-1, float("nan")):
        with pytest.raises(ValueError, match="timeout"):
            table.push(IDS, ONES, timeout=timeout)
    with pytest.raises(ValueError, match="split it"):
        client.table(table.name + "-wide", dim=1024).pull(np.arange(300_000))


@pytest.mark.parametrize(
    "definition",
    [
        {"dim": 0},
        {"dim": 8193},
        {"dim": -1},
        {"dim": 2.0},
        {"dim": 2, "optimizer": "sgd"},
        {"dim": 2, "optimizer": embedps.SGD(lr=float("nan"))},
        {"dim": 2, "optimizer": embedps.SGD(lr=1e39)},
        {"dim": 2, "optimizer": embedps.RowwiseAdagrad(lr=0.1, eps=0)},
        {"dim": 2, "init": embedps.Zeros},
        {"dim": 2, "init": embedps.Uniform(1, -1)},
        {"dim": 2, "init": embedps.Normal(0, -1)},
        {"dim": 2, "seed": -1},
    ],
    ids=repr,
)
def test_bad_definitions(client: embedps.Client, name: str, definition: dict[str, Any]) -> None:
    with pytest.raises((ValueError, TypeError)):
        client.table(name, **definition)
    assert name not in client.tables()


def test_bad_addresses(cluster: Cluster) -> None:
    for address in (None, "", "host", "host:port", ":7400", "host:70000"):
        with pytest.raises(ValueError, match="address"):
            embedps.connect(address)
    with reserve_port() as nobody:
        dead = f"127.0.0.1:{nobody.getsockname()[1]}"
        with pytest.raises(embedps.ConnectError, match=f"{dead}: Connection refused"):
            embedps.connect(dead, timeout=2)
        embedps.connect([dead, cluster.nodes[0].address]).close()


def test_a_wrong_secret(start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = start_cluster(1, replicas=1, token="sesame")
    for token in ("", "barley"):
        monkeypatch.setenv("EMBEDPS_TOKEN", token)
        # With no limit, an error that waited for the timeout would never come.
        with pytest.raises(embedps.ConnectError, match="EMBEDPS_TOKEN"):
            embedps.connect(cluster.address, timeout=float("inf"))
        status = subprocess.run(
            [PROGRAM, "status", "--address", cluster.address], capture_output=True, text=True
        )
        assert status.returncode != 0 and "EMBEDPS_TOKEN" in status.stderr
    monkeypatch.setenv("EMBEDPS_TOKEN", "sesame")
    cluster.connect().close()


def test_a_cluster_that_is_not_initialized(start_cluster: StartCluster) -> None:
    with pytest.raises(embedps.ConnectError, match="embedps init"):
        embedps.connect(start_cluster(2, init_arguments=None).address, timeout=float("inf"))


def test_a_second_init(cluster: Cluster, table: embedps.Table) -> None:
    before = cluster.status()["cluster"]
    for node in cluster.nodes:
        again = cluster.run("init", "--address", node.address, "--nodes", "3", "--shards", "7", check=False)
        assert again.returncode != 0 and "already" in again.stderr
    assert (cluster.status()["cluster"], len(cluster.status()["shards"])) == (before, 4)


def serve_fails(cluster: Cluster, node: Node) -> str:
    """Starts a node on a new port and on another node's folder, and returns its error."""
    with reserve_port() as port:
        listen = f"127.0.0.1:{port.getsockname()[1]}"
        done = cluster.run(
            "serve", "--listen", listen, "--data", str(node.data), "--join", cluster.address, check=False
        )
    assert done.returncode != 0
    return done.stderr


def test_a_data_folder_in_use(cluster: Cluster, table: embedps.Table) -> None:
    assert "in use" in serve_fails(cluster, cluster.nodes[0])


def test_another_nodes_data_folder(
    cluster: Cluster, table: embedps.Table, start_cluster: StartCluster
) -> None:
    stranger = start_cluster(1, replicas=1).nodes[0]
    stranger.kill()
    assert stranger.address in serve_fails(cluster, stranger)
    assert len(cluster.status()["nodes"]) == 3


def test_another_clusters_node_cannot_join(
    cluster: Cluster, table: embedps.Table, start_cluster: StartCluster
) -> None:
    other = start_cluster(1, replicas=1)
    stranger = other.nodes[0]
    stranger.kill()
    stranger.arguments += ["--join", cluster.address]
    # It may have exited with its complaint before it is seen to listen.
    with contextlib.suppress(AssertionError):
        stranger.start()
    eventually(lambda: "another cluster" in other.logs() + cluster.logs(), "a complaint")
    assert len(cluster.status()["nodes"]) == 3


def test_a_client_never_talks_to_another_cluster_at_the_same_address(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client:
        table = client.table("t", dim=2)
        cluster.nodes[0].wipe()
        table.push(IDS, ONES)
        cluster.start()
        cluster.init(replicas=1)
        with cluster.connect() as newcomer:
            twin = newcomer.table("t", dim=2)
            # A client checks its addresses at a random time in its first minute, and may then refuse calls.
            refusals = embedps.ShardUnavailable, embedps.ConnectError
            with pytest.raises(refusals, match=r"another cluster|two clusters"):
                table.pull(IDS, timeout=3)
            assert not twin.pull(IDS).any()
        with pytest.raises(embedps.PushError):
            client.close(timeout=0)


def shake_hands(node: Node) -> socket.socket:
    connection = node.dial()
    assert prove(connection, node.cluster.secret, AS_OWNER)
    return connection


def assert_hangs_up(connection: socket.socket, data: bytes) -> None:
    with connection, contextlib.suppress(ConnectionError):
        connection.sendall(data)
        while connection.recv(4096):
            pass


def test_garbage_and_oversized_frames(cluster: Cluster, table: embedps.Table) -> None:
    noise = random.Random(1).randbytes
    for node in cluster.nodes:
        for data in (
            b"GET / HTTP/1.1\r\n\r\n",
            noise(100_000),
            b"embedps\0" + struct.pack("<I", 99) + noise(33),
        ):
            assert_hangs_up(node.dial(), data)
        for data in (struct.pack("<I", 2**32 - 1), struct.pack("<I", 2**30), bytes(4)):
            assert_hangs_up(shake_hands(node), data)
        for size in (1, 5, 100, 100_000):
            assert_hangs_up(shake_hands(node), struct.pack("<I", size) + noise(size))
            assert_hangs_up(shake_hands(node), struct.pack("<II", size + 4, size) + noise(size))
        with shake_hands(node) as cut_short:
            cut_short.sendall(struct.pack("<I", 200 << 20) + noise(1000))


def test_a_server_of_another_version() -> None:
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(1) as pool:
        server.settimeout(PATIENCE_S)
        connecting = pool.submit(embedps.connect, f"127.0.0.1:{server.getsockname()[1]}", PATIENCE_S)
        with server.accept()[0] as connection:
            connection.sendall(b"embedps\0" + struct.pack("<I", 99) + bytes(32))
            with pytest.raises(embedps.ConnectError, match="version 99"):
                connecting.result()


@pytest.mark.parametrize("form", ["{},", ", {} ,,"])
def test_commands_take_the_addresses_that_python_takes(cluster, form):
    embedps.connect(form.format(cluster.address)).close()
    cluster.run("tables", "--address", form.format(cluster.address))
    assert "HOST:PORT" in cluster.run("tables", "--address", form.format(""), check=False).stderr


def test_a_time_of_up_to_a_year_may_be_a_year(cluster):
    assert cluster.run("token", "--role", "read", "--expires", "1y").stdout
    assert "up to a year" in cluster.run("token", "--role", "read", "--expires", "367d", check=False).stderr


def test_a_clone_needs_a_row_for_each_shard(client, name):
    client.table(name, 1)
    with pytest.raises(embedps.SnapshotError, match="max_rows must allow each"):
        client.clone_table(name, f"{name}-2", lifetime=embedps.Lifetime(max_rows=1))
