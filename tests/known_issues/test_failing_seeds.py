"""Seeds of the simulator that show open bugs. Any change of behaviour may give them other faults."""

import subprocess
from pathlib import Path

import pytest

from cluster import PROGRAM

PAIRS = pytest.mark.open_bug("Some pairs of faults need `recover`", always=False)
CUT_LINK = pytest.mark.open_bug("A broken link between two nodes can cost a shard a voter", always=False)
SLOW_SPLIT = pytest.mark.open_bug("A split can be very slow beside frequent snapshots", always=False)


@pytest.mark.parametrize(
    ("mode", "seed"),
    [
        pytest.param("lasting", 8001136, marks=PAIRS),
        pytest.param("splits", 8000123, marks=PAIRS),
        pytest.param("alterations", 8001869, marks=PAIRS),
        pytest.param("alterations", 8003390, marks=PAIRS),
        pytest.param("writers", 8003390, marks=PAIRS),
        pytest.param("cuts", 8002345, marks=PAIRS),
        pytest.param("upgrades", 8002010, marks=PAIRS),
        pytest.param("lasting", 8003616, marks=CUT_LINK),
        pytest.param("cuts", 8002520, marks=SLOW_SPLIT),
        ("upgrades", 8002393),
    ],
)
def test_the_simulated_cluster_keeps_its_promises(mode: str, seed: int) -> None:
    command = [str(Path(PROGRAM).with_name("embedps-sim")), f"--{mode}", "--seed", str(seed)]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout
