"""A snapshot that was taken while the clock was ahead does not pass for the newest of its series."""

from pathlib import Path

from series import parent_of
from snapshots import counters
from test_incremental import chain, restored_count


def as_if_ahead(folder: Path):
    name = "2099" + folder.name[4:]
    for it in folder.parent.glob(f"*{folder.name}"):
        it.rename(it.with_name(it.name.replace(folder.name, name)))


def test_a_restore_takes_the_last_one(cluster, client, name, tmp_path):
    table, _ = counters(client, name)
    as_if_ahead(Path(*chain(cluster, table, tmp_path, 1)))
    second, third = chain(cluster, table, tmp_path, 2)
    assert restored_count(client, table.name, tmp_path) == 3
    assert parent_of(third) == Path(second).name
