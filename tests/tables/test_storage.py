"""What rows take on the servers: tables stored as float16, and many small tables."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import Cluster, StartCluster, eventually

IDS = np.arange(3000)
GRADIENTS = np.random.default_rng(0).standard_normal((len(IDS), 7), dtype=np.float32)


def test_storage_is_part_of_the_definition(client: embedps.Client, name: str) -> None:
    client.table(name, dim=2, storage="float16")
    assert client.table(name).storage == client.table(name, dim=2).storage == "float16"
    assert client.table(name + "-usual", dim=2).storage == "float32"
    with pytest.raises(embedps.TableConflict, match="its storage is float16, not float32"):
        client.table(name, storage="float32")
    with pytest.raises(ValueError, match="float32 or float16"):
        client.table(name + "-other", dim=2, storage="int8")  # type: ignore[arg-type]


def test_status_counts_two_bytes_for_a_float16_weight(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    client.table(name, dim=8, storage="float16").assign(IDS, np.ones((len(IDS), 8), np.float32)).result()

    def counted() -> list[dict[str, int]]:
        """Nodes count their rows a little after they have acknowledged them."""
        return [it for it in cluster.status()["tables"] if it["name"] == name and it["rows"] == len(IDS)]

    (shown,) = eventually(counted, "the rows to be counted")
    assert shown["weight_bytes"] == len(IDS) * 8 * 2


def test_assigned_weights_are_rounded_as_numpy_does_and_small_steps_add_up(
    client: embedps.Client, name: str
) -> None:
    table = client.table(name, dim=7, storage="float16")
    values = GRADIENTS * np.float32(10) ** np.arange(-8, 6, 2, dtype=np.float32)
    table.assign(IDS, values).result()
    assert np.array_equal(table.pull(IDS), values.astype(np.float16))

    # From 1,024 on, float16 has whole numbers only.
    table.assign(IDS, np.full_like(GRADIENTS, 1024))
    for _ in range(20):
        table.push(IDS, np.full_like(GRADIENTS, -0.1))
    client.flush()
    rows = table.pull(IDS)
    assert np.array_equal(rows, rows.round())
    assert rows.mean(dtype=np.float64) == pytest.approx(1026, abs=0.1)


def test_float16_rows_are_the_same_after_a_restart_a_copy_and_an_import(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(3, shards=2)
    with cluster.connect() as client:
        table = client.table(
            "t", 7, optimizer=embedps.Adam(lr=0.01), init=embedps.Normal(), storage="float16"
        )
        for loses_disk in False, True:
            table.push(IDS, GRADIENTS).result()
            node = cluster.nodes[0]
            node.kill()
            if loses_disk:
                node.wipe()
            node.start()
            table.push(IDS, GRADIENTS).result()
            cluster.wait_healthy()
            cluster.verify()

        cluster.run("export", "t", str(tmp_path))
        cluster.run("import", str(tmp_path), "--table", "copy")
        copy = client.table("copy")
        assert copy.storage == "float16"
        eventually(lambda: np.array_equal(copy.pull(IDS), table.pull(IDS)), "the imported rows")


def test_small_tables_take_no_mappings_of_their_own(start_cluster: StartCluster) -> None:
    """Linux allows a process 65,530, and a node may hold a thousand tables in each of a hundred replicas."""
    cluster = start_cluster(1, shards=8, replicas=1)
    process = cluster.nodes[0].process
    assert process
    maps = Path(f"/proc/{process.pid}/maps")
    gradients = np.ones((len(IDS), 64), np.float32)
    with cluster.connect() as client:
        before = len(maps.read_text().splitlines())
        for nth in range(50):
            client.table(f"t{nth}", 64).push(IDS, gradients).result()
        assert len(maps.read_text().splitlines()) < before + 100
