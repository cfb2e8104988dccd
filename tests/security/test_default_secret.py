"""Without a secret of the user's choice, a cluster admits only the user who started it."""

import json
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually, reserve_port
from web import get

as_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to act as another user")
# No account has this number, and no other run of the tests uses it.
STRANGER = 1_000_000_000 + os.getpid()


@pytest.fixture(autouse=True)
def file(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """The default secret's. It does not exist yet."""
    monkeypatch.delenv("XDG_STATE_HOME")
    monkeypatch.setenv("HOME", str(tmp_path))
    return tmp_path / ".local/state/embedps/secret"


@pytest.fixture
def stranger() -> Iterator[dict[str, Any]]:
    """Has `subprocess` run `embedps` as a user who has no home."""
    with tempfile.TemporaryDirectory(prefix="embedps-test-") as folder:
        shutil.copy(PROGRAM, f"{folder}/embedps")
        os.chown(folder, STRANGER, STRANGER)
        yield {"user": STRANGER, "cwd": folder, "env": {"PATH": folder, "HOME": "/nonexistent"}}
    Path(f"/tmp/embedps-{STRANGER}.secret").unlink(missing_ok=True)


def run(user: dict[str, Any], address: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    options = {**user, "env": {**user["env"], "EMBEDPS_ADDRESS": address}}
    return subprocess.run(
        ["embedps", *arguments], capture_output=True, text=True, timeout=PATIENCE_S, **options
    )


@contextmanager
def up(program: str, *arguments: str, **options: Any) -> Iterator[tuple[str, str]]:
    """Yields the cluster's address, and what was printed before it."""
    command = [program, "up", "--port", "0", "--shards", "2", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options) as process:
        try:
            assert process.stdout is not None
            printed = ""
            while "EMBEDPS_ADDRESS=" not in (line := process.stdout.readline()):
                assert line, "it has ended"
                printed += line
            yield line.partition("=")[2].strip(), printed
        finally:
            process.terminate()


def train(cluster: Cluster) -> float:
    with cluster.connect() as client:
        table = client.table("t", dim=1, timeout=PATIENCE_S)
        table.push([7], -np.ones((1, 1), np.float32)).result(PATIENCE_S)
        return table.pull([7], PATIENCE_S).item()


@as_root
def test_another_user_can_neither_export_nor_drop(
    start_cluster: StartCluster, stranger: dict[str, Any], file: Path
) -> None:
    cluster = start_cluster()
    assert train(cluster) == 1
    assert (file.stat().st_mode & 0o777, file.parent.stat().st_mode & 0o777) == (0o600, 0o700)
    for command in ["export", "t", "out"], ["tables", "drop", "t"], ["status"]:
        done = run(stranger, cluster.address, *command)
        assert done.returncode == 1 and "only the user who started it" in done.stderr, done.stderr
    assert train(cluster) == 2

    stranger["env"]["EMBEDPS_TOKEN"] = cluster.run("token", "--role", "read").stdout.strip()
    assert run(stranger, cluster.address, "export", "t", "out").returncode == 0


@as_root
def test_a_user_without_a_home_has_a_cluster_of_their_own(stranger: dict[str, Any], file: Path) -> None:
    with up("embedps", **stranger) as (address, _):
        assert run(stranger, address, "verify").returncode == 0
        with pytest.raises(embedps.ConnectError, match="only the user who started it"):
            embedps.connect(address, PATIENCE_S)
    assert not file.exists(), "a client creates nothing"


@pytest.mark.parametrize(
    ("fault", "cure"),
    [
        ("chmod 644 secret", "chmod 600"),
        ("chmod 620 secret", "chmod 600"),
        pytest.param(f"chown {STRANGER} secret", "who must remove it", marks=as_root, id="chown"),
        (": > secret", "remove it"),
        ("rm secret; mkfifo -m 600 secret", "remove it"),
        ("mv secret other; ln -s other secret", "set EMBEDPS_TOKEN"),
    ],
)
def test_an_unsafe_file_is_refused_with_the_cure(
    start_cluster: StartCluster, file: Path, tmp_path: Path, fault: str, cure: str
) -> None:
    cluster = start_cluster(1, replicas=1)
    subprocess.run(fault, shell=True, cwd=file.parent, check=True)
    with pytest.raises(embedps.ConnectError, match=f"{file}: .*{cure}"):
        cluster.connect()
    for command in ["status"], ["serve", "--listen", "127.0.0.1:0", "--data", str(tmp_path / "data")]:
        done = cluster.run(*command, check=False)
        assert done.returncode == 1 and cure in done.stderr, done.stderr

    file.unlink()
    eventually(lambda: cluster.status().get("healthy"), "the running node to make a new secret")
    assert train(cluster) == 1


def test_callers_that_start_before_the_first_node_get_in(start_cluster: StartCluster, file: Path) -> None:
    cluster = start_cluster(init_arguments=None)
    for node in cluster.nodes:
        node.wipe()
    file.unlink()
    command = [PROGRAM, "init", "--nodes", "3", "--shards", "2", "--timeout", str(PATIENCE_S)]
    with subprocess.Popen(command, env=cluster.environment, stderr=subprocess.PIPE, text=True) as init:
        assert init.stderr is not None and init.stderr.readline()
        cluster.start()
        said = init.stderr.read()
    assert init.returncode == 0 and train(cluster) == 1, said


def test_insecure_nodes_admit_users_with_and_without_a_default_secret(
    start_cluster: StartCluster, file: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(serve_arguments=["--insecure"])
    assert train(cluster) == 1 and not file.exists()
    start_cluster(1, replicas=1)
    assert file.exists() and train(cluster) == 2
    cluster.verify()

    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(file))
    with pytest.raises(embedps.ConnectError, match="different secrets"):
        cluster.connect()


@as_root
@pytest.mark.parametrize("has_default_secret", [False, True])
def test_no_caller_takes_another_users_open_node_unasked(
    start_cluster: StartCluster, stranger: dict[str, Any], has_default_secret: bool
) -> None:
    """That user may have started it on the port of the caller's own node, which is down."""
    if has_default_secret:
        with up("embedps", **stranger):
            pass
    cluster = start_cluster(1, replicas=1, serve_arguments=["--insecure"])
    assert "EMBEDPS_INSECURE=1" in run(stranger, cluster.address, "status").stderr
    stranger["env"]["EMBEDPS_INSECURE"] = "1"
    assert run(stranger, cluster.address, "verify").returncode == 0


def test_the_status_page_shows_ids_only_for_the_link_that_up_prints(file: Path) -> None:
    with reserve_port() as port, up(PROGRAM, "--http", f"127.0.0.1:{port.getsockname()[1]}") as (_, printed):
        ((url, key),) = re.findall(r"(http://\S+)/#key=(\w+)", printed)
        assert json.loads(get(f"{url}/status.json")[1])["hot_ids"] is None
        assert json.loads(get(f"{url}/status.json", key)[1])["hot_ids"] == []
        assert file.read_text().strip() not in printed
