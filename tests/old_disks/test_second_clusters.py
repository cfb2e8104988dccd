"""Former members return, or `init` runs again. Neither makes a second cluster beside one in reach."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from network import PORT
from scenario import assert_holds
from test_names import Hosts
from test_recover_plans import reboot_onto, values
from test_repairs import add, counts
from waiting import elapse

IDS = np.arange(1000)
SHORT_GRACE = ["--grace", "2s"]


def replace_all_nodes(cluster: Cluster) -> tuple[dict[Node, Path], list[Node]]:
    """As docs/operations.md says: grow, drain, stop, and name other nodes in `--join`. Every row is then 2.
    Returns the former nodes' disks from when every row was 1, and the present nodes."""
    former = list(cluster.nodes)
    add(cluster, 1)
    cluster.verify()
    old_disks = {node: node.save_disk() for node in former}
    cluster.start()
    cluster.wait_healthy()
    present = [cluster.add_node() for _ in former]
    eventually(lambda: len(cluster.status()["nodes"]) == 6, "the new nodes")
    for node in former:
        cluster.run("drain", node.address)
    for node in former:
        node.join = cluster.address
        node.stop()
    cluster.address = cluster.environment["EMBEDPS_ADDRESS"] = ",".join(node.address for node in present)
    for node in present:
        node.stop()
        node.start()
        cluster.wait_healthy()
    add(cluster, 1)
    return old_disks, present


def test_former_members_that_have_left_the_list_serve_no_old_rows(start_cluster: StartCluster) -> None:
    """Three drained nodes return on old disks, on a sound network, after they have left the list of nodes.
    A worker that still has their addresses must get the present rows or an error."""
    cluster = start_cluster(shards=1, init_arguments=SHORT_GRACE)
    first_address = cluster.address
    old_disks, _ = replace_all_nodes(cluster)
    eventually(lambda: len(cluster.status()["nodes"]) == 3, "the former nodes to leave the list")
    reboot_onto(old_disks)
    elapse(15, "the time that the former members are back")
    with suppress(embedps.ShardUnavailable, embedps.ConnectError), embedps.connect(first_address) as client:
        assert set(client.table("counts").pull(IDS, timeout=10).flat) == {2}


def test_former_members_that_took_no_push_halt_nothing(start_cluster: StartCluster) -> None:
    """Three drained nodes return on old disks while the present ones hang for 5 s. They take no push.
    Nothing is lost on either side, so the shard and the catalog must go on without `recover`."""
    cluster = start_cluster(shards=1)
    old_disks, present = replace_all_nodes(cluster)
    for node in present:
        node.pause()
    reboot_onto(old_disks)
    elapse(5, "the time that only the former members run")
    for node in present:
        node.resume()
    elapse(6, "a watch that no group halts")
    status = cluster.status()
    assert not any(it["halted"] for it in [*status["shards"], status["catalog"]]), status["problems"]
    assert values(cluster, timeout=20) == {2}


def test_init_right_after_a_sole_seed_has_returned_empty_makes_no_second_cluster(
    start_cluster: StartCluster,
) -> None:
    """A sole seed returns with a new disk, beside two new nodes, and a script runs `init` as it did at first.
    The cluster runs and can reach the seed, so `init` must be refused, however soon it comes."""
    cluster = start_cluster(4, init_arguments=None)
    seed, *rest = cluster.nodes
    for node in cluster.nodes:
        node.wipe()
        node.join = seed.address
    cluster.start()
    cluster.init()
    add(cluster, 1)
    seed.wipe()
    cluster.prepare = lambda node: setattr(node, "join", seed.address)
    for _ in range(2):
        cluster.add_node()
    # Without this pause of a second, `init` wins the race in about half of all runs.
    for node in rest:
        node.pause()
    seed.start()
    with ThreadPoolExecutor() as pool:
        again = ["init", "--address", seed.address, "--nodes", "3", "--shards", "4", "--timeout", "30"]
        init = pool.submit(cluster.run, *again, check=False)
        elapse(1, "the time that the other nodes stay paused")
        for node in rest:
            node.resume()
    with embedps.connect(seed.address, timeout=PATIENCE_S) as client:
        read = set(counts(client).pull(IDS, timeout=PATIENCE_S).flat)
    assert init.result().returncode and read == {1}, (init.result().stdout.splitlines()[:1], read)


@pytest.mark.isolated
def test_two_inits_behind_one_service_name_make_one_cluster(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The only seed is a name for all six nodes. Three are up for one `init`, and the others for another.
    Neither half is a majority of the addresses behind that name, so at most one `init` may succeed."""
    hosts, service = Hosts(tmp_path), f"service:{PORT}"

    def prepare(node: Node) -> None:
        hosts.attach(node)
        node.join = service

    cluster = start_cluster(6, init_arguments=None, prepare=prepare)
    for node in cluster.nodes:
        node.wipe()
    made = 0
    for half in (cluster.nodes[:3], cluster.nodes[3:]):
        for node in half:
            node.start()
        init = ["init", "--address", service, "--nodes", "3", "--shards", "1", "--timeout", "15"]
        made += cluster.run(*init, check=False).returncode == 0
        for node in half:
            node.kill()
    assert made <= 1


def test_a_drained_node_with_an_empty_folder_joins_the_cluster_that_its_join_names(
    start_cluster: StartCluster,
) -> None:
    """A node is drained and its folder deleted. Within the grace period it is started for a new cluster.
    It must wait for that cluster's `init`, and not be called back by the old one."""
    old, new = start_cluster(4), start_cluster(2, init_arguments=None)
    node = old.nodes[3]
    old.run("drain", node.address)
    node.stop()
    node.wipe()
    old.address = old.environment["EMBEDPS_ADDRESS"] = ",".join(it.address for it in old.nodes[:3])
    node.join = new.address
    node.start()
    elapse(5, "the time that both clusters can reach the node")
    done = new.run("init", "--nodes", "3", "--shards", "1", "--timeout", "15", check=False)
    taken = {it["address"]: it["replicas"] for it in old.status()["nodes"] if it["address"] in new.address}
    assert not taken, f"the old cluster has put so many replicas on the new one's nodes: {taken}"
    assert done.returncode == 0, done.stderr


def test_a_seed_that_restarts_during_init_founds_no_second_cluster(start_cluster: StartCluster) -> None:
    """A seed pledges itself to one `init`, and crashes before it has the map. That cluster then hangs.
    All nodes have the same three seeds, so a second `init` with that seed and the third must not succeed."""
    cluster = start_cluster(5, init_arguments=None)
    host, seed, last_seed, late, new = sorted(cluster.nodes, key=lambda it: it.address)
    for node in cluster.nodes:
        node.join = ",".join(it.address for it in (host, seed, last_seed))

    def init(node: Node) -> subprocess.CompletedProcess[str]:
        shape = ["--nodes", "3", "--shards", "1", "--timeout", "10"]
        return cluster.run("init", "--address", node.address, *shape, check=False)

    def forms_without_the_seed() -> bool:
        """Not if the seed is killed before it has synced its pledge, which nothing shows."""
        for node in cluster.nodes:
            node.wipe()
        known = len(late.log.read_text())
        for node in (host, seed, late):
            node.start()
        elapse(3, "the time that the nodes have to meet")
        late.pause()
        with ThreadPoolExecutor() as pool:
            pool.submit(init, host)
            elapse(0.7, "the head start of the first init")
            seed.kill()
            late.resume()
        return "joined the cluster" in late.log.read_text()[known:]

    eventually(forms_without_the_seed, "the first cluster")
    host.pause()
    late.pause()
    for node in (seed, last_seed, new):
        node.start()
    second = init(seed)
    assert second.returncode, second.stdout


def test_a_mark_that_was_copied_with_its_disk_proves_nothing(tmp_path: Path) -> None:
    assert_holds("one-copied-mark", tmp_path)
