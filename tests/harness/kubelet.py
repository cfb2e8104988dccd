"""Runs a control plane's pods as local processes, each on a loopback address, under a private hosts file."""

import base64
import os
import random
import re
import shutil
import ssl
import subprocess
import threading
import urllib.request
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from cluster import PROGRAM
from control_plane import CORE, NAMESPACE, ControlPlane, need

PRIVATE_HOSTS = 'mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && exec "$@"'


@dataclass
class Pod:
    spec: Any
    ip: str
    process: subprocess.Popen[str] | None = None
    status: Any = None

    @property
    def name(self) -> str:
        return str(self.spec["metadata"]["name"])

    @property
    def container(self) -> Any:
        return self.spec["spec"]["containers"][0]

    def passes(self, probe: str) -> bool:
        """Only probes by HTTP are made. Like a kubelet's, they check no certificate."""
        if not (asked := self.container.get(probe, {}).get("httpGet")):
            return True
        handlers = (
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl._create_unverified_context()),
        )
        url = f"{asked['scheme'].lower()}://{self.ip}:7480{asked['path']}"
        with suppress(OSError), urllib.request.build_opener(*handlers).open(url, timeout=3):
            return True
        return False


class Kubelet:
    def __init__(self, api: ControlPlane, marks: Path, cleanup: ExitStack) -> None:
        need("curl", "jq")
        if subprocess.run(["sh", "-c", "unshare --mount true"], capture_output=True).returncode != 0:
            pytest.skip("needs root, for a mount namespace")
        self.api, self.folder, self.marks = api, api.folder, marks
        network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.new_ips = (f"{network}.{nth}" for nth in range(1, 255))
        self.pods: dict[str, Pod] = {}
        # A pod that this holds for is not started.
        self.is_held = lambda name: False
        self.ending = threading.Event()
        (self.folder / "hosts").touch()
        (self.folder / "nsswitch.conf").write_text("hosts: files\n")
        thread = threading.Thread(target=self.serve)
        thread.start()
        cleanup.callback(thread.join)
        cleanup.callback(self.ending.set)

    def serve(self) -> None:
        try:
            while not self.ending.wait(0.2):
                self.follow({it["metadata"]["uid"]: it for it in self.api.call(f"{CORE}/pods")["items"]})
        finally:
            self.follow({})

    def follow(self, wanted: dict[str, Any]) -> None:
        for uid in self.pods.keys() - wanted.keys():
            if (process := self.pods[uid].process) and process.poll() is None:
                os.killpg(process.pid, 15)
                process.wait()
            del self.pods[uid]
        for uid in wanted.keys() - self.pods.keys():
            self.pods[uid] = Pod(wanted[uid], next(self.new_ips))
            names = (
                (it.ip, f"{it.name}.{it.spec['spec']['subdomain']}")
                for it in self.pods.values()
                if "subdomain" in it.spec["spec"]
            )
            lines = "".join(f"{ip} {name}.{NAMESPACE}.svc {name}\n" for ip, name in names)
            # In place, and never empty, since the pods have it mounted.
            with (self.folder / "hosts").open("r+") as hosts:
                hosts.write(lines.ljust(4000))
        for pod in self.pods.values():
            self.tend(pod)

    def tend(self, pod: Pod) -> None:
        code = pod.process.poll() if pod.process else 1
        if code and not self.is_held(pod.name):
            # It waits for a secret that is missing.
            with suppress(LookupError):
                pod.process = self.start(pod)
        is_ready = code is None and pod.passes("readinessProbe")
        status = {
            "phase": "Succeeded" if code == 0 else "Running" if pod.process else "Pending",
            "conditions": [{"type": "Ready", "status": str(is_ready)}],
        }
        if status != pod.status:
            pod.status = status
            # With its ID, the patch is refused for a later pod of that name.
            patch = {"metadata": {"uid": pod.spec["metadata"]["uid"]}, "status": status}
            with suppress(OSError):
                self.api.call(f"{CORE}/pods/{pod.name}/status", patch, "PATCH")

    def named(self, name: str) -> Pod | None:
        return next((it for it in list(self.pods.values()) if it.name == name), None)

    def secret(self, name: str) -> dict[str, str]:
        if not (found := self.api.call(f"{CORE}/secrets/{name}")):
            raise LookupError(name)
        return {key: base64.b64decode(value).decode() for key, value in found["data"].items()}

    def volume(self, pod: Pod, name: str) -> Path:
        (volume,) = (it for it in pod.spec["spec"]["volumes"] if it["name"] == name)
        folder, files = self.folder / "volumes" / pod.ip / name, {}
        match volume:
            case {"persistentVolumeClaim": {"claimName": claim}}:
                folder = self.folder / "claims" / claim
            case {"emptyDir": {"medium": "Memory"}}:
                folder = self.marks / pod.ip
            case {"secret": {"secretName": secret, "items": items}}:
                files = {it["path"]: self.secret(secret)[it["key"]] for it in items}
            case {"secret": {"secretName": secret}}:
                files = self.secret(secret)
            case {"projected": _}:
                account = pod.spec["spec"]["serviceAccountName"]
                token = self.api.call(f"{CORE}/serviceaccounts/{account}/token", {})["status"]["token"]
                files = {"token": token, "ca.crt": self.api.authority.read_text()}
        folder.mkdir(parents=True, exist_ok=True)
        for file, text in files.items():
            (folder / file).write_text(text)
        return folder

    def start(self, pod: Pod) -> subprocess.Popen[str]:
        mounts = {it["mountPath"]: self.volume(pod, it["name"]) for it in pod.container["volumeMounts"]}
        environment = {
            "EMBEDPS_MARK_DIR": str(mounts.get("/dev/shm", self.marks)),
            "KUBERNETES_SERVICE_HOST": "127.0.0.1",
            "KUBERNETES_SERVICE_PORT": str(self.api.port),
        }

        def expand(text: str) -> str:
            text = re.sub(
                r"\$\$|\$\((\w+)\)", lambda it: environment.get(it[1], it[0]) if it[1] else "$", text
            )
            inside = rf"(?<![^=])({'|'.join(mounts)})\b"
            return re.sub(inside, lambda it: str(mounts[it[1]]), text).replace("0.0.0.0", pod.ip)

        for variable in pod.container["env"]:
            match variable:
                case {"name": name, "value": value}:
                    environment[name] = expand(value)
                case {"name": name, "valueFrom": {"fieldRef": {"fieldPath": path}}}:
                    environment[name] = pod.name if path == "metadata.name" else ""
                case {"name": name, "valueFrom": {"secretKeyRef": {"name": secret, "key": key}}}:
                    environment[name] = self.secret(secret)[key]
        command = [*pod.container.get("command", ["embedps"]), *pod.container.get("args", [])]
        with (self.folder / f"{pod.name}.log").open("a") as log:
            return self.run([*map(expand, command)], environment, stdout=log, stderr=log)

    def run(self, command: list[str], environment: dict[str, str], **streams: Any) -> subprocess.Popen[str]:
        """Starts a process that knows the pods' names."""
        tools = (Path(it).parent for it in (PROGRAM, shutil.which("curl"), shutil.which("jq")) if it)
        inherited = {name: os.environ.get(name, "") for name in ("PYTHONPATH", "XDG_STATE_HOME")}
        return subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", PRIVATE_HOSTS, "-", *command],
            cwd=self.folder,
            env={"PATH": ":".join([*map(str, tools), "/usr/bin:/bin"]), **inherited, **environment},
            text=True,
            start_new_session=True,
            **streams,
        )
