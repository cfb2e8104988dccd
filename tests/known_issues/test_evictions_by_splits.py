"""A split evicts rows of tables that are well below `max_rows`, and says nothing."""

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster


@pytest.mark.open_bug("A split can evict rows of a small table that is below its `max_rows`", always=False)
@pytest.mark.parametrize("shards", [128, 8], ids=["many", "control"])
def test_a_split_keeps_all_rows_or_is_refused(start_cluster: StartCluster, shards: int) -> None:
    cluster = start_cluster(1, shards=4, replicas=1)
    with cluster.connect() as client:
        sizes = {10_000: 8000, 2000: 1400, 1000: 500}
        for max_rows, rows in sizes.items():
            table = client.table(f"t{max_rows}", 4, lifetime=embedps.Lifetime(max_rows=max_rows))
            table.load(np.ones((rows, 4)), timeout=PATIENCE_S)

        def count() -> dict[int, int]:
            return {it: client.table(f"t{it}").stats(PATIENCE_S)["rows"] for it in sizes}

        assert count() == sizes
        cluster.run("split", "--shards", str(shards), check=False)
        assert count() == sizes
