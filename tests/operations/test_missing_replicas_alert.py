"""`EmbedpsReplicasMissing` fires whenever shards have lacked a replica for five minutes."""

import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
import yaml

from cluster import ROOT, StartCluster, eventually
from waiting import elapse
from web import get, needs, open_http

RULES = ROOT / "deploy/prometheus/alerts.yml"


@pytest.mark.parametrize("third_node", ["cannot_finish_its_copies", "stays_away"])
def test_the_alert_fires_while_shards_have_two_replicas(
    start_cluster: StartCluster, tmp_path: Path, third_node: str
) -> None:
    """A node loses its disk, and returns with too little memory, so that its copies never end.
    The nodes' real metrics are then held still for ten minutes, and `promtool` applies the shipped rules."""
    cluster = start_cluster(init_arguments=["--grace", "3s"])
    urls = open_http(cluster)
    with cluster.connect() as client:
        client.table("t", 128).load(np.ones((300_000, 128), np.float32))
    cluster.wait_healthy()
    cluster.nodes[0].wipe()
    if third_node == "cannot_finish_its_copies":
        cluster.nodes[0].arguments += ["--memory-limit", "128MiB"]
        cluster.nodes[0].start()
        eventually(lambda: cluster.nodes[0].status()["out_of_memory"], "the copies to stand still")
    elapse(15, "several grace periods")
    voters = [len(it["replicas"]) for it in cluster.status()["shards"]]
    assert 2 in voters

    series = []
    for nth, url in enumerate(urls):
        for name, labels, value in re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", get(f"{url}/metrics")[1], re.M):
            labels = ",".join(filter(None, [f'job="embedps",instance="{nth}"', labels]))
            series.append({"series": f"{name}{{{labels}}}", "values": f"{float(value):f}x10"})
    firing = {
        "expr": 'count(ALERTS{alertname="EmbedpsReplicasMissing", alertstate="firing"})',
        "eval_time": "10m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    story = {"interval": "1m", "input_series": series, "promql_expr_test": [firing]}
    (tmp_path / "story.yml").write_text(yaml.safe_dump({"rule_files": [str(RULES)], "tests": [story]}))
    command = [needs("promtool"), "test", "rules", str(tmp_path / "story.yml")]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, f"the shards have {voters} voters, but the alert is silent: {done.stderr}"
