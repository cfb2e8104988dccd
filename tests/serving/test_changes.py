"""`Table.changes`: a store that applies them ends with the table's rows."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from network import Network, shell
from waiting import elapse

IDS = np.arange(3000)


def count(table: embedps.Table, ids: Any = IDS) -> Any:
    """Adds 1 to the rows of a table with the default optimizer."""
    return table.push(ids, np.full((len(ids), table.dim), -1, np.float32), PATIENCE_S)


class Store:
    """What docs/following.md tells a reader to do."""

    def __init__(self, table: embedps.Table) -> None:
        self.table = table
        self.rows: dict[int, list[float]] = {}
        self.marked: set[int] = set()
        self.cursor: bytes | None = None
        self.starts = self.received = 0

    def of_shards(self, ids: set[int], shards: list[int]) -> set[int]:
        listed = np.array(sorted(ids), np.uint64)
        return set(listed[np.isin(self.table.shard_of(listed), shards)].tolist())

    def catch_up(self) -> dict[int, list[float]]:
        while True:
            changes = self.table.changes(self.cursor, timeout=PATIENCE_S)
            ids, deleted = changes.ids.tolist(), changes.deleted.tolist()
            assert len({*ids, *deleted}) == len(ids) + len(deleted)
            self.marked |= self.of_shards(set(self.rows), changes.begun)
            self.rows.update(zip(ids, changes.rows.tolist(), strict=True))
            self.marked -= set(ids)
            for gone in [*deleted, *self.of_shards(self.marked, changes.finished)]:
                self.rows.pop(gone, None)
                self.marked.discard(gone)
            self.cursor = changes.cursor
            self.starts += len(changes.begun)
            self.received += len(ids)
            if not changes.more:
                return self.rows


def fill(table: embedps.Table, ids: range, value: float) -> dict[int, list[float]]:
    table.assign(np.array(ids), np.full((len(ids), table.dim), value, np.float32)).result(PATIENCE_S)
    return dict.fromkeys(ids, [value] * table.dim)


def test_the_first_calls_bring_every_row_and_later_ones_only_changes(
    client: embedps.Client, name: str
) -> None:
    table = client.table(name, dim=2, optimizer=embedps.RowwiseAdagrad(lr=1.0))
    expected, store = fill(table, range(150_000), 1.0), Store(table)
    assert table.changes().more
    assert store.catch_up() == expected and store.starts == 4

    before, store.received = store.cursor, 0
    for _ in range(5):
        table.push([7], np.ones((1, 2), np.float32))
    table.delete([8]).result(PATIENCE_S)
    client.flush()
    expected[7] = table.pull([7])[0].tolist()
    del expected[8]
    assert store.catch_up() == expected and (store.starts, store.received) == (4, 1)

    again = table.changes(before, wire="int8")
    assert (again.ids.tolist(), again.deleted.tolist(), again.begun) == ([7], [8], [])
    assert np.allclose(again.rows, [expected[7]], rtol=0.01)
    assert table.changes(store.cursor).rows.shape == (0, 2)
    with pytest.raises(ValueError, match="cursor"):
        table.changes(b"nonsense")


def test_expired_rows_come_as_deleted(client: embedps.Client, name: str) -> None:
    table = client.table(name, dim=1, lifetime=embedps.Lifetime(expire_after=2))
    store = Store(table)
    store.catch_up()
    fill(table, range(100), 1.0)
    eventually(lambda: not store.catch_up(), "the rows to expire")
    assert store.starts == 4


def test_a_cursor_starts_over_on_a_table_that_was_made_again(client: embedps.Client, name: str) -> None:
    store = Store(client.table(name, dim=1))
    assert fill(store.table, range(100), 1.0) == store.catch_up()
    client.drop_table(name)
    with pytest.raises(embedps.TableNotFound):
        store.catch_up()
    assert fill(client.table(name, dim=1), range(50, 120), 2.0) == store.catch_up()


def test_a_name_without_a_table_never_leads_to_one_that_a_swap_has_retired(
    client: embedps.Client, name: str
) -> None:
    store = Store(client.table(name, dim=1))
    assert fill(store.table, range(100), 1.0) == store.catch_up()
    expected = fill(client.table(f"{name}.b", dim=1), range(50, 150), 2.0)
    client.rename_table(f"{name}.b", name, swap=True)
    assert store.catch_up() == expected
    client.rename_table(name, f"{name}.c")
    assert store.catch_up() == Store(store.table).catch_up() == expected and store.starts == 8
    client.drop_table(f"{name}.c")
    with pytest.raises(embedps.TableNotFound):
        store.catch_up()


@pytest.mark.parametrize("way", ["swaps", "renames"])
def test_a_cursor_starts_over_if_its_name_has_had_another_table_meanwhile(
    client: embedps.Client, name: str, way: str
) -> None:
    """The reader applies the other table's rows, and dies before it has saved its new cursor."""
    store, other = Store(client.table(name, dim=1)), f"{name}.b"
    expected, others = fill(store.table, range(100), 1.0), fill(client.table(other, dim=1), range(150), 2.0)
    if way == "renames":
        client.rename_table(name, f"{name}.a")
    assert store.catch_up() == expected
    saved = store.cursor
    client.rename_table(other, name, swap=way == "swaps")
    assert store.catch_up() == others
    client.rename_table(other if way == "swaps" else f"{name}.a", name, swap=True)
    store.cursor = saved
    assert store.catch_up() == expected and store.starts == 12
    client.table(name).set_lr(0.5)
    assert store.catch_up() == expected and store.starts == 12


def test_a_cursor_that_the_nodes_have_no_room_for_starts_over(start_cluster: StartCluster) -> None:
    cluster = start_cluster(serve_arguments=["--memory-limit", "64MiB"])
    with cluster.connect() as client:
        table = client.table("t", dim=1)
        store = Store(table)
        fill(table, range(1000), 1.0)
        store.catch_up()
        table.delete(np.arange(500)).result(PATIENCE_S)
        for value in range(25):
            expected = fill(table, range(500, 20_000), float(value))
        assert store.catch_up() == expected and store.starts == 8


def test_a_read_token_reads_changes_through_a_failover(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    secret = "a secret that is long enough for a cluster"
    cluster = start_cluster(token=secret)
    monkeypatch.setenv("EMBEDPS_TOKEN", secret)
    with cluster.connect() as trainer:
        table = trainer.table("t", dim=1)
        monkeypatch.setenv("EMBEDPS_TOKEN", cluster.run("token", "--role", "read").stdout.strip())
        with cluster.connect() as reader:
            store, expected = Store(reader.table("t")), fill(table, range(1000), 0.0)
            for value, node in enumerate(cluster.nodes, 1):
                # These also remind the replicas that have restarted to keep changes.
                for _ in range(20):
                    store.catch_up()
                expected |= fill(table, range(10 * value), float(value))
                node.kill()
                assert store.catch_up() == expected
                node.start()
                cluster.wait_healthy()
            assert store.starts == 4


@pytest.mark.heavy
def test_changes_keeps_its_timeout_while_one_node_of_three_is_silent(start_cluster: StartCluster) -> None:
    """There are 512 shards, which all serve, and one node hangs.
    With `timeout=1`, `changes` must return or raise after about two seconds at most."""
    cluster = start_cluster(shards=512)
    with cluster.connect() as client:
        table = client.table("t", 4, timeout=PATIENCE_S)
        cursor = table.changes(timeout=PATIENCE_S).cursor
        cluster.nodes[0].pause()
        table.pull(IDS, PATIENCE_S)
        elapse(2, "the time that the node has been silent")
        began = time.monotonic()
        with contextlib.suppress(embedps.ShardUnavailable):
            table.changes(cursor, timeout=1)
        assert time.monotonic() - began < 4


def test_an_old_cursor_starts_over_while_one_node_of_three_is_silent(start_cluster: StartCluster) -> None:
    """The replicas no longer know a cursor's changes, and one of them hangs. Every shard serves.
    So `changes` must start over, at the latest when it is called again."""
    cluster = start_cluster()
    with cluster.connect() as client:
        table = client.table("t", 4)
        cursor = table.changes().cursor
        count(table).result(PATIENCE_S)
        for node in cluster.nodes:
            node.kill()
        cluster.start()
        cluster.wait_healthy()
        cluster.nodes[0].pause()
        elapse(2, "the time that the node has been silent")
        assert len(table.changes(timeout=5).ids) == len(IDS)
        for _ in range(3):
            with contextlib.suppress(embedps.ShardUnavailable):
                assert len(table.changes(cursor, timeout=5).ids) == len(IDS)
                return
        table.changes(cursor, timeout=5)


@pytest.mark.isolated
@pytest.mark.parametrize("call", ["changes", "snapshot"])
def test_a_worker_that_cannot_reach_one_leader_reads_changes_and_takes_snapshots(
    start_cluster: StartCluster, tmp_path: Path, call: str
) -> None:
    """The worker cannot reach one node of three, though the other nodes do. Pulls and pushes go round it.
    So must `changes` and `snapshot`, since every shard serves."""
    network = Network()
    cluster = start_cluster(prepare=network.attach)
    cluster.wait_settled()
    hidden = next(it for it in map(cluster.leader, range(4)) if it is not cluster.catalog_leader())
    with cluster.connect() as client:
        table = client.table("t", 4)
        network.hide([hidden])
        count(table).result(PATIENCE_S)
        assert (table.pull(IDS, PATIENCE_S) == 1).all()
        if call == "changes":
            assert len(table.changes(timeout=20).ids) == len(IDS)
        else:
            client.snapshot(tmp_path, timeout=20).result(PATIENCE_S)


@pytest.mark.isolated
def test_changes_gets_on_over_a_slow_link(start_cluster: StartCluster) -> None:
    """The link carries 0.25 MB a second, and the table has 5 MB. No call has time for pages of full size."""
    cluster = start_cluster(1, replicas=1, prepare=Network().attach)
    with cluster.connect() as client:
        table = client.table("t", 64)
        table.load(np.random.default_rng(0).random((20_000, 64), np.float32))
        shell("tc qdisc add dev eth0 root tbf rate 2mbit burst 32kb latency 100ms", cluster.nodes[0].wrapper)

        def read() -> int:
            with contextlib.suppress(embedps.ShardUnavailable):
                return len(table.changes(timeout=2).ids)
            return 0

        eventually(read, "the first row")


def test_changes_keeps_what_it_has_read_while_it_waits_for_other_shards(start_cluster: StartCluster) -> None:
    """Every shard serves during the call, but not all within one of its attempts, as on a busy machine."""
    cluster = start_cluster(shards=3, replicas=1)
    catalog = cluster.catalog_leader()
    early, late = (node for node in cluster.nodes if node is not catalog)
    with cluster.connect() as client, ThreadPoolExecutor(1) as thread:
        table = client.table("t", 4)
        count(table).result(PATIENCE_S)
        late.pause()
        changes = thread.submit(table.changes, timeout=45)
        elapse(7, "the time that only the first node hangs")
        early.pause()
        elapse(8, "the time that both nodes hang")
        late.resume()
        assert len(changes.result().ids) == len(IDS)
        early.resume()


def test_a_cursor_starts_over_if_another_table_has_had_an_older_name(
    client: embedps.Client, name: str
) -> None:
    store = Store(client.table(name, dim=1))
    expected = fill(store.table, range(100), 1.0)
    fill(client.table(f"{name}.other", dim=1), range(150), 2.0)
    store.catch_up()
    saved = store.cursor
    client.rename_table(name, f"{name}.a")
    client.rename_table(f"{name}.a", f"{name}.b")
    client.rename_table(f"{name}.other", name)
    store.catch_up()
    client.rename_table(name, f"{name}.other")
    client.rename_table(f"{name}.b", name)
    store.cursor = saved
    assert store.catch_up() == expected
