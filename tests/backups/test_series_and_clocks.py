"""Retention and restores go by the order in which the snapshots were taken, whatever the clock said."""

import shutil
import subprocess
from datetime import datetime, timedelta
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, PROGRAM, Cluster
from series import parent_of, written
from snapshots import count, counters
from test_incremental import chain, restored_count
from test_snapshot_series import take


def as_if_ahead(folder: Path):
    name = "2099" + folder.name[4:]
    for it in folder.parent.glob(f"*{folder.name}"):
        it.rename(it.with_name(it.name.replace(folder.name, name)))


def take_at(cluster: Cluster, offset: str, folder: Path | str, *arguments: str) -> Path:
    """On a machine whose clock is off by so much."""
    if not shutil.which("faketime"):
        pytest.skip("needs faketime")
    command = ["faketime", "-f", offset, PROGRAM, "snapshot", str(folder), *arguments]
    environment = {**cluster.environment, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    return Path(written(subprocess.check_output(command, env=environment, text=True, timeout=PATIENCE_S)))


def test_a_restore_takes_the_last_one(cluster, client, name, tmp_path):
    table, _ = counters(client, name)
    as_if_ahead(Path(*chain(cluster, table, tmp_path, 1)))
    second, third = chain(cluster, table, tmp_path, 2)
    assert restored_count(client, table.name, tmp_path) == 3
    assert parent_of(third) == Path(second).name


def test_retention_keeps_the_last_ones_and_the_last_of_a_dropped_table(cluster, client, name, tmp_path):
    table, other = counters(client, name)
    options = table.name, other.name, "--keep=2"
    taken = [take_at(cluster, offset, tmp_path, *options) for offset in ("+50m", "+70m", "+0")]
    client.drop_table(other.name)
    taken += [take_at(cluster, offset, tmp_path, *options) for offset in ("+20m", "+40m", "+80m")]
    assert [it.exists() for it in taken] == [False, False, True, False, True, True]


def test_the_order_holds_across_series_and_for_what_is_kept_for_good(cluster, client, name, tmp_path):
    table, _ = counters(client, name)
    for offset, keep in ("+2h", 1), ("+1h", 2), ("+0", 3):
        count(table).result(PATIENCE_S)
        folder = take_at(cluster, offset, tmp_path, table.name, f"--keep={keep}")
        if keep == 1:
            next(tmp_path.glob(f"_series-*{folder.name}")).unlink()
    assert restored_count(client, table.name, tmp_path) == 4
    assert restored_count(client, table.name, tmp_path, at=datetime.now() + timedelta(hours=3)) == 4
    with pytest.raises(embedps.SnapshotError, match="has been set back"):
        client.restore(tmp_path, at=datetime.now() + timedelta(minutes=90))


def test_a_series_without_numbers_goes_on(cluster, client, name, tmp_path):
    """So it was written by release 0.5.0."""
    table, _ = counters(client, name)
    old = [take_at(cluster, offset, tmp_path, table.name, "--keep=2") for offset in ("+1h", "+2h")]
    for marker in tmp_path.glob("_order-*"):
        marker.unlink()
    count(table).result(PATIENCE_S)
    take_at(cluster, "+0", tmp_path, table.name, "--keep=2")
    assert [it.exists() for it in old] == [False, True]
    assert restored_count(client, table.name, tmp_path) == 2


@pytest.mark.parametrize("has_numbers", [True, False], ids=["moved", "from an archive of 0.5.0"])
def test_older_snapshots_that_are_copied_in_stay_older(cluster, client, name, tmp_path, has_numbers):
    (table, _), old, new = counters(client, name), tmp_path / "old", tmp_path / "new"

    def run(folder: Path) -> Path:
        count(table).result(PATIENCE_S)
        return Path(take(cluster, folder, table.name, "--keep=3"))

    newest = [run(folder) for folder in (old, old, old, new, new)][3:]
    skipped = None if has_numbers else shutil.ignore_patterns("_order-*")
    shutil.copytree(old, new, dirs_exist_ok=True, ignore=skipped)
    assert restored_count(client, table.name, new) == 6
    newest.append(run(new))
    assert sorted(it for it in new.iterdir() if it.is_dir()) == newest


@pytest.mark.parametrize("has_numbers", [True, False], ids=["numbered", "as of 0.5.0"])
def test_a_series_whose_clock_was_ahead_stays_older_in_another_folder(
    cluster, client, name, tmp_path, has_numbers
):
    (table, _), old, new = counters(client, name), tmp_path / "old", tmp_path / "new"

    def run(offset: str, folder: Path) -> Path:
        count(table).result(PATIENCE_S)
        return take_at(cluster, offset, folder, table.name, "--keep=2")

    *_, newest = run("+1h", old), run("+0", old), run("+0", new)
    shutil.copytree(
        old, new, dirs_exist_ok=True, ignore=None if has_numbers else shutil.ignore_patterns("_order-*")
    )
    assert restored_count(client, table.name, new) == 4
    second = run("+0", new)
    assert newest.exists()
    third = run("+0", new)
    assert sorted(it for it in new.iterdir() if it.is_dir()) == [second, third]
