"""A backup that has reported success can be restored, and a restore or an import that does has loaded it."""

import re
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, PROGRAM, StartCluster, eventually
from failpoints import Failpoint
from proxies import Proxies, proxies
from snapshots import remote, s3, stored_rows

__all__ = ["proxies", "remote", "s3"]  # fixtures

IDS = np.arange(3000)
# A request with a cluster, an ID, no relay and no epoch, for `Op::Restore(RestoreStep::Replace)`.
FINISH = re.compile(rb".{8}\x01.{8}[\x80-\xff]*[\0-\x7f]\0\0{8}\x14\x08.{3,21}\0", re.DOTALL)


def count(table: embedps.Table, ids: Any = IDS, **more: Any) -> Any:
    """Adds 1 to the rows of a table with the default optimizer."""
    return table.push(ids, np.full((len(ids), table.dim), -1, np.float32), PATIENCE_S, **more)


def test_a_process_finishes_a_snapshot_that_it_takes_on_its_way_out(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """A last snapshot is taken in an `atexit` handler, and nobody waits for its handle.
    The process must wait for the files."""
    cluster = start_cluster(1, replicas=1)
    script = "import atexit, embedps\nclient = embedps.connect()\n"
    script += f"atexit.register(lambda: client.snapshot({str(tmp_path)!r}, 7))"
    with cluster.connect() as client:
        table = client.table("t", 64)
        for ids in np.array_split(np.arange(400_000), 40):
            count(table, ids).result(PATIENCE_S)
        done = subprocess.run([sys.executable, "-c", script], env=cluster.environment, capture_output=True)
        assert not done.stderr and client.restore(tmp_path) == 7


@pytest.mark.parametrize("shard", ["control", "gets no more rows", "gets more rows"])
def test_an_import_does_not_report_success_after_a_recover_has_lost_its_rows(
    s3: S3, remote: str, start_cluster: StartCluster, shard: str
) -> None:
    """An import of two files has loaded one, when a shard loses its disk and is recovered.
    It must end with all rows in the table, or with an error, as a restore does."""
    cluster = start_cluster(3, shards=2, replicas=1)
    # In another cluster each file has rows for both shards.
    source = start_cluster(1, shards=2, replicas=1) if shard == "gets more rows" else cluster
    with source.connect() as client:
        count(client.table("t", 4)).result(PATIENCE_S)
        source.run("export", "t", remote)
        client.drop_table("t")
    eventually(lambda: stored_rows(cluster) == 0, "the dropped rows to be freed")

    # Whether it is a file, the listing, the manifest, the check of both files, and the loading of one.
    s3.hang_after(3 + 2 + 1)
    first_file = Failpoint(cluster, "load: a file is saved").arm(stops=False)
    pipes: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([PROGRAM, "import", remote], env=cluster.environment, **pipes) as importing:
        try:
            eventually(lambda: stored_rows(cluster) > 0, "the first file to be loaded")
            first_file.wait()
            if shard != "control":
                lost = cluster.leader(0 if cluster.status()["shards"][0]["rows"] else 1)
                lost.wipe()
                lost.start()
                cluster.run("recover", "--yes", "--empty")
        finally:
            s3.wake.set()
        said, _ = importing.communicate(timeout=PATIENCE_S)
    with cluster.connect() as client:
        missing = int((client.table("t").pull(IDS, PATIENCE_S)[:, 0] != 1).sum())
    assert importing.returncode != 0 or not missing, f"{missing} rows are missing, and it said {said!r}"


@pytest.mark.parametrize("fault", ["control", "the catalog is lost", "it is lost later"])
def test_a_restore_that_reports_success_has_put_its_tables_in_place(
    start_cluster: StartCluster, proxies: Proxies, tmp_path: Path, fault: str
) -> None:
    """Two of the catalog's nodes confirm the last step and are destroyed. It is recovered from the third.
    The restore must then fail, or the restored rows must be served."""
    cluster = start_cluster(3, shards=1, replicas=1, prepare=proxies.attach)
    cluster.wait_settled()
    survivor = cluster.leader(0)
    others, is_confirmed = [node for node in cluster.nodes if node is not survivor], threading.Event()
    with cluster.connect() as client:
        count(client.table("t", 4))
        client.snapshot(tmp_path).result(PATIENCE_S)
        count(client.table("t"))

    def after_the_last_step() -> None:
        for node in others if fault == "the catalog is lost" else []:
            node.wipe()
        is_confirmed.set()

    def on_request(request: bytes) -> Callable[[], None] | None:
        if is_confirmed.is_set() or not FINISH.fullmatch(request):
            return None
        survivor.kill()
        return after_the_last_step

    assert cluster.catalog_leader() is not survivor
    proxies.on_request = on_request
    placed = Failpoint(cluster, "load: the tables are in place").arm(stops=False)
    pipes: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([PROGRAM, "restore", str(tmp_path)], env=cluster.environment, **pipes) as restore:
        assert is_confirmed.wait(20)
        if fault == "it is lost later":
            placed.wait()
            for node in others:
                node.wipe()
        for node in cluster.nodes:
            if not node.is_running():
                node.start()
        if fault != "control":
            cluster.run("recover", "--yes")
        said, _ = restore.communicate(timeout=PATIENCE_S)
    with cluster.connect() as client:
        rows = np.unique(client.table("t").pull(IDS, PATIENCE_S)).tolist()
    assert restore.returncode != 0 or rows == [1], f"the rows are {rows}, and it said {said!r}"
    assert restore.returncode == 0 or fault != "control"
