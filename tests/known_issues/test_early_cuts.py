"""A snapshot of table objects takes its cut before it has checked its folder."""

from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S


@pytest.mark.open_bug("Backups can fail needlessly", always=False)
def test_refused_snapshots_oust_no_cut(client: embedps.Client, name: str, tmp_path: Path) -> None:
    table = client.table(name, dim=1)
    ticket = client.cut(tables=[table])
    (full := tmp_path / "full").mkdir()
    (full / "other").touch()
    for _ in range(70):
        with pytest.raises(embedps.SnapshotError):
            client.snapshot(full, tables=[table]).result(PATIENCE_S)
    client.snapshot(tmp_path / "good", ticket=ticket).result(PATIENCE_S)
