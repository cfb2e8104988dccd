"""One table that cannot be copied keeps a restarted follower from following any."""

import numpy as np
import pytest

from cluster import StartCluster, eventually
from test_follow import Follow, contents, count_up, follow

__all__ = ["follow"]  # a fixture


@pytest.mark.open_bug("One table, or another team's follower, can stop a follower", always=False)
@pytest.mark.parametrize("restarts", [True, False], ids=["restarted", "control-not-restarted"])
def test_a_later_table_that_cannot_be_copied_stops_no_others(
    start_cluster: StartCluster, follow: Follow, restarts: bool
) -> None:
    """Both clusters get a table `scratch` of their own while the follower runs."""
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    count_up(source)
    (follower := follow(source, destination)).wait_until_level()
    for cluster in destination, source:
        with cluster.connect() as client:
            client.table("scratch", dim=1).load(np.ones((3, 1)))
    eventually(lambda: "--overwrite" in follower.log.read_text(), "the complaint")
    if restarts:
        follower.kill()
        follower = follow(source, destination)
    count_up(source)

    def is_level() -> bool:
        assert follower.process.poll() is None, f"one table has stopped all: {follower.log.read_text()}"
        return contents(destination) == contents(source)

    eventually(is_level, "the copy of the sound table")
