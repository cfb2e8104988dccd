"""A `helm upgrade` replaces the gateways while a caller dials them as docs/kubernetes.md says.

A hosts file stands in for the cluster's DNS, and names the gateways that are ready.
"""

import threading
import time

import pytest

from cluster import eventually
from go_caller import build, calling
from kubelet import PRIVATE_HOSTS
from test_helm import Release, kubelet

__all__ = ["kubelet"]  # a fixture


def roll_out(kubelet, folder, start_s):
    """A new pod takes `start_s` to be scheduled and started."""
    build(folder)
    (folder / "nsswitch.conf").write_text("hosts: files\n")
    (folder / "hosts").touch()
    release, seen, failures = Release(kubelet, "ps"), {}, []
    release.apply("--set=gateway.replicas=2")
    token = kubelet.secret("ps-read")["token"]

    def publish():
        pods = [it for it in list(kubelet.pods.values()) if "gateway" in it.name and it.status]
        ready = {it.name: it.ip for it in pods if it.status["conditions"][0]["status"] == "True"}
        with (folder / "hosts").open("r+") as hosts:
            hosts.write("".join(f"{ip} ps-gateway\n" for ip in ready.values()).ljust(400))
        return set(ready)

    eventually(lambda: len(publish()) == 2, "the gateways")
    old, private = publish(), ["unshare", "--mount", "sh", "-c", PRIVATE_HOSTS, "-"]
    with calling(folder, "dns:///ps-gateway:7500", private) as call:
        eventually(lambda: call(token) == "OK", "the first call")
        now = time.monotonic
        kubelet.is_held = lambda it: (
            "gateway" in it and it not in old and now() < seen.setdefault(it, now()) + start_s
        )
        values = "--set=gateway.replicas=2,gateway.resources.limits.memory=3Gi"
        (upgrade := threading.Thread(target=release.apply, args=[values], kwargs={"waits": False})).start()
        began, story, gone_at = now(), [], None
        while now() < began + 130:
            ready = publish()
            assert ready, "Kubernetes keeps a gateway ready"
            if (status := call(token)) != "OK":
                failures.append((now(), status))
            state = f"{len(ready & old)} old, {len(ready - old)} new, {status.split()[0]}"
            if not story or story[-1][1] != state:
                story.append((round(now() - began), state))
            gone_at = gone_at or (now() if old.isdisjoint(ready) else None)
            if gone_at and now() > gone_at + 5 and status == "OK":
                break
            time.sleep(0.1)
        upgrade.join()
    assert gone_at, story
    outage_s = failures[-1][0] - failures[0][0] if failures else 0
    assert outage_s < 2, f"for {outage_s:.0f} s, {len(failures)} calls failed: {story}"


@pytest.mark.open_bug(
    "A `helm upgrade` that replaces the gateways can stop lookups for half a minute", always=False
)
@pytest.mark.timeout(600)
def test_lookups_go_on_while_the_chart_replaces_its_gateways(kubelet, tmp_path):
    """Each new pod is ready after 5 s."""
    roll_out(kubelet, tmp_path / "caller", 5)


@pytest.mark.timeout(600)
def test_control_lookups_go_on_if_pods_start_slowly(kubelet, tmp_path):
    """Each takes 40 s, which is longer than gRPC waits between two lookups of a name."""
    roll_out(kubelet, tmp_path / "caller", 40)
