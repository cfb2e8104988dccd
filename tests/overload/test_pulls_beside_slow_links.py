"""Clients behind a slow link must not hold up the pulls of a worker on a fast one."""

import time
from contextlib import ExitStack

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Node, StartCluster
from crowds import connect_idle, far_host, script
from network import Network

SECRET = "stress-secret-0123456789-0123456789"
FAR_CLIENTS = 16
# They make a crowd.
IDLE_CLIENTS = 100
# An answer of 4 MB, as for one step of the default benchmark.
IDS = 16_000
# All far clients share this link.
LINK = "tbf rate 4mbit burst 32kb latency 1000ms"

FAR = """
import os, sys, threading, numpy as np, embedps
tables = [embedps.connect(timeout=90).table("t", timeout=90) for _ in range(int(sys.argv[1]))]
for table in tables:
    table.pull([1], 90)
print("ready")
sys.stdin.readline()
for pull in [table.prefetch(np.arange(int(sys.argv[2])), 120) for table in tables]:
    pull.exception()
os._exit(0)
"""


def longest_pull_s(table: embedps.Table, seconds: float) -> float:
    end, waits = time.monotonic() + seconds, []
    while (called := time.monotonic()) < end:
        table.pull(np.arange(100), PATIENCE_S)
        waits.append(time.monotonic() - called)
        time.sleep(0.02)
    return max(waits)


@pytest.mark.isolated
@pytest.mark.parametrize("role", ["read", "train"])
def test_clients_on_a_slow_link_hold_up_no_other_pull_in_a_crowd(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, role: str
) -> None:
    monkeypatch.setenv("EMBEDPS_TOKEN", SECRET)
    network = Network()

    def prepare(node: Node) -> None:
        network.attach(node)
        node.arguments.remove("--insecure")

    arguments = ["--memory-limit", "1GiB"]
    cluster = start_cluster(1, shards=1, replicas=1, token=SECRET, serve_arguments=arguments, prepare=prepare)
    environment = {
        **cluster.environment,
        "EMBEDPS_TOKEN": cluster.run("token", "--role", role).stdout.strip(),
    }
    with ExitStack() as closing:
        table = closing.enter_context(cluster.connect()).table("t", dim=64, timeout=PATIENCE_S)
        connect_idle(closing, cluster, "t", IDLE_CLIENTS)
        wrapper = closing.enter_context(far_host(LINK))
        far = closing.enter_context(script(FAR, environment, FAR_CLIENTS, IDS, wrapper=wrapper))
        assert far.stdin and far.stdout and far.stdout.readline()
        before_s = longest_pull_s(table, 5)
        print(file=far.stdin, flush=True)
        beside_s = longest_pull_s(table, 30)
        assert far.poll() is None, "the link was not slow"
    print(f"{before_s:.2f} s before, and {beside_s:.2f} s beside the far clients")
    # The node is all but idle, so this machine's speed plays no part.
    assert beside_s < 2 + 10 * before_s, (
        f"a pull of 100 rows over a fast link waited {beside_s:.1f} s for {FAR_CLIENTS} clients "
        f"on a slow one; before they asked, the longest took {before_s:.3f} s"
    )
