"""Real servers, each with a network namespace and a virtual core of its own.

The caller must be in network and mount namespaces of its own, where it plays the workers' machine.
Nothing leaves these namespaces.
"""

import contextlib
import mmap
import re
import struct
import subprocess
import urllib.request
from collections.abc import Mapping, Sequence
from pathlib import Path

# With these, a server costs what the median one of benchmarks/results/fleet/1000a did.
PACKET_S = 150e-6
BYTE_S = 4.4e-9
UNCAPPED = 1000.0
WORKERS_HOST = "10.9.0.1"
# The links are routed and use no ARP, since the kernel's table of neighbours is shared and small.
LINK = "address 02:00:00:00:00:01 mtu 60000"
PAGE_BYTES = 4096


def shell(line: str, inside: int | None = None) -> None:
    """Runs the line here, or in the network namespace of the process `inside`."""
    enter = ["nsenter", "-t", str(inside), "-n"] if inside else []
    subprocess.run([*enter, "sh", "-ec", line], check=True)


def host_of(number: int) -> str:
    return f"10.9.{1 + number // 150}.{100 + number % 150}"


def resident_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * PAGE_BYTES


def socket_queues(pid: int) -> dict[str, float]:
    """What lies in all TCP sockets of the process's network namespace."""
    lines = Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]
    queues = [[int(it, 16) for it in line.split()[4].split(":")] for line in lines]
    return {"unsent_bytes": sum(it[0] for it in queues), "unread_bytes": sum(it[1] for it in queues)}


def tcp_counters(pid: int) -> dict[str, float]:
    """Of the process's network namespace."""
    counters: dict[str, float] = {}
    for file in ("snmp", "netstat"):
        lines = [it.split() for it in Path(f"/proc/{pid}/net/{file}").read_text().splitlines()]
        names, values = (it[1:] for it in lines if it[0].startswith("Tcp"))
        counters |= zip(names, map(float, values), strict=True)
    shown = {
        "connections": "PassiveOpens",
        "zero_window_probes": "TCPWinProbe",
        "resent_packets": "RetransSegs",
    }
    return {name: counters[field] for name, field in shown.items()}


def metrics_of(host: str) -> dict[str, float]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{host}:7401/metrics", timeout=3) as page:
        found = re.findall(r"^embedps_(\S+) (\S+)$", page.read().decode(), re.MULTILINE)
    return {name: float(value) for name, value in found}


def prepare_machine(folder: Path, link_mbit_s: float | None) -> None:
    """Builds the virtual core. All that the workers send and receive shares the link, if one is given."""
    shell(f"cc -O2 -shared -fPIC -o {folder}/core.so {Path(__file__).with_name('virtual_core.c')} -ldl")
    shell("echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6; echo 1 > /proc/sys/net/ipv4/ip_forward")
    shell(f"ip link set lo up; ip addr add {WORKERS_HOST} dev lo")
    for way in ("up", "down") if link_mbit_s else ():
        shell(f"ip link add {way}link mtu 60000 type ifb; ip link set {way}link up")
        shell(f"tc qdisc add dev {way}link root tbf rate {link_mbit_s}mbit burst 1mb latency 50ms")


class Server:
    """One node. It starts uncapped."""

    def __init__(self, number: int, folder: Path, command: Sequence[str], env: Mapping[str, str]) -> None:
        self.host, self.link, self.log = host_of(number), f"v{number}", folder / f"log{number}"
        self.metrics: dict[str, float] = {}
        self.queues: dict[str, float] = {}
        core = folder / f"core{number}"
        core.write_bytes(struct.pack("4d", UNCAPPED, PACKET_S, BYTE_S, 0))
        with core.open("r+b") as file:
            self._core = mmap.mmap(file.fileno(), 0)
        own = f"--listen {self.host}:7400 --http {self.host}:7401 --data {folder}/node{number}".split()
        self._command = ["env", f"LD_PRELOAD={folder}/core.so", f"VIRTUAL_CORE={core}", *command, *own]
        self._env = env
        # It holds the namespace while the server is down, and ends when its input does.
        holding, pipe = ["unshare", "--net", "sh", "-c", "echo; read end"], subprocess.PIPE
        self._machine = subprocess.Popen(holding, stdin=pipe, stdout=pipe)
        assert self._machine.stdout
        self._machine.stdout.readline()
        shell(f"ip link add {self.link} {LINK} type veth peer name eth0 {LINK} netns {self._machine.pid}")
        shell(f"ip link set {self.link} arp off up")
        shell(f"ip route add {self.host} dev {self.link} src {WORKERS_HOST}")
        shell(
            "echo 1 > /proc/sys/net/ipv6/conf/eth0/disable_ipv6; ip link set lo up; "
            f"ip addr add {self.host} dev eth0; ip link set eth0 arp off up; "
            "ip route add 10.9.0.0/16 dev eth0",
            self._machine.pid,
        )
        self.start()

    def start(self) -> None:
        with self.log.open("a") as log:
            line = ["nsenter", "-t", str(self._machine.pid), "-n", *self._command]
            self.process = subprocess.Popen(line, stdout=log, stderr=log, env=self._env)

    def close(self) -> None:
        self.process.kill()
        self._machine.kill()

    def share_workers_link(self) -> None:
        shell(f"tc qdisc add dev {self.link} clsact")
        for hook, end, way in [("egress", "src", "up"), ("ingress", "dst", "down")]:
            action = f"action mirred egress redirect dev {way}link"
            shell(f"tc filter add dev {self.link} {hook} u32 match ip {end} {WORKERS_HOST} {action}")

    def set_speed(self, speed: float) -> None:
        # `pack_into` writes zeros first, by which the server would divide.
        self._core[:8] = struct.pack("d", speed)

    def set_costs(self, packet_s: float, byte_s: float) -> None:
        self._core[8:24] = struct.pack("2d", packet_s, byte_s)

    def cut_off(self, is_cut: bool) -> None:
        chain = "add chain ip cut {0} {{ type filter hook {0} priority 0; policy drop; }}"
        rules = f"add table ip cut; {chain.format('input')}; {chain.format('output')}"
        shell(f"nft '{rules if is_cut else 'delete table ip cut'}'", self._machine.pid)

    def scrape(self) -> None:
        """Renews `queues`, and `metrics` unless the server does not answer."""
        self.queues = socket_queues(self._machine.pid)
        with contextlib.suppress(OSError):
            self.metrics = metrics_of(self.host)

    def sample(self) -> dict[str, float]:
        """Its last metrics, with what only its machine knows."""
        columns = Path(f"/proc/{self._machine.pid}/net/dev").read_text().split("eth0:")[1].split()
        busy_s = struct.unpack_from("d", self._core, 24)[0]
        own = {"busy_s": busy_s, "packets": int(columns[1]) + int(columns[9])}
        return self.metrics | self.queues | tcp_counters(self._machine.pid) | own
