"""A gateway's first call with a token, while many of the map's nodes are gone."""

import pytest

from gateway import start_gateway
from go_caller import build, calling

SECRET = "0123456789abcdef" * 4


def call_with_new_tokens(start_cluster, folder, stops):
    build(folder)
    cluster = start_cluster(13, token=SECRET, init_arguments=["--grace", "5m"])
    cluster.environment["EMBEDPS_ADDRESS"] = ",".join(it.address for it in cluster.nodes[:3])
    cluster.run("drain", *(it.address for it in cluster.nodes[3:]))
    for node in cluster.nodes[3:] if stops else ():
        node.stop()
    cluster.run("status", "--check")
    tokens = [
        cluster.run("token", "--role=read", f"--expires={nth + 1}h").stdout.strip() for nth in range(60)
    ]
    with start_gateway(cluster.environment) as gateway, calling(folder, gateway.address) as call:
        failures = [it for it in map(call, tokens) if it != "OK"]
    assert not failures, f"{len(failures)} of 60: {failures[0]}"


@pytest.mark.open_bug("Just after a large shrink, a gateway can refuse calls with new tokens", always=False)
def test_a_gateway_takes_new_tokens_after_a_shrink(start_cluster, tmp_path):
    """Ten of thirteen nodes were drained and stopped, and the cluster is healthy."""
    call_with_new_tokens(start_cluster, tmp_path / "caller", True)


def test_control_the_drained_nodes_still_run(start_cluster, tmp_path):
    """They were only drained."""
    call_with_new_tokens(start_cluster, tmp_path / "caller", False)
