"""Statistics, alterations and names, while another client changes the table."""

import time

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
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


@pytest.mark.open_bug("Memory that is free can be refused", always=False)
@pytest.mark.parametrize("relief", ["lower", pytest.param("drop", id="control")])
def test_a_lower_max_rows_makes_room_for_the_next_table(start_cluster: StartCluster, relief: str) -> None:
    """The creation that follows is refused for memory that has just been freed."""
    cluster = start_cluster(serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        for nth in range(3):
            large = client.table(f"large{nth}", 64, lifetime=embedps.Lifetime(max_rows=400_000))
            # The catalog's leader then goes by the nodes' announcements alone.
            time.sleep(4)
            if relief == "lower":
                large.alter(lifetime=embedps.Lifetime(max_rows=1000))
            else:
                client.drop_table(large.name)
            try:
                client.table("next", 64, lifetime=embedps.Lifetime(max_rows=200_000))
            except embedps.Error as error:
                pytest.fail(f"a table that fits was refused: {error}")
            client.drop_table("next")
