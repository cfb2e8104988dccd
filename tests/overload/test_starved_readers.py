"""Read tokens get their share of a node whose trainers' pulls wait in line."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest

import embedps
from capped_links import limit_links
from cluster import PATIENCE_S, Node, StartCluster
from crowds import script
from network import Network
from waiting import elapse

SECRET = "stress-secret-0123456789-0123456789"
SECONDS = 40

# The link carries one answer for every worker in about 9 s.
TRAINERS = """
import os, sys, threading, numpy as np, embedps
tables = [embedps.connect(timeout=90).table("t", timeout=90) for _ in range(150)]
def train(table):
    for _ in range(100):
        try:
            table.pull(np.arange(50_000))
        except embedps.Error:
            pass
print("ready")
sys.stdin.readline()
for table in tables:
    threading.Thread(target=train, args=(table,), daemon=True).start()
sys.stdin.read()
os._exit(0)
"""


def look_up(table: embedps.Table, end: float) -> tuple[int, list[str]]:
    answers, errors = 0, []
    while time.monotonic() < end:
        try:
            table.lookup(np.arange(10), timeout=30)
            answers += 1
        except embedps.ShardUnavailable as error:
            errors.append(str(error))
        time.sleep(0.1)
    return answers, errors


@pytest.mark.isolated
def test_lookups_go_on_while_trainers_fill_the_line(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("EMBEDPS_TOKEN", SECRET)
    network = Network()

    def prepare(node: Node) -> None:
        network.attach(node)
        node.arguments.remove("--insecure")

    arguments = ["--memory-limit", "1GiB"]
    cluster = start_cluster(3, shards=3, token=SECRET, serve_arguments=arguments, prepare=prepare)
    with ExitStack() as closing:
        closing.enter_context(cluster.connect()).table("t", dim=16, timeout=PATIENCE_S)
        tables = []
        for role in ("read", "train"):
            monkeypatch.setenv("EMBEDPS_TOKEN", cluster.run("token", "--role", role).stdout.strip())
            tables.append(closing.enter_context(cluster.connect()).table("t", timeout=PATIENCE_S))
        jobs = [closing.enter_context(script(TRAINERS, cluster.environment)) for _ in range(2)]
        assert all(job.stdout.readline() for job in jobs)
        limit_links(cluster, 300)
        for job in jobs:
            print(file=job.stdin, flush=True)
        elapse(5, "the load settles")
        end = time.monotonic() + SECONDS
        with ThreadPoolExecutor(2) as pool:
            (read, errors), (trained, _) = pool.map(lambda table: look_up(table, end), tables)
    print(f"read {read}, train {trained}, errors {len(errors)}")
    assert not errors and read >= trained / 4, (
        f"in {SECONDS} s a read token got {read} lookups of ten IDs and {len(errors)} errors, "
        f"while a train token beside it got {trained}. {errors[:1]}"
    )
