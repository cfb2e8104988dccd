"""The checkpoints that end a node's copies share one room for their pieces."""

from contextlib import ExitStack, suppress

import numpy as np

import embedps
from cluster import StartCluster, eventually
from process_memory import peak_mib
from slow_disks import delayed

LIMIT_MIB, DIM, BATCH = 256, 1024, 256


def test_a_node_stays_within_its_memory_while_it_is_rebuilt(start_cluster: StartCluster) -> None:
    """A node of a full cluster loses its disk. The new one writes checkpoints at 20 MB a second."""
    limit, memory = ["--memory-limit", f"{LIMIT_MIB}MiB"], ["--durability", "memory"]
    cluster = start_cluster(shards=72, serve_arguments=limit, init_arguments=memory)
    with suppress(embedps.PushError), cluster.connect() as client:
        table = client.table("t", DIM)
        for start in range(0, LIMIT_MIB * BATCH, BATCH):
            table.push(np.arange(start, start + BATCH), np.ones((BATCH, DIM), np.float32)).result()

    node, *others = cluster.nodes
    node.wipe()
    with ExitStack() as faults:
        # No copy may begin before the disk is slowed.
        for other in others:
            other.pause()
        node.start()
        faults.enter_context(delayed(node, "checkpoints", "pwritev", 0.05))
        for other in others:
            other.resume()
        eventually(lambda: node.log.read_text().count("the copy is complete") > 72, "all copies")

    peak = peak_mib(node, with_files=True)
    assert peak <= LIMIT_MIB, f"the rebuild took the node to {peak} MiB, past its limit of {LIMIT_MIB}"
