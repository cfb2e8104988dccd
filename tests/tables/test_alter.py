"""Tables are altered and renamed while workers go on with them, or restart with the definitions they know."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, eventually
from snapshots import count

ONE = np.ones((1, 1), np.float32)
FIRST: dict[str, Any] = {
    "dim": 1,
    "optimizer": embedps.SGD(lr=1.0),
    "lifetime": embedps.Lifetime(),
    "wire": "float32",
}


def test_the_definition_gets_the_present_rate_only_if_that_is_named(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    (table := client.table(name, **FIRST)).set_lr(0.125)
    table.alter(max_gradient=10)
    assert (table.optimizer.lr, table.lr) == (1.0, 0.125)
    cluster.run("tables", "alter", name, "--max-gradient", "4")
    table = client.table(name, **FIRST)
    table.push([7], 8 * ONE).result()
    assert (table.optimizer.lr, table.pull([7]).item()) == (1.0, -0.5)
    table.alter(lr=0.125)
    assert (table.optimizer.lr, table.lr) == (0.125, 0.125)


def test_the_optimizer_gets_new_constants_and_keeps_its_state(client: embedps.Client, name: str) -> None:
    table = client.table(name, dim=1, optimizer=embedps.Adagrad(lr=1.0))
    table.push([7], 3 * ONE)
    table.alter(optimizer=embedps.Adagrad(lr=0.5, max_gradient=4.0))
    table.push([7], 100 * ONE).result(PATIENCE_S)
    assert table.pull([7]).item() == pytest.approx(-1 - 0.5 * 4 / 5)
    assert (table.lr, table.optimizer) == (0.5, embedps.Adagrad(lr=0.5, max_gradient=4.0))


def test_an_alteration_changes_only_the_settings_that_it_names(client: embedps.Client, name: str) -> None:
    lifetime = embedps.Lifetime(max_rows=1000, evict="lfu", admit_after=3)
    stale = client.table(name, 4, optimizer=embedps.Adam(0.1, beta1=0.5), lifetime=lifetime)
    (table := client.table(name)).set_lr(0.001)
    table.alter(max_rows=2000)
    implying: list[tuple[dict[str, Any], str]] = [
        ({"optimizer": replace(stale.optimizer, max_gradient=10)}, "lr from 0.001 to 0.1"),
        ({"optimizer": stale.optimizer}, "lr from 0.001 to 0.1"),
        ({"optimizer": embedps.Adam(0.001)}, "beta1 from 0.5 to 0.9"),
        ({"lifetime": embedps.Lifetime(expire_after=60)}, "admit_after from 3 to 1"),
        ({"lifetime": replace(stale.lifetime, expire_after=60)}, "max_rows from 2000 to 1000"),
    ]
    for arguments, effect in implying:
        with pytest.raises(ValueError, match=f"would also change {effect}"):
            stale.alter(**arguments)
    stale.alter(max_gradient=10, expire_after=60)
    assert (stale.lr, stale.optimizer) == (0.001, embedps.Adam(0.1, beta1=0.5, max_gradient=10))
    assert stale.lifetime == replace(lifetime, max_rows=2000, expire_after=60)
    stale.alter(lifetime=replace(stale.lifetime, expire_after=None))
    stale.alter(max_rows=None)
    assert client.table(name).lifetime == embedps.Lifetime(admit_after=3)


def test_a_first_max_rows_evicts_at_random_only_if_that_is_asked_for(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    (table := client.table(name, 1)).load(np.ones((10_000, 1)))
    with pytest.raises(ValueError, match=r"10000 rows .* at random"):
        table.alter(max_rows=5000)
    assert "at random" in cluster.run("tables", "alter", name, "--max-rows=5000", check=False).stderr
    table.alter(max_rows=20_000)
    assert table.stats()["rows"] == 10_000
    table.alter(max_rows=None)
    cluster.run("tables", "alter", name, "--max-rows=5000", "--evict-at-random")
    assert table.stats()["rows"] <= 5000


@pytest.mark.parametrize("first", [{"expire_after": 3600}, {"max_rows": 50_000}], ids=["expiry", "higher"])
def test_a_table_that_has_just_got_a_lifetime_evicts_only_once_it_is_trained(
    client: embedps.Client, name: str, first: dict
) -> None:
    (table := client.table(name, 1)).load(np.ones((10_000, 1)))
    table.alter(**first)
    with pytest.raises(ValueError, match=r"10000 rows .* at random.* train it"):
        table.alter(max_rows=5000)
    assert table.stats()["rows"] == 10_000

    hot, stop = np.arange(1000), threading.Event()

    def train() -> None:
        while not stop.is_set():
            table.push(hot, np.zeros((1000, 1), np.float32)).result(PATIENCE_S)

    def lower() -> bool:
        with contextlib.suppress(ValueError):
            table.alter(max_rows=5000)
        return table.lifetime.max_rows == 5000

    with ThreadPoolExecutor() as pool:
        training = pool.submit(train)
        try:
            eventually(lower, "the table to learn which rows are cold")
        finally:
            stop.set()
        training.result()
    assert table.stats()["rows"] <= 5000 and table.pull(hot).all()


def test_a_worker_that_restarts_gets_the_table_as_it_is(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    table = client.table(name, **FIRST)
    table.alter(lifetime=embedps.Lifetime(expire_after=3600))
    with pytest.raises(embedps.TableConflict, match=r"but its wire is float32, not int8;"):
        client.table(name, **FIRST | {"wire": "int8"})
    table.alter(optimizer=embedps.SGD(lr=0.25), wire="bfloat16")
    with cluster.connect() as worker:
        again = worker.table(name, **FIRST)
        assert (again.lr, again.lifetime.expire_after, again.wire) == (0.25, 3600, "bfloat16")
        for wrong in {"dim": 2}, {"optimizer": embedps.Adam(lr=0.25)}, {"storage": "float16"}:
            with pytest.raises(embedps.TableConflict):
                worker.table(name, **FIRST | wrong)


def test_a_running_worker_takes_the_new_wire(cluster: Cluster, client: embedps.Client, name: str) -> None:
    table = client.table(name, **FIRST)
    table.assign([7], 257 * ONE).result(PATIENCE_S)
    with cluster.connect() as operator:
        operator.table(name).alter(wire="bfloat16")
    eventually(lambda: table.pull([7]).item() == 256, "the worker pulls bfloat16")
    table.push([8], 257 * ONE).result(PATIENCE_S)
    table.alter(wire="float32")
    assert table.pull([7, 8]).tolist() == [[257], [-256]]


def test_changes_at_the_same_time_all_count(cluster: Cluster, client: embedps.Client, name: str) -> None:
    client.table(name, **FIRST)
    with cluster.connect() as second, cluster.connect() as third, ThreadPoolExecutor(3) as pool:
        tables = [it.table(name) for it in (client, second, third)]
        for turn in range(1, 11):
            lifetime, wire = embedps.Lifetime(expire_after=turn), ("int8", "bfloat16")[turn % 2]
            calls = [
                pool.submit(tables[0].set_lr, turn / 2),
                pool.submit(tables[1].alter, lifetime=lifetime),
                pool.submit(tables[2].alter, wire=wire),
            ]
            assert [call.result() for call in calls] == [None] * 3
            table = client.table(name)
            assert (table.lr, table.lifetime, table.wire) == (turn / 2, lifetime, wire)


def test_a_wrong_alteration_changes_nothing(client: embedps.Client, name: str) -> None:
    table = client.table(name, **FIRST)
    wrong: list[tuple[dict[str, Any], type[Exception], str]] = [
        ({}, TypeError, "at least one"),
        ({"beta1": 0.5}, TypeError, "cannot change"),
        ({"lifetime": 60}, TypeError, "embedps.Lifetime"),
        ({"wire": "float8"}, ValueError, "wire must be"),
        ({"optimizer": embedps.Adam(lr=1.0), "wire": "int8"}, ValueError, "keep its kind"),
        ({"optimizer": embedps.SGD(lr=-1.0)}, ValueError, "not negative"),
    ]
    for arguments, kind, words in wrong:
        with pytest.raises(kind, match=words):
            table.alter(**arguments)
    assert client.table(name)._definition() == table._definition() and table.wire == "float32"


def test_a_restore_brings_back_the_definition_of_its_cut(
    client: embedps.Client, name: str, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    table, later = client.table(name, **FIRST), {"optimizer": embedps.SGD(lr=0.25), "wire": "bfloat16"}
    client.snapshot(tmp_path / "before", tables=[table]).result(PATIENCE_S)
    table.alter(**later)
    client.snapshot(tmp_path / "after", tables=[table]).result(PATIENCE_S)
    for folder, lr in ("before", 1.0), ("after", 0.25):
        client.restore(tmp_path / folder)
        assert ("was altered" in capfd.readouterr().err) == (folder == "before")
        table.push([7], ONE).result(PATIENCE_S)
        assert [client.table(name, **it).pull([7]).item() for it in (FIRST, later)] == [-lr] * 2
        # As on a new cluster, where the job first creates its tables as it always has.
        client.drop_table(name)
        table = client.table(name, **FIRST)


def test_workers_and_writers_stay_with_a_renamed_table(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as worker:
        table = worker.table(name, **FIRST)
        table.push([7], ONE, batch=0).result(PATIENCE_S)
        assert client.rename_table(name, f"{name}-new").name == f"{name}-new"
        table.set_lr(2.0)
        table.push([7], ONE, batch=1).result(PATIENCE_S)
        assert worker.resume(table) == 2 and table.changes().rows.tolist() == [[-3]]
        assert worker.table(f"{name}-new").pull([7]).item() == -3 and name not in worker.tables()


@pytest.mark.parametrize("by", ["a swap", "two renames", "three renames", "a rename and a clone"])
def test_no_push_is_saved_in_a_table_whose_name_has_gone_to_another(
    cluster: Cluster, client: embedps.Client, name: str, by: str
) -> None:
    """The worker is idle meanwhile, so its first push knows nothing of the change."""
    table, old = client.table(name, **FIRST), f"{name}-old"
    table.push([7], ONE).result(PATIENCE_S)
    with cluster.connect() as operator:
        if by == "a swap":
            operator.rename_table(operator.clone_table(name, old), name, swap=True)
        else:
            interim = operator.rename_table(name, f"{name}-away").name if by == "three renames" else name
            renamed = operator.rename_table(interim, old)
            clone = operator.clone_table(old, f"{name}-new" if "renames" in by else name)
            operator.rename_table(clone, name)
            renamed.push([8], ONE).result(PATIENCE_S)
    with pytest.raises(embedps.PushError, match="another table has taken the name"):
        table.push([7], ONE).result(PATIENCE_S)
    for call in lambda: table.set_lr(2.0), lambda: table.alter(lr=2.0), lambda: table.push([7], ONE):
        with pytest.raises(embedps.TableNotFound, match=f'is now "{old}"'):
            call()
    client.table(name).push([7], ONE).result(PATIENCE_S)
    assert [it.pull([7]).item() for it in (table, client.table(name))] == [-1, -2]
    with pytest.raises(embedps.PushError):
        client.flush()


@pytest.mark.parametrize("change", ["set_lr", "another table"])
def test_no_push_is_saved_once_the_name_has_gone_though_the_worker_has_seen_the_rename(
    cluster: Cluster, client: embedps.Client, name: str, change: str
) -> None:
    table = client.table(name, 1)
    with cluster.connect() as operator:
        renamed = operator.rename_table(name, f"{name}-old")
        table.set_lr(0.5) if change == "set_lr" else client.table(f"{name}-other", 1)
        table.assign([7], ONE).result(PATIENCE_S)
        operator.rename_table(operator.table(f"{name}-next", 1), name)
        with pytest.raises((embedps.PushError, embedps.TableNotFound), match="another table"):
            table.push([7], ONE).result(PATIENCE_S)
        assert renamed.pull([7]).item() == 1
    with contextlib.suppress(embedps.PushError):
        client.flush()


def test_the_old_name_is_not_created_anew_until_it_is_freed(client: embedps.Client, name: str) -> None:
    client.table(name, **FIRST).push([7], ONE).result(PATIENCE_S)
    client.table(f"{name}-taken", **FIRST)
    with pytest.raises(embedps.TableConflict, match="already is a table"):
        client.rename_table(name, f"{name}-taken")
    with pytest.raises(embedps.Error, match="name has 1 to 255 bytes"):
        client.rename_table(name, "")
    renamed = client.rename_table(name, f"{name}-new")
    with pytest.raises(embedps.TableNotFound, match=f'renamed to "{name}-new"'):
        client.table(name, **FIRST)
    client.drop_table(name)
    assert [it.pull([7]).item() for it in (client.table(name, **FIRST), renamed)] == [0, -1]


def test_after_a_swap_a_job_saves_and_restores_its_own_table(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    ours, theirs = client.table(name, **FIRST), client.table(f"{name}-b", **FIRST)
    client.push_many({ours: ([7], ONE), theirs: ([7], 10 * ONE)}).result(PATIENCE_S)
    with cluster.connect() as operator:
        operator.rename_table(name, f"{name}-b", swap=True)
    client.snapshot(tmp_path, tables=[ours]).result(PATIENCE_S)
    client.push_many({client.table(ours.name): ([7], ONE), client.table(theirs.name): ([7], 10 * ONE)})
    client.restore(tmp_path)
    with pytest.raises(embedps.TableNotFound, match="its name has gone to another table"):
        ours.push([7], ONE)
    assert (ours.name, ours.pull([7]).item()) == (f"{name}-b", -1)
    assert (theirs.name, theirs.pull([7]).item()) == (name, -20)


def test_more_candidates_keep_the_counts(client: embedps.Client, name: str) -> None:
    table, ids = client.table(name, 4, lifetime=embedps.Lifetime(admit_after=3, candidates=2**16)), range(100)
    count(table, ids)
    count(table, ids)
    table.alter(lifetime=embedps.Lifetime(admit_after=3, candidates=2**17, expire_after=1000))
    count(table, ids).result(PATIENCE_S)
    assert table.lookup(ids)[1].sum() == 100, "the third push has not admitted its IDs"
