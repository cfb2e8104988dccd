"""The gateway, against the defaults of its libraries and against addresses that have changed hands."""

import re
import resource
import secrets
import signal
import socket
import struct
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
import grpc_calls as calls
from cluster import PATIENCE_S, Cluster, StartCluster
from gateway import Failure, Gateway, Ranker, start_gateway

SECRET = secrets.token_hex(32)


def fill(cluster: Cluster, value: float, name: str = "users") -> None:
    with cluster.connect() as client:
        client.table(name, dim=1).assign([7], np.full((1, 1), value, np.float32)).result(PATIENCE_S)
    time.sleep(0.2)


def row(ranker: Ranker, timeout: float = 15) -> float | str:
    """Or the status code."""
    try:
        return float(ranker.lookup({"users": [7]}, timeout=timeout)[0][0][0, 0])
    except Failure as failure:
        return str(failure).partition(":")[0]


@pytest.mark.open_bug("A gateway can fail calls that it could serve", always=False)
@pytest.mark.parametrize("late_calls", [pytest.param(15, id="control"), 30])
def test_calls_that_miss_their_deadline_do_not_end_the_others(
    cluster: Cluster, client: embedps.Client, name: str, late_calls: int
) -> None:
    """While the gateway stalls for a moment, some calls are made and given up."""
    client.table(name, dim=1)
    with start_gateway(cluster.environment) as gateway, calls.Channel(gateway.address) as channel:
        channel.sendall(calls.lookup(1, name))
        assert channel.outcome(1) == "rows"
        gateway.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        channel.sendall(calls.lookup(3, name))
        for stream in range(5, 5 + 2 * late_calls, 2):
            channel.sendall(calls.lookup(stream, name) + calls.cancel(stream))
        time.sleep(0.1)
        gateway.process.send_signal(signal.SIGCONT)
        assert channel.outcome(3) == "rows", "a call without a deadline was ended with the late ones"


def peak_mib(gateway: Gateway) -> int:
    status = Path(f"/proc/{gateway.process.pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10


PATHS = {
    "control-lookup": calls.LOOKUP,
    "health": "/grpc.health.v1.Health/Check",
    "reflection": "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
}


@pytest.mark.open_bug("A gateway does not bound its callers' memory and connections", always=False)
@pytest.mark.parametrize("path", PATHS.values(), ids=PATHS)
def test_a_caller_without_a_token_takes_little_memory(start_cluster: StartCluster, path: str) -> None:
    """One connection sends 128 messages of 4 MiB, each without its last bytes."""
    cluster = start_cluster(1, shards=1, replicas=1, token=SECRET)
    unfinished = struct.pack(">xI", 4 << 20) + bytes((4 << 20) - 100)
    with start_gateway(cluster.environment) as gateway, calls.Channel(gateway.address) as channel:
        before = peak_mib(gateway)
        # To be turned away or kept waiting is right.
        with suppress(ConnectionError, TimeoutError):
            for stream in range(1, 256, 2):
                channel.call(stream, path, unfinished, ends=False)
        grown = peak_mib(gateway) - before
    assert grown < 100, f"one connection without a token has made the gateway take {grown} MiB"


@pytest.mark.open_bug("A gateway does not bound its callers' memory and connections", always=False)
@pytest.mark.parametrize("dim", [pytest.param(32, id="control"), 1])
def test_calls_that_wait_for_a_shard_stay_within_the_gateways_room(
    start_cluster: StartCluster, dim: int
) -> None:
    """The gateway has room for 128 MiB here. One channel makes 250 calls of the allowed size."""
    cluster, request = start_cluster(1, shards=4, replicas=1), calls.request("users", 100_000)
    with cluster.connect() as client:
        client.table("users", dim=dim)
    with (
        start_gateway(cluster.environment, "--max-response=16MiB") as gateway,
        calls.Channel(gateway.address) as channel,
    ):
        channel.sendall(calls.lookup(1, "users"))
        assert channel.outcome(1) == "rows"
        cluster.nodes[0].kill()
        before = peak_mib(gateway)
        with suppress(TimeoutError):
            for stream in range(3, 503, 2):
                channel.call(stream, calls.LOOKUP, request)
        time.sleep(2)
        grown = peak_mib(gateway) - before
    assert grown < 3 * 128, f"waiting calls have made the gateway take {grown} MiB"


@pytest.mark.open_bug("A gateway does not bound its callers' memory and connections", always=False)
@pytest.mark.parametrize("silent", [pytest.param(4000, id="control"), 8200])
def test_silent_strangers_lock_no_ranker_out(cluster: Cluster, silent: int) -> None:
    """They connect, and send nothing."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    if most < 10_000:
        pytest.skip("needs 10,000 descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with start_gateway(cluster.environment) as gateway, gateway.ranker() as ranker, ExitStack() as sockets:
        address = "127.0.0.1", int(gateway.address.rpartition(":")[2])
        for nth in range(silent):
            sockets.enter_context(socket.create_connection(address, 10, ("127.0.0.2", 0)))
            time.sleep(0.02 * (nth % 100 == 0))
        try:
            ranker.call("ListTables", {}, timeout=15)
        except Failure as failure:
            pytest.fail(f"one host's silent sockets keep a ranker on another host out: {failure}")
