"""`serve` with several `--data` folders runs a node for each."""

import json
import os
import shutil
import signal
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, PROGRAM, Cluster, eventually

IDS = np.arange(1000)


@pytest.fixture
def machine():
    """A cluster of one command with three folders. Its own loopback address leaves it consecutive ports."""

    def prepare(node):
        unique = node.reservation.getsockname()[1]
        node.address = f"127.77.{unique >> 8}.{unique & 255}:2340"
        node.arguments += ["--data", f"{node.data}1", "--data", f"{node.data}2"]

    cluster = Cluster(1, prepare=prepare)
    yield cluster
    left = children(cluster.nodes[0]) if cluster.nodes[0].is_running() else []
    cluster.nodes[0].kill()
    eventually(lambda: not any(map(is_running, left)), "the nodes to end with their command")
    cluster.close()


def children(command):
    pid = command.process.pid
    return [int(it) for it in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def is_running(pid):
    try:
        return bool(Path(f"/proc/{pid}/cmdline").read_bytes())
    except OSError:
        return False


def test_each_folder_has_a_node_that_is_restarted_and_stops_in_good_order(machine):
    (command,) = machine.nodes
    command.arguments += ["--memory-limit", "3GiB"]
    machine.environment["EMBEDPS_LOG_JSON"] = "1"
    command.start()
    machine.run("init", "--nodes", "3", "--shards", "3", "--durability", "memory")
    nodes = machine.wait_healthy()["nodes"]
    addresses = [f"{command.address[:-1]}{nth}" for nth in range(3)]
    # A node with 1 GiB has half of that for rows.
    assert [(it["address"], it["memory_limit_bytes"]) for it in nodes] == [(it, 1 << 29) for it in addresses]

    with machine.connect() as client:
        table = client.table("t", 1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
        table.push(IDS, np.ones((len(IDS), 1), np.float32)).result(PATIENCE_S)
    victim, *others = children(command)
    os.kill(victim, signal.SIGKILL)
    eventually(lambda: len({*children(command)} - {victim}) == 3, "the restart")
    assert {*others} < {*children(command)}
    machine.wait_healthy()
    machine.verify()
    machine.wait_healthy()

    assert command.stop() == 0
    signers = {json.loads(line).get("logged_by") for line in command.log.read_text().splitlines()}
    assert signers == {None, *addresses}
    command.start()
    with machine.connect() as client:
        assert (client.table("t").pull(IDS, PATIENCE_S) == -1).all()


@pytest.mark.parametrize("gone", [0, 1, 3], ids=["first", "middle", "control"])
def test_a_drained_folder_can_be_left_out_of_the_line(machine, gone):
    (command,) = machine.nodes
    folders = [command.data, Path(f"{command.data}1"), Path(f"{command.data}2")]
    addresses = [f"{command.address[:-1]}{nth}" for nth in range(4)]
    # Three nodes must remain.
    command.arguments += ["--data", f"{command.data}3", "--join", ",".join(addresses)]
    folders.append(Path(f"{command.data}3"))
    command.start()
    machine.run("init", "--nodes", "4", "--shards", "4")
    with machine.connect() as client:
        client.table("t", 1).load(np.ones((len(IDS), 1)), timeout=PATIENCE_S)
    machine.run("drain", addresses[gone])
    assert command.stop() == 0

    del folders[gone]
    command.data = folders[0]
    command.arguments = ["--join", ",".join(addresses), *(f"--data={it}" for it in folders[1:])]
    # The harness waits for a node at its address, and the first port may be free now.
    command.address, first = addresses[2], command.address
    line = [first if word == command.address else word for word in command.command()]
    command.command = lambda: line
    command.start()
    machine.environment["EMBEDPS_ADDRESS"] = command.address
    eventually(lambda: machine.status().get("healthy"), "a healthy cluster")
    with embedps.connect(command.address, PATIENCE_S) as client:
        assert (client.table("t").pull(IDS, PATIENCE_S) == 1).all()
    assert " has ended" not in command.log.read_text()


def test_a_folder_that_cannot_be_used_stops_only_its_own_node(machine):
    (command,) = machine.nodes
    broken = Path(f"{command.data}2")
    broken.touch()
    command.start()
    eventually(lambda: command.log.read_text().count(":2342 has ended") >= 2, "a second attempt")
    broken.unlink()
    machine.run("init", "--nodes", "3", "--shards", "3")


def test_a_restart_while_the_program_is_being_replaced_stops_no_other_node(machine, monkeypatch):
    (command,) = machine.nodes
    program = Path(shutil.copy(PROGRAM, machine.folder))
    monkeypatch.setattr("cluster.PROGRAM", str(program))
    command.start()
    machine.run("init", "--nodes", "3", "--shards", "1")
    aside = program.rename(program.with_suffix(".aside"))
    victim, *others = children(command)
    os.kill(victim, signal.SIGKILL)
    eventually(lambda: "cannot restart node" in command.log.read_text(), "a failed restart")
    aside.rename(program)
    eventually(lambda: len({*children(command)} - {victim}) == 3, "the restart")
    assert {*others} <= {*children(command)}
    machine.wait_healthy()


@pytest.mark.parametrize(
    ("arguments", "error"),
    [
        ("--listen 127.0.0.1:65535 --data {0}/a --data {0}/b", "2 nodes need 2 ports"),
        ("--listen {1} --data {0}/a --data {0}/a/", "names a folder twice"),
        ("--listen {1} --data {0}/a --data {0}/b --memory-limit 100MiB", "at least 128"),
        ("--listen {1} --data /dev/null/a --data /dev/null/b", "every node has ended"),
    ],
)
def test_a_line_that_cannot_work_ends_with_an_error(machine, arguments, error):
    done = machine.run("serve", *arguments.format(machine.folder, machine.address).split(), check=False)
    assert done.returncode == 1
    assert error in done.stderr
