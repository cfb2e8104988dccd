"""`EmbedpsOverloaded` fires when checkpoints lag behind the log, so that workers wait."""

import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import yaml

from cluster import PATIENCE_S, ROOT, StartCluster
from slow_disks import delayed
from test_regrowth import impatient
from waiting import elapse
from web import get, needs, open_http

RULES = ROOT / "deploy/prometheus/alerts.yml"
WORKERS, ROWS, STEP_S = 8, 100_000, 0.25
WARM_UP_S, WATCH_S = 25, 20


def scrape(urls: list[str]) -> dict[str, float]:
    series = {}
    for nth, url in enumerate(urls):
        for name, labels, value in re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", get(f"{url}/metrics")[1], re.M):
            labels = ",".join(filter(None, [f'job="embedps",instance="{nth}"', labels]))
            series[f"{name}{{{labels}}}"] = float(value)
    return series


def would_fire(folder: Path, before: dict[str, float], after: dict[str, float]) -> bool:
    """If the counters went on at that pace for a quarter of an hour."""
    series = []
    for name, value in after.items():
        per_minute = (value - before.get(name, 0)) * 60 / WATCH_S if "_total" in name else 0
        series.append({"series": name, "values": f"{value:f}+{per_minute:f}x15"})
    firing = {
        "expr": 'count(ALERTS{alertname="EmbedpsOverloaded", alertstate="firing"}) > bool 0',
        "eval_time": "15m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    story = {"interval": "1m", "input_series": series, "promql_expr_test": [firing]}
    (folder / "story.yml").write_text(yaml.safe_dump({"rule_files": [str(RULES)], "tests": [story]}))
    return subprocess.run([needs("promtool"), "test", "rules", folder / "story.yml"]).returncode == 0


def test_the_alert_fires_when_workers_wait(start_cluster: StartCluster, tmp_path: Path) -> None:
    """Each write of a checkpoint takes 0.25 s longer, on all nodes."""
    cluster = start_cluster(serve_arguments=["--memory-limit", "1GiB", "--log-limit", "32MiB"])
    urls, stopping, steps = open_http(cluster), threading.Event(), list[None]()
    with cluster.connect() as client:
        client.table("t", 64).load(np.ones((ROWS, 64), np.float32))

    def work(seed: int) -> None:
        with impatient(cluster) as client:
            table, random = client.table("t"), np.random.default_rng(seed)
            while not stopping.wait(STEP_S):
                table.push(random.integers(ROWS, size=2000), np.ones((2000, 64), np.float32), PATIENCE_S)
                steps.append(None)

    with ThreadPoolExecutor(WORKERS) as pool, ExitStack() as faults:
        faults.callback(stopping.set)
        for node in cluster.nodes:
            faults.enter_context(delayed(node, "checkpoints", "pwrite64,write,pwritev,writev", 0.25))
        workers = [pool.submit(work, seed) for seed in range(WORKERS)]
        elapse(WARM_UP_S, "the workers' warm-up")
        before, first_step = scrape(urls), len(steps)
        elapse(WATCH_S, "the span over which the alert is judged")
        after, pace = scrape(urls), (len(steps) - first_step) * STEP_S / WORKERS / WATCH_S
    for worker in workers:
        worker.result()
    assert pace > 0.5 or would_fire(tmp_path, before, after), (
        f"workers run at {pace:.0%} of their pace, with no alert"
    )
