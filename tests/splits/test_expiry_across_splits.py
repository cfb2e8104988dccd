"""Expiry is late by at most an eighth plus two seconds and a wait of 12 s, also across splits."""

import subprocess
import time

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, PROGRAM, StartCluster
from waiting import elapse

TTL = 4
IDLE, BUSY = np.arange(3000), np.arange(10_000, 14_000)


@pytest.mark.heavy
@pytest.mark.parametrize("shards", [512, 4], ids=["to 512", "control"])
def test_rows_expire_in_time_during_a_split(start_cluster: StartCluster, shards: int) -> None:
    """Each new shard holds expiry back for 12 s anew, so it must sweep rows before it hands them on."""
    cluster = start_cluster(shards=2, init_arguments=["--durability", "memory"])
    with cluster.connect() as client:
        table = client.table("t", 2, lifetime=embedps.Lifetime(expire_after=TTL), timeout=PATIENCE_S)

        def train(seconds: float) -> None:
            """Every shard saves several pushes a second."""
            until = time.monotonic() + seconds
            while time.monotonic() < until:
                table.push(BUSY, np.ones((len(BUSY), 2), np.float32)).result(PATIENCE_S)
                elapse(0.2, "the pace of training")

        train(14)
        table.push(IDLE, np.ones((len(IDLE), 2), np.float32)).result(PATIENCE_S)
        with subprocess.Popen(
            [PROGRAM, "split", "--shards", str(shards)], env=cluster.environment
        ) as command:
            train(TTL * 9 / 8 + 2 + 12 + 2)
            command.kill()
        assert table.lookup(IDLE, PATIENCE_S)[1].sum() == 0
