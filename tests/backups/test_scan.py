"""`table.scan()` gives each row once, or raises."""

from unittest.mock import Mock

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

pa = pytest.importorskip("pyarrow")
# Many more pages than a scan reads ahead.
WEIGHTS = np.random.default_rng(0).standard_normal((50_000, 256), dtype=np.float32)


def test_it_has_own_pushes_and_whole_ids_but_no_state(client: embedps.Client, name: str) -> None:
    table = client.table(name, 3, optimizer=embedps.RowwiseAdagrad(lr=0.1), storage="float16")
    empty = table.scan().read_all()
    assert (empty.num_rows, empty.schema.types) == (0, [pa.uint64(), pa.list_(pa.float32(), 3)])
    ids = [0, 2**40 + 5, 2**64 - 1]
    table.push(np.array(ids, np.uint64), np.eye(3, dtype=np.float32))
    rows = table.scan().read_all().sort_by("id").to_pydict()
    assert rows == {"id": ids, "vector": table.pull(np.array(ids, np.uint64)).tolist()}


def test_it_outlasts_a_split_and_a_crash_but_not_a_drop(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=2)
    with cluster.connect() as client:
        table = client.table("t", WEIGHTS.shape[1])
        table.load(WEIGHTS, timeout=PATIENCE_S)
        scan = table.scan(PATIENCE_S)
        first = next(scan)
        cluster.run("split", "--shards", "5")
        cluster.nodes[0].kill()
        rows = pa.Table.from_batches([first, *scan]).sort_by("id")
        assert np.array_equal(rows["id"], np.arange(len(WEIGHTS)))
        assert np.array_equal(rows["vector"].combine_chunks().flatten(), WEIGHTS.ravel())

        scan = table.scan(PATIENCE_S)
        next(scan)
        client.drop_table("t", timeout=PATIENCE_S)
        with pytest.raises(embedps.TableNotFound):
            scan.read_all()


def test_one_that_has_raised_names_a_shard_and_never_passes_for_complete(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as client:
        table = client.table("t", WEIGHTS.shape[1])
        table.load(WEIGHTS, timeout=PATIENCE_S)
        scan = table.scan(2)
        next(scan)
        cluster.nodes[0].pause()
        with pytest.raises(embedps.ShardUnavailable) as raised:
            scan.read_all()
        cluster.nodes[0].resume()
        assert raised.value.shards in ([0], [1])
        for _ in range(2):
            with pytest.raises(embedps.Error, match=r"call table.scan\(\) again.*ShardUnavailable"):
                scan.read_all()


def test_one_that_was_interrupted_never_passes_for_complete(
    client: embedps.Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    table = client.table(name, 1)
    table.load(WEIGHTS[:100, :1])
    scan = table.scan()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(pa, "record_batch", Mock(side_effect=KeyboardInterrupt))
        next(scan)
    with pytest.raises(embedps.Error, match="ended by an interrupt"):
        scan.read_all()
