"""A job opens all of its tables in one call, and a definition that differs from a table's is refused."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from embedps import SGD, Lifetime
from proxies import Proxies
from proxies import proxies as proxies

DAY_S = 86_400


def test_tables_are_opened_and_created_together(client: embedps.Client, name: str) -> None:
    old = client.table(f"{name}.old", 2, optimizer=SGD(0.5))
    tables = client.open_tables(
        {f"{name}.b": {"dim": 3}, old.name: {"dim": 2}, f"{name}.a": {"dim": 1, "seed": 7}}
    )
    assert [(key, it.name, it.dim, it.lr) for key, it in tables.items()] == [
        (f"{name}.b", f"{name}.b", 3, 1),
        (old.name, old.name, 2, 0.5),
        (f"{name}.a", f"{name}.a", 1, 1),
    ]
    assert [it.seed for it in client.open_tables([f"{name}.a", old.name]).values()] == [7, old.seed]
    assert client.open_tables({}) == {}


@pytest.mark.parametrize(
    ("suffix", "definition", "error"),
    [
        ("old", {"dim": 5}, embedps.TableConflict),
        ("missing", {}, embedps.TableNotFound),
        ("former", {"dim": 2}, embedps.TableNotFound),
        ("new", {"dim": 1, "optimiser": SGD(1)}, TypeError),
        ("new", 64, TypeError),
        ("new", {"dim": 1, "optimizer": SGD(-1)}, ValueError),
        ("\n", {"dim": 1}, embedps.Error),
    ],
)
def test_one_wrong_definition_creates_no_table(
    client: embedps.Client, name: str, suffix: str, definition: Any, error: type[Exception]
) -> None:
    client.rename_table(client.table(f"{name}.former", 2).name, f"{name}.old")
    with pytest.raises(error):
        client.open_tables({f"{name}.sound": {"dim": 1}, f"{name}.{suffix}": definition})
    assert [it for it in client.tables() if it.startswith(name)] == [f"{name}.old"]


def test_many_workers_create_their_tables_with_a_few_entries(start_cluster: StartCluster) -> None:
    cluster, definitions = start_cluster(), {f"t{nth}": {"dim": 1 + nth} for nth in range(200)}
    before = cluster.wait_settled()["map_version"]
    with ExitStack() as stack, ThreadPoolExecutor(24) as pool:
        workers = [stack.enter_context(cluster.connect()) for _ in range(24)]
        opened = list(pool.map(lambda it: it.open_tables(definitions, PATIENCE_S), workers))
    assert len({tuple(it._native.origin for it in tables.values()) for tables in opened}) == 1
    assert [it.dim for it in opened[0].values()] == list(range(1, 201))
    # One entry for each table would make it 200, and one for each worker's request 96.
    assert cluster.status()["map_version"] - before < 40


def test_opening_them_again_takes_one_request(start_cluster: StartCluster, proxies: Proxies) -> None:
    cluster, definitions = (
        start_cluster(prepare=proxies.attach),
        {f"t{nth}": {"dim": 1} for nth in range(200)},
    )
    with cluster.connect() as first:
        first.open_tables(definitions, PATIENCE_S)
    with cluster.connect() as second:
        requests: list[bytes] = []
        second.tables(PATIENCE_S)
        proxies.on_request = requests.append
        assert len(second.open_tables(definitions, PATIENCE_S)) == 200
        # A slow answer may bring a probe or a resend.
        assert 1 <= len(requests) < 10


def test_of_two_workers_that_race_with_other_definitions_one_is_refused(cluster: Cluster, name: str) -> None:
    def start(dim: int) -> bool:
        with cluster.connect() as worker:
            try:
                worker.open_tables({f"{name}.{nth}": {"dim": dim} for nth in range(10)}, PATIENCE_S)
            except embedps.TableConflict:
                return False
            return True

    with ThreadPoolExecutor() as pool:
        assert sorted(pool.map(start, [1, 2])) == [False, True]


@pytest.mark.parametrize("then", ["control", "altered", "restored", "cloned", "imported"])
def test_only_the_settings_that_were_altered_are_not_compared(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, then: str
) -> None:
    def define(lr: float = 0.1, days: int = 30) -> embedps.Table:
        return client.table(
            name, 4, optimizer=SGD(lr), lifetime=Lifetime(max_rows=1000, expire_after=days * DAY_S)
        )

    table = define()
    if then != "control":
        table.alter(optimizer=SGD(0.1, max_gradient=5))
        table.alter(lifetime=Lifetime(max_rows=2000, expire_after=30 * DAY_S))
    if then == "restored":
        client.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
        client.drop_table(name)
        client.restore(tmp_path)
    elif then == "cloned":
        client.rename_table(client.clone_table(name, f"{name}.clone").name, name, swap=True)
    elif then == "imported":
        cluster.run("export", name, str(tmp_path))
        client.drop_table(name)
        cluster.run("import", str(tmp_path))
    assert define().lifetime.max_rows == (1000 if then == "control" else 2000)
    with pytest.raises(
        embedps.TableConflict, match=r"but its optimizer is Sgd { lr: 0.1 }, not Sgd { lr: 0.001 };"
    ):
        define(lr=0.001)
    with pytest.raises(embedps.TableConflict, match="but its expire_after is 2592000, not 86400;"):
        define(days=1)
