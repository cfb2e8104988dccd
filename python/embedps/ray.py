"""Runs a cluster on an existing Ray cluster, one node to a machine. Needs the extra: `embedps[ray]`.

On each machine an actor owns an ordinary `embedps serve` process. A thread in the caller's process starts
again whatever dies, and puts a node on a spare machine when Ray loses one. Replication does the rest.
"""

import logging
import os
import subprocess
import sys
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import ray
from ray.exceptions import RayError
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from embedps._errors import Error

__all__ = ["Cluster", "start"]

_WATCH_PERIOD_S = 1.0
# An actor that takes longer is looked at again in the next round.
_CALL_TIMEOUT_S = 10.0
# With memory durability a stopping node writes all its rows to the disk.
_STOP_TIMEOUT_S = 900.0
_ZONE_LABEL = "ray.io/availability-zone"
# So that a node finds the cluster even if some of those that it is told of are gone.
_JOIN_NODES = 5

_log = logging.getLogger(__name__)


class _Server:
    """The actor. Its node holds a pipe from it, and so ends with it."""

    def __init__(self) -> None:
        self._process: subprocess.Popen[bytes] | None = None

    def keep_running(self, arguments: list[str], environment: dict[str, str]) -> int | None:
        """Returns the exit code of the node, if it had ended and has been started again."""
        code = self._process.poll() if self._process else None
        if self._process is None or code is not None:
            command = [sys.executable, "-m", "embedps", "serve", "--exit-with-stdin", *arguments]
            self._process = subprocess.Popen(
                command, env={**os.environ, **environment}, stdin=subprocess.PIPE
            )
        return code

    def stop(self) -> None:
        if self._process:
            self._process.terminate()
            self._process.wait()


class _Machine(NamedTuple):
    node_id: str
    zone: str


class Cluster:
    """Made by `start`. It ends with `stop`, a `with` block, or the process that made it."""

    def __init__(self, nodes: int | None, data: str, port: int, cpus: int, arguments: Sequence[str]) -> None:
        self._data, self._port, self._cpus, self._arguments = data, port, cpus, list(arguments)
        self._environment = {name: value for name, value in os.environ.items() if name.startswith("EMBEDPS_")}
        found = len(self._machines())
        self._size = found if nodes is None else nodes
        if not 1 <= self._size <= found:
            raise ValueError(f"cannot start {self._size} nodes on {found} machines that have {cpus} CPUs")
        # By address. It is replaced and never changed, so any thread may read it.
        self._servers: dict[str, tuple[_Machine, Any]] = {}
        self._stopping = threading.Event()
        self._watcher = threading.Thread(target=self._watch, name="embedps-ray", daemon=True)

    @property
    def address(self) -> str:
        """For `embedps.connect`. A worker that is connected follows later changes by itself."""
        return ",".join(self._servers)

    def stop(self) -> None:
        """Stops the nodes. Their data stays, so `start` on the same machines brings the tables back."""
        self._stopping.set()
        if self._watcher.is_alive():
            self._watcher.join()
        actors, self._servers = [actor for _, actor in self._servers.values()], {}
        ray.wait([actor.stop.remote() for actor in actors], num_returns=len(actors), timeout=_STOP_TIMEOUT_S)
        for actor in actors:
            ray.kill(actor)

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    def _machines(self) -> dict[str, _Machine]:
        """By address, and so one for each IP address even where several Ray nodes share it."""
        machines = {}
        for node in sorted(ray.nodes(), key=lambda node: (node["NodeManagerAddress"], node["NodeID"])):
            if node["Alive"] and node["Resources"].get("CPU", 0) >= self._cpus:
                host = node["NodeManagerAddress"]
                address = f"[{host}]:{self._port}" if ":" in host else f"{host}:{self._port}"
                machines[address] = _Machine(node["NodeID"], node.get("Labels", {}).get(_ZONE_LABEL, ""))
        return machines

    def _tend(self) -> list[str]:
        """Restores the number of actors, and a running node in each. Names the nodes that had ended."""
        machines, servers = self._machines(), dict(self._servers)
        alive = {node["NodeID"] for node in ray.nodes() if node["Alive"]}
        for address in [address for address, (machine, _) in servers.items() if machine.node_id not in alive]:
            _log.warning("Ray has lost the machine of the embedps node %s", address)
            del servers[address]
        spare = [address for address in machines if address not in servers]
        for address in spare[: self._size - len(servers)]:
            pinned = NodeAffinitySchedulingStrategy(machines[address].node_id, soft=False)
            actor = ray.remote(_Server).options(
                num_cpus=self._cpus, max_restarts=-1, scheduling_strategy=pinned
            )
            servers[address] = (machines[address], actor.remote())
        self._servers = servers

        join = ",".join(list(servers)[:_JOIN_NODES])
        calls, ended = {}, []
        for address, (machine, actor) in servers.items():
            folder = str(Path(self._data, address.replace(":", "-")))
            arguments = ["--listen", address, "--join", join, "--data", folder, "--zone", machine.zone]
            arguments += ["--threads", str(self._cpus), *self._arguments]
            calls[actor.keep_running.remote(arguments, self._environment)] = address
        for call in ray.wait(list(calls), num_returns=len(calls), timeout=_CALL_TIMEOUT_S)[0]:
            try:
                if (code := ray.get(call)) is not None:
                    ended.append(calls[call])
                    _log.warning("the embedps node %s ended with %d, and is started again", calls[call], code)
            except RayError as error:
                _log.warning("the actor of the embedps node %s has failed: %s", calls[call], error)
        return ended

    def _watch(self) -> None:
        while not self._stopping.wait(_WATCH_PERIOD_S) and ray.is_initialized():
            try:
                self._tend()
            except RayError as error:
                _log.warning("cannot watch the embedps nodes just now: %s", error)

    def _form(self, arguments: Sequence[str]) -> None:
        self._tend()
        # A node that cannot start, for want of a secret or a port, should not take `init`'s minutes to show.
        self._stopping.wait(_WATCH_PERIOD_S)
        if ended := self._tend():
            raise Error(f"{', '.join(ended)} did not start; Ray's logs say why. Is EMBEDPS_TOKEN set?")
        self._watcher.start()
        command = [sys.executable, "-m", "embedps", "init", "--address", self.address]
        command += ["--nodes", str(self._size), *arguments]
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode != 0 and "already belongs to a cluster" not in done.stderr:
            raise Error(f"cannot start the cluster; the nodes' own errors are in Ray's logs\n{done.stderr}")


def start(
    data: str,
    *,
    nodes: int | None = None,
    cpus: int = 1,
    port: int = 7400,
    serve_arguments: Sequence[str] = (),
    init_arguments: Sequence[str] = (),
) -> Cluster:
    """Starts a cluster on the Ray cluster that `ray.init` has connected to, or starts it again on its data.

    The nodes get this process's `EMBEDPS_*` variables, and so its secret. Zones are those that Ray knows.

    Args:
        data: A folder on each machine's own disk.
        nodes: How many machines to use; by default all that have `cpus`. The others are spares.
        cpus: Reserved in Ray for each node, which runs as many threads.
        port: The same on every machine.
        serve_arguments: Added to `embedps serve`, such as `["--memory-limit", "32GiB"]`.
        init_arguments: Added to `embedps init`, such as `["--shards", "64"]`.

    Raises:
        Error: The cluster did not form. Nothing is left running.
    """
    cluster = Cluster(nodes, data, port, cpus, serve_arguments)
    try:
        cluster._form(init_arguments)
    except BaseException:
        cluster.stop()
        raise
    return cluster
