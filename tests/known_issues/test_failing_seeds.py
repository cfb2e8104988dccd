"""Seeds of the simulator that show open bugs. Any change of behaviour may give them other faults."""

import subprocess
from pathlib import Path

import pytest

from cluster import PROGRAM

PROMOTION = pytest.mark.open_bug(
    "A lasting fault just as a replica gains or loses its vote can need `recover`", always=False
)
LEFTOVERS = pytest.mark.open_bug("In memory mode, a removed replica can leave its files behind", always=False)


@pytest.mark.parametrize(
    ("mode", "seed"),
    [
        pytest.param("lasting", 8001136, marks=PROMOTION),
        pytest.param("writers", 7200118, marks=LEFTOVERS),
    ],
)
def test_the_simulated_cluster_keeps_its_promises(mode: str, seed: int) -> None:
    command = [str(Path(PROGRAM).with_name("embedps-sim")), f"--{mode}", "--seed", str(seed)]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout
