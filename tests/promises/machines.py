"""Nodes on machines of their own, and the means to hurt them. All of it runs inside one scenario's sandbox.

A machine is a network namespace. The sandbox routes between them, so one nftables chain makes every cut.
The scenario itself, as the operator, reaches every machine at all times.
"""

import contextlib
import ctypes
import fcntl
import http.client
import itertools
import json
import os
import random
import re
import select
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path
from typing import ClassVar

import numpy as np

from record import Writer, now
from releases import CURRENT, Release

PROGRAM = CURRENT.program
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2
PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH, ANY_THREAD = 0x4206, 0x4207, 17, 0x40000000
MIB = 1 << 20


def sh(*command, text: str | None = None) -> None:
    subprocess.run(list(map(str, command)), input=text, text=True, check=True, stdout=subprocess.DEVNULL)


class Machine:
    numbers = itertools.count(1)

    def __init__(self):
        n = next(Machine.numbers)
        self.ip = f"198.18.{n}.2"
        self.holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.holder.stdout.readline()
        self.inside = ["nsenter", "--net", "--target", str(self.holder.pid)]
        sh(
            "ip",
            "-batch",
            "-",
            text=f"link add port{n} type veth peer name eth0 netns {self.holder.pid}\n"
            f"addr add 198.18.{n}.1/24 dev port{n}\nlink set port{n} up\n",
        )
        sh(
            *self.inside,
            "ip",
            "-batch",
            "-",
            text=f"link set lo up\naddr add {self.ip}/24 dev eth0\nlink set eth0 up\n"
            f"route add default via 198.18.{n}.1\n",
        )


class Network:
    HOW: ClassVar = {
        "drop": "drop",
        "refuse": "meta l4proto tcp reject with tcp reset",
        "no calls": "tcp dport 7400 drop",
        "lossy": "numgen random mod 100 < 15 drop",
        "narrow": "limit rate over 200 kbytes/second drop",
        "slow": "limit rate over 2 mbytes/second drop",
        "small only": "meta length > 1000 drop",
    }

    def __init__(self, record: Writer):
        self.record, self.lasting, self.passing = record, [], []
        sh("ip", "link", "set", "lo", "up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def cut(self, these, those, how="drop", both=True, lasting=False) -> None:
        """Harms the packets from these to those, and with `both` the other way too."""

        def ips(group):
            return "{" + ",".join(member.machine.ip for member in group) + "}"

        if not these or not those:
            return
        for a, b in [(these, those), (those, these)][: 1 + both]:
            (self.lasting if lasting else self.passing).append(
                f"ip saddr {ips(a)} ip daddr {ips(b)} {self.HOW[how]}"
            )
        self.apply()
        if not lasting:
            self.record.note("fault", text=f"cut ({how}) {these} {'<->' if both else '->'} {those}")

    def heal(self) -> None:
        if self.passing:
            self.passing = []
            self.apply()
            self.record.note("fault", text="the network is whole")

    def apply(self) -> None:
        rules = "\n".join(self.lasting + self.passing)
        sh(
            "nft",
            "-f",
            "-",
            text=f"flush ruleset\ntable inet cuts {{\nchain forward {{\n"
            f"type filter hook forward priority 0;\n{rules}\n}}\n}}\n",
        )


class Hosts:
    """The sandbox's own /etc/hosts."""

    lines: ClassVar[dict[str, str]] = {}

    @classmethod
    def lead(cls, folder: Path, names: dict["Node", "Node"]) -> None:
        """From now on the name of each key leads to the machine of its value."""
        if not (path := folder / "hosts").exists():
            path.touch()
            sh("mount", "--bind", path, "/etc/hosts")
        for node, target in names.items():
            cls.lines[node.name] = f"{target.machine.ip:15} {node.name}.test\n"
        with path.open("r+") as file:  # in place and never shorter, so that no lookup finds it empty
            file.write("".join(cls.lines.values()))


class Switches:
    """The switches of switches.c in one node. They outlast its restarts."""

    FIELDS = ("sync_ms", "hung", "failing_read", "struck")

    def __init__(self, folder: Path, node: "Node"):
        library, control = folder / "disks" / "switches.so", node.disk.with_suffix(".control")
        if not library.exists():
            sh("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("switches.c"))
        self.node, self.values = node, np.memmap(control, np.int64, "w+", shape=512)
        self.environment = {
            "LD_PRELOAD": str(library),
            "SWITCHES_CONTROL": str(control),
            "SWITCHES_DATA": str(node.data),
        }

    def set(self, **switches) -> None:
        """Without any, the disk is sound again."""
        self.values[:4] = [switches.get(field, 0) for field in self.FIELDS]
        if switches:
            self.node.fault(f"has a bad disk: {switches}")

    def stick(self, peers) -> None:
        """Its present connections to these carry nothing, for good. New ones work."""
        ips = {peer.machine.ip for peer in peers}
        lines = subprocess.check_output(
            [*self.node.machine.inside, "ss", "-Hetn", "state", "established"], text=True
        )
        found = [
            int(re.search(r"ino:(\d+)", line)[1])
            for line in lines.splitlines()
            if line.split()[3].split(":")[0] in ips
        ]
        inodes = [*filter(None, found), *filter(None, self.values[4:].tolist())]
        self.values[4 : 4 + len(inodes)] = inodes
        self.node.fault(f"has {len(found)} stuck connections to {peers}")

    @property
    def struck(self) -> bool:
        return bool(self.values[3])


class Node:
    numbers = itertools.count()

    def __init__(
        self,
        folder: Path,
        record: Writer,
        memory=None,
        threads=None,
        log="128MiB",
        ext4=None,
        switches=False,
        named: bool = False,
        descriptors: int | None = None,
        environment: dict[str, str] | None = None,
        zone: str | None = None,
        release: Release = CURRENT,
    ):
        self.name, self.record, self.machine = f"n{next(Node.numbers)}", record, Machine()
        self.seed, self.join = f"{self.machine.ip}:7400", None
        self.address = f"{self.name}.test:7400" if named else self.seed
        self.limits = ["prlimit", f"--nofile={descriptors}"] if descriptors else []
        self.environment, self.release = environment or {}, release
        self.disk, self.marks, self.log = (
            folder / "disks" / self.name,
            folder / "marks" / self.name,
            folder / f"{self.name}.log",
        )
        self.data, self.image = self.disk / "data", self.disk.with_suffix(".img")
        self.process, self.memory, self.clock = None, memory, []
        self.options = [
            "--threads",
            str(threads or random.choice([1, 2, 3])),
            "--log-limit",
            log,
            "--http",
            f"{self.machine.ip}:7480",
        ]
        if zone:
            self.options += ["--zone", zone]
        if named:
            self.options += ["--advertise", self.address]
            Hosts.lead(folder, {self: self})
        self.disk.mkdir(parents=True)
        self.switches = Switches(folder, self) if switches else None
        if ext4:  # a real file system of so many MiB, which can fill up and lose power
            sh("truncate", "-s", f"{ext4}M", self.image)
            sh("mkfs.ext4", "-q", "-m", "0", self.image)
            sh("mount", "-o", "loop", self.image, self.disk)

    def __repr__(self) -> str:
        return self.name

    def fault(self, text: str) -> None:
        self.record.note("fault", text=f"{self.name} {text}")

    def start(self) -> None:
        if self.process:
            return
        if self.log.exists():
            self.fault("starts")
        self.marks.mkdir(mode=0o700, exist_ok=True)
        memory = ["--memory-limit", f"{self.memory}MiB"] if self.memory else []
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                [
                    *self.machine.inside,
                    *self.clock,
                    *self.limits,
                    self.release.program,
                    "serve",
                    "--listen",
                    self.seed,
                    "--data",
                    self.data,
                    "--join",
                    self.join,
                    *self.options,
                    *memory,
                ],
                stdout=log,
                stderr=log,
                env={
                    **os.environ,
                    "EMBEDPS_MARK_DIR": str(self.marks),
                    **self.environment,
                    **(self.switches.environment if self.switches else {}),
                },
            )

    def examine(self) -> bool:
        """Whether it still runs, as it should. Also judges the most memory that it has taken."""
        alive = self.record.fact(
            [18],
            self.process.poll() is None,
            f"{self.name} exited by itself with {self.process.returncode}: "
            + self.log.read_text(errors="replace")[-300:],
        )
        if not alive:
            self.process = None
        elif self.memory and (peak := self.peak_mib()) is not None:
            self.record.fact(
                [20], peak <= self.memory, f"{self.name} took {peak} MiB, with a limit of {self.memory}"
            )
        return alive

    def peak_mib(self) -> int | None:
        """Without the program's own pages, which a node does not count. None if it has just exited."""
        kib = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{self.process.pid}/status").read_text()))
        return (int(kib["VmHWM"]) - int(kib["RssFile"])) >> 10 if "VmHWM" in kib else None

    def ready(self) -> bool:
        with (
            contextlib.suppress(OSError),
            contextlib.closing(http.client.HTTPConnection(self.machine.ip, 7480, timeout=2)) as connection,
        ):
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        return False

    def kill(self) -> None:
        """With several disks it has a child for each, which would stop in good order and keep its port."""
        if self.process and self.examine():
            children = []
            for listed in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    children += [os.pidfd_open(int(child)) for child in listed.read_text().split()]
            self.process.kill()
            for child in children:
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(child, signal.SIGKILL)
                select.select([child], [], [])
                os.close(child)
            self.process.wait()
            self.process = None
            self.fault("is killed")

    def pause(self, quietly=False) -> None:
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal.SIGSTOP)
            if not quietly:
                self.fault("is paused")

    def resume(self, quietly=False) -> None:
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal.SIGCONT)
            if not quietly:
                self.fault("goes on")

    def threads(self) -> dict[int, str]:
        """Each one's state."""
        states = {}
        for task in Path(f"/proc/{self.process.pid}/task").iterdir() if self.process else ():
            with contextlib.suppress(OSError):
                states[int(task.name)] = (task / "stat").read_text().rpartition(")")[2].split()[0]
        return states

    def freeze(self) -> None:
        """Pauses it, and waits until no thread is in a system call."""
        self.pause(quietly=True)
        deadline = now() + 20
        while now() < deadline and set(self.threads().values()) - set("TZ"):
            time.sleep(0.005)

    def stall_a_thread(self, seconds: float) -> None:
        """Stops one thread in the middle of its work, as swapping or a hung disk would. The others run on."""
        deadline, ptrace = now() + 0.5, ctypes.CDLL(None).ptrace
        while (
            not (busy := [thread for thread, state in self.threads().items() if state in "RD"])
            and now() < deadline
        ):
            pass
        if busy and ptrace(PTRACE_SEIZE, thread := random.choice(busy), None, None) == 0:
            ptrace(PTRACE_INTERRUPT, thread, None, None)
            os.waitpid(thread, ANY_THREAD)
            self.fault(f"has thread {thread} stalled for {seconds:.2f} s")
            time.sleep(seconds)
            ptrace(PTRACE_DETACH, thread, None, None)

    def reboot(self) -> None:
        """Leaves it down, without its mark, and with another clock. On a file system of its own, what was not
        synced is lost."""
        if os.path.exists("/proc/self/ns/time"):
            offset = str(random.choice([1 - int(now()), 10**7]))
            self.clock = ["unshare", "--time", "--boottime", offset, "--monotonic", offset]
        if self.image.exists():
            self.pause(quietly=True)
            descriptor = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
            os.close(descriptor)
        self.kill()
        shutil.rmtree(self.marks, ignore_errors=True)
        if self.image.exists():
            sh("umount", self.disk)
            sh("mount", "-o", "loop", self.image, self.disk)
        self.fault("loses power, and its mark")

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.data)
        self.fault("gets an empty disk")

    def copy_disk(self) -> Path:
        """As a volume snapshot would. The copy has the mark too, in case the node is to leave that behind."""
        copy = self.disk.with_name(f"{self.name}-{now():.3f}")
        copy.mkdir()
        self.freeze()
        sh("cp", "-a", self.data, copy / "data")
        sh("cp", "-a", self.marks, copy / "marks")
        sh("cp", "-al", self.marks, self.marks.with_name(copy.name))
        self.resume(quietly=True)
        return copy

    def old_disk(self, copy: Path, mark="kept") -> None:
        """Leaves it down on that disk. Its mark is "kept", "erased", a copy of the "old" one, or the very
        file that it "left" behind."""
        self.kill()
        shutil.rmtree(self.data)
        sh("cp", "-a", copy / "data", self.data)
        if self.image.exists():  # or the next power cut would destroy the copy
            sh("sync", "--file-system", self.data)
        if mark != "kept":
            shutil.rmtree(self.marks, ignore_errors=True)
        if mark == "old":
            sh("cp", "-a", copy / "marks", self.marks)
        elif mark == "left":
            sh("cp", "-al", self.marks.with_name(copy.name), self.marks)
            for saved in (copy / "marks").iterdir():
                (self.marks / saved.name).write_bytes(saved.read_bytes())
        self.fault(f"gets an old disk (mark: {mark})")

    def damage(self, rng: random.Random) -> None:
        """Leaves it down, with one file of its log or checkpoints harmed."""
        self.kill()
        path = rng.choice(
            [
                path
                for path in sorted(self.data.glob("*/*"))
                if path.is_file() and not path.parent.name.startswith("damaged")
            ]
        )
        data = bytearray(path.read_bytes())
        place, how = (
            rng.randrange(len(data.rstrip(b"\0")) + 1),
            rng.choice(["a flipped bit", "a hole", "lost its tail", "gone"]),
        )
        if how == "a flipped bit":
            data[place : place + 1] = bytes(byte ^ 4 for byte in data[place : place + 1])
        elif how == "a hole":
            data[place : place + 4096] = bytes(len(data[place : place + 4096]))
        if how == "gone":
            path.unlink()
        else:
            path.write_bytes(data[:place] if how == "lost its tail" else data)
        self.fault(f"has a damaged disk: {path.name}, {how} at {place}")

    def fill_disk(self, leave_mib=0) -> None:
        if leave_mib:
            sh("fallocate", "-l", f"{leave_mib}M", self.disk / "room")
        for step in (16 * MIB, MIB // 4, 4096):
            with open(self.disk / f"filler-{step}", "ab") as filler:
                try:
                    for _ in range(1000):
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
                except OSError:
                    pass
        (self.disk / "room").unlink(missing_ok=True)
        self.fault("has a full disk" + f", but for {leave_mib} MiB" * bool(leave_mib))

    def free_disk(self) -> None:
        for filler in self.disk.glob("filler-*"):
            filler.unlink()


def terminate(nodes: list[Node], promises=(21,)) -> None:
    """An orderly stop of all of them at once. One that has only just been started may simply die of the
    signal."""
    nodes = [node for node in nodes if node.process and node.examine()]
    for node in nodes:
        node.process.terminate()
        node.fault("is told to stop")
    for node in nodes:
        try:
            code = node.process.wait(60)
            node.process = None
        except subprocess.TimeoutExpired:
            code = "nothing in 60 s"
            node.kill()
        node.record.fact(promises, code in (0, -signal.SIGTERM), f"after SIGTERM, {node} exited with {code}")


class Cluster:
    def __init__(
        self,
        folder: Path,
        record: Writer,
        nodes=3,
        shards=6,
        replicas=3,
        durability="disk",
        grace="60s",
        each=(),
        **options,
    ):
        """`options` are those of Node, and `each` has more of them for the first nodes."""
        self.folder, self.record, self.options, self.durability, self.shards = (
            folder,
            record,
            options,
            durability,
            list(range(shards)),
        )
        self.nodes = [
            Node(folder, record, **{**options, **dict(enumerate(each)).get(n, {})}) for n in range(nodes)
        ]
        self.seeds = ",".join(node.seed for node in self.nodes[:3])
        self.release = self.nodes[0].release  # of the operator's commands
        for node in self.nodes:
            node.join = self.seeds
            node.start()
        done = self.command(
            "init",
            "--nodes",
            nodes,
            "--shards",
            shards,
            "--replicas",
            replicas,
            "--durability",
            durability,
            "--grace",
            grace,
            "--timeout",
            "60s",
        )
        assert done.returncode == 0, done.stdout

    @property
    def address(self) -> str:
        return ",".join(node.seed for node in self.nodes if node.process) or self.seeds

    def add(self, join=None, **options) -> Node:
        node = Node(self.folder, self.record, **{**self.options, **options})
        node.join = join or self.address
        self.nodes.append(node)
        node.start()
        return node

    def command(self, *words, limit=120, release=None) -> subprocess.CompletedProcess:
        command = [(release or self.release).program, *map(str, words), "--address", self.address]
        try:
            return subprocess.run(
                command,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                timeout=limit,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, f"`embedps {words[0]}` did not end in {limit} s")

    def status(self) -> dict:
        try:
            return json.loads(self.command("status", "--json").stdout)
        except ValueError:
            return {}

    def problems(self) -> str:
        lines = self.command("status").stdout.split("\n\nNODE")[0].splitlines()
        return " ".join(line for line in lines if line and not line.startswith("Nodes up"))[:700]

    def wait(self, condition, seconds: float) -> bool:
        deadline = now() + seconds
        while not ((status := self.status()) and condition(status)):
            if now() > deadline:
                return False
            time.sleep(0.3)
        return True

    def first_to_log(self, text: str, seconds: float) -> Node | None:
        """Waits for a new line with this text, so that a fault can strike in the middle of that step."""
        deadline, sizes = now() + seconds, {node: node.log.stat().st_size for node in self.nodes}
        while now() < deadline:
            for node, size in sizes.items():
                if node.log.stat().st_size > size and text.encode() in node.log.read_bytes()[size:]:
                    return node
            time.sleep(0.001)

    def holders(self, shard: int) -> list[Node]:
        """The shard's nodes, its leader first."""

        def find(status: dict) -> dict:
            return next(it for it in status["shards"] if it["id"] == shard)

        assert self.wait(lambda status: find(status)["leader"], 30), self.problems()
        found = find(self.status())
        return sorted(
            (node for node in self.nodes if node.address in found["replicas"]),
            key=lambda node: node.address != found["leader"],
        )

    def leader(self) -> Node:
        """The running node that leads the most shards."""
        leaders = [shard["leader"] for shard in self.status().get("shards", [])]
        return max(
            (node for node in self.nodes if node.process), key=lambda node: leaders.count(node.address)
        )

    def others(self, *nodes: Node) -> list[Node]:
        return [node for node in self.nodes if node not in nodes]
