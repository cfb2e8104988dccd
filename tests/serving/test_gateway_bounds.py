"""No caller takes more of a gateway than its share, or keeps others out."""

import resource
import secrets
import signal
import socket
import struct
from contextlib import ExitStack, suppress

import pytest

import embedps
import grpc_calls as calls
from cluster import Cluster, StartCluster, pause
from gateway import Failure, start_gateway
from process_memory import peak_mib
from waiting import elapse

SECRET = secrets.token_hex(32)


@pytest.mark.parametrize("late_calls", [30, 600])
def test_calls_that_miss_their_deadline_do_not_end_the_others(
    cluster: Cluster, client: embedps.Client, name: str, late_calls: int
) -> None:
    """While the gateway stalls for a moment, some calls are made and given up."""
    client.table(name, dim=1)
    with start_gateway(cluster.environment) as gateway, calls.Channel(gateway.address) as channel:
        channel.sendall(calls.lookup(1, name))
        assert channel.outcome(1) == "rows"
        pause(gateway.process)
        elapse(0.1, "the length of the stall before the calls")
        channel.sendall(calls.lookup(3, name))
        for stream in range(5, 5 + 2 * late_calls, 2):
            channel.sendall(calls.lookup(stream, name) + calls.cancel(stream))
        elapse(0.1, "the length of the stall after them")
        gateway.process.send_signal(signal.SIGCONT)
        assert channel.outcome(3) == "rows", "a call without a deadline was ended with the late ones"


def test_any_number_of_calls_may_be_given_up(cluster: Cluster, client: embedps.Client, name: str) -> None:
    client.table(name, dim=1)
    with start_gateway(cluster.environment) as gateway, calls.Channel(gateway.address) as channel:
        channel.sendall(b"".join(calls.lookup(it, name) + calls.cancel(it) for it in range(1, 20_001, 2)))
        channel.sendall(calls.lookup(20_001, name))
        assert channel.outcome(20_001) == "rows"


def test_a_new_channel_may_begin_with_many_calls(cluster: Cluster, client: embedps.Client, name: str) -> None:
    client.table(name, dim=1)
    streams = range(1, 500, 2)
    with start_gateway(cluster.environment) as gateway, calls.Channel(gateway.address) as channel:
        channel.sendall(calls.frame(calls.WINDOW, 0, 0, struct.pack(">I", 1 << 30)))
        for stream in streams:
            channel.call(stream, calls.LOOKUP, calls.request(name, 5000))
        while channel.streams_with_rows != set(streams):
            assert next(channel.frames())[0] not in (calls.RESET, calls.GO_AWAY)


PATHS = {
    "lookup": calls.LOOKUP,
    "health": "/grpc.health.v1.Health/Check",
    "reflection": "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
}


@pytest.mark.parametrize("path", PATHS.values(), ids=PATHS)
def test_a_caller_without_a_token_takes_little_memory(start_cluster: StartCluster, path: str) -> None:
    """One connection sends 128 messages of 4 MiB, each without its last bytes."""
    cluster = start_cluster(1, shards=1, replicas=1, token=SECRET)
    unfinished = struct.pack(">xI", 4 << 20) + bytes((4 << 20) - 100)
    with start_gateway(cluster.environment) as gateway, calls.Channel(gateway.address) as channel:
        before = peak_mib(gateway, with_files=True)
        channel.settimeout(20)
        # To be turned away or kept waiting is right.
        with suppress(ConnectionError, TimeoutError):
            for stream in range(1, 256, 2):
                channel.call(stream, path, unfinished, ends=False)
        grown = peak_mib(gateway, with_files=True) - before
    assert grown < 100, f"one connection without a token has made the gateway take {grown} MiB"


def test_a_stranger_who_reads_no_answers_takes_little_memory(start_cluster: StartCluster) -> None:
    """Each of its short questions is answered with a whole file."""
    cluster, question = start_cluster(1, shards=1, replicas=1, token=SECRET), b"\x22\x15embedps.v1.Embeddings"
    questions = (struct.pack(">xI", len(question)) + question) * 130
    with start_gateway(cluster.environment) as gateway, gateway.ranker() as ranker, ExitStack() as channels:
        ranker.call("Check", {})
        before = peak_mib(gateway, with_files=True)
        for _ in range(4):
            channel = channels.enter_context(calls.Channel(gateway.address))
            channel.settimeout(2)
            with suppress(ConnectionError, TimeoutError):
                for stream in range(1, 500, 2):
                    channel.call(stream, PATHS["reflection"], questions, ends=False)
        ranker.call("Reflect", {"list_services": ""})
        assert peak_mib(gateway, with_files=True) - before < 100


@pytest.mark.parametrize("dim", [32, 1])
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
        before = peak_mib(gateway, with_files=True)
        channel.settimeout(20)
        with suppress(TimeoutError):
            for stream in range(3, 503, 2):
                channel.call(stream, calls.LOOKUP, request)
        elapse(2, "a watch of its memory")
        grown = peak_mib(gateway, with_files=True) - before
    assert grown < 3 * 128, f"waiting calls have made the gateway take {grown} MiB"


def test_silent_strangers_lock_no_ranker_out(cluster: Cluster) -> None:
    """They connect, and send nothing."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    if most < 10_000:
        pytest.skip("needs 10,000 descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with start_gateway(cluster.environment) as gateway, gateway.ranker() as ranker, ExitStack() as sockets:
        address = "127.0.0.1", int(gateway.address.rpartition(":")[2])
        for nth in range(8200):
            sockets.enter_context(socket.create_connection(address, 10, ("127.0.0.2", 0)))
            elapse(0.02 * (nth % 100 == 0), "the pace of the strangers")
        try:
            ranker.call("ListTables", {}, timeout=15)
        except Failure as failure:
            pytest.fail(f"one host's silent sockets keep a ranker on another host out: {failure}")
