"""`status` names a client after its script."""

import subprocess
import sys
from pathlib import Path

import pytest

from cluster import StartCluster, eventually

JOB = """
import multiprocessing, sys, time, numpy as np, embedps

def work():
    table = embedps.connect().table("videos", dim=1)
    for _ in range(5000):
        table.pull(np.arange(1000))
        time.sleep(0.02)

if __name__ == "__main__":
    multiprocessing.get_context(sys.argv[1]).Process(target=work, daemon=True).start()
    sys.stdin.read()
"""


@pytest.mark.open_bug("Spawned workers are all called `python` in `status`")
@pytest.mark.parametrize("method", ["spawn", "fork"], ids=["spawned", "control"])
def test_a_worker_is_named_after_its_script(start_cluster: StartCluster, tmp_path: Path, method: str) -> None:
    cluster = start_cluster(1, replicas=1)
    (script := tmp_path / "backfill.py").write_text(JOB)
    with subprocess.Popen([sys.executable, script, method], env=cluster.environment, stdin=subprocess.PIPE):
        clients = eventually(lambda: cluster.run("status").stdout.partition("BUSIEST CLIENT")[2], "a client")
    assert "backfill.py" in clients
