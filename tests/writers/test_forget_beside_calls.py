"""`forget_writer` notices a `recover` during its call, whatever else its client is asked meanwhile."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import embedps
from cluster import PATIENCE_S, StartCluster
from test_tombstones import counts, held, train
from waiting import elapse


def test_a_forgotten_names_next_job_skips_no_batch(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=2, replicas=1)
    (first,), (second,) = cluster.replicas(0), cluster.replicas(1)
    train(cluster, "w", 5)
    old_disk = first.save_disk()
    first.start()
    cluster.wait_healthy()
    with cluster.connect() as operator, ThreadPoolExecutor() as pool:
        # The second shard fails between two of the call's rounds.
        operator.writers()
        first.pause()
        forgetting = pool.submit(operator.forget_writer, "w", 3 * PATIENCE_S)
        elapse(0.5, "the call's head start")
        second.kill()
        first.resume()
        elapse(2, "the time that the first shard is back")
        first.restore_disk(old_disk)
        first.start()
        elapse(2, "the time before the operator acts")
        cluster.run("recover", "--force", "0", "--yes", "--timeout", "10", check=False)
        with suppress(embedps.ShardUnavailable):
            operator.writers(3)
        second.start()
        forgetting.result()
        train(cluster, "w", 3)
        assert held(counts(operator)) == [8]
