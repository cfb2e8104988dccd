"""A resolver that hangs or counts its queries, a network that loses one packet, and a container's limits."""

import os
import socket
import subprocess
import threading
from collections import Counter
from pathlib import Path

import numpy as np
import pytest

from cluster import PATIENCE_S, Node, StartCluster, eventually
from network import PORT, shell
from waiting import elapse

ONE = np.ones((1, 1), np.float32)
MIB = 1 << 20


class Resolver:
    """The DNS server of an `isolated` test. Give its `attach` as `prepare`."""

    def __init__(self, folder: Path) -> None:
        self.ips: dict[str, str] = {}
        self.queries: Counter[str] = Counter()
        self.is_silent = False
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 53))
        (folder / "nsswitch.conf").write_text("hosts: dns\n")
        (folder / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")
        for name in ("nsswitch.conf", "resolv.conf"):
            shell(f"test ! -e /etc/{name} || mount --bind {folder / name} /etc/{name}")
        threading.Thread(target=self.serve, daemon=True).start()

    def attach(self, node: Node) -> None:
        node.address = f"node{len(self.ips) + 1}.test:{PORT}"
        self.move(node, f"127.0.1.{len(self.ips) + 1}")
        # Seeds are looked up afresh from time to time.
        node.join = f"127.0.1.1:{PORT}"

    def move(self, node: Node, ip: str) -> None:
        self.ips[host(node)], node.listen = ip, f"{ip}:{PORT}"

    def serve(self) -> None:
        while True:
            query, asker = self.socket.recvfrom(512)
            end = query.index(0, 12)
            name = "".join(chr(byte) if byte > 32 else "." for byte in query[13:end])
            is_for_ipv4 = query[end + 1 : end + 3] == b"\0\1"
            self.queries[name] += is_for_ipv4
            answer = b""
            if is_for_ipv4 and name in self.ips:
                answer = bytes.fromhex("c00c 0001 0001 00000000 0004") + socket.inet_aton(self.ips[name])
            head = query[:2] + bytes([0x85, 0x80, 0, 1, 0, bool(answer), 0, 0, 0, 0])
            if not self.is_silent:
                self.socket.sendto(head + query[12 : end + 5] + answer, asker)


def host(node: Node) -> str:
    return node.address.partition(":")[0]


@pytest.mark.isolated
def test_a_dead_node_is_rarely_looked_up_and_is_found_at_a_new_address(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    resolver, outage_s = Resolver(tmp_path), 5
    cluster = start_cluster(prepare=resolver.attach)
    victim = cluster.nodes[2]
    victim.kill()
    resolver.queries.clear()
    elapse(outage_s, "an outage, in which two nodes keep dialling")
    assert 0 < resolver.queries[host(victim)] <= 2 * (2 * outage_s)
    resolver.move(victim, "127.0.1.99")
    victim.start()
    cluster.wait_healthy()


@pytest.mark.isolated
def test_a_worker_reconnects_while_the_resolver_hangs(start_cluster: StartCluster, tmp_path: Path) -> None:
    resolver = Resolver(tmp_path)
    cluster = start_cluster(1, replicas=1, prepare=resolver.attach)
    with cluster.connect() as client:
        table = client.table("t", dim=1)
        table.push([7], ONE).result(PATIENCE_S)
        resolver.is_silent = True
        cluster.nodes[0].kill()
        ack, asked = table.push([7], ONE, PATIENCE_S), resolver.queries.total()
        eventually(lambda: resolver.queries.total() > asked, "a lookup that hangs")
        cluster.nodes[0].start()
        ack.result(PATIENCE_S)


@pytest.mark.isolated
def test_an_idle_connection_outlives_a_lost_packet_each_way(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1)
    port = cluster.address.partition(":")[2]

    def connections() -> list[str]:
        listed = subprocess.check_output(["ss", "-Htn", "state", "established", f"dport {port}"], text=True)
        return sorted(line.split()[2] for line in listed.splitlines())

    with cluster.connect() as client:
        client.table("t", dim=1).push([7], ONE).result(PATIENCE_S)
        elapse(3, "the last acknowledgements")
        before = connections()
        shell("nft 'add table ip faults; add chain ip faults in { type filter hook input priority 0; }'")
        for end in ("sport", "dport"):
            shell(f"nft add rule ip faults in tcp {end} {port} numgen inc mod 1000000 0 drop")
        elapse(70, "the kernel probes a connection after a minute, and gives it up 5 s later")
        assert before and connections() == before


def start_in_container(start_cluster: StartCluster, folder: Path, files: dict[str, str]) -> Node:
    """One node that sees these files for its control group, and chooses its threads itself."""
    for name, content in files.items():
        # Wherever the first version of control groups has them.
        for place in (folder, folder / "cpu", folder / "memory"):
            place.mkdir(exist_ok=True)
            (place / name).write_text(content)
    shell(f"mount --bind {folder} /sys/fs/cgroup")

    def prepare(node: Node) -> None:
        given = node.command
        node.command = lambda: " ".join(given()).replace("--threads 2", "").split()  # type: ignore[method-assign]

    return start_cluster(1, replicas=1, prepare=prepare).nodes[0]


@pytest.mark.isolated
def test_a_node_stays_below_memory_high(start_cluster: StartCluster, tmp_path: Path) -> None:
    node = start_in_container(start_cluster, tmp_path, {"memory.max": "max", "memory.high": str(512 * MIB)})
    assert 0 < node.status()["memory_limit_bytes"] < 512 * MIB


@pytest.mark.isolated
@pytest.mark.parametrize("is_pod", [True, False], ids=["pod", "control"])
def test_a_pod_starts_threads_for_the_cpus_that_it_has_requested(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_pod: bool
) -> None:
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("needs two cores")
    monkeypatch.delenv("KUBERNETES_SERVICE_HOST", raising=False)
    if is_pod:
        monkeypatch.setenv("KUBERNETES_SERVICE_HOST", "192.0.2.1")
    node = start_in_container(start_cluster, tmp_path, {"cpu.max": "max 100000", "cpu.weight": "39"})
    assert (" threads=1\n" in node.log.read_text()) == is_pod
