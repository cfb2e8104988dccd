"""No deadline ends a transfer that is making progress."""

import contextlib
import secrets
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import StartCluster, eventually
from intruder import token
from network import shell
from test_flushes import wide
from waiting import elapse
from wires import BOUND_S, Proxies, worker
from wires import proxies as proxies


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


@pytest.mark.parametrize("role", ["secret", "train"])
def test_a_pull_does_not_wait_for_the_slow_pushes_of_others(
    start_cluster: StartCluster, proxies: Proxies, monkeypatch: pytest.MonkeyPatch, role: str
) -> None:
    """The pushes would take over a minute to arrive. The node is idle, and so is the link of the pull."""
    secret, small = secrets.token_hex(32), ["--memory-limit", "256MiB"]
    cluster = start_cluster(
        1, shards=1, replicas=1, token=secret, serve_arguments=small, prepare=proxies.attach
    )
    monkeypatch.setenv("EMBEDPS_TOKEN", secret if role == "secret" else token(cluster, role))
    with contextlib.ExitStack() as closing:
        reader, *writers = [closing.enter_context(worker(cluster)).table("wide", dim=64) for _ in range(5)]
        reader.pull(np.arange(5000))
        proxies.bytes_per_s = 100e3
        for table in writers:
            table.push(*wide(10))
        for _ in range(4):
            elapse(1, "the pace of the pulls")
            reader.pull(np.arange(5000), timeout=15)


def test_slow_pushes_that_give_way_to_a_quick_worker_are_saved_once(
    start_cluster: StartCluster, proxies: Proxies, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The quick worker pushes as much as the slow ones do, and its pulls are behind that."""
    small = ["--memory-limit", "256MiB"]
    cluster = start_cluster(
        1, shards=1, replicas=1, token=secrets.token_hex(32), serve_arguments=small, prepare=proxies.attach
    )
    monkeypatch.setenv("EMBEDPS_TOKEN", token(cluster, "train"))
    ids, gradients = wide(10)
    ones = np.ones_like(gradients)

    with contextlib.ExitStack() as closing:

        def join() -> embedps.Table:
            client = closing.enter_context(worker(cluster))
            return client.table("wide", dim=64, optimizer=embedps.SGD(lr=1), init=embedps.Zeros())

        slow = [join() for _ in range(5)]
        proxies.slow_down(100e3)
        pushes = [table.push(ids, ones) for table in slow]
        eventually(lambda: sum(wire.sent_bytes > 1e5 for wire in proxies.wires) >= 4, "the slow pushes")
        quick = join()
        quick.push(ids, ones).result(BOUND_S)
        assert (quick.pull(ids[:5000]) == -1).all()
        proxies.slow_down(None)
        for push in pushes:
            push.result(BOUND_S)
        eventually(lambda: (quick.pull(ids) == -6).all(), "each push to count once")


def test_a_push_that_drains_slowly_through_a_proxy_is_acknowledged(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    """The push takes 17 s, most of them in the buffers of the kernel and the proxy. Its bytes move all that
    time, so the client must not take the connection for dead after 10 s, each time anew."""
    cluster = start_cluster(1, shards=1, replicas=1, prepare=proxies.attach)
    with worker(cluster) as client:
        proxies.bytes_per_s = 150e3
        assert_all_are_saved([client], megabytes=2.4)


def test_a_push_that_keeps_a_slow_proxy_full_is_acknowledged(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    """The proxy has no room for over 4 s at a time. The kernel must not end the connection for that."""
    cluster = start_cluster(1, shards=1, replicas=1, prepare=proxies.attach)
    with worker(cluster) as client:
        proxies.bytes_per_s = 20e3
        assert_all_are_saved([client], megabytes=0.4)


def test_a_snapshot_ends_though_its_page_outlasts_every_timeout(
    start_cluster: StartCluster, proxies: Proxies, tmp_path: Path
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, prepare=proxies.attach)
    with worker(cluster) as client:
        assert_all_are_saved([client], megabytes=0.9)
    proxies.answer_bytes_per_s = 70e3
    cluster.run("snapshot", str(tmp_path / "snapshot"), "--timeout", "8s")
