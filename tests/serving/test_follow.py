"""`embedps follow` on real processes: the copy ends equal to its source, and no row of it ever goes back."""

import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from threading import Event

import numpy as np
import pytest

import embedps
from cluster import OWN_GROUP, PATIENCE_S, PROGRAM, ROOT, Cluster, StartCluster, eventually, pause
from waiting import elapse
from web import free_address, get

IDS = np.arange(3000)


class Follower:
    def __init__(self, source: Cluster, destination: Cluster, *arguments: str, log: Path) -> None:
        self.log = log
        with free_address() as self.http, log.open("wb") as file:
            command = [PROGRAM, "follow", "--from", source.address, "--to", destination.address]
            command += ["--http", self.http, "--interval", "50ms", *arguments]
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=file, **OWN_GROUP)
            eventually(lambda: self.process.poll() is not None or self.metrics(), "the follower to start")

    def metrics(self) -> str:
        return get(f"http://{self.http}/metrics")[1]

    def metric(self, name: str, table: str = "t") -> float:
        """NaN unless it follows the table."""
        assert self.process.poll() is None, self.log.read_text()
        found = re.search(rf'^embedps_follow_{name}{{table="{table}"}} (\S+)', self.metrics(), re.MULTILINE)
        return float(found[1]) if found else np.nan

    def wait_until_level(self, table: str = "t") -> None:
        """By its own word, with all that was acknowledged before the call."""
        began = time.monotonic() + 0.2
        eventually(
            lambda: time.monotonic() - began > self.metric("lag_seconds", table), "the follower to be level"
        )

    def error(self) -> str:
        assert self.process.wait(PATIENCE_S) == 1
        return self.log.read_text()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


Follow = Callable[..., Follower]


@pytest.fixture
def follow(start_cluster: StartCluster, tmp_path: Path) -> Iterator[Follow]:
    followers: list[Follower] = []

    def start(source: Cluster, destination: Cluster, *arguments: str) -> Follower:
        followers.append(Follower(source, destination, *arguments, log=tmp_path / f"{len(followers)}.log"))
        return followers[-1]

    yield start
    for follower in followers:
        follower.kill()
        print(follower.log.read_text())
        assert "panicked" not in follower.log.read_text()


def contents(cluster: Cluster, name: str = "t") -> dict[int, list[float]]:
    rows: dict[int, list[float]] = {}
    with cluster.connect() as client:
        table, cursor, more = client.table(name), None, True
        while more:
            changes = table.changes(cursor, timeout=PATIENCE_S)
            rows.update(zip(changes.ids.tolist(), changes.rows.tolist(), strict=True))
            for gone in changes.deleted.tolist():
                rows.pop(gone, None)
            cursor, more = changes.cursor, changes.more
    return rows


def assert_level(follower: Follower, source: Cluster, destination: Cluster, name: str = "t") -> None:
    follower.wait_until_level(name)
    is_equal = contents(destination, name) == contents(source, name)
    assert is_equal, "the copy differs from its source"


def count_up(cluster: Cluster, ids: np.ndarray = IDS) -> None:
    with cluster.connect() as client:
        table = client.table("t", dim=4, optimizer=embedps.SGD(lr=1.0))
        table.push(ids, -np.ones((len(ids), 4), np.float32)).result(PATIENCE_S)


@contextmanager
def in_background(*loops: Callable[[Event], None]) -> Iterator[None]:
    stop = Event()
    with ThreadPoolExecutor(len(loops)) as pool:
        running = [pool.submit(loop, stop) for loop in loops]
        try:
            yield
        finally:
            stop.set()
            # If the block has failed, a loop's error is the likely cause.
            for loop in running:
                loop.result()


def training(cluster: Cluster) -> Callable[[Event], None]:
    """The rows of `IDS` only ever rise. Others come and go."""

    def train(stop: Event) -> None:
        random = np.random.default_rng(0)
        with cluster.connect() as client:
            table = client.table("t")
            while not stop.wait(0.005):
                ids = random.integers(0, 2 * len(IDS), 200)
                table.push(ids, -np.ones((len(ids), 4), np.float32), PATIENCE_S)
                table.delete(random.integers(len(IDS), 2 * len(IDS), 20), PATIENCE_S).result(PATIENCE_S)

    return train


def watching(cluster: Cluster) -> Callable[[Event], None]:
    """A cursor sees the copy in the order of its log, which two pulls need not."""

    def watch(stop: Event) -> None:
        with cluster.connect() as client:
            table, cursor, highest = client.table("t"), None, np.zeros(2 * len(IDS))
            while not stop.wait(0.01):
                changes = table.changes(cursor, timeout=PATIENCE_S)
                cursor, rising = changes.cursor, changes.ids < len(IDS)
                assert (changes.rows[:, 0] >= highest[changes.ids])[rising].all(), "a row has gone back"
                assert (changes.deleted >= len(IDS)).all(), "a row was deleted that the source has"
                highest[changes.ids] = changes.rows[:, 0]

    return watch


def test_rows_deletions_expiries_and_new_tables_arrive(start_cluster: StartCluster, follow: Follow) -> None:
    source, destination = start_cluster(), start_cluster(1, shards=3, replicas=1)
    with source.connect() as trainer, destination.connect() as server:
        table = trainer.table("t", dim=8, optimizer=embedps.Adam(lr=0.1), init=embedps.Normal(0, 1))
        table.load(np.random.default_rng(0).normal(size=(200_000, 8)))
        follower = follow(source, destination)
        assert_level(follower, source, destination)
        copy, before = server.table("t"), follower.metric("read_bytes_total")
        assert copy.optimizer == embedps.SGD(lr=0.0)

        table.push(np.arange(100), np.ones((100, 8), np.float32))
        table.delete(np.arange(50, 150)).result()
        assert_level(follower, source, destination)
        ids = np.array([1, 60, 2**63 + 5], np.uint64)
        assert (copy.pull(ids) == table.pull(ids)).all()
        assert follower.metric("rows_total") <= 200_100
        assert follower.metric("read_bytes_total") - before < before / 10

        brief = trainer.table("brief", dim=1, lifetime=embedps.Lifetime(expire_after=2))
        follower.wait_until_level("brief")
        eventually(
            lambda: brief.assign([5], np.ones((1, 1), np.float32)).result() or contents(destination, "brief"),
            "the row to arrive",
        )
        eventually(lambda: not contents(destination, "brief"), "the row to expire")

        trainer.drop_table("t")
        eventually(lambda: np.isnan(follower.metric("lag_seconds")), "the table to be let go")
        eventually(lambda: set(server.tables()) == {"_follow", "brief"}, "its copy to go")
    for series in re.findall(r"embedps_follow_\w+", (ROOT / "deploy/prometheus/alerts.yml").read_text()):
        assert f"\n{series}{{" in follower.metrics()
    follower.process.send_signal(signal.SIGINT)
    assert follower.process.wait(PATIENCE_S) == 0


def test_kills_of_the_follower_and_on_both_sides_cost_no_row_and_no_new_copy(
    start_cluster: StartCluster, follow: Follow
) -> None:
    source, destination = start_cluster(), start_cluster(shards=3)
    count_up(source)
    follower = follow(source, destination)
    follower.wait_until_level()
    with in_background(training(source), watching(destination)):
        for nth in range(3):
            follower.kill()
            source.nodes[nth].kill()
            follower = follow(source, destination)
            follower.wait_until_level()
            destination.nodes[nth].kill()
            follower.wait_until_level()
            source.nodes[nth].start()
            destination.nodes[nth].start()
            source.wait_healthy()
            destination.wait_healthy()
            source.nodes[nth - 1].pause()
            follower.wait_until_level()
            source.nodes[nth - 1].resume()
            source.wait_healthy()
            assert follower.metric("shard_copies_total") == 0
    assert_level(follower, source, destination)


def test_a_second_follower_fences_the_first(start_cluster: StartCluster, follow: Follow) -> None:
    source, destination = start_cluster(1, replicas=1), start_cluster(1, shards=3, replicas=1)
    count_up(source)
    with source.connect() as client:
        client.table("other", dim=1)
    first, bystander = follow(source, destination, "t"), follow(source, destination, "other")
    first.wait_until_level()
    with in_background(training(source), watching(destination)):
        for _ in range(3):
            pause(first.process)
            second = follow(source, destination, "t")
            second.wait_until_level()
            first.process.send_signal(signal.SIGCONT)
            eventually(first.process.poll, "the first to be fenced")
            assert "fenced" in first.error()
            first = second
    assert_level(first, source, destination)
    bystander.wait_until_level("other")


def test_its_place_is_saved_after_the_rows_and_what_it_has_seen_before(
    start_cluster: StartCluster, follow: Follow
) -> None:
    source, destination = start_cluster(1, shards=1, replicas=1), start_cluster(2, shards=2, replicas=1)
    count_up(source)
    follower = follow(source, destination)
    follower.wait_until_level()
    with destination.connect() as client:
        copy = client.table("t")
        (with_record,) = set(copy.shard_of(list(contents(destination, "_follow"))))
        nodes = [destination.leader(shard) for shard in (with_record, 1 - with_record)]
        near, far = IDS[copy.shard_of(IDS) == with_record], IDS[copy.shard_of(IDS) != with_record]
        assert nodes[0] is not nodes[1]

        # The record is saved, and half of the rows are not.
        nodes[1].kill()
        count_up(source)
        eventually(lambda: (copy.pull(near) == 2).all(), "half of the rows")
        follower.kill()
        nodes[1].start()
        follower = follow(source, destination)
        assert_level(follower, source, destination)

        with source.connect() as trainer:
            table = trainer.table("t")
            for value in 2, 3:
                nodes[0].kill()
                table.push(IDS, -np.ones((len(IDS), 4), np.float32)).result()
                eventually(lambda: follower.metric("lag_seconds") > 2, "the lag to grow")
                assert (copy.pull(far) == value).all(), "rows were sent before their claim was saved"
                nodes[0].start()
                assert_level(follower, source, destination)


def test_it_starts_over_on_a_new_table_without_emptying_the_copy(
    start_cluster: StartCluster, follow: Follow
) -> None:
    source, destination = start_cluster(1, replicas=1), start_cluster(1, shards=3, replicas=1)
    count_up(source, np.arange(100_000))
    follower = follow(source, destination, "t")
    follower.wait_until_level()
    follower.kill()
    with source.connect() as client:
        client.drop_table("t")
    count_up(source)
    count_up(source)
    with in_background(watching_for_deletions(destination)):
        assert_level(follow(source, destination, "t"), source, destination)


def test_it_starts_over_after_a_restore_on_either_side(
    start_cluster: StartCluster, follow: Follow, tmp_path: Path
) -> None:
    source, destination = start_cluster(), start_cluster(1, shards=3, replicas=1)
    count_up(source)
    follower = follow(source, destination)
    follower.wait_until_level()
    source.run("snapshot", str(tmp_path / "source"))
    count_up(source, np.arange(5000))
    assert_level(follower, source, destination)
    destination.run("snapshot", str(tmp_path / "copy"))

    def is_as_at_first() -> bool:
        return contents(destination) == {id: [1.0] * 4 for id in IDS.tolist()}

    with in_background(watching_for_deletions(destination)):
        source.run("restore", str(tmp_path / "source"))
        eventually(is_as_at_first, "the copy to go back too")
        destination.run("restore", str(tmp_path / "copy"))
        eventually(is_as_at_first, "the copy to be level again")
    count_up(source)
    assert_level(follower, source, destination)


def watching_for_deletions(cluster: Cluster) -> Callable[[Event], None]:
    def watch(stop: Event) -> None:
        with cluster.connect() as client:
            table = client.table("t")
            while not stop.wait(0.01):
                assert (table.pull(IDS, PATIENCE_S) > 0).all(), "a row was deleted that the source has"

    return watch


@contextmanager
def going_back(cluster: Cluster) -> Iterator[None]:
    """Its one node loses what is saved meanwhile, and an operator accepts that."""
    (node,) = cluster.nodes
    disk = node.save_disk()
    node.start()
    yield
    node.restore_disk(disk)
    node.power_off()
    node.start()
    cluster.run("recover", "--yes", "--force", "all")


def test_it_starts_over_after_recover_on_either_side(start_cluster: StartCluster, follow: Follow) -> None:
    source, destination = start_cluster(1, replicas=1), start_cluster(1, shards=3, replicas=1)
    count_up(source)
    follower = follow(source, destination)
    follower.wait_until_level()
    with in_background(watching_for_deletions(destination)):
        with going_back(source):
            count_up(source, np.arange(5000))
            assert_level(follower, source, destination)
        expected = {id: [1.0] * 4 for id in IDS.tolist()}
        eventually(lambda: contents(destination) == expected, "the copy to go back too")

    with going_back(destination):
        follower.kill()
        follower = follow(source, destination)
        count_up(source, np.arange(4000))
        assert_level(follower, source, destination)
    eventually(lambda: contents(destination) == contents(source), "the copy to be level again")
    follower.wait_until_level()


def test_it_starts_over_when_a_shard_of_the_copy_is_lost(start_cluster: StartCluster, follow: Follow) -> None:
    source, destination = start_cluster(1, shards=1, replicas=1), start_cluster(3, shards=3, replicas=1)
    count_up(source)
    follower = follow(source, destination)
    follower.wait_until_level()
    with destination.connect() as client:
        (with_record,) = set(client.table("t").shard_of(list(contents(destination, "_follow"))))
    keep = {destination.leader(with_record), destination.catalog_leader()}
    follower.kill()
    lost = next(node for node in destination.nodes if node not in keep)
    lost.wipe()
    lost.start()
    destination.run("recover", "--yes", "--empty")
    assert_level(follow(source, destination), source, destination)


def test_fewer_bits_and_the_least_roles(
    start_cluster: StartCluster, follow: Follow, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    secrets = ["the secret of the cluster that trains", "the secret of the cluster that serves"]
    source, destination = (start_cluster(1, replicas=1, token=secret) for secret in secrets)
    for cluster, role in (source, "read"), (destination, "train"), (destination, "read"):
        (tmp_path / f"{cluster is source}-{role}").write_text(cluster.run("token", "--role", role).stdout)
    tokens = ["--from-token-file", f"{tmp_path}/True-read", "--to-token-file"]
    rows = np.random.default_rng(0).uniform(-1, 1, (len(IDS), 64))
    with ExitStack() as stack:
        monkeypatch.setenv("EMBEDPS_TOKEN", secrets[0])
        stack.enter_context(source.connect()).table("t", dim=64).load(rows)
        monkeypatch.setenv("EMBEDPS_TOKEN", secrets[1])
        server = stack.enter_context(destination.connect())
        assert "needs a train token" in follow(source, destination, *tokens, f"{tmp_path}/False-read").error()
        options = [f"{tmp_path}/False-train", "--wire", "int8", "--storage", "float16"]
        follower = follow(source, destination, *tokens, *options)
        follower.wait_until_level()
        elapse(0.2, "the bound on a pull's staleness")
        assert server.table("t").storage == "float16"
        assert np.abs(server.table("t").pull(IDS) - rows).max() < 1 / 254 + 1 / 2048
        assert follower.metric("read_bytes_total") < rows.size * 4 / 2
        # Now that the copy is there, the first thing to be refused is the writer's name.
        mistaken = follow(source, destination, "t", *tokens, f"{tmp_path}/False-read", *options[1:])
        assert "needs a train token" in mistaken.error()
        follower.wait_until_level()


def test_a_follower_that_is_started_by_mistake_changes_nothing(
    start_cluster: StartCluster, follow: Follow
) -> None:
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    count_up(source)
    with source.connect() as trainer, destination.connect() as server:
        trainer.table("wide", dim=2)
        server.table("wide", dim=3)
    follower = follow(source, destination, "t")
    follower.wait_until_level()
    assert "same cluster" in follow(source, source).error()
    assert "swapped" in follow(destination, source, "t").error()
    assert "no table" in follow(source, destination, "t", "misspelt").error()
    assert "another dim" in follow(source, destination).error()
    count_up(source)
    assert_level(follower, source, destination)


@pytest.mark.parametrize("is_closed_first", [False, True])
def test_a_chain_of_followers_cannot_be_closed_into_a_ring(
    start_cluster: StartCluster, follow: Follow, is_closed_first: bool
) -> None:
    training, middle, last = (start_cluster(1, replicas=1) for _ in range(3))
    count_up(training)
    trained = contents(training)
    early = follow(last, training) if is_closed_first else None
    follow(training, middle).wait_until_level()
    second = follow(middle, last)
    second.wait_until_level()
    closing = early or follow(last, training)
    assert "swapped" in closing.error()
    assert contents(training) == contents(last) == trained


@pytest.mark.parametrize("is_swapped_first", [False, True])
def test_a_follower_with_swapped_addresses_never_writes_to_the_source(
    start_cluster: StartCluster, follow: Follow, is_swapped_first: bool
) -> None:
    """If it comes first it finds the serving cluster empty, and idles until the right one makes a copy."""
    training, serving = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    ids = np.arange(1_000_000)

    def train() -> None:
        for some in np.array_split(ids, 40):
            table.push(some, np.full((len(some), 16), -1, np.float32), PATIENCE_S).result(PATIENCE_S)

    with training.connect() as client:
        table = client.table("t", 16, optimizer=embedps.RowwiseAdagrad(lr=1.0))
        train()
        pairs, followers = [(training, serving), (serving, training)], {}
        for source, destination in reversed(pairs) if is_swapped_first else pairs:
            followers[source] = follow(source, destination)
            elapse(3, "the first follower's head start")
        elapse(10, "a watch that neither writes to the source")
        lost = int((table.pull(ids, PATIENCE_S) == 0).all(axis=1).sum())
        train()
        # With its state, a row's second step is 1 / sqrt(2). Without, it is 1.
        reset = int((table.pull(ids, PATIENCE_S)[:, 0] > 1.9).sum())
    assert (lost, reset) == (0, 0), f"{lost} trained rows were deleted, and {reset} have lost their state"
    assert "swapped" in followers[serving].error()
    followers[training].wait_until_level()
