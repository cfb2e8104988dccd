"""Followers and gateways that keep running while an operator changes tables and clusters."""

import time
from pathlib import Path

import numpy as np
import pytest

from cluster import Cluster, StartCluster, eventually
from test_follow import Follow, Follower, contents, follow  # noqa: F401
from user_calls import push

# Followers and gateways look at the catalog every second.
NOTICE_S = 20


def claims_to_be_level(follower: Follower, table: str = "t") -> bool:
    """Whether it runs, and comes to report that the copy has all that the source had at this call."""
    began = time.monotonic() + 0.2
    while follower.process.poll() is None and (waited := time.monotonic() - began) < NOTICE_S:
        lags = [it for it in follower.metrics().splitlines() if f'lag_seconds{{table="{table}"}}' in it]
        if waited > 3 and lags and float(lags[0].split()[-1]) < waited - 3:
            return True
        time.sleep(0.05)
    return False


@pytest.mark.open_bug(
    "A follower's copy can differ from its source after an `alter`, with no lag shown", always=False
)
@pytest.mark.parametrize("first_wire", ["int8", pytest.param("float32", id="control-float32")])
def test_a_copy_stops_rounding_when_its_source_does(
    start_cluster: StartCluster,
    follow: Follow,  # noqa: F811
    first_wire: str,
) -> None:
    """The copy keeps the wire that its source once had, and the follower says nothing."""
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    row = np.array([[100, 0.25]], np.float32)
    with source.connect() as client:
        table = client.table("t", 2, wire=first_wire)
        (first := follow(source, destination, "t")).wait_until_level()
        table.alter(wire="float32")
        table.assign([7], row).result()
        assert table.pull([7]).tolist() == row.tolist()
    first.kill()
    follower = follow(source, destination, "t")
    if claims_to_be_level(follower) and "wire" not in follower.log.read_text():
        with destination.connect() as server:
            served = server.table("t").pull([7]).tolist()
        assert served == row.tolist(), "the copy serves rounded rows, though nobody asks for that any more"


def copied_rows(destination: Cluster) -> int:
    return len(contents(destination))


@pytest.mark.open_bug(
    "A follower's copy can differ from its source after an `alter`, with no lag shown", always=False
)
@pytest.mark.parametrize("then", ["left", "taken-back", "control-other-setting"])
def test_a_follower_notices_that_its_copy_has_evicted_rows(
    start_cluster: StartCluster,
    follow: Follow,  # noqa: F811
    then: str,
) -> None:
    """The lag stays near 0, and the rows do not return even with a new follower."""
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    with source.connect() as client:
        push(client.table("t", 2), np.arange(10_000))
    (follower := follow(source, destination, "t")).wait_until_level()
    setting = ["--max-gradient", "1"] if then.startswith("control") else ["--max-rows", "1000"]
    # To refuse this for a copy would be right too.
    if (
        destination.run("tables", "alter", "t", *setting, check=False).returncode == 0
        and "--max-rows" in setting
    ):
        eventually(lambda: copied_rows(destination) <= 1000, "the copy to evict")
    if then == "taken-back":
        destination.run("tables", "alter", "t", "--max-rows", "none", check=False)
        follower.kill()
        follower = follow(source, destination, "t")
    if claims_to_be_level(follower):
        assert copied_rows(destination) == 10_000, "the follower reports no lag, and the copy lacks rows"


@pytest.mark.open_bug("One table, or another team's follower, can stop a follower", always=False)
@pytest.mark.parametrize("teams", [["ads.", "feed."], pytest.param(["ads."], id="control-one-team")])
def test_followers_of_two_teams_do_not_fence_each_other(
    start_cluster: StartCluster,
    follow: Follow,  # noqa: F811
    tmp_path: Path,
    teams: list[str],
) -> None:
    """They share no table, and yet the first exits when its team creates one."""
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    followers = []
    with source.connect() as client, destination.connect() as server:
        for team in teams:
            push(client.table(f"{team}t", 2), [7])
            (token := tmp_path / team).write_text(
                source.run("token", "--role", "read", "--prefix", team).stdout
            )
            followers.append(follow(source, destination, "--from-token-file", str(token)))
            followers[-1].wait_until_level(f"{team}t")
        client.table("ads.new", 2)
        first = followers[0]
        eventually(
            lambda: first.process.poll() is not None or "ads.new" in server.tables(), "the new table's copy"
        )
        assert first.process.poll() is None, (
            f"the other team's follower has ended it: {first.log.read_text()}"
        )
