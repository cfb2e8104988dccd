"""The end of an actor's call, however the actor runs its calls."""

import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually

ray = pytest.importorskip("ray")

from test_ray import RAY_TOKEN  # noqa: E402

# Ray gives its own processes only seconds to start.
pytestmark = pytest.mark.heavy

KINDS = "plain", "threaded", "async"


@pytest.fixture
def one_machine(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.setenv("RAY_USAGE_STATS_ENABLED", "0")
    monkeypatch.setenv("RAY_AUTH_TOKEN", RAY_TOKEN)
    small = {"num_cpus": 1, "object_store_memory": 80 << 20, "include_dashboard": False}
    ray.init(address="local", _node_ip_address="127.0.0.2", **small)
    yield
    ray.shutdown()


def start_trainers(address: str, table: str, kinds: Iterable[str] = KINDS) -> dict[str, Any]:
    class Trainer:
        def __init__(self) -> None:
            self.table = embedps.connect(address, 90).table(table, dim=1)
            self.pool, self.failures = ThreadPoolExecutor(1), 0

        def train(self) -> None:
            self.table.push(np.arange(10), np.ones((10, 1), np.float32))

        def train_on_a_thread(self) -> None:
            self.pool.submit(self.train).result()

        def train_on_and_on(self) -> None:
            def loop() -> None:
                while True:
                    try:
                        self.train()
                        self.table.pull([0])
                    except embedps.Error:
                        self.failures += 1
                    time.sleep(0.05)

            threading.Thread(target=loop, daemon=True).start()

        def poll(self) -> int:
            return self.failures

    class AsyncTrainer(Trainer):
        async def makes_it_async(self) -> None: ...

    classes = {
        "plain": ray.remote(Trainer),
        "threaded": ray.remote(Trainer).options(max_concurrency=4),
        "async": ray.remote(AsyncTrainer),
    }
    trainers = {kind: classes[kind].remote() for kind in kinds}
    ray.get([it.train.remote() for it in trainers.values() for _ in range(8)], timeout=PATIENCE_S)
    return trainers


def silent(calls: dict[str, Any]) -> list[str]:
    """Those that return as if their pushes were saved."""

    def returns(call: Any) -> bool:
        try:
            ray.get(call, timeout=2 * PATIENCE_S)
        except embedps.PushUnconfirmed:
            return False
        return True

    return [kind for kind, call in calls.items() if returns(call)]


@pytest.mark.parametrize("fault", ["a refusal", "an outage"])
def test_a_call_fails_if_its_push_is_not_saved(
    start_cluster: StartCluster, request: pytest.FixtureRequest, fault: str
) -> None:
    cluster = start_cluster(1, replicas=1)
    request.getfixturevalue("one_machine")
    trainers, with_pools = (start_trainers(cluster.address, it) for it in "tu")
    polled = start_trainers(cluster.address, "u", ["plain"])["plain"]
    ray.get(polled.train_on_and_on.remote(), timeout=PATIENCE_S)
    if fault == "a refusal":
        with cluster.connect() as client:
            client.drop_table("t")
            client.drop_table("u")
        eventually(lambda: ray.get(polled.poll.remote(), timeout=PATIENCE_S), "the thread to be told")
    else:
        cluster.nodes[0].pause()
    calls = {kind: it.train.remote() for kind, it in trainers.items()}
    calls |= {f"{kind}, on a thread": it.train_on_a_thread.remote() for kind, it in with_pools.items()}
    # A thread that goes on is told by itself.
    assert silent(calls | {"polled": polled.poll.remote()}) == ["polled"]
    if fault == "an outage":
        cluster.nodes[0].resume()
        assert silent({kind: it.train.remote() for kind, it in trainers.items()}) == list(trainers)
        with cluster.connect() as client:
            assert client.table("t").pull(np.arange(1), PATIENCE_S) == -30
