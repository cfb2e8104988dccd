"""A snapshot keeps the rows' ages and heats and the counts for admission, for another cluster too."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from snapshots import count

IDS = np.arange(3000)


def test_counts_and_heats_go_on_in_another_cluster(
    client: embedps.Client, start_cluster: StartCluster, tmp_path: Path
) -> None:
    rare = client.table("rare", 2, lifetime=embedps.Lifetime(admit_after=3, candidates=2**14))
    bounded = client.table("bounded", 2, lifetime=embedps.Lifetime(max_rows=4000))
    for ids in IDS, IDS[:2000], IDS[:1000]:
        count(rare, ids)
        count(bounded, ids)
    client.flush(PATIENCE_S)
    client.snapshot(tmp_path, tables=["rare", "bounded"]).result(PATIENCE_S)

    with start_cluster(1, shards=3, replicas=1).connect() as other:
        other.restore(tmp_path)
        rare, bounded = other.table("rare"), other.table("bounded")
        count(rare, IDS)
        count(bounded, 10_000 + IDS[:2500])
        other.flush(PATIENCE_S)
        assert (rare.pull(IDS)[:, 0] == np.repeat([2, 1, 0], 1000)).all()
        assert (bounded.pull(IDS[:1000]) == 3).all() and not bounded.pull(IDS[2000:]).any()


def test_ages_add_up_over_restores(client: embedps.Client, tmp_path: Path) -> None:
    parquet = pytest.importorskip("pyarrow.parquet")
    count(client.table("daily", 2, lifetime=embedps.Lifetime(expire_after=86_400)), IDS)
    clock = client.table("clock", 2, lifetime=embedps.Lifetime(expire_after=3))
    count(clock, IDS).result(PATIENCE_S)
    eventually(lambda: not clock.pull(IDS).any(), "all shards to have counted three seconds")

    def idle_s(folder: Path) -> np.ndarray:
        client.snapshot(folder, tables=["daily"]).result(PATIENCE_S)
        return np.array(parquet.read_table(folder).sort_by("id")["use"].to_pylist())[:, 0]

    before = idle_s(tmp_path / "first")
    client.restore(tmp_path / "first")
    assert len(before) == len(IDS) and before.min() > 3 and (idle_s(tmp_path / "second") >= before).all()
