"""What the Python package's calls do while a shard cannot answer, and once it can again."""

import math
import pickle
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import pytest

import embedps
from barriers import map_spread
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually

IDS = np.arange(200)
MINUS_ONES = np.full((200, 4), -1, dtype=np.float32)


@dataclass
class Outage:
    """A table whose rows are all 1, on a cluster of single replicas of which one node is paused."""

    cluster: Cluster
    client: embedps.Client
    table: embedps.Table
    node: Node
    shards: list[int]

    @property
    def serving(self) -> np.typing.NDArray[np.bool_]:
        return ~np.isin(self.table.shard_of(IDS), self.shards)


@pytest.fixture
def outage(start_cluster: StartCluster) -> Iterator[Outage]:
    cluster = start_cluster(3, shards=6, replicas=1)
    node = cluster.nodes[1]
    shards = [shard["id"] for shard in cluster.status()["shards"] if shard["replicas"] == [node.address]]
    assert 0 < len(shards) < 6
    with cluster.connect() as client:
        table = client.table("t", dim=4)
        table.push(IDS, MINUS_ONES).result()
        node.pause()
        yield Outage(cluster, client, table, node, shards)
        node.resume()


def test_a_pull_names_the_shards_and_the_node_that_are_missing(outage: Outage) -> None:
    with pytest.raises(embedps.ShardUnavailable, match=outage.node.address) as raised:
        outage.table.pull(IDS, timeout=3)
    assert raised.value.shards == outage.shards
    assert (outage.table.pull(IDS[outage.serving]) == 1).all()

    copy = pickle.loads(pickle.dumps(raised.value))
    assert (type(copy), str(copy), copy.shards) == (
        embedps.ShardUnavailable,
        str(raised.value),
        outage.shards,
    )


def test_a_timeout_of_a_handle_or_a_flush_means_not_yet(outage: Outage) -> None:
    prefetch = outage.table.prefetch(IDS)
    ack = outage.table.push(IDS + 200, MINUS_ONES)
    for handle in (prefetch, ack):
        assert not handle.done()
        for wait in (handle.result, handle.exception):
            with pytest.raises(TimeoutError):
                wait(timeout=0.1)
    with pytest.raises(embedps.ShardUnavailable) as raised:
        outage.client.flush(timeout=3)
    assert raised.value.shards == outage.shards

    outage.node.resume()
    outage.client.flush()
    assert ack.done() and ack.exception() is None
    assert (prefetch.result(PATIENCE_S) == 1).all() and (outage.table.pull(IDS + 200) == 1).all()


def test_a_push_that_finds_a_window_full_has_sent_nothing(outage: Outage) -> None:
    pushes = 0
    with pytest.raises(embedps.ShardUnavailable, match="full") as raised:
        while True:
            outage.table.push(IDS + 200, MINUS_ONES, timeout=3)
            pushes += 1
            time.sleep(0.005)
    assert set(outage.shards) & set(raised.value.shards)

    outage.node.resume()
    outage.client.flush(PATIENCE_S)
    assert (outage.table.pull(IDS + 200) == pushes).all()


@pytest.mark.parametrize("bound", [1, 5])
def test_a_worker_runs_only_so_many_pushes_ahead(outage: Outage, bound: int) -> None:
    outage.node.resume()
    with embedps.connect(outage.node.address, max_unacknowledged=bound) as client:
        table = client.table(outage.table.name)
        table.push(IDS + 300, 0 * MINUS_ONES).result(PATIENCE_S)
        outage.node.pause()
        for _ in range(bound):
            table.push(IDS + 300, MINUS_ONES, timeout=0)
        with pytest.raises(embedps.ShardUnavailable, match="full"):
            table.push(IDS + 300, MINUS_ONES, timeout=0.2)
        assert client.stats()["unacknowledged_pushes"] == bound

        table.assign(IDS + 600, MINUS_ONES, timeout=0)
        _, ok = table.push_available(IDS + 900, MINUS_ONES, timeout=math.inf)
        assert not ok.all()
        outage.node.resume()
        client.flush(PATIENCE_S)
        assert client.stats()["unacknowledged_pushes"] == 0 and (table.pull(IDS + 300) == bound).all()


def test_training_goes_on_through_an_outage(outage: Outage) -> None:
    table, serving = outage.table, outage.serving
    for step in range(1, 6):
        # With no limit, a call that waited for the shard would never return.
        rows, ok = table.pull_available(IDS, timeout=math.inf)
        assert (ok == serving).all() and (rows[ok] == step).all() and np.isnan(rows[~ok]).all()
        ack, ok = table.push_available(IDS, MINUS_ONES, timeout=math.inf)
        assert (ok == serving).all() and ack.exception() is None

    outage.node.resume()
    eventually(lambda: table.pull_available(IDS)[1].all(), "the shards to be back")
    ack, ok = table.push_available(IDS, MINUS_ONES)
    assert ok.all() and ack.exception() is None
    assert (table.pull(IDS) == np.where(serving, 7, 2)[:, None]).all()


def test_close_says_what_it_left_in_doubt(outage: Outage) -> None:
    ack, prefetch = outage.table.push(IDS, MINUS_ONES), outage.table.prefetch(IDS)
    outage.table.push(IDS[outage.serving], MINUS_ONES[outage.serving]).result()
    with pytest.raises(embedps.ShardUnavailable, match="in doubt") as raised:
        outage.client.close(timeout=0.1)
    assert raised.value.shards == outage.shards

    others = sorted(set(range(6)) - set(outage.shards))
    for error in (raised.value, pickle.loads(pickle.dumps(raised.value)), ack.exception(timeout=0)):
        assert isinstance(error, embedps.PushError)
        assert (error.saved, error.refused, error.in_doubt) == (others, [], outage.shards)
    assert "closed" in str(prefetch.exception(timeout=0))


@pytest.mark.parametrize("fault", [Node.pause, Node.kill], ids=["pause", "kill"])
def test_the_loss_of_a_leader_is_no_outage(
    start_cluster: StartCluster, fault: Callable[[Node], None]
) -> None:
    cluster = start_cluster()
    with cluster.connect() as client:
        table, leader = client.table("t", dim=4), cluster.leader(0)
        for step in range(40):
            ack, pushed = table.push_available(IDS, MINUS_ONES)
            if step == 20:
                fault(leader)
            assert pushed.all() and table.pull_available(IDS)[1].all()
            ack.result(PATIENCE_S)
            assert (table.pull(IDS) == step + 1).all()


def test_without_the_catalog_a_worker_goes_on_but_none_opens_a_table(outage: Outage) -> None:
    outage.cluster.nodes[2].kill()
    shards = [shard["id"] for shard in outage.cluster.status()["shards"] if shard["serving"]]
    ids = IDS[np.isin(outage.table.shard_of(IDS), shards)]
    outage.table.push(ids, MINUS_ONES[: len(ids)]).result(PATIENCE_S)
    assert len(ids) and (outage.table.pull(ids) == 2).all()
    with outage.cluster.connect() as client:
        for name, dim in ("t", None), ("t", 4), ("new", 4):
            with pytest.raises(embedps.ShardUnavailable, match="catalog"):
                client.table(name, dim, timeout=3)


def test_a_worker_that_starts_without_the_catalog_waits_for_it(start_cluster: StartCluster) -> None:
    """What it leaves out of a definition is not compared, though the table's optimizer is not the default."""
    cluster = start_cluster(3, shards=6, replicas=1)
    with cluster.connect() as client:
        client.table("counts", dim=2, optimizer=embedps.Adagrad(lr=0.1)).push(IDS, MINUS_ONES[:, :2])
    map_spread(cluster)
    for node in cluster.nodes[1:]:
        node.kill()
    with cluster.connect() as client, ThreadPoolExecutor() as pool:
        openings = [pool.submit(client.table, "counts", dim, timeout=PATIENCE_S) for dim in (None, 2)]
        with pytest.raises(TimeoutError):
            openings[0].result(3)
        for node in cluster.nodes[1:]:
            node.start()
        assert [it.result().optimizer for it in openings] == [embedps.Adagrad(lr=0.1)] * 2
