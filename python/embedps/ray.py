"""Runs a cluster on an existing Ray cluster, one node to a machine. Needs the extra: `embedps[ray]`.

On each machine an actor owns an ordinary `embedps serve` process. A thread in the caller's process starts
again whatever dies, gives a node to every machine that holds data, and to a spare one when too few run.
Replication does the rest.

Another actor reserves the node's CPUs, so a node with data never waits for those that tasks have taken.

Jobs may share a port and a secret, and a new node joins whatever cluster it is told of. So neither a node nor
a worker is given an address before its actor has claimed it. A machine may also bring the folder of an
earlier cluster, so the address of a later node is held back until that node has said which cluster it is of.
"""

import atexit
import json
import logging
import os
import re
import socket
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Iterable, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import ray
from ray._private.state import available_resources_per_node
from ray.exceptions import RayError
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from embedps import _connection, _ending
from embedps._errors import Error
from embedps._ports import claim, session_listens

__all__ = ["Cluster", "start"]

_WATCH_PERIOD_S = 1.0
# An actor that takes longer is looked at again in the next round.
_CALL_TIMEOUT_S = 10.0
# With memory durability a stopping node writes all its rows to the disk.
_STOP_TIMEOUT_S = 900.0
# For Ray to start an actor or a task, or to notice that CPUs have been freed.
_PLACEMENT_TIMEOUT_S = 60.0
# For the nodes that have data to open it and answer.
_START_TIMEOUT_S = 300.0
_ZONE_LABEL = "ray.io/availability-zone"
# So that a node finds the cluster even if some of those that it is told of are gone.
_JOIN_NODES = 5
# A node that has ended so often in so long a time cannot start. It is still tried, but is not counted on.
_FAILING_ENDS, _FAILING_PERIOD_S = 3, 60.0
# A node's folder is named after its address and port. Ray may know a machine by a host name, and then only
# these entries tell its folder from anybody else's.
_FOLDER_NAME, _IP_FOLDER_NAME = re.compile(r".+-\d+"), re.compile(r"(\d+(\.\d+){3}|\[.+\])-\d+")
_SIGNS_OF_A_NODE = ("identity",), ("lock", "log")

# Where Ray unpacks a job's code, under a name that changes with the code and with Ray's session.
_CODE_CACHE = "runtime_resources"
_NO_CLUSTER = "belongs to no cluster"

_log = logging.getLogger(__name__)


class _Server:
    """The actor. Its node holds a pipe from it, and stops in good order when that closes.

    With memory durability the rows last only if it does. But Ray kills an actor's children and its process
    group with it, so the node is the child of a shell, in a session of its own.
    """

    def __init__(self) -> None:
        self._process: subprocess.Popen[bytes] | None = None
        self._claim: socket.socket | None = None

    def folders_in(self, data: str) -> dict[str, int]:
        return _folders_in(data)

    def claim(self, address: str) -> str | None:
        """Returns why the address is not this job's, if it is not."""
        try:
            self._claim = self._claim or claim(address)
        except OSError as error:
            return str(error)
        return None

    def keep_running(self, arguments: list[str], environment: dict[str, str]) -> int | None:
        """Returns the exit code of the node, if it had ended and has been started again."""
        code = self._process.poll() if self._process else None
        # Ray may have started this actor again since it made its claim.
        if self._claim and (self._process is None or code is not None):
            self._end_node()
            command = [sys.executable, "-m", "embedps", "serve", "--stop-with-stdin", *arguments]
            self._process = subprocess.Popen(
                ["/bin/sh", "-c", '"$0" "$@"; exit', *command],
                env={**os.environ, **environment},
                stdin=subprocess.PIPE,
                start_new_session=True,
            )
        return code

    def is_listening(self, port: int) -> bool:
        """Whether it is this actor's node that answers there, and not that of another job."""
        return self._process is not None and session_listens(self._process.pid, port)

    def stop(self) -> None:
        self._end_node()
        if self._claim:
            self._claim.close()
            self._claim = None

    def _end_node(self) -> None:
        if self._process:
            self._process.communicate()
            self._process = None


class _Reservation:
    """An actor that only keeps tasks off a node's CPUs."""

    def is_placed(self) -> bool:
        return True


class _Machine(NamedTuple):
    node_id: str
    zone: str
    cpus: float

    def pinned(self) -> NodeAffinitySchedulingStrategy:
        return NodeAffinitySchedulingStrategy(self.node_id, soft=False)

    def new_server(self) -> Any:
        return (
            ray.remote(_Server)
            .options(num_cpus=0, max_restarts=-1, scheduling_strategy=self.pinned())
            .remote()
        )


def _folders_in(data: str) -> dict[str, int]:
    """The nodes' folders that are not empty, with their inodes. Runs on the machine that is asked about."""
    folders = Path(data).iterdir() if os.path.isdir(data) else ()
    return {str(folder): folder.stat().st_ino for folder in folders if _is_of_a_node(folder)}


def _is_of_a_node(folder: Path) -> bool:
    if _IP_FOLDER_NAME.fullmatch(folder.name):
        return folder.is_dir() and bool(os.listdir(folder))
    has_signs = any(all(os.path.exists(folder / it) for it in signs) for signs in _SIGNS_OF_A_NODE)
    return has_signs and bool(_FOLDER_NAME.fullmatch(folder.name))


def _check_folders(data: str, serve_arguments: Sequence[str]) -> None:
    """Ray chooses the working folder of its actors, and of a submitted job's driver too."""
    words = [word for argument in serve_arguments for word in str(argument).split("=", 1)]
    for folder in map(Path, [data, *(value for option, value in pairwise(words) if option == "--data")]):
        if not folder.is_absolute() or _CODE_CACHE in folder.parts:
            raise ValueError(
                f"the data folder {str(folder)!r} could end up among Ray's temporary files, where a later "
                "start would not find it. Give an absolute path outside them, such as /mnt/local/embedps"
            )


class Cluster:
    """Made by `start`. It ends with `stop`, a `with` block, or the process that made it."""

    def __init__(self, nodes: int | None, data: str, port: int, cpus: int, arguments: Sequence[str]) -> None:
        _check_folders(data, arguments)
        self._data, self._port, self._cpus, self._arguments = data, port, cpus, list(arguments)
        self._environment = {name: value for name, value in os.environ.items() if name.startswith("EMBEDPS_")}
        if self._environment.get("EMBEDPS_TOKEN_FILE"):
            # A node refuses to have both, and its machine may have the other set.
            self._environment.setdefault("EMBEDPS_TOKEN", "")
        # Ray's IDs of the machines that have turned out to have the folder of another cluster.
        self._foreign: set[str] = set()
        found = sum(machine.cpus >= cpus for machine in self._machines().values())
        self._size = found if nodes is None else nodes
        if not 1 <= self._size <= found:
            raise ValueError(f"cannot start {self._size} nodes on {found} machines that have {cpus} CPUs")
        # By address. It is replaced and never changed, so any thread may read it.
        self._servers: dict[str, tuple[_Machine, Any]] = {}
        # Those of them that were this job's when their actors last answered.
        self._claimed: set[str] = set()
        # Those of them that may have the folder of another cluster.
        self._unproven: set[str] = set()
        self._cluster_id: str | None = None
        self._reservations: dict[str, Any] = {}
        self._ends_s: dict[str, deque[float]] = {}
        # By Ray's node ID: an actor and its call that lists the machine's folders, or None once answered.
        self._listings: dict[str, tuple[Any, Any] | None] = {}
        self._stopping = threading.Event()
        atexit.register(self._stop_at_exit)
        self._watcher = threading.Thread(target=self._watch, name="embedps-ray", daemon=True)

    @property
    def address(self) -> str:
        """For `embedps.connect`. A worker that is connected follows later changes by itself."""
        return ",".join(self._own_addresses())

    def _own_addresses(self) -> list[str]:
        return [it for it in self._servers if it in self._claimed and it not in self._unproven]

    def stop(self) -> None:
        """Waits for this process's pushes, and stops the nodes. Their data stays for another `start`."""
        atexit.unregister(self._stop_at_exit)
        _connection.settle_all()
        self._stopping.set()
        if self._watcher.is_alive():
            self._watcher.join()
        self._listings = {}
        actors, self._servers = [actor for _, actor in self._servers.values()], {}
        ray.wait([actor.stop.remote() for actor in actors], num_returns=len(actors), timeout=_STOP_TIMEOUT_S)
        for actor in actors:
            ray.kill(actor)
        self._release(self._reservations)

    def _stop_at_exit(self) -> None:
        """The machines may go as soon as the driver has, so it waits until the rows are written."""
        # The watcher is gone in a forked child, and once the driver has left the Ray that has the actors.
        if self._watcher.is_alive() and ray.is_initialized():
            # The clients' own turn would come only later, when nobody is left to save their pushes.
            _ending.close_all()
            self.stop()

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    def _machines(self) -> dict[str, _Machine]:
        """By address, and so one for each IP address even where several Ray nodes share it."""
        machines = {}
        for node in sorted(ray.nodes(), key=lambda node: (node["NodeManagerAddress"], _cpus_of(node))):
            if node["Alive"] and node["NodeID"] not in self._foreign:
                host = node["NodeManagerAddress"]
                address = f"[{host}]:{self._port}" if ":" in host else f"{host}:{self._port}"
                zone = node.get("Labels", {}).get(_ZONE_LABEL, "")
                machines[address] = _Machine(node["NodeID"], zone, _cpus_of(node))
        return machines

    def _folder(self, address: str) -> str:
        return str(Path(self._data, address.replace(":", "-")))

    def _list_folders(self, machine: _Machine) -> Any:
        task = ray.remote(_folders_in).options(num_cpus=0, scheduling_strategy=machine.pinned())
        return task.remote(self._data)

    def _find_data(self) -> tuple[dict[str, _Machine], list[str]]:
        """The machines that have their own folder, and the folders that are no such machine's own.

        A machine that cannot be asked is an error, as it may be the one with the data.
        """
        machines = self._machines()
        try:
            answers = ray.get(list(map(self._list_folders, machines.values())), timeout=_PLACEMENT_TIMEOUT_S)
        except RayError as error:
            raise Error(f"cannot find out which machines hold data in {self._data}: {error}") from error
        self._listings = dict.fromkeys(machine.node_id for machine in machines.values())
        seen = dict(zip(machines, answers, strict=True))
        holders = {address: it for address, it in machines.items() if self._folder(address) in seen[address]}
        # Machines may share a file system, and then see each other's folders.
        owned = {(self._folder(address), seen[address][self._folder(address)]) for address in holders}
        strays = {
            folder: f"{folder} on {address.rpartition(':')[0]}"
            for address, folders in seen.items()
            for folder, inode in folders.items()
            if (folder, inode) not in owned
        }
        return holders, sorted(strays.values())

    def _returned(self, machines: dict[str, _Machine]) -> dict[str, tuple[_Machine, Any]]:
        """Those that have come into Ray with their folder. One that is slow to say so holds up no other.

        The actor that says so also runs the node, since a busy machine is slow to start a worker of Ray's.
        """
        self._listings = {it.node_id: self._listing_of(it) for it in machines.values()}
        returned = {}
        for address, machine in machines.items():
            # A machine may be back before Ray has noticed its loss. Its answer is kept until then.
            if address in self._servers or (listing := self._listings[machine.node_id]) is None:
                continue
            actor, call = listing
            if ray.wait([call], timeout=0)[0]:
                try:
                    if self._folder(address) in ray.get(call):
                        returned[address] = machine, actor
                    self._listings[machine.node_id] = None
                except RayError as error:
                    _log.warning("cannot find out whether %s holds data of embedps: %s", address, error)
                    del self._listings[machine.node_id]
        return returned

    def _listing_of(self, machine: _Machine) -> tuple[Any, Any] | None:
        if machine.node_id in self._listings:
            return self._listings[machine.node_id]
        actor = machine.new_server()
        return actor, actor.folders_in.remote(self._data)

    def _place(self, machines: dict[str, _Machine]) -> None:
        self._add({address: (it, it.new_server()) for address, it in machines.items()})

    def _add(self, servers: dict[str, tuple[_Machine, Any]]) -> None:
        self._unproven |= servers.keys()
        self._servers = self._servers | servers

    def _reserve(self, address: str, machine: _Machine) -> Any:
        """The actor gets its CPUs as soon as they are free."""
        options = {"num_cpus": min(self._cpus, machine.cpus), "scheduling_strategy": machine.pinned()}
        self._reservations[address] = ray.remote(_Reservation).options(max_restarts=-1, **options).remote()
        return self._reservations[address]

    def _release(self, addresses: Iterable[str]) -> None:
        for address in list(addresses):
            ray.kill(self._reservations.pop(address))

    def _ended(self, times: int) -> set[str]:
        """The nodes that have lately ended so many times."""
        since = time.monotonic() - _FAILING_PERIOD_S
        return {address for address, ends in self._ends_s.items() if sum(at > since for at in ends) >= times}

    def _fill_up(self) -> None:
        """Restores the number of nodes that run, as far as spare machines have CPUs free."""
        alive = {node["NodeID"] for node in ray.nodes() if node["Alive"]}
        kept = {address: server for address, server in self._servers.items() if server[0].node_id in alive}
        for address in self._servers.keys() - kept.keys():
            _log.warning("Ray has lost the machine of the embedps node %s", address)
            self._ends_s.pop(address, None)
            self._claimed.discard(address)
        self._release(self._reservations.keys() - kept.keys())
        self._servers, machines = kept, self._machines()
        self._add(self._returned(machines))
        # Or a fault that all machines share would in the end reserve CPUs on every one.
        running = self._servers.keys() - self._ended(_FAILING_ENDS)
        self._release(self._reservations.keys() - running)
        for address in running - self._reservations.keys():
            self._reserve(address, self._servers[address][0])
        if len(running) < self._size:
            free = available_resources_per_node()
            # One that has yet to list its folders may have data, and must not wait for CPUs as a spare does.
            spares = [
                (address, machine)
                for address, machine in machines.items()
                if address not in self._servers
                and self._listings.get(machine.node_id) is None
                and free.get(machine.node_id, {}).get("CPU", 0) >= self._cpus
            ]
            self._take(dict(spares[: self._size - len(running)]))

    def _take(self, spares: dict[str, _Machine]) -> None:
        """One that has no room after all is given up, so that another machine can be tried."""
        calls = {self._reserve(address, it).is_placed.remote(): address for address, it in spares.items()}
        placed, crowded = ray.wait(list(calls), num_returns=len(calls), timeout=_PLACEMENT_TIMEOUT_S)
        self._release(calls[call] for call in crowded)
        taken = {calls[call] for call in placed}
        self._place({address: machine for address, machine in spares.items() if address in taken})

    def _count_end(self, address: str) -> None:
        self._ends_s.setdefault(address, deque(maxlen=_FAILING_ENDS)).append(time.monotonic())

    def _claim_addresses(self, timeout_s: float) -> set[str]:
        """Returns those whose actors have just confirmed their claims."""
        calls = {actor.claim.remote(address): address for address, (_, actor) in self._servers.items()}
        confirmed = set()
        for address, why_not in _answers(calls, timeout_s).items():
            if why_not is None:
                confirmed.add(address)
            else:
                self._claimed.discard(address)
                self._count_end(address)
                _log.warning("the embedps node %s cannot have its port: %s", address, why_not)
        self._claimed |= confirmed
        return confirmed

    def _tend(self, timeout_s: float = _CALL_TIMEOUT_S) -> None:
        """Keeps a node running in each actor that has its address."""
        confirmed = self._claim_addresses(timeout_s)
        join = ",".join(self._own_addresses()[:_JOIN_NODES])
        calls = {}
        for address in confirmed:
            machine, actor = self._servers[address]
            folder = self._folder(address)
            arguments = [
                "--listen",
                address,
                "--join",
                join or address,
                "--data",
                folder,
                "--zone",
                machine.zone,
            ]
            arguments += ["--threads", str(self._cpus), *self._arguments]
            calls[actor.keep_running.remote(arguments, self._environment)] = address
        for address, code in _answers(calls, timeout_s).items():
            if code is not None:
                self._count_end(address)
                _log.warning("the embedps node %s ended with %d, and is started again", address, code)

    def _listening(self, among: Iterable[str]) -> set[str]:
        """The addresses at which this job's own nodes answer."""
        calls = {self._servers[it][1].is_listening.remote(self._port): it for it in among}
        return {address for address, listens in _answers(calls, _CALL_TIMEOUT_S).items() if listens}

    def _vet(self) -> None:
        """Lists each later node that is of this cluster or of none yet, and stops those of another."""
        if self._cluster_id is None or not (unproven := self._unproven & self._claimed):
            return
        for address in self._listening(unproven):
            status, said = _status(address)
            if status["cluster"] == self._cluster_id if status else _NO_CLUSTER in said:
                self._unproven.discard(address)
            elif status:
                _log.warning("%s holds another cluster's data, and gets no node", self._folder(address))
                machine, actor = self._servers[address]
                # The next round releases its CPUs.
                self._servers = {other: it for other, it in self._servers.items() if other != address}
                self._foreign.add(machine.node_id)
                self._claimed.discard(address)
                # Ray ends the actor after this last call.
                actor.stop.remote()

    def _refuse_another_jobs(self, status: dict[str, Any]) -> None:
        up = {node["address"] for node in status["nodes"] if node["up"]}
        if others := (up & self._machines().keys()) - self._servers.keys():
            raise Error(
                f"the nodes in {self._data} belong to a cluster that another job runs, on "
                f"{', '.join(sorted(others))}. For a cluster of your own, give another `data` and `port`"
            )

    def _await_new_nodes(self) -> None:
        deadline = time.monotonic() + _START_TIMEOUT_S
        while silent := self._ended(1) or self._servers.keys() - self._listening(self._servers):
            if self._ended(1) or time.monotonic() > deadline:
                raise Error(_did_not_start(silent))
            self._stopping.wait(_WATCH_PERIOD_S)
            self._tend()

    def _watch(self) -> None:
        while not self._stopping.wait(_WATCH_PERIOD_S) and ray.is_initialized():
            try:
                self._fill_up()
                self._tend()
                self._vet()
            except RayError as error:
                _log.warning("cannot watch the embedps nodes just now: %s", error)

    def _launch(self) -> None:
        self._tend(_PLACEMENT_TIMEOUT_S)
        # A node that cannot start, for want of a secret or a port, should not take minutes to show.
        self._stopping.wait(_WATCH_PERIOD_S)
        self._tend()

    def _form(self, create: bool, arguments: Sequence[str]) -> None:
        holders, strays = self._find_data()
        # These start alone at first, so that a start that fails leaves no folder on any other machine.
        is_new = not (holders and self._resume(holders))
        if is_new and strays:
            raise Error(
                f"{self._data} holds the data of nodes with other IP addresses or another port: "
                f"{', '.join(strays)}. A node's address cannot change, so start them under those that they "
                "had. For a new, empty cluster, pass create=True with another `data`"
            )
        if is_new and not create:
            raise Error(
                f"no machine in Ray holds a cluster's data in {self._data}. Bring the machines that hold it "
                "into Ray, or pass create=True for a new, empty cluster"
            )
        if create and not is_new:
            raise Error(
                f"{self._data} already holds a cluster's data, of the nodes {', '.join(holders)}. Leave out "
                "create=True to start that cluster, or give another `data` for a new one"
            )
        deadline = time.monotonic() + _PLACEMENT_TIMEOUT_S
        self._fill_up()
        while is_new and len(self._servers) < self._size:
            if time.monotonic() > deadline:
                raise Error(f"only {len(self._servers)} of {self._size} machines have {self._cpus} CPUs free")
            self._stopping.wait(_WATCH_PERIOD_S)
            self._fill_up()
        if is_new:
            self._unproven.clear()
        self._launch()
        if is_new:
            self._await_new_nodes()
        self._watcher.start()
        if is_new:
            own = self._own_addresses()
            done = _run("init", "--address", ",".join(own), "--nodes", str(len(own)), *arguments)
            if done.returncode != 0:
                raise Error(
                    f"cannot start the cluster; the nodes' own errors are in Ray's logs\n{done.stderr}"
                )
            status, said = _status(self.address)
            if status is None:
                raise Error(f"the new cluster does not answer; start it again without create=True\n{said}")
            # A cluster takes in a new node at an address that it once had.
            self._refuse_another_jobs(status)
            self._cluster_id = status["cluster"]

    def _are_of_one_cluster(self, holders: Iterable[str], status: dict[str, Any]) -> bool:
        """False while one that the cluster does not know has yet to answer. Raises if it is of another."""
        strangers = set(holders) - {node["address"] for node in status["nodes"]}
        # A node ends at once if most of the others are of another cluster.
        others = strangers & self._ended(_FAILING_ENDS)
        for address in strangers & self._listening(self._servers) if strangers else ():
            theirs, said = _status(address)
            if theirs["cluster"] == status["cluster"] if theirs else _NO_CLUSTER in said:
                strangers.remove(address)
            elif theirs:
                others.add(address)
        if others := others & strangers:
            raise Error(
                f"{self._data} holds the data of a cluster, and on {', '.join(sorted(others))} data that is "
                "not known to be of the same one. Move away the folders of the cluster that you do not want"
            )
        return not strangers

    def _resume(self, holders: dict[str, _Machine]) -> bool:
        """Starts the nodes that have data. Returns false if all they have is left from before any `init`."""
        self._place(holders)
        self._unproven.clear()
        self._launch()
        deadline, unused, said = time.monotonic() + _START_TIMEOUT_S, set[str](), ""
        while unused != holders.keys():
            failing = self._ended(_FAILING_ENDS) - unused
            if unused | failing == holders.keys():
                raise Error(_did_not_start(failing))
            for address in self._listening(self._servers) - unused:
                status, said = _status(address)
                if _NO_CLUSTER in said:
                    unused.add(address)
                elif status:
                    self._refuse_another_jobs(status)
                    if not self._are_of_one_cluster(holders, status):
                        break
                    self._cluster_id = status["cluster"]
                    groups = [*status["shards"], status["catalog"]]
                    if all(2 * len(group["missing"]) < len(group["replicas"]) for group in groups):
                        return True
                    down = [node["address"] for node in status["nodes"] if not node["up"]]
                    if (holders.keys() - failing).isdisjoint(down):
                        raise Error(
                            f"the machines that hold data in {self._data} are no majority for every shard. "
                            f"Bring {', '.join(down) or 'the other disks'} back into Ray; if that is "
                            "impossible, start these with `embedps serve` and run `embedps recover`"
                            + (f". {_did_not_start(failing)}" if failing else "")
                        )
                    break
            if time.monotonic() > deadline:
                raise Error(f"the nodes that hold data do not all answer; see Ray's logs\n{said}")
            self._stopping.wait(_WATCH_PERIOD_S)
            self._tend()
        return False


def _answers(calls: dict[Any, str], timeout_s: float) -> dict[str, Any]:
    """By address, without the actors that fail or are late."""
    answers = {}
    for call in ray.wait(list(calls), num_returns=len(calls), timeout=timeout_s)[0]:
        try:
            answers[calls[call]] = ray.get(call)
        except RayError as error:
            _log.warning("the actor of the embedps node %s has failed: %s", calls[call], error)
    return answers


def _did_not_start(addresses: set[str]) -> str:
    return (
        f"{', '.join(sorted(addresses))} did not start; Ray's logs say why. Is EMBEDPS_TOKEN set, "
        "is the port free, and have the nodes of an earlier driver finished stopping?"
    )


def _cpus_of(node: dict[str, Any]) -> float:
    return float(node["Resources"].get("CPU", 0))


def _run(*arguments: str) -> "subprocess.CompletedProcess[str]":
    return subprocess.run([sys.executable, "-m", "embedps", *arguments], capture_output=True, text=True)


def _status(address: str) -> tuple[dict[str, Any] | None, str]:
    """The cluster's status, if it gives one, and the command's errors."""
    done = _run("status", "--json", "--address", address)
    return json.loads(done.stdout) if done.returncode == 0 else None, done.stderr


def start(
    data: str,
    *,
    create: bool = False,
    nodes: int | None = None,
    cpus: int = 1,
    port: int = 7400,
    serve_arguments: Sequence[str] = (),
    init_arguments: Sequence[str] = (),
) -> Cluster:
    """Starts a cluster from its data, or creates one, on the Ray cluster that `ray.init` has connected to.

    Every machine with its data gets a node, even beyond `nodes`, and even if it comes into Ray later.

    The nodes get this process's `EMBEDPS_*` variables, and Ray carries those unencrypted. With
    `EMBEDPS_TOKEN_FILE` it carries only the path, and each node reads the secret on its own machine.
    Zones are those that Ray knows.

    Args:
        data: The absolute path of a folder on each machine's own disk.
        create: Forms a new, empty cluster. Pass it the first time only: machines that are away from Ray
            cannot be asked whether they hold data.
        nodes: How many machines to use; by default all that have `cpus`. The others are spares.
        cpus: Reserved in Ray for each node, which runs as many threads.
        port: The same on every machine. Jobs that share machines need different ones.
        serve_arguments: Added to `embedps serve`, such as `["--memory-limit", "32GiB"]`.
        init_arguments: Added to `embedps init`, such as `["--shards", "64"]`.

    Raises:
        ValueError: `data` is not absolute, or is in Ray's copy of the job's code.
        Error: There is data with `create`, or none without it. Or the cluster did not form, the machines with
            its data are no majority, or that data is of two clusters, other IP addresses or another port.
            Nothing is left running.
    """
    cluster = Cluster(nodes, data, port, cpus, serve_arguments)
    try:
        cluster._form(create, init_arguments)
    except BaseException:
        cluster.stop()
        raise
    return cluster
