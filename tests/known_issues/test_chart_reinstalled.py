"""An install on the volumes of an earlier one starts all of that cluster's nodes, or is refused."""

import subprocess

import pytest

from cluster import eventually
from kubelet import Kubelet
from test_helm import Release, kubelet

__all__ = ["kubelet"]  # a fixture

pytestmark = [pytest.mark.heavy, pytest.mark.timeout(600)]


def reinstall(kubelet: Kubelet, *options: str) -> None:
    release = Release(kubelet, "ps")
    release.apply("--set=nodes=6")
    release.api.helm("uninstall", "ps", "--wait")
    try:
        release.apply(*options, waits=False)
    except subprocess.CalledProcessError:
        return
    eventually(lambda: release.pods() == 6, "all six pods of the cluster", 45)
    eventually(lambda: release.status().get("healthy"), "a healthy cluster")


@pytest.mark.open_bug(
    "Installing the chart again with its default values starts only three pods", always=False
)
def test_a_reinstall_with_the_default_values_starts_every_node(kubelet: Kubelet) -> None:
    """The cluster had six nodes, and the default is three."""
    reinstall(kubelet)


def test_control_a_reinstall_with_the_earlier_values_does(kubelet: Kubelet) -> None:
    reinstall(kubelet, "--set=nodes=6")
