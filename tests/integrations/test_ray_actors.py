"""The end of an actor's call, however the actor runs its calls."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

ray = pytest.importorskip("ray")

from test_ray import RAY_TOKEN  # noqa: E402

# Ray gives its own processes only seconds to start.
pytestmark = pytest.mark.heavy


@pytest.fixture
def one_machine(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.setenv("RAY_USAGE_STATS_ENABLED", "0")
    monkeypatch.setenv("RAY_AUTH_TOKEN", RAY_TOKEN)
    small = {"num_cpus": 1, "object_store_memory": 80 << 20, "include_dashboard": False}
    ray.init(address="local", _node_ip_address="127.0.0.2", **small)
    yield
    ray.shutdown()


def start_trainers(address: str) -> dict[str, Any]:
    class Trainer:
        def __init__(self) -> None:
            self.table = embedps.connect(address, 90).table("t", dim=1)
            self.pool = ThreadPoolExecutor(1)

        def train(self) -> None:
            self.table.push(np.arange(10), np.ones((10, 1), np.float32))

        def train_on_a_thread(self) -> None:
            self.pool.submit(self.train).result()

    class AsyncTrainer(Trainer):
        async def makes_it_async(self) -> None: ...

    trainers = {
        "plain": ray.remote(Trainer).remote(),
        "threaded": ray.remote(Trainer).options(max_concurrency=4).remote(),
        "async": ray.remote(AsyncTrainer).remote(),
    }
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
    trainers = start_trainers(cluster.address)
    if fault == "a refusal":
        with cluster.connect() as client:
            client.drop_table("t")
    else:
        cluster.nodes[0].pause()
    assert silent({kind: it.train.remote() for kind, it in trainers.items()}) == []
    if fault == "an outage":
        cluster.nodes[0].resume()
        assert silent({kind: it.train.remote() for kind, it in trainers.items()}) == list(trainers)
        with cluster.connect() as client:
            assert client.table("t").pull(np.arange(1), PATIENCE_S) == -30
