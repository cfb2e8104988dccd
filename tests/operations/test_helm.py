"""The Helm chart forms, grows, upgrades and shrinks a cluster, on a real API server with real nodes."""

import json
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pytest
import yaml

from cluster import PATIENCE_S, ROOT, eventually
from control_plane import APPS, CHART, CORE, NAMESPACE, ControlPlane, need
from kubelet import Kubelet

EVERYTHING = (
    "gateway.replicas=2,backup.location=s3://bucket/hourly,backup.envSecret=aws,"
    "follower.from=other:7400,follower.fromSecret=other,monitoring.enabled=true"
)
SMALL = ["--set=init.shards=6", "--set-json=node.extraArgs=" + json.dumps(["--threads=1"])]
WORKER = """
import sys, numpy as np, embedps
with embedps.connect() as client:
    table = client.table("t", dim=1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
    for _ in sys.stdin:
        table.push(np.arange(500), np.full((500, 1), -1, np.float32)).result(90)
        print(np.unique(table.pull(np.arange(500), timeout=90)), flush=True)
"""


def render(values: str) -> subprocess.CompletedProcess[str]:
    need("helm")
    return subprocess.run(
        ["helm", "template", "ps", CHART, f"--set={values}"], capture_output=True, text=True
    )


def objects(values: str = EVERYTHING) -> list[Any]:
    rendered = render(values)
    assert rendered.returncode == 0, rendered.stderr
    return [it for it in yaml.safe_load_all(rendered.stdout) if it]


@pytest.mark.parametrize("version", ["1.33", "1.37"])
def test_the_manifests_fit_the_schemas(version: str) -> None:
    validate = pytest.importorskip("kubernetes_validate").validate
    example = yaml.safe_load_all((ROOT / "examples/kubernetes-job.yaml").read_text())
    for found in [*objects(), *objects(EVERYTHING + ",tlsSecret=tls"), *example]:
        if not found["apiVersion"].startswith("monitoring."):
            validate(found, version, strict=True)


def test_only_nodes_and_gateways_get_the_private_key() -> None:
    files = {
        found["metadata"]["name"].partition("-setup-")[0] + "/" + found["kind"]: volume["secret"].get("items")
        for found in objects(EVERYTHING + ",tlsSecret=tls")
        for volume in found.get("spec", {}).get("template", {}).get("spec", {}).get("volumes", [])
        if volume["name"] == "tls"
    }
    authority = [{"key": "ca.crt", "path": "ca.crt"}]
    assert files == {
        "ps/StatefulSet": None,
        "ps-gateway/Deployment": None,
        "ps/Job": authority,
        "ps-backup/Deployment": authority,
        "ps-follower/Deployment": authority,
    }


def test_no_manifest_removes_a_pod_or_stops_a_second_one() -> None:
    """An upgrade or a rollback of the chart sets the manifest's fields, and leaves the others alone."""
    specs = {found["kind"]: found.get("spec") for found in objects()}
    assert "replicas" not in specs["StatefulSet"]
    assert specs["StatefulSet"]["updateStrategy"] == {"type": "OnDelete"}
    assert specs["StatefulSet"]["template"]["spec"]["terminationGracePeriodSeconds"] == 15 * 60
    assert specs["PodDisruptionBudget"]["maxUnavailable"] == 1


def test_the_chart_has_the_alerts_and_scrapes_every_pod_with_metrics() -> None:
    found = objects()
    (rules,) = (it["spec"] for it in found if it["kind"] == "PrometheusRule")
    assert rules == yaml.safe_load((ROOT / "deploy/prometheus/alerts.yml").read_text())

    def selected(*kinds: str) -> set[str]:
        return {it["spec"]["selector"]["matchLabels"]["app"] for it in found if it["kind"] in kinds}

    assert selected("PodMonitor") == selected("StatefulSet", "Deployment")


@pytest.mark.parametrize(
    ("values", "cause"),
    [
        ("nodes=2", "nodes"),
        ("node=5", "node"),
        ("replicas=5", "replicas"),
        ("init.replicas=5", "at least"),
        ("backup.location=/backups/hourly", "backup.claim"),
        ("backup.location=/tmp/hourly", "location"),
        ("follower.from=other:7400", "fromSecret"),
    ],
)
def test_bad_values_are_refused(values: str, cause: str) -> None:
    rendered = render(values)
    assert rendered.returncode == 1 and cause in rendered.stderr


class Release:
    def __init__(self, kubelet: Kubelet, name: str, environment: dict[str, str] | None = None) -> None:
        self.kubelet, self.api, self.name = kubelet, kubelet.api, name
        self.address = ",".join(f"{name}-{nth}.{name}.{NAMESPACE}.svc:7400" for nth in range(3))
        self.environment = {"EMBEDPS_ADDRESS": self.address, **(environment or {})}

    def apply(self, *options: str, waits: bool = True) -> None:
        waiting = ["--wait", "--wait-for-jobs", "--timeout=10m"] if waits else []
        self.api.helm("upgrade", "--install", self.name, CHART, *SMALL, *waiting, *options)

    def start(self, command: list[str], secret: str = "") -> subprocess.Popen[str]:
        token = {"EMBEDPS_TOKEN": self.kubelet.secret(self.name + secret)["token"]}
        return self.kubelet.run(
            command, self.environment | token, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )

    def run(self, *arguments: str) -> str:
        """Gives nothing if the command fails."""
        process = self.start(["embedps", *arguments])
        output, _ = process.communicate(timeout=3 * PATIENCE_S)
        return "" if process.returncode else output

    def status(self) -> Any:
        return json.loads(self.run("status", "--json") or "{}")

    def holders(self) -> int:
        return sum(node["replicas"] > 0 for node in self.status()["nodes"])

    def pods(self) -> int:
        return int(self.api.call(f"{APPS}/statefulsets/{self.name}")["spec"]["replicas"])

    def log(self) -> str:
        return "".join(it.read_text() for it in self.api.folder.glob(f"{self.name}-setup-*.log"))

    @contextmanager
    def training(self) -> Iterator[Callable[[], None]]:
        """Gives a step, which checks that all earlier ones were kept."""
        with self.start([sys.executable, "-c", WORKER], "-train") as worker:
            steps = iter(range(1, 1000))

            def step() -> None:
                assert worker.stdin and worker.stdout
                print(file=worker.stdin, flush=True)
                assert worker.stdout.readline().strip() == f"[{next(steps)}.]"

            yield step


@pytest.fixture
def kubelet(tmp_path: Path, marks: Path) -> Iterator[Kubelet]:
    with ExitStack() as cleanup:
        yield Kubelet(ControlPlane(tmp_path, cleanup), marks, cleanup)
    for log in sorted(tmp_path.glob("*.log")):
        print(log.name, log.read_text()[-2000:], sep="\n")


@pytest.mark.heavy
@pytest.mark.timeout(900)
def test_a_cluster_grows_is_upgraded_and_shrinks_under_training(kubelet: Kubelet) -> None:
    release = Release(kubelet, "ps")
    release.apply()
    with release.training() as step:
        step()
        release.apply("--set=nodes=6")
        eventually(lambda: release.holders() == 6, "the moves")
        step()

        # Each pod comes back with a new IP address.
        before = set(kubelet.pods)
        release.apply("--set=nodes=6,image.tag=next")
        assert not before & set(kubelet.pods)
        step()

        # Only the job removes pods, also in a rollback to the first revision.
        kubelet.is_held = lambda name: "setup" in name
        release.api.helm("rollback", "ps", "1")
        assert (release.pods(), release.holders()) == (6, 6)
        kubelet.is_held = lambda name: False
        eventually(lambda: release.pods() == 3, "the drain", timeout=10 * PATIENCE_S)
        step()
        release.apply()
        assert (release.pods(), release.holders()) == (3, 3)
        step()

        release.apply("--set=nodes=4")
        eventually(lambda: release.holders() == 4, "a node that was drained to take its share again")
        step()
    assert release.run("verify")


@pytest.mark.heavy
@pytest.mark.timeout(900)
def test_a_cluster_is_formed_once(kubelet: Kubelet) -> None:
    release = Release(kubelet, "ps")
    release.apply()
    cluster = release.status()["cluster"]
    release.api.helm("uninstall", "ps", "--wait")
    release.apply()
    assert release.status()["cluster"] == cluster

    # A pod without its peers is not ready, but restarting it would not help.
    kubelet.is_held = lambda name: "setup" not in name
    pods = [kubelet.named(f"ps-{nth}") for nth in range(3)]
    for pod in pods[::-1]:
        assert pod and pod.process
        if pod is pods[0]:
            eventually(lambda pod=pod: not pod.passes("readinessProbe"), "the last pod to be unready")
            assert pod.passes("livenessProbe")
        pod.process.kill()
        pod.process.wait()
    shutil.rmtree(kubelet.folder / "claims")
    kubelet.is_held = lambda name: False
    waits = release.log().count("waiting for all pods")
    release.apply(waits=False)
    eventually(lambda: release.log().count("waiting for all pods") > waits, "the job to pass `init` over")
    assert not release.status(), "an empty cluster has taken the place of the lost one"


@pytest.mark.heavy
@pytest.mark.timeout(900)
def test_backups_a_follower_and_gateways_run_with_tls(kubelet: Kubelet, tmp_path: Path) -> None:
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    names = ",".join(f"DNS:*.{name}.{NAMESPACE}.svc" for name in ("train", "serve"))
    for line in (
        "-subj /CN=authority -addext keyUsage=critical,keyCertSign -keyout ca.key -out ca.crt",
        "-subj /CN=node -CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE"
        f" -addext subjectAltName={names} -keyout tls.key -out tls.crt",
    ):
        subprocess.run(f"{new} {line}".split(), cwd=tmp_path, check=True)
    files = {name: (tmp_path / name).read_text() for name in ("ca.crt", "tls.crt", "tls.key")}
    kubelet.api.call(f"{CORE}/secrets", {"metadata": {"name": "tls"}, "stringData": files})
    train, serve = (Release(kubelet, name, {"EMBEDPS_TLS_CA": "ca.crt"}) for name in ("train", "serve"))
    train.apply("--set=tlsSecret=tls,backup.location=/backups/often,backup.claim=backups,backup.every=2s")
    serve.apply(
        "--set=tlsSecret=tls,gateway.replicas=1,follower.fromSecret=train-read",
        f"--set-literal=follower.from={train.address}",
    )
    with train.training() as step:
        step()
    eventually(
        lambda: sum(it["rows"] for it in serve.status()["tables"] if it["name"] == "t") == 500, "the copy"
    )
    eventually(lambda: list(tmp_path.glob("claims/backups/often/**/*.parquet")), "a backup")

    (gateway,) = (it for it in list(kubelet.pods.values()) if "gateway" in it.name)
    call = (
        "printf '\\0\\0\\0\\0\\0' | curl -s --http2 --cacert ca.crt --data-binary @-"
        " -H 'content-type: application/grpc'"
        f' -H "authorization: Bearer $EMBEDPS_TOKEN" -D - -o /dev/null --resolve *:7500:{gateway.ip}'
        f" https://gateway.serve.{NAMESPACE}.svc:7500/embedps.v1.Embeddings/ListTables"
    )
    eventually(
        lambda: "grpc-status: 0" in serve.start(["sh", "-c", call], "-read").communicate()[0], "a call"
    )
