"""A network that a test can break between nodes, while clients still reach every node.

Each node lives in a network namespace of its own, joined by a veth to a bridge in the test's. Faults are
nftables rules that drop packets as they arrive, so the sender sees only silence. For `isolated` tests alone.
"""

import os
import re
import shutil
import subprocess
from collections.abc import Iterable
from itertools import product

import pytest

from cluster import Node

# Reserved for documentation, and with no route to the outside anyway.
SUBNET = "192.0.2"
PORT = 7400


def shell(script: str, wrapper: Iterable[str] = ()) -> None:
    subprocess.run([*wrapper, "sh", "-ec", script], check=True)


class Network:
    """Give its `attach` to `start_cluster` as `prepare`."""

    def __init__(self) -> None:
        assert "EMBEDPS_TEST_ISOLATED" in os.environ, "mark the test `isolated`"
        if not shutil.which("nft"):
            pytest.skip("needs nftables")
        # This process runs no other test.
        os.environ["EMBEDPS_INSECURE"] = "1"
        # Each keeps a namespace alive through its node's restarts, and ends with this process.
        self.holders: dict[Node, subprocess.Popen[bytes]] = {}
        shell(f"ip link add hub type bridge; ip address add {SUBNET}.254/24 dev hub; ip link set hub up")

    def attach(self, node: Node) -> None:
        command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        holder = self.holders[node] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout is not None and holder.stdout.readline()
        nth = len(self.holders)
        node.address, node.wrapper = f"{SUBNET}.{nth}:{PORT}", ["nsenter", "--net", f"--target={holder.pid}"]
        node.arguments.append("--insecure")
        shell(f"ip link add node{nth} up master hub type veth peer name eth0 netns {holder.pid}")
        shell(
            f"ip address add {SUBNET}.{nth}/24 dev eth0; ip link set eth0 up; ip link set lo up;"
            "nft 'add table ip faults; add chain ip faults in { type filter hook input priority 0; }'",
            node.wrapper,
        )

    def drop(self, senders: Iterable[Node], receivers: Iterable[Node], which: str = "") -> None:
        """Drops packets one way. `which` is an nftables expression that picks some of them."""
        for sender, receiver in product(senders, receivers):
            if sender is not receiver:
                host = sender.address.partition(":")[0]
                shell(f"nft 'add rule ip faults in ip saddr {host} {which} drop'", receiver.wrapper)

    def cut(self, side: list[Node], other: list[Node] | None = None) -> None:
        """Drops all packets between two sides. By default the other side is everyone else."""
        other = other or [node for node in self.holders if node not in side]
        self.drop(side, other)
        self.drop(other, side)

    def silence(self, senders: Iterable[Node], receivers: Iterable[Node]) -> None:
        """Drops messages one way. Dropping packets one way would soon stall TCP in both."""
        self.drop(senders, receivers, f"tcp dport {PORT}")

    def hide(self, nodes: Iterable[Node]) -> None:
        """Clients and commands no longer reach these nodes, while the other nodes do."""
        for node in nodes:
            shell(f"nft 'add rule ip faults in ip saddr {SUBNET}.254 drop'", node.wrapper)

    def heal(self) -> None:
        for node in self.holders:
            shell("nft flush chain ip faults in", node.wrapper)

    def bytes_sent(self, sender: Node, receiver: Node) -> int:
        """Over the connections that are open now."""
        command = [*receiver.wrapper, "ss", "--tcp", "--info", "dst", sender.address.partition(":")[0]]
        return sum(map(int, re.findall(r"bytes_received:(\d+)", subprocess.check_output(command, text=True))))
