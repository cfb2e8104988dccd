"""Tables whose optimizer keeps its state in bfloat16."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import embedps
from cluster import Cluster, StartCluster, eventually

IDS = np.arange(1000)
GRADIENTS = np.random.default_rng(0).standard_normal((len(IDS), 7), dtype=np.float32)
ADAGRAD, ADAM = embedps.Adagrad(lr=0.1, initial_accumulator_value=0.1), embedps.Adam(lr=0.1)


def exported(cluster: Cluster, name: str, folder: Path) -> Any:
    """Each row's weights, and then its state."""
    cluster.run("export", name, str(folder))
    rows = pq.read_table(folder).sort_by("id").to_pydict()
    return np.hstack([rows["vector"], rows["state"]]).astype(np.float32)


def test_state_is_part_of_the_definition(cluster: Cluster, client: embedps.Client, name: str) -> None:
    table = client.table(name, 2, optimizer=ADAM, state="bfloat16")
    table.alter(optimizer=embedps.Adam(lr=0.5))
    assert client.table(name).state == client.table(name, 2, optimizer=ADAM).state == "bfloat16"
    assert client.table(f"{name}-usual", 2, optimizer=ADAM).state == "float32"
    eventually(lambda: "Adam, lr 0.5, bfloat16 state" in cluster.run("tables").stdout, "the table's line")
    with pytest.raises(embedps.TableConflict, match="its state is bfloat16, not float32"):
        client.table(name, state="float32")
    with pytest.raises(embedps.TableConflict, match="its optimizer is Adam"):
        client.table(name, optimizer=embedps.SGD(lr=1))
    with pytest.raises(ValueError, match="float32 or bfloat16"):
        client.table(f"{name}-other", 2, optimizer=ADAM, state="float16")  # type: ignore[arg-type]
    for optimizer in None, embedps.RowwiseAdagrad(lr=1):
        with pytest.raises(ValueError, match="would save nothing"):
            client.table(f"{name}-other", 2, optimizer=optimizer, state="bfloat16")


def test_a_value_of_state_takes_and_reserves_two_bytes(client: embedps.Client, name: str) -> None:
    def stats(state: Any, max_rows: int | None) -> Any:
        lifetime = embedps.Lifetime(max_rows=max_rows)
        table = client.table(
            f"{name}-{state}-{max_rows}", 512, optimizer=ADAM, state=state, lifetime=lifetime
        )
        table.load(np.zeros((1000, 512)))
        return table.stats()

    for max_rows, key in (None, "bytes"), (2000, "reserved_bytes"):
        ratio = stats("bfloat16", max_rows)[key] / stats("float32", max_rows)[key]
        assert ratio == pytest.approx(2 / 3, abs=0.05), key


@pytest.mark.parametrize("optimizer", [ADAGRAD, ADAM, embedps.FTRL(lr=0.1, l1=0.1)], ids=str)
def test_a_clone_converts_the_state_and_trains_like_its_source(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, optimizer: embedps.Optimizer
) -> None:
    wide = client.table(name, 7, optimizer=optimizer, init=embedps.Normal())
    wide.push(IDS, GRADIENTS)
    narrow = client.clone_table(name, f"{name}-16", state="bfloat16")
    back = client.clone_table(narrow.name, f"{name}-32", state="float32")
    exact, rounded, widened = (exported(cluster, it.name, tmp_path / it.name) for it in (wide, narrow, back))
    assert_array_equal(rounded, widened)
    assert_array_equal(rounded[:, :7], exact[:, :7])
    assert_allclose(rounded, exact, rtol=1 / 256)
    assert not (rounded[:, 7:].view(np.uint32) & 0xFFFF).any()
    for step in range(5):
        client.push_many({it: (IDS, np.roll(GRADIENTS, step)) for it in (wide, narrow)}).result()
    # That holds even if every rounding goes the same way.
    assert_allclose(narrow.pull(IDS), wide.pull(IDS), atol=0.02)
    assert client.clone_table(narrow.name, f"{name}-sgd", optimizer=embedps.SGD(lr=1)).state == "float32"


def test_the_command_clones_with_the_state_that_is_asked_for_or_fits(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    client.table(name, 2, optimizer=ADAM)
    cluster.run("tables", "clone", name, f"{name}-16", "--state", "bfloat16")
    for kind, state in {"ftrl": "bfloat16", "sgd": "float32"}.items():
        cluster.run("tables", "clone", f"{name}-16", f"{name}-{kind}", "--optimizer", kind, "--lr", "1")
        assert client.table(f"{name}-{kind}").state == state


def test_a_snapshot_from_before_a_conversion_leaves_the_table_converted(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    wide = client.table(name, 7, optimizer=ADAM)
    wide.push(IDS, GRADIENTS).result()
    client.snapshot(tmp_path, tables=[name]).result()
    assert json.loads((tmp_path / "_manifest-0-of-1.json").read_text())["format"] == 4
    narrow = client.clone_table(name, f"{name}-16", state="bfloat16")
    client.rename_table(narrow.name, name, swap=True)
    narrow.push(IDS, GRADIENTS).result()
    client.restore(tmp_path)
    assert client.table(name).state == "bfloat16"
    assert_array_equal(narrow.pull(IDS), wide.pull(IDS))


def test_a_job_that_names_no_optimizer_loads_a_checkpoint_with_bfloat16_state(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    torch = pytest.importorskip("torch")
    trained = client.table(name, 7, optimizer=ADAM, state="bfloat16")
    trained.push(IDS, GRADIENTS).result()
    rows = trained.pull(IDS)
    embedps.torch.save({"model": embedps.torch.Embedding(trained)}, tmp_path, client).result()
    client.drop_table(name)
    model = embedps.torch.Embedding(client.table(name, 7))
    embedps.torch.load({"model": model}, tmp_path, client)
    with torch.no_grad():
        assert_array_equal(model(torch.from_numpy(IDS)), rows)
    assert client.table(name).state == "bfloat16"


def test_the_state_keeps_its_bits_through_a_restart_a_rebuild_a_split_a_restore_and_an_import(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(3, shards=2)
    with cluster.connect() as client:
        table = client.table("t", 7, optimizer=ADAGRAD, storage="float16", state="bfloat16")
        for loses_disk in False, True:
            table.push(IDS, GRADIENTS).result()
            cluster.nodes[0].kill()
            if loses_disk:
                cluster.nodes[0].wipe()
            cluster.nodes[0].start()
            table.push(IDS, GRADIENTS).result()
            cluster.wait_healthy()
            cluster.verify()
        rows = exported(cluster, "t", tmp_path / "export")
        cluster.run("split", "--shards", "3")
        client.snapshot(tmp_path / "snapshot").result()
        client.drop_table("t")
        client.restore(tmp_path / "snapshot")
        cluster.run("import", str(tmp_path / "export"), "--table", "copy")
        for name in "t", "copy":
            assert client.table(name).state == "bfloat16"
            assert_array_equal(exported(cluster, name, tmp_path / name), rows)
