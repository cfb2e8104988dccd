"""What an operator is told is true, and a node outlasts what a year of use brings."""

import re
import secrets
import shutil
import ssl
import subprocess
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from intruder import AS_OWNER, Authority, prove, token
from load import StartLoad
from test_floods import DESCRIPTORS, MIB, flood, limit_descriptors
from web import needs, open_http

SECRET = secrets.token_hex(32)


def headline(cluster: Cluster) -> str:
    return cluster.run("status").stdout.splitlines()[0]


def get_securely(url: str, authority: Authority, timeout: float = PATIENCE_S) -> str:
    https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=authority.certificate))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)
    with opener.open(url.replace("http:", "https:"), timeout=timeout) as response:
        return str(response.read().decode())


def test_the_headline_tells_of_refused_rows(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    with cluster.connect() as client:
        table, ones = client.table("t", dim=256), np.ones((2000, 256), np.float32)
        with pytest.raises(embedps.PushError, match="memory"):
            for nth in range(1000):
                table.push(np.arange(2000) + 2000 * nth, ones).result(PATIENCE_S)
        with suppress(embedps.PushError):
            client.flush()
        assert "FULL, refusing new rows on 4 of 4 shards" in headline(cluster)
        assert cluster.run("status", "--check", check=False).returncode == 1
        status = cluster.wait_healthy()
        assert not status["well"] and all(it["takes_pushes"] and it["full"] for it in status["shards"])
        client.drop_table("t")
    eventually(lambda: cluster.run("status", "--check", check=False).returncode == 0, "all to be well")
    version = cluster.run("--version").stdout.split()[1]
    assert f"Versions: {version} on the nodes" in cluster.run("status").stdout
    assert cluster.nodes[0].status()["version"] == version


def test_drops_drains_and_recover_are_logged_with_their_caller(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(2, replicas=1, token=SECRET)
    monkeypatch.setenv("EMBEDPS_TOKEN", token(cluster, "train"))
    with cluster.connect() as client:
        client.table("t", dim=1)
        with pytest.raises(embedps.Error):
            client.drop_table("t")
    cluster.run("tables", "drop", "t")
    cluster.run("recover", "--force", "0", "--yes")
    cluster.run("drain", drained := cluster.nodes[1].address)
    logs = cluster.logs(10**6)
    assert re.search(r"127.0.0.1:\d+, with a train token, may not drop the table", logs)
    for wish in ('drop the table "t"', f"drain {drained}", "recover shard 0 by force"):
        assert re.search(rf"127.0.0.1:\d+, with the cluster's secret, asks to {wish}", logs), wish


def test_a_bad_renewal_changes_nothing_and_is_reported(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    ours, theirs = Authority(tmp_path / "ours"), Authority(tmp_path / "theirs")
    live = ours.issue(tmp_path / "live", monkeypatch)
    cluster = start_cluster(1, replicas=1)
    (url,) = open_http(cluster)
    ours.sign_again(expired := ours.issue(tmp_path / "expired"), days=-1)
    ours.sign_again(good := ours.issue(tmp_path / "good"), days=30)

    def metric(name: str) -> float:
        return float(re.findall(rf"^embedps_{name} (.*)", get_securely(f"{url}/metrics", ours), re.M)[0])

    def days_left() -> int:
        return round((metric("certificate_expiry_timestamp_seconds") - time.time()) / 86400)

    def renew(files: Path) -> None:
        for name in ("node.key", "node.pem"):
            shutil.copy(files / name, live / name)

    for fault, files in {
        "has expired": expired,
        "lacks the node's name": ours.issue(tmp_path / "misnamed", name="DNS:elsewhere.invalid"),
        "is not signed by an authority": theirs.issue(tmp_path / "foreign"),
    }.items():
        renew(files)
        eventually(lambda fault=fault: fault in cluster.run("status").stdout, fault)  # type: ignore[misc]
        eventually(lambda: metric("credentials_rejected") == 1, "the metric")
        assert days_left() == 2
    renew(good)
    eventually(lambda: days_left() == 30 and metric("credentials_rejected") == 0, "the good certificate")


def test_workers_that_hold_the_secret_cannot_use_up_the_descriptors(
    start_cluster: StartCluster, start_load: StartLoad, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(token=SECRET, serve_arguments=["--log-limit", "1MiB"])
    monkeypatch.setenv("EMBEDPS_TOKEN", SECRET)
    for node in cluster.nodes:
        limit_descriptors(node)
    cluster.wait_healthy()
    load = start_load(cluster)
    with ExitStack() as closing:
        for node in cluster.nodes:
            for _ in range(DESCRIPTORS + 20):
                assert prove(closing.enter_context(node.dial()), SECRET, AS_OWNER)
        # Each node opens new files for this.
        with cluster.connect() as client:
            table, rows = (
                client.table("bulk", dim=64),
                np.random.default_rng(0).random((1000, 64), np.float32),
            )
            for _ in range(20):
                table.push(np.arange(1000), rows).result(PATIENCE_S)
        cluster.wait_healthy()
        load.finish()
    cluster.assert_none_has_exited()
    assert "too many connections with the cluster's secret" in cluster.logs(10**6)
    assert "cannot accept" not in cluster.logs(10**6)


def test_one_row_pushes_keep_the_log_within_its_limit_while_a_node_is_down(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(shards=1, serve_arguments=["--log-limit", "2MiB"])
    cluster.nodes[2].kill()
    peak_bytes = 0
    with cluster.connect() as client:
        table = client.table("t", dim=4, timeout=PATIENCE_S)
        for nth in range(1200):
            table.push([nth], np.ones((1, 4), np.float32)).result(PATIENCE_S)
            for node in cluster.nodes[:2]:
                # A file may be renamed meanwhile, and then counts once.
                with suppress(FileNotFoundError):
                    sizes = {(it := file.stat()).st_ino: it.st_size for file in node.data.rglob("*.log")}
                    peak_bytes = max(peak_bytes, sum(sizes.values()))
    # The log is freed in whole files, of an eighth of the limit each.
    assert MIB < peak_bytes <= 3 * MIB


def test_a_stranger_who_repeats_a_tls_greeting_holds_up_no_probe(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    authority = Authority(tmp_path / "authority")
    files = authority.issue(tmp_path / "node", monkeypatch)
    # With so long a key, a flood that Python can send is more than the node can answer.
    subprocess.run([needs("openssl"), "genrsa", "-out", files / "node.key", "4096"], check=True)
    authority.sign_again(files, days=2)
    cluster = start_cluster(1, replicas=1)
    (url,) = open_http(cluster)
    greeting = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(
            ssl.MemoryBIO(), greeting, server_hostname="node"
        ).do_handshake()

    with flood(url, [greeting.read()]) as sent:
        eventually(lambda: len(sent) > 4000, "the flood")
        for _ in range(5):
            before = len(sent)
            assert get_securely(f"{url}/healthz", authority) == "ok\n"
            assert len(sent) - before < 2000, "the probe has waited behind the flood"
