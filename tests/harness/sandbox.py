"""A plugin for pytest. With `--sandbox`, its workers share nothing that could decide a test.

Each gets its own cores, ports, process IDs, home folder, /dev/shm, and a /tmp of a fixed size whose syncs
wait for no disk. It cannot reach the network outside. That takes root; without it the workers run unchanged.
"""

import os
import shlex
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
ENTER = Path(__file__).with_suffix(".sh")


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--sandbox", action="store_true", help="give each worker a machine of its own")


def share_of(cores: list[int], worker: int, workers: int) -> list[int]:
    """Only more workers than cores share any."""
    first = worker * len(cores) // workers
    return cores[first : max(first + 1, (worker + 1) * len(cores) // workers)]


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes(config: pytest.Config, specs: list[Any]) -> None:
    if not config.getoption("sandbox"):
        return
    if os.geteuid() != 0 or subprocess.run([*UNSHARE, "true"], capture_output=True).returncode:
        print("The workers share this machine, since sandboxes take root.")
        return
    cores = sorted(os.sched_getaffinity(0))
    for worker, spec in enumerate(specs):
        own = ",".join(map(str, share_of(cores, worker, len(specs))))
        enter = ["sh", str(ENTER), str(config.rootpath), sys.executable]
        spec.python = shlex.join(["taskset", "--cpu-list", own, *UNSHARE, *enter])


def pytest_configure(config: pytest.Config) -> None:
    # It was made in the /tmp outside.
    if hasattr(config, "workerinput") and config.option.basetemp:
        Path(config.option.basetemp).parent.mkdir(parents=True, exist_ok=True)
