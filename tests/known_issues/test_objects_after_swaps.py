"""An object stands for its table, and a call that returns has done what it says."""

from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S
from test_table_races import filled


@pytest.mark.open_bug("After a swap, restoring a table object loads the other table's rows", always=False)
@pytest.mark.parametrize("change", ["control", "swap"])
def test_a_restore_of_an_object_gives_it_no_other_tables_rows(
    client: embedps.Client, name: str, tmp_path: Path, change: str
) -> None:
    live, trial = filled(client, name, 1), client.clone_table(name, f"{name}.trial")
    trial.load(np.full((1, 1), 2))
    client.snapshot(tmp_path, tables=[live, trial]).result(PATIENCE_S)
    if change == "swap":
        client.rename_table(trial.name, live.name, swap=True)
    with suppress(embedps.Error):
        client.restore(tmp_path, tables=[trial])
    assert trial.pull([0]).item() == 2
