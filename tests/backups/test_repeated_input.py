"""What is given twice has one right result: an ID within a file, and a snapshot's ticket."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import embedps
from cluster import Cluster, StartCluster
from test_follow import in_background
from test_recover_plans import add


@pytest.mark.parametrize("group_rows", [977, 1 << 20])
def test_the_last_row_of_an_id_holds_across_chunks_row_groups_and_parts(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, group_rows: int
) -> None:
    table, last, rows = client.table(name, 16), np.zeros(10_000), 150_000
    for file in range(2):
        ids = 2 * np.random.default_rng(file).integers(0, 5000, rows) + file
        np.maximum.at(last, ids, np.arange(rows))
        vectors = pa.FixedSizeListArray.from_arrays(np.arange(rows, dtype=np.float32).repeat(16), 16)
        data = pa.table({"id": ids, "vector": vectors})
        pq.write_table(data, tmp_path / f"{file}.parquet", row_group_size=group_rows)
    for part in "1/2", "0/2":
        cluster.run("import", str(tmp_path), "--table", name, "--part", part)
    cluster.verify()
    assert (table.pull(np.arange(len(last))) == last[:, None]).all()


@pytest.mark.parametrize("event", ["nothing", "race", "failover", "restart", "recover", "restore", "drop"])
def test_every_run_with_one_ticket_writes_its_cut_or_fails(
    start_cluster: StartCluster, tmp_path: Path, event: str
) -> None:
    cluster, ids, dim = start_cluster(), np.arange(60_000), 64
    add(cluster, 1, ids, dim)
    cluster.run("snapshot", earlier := str(tmp_path / "earlier"))
    add(cluster, 1, ids, dim)
    (ticket := tmp_path / "ticket").write_text(cluster.run("cut").stdout)
    add(cluster, 1, ids[::7], dim)
    if event == "failover":
        cluster.leader(0).kill()
    elif event == "restart":
        for node in cluster.nodes:
            node.restart()
    elif event == "recover":
        cluster.run("recover", "--yes", "--force", "all")
    elif event == "restore":
        cluster.run("restore", earlier)
    elif event == "drop":
        cluster.run("tables", "drop", "counts")

    def train(stop: Event) -> None:
        while not stop.is_set():
            add(cluster, 1, ids[::7] + 1000, dim)

    def write(nth: int) -> bool:
        path = str(tmp_path / str(nth))
        if cluster.run("snapshot", path, "--ticket", str(ticket), "--timeout", "10", check=False).returncode:
            return False
        written = pq.read_table(path)
        assert np.array_equal(np.sort(written["id"].to_numpy()), ids)
        assert (written["vector"].combine_chunks().flatten().to_numpy() == 2).all()
        return True

    with in_background(train), ThreadPoolExecutor(2 if event == "race" else 1) as pool:
        results = list(pool.map(write, range(2)))
    assert any(results) or event not in ("nothing", "failover")
