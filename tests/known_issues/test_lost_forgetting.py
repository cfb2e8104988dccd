"""`recover` can bring back the position of a name that was forgotten and used again."""

from contextlib import suppress

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from test_recover_plans import counts
from test_writers_after_loss import as_writer, push


@pytest.mark.open_bug("`recover` can undo a `forget_writer`", always=False)
def test_a_reused_name_skips_no_batch_after_recover_from_a_checkpoint(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, init_arguments=["--durability", "memory"])
    (node,) = cluster.nodes
    with as_writer(cluster) as client:
        for batch in range(5):
            push(counts(client), batch)
    node.stop()
    node.start()
    cluster.wait_healthy()
    with cluster.connect() as client:
        client.forget_writer("w")
    with as_writer(cluster) as client:
        push(counts(client), 0)
    node.kill()
    node.start()
    eventually(lambda: "embedps recover" in str(cluster.status().get("problems")), "the advice to recover")
    cluster.run("recover", "--yes")
    cluster.wait_healthy()
    # To block the writer would be right too.
    with as_writer(cluster) as client, suppress(embedps.Error):
        assert client.resume(counts(client), timeout=PATIENCE_S) <= 1
