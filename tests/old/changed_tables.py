"""The part of a sample that `make_sample.py` has had since 41a38813: tables and writers with a history."""

import tempfile

import numpy as np

import embedps
from cluster import Cluster

# The early ones are in the checkpoints, and the late ones only in the logs.
PREFIXES = EARLY, LATE = "early.", "late."
QUOTA_PREFIX = "team."
IDS = np.arange(30)


def push(client: embedps.Client, names: list[str], batch: int) -> None:
    gradients = np.sin(np.arange(60, dtype=np.float32) + batch).reshape(30, 2)
    client.push_many({client.table(name): (IDS, gradients) for name in names}, batch=batch).result()


def change_tables(cluster: Cluster, prefix: str) -> None:
    """Leaves the tables that `assert_changed` looks for, and a writer whose name has served two jobs."""
    names = first, second = [prefix + "first", prefix + "second"]
    with cluster.connect() as client, tempfile.TemporaryDirectory() as snapshot:
        client.table(first, 2, optimizer=embedps.Adagrad(lr=0.1))
        client.table(second, 2, optimizer=embedps.Adam(lr=0.1), lifetime=embedps.Lifetime(max_rows=10_000))
        for batches in 4, 2:
            client.forget_writer(prefix + "writer")
            with embedps.connect(cluster.address, writer=prefix + "writer") as writer:
                for batch in range(writer.resume(*map(writer.table, names)), batches):
                    push(writer, names, batch)
        client.rename_table(first, second, swap=True)
        client.table(second).alter(optimizer=embedps.Adagrad(lr=0.1, max_gradient=0.5))
        client.clone_table(first, prefix + "clone")
        client.rename_table(prefix + "clone", prefix + "renamed")
        client.snapshot(snapshot, tables=[second]).result()
        client.table(second).delete(IDS).result()
        client.restore(snapshot)
        client.table(prefix + "dropped", 1)
        client.drop_table(prefix + "dropped")
    cluster.run("quota", prefix + QUOTA_PREFIX, "64MiB")


def assert_changed(client: embedps.Client, prefix: str) -> None:
    tables = {
        name.removeprefix(prefix): it for name, it in client.tables().items() if name.startswith(prefix)
    }
    assert {name: (it.optimizer, it.lifetime.max_rows) for name, it in tables.items()} == {
        "first": (embedps.Adam(lr=0.1), 10_000),
        "second": (embedps.Adagrad(lr=0.1, max_gradient=0.5), None),
        "renamed": (embedps.Adam(lr=0.1), 10_000),
    }
