"""A snapshot of all tables outlasts the drop of one, and never passes a part of a table off as the whole."""

from collections import Counter
from pathlib import Path

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, StartCluster
from embedps._store import Store
from snapshots import counters, counts, remote, s3, ticket_option
from test_table_races import filled
from test_teams import Team

__all__ = ["remote", "s3"]  # fixtures


@pytest.mark.parametrize("tables", [3, 6], ids=["own files", "shared files"])
@pytest.mark.parametrize("when", ["never", "before both parts", "between the parts"])
def test_a_table_that_is_dropped_is_left_out(
    start_cluster: StartCluster, tmp_path: Path, tables: int, when: str
) -> None:
    with start_cluster(1, replicas=1).connect() as client:
        sizes = {f"t{nth}": 100 + nth for nth in range(tables)}
        for name, rows in sizes.items():
            filled(client, name, rows)
        ticket = client.cut()
        for part, moment in enumerate(["before both parts", "between the parts"]):
            if when == moment:
                client.drop_table("t1")
                del sizes["t1"]
            client.snapshot(tmp_path, ticket=ticket, part=(part, 2)).result(PATIENCE_S)
    with start_cluster(1, replicas=1).connect() as client:
        client.restore(tmp_path)
        assert {name: it.stats()["rows"] for name, it in client.tables().items()} == sizes
        for name, rows in sizes.items():
            assert (client.table(name).pull(np.arange(rows)) == rows).all()
        if when != "never":
            with pytest.raises(embedps.SnapshotError, match='has no table "t1"'):
                client.restore(tmp_path, tables=["t1"])


@pytest.mark.parametrize("fate", ["dropped", "restored", "restored to another width"])
def test_a_table_that_was_named_or_is_still_in_use_is_not_left_out(
    start_cluster: StartCluster, tmp_path: Path, fate: str
) -> None:
    with start_cluster(1, replicas=1).connect() as client:
        names = [filled(client, name, 100).name for name in ("kept", "other")]
        client.snapshot(tmp_path / "earlier", tables=["other"]).result(PATIENCE_S)
        if "width" in fate:
            client.drop_table("other")
            client.table("other", 7)
        ticket = client.cut(tables=names if fate == "dropped" else None)
        if fate == "dropped":
            client.drop_table("other")
        else:
            client.restore(tmp_path / "earlier")
        with pytest.raises(embedps.SnapshotError, match=f'table "other" was {fate.split()[0]}'):
            client.snapshot(tmp_path / "later", ticket=ticket).result(PATIENCE_S)


def test_a_teams_restore_costs_a_backup_only_that_table_and_everybody_is_told(
    start_cluster: StartCluster, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    cluster = start_cluster(1, replicas=1)
    team = Team(cluster)
    with cluster.connect() as operator, team.connect() as member:
        others, (table, _) = counters(operator), counters(member, f"{team.prefix}t")
        member.snapshot(tmp_path / "own", tables=[table]).result(PATIENCE_S)
        option, ticket, own_ticket = ticket_option(cluster, tmp_path), operator.cut(), member.cut()
        member.restore(tmp_path / "own")

        def says_so(text: str) -> bool:
            return text.count("WARNING") == 1 and "lacks" in text and table.name in text

        assert says_so(cluster.run("snapshot", str(tmp_path / "first"), *option).stderr)
        operator.snapshot(tmp_path / "second", ticket=ticket).result(PATIENCE_S)
        assert says_so(capfd.readouterr().err)
        operator.restore(tmp_path / "first")
        assert says_so(capfd.readouterr().err) and counts(*others) == {1}
        with pytest.raises(embedps.SnapshotError, match="was restored"):
            member.snapshot(tmp_path / "third", ticket=own_ticket).result(PATIENCE_S)


def test_other_programs_find_no_rows_of_a_table_that_was_left_out(
    s3: S3, remote: str, name: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    """Six tables share their files. Four shards are read at once, so the drop comes between the others."""
    parquet = pytest.importorskip("pyarrow.parquet")
    with start_cluster(1, shards=8, replicas=1).connect() as client:
        sizes = {f"t{nth}": 100 + nth for nth in range(6)}
        for table, rows in sizes.items():
            filled(client, table, rows)
        s3.hang_at("_draft")
        snapshot = client.snapshot(remote)
        assert s3.hangs.wait(PATIENCE_S)
        client.drop_table("t1")
        del sizes["t1"]
        s3.wake.set()
        snapshot.result(PATIENCE_S)
        for file in s3.digests(name):
            (tmp_path / file).write_bytes(Store(remote).read(file))
        assert Counter(f"t{nth}" for nth in parquet.read_table(tmp_path)["table"].to_pylist()) == sizes
        client.restore(remote)
        assert all((client.table(it).pull(np.arange(rows)) == rows).all() for it, rows in sizes.items())
