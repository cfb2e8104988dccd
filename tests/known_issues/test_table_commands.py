"""Altering, cloning, renaming and loading tables, as the guides describe them."""

from contextlib import suppress
from pathlib import Path

import pytest

import embedps
from cluster import Cluster
from user_calls import push


@pytest.mark.open_bug(
    "After `recover` or a restore, a named writer's batches can count twice or be skipped", always=False
)
@pytest.mark.parametrize("call", ["clone_table", "control-snapshot"])
def test_a_worker_that_clones_still_hears_of_a_restore(
    cluster: Cluster, name: str, tmp_path: Path, call: str
) -> None:
    """`clone_table` reopens the worker's own `Table`, so its pushes never raise `TableRestored`."""
    with cluster.connect() as worker:
        push(table := worker.table(name, 2), [7])
        cluster.run("snapshot", str(tmp_path / "monday"), name)
        push(table, [7])
        cluster.run("restore", str(tmp_path / "monday"))
        with suppress(embedps.TableRestored, embedps.PushError):
            if call == "clone_table":
                worker.clone_table(name, f"{name}.eval")
            else:
                worker.snapshot(tmp_path / "own", tables=[name]).result()
            push(table, [7])
        with suppress(embedps.PushError):
            worker.flush()
        assert worker.table(name).pull([7])[0, 0] == -1, (
            "a worker that has not rewound pushed to the restored table"
        )
