"""A rolling upgrade between two real programs, under load. It needs a second build, so it runs only by name:

EMBEDPS_NEXT_PROGRAM=path/to/embedps pytest tests/two_builds.py

That program must speak one level more than this one.
"""

import os
import subprocess

import pytest

import cluster as harness
import embedps
from cluster import PATIENCE_S, StartCluster
from load import StartLoad


def test_an_upgrade_can_be_rolled_back_until_it_is_finalized(
    start_cluster: StartCluster, start_load: StartLoad, monkeypatch: pytest.MonkeyPatch
) -> None:
    old, new = harness.PROGRAM, os.environ["EMBEDPS_NEXT_PROGRAM"]
    cluster = start_cluster()
    load, level = start_load(cluster), cluster.status()["level"]
    for program in (new, old, new):
        monkeypatch.setattr(harness, "PROGRAM", program)
        for node in cluster.nodes:
            assert node.stop() == 0
            node.start()
            assert cluster.wait_healthy()["level"] == level
            if node is not cluster.nodes[-1]:
                assert "old release still runs" in cluster.run("upgrade", "finalize", check=False).stderr
    assert "no way back" in cluster.run("upgrade", "status").stdout
    cluster.run("upgrade", "finalize")
    assert cluster.status()["level"] == level + 1
    load.advance()
    with cluster.connect() as old_worker:
        old_worker.table("later", dim=1).delete([1]).result(PATIENCE_S)
        # No wait would help, so the error must not take the day.
        with pytest.raises(embedps.Error, match="use the release that the nodes run"):
            old_worker.clone_table("later", "clone", timeout=86400)

    assert node.stop() == 0
    monkeypatch.setattr(harness, "PROGRAM", old)
    refused = subprocess.run(
        node.command(), env=cluster.environment, capture_output=True, text=True, timeout=PATIENCE_S
    )
    assert refused.returncode == 1 and "run the newer release" in refused.stderr
    assert "use the release that the nodes run" in cluster.run("status", check=False).stderr
    latecomer = cluster.add_node()
    harness.eventually(lambda: "speaks the cluster's level" in latecomer.log.read_text(), "its rejection")
    latecomer.stop()
    monkeypatch.setattr(harness, "PROGRAM", new)
    node.start()
    cluster.wait_healthy()
    load.finish()
    cluster.verify()
