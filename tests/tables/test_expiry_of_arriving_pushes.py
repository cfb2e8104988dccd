"""A push keeps its rows alive from its first byte until it is saved, however narrow its worker's link."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import numpy as np
import pytest

import embedps
from barriers import steady_leader
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from proxies import Proxies
from proxies import proxies as proxies
from waiting import elapse

DIM, ROWS, LIFETIME_S = 256, 4000, 6
IDS, GRADIENTS = np.arange(ROWS), np.full((ROWS, DIM), -1, np.float32)
# For how long a leader awaits a worker that says nothing.
RETRY_PATIENCE_S = 12


@contextmanager
def beside_another_worker(cluster: Cluster, has_grant: bool) -> Iterator[embedps.Table]:
    """A worker's table, whose rows have had one push. If that was its own, it has a standing grant."""
    done, lifetime = threading.Event(), embedps.Lifetime(expire_after=LIFETIME_S)
    with cluster.connect() as worker, cluster.connect() as other:
        table = other.table("t", DIM, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros(), lifetime=lifetime)

        def train() -> None:
            while not done.wait(0.2):
                table.push(IDS[:4] + ROWS, GRADIENTS[:4]).result(PATIENCE_S)

        def has_expired() -> bool:
            return not table.pull([2 * ROWS]).any()

        trainer = threading.Thread(target=train)
        trainer.start()
        try:
            # A new leader deletes nothing for a while, which would hide an early expiry.
            table.push([2 * ROWS], GRADIENTS[:1]).result(PATIENCE_S)
            eventually(has_expired, "a row to expire")
            own = worker.table("t")
            (own if has_grant else table).push(IDS, GRADIENTS).result(PATIENCE_S)
            yield own
            eventually(lambda: not table.pull(IDS).any(), "the rows to expire in the end")
        finally:
            done.set()
            trainer.join()


def pace(seconds: float) -> Callable[[bytes], None]:
    """The next bytes, as many as the push has, take so long on each connection."""
    left = GRADIENTS.nbytes

    def delay(data: bytes) -> None:
        nonlocal left
        if (left := left - len(data)) > 0:
            elapse(seconds * len(data) / GRADIENTS.nbytes, "the link's pace")

    return delay


def push_slowly(table: embedps.Table, link: Proxies, seconds: float) -> embedps.Handle:
    link.on_request = pace(seconds)
    return table.push(IDS, GRADIENTS)


def count_lost_rows(table: embedps.Table, push: embedps.Handle) -> int:
    push.result(PATIENCE_S)
    return (table.pull(IDS)[:, 0] != 2).sum()


def test_rows_outlive_a_granted_push_that_is_slow_to_arrive(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    with beside_another_worker(start_cluster(shards=1, prepare=proxies.attach), has_grant=False) as table:
        assert count_lost_rows(table, push_slowly(table, proxies, RETRY_PATIENCE_S + LIFETIME_S + 2)) == 0


@pytest.mark.parametrize("shards", [1, 8])
def test_rows_outlive_a_push_that_arrives_slowly_under_a_standing_grant(
    start_cluster: StartCluster, proxies: Proxies, shards: int
) -> None:
    """The last shards' parts wait behind the others on the one node's connection."""
    cluster = start_cluster(1, shards=shards, replicas=1, prepare=proxies.attach)
    with beside_another_worker(cluster, has_grant=True) as table:
        assert count_lost_rows(table, push_slowly(table, proxies, 2 * LIFETIME_S)) == 0


def test_rows_outlive_a_push_that_arrives_slowly_at_an_entry_node(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    cluster = start_cluster(shards=1, prepare=proxies.attach)
    proxies.closed_to_clients.append(steady_leader(cluster, 0))
    with beside_another_worker(cluster, has_grant=True) as table:
        assert count_lost_rows(table, push_slowly(table, proxies, 2 * LIFETIME_S)) == 0


def test_rows_outlive_a_slow_push_that_is_sent_again(start_cluster: StartCluster, proxies: Proxies) -> None:
    """Its connection is reset once the rows' lifetime is over, and the second attempt is slow too."""
    cluster = start_cluster(1, shards=1, replicas=1, prepare=proxies.attach)
    with beside_another_worker(cluster, has_grant=True) as table:
        push, reset_at = push_slowly(table, proxies, 4 * LIFETIME_S), time.monotonic() + LIFETIME_S + 2
        delay = proxies.on_request

        def reset_once(data: bytes) -> None:
            if time.monotonic() > reset_at and len(data) > 8 * GRADIENTS[0].nbytes:
                proxies.on_request = pace(RETRY_PATIENCE_S + LIFETIME_S)
                raise ConnectionResetError
            delay(data)

        proxies.on_request = reset_once
        assert count_lost_rows(table, push) == 0


def test_rows_outlive_a_split_while_their_push_arrives(start_cluster: StartCluster, proxies: Proxies) -> None:
    """Other nodes lead the new shards."""
    cluster = start_cluster(shards=1, prepare=proxies.attach)
    with beside_another_worker(cluster, has_grant=False) as table:
        push = push_slowly(table, proxies, RETRY_PATIENCE_S + 2 * LIFETIME_S)
        cluster.run("split", "--shards", "2")
        assert len({it["leader"] for it in cluster.wait_settled()["shards"]}) == 2
        assert count_lost_rows(table, push) == 0
