"""An object stands for its table, so a restore gives it no rows of another that has had its name."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S
from test_table_races import filled


@pytest.mark.parametrize("case", ["both saved", "restored before", "cloned later", "other dropped"])
def test_a_restore_of_an_object_gives_it_no_other_tables_rows(
    client: embedps.Client, name: str, tmp_path: Path, case: str
) -> None:
    live, path = filled(client, name, 1), tmp_path / "snapshot"
    if case == "cloned later":
        client.snapshot(path, tables=[live]).result(PATIENCE_S)
    trial = client.clone_table(name, f"{name}.trial")
    trial.load(np.full((1, 1), 2))
    if case == "restored before":
        for each in tmp_path / "earlier", path:
            client.snapshot(each, tables=[live, trial]).result(PATIENCE_S)
            client.restore(each, tables=[live, trial])
    elif case != "cloned later":
        client.snapshot(path, tables=[live, trial] if case == "both saved" else [live]).result(PATIENCE_S)
    client.rename_table(trial.name, live.name, swap=True)
    if case == "other dropped":
        client.drop_table(f"{name}.trial")

    with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*another table"):
        client.restore(path, tables=iter([trial]))
    assert trial.pull([0]).item() == 2
    client.restore(path, tables=[name])
    assert trial.pull([0]).item() == 1


def test_the_object_of_a_table_that_was_created_anew_takes_its_namesakes_rows(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    client.snapshot(tmp_path, tables=[filled(client, name, 1)]).result(PATIENCE_S)
    client.drop_table(name)
    client.restore(tmp_path, tables=[table := filled(client, name, 2)])
    assert table.pull([0]).item() == 1


def test_a_clone_that_has_taken_the_place_of_a_dropped_table_does_not_get_its_rows(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    client.snapshot(tmp_path, tables=[filled(client, name, 1)]).result(PATIENCE_S)
    trial = client.clone_table(name, f"{name}.trial")
    trial.load(np.full((1, 1), 2))
    client.rename_table(trial.name, name, swap=True)
    client.drop_table(f"{name}.trial")
    with pytest.raises(embedps.SnapshotError, match="another table"):
        client.restore(tmp_path, tables=[trial])
    assert trial.pull([0]).item() == 2
