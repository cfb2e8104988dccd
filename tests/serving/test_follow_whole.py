"""A follower's copy appears whole, is replaced whole, and goes with its source. No other table is touched."""

from pathlib import Path
from threading import Event
from types import SimpleNamespace

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from test_follow import IDS, Follow, assert_level, contents, count_up, follow, going_back, in_background
from test_follow_mistakes import Pair, pair
from test_rollbacks import reboot_onto, save

__all__ = ["follow", "pair"]  # fixtures

MANY = np.arange(200_000)


def names(cluster: Cluster) -> set[str]:
    with cluster.connect() as client:
        return set(client.tables()) - {"_follow"}


def train_token(cluster: Cluster, folder: Path) -> list[str]:
    (token := folder / "token").write_text(cluster.run("token", "--role", "train").stdout)
    return ["--to-token-file", str(token)]


@pytest.mark.parametrize("kills", [0, 2], ids=["undisturbed", "killed"])
def test_lookups_find_a_whole_copy_or_none(pair: Pair, follow: Follow, tmp_path: Path, kills: int) -> None:
    """The first copy, and then that of a wider table which is swapped in. A train token is enough."""
    source, destination = pair
    arguments, seen = ["t", *train_token(destination, tmp_path)], set()

    def serve(stop: Event) -> None:
        with destination.connect() as client:
            while not stop.wait(0.005):
                try:
                    rows, found = client.table("t").lookup(MANY[::100], timeout=PATIENCE_S)
                except embedps.TableNotFound:
                    assert not seen or client.table("t"), "the name was free for a while"
                    continue
                assert found.all(), "trained IDs were not found"
                assert (rows[:, 0] == rows.shape[1]).all(), "the rows are of two tables"
                seen.add(rows.shape[1])

    with source.connect() as trainer, in_background(serve):
        trainer.table("t", 32).load(np.full((len(MANY), 32), 32, np.float32))
        trainer.table("wide", 64).load(np.full((len(MANY), 64), 64, np.float32))
        follower = follow(source, destination, *arguments)
        for dim in 32, 64:
            for _ in range(kills):
                eventually(lambda d=dim, f=follower: d in seen or f.metric("rows_total") > 0, "some rows")
                follower.kill()
                follower = follow(source, destination, *arguments)
            eventually(lambda d=dim: d in seen, f"the copy of width {dim}")
            if dim == 32:
                if kills:
                    follower.kill()
                trainer.rename_table("wide", "t", swap=True)
                if kills:
                    follower = follow(source, destination, *arguments)
        trainer.table("t").delete(MANY[1::100]).result(PATIENCE_S)
    assert_level(follower, source, destination)
    assert names(destination) == {"t"}


@pytest.mark.parametrize("runs", [True, False], ids=["running", "stopped"])
def test_only_a_followers_own_copy_goes_with_its_source(
    pair: Pair, follow: Follow, start_cluster: StartCluster, tmp_path: Path, runs: bool
) -> None:
    source, destination = pair
    other, arguments = start_cluster(1, replicas=1), ["--prefix", "a.", *train_token(destination, tmp_path)]
    kept = {"a.stays", "a.renamed", "a.trained", "a.premade", "a.recreated", "b.outside"}
    with source.connect() as trainer, destination.connect() as server, other.connect() as stranger:
        for name in *kept, "a.dropped":
            trainer.table(name, 4).load(np.ones((9, 4)))
        server.table(
            "a.premade",
            4,
            optimizer=embedps.SGD(0.0),
            init=embedps.Zeros(),
            seed=trainer.table("a.premade").seed,
        )
        stranger.table("a.foreign", 4)
        for cluster, name in (other, "a.foreign"), (source, "b.outside"):
            (follower := follow(cluster, destination, name)).wait_until_level(name)
            follower.kill()
        follower = follow(source, destination, *arguments)
        for name in {*kept, "a.dropped"} - {"b.outside"}:
            follower.wait_until_level(name)
        follower.kill()
        server.table("a.trained").set_lr(1.0)
        server.drop_table("a.recreated")
        server.table("a.recreated", 4, optimizer=embedps.SGD(0.0)).load(np.ones((9, 4)))
        if runs:
            follower = follow(source, destination, *arguments)
        for name in kept - {"a.stays", "a.renamed"}:
            trainer.drop_table(name)
        trainer.rename_table("a.renamed", "b.renamed")
        trainer.drop_table("a.dropped")
        if not runs:
            follower = follow(source, destination, *arguments)
        eventually(lambda: "a.dropped" not in names(destination), "the copy to go")
        # By the time that a later one has gone too, all the others have been judged.
        trainer.drop_table("a.stays")
        eventually(lambda: "a.stays" not in names(destination), "the last copy to go")
    assert names(destination) == {*kept, "a.foreign"} - {"a.stays"}


@pytest.mark.parametrize(
    ("has_team_token", "is_restored"),
    [(False, False), (True, False), (True, True)],
    ids=["secret", "team", "team, restored"],
)
def test_a_copy_outlives_a_rename_of_its_source_and_shows_as_behind(
    pair: Pair, follow: Follow, tmp_path: Path, has_team_token: bool, is_restored: bool
) -> None:
    """The new name is outside the prefix, so to the team's token the table looks dropped."""
    source, destination = pair
    (token := tmp_path / "token").write_text(source.run("token", "--role", "read", "--prefix", "a.").stdout)
    arguments = ["--from-token-file", str(token)] if has_team_token else ["--prefix", "a."]
    with source.connect() as trainer:
        trainer.table("a.t", 1).load(np.ones((1, 1)))
        (follower := follow(source, destination, *arguments)).wait_until_level("a.t")
        if is_restored:
            source.run("snapshot", backup := str(tmp_path / "backup"))
            source.run("restore", backup)
            follower.wait_until_level("a.t")
            follower.kill()
            source.run("restore", backup)
        trainer.rename_table("a.t", "b.t")
        if is_restored:
            follower = follow(source, destination, *arguments)
        eventually(lambda: "stays at --to" in follower.log.read_text(), "the follower to keep it")
        assert contents(destination, "a.t") == {0: [1.0]} and follower.metric("lag_seconds", "a.t") == np.inf
        trainer.drop_table("b.t")
    eventually(lambda: not names(destination), "the copy to go")


def test_a_copy_stays_if_its_sources_disks_go_back_unnoticed(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    volumes = save(source.nodes)
    count_up(source)
    (follower := follow(source, destination)).wait_until_level()
    follower.kill()
    source.nodes[0].stop()
    reboot_onto(volumes)
    source.wait_healthy()
    follower = follow(source, destination)
    eventually(lambda: "may be the last copy" in follower.log.read_text(), "the follower to keep it")
    assert len(contents(destination)) == len(IDS)


def test_a_table_under_a_quota_leaves_no_draft(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    destination.run("quota", "ads.", "1MiB")
    with source.connect() as trainer:
        trainer.table("ads.t", 4).load(np.ones((9, 4)))
    assert 'under the quota for "ads."' in follow(source, destination).error()
    assert not names(destination)


def test_copies_come_and_go_while_the_nodes_that_the_follower_was_given_are_down(
    start_cluster: StartCluster, follow: Follow
) -> None:
    source, destination = start_cluster(shards=1), start_cluster(shards=1)
    count_up(source)
    given = [SimpleNamespace(address=cluster.nodes[0].address) for cluster in (source, destination)]
    (follower := follow(*given)).wait_until_level()
    with source.connect() as trainer:
        for cluster in source, destination:
            cluster.nodes[0].kill()
        trainer.table("new", 1, timeout=PATIENCE_S)
        trainer.drop_table("t", PATIENCE_S)
    follower.wait_until_level("new")
    eventually(lambda: names(destination) == {"new"}, "the other copy to go")


def test_a_copy_stays_if_a_recover_has_lost_its_source(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    with going_back(source):
        count_up(source)
        (follower := follow(source, destination)).wait_until_level()
    eventually(lambda: "may be the last copy" in follower.log.read_text(), "the follower to keep it")
    assert len(contents(destination)) == len(IDS)
    count_up(source, IDS[:9])
    eventually(lambda: contents(destination) == contents(source), "the new table's rows")
    source.run("tables", "drop", "t")
    eventually(lambda: not names(destination), "the copy to go", 2 * PATIENCE_S)


def test_a_table_that_does_not_fit_stops_no_other(start_cluster: StartCluster, follow: Follow) -> None:
    source = start_cluster(1, replicas=1)
    destination = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    with source.connect() as trainer, destination.connect() as server:
        table = trainer.table("t", 64)
        table.load(np.ones((290_000, 64), np.float32))  # 60% of the room
        (follower := follow(source, destination)).wait_until_level()
        trainer.clone_table("t", "clone")
        eventually(lambda: "does not fit" in follower.log.read_text(), "the complaint")
        table.assign(IDS + 10**9, np.ones((len(IDS), 64), np.float32)).result(PATIENCE_S)
        eventually(lambda: server.table("t").lookup(IDS + 10**9)[1].all(), "the other table's new rows")
        assert "clone" not in names(destination) and follower.metric("lag_seconds", "clone") == np.inf
        trainer.drop_table("t")
        follower.wait_until_level("clone")
        assert server.table("clone").stats()["rows"] == 290_000 and names(destination) == {"clone"}


def test_followers_of_two_prefixes_take_their_own_tables(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    with source.connect() as trainer:
        trainer.table("exp.t", 2)
        followers = {it: follow(source, destination, "--prefix", it) for it in ("rank.", "ads.")}
        for name in "t", "":
            for prefix, follower in followers.items():
                trainer.table(prefix + name, 2).load(np.ones((3, 2)))
                assert_level(follower, source, destination, prefix + name)
    assert names(destination) == {"rank.t", "rank.", "ads.t", "ads."}


def test_a_copy_that_is_restored_in_place_is_still_replaced_and_dropped(
    pair: Pair, follow: Follow, tmp_path: Path
) -> None:
    source, destination = pair
    count_up(source)
    assert_level(follower := follow(source, destination), source, destination)
    follower.kill()
    with source.connect() as trainer, destination.connect() as server:
        server.snapshot(tmp_path / "backup").result(PATIENCE_S)
        server.restore(tmp_path / "backup", tables=["t"])
        assert_level(follow(source, destination, *train_token(destination, tmp_path)), source, destination)
        trainer.table("wide", 64)
        trainer.rename_table("wide", "t", swap=True)
        eventually(lambda: server.table("t").dim == 64, "the wider copy")
        trainer.drop_table("t")
    eventually(lambda: "t" not in names(destination), "the copy to go")
