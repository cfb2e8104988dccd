"""A call reaches only the table and the version that it meant, beside other clients' changes and faults."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from network import Network
from proxies import Proxies
from proxies import proxies as proxies
from slow_disks import slow_syncs
from waiting import elapse


def filled(client: embedps.Client, name: str, value: int) -> embedps.Table:
    """The value is also the number of rows."""
    (table := client.table(name, dim=1)).load(np.full((value, 1), value))
    return table


def test_a_delayed_drop_spares_a_table_that_was_renamed(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    cluster = start_cluster(prepare=proxies.attach)
    with cluster.connect() as keeper, cluster.connect() as cleaner:
        filled(keeper, "scratch", 1)
        cleaner.tables()
        elapse(1, "long enough for the clients to fall silent")
        requests = itertools.count(1)

        def rename_before_the_drop(_: bytes) -> None:
            if next(requests) == 2:
                keeper.rename_table("scratch", "kept")

        proxies.on_request = rename_before_the_drop
        cleaner.drop_table("scratch")
        assert list(keeper.tables()) == ["kept"]


def test_a_node_that_has_missed_a_swap_opens_no_table(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    *majority, first = cluster.nodes
    with cluster.connect() as client:
        filled(client, "live", 1)
        filled(client, "next", 2)
        cluster.verify()
        first.stop()
        client.rename_table("next", "live", swap=True, timeout=PATIENCE_S)
    for node in majority:
        node.stop()
    first.start()
    with cluster.connect() as worker, pytest.raises(embedps.ShardUnavailable):
        worker.table("live", timeout=3)


@pytest.mark.isolated
def test_a_change_does_not_return_while_a_shard_lacks_it(start_cluster: StartCluster) -> None:
    network = Network()
    cluster = start_cluster(6, shards=2, prepare=network.attach)
    status = cluster.wait_settled()
    catalog = set(status["catalog"]["replicas"])
    apart = next(it["replicas"] for it in status["shards"] if len(catalog & set(it["replicas"])) < 2)
    with cluster.connect() as client:
        table = client.table("t", 1, lifetime=embedps.Lifetime(expire_after=1000))
        table.load(np.ones((100, 1)))
        network.cut([cluster.node(address) for address in apart])
        with pytest.raises(embedps.ShardUnavailable):
            table.alter(lifetime=embedps.Lifetime(), timeout=5)
        with pytest.raises(embedps.ShardUnavailable):
            client.rename_table("t", "u", timeout=2)
        network.heal()
        assert client.rename_table("t", "u", timeout=PATIENCE_S).name == "u"


def test_calls_that_time_out_undo_no_later_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    with cluster.connect() as client, ExitStack() as slow:
        table, _ = filled(client, "main", 1), filled(client, "trial", 2)
        for node in cluster.nodes:
            slow.enter_context(slow_syncs(node, 0.5))
        with suppress(embedps.ShardUnavailable):
            table.set_lr(0.0, 0.2)
        table.set_lr(1.0, PATIENCE_S)
        with pytest.raises(embedps.ShardUnavailable):
            client.rename_table("trial", "main", swap=True, timeout=0.2)
        elapse(2, "the time between the call and its repeat")
        client.rename_table("trial", "main", swap=True, timeout=PATIENCE_S)
        assert (client.table("main").pull([0]).item(), client.table("trial").lr) == (2, 1.0)


def test_alter_commands_at_once_all_count(cluster: Cluster, client: embedps.Client, name: str) -> None:
    for nth in range(5):
        table = client.table(f"{name}-{nth}", 1).name
        with ThreadPoolExecutor() as pool:
            for option in "--max-rows=1000", "--expire-after=1h":
                pool.submit(cluster.run, "tables", "alter", table, option)
        assert client.table(table).lifetime == embedps.Lifetime(max_rows=1000, expire_after=3600)


def test_an_altered_optimizer_sets_the_rate_beside_another_alter(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    with cluster.connect() as other, ThreadPoolExecutor() as pool:
        ours, theirs = client.table(name, 1), other.table(name)
        for _ in range(20):
            ours.set_lr(0.0)
            rival = pool.submit(theirs.alter, wire="float32")
            ours.alter(optimizer=embedps.SGD(lr=1.0))
            rival.result()
            assert client.table(name).lr == 1.0


def test_an_object_stands_for_its_table_and_a_cursor_for_the_name(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table = filled(client, name, 1)
    with cluster.connect() as other:
        other.rename_table(filled(other, f"{name}.b", 2).name, name, swap=True)
        assert table.stats()["rows"] == 1
        with pytest.raises(embedps.TableNotFound, match="its name has gone to another table"):
            table.set_lr(0.5)
        assert set(table.changes().rows.ravel()) == {2}
        other.drop_table(f"{name}.b")
    with pytest.raises(embedps.TableNotFound):
        table.stats()
    with pytest.raises(embedps.TableNotFound):
        client.snapshot(tmp_path, tables=[table])


def test_a_reader_keeps_an_altered_wire_through_a_restore(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table, row = client.table(name, 2, wire="int8"), [[100, 0.25]]
    with cluster.connect() as reader:
        served = reader.table(name)
        table.alter(wire="float32")
        table.load(np.array(row))
        client.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
        client.restore(tmp_path)
        reader.tables()
        assert served.pull([0]).tolist() == row


def test_a_former_name_stays_reserved_until_it_is_dropped(client: embedps.Client, name: str) -> None:
    table = client.table(name, 1)
    for nth in range(64):
        client.rename_table(table.name, f"{name}.{nth}")
    with pytest.raises(ValueError, match="former names"):
        client.rename_table(table.name, f"{name}.64")
    client.rename_table(client.table(f"{name}.new", 1).name, table.name, swap=True)
    client.drop_table(f"{name}.new")
    with pytest.raises(embedps.TableNotFound):
        client.table(name, 1)


@pytest.mark.parametrize("call", ["push", "pull"])
def test_a_worker_that_has_paused_rounds_nothing_for_a_former_wire(
    cluster: Cluster, client: embedps.Client, name: str, call: str
) -> None:
    idle, row = client.table(name, dim=2, wire="int8"), np.array([[100, 0.25]], np.float32)
    with cluster.connect() as operator:
        (altered := operator.table(name)).alter(wire="float32")
        elapse(2, "the worker's pause")
        pusher, puller = (idle, altered) if call == "push" else (altered, idle)
        pusher.push([7], -row).result(PATIENCE_S)
        elapse(0.25, "the bound on a pull's staleness")
        assert puller.pull([7]).tolist() == row.tolist()


def test_a_name_stays_reserved_through_a_restore_of_another_definition(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    live = client.rename_table(filled(client, name, 1).name, f"{name}.live").name
    client.snapshot(tmp_path, tables=[live]).result(PATIENCE_S)
    client.rename_table(client.clone_table(live, f"{name}.trial", dim=2).name, live, swap=True)
    client.restore(tmp_path)
    with pytest.raises(embedps.TableNotFound):
        client.table(name, 1)


def test_the_object_of_a_dropped_table_restores_no_namesake(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    retired = filled(client, name, 1)
    client.snapshot(tmp_path, tables=[retired]).result(PATIENCE_S)
    with cluster.connect() as operator:
        operator.rename_table(filled(operator, f"{name}.b", 2).name, name, swap=True)
        operator.drop_table(f"{name}.b")
    with pytest.raises(embedps.TableNotFound):
        client.restore(tmp_path, tables=[retired])
    assert client.table(name).pull([0]).item() == 2


def test_a_worker_of_two_tables_rounds_nothing_for_a_former_wire(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as worker, cluster.connect() as operator:
        other = worker.table("other", 1)
        table = worker.table("t", 2, wire="int8", optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
        other.push([0], np.ones((1, 1), np.float32)).result(PATIENCE_S)
        operator.table("t").alter(wire="float32")
        elapse(2, "the worker's pause")
        other.push([0], np.ones((1, 1), np.float32))
        table.push([0], np.array([[-1000, -1]], np.float32)).result(PATIENCE_S)
        assert operator.table("t").pull([0]).tolist() == [[1000, 1]]


def test_a_clone_has_the_settings_that_its_source_got_just_before_the_cut(cluster, client, name, monkeypatch):
    client.table(name, 1, lifetime=embedps.Lifetime(max_rows=100))

    def grow(timeout):
        monkeypatch.undo()
        with cluster.connect() as other:
            other.table(name).alter(lifetime=embedps.Lifetime(max_rows=10_000), wire="bfloat16")
            other.table(name).load(np.ones((1000, 1)))

    monkeypatch.setattr(client._connection, "flush", grow)
    copy = client.clone_table(name, f"{name}-2", dim=2)
    assert (copy.dim, copy.wire, copy.lifetime.max_rows, copy.stats()["rows"]) == (
        2,
        "bfloat16",
        10_000,
        1000,
    )
