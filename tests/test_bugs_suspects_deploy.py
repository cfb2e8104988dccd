"""Suspicions about Ray and `deploy` that proved true. Cases named "control" lack the trigger, and pass."""

import socket
import subprocess
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import pytest
import yaml

from cluster import ROOT, eventually, reserve_port
from test_ray import machines as machines
from test_ray import pid_of
from web import needs


@pytest.mark.open_bug("On Ray, a spare whose node cannot start keeps its place", but=["control"])
@pytest.mark.parametrize("spare", ["control", "its port is taken"])
def test_a_spare_whose_node_cannot_start_gives_way_to_another(
    machines: Any, tmp_path: Path, spare: str
) -> None:
    """Ray loses a machine, and has two spares. The node on the first one ends at every start.
    The cluster must get its third node all the same."""
    from embedps.ray import start

    machines.add_node(num_cpus=2, node_ip_address="127.0.0.7", object_store_memory=80 << 20)
    with reserve_port() as reservation:
        port = reservation.getsockname()[1]
        taken = nullcontext() if spare == "control" else socket.create_server(("127.0.0.6", port))
        shape = ["--shards", "4", "--grace", "5s"]
        with taken, start(str(tmp_path), nodes=3, port=port, init_arguments=shape):
            (lost,) = (it for it in machines.worker_nodes if it.node_ip_address == "127.0.0.5")
            machines.remove_node(lost)
            sound = f"127.0.0.{6 if spare == 'control' else 7}:{port}"
            eventually(lambda: pid_of(sound, tmp_path), "a node on a sound spare", 45)


@pytest.mark.open_bug("The Compose file's three nodes each count on 80% of their one machine")
def test_the_nodes_of_the_compose_file_share_their_machines_memory() -> None:
    """A node takes 80% of its container's memory for its own, or of the machine's if that has no limit.
    The three share one machine, so each needs a limit."""
    for name, service in yaml.safe_load((ROOT / "deploy/compose.yaml").read_text())["services"].items():
        limits = service.get("deploy", {}).get("resources", {}).get("limits", {})
        assert "--memory-limit" in service["command"] or "mem_limit" in service or "memory" in limits, name


@pytest.mark.open_bug(
    "No alert fires for a node that is down if its scrape job has another name", but=["control"]
)
@pytest.mark.parametrize("job", ["embedps", "kubernetes-pods"], ids=["control", "kubernetes-pods"])
def test_an_alert_fires_for_a_node_that_is_down_whatever_its_job_is_called(tmp_path: Path, job: str) -> None:
    """Prometheus finds the pods by the manifest's annotations, under the usual job. One stops answering.
    After five minutes some alert must be firing."""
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
            rest = f"{later}x25" if pod != "c" else "0x25" if metric == "up" else "stale"
            series.append(
                {"series": f'{metric}{{job="{job}", instance="{pod}"}}', "values": f"{before}x4 {rest}"}
            )
    firing = {
        "expr": 'count(ALERTS{alertstate="firing"}) > bool 0',
        "eval_time": "10m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    story = {"interval": "1m", "input_series": series, "promql_expr_test": [firing]}
    file = tmp_path / "story.yml"
    file.write_text(
        yaml.safe_dump({"rule_files": [str(ROOT / "deploy/prometheus/alerts.yml")], "tests": [story]})
    )
    done = subprocess.run([needs("promtool"), "test", "rules", file], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
