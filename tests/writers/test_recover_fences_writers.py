"""No process that was fenced gets its name back from `recover`."""

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from snapshots import IDS, counts
from test_recover_after_restore import crash, write_checkpoints
from test_tombstones import IN_MEMORY
from token_holders import Holder

ONES = -np.ones((len(IDS), 1), np.float32)


@pytest.mark.filterwarnings("ignore::embedps.PushesLost")
def test_a_fenced_writer_stays_fenced_after_recover(start_cluster: StartCluster) -> None:
    """The checkpoints know only of the old process, which has not heard of the new one."""
    cluster = start_cluster(shards=2, init_arguments=IN_MEMORY)
    with Holder(cluster, None).connect("w") as old:
        table = old.table("t", 1)
        table.push(IDS, ONES, batch=0).result(PATIENCE_S)
        write_checkpoints(cluster)
        with Holder(cluster, None).connect("w") as new:
            crash(cluster)
            cluster.run("recover", "--yes")
            cluster.wait_healthy()
            with pytest.raises(embedps.Fenced):
                table.push(IDS, ONES, batch=1).result(PATIENCE_S)
            with pytest.raises(embedps.Fenced):
                new.resume(new.table("t"), timeout=PATIENCE_S)
    with Holder(cluster, None).connect("w") as restarted:
        table = restarted.table("t")
        assert (restarted.resume(table, timeout=PATIENCE_S), counts(table)) == (1, {1})
        table.push(IDS, ONES, batch=1).result(PATIENCE_S)
        assert counts(table) == {2}
