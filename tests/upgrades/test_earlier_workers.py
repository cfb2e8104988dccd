"""Level 1 is what release 0.3.0 speaks."""

import struct

from cluster import StartCluster
from intruder import AS_OWNER
from raw import Raw

# A request for a page of rows, as that release encodes it.
SCAN = bytes.fromhex("12000000000001000000000000000211000000000000")


def test_a_scan_of_the_earlier_release_gets_a_reply(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1, shards=1)
    with Raw(cluster.nodes[0], cluster.secret, AS_OWNER) as worker:
        worker.socket.sendall(struct.pack("<I", len(SCAN)) + SCAN)
        assert worker.replies.read(4), "the node cannot parse it, and has hung up"
