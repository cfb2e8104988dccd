"""The nodes of `embedps up --data` stop in good order when `up` itself is killed."""

import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PROGRAM
from test_deleting import free_ports


@pytest.mark.open_bug("Killing `embedps up` in memory mode loses the rows", always=False)
@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGHUP], ids=["killed", "control_hung_up"])
def test_the_rows_outlive_the_command(tmp_path: Path, marks: Path, ending: int) -> None:
    """Only the command is killed. None of its three nodes is."""
    port, ids = free_ports(3), np.arange(100)

    @contextmanager
    def up(end: int) -> Iterator[embedps.Client]:
        command = [PROGRAM, "up", "--data", str(tmp_path), "--port", str(port), "--durability", "memory"]
        environment = {**os.environ, "EMBEDPS_MARK_DIR": str(marks)}
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout and any("Ctrl-C" in line for line in process.stdout)
                with embedps.connect(f"127.0.0.1:{port}") as client:
                    yield client
            finally:
                process.send_signal(end)

    with up(ending) as client:
        client.table("t", 1).load(np.ones((len(ids), 1), np.float32))
    time.sleep(5)  # for the nodes to end
    with up(signal.SIGTERM) as client:
        rows, ok = client.table("t").pull_available(ids, timeout=10)
    assert ok.all() and (rows == 1).all(), f"{(~ok).sum()} of {len(ids)} rows are in shards that are closed"
