"""Fixtures for tests on real processes. A failure shows its cause, its seed and its clusters' logs."""

import os
import re
import subprocess
import sys
import tempfile
import uuid
import zlib
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import MEMORY, ROUTING, Cluster, Node, StartCluster
from embedps import _exit_code
from load import Load, StartLoad

RUNNING: list[Cluster] = []
SEED = os.environ.get("EMBEDPS_TEST_SEED", "1")

# Tests must not reach a cluster of the developer's own.
for variable in ("ADDRESS", "TOKEN", "TOKEN_FILE", "INSECURE", "TLS_CA", "TLS_CERT", "TLS_KEY"):
    os.environ.pop(f"EMBEDPS_{variable}", None)
# Nor may they read or create the developer's default secret.
_STATE = tempfile.TemporaryDirectory(prefix="embedps-test-")
os.environ["XDG_STATE_HOME"] = _STATE.name
# Tests lose pushes on purpose, and this process's exit code is their verdict.
_exit_code.fail = lambda message, failure=None: _exit_code.warn(message)


def pytest_unconfigure() -> None:
    _STATE.cleanup()


def _seed(name: str) -> None:
    """So no verdict depends on the luck of a run: which shard an ID has, or what a tensor holds."""
    seed = zlib.crc32(f"{SEED} {name}".encode())
    ROUTING.seed(seed)
    np.random.seed(seed)
    if torch := sys.modules.get("torch"):
        torch.manual_seed(seed)


@pytest.fixture(autouse=True)
def seeded(request: pytest.FixtureRequest) -> None:
    _seed(request.node.nodeid)


def _clusters() -> Iterator[StartCluster]:
    mine: list[Cluster] = []

    def start(
        nodes: int = 3,
        *,
        shards: int = 4,
        replicas: int = 3,
        token: str | None = None,
        serve_arguments: Sequence[str] = (),
        init_arguments: Sequence[str] | None = (),
        prepare: Callable[[Node], None] | None = None,
    ) -> Cluster:
        cluster = Cluster(nodes, token, serve_arguments, prepare)
        mine.append(cluster)
        RUNNING.append(cluster)
        cluster.start()
        if init_arguments is not None:
            cluster.init(*init_arguments, shards=shards, replicas=replicas)
        return cluster

    yield start
    with ExitStack() as closing:
        for cluster in mine:
            RUNNING.remove(cluster)
            closing.callback(cluster.close)


@pytest.fixture
def start_cluster() -> Iterator[StartCluster]:
    """Starts healthy clusters for the test to break. With `init_arguments=None` it leaves out `init`."""
    yield from _clusters()


@pytest.fixture
def start_load(start_cluster: StartCluster) -> Iterator[StartLoad]:
    """Starts recorded workers on a cluster, and returns once they are under way. They end before it does."""
    with ExitStack() as closing:

        def start(cluster: Cluster, **options: Any) -> Load:
            load = Load(cluster, **options)
            closing.callback(load.close)
            load.advance()
            return load

        yield start


@pytest.fixture(scope="module")
def cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """Three nodes and four shards, shared by the tests of a file. They must leave it healthy."""
    _seed(request.node.nodeid)
    for start in _clusters():
        yield start()


@pytest.fixture
def client(cluster: Cluster) -> Iterator[embedps.Client]:
    with cluster.connect() as client:
        yield client


@pytest.fixture
def marks() -> Iterator[Path]:
    """A folder in memory, for the marks of nodes that the test starts by itself."""
    with tempfile.TemporaryDirectory(prefix="embedps-test-", dir=MEMORY) as folder:
        yield Path(folder)


@pytest.fixture
def name() -> str:
    """For a table that no other test uses."""
    return f"table-{uuid.uuid4().hex[:8]}"


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """A test marked `open_bug` must fail, `but` for controls and the cases named, which lack the fault.

    With `always=False` the bug depends on a race or on the machine's speed, and the test may also pass.
    """
    for item in items:
        if bug := item.get_closest_marker("open_bug"):
            case = item.name.partition("[")[2].removesuffix("]")
            if "control" not in case and case not in bug.kwargs.get("but", ()):
                item.add_marker(pytest.mark.xfail(reason=bug.args[0], strict=bug.kwargs.get("always", True)))


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> bool | None:
    """Runs a test marked `isolated` in a process with a network and mounts of its own.

    The namespaces have no names and no route to the outside, and the kernel removes them with their last
    process. So such tests can run side by side, and leave no links, rules or mounts behind.
    """
    if not pyfuncitem.get_closest_marker("isolated") or "EMBEDPS_TEST_ISOLATED" in os.environ:
        return None
    unshare = ["unshare", "--net", "--mount"]
    if os.geteuid() != 0 or subprocess.run([*unshare, "true"], capture_output=True).returncode:
        pytest.skip("needs root, for network and mount namespaces")
    test = [sys.executable, "-m", "pytest", "--quiet", "-p", "no:cacheprovider"]
    # The inner run only says what happened. Whether that was expected is for this one to judge.
    test += ["--runxfail", pyfuncitem.nodeid]
    done = subprocess.run(
        [*unshare, "sh", "-c", 'ip link set lo up && exec "$@"', "sh", *test],
        cwd=pyfuncitem.config.rootpath,
        env={**os.environ, "EMBEDPS_TEST_ISOLATED": "1", "EMBEDPS_NO_SKIP": ""},
        capture_output=True,
        text=True,
    )
    if done.returncode:
        # The cause follows the heading with the test's name.
        pytest.fail(re.split(r"(?m)^_+ .* _+\n", done.stdout + done.stderr, maxsplit=1)[-1], pytrace=False)
    if "SKIPPED" in done.stdout:
        pytest.skip(done.stdout.partition("SKIPPED")[2].splitlines()[0])
    return True


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    call: pytest.CallInfo[None],
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    _forbid_skip(report)
    if report.when == "setup" and hasattr(report, "wasxfail"):
        # A test whose fixture is broken has not run, and so shows no bug.
        report.outcome = "failed"
        del report.wasxfail
    if report.failed:
        report.sections.extend(("node logs", cluster.logs()) for cluster in RUNNING)
        replay = f"Replay: EMBEDPS_TEST_SEED={SEED} make test-python TESTS=\"'{report.nodeid}'\""
        if call.excinfo and replay not in str(report.longrepr):
            cause = "\n".join(call.excinfo.exconly().splitlines()[:20])
            report.longrepr = f"{cause}\n{replay}\n\n{report.longrepr}"
    return report


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report() -> Generator[None, pytest.CollectReport, pytest.CollectReport]:
    report = yield
    _forbid_skip(report)
    return report


def _forbid_skip(report: pytest.TestReport | pytest.CollectReport) -> None:
    """Pytest counts an expected failure among the skips, though that test has run."""
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("EMBEDPS_NO_SKIP"):
        report.outcome, report.longrepr = "failed", f"skipped, but EMBEDPS_NO_SKIP is set: {report.longrepr}"


@pytest.fixture
def mounts(start_cluster: StartCluster) -> Iterator[list[Path]]:
    """They are unmounted before the cluster's folder is deleted."""
    mounts: list[Path] = []
    yield mounts
    for folder in mounts:
        subprocess.run(["umount", "--lazy", folder], check=True)
