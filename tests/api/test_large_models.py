"""Jobs with hundreds of tables, on hundreds of shards or with hundreds of writers."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from process_memory import peak_mib


@pytest.mark.heavy
def test_empty_tables_take_about_the_memory_that_is_counted(start_cluster: StartCluster) -> None:
    """The node counts about 180 MiB for these tables. From a limit of 1 GiB on, it uses huge pages."""
    cluster = start_cluster(1, replicas=1, shards=512, serve_arguments=["--memory-limit", "1GiB"])
    with cluster.connect() as client:
        for nth in range(300):
            client.table(f"table-{nth}", dim=8, timeout=PATIENCE_S)
    cluster.verify()
    assert max(peak_mib(node, with_files=True) for node in cluster.nodes) <= 1024


@pytest.mark.heavy
@pytest.mark.parametrize(("tables", "all_fit"), [(100, True), (400, False)])
def test_many_writers_of_many_tables_can_push(
    start_cluster: StartCluster, tables: int, all_fit: bool
) -> None:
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
    assert writers and (len(writers) == 128) == all_fit
    assert not errors, (
        f"{len(errors)} of {len(writers)} writers that were let in cannot push: {str(errors[0])[-200:]}"
    )
