"""Statistics, alterations and names, while another client changes the table."""

import pytest

import embedps
from cluster import PATIENCE_S
from snapshots import count


@pytest.mark.open_bug("Raising `candidates` forgets all admission counts", always=False)
@pytest.mark.parametrize("candidates", [2**17, pytest.param(2**16, id="control")])
def test_more_candidates_keep_the_counts(client: embedps.Client, name: str, candidates: int) -> None:
    """An alteration of `candidates` forgets all counts, so the third push is dropped too."""
    table, ids = client.table(name, 4, lifetime=embedps.Lifetime(admit_after=3, candidates=2**16)), range(100)
    count(table, ids)
    count(table, ids)
    table.alter(lifetime=embedps.Lifetime(admit_after=3, candidates=candidates, expire_after=1000))
    count(table, ids).result(PATIENCE_S)
    assert table.lookup(ids)[1].sum() == 100, "the third push has not admitted its IDs"
