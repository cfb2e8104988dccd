"""Statistics, alterations and names, while another client changes the table."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from snapshots import count


@pytest.mark.open_bug("Changes to a table that overlap or time out can undo each other", always=False)
@pytest.mark.parametrize("rival", ["same table", "control"])
def test_an_altered_optimizer_sets_the_rate_beside_another_change(
    cluster: Cluster, client: embedps.Client, name: str, rival: str
) -> None:
    """`alter(optimizer=)` returns without having set the rate. In the control, the other client
    alters another table."""
    optimizer, is_over = embedps.SGD(lr=1.0), threading.Event()
    table = client.table(name, 1, optimizer=optimizer)

    def alter_the_expiry() -> None:
        with cluster.connect() as other:
            theirs, seconds = other.table(name if rival == "same table" else f"{name}-other", 1), 1000
            while not is_over.wait(0.005):
                theirs.alter(lifetime=embedps.Lifetime(expire_after=(seconds := seconds + 1)))

    with ThreadPoolExecutor() as pool:
        altering, deadline = pool.submit(alter_the_expiry), time.monotonic() + 30
        try:
            for row in range(150):
                table.set_lr(0.25)
                table.alter(optimizer=optimizer)
                count(table, [row]).result(PATIENCE_S)
                assert table.pull([row]).item() == 1.0, "alter() has returned, and left the earlier rate"
                if time.monotonic() > deadline:
                    break
        finally:
            is_over.set()
        altering.result()


@pytest.mark.open_bug(
    "A name that was given up can become free, so a restarted job gets an empty table", always=False
)
@pytest.mark.parametrize("renames", [5, pytest.param(4, id="control")])
def test_the_first_name_stays_reserved_through_many_renames(
    client: embedps.Client, name: str, renames: int
) -> None:
    """The fifth rename frees the first name, so a restarted worker trains a new, empty table."""
    table = client.table(name, 4)
    for nth in range(renames):
        table = client.rename_table(table.name, f"{name}-{nth}")
    try:
        client.table(name, 4)
    except embedps.Error:
        return
    pytest.fail("a name that was given up, and never dropped, was created anew")


@pytest.mark.open_bug("Rows can expire much later than `expire_after`", always=False)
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


@pytest.mark.open_bug("Changes to a table that overlap or time out can undo each other", always=False)
@pytest.mark.parametrize("at_once", [2, pytest.param(1, id="control")])
def test_two_alter_commands_both_count(
    cluster: Cluster, client: embedps.Client, name: str, at_once: int
) -> None:
    """Both commands exit 0, and one undoes the setting that it has left out."""
    with ThreadPoolExecutor(at_once) as pool:
        for nth in range(20):
            table = client.table(f"{name}-{nth}", 1).name
            settings = {"max_rows": "--max-rows=1000", "expire_after": "--expire-after=1h"}
            calls = {
                field: pool.submit(cluster.run, "tables", "alter", table, option, check=False)
                for field, option in settings.items()
            }
            altered = [field for field, call in calls.items() if call.result().returncode == 0]
            lifetime = client.table(table).lifetime
            assert altered and all(getattr(lifetime, it) for it in altered), "a confirmed setting is gone"
