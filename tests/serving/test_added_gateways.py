"""Callers find a gateway that is added, since their connections to the others do not last."""

import subprocess
import time
from pathlib import Path

import numpy as np

from gateway import start_gateway
from grpc_calls import Channel, lookup
from web import needs


def test_a_caller_is_asked_to_connect_anew_and_none_of_its_calls_fails(start_cluster):
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client:
        client.table("t", 2).load(np.ones((10, 2), np.float32))
    with (
        start_gateway(cluster.environment, "--anonymous", "--max-connection-age=1s") as gateway,
        gateway.ranker() as ranker,
    ):
        ranker.lookup({"t": [1]})
        with Channel(gateway.address) as channel:
            stream = 1
            while (outcome := channel.sendall(lookup(stream, "t")) or channel.outcome(stream)) == "rows":
                stream += 2
            assert outcome == "GOAWAY "
        end = time.monotonic() + 4
        while time.monotonic() < end:
            assert ranker.lookup({"t": [1]})[0][0].all()


def test_a_gateway_lets_as_many_callers_wait_as_a_node(start_cluster):
    cluster = start_cluster(1, replicas=1)

    def backlog(address):
        command = [needs("ss"), "-Hltn", "src", address]
        return int(subprocess.run(command, capture_output=True, check=True).stdout.split()[2])

    most = min(4096, int(Path("/proc/sys/net/core/somaxconn").read_text()))
    with start_gateway(cluster.environment) as gateway:
        assert backlog(gateway.address) == backlog(cluster.nodes[0].address) == most
