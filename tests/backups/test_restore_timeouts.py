"""A restore keeps its timeout, even where that leaves its outcome in doubt."""

import threading
import time
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from proxies import Proxies, proxies
from raw import var
from snapshots import count

__all__ = ["proxies"]  # fixtures

# A request's empty epoch, and then the variants of `Op::Restore(RestoreStep::Replace)`.
LAST_STEP = bytes(8) + var(20, 8)


@pytest.mark.heavy
def test_a_restore_keeps_its_timeout_in_its_last_step(
    start_cluster: StartCluster, proxies: Proxies, tmp_path: Path
) -> None:
    cluster = start_cluster(1, replicas=1, shards=1, prepare=proxies.attach)
    is_finishing, paused = threading.Event(), list[float]()
    with cluster.connect() as client:
        count(client.table("t", 1)).result(PATIENCE_S)
        client.snapshot(tmp_path / "snapshot").result(PATIENCE_S)

        def pause(request: bytes) -> None:
            if not paused and is_finishing.is_set():
                cluster.nodes[0].pause()
                paused.append(time.monotonic())
            if LAST_STEP in request:
                is_finishing.set()

        proxies.on_request = pause
        # On a busy machine, an earlier step may run out of time.
        while not paused:
            with pytest.raises(embedps.Error) as raised:
                client.restore(tmp_path / "snapshot", timeout=1)
        took = time.monotonic() - paused[0]
        cluster.nodes[0].resume()
    assert took < 3, f"with a timeout of 1 s, it waited for {took:.1f} s, and said: {raised.value}"
