"""The files for Compose and systemd keep a node's rows. Other versions are refused clearly."""

import socket
import threading
from contextlib import suppress
from pathlib import Path

import pytest
import yaml

import embedps
from cluster import ROOT, Node, StartCluster, eventually
from load import StartLoad


def test_the_supplied_files_give_a_stop_the_time_to_save_its_rows() -> None:
    services = yaml.safe_load((ROOT / "deploy/compose.yaml").read_text())["services"]
    assert {services[f"node{nth}"]["stop_grace_period"] for nth in (1, 2, 3)} == {"15m"}
    assert "TimeoutStopSec=15min" in (ROOT / "deploy/embedps.service").read_text().splitlines()


def test_the_nodes_of_the_compose_file_share_their_machines_memory() -> None:
    """A node takes most of its container's memory for its own, or of the machine's if that has no limit.
    The three share one machine, so each needs a limit."""
    for name, service in yaml.safe_load((ROOT / "deploy/compose.yaml").read_text())["services"].items():
        limits = service.get("deploy", {}).get("resources", {}).get("limits", {})
        assert "--memory-limit" in service["command"] or "mem_limit" in service or "memory" in limits, name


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
