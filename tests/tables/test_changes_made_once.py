"""Each change of a table that returns has happened exactly once, whatever another client does meanwhile."""

import re
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from tempfile import TemporaryDirectory
from unittest.mock import patch

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from embedps import Lifetime
from network import Network
from proxies import Proxies
from proxies import proxies as proxies
from test_table_races import filled
from waiting import elapse


def live(client: embedps.Client) -> float:
    return float(client.table("live-table").pull([0]).item())


def swap(client: embedps.Client, timeout: float = PATIENCE_S) -> None:
    client.rename_table("next-table", "live-table", swap=True, timeout=timeout)


@pytest.mark.parametrize("when", ["before", "after"])
def test_two_swaps_that_both_return_cancel_out(
    start_cluster: StartCluster, proxies: Proxies, when: str
) -> None:
    cluster, swapped = start_cluster(prepare=proxies.attach), []
    with cluster.connect() as first, cluster.connect() as second:
        filled(first, "live-table", 1)
        filled(first, "next-table", 2)

        def rival() -> None:
            swapped.append(swap(second))

        def stage(request: bytes) -> Callable[[], None] | None:
            if b"live-table" not in request:
                return None
            proxies.on_request = lambda _: None
            return rival() if when == "before" else rival

        proxies.on_request = stage
        # An answer that is held for too long leaves the call in doubt.
        with suppress(embedps.ShardUnavailable):
            swap(first)
        eventually(lambda: swapped, "the second swap")
        assert live(second) == 1


def test_two_swaps_that_both_return_cancel_out_though_a_request_is_lost(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    cluster = start_cluster(prepare=proxies.attach)
    with cluster.connect() as first, cluster.connect() as second:
        filled(first, "live-table", 1)
        filled(first, "next-table", 2)

        def lose(request: bytes) -> None:
            if b"live-table" in request:
                proxies.on_request = lambda _: None
                swap(second)
                raise ConnectionResetError

        proxies.on_request = lose
        swap(first)
        assert live(second) == 1


@contextmanager
def on_another_machine(cluster: Cluster) -> Iterator[None]:
    """The cluster's commands then find no note of a change that is in doubt."""
    with (
        TemporaryDirectory() as home,
        patch.dict(cluster.environment, EMBEDPS_TOKEN=cluster.secret, XDG_STATE_HOME=home),
    ):
        yield


def swap_as_rival(cluster: Cluster) -> None:
    with on_another_machine(cluster):
        cluster.run("tables", "rename", "next-table", "live-table", "--swap")


def test_a_repeat_takes_no_rivals_swap_for_its_lost_one(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    cluster, lost = start_cluster(prepare=proxies.attach), []
    with cluster.connect() as first, cluster.connect() as second:
        filled(first, "live-table", 1)
        filled(first, "next-table", 2)

        def lose(request: bytes) -> None:
            if b"live-table" in request:
                lost.append(request)
                raise ConnectionResetError

        proxies.on_request = lose
        while not lost:
            with pytest.raises(embedps.ShardUnavailable):
                swap(first, 1)
        proxies.on_request = lambda _: None
        swap_as_rival(cluster)
        swap(first)
        assert live(second) == 1


def test_an_alter_that_was_seen_and_undone_is_not_made_again(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    cluster = start_cluster(prepare=proxies.attach)
    with cluster.connect() as first, cluster.connect() as second:
        ours, theirs, undone = first.table("t", 1), second.table("t"), []

        def undo() -> None:
            eventually(lambda: second.table("t").lifetime.max_rows == 100, "the first alter")
            theirs.alter(lifetime=Lifetime())
            theirs.load(np.ones((5000, 1)))
            undone.append(True)

        def stage(request: bytes) -> Callable[[], None] | None:
            if np.float32(0.123).tobytes() not in request:
                return None
            proxies.on_request = lambda _: None
            return undo

        proxies.on_request = stage
        with suppress(embedps.ShardUnavailable):
            ours.alter(optimizer=embedps.SGD(lr=0.123), lifetime=Lifetime(max_rows=100), timeout=PATIENCE_S)
        eventually(lambda: undone, "the second alter")
        assert (second.table("t").lifetime.max_rows, theirs.stats()["rows"]) == (None, 5000)


def swap_and_time_out(cluster: Cluster, client: embedps.Client) -> None:
    (other,) = (it for it in cluster.nodes if it is not cluster.catalog_leader())
    filled(client, "live-table", 1)
    new = filled(client, "next-table", 2)
    other.pause()
    while client.tables()["live-table"].seed != new.seed:
        with pytest.raises(embedps.ShardUnavailable):
            swap(client, 1)
    other.resume()


def test_a_new_client_completes_the_swap_of_one_that_is_still_open(start_cluster: StartCluster) -> None:
    cluster = start_cluster(2, replicas=1)
    with cluster.connect() as first, cluster.connect() as second:
        swap_and_time_out(cluster, first)
        for client, expected in (second, 2), (first, 1):
            swap(client)
            assert live(second) == expected


@pytest.mark.parametrize("restarts", [False, True])
def test_a_repeat_does_not_redo_a_swap_that_a_rival_has_undone(
    start_cluster: StartCluster, restarts: bool
) -> None:
    cluster = start_cluster(2, replicas=1)
    with cluster.connect() as first, cluster.connect() as second:
        swap_and_time_out(cluster, first)
        swap_as_rival(cluster)
        if restarts:
            (catalog := cluster.catalog_leader()).stop()
            catalog.start()
        swap(first)
        assert live(second) == 1


@pytest.mark.parametrize("meanwhile", ["nothing", "other swaps", "its own drop", "another's drop"])
def test_a_swap_that_timed_out_is_completed_once_and_swallows_no_other(
    start_cluster: StartCluster, meanwhile: str
) -> None:
    cluster = start_cluster(2, replicas=1)
    with cluster.connect() as client, cluster.connect() as builder:
        swap_and_time_out(cluster, client)
        if meanwhile == "other swaps":
            for _ in range(2):
                client.rename_table("live-table", "next-table", swap=True)
        elif meanwhile != "nothing":
            (client if meanwhile == "its own drop" else builder).drop_table("next-table")
            filled(builder, "next-table", 3)
            elapse(0.2, "the bound on a pull's staleness")
        if meanwhile == "another's drop":
            for _ in range(2):
                with pytest.raises(embedps.Error, match="has changed nothing"):
                    swap(client)
            assert live(client) == 2
            meant = client.table("next-table")
            for _ in range(2):
                client.rename_table(meant, "live-table", swap=True)
        else:
            swap(client)
        assert live(client) == {"nothing": 2, "other swaps": 1}.get(meanwhile, 3)


@pytest.mark.isolated
def test_a_drop_does_not_return_while_a_shard_still_serves_the_table(start_cluster: StartCluster) -> None:
    network = Network()
    cluster = start_cluster(6, shards=2, prepare=network.attach)
    status = cluster.wait_settled()
    catalog = set(status["catalog"]["replicas"])
    apart = next(it["replicas"] for it in status["shards"] if len(catalog & set(it["replicas"])) < 2)
    with cluster.connect() as client:
        filled(client, "t", 100)
        network.cut([cluster.node(address) for address in apart])
        client.tables(PATIENCE_S)
        with pytest.raises(embedps.ShardUnavailable):
            client.drop_table("t", timeout=10)
        assert not client.tables(PATIENCE_S)


def test_a_rename_that_a_swap_overtakes_still_happens(start_cluster: StartCluster, proxies: Proxies) -> None:
    """The swap gives its table the new name as a reserved one, which must not pass for the rename."""
    cluster = start_cluster(prepare=proxies.attach)
    with cluster.connect() as client, cluster.connect() as rival:
        rival.rename_table(rival.table("archive", 1).name, "live")
        rival.table("next", 1)

        def swap_first(request: bytes) -> None:
            if b"archive" in request:
                proxies.on_request = lambda _: None
                with suppress(embedps.TableNotFound):
                    rival.rename_table("next", "live", swap=True)

        proxies.on_request = swap_first
        with suppress(embedps.ShardUnavailable):
            client.rename_table("next", "archive")
            assert "archive" in client.tables()


@pytest.mark.parametrize("replaced", ["neither", "live", "both"])
def test_the_repeat_of_a_swap_leaves_other_tables_alone(start_cluster: StartCluster, replaced: str) -> None:
    """Table 2 goes live, though the call raises. Another client then releases table 3."""
    cluster = start_cluster(2, replicas=1)
    with cluster.connect() as client, cluster.connect() as builder:
        swap_and_time_out(cluster, client)
        if replaced == "neither":
            swap(client)
            assert live(builder) == 2
            return
        builder.drop_table("next-table")
        filled(builder, "next-table", 3)
        swap(builder)
        if replaced == "both":
            builder.drop_table("next-table")
            filled(builder, "next-table", 4)
        with pytest.raises(embedps.Error, match="has changed nothing"):
            swap(client)
        assert live(builder) == 3


def lose_answers(
    proxies: Proxies, marker: bytes, call: Callable[[float], None], has_happened: Callable[[], bool]
) -> None:
    """Makes the call until it has taken effect. Requests with the marker get no answer."""

    def lose() -> None:
        raise ConnectionResetError

    proxies.on_request = lambda request: lose if marker in request else None
    while not has_happened():
        with pytest.raises(embedps.ShardUnavailable):
            call(1)
    proxies.on_request = lambda _: None


@pytest.mark.parametrize("is_undone", [False, True], ids=["control", "undone"])
def test_the_repeat_of_an_alter_does_not_undo_a_later_one(
    start_cluster: StartCluster, proxies: Proxies, is_undone: bool
) -> None:
    cluster = start_cluster(prepare=proxies.attach)
    with cluster.connect() as first, cluster.connect() as second:
        ours, theirs = first.table("t", 1), second.table("t")

        def alter(timeout: float) -> None:
            ours.alter(optimizer=embedps.SGD(lr=0.123), lifetime=Lifetime(max_rows=100), timeout=timeout)

        def max_rows() -> int | None:
            return second.table("t", timeout=PATIENCE_S).lifetime.max_rows

        lose_answers(proxies, np.float32(0.123).tobytes(), alter, lambda: max_rows() == 100)
        if is_undone:
            theirs.alter(lifetime=Lifetime(), timeout=PATIENCE_S)
            with pytest.raises(embedps.Error, match="has changed nothing"):
                alter(PATIENCE_S)
            assert max_rows() is None
        alter(PATIENCE_S)
        assert max_rows() == 100


@pytest.mark.parametrize("namesake", ["none", "its own", "another's"])
def test_the_repeat_of_a_drop_spares_another_clients_namesake(
    start_cluster: StartCluster, proxies: Proxies, namesake: str
) -> None:
    cluster = start_cluster(prepare=proxies.attach)
    with cluster.connect() as cleaner, cluster.connect() as builder:
        # A request has the table's ID and then its version, which is the same number.
        number, encoded = filled(builder, "t", 1)._native.origin, b""
        while number:
            number, low = divmod(number, 128)
            encoded += bytes([low + 128 * (number > 0)])
        drop = partial(cleaner.drop_table, "t")
        lose_answers(proxies, 2 * encoded, drop, lambda: not builder.tables(PATIENCE_S))
        if namesake != "none":
            filled(cleaner if namesake == "its own" else builder, "t", 2)
        if namesake == "another's":
            with cluster.connect() as reconnected:
                for client in cleaner, cleaner, reconnected:
                    with pytest.raises(embedps.Error, match="has changed nothing"):
                        client.drop_table("t", PATIENCE_S)
            assert builder.table("t").pull([0]).item() == 2
        cleaner.drop_table(cleaner.table("t") if namesake == "another's" else "t", PATIENCE_S)
        assert not builder.tables()
        filled(builder, "t", 3)
        drop(PATIENCE_S)


def test_a_delayed_swap_spares_a_table_that_has_got_the_other_name(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    """The request is held up until its call has raised, and another client has released a table."""
    cluster, held, release = start_cluster(prepare=proxies.attach), threading.Event(), threading.Event()
    with cluster.connect() as first, cluster.connect() as second:
        for value, name in enumerate(["live-table", "next-table", "third"], 1):
            filled(second, name, value)

        def hold(request: bytes) -> Callable[[], None] | None:
            if b"live-table" not in request:
                return None
            held.set()
            release.wait(PATIENCE_S)
            return held.clear

        proxies.on_request = hold
        while not held.is_set():
            with pytest.raises(embedps.ShardUnavailable):
                swap(first, 1)
        proxies.on_request = lambda _: None
        second.rename_table("third", "live-table", swap=True, timeout=PATIENCE_S)
        release.set()
        eventually(lambda: not held.is_set(), "the answer to the late request")
        assert live(second) == 3


def run_until_it_shows(cluster: Cluster, command: list[str], has_happened: Callable[[], bool]) -> None:
    """The command fails, since a shard cannot confirm the change."""
    (other,) = (it for it in cluster.nodes if it is not cluster.catalog_leader())
    other.pause()
    while not has_happened():
        assert cluster.run(*command, "--timeout=1s", check=False).returncode
    other.resume()


def test_a_command_that_is_run_again_does_not_swap_back(start_cluster: StartCluster) -> None:
    command = ["tables", "rename", "next-table", "live-table", "--swap"]
    with (cluster := start_cluster(2, replicas=1)).connect() as client:
        filled(client, "live-table", 1)
        new = filled(client, "next-table", 2)
        run_until_it_shows(cluster, command, lambda: client.tables()["live-table"].seed == new.seed)
        for expected in 2, 1:
            cluster.run(*command)
            assert live(client) == expected


def test_a_command_that_is_run_again_drops_a_new_table_only_by_its_id(start_cluster: StartCluster) -> None:
    command = ["tables", "drop", "t"]
    with (cluster := start_cluster(2, replicas=1)).connect() as job:
        filled(job, "t", 1)
        run_until_it_shows(cluster, command, lambda: not job.tables())
        filled(job, "t", 2)
        for _ in range(2):
            (option,) = re.findall(r"--id \d+", cluster.run(*command, check=False).stderr)
        assert job.table("t").pull([0]).item() == 2
        cluster.run(*command, *option.split())
        filled(job, "t", 3)
        assert "nothing was changed" in cluster.run(*command, *option.split(), check=False).stderr
        cluster.run(*command)
        assert not job.tables()
