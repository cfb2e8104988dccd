"""The gateway beside paused nodes and dead shards."""

import secrets
from contextlib import ExitStack
from pathlib import Path
from threading import Timer

import numpy as np
import pytest

from cluster import PATIENCE_S, Cluster, StartCluster
from gateway import Failure, Ranker, start_gateway
from intruder import Authority
from waiting import elapse

SECRET = secrets.token_hex(32)


def code(ranker: Ranker, key: int = 7, timeout: float = PATIENCE_S) -> str:
    try:
        ranker.lookup({"t": [key]}, timeout=timeout)
    except Failure as failure:
        return str(failure)
    return "OK"


def create(cluster: Cluster) -> np.ndarray:
    """Returns the shards of the first IDs."""
    with cluster.connect() as client:
        return client.table("t", dim=256).shard_of(np.arange(100))


def test_calls_that_wait_for_a_dead_shard_leave_room_for_the_others(start_cluster: StartCluster) -> None:
    """The waiting calls ask only for ID 0, and have no answer that they could read."""
    cluster = start_cluster(6, shards=2)
    shards, catalog = create(cluster), set(cluster.status()["catalog"]["replicas"])
    dead, sound = cluster.replicas(shards[0]), int(np.flatnonzero(shards != shards[0])[0])
    with (
        start_gateway(cluster.environment, "--max-response=1MiB") as gateway,
        gateway.ranker() as ranker,
        ExitStack() as calls,
    ):
        assert code(ranker, sound) == "OK"
        for node in sorted(dead, key=lambda it: it.address in catalog)[:2]:
            node.kill()
        elapse(1, "longer than a read lease")
        for _ in range(8):
            calls.enter_context(gateway.unread_lookup("t", 1024))
        elapse(5, "the time that these calls have waited")
        assert code(ranker, sound) == "OK", "a lookup of a sound shard fails because another shard is down"
        assert ranker.seconds < 5, "it has waited behind the calls for the dead shard"


def test_an_expired_token_is_called_so(start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    """Within the deadline, though a node is paused."""
    monkeypatch.setenv("EMBEDPS_TOKEN", SECRET)
    create(cluster := start_cluster(token=SECRET))
    with start_gateway(cluster.environment) as gateway, gateway.ranker() as ranker:
        ranker.call("Check", {})
        tokens = [
            cluster.run("token", "--role=read", f"--prefix=t{nth}.", "--expires=1s").stdout.strip()
            for nth in range(5)
        ]
        elapse(3, "longer than the tokens' lifetime")
        cluster.nodes[2].pause()
        # On a machine that stalls, a deadline can pass before the answer arrives. Each token is checked anew.
        codes = []
        for ranker.token in tokens:
            codes.append(code(ranker, timeout=2).partition(":")[0])
        assert codes.count("Unauthenticated") >= 4 and set(codes) <= {"Unauthenticated", "DeadlineExceeded"}


def test_sigterm_lets_a_call_finish(start_cluster: StartCluster) -> None:
    """The call's deadline and the gateway's --timeout are both far longer than the outage."""
    create(cluster := start_cluster(1, shards=1, replicas=1))
    with start_gateway(cluster.environment) as gateway, gateway.ranker() as ranker:
        assert code(ranker) == "OK"
        cluster.nodes[0].pause()
        timers = [Timer(1, gateway.process.terminate), Timer(14, cluster.nodes[0].resume)]
        for timer in timers:
            timer.start()
        outcome = code(ranker)
        for timer in timers:
            timer.join()
        assert outcome == "OK" or "shard 0" in outcome, "the gateway has exited in the middle of a call"


def test_an_expired_certificate_replaces_no_valid_one(start_cluster: StartCluster, tmp_path: Path) -> None:
    """A node keeps its old certificate in this case."""
    create(cluster := start_cluster(1, shards=1, replicas=1))
    own = (authority := Authority(tmp_path / "authority")).issue(tmp_path / "own")
    tls = [f"--tls-cert={own}/node.pem", f"--tls-key={own}/node.key"]
    with start_gateway(cluster.environment, "--anonymous", *tls) as gateway:
        with gateway.ranker(f"-ca={own}/ca.pem") as ranker:
            assert code(ranker) == "OK"
        authority.sign_again(own, -1)
        elapse(5, "a watch that it takes no expired certificate")
        with gateway.ranker(f"-ca={own}/ca.pem") as ranker:
            assert code(ranker) == "OK", "the gateway has given up its valid certificate for an expired one"
