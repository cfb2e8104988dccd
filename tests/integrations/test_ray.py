"""`embedps.ray` on a real Ray cluster, whose nodes have a loopback address each."""

import json
import os
import secrets
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import ALL_HOSTS, PATIENCE_S, PROGRAM, eventually, reserve_port

ray = pytest.importorskip("ray")
IDS = np.arange(1000)
# Without one, Ray clusters that start together on a new machine race to write ~/.ray/auth_token.
RAY_TOKEN = secrets.token_hex(32)
DRIVER = """
import os, sys, numpy as np, ray, embedps, embedps.ray
address, data, port, way = sys.argv[1:]
ray.init(address=address, _node_ip_address="127.0.0.2")
in_memory = ["--durability", "memory"]
cluster = embedps.ray.start(data, create=True, nodes=3, port=int(port), init_arguments=in_memory)
with embedps.connect(cluster.address, 90) as client:
    client.table("t", dim=1).push(np.arange(1000), np.full((1000, 1), -1, np.float32)).result(90)
if way == "it stops the cluster":
    cluster.stop()
elif way == "it leaves Ray":
    ray.shutdown()
elif way == "it is killed":
    os.kill(os.getpid(), 9)
"""
# It ends with its client open, and with pushes that cannot have been saved: its node is paused for a while.
HASTY_DRIVER = """
import os, signal, sys, threading, numpy as np, ray, embedps, embedps.ray
from test_ray import pid_of
address, data, port = sys.argv[1:]
ray.init(address=address, _node_ip_address="127.0.0.2")
cluster = embedps.ray.start(data, create=True, nodes=1, port=int(port), init_arguments=["--replicas", "1"])
table = embedps.connect(cluster.address, 90).table("t", dim=1)
node = pid_of(cluster.address, data)
waking = threading.Timer(3, os.kill, (node, signal.SIGCONT))
waking.daemon = True
os.kill(node, signal.SIGSTOP)
waking.start()
for _ in range(3):
    table.push(np.arange(1000), np.full((1000, 1), -1, np.float32))
"""

# Ray gives its own processes only seconds to start.
pytestmark = pytest.mark.heavy


@pytest.fixture
def machines(monkeypatch: pytest.MonkeyPatch, marks: Path) -> Iterator[Any]:
    """A head without CPUs, and four more Ray nodes."""
    from ray.cluster_utils import Cluster

    monkeypatch.setenv("RAY_USAGE_STATS_ENABLED", "0")
    monkeypatch.setenv("RAY_AUTH_TOKEN", RAY_TOKEN)
    monkeypatch.setenv("EMBEDPS_TOKEN", "sesame")
    monkeypatch.setenv("EMBEDPS_MARK_DIR", str(marks))
    machines, small = Cluster(), {"object_store_memory": 80 << 20, "include_dashboard": False}
    try:
        machines.add_node(num_cpus=0, node_ip_address="127.0.0.2", **small)
        for nth in range(3, 7):
            zone = {"ray.io/availability-zone": f"zone-{nth}"}
            machines.add_node(num_cpus=2, node_ip_address=f"127.0.0.{nth}", labels=zone, **small)
        ray.init(address=machines.address, _node_ip_address="127.0.0.2")
        yield machines
    finally:
        ray.shutdown()
        machines.shutdown()


def pid_of(address: str, data: Path) -> int | None:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            line = (process / "cmdline").read_bytes().decode(errors="replace")
        except OSError:
            continue
        if f"--listen\0{address}\0" in line and str(data) in line and not line.startswith("/bin/sh\0"):
            return int(process.name)
    return None


def test_a_cluster_outlives_a_process_and_a_ray_node(machines: Any, tmp_path: Path) -> None:
    from embedps.ray import start

    @ray.remote(num_cpus=1)  # type: ignore[untyped-decorator]
    def train(address: str) -> list[float]:
        with embedps.connect(address, timeout=90) as client:
            table = client.table("t", dim=1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros(), timeout=90)
            table.push(IDS, np.full((len(IDS), 1), -1, np.float32)).result(90)
            return list(np.unique(table.pull(IDS, timeout=90)))

    def holders() -> list[str]:
        """The nodes that hold shard 0, if the cluster is healthy."""
        done = subprocess.run(
            [PROGRAM, "status", "--json", "--address", cluster.address], capture_output=True
        )
        status = json.loads(done.stdout or "{}")
        assert all(node["zone"].startswith("zone-") for node in status.get("nodes", []))
        return sorted(status["shards"][0]["replicas"]) if status.get("healthy") else []

    with reserve_port(ALL_HOSTS) as reservation:
        options: dict[str, Any] = {"nodes": 3, "port": reservation.getsockname()[1]}
        with pytest.raises(embedps.Error, match="did not start"):
            start("/dev/null/no-folder", create=True, **options)
        with start(
            str(tmp_path), create=True, **options, init_arguments=["--shards", "4", "--grace", "5s"]
        ) as cluster:
            crashed, lost, _ = first = cluster.address.split(",")
            assert holders() == first and ray.get(train.remote(cluster.address)) == [1]

            pid = pid_of(crashed, tmp_path)
            assert pid
            os.kill(pid, signal.SIGKILL)
            eventually(lambda: pid_of(crashed, tmp_path) not in (None, pid) and holders(), "the restart")

            (machine,) = (at for at in machines.worker_nodes if lost.startswith(f"{at.node_ip_address}:"))
            machines.remove_node(machine, allow_graceful=False)
            assert ray.get(train.remote(cluster.address), timeout=PATIENCE_S) == [2]
            eventually(lambda: (now := holders()) and lost not in now, "the spare to take over")
            last = cluster.address.split(",")
        assert not any(pid_of(address, tmp_path) for address in first + last)

        with start(str(tmp_path), **options) as cluster:
            assert ray.get(train.remote(cluster.address), timeout=PATIENCE_S) == [3]


def test_a_start_goes_where_the_data_is(
    machines: Any, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    from embedps.ray import start

    secret = "0123456789abcdef"
    (tmp_path / "secret").write_text(secret)
    monkeypatch.delenv("EMBEDPS_TOKEN")
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(tmp_path / "secret"))
    with reserve_port(ALL_HOSTS) as reservation:
        options: dict[str, Any] = {"nodes": 3, "port": reservation.getsockname()[1]}
        with (
            start(str(tmp_path), create=True, **options) as cluster,
            embedps.connect(cluster.address, PATIENCE_S) as client,
        ):
            table = client.table("t", dim=1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
            table.push(IDS, np.full((len(IDS), 1), -1, np.float32)).result(PATIENCE_S)
            first = cluster.address.split(",")
            assert secret.encode() not in Path(f"/proc/{pid_of(first[0], tmp_path)}/environ").read_bytes()

        # Their addresses sort before all others.
        for nth in (10, 11):
            machines.add_node(num_cpus=2, node_ip_address=f"127.0.0.{nth}", object_store_memory=80 << 20)
        with start(str(tmp_path), **options) as cluster:
            assert cluster.address.split(",") == first
            with embedps.connect(cluster.address, PATIENCE_S) as client:
                assert (client.table("t").pull(IDS, timeout=PATIENCE_S) == 1).all()

        for address in first[1:]:
            retire(machines, machine_of(machines, address))
        with pytest.raises(embedps.Error, match="no majority"):
            start(str(tmp_path), **options)
        assert len(list(tmp_path.glob("127.*"))) == 3 and not pid_of(first[0], tmp_path)


def test_a_busy_spare_is_passed_over(machines: Any, tmp_path: Path) -> None:
    from embedps.ray import start

    @ray.remote(num_cpus=2, resources={"node:127.0.0.4": 0.01})
    class Worker:
        def run(self) -> None: ...

    with reserve_port(ALL_HOSTS) as reservation:
        port, worker = reservation.getsockname()[1], Worker.remote()  # type: ignore[attr-defined]
        ray.get(worker.run.remote(), timeout=PATIENCE_S)
        with start(
            str(tmp_path), create=True, nodes=1, port=port, init_arguments=["--replicas", "1"]
        ) as cluster:
            machines.remove_node(machine_of(machines, cluster.address), allow_graceful=False)
            eventually(lambda: pid_of(f"127.0.0.5:{port}", tmp_path), "a node on the spare that has room")


@pytest.mark.parametrize("way", ["it stops the cluster", "it just ends", "it leaves Ray", "it is killed"])
def test_the_data_stays_when_the_driver_ends(machines: Any, tmp_path: Path, way: str) -> None:
    """With memory durability, where only a stop in good order writes it to the disks."""
    from embedps.ray import start

    with reserve_port(ALL_HOSTS) as reservation:
        port = reservation.getsockname()[1]
        command = [sys.executable, "-c", DRIVER, machines.address, str(tmp_path), str(port), way]
        done = subprocess.run(command, timeout=2 * PATIENCE_S)
        assert done.returncode == (-signal.SIGKILL if way == "it is killed" else 0)
        addresses = [f"127.0.0.{nth}:{port}" for nth in range(3, 7)]
        eventually(lambda: not any(pid_of(address, tmp_path) for address in addresses), "the nodes to end")
        with (
            start(str(tmp_path), nodes=3, port=port) as cluster,
            embedps.connect(cluster.address, PATIENCE_S) as client,
        ):
            assert (client.table("t", dim=1, timeout=PATIENCE_S).pull(IDS, timeout=PATIENCE_S) == 1).all()


@pytest.mark.parametrize("ending", ["", "cluster.stop()"])
def test_a_driver_that_ends_saves_its_last_pushes_first(machines: Any, tmp_path: Path, ending: str) -> None:
    from embedps.ray import start

    with reserve_port(ALL_HOSTS) as reservation:
        port = reservation.getsockname()[1]
        command = [sys.executable, "-c", HASTY_DRIVER + ending, machines.address, str(tmp_path), str(port)]
        environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
        done = subprocess.run(
            command, env=environment, timeout=2 * PATIENCE_S, stderr=subprocess.PIPE, text=True
        )
        assert done.returncode == 0 and "pushes may be lost" not in done.stderr, done.stderr
        with (
            start(str(tmp_path), nodes=1, port=port) as cluster,
            embedps.connect(cluster.address, PATIENCE_S) as client,
        ):
            assert (client.table("t", timeout=PATIENCE_S).pull(IDS, timeout=PATIENCE_S) == 3).all()


def test_a_task_or_an_actors_call_returns_only_once_its_pushes_are_saved(
    machines: Any, tmp_path: Path
) -> None:
    from embedps.ray import start

    def push(address: str, node: int | None) -> None:
        """It pauses the node for a while if it is given one, and otherwise has the push refused."""
        table = embedps.connect(address, 90).table("t", dim=1)
        # As in a worker that keeps its model between tasks.
        vars(embedps).setdefault("kept", []).append(table)
        if node:
            os.kill(node, signal.SIGSTOP)
            subprocess.Popen(["sh", "-c", f"sleep 2; touch {tmp_path}/awake; kill -CONT {node}"])
        else:
            with embedps.connect(address, 90) as operator:
                operator.drop_table("t")
        table.push(IDS, np.full((len(IDS), 1), -1, np.float32))

    class Trainer:
        def train(self, address: str, node: int | None) -> None:
            push(address, node)

    with reserve_port(ALL_HOSTS) as reservation:
        port, actor = reservation.getsockname()[1], ray.remote(Trainer).remote()
        with start(str(tmp_path), create=True, nodes=1, port=port, init_arguments=["--replicas=1"]) as it:
            for train in ray.remote(push), actor.train:
                ray.get(train.remote(it.address, pid_of(it.address, tmp_path)), timeout=PATIENCE_S)
                (tmp_path / "awake").unlink()
                with pytest.raises(embedps.PushUnconfirmed):
                    ray.get(train.remote(it.address, None), timeout=PATIENCE_S)


@pytest.mark.parametrize(
    ("data", "arguments"),
    [
        ("~/embedps", []),
        ("data", []),
        ("/tmp/ray/session_latest/runtime_resources/working_dir_files/_ray_pkg_1/data", []),
        ("/mnt/data", ["--data", "more"]),
        ("/mnt/data", ["--data=more"]),
    ],
)
def test_a_folder_that_ray_may_move_is_refused(data: str, arguments: list[str]) -> None:
    from embedps.ray import start

    with pytest.raises(ValueError, match="absolute path"):
        start(data, create=True, serve_arguments=arguments)


def machine_of(machines: Any, address: str) -> Any:
    return next(at for at in machines.worker_nodes if address.startswith(f"{at.node_ip_address}:"))


def retire(machines: Any, machine: Any) -> None:
    """Returns once Ray knows. A raylet that takes over a second to say that it leaves is killed unheard."""
    machines.remove_node(machine)
    eventually(lambda: machine.node_id not in living(), "Ray to notice")


def living() -> set[str]:
    return {node["NodeID"] for node in ray.nodes() if node["Alive"]}
