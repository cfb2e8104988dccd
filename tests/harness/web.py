"""Talks to a node's HTTP port, as a script or as a browser."""

import shutil
import subprocess
import tempfile
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from cluster import PATIENCE_S, Cluster, reserve_port


def needs(program: str) -> str:
    """Its path. Without it the test is skipped."""
    return shutil.which(program) or pytest.skip(f"needs {program}")


def get(url: str, key: str | None = None) -> tuple[int, str]:
    """The status code and the body. The code is 0 if nobody listens."""
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {key}"} if key else {})
    without_proxy = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with without_proxy.open(request, timeout=PATIENCE_S) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return 0, ""


@contextmanager
def free_address() -> Iterator[str]:
    with reserve_port() as reservation:
        yield f"127.0.0.1:{reservation.getsockname()[1]}"


def open_http(cluster: Cluster) -> list[str]:
    """Restarts the nodes with an HTTP port each, and returns their URLs."""
    urls = []
    for node in cluster.nodes:
        # Another test could be given the port while the node is down.
        address = cluster.closing.enter_context(free_address())
        node.arguments += ["--http", address]
        node.restart()
        urls.append(f"http://{address}")
    return urls


def browse(url: str) -> str:
    """The document, once Chromium has run its scripts. No other host's name resolves."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
        flags = ["--headless", "--no-sandbox", "--disable-gpu", "--window-size=1280,900", "--no-proxy-server"]
        flags += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--virtual-time-budget=1500"]
        command = [needs("chromium"), *flags, f"--user-data-dir={profile}", "--dump-dom", url]
        return subprocess.run(command, capture_output=True, text=True, check=True, timeout=PATIENCE_S).stdout
