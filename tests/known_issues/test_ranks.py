"""Pushes that are made after a cut reorder the ranks for eviction in its snapshot."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S

OLDEST, OLDER, RECENT, AFTER_CUT, AFTER_RESTORE = np.split(np.arange(13_500), [2000, 4000, 7000, 9500])


def push(table: embedps.Table, *batches: np.ndarray) -> None:
    for ids in batches:
        table.push(ids, np.ones((len(ids), 1), np.float32)).result(PATIENCE_S)


@pytest.mark.open_bug("Backups can fail needlessly", always=False)
@pytest.mark.parametrize("trains", [True, False], ids=["under-training", "control-idle"])
def test_a_restored_table_evicts_the_rows_that_were_coldest_at_the_cut(
    client: embedps.Client, name: str, tmp_path: Path, trains: bool
) -> None:
    """About 1,300 rows must go after the restore, and all of them should be among the oldest."""
    table = client.table(name, dim=1, lifetime=embedps.Lifetime(max_rows=10_000, evict="lru"))
    push(table, OLDEST, OLDER, RECENT)
    ticket = client.cut(tables=[name])
    if trains:
        push(table, OLDEST, AFTER_CUT)
    client.snapshot(tmp_path, ticket=ticket).result(PATIENCE_S)
    client.restore(tmp_path)
    push(table, AFTER_RESTORE)
    oldest, older = (int((~table.lookup(ids)[1]).sum()) for ids in (OLDEST, OLDER))
    assert older < 100 < oldest, f"{older} later rows were evicted, and only {oldest} of the 2000 oldest"
