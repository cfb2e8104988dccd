"""Tables whose rows and gradients travel in fewer bits than they are stored in."""

import numpy as np
import pytest

import embedps
from cluster import Cluster
from embedps._definitions import Wire


@pytest.mark.parametrize(("wire", "row_bytes"), [("float32", 252), ("bfloat16", 128), ("int8", 68)])
def test_rows_are_near_and_take_fewer_bytes(
    cluster: Cluster, client: embedps.Client, name: str, wire: Wire, row_bytes: int
) -> None:
    table, beside = client.table(name, dim=63, wire=wire), client.table(name + "-beside", dim=3)
    ids = np.arange(1000)
    gradients = np.random.default_rng(0).uniform(-1, 1, (1000, 63)).astype(np.float32)
    before = client.stats()
    client.push_many({table: (ids, gradients), beside: (ids, gradients[:, :3])}).result()
    after = client.stats()
    rows = client.pull_many({table: ids, beside: ids})

    assert np.abs(rows[table] + gradients).max() <= (0 if wire == "float32" else 1 / 250)
    assert np.array_equal(rows[beside], -gradients[:, :3])
    if after["push_resends"] == before["push_resends"]:
        sent = after["bytes_sent"] - before["bytes_sent"]
        assert sent == pytest.approx(1000 * (8 + row_bytes + 8 + 12), rel=0.02)
    cluster.verify()


def test_sums_and_stored_rows_are_float32(client: embedps.Client, name: str) -> None:
    """In bfloat16, 256 + 1 is 256."""
    table = client.table(name, dim=1, wire="bfloat16")
    table.push([1] * 512, np.full((512, 1), -1, np.float32))
    table.assign([2], np.full((1, 1), 257, np.float32))
    for _ in range(3):
        table.push([1, 2], np.full((2, 1), -1, np.float32))
    client.flush()
    assert table.pull([1, 2]).tolist() == [[516], [260]]


def test_it_is_part_of_the_definition(client: embedps.Client, name: str) -> None:
    client.table(name, dim=2, wire="int8")
    assert client.table(name).wire == client.table(name, dim=2).wire == "int8"
    with pytest.raises(embedps.TableConflict):
        client.table(name, wire="float32")
    with pytest.raises(ValueError, match="float32, bfloat16 or int8"):
        client.table(name + "-other", dim=2, wire="float16")  # type: ignore[arg-type]
