"""The chart is told to grow onto machines that do not exist, and the operator lowers `nodes` again."""

from contextlib import suppress

import pytest

from cluster import eventually
from kubelet import Kubelet
from test_helm import Release, kubelet

__all__ = ["kubelet"]  # a fixture


def grow_in_vain_and_shrink(kubelet: Kubelet, tag: str) -> None:
    release = Release(kubelet, "ps")
    release.apply("--set=image.tag=first")
    kubelet.is_held = lambda name: name in {"ps-3", "ps-4"}
    release.apply(f"--set=nodes=5,image.tag={tag}", waits=False)
    eventually(lambda: release.pods() == 5 and kubelet.named("ps-4"), "the pods that stay pending")
    release.apply(f"--set=nodes=3,image.tag={tag}", waits=False)

    def tags() -> list[str]:
        pods = [it for it in list(kubelet.pods.values()) if "setup" not in it.name]
        return [it.container["image"].rpartition(":")[2] for it in pods]

    with suppress(AssertionError):
        eventually(lambda: release.pods() == 3 and tags() == 3 * [tag], "the chart's values", timeout=75)
    last_lines = "\n".join(sorted(set(release.log().splitlines()[-30:])))
    assert (release.pods(), tags()) == (3, 3 * [tag]), last_lines


@pytest.mark.open_bug(
    "The chart does not shrink past pending pods if the image has changed too", always=False
)
@pytest.mark.timeout(600)
def test_the_chart_removes_pending_pods_though_the_template_has_changed(kubelet: Kubelet) -> None:
    """The upgrade that grew the cluster has also changed the image."""
    grow_in_vain_and_shrink(kubelet, "next")


@pytest.mark.timeout(600)
def test_control_the_chart_removes_pending_pods(kubelet: Kubelet) -> None:
    """The image stays."""
    grow_in_vain_and_shrink(kubelet, "first")
