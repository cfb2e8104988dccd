"""The parts of a snapshot read the cut of their ticket, or fail."""

import contextlib
import sys
from pathlib import Path
from typing import Any

import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from snapshots import SHORT_LEASE, remote, s3
from test_backups import IDS, count

__all__ = ["remote", "s3"]  # fixtures


def hang_a_part(s3: S3, client: embedps.Client, location: str, ticket: str, part: tuple[int, int]) -> Any:
    """Starts one of a single file, which hangs at that file until `s3.wake`."""
    s3.hang_at("/_draft-")
    handle = client.snapshot(location, ticket=ticket, part=part)
    assert s3.hangs.wait(PATIENCE_S)
    s3.let_pass(sys.maxsize)
    return handle


@pytest.mark.parametrize("between", ["nothing", "a new table", "a push", "a new rate"])
def test_a_snapshot_whose_parts_have_all_succeeded_can_be_restored(
    start_cluster: StartCluster, tmp_path: Path, between: str
) -> None:
    """Whatever happens between two parts, both are of their ticket's moment."""
    with start_cluster(1, replicas=1).connect() as client:
        count(table := client.table("t", 4))
        ticket = client.cut(metadata := {"clicks": 10, "views": 20})
        client.snapshot(tmp_path, ticket=ticket, part=(1, 2)).result(PATIENCE_S)
        if between == "a new table":
            client.table("of another job", 1)
        elif between == "a push":
            count(table).result(PATIENCE_S)
        elif between == "a new rate":
            table.set_lr(0.5)
        client.snapshot(tmp_path, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
        assert client.restore(tmp_path) == metadata
        assert (table.pull(IDS) == 1).all() and client.table("t").lr == 1


def test_a_part_that_does_not_belong_fails_and_the_right_one_still_finishes_the_snapshot(
    cluster: Cluster, client: embedps.Client, name: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    count(table := client.table(name, 1))
    ticket = client.cut(metadata := {"a": 1, "b": 2**70}, tables=[name])
    client.snapshot(tmp_path, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
    with pytest.raises(embedps.SnapshotError, match=r"does not belong.*another ticket"):
        client.snapshot(tmp_path, ticket=client.cut(metadata, tables=[name]), part=(1, 2))
    with (
        start_cluster(1, replicas=1).connect() as far,
        pytest.raises(embedps.SnapshotError, match="another cluster"),
    ):
        far.snapshot(tmp_path, ticket=ticket, part=(1, 2))
    for wrong in {"metadata": metadata}, {"ticket": ticket[:-1]}, {"ticket": ticket, "metadata": 2}:
        with pytest.raises(ValueError, match="ticket"):
            client.snapshot(tmp_path, part=(1, 2), **wrong)
    assert cluster.run("export", name, str(tmp_path), "--part", "1/2", check=False).returncode == 1
    assert "--ticket" in cluster.run("snapshot", str(tmp_path), "--part", "1/2", check=False).stderr
    client.snapshot(tmp_path, ticket=ticket, part=(1, 2)).result(PATIENCE_S)
    count(table)
    assert client.restore(tmp_path) == metadata and (table.pull(IDS) == 1).all()
    assert all(file.name.startswith(("rows-", "_manifest-")) for file in tmp_path.iterdir())


@pytest.mark.parametrize("fate", ["read", "expired"])
def test_a_part_whose_cut_is_gone_fails_and_takes_no_later_rows(
    start_cluster: StartCluster, tmp_path: Path, fate: str
) -> None:
    cluster = start_cluster(1, shards=2, replicas=1, init_arguments=SHORT_LEASE)
    with cluster.connect() as client:
        count(table := client.table("t", 1))
        ticket, folder = client.cut(), tmp_path / "snapshot"
        client.snapshot(folder, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
        if fate == "read":
            client.snapshot(tmp_path / "elsewhere", ticket=ticket, part=(1, 2)).result(PATIENCE_S)
        else:
            eventually(lambda: "writer is silent" in cluster.nodes[0].log.read_text(), "the lease to end")
        count(table).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="has given the snapshot up"):
            client.snapshot(folder, ticket=ticket, part=(1, 2)).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="part 1/2 is missing"):
            client.restore(folder)


@pytest.mark.parametrize("pushes", [0, 1])
@pytest.mark.parametrize("nodes", [1, 3])
def test_a_ticket_gives_no_later_rows_after_all_nodes_have_restarted(
    start_cluster: StartCluster, tmp_path: Path, nodes: int, pushes: int
) -> None:
    """A replica that replays the cut's entry may hold the cut again. Otherwise the snapshot fails."""
    cluster = start_cluster(nodes, replicas=nodes)
    with cluster.connect() as client:
        count(table := client.table("t", 1))
        ticket = client.cut()
        for _ in range(pushes):
            count(table).result(PATIENCE_S)
        for node in cluster.nodes:
            node.kill()
        cluster.start()
        count(table).result(PATIENCE_S)
        if error := client.snapshot(tmp_path, ticket=ticket).exception(PATIENCE_S):
            assert "has given the snapshot up" in str(error) and not list(tmp_path.glob("_manifest*"))
        else:
            client.restore(tmp_path)
            assert (table.pull(IDS) == 1).all()


def test_of_parts_that_race_for_a_folder_only_those_of_one_snapshot_succeed(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    count(client.table(name, 1))
    for folder in (tmp_path / str(nth) for nth in range(5)):
        handles, tickets = (
            {},
            {(parts, step): client.cut(step, tables=[name]) for parts in (2, 3) for step in (1, 2)},
        )
        for part in (0, 2), (1, 2), (0, 3), (1, 3), (2, 3):
            for step in 1, 2:
                with contextlib.suppress(embedps.SnapshotError):
                    handles[part, step] = client.snapshot(folder, ticket=tickets[part[1], step], part=part)
        succeeded = {(part[1], step) for (part, step), it in handles.items() if not it.exception(PATIENCE_S)}
        assert len(succeeded) == 1


@pytest.mark.parametrize("first", [0, 1])
def test_a_second_attempt_with_the_same_metadata_does_not_finish_the_first(
    s3: S3, remote: str, start_cluster: StartCluster, first: int
) -> None:
    """Rank 1 misses a snapshot. A step later both try again, in either order."""
    with start_cluster(1, shards=2, replicas=1).connect() as client:
        count(table := client.table("t", 1))
        client.snapshot(remote, ticket=client.cut({"job": "ads"}), part=(0, 2)).result(PATIENCE_S)
        count(table)
        ticket = client.cut({"job": "ads"})
        for rank in first, 1 - first:
            with pytest.raises(embedps.SnapshotError, match=["already holds", "another ticket"][rank]):
                client.snapshot(remote, ticket=ticket, part=(rank, 2)).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="part 1/2 is missing"):
            client.restore(remote)


def test_a_part_that_is_run_twice_does_not_stop_one_that_began_with_it(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    with start_cluster(1, shards=2, replicas=1).connect() as client:
        count(client.table("t", 1))
        slow = hang_a_part(s3, client, remote, ticket := client.cut(1), (1, 2))
        client.snapshot(remote, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="already holds"):
            client.snapshot(remote, ticket=ticket, part=(0, 2))
        s3.wake.set()
        slow.result(PATIENCE_S)
        assert client.restore(remote) == 1


@pytest.mark.parametrize("metadata", [("first", "second"), ("first", "first"), (None, None)], ids=str)
def test_parts_of_two_steps_do_not_pass_for_one_snapshot(
    start_cluster: StartCluster, tmp_path: Path, metadata: tuple[Any, Any]
) -> None:
    """Rank 1 misses a snapshot. A step later both try again, and rank 1 is done before rank 0 begins.
    Only the first ticket can finish the snapshot, and it then holds the first step."""
    with start_cluster(1, shards=2, replicas=1).connect() as client:
        count(table := client.table("t", 1))
        client.snapshot(tmp_path, ticket=(first := client.cut(metadata[0])), part=(0, 2)).result(PATIENCE_S)
        count(table)
        second = client.cut(metadata[1])
        for rank in 1, 0:
            with pytest.raises(embedps.SnapshotError):
                client.snapshot(tmp_path, ticket=second, part=(rank, 2)).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="part 1/2 is missing"):
            client.restore(tmp_path)
        client.snapshot(tmp_path, ticket=first, part=(1, 2)).result(PATIENCE_S)
        client.restore(tmp_path)
        assert (table.pull(IDS, PATIENCE_S) == 1).all()
