"""What tokens, certificates and checkpoints must not be able to do. Each test asserts the right behaviour."""

import os
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from intruder import AS_READER, AS_TRAINER, Authority, token
from raw import Raw, create_table, frame, ids_with_hashes, pull, push, section, text, var
from test_security import write

SECRET = secrets.token_hex(32)
MIB = 1 << 20
NO_IDS = np.arange(0)


def memory_mib(node: Node, field: str = "VmHWM") -> int:
    """By default the most that the process has held."""
    assert node.process is not None
    return int(Path(f"/proc/{node.process.pid}/status").read_text().split(f"{field}:")[1].split()[0]) >> 10


def one_node(start: StartCluster, use: pytest.MonkeyPatch, limit_mib: int, shards: int = 1) -> Cluster:
    """This process's clients get a train token."""
    limit = ["--memory-limit", f"{limit_mib}MiB"]
    cluster = start(1, replicas=1, shards=shards, token=SECRET, serve_arguments=limit)
    use.setenv("EMBEDPS_TOKEN", token(cluster, "train"))
    return cluster


def peaks_now_and_after_a_restart(cluster: Cluster) -> list[int]:
    (node,) = cluster.nodes
    peaks = []
    for _ in range(2):
        # A pull waits until the rows have taken in the log.
        with cluster.connect() as client:
            for table in client.tables().values():
                table.pull(np.arange(1000), PATIENCE_S)
        peaks.append(memory_mib(node))
        node.restart()
    return peaks


def try_push(cluster: Cluster, ids: np.ndarray, dim: int, name: str = "t", **definition: Any) -> None:
    """It may be saved or refused."""
    with suppress(embedps.PushError), cluster.connect() as client:
        table = client.table(name, dim=dim, **definition)
        table.push(ids, np.ones((len(ids), dim), np.float32), PATIENCE_S).exception(PATIENCE_S)


@pytest.mark.open_bug("A train token can choose IDs that make a shard impossible to rebuild", but=["control"])
@pytest.mark.parametrize("crafted", [False, True], ids=["control", "crafted"])
def test_ids_with_like_hashes_take_no_node_past_its_memory_limit(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, crafted: bool
) -> None:
    """The map tells a token the cluster's seed, so it can choose IDs whose hashes differ only at the end.
    Ten megabytes of those must not fill the index with 700 MB of empty segments."""
    cluster = one_node(start_cluster, monkeypatch, 256)
    with Raw(cluster.nodes[0], token(cluster, "train"), AS_TRAINER) as trainer:
        seed = trainer.seed()
    # One more than a segment holds, 256 times.
    ends = np.uint64(2**56 - 1) - np.arange(3329, dtype=np.uint64)
    hashes = (np.arange(256, dtype=np.uint64)[:, None] << np.uint64(56) | ends).ravel()
    try_push(cluster, ids_with_hashes(hashes, seed) if crafted else np.arange(len(hashes)), 1)
    peaks = peaks_now_and_after_a_restart(cluster)
    assert max(peaks) <= 256, f"MiB at the push, and after a restart: {peaks}"


@pytest.mark.open_bug("A train token can choose IDs that make a shard impossible to rebuild", but=["control"])
@pytest.mark.parametrize("crafted", [False, True], ids=["control", "crafted"])
def test_a_shard_can_be_rebuilt_whatever_ids_were_pushed(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, crafted: bool
) -> None:
    """A train token pushes 28,000 wide rows whose hashes share their first 32 bits, well within the memory.
    A node that then loses its disk must get the shard back."""
    cluster = start_cluster(shards=1, token=SECRET, serve_arguments=["--memory-limit", "2GiB"])
    monkeypatch.setenv("EMBEDPS_TOKEN", token(cluster, "train"))
    with Raw(cluster.nodes[0], token(cluster, "train"), AS_TRAINER) as trainer:
        ids = ids_with_hashes(np.arange(28_000), trainer.seed()) if crafted else np.arange(28_000)
    for part in np.split(ids, 7):
        try_push(cluster, part, 1024, optimizer=embedps.Adam(lr=0.1), wire="int8")
    cluster.nodes[2].wipe()
    cluster.nodes[2].start()
    eventually(lambda: cluster.status().get("healthy"), "the rebuild", timeout=45)


@pytest.mark.open_bug("Tiny sections in pulls and pushes take a node past its memory limit")
def test_a_push_of_empty_sections_takes_no_node_past_its_memory_limit(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A train token sends one push of 32 MiB that is two million sections without IDs, for a divided table.
    It may be refused. The node must stay within its limit, then and when it replays its log."""
    cluster = one_node(start_cluster, monkeypatch, 512)
    try_push(cluster, np.arange(20_000), 1)
    with Raw(cluster.nodes[0], token(cluster, "train"), AS_TRAINER) as trainer:
        table = trainer.table_id("t")
        trainer.ask(push(0, trainer.open_session(0), 0, section(table, NO_IDS, 1) * (2 * MIB - 8), table))
    peaks = peaks_now_and_after_a_restart(cluster)
    assert max(peaks) <= 512, f"MiB at the push, and after a restart: {peaks}"


@pytest.mark.open_bug(
    "Tiny sections in pulls and pushes take a node past its memory limit", but=["control"], always=False
)
@pytest.mark.parametrize("ids", [1000, 0, 1], ids=["control", "none", "one"])
def test_pulls_of_tiny_sections_take_no_node_past_its_memory_limit(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, ids: int
) -> None:
    """A read token sends pulls of 5 MiB whose sections have no ID, or one, to a node whose rows have most of
    their half of the memory. The buffers must stay within theirs."""
    cluster = one_node(start_cluster, monkeypatch, 512, shards=8)
    (node,), read = cluster.nodes, token(cluster, "read")
    for first in range(0, 750_000, 50_000):
        try_push(cluster, np.arange(first, first + 50_000), 64)
    try_push(cluster, np.arange(160_000), 1, name="narrow")
    assert memory_mib(node) < 400

    def ask(shard: int) -> None:
        with Raw(node, read, AS_READER) as reader:
            tiny = section(reader.table_id("narrow"), np.arange(ids))
            request = pull(shard, tiny * (5 * MIB // len(tiny)))
            for _ in range(20):
                reader.ask(request)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(ask, range(8)))
    assert memory_mib(node) <= 512


@pytest.mark.open_bug("A train token can write a log that takes a node past its memory limit at its start")
def test_no_log_takes_a_node_past_its_memory_limit_when_it_starts(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A train token asks 3,840 times after a writer whose name has 60,000 bytes, and each request is logged.
    The running node stays within its limit. So must its next start."""
    cluster = one_node(start_cluster, monkeypatch, 128)
    (node,), look = cluster.nodes, frame(var(25, 0, 0) + text("w" * 60_000))
    with Raw(node, token(cluster, "train"), AS_TRAINER) as trainer:
        for _ in range(240):
            trainer.socket.sendall(look * 16)
            for _ in range(16):
                trainer.receive()
    assert memory_mib(node) <= 128
    node.restart()
    cluster.wait_healthy()
    assert memory_mib(node) <= 128, "at the restart"


@pytest.mark.open_bug("A read token's idle connections can fill a node", always=False)
def test_idle_connections_of_a_read_token_keep_within_their_share_of_the_memory(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A node of 512 MiB lets in 1,024 readers. A hundred of them each send a burst, read all, and fall idle.
    What they still hold must let all 1,024 fit in a fifth of the limit, as limits.rs reckons."""
    cluster = one_node(start_cluster, monkeypatch, 512)
    (node,), read = cluster.nodes, token(cluster, "read")
    # Each waits for a later version of the tables, so many are declined together.
    burst = frame(var(0, 0, 0, 2**62, 0), b"") * 50_000
    held = []
    with ExitStack() as closing:
        for _ in range(110):
            reader = closing.enter_context(Raw(node, read, AS_READER))
            sending = threading.Thread(target=reader.socket.sendall, args=(burst,))
            sending.start()
            reader.replies.read(30 * 50_000)
            sending.join()
            reader.socket.settimeout(0.1)
            with suppress(TimeoutError):
                while reader.socket.recv(MIB):
                    pass
            held.append(memory_mib(node, "RssAnon"))
    all_mib = (held[-1] - held[9]) / 100 * 1024
    assert all_mib <= 512 / 5, (
        f"100 idle connections hold {held[-1] - held[9]} MiB, so 1,024 hold {all_mib:.0f}"
    )


@pytest.mark.open_bug("A read token can stop training", but=["control"], always=False)
@pytest.mark.parametrize("op", [var(4, 0), var(5, 0, 0), var(11)], ids=["control", "map", "inspect"])
def test_a_read_token_does_not_stop_training(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, op: bytes
) -> None:
    """A reader has one connection to each node, and asks on it 20,000 times a second for the map or a report.
    That is 300 KB a second. A worker must keep a tenth of its steps."""
    cluster = start_cluster(shards=24, token=SECRET, serve_arguments=["--memory-limit", "4GiB"])
    train, read = token(cluster, "train"), token(cluster, "read")
    monkeypatch.setenv("EMBEDPS_TOKEN", train)
    with Raw(cluster.catalog_leader(), train, AS_TRAINER) as trainer:
        for first in range(0, 1000, 100):
            trainer.socket.sendall(b"".join(create_table(f"feature_table_{first + at}") for at in range(100)))
            for _ in range(100):
                trainer.receive()
    cluster.wait_settled()

    def flood(node: Node, end: float) -> None:
        with Raw(node, read, AS_READER) as reader, ThreadPoolExecutor(1) as pool:
            buffer = bytearray(MIB)
            pool.submit(lambda: all(iter(lambda: reader.socket.recv_into(buffer), 0)))
            with suppress(OSError):
                while time.monotonic() < end:
                    reader.socket.sendall(frame(op) * 2000)
                    time.sleep(0.1)
            with suppress(OSError):
                reader.socket.shutdown(2)

    with cluster.connect() as client, ThreadPoolExecutor(3) as pool:
        table, ids, ones = client.table("t", dim=4), np.arange(1000), np.ones((1000, 4), np.float32)

        def steps(end: float) -> int:
            count = 0
            while time.monotonic() < end:
                table.pull(ids, PATIENCE_S)
                table.push(ids, ones).result(PATIENCE_S)
                count += 1
            return count

        alone = steps(time.monotonic() + 8)
        end = time.monotonic() + 9
        for node in cluster.nodes:
            pool.submit(flood, node, end)
        time.sleep(1)
        beside = steps(end)
    assert beside >= alone / 10, f"steps in 8 s: {alone} alone, and {beside} beside the reader"


@pytest.mark.open_bug("A read token can forge lines of the audit log")
def test_a_read_token_forges_no_line_of_the_audit_log_and_writes_to_no_terminal(
    start_cluster: StartCluster,
) -> None:
    """A reader asks to drain a node whose name holds a line of the log, and an escape for terminals.
    The refusal must be one line, and `status` must print no control character."""
    cluster = start_cluster(1, replicas=1, token=SECRET)
    forged = "2030-01-01T00:00:00.000000Z  INFO 10.0.0.7:4242, with the cluster's secret, asks to drain b:1"
    with Raw(cluster.nodes[0], token(cluster, "read"), AS_READER) as reader:
        reader.ask(frame(var(9) + text(f"a:1\n{forged}\n\x1b[2J") + var(1)))
    is_forged = forged in cluster.nodes[0].log.read_text().splitlines()
    is_escaped = "\x1b" in cluster.run("status").stdout
    assert (is_forged, is_escaped) == (False, False)


@pytest.mark.open_bug("A TLS file that hangs keeps a withdrawn secret valid")
def test_a_secret_is_withdrawn_while_a_tls_file_hangs(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    """The node's key lies on a file system that hangs, for which a pipe without a writer stands in.
    A secret that is taken out of its own, sound file must still be withdrawn."""
    files = Authority(tmp_path / "authority").issue(tmp_path / "node", monkeypatch)
    kept, withdrawn = secrets.token_hex(32), secrets.token_hex(32)
    write(tmp_path / "secrets", kept, withdrawn)
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(tmp_path / "secrets"))
    cluster = start_cluster(1, replicas=1)
    cluster.environment.update(EMBEDPS_TOKEN_FILE="", EMBEDPS_TOKEN=withdrawn)
    assert cluster.status()
    os.mkfifo(files / "pipe")
    (files / "pipe").replace(files / "node.key")
    write(tmp_path / "secrets", kept)
    eventually(lambda: not cluster.status(), "the secret to be withdrawn", timeout=15)
