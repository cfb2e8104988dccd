"""Machines that are back in Ray before it has noticed their loss."""

import threading
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, eventually

ray = pytest.importorskip("ray")

from embedps.ray import start  # noqa: E402
from test_ray import living, machine_of, retire  # noqa: E402
from test_ray import machines as machines  # noqa: E402
from test_ray_faults import fill, rows  # noqa: E402
from test_ray_faults import port as port  # noqa: E402


@pytest.fixture(autouse=True)
def slow_to_notice(monkeypatch: pytest.MonkeyPatch) -> None:
    """Ray's default of about 15 s would do, but a busy machine may need longer for two raylets."""
    monkeypatch.setenv("RAY_health_check_failure_threshold", "10")


@pytest.mark.heavy
def test_machines_whose_raylets_are_restarted_get_their_nodes_back(
    machines: Any, tmp_path: Path, port: int
) -> None:
    """Two raylets of three crash and are started again, while a job has more tasks than there are CPUs."""

    @ray.remote(num_cpus=1)  # type: ignore[untyped-decorator]
    def train() -> None:
        # Ray's workers cannot import the harness.
        threading.Event().wait(3 * PATIENCE_S)

    retire(machines, machine_of(machines, "127.0.0.6:"))
    with start(str(tmp_path), create=True, nodes=3, port=port) as cluster:
        fill(cluster.address)
        _running = [train.remote() for _ in range(20)]
        crashed = [machine_of(machines, address) for address in cluster.address.split(",")[1:]]
        former_ids = {machine.node_id for machine in crashed}
        for machine in crashed:
            machines.remove_node(machine, allow_graceful=False)
        for machine in crashed:
            host = machine.node_ip_address
            # With as many CPUs as before, the order of `ray.nodes()` decides which of the two is seen.
            machines.add_node(wait=False, num_cpus=3, node_ip_address=host, object_store_memory=80 << 20)
        eventually(lambda: former_ids.isdisjoint(living()), "Ray to notice")
        try:
            assert rows(cluster.address, timeout=20) == [1]
        except embedps.Error as error:
            pytest.fail(f"all the data is in Ray, but only {cluster.address} has a node: {error}")
