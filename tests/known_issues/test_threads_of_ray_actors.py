"""The end of an actor's call leaves the failures of another thread to that thread."""

import pytest

from cluster import StartCluster
from test_ray_actors import one_machine as one_machine
from test_ray_actors import silent, start_trainers


@pytest.mark.heavy
@pytest.mark.open_bug("The last pushes of a thread that a Ray actor has started can be lost with exit code 0")
def test_a_call_fails_if_the_push_of_its_own_thread_is_refused(
    start_cluster: StartCluster, request: pytest.FixtureRequest
) -> None:
    cluster = start_cluster(1, replicas=1)
    request.getfixturevalue("one_machine")
    trainers = start_trainers(cluster.address)
    with cluster.connect() as client:
        client.drop_table("t")
    assert silent({kind: it.train_on_a_thread.remote() for kind, it in trainers.items()}) == []
