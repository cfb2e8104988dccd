"""Faults of the files in `deploy`. Cases named "control" lack the fault."""

import subprocess
from pathlib import Path

import pytest
import yaml

from cluster import ROOT
from web import needs


@pytest.mark.open_bug("No alert fires for pods that are gone", but=["control"])
@pytest.mark.parametrize(
    ("gone", "after"), [("c", "0"), ("c", "_"), ("abc", "_")], ids=["control", "one pod", "all pods"]
)
def test_an_alert_fires_for_pods_that_are_gone(tmp_path: Path, gone: str, after: str) -> None:
    """A pod that is evicted and stays Pending is no target of Prometheus, so its `up` ends and is never 0.
    After twenty minutes without it, or without any pod, some alert must be firing."""
    series = []
    for pod in "abc":
        is_gone = pod in gone
        for metric, before, later in [
            ("up", 1, 1),
            ("embedps_ready", 1, 1),
            ("embedps_cluster_shards", 6, 6),
            ("embedps_shards_led", 2, 3),
            ("embedps_replicas_missing_a_voter", 0, 6),
            ("embedps_replicas_without_majority", 0, 0),
        ]:
            rest = f"{later}x25" if not is_gone else "0x25" if (metric, after) == ("up", "0") else "stale"
            series.append(
                {"series": f'{metric}{{job="embedps", instance="{pod}"}}', "values": f"{before}x4 {rest}"}
            )
    firing = {
        "expr": 'count(ALERTS{alertstate="firing"}) > bool 0',
        "eval_time": "25m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    story = {"interval": "1m", "input_series": series, "promql_expr_test": [firing]}
    file = tmp_path / "story.yml"
    file.write_text(
        yaml.safe_dump({"rule_files": [str(ROOT / "deploy/prometheus/alerts.yml")], "tests": [story]})
    )
    done = subprocess.run([needs("promtool"), "test", "rules", file], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
