"""Each batch of a named writer counts once on each shard, through kills of workers and servers."""

import json
import multiprocessing
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from numpy.typing import NDArray

import embedps
import streams
from cluster import OWN_GROUP, PATIENCE_S, Cluster, StartCluster, eventually
from load import STALENESS_S
from waiting import elapse

IDS = np.arange(64)
ONES = np.ones((len(IDS), 1), np.float32)


def writer(cluster: Cluster, name: str) -> embedps.Client:
    return embedps.connect(cluster.address, PATIENCE_S, writer=name)


def counts(table: embedps.Table) -> list[float]:
    """How many pushes of `ONES` the rows hold."""
    elapse(1.5 * STALENESS_S, "the bound on a pull's staleness")
    return sorted(set((-table.pull(IDS, PATIENCE_S)[:, 0]).tolist()))


class Job:
    """The processes of `streams.py`."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder = cluster, folder
        self.started: list[subprocess.Popen[bytes]] = []
        self.newest = [self.start(number) for number in range(streams.WRITERS)]

    def start(self, number: int) -> subprocess.Popen[bytes]:
        arguments = [self.cluster.address, str(number), str(self.folder)]
        self.started.append(subprocess.Popen([sys.executable, streams.__file__, *arguments], **OWN_GROUP))
        return self.started[-1]

    def record(self, pattern: str = "*") -> list[str]:
        """A kill may cut the last line short."""
        return [
            line
            for file in self.folder.glob(f"{pattern}.jsonl")
            for line in file.read_text().split("\n")[:-1]
        ]

    def saved(self) -> NDArray[np.int64]:
        """How many parts have been acknowledged to each writer's newest process."""
        assert all(process.poll() is None for process in self.newest)
        return np.array([sum('"saved"' in line for line in self.record(f"*-{it.pid}")) for it in self.newest])

    def advance(self) -> None:
        least = self.saved() + 60
        eventually(lambda: (self.saved() > least).all(), "more batches to be saved")


@pytest.fixture
def job(start_cluster: StartCluster, tmp_path: Path) -> Iterator[Job]:
    job = Job(start_cluster(), tmp_path)
    yield job
    for process in job.started:
        process.kill()
        process.wait()


def test_batches_count_once_while_workers_and_servers_are_killed(job: Job) -> None:
    cluster, dice = job.cluster, random.Random(20)
    for turn in range(9):
        job.advance()
        node, number = cluster.leader(dice.randrange(4)), turn % streams.WRITERS
        old = job.newest[number]
        # With a leader held still, the worker's last batches reach only some of the shards.
        node.pause()
        elapse(dice.uniform(0.0, 0.1), "a random moment of the worker's batch")
        old.send_signal(signal.SIGSTOP if turn % 3 == 2 else signal.SIGKILL)
        job.newest[number] = job.start(number)
        for victim in cluster.nodes if turn == 4 else [node]:
            victim.kill()
        for victim in cluster.nodes if turn == 4 else [node]:
            victim.start()
        if turn % 3 == 2:
            job.advance()
            old.send_signal(signal.SIGCONT)
            assert old.wait(PATIENCE_S) == streams.FENCED_EXIT_CODE
    cluster.wait_healthy()
    cluster.nodes[0].wipe()
    cluster.nodes[0].start()
    job.advance()

    for process in job.newest:
        process.send_signal(signal.SIGSTOP)
    end = 50 + max(json.loads(line).get("push", {}).get("batch", 0) for line in job.record())
    (job.folder / "end").write_text(str(end))
    for process in job.newest:
        process.send_signal(signal.SIGCONT)
    assert [process.wait(PATIENCE_S) for process in job.newest] == [0] * streams.WRITERS
    with cluster.connect() as client:
        assert client.writers(PATIENCE_S) == {f"stream-{n}": {"oracle": end} for n in range(streams.WRITERS)}
        last = [
            {"resume": {"worker": n, "batch": end, "end_ns": time.monotonic_ns()}}
            for n in range(streams.WRITERS)
        ]
        elapse(1.5 * STALENESS_S, "the bound on a pull's staleness")
        last.append(streams.read(streams.open_table(client)))
    file = job.folder / "history"
    file.write_text("\n".join([*job.record(), *map(json.dumps, last)]))
    verdict = json.loads(cluster.run("check", "--json", str(file)).stdout)
    assert verdict["saved_pushes"] > end and verdict["unread_pushes"] == verdict["uncertain_pushes"] == 0
    cluster.wait_healthy()
    cluster.verify()


def test_positions_are_kept_for_each_table_and_a_shard_skips_what_it_has(cluster: Cluster, name: str) -> None:
    with writer(cluster, name) as first:
        users, videos = first.table(f"{name}-users", 1), first.table(f"{name}-videos", 1)
        users.push(IDS, ONES, batch=10)
        assert (first.resume(users), first.resume(users, videos)) == (11, 0)
    with writer(cluster, name) as second:
        users, videos = second.table(users.name), second.table(videos.name)
        second.push_many({users: (IDS, ONES), videos: (IDS, ONES)}, batch=10).result(PATIENCE_S)
        assert counts(users) == counts(videos) == [1]
        # Shards that get no rows of a batch do not hold the answer back.
        second.push_many({users: (IDS[:1], 0 * ONES[:1]), videos: (IDS[:0], ONES[:0])}, batch=20)
        assert second.resume(users, videos) == 21
        users.delete(IDS, batch=20)
        videos.assign(IDS, -5 * ONES, batch=21)
        videos.push(IDS, ONES)
        second.flush()
        assert (counts(users), counts(videos)) == ([1], [6])
        assert second.writers()[name] == {users.name: 21, videos.name: 22}

        second.drop_table(users.name)
        users = second.table(users.name, 1)
        assert second.resume(users) == 0 and second.writers()[name] == {videos.name: 22}


def test_numbers_must_rise_and_need_a_writer(cluster: Cluster, client: embedps.Client, name: str) -> None:
    with pytest.raises(ValueError, match="writer=NAME"):
        client.table(name, 1).push(IDS, ONES, batch=1)
    for bad in ("", "a\n", "x" * 256, "(unlisted)"):
        with pytest.raises(ValueError, match="a writer's name"):
            writer(cluster, bad)
    with writer(cluster, name) as worker:
        table = worker.table(name)
        table.push(IDS, ONES, batch=5)
        for batch in (5, 4, -1, 2**63):
            with pytest.raises(ValueError, match=r"must rise|must be from"):
                table.push(IDS, ONES, batch=batch)
        with pytest.raises(ValueError, match="NaN"):
            table.push(IDS, np.nan * ONES, batch=6)
        table.push(IDS, ONES, batch=6).result(PATIENCE_S)
        assert counts(table) == [2]


def test_a_new_process_fences_the_old_one_and_a_forked_child_does_not(cluster: Cluster, name: str) -> None:
    old = writer(cluster, name)
    table = old.table(name, 1)
    child = multiprocessing.get_context("fork").Process(target=table.pull, args=[IDS])
    child.start()
    child.join(PATIENCE_S)
    table.push(IDS, ONES, batch=0).result(PATIENCE_S)
    with writer(cluster, name) as new:
        error = table.push(IDS, ONES).exception(PATIENCE_S)
        assert isinstance(error, embedps.Fenced) and error.refused == [0, 1, 2, 3]
        for call in (lambda: table.push(IDS, ONES, batch=1), lambda: old.resume(table), old.close):
            with pytest.raises(embedps.Fenced):
                call()
        assert child.exitcode == 0 and counts(new.table(name)) == [1]


def test_no_batch_overtakes_one_that_a_shard_has_refused(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=2, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    with writer(cluster, "w") as worker:
        table = worker.table("t", 1024)
        many = np.arange(1000, 15_000)
        huge = many[table.shard_of(many) == 0]
        ones = np.ones((len(IDS), 1024), np.float32)
        table.push(IDS, ones, batch=0)
        too_large = table.push(np.r_[IDS, huge], np.ones((len(IDS) + len(huge), 1024), np.float32), batch=1)
        for ack in (too_large, table.push(IDS, ones, batch=2)):
            error = ack.exception(PATIENCE_S)
            assert isinstance(error, embedps.PushError) and (error.saved, error.refused) == ([1], [0])
        assert "call resume()" in str(error) and counts(table) == [1, 3]

        assert worker.resume(table) == 1
        with pytest.raises(ValueError, match="would pass batch 2"):
            table.push(IDS, ones, batch=3)
        for batch in (1, 2, 3):
            table.push(IDS, ones, batch=batch)
        worker.flush()
        assert counts(table) == [4]


def test_a_node_at_its_memory_limit_reports_a_batch_that_it_has_as_saved(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    with writer(cluster, "w") as worker:
        table, rows, batch = worker.table("t", 1024), np.ones((500, 1024), np.float32), 0
        while table.push(np.arange(500) + 500 * batch, rows, batch=batch).exception(PATIENCE_S) is None:
            batch += 1
        assert worker.resume(table) == batch
        table.push(np.arange(500), rows, batch=0).result(PATIENCE_S)
        assert counts(table) == [1]


def test_names_are_bounded_and_forgotten_only_on_request(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=32, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    first = writer(cluster, "first")
    table = first.table("t", 1)
    table.push(IDS, ONES, batch=7).result(PATIENCE_S)
    names = [f"{nth:0200}" for nth in range(1000)]
    with pytest.raises(embedps.Error, match="no room for more writers"):
        while True:
            writer(cluster, names[-1]).close()
            names.pop()
    with cluster.connect() as client:
        listed = client.writers()
        assert len(listed) == 1001 - len(names) > 50 and listed["first"] == {"t": 8}
        client.forget_writer(f"{999:0200}")
        writer(cluster, names[-1]).close()
        client.forget_writer("first")
        assert "first" not in client.writers()
    with pytest.raises(embedps.Fenced):
        table.push(IDS, ONES, batch=8).result(PATIENCE_S)
    with suppress(embedps.Fenced):
        first.close()


def test_a_writer_needs_every_shard_to_take_its_name(start_cluster: StartCluster) -> None:
    cluster = start_cluster(2, shards=2, replicas=1)
    cluster.leader(1).kill()
    with pytest.raises(embedps.ShardUnavailable) as raised:
        embedps.connect(cluster.address, 3.0, writer="w")
    assert 1 in raised.value.shards


@pytest.mark.filterwarnings("ignore::embedps.PushesLost")
def test_a_replay_gives_a_recovered_shard_what_it_lost(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=3, replicas=1)
    with writer(cluster, "w") as worker:
        table = worker.table("t", 1)
        for batch in range(3):
            table.push(IDS, ONES, batch=batch)
    victim = cluster.leader(1)
    victim.wipe()
    victim.start()
    eventually(lambda: cluster.run("recover", "--yes", "--empty", check=False).returncode == 0, "recover")
    cluster.wait_healthy()
    with writer(cluster, "w") as worker:
        table = worker.table("t")
        assert counts(table) == [0, 3] and worker.resume(table) == 0
        for batch in range(4):
            table.push(IDS, ONES, batch=batch)
        worker.flush()
        assert counts(table) == [4]


def test_resume_tells_a_fenced_client_so_at_once(start_cluster: StartCluster) -> None:
    """The client has been told that it is fenced, and then a shard goes down.
    `resume` must raise `Fenced` at once, and not `ShardUnavailable`, after which a worker tries again."""
    cluster = start_cluster(3, shards=2, replicas=1)
    old = embedps.connect(cluster.address, PATIENCE_S, writer="w")
    table = old.table("t", 1)
    embedps.connect(cluster.address, PATIENCE_S, writer="w").close()
    table.push(np.arange(3000), np.full((3000, 1), -1, np.float32), PATIENCE_S, batch=0)
    with pytest.raises(embedps.Fenced):
        old.flush(PATIENCE_S)
    cluster.leader(1).kill()
    with pytest.raises(embedps.Fenced):
        old.resume(table, timeout=3)


def test_a_resume_answers_for_the_batches_of_a_table_that_a_restore_has_replaced(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    """Though the worker has opened it again first. The second time, that table was itself restored."""
    with writer(cluster, name) as worker:
        table = worker.table(name, 1)
        worker.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
        for _ in range(2):
            client.restore(tmp_path)
            with pytest.raises((embedps.PushError, embedps.TableRestored)):
                table.push(IDS, ONES, PATIENCE_S, batch=1).result(PATIENCE_S)
            worker.table(name, timeout=PATIENCE_S)
            table.push(IDS, ONES, PATIENCE_S, batch=worker.resume(table, timeout=PATIENCE_S))
            worker.flush(PATIENCE_S)
        assert counts(table) == [1]
