"""Races in `embedps.ray`. Cases named "control" lack the trigger."""

import contextlib
import os
import time
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, eventually

ray = pytest.importorskip("ray")

from embedps.ray import start  # noqa: E402
from test_ray import machine_of  # noqa: E402
from test_ray import machines as machines  # noqa: E402
from test_ray_faults import fill, rows  # noqa: E402
from test_ray_faults import port as port  # noqa: E402


@pytest.fixture(autouse=True)
def slow_to_notice(monkeypatch: pytest.MonkeyPatch) -> None:
    """Ray's default of about 15 s shows the bug too, but a busy machine may need longer for two raylets."""
    monkeypatch.setenv("RAY_health_check_failure_threshold", "10")


def living() -> set[str]:
    return {node["NodeID"] for node in ray.nodes() if node["Alive"]}


@pytest.mark.heavy
@pytest.mark.open_bug("On Ray, a machine that restarts quickly gets no node back", always=False)
@pytest.mark.parametrize("is_quick", [False, True], ids=["control", "quick return"])
def test_machines_whose_raylets_are_restarted_get_their_nodes_back(
    machines: Any, tmp_path: Path, port: int, is_quick: bool
) -> None:
    """A machine that is back in Ray before Ray has noticed its loss gets no node.

    Two raylets of three crash and are started again, while a job has more tasks than there are CPUs.
    """

    @ray.remote(num_cpus=1)  # type: ignore[untyped-decorator]
    def train() -> None:
        time.sleep(3 * PATIENCE_S)

    machines.remove_node(machine_of(machines, "127.0.0.6:"))
    with start(str(tmp_path), create=True, nodes=3, port=port) as cluster:
        fill(cluster.address)
        _running = [train.remote() for _ in range(20)]
        crashed = [machine_of(machines, address) for address in cluster.address.split(",")[1:]]
        former_ids = {machine.node_id for machine in crashed}
        for machine in crashed:
            machines.remove_node(machine, allow_graceful=False)
        if not is_quick:
            eventually(lambda: "," not in cluster.address, "the launcher to notice")
        for machine in crashed:
            host = machine.node_ip_address
            # With as many CPUs as before, the order of `ray.nodes()` decides whether the bug shows.
            machines.add_node(wait=False, num_cpus=3, node_ip_address=host, object_store_memory=80 << 20)
        eventually(lambda: former_ids.isdisjoint(living()), "Ray to notice")
        try:
            assert rows(cluster.address, timeout=20) == [1]
        except embedps.Error as error:
            pytest.fail(f"all the data is in Ray, but only {cluster.address} has a node: {error}")


@pytest.fixture
def start_up_s(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Path:
    """A file with the seconds that Python takes to start a node, as from a cold network file system."""
    file, site = tmp_path / "seconds", tmp_path / "site"
    file.write_text("0")
    site.mkdir()
    (site / "sitecustomize.py").write_text(
        f"import sys, time\nif 'serve' in sys.orig_argv:\n    time.sleep(float(open({str(file)!r}).read()))\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=os.pathsep)
    return file


@pytest.mark.heavy
@pytest.mark.open_bug("`embedps.ray.start` can return another job's cluster", always=False)
@pytest.mark.parametrize("seconds", [0, 3], ids=["control", "slow start"])
def test_a_job_does_not_get_another_jobs_cluster(
    start_up_s: Path, machines: Any, tmp_path: Path, port: int, seconds: int
) -> None:
    """Two jobs have folders of their own and the same port, as they do by default."""
    ours, theirs = str(tmp_path / "ours"), str(tmp_path / "theirs")
    machines.remove_node(machine_of(machines, "127.0.0.6:"))
    with start(ours, create=True, nodes=3, port=port) as cluster:
        fill(cluster.address)
    with start(theirs, create=True, nodes=3, port=port) as other:
        fill(other.address)
        fill(other.address)
        start_up_s.write_text(str(seconds))
        with contextlib.suppress(embedps.Error), start(ours, nodes=3, port=port) as cluster:
            assert rows(cluster.address) == [1], "start() has returned the address of another job's cluster"
