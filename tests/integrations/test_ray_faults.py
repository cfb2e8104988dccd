"""Faults of `embedps.ray`. Cases named "control" lack the fault."""

import os
import signal
import socket
import threading
from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import ALL_HOSTS, PATIENCE_S, eventually, reserve_port
from waiting import elapse

ray = pytest.importorskip("ray")

from embedps.ray import start  # noqa: E402
from test_ray import IDS, machine_of, pid_of, retire  # noqa: E402
from test_ray import machines as machines  # noqa: E402

SHAPE = ["--shards", "4", "--grace", "5s"]

# Ray gives its own processes only seconds to start.
pytestmark = pytest.mark.heavy


@pytest.fixture
def port() -> Iterator[int]:
    with reserve_port(ALL_HOSTS) as reservation:
        yield reservation.getsockname()[1]


def add_machine(machines: Any, host: str) -> None:
    machines.add_node(num_cpus=2, node_ip_address=host, object_store_memory=80 << 20)


def parent_of(pid: int | None) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def fill(address: str) -> None:
    with embedps.connect(address, PATIENCE_S) as client:
        client.table("t", dim=1).push(IDS, np.full((len(IDS), 1), -1, np.float32)).result(PATIENCE_S)


def rows(address: str, timeout: float = PATIENCE_S) -> list[float]:
    """It opens the table as a training job does, with its definition."""
    with embedps.connect(address, timeout) as client:
        return list(np.unique(client.table("t", dim=1, timeout=timeout).pull(IDS, timeout=timeout)))


@pytest.mark.parametrize("change", ["control", "new IP addresses", "another port"])
def test_no_empty_cluster_is_formed_beside_the_data(
    machines: Any, tmp_path: Path, port: int, change: str
) -> None:
    """The machines come back with their disks and other IP addresses, or `start` is given another port.
    It must bring the tables back or raise: a new cluster is only for machines that hold no data."""
    with start(str(tmp_path), create=True, nodes=3, port=port, init_arguments=SHAPE) as cluster:
        fill(cluster.address)
    if change == "new IP addresses":
        for nth, machine in enumerate(list(machines.worker_nodes)):
            retire(machines, machine)
            add_machine(machines, f"127.0.0.{13 + nth}")
    with reserve_port(ALL_HOSTS) as other:
        port = other.getsockname()[1] if change == "another port" else port
        try:
            cluster = start(str(tmp_path), nodes=3, port=port, init_arguments=SHAPE)
        except embedps.Error:
            assert change != "control"
            with pytest.raises(embedps.Error, match="other IP addresses or another port"):
                start(str(tmp_path), create=True, nodes=3, port=port, init_arguments=SHAPE).stop()
            return
        with cluster:
            assert rows(cluster.address) == [1]


def test_a_cluster_is_new_only_if_that_was_asked_for(machines: Any, tmp_path: Path, port: int) -> None:
    """While the machines with the data are away from Ray, it looks as if there were none."""
    with pytest.raises(embedps.Error, match="pass create=True"):
        start(str(tmp_path), nodes=3, port=port).stop()
    assert not list(tmp_path.iterdir())

    # The folders that a failed attempt leaves hold no cluster.
    with pytest.raises(embedps.Error, match="cannot start the cluster"):
        start(str(tmp_path), create=True, nodes=3, port=port, init_arguments=["--replicas", "5"]).stop()
    with pytest.raises(embedps.Error, match="pass create=True"):
        start(str(tmp_path), nodes=3, port=port).stop()

    with start(str(tmp_path), create=True, nodes=3, port=port) as cluster:
        fill(cluster.address)
        addresses = cluster.address.split(",")
    with pytest.raises(embedps.Error, match="already holds"):
        start(str(tmp_path), create=True, nodes=3, port=port).stop()
    assert not any(pid_of(address, tmp_path) for address in addresses)
    with start(str(tmp_path), nodes=3, port=port) as cluster:
        assert rows(cluster.address) == [1]


@pytest.mark.parametrize("spares", [0, 2], ids=["control", "spares"])
def test_machines_that_return_with_their_data_get_nodes(
    machines: Any, tmp_path: Path, port: int, spares: int
) -> None:
    """Ray loses two of the three machines at once, and they come back with their disks.
    The shards must serve again, though spares were given empty nodes meanwhile."""
    retire(machines, machine_of(machines, "127.0.0.6:"))
    with start(str(tmp_path), create=True, nodes=3, port=port, init_arguments=SHAPE) as cluster:
        fill(cluster.address)
        for nth in range(spares):
            add_machine(machines, f"127.0.0.{7 + nth}")
        lost = cluster.address.split(",")[1:]
        for address in lost:
            machines.remove_node(machine_of(machines, address))
        eventually(
            lambda: len(now := cluster.address.split(",")) == 1 + spares and set(now).isdisjoint(lost),
            "the launcher to notice",
        )
        for address in lost:
            add_machine(machines, address.partition(":")[0])
        assert rows(cluster.address, timeout=30) == [1]


@pytest.mark.parametrize("tasks", [0, 100], ids=["control", "tasks wait for CPUs"])
def test_a_node_whose_actor_dies_is_started_again(
    machines: Any, tmp_path: Path, port: int, tasks: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As in ray.md, there are more training tasks than CPUs. Each node's actor is killed in turn.
    The launcher "starts again any that dies", so the tasks must not get its CPUs for good."""

    @ray.remote(num_cpus=1)  # type: ignore[untyped-decorator]
    def train() -> None:
        # Ray's workers cannot import the harness.
        threading.Event().wait(3 * PATIENCE_S)

    # Otherwise `stop` would wait for a quarter of an hour for an actor that has no CPUs.
    monkeypatch.setattr("embedps.ray._STOP_TIMEOUT_S", 10.0)
    with start(str(tmp_path), create=True, nodes=3, cpus=2, port=port, init_arguments=SHAPE) as cluster:
        _running = [train.remote() for _ in range(tasks)]
        elapse(3, "the tasks' head start")
        eventually(lambda: not tasks or ray.available_resources().get("CPU", 0) < 1, "them to take every CPU")
        for address in cluster.address.split(","):
            pid = pid_of(address, tmp_path)
            actor = parent_of(parent_of(pid))  # there is a shell between them
            os.kill(actor, signal.SIGKILL)
            eventually(lambda: pid_of(address, tmp_path) not in (None, pid), f"{address} to run again", 40)  # noqa: B023


@pytest.mark.parametrize("fault", ["control", "one node cannot start"])
def test_a_majority_is_enough_to_start(machines: Any, tmp_path: Path, port: int, fault: str) -> None:
    """One of the three machines that hold data cannot run its node: here its port is taken.
    The other two are a majority of every shard, so `start` must bring the tables back."""
    with start(str(tmp_path), create=True, nodes=3, port=port, init_arguments=SHAPE) as cluster:
        fill(cluster.address)
        host = cluster.address.rpartition(",")[2].partition(":")[0]
    taken = nullcontext() if fault == "control" else socket.create_server((host, port))
    with taken, start(str(tmp_path), nodes=3, port=port) as cluster:
        assert rows(cluster.address) == [1]


@pytest.mark.parametrize("spare", ["control", "its port is taken"])
def test_a_spare_whose_node_cannot_start_gives_way_to_another(
    machines: Any, tmp_path: Path, port: int, spare: str
) -> None:
    """Ray loses a machine, and has two spares. The node on the first one ends at every start.
    The cluster must get its third node all the same."""
    add_machine(machines, "127.0.0.7")
    taken = nullcontext() if spare == "control" else socket.create_server(("127.0.0.6", port))
    with taken, start(str(tmp_path), create=True, nodes=3, port=port, init_arguments=SHAPE):
        machines.remove_node(machine_of(machines, "127.0.0.5:"))
        sound = f"127.0.0.{6 if spare == 'control' else 7}:{port}"
        eventually(lambda: pid_of(sound, tmp_path), "a node on a sound spare", 45)


def test_a_machine_that_was_away_at_the_start_gets_its_node_though_tasks_have_its_cpus(
    machines: Any, tmp_path: Path, port: int
) -> None:
    @ray.remote(num_cpus=1)  # type: ignore[untyped-decorator]
    def train() -> None:
        # Ray's workers cannot import the harness.
        threading.Event().wait(3 * PATIENCE_S)

    with start(str(tmp_path), create=True, nodes=3, port=port) as cluster:
        late = cluster.address.split(",")[0]
    retire(machines, machine_of(machines, late))
    with start(str(tmp_path), nodes=3, cpus=2, port=port):
        _running = [train.remote() for _ in range(10)]
        add_machine(machines, late.partition(":")[0])
        eventually(lambda: pid_of(late, tmp_path), "a node on the machine that has returned")


def test_a_second_start_does_not_take_the_nodes_of_the_first_for_its_own(
    machines: Any, tmp_path: Path, port: int
) -> None:
    with (
        start(str(tmp_path), create=True, nodes=3, port=port),
        pytest.raises(embedps.Error, match="did not start"),
    ):
        start(str(tmp_path), nodes=3, port=port)


def test_machines_that_ray_knows_by_name_find_their_data_among_other_folders(
    machines: Any, tmp_path: Path, port: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    node = next(it for it in ray.nodes() if it["Resources"].get("CPU"))
    monkeypatch.setattr(ray, "nodes", lambda: [{**node, "NodeManagerAddress": "localhost"}])
    for other in "2024-01", "run-7":
        (tmp_path / other / "log").mkdir(parents=True)
    with start(str(tmp_path), create=True, port=port, init_arguments=["--replicas", "1"]) as cluster:
        fill(cluster.address)
    with reserve_port(ALL_HOSTS) as another, pytest.raises(embedps.Error, match="another port"):
        start(
            str(tmp_path), create=True, port=another.getsockname()[1], init_arguments=["--replicas", "1"]
        ).stop()
    with start(str(tmp_path), port=port, init_arguments=["--replicas", "1"]) as cluster:
        assert rows(cluster.address) == [1]


@pytest.fixture
def start_up_s(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Path:
    """A file with the seconds that Python takes to start a node, as from a cold network file system."""
    (file := tmp_path / "seconds").write_text("0")
    (tmp_path / "sitecustomize.py").write_text(
        f"import sys, time\nif 'serve' in sys.orig_argv:\n    time.sleep(float(open({str(file)!r}).read()))\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    return file


def test_a_job_whose_port_is_taken_does_not_get_the_other_jobs_cluster(
    start_up_s: Path, machines: Any, tmp_path: Path, port: int
) -> None:
    ours, theirs = str(tmp_path / "ours"), str(tmp_path / "theirs")
    start(ours, create=True, port=port, init_arguments=SHAPE).stop()
    with start(theirs, create=True, port=port, init_arguments=SHAPE):
        start_up_s.write_text("3")
        with pytest.raises(embedps.Error, match="did not start"):
            start(ours, port=port).stop()
