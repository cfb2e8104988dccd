"""Admission, expiry, assignment and deletion on real processes. The simulator tries them under faults."""

import itertools
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
import raw
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from intruder import AS_OWNER
from small_disks import leave_no_room, mount
from waiting import elapse

IDS = np.arange(2000)
ONES = np.ones((len(IDS), 2), np.float32)


def test_a_row_comes_with_its_third_push_and_counts_survive_a_rebuild(start_cluster: StartCluster) -> None:
    cluster, lifetime = start_cluster(), embedps.Lifetime(admit_after=3)
    with cluster.connect() as client:
        table = client.table("t", 2, lifetime=lifetime)
        assert client.table("t", 2).lifetime == lifetime
        with pytest.raises(embedps.TableConflict):
            client.table("t", lifetime=embedps.Lifetime())
        table.push(IDS, ONES)
        table.push(IDS[:1000], ONES[:1000]).result()
        assert not table.pull(IDS).any()
        cluster.nodes[0].wipe()
        cluster.nodes[0].start()
        cluster.wait_healthy()
        table.push(IDS, ONES).result()
        assert table.pull(IDS)[:, 0].tolist() == [-1] * 1000 + [0] * 1000
    cluster.verify()


def test_rows_expire_but_not_before_their_time(cluster: Cluster, client: embedps.Client, name: str) -> None:
    table = client.table(name, 2, lifetime=embedps.Lifetime(expire_after=2))
    sent = time.monotonic()
    table.push(IDS, ONES).result()
    eventually(lambda: not table.pull(IDS).all(), "the first row's expiry")
    assert time.monotonic() - sent >= 2
    eventually(lambda: not table.pull(IDS).any(), "the last row's expiry")
    cluster.verify()


def test_assignments_and_deletions_keep_their_place_among_pushes(client: embedps.Client, name: str) -> None:
    table = client.table(name, 2, optimizer=embedps.Adagrad(lr=1.0), init=embedps.Uniform(5, 6))
    initial = table.pull([1, 2, 3, 4])
    table.push([1, 2, 3, 4], 7 * ONES[:4])
    table.delete([1, 2, 99])
    table.assign([3, 3], np.array([[1, 1], [10, 20]], np.float32))
    table.assign([4], 10 * ONES[:1], state=3 * ONES[:1])
    table.push([2, 3, 4], ONES[:3])
    client.flush()
    assert table.pull([1, 2, 3, 4]).tolist() == [
        initial[0].tolist(),
        (initial[1] - 1).tolist(),
        [9, 19],
        [9.5, 9.5],
    ]

    for rows, state in (
        (np.nan * ONES[:1], None),
        (ONES[:1], -ONES[:1]),
        (ONES[:1], ONES[:1, :1]),
        (ONES[:2], None),
    ):
        with pytest.raises(ValueError):
            table.assign([1], rows, state)


def test_a_node_at_its_memory_limit_accepts_deletions_and_then_pushes_again(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(1, shards=2, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    gradients = np.ones((500, 1024), np.float32)
    with cluster.connect() as client:
        table, pushed = client.table("t", 1024), 0

        def is_saved() -> bool:
            nonlocal pushed
            table.push(np.arange(pushed, pushed := pushed + 500), gradients)
            with suppress(embedps.PushError):
                client.flush()
                return True
            return False

        for _ in range(2):
            eventually(lambda: not is_saved(), "a refusal")
            with pytest.raises(embedps.PushError, match="memory limit"):
                table.load(gradients, np.arange(500) + (1 << 40))
            table.delete(np.arange(pushed)).result()
            eventually(is_saved, "a push that is saved")


@pytest.mark.heavy
def test_refused_pushes_keep_their_rows_alive_while_other_rows_expire(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=2, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    pushed, idle = IDS[:1000], IDS[1000:]
    with cluster.connect() as client:
        table = client.table("t", 2, lifetime=embedps.Lifetime(expire_after=5))
        ballast, blocks = client.table("ballast", 1024), itertools.count(step=500)

        def push_with_new_ids(ids: np.ndarray) -> BaseException | None:
            ids = np.r_[ids, len(IDS) + next(blocks) + np.arange(64)]
            return table.push(ids, np.ones((len(ids), 2), np.float32)).exception(PATIENCE_S)

        while not push_with_new_ids(IDS):
            ballast.push(next(blocks) + np.arange(500), np.ones((500, 1024), np.float32)).exception(
                PATIENCE_S
            )

        def only_idle_rows_have_expired() -> bool:
            assert "memory limit" in str(push_with_new_ids(pushed))
            has_expired = not table.pull(idle).any()
            assert table.pull(pushed).all()
            return has_expired

        eventually(only_idle_rows_have_expired, "the idle rows' expiry")
        with pytest.raises(embedps.PushError):
            client.flush()


@pytest.mark.isolated
@pytest.mark.parametrize("is_declined", [False, True], ids=["control", "declined"])
def test_a_row_does_not_expire_while_its_push_waits_for_full_disks(
    start_cluster: StartCluster, mounts: list[Path], is_declined: bool
) -> None:
    """Sweeps that were proposed meanwhile would be committed ahead of the push, and delete its row."""
    cluster = start_cluster(shards=6, prepare=lambda node: mount(node, 512, mounts))
    cluster.wait_settled()
    with cluster.connect() as client:
        table = client.table("users", dim=1, lifetime=embedps.Lifetime(expire_after=8))
        bulk, ids = client.table("bulk", dim=1024), np.arange(1200)
        row, elsewhere = ids[table.shard_of(ids) == 0][:1], ids[table.shard_of(ids) != 0]
        # It opens the sessions.
        bulk.push(ids, np.ones((len(ids), 1024), np.float32)).result(PATIENCE_S)
        table.push(row, np.full((1, 1), -100, np.float32)).result(PATIENCE_S)

        for folder in mounts:
            leave_no_room(folder)
        # Each node finds its disk full by this push, since each leads one of the other shards.
        bulk.push(elsewhere, np.ones((len(elsewhere), 1024), np.float32))
        # After 2 s they decline pushes. One that comes sooner waits in the log, and that stops the age.
        elapse(3 if is_declined else 0, "the time until they decline")
        ack = table.push(row, np.full((1, 1), -1, np.float32))
        elapse(14, "longer than the row's lifetime")
        assert not ack.done()

        for folder in mounts:
            subprocess.run(["mount", "-o", "remount,size=512m", folder], check=True)
        ack.result(PATIENCE_S)
        assert table.pull(row).item() == 101


@pytest.mark.heavy
def test_a_push_that_is_refused_as_too_large_keeps_its_rows_alive(start_cluster: StartCluster) -> None:
    client = start_cluster(shards=1, serve_arguments=["--memory-limit", "128MiB"]).connect()
    table = client.table("users", dim=1024, lifetime=embedps.Lifetime(expire_after=3))
    ids, ones, idle = np.arange(5000), np.ones((5000, 1024), np.float32), np.array([5000])
    table.assign(np.append(ids[:1], idle), ones[:2]).result(PATIENCE_S)

    def push() -> None:
        assert "split the call" in str(table.push(ids, ones, PATIENCE_S).exception(PATIENCE_S))
        elapse(0.5, "the pace of the pushes")

    def has_idle_row_expired() -> bool:
        push()
        return not table.pull(idle).any()

    try:
        for _ in range(16):
            push()
        assert table.pull(ids[:1]).all(), "a row has expired while it was pushed"
        eventually(has_idle_row_expired, "the other row to expire meanwhile")
    finally:
        with suppress(embedps.Error):
            client.close(timeout=0)


@pytest.mark.heavy
def test_a_push_of_more_ids_than_a_node_can_hold_keeps_its_rows_alive(start_cluster: StartCluster) -> None:
    """The push is encoded beforehand. On a busy machine, that can take a client longer than the rows live."""
    cluster = start_cluster(shards=1, serve_arguments=["--memory-limit", "128MiB"])
    client = cluster.connect()
    table = client.table("users", dim=1, lifetime=embedps.Lifetime(expire_after=3))
    ids, ones = np.arange(3_000_000), np.ones((3_000_000, 1), np.float32)
    assert "split the call" in str(table.push(ids, ones, PATIENCE_S).exception(PATIENCE_S))
    with suppress(embedps.PushError):
        client.flush(PATIENCE_S)
    with client, raw.AtLeader(cluster, cluster.secret, AS_OWNER) as worker:
        number, session = worker.table_id("users"), worker.open_session(0)
        batch, rows, sequence = raw.section(number, ids, 1), ids[::10_000], 0
        end = time.monotonic() + 8
        table.assign(rows, ones[rows]).result(PATIENCE_S)
        while time.monotonic() < end:
            reply = worker.ask(raw.push(0, session, sequence, batch, number))
            assert (reply.kind, reply.number()) == (raw.REFUSED, raw.TOO_LARGE)
            sequence += 1
            time.sleep(0.5)
        assert table.pull(rows).all()
