"""Runs one scenario of tests/promises as a test."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import PROGRAM, ROOT
from web import needs


def assert_holds(scenario: str, folder: Path) -> None:
    needs("nft")
    if os.geteuid() != 0:
        pytest.skip("needs root, for namespaces")
    command = [sys.executable, str(ROOT / "tests/promises/check.py"), "--seed", "1", scenario]
    environment = {**os.environ, "EMBEDPS_PROGRAM": PROGRAM, "TMPDIR": str(folder)}
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert "1 of 1 runs held" in done.stdout, done.stdout + done.stderr
