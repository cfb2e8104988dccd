"""Two jobs on one Ray cluster have folders of their own, and the same secret."""

import json
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import eventually

pytest.importorskip("ray")

from embedps.ray import _run, start
from test_ray import machine_of, pid_of, retire
from test_ray import machines as machines
from test_ray_faults import add_machine, fill, rows
from test_ray_faults import port as port

pytestmark = pytest.mark.heavy


def nodes_of(address: str) -> list[str]:
    return [
        it["address"] for it in json.loads(_run("status", "--json", "--address", address).stdout)["nodes"]
    ]


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_jobs_nodes_do_not_join_another_jobs_cluster(
    machines: Any, tmp_path: Path, port: int, nodes: int
) -> None:
    """The first job has some of the four machines, and the second asks for all."""
    ours, theirs = str(tmp_path / "ours"), str(tmp_path / "theirs")
    shape = [f"--replicas={nodes}", "--shards=8"]
    with start(theirs, create=True, nodes=nodes, port=port, init_arguments=shape) as first:
        fill(first.address)
        with pytest.raises(embedps.Error, match="is the port free"):
            start(ours, create=True, port=port).stop()
        assert len(nodes_of(first.address)) == nodes
        with pytest.raises(embedps.Error, match="pass create=True"):
            start(ours, port=port).stop()
        assert rows(first.address) == [1]


def test_a_spare_that_has_another_jobs_node_is_given_to_no_worker(
    machines: Any, tmp_path: Path, port: int
) -> None:
    ours, theirs = tmp_path / "ours", tmp_path / "theirs"
    with start(str(ours), create=True, nodes=3, cpus=2, port=port) as first:
        retire(machines, machine_of(machines, "127.0.0.6:"))
        machines.add_node(num_cpus=5, node_ip_address="127.0.0.7", object_store_memory=80 << 20)
        with start(str(theirs), create=True, cpus=3, port=port, init_arguments=["--replicas=1"]) as second:
            add_machine(machines, "127.0.0.8")
            machines.remove_node(machine_of(machines, "127.0.0.5:"))
            eventually(lambda: pid_of(f"127.0.0.8:{port}", ours), "a node on the free spare")
            assert second.address not in first.address
            eventually(lambda: f"127.0.0.8:{port}" in nodes_of(first.address), "it to join its own cluster")
            assert nodes_of(second.address) == [second.address]


def test_a_folder_of_another_jobs_cluster_does_not_lead_to_its_rows(
    machines: Any, tmp_path: Path, port: int
) -> None:
    ours, theirs, folder = tmp_path / "ours", tmp_path / "theirs", f"127.0.0.6-{port}"
    with start(str(theirs), create=True, port=port) as first:
        fill(first.address)
    ours.mkdir()
    (theirs / folder).rename(ours / folder)
    with start(str(theirs), nodes=3, port=port), pytest.raises(embedps.Error, match="another job runs"):
        start(str(ours), port=port).stop()


def test_a_machine_that_returns_with_an_earlier_clusters_folder_is_given_to_no_worker(
    machines: Any, tmp_path: Path, port: int, caplog: pytest.LogCaptureFixture
) -> None:
    data, away, earlier = tmp_path / "data", tmp_path / "away", f"127.0.0.3-{port}"
    options: dict[str, Any] = {"nodes": 1, "port": port, "init_arguments": ["--replicas=1", "--shards=1"]}
    start(str(data), create=True, **options).stop()
    retire(machines, machine_of(machines, "127.0.0.3:"))
    data.rename(away)
    with start(str(data), create=True, **options) as cluster:
        fill(own := cluster.address)
        (away / earlier).rename(data / earlier)
        add_machine(machines, "127.0.0.3")
        given = set()

        def is_turned_away() -> bool:
            given.add(cluster.address)
            return any(it in caplog.text for it in ("another cluster's data", "is started again"))

        eventually(lambda: is_turned_away() or given != {own}, "the launcher to look at the machine")
        assert given == {own} and rows(cluster.address) == [1]
    with pytest.raises(embedps.Error, match=r"not known to be of the same one|did not start"):
        start(str(data), **options).stop()
