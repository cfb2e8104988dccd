"""Pulls that find the line full wait at the workers, and get their turn."""

import json
from contextlib import ExitStack

import pytest

from capped_links import limit_links
from cluster import PATIENCE_S, StartCluster
from crowds import script
from network import Network

# 600 workers, with answers of 0.8 MB. The link carries one for each in about 13 s.
JOBS, MEGABITS = 3, 300

WORKERS = """
import json, os, sys, threading, time, numpy as np, embedps
tables = [embedps.connect(timeout=90).table("t", timeout=90) for _ in range(200)]
pulls, errors = [0] * len(tables), []
def work(nth, end):
    while time.monotonic() < end:
        try:
            tables[nth].pull(np.arange(50_000))
            pulls[nth] += 1
        except embedps.ShardUnavailable as error:
            errors.append(str(error))
print("ready")
sys.stdin.readline()
end = time.monotonic() + 60
threads = [threading.Thread(target=work, args=(nth, end), daemon=True) for nth in range(len(tables))]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join(max(0, end - time.monotonic()))
print(json.dumps([pulls, errors]))
os._exit(0)
"""


@pytest.mark.isolated
def test_no_worker_starves_when_the_line_is_full(start_cluster: StartCluster) -> None:
    cluster = start_cluster(
        1, shards=1, replicas=1, serve_arguments=["--memory-limit", "1GiB"], prepare=Network().attach
    )
    with ExitStack() as closing:
        closing.enter_context(cluster.connect()).table("t", dim=4, timeout=PATIENCE_S)
        jobs = [closing.enter_context(script(WORKERS, cluster.environment)) for _ in range(JOBS)]
        assert all(job.stdout.readline() for job in jobs)
        limit_links(cluster, MEGABITS)
        for job in jobs:
            print(file=job.stdin, flush=True)
        results = [json.loads(job.stdout.readline()) for job in jobs]
    pulls, errors = sorted(n for it in results for n in it[0]), [error for it in results for error in it[1]]
    assert not errors and 4 * pulls[0] >= pulls[-1], (
        f"{len(errors)} pulls with the default timeout failed at a shard that served {sum(pulls)} others; "
        f"equal workers got from {pulls[0]} to {pulls[-1]} answers. {errors[:1]}"
    )
