"""While the hot shard keeps changing, the catalog gives new nodes nothing."""

import time

import numpy as np
import pytest

from cluster import StartCluster


@pytest.mark.open_bug("Rebuilds and moves can stall or repeat", always=False)
@pytest.mark.parametrize("hot_shards", [2, 1], ids=["two_take_turns", "control_one_stays_hot"])
def test_new_nodes_get_replicas_beside_a_hot_shard(start_cluster: StartCluster, hot_shards: int) -> None:
    """Each shard gets 500 IDs of a pull, and the hot one 20,000. Another may become hot every 4 s."""
    cluster = start_cluster(3, shards=24)
    with cluster.connect() as client:
        table = client.table("rows", dim=4)
        ids = np.arange(600_000, dtype=np.uint64)
        steps = [
            np.union1d(ids[:12_000], ids[table.shard_of(ids) == shard][:20_000])
            for shard in range(hot_shards)
        ]
        began, added, pulls = time.monotonic(), [], 0
        while (elapsed := time.monotonic() - began) < 75:
            table.pull(steps[int(elapsed / 4) % hot_shards])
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
