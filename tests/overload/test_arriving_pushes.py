"""The pushes that are still arriving are bounded, also for workers who hold the cluster's secret."""

import time
from contextlib import ExitStack, suppress

import numpy as np
import pytest

import embedps
from capped_links import limit_links, three_zones
from cluster import StartCluster
from intruder import token
from process_memory import peak_mib

LIMIT_MIB, SHARDS, WORKERS, ROWS = 256, 24, 200, 15_000
SECRET = "a secret that is long enough for this test"


def close(client: embedps.Client) -> None:
    with suppress(embedps.Error):
        client.close(timeout=0.01)


@pytest.mark.isolated
@pytest.mark.heavy
@pytest.mark.parametrize("has_secret", [True, False], ids=["secret", "train_token"])
def test_a_burst_of_pushes_on_a_full_link_stays_within_the_memory_limit(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, has_secret: bool
) -> None:
    """Each worker pushes 4 MB to a shard of one leader. The rows take three quarters of their room."""
    cluster, _ = three_zones(start_cluster, f"{LIMIT_MIB}MiB", shards=SHARDS, token=SECRET)
    monkeypatch.setenv("EMBEDPS_TOKEN", SECRET if has_secret else token(cluster, "train"))
    with ExitStack() as closing:
        clients = [cluster.connect() for _ in range(WORKERS)]
        for client in clients:
            closing.callback(close, client)
        tables = [client.table("hot", dim=64, optimizer=embedps.SGD(lr=1.0)) for client in clients]
        clients[0].table("cold", dim=64).load(np.ones((200_000, 64), np.float32))
        every_id = np.arange(2 * ROWS * SHARDS, dtype=np.uint64)
        led = [it["id"] for it in cluster.status()["shards"] if it["leader"] == cluster.nodes[0].address]
        ids = [every_id[tables[0].shard_of(every_id) == shard] for shard in led[:8]]
        gradients = np.ones((ROWS, 64), np.float32)
        for of_shard in ids:
            tables[0].push(of_shard[:ROWS], gradients).result()

        limit_links(cluster, 100)
        pushes = [
            table.push(ids[nth % len(ids)][nth : ROWS + nth], gradients) for nth, table in enumerate(tables)
        ]
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and not all(push.done() for push in pushes):
            time.sleep(1)
        outcomes = [push.exception() for push in pushes if push.done()]
        peak, refused = (
            max(peak_mib(node, with_files=True) for node in cluster.nodes),
            sum(error is not None for error in outcomes),
        )
        assert peak <= LIMIT_MIB and not refused, (
            f"pushes that were still arriving took a node to {peak} of its {LIMIT_MIB} MiB, "
            f"and {refused} were refused for memory though the rows have room"
        )
