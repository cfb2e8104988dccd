"""What earlier releases stored opens whole. old/make_sample.py says what their samples hold.

Rows and optimizers' state are compared with the old release's own export. Rates and admission counts are in
no column, so each test also takes one more step, and expects the rows that the old release got from it.
"""

import json
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import embedps
from cluster import PATIENCE_S, PROGRAM, ROOT, Cluster, StartCluster, eventually
from old.changed_tables import PREFIXES, QUOTA_PREFIX, assert_changed
from old.make_sample import (
    BATCHES,
    COPIES,
    FOLLOWED,
    IDS,
    JOB,
    JOB_STEPS,
    TABLES,
    TRAINED,
    WRITER,
    Job,
    at_ports,
    await_rows,
    make_model,
    pull,
    push,
    tables,
    train,
)
from test_recover_from_snapshot import destroy

WITH_HISTORY = ["41a38813", "level-3"]


def unpack(name: str, folder: Path) -> Path:
    folder.mkdir(exist_ok=True)
    subprocess.run(["tar", "xf", ROOT / f"tests/old/{name}.tar.xz", "-C", folder], check=True)
    return folder


@pytest.fixture(params=["564d07e", "656121a", "level-1", "level-2", *WITH_HISTORY])
def sample(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    return unpack(request.param, tmp_path)


def open_folders(start_cluster: StartCluster, sample: Path, first_port: int, nodes: int) -> Cluster:
    cluster = start_cluster(nodes, init_arguments=None, prepare=at_ports(first_port, sample))
    cluster.wait_healthy()
    return cluster


def assert_exports_alike(cluster: Cluster, sample: Path) -> None:
    parquet = pytest.importorskip("pyarrow.parquet")

    def read(export: Path) -> dict[int, tuple[list[float], list[float] | None]]:
        return {it["id"]: (it["vector"], it.get("state")) for it in parquet.read_table(export).to_pylist()}

    for old in (sample / "exports").iterdir():
        with tempfile.TemporaryDirectory() as new:
            cluster.run("export", old.name, new)
            assert read(Path(new)) == read(old) != {}, old.name


def assert_history(client: embedps.Client, sample: Path) -> None:
    assert client.writers(PATIENCE_S) == json.loads((sample / "writers.json").read_text())
    for prefix in PREFIXES:
        assert_changed(client, prefix)


def assert_whole(client: embedps.Client, sample: Path, *, has_writers: bool) -> None:
    expected = np.load(sample / "expected.npz")
    assert {table.name for table in tables(client)} == {it for it in TABLES if f"{it} stored" in expected}
    if has_writers:
        assert client.resume(*tables(client)) == BATCHES + 1
        push(client, BATCHES)
    for key, rows in pull(client, "stored").items():
        assert_array_equal(rows, expected[key], key)
    push(client, BATCHES + 1, numbered=has_writers)
    for key, rows in pull(client, "next").items():
        # Rounding to float16 is seeded by the push's index in the log.
        assert_allclose(rows, expected[key], rtol=0, atol=2e-3 * key.startswith("float16"), err_msg=key)


@pytest.mark.isolated
def test_the_folders(start_cluster: StartCluster, sample: Path) -> None:
    cluster = open_folders(start_cluster, sample, TRAINED, 3)
    with embedps.connect(cluster.address, writer=WRITER) as client:
        assert_whole(client, sample, has_writers=True)
    cluster.verify()


@pytest.mark.isolated
def test_the_folders_reach_the_newest_level_with_every_row_and_state(start_cluster, sample) -> None:
    cluster = open_folders(start_cluster, sample, TRAINED, 3)

    def assert_same() -> None:
        assert_exports_alike(cluster, sample)
        if (sample / "writers.json").exists():
            with cluster.connect() as client:
                assert_history(client, sample)
            quotas = cluster.run("quota").stdout
            assert all(prefix + QUOTA_PREFIX in quotas for prefix in PREFIXES), quotas

    assert_same()
    eventually(lambda: "level 4" in cluster.run("upgrade", "finalize", check=False).stdout, "finalize")
    for node in cluster.nodes:
        node.stop()
    cluster.start()
    assert cluster.wait_healthy()["level"] == 4
    assert_same()
    with embedps.connect(cluster.address, writer=WRITER) as client:
        assert_whole(client, sample, has_writers=True)
    cluster.verify()


@pytest.mark.isolated
@pytest.mark.parametrize("sample", ["656121a", "level-1"], indirect=True)
def test_the_folders_can_be_split(start_cluster: StartCluster, sample: Path) -> None:
    cluster = open_folders(start_cluster, sample, TRAINED, 3)
    split = ["split", "--shards", str(2 * len(cluster.status()["shards"]))]
    assert "embedps upgrade finalize" in cluster.run(*split, check=False).stderr
    eventually(lambda: "level 4" in cluster.run("upgrade", "finalize", check=False).stdout, "finalize")
    cluster.run(*split)
    with embedps.connect(cluster.address, writer=WRITER) as client:
        assert_whole(client, sample, has_writers=True)
    cluster.verify()


@pytest.mark.isolated
@pytest.mark.parametrize("sample", ["564d07e", "656121a", "level-1"], indirect=True)
def test_the_folders_take_bfloat16_state_once_the_upgrade_is_finalized(
    start_cluster: StartCluster, sample: Path
) -> None:
    cluster, later = open_folders(start_cluster, sample, TRAINED, 3), unpack("level-2", sample / "later")
    with embedps.connect(cluster.address, writer=WRITER) as client, cluster.connect() as other:
        ways: list[Callable[[], object]] = [
            lambda: other.table("created", 4, **TABLES["bfloat16"]),
            lambda: other.clone_table("adam", "cloned", state="bfloat16"),
            lambda: other.restore(later / "snapshot", tables=["bfloat16"]),
        ]
        for way in ways:
            with pytest.raises((ValueError, embedps.Error), match=r"is at level 1.*embedps upgrade finalize"):
                way()
        eventually(lambda: "level 4" in cluster.run("upgrade", "finalize", check=False).stdout, "finalize")
        for way in ways:
            way()
        other.drop_table("bfloat16")
        assert_whole(client, sample, has_writers=True)
    cluster.verify()


@pytest.mark.isolated
@pytest.mark.parametrize("sample", ["level-1"], indirect=True)
def test_a_name_that_was_reused_before_the_upgrade_is_blocked_after_recover_from_a_snapshot(
    start_cluster: StartCluster, sample: Path
) -> None:
    cluster = open_folders(start_cluster, sample, TRAINED, 3)

    def count_up(batches: int) -> None:
        with embedps.connect(cluster.address, PATIENCE_S, writer="reused") as client:
            table = client.table("counted", 1)
            for batch in range(client.resume(table), batches):
                table.push(IDS, -np.ones((len(IDS), 1), np.float32), batch=batch)

    count_up(10)
    cluster.run("snapshot", path := str(sample / "before"))
    with cluster.connect() as client:
        client.forget_writer("reused", PATIENCE_S)
    count_up(20)
    eventually(lambda: "level 4" in cluster.run("upgrade", "finalize", check=False).stdout, "finalize")
    # Some shard must outlast the loss.
    cluster.prepare = lambda _: None
    cluster.environment["EMBEDPS_ADDRESS"] += f",{cluster.add_node().address}"
    cluster.run("split", "--shards", "8")
    cluster.wait_settled()
    destroy(cluster.replicas(0))
    # A snapshot of level 1 cannot be compared with a replica, so the shards that have one are started first.
    assert cluster.run("recover", "--yes", check=False).returncode == 1, "shard 0 should stay closed"
    cluster.run("recover", "--yes", "--from", path)
    cluster.wait_healthy()
    with pytest.raises(embedps.Error, match="forget_writer"):
        count_up(20)


def test_the_snapshot(start_cluster: StartCluster, sample: Path) -> None:
    with embedps.connect((cluster := start_cluster(shards=2)).address, writer=WRITER) as client:
        assert client.restore(sample / "snapshot") == {"batch": BATCHES}
        assert_exports_alike(cluster, sample)
        assert_whole(client, sample, has_writers=True)


@pytest.mark.parametrize("sample", WITH_HISTORY, indirect=True)
@pytest.mark.parametrize("backup", ["snapshot", "backups"])
def test_the_last_backup_has_every_table_and_writer(start_cluster, sample, backup) -> None:
    cluster = start_cluster(shards=2)
    with cluster.connect() as client:
        client.restore(sample / backup)
        assert_history(client, sample)
    assert_exports_alike(cluster, sample)
    with embedps.connect(cluster.address, writer=WRITER) as client:
        assert_whole(client, sample, has_writers=True)


@pytest.mark.parametrize("sample", ["level-3"], indirect=True)
def test_the_backups_are_one_chain(sample) -> None:
    manifests = sorted(sample.glob("backups/*/_manifest-*"))
    assert ["increment" in json.loads(it.read_text()) for it in manifests] == [False, True, True]


def test_the_exports(start_cluster: StartCluster, sample: Path) -> None:
    cluster = start_cluster(shards=3)
    for export in (sample / "exports").iterdir():
        cluster.run("import", str(export))
    assert_exports_alike(cluster, sample)
    with cluster.connect() as client:
        assert_whole(client, sample, has_writers=False)


def test_the_pytorch_checkpoint(start_cluster: StartCluster, sample: Path) -> None:
    pytest.importorskip("torch")
    expected = np.load(sample / "expected.npz")
    with start_cluster(shards=2).connect() as client:
        state = make_model(client)
        assert embedps.torch.load(state, sample / "checkpoint", client) == {"step": 2}
        assert_allclose(train(client, state), expected["outputs stored"], atol=1e-6)
        assert_allclose(train(client, state), expected["outputs next"], atol=1e-6)


@pytest.mark.isolated
@pytest.mark.parametrize("sample", ["level-3"], indirect=True)
@pytest.mark.parametrize("where", ["on its folders", "in a new cluster"])
def test_the_job_resumes_and_rolls_back(start_cluster, sample, where) -> None:
    pytest.importorskip("torch")
    expected, (earlier, last) = np.load(sample / "expected.npz"), JOB_STEPS
    is_new = where == "in a new cluster"
    cluster = start_cluster(shards=2) if is_new else open_folders(start_cluster, sample, TRAINED, 3)
    with embedps.connect(cluster.address, writer=JOB) as client:
        job = Job(client, sample / JOB)
        assert job.checkpoints.resume() == last
        assert_allclose(job.train(last), expected[f"job from {last}"], atol=1e-6)
        assert job.checkpoints.roll_back(step=earlier) == earlier
        assert_allclose(job.train(earlier), expected[f"job from {earlier}"], atol=1e-6)


@pytest.mark.isolated
def test_the_followers_copies_and_records(start_cluster: StartCluster, sample: Path) -> None:
    """By its record alone, a follower knows which way the rows may go."""
    expected = np.load(sample / "expected.npz")
    trained = open_folders(start_cluster, sample, TRAINED, 3)
    copies = open_folders(start_cluster, sample, COPIES, 1)
    swapped = trained.run("follow", "--from", copies.address, "--to", trained.address, *FOLLOWED, check=False)
    assert swapped.returncode == 1 and "is a copy" in swapped.stderr, swapped.stderr
    follow = [PROGRAM, "follow", "--from", trained.address, "--to", copies.address, *FOLLOWED]
    with trained.connect() as trainer, copies.connect() as reader:
        for name in FOLLOWED:
            assert_array_equal(reader.table(name).pull(IDS), expected[f"{name} stored"])
        push(trainer, BATCHES + 1, numbered=False)
        with subprocess.Popen(follow, env=trained.environment) as follower:
            try:
                for name in FOLLOWED:
                    await_rows(reader, name, trainer.table(name).pull(IDS))
            finally:
                follower.kill()


@pytest.mark.isolated
@pytest.mark.parametrize("sample", ["level-1"], indirect=True)
def test_a_swap_and_a_drop_wait_for_the_upgrade_of_level_1_to_be_finalized(
    start_cluster: StartCluster, sample: Path
) -> None:
    """Its catalog could tell neither from a repeat."""
    cluster = open_folders(start_cluster, sample, TRAINED, 3)
    with cluster.connect() as client:
        names = [client.table(f"swapped-{dim}", dim).name for dim in (1, 2)]
        for change in (lambda: client.rename_table(*names, swap=True), lambda: client.drop_table(names[0])):
            with pytest.raises((ValueError, embedps.Error), match=r"is at level 1.*embedps upgrade finalize"):
                change()
        assert [client.table(name).dim for name in names] == [1, 2]
        eventually(lambda: "level 4" in cluster.run("upgrade", "finalize", check=False).stdout, "finalize")
        client.rename_table(*names, swap=True)
        assert [client.table(name).dim for name in names] == [2, 1]
        client.drop_table(names[0])


@pytest.mark.isolated
@pytest.mark.parametrize("sample", ["level-2"], indirect=True)
def test_loaded_tables_and_writers_go_on_once_the_upgrade_is_finalized(
    start_cluster: StartCluster, sample: Path
) -> None:
    """Level 2 has logged no mark for the clone, and has given the writer no ID."""
    cluster = open_folders(start_cluster, sample, TRAINED, 3)
    with embedps.connect(cluster.address, writer=WRITER) as client:
        rows = client.clone_table("adam", "cloned").pull(IDS, PATIENCE_S)
        eventually(lambda: "level 4" in cluster.run("upgrade", "finalize", check=False).stdout, "finalize")
        client.rename_table("cloned", "renamed")
        cluster.run("split", "--shards", str(len(cluster.status()["shards"]) + 1))
        assert_array_equal(client.table("renamed").pull(IDS, PATIENCE_S), rows)
        client.drop_table("renamed")
    with embedps.connect(cluster.address, writer=WRITER) as client:
        assert_whole(client, sample, has_writers=True)
    cluster.verify()


@pytest.mark.isolated
@pytest.mark.parametrize(("sample", "can_drop"), [("level-1", False), ("level-2", True)], indirect=["sample"])
def test_tables_are_created_and_changed_before_the_upgrade_is_finalized(
    start_cluster: StartCluster, sample: Path, can_drop: bool
) -> None:
    """Until then an alter records only that the optimizer has changed, and not in which setting."""
    cluster = open_folders(start_cluster, sample, TRAINED, 3)
    first = {"dim": 1, "optimizer": embedps.SGD(0.5), "lifetime": embedps.Lifetime(expire_after=999)}
    with cluster.connect() as client:
        table, *_ = client.open_tables(dict.fromkeys("abc", first), PATIENCE_S).values()
        table.alter(optimizer=embedps.SGD(0.5, max_gradient=1))
        client.rename_table("b", "d")
        if can_drop:
            client.drop_table("c")
        assert set("abcd") & set(client.tables()) == set("ad" if can_drop else "acd")
        eventually(lambda: "level 4" in cluster.run("upgrade", "finalize", check=False).stdout, "finalize")
        table.alter(lifetime=embedps.Lifetime(expire_after=999, admit_after=2))
        with pytest.raises(embedps.TableConflict, match="max_gradient"):
            client.open_tables({"a": first})
        first["optimizer"] = embedps.SGD(0.5, max_gradient=1)
        assert client.open_tables({"a": first})["a"].lifetime.admit_after == 2
        table.alter(optimizer=embedps.SGD(0.25, max_gradient=1))
        assert client.open_tables({"a": first})["a"].lr == 0.25
        with pytest.raises(embedps.TableConflict, match="weight_decay"):
            client.open_tables(
                {"a": first | {"optimizer": embedps.SGD(0.5, max_gradient=1, weight_decay=0.5)}}
            )
        with pytest.raises(embedps.TableConflict, match="expire_after"):
            client.open_tables({"a": first | {"lifetime": embedps.Lifetime(expire_after=5)}})
