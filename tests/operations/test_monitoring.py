"""A real Prometheus scrapes real nodes, and the shipped alerts and dashboard fit what it gets."""

import json
import re
import subprocess
import time
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import numpy as np
import pytest
import yaml

from cluster import ROOT, Cluster, StartCluster, eventually
from waiting import elapse
from web import free_address, get, needs, open_http

RULES = ROOT / "deploy/prometheus/alerts.yml"
DASHBOARD = ROOT / "deploy/grafana/dashboard.json"


def test_promtool_accepts_the_alerts_and_their_stories() -> None:
    subprocess.run([needs("promtool"), "check", "config", RULES.with_name("prometheus.yml")], check=True)
    subprocess.run([needs("promtool"), "test", "rules", RULES.with_name("alerts_test.yml")], check=True)


def test_every_alert_has_a_story_and_a_place_in_the_runbook() -> None:
    for alert in re.findall(r"alert: (\w+)", RULES.read_text()):
        assert f'"{alert}"' in RULES.with_name("alerts_test.yml").read_text()
        assert f"`{alert}`" in (ROOT / "docs/monitoring.md").read_text()


def assert_an_alert_fires(folder: Path, job: str, gone: str, up: str, minute: int) -> None:
    """Of the pods a, b and c, those in `gone` end after five minutes. Their series `up` goes on as given."""
    series = []
    for pod in "abc":
        for metric, before, later in [
            ("up", 1, 1),
            ("embedps_ready", 1, 1),
            ("embedps_cluster_shards", 6, 6),
            ("embedps_shards_led", 2, 3),
            ("embedps_replicas_missing_a_voter", 0, 6),
            ("embedps_replicas_without_majority", 0, 0),
        ]:
            rest = f"{later}x25" if pod not in gone else up if metric == "up" else "stale"
            name = f'{metric}{{job="{job}", instance="{pod}"}}'
            series.append({"series": name, "values": f"{before}x4 {rest}"})
    firing = {
        "expr": 'count(ALERTS{alertstate="firing"}) > bool 0',
        "eval_time": f"{minute}m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    story = {"interval": "1m", "input_series": series, "promql_expr_test": [firing]}
    (folder / "story.yml").write_text(yaml.safe_dump({"rule_files": [str(RULES)], "tests": [story]}))
    subprocess.run([needs("promtool"), "test", "rules", folder / "story.yml"], check=True)


@pytest.mark.parametrize(
    ("gone", "up"), [("c", "0x25"), ("c", "stale"), ("abc", "stale")], ids=["control", "one pod", "all pods"]
)
def test_an_alert_fires_for_pods_that_are_gone(tmp_path: Path, gone: str, up: str) -> None:
    """A pod that is evicted and stays Pending is no target of Prometheus, so its `up` ends and is never 0."""
    assert_an_alert_fires(tmp_path, "embedps", gone, up, minute=25)


@pytest.mark.parametrize("job", ["embedps", "kubernetes-pods"], ids=["control", "kubernetes-pods"])
def test_an_alert_fires_for_a_node_that_is_down_whatever_its_job_is_called(tmp_path: Path, job: str) -> None:
    assert_an_alert_fires(tmp_path, job, "c", "0x25", minute=10)


def test_prometheus_has_data_for_every_panel_and_alert(start_cluster: StartCluster, tmp_path: Path) -> None:
    program, cluster = needs("prometheus"), start_cluster(init_arguments=None)
    targets = [url.removeprefix("http://") for url in open_http(cluster)]
    cluster.init()
    metrics = get(f"http://{targets[0]}/metrics")[1]
    lint = subprocess.run(
        [needs("promtool"), "check", "metrics"], input=metrics, text=True, capture_output=True
    )
    assert "parsing error" not in lint.stderr
    job = {"job_name": "embedps", "static_configs": [{"targets": targets}]}
    periods = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config = {"global": periods, "rule_files": [str(RULES)], "scrape_configs": [job]}
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))

    with cluster.connect() as client, free_address() as address:
        table = client.table("t", dim=4)
        table.push(np.arange(1000), np.ones((1000, 4), np.float32)).result()

        def query(expression: str) -> list[Any]:
            code, body = get(f"http://{address}/api/v1/query?{urlencode({'query': expression})}")
            assert code in (0, 200, 503), f"{expression}: {body}"
            return list(json.loads(body)["data"]["result"]) if code == 200 else []

        flags = [
            f"--web.listen-address={address}",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
        ]
        with subprocess.Popen([program, *flags], cwd=tmp_path) as prometheus:
            try:
                eventually(lambda: query("sum(up) == 3 and sum(embedps_rows) == 3000"), "three scraped nodes")
                assert query("sum(embedps_pushed_rows_total) == 3000")
                assert query("sum(embedps_replicas) == max(embedps_cluster_replicas)")
                assert query("sum(embedps_push_seconds_count) >= 4")
                for panel in json.loads(DASHBOARD.read_text())["panels"]:
                    for target in panel["targets"]:
                        text = target["expr"].replace("$job", "embedps").replace("$__rate_interval", "1m")
                        eventually(partial(query, text), f"data for {text}")
                # The tests of followers and of backups look for their series.
                for series in set(
                    re.findall(r"embedps_(?!follow_|backup_)\w+(?:\{.*?\})?", RULES.read_text())
                ):
                    assert query(series), f"an alert rests on {series}, which no node exports"

                cluster.nodes[1].kill()
                cluster.nodes[2].kill()
                eventually(lambda: query('ALERTS{alertname="EmbedpsShardWithoutMajority"}'), "the alert")
                eventually(lambda: query("embedps_freshness_age_seconds > 0.2"), "the proofs to age")
            finally:
                prometheus.kill()


def test_a_shard_that_refuses_wakes_somebody_within_two_minutes(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """With the supplied settings, and so in real time. The cases share one Prometheus, and one wait."""
    program, jobs, clusters = needs("prometheus"), [], dict[str, Cluster]()
    for name, durability in {"rebooted": "disk", "crashed": "memory", "one-down": "disk"}.items():
        cluster = clusters[name] = start_cluster(init_arguments=None)
        targets = [url.removeprefix("http://") for url in open_http(cluster)]
        cluster.init("--durability", durability)
        with cluster.connect() as client:
            client.table("t", dim=4).push(np.arange(1000), np.ones((1000, 4), np.float32)).result()
        jobs.append({"job_name": f"embedps-{name}", "static_configs": [{"targets": targets}]})
    settings = RULES.with_name("prometheus.yml").read_text().partition("scrape_configs:")[0]
    settings = settings.replace("[alerts.yml]", f"[{RULES}]")
    (tmp_path / "prometheus.yml").write_text(f"{settings}scrape_configs: {json.dumps(jobs)}")

    def jobs_with(expression: str) -> set[str]:
        code, body = get(f"http://{address}/api/v1/query?{urlencode({'query': expression})}")
        return {at["metric"]["job"] for at in json.loads(body)["data"]["result"]} if code == 200 else set()

    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    with (
        free_address() as address,
        subprocess.Popen([program, f"--web.listen-address={address}", *flags], cwd=tmp_path) as prometheus,
    ):
        try:
            eventually(lambda: len(jobs_with("sum by (job) (up) == 3")) == 3, "the first scrapes")
            deadline = time.monotonic() + 120
            clusters["one-down"].nodes[0].kill()
            dead, rebooted, _ = clusters["rebooted"].nodes
            dead.kill()
            rebooted.power_off()
            for node in clusters["crashed"].nodes:
                node.kill()
            for node in (rebooted, *clusters["crashed"].nodes):
                node.start()
            eventually(
                lambda: (
                    jobs_with('ALERTS{severity="critical", alertstate="firing"}')
                    == {"embedps-rebooted", "embedps-crashed"}
                ),
                "critical alerts for the clusters that refuse, and no other",
                deadline - time.monotonic(),
            )
        finally:
            prometheus.kill()


def test_the_number_of_series_does_not_grow_with_shards_tables_or_clients(
    start_cluster: StartCluster,
) -> None:
    def series(shards: int) -> set[str]:
        cluster = start_cluster(1, init_arguments=None)
        (url,) = open_http(cluster)
        cluster.init(shards=shards, replicas=1)
        for nth in range(min(shards, 5)):
            with cluster.connect() as client:
                client.table(f"t{nth}", dim=1).pull(np.arange(1000))
        elapse(0.5, "longer than the node caches its metrics")
        lines = get(f"{url}/metrics")[1].replace(cluster.address, "").splitlines()
        return {line.split()[0] for line in lines if not line.startswith("#")}

    assert 100 < len(few := series(1)) < 200 and series(64) == few
