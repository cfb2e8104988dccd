"""Workers of every kind train through `embedps split`, and every push counts exactly once."""

import subprocess
from collections.abc import Iterator
from contextlib import suppress
from itertools import count

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import embedps
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually
from embedps._definitions import Wire
from gateway import ranker_program, start_gateway
from load import StartLoad
from test_matrices import lay_out

IDS = np.arange(3000)
WIRES: list[Wire] = ["float32", "bfloat16", "int8"]


def steps_of_a_split(cluster: Cluster, shards: int) -> Iterator[int]:
    """Counts from before the split until after it."""
    yield 0
    command = [PROGRAM, "split", "--shards", str(shards)]
    with subprocess.Popen(command, env=cluster.environment) as process:
        try:
            for step in count(1):
                has_ended = process.poll() is not None
                yield step
                if has_ended:
                    break
        finally:
            process.kill()
    assert process.returncode == 0


def add(table: embedps.Table, ids: np.ndarray = IDS, batch: int | None = None) -> embedps.Handle[None]:
    return table.push(ids, -np.ones((len(ids), table.dim), np.float32), PATIENCE_S, batch=batch)


def test_new_nodes_get_the_new_shards_under_load(start_cluster: StartCluster, start_load: StartLoad) -> None:
    cluster = start_cluster(shards=1)
    load, old_nodes = start_load(cluster, through_splits=True), set(cluster.replicas(0))
    cluster.run("repairs", "pause")
    new_nodes = {cluster.add_node().address for _ in range(3)}
    eventually(lambda: len(cluster.status()["nodes"]) == 6, "the new nodes to join")
    for _ in steps_of_a_split(cluster, 4):
        cluster.verify()
    load.finish()

    status = cluster.wait_healthy()
    assert [shard["share"] for shard in status["shards"]] == pytest.approx([0.25] * 4)
    assert status["split"] is None and set(cluster.replicas(0)) == old_nodes
    assert any(set(shard["replicas"]) <= new_nodes for shard in status["shards"])
    rows = sum(table["rows"] for table in status["tables"])
    assert f"4 of 4 shards are identical, with {rows} rows" in cluster.run("verify").stdout


def test_sums_are_exact_in_every_wire_form_with_edits_among_them(start_cluster: StartCluster) -> None:
    cluster, random = start_cluster(shards=2), np.random.default_rng(0)
    with cluster.connect() as client:
        tables = [client.table(wire, 5, wire=wire, timeout=PATIENCE_S) for wire in WIRES]
        expected = np.zeros((len(IDS), 5), np.float32)
        for _ in steps_of_a_split(cluster, 7):
            # Few IDs leave some halves empty. An int8 row is exact if its largest value is 127.
            ids, assigned, deleted = (random.choice(IDS, size) for size in (random.choice([2, 2000]), 9, 9))
            ids = np.unique(ids)
            client.push_many(
                dict.fromkeys(tables, (ids, np.full((len(ids), 5), -127, np.float32))), PATIENCE_S
            )
            for table in tables:
                table.assign(assigned, np.ones((9, 5), np.float32), timeout=PATIENCE_S)
                table.delete(deleted, timeout=PATIENCE_S)
            expected[ids] += 127
            expected[assigned], expected[deleted] = 1, 0
            client.pull_many(dict.fromkeys(tables, ids), PATIENCE_S)
        for table in tables:
            table.alter(wire="float32", timeout=PATIENCE_S)
            assert_array_equal(table.pull(IDS, PATIENCE_S), expected)
    cluster.verify()


def test_clients_and_layouts_that_slept_through_several_splits(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1)
    clients = [cluster.connect() for _ in range(4)]
    pusher, puller, looker, keeper = tables = [it.table("t", 2, timeout=PATIENCE_S) for it in clients]
    other = clients[3].table("other", 2, timeout=PATIENCE_S)
    start = np.stack([IDS, IDS], axis=1).astype(np.float32)
    pusher.assign(IDS, start).result(PATIENCE_S)
    for table in tables:
        add(table).result(PATIENCE_S)
    old, old_places = lay_out(clients[3], IDS)
    for shards in 2, 6:
        cluster.run("split", "--shards", str(shards))

    rows, ok = puller.pull_available(IDS, PATIENCE_S)
    assert_array_equal(rows[ok], start[ok] + 4)
    assert_array_equal(puller.pull(IDS, PATIENCE_S), start + 4)
    rows, found = looker.lookup(np.append(IDS, 10**9), timeout=PATIENCE_S)
    assert_array_equal(rows[found], start + 4)
    add(pusher, IDS[:1])
    add(pusher, IDS[1:]).result(PATIENCE_S)
    assert_array_equal(pusher.pull(IDS, PATIENCE_S), start + 5)
    assert set(pusher.shard_of(IDS)) == {shard["id"] for shard in cluster.status()["shards"]}

    add(keeper).result(PATIENCE_S)
    native, (new, _) = clients[3]._connection.native, lay_out(clients[3], IDS)
    matrices = [([keeper._native], old, np.empty_like(start)), ([other._native], new, np.empty_like(start))]
    native.pull_into([(*it, out.ravel().view(np.uint8)) for *it, out in matrices], PATIENCE_S)  # type: ignore[misc]
    assert_array_equal(matrices[0][2][old_places], start + 6)
    native.push_from([(of, by, out.ravel() - 1, [1.0], None) for of, by, out in matrices], None, PATIENCE_S)
    clients[3].flush(PATIENCE_S)
    assert (keeper.pull(IDS, PATIENCE_S) == 1).all() and (other.pull(IDS, PATIENCE_S) == 1).all()
    for client in clients:
        client.close(PATIENCE_S)


def test_batches_count_once_while_their_writer_is_replaced_again_and_again(
    start_cluster: StartCluster,
) -> None:
    cluster, end, former = start_cluster(shards=1), 0, None

    def ids_of(batch: int) -> np.ndarray:
        return IDS[batch % 7 :: 1 if batch % 2 else 1500]

    for _ in steps_of_a_split(cluster, 8):
        client = embedps.connect(cluster.address, writer="w", timeout=PATIENCE_S)
        if former is not None:
            with pytest.raises(embedps.Fenced):
                add(former[1]).result(PATIENCE_S)
            with suppress(embedps.Error):
                former[0].close(timeout=0)
        former = client, client.table("t", 1, timeout=PATIENCE_S)
        first, end = max(client.resume(former[1], timeout=PATIENCE_S) - 2, 0), end + 5
        for batch in range(first, end):
            add(former[1], ids_of(batch), batch)
    with client:
        client.flush(PATIENCE_S)
        expected = np.bincount(np.concatenate([ids_of(batch) for batch in range(end)]))
        assert_array_equal(client.table("t").pull(IDS, PATIENCE_S)[:, 0], expected)


def test_pytorch_with_prefetch(start_cluster: StartCluster) -> None:
    torch = pytest.importorskip("torch")
    cluster, expected = start_cluster(shards=2), np.zeros(len(IDS))
    with cluster.connect() as client:
        tables = [
            client.table(f"t{dim}", dim, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
            for dim in (3, 8)
        ]
        model = torch.nn.ModuleList(embedps.torch.EmbeddingBag(table, mode="sum") for table in tables)
        optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
        loader = (torch.randint(len(IDS), (50, 10)) for _ in steps_of_a_split(cluster, 8))
        for ids in embedps.torch.prefetch(loader, lambda ids: dict.fromkeys(model, ids), depth=2):
            optimizer.zero_grad()
            (-model[0](ids).sum() - model[1](ids).sum()).backward()
            optimizer.step()
            np.add.at(expected, ids.numpy(), 1)
        client.flush(PATIENCE_S)
        for table in tables:
            assert_array_equal(table.pull(IDS, PATIENCE_S)[:, -1], expected)


def test_capacities_admission_counts_and_ages_go_with_the_rows(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1)
    with cluster.connect() as client:
        bounded = client.table("bounded", 1, lifetime=embedps.Lifetime(max_rows=40_000))
        gated = client.table("gated", 1, lifetime=embedps.Lifetime(admit_after=3))
        brief = client.table("brief", 1, lifetime=embedps.Lifetime(expire_after=2))
        for _ in range(2):
            add(gated)
        add(bounded, 10**12 + np.arange(38_000))
        for step in steps_of_a_split(cluster, 4):
            add(brief)
            add(bounded, np.append(IDS[:500], 10**6 + step * 500 + IDS[:500])).result(PATIENCE_S)
        assert (bounded.pull(IDS[:500], PATIENCE_S) == step + 1).all()
        for first in range(0, 80_000, 2000):
            add(bounded, 10**9 + first + IDS[:2000])
        add(gated)
        client.flush(PATIENCE_S)
        assert 30_000 < bounded.stats()["rows"] <= 40_000
        assert (gated.pull(IDS, PATIENCE_S) == 1).all()
        eventually(lambda: not brief.lookup(IDS, timeout=PATIENCE_S)[1].any(), "every shard's rows to expire")
    cluster.verify()


def test_a_gateway_finds_every_row(start_cluster: StartCluster) -> None:
    ranker_program()
    cluster, rows = start_cluster(shards=1), IDS[:, None].astype(np.float32)
    with cluster.connect() as client:
        client.table("t", 1, timeout=PATIENCE_S).assign(IDS, rows)
    cluster.verify()
    with (
        start_gateway(cluster.environment) as gateway,
        gateway.ranker() as ranker,
    ):
        for _ in steps_of_a_split(cluster, 5):
            assert_array_equal(ranker.lookup({"t": IDS})[0][0], rows)
