"""A follower becomes equal to its source or exits with a reason, and its lag owns up to what is lost."""

import contextlib
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from intruder import token
from network import Network, shell
from process_memory import peak_mib
from test_changes import count
from test_follow import Follow, assert_level, contents
from test_follow import follow as follow
from waiting import elapse


def fill(table: embedps.Table, rows: int) -> None:
    for ids in np.array_split(np.arange(rows), 40):
        count(table, ids).result(PATIENCE_S)


def fill_mib(table: embedps.Table, mib: float) -> None:
    """With rows that do not compress, in pushes of 2 MiB."""
    rows, random = (int(mib) << 20) // (4 * table.dim), np.random.default_rng(0)
    for ids in np.array_split(np.arange(rows), 1 + int(mib) // 2):
        table.push(ids, random.random((len(ids), table.dim), np.float32), PATIENCE_S).result(PATIENCE_S)


def is_full(cluster: Cluster) -> bool:
    return bool(cluster.nodes[0].status()["out_of_memory"])


def make_tables(client: embedps.Client, tables: int) -> None:
    with ThreadPoolExecutor(16) as threads:
        list(threads.map(lambda nth: client.table(f"t{nth}", 4), range(tables)))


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


def test_a_copy_has_its_sources_weights_to_the_bit_unless_it_is_told_to_round(
    start_cluster: StartCluster, follow: Follow
) -> None:
    """A float16 table is made again as float32. The follower has no --storage and no --wire.
    It must either give the copy the exact weights, or not call itself level."""
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    rows = np.array([[0.1, 1e-9, 100_000.0]], np.float32)
    with source.connect() as trainer, destination.connect() as server:
        trainer.table("t", 3, storage="float16").assign([7], rows).result(PATIENCE_S)
        follower = follow(source, destination, "t")
        follower.wait_until_level()
        trainer.drop_table("t")
        trainer.table("t", 3).assign([7], rows).result(PATIENCE_S)
        elapse(10, "many of the follower's rounds")
        if follower.process.poll() is None and follower.metric("lag_seconds") < 5:
            assert server.table("t").pull([7]).tolist() == trainer.table("t").pull([7]).tolist()


@pytest.mark.parametrize("loss", ["restore", "recover"])
def test_the_lag_counts_what_the_destination_has_lost(
    start_cluster: StartCluster,
    follow: Follow,
    tmp_path: Path,
    loss: str,
) -> None:
    """The copy loses a push of long ago, and the follower is slow to mend that, as its source is paused.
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
    elapse(10, "the age of the push when it is lost")
    follower.wait_until_level()
    source.nodes[0].pause()
    if loss == "restore":
        destination.run("restore", str(tmp_path / "empty"))
    else:
        destination.nodes[0].restore_disk(disk)
        destination.nodes[0].power_off()
        destination.nodes[0].start()
        destination.run("recover", "--yes", "--force", "all")
    elapse(10, "the time that the follower has to notice the loss")
    age, lag = time.monotonic() - acknowledged, follower.metric("lag_seconds")
    assert contents(destination) == {}
    assert lag + 0.2 >= age, (
        f"the copy is empty and lacks a push of {age:.1f} s ago, but the lag is {lag:.1f} s"
    )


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
        elapse(2, "longer than a round of the follower")
        follower.wait_until_level()
        follower.kill()
        count(table).result(PATIENCE_S)
    follower = follow(source, destination, *arguments)
    elapse(2, "longer than a round of the follower")
    follower.wait_until_level()
    assert contents(destination) == contents(source)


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
    try:
        eventually(lambda: len(re.findall(r"lag_seconds\S+ \d", follower.metrics())) == 600, "every lag", 30)
    finally:
        follower.kill()
        follower.log.write_text(follower.log.read_text()[-2000:])


@pytest.mark.parametrize("tables", [1, 24], ids=["control", "24 tables"])
def test_a_followers_memory_does_not_grow_with_the_number_of_tables(
    start_cluster: StartCluster, follow: Follow, tables: int
) -> None:
    """A follower makes the first copy of 1.5 GiB of rows, in one table or in 24.
    One round has 64 MiB, so 512 MiB must be ample either way."""
    memory = ["--durability", "memory"]
    source, destination = (start_cluster(1, replicas=1, init_arguments=memory) for _ in range(2))
    with source.connect() as client:
        for nth in range(tables):
            fill_mib(client.table(f"t{nth}", 256), 1536 / tables)
    follower = follow(source, destination)
    for nth in range(tables):
        follower.wait_until_level(f"t{nth}")
    peak = peak_mib(follower)
    print(f"the follower took {peak} MiB")
    assert peak <= 512


@pytest.mark.parametrize("fewer_bits", [{"wire": "int8"}, {"storage": "float16"}], ids=str)
def test_a_follower_whose_only_copy_would_round_exits(
    start_cluster: StartCluster, follow: Follow, fewer_bits: dict[str, Any]
) -> None:
    """The user has made the copy, so the follower may not replace it."""
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    with source.connect() as trainer, destination.connect() as server:
        trainer.table("t", 4, **fewer_bits)
        server.table("t", 4, optimizer=embedps.SGD(0.0), **fewer_bits)
        follower = follow(source, destination, "t")
        follower.wait_until_level()
        trainer.drop_table("t")
        trainer.table("t", 4)
    eventually(follower.process.poll, "the follower to refuse to round")
    assert "would round" in follower.error()
    assert "would round" in follow(source, destination, "t").error()
    ((option, value),) = fewer_bits.items()
    follow(source, destination, "t", f"--{option}", value).wait_until_level()


def test_the_lag_is_infinite_while_the_destination_is_not_heard(
    start_cluster: StartCluster, follow: Follow
) -> None:
    """The follower cannot tell a destination that hangs from one that is being restored out of its reach."""
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    with source.connect() as trainer:
        count(trainer.table("t", 4)).result(PATIENCE_S)
    follower = follow(source, destination)
    follower.wait_until_level()
    destination.nodes[0].pause()
    eventually(lambda: follower.metric("lag_seconds") == np.inf, "the lag to be unknown")
    destination.nodes[0].resume()
    follower.wait_until_level()


def test_a_running_follower_makes_room_in_a_full_copy_and_goes_on(
    start_cluster: StartCluster, follow: Follow
) -> None:
    """The source is made again with other IDs, so no change tells of the rows that must go."""
    source = start_cluster(1, replicas=1)
    destination = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    with source.connect() as trainer:
        table, other = trainer.table("t", 256), trainer.table("other", 1)
        follower = follow(source, destination)
        follower.wait_until_level("other")
        fill(table, 60_000)
        eventually(lambda: is_full(destination), "a full copy")
        count(other).result(PATIENCE_S)
        trainer.drop_table("t")
        count(trainer.table("t", 256), np.arange(100) + 2**40).result(PATIENCE_S)
    for name in "t", "other":
        follower.wait_until_level(name)
        assert contents(destination, name) == contents(source, name)


@pytest.mark.isolated
def test_rows_that_were_deleted_for_room_return_with_a_recover_of_the_source(
    start_cluster: StartCluster, follow: Follow
) -> None:
    """The destination stays full, so the deletion arrives though no bookmark has moved past it."""
    network = Network()
    source = start_cluster(shards=1, prepare=network.attach)
    destination = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    with source.connect() as trainer:
        count(trainer.table("t", 4)).result(PATIENCE_S)
    follower = follow(source, destination)
    follower.wait_until_level()
    server = destination.connect()
    with contextlib.suppress(embedps.PushError):
        fill(server.table("ballast", 256), 200_000)
    eventually(lambda: is_full(destination), "a full destination")
    with source.connect() as trainer:
        count(trainer.table("t"), [1 << 40]).result(PATIENCE_S)
    expected, (survivor, *lost) = contents(source), source.nodes
    eventually(lambda: is_full(destination) and "memory limit" in follower.log.read_text(), "a full copy")
    network.cut([survivor])
    with source.connect() as trainer:
        trainer.table("t").delete(np.arange(100)).result(PATIENCE_S)
    eventually(lambda: len(contents(destination)) == len(expected) - 101, "the deletion to arrive")
    for node in lost:
        node.wipe()
    network.heal()
    for node in lost:
        node.start()
    source.run("recover", "--yes")
    server.drop_table("ballast")
    with contextlib.suppress(embedps.PushError):
        server.close()
    follower.wait_until_level()
    assert len(contents(source)) == len(expected)
    assert len(contents(destination)) == len(expected), "the copy differs from its source"


def test_rows_that_were_deleted_for_room_return_with_the_follower_of_their_source(
    start_cluster: StartCluster, follow: Follow
) -> None:
    """A standby's follower takes over a full copy, and deletes rows of it to make room.
    The first source has had no change since its bookmark."""
    source, standby = start_cluster(1, replicas=1), start_cluster(1, shards=2, replicas=1)
    destination = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    for cluster, ids in (source, np.arange(3000)), (standby, np.arange(100, 3001)):
        with cluster.connect() as trainer:
            count(trainer.table("t", 4), ids).result(PATIENCE_S)
    first = follow(source, destination, "t")
    first.wait_until_level()
    server = destination.connect()
    with contextlib.suppress(embedps.PushError):
        fill(server.table("ballast", 256), 200_000)
    eventually(lambda: is_full(destination), "a full destination")
    first.kill()
    second = follow(standby, destination, "t")
    eventually(lambda: "memory limit" in second.log.read_text(), "its new row to be refused")
    eventually(lambda: len(contents(destination)) == 2900, "the deletions for room")
    second.kill()
    server.drop_table("ballast")
    with contextlib.suppress(embedps.PushError):
        server.close()
    assert_level(follow(source, destination, "t"), source, destination)


def test_a_follower_exits_when_the_source_is_made_anew_and_its_successor_starts_over(
    start_cluster: StartCluster, follow: Follow
) -> None:
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    with source.connect() as trainer:
        count(trainer.table("t", 4)).result(PATIENCE_S)
    follower = follow(source, destination)
    follower.wait_until_level()
    source.nodes[0].wipe()
    source.start()
    source.init(shards=3, replicas=1)
    with source.connect() as trainer:
        count(trainer.table("t", 4), np.arange(2000, 4000)).result(PATIENCE_S)
    assert "--from now leads to another cluster" in follower.error()
    assert_level(follow(source, destination), source, destination)


@pytest.mark.isolated
def test_rows_that_were_deleted_for_room_return_with_a_rollback_that_nobody_shows(
    start_cluster: StartCluster, follow: Follow
) -> None:
    """Two replicas go back to before a deletion. The third never had it, and still knows the bookmark."""
    network = Network()
    source = start_cluster(shards=1, prepare=network.attach)
    destination = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    with source.connect() as trainer:
        count(trainer.table("t", 4)).result(PATIENCE_S)
    follower = follow(source, destination)
    follower.wait_until_level()
    server = destination.connect()
    with contextlib.suppress(embedps.PushError):
        fill(server.table("ballast", 256), 200_000)
    eventually(lambda: is_full(destination), "a full destination")
    with source.connect() as trainer:
        count(trainer.table("t"), [1 << 40]).result(PATIENCE_S)
    expected, (survivor, *lost) = contents(source), source.nodes
    eventually(lambda: is_full(destination) and "memory limit" in follower.log.read_text(), "a full copy")
    records = contents(destination, "_follow")
    network.cut([survivor])
    # Or a client could show it a claim of what is to be rolled back, and it would halt the source later.
    network.hide([survivor])
    disks = [node.save_disk() for node in lost]
    for node in lost:
        node.start()
    with source.connect() as trainer:
        trainer.table("t").delete(np.arange(100)).result(PATIENCE_S)
    eventually(lambda: len(contents(destination)) == len(expected) - 101, "the deletion to arrive")
    follower.kill()
    # That fences any push of the follower's that is still under way.
    for writer in server.writers():
        server.forget_writer(writer)
    # Meanwhile the follower may have saved a record, which would show the rollback or drop the bookmark.
    # Put back the one that it leaves if it dies before that. Then only the missing seal shows the deletion.
    left = list(contents(destination, "_follow"))
    assert len(left) == 2, "the record, and the note of its source"
    server.table("_follow").assign(left, np.float32([records[it] for it in left])).result(PATIENCE_S)
    for node, disk in zip(lost, disks, strict=True):
        node.restore_disk(disk)
        node.power_off()
    network.heal()
    for node in lost:
        node.start()
    source.wait_healthy()
    server.drop_table("ballast")
    with contextlib.suppress(embedps.PushError):
        server.close()
    assert len(contents(source)) == len(expected)
    assert_level(follow(source, destination), source, destination)
