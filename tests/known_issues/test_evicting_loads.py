import numpy as np
import pytest

from embedps import Lifetime
from snapshots import count


@pytest.mark.open_bug("`Table.load` can succeed though `max_rows` has evicted its rows", always=False)
@pytest.mark.parametrize("refreshed", [False, True], ids=["stale", "control"])
def test_a_load_after_anothers_swap_checks_its_own_table(cluster, client, name, refreshed):
    """`refreshed` is the control."""
    with cluster.connect() as other:
        for nth in range(3):
            table = client.table(f"{name}.{nth}", 1, lifetime=Lifetime(max_rows=1000))
            client.table(f"{name}.{nth}b", 1)
            other.rename_table(f"{name}.{nth}b", f"{name}.{nth}", swap=True)
            if refreshed:
                client.tables()
            try:
                table.load(np.ones((5000, 1)))
            except ValueError:
                continue
            assert int(table.lookup(np.arange(5000))[1].sum()) == 5000


@pytest.mark.open_bug("`Table.load` can succeed though `max_rows` has evicted its rows", always=False)
@pytest.mark.parametrize("evict", ["lfu", "lru"], ids=["lfu", "control"])
def test_a_load_of_old_and_new_ids_keeps_all(client, name, evict):
    """ "lru" is the control."""
    table, ids = client.table(name, 1, lifetime=Lifetime(max_rows=10_000, evict=evict)), np.arange(30_000)
    count(table, ids).result(30)
    held = ids[table.lookup(ids)[1]]
    for _ in range(5):
        count(table, held[300:]).result(30)
    own = np.concatenate([held[:300], 100_000 + ids[:700]])
    try:
        table.load(np.ones((len(own), 1)), own)
    except ValueError:
        return
    assert int(table.lookup(own)[1].sum()) == len(own)
