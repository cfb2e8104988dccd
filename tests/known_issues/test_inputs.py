"""Ordinary files and settings, as other tools leave them."""

import numpy as np
import pytest

import embedps


@pytest.mark.open_bug("Backups can fail needlessly", always=False)
@pytest.mark.parametrize("file", ["_manifest-0-of-1.json.sha256", ".DS_Store"], ids=["checksum", "control"])
def test_a_snapshot_with_an_added_file_is_restored(cluster, client, name, tmp_path, file):
    client.table(name, dim=2).load(np.ones((3, 2)))
    cluster.run("snapshot", str(tmp_path), name)
    (tmp_path / file).write_text("0" * 64)
    done = cluster.run("restore", str(tmp_path), check=False)
    assert done.returncode == 0, f"a whole snapshot is called damaged: {done.stderr}"


@pytest.mark.open_bug("A few valid inputs are mishandled", always=False)
@pytest.mark.parametrize("end", [",", ""], ids=["comma", "control"])
def test_commands_take_the_addresses_that_python_takes(cluster, end):
    embedps.connect(cluster.address + end).close()
    done = cluster.run("tables", "--address", cluster.address + end, check=False)
    assert done.returncode == 0, f"the command refuses what Python takes: {done.stderr}"
