"""New nodes get replicas though the hot shard keeps changing."""

import time

import numpy as np
import pytest

from cluster import StartCluster


def test_new_nodes_get_replicas_beside_a_hot_shard(start_cluster: StartCluster) -> None:
    """Each shard gets 500 IDs of a pull, and the hot one 20,000. Two take turns every 4 s."""
    cluster = start_cluster(3, shards=24)
    with cluster.connect() as client:
        table = client.table("rows", dim=4)
        ids = np.arange(600_000, dtype=np.uint64)
        steps = [np.union1d(ids[:12_000], ids[table.shard_of(ids) == shard][:20_000]) for shard in range(2)]
        began, added, pulls = time.monotonic(), [], 0
        while (elapsed := time.monotonic() - began) < 75:
            table.pull(steps[int(elapsed / 4) % 2])
            pulls += 1
            time.sleep(0.02)
            if elapsed > 3 and len(added) < 3:
                added.append(cluster.add_node())
            lines = [line for node in added for line in node.log.read_text().splitlines()]
            if any("copying the shard" in line and "catalog" not in line for line in lines):
                print(f"the first copy began after {elapsed:.0f} s")
                return
        pytest.fail(
            f"three new nodes got no replica in 70 s and {pulls} "
            f"pulls:\n{cluster.run('status').stdout[:1500]}"
        )
