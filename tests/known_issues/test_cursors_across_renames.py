"""A table's name fence remembers only its last rename."""

import pytest

import embedps
from test_changes import Store, fill


@pytest.mark.open_bug("A store can keep another table's rows after two renames")
def test_a_cursor_starts_over_if_another_table_has_had_an_older_name(
    client: embedps.Client, name: str
) -> None:
    store = Store(client.table(name, dim=1))
    expected = fill(store.table, range(100), 1.0)
    fill(client.table(f"{name}.other", dim=1), range(150), 2.0)
    store.catch_up()
    saved = store.cursor
    client.rename_table(name, f"{name}.a")
    client.rename_table(f"{name}.a", f"{name}.b")
    client.rename_table(f"{name}.other", name)
    store.catch_up()
    client.rename_table(name, f"{name}.other")
    client.rename_table(f"{name}.b", name)
    store.cursor = saved
    assert store.catch_up() == expected
