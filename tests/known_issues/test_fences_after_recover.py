"""A writer's name stays with the process that took it last, also after `recover`."""

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from snapshots import IDS
from test_recover_after_restore import crash, write_checkpoints
from test_tombstones import IN_MEMORY
from token_holders import Holder


@pytest.mark.open_bug("`recover` can give a writer's name back to a fenced process")
@pytest.mark.filterwarnings("ignore::embedps.PushesLost")
def test_a_fenced_writer_stays_fenced_after_recover(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=2, init_arguments=IN_MEMORY)
    with Holder(cluster, None).connect("w") as old:
        table = old.table("t", 1)
        table.push(IDS, -np.ones((len(IDS), 1), np.float32), batch=0).result(PATIENCE_S)
        write_checkpoints(cluster)
        with Holder(cluster, None).connect("w") as new:
            crash(cluster)
            cluster.run("recover", "--yes")
            cluster.wait_healthy()
            with pytest.raises(embedps.Fenced):
                old.resume(table, timeout=PATIENCE_S)
            assert new.resume(new.table("t"), timeout=PATIENCE_S) == 1
