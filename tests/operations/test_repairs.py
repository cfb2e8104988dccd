"""Repairs and drains come to an end, and `status` says truly whether a node can be spared."""

import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from barriers import steady_leader, steady_leaders
from cluster import PATIENCE_S, PROGRAM, Cluster, Node, StartCluster, eventually
from network import Network, shell
from proxies import Proxies
from proxies import proxies as proxies
from test_machines import Disk
from test_machines import disks as disks
from test_recover_plans import values
from waiting import elapse

IDS = np.arange(1000)
SHORT_GRACE = ["--grace", "2s"]


def counts(client: embedps.Client, name: str = "counts", dim: int = 1) -> embedps.Table:
    return client.table(
        name, dim=dim, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros(), timeout=PATIENCE_S
    )


def add(cluster: Cluster, pushes: int, ids: np.ndarray = IDS, dim: int = 1) -> None:
    """Adds 1 to each row so many times, and returns once all of that is acknowledged."""
    with cluster.connect() as client:
        table = counts(client, dim=dim)
        for _ in range(pushes):
            table.push(ids, -np.ones((len(ids), dim), np.float32), PATIENCE_S).result(PATIENCE_S)


def a_dies_and_later_b_reboots(a: Node, b: Node, c: Node) -> None:
    a.wipe()
    # The two go on without it for several grace periods.
    add(b.cluster, 1, IDS + len(IDS))
    elapse(15, "several grace periods")
    b.stop()
    b.power_off()
    b.start()


@pytest.mark.parametrize("fault", [a_dies_and_later_b_reboots])
def test_two_of_three_nodes_with_intact_disks_serve(
    start_cluster: StartCluster, fault: Callable[[Node, Node, Node], None]
) -> None:
    """One node is gone for good. The other two run, reach each other, and have all that they ever synced.
    They are a majority, so the shards must serve without an operator."""
    cluster = start_cluster(shards=2, init_arguments=SHORT_GRACE)
    add(cluster, 3)
    fault(*cluster.nodes)
    try:
        assert values(cluster, timeout=30) == {3}
    except embedps.ShardUnavailable as error:
        pytest.fail(f"{error}\n{cluster.status()['problems']}")


def test_shards_that_wait_for_recover_hold_up_no_other_repair(start_cluster: StartCluster) -> None:
    """Two nodes of one zone die. The shards of one also see a reboot, and wait for an operator.
    The other's shards have a leader and room in that zone, so they must be repaired all the same."""
    zones = iter("abc" * 3)
    cluster = start_cluster(
        9,
        shards=12,
        init_arguments=["--grace", "4s"],
        prepare=lambda it: it.arguments.extend(["--zone", next(zones)]),
    )
    status = cluster.wait_settled()
    zone_of = {node["address"]: node["zone"] for node in status["nodes"]}
    sets = {frozenset(it["replicas"]) for it in status["shards"]} - {frozenset(status["catalog"]["replicas"])}
    stuck, working = ([cluster.node(it) for it in sorted(nodes, key=zone_of.__getitem__)] for nodes in sets)
    wanted = [it["id"] for it in status["shards"] if working[0].address in it["replicas"]]

    stuck[0].wipe()
    stuck[1].power_off()
    stuck[1].start()
    elapse(1, "the time between the two losses")
    working[0].wipe()

    def is_repaired() -> bool:
        return all(cluster.status()["shards"][it]["healthy"] for it in wanted)

    elapse(4, "longer than the grace period")
    eventually(is_repaired, "the repair of the shards that have a leader", timeout=40)


def test_a_dead_node_is_given_up_though_the_catalogs_leader_keeps_restarting(
    start_cluster: StartCluster,
) -> None:
    """One node is dead. Another, which the catalog prefers as its leader, crashes once in each grace period.
    The dead one has been silent for five of them, so its replicas must have been rebuilt."""
    cluster = start_cluster(6, init_arguments=["--grace", "8s"])
    status = cluster.wait_settled()
    flaky = cluster.node(status["catalog"]["target"][0])
    dead = next(node for node in cluster.nodes if node.address not in status["catalog"]["replicas"])
    dead.wipe()
    for _ in range(6):
        flaky.restart()
        elapse(7, "the time between restarts, just under a grace period")
    left = [it["id"] for it in cluster.status()["shards"] if dead.address in it["replicas"]]
    assert not left, dead.status()["state"]


def test_a_node_that_dies_whenever_it_loads_its_rows_is_replaced(start_cluster: StartCluster) -> None:
    """As one does whose container has too little memory. No pushes come, and it is never away for long."""

    def resident_mib() -> float:
        assert victim.process is not None
        return int(Path(f"/proc/{victim.process.pid}/statm").read_text().split()[1]) * 4096 / 2**20

    def is_replaced() -> bool:
        status = cluster.status()
        return all(victim.address not in it["replicas"] and not it["missing"] for it in status["shards"])

    cluster = start_cluster(5, shards=5, init_arguments=["--grace", "6s"])
    with cluster.connect() as client:
        table = client.table("t", 256)
        for ids in np.array_split(np.arange(400_000), 50):
            table.push(ids, np.ones((len(ids), 256), np.float32), PATIENCE_S).result(PATIENCE_S)
    victim, deadline = cluster.replicas(0)[0], time.monotonic() + 60
    while time.monotonic() < deadline:
        victim.kill()
        time.sleep(2)
        if is_replaced():
            return
        victim.start()
        while resident_mib() < 100 and time.monotonic() < deadline:
            time.sleep(0.002)
    assert is_replaced(), "after ten grace periods its shards still have two replicas"


def test_of_two_drains_at_once_that_leave_too_few_nodes_one_is_refused(start_cluster: StartCluster) -> None:
    """Two of four nodes are drained at the same moment, and three must remain.
    One drain must be refused and the other end, as when they come one after the other."""
    cluster = start_cluster(4)
    cluster.wait_settled()
    elapse(3, "longer than a new catalog takes to know who is up")
    steady_leaders(cluster)
    for _ in range(5):
        commands = ([PROGRAM, "drain", node.address] for node in cluster.nodes[2:])
        drains = [subprocess.Popen(command, env=cluster.environment) for command in commands]
        try:
            eventually(lambda: all(it.poll() is not None for it in drains), "both drains to end", timeout=30)  # noqa: B023
            assert sorted(drain.returncode for drain in drains) == [0, 1]
        finally:
            for drain in drains:
                drain.kill()
                drain.wait()
        for node in cluster.nodes[2:]:
            cluster.run("drain", "--undo", node.address)
        elapse(2, "the time between rounds of drains")
        cluster.wait_settled()


@pytest.mark.isolated
@pytest.mark.parametrize("fault", ["hung_disk", "two_nodes_cannot_reach_each_other"])
def test_while_status_says_healthy_any_one_node_may_be_stopped(
    start_cluster: StartCluster,
    disks: dict[Node, Disk],
    fault: str,
) -> None:
    """A fault begins while no pushes come, and has lasted for five grace periods.
    Either `status` tells of it, or the rule of docs/operations.md holds, and another node may be stopped."""
    network = Network()

    def prepare(node: Node) -> None:
        network.attach(node)
        if fault == "hung_disk":
            disks[node] = Disk(node)

    cluster = start_cluster(
        shards=1, serve_arguments=["--log-limit", "4MiB"], init_arguments=["--grace", "3s"], prepare=prepare
    )
    add(cluster, 1)
    cluster.verify()
    elapse(3, "a grace period without a fault")
    sound = steady_leader(cluster, 0)
    one, other = (node for node in cluster.nodes if node is not sound)
    if fault == "hung_disk":
        shell(f"fsfreeze --freeze {disks[one].folder}")
    else:
        network.cut([one], [other])
    elapse(15, "five grace periods")
    if cluster.run("status", "--check", check=False).returncode:
        return
    sound.stop()
    client = cluster.connect()
    try:
        client.table("counts", timeout=20).push(IDS, np.ones((len(IDS), 1), np.float32)).result(20)
    finally:
        with suppress(embedps.Error, TimeoutError):
            client.close(timeout=0)


@pytest.mark.parametrize("round_trip_s", [0.3, 0.6], ids=["control", "600 ms"])
def test_status_from_far_away_finds_a_healthy_cluster(
    start_cluster: StartCluster, proxies: Proxies, round_trip_s: float
) -> None:
    """The nodes are near each other and healthy, and only the operator is far away. A client there works.
    So `status` must not say that nodes are down."""
    cluster = start_cluster(prepare=proxies.attach)
    cluster.wait_settled()
    proxies.delay_s = round_trip_s / 2
    with cluster.connect() as client:
        client.table("t", 1).push(IDS, np.ones((len(IDS), 1), np.float32)).result(PATIENCE_S)
    for _ in range(3):
        if (done := cluster.run("status", "--check", check=False)).returncode == 0:
            return
    pytest.fail(done.stdout + done.stderr)


def a_dies_and_b_reboots_at_once(a: Node, b: Node, c: Node) -> None:
    a.kill()
    b.power_off()
    # Only now, since a busy disk can take longer over that than the grace period.
    a.wipe()
    b.start()


def the_power_fails_and_a_stays_dead(a: Node, b: Node, c: Node) -> None:
    for node in (a, b, c):
        node.power_off()
    b.start()
    c.start()


@pytest.mark.open_bug("If a node reboots before a dead one is given up, their shards refuse")
@pytest.mark.parametrize("fault", [a_dies_and_b_reboots_at_once, the_power_fails_and_a_stays_dead])
def test_two_of_three_nodes_serve_though_the_third_was_not_yet_given_up(
    start_cluster: StartCluster, fault: Callable[[Node, Node, Node], None]
) -> None:
    """One node is gone for good. The other two run, reach each other, and have all that they ever synced.
    They are a majority, so the shards must serve without an operator."""
    cluster = start_cluster(shards=2, init_arguments=SHORT_GRACE)
    add(cluster, 3)
    fault(*cluster.nodes)
    try:
        assert values(cluster, timeout=30) == {3}
    except embedps.ShardUnavailable as error:
        pytest.fail(f"{error}\n{cluster.status()['problems']}")
