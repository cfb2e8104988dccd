"""Runs a cluster of real `embedps serve` processes on loopback, for a test to use and to break.

Each node has its own port, folder, log and crash mark. No process outlives the test run, however that ends.
"""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any, TypeVar

import embedps

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = os.environ.get("EMBEDPS_PROGRAM", str(ROOT / "target/release/embedps"))
# For whatever must happen in the end. It is long enough for a loaded machine, and says nothing about speed.
PATIENCE_S = 90.0
# A node keeps no mark on a disk.
MEMORY = "/dev/shm"
# For a port that nodes use on several loopback addresses. Nothing may listen on such a reservation.
ALL_HOSTS = "0.0.0.0"
# Draws the clusters' routing seeds. conftest.py seeds it for each test.
ROUTING = random.Random()
# For a process that may be paused. In this one's group, it would get SIGHUP when the shell above it ends.
OWN_GROUP: dict[str, Any] = (
    {"process_group": 0} if sys.version_info >= (3, 11) else {"preexec_fn": os.setpgrp}
)

T = TypeVar("T")


def eventually(check: Callable[[], T], what: str, timeout: float = PATIENCE_S) -> T:
    """Returns the first result of `check` that is true."""
    deadline = time.monotonic() + timeout
    while not (result := check()):
        assert time.monotonic() < deadline, f"gave up after {timeout} s of waiting for {what}"
        time.sleep(0.05)
    return result


def despite_failed_pushes(call: Callable[..., T], *arguments: Any) -> T:
    """Repeats a pull or push while it only reports earlier pushes. Their handles still tell of them."""
    while True:
        try:
            return call(*arguments)
        except embedps.PushError as error:
            if "an earlier push has failed" not in str(error):
                raise


def pause(process: subprocess.Popen[Any]) -> None:
    """Returns once every thread has stopped, which the signal alone does not wait for."""
    process.send_signal(signal.SIGSTOP)
    if process.returncode is None:
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


def reserve_port(host: str = "127.0.0.1") -> socket.socket:
    """A bound socket that does not listen. A node can share its port, but nobody on `host` is given it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind((host, 0))
    return reservation


class Node:
    """One server. Change `arguments` or `wrapper` (such as `ip netns exec ...`) before starting it."""

    def __init__(self, cluster: "Cluster", folder: Path) -> None:
        self.cluster = cluster
        self.reservation = reserve_port()
        self.address = f"127.0.0.1:{self.reservation.getsockname()[1]}"
        self.data, self.log = folder / "data", folder / "log"
        self.marks = cluster.memory / folder.name / "marks"
        folder.mkdir()
        self.marks.mkdir(parents=True)
        self.log.touch()
        self.arguments = list(cluster.serve_arguments)
        self.threads = 2
        self.wrapper: list[str] = []
        # Where they differ from its own address, and from the cluster's.
        self.listen: str | None = None
        self.join: str | None = None
        self.process: subprocess.Popen[bytes] | None = None
        if cluster.prepare:
            cluster.prepare(self)

    def __repr__(self) -> str:
        return self.address

    def command(self) -> list[str]:
        serve = ["serve", "--listen", self.listen or self.address, "--data", str(self.data)]
        serve += ["--join", self.join or self.cluster.address]
        serve += ["--advertise", self.address] if self.listen else []
        return [*self.wrapper, PROGRAM, *serve, "--threads", str(self.threads), *self.arguments]

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def start(self) -> None:
        """Returns once the node listens."""
        assert not self.is_running()
        environment = {**self.cluster.environment, "EMBEDPS_MARK_DIR": str(self.marks)}
        with self.log.open("ab") as log:
            command = [*self.command(), "--exit-with-stdin"]
            self.process = subprocess.Popen(
                command, env=environment, stdin=subprocess.PIPE, stdout=log, stderr=log, **OWN_GROUP
            )
        eventually(self._is_listening, f"{self} to listen")

    def kill(self) -> None:
        """A crash of the process alone."""
        self._end(signal.SIGKILL)

    def stop(self) -> int | None:
        """A graceful stop. Returns the exit code."""
        return self._end(signal.SIGTERM)

    def power_off(self) -> None:
        """Kills the node, and erases what a reboot would."""
        self.kill()
        shutil.rmtree(self.marks)
        self.marks.mkdir()

    def wipe(self) -> None:
        """Kills the node, and erases its disk too."""
        self.power_off()
        shutil.rmtree(self.data, ignore_errors=True)
        self.cluster.draw_routing_seed()

    def save_disk(self) -> Path:
        """Kills the node, and returns a copy of its folder for `restore_disk`."""
        self.kill()
        return shutil.copytree(self.data, Path(tempfile.mkdtemp(dir=self.cluster.folder)) / "data")

    def restore_disk(self, copy: Path) -> None:
        """Kills the node, and rolls its folder back. Its mark stays."""
        self.kill()
        shutil.rmtree(self.data)
        copy.rename(self.data)

    def save_memory(self) -> Callable[[], Path]:
        """Kills the node, and keeps its marks as a snapshot of the whole machine would: the same bytes in the
        same files. Call the result once the node has started again, for a folder that has them."""
        self.kill()
        folder = Path(tempfile.mkdtemp(dir=self.marks.parent))
        saved = {folder / mark.name: mark.read_bytes() for mark in self.marks.glob("*.mark")}
        for link in saved:
            link.hardlink_to(self.marks / link.name)

        def restore() -> Path:
            for link, content in saved.items():
                assert link.stat().st_nlink == 1, "the node still uses this file"
                link.write_bytes(content)
            return folder

        return restore

    def status(self) -> dict[str, Any]:
        """Its entry in `status --json`."""
        nodes: list[dict[str, Any]] = self.cluster.status()["nodes"]
        return next(node for node in nodes if node["address"] == self.address)

    def restart(self) -> None:
        self.kill()
        self.start()

    def pause(self) -> None:
        """Returns once every thread has stopped."""
        assert self.process is not None
        assert self.process.poll() is None, f"{self} has exited:\n{self.log.read_text()}"
        pause(self.process)

    def resume(self) -> None:
        assert self.process is not None
        self.process.send_signal(signal.SIGCONT)

    def dial(self) -> socket.socket:
        host, port = (self.listen or self.address).rsplit(":", 1)
        return socket.create_connection((host, int(port)), timeout=PATIENCE_S)

    def _is_listening(self) -> bool:
        assert self.is_running(), f"{self} has exited:\n{self.log.read_text()}"
        try:
            self.dial().close()
        except ConnectionError:
            return False
        return True

    def _end(self, signal_number: int) -> int | None:
        process, self.process = self.process, None
        if process is None:
            return None
        process.send_signal(signal_number)
        try:
            return process.wait(PATIENCE_S)
        finally:
            process.kill()
            assert process.stdin is not None
            process.stdin.close()


class Cluster:
    """Nodes that know of each other. Call `start`, then `init`, and in the end `close`."""

    def __init__(
        self,
        nodes: int = 3,
        token: str | None = None,
        serve_arguments: Sequence[str] = (),
        prepare: Callable[[Node], None] | None = None,
    ) -> None:
        """`prepare` may change each node, its address too, before the node's first start."""
        self.folder = Path(tempfile.mkdtemp(prefix="embedps-test-"))
        self.memory = Path(tempfile.mkdtemp(prefix="embedps-test-", dir=MEMORY))
        self.serve_arguments, self.prepare = serve_arguments, prepare
        # For what must last as long as the nodes.
        self.closing = ExitStack()
        self.nodes: list[Node] = []
        self.nodes.extend(Node(self, self.folder / f"node{nth}") for nth in range(nodes))
        self.address = ",".join(node.address for node in self.nodes)
        # For every process that belongs to the cluster, workers too.
        self.environment = {**os.environ, "EMBEDPS_ADDRESS": self.address, "EMBEDPS_TOKEN": token or ""}
        self.draw_routing_seed()

    def draw_routing_seed(self) -> None:
        """For the next cluster that is made of these nodes."""
        self.environment["EMBEDPS_ROUTING_SEED"] = str(ROUTING.getrandbits(64))

    @property
    def secret(self) -> str:
        """The one that it was given, or else the default one that its nodes have made."""
        default = Path(self.environment["XDG_STATE_HOME"], "embedps/secret")
        return self.environment["EMBEDPS_TOKEN"] or default.read_text().strip()

    def start(self) -> None:
        for node in self.nodes:
            node.start()

    def init(self, *arguments: str, shards: int = 4, replicas: int = 3) -> None:
        """Returns once the cluster is healthy, and its catalog takes reservations."""
        shape = ["--nodes", str(len(self.nodes)), "--shards", str(shards), "--replicas", str(replicas)]
        self.run("init", *shape, *arguments)

    def add_node(self) -> Node:
        node = Node(self, self.folder / f"node{len(self.nodes)}")
        self.nodes.append(node)
        node.start()
        return node

    def node(self, address: str) -> Node:
        return next(node for node in self.nodes if node.address == address)

    def connect(self) -> embedps.Client:
        """It takes its secret from this process's environment, not from `token`."""
        return embedps.connect(self.address, timeout=PATIENCE_S)

    def run(self, *arguments: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs an `embedps` command against the cluster."""
        done = subprocess.run(
            [PROGRAM, *arguments],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=2 * PATIENCE_S,
        )
        assert not check or done.returncode == 0, f"embedps {arguments} failed:\n{done.stdout}{done.stderr}"
        return done

    def status(self) -> dict[str, Any]:
        """`status --json`, or nothing if no node answers."""
        status: dict[str, Any] = json.loads(self.run("status", "--json", check=False).stdout or "{}")
        return status

    def wait_healthy(self) -> dict[str, Any]:
        """Returns the first status that is healthy."""
        return eventually(
            lambda: status if (status := self.status()).get("healthy") else {}, "a healthy cluster"
        )

    def wait_settled(self, away_from: Sequence[Node] = ()) -> dict[str, Any]:
        """Returns the first healthy status with no move left to make, and no replica on those nodes."""

        def settled() -> dict[str, Any]:
            status = self.status()
            if not status.get("healthy") or status["moving"]:
                return {}
            used = {
                address for group in [*status["shards"], status["catalog"]] for address in group["replicas"]
            }
            return {} if used & {node.address for node in away_from} else status

        return eventually(settled, f"a settled cluster with nothing on {list(away_from)}")

    def leader(self, shard: int) -> Node:
        return self.node(
            eventually(lambda: self.status()["shards"][shard]["leader"], f"shard {shard}'s leader")
        )

    def catalog_leader(self) -> Node:
        return self.node(eventually(lambda: self.status()["catalog"]["leader"], "the catalog's leader"))

    def replicas(self, shard: int) -> list[Node]:
        return [self.node(address) for address in self.status()["shards"][shard]["replicas"]]

    def verify(self) -> None:
        """Asserts that every shard's replicas are identical."""
        self.run("verify", "--timeout", str(PATIENCE_S))

    def assert_none_has_exited(self) -> None:
        """Apart from those that the test has ended."""
        codes = {node: node.process.poll() for node in self.nodes if node.process}
        assert all(code is None for code in codes.values()), f"exit codes: {codes}"

    def logs(self, lines: int = 60) -> str:
        """The end of each node's log."""
        tails = ((node, node.log.read_text(errors="replace").splitlines()[-lines:]) for node in self.nodes)
        return "\n".join(line for node, tail in tails for line in [f"---- {node}", *tail])

    def close(self) -> None:
        """Kills the nodes and deletes their files. Asserts that none has panicked."""
        for node in self.nodes:
            node.kill()
            node.reservation.close()
        self.closing.close()
        logs = [node.log.read_text(errors="replace") for node in self.nodes]
        shutil.rmtree(self.folder)
        shutil.rmtree(self.memory)
        panics = [log[log.index("panicked at") :][:2000] for log in logs if "panicked at" in log]
        assert not panics, "\n".join(panics)


# The fixture `start_cluster`.
StartCluster = Callable[..., Cluster]
