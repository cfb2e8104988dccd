"""A shard must save pushes while a majority of its replicas work, however long a fault lasts.

Each test has a control, which differs in one thing and passes.
"""

import re
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, suppress

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from network import PORT, Network
from slow_disks import delayed, slow_syncs
from waiting import elapse

# Some fifty election timeouts.
OUTAGE_S = 20.0
# A sync that takes this long does not end within a test.
HUNG_S = 600.0
FEW_IDS = np.arange(10)


@pytest.fixture
def clients(start_cluster: StartCluster) -> Iterator[list[embedps.Client]]:
    """They are closed without waiting for their pushes."""
    clients: list[embedps.Client] = []
    yield clients
    for client in clients:
        with suppress(embedps.Error):
            client.close(timeout=0)


def open_table(cluster: Cluster, clients: list[embedps.Client], dim: int = 4) -> embedps.Table:
    clients.append(cluster.connect())
    return clients[-1].table("t", dim=dim, timeout=PATIENCE_S)


def assert_saved(
    cluster: Cluster, table: embedps.Table, ids: np.ndarray = FEW_IDS, within_s: float = OUTAGE_S
) -> None:
    try:
        table.push(ids, np.ones((len(ids), table.dim), np.float32), within_s).result(within_s)
        return
    except (TimeoutError, embedps.ShardUnavailable) as error:
        why = str(error)
    status = cluster.run("status", check=False).stdout
    pytest.fail(f"no push is saved for {within_s} s: {why}\n{status}", pytrace=False)


def cast(cluster: Cluster) -> list[Node]:
    """The leader of shard 0, and then its followers."""
    cluster.wait_settled()
    leader = cluster.leader(0)
    return [leader, *(node for node in cluster.nodes if node is not leader)]


@pytest.mark.parametrize("victim", ["leader", "follower"])
def test_a_leader_is_elected_though_one_disk_is_slow(
    start_cluster: StartCluster, clients: list[embedps.Client], victim: str
) -> None:
    """One follower's syncs take 0.7 s, and the leader dies. The two that are left must elect another.
    In the control the other follower dies instead, and pushes are saved on the same slow disk."""
    cluster = start_cluster(shards=1)
    table, (leader, slow, other) = open_table(cluster, clients), cast(cluster)
    with slow_syncs(slow, 0.7):
        for _ in range(20):
            assert_saved(cluster, table)
        (leader if victim == "leader" else other).kill()
        assert_saved(cluster, table)


@pytest.fixture
def mounted(start_cluster: StartCluster) -> Iterator[list[Node]]:
    """It ends these nodes, and unmounts their folders, before the cluster's folder is deleted."""
    nodes: list[Node] = []
    yield nodes
    for node in nodes:
        node.kill()
        subprocess.run(["umount", node.data], check=True)


@pytest.mark.isolated
@pytest.mark.parametrize("victim", ["leader", "follower"])
def test_a_leader_whose_disk_has_no_room_for_a_checkpoint_gives_way(
    start_cluster: StartCluster, mounted: list[Node], clients: list[embedps.Client], victim: str
) -> None:
    """The leader's disk has room for its log, but not for its next checkpoint, so the log reaches its limit.
    The other two disks are large, and pushes must go on. In the control the small disk is a follower's."""

    def give_a_disk(node: Node) -> None:
        node.data.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", node.data], check=True)
        mounted.append(node)

    cluster = start_cluster(shards=1, serve_arguments=["--log-limit", "16MiB"], prepare=give_a_disk)
    table, (leader, follower, _) = open_table(cluster, clients, dim=64), cast(cluster)
    small = leader if victim == "leader" else follower
    subprocess.run(["mount", "-o", "remount,size=150m", small.data], check=True)
    # The rows grow to 100 MB, and are then written once more.
    for ids in 2 * list(np.arange(400_000).reshape(-1, 4000)):
        assert_saved(cluster, table, ids)


@pytest.mark.parametrize("reboots", [True, False], ids=["rebooted", "crashed"])
def test_a_leader_with_a_hung_disk_gives_way_while_a_rebooted_follower_catches_up(
    start_cluster: StartCluster, clients: list[embedps.Client], reboots: bool
) -> None:
    """A follower has rebooted, has heard both others, and is fed from the leader's disk, which then hangs.
    The followers must elect the other. In the control the follower has only crashed."""
    cluster = start_cluster(shards=1, serve_arguments=["--memory-limit", "128MiB", "--log-limit", "1GiB"])
    table, (leader, follower, _) = open_table(cluster, clients, dim=64), cast(cluster)
    if reboots:
        follower.power_off()
    follower.kill()
    for _ in range(100):
        assert_saved(cluster, table, np.arange(4000))

    def applied() -> int:
        members = cluster.status()["shards"][0]["members"]
        return next(it["applied"] or 0 for it in members if it["node"] == follower.address)

    with ExitStack() as faults:
        # Slow reads only make the catching up last long enough to aim at.
        with delayed(leader, "log-reader", "pread64", 0.3):
            follower.start()
            eventually(lambda: applied() > 8, "the follower to be sent entries")
            faults.enter_context(slow_syncs(leader, HUNG_S))
            table.push(FEW_IDS, np.ones((len(FEW_IDS), table.dim), np.float32))
            elapse(1, "the time that reads stay slow after the disk hangs")
        assert_saved(cluster, table)


@pytest.mark.isolated
@pytest.mark.parametrize("has_entry", [True, False], ids=["with_entry", "without"])
def test_a_new_leader_whose_entries_do_not_get_through_gives_way(
    start_cluster: StartCluster, clients: list[embedps.Client], has_entry: bool
) -> None:
    """A's large packets are lost, as with a wrong MTU, and it is elected with a large entry that only it has.
    B and C must elect another. In the control it has no such entry, takes office, and is voted out."""
    network = Network()
    cluster = start_cluster(shards=1, prepare=network.attach)
    table, (a, *others) = open_table(cluster, clients, dim=64), cast(cluster)
    assert_saved(cluster, table)
    for node in others:
        node.pause()
    if has_entry:
        table.push(np.arange(50), np.ones((50, table.dim), np.float32))
    elapse(1, "the length of the pause")
    network.drop([a], others, "meta length gt 1400")
    for node in others:
        node.restart()
    assert_saved(cluster, table, np.arange(50))


@pytest.mark.isolated
@pytest.mark.parametrize("fault", ["hung", "dead"])
def test_three_sound_replicas_of_five_replace_a_leader_that_cannot_commit(
    start_cluster: StartCluster, clients: list[embedps.Client], fault: str
) -> None:
    """B's disk hangs, and the leader loses its links to D and E. C, D and E are sound and reach each other.
    They must elect a leader. In the control B is dead, which is the worse fault."""
    network = Network()
    cluster = start_cluster(5, shards=1, replicas=5, prepare=network.attach)
    table, (leader, b, _, d, e) = open_table(cluster, clients), cast(cluster)
    with ExitStack() as faults:
        if fault == "hung":
            faults.enter_context(slow_syncs(b, HUNG_S))
        else:
            b.kill()
        assert_saved(cluster, table)
        network.cut([leader], [d, e])
        assert_saved(cluster, table)


@pytest.mark.isolated
@pytest.mark.parametrize("victim", ["leader", "follower"])
def test_a_leader_that_cannot_get_the_map_gives_way(
    start_cluster: StartCluster, clients: list[embedps.Client], victim: str
) -> None:
    """Other nodes reach one node only over their busy connections, as when a firewall forgets idle ones.
    The shard's other two replicas are sound and have the new map, so a push to a new table must be saved."""
    network = Network()
    cluster = start_cluster(6, shards=2, prepare=network.attach)
    status = cluster.wait_settled()
    shard = next(
        it["id"] for it in status["shards"] if not {*status["catalog"]["replicas"]} & {*it["replicas"]}
    )
    leader = cluster.leader(shard)
    node = leader if victim == "leader" else next(it for it in cluster.replicas(shard) if it != leader)

    def received() -> dict[tuple[str, str], int]:
        command = [*node.wrapper, "ss", "--tcp", "--info", "--numeric", "--oneline", f"sport = {PORT}"]
        text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        found = re.findall(rf":{PORT} +(\S+):(\d+) .*bytes_received:(\d+)", text)
        return {(host, port): int(count) for host, port, count in found}

    elapse(2, "a rest, after which only steady traffic is left")
    before = received()
    elapse(2, "the span over which the traffic is counted")
    busy = [port for (host, port), count in received().items() if count > before.get((host, port), count)]
    network.drop(cluster.nodes, [node], f"tcp dport {PORT} tcp sport != {{ {', '.join(busy)} }}")
    assert_saved(cluster, open_table(cluster, clients, dim=1), np.arange(1000), within_s=30)


@pytest.mark.isolated
@pytest.mark.parametrize(("shards", "within_s"), [(1, 90), (16, 40)])
def test_a_rebooted_replica_gets_its_entries_from_a_node_whose_large_packets_are_lost(
    start_cluster: StartCluster, clients: list[embedps.Client], shards: int, within_s: float
) -> None:
    """B reboots, and may vote for no log that lacks A's large last entry. `status` must name A's links."""
    network = Network()
    cluster = start_cluster(shards=shards, prepare=network.attach)
    table, (a, b, c) = open_table(cluster, clients, dim=64), cast(cluster)
    assert_saved(cluster, table)
    network.drop([a], [b, c], "meta length gt 1400")
    for node in (b, c):
        node.pause()
    table.push(np.arange(50), np.ones((50, table.dim), np.float32))
    elapse(1, "the length of the pause")
    b.power_off()
    b.start()
    c.restart()
    assert_saved(cluster, table, within_s=within_s)
    named = f"large packets from {a.address}"
    eventually(lambda: named in cluster.run("status", check=False).stdout, "status names the links", 90)
