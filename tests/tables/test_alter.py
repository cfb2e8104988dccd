"""Tables are altered and renamed while workers go on with them, or restart with the definitions they know."""

from concurrent.futures import ThreadPoolExecutor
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


def test_the_optimizer_gets_new_constants_and_keeps_its_state(client: embedps.Client, name: str) -> None:
    table = client.table(name, dim=1, optimizer=embedps.Adagrad(lr=1.0))
    table.push([7], 3 * ONE)
    table.alter(optimizer=embedps.Adagrad(lr=0.5, max_gradient=4.0))
    table.push([7], 100 * ONE).result(PATIENCE_S)
    assert table.pull([7]).item() == pytest.approx(-1 - 0.5 * 4 / 5)
    assert (table.lr, table.optimizer) == (0.5, embedps.Adagrad(lr=0.5, max_gradient=4.0))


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
    client.push_many({ours: ([7], ONE), theirs: ([7], 10 * ONE)})
    with cluster.connect() as operator:
        operator.rename_table(name, f"{name}-b", swap=True)
    client.snapshot(tmp_path, tables=[ours]).result(PATIENCE_S)
    client.push_many({ours: ([7], ONE), theirs: ([7], 10 * ONE)})
    client.restore(tmp_path)
    assert (ours.name, ours.pull([7]).item()) == (f"{name}-b", -1)
    assert (theirs.name, theirs.pull([7]).item()) == (name, -20)


def test_more_candidates_keep_the_counts(client: embedps.Client, name: str) -> None:
    table, ids = client.table(name, 4, lifetime=embedps.Lifetime(admit_after=3, candidates=2**16)), range(100)
    count(table, ids)
    count(table, ids)
    table.alter(lifetime=embedps.Lifetime(admit_after=3, candidates=2**17, expire_after=1000))
    count(table, ids).result(PATIENCE_S)
    assert table.lookup(ids)[1].sum() == 100, "the third push has not admitted its IDs"
