"""Altering, cloning, renaming and loading tables, as the guides describe them."""

from pathlib import Path

import pytest

import embedps
from cluster import Cluster
from user_calls import push


@pytest.mark.open_bug("A table that exists can be called dropped or unavailable", always=False)
@pytest.mark.parametrize("call", ["set_lr", "alter", "control-push"])
def test_a_restored_table_is_not_called_dropped(
    cluster: Cluster, name: str, tmp_path: Path, call: str
) -> None:
    """A worker that catches `TableRestored` and `PushError` to rewind dies of `TableNotFound`."""
    with cluster.connect() as worker:
        table = worker.table(name, 2)
        cluster.run("snapshot", str(tmp_path), name)
        cluster.run("restore", str(tmp_path))
        worker.tables()
        calls = {
            "set_lr": lambda: table.set_lr(0.5),
            "alter": lambda: table.alter(wire="bfloat16"),
            "control-push": lambda: push(table, [7]),
        }
        try:
            calls[call]()
        except (embedps.TableRestored, embedps.PushError):
            pass
        except embedps.TableNotFound as error:
            pytest.fail(f"the table was restored with its own definition, and the call says: {error}")
