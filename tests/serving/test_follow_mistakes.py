"""A follower that is pointed at the wrong table leaves its rows alone."""

from pathlib import Path

import numpy as np
import pytest

from cluster import Cluster, StartCluster, eventually
from test_follow import IDS, Follow, assert_level, contents, count_up, follow

__all__ = ["follow"]  # a fixture

Pair = tuple[Cluster, Cluster]


@pytest.fixture
def pair(start_cluster: StartCluster) -> Pair:
    return start_cluster(1, replicas=1), start_cluster(1, shards=7, replicas=1)


@pytest.mark.parametrize("names", [[], ["t"]], ids=["all", "named"])
@pytest.mark.parametrize("dim", [4, 5], ids=["alike", "another dim"])
def test_swapped_addresses_at_the_first_start_cost_no_row(
    pair: Pair, follow: Follow, names: list[str], dim: int
) -> None:
    serving, training = pair
    count_up(training, IDS[:1])
    with serving.connect() as client:
        client.table("t", dim)
    said = follow(serving, training, *names).error()
    assert "swapped" in said and '--overwrite "t"' in said and "drop it" not in said
    assert contents(training) == {0: [1.0] * 4}
    with training.connect() as client:
        assert list(client.tables()) == ["t"]


def test_a_table_that_appears_later_takes_no_rows_of_its_namesake(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    count_up(destination)
    own = contents(destination)
    with source.connect() as client:
        other = client.table("other", 1)
        follower = follow(source, destination)
        follower.wait_until_level("other")
        client.table("t", 4)
        eventually(lambda: "--overwrite" in follower.log.read_text(), "the complaint")
        other.load(np.ones((9, 1)))
    assert_level(follower, source, destination, "other")
    assert contents(destination) == own


def test_a_copy_that_an_import_has_seeded_needs_overwrite_once(
    pair: Pair, follow: Follow, tmp_path: Path
) -> None:
    source, destination = pair
    count_up(source)
    source.run("export", "t", export := str(tmp_path / "export"))
    destination.run("import", export)
    with source.connect() as client:
        client.table("t").delete(IDS[::2])
    assert "--overwrite" in follow(source, destination, "--overwrite", "another").error()
    for arguments in ["--overwrite", "t"], []:
        count_up(source, IDS[:100])
        assert_level(follower := follow(source, destination, *arguments), source, destination)
        follower.kill()


def test_the_record_of_a_dropped_copy_does_not_vouch_for_a_new_table(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    count_up(source)
    (follower := follow(source, destination)).wait_until_level()
    follower.kill()
    destination.run("tables", "drop", "t")
    count_up(destination, IDS + len(IDS))
    own = contents(destination)
    assert "--overwrite" in follow(source, destination).error()
    assert contents(destination) == own


def test_swapped_addresses_take_no_table_that_is_about_to_be_trained(pair: Pair, follow: Follow) -> None:
    serving, training = pair
    count_up(serving)
    with training.connect() as client:
        client.table("t", 4)
    said = follow(serving, training).error()
    assert "swapped" in said and '--overwrite "t"' in said
    assert contents(training) == {}


def test_a_table_that_cannot_be_copied_does_not_stop_a_restarted_follower(pair: Pair, follow: Follow) -> None:
    source, destination = pair
    count_up(source)
    (follower := follow(source, destination)).wait_until_level()
    follower.kill()
    for value, cluster in enumerate(pair):
        with cluster.connect() as client:
            client.table("scratch", dim=1).load(np.full((1, 1), value))
    count_up(source)
    assert_level(follow(source, destination), source, destination)
    assert contents(destination, "scratch") == {0: [1.0]}


def test_followers_of_two_teams_do_not_fence_each_other(pair: Pair, follow: Follow, tmp_path: Path) -> None:
    source, destination = pair
    followers = {}
    with source.connect() as client:
        for team in "ads.", "feed.":
            client.table(f"{team}t", 2)
            token = tmp_path / team
            token.write_text(source.run("token", "--role", "read", "--prefix", team).stdout)
            followers[team] = follow(source, destination, "--from-token-file", str(token))
            followers[team].wait_until_level(f"{team}t")
        for team, follower in followers.items():
            client.table(f"{team}new", 2).load(np.ones((3, 2)))
            assert_level(follower, source, destination, f"{team}new")
