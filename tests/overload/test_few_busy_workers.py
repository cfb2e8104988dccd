"""A busy node serves its workers in turn, however few they are."""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest

import embedps
from capped_links import limit_links
from cluster import PATIENCE_S, StartCluster
from network import Network

WORKERS = 60
# An answer has 10 MB. The link carries one for every worker in 12 s, well within the default timeout.
IDS, DIM, MEGABITS = 40_000, 64, 400
SECONDS = 60


def work(table: embedps.Table, end: float) -> tuple[int, list[str]]:
    pulls, errors = 0, []
    while time.monotonic() < end:
        try:
            table.pull(np.arange(IDS))
            pulls += 1
        except embedps.ShardUnavailable as error:
            errors.append(str(error))
    return pulls, errors


@pytest.mark.isolated
def test_a_busy_node_starves_none_of_sixty_workers(start_cluster: StartCluster) -> None:
    arguments = ["--memory-limit", "1GiB"]
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=arguments, prepare=Network().attach)
    with ExitStack() as closing:
        clients = [closing.enter_context(cluster.connect()) for _ in range(WORKERS)]
        tables = [client.table("t", dim=DIM, timeout=PATIENCE_S) for client in clients]
        limit_links(cluster, MEGABITS)
        end = time.monotonic() + SECONDS
        with ThreadPoolExecutor(WORKERS) as pool:
            results = list(pool.map(lambda table: work(table, end), tables))
    pulls, errors = sorted(it[0] for it in results), [error for it in results for error in it[1]]
    print(f"pulls {pulls[0]}, {statistics.median(pulls)}, {pulls[-1]}; {len(errors)} errors")
    assert not errors and 4 * pulls[0] >= pulls[-1], (
        f"{len(errors)} pulls with the default timeout failed at a shard that served {sum(pulls)} others; "
        f"equal workers got from {pulls[0]} to {pulls[-1]} answers. {errors[:1]}"
    )
