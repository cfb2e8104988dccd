"""Jobs with hundreds of tables, on hundreds of shards or with hundreds of writers."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

import embedps
from capped_links import peak_mib
from cluster import PATIENCE_S, StartCluster


@pytest.mark.open_bug("Memory that is free can be refused", always=False)
@pytest.mark.parametrize("limit_mib", [1024, 1000], ids=["1024MiB", "control_1000MiB"])
def test_empty_tables_take_about_the_memory_that_is_counted(
    start_cluster: StartCluster, limit_mib: int
) -> None:
    """The node counts about 180 MiB for these tables, and has 500 MiB of room for rows."""
    cluster = start_cluster(3, shards=512, serve_arguments=["--memory-limit", f"{limit_mib}MiB"])
    with cluster.connect() as client:
        for nth in range(300):
            try:
                client.table(f"table-{nth}", dim=8, timeout=PATIENCE_S)
            except embedps.Error as error:
                pytest.fail(
                    f"{nth} empty tables took a node to {peak_mib(cluster)} of its {limit_mib} MiB: {error}"
                )
    print(f"the peak was {peak_mib(cluster)} MiB")
    assert peak_mib(cluster) <= limit_mib, "empty tables took a node past its memory limit"


@pytest.mark.open_bug("Memory that is free can be refused", always=False)
@pytest.mark.parametrize("tables", [100, 4], ids=["100_tables", "control_4_tables"])
def test_a_writer_that_has_connected_and_resumed_can_push(start_cluster: StartCluster, tables: int) -> None:
    """A writer for which there is no room may be turned away by `connect` or `resume`, but not later."""
    cluster = start_cluster(3, shards=48, serve_arguments=["--memory-limit", "512MiB"])
    with cluster.connect() as client:
        for nth in range(tables):
            client.table(f"table-{nth}", dim=8)

    def join(nth: int) -> embedps.Client | None:
        with suppress(embedps.Error):
            writer = embedps.connect(cluster.address, writer=f"worker-{nth}")
            assert writer.resume(*writer.tables().values()) == 0
            return writer
        return None

    def push(writer: embedps.Client) -> BaseException | None:
        step = (np.arange(20, dtype=np.uint64), np.ones((20, 8), np.float32))
        error = writer.push_many(dict.fromkeys(writer.tables().values(), step), batch=0).exception(PATIENCE_S)
        with suppress(embedps.Error):
            writer.close()
        return error

    with ThreadPoolExecutor(16) as pool:
        writers = [writer for writer in pool.map(join, range(128)) if writer]
        errors = [error for error in pool.map(push, writers) if error]
    assert writers
    assert not errors, (
        f"{len(errors)} of {len(writers)} writers that were let in cannot push: {str(errors[0])[-200:]}"
    )
