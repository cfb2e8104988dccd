"""Whatever is altered, a follower spares trained rows, and is level only with an equal copy."""

import re
import signal
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually, pause
from test_follow import (
    IDS,
    Follow,
    Follower,
    assert_level,
    contents,
    count_up,
    follow,
    in_background,
    training,
)
from test_follow_mistakes import Pair, pair
from test_rollbacks import reboot_onto, save
from waiting import elapse

__all__ = ["follow", "pair"]  # fixtures

ROW = np.array([[100, 0.25]], np.float32)


def train(table: embedps.Table) -> None:
    ids = np.arange(2 * len(IDS))
    table.push(ids, np.full((len(ids), 4), -1e6, np.float32)).result(PATIENCE_S)


def advice(follower: Follower) -> list[str]:
    """The options with which it says that it would take the table over."""
    version = re.findall(r'--overwrite "t" --overwrite-version (\d+)', follower.error())[-1]
    return ["--overwrite", "t", "--overwrite-version", version]


@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
@pytest.mark.parametrize("by", ["alter", "set_lr", "set_lr and back"])
def test_a_follower_spares_a_copy_that_was_trained_during_an_outage(
    pair: Pair, follow: Follow, by: str, restarts: bool
) -> None:
    source, destination = pair
    count_up(source)
    (follower := follow(source, destination)).wait_until_level()
    source.nodes[0].kill()
    if restarts:
        follower.kill()
    with destination.connect() as client:
        table = client.table("t")
        if by == "alter":
            table.alter(optimizer=embedps.SGD(lr=1.0))
        else:
            table.set_lr(1.0)
        train(table)
        if by.endswith("back"):
            table.set_lr(0.0)
    trained = contents(destination)
    source.start()
    source.wait_healthy()
    if restarts:
        follower = follow(source, destination)
    options = advice(follower)
    assert contents(destination) == trained
    assert_level(follow(source, destination, *options), source, destination)


def test_rows_that_are_under_way_do_not_land_on_a_trained_copy(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    count_up(source)
    (follower := follow(source, destination)).wait_until_level()
    with in_background(training(source)), destination.connect() as client:
        # The follower is left with a push that it must send again, and with more rows behind that.
        destination.nodes[0].kill()
        elapse(0.5, "the length of the outage before the follower hangs")
        pause(follower.process)
        destination.start()
        table = client.table("t", timeout=PATIENCE_S)
        table.set_lr(1.0, timeout=PATIENCE_S)
        train(table)
        trained = contents(destination)
        follower.process.send_signal(signal.SIGCONT)
        assert '--overwrite "t"' in follower.error()
    assert contents(destination) == trained


@pytest.mark.parametrize("runs", [True, False], ids=["running", "stopped"])
def test_rows_that_a_copy_has_evicted_are_copied_again(pair: Pair, follow: Follow, runs: bool) -> None:
    source, destination = pair
    count_up(source)
    (follower := follow(source, destination)).wait_until_level()
    if not runs:
        follower.kill()
    destination.run("tables", "alter", "t", "--max-rows", "1000", "--evict-at-random")
    eventually(lambda: len(contents(destination)) < len(IDS), "the copy to evict")
    if runs:
        assert "evicts rows" in follower.error()
    destination.run("tables", "alter", "t", "--max-rows", "none")
    assert_level(follow(source, destination), source, destination)


def test_a_copy_with_admission_gets_every_row(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    count_up(source)
    (follower := follow(source, destination)).wait_until_level()
    with destination.connect() as client:
        client.table("t").alter(lifetime=embedps.Lifetime(admit_after=5))
    count_up(source, IDS + len(IDS))
    assert_level(follower, source, destination)


def test_a_copy_stops_rounding_when_its_source_does(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    with source.connect() as client:
        table = client.table("t", 2, wire="int8")
        (follower := follow(source, destination)).wait_until_level()
        table.alter(wire="float32")
        table.assign([7], ROW).result(PATIENCE_S)

    def is_exact() -> bool:
        with destination.connect() as server:
            return server.table("t").pull([7]).tolist() == ROW.tolist()

    eventually(is_exact, "the copy to stop rounding")
    assert_level(follower, source, destination)


@pytest.mark.parametrize("altered", ["source", "copy"])
def test_a_copy_that_rounds_gets_its_rows_but_is_not_level(
    pair: Pair, follow: Follow, tmp_path: Path, altered: str
) -> None:
    source, destination = pair
    (token := tmp_path / "token").write_text(destination.run("token", "--role", "train").stdout)
    with source.connect() as client:
        table = client.table("t", 2, wire="int8" if altered == "source" else "float32")
        (follower := follow(source, destination, "--to-token-file", str(token))).wait_until_level()
        cluster, wire = (source, "float32") if altered == "source" else (destination, "int8")
        cluster.run("tables", "alter", "t", "--wire", wire)
        eventually(lambda: 'tables alter "t" --wire float32' in follower.log.read_text(), "the advice")
        table.assign([7], ROW).result(PATIENCE_S)
    eventually(lambda: contents(destination) == contents(source), "the row")
    assert follower.metric("lag_seconds") == np.inf
    destination.run("tables", "alter", "t", "--wire", "float32")
    assert_level(follower, source, destination)


def test_a_follower_keeps_to_the_name_when_a_rollback_undoes_a_swap(
    start_cluster: StartCluster, follow: Follow
) -> None:
    source, destination = start_cluster(shards=2), start_cluster(1, replicas=1)
    with source.connect() as client:
        client.table("t", dim=1).load(np.full((10, 1), 1))
        client.table("trial", dim=1).load(np.full((10, 1), 2))
    volumes = save(source.nodes)
    source.run("tables", "rename", "trial", "t", "--swap")
    follow(source, destination, "t").wait_until_level()
    for node in source.nodes:
        node.stop()
    reboot_onto(volumes)
    eventually(lambda: source.status()["catalog"]["halted"], "the follower to show the rollback")
    source.run("recover", "--force", "all", "--yes")
    eventually(lambda: contents(destination) == {key: [1.0] for key in range(10)}, "the first table's rows")


@pytest.mark.parametrize(("last_rate", "drops_records"), [(0.0, False), (1.0, False), (1.0, True)])
def test_no_command_that_took_a_table_over_does_so_again_once_it_is_trained(
    pair: Pair, follow: Follow, last_rate: float, drops_records: bool
) -> None:
    source, destination = pair
    for cluster in pair:
        count_up(cluster)
    options = ["--overwrite", "t"]
    for _ in range(2):
        assert_level(follower := follow(source, destination, *options), source, destination)
        follower.kill()
        with pytest.raises(embedps.PushError, match="is a follower's copy"), destination.connect() as client:
            train(client.table("t"))
        with destination.connect() as client:
            (table := client.table("t")).set_lr(1.0)
            train(table)
            table.set_lr(last_rate)
            if drops_records:
                client.drop_table("_follow")
        trained = contents(destination)
        options = advice(follow(source, destination, *options))
        assert contents(destination) == trained


def test_an_exact_table_replaces_a_copy_that_was_altered_to_round(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    with source.connect() as client, destination.connect() as server:
        table = client.table("t", 2, wire="int8")
        follow(source, destination).wait_until_level()
        table.alter(wire="bfloat16")
        eventually(lambda: server.table("t").wire == "bfloat16", "the copy to be altered")
        client.table("exact", 2, seed=table.seed).load(ROW + 0.001)
        client.rename_table("exact", "t", swap=True)
        eventually(lambda: server.table("t").wire == "float32", "the copy to be replaced")
        assert server.table("t").pull([0]).tolist() == (ROW + 0.001).tolist()


def test_the_lag_counts_from_a_swap_until_the_copy_has_the_new_table(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    with source.connect() as client, destination.connect() as server:
        client.table("t", 1, seed=0)
        (follower := follow(source, destination, "t")).wait_until_level()
        for version in range(1, 5):
            client.table("next", 1, seed=0).load(np.full((1, 1), version))
            client.rename_table("next", "t", swap=True)
            follower.wait_until_level()
            assert server.table("t").pull([0]).item() == version


def test_a_follower_keeps_a_once_trained_copy_whose_wire_it_alters(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    with source.connect() as client, destination.connect() as server:
        table = client.table("t", 2, wire="int8")
        (follower := follow(source, destination)).wait_until_level()
        follower.kill()
        server.table("t").set_lr(1.0)
        (follower := follow(source, destination, *advice(follow(source, destination)))).wait_until_level()
        follower.kill()
        table.alter(wire="float32")
        table.assign([7], ROW).result(PATIENCE_S)
    assert_level(follow(source, destination), source, destination)
