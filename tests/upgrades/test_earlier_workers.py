"""Workers of release 0.4.0 are served. Those of 0.3.0 are refused, and so are its nodes."""

import struct

import pytest

from cluster import StartCluster, eventually
from intruder import AS_OWNER, AS_PEERS, OPENING_BYTES, WIRE_VERSION, receive
from raw import Raw

# A request for a page of one table's rows, in the first layout, as release 0.4.0 encodes it.
SCAN = bytes.fromhex("12000000000001000000000000000211000000000000")


def test_a_scan_of_the_earlier_release_gets_a_reply(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1, shards=1)
    with Raw(cluster.nodes[0], cluster.secret, AS_OWNER) as worker:
        worker.socket.sendall(struct.pack("<I", len(SCAN)) + SCAN)
        assert worker.replies.read(4), "the node cannot parse it, and has hung up"


@pytest.mark.parametrize("claim", [AS_OWNER, AS_PEERS[0]], ids=["worker", "node"])
def test_release_0_3_0_is_refused_and_the_log_names_the_upgrade_step(start_cluster, claim) -> None:
    (node,) = start_cluster(1, replicas=1, shards=1).nodes
    with node.dial() as old:
        old.sendall(b"embedps\0" + struct.pack("<I32x5HBH", WIRE_VERSION, 1, 1, 0, 1, 1, claim, 0))
        # That release gives up at once on another version.
        assert receive(old, OPENING_BYTES) == b"embedps\0" + struct.pack("<I", WIRE_VERSION + 1)
    eventually(lambda: "0.4.0, and run `embedps upgrade finalize`" in node.log.read_text(), "the complaint")
