"""A real Kubernetes API server with its controllers, on loopback. It has no scheduler and no kubelet."""

import json
import shutil
import ssl
import subprocess
import urllib.error
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest

from cluster import PATIENCE_S, ROOT, eventually, reserve_port

CHART = str(ROOT / "deploy/helm")
NAMESPACE = "ranking"
CORE = f"api/v1/namespaces/{NAMESPACE}"
APPS = f"apis/apps/v1/namespaces/{NAMESPACE}"
CONTROLLERS = "statefulset,deployment,replicaset,job,disruption,serviceaccount,garbagecollector"


def need(*programs: str) -> None:
    for program in programs:
        if not shutil.which(program):
            pytest.skip(f"needs {program}")


class ControlPlane:
    """Its one namespace enforces the `restricted` level of the Pod Security Standards."""

    def __init__(self, folder: Path, cleanup: ExitStack) -> None:
        need("etcd", "kube-apiserver", "kube-controller-manager", "helm", "openssl")
        self.folder, self.cleanup = folder, cleanup
        etcd, peers, self.port = (cleanup.enter_context(reserve_port()).getsockname()[1] for _ in range(3))
        self.authority, self.config = folder / "apiserver.crt", folder / "kubeconfig"
        subprocess.run(["openssl", "genrsa", "-out", folder / "accounts.key"], check=True)
        (folder / "tokens.csv").write_text("sesame,admin,admin,system:masters\n")
        store = f"http://127.0.0.1:{etcd}"
        self.start(
            f"etcd --listen-client-urls={store} --advertise-client-urls={store}"
            f" --listen-peer-urls=http://127.0.0.1:{peers}"
        )
        # It wants an address to advertise that is not loopback. Nothing is sent there.
        self.start(
            f"kube-apiserver --etcd-servers={store} --bind-address=127.0.0.1 --secure-port={self.port}"
            " --advertise-address=192.0.2.1 --endpoint-reconciler-type=none --cert-dir=."
            " --token-auth-file=tokens.csv --authorization-mode=RBAC --service-account-issuer=test"
            " --service-account-key-file=accounts.key --service-account-signing-key-file=accounts.key"
            " --service-cluster-ip-range=198.51.100.0/24 --permit-address-sharing"
        )
        eventually(self.is_ready, "the API server", timeout=3 * PATIENCE_S)
        server = {"server": f"https://127.0.0.1:{self.port}", "certificate-authority": str(self.authority)}
        config = {
            "clusters": [{"name": "it", "cluster": server}],
            "users": [{"name": "it", "user": {"token": "sesame"}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it", "namespace": NAMESPACE}}],
            "current-context": "it",
        }
        self.config.touch(0o600)
        self.config.write_text(json.dumps(config))
        self.start(
            "kube-controller-manager --kubeconfig=kubeconfig --leader-elect=false --secure-port=0"
            f" --controllers={CONTROLLERS}"
        )
        labels = {"pod-security.kubernetes.io/enforce": "restricted"}
        self.call("api/v1/namespaces", {"metadata": {"name": NAMESPACE, "labels": labels}})

    def start(self, line: str) -> None:
        command = line.split()
        with (self.folder / f"{command[0]}.log").open("w") as log:
            process = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)

    def is_ready(self) -> bool:
        with suppress(OSError):
            return bool(self.call("api/v1/namespaces/default"))
        return False

    def call(self, path: str, body: Any = None, method: str | None = None) -> Any:
        """Gives `None` if there is no such object."""
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(
            f"https://127.0.0.1:{self.port}/{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": "Bearer sesame", "Content-Type": kind},
            method=method,
        )
        context = ssl.create_default_context(cafile=self.authority)
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        try:
            with opener.open(request, timeout=PATIENCE_S) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            with error:
                if error.code != 404:
                    raise OSError(error.read().decode()) from None
            return None

    def helm(self, *arguments: str) -> None:
        cache = {f"XDG_{kind}_HOME": str(self.folder / "helm") for kind in ("CACHE", "CONFIG", "DATA")}
        command = [shutil.which("helm") or "", f"--kubeconfig={self.config}", *arguments]
        subprocess.run(command, check=True, env={"HOME": str(self.folder), **cache})
