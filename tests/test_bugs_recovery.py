"""An open bug of `init`. The test asserts the right behaviour."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Node, StartCluster, eventually


@pytest.mark.open_bug("A seed that restarts during `init` can help to found a second cluster", always=False)
def test_a_seed_that_restarts_during_init_founds_no_second_cluster(start_cluster: StartCluster) -> None:
    """A seed pledges itself to one `init`, and crashes before it has the map. That cluster then hangs.
    All nodes have the same three seeds, so a second `init` with that seed and the third must not succeed."""
    cluster = start_cluster(5, init_arguments=None)
    for node in cluster.nodes:
        node.wipe()
    host, seed, last_seed, late, new = sorted(cluster.nodes, key=lambda it: it.address)
    for node in cluster.nodes:
        node.join = ",".join(it.address for it in (host, seed, last_seed))
    for node in (host, seed, late):
        node.start()
    time.sleep(3)

    def init(node: Node) -> subprocess.CompletedProcess[str]:
        shape = ["--nodes", "3", "--shards", "1", "--timeout", "10"]
        return cluster.run("init", "--address", node.address, *shape, check=False)

    late.pause()
    with ThreadPoolExecutor() as pool:
        pool.submit(init, host)
        time.sleep(0.7)
        seed.kill()
        late.resume()
        eventually(lambda: "joined the cluster" in late.log.read_text(), "the first cluster", 10)
    host.pause()
    late.pause()
    for node in (seed, last_seed, new):
        node.start()
    second = init(seed)
    assert second.returncode, second.stdout
