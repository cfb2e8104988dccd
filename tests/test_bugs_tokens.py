"""What a token can still do to others. Each test asserts the right behaviour, and fails today."""

import time

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from intruder import AS_TRAINER, token
from raw import Raw, frame, var
from test_hostile_tokens import IDS, one_node


@pytest.mark.open_bug("A train token can stop a shard's expiry")
def test_offers_of_an_open_session_do_not_stop_expiry(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A train token opens a session, offers a push every 5 s, and never sends one.
    No push waits, so rows with `expire_after=2` must be gone long before 25 s have passed."""
    cluster = one_node(start_cluster, monkeypatch, 1024)
    with cluster.connect() as client, Raw(cluster.nodes[0], token(cluster, "train"), AS_TRAINER) as trainer:
        offer = frame(var(23, 0) + trainer.open_session(0) + var(0, 0, 100))
        table = client.table("t", 1, lifetime=embedps.Lifetime(expire_after=2))
        table.pull(IDS, PATIENCE_S)
        trainer.ask(offer)
        table.push(IDS, np.full((len(IDS), 1), -1, np.float32), PATIENCE_S).result(PATIENCE_S)
        for _ in range(5):
            trainer.ask(offer)
            time.sleep(5)
        assert not table.pull(IDS).any()
