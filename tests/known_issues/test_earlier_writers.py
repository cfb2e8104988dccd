"""A worker of release 0.4.0 takes a writer's name while the catalog is down."""

import pytest

from cluster import StartCluster, eventually
from intruder import AS_OWNER
from raw import Raw, frame, text, var
from test_recover_plans import shard_apart_from_the_catalog

WRITERS, TAKE = 25, 2
# The variant of `Decline` that such a worker reports as "the replica is catching up".
BEHIND = 4


@pytest.mark.open_bug("A named writer of 0.4.0 gets a misleading error while the catalog is down")
def test_a_name_that_waits_for_the_catalog_is_not_blamed_on_a_replica(start_cluster: StartCluster) -> None:
    cluster = start_cluster(6, shards=2)
    shard = shard_apart_from_the_catalog(cluster)
    leader = cluster.leader(shard)
    for address in cluster.status()["catalog"]["replicas"]:
        cluster.node(address).kill()
    take = frame(var(WRITERS, shard, TAKE) + text("w") + var(1, 0), shards=2)
    with Raw(leader, cluster.secret, AS_OWNER) as worker:

        def decline() -> bytes:
            worker.socket.sendall(take)
            reply = worker.receive()
            return reply.rest if reply.kind is None else b""

        assert eventually(decline, "the shard to miss the catalog")[0] != BEHIND
