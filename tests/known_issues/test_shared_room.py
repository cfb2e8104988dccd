"""What another local user, or another team's token, can do to a cluster."""

import os
import time

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from intruder import AS_TRAINER
from raw import Raw, frame, var
from tallies import connected, count, error_of, tally
from test_security import SECRET


def team(cluster: Cluster, use: pytest.MonkeyPatch, prefix: str) -> None:
    """The next clients belong to this team."""
    use.setenv("EMBEDPS_TOKEN", cluster.run("token", "--role", "train", "--prefix", prefix).stdout.strip())


@pytest.mark.open_bug("A team's token can get round its quota and the cluster's limits", always=False)
@pytest.mark.parametrize("names", [10, 10**6], ids=["control", "many"])
def test_a_teams_writers_leave_room_for_another_teams(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, names: int
) -> None:
    """It takes new names until it is refused. A small node has room for fewer."""
    cluster = start_cluster(
        1, replicas=1, shards=16, token=SECRET, serve_arguments=["--memory-limit", "64MiB"]
    )
    team(cluster, monkeypatch, "ads.")
    deadline = time.monotonic() + PATIENCE_S
    for made in range(names):
        assert time.monotonic() < deadline, f"only {made} names were taken"
        if error_of(lambda: embedps.connect(cluster.address, writer=f"ads.{made:0100}").close()):  # noqa: B023
            break
    team(cluster, monkeypatch, "feed.")
    error = error_of(lambda: embedps.connect(cluster.address, writer=f"feed.{0:0100}").close())
    assert error is None, f"after {made} writers of one team, another is told: {error}"


@pytest.mark.open_bug("A team's token can get round its quota and the cluster's limits", always=False)
@pytest.mark.parametrize("sessions", [0, 2000], ids=["control", "many"])
def test_a_teams_sessions_leave_no_push_of_another_team_in_doubt(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, sessions: int
) -> None:
    """It opens so many between two pushes of the other team. A small node has room for fewer."""
    cluster = start_cluster(
        1, replicas=1, shards=256, token=SECRET, serve_arguments=["--memory-limit", "64MiB"]
    )
    team(cluster, monkeypatch, "ads.")
    with Raw(cluster.nodes[0], os.environ["EMBEDPS_TOKEN"], AS_TRAINER) as ads:
        team(cluster, monkeypatch, "feed.")
        with connected(cluster) as feed:
            count(table := feed.table("feed.videos", 1), ids := np.arange(5000)).result(PATIENCE_S)
            for key in range(sessions):
                ads.ask(frame(var(2, 0, key), shards=256))
            error = error_of(lambda: count(table, ids).result(PATIENCE_S))
            assert error is None, f"the next push is in doubt on shards {getattr(error, 'in_doubt', error)}"
            assert tally(table.pull(ids)) == {2: len(ids)}
