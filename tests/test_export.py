"""`embedps export` and `embedps import`, with pyarrow and pandas as the outside readers and writers."""

import shutil
import subprocess
import threading
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually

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


@pytest.mark.parametrize(
    ("id_type", "vector_type", "compression"),
    [("int64", pa.list_(pa.float32(), 5), "snappy"), ("int32", pa.list_(pa.float64()), "zstd")],
)
def test_plain_ids_and_vectors_are_imported(
    cluster: Cluster,
    client: embedps.Client,
    name: str,
    tmp_path: Path,
    id_type: str,
    vector_type: Any,
    compression: str,
) -> None:
    vectors = pa.array(GRADIENTS.tolist(), vector_type)
    columns = {"title": ["x"] * len(IDS), "vector": vectors, "id": IDS.view(np.int64).astype(id_type)}
    pq.write_table(
        pa.table(columns), path := tmp_path / "a.parquet", row_group_size=700, compression=compression
    )
    assert "need a table" in refusal(cluster, "import", str(path), "--table", name)
    table = client.table(name, 5, optimizer=embedps.Adagrad(lr=0.1))

    for flawed in [[1.0] * 4, [1.0] * 6], [[1.0] * 5, None], [[1.0] * 5, [np.nan] * 5]:
        pq.write_table(pa.table({"id": [1, 2], "vector": flawed}), tmp_path / "b.parquet")
        assert "b.parquet" in refusal(cluster, "import", str(tmp_path), "--table", name)
    assert not table.pull(IDS).any()
    cluster.run("import", str(path), "--table", name)
    eventually(lambda: np.array_equal(table.pull(IDS), GRADIENTS), "the rows")


def test_an_embedding_of_torch_is_loaded(client: embedps.Client, name: str) -> None:
    embedding = pytest.importorskip("torch").nn.Embedding(5000, 1024)
    table = client.table(name, 1024)
    table.load(embedding.weight)
    assert np.array_equal(table.pull(np.arange(5000)), embedding.weight.detach().numpy())


def test_the_trip_through_s3(
    cluster: Cluster, client: embedps.Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    server = pytest.importorskip("moto.server").ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    server.start()
    try:
        endpoint = "http://{}:{}".format(*server.get_host_and_port())
        urllib.request.urlopen(urllib.request.Request(f"{endpoint}/bucket", method="PUT")).close()
        for key, value in {"ENDPOINT_URL": endpoint, "ACCESS_KEY_ID": "a", "SECRET_ACCESS_KEY": "b"}.items():
            monkeypatch.setitem(cluster.environment, f"AWS_{key}", value)
        table = trained(client, name)
        assert "cannot list" in refusal(cluster, "export", name, "s3://no-such-bucket/x")
        cluster.run("export", name, "s3://bucket/a/b")
        cluster.run("import", "s3://bucket/a/b", "--table", f"{name}-copy")
    finally:
        server.stop()
    copy = client.table(f"{name}-copy")
    eventually(lambda: np.array_equal(copy.pull(IDS), table.pull(IDS)), "the rows")
