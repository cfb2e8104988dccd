"""A follower's destination is restored from its own whole snapshot."""

from pathlib import Path
from typing import Any

import pytest

from cluster import PATIENCE_S, StartCluster
from test_follow import assert_level, count_up, follow  # noqa: F401


@pytest.mark.open_bug("A follower can refuse its own restored copy")
def test_a_follower_goes_on_after_its_copy_is_dropped_and_restored(
    start_cluster: StartCluster,
    follow: Any,  # noqa: F811
    tmp_path: Path,
) -> None:
    source, destination = (start_cluster(1, replicas=1) for _ in range(2))
    count_up(source)
    assert_level(follower := follow(source, destination), source, destination)
    follower.kill()
    with destination.connect() as client:
        client.snapshot(tmp_path / "backup").result(PATIENCE_S)
        client.drop_table("t")
        client.restore(tmp_path / "backup")
    count_up(source)
    assert_level(follow(source, destination), source, destination)
