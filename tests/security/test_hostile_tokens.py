"""Requests that a token may send and no honest client would. None may stop or swell a node."""

import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from intruder import AS_READER, AS_TRAINER, prove, token
from process_memory import peak_mib, status_kib
from raw import (
    REFUSED,
    SESSION,
    Raw,
    create_table,
    frame,
    ids_with_hashes,
    mix,
    pull,
    push,
    section,
    text,
    var,
)
from waiting import elapse
from web import get, open_http

SECRET = secrets.token_hex(32)
MIB = 1 << 20
IDS = np.arange(3000)
NO_IDS = np.arange(0)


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
        peaks.append(peak_mib(node, with_files=True))
        node.restart()
    return peaks


def try_push(cluster: Cluster, ids: np.ndarray, dim: int, name: str = "t", **definition: Any) -> None:
    """It may be saved or refused."""
    with suppress(embedps.PushError), cluster.connect() as client:
        table = client.table(name, dim=dim, **definition)
        table.push(ids, np.ones((len(ids), dim), np.float32), PATIENCE_S).exception(PATIENCE_S)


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
    assert peak_mib(node, with_files=True) < 400

    def ask(shard: int) -> None:
        with Raw(node, read, AS_READER) as reader:
            tiny = section(reader.table_id("narrow"), np.arange(ids))
            request = pull(shard, tiny * (5 * MIB // len(tiny)), shards=8)
            for _ in range(20):
                reader.ask(request)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(ask, range(8)))
    assert peak_mib(node, with_files=True) <= 512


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
    assert peak_mib(node, with_files=True) <= 128
    node.restart()
    cluster.wait_healthy()
    assert peak_mib(node, with_files=True) <= 128, "at the restart"


@pytest.mark.heavy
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
            held.append(status_kib(node)["RssAnon"] >> 10)
    all_mib = (held[-1] - held[9]) / 100 * 1024
    assert all_mib <= 512 / 5, (
        f"100 idle connections hold {held[-1] - held[9]} MiB, so 1,024 hold {all_mib:.0f}"
    )


def steps(table: embedps.Table, end: float) -> int:
    """How many a worker makes until then."""
    count, ids, ones = 0, np.arange(1000), np.ones((1000, 4), np.float32)
    while time.monotonic() < end:
        table.pull(ids, PATIENCE_S)
        table.push(ids, ones).result(PATIENCE_S)
        count += 1
    return count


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
                    reader.socket.sendall(frame(op, shards=24) * 2000)
                    time.sleep(0.1)
            with suppress(OSError):
                reader.socket.shutdown(2)

    with cluster.connect() as client, ThreadPoolExecutor(3) as pool:
        table = client.table("t", dim=4)
        alone = steps(table, time.monotonic() + 8)
        end = time.monotonic() + 9
        for node in cluster.nodes:
            pool.submit(flood, node, end)
        elapse(1, "the flood's head start")
        beside = steps(table, end)
    assert beside >= alone / 10, f"steps in 8 s: {alone} alone, and {beside} beside the reader"


def test_a_read_token_does_not_stop_training_from_many_connections(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A reader keeps 100 connections full of empty pulls. A worker must keep a tenth of its steps."""
    cluster = one_node(start_cluster, monkeypatch, 4096, shards=24)
    read, burst, buffer = token(cluster, "read"), pull(0, b"", shards=24) * 2000, bytearray(MIB)

    def flood(readers: list[Raw], end: float) -> None:
        unsent = dict.fromkeys(readers, b"")
        while time.monotonic() < end:
            for reader, rest in unsent.items():
                rest = rest or burst
                with suppress(BlockingIOError):
                    unsent[reader] = rest[reader.socket.send(rest) :]
                with suppress(BlockingIOError):
                    assert reader.socket.recv_into(buffer)
            time.sleep(0.1)

    with cluster.connect() as client, ExitStack() as closing, ThreadPoolExecutor(1) as pool:
        table = client.table("t", dim=4)
        readers = [closing.enter_context(Raw(cluster.nodes[0], read, AS_READER)) for _ in range(100)]
        for reader in readers:
            reader.socket.setblocking(False)
        alone = steps(table, time.monotonic() + 5)
        end = time.monotonic() + 6
        flooding = pool.submit(flood, readers, end)
        elapse(1, "the flood's head start")
        beside = steps(table, end)
        flooding.result()
    assert beside >= alone / 10, f"steps in 5 s: {alone} alone, and {beside} beside the reader"


def test_status_with_a_read_token_calls_no_node_down_because_other_readers_ask_too(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Thirty readers ask for one report after another, which takes more time than read tokens have."""
    cluster = one_node(start_cluster, monkeypatch, 1024, shards=128)
    read, done = token(cluster, "read"), threading.Event()
    cluster.environment.update(EMBEDPS_TOKEN=read)

    def ask() -> None:
        with Raw(cluster.nodes[0], read, AS_READER) as reader:
            while not done.is_set():
                reader.socket.sendall(frame(var(11)))
                reader.receive()

    with ThreadPoolExecutor(30) as pool, ExitStack() as ending:
        ending.callback(done.set)
        for _ in range(30):
            pool.submit(ask)
        elapse(2, "the readers' head start")
        assert [cluster.status().get("healthy") for _ in range(10)] == [True] * 10


def test_a_read_token_forges_no_line_of_the_audit_log_and_writes_to_no_terminal(
    start_cluster: StartCluster,
) -> None:
    """A reader asks to drain a node whose name holds a line of the log, and an escape for terminals.
    The refusal must be one line, and `status` must print no control character."""
    cluster = start_cluster(1, replicas=1, token=SECRET)
    forged = "2030-01-01T00:00:00.000000Z  INFO 10.0.0.7:4242, with the cluster's secret, asks to drain b:1"
    with Raw(cluster.nodes[0], token(cluster, "read"), AS_READER) as reader:
        reader.ask(frame(var(9, 1) + text(f"a:1\n{forged}\n\x1b[2J") + var(1)))
    is_forged = forged in cluster.nodes[0].log.read_text().splitlines()
    is_escaped = "\x1b" in cluster.run("status").stdout
    assert (is_forged, is_escaped) == (False, False)


@pytest.mark.parametrize("offers", [False, True], ids=["control", "offers"])
def test_made_up_offers_do_not_stop_expiry(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, offers: bool
) -> None:
    """A train token offers a push every 5 s, for a session that does not exist, and never sends one.
    No push waits, so rows with `expire_after=2` must be gone long before 25 s have passed."""
    cluster = start_cluster(1, shards=1, replicas=1, token=secrets.token_hex(32))
    monkeypatch.setenv("EMBEDPS_TOKEN", trainer := token(cluster, "train"))
    # `Op::Offer` for shard 0, with a session, a sequence and a size.
    offer = frame(var(23, 0, 99) + b"made up!" + var(0, 0, 100))
    with cluster.connect() as client, cluster.nodes[0].dial() as connection:
        assert prove(connection, trainer, AS_TRAINER)
        table = client.table("t", 1, lifetime=embedps.Lifetime(expire_after=2))
        table.push(IDS, np.full((len(IDS), 1), -1, np.float32), PATIENCE_S).result(PATIENCE_S)
        elapse(0.5, "the rows' age at the first offer")
        for _ in range(5):
            if offers:
                connection.sendall(offer)
                assert connection.recv(1 << 16)
            elapse(5, "the pace of the offers")
        assert not table.pull(IDS).any()


def test_the_metrics_show_for_how_long_offers_have_held_expiry_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, init_arguments=None)
    (url,) = open_http(cluster)
    cluster.init(shards=1, replicas=1)
    with Raw(cluster.nodes[0], token(cluster, "train"), AS_TRAINER) as trainer:
        offer = frame(var(23, 0) + trainer.open_session(0) + var(0, 0, 100))

        def wait_s() -> float:
            trainer.ask(offer)
            return float(get(f"{url}/metrics")[1].split("\nembedps_expiry_wait_seconds ")[1].split()[0])

        with cluster.connect() as client:
            assert wait_s() == 0
            client.table("t", 1, lifetime=embedps.Lifetime(expire_after=2))
        eventually(lambda: wait_s() > 3, "the wait to show")


@pytest.mark.parametrize("admission", [False, True], ids=["one hash", "one bucket"])
def test_a_push_whose_rows_no_piece_could_part_is_refused_and_all_others_are_saved(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, admission: bool
) -> None:
    """Many small calls are under way at once, so that none is too much by itself."""
    cluster = one_node(start_cluster, monkeypatch, 1024)
    with Raw(cluster.nodes[0], token(cluster, "train"), AS_TRAINER) as trainer:
        hashes = np.arange(10_000, dtype=np.uint64) << np.uint64(38 if admission else 0)
        parts = np.split(ids_with_hashes(hashes, trainer.seed()), 100)
    lifetime = embedps.Lifetime(admit_after=2, candidates=2**14) if admission else embedps.Lifetime()
    ones = np.ones((100, 1024), np.float32)
    with suppress(embedps.PushError), cluster.connect() as client, ThreadPoolExecutor(8) as pool:
        table = client.table("t", dim=1024, lifetime=lifetime)

        def assign(ids: np.ndarray) -> BaseException | None:
            with suppress(embedps.PushError), cluster.connect() as own:
                error = own.table("t").assign(ids, ones, timeout=PATIENCE_S).exception(PATIENCE_S)
            return error

        errors = list(pool.map(assign, parts))
        saved = [bool(table.pull(ids, PATIENCE_S).min() == 1) for ids in parts]
        ordinary = assign(np.arange(100))
    assert saved == [error is None for error in errors]
    assert sum(saved) == 10, "a crowd is not held to its bound"
    assert all("like hashes" in str(error) for error in errors if error)
    assert ordinary is None


@pytest.mark.parametrize("threads", [1, 2], ids=["control", "stripes"])
def test_a_read_tokens_pulls_of_empty_sections_stay_within_the_memory_limit(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, threads: int
) -> None:
    """A pull is counted by its bytes, so a section of 16 bytes must not take many times that."""
    limit_mib, shards = 1024, 8
    cluster = start_cluster(
        1,
        shards=shards,
        replicas=1,
        token=SECRET,
        serve_arguments=["--memory-limit", f"{limit_mib}MiB"],
        prepare=lambda node: setattr(node, "threads", threads),
    )
    node, read = cluster.nodes[0], token(cluster, "read")
    monkeypatch.setenv("EMBEDPS_TOKEN", SECRET)
    with cluster.connect() as client:
        # A quarter of the limit, and large enough to be divided into stripes on every shard.
        client.table("videos", dim=64).load(np.ones((800_000, 64), np.float32))
    with Raw(node, read, AS_READER) as reader:
        keys = section(reader.table_id("videos"), NO_IDS) * (15 * MIB // 16)

    def ask(shard: int) -> None:
        with suppress(OSError), Raw(node, read, AS_READER) as reader:
            for _ in range(10):
                reader.socket.sendall(pull(shard, keys, shards))
                reader.receive()

    with ThreadPoolExecutor(shards) as pool:
        list(pool.map(ask, range(shards)))
    assert peak_mib(node) < limit_mib


def push_empty_sections(
    start: StartCluster, use: pytest.MonkeyPatch, threads: int, nodes: int = 3
) -> tuple[Cluster, Node, bool]:
    """Sends one push of 60 MiB to nodes of 1 GiB, again while it is declined.

    Returns the cluster, its first leader, and whether an answer came in the end."""
    cluster = start(
        nodes,
        shards=1,
        replicas=nodes,
        token=SECRET,
        serve_arguments=["--memory-limit", "1024MiB"],
        prepare=lambda node: setattr(node, "threads", threads),
    )
    leader, train = cluster.leader(0), token(cluster, "train")
    use.setenv("EMBEDPS_TOKEN", SECRET)
    with cluster.connect() as client:
        client.table("videos", dim=64).load(np.ones((800_000, 64), np.float32))
    with Raw(leader, train, AS_TRAINER) as trainer:
        batch = section(trainer.table_id("videos"), NO_IDS, 64) * (60 * MIB // 16)

    def is_answered() -> bool:
        with Raw(cluster.leader(0), train, AS_TRAINER) as trainer:
            trainer.socket.sendall(frame(var(2, 0, 7)))
            if (opened := trainer.receive()).kind != SESSION:
                return False
            trainer.socket.sendall(push(0, var(opened.number()) + opened.take(8), 0, batch, 0))
            # To be saved and to be refused are both right.
            return trainer.receive().kind is not None

    deadline = time.monotonic() + PATIENCE_S
    while not (answered := is_answered()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return cluster, leader, answered


@pytest.mark.heavy
@pytest.mark.parametrize(
    ("threads", "nodes"), [(1, 3), (1, 1), (2, 3)], ids=["one thread", "one thread and one node", "stripes"]
)
def test_a_push_of_empty_sections_takes_no_replica_past_its_memory_limit_then_or_at_a_restart(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, threads: int, nodes: int
) -> None:
    """The same headers come in one push. If it is logged, every replica applies them, and again at a start.

    Whether the push is saved or refused, it must be answered."""
    cluster, leader, is_answered = push_empty_sections(start_cluster, monkeypatch, threads, nodes)
    assert is_answered, "the push got no answer"
    cluster.verify()
    peaks = [peak_mib(node) for node in cluster.nodes]
    leader.restart()
    cluster.wait_healthy()
    cluster.verify()
    assert max(peaks) < 1024 and peak_mib(leader) < 1024, (peaks, peak_mib(leader))


@pytest.mark.heavy
def test_a_push_of_empty_sections_is_answered_by_nodes_with_one_thread(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    *_, is_answered = push_empty_sections(start_cluster, monkeypatch, threads=1)
    assert is_answered


@pytest.mark.parametrize("ids", [0, 1])
def test_a_request_may_have_sixteen_sections_for_each_table_that_can_exist(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, ids: int
) -> None:
    cluster, most = one_node(start_cluster, monkeypatch, 512), 16 * 4096
    with cluster.connect() as client, Raw(cluster.nodes[0], token(cluster, "train"), AS_TRAINER) as trainer:
        client.table("t", dim=1)
        table, session = trainer.table_id("t"), trainer.open_session(0)
        keys, rows = section(table, np.arange(ids)), section(table, np.arange(ids), 1)
        for count, is_refused in (most + 1, True), (most, False):
            for request in pull(0, keys * count), push(0, session, 0, rows * count, table):
                reply = trainer.ask(request)
                assert reply.kind is not None and (reply.kind == REFUSED) == is_refused


@pytest.mark.parametrize("collide", [False, True], ids=["control", "colliding"])
def test_a_shard_is_rebuilt_whatever_ids_a_train_token_has_pushed(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, collide: bool
) -> None:
    """Rows whose hashes share 32 bits always go in one piece, and every token is told the hash's seed.
    With 28,000 wide rows that piece would be larger than any message."""
    cluster = start_cluster(shards=1, token=SECRET, serve_arguments=["--memory-limit", "2GiB"])
    node, train = cluster.nodes[0], token(cluster, "train")
    with Raw(node, train, AS_TRAINER) as trainer:
        hashes = np.array([5 << 32 | mix(nth) >> 32 for nth in range(28_000)], np.uint64)
        ids = ids_with_hashes(hashes, trainer.seed()) if collide else np.arange(28_000)
    monkeypatch.setenv("EMBEDPS_TOKEN", train)
    client = cluster.connect()
    table = client.table("wide", dim=1024, optimizer=embedps.Adam(lr=0.01), wire="int8")
    for some in ids.reshape(-1, 1000):
        # To be saved and to be refused are both right.
        table.push(some, np.ones((len(some), 1024), np.float32), PATIENCE_S).exception(PATIENCE_S)
    with suppress(embedps.Error):
        client.close(timeout=0)
    node.wipe()
    node.start()
    eventually(lambda: cluster.status().get("healthy"), "the replica to be rebuilt", timeout=40)


def test_scans_of_rows_with_like_hashes_take_no_node_past_its_memory_limit(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Rows of one hash come in one page, and each thread of a small node makes such pages at once."""
    cluster = one_node(start_cluster, monkeypatch, 128, shards=2)
    (node,), read = cluster.nodes, token(cluster, "read")
    with Raw(node, read, AS_READER) as reader:
        ids = ids_with_hashes(np.arange(14_000), reader.seed())
    ones = np.ones((500, 1024), np.float32)
    with suppress(embedps.PushError), cluster.connect() as client:
        table = client.table("t", dim=1024, lifetime=embedps.Lifetime(admit_after=2, candidates=2**14))
        for part in np.split(ids, 28):
            # To be saved and to be refused are both right.
            table.assign(part, ones, timeout=PATIENCE_S).exception(PATIENCE_S)

    def scan(nth: int) -> None:
        with Raw(node, read, AS_READER) as reader:
            first_pages = frame(var(17, nth % 2, 0, reader.table_id("t"), 0, 0, 0), shards=2) * 8
            for _ in range(5):
                reader.socket.sendall(first_pages)
                elapse(0.3, "the time that the reader leaves its answers unread")
                for _ in range(8):
                    reader.receive()

    with ThreadPoolExecutor(24) as pool:
        list(pool.map(scan, range(24)))
    assert peak_mib(node) <= 128
