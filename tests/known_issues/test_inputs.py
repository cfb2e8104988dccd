"""Ordinary files and settings, as other tools leave them."""

import pytest

import embedps


@pytest.mark.open_bug("A few valid inputs are mishandled", always=False)
@pytest.mark.parametrize("end", [",", ""], ids=["comma", "control"])
def test_commands_take_the_addresses_that_python_takes(cluster, end):
    embedps.connect(cluster.address + end).close()
    done = cluster.run("tables", "--address", cluster.address + end, check=False)
    assert done.returncode == 0, f"the command refuses what Python takes: {done.stderr}"
