"""With `--sandbox`, no two workers of pytest share a core, a port, a process ID or a folder."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from sandbox import share_of

SURVEY = """
import json, os, shutil, socket
from pathlib import Path

def test_survey(worker_id, tmp_path):
    found = {kind: os.readlink(f"/proc/self/ns/{kind}") for kind in ("net", "mnt", "pid")}
    found |= {str(path): os.stat(path).st_dev for path in (Path.home(), "/tmp", "/dev/shm")}
    found |= {"tmp_path": tmp_path.stat().st_dev, "cores": sorted(os.sched_getaffinity(0))}
    with socket.create_server(("127.0.0.1", 7400)):
        socket.create_connection(("127.0.0.1", 7400)).close()
    assert 30 << 30 < shutil.disk_usage(tmp_path).total <= 32 << 30
    Path(__file__).with_name(worker_id).write_text(json.dumps(found))
"""


@pytest.mark.parametrize(("cores", "workers"), [(32, 16), (32, 5), (3, 3), (2, 1)])
def test_each_core_goes_to_one_worker(cores: int, workers: int) -> None:
    shares = [share_of(list(range(cores)), worker, workers) for worker in range(workers)]
    assert all(shares) and [core for share in shares for core in share] == list(range(cores))


@pytest.mark.heavy
def test_two_workers_have_nothing_in_common(tmp_path: Path) -> None:
    if os.geteuid() != 0 or len(os.sched_getaffinity(0)) < 2:
        pytest.skip("needs root and two cores")
    (tmp_path / "pytest.ini").write_text("[pytest]")
    (tmp_path / "test_survey.py").write_text(SURVEY)
    command = [sys.executable, "-m", "pytest", "-p", "sandbox", "--sandbox", "-n", "2", "--dist", "each"]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run(command, cwd=tmp_path, env=environment, check=True)
    first, second = (json.loads((tmp_path / worker).read_text()) for worker in ("gw0", "gw1"))
    assert [kind for kind in first if first[kind] == second[kind]] == []
    assert not set(first["cores"]) & set(second["cores"])
