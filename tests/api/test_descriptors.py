"""A worker of a large cluster leaves its process enough descriptors, and low ones."""

import resource
import subprocess
import sys
from collections.abc import Iterator

import pytest

from cluster import PROGRAM

SETS = 150
WORKER = """
import os, resource, sys
import numpy as np
import embedps

address, soft, hard, held = sys.argv[1], *map(int, sys.argv[2:])
resource.setrlimit(resource.RLIMIT_NOFILE, (soft, hard))
client = embedps.connect(address, timeout=120)
table, ids = client.table("t", 1, timeout=120), np.arange(2000)
while len(os.listdir("/proc/self/fd")) < held:
    table.pull_available(ids, timeout=1)
files = [open(os.devnull) for _ in range(10)]
print(max(file.fileno() for file in files))
if soft < hard:
    table.pull(ids, timeout=120)
while soft == hard:
    try:
        table.pull(ids, timeout=1)
    except embedps.ShardUnavailable as error:
        if "ulimit -Hn" in str(error):
            break
"""


@pytest.fixture(scope="module")
def stub() -> Iterator[str]:
    command = [PROGRAM, "bench", "stub", "--nodes", str(3 * SETS), "--shards", str(SETS), "--threads", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        yield process.stdout.readline().strip().removeprefix("EMBEDPS_ADDRESS=")
        process.kill()


def highest_new_descriptor(address: str, soft: int, hard: int, held: int) -> int:
    """Once the worker holds so many."""
    command = [sys.executable, "-c", WORKER, address, str(soft), str(hard), str(held)]
    return int(subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=280).stdout)


def test_a_worker_reaches_more_nodes_than_its_soft_limit_allowed(stub: str) -> None:
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    assert highest_new_descriptor(stub, 128, hard, held=2 * SETS) < 128


def test_under_a_low_hard_limit_files_open_and_the_error_says_what_to_do(stub: str) -> None:
    assert highest_new_descriptor(stub, 128, 128, held=96) < 128
