"""`embedps export` and `embedps import`, with pyarrow and pandas as the outside readers and writers."""

import itertools
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import OWN_GROUP, PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually, pause

pa, pq = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")

IDS = np.arange(-500, 2500).view(np.uint64)
GRADIENTS = np.random.default_rng(0).standard_normal((len(IDS), 5), dtype=np.float32)


def trained(client: embedps.Client, name: str) -> embedps.Table:
    lifetime = embedps.Lifetime(admit_after=2, expire_after=86_400)
    table = client.table(name, 5, optimizer=embedps.Adam(lr=0.1), init=embedps.Normal(), lifetime=lifetime)
    for factor in 1, 2, 3:
        table.push(IDS, factor * GRADIENTS)
    table.set_lr(0.03)
    return table


def matrix(files: Any, column: str) -> Any:
    return files[column].combine_chunks().flatten().to_numpy().reshape(len(files), -1)


def refusal(cluster: Cluster, *arguments: str) -> str:
    done = cluster.run(*arguments, check=False)
    assert done.returncode == 1
    return done.stderr


def test_training_goes_on_bit_for_bit_in_a_cluster_with_other_shards(
    cluster: Cluster, client: embedps.Client, name: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    table, other = trained(client, name), start_cluster(1, shards=7, replicas=1)
    for part in "0/2", "1/2":
        cluster.run("export", name, str(tmp_path), "--part", part)
    frame = pytest.importorskip("pandas").read_parquet(tmp_path)
    assert sorted(frame["id"]) == sorted(IDS.tolist())
    assert np.array_equal(np.stack(frame["vector"]), table.pull(frame["id"].to_numpy()))
    # Without it, fastparquet reads the IDs as float64.
    assert {
        pq.read_metadata(it).row_group(0).column(0).statistics.null_count for it in tmp_path.glob("rows-*")
    } == {0}
    assert {(len(state), state[-1]) for state in frame["state"]} == {(11, 2)}

    # Doing a part twice is what an interrupted import comes to.
    for part in "0/3", "1/3", "0/3", "2/3":
        other.run("import", str(tmp_path), "--part", part)
    with other.connect() as second:
        copy = second.table(name)
        assert (copy.optimizer, copy.lr, copy.lifetime) == (table.optimizer, 0.03, table.lifetime)
        for each in table, copy:
            each.push(IDS, GRADIENTS).result()
        assert np.array_equal(copy.pull(np.arange(-600, 2600)), table.pull(np.arange(-600, 2600)))

        plain = second.table("plain", 5)
        assert "without optimizer state" in other.run("import", str(tmp_path), "--table", "plain").stdout
        eventually(
            lambda: np.array_equal(plain.pull(frame["id"].to_numpy()), np.stack(frame["vector"])), "the rows"
        )


def test_an_export_under_pushes_and_failures_has_every_acknowledged_push_and_whole_rows(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """With a gradient of 1, Adagrad's state counts a row's pushes, and its weights follow from that count."""
    cluster, ids, stop = start_cluster(shards=2), np.arange(20_000), threading.Event()
    ones, under_way = np.ones((len(ids), 64), np.float32), threading.Event()
    with cluster.connect() as client:
        table = client.table("t", 64, optimizer=embedps.Adagrad(lr=1.0))
        for _ in range(3):
            table.push(ids, ones).result(PATIENCE_S)

        def push_on() -> None:
            while not stop.is_set():
                table.push(ids[::7], ones[::7]).result(PATIENCE_S)
                under_way.set()

        pusher, leader = threading.Thread(target=push_on), cluster.leader(0)
        pusher.start()
        try:
            assert under_way.wait(PATIENCE_S)
            leader.pause()
            with subprocess.Popen([PROGRAM, "export", "t", tmp_path], env=cluster.environment) as export:
                eventually(lambda: cluster.leader(0) is not leader, "an election")
                leader.restart()
                cluster.wait_healthy()
                cluster.leader(1).kill()
                assert export.wait(2 * PATIENCE_S) == 0
        finally:
            stop.set()
            pusher.join()
    files = pq.read_table(tmp_path).sort_by("id")
    counts = matrix(files, "state").astype(int)
    assert np.array_equal(files["id"], ids) and counts.min() == 3 and counts[::7].min() > 3
    by_count = -np.cumsum(1 / np.sqrt(np.arange(1, counts.max() + 1)))
    np.testing.assert_allclose(matrix(files, "vector"), by_count[counts - 1], rtol=1e-4)


def test_an_unfinished_or_damaged_export_is_refused_before_anything_changes(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    trained(client, name)
    good, bad = tmp_path / "good", tmp_path / "bad"
    for part in "0/2", "1/2":
        cluster.run("export", name, str(good), "--part", part)
    rows, manifest = bad / max(good.glob("*.parquet")).name, bad / "_manifest-1-of-2.json"
    data, text = (good / rows.name).read_bytes(), (good / manifest.name).read_text()
    harms: list[tuple[str, Callable[[], object]]] = [
        ("damaged", lambda: rows.write_bytes(data[:999] + bytes([data[999] ^ 1]) + data[1000:])),
        ("damaged", lambda: rows.write_bytes(data[:-1])),
        ("damaged", rows.unlink),
        ("damaged", lambda: manifest.write_text(text[:-9])),
        ("damaged", lambda: manifest.write_text(text.replace("0.03", "0.04"))),
        ("unfinished", lambda: [shutil.move(path, tmp_path) for path in bad.glob("_*")]),
        ("unfinished", manifest.unlink),
    ]
    for word, harm in harms:
        shutil.copytree(good, bad, dirs_exist_ok=True)
        harm()
        assert word in refusal(cluster, "import", str(bad), "--table", f"{name}-copy")
    assert f"{name}-copy" not in client.tables()

    assert "already holds" in refusal(cluster, "export", name, str(bad), "--part", "0/2")
    assert "not of this export" in refusal(cluster, "export", name, str(bad))
    for leftover in "rows-1-of-2-00001-00009.parquet", f"{rows.name}#1":
        (bad / leftover).write_bytes(data[:100])
    cluster.run("export", name, str(bad), "--part", "1/2")
    assert len(pq.read_table(bad)) == len(IDS)
    cluster.run("import", str(bad), "--table", f"{name}-copy")


def test_an_empty_table_makes_the_trip(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    client.table(name, 3)
    cluster.run("export", name, str(tmp_path))
    assert pq.read_table(tmp_path).to_pydict() == {"id": [], "vector": []}
    client.drop_table(name)
    cluster.run("import", str(tmp_path))
    assert client.table(name).dim == 3


def test_an_embedding_of_torch_is_loaded(client: embedps.Client, name: str) -> None:
    embedding = pytest.importorskip("torch").nn.Embedding(5000, 1024)
    table = client.table(name, 1024)
    table.load(embedding.weight)
    assert np.array_equal(table.pull(np.arange(5000)), embedding.weight.detach().numpy())


def test_an_import_changes_a_live_tables_rate_only_when_asked_to(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table = trained(client, name)
    cluster.run("export", name, str(tmp_path))
    table.set_lr(0.001)
    said = cluster.run("import", str(tmp_path)).stdout
    assert client.table(name).lr == 0.001
    assert "--restore-lr" in said
    cluster.run("import", str(tmp_path), "--restore-lr")
    assert client.table(name).lr == 0.03


def test_an_export_that_wakes_after_its_retry_has_finished_changes_nothing(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(2, replicas=1)
    away = next(node for node in cluster.nodes if node is not cluster.catalog_leader())

    def contents() -> dict[str, bytes]:
        return {path.name: path.read_bytes() for path in tmp_path.iterdir()}

    with cluster.connect() as client:
        table = trained(client, "t")
        away.pause()
        with subprocess.Popen(
            [PROGRAM, "export", "t", tmp_path], env=cluster.environment, **OWN_GROUP
        ) as hung:
            try:
                eventually(lambda: any(tmp_path.iterdir()), "the first file")
                pause(hung)
                away.resume()
                table.push(IDS, GRADIENTS).result(PATIENCE_S)
                cluster.run("export", "t", str(tmp_path))
                finished = contents()
                table.push(IDS, GRADIENTS).result(PATIENCE_S)
            finally:
                away.resume()
                hung.send_signal(signal.SIGCONT)
    assert contents() == finished and hung.returncode == 1
    assert len(pq.read_table(tmp_path)) == len(IDS)


@pytest.fixture
def s3(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> Iterator[S3]:
    s3 = S3()
    for key, value in {"ENDPOINT_URL": s3.endpoint, "ACCESS_KEY_ID": "a", "SECRET_ACCESS_KEY": "b"}.items():
        monkeypatch.setitem(cluster.environment, f"AWS_{key}", value)
    yield s3
    s3.close()


def test_the_trip_through_s3(cluster: Cluster, client: embedps.Client, name: str, s3: S3) -> None:
    table = trained(client, name)
    assert "cannot list" in refusal(cluster, "export", name, "s3://no-such-bucket/x")
    cluster.run("export", name, "s3://bucket/a/b")
    cluster.run("import", "s3://bucket/a/b", "--table", f"{name}-copy")
    copy = client.table(f"{name}-copy")
    eventually(lambda: np.array_equal(copy.pull(IDS), table.pull(IDS)), "the rows")


def test_an_export_to_s3_may_hang_at_any_request_until_its_retry_has_finished(
    cluster: Cluster, client: embedps.Client, name: str, s3: S3
) -> None:
    table = trained(client, name)
    environment = {**cluster.environment, "AWS_ENDPOINT_URL": s3.hanging_endpoint}
    for requests in itertools.count():
        prefix = f"{name}-{requests}"
        command = ["export", name, f"s3://bucket/{prefix}"]
        s3.hang_after(requests)
        with subprocess.Popen([PROGRAM, *command], env=environment) as hung:
            try:
                eventually(lambda: s3.hangs.is_set() or hung.poll() is not None, "the export to hang")
                table.push(IDS, GRADIENTS).result(PATIENCE_S)
                retry = cluster.run(*command, check=False)
                assert retry.returncode == 0 or "already holds" in retry.stderr, retry.stderr
                finished = s3.digests(prefix)
                table.push(IDS, GRADIENTS).result(PATIENCE_S)
            finally:
                s3.wake.set()
        assert s3.digests(prefix) == finished, f"it hung after {requests} requests"
        assert len(finished) == 5, "a file for each shard, and the manifest"
        cluster.run("import", command[-1], "--table", f"{name}-copy")
        if not s3.hangs.is_set():
            break
    assert requests > 5 and hung.returncode == 0


def test_an_export_that_is_run_again_has_the_rows_of_that_time(
    cluster: Cluster, client: embedps.Client, name: str, s3: S3
) -> None:
    table, command = trained(client, name), ["export", name, f"s3://bucket/{name}"]
    s3.hang_after(sys.maxsize)
    s3.fault = lambda it: (
        "403 AccessDenied" if it["REQUEST_METHOD"] == "PUT" and "_manifest" in it["PATH_INFO"] else None
    )
    environment = {**cluster.environment, "AWS_ENDPOINT_URL": s3.hanging_endpoint}
    assert subprocess.call([PROGRAM, *command], env=environment) == 1
    table.push(IDS, GRADIENTS).result(PATIENCE_S)
    cluster.run(*command)
    cluster.run("import", command[-1], "--table", f"{name}-copy")
    assert np.array_equal(client.table(f"{name}-copy").pull(IDS), table.pull(IDS))
    assert len(s3.digests(name)) == 5, "a file for each shard, and the manifest"


def test_ids_that_another_thread_changes_land_on_their_own_shards(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    """The thread changes one bit of each ID, so whenever an ID is read it is one of two."""
    table, even = client.table(name, 1, init=embedps.Zeros()), 2 * np.arange(100_000, dtype=np.uint64)
    ids, ones, stop = even.copy(), np.ones((len(even), 1), np.float32), threading.Event()

    def change() -> None:
        while not stop.is_set():
            np.bitwise_xor(ids, 1, out=ids)

    changer = threading.Thread(target=change)
    changer.start()
    try:
        for _ in range(20):
            table.delete(ids)
            table.assign(ids, ones)
            table.push(ids, ones)
        table.assign(np.arange(2 * len(even)), np.tile(ones, (2, 1)))
        client.flush(PATIENCE_S)
        assert all(table.pull(ids).all() for _ in range(20))
    finally:
        stop.set()
        changer.join()
    cluster.run("export", name, str(tmp_path))
    assert np.array_equal(np.sort(pq.read_table(tmp_path)["id"]), np.arange(2 * len(even)))
