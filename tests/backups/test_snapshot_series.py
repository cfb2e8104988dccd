"""`embedps snapshot --keep` deletes only its own snapshots, and never the last good one."""

from pathlib import Path

import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, Cluster, StartCluster
from series import written
from snapshots import count, counters, counts, remote, s3
from test_large_backups import running
from test_teams import Team

__all__ = ["remote", "s3"]  # fixtures


def take(cluster: Cluster, location: str | Path, *arguments: str) -> str:
    """Returns where it went."""
    return written(cluster.run("snapshot", str(location), *arguments).stdout)


def test_it_keeps_the_newest_and_all_that_it_did_not_write(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table, other = counters(client, name)
    # Two, since even its own series would keep the newest snapshot of a table.
    foreign = [take(cluster, tmp_path, other.name, "--series=a", "--keep=2") for _ in range(2)]
    foreign.append(take(cluster, tmp_path / "by hand"))
    own = [Path(take(cluster, tmp_path, table.name, "--series=a", "--keep=9")) for _ in range(5)]
    (own[0] / "notes.txt").write_text("mine")
    next(tmp_path.glob(f"_series-*{own[1].name}")).unlink()
    # As if its run had been killed.
    next(own[4].glob("_manifest-*")).unlink()
    count(table).result(PATIENCE_S)
    newest = take(cluster, tmp_path, table.name, "--series=a", "--keep=2")

    assert [it.name for it in own[0].iterdir()] == ["notes.txt"]
    assert not own[2].exists() and not own[4].exists()
    for path in *foreign, own[1], own[3]:
        client.restore(path)
    assert counts(table) == {1}
    client.restore(newest)
    assert counts(table) == {2}

    next(Path(newest).glob("rows-*")).unlink()
    said = cluster.run("snapshot", str(tmp_path), table.name, "--series=a", "--keep=2", check=False).stderr
    assert "is written" in said and "damaged" in said
    assert own[3].exists(), "a damaged snapshot is kept in place of a good one"


def test_a_failure_deletes_nothing_and_a_schedule_goes_on_after_it(
    s3: S3, remote: str, name: str, start_cluster: StartCluster
) -> None:
    def finished() -> list[str]:
        return [f"{remote}/{it.split('/')[0]}" for it in s3.digests(name) if "_manifest" in it]

    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        counters(client)
        with_both = take(cluster, remote, "--series=a", "--keep=1")
        client.drop_table("t-1")
        with running(cluster, "snapshot", remote, "--series=a", "--keep=1", "--every", "200ms") as schedule:
            assert (lines := schedule.stderr) is not None
            assert any("Deleted 1 older" in line for line in lines)
            s3.fault = lambda it: "403 AccessDenied" if "_draft" in it["PATH_INFO"] else None
            assert any("has failed" in line for line in lines)
            oldest, last_good = finished()
            assert oldest == with_both, "the last snapshot of a dropped table is gone"
            client.restore(last_good)
            s3.fault = lambda _: None
            assert any("Deleted" in line for line in lines)
            assert last_good not in finished()
        client.restore(with_both)
        assert counts(client.table("t-1")) == {1}


def test_each_prefix_has_a_series_of_its_own(
    cluster: Cluster, client: embedps.Client, tmp_path: Path
) -> None:
    for team, keep in (Team(cluster), 3), (Team(cluster), 1):
        client.table(f"{team.prefix}t", 1)
        for _ in range(3):
            team.run("snapshot", str(tmp_path), "--series=a", f"--keep={keep}").check_returncode()
    assert len(list(tmp_path.glob("*/_manifest-*"))) == 3 + 1


def test_schedules_of_the_same_tables_in_one_folder_each_keep_their_own(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table, _ = counters(client, name)
    with running(cluster, "snapshot", str(tmp_path), table.name, "--keep=1", "--every=24h") as daily:
        assert daily.stderr is not None and any("Deleted 0" in line for line in daily.stderr)
    for options in ["--keep=2"], ["--keep=1"], ["--keep=1", "--series=a"], ["--keep=1", "--series=b"]:
        for _ in range(2):
            said = cluster.run("snapshot", str(tmp_path), table.name, *options).stdout
    assert "Deleted 1 older ones. Left 5 of other series." in said
    assert len(list(tmp_path.glob("*/_manifest-*"))) == 6


def test_it_deletes_nothing_through_a_link(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table, _ = counters(client, name)
    old = Path(take(cluster, tmp_path / "series", table.name, "--keep", "1"))
    old.symlink_to(archived := old.rename(tmp_path / "archived"))
    count(table).result(PATIENCE_S)
    take(cluster, tmp_path / "series", table.name, "--keep", "1")
    client.restore(archived)
    assert counts(table) == {1}


# A run lists the folder before its cut, and leaves its mark after it.
@pytest.mark.parametrize("path", ["", "_series-"], ids=["before", "after"])
def test_a_table_that_is_dropped_just_before_or_after_the_cut_keeps_its_last_snapshot(
    s3: S3, remote: str, start_cluster: StartCluster, path: str
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        counters(client)
        with_both = take(cluster, remote, "--keep", "1")
        s3.hang_at(path)
        with running(cluster, "snapshot", remote, "--keep", "1") as next_one:
            assert s3.hangs.wait(PATIENCE_S)
            client.drop_table("t-1")
            s3.wake.set()
            assert next_one.wait(PATIENCE_S) == 0
        client.restore(with_both)
        assert counts(client.table("t-1")) == {1}
