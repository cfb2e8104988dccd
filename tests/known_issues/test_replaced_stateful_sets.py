"""The chart names no number of pods, so a StatefulSet that is replaced gets Kubernetes' default of one."""

from contextlib import ExitStack
from pathlib import Path

import pytest

from control_plane import APPS, CHART, ControlPlane

NODES = f"{APPS}/statefulsets/ps"


@pytest.mark.open_bug("Replacing the chart's StatefulSet stops all pods but one")
@pytest.mark.parametrize("options", [["--force-replace"], []], ids=["replaced", "control"])
def test_an_upgrade_keeps_the_pods(tmp_path: Path, options: list[str]) -> None:
    with ExitStack() as cleanup:
        api = ControlPlane(tmp_path, cleanup)
        api.helm("install", "ps", CHART, "--server-side=false")
        # As the setup job would. No pod runs here.
        api.call(NODES, {"spec": {"replicas": 3}}, "PATCH")
        api.helm("upgrade", "ps", CHART, "--server-side=false", *options)
        assert api.call(NODES)["spec"]["replicas"] == 3
