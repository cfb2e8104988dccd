"""The Kubernetes manifests are valid and their command lines work. Other versions are refused clearly."""

import os
import random
import re
import socket
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest
import yaml

import embedps
from cluster import PATIENCE_S, PROGRAM, ROOT, Node, StartCluster, eventually, reserve_port
from load import StartLoad
from web import get

MANIFESTS = sorted((ROOT / "deploy/kubernetes").glob("*.yaml"))
WORKER = """
import sys, numpy as np, embedps
with embedps.connect() as client:
    table = client.table("t", dim=1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
    for _ in sys.stdin:
        table.push(np.arange(500), np.full((500, 1), -1, np.float32)).result(90)
        print(np.unique(table.pull(np.arange(500), timeout=90)), flush=True)
"""


def container(kind: str, name: str) -> Any:
    objects = (found for path in MANIFESTS for found in yaml.safe_load_all(path.read_text()))
    (found,) = (found for found in objects if (found["kind"], found["metadata"]["name"]) == (kind, name))
    return found["spec"]["template"]["spec"]["containers"][0]


@pytest.mark.parametrize("version", ["1.33", "1.37"])
def test_the_manifests_fit_the_schemas(version: str) -> None:
    validate = pytest.importorskip("kubernetes_validate").validate
    for path in MANIFESTS:
        for found in yaml.safe_load_all(path.read_text()):
            validate(found, version, strict=True)


def test_the_supplied_files_give_a_stop_the_time_to_save_its_rows() -> None:
    objects = {found["kind"]: found["spec"] for found in yaml.safe_load_all(MANIFESTS[0].read_text())}
    assert objects["StatefulSet"]["template"]["spec"]["terminationGracePeriodSeconds"] == 15 * 60
    services = yaml.safe_load((ROOT / "deploy/compose.yaml").read_text())["services"]
    assert {services[f"node{nth}"]["stop_grace_period"] for nth in (1, 2, 3)} == {"15m"}
    assert "TimeoutStopSec=15min" in (ROOT / "deploy/embedps.service").read_text().splitlines()


def test_the_nodes_of_the_compose_file_share_their_machines_memory() -> None:
    """A node takes 80% of its container's memory for its own, or of the machine's if that has no limit.
    The three share one machine, so each needs a limit."""
    for name, service in yaml.safe_load((ROOT / "deploy/compose.yaml").read_text())["services"].items():
        limits = service.get("deploy", {}).get("resources", {}).get("limits", {})
        assert "--memory-limit" in service["command"] or "mem_limit" in service or "memory" in limits, name


def test_no_controller_stops_a_second_pod_while_one_is_down() -> None:
    objects = {found["kind"]: found["spec"] for found in yaml.safe_load_all(MANIFESTS[0].read_text())}
    assert objects["StatefulSet"]["updateStrategy"] == {"type": "OnDelete"}
    assert objects["PodDisruptionBudget"]["maxUnavailable"] == 1


def test_applying_the_manifest_again_removes_no_node() -> None:
    """`kubectl apply` sets the fields of the file, and leaves the others as `kubectl scale` made them."""
    objects = {found["kind"]: found for found in yaml.safe_load_all(MANIFESTS[0].read_text())}
    assert "replicas" not in objects["StatefulSet"]["spec"]
    policy, _ = yaml.safe_load_all((ROOT / "deploy/kubernetes/guard.yaml").read_text())
    guarded = policy["spec"]["matchConstraints"]["objectSelector"]["matchLabels"]
    assert guarded.items() <= objects["StatefulSet"]["metadata"]["labels"].items()


def test_the_manifest_cannot_be_applied_over_one_that_named_the_number_of_pods() -> None:
    """That would scale to one pod. Kubernetes refuses any update that changes the selector."""
    objects = {found["kind"]: found["spec"] for found in yaml.safe_load_all(MANIFESTS[0].read_text())}
    selector, labels = (
        objects["StatefulSet"]["selector"],
        objects["StatefulSet"]["template"]["metadata"]["labels"],
    )
    assert selector != {"matchLabels": {"app": "embedps"}}, "release 0.4.0 has this selector"
    assert all(it["operator"] == "Exists" and it["key"] in labels for it in selector["matchExpressions"])


@pytest.mark.isolated
def test_a_container_keeps_its_mark_as_the_compose_file_has_it(
    start_cluster: StartCluster, start_load: StartLoad, marks: Path
) -> None:
    """Each start gets an empty /dev/shm. All nodes share one folder of the host's."""
    service = yaml.safe_load((ROOT / "deploy/compose.yaml").read_text())["services"]["node1"]
    mounts = {inside: outside for outside, inside in (volume.split(":") for volume in service["volumes"])}
    assert mounts[service["environment"]["EMBEDPS_MARK_DIR"]].startswith("/dev/shm/")

    def contain(node: Node) -> None:
        mount = f'mount --bind {marks} /mnt && mount -t tmpfs none /dev/shm && exec "$@"'
        node.wrapper = ["unshare", "--mount", "sh", "-c", mount, "sh", "env", "EMBEDPS_MARK_DIR=/mnt"]

    cluster = start_cluster(prepare=contain)
    load, (_, dead, restarted) = start_load(cluster), cluster.nodes
    dead.kill()
    restarted.restart()
    load.advance()
    assert restarted.status()["counters"]["full_recoveries"] == 0
    dead.start()
    load.finish()


class Pods:
    """Runs the manifests' command lines, each pod on a loopback address, under a private hosts file."""

    def __init__(self, folder: Path, marks: Path, cleanup: ExitStack) -> None:
        self.folder, self.marks, self.cleanup = folder, marks, cleanup
        self.ports = {
            port: str(cleanup.enter_context(reserve_port()).getsockname()[1]) for port in (7400, 7480)
        }
        self.new_ips = (
            f"127.{random.randrange(1, 255)}.{random.randrange(256)}.{nth}" for nth in range(1, 255)
        )
        self.ips: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[str]] = {}
        (folder / "hosts").touch()
        (folder / "nsswitch.conf").write_text("hosts: files\n")

    def run(self, spec: Any, program: list[str], pod: str = "") -> subprocess.Popen[str]:
        """Fills in variables and arguments as Kubernetes would."""
        fields = {"metadata.name": pod, "metadata.namespace": "ranking"}
        environment = {"PATH": "/usr/bin:/bin", "EMBEDPS_MARK_DIR": str(self.marks / self.ips.get(pod, ""))}
        environment["PYTHONPATH"] = os.environ.get("PYTHONPATH", "")

        def expand(text: str) -> str:
            text = re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], text)
            text = re.sub(r":(74\d0)", lambda match: f":{self.ports[int(match[1])]}", text)
            return text.replace("0.0.0.0", self.ips.get(pod, "")).replace("=/data", f"={self.folder / pod}")

        for variable in spec["env"]:
            match variable:
                case {"name": name, "value": value}:
                    environment[name] = expand(value)
                case {"name": name, "valueFrom": {"fieldRef": {"fieldPath": path}}}:
                    environment[name] = fields.get(path, "")
                case {"name": name}:
                    environment[name] = "sesame"
        private = (
            'mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && exec "$@"'
        )
        command = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            private,
            "-",
            *program,
            *map(expand, spec.get("args", [])),
        ]
        pipe = subprocess.PIPE
        process = subprocess.Popen(
            command, cwd=self.folder, env=environment, stdin=pipe, stdout=pipe, text=True
        )
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        return process

    def create(self, pod: str) -> None:
        """With a new IP address and no mark, on the volume that it had."""
        self.ips[pod] = next(self.new_ips)
        (self.marks / self.ips[pod]).mkdir()
        lines = (f"{ip} {name}.embedps.ranking.svc {name}.embedps\n" for name, ip in self.ips.items())
        (self.folder / "hosts").write_text("".join(lines))
        spec = container("StatefulSet", "embedps")
        self.processes[pod] = self.run({**spec, "args": [*spec["args"], "--exit-with-stdin"]}, [PROGRAM], pod)
        eventually(lambda: self.passes(pod, "startupProbe"), f"{pod} to start")

    def passes(self, pod: str, probe: str) -> bool:
        path = container("StatefulSet", "embedps")[probe]["httpGet"]["path"]
        return get(f"http://{self.ips[pod]}:{self.ports[7480]}{path}")[0] == 200

    def wait_until_ready(self) -> None:
        eventually(
            lambda: all(self.passes(pod, "readinessProbe") for pod in self.ips), "all pods to be ready"
        )


@pytest.fixture
def pods(tmp_path: Path, marks: Path) -> Iterator[Pods]:
    if subprocess.run(["sh", "-c", "unshare --mount true"], capture_output=True).returncode != 0:
        pytest.skip("needs root, for a mount namespace")
    with ExitStack() as cleanup:
        yield Pods(tmp_path, marks, cleanup)


def test_pods_that_come_back_with_new_ip_addresses_rejoin_and_a_worker_follows(pods: Pods) -> None:
    names = [f"embedps-{nth}" for nth in range(3)]
    init = pods.run(container("Job", "embedps-init"), [PROGRAM])
    for pod in names:
        assert not any(pods.passes(other, "readinessProbe") for other in pods.ips)
        pods.create(pod)
    assert init.wait(PATIENCE_S) == 0
    pods.wait_until_ready()
    worker = pods.run(container("Job", "train"), [sys.executable, "-c", WORKER])

    def step() -> str:
        assert worker.stdin and worker.stdout
        print(file=worker.stdin, flush=True)
        return worker.stdout.readline().strip()

    assert step() == "[1.]"
    for steps, pod in enumerate(names, 2):
        pods.processes[pod].kill()
        pods.processes[pod].wait()
        pods.create(pod)
        pods.wait_until_ready()
        assert step() == f"[{steps}.]"
    assert pods.run(container("Job", "train"), [PROGRAM, "verify"]).wait(PATIENCE_S) == 0

    # A pod without its peers is not ready, but restarting it would not help.
    pods.processes["embedps-1"].kill()
    pods.processes["embedps-2"].kill()
    eventually(lambda: not pods.passes("embedps-0", "readinessProbe"), "the last pod to be unready")
    assert pods.passes("embedps-0", "livenessProbe")


def test_another_version_is_refused_by_nodes_commands_and_workers(start_cluster: StartCluster) -> None:
    """The other side is a socket that opens as every release does: the magic, and then its version."""
    greeting, complaint = (
        b"embedps\0" + (99).to_bytes(4, "little") + bytes(33),
        "speaks version 99 of the wire",
    )

    def answer(listener: socket.socket) -> None:
        with suppress(OSError):
            while True:
                with listener.accept()[0] as caller:
                    caller.recv(1024)
                    caller.sendall(greeting)

    cluster = start_cluster(2, init_arguments=None)
    called, calling = cluster.nodes
    with called.dial() as newer:
        newer.sendall(greeting)
        assert newer.recv(1024).startswith(b"embedps\0")
    eventually(lambda: complaint in called.log.read_text(), "the node that is called to say why")

    called.kill()
    with socket.create_server(called.reservation.getsockname()) as listener:
        threading.Thread(target=answer, args=[listener], daemon=True).start()
        eventually(lambda: complaint in calling.log.read_text(), "the node that calls to say why")
        assert complaint in cluster.run("status", "--address", called.address, check=False).stderr
        with pytest.raises(embedps.ConnectError, match=complaint):
            embedps.connect(called.address)
        listener.shutdown(socket.SHUT_RDWR)
