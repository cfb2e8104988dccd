"""Snapshots, restores, writers and following: each test asserts what the documents promise, and fails today."""

# ruff: noqa: E501

import contextlib
import re
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually
from intruder import AS_OWNER, token
from network import Network, shell
from raw import REFUSED, Raw, frame, text, var
from test_follow import Follow, contents
from test_follow import follow as follow
from test_snapshots import remote as remote
from test_snapshots import s3 as s3

IDS = np.arange(3000)


def count(table: embedps.Table, ids: Any = IDS, **more: Any) -> Any:
    """Adds 1 to the rows of a table with the default optimizer."""
    return table.push(ids, np.full((len(ids), table.dim), -1, np.float32), PATIENCE_S, **more)


def fill(table: embedps.Table, rows: int) -> None:
    for ids in np.array_split(np.arange(rows), 40):
        count(table, ids).result(PATIENCE_S)


def is_full(cluster: Cluster) -> bool:
    return bool(cluster.nodes[0].status()["out_of_memory"])


@contextlib.contextmanager
def refusals_of_a_bystander(cluster: Cluster) -> Iterator[list[BaseException]]:
    """Another worker trains rows that exist already, in a table of its own. So nothing of its grows."""
    refusals, is_over, client = [], threading.Event(), cluster.connect()
    table = client.table("bystander", 1)
    count(table).result(PATIENCE_S)

    def train() -> None:
        while not is_over.wait(0.002):
            if error := count(table).exception(PATIENCE_S):
                refusals.append(error)

    with ThreadPoolExecutor() as threads:
        training = threads.submit(train)
        try:
            yield refusals
        finally:
            is_over.set()
        training.result()
    with contextlib.suppress(embedps.PushError):
        client.close()


def make_tables(client: embedps.Client, tables: int) -> None:
    with ThreadPoolExecutor(16) as threads:
        list(threads.map(lambda nth: client.table(f"t{nth}", 4), range(tables)))


# What a cut costs.


@pytest.mark.open_bug("A snapshot of many tables takes memory that is not counted, for good")
def test_a_snapshot_of_many_tables_leaves_the_node_taking_pushes(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """A node is 60% full of small tables, and takes pushes. One snapshot is taken, while nobody trains, and ends.
    The node must stay within its --memory-limit, and must take pushes afterwards."""
    cluster = start_cluster(1, shards=64, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    process = cluster.nodes[0].process
    assert process is not None

    def resident_mib() -> int:
        return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0]) >> 10

    with cluster.connect() as client:
        make_tables(client, 1500)
        table = client.table("t0")
        time.sleep(1)
        count(table).result(PATIENCE_S)
        before_mib = resident_mib()
        client.snapshot(tmp_path).exception(2 * PATIENCE_S)
        time.sleep(10)
        error, after_mib = count(table).exception(PATIENCE_S), resident_mib()
        with contextlib.suppress(embedps.PushError):
            client.flush()
    assert error is None and after_mib <= 256, (
        f"from {before_mib} to {after_mib} MiB, and then: {str(error)[-99:]}"
    )


@pytest.mark.open_bug("A snapshot of many tables takes memory that is not counted, for good")
def test_a_snapshot_of_many_tables_is_not_given_up_while_no_row_changes(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """There are 2,000 empty tables on 128 shards, with ample memory and no push at all.
    No old row has to be put aside, so the node must not give the snapshot up for its old rows."""
    cluster = start_cluster(1, shards=128, replicas=1, serve_arguments=["--memory-limit", "4GiB"])
    with cluster.connect() as client:
        make_tables(client, 2000)
    command = [PROGRAM, "snapshot", str(tmp_path)]
    with subprocess.Popen(command, env=cluster.environment, stderr=subprocess.PIPE, text=True) as snapshot:
        assert snapshot.stderr is not None and "The cut is taken" in snapshot.stderr.readline()
        time.sleep(3)
        snapshot.kill()
    assert "giving up a snapshot" not in cluster.nodes[0].log.read_text()


# Snapshots that are not finished.


@pytest.mark.open_bug(
    "Parts of two steps pass for one snapshot if their metadata are the same", but=["control"]
)
@pytest.mark.parametrize("way", ["control", "same"])
def test_a_retry_that_is_noticed_late_does_not_mix_two_steps(
    start_cluster: StartCluster, tmp_path: Path, way: str
) -> None:
    """Rank 1 misses a snapshot. A step later both try again, and rank 1 is done before rank 0 begins.
    A restore must fail, or give the rows of one step."""
    with start_cluster(1, shards=2, replicas=1).connect() as client:
        count(table := client.table("t", 1))
        client.snapshot(tmp_path, "first", part=(0, 2)).result(PATIENCE_S)
        count(table)
        for rank in 1, 0:
            with contextlib.suppress(embedps.SnapshotError):
                metadata = "second" if way == "control" else "first"
                client.snapshot(tmp_path, metadata, part=(rank, 2)).result(PATIENCE_S)
        with contextlib.suppress(embedps.SnapshotError):
            client.restore(tmp_path)
        assert len(np.unique(table.pull(IDS, PATIENCE_S))) == 1


@pytest.mark.open_bug(
    "One of several parts that dies just before its manifest keeps the folder", but=["control"]
)
@pytest.mark.parametrize("way", ["control", "claimed"])
def test_the_folder_of_a_part_that_died_before_its_manifest_can_be_used_again(
    s3: S3, remote: str, start_cluster: StartCluster, way: str
) -> None:
    """Part 0/2 is killed when it has made the claim. No part is finished, so a later step must succeed."""
    cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as client:
        count(client.table("t", 1)).result(PATIENCE_S)
        s3.hang_at("/_claim.json", after=0 if way == "control" else 1)
        command = [PROGRAM, "snapshot", remote, "--metadata", "1", "--part", "0/2"]
        with subprocess.Popen(command, env=cluster.environment) as killed:
            assert s3.hangs.wait(PATIENCE_S)
            killed.kill()
        s3.let_pass(sys.maxsize)
        for rank in range(2):
            client.snapshot(remote, 2, part=(rank, 2)).result(PATIENCE_S)
        assert client.restore(remote) == 2


# A restore's check for room.


@pytest.mark.open_bug("A restore is refused if it would take a shard past 64 MiB of writers", but=["control"])
@pytest.mark.parametrize("way", ["control", "full"])
def test_a_restore_is_not_refused_for_the_writers_of_earlier_ones(
    start_cluster: StartCluster, tmp_path: Path, way: str
) -> None:
    """Earlier restores have brought 86,000 long names. One more must work, whatever its writers are."""
    cluster, name = start_cluster(1, shards=1, replicas=1), "w" * 200
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as worker:
        count(worker.table("t", 1), batch=0)
        worker.snapshot(tmp_path).result(PATIENCE_S)
    with cluster.connect() as client, Raw(cluster.nodes[0], "", AS_OWNER) as raw:
        client.forget_writer(name)
        for request in range(1 if way == "control" else 172):
            # `WriterOp::Raise`, as a restore sends it.
            names = b"".join(text(f"{request:0100}{nth:0100}") + var(0, 0) for nth in range(500))
            if raw.ask(frame(var(25, 0, 4, 500) + names)).kind == REFUSED:
                break
        client.restore(tmp_path)


@pytest.mark.open_bug(
    "A restore's check for room fills nodes, and refuses what fits", but=["admission"], always=False
)
@pytest.mark.parametrize("table", ["admission", "plain"])
def test_a_restore_that_does_not_fit_has_no_push_refused(
    start_cluster: StartCluster, tmp_path: Path, table: str
) -> None:
    """The node is just over half full, and nothing else grows. The restore may succeed or say that it does not fit.
    But it must not fill the node, which then refuses the pushes of all other workers."""
    shards = 16 if table == "admission" else 4
    cluster = start_cluster(1, shards=shards, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        if table == "admission":
            fill(client.table("t", 4, lifetime=embedps.Lifetime(admit_after=2)), 3000)
            fill(client.table("t"), 3000)
        else:
            fill(client.table("t", 64), 205_000)
        client.snapshot(tmp_path).result(PATIENCE_S)
        with refusals_of_a_bystander(cluster) as refusals:
            with contextlib.suppress(embedps.SnapshotError):
                client.restore(tmp_path)
            time.sleep(1)
        assert not refusals, f"{len(refusals)} pushes of another worker were refused: {refusals[0]}"
    assert "at the memory limit" not in cluster.nodes[0].log.read_text()


@pytest.mark.open_bug("A restore's check for room fills nodes, and refuses what fits")
def test_a_snapshot_fits_the_emptied_cluster_that_it_was_taken_of(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The table takes 60% of the node, within the 70% of docs/sizing.md. It is dropped, as the first error advises.
    The restore must then succeed, since the very same rows have just been there."""
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    with cluster.connect() as client:
        fill(client.table("t", 1), 1_560_000)
        time.sleep(0.5)
        status = cluster.nodes[0].status()
        assert status["row_bytes"] < 0.7 * status["memory_limit_bytes"]
        client.snapshot(tmp_path).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="drop the old tables first"):
            client.restore(tmp_path)
        client.drop_table("t")
        client.restore(tmp_path)


# Following.


@pytest.mark.open_bug("A copy that was once full never follows again")
def test_a_copy_that_was_once_full_becomes_equal_when_the_source_has_shrunk(
    start_cluster: StartCluster, follow: Follow
) -> None:
    """The source outgrows the destination for a while, and then deletes all but 100 rows.
    Those fit many times over, so the copy must become equal again."""
    source = start_cluster(1, replicas=1)
    destination = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    with source.connect() as client:
        table = client.table("t", 256)
        follower = follow(source, destination)
        follower.wait_until_level()
        fill(table, 100_000)
        eventually(lambda: is_full(destination) and "memory limit" in follower.log.read_text(), "a full copy")
        table.delete(np.arange(100, 100_000)).result(PATIENCE_S)
    follower.kill()
    follower = follow(source, destination)
    eventually(
        lambda: any(it["name"] == "t" and it["rows"] == 100 for it in destination.status()["tables"]),
        "the copy to shrink too",
        30,
    )
    assert contents(destination) == contents(source)


@pytest.mark.open_bug("A float16 copy rounds a float32 source without being told to")
def test_a_copy_has_its_sources_weights_to_the_bit_unless_it_is_told_to_round(
    start_cluster: StartCluster, follow: Follow
) -> None:
    """A float16 table is made again as float32, as docs/tables.md says to. The follower has no --storage and no --wire.
    It must either give the copy the exact weights, or not call itself level."""
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    rows = np.array([[0.1, 1e-9, 100_000.0]], np.float32)
    with source.connect() as trainer, destination.connect() as server:
        trainer.table("t", 3, storage="float16").assign([7], rows).result(PATIENCE_S)
        follower = follow(source, destination, "t")
        follower.wait_until_level()
        trainer.drop_table("t")
        trainer.table("t", 3).assign([7], rows).result(PATIENCE_S)
        time.sleep(10)
        if follower.process.poll() is None and follower.metric("lag_seconds") < 5:
            assert server.table("t").pull([7]).tolist() == trainer.table("t").pull([7]).tolist()


@pytest.mark.open_bug("A follower's lag does not count what the destination has lost")
@pytest.mark.parametrize("loss", ["restore", "recover"])
def test_the_lag_counts_what_the_destination_has_lost(
    start_cluster: StartCluster,
    follow: Follow,
    tmp_path: Path,
    loss: str,
) -> None:
    """The copy loses a push of long ago, and the follower is slow to mend that, here because its source is paused.
    Some seconds later the lag must be at least the age of that push."""
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    with source.connect() as trainer:
        table = trainer.table("t", 4)
        follower = follow(source, destination)
        follower.wait_until_level()
        destination.run("snapshot", str(tmp_path / "empty"))
        disk = destination.nodes[0].save_disk()
        destination.nodes[0].start()
        count(table).result(PATIENCE_S)
        acknowledged = time.monotonic()
    time.sleep(10)
    follower.wait_until_level()
    source.nodes[0].pause()
    if loss == "restore":
        destination.run("restore", str(tmp_path / "empty"))
    else:
        destination.nodes[0].restore_disk(disk)
        destination.nodes[0].power_off()
        destination.nodes[0].start()
        destination.run("recover", "--yes", "--force", "all")
    time.sleep(10)
    age, lag = time.monotonic() - acknowledged, follower.metric("lag_seconds")
    assert contents(destination) == {}
    assert lag + 0.2 >= age, (
        f"the copy is empty and lacks a push of {age:.1f} s ago, but the lag is {lag:.1f} s"
    )


@pytest.mark.open_bug("One changed table stops all the others when the follower restarts")
@pytest.mark.parametrize("named", [False, True])
def test_a_table_that_has_changed_at_the_source_does_not_stop_the_others_at_a_restart(
    start_cluster: StartCluster,
    follow: Follow,
    named: bool,
) -> None:
    """One table is dropped, or made again with another dim, and the running follower goes on with the other.
    After a kill, the same command line must go on with that one too."""
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    arguments = ["t", "trial"] if named else []
    with source.connect() as trainer:
        table = trainer.table("t", 4)
        trainer.table("trial", 4)
        follower = follow(source, destination, *arguments)
        follower.wait_until_level("trial")
        trainer.drop_table("trial")
        if not named:
            trainer.table("trial", 8)
        time.sleep(2)
        follower.wait_until_level()
        follower.kill()
        count(table).result(PATIENCE_S)
    follower = follow(source, destination, *arguments)
    time.sleep(2)
    follower.wait_until_level()
    assert contents(destination) == contents(source)


@pytest.mark.open_bug("A follower hangs when its destination is made anew")
def test_a_follower_goes_on_or_exits_when_the_destination_is_made_anew(
    start_cluster: StartCluster, follow: Follow
) -> None:
    """The serving cluster holds only a copy, so after a loss it is simply made anew at the same address.
    The follower must fill it, or exit so that its supervisor starts one that does."""
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    with source.connect() as trainer:
        count(trainer.table("t", 4)).result(PATIENCE_S)
    follower = follow(source, destination)
    follower.wait_until_level()
    destination.nodes[0].wipe()
    destination.start()
    destination.init(replicas=1)
    eventually(
        lambda: follower.process.poll() is not None or destination.status()["tables"],
        "the follower to act",
        50,
    )


@pytest.mark.open_bug("Followers of two sources fence each other")
def test_followers_of_two_sources_run_side_by_side(start_cluster: StartCluster, follow: Follow) -> None:
    """Two training clusters with different tables feed one serving cluster. Then the first gets a new table.
    Its follower must take that up, and not exit as fenced."""
    one, other, destination = (start_cluster(1, replicas=1) for _ in range(3))
    with one.connect() as first, other.connect() as second:
        first.table("videos", 1)
        second.table("ads", 1)
        follower = follow(one, destination)
        follower.wait_until_level("videos")
        follow(other, destination).wait_until_level("ads")
        first.table("users", 1)
        follower.wait_until_level("users")


@pytest.mark.open_bug("A follower on a slow link never gets a row")
@pytest.mark.isolated
def test_a_follower_gets_on_over_a_slow_link(start_cluster: StartCluster, follow: Follow) -> None:
    """The source's link carries 0.5 MB a second, so the table of 37 MB takes about 75 s. Nothing is pushed.
    By then at least the first rows must have arrived."""
    source = start_cluster(1, shards=8, replicas=1, prepare=Network().attach)
    destination = start_cluster(1, replicas=1)
    with source.connect() as client:
        fill(client.table("t", 64), 140_000)
    shell("tc qdisc add dev eth0 root tbf rate 4mbit burst 32kb latency 100ms", source.nodes[0].wrapper)
    follower = follow(source, destination)
    eventually(lambda: follower.metric("rows_total") > 0, "the first row", 80)


@pytest.mark.open_bug("A follower of many tables uses up its own connections", always=False)
def test_a_follower_with_a_train_token_follows_all_of_many_tables(
    start_cluster: StartCluster,
    follow: Follow,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """There are 600 empty tables, and the follower is the destination's only client.
    Each must become level, and not wait for ever for a connection that the follower itself holds."""
    secret = "0123456789abcdef0123456789abcdef"
    monkeypatch.setenv("EMBEDPS_TOKEN", secret)
    source = start_cluster(1, replicas=1, token=secret)
    destination = start_cluster(1, replicas=1, token=secret, serve_arguments=["--memory-limit", "256MiB"])
    (tmp_path / "token").write_text(token(destination, "train"))
    with source.connect() as client:
        make_tables(client, 600)
    follower = follow(source, destination, "--to-token-file", str(tmp_path / "token"))
    eventually(lambda: follower.metrics().count("lag_seconds{") == 600, "the follower to begin")
    with contextlib.suppress(AssertionError):
        eventually(lambda: "inf" not in follower.metrics().lower(), "", 30)
    never = len(re.findall(r"lag_seconds\S+ \+?inf", follower.metrics(), re.IGNORECASE))
    follower.kill()
    follower.log.write_text(follower.log.read_text()[-2000:])
    assert never == 0, f"{never} tables have never been level"


@pytest.mark.open_bug("`changes` fails or outlasts its timeout while one node is silent")
def test_changes_keeps_its_timeout_while_one_node_of_three_is_silent(start_cluster: StartCluster) -> None:
    """There are 512 shards, which all serve, and one node hangs.
    With `timeout=1`, `changes` must return or raise after about two seconds at most."""
    cluster = start_cluster(shards=512)
    with cluster.connect() as client:
        table = client.table("t", 4)
        cursor = table.changes().cursor
        cluster.nodes[0].pause()
        table.pull(IDS, PATIENCE_S)
        time.sleep(2)
        began = time.monotonic()
        with contextlib.suppress(embedps.ShardUnavailable):
            table.changes(cursor, timeout=1)
        assert time.monotonic() - began < 4


@pytest.mark.open_bug("`changes` fails or outlasts its timeout while one node is silent")
def test_an_old_cursor_starts_over_while_one_node_of_three_is_silent(start_cluster: StartCluster) -> None:
    """The replicas no longer know a cursor's changes, and one of them hangs. Every shard serves.
    So `changes` must start over, as it does at once without a cursor, at the latest when it is called again."""
    cluster = start_cluster()
    with cluster.connect() as client:
        table = client.table("t", 4)
        cursor = table.changes().cursor
        count(table).result(PATIENCE_S)
        for node in cluster.nodes:
            node.kill()
        cluster.start()
        cluster.wait_healthy()
        cluster.nodes[0].pause()
        time.sleep(2)
        assert len(table.changes(timeout=5).ids) == len(IDS)
        for _ in range(3):
            with contextlib.suppress(embedps.ShardUnavailable):
                assert len(table.changes(cursor, timeout=5).ids) == len(IDS)
                return
        table.changes(cursor, timeout=5)


@pytest.mark.open_bug("`changes` and `snapshot` need a connection to every shard's leader")
@pytest.mark.isolated
@pytest.mark.parametrize("call", ["changes", "snapshot"])
def test_a_worker_that_cannot_reach_one_leader_reads_changes_and_takes_snapshots(
    start_cluster: StartCluster, tmp_path: Path, call: str
) -> None:
    """One node of three cannot be reached by the worker, though the other nodes reach it. Pulls and pushes go round it.
    So must `changes` and `snapshot`, since every shard serves."""
    network = Network()
    cluster = start_cluster(prepare=network.attach)
    cluster.wait_settled()
    hidden = next(it for it in map(cluster.leader, range(4)) if it is not cluster.catalog_leader())
    with cluster.connect() as client:
        table = client.table("t", 4)
        network.hide([hidden])
        count(table).result(PATIENCE_S)
        assert (table.pull(IDS, PATIENCE_S) == 1).all()
        if call == "changes":
            assert len(table.changes(timeout=20).ids) == len(IDS)
        else:
            client.snapshot(tmp_path, timeout=20).result(PATIENCE_S)


# Writers.


@pytest.mark.open_bug("A restore that fails leaves the names of the snapshot's writers behind")
def test_a_restore_that_fails_leaves_no_writers_behind(start_cluster: StartCluster, tmp_path: Path) -> None:
    """A snapshot with a damaged file is restored, and that fails with "nothing was restored".
    The name of its writer, which has since been forgotten, must not be back and take room."""
    cluster = start_cluster(1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as worker:
        count(worker.table("t", 1), batch=0)
        worker.snapshot(tmp_path).result(PATIENCE_S)
    file = next(tmp_path.glob("*.parquet"))
    file.write_bytes(bytes(file.stat().st_size))
    with cluster.connect() as client:
        client.forget_writer("w")
        with pytest.raises(embedps.SnapshotError, match="nothing was restored"):
            client.restore(tmp_path)
        assert client.writers() == {}
