"""With O_DIRECT, Linux passes on the error of the block layer. For a bad sector that is ENODATA, not EIO."""

from contextlib import suppress

import pytest

import embedps
from cluster import Node, StartCluster
from test_deleting import IDS, add, failing_reads
from waiting import elapse

ERRORS = {"damaged-file-system": "EUCLEAN", "bad-sector": "ENODATA", "failed-integrity-check": "EILSEQ"}


def restart_with_a_bad_checkpoint(node: Node, shard: int, error: str) -> None:
    node.kill()
    node.wrapper = [it.replace("error=EIO", f"error={error}") for it in failing_reads(node, "1", str(shard))]
    with suppress(AssertionError):  # It has exited.
        node.start()


@pytest.mark.parametrize("error", ERRORS.values(), ids=ERRORS)
def test_a_bad_sector_costs_one_replica_and_not_the_node(start_cluster: StartCluster, error: str) -> None:
    """Two nodes each have one bad sector, in the checkpoints of different shards.
    So each shard keeps a sound majority, and two of the four have no damage at all."""
    cluster = start_cluster()
    add(cluster, 3)
    for shard, node in enumerate(cluster.nodes[:2]):
        restart_with_a_bad_checkpoint(node, shard, error)
    elapse(3, "a watch that no node exits")
    ends = [node.log.read_text().splitlines()[-1] for node in cluster.nodes if not node.is_running()]
    try:
        with cluster.connect() as client:
            assert set(client.table("counts", timeout=20).pull(IDS, 20).ravel().tolist()) == {3}
    except embedps.ShardUnavailable as outage:
        pytest.fail(f"{len(ends)} nodes have exited over one checkpoint each: {ends}\n{outage}")
