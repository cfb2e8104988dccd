"""Backups do not depend on what else is in their folder, or on the working directory."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster


def test_a_snapshot_with_a_checksum_beside_its_manifest_is_restored(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    client.table(name, 1).load(np.ones((1, 1)))
    cluster.run("snapshot", str(tmp_path), name)
    client.drop_table(name)
    (tmp_path / "_manifest-0-of-1.json.sha256").write_text("0" * 64)
    cluster.run("restore", str(tmp_path))
    assert client.table(name).pull([0]).item() == 1


def test_a_job_that_changes_its_folder_can_still_take_a_snapshot(
    cluster: Cluster, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "token").write_text(cluster.run("token", "--role", "train").stdout)
    (tmp_path / "run").mkdir()
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", "token")
    with cluster.connect() as client:
        table = client.table(name, 2)
        monkeypatch.chdir("run")
        client.snapshot(tmp_path / "snapshot", tables=[table]).result(PATIENCE_S)
    assert (tmp_path / "snapshot" / "_manifest-0-of-1.json").exists()
