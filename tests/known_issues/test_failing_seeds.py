"""Seeds of the simulator that show open bugs. Any change of behaviour may give them other faults."""

import subprocess
from pathlib import Path

import pytest

from cluster import PROGRAM

PAIRS = pytest.mark.open_bug("Some pairs of faults need `recover`", always=False)


@pytest.mark.parametrize(
    ("mode", "seed"),
    [
        pytest.param("lasting", 8001136, marks=PAIRS),
        pytest.param("splits", 8000123, marks=PAIRS),
        pytest.param("alterations", 8001869, marks=PAIRS),
    ],
)
def test_the_simulated_cluster_keeps_its_promises(mode: str, seed: int) -> None:
    command = [str(Path(PROGRAM).with_name("embedps-sim")), f"--{mode}", "--seed", str(seed)]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout
