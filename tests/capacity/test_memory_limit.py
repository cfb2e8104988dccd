"""A node keeps to `--memory-limit`, whatever is pushed, replayed or copied, and serves on near it."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Node, StartCluster, eventually
from embedps._definitions import Wire
from intruder import AS_OWNER
from network import shell
from process_memory import peak_mib
from raw import Raw, push, section
from scenario import assert_holds
from test_changes import count
from test_hostile_tokens import SECRET, one_node, peaks_now_and_after_a_restart, try_push
from test_machines import control_groups as control_groups
from test_machines import fill as fill_disk
from test_machines import limit_memory
from waiting import elapse

IDS = np.arange(3000)
MIB = 1 << 20


def close_quietly(client: embedps.Client) -> None:
    with suppress(embedps.Error):
        client.close(timeout=0)


@pytest.mark.parametrize(
    ("limit_mib", "wire", "dim", "ids_a_step"),
    [(512, "float32", 64, 10_000), (512, "float32", 64, 470_000), (1024, "int8", 128, 470_000)],
    ids=["control", "float32", "int8"],
)
def test_pushes_of_new_rows_are_refused_before_the_memory_limit_is_reached(
    start_cluster: StartCluster, limit_mib: int, wire: Wire, dim: int, ids_a_step: int
) -> None:
    """With Adam a new row takes 3 to 11 times its bytes in the push, and two workers' steps come at once."""
    cluster = start_cluster(shards=6, serve_arguments=["--memory-limit", f"{limit_mib}MiB"])
    clients, gradients = [cluster.connect() for _ in range(2)], np.ones((ids_a_step, dim), np.float32)
    tables = [client.table("videos", dim, optimizer=embedps.Adam(lr=0.01), wire=wire) for client in clients]
    # These take under 90% of what rows may.
    tables[0].load(np.ones((260_000, dim), np.float32))

    def train(worker: int) -> None:
        ids = np.arange(ids_a_step) + ((worker + 1) << 40)
        while not tables[worker].push(ids, gradients, PATIENCE_S).exception(PATIENCE_S):
            ids += ids_a_step
        close_quietly(clients[worker])

    with ThreadPoolExecutor() as pool:
        list(pool.map(train, range(len(clients))))
    cluster.verify()
    rows_mib = [node["row_bytes"] >> 20 for node in cluster.status()["nodes"]]
    peaks = [peak_mib(node) for node in cluster.nodes]
    assert max(peaks) < limit_mib, f"the rows alone take {rows_mib} MiB"


@pytest.mark.parametrize(
    ("limit_mib", "rows", "dim", "wire", "shards"),
    [(256, 600_000, 64, "int8", 4), (1024, 800_000, 256, "int8", 4)],
)
def test_a_push_is_refused_before_its_rows_pass_the_memory_limit(
    start_cluster: StartCluster,
    monkeypatch: pytest.MonkeyPatch,
    limit_mib: int,
    rows: int,
    dim: int,
    wire: str,
    shards: int,
) -> None:
    """An honest worker pushes new IDs to an empty node. With Adam's state, a row is many times its gradient.
    The push may be refused, but the node must stay within its limit, then and when it replays its log."""
    cluster = one_node(start_cluster, monkeypatch, limit_mib, shards)
    try_push(cluster, np.arange(rows), dim, optimizer=embedps.Adam(lr=0.1), wire=wire)
    peaks = peaks_now_and_after_a_restart(cluster)
    assert max(peaks) <= limit_mib, f"MiB at the push, and after a restart: {peaks}"


def test_new_rows_are_not_given_the_memory_that_the_replicas_themselves_have_taken(
    start_cluster: StartCluster,
) -> None:
    """These rows are within what rows may take. But so many replicas have taken nearly all the rest."""
    cluster = start_cluster(1, shards=512, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    client, ids = cluster.connect(), np.arange(10_000)
    table = client.table("videos", dim=256, optimizer=embedps.Adam(lr=0.01), wire="int8")
    table.push(ids, np.ones((len(ids), 256), np.float32), PATIENCE_S).exception(PATIENCE_S)
    close_quietly(client)
    cluster.verify()
    assert peak_mib(cluster.nodes[0]) < 64


def test_near_the_limit_large_pushes_go_on_unless_they_add_too_many_rows(start_cluster: StartCluster) -> None:
    """As new rows, each of these would take several times what is free."""
    cluster = start_cluster(shards=4, serve_arguments=["--memory-limit", "256MiB"])
    client, ids = cluster.connect(), np.arange(120_000)
    table = client.table("videos", dim=64, optimizer=embedps.Adam(lr=0.01), wire="int8")
    gradients = np.ones((len(ids), 64), np.float32)
    for some_new in ids, ids, ids + 2000:
        table.push(some_new, gradients, PATIENCE_S).result(PATIENCE_S)
    assert "memory limit" in str(table.push(ids + (1 << 40), gradients, PATIENCE_S).exception(PATIENCE_S))
    table.pull(ids, PATIENCE_S)
    table.delete(np.concatenate([ids, ids + (1 << 40)]), timeout=PATIENCE_S).result(PATIENCE_S)
    eventually(lambda: not table.push(ids, gradients, PATIENCE_S).exception(PATIENCE_S), "room")
    close_quietly(client)
    assert max(map(peak_mib, cluster.nodes)) < 256


def test_a_node_without_huge_pages_counts_none(start_cluster: StartCluster) -> None:
    """Each of 24 stripes has just over 4 MiB, which in huge pages would be 6, and more than rows may take."""
    cluster = start_cluster(1, shards=12, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        fill(client.table("wide", 1024), 110)


def test_the_kernel_kills_no_node_that_fills_up_or_starts_full(
    control_groups: list[Path], start_cluster: StartCluster
) -> None:
    cluster = start_cluster(shards=6, prepare=lambda node: limit_memory(node, control_groups))
    gradients = np.ones((400_000, 64), np.float32)

    def train(worker: int) -> None:
        client, ids = cluster.connect(), np.arange(len(gradients)) + (worker << 40)
        table = client.table("videos", dim=64, optimizer=embedps.Adam(lr=0.01), wire="int8")
        for step in 400_000, 50_000, 2000:
            while not table.push(ids[:step], gradients[:step], PATIENCE_S).exception(PATIENCE_S):
                ids += step
        close_quietly(client)

    with ThreadPoolExecutor() as pool:
        list(pool.map(train, range(4)))
    for node in cluster.nodes:
        cluster.verify()
        assert node.process is not None and node.process.poll() is None and peak_mib(node) < 256
        node.restart()
    cluster.verify()
    assert max(map(peak_mib, cluster.nodes)) < 256


@pytest.mark.parametrize("ids_a_step", [10_000, 150_000], ids=["control", "large steps"])
def test_a_node_that_returns_empty_takes_back_the_rows_that_pushes_brought_it_to(
    start_cluster: StartCluster, ids_a_step: int
) -> None:
    """A copy must be allowed all the memory that pushes were."""
    cluster = start_cluster(serve_arguments=["--memory-limit", "512MiB"])
    client, ids = cluster.connect(), np.arange(ids_a_step)
    table = client.table("videos", dim=64, optimizer=embedps.Adam(lr=0.01))
    gradients = np.ones((len(ids), 64), np.float32)
    while not table.push(ids, gradients, PATIENCE_S).exception(PATIENCE_S):
        ids += len(ids)
    close_quietly(client)
    cluster.verify()
    cluster.nodes[0].wipe()
    cluster.nodes[0].start()
    eventually(lambda: cluster.status().get("healthy"), "its replicas to be rebuilt", timeout=30)


def test_loads_that_are_under_way_stay_within_the_least_memory_limit(start_cluster: StartCluster) -> None:
    """A node with 64 MiB has 32 for buffers, so its parts must be small."""
    cluster = start_cluster(shards=1, serve_arguments=["--memory-limit", "64MiB"])
    rows = np.random.default_rng(0).standard_normal((200_000, 64), dtype=np.float32)

    def load(worker: int) -> None:
        client = cluster.connect()
        with suppress(embedps.Error):
            client.table("videos", dim=64).load(rows, np.arange(len(rows)) + (worker << 40))
        close_quietly(client)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(load, range(4)))
    cluster.verify()
    peaks = [peak_mib(node) for node in cluster.nodes]
    assert max(peaks) < 64


def test_a_voter_that_was_away_does_not_return_past_its_memory_limit(start_cluster: StartCluster) -> None:
    """The larger nodes are a majority, and go on saving rows for which it has no room."""
    limits_mib = iter([256, 1024, 1024])
    cluster = start_cluster(
        prepare=lambda node: node.arguments.extend(["--memory-limit", f"{next(limits_mib)}MiB"])
    )
    small, client = cluster.nodes[0], cluster.connect()
    table, ids, ones = client.table("large", dim=1024), np.arange(1000), np.ones((1000, 1024), np.float32)
    while not table.push(ids, ones, PATIENCE_S).exception(PATIENCE_S):
        ids += len(ids)
    assert peak_mib(small) < 256

    small.stop()
    elapse(3, "long enough for the node to count as down")
    for _ in range(60):
        ids += len(ids)
        # To be saved and to be refused are both right.
        table.push(ids, ones, PATIENCE_S).exception(PATIENCE_S)
    close_quietly(client)
    small.start()
    # To stay behind is right too, so there is nothing to wait for.
    elapse(10, "a watch of its memory")
    assert peak_mib(small) < 256


def fill(table: embedps.Table, mib: float) -> None:
    """With rows that do not compress, in pushes of 2 MiB."""
    rows, random = int(mib * MIB) // (4 * table.dim), np.random.default_rng(0)
    for ids in np.array_split(np.arange(rows), 1 + int(mib) // 2):
        table.push(ids, random.random((len(ids), table.dim), np.float32), PATIENCE_S).result(PATIENCE_S)


def make_tables(client: embedps.Client, tables: int, name: str = "t") -> list[embedps.Table]:
    def make(nth: int) -> embedps.Table:
        return client.table(f"{name}{nth}", 1, timeout=PATIENCE_S)

    with ThreadPoolExecutor(16) as threads:
        return list(threads.map(make, range(tables)))


def disk_mib(folder: Path, pattern: str = "**/*") -> float:
    total = 0
    for file in folder.glob(pattern):
        with suppress(FileNotFoundError):
            total += file.stat().st_size
    return total / MIB


@pytest.mark.parametrize("tables", [1, 6], ids=["control", "six in turn"])
def test_a_node_starts_within_its_memory_limit_after_tables_have_taken_turns(
    start_cluster: StartCluster, tables: int
) -> None:
    """Tables of 95 MiB replace each other while one checkpoint is written, and the node keeps to its limit.
    It crashes when that is finished, and must start within its limit too."""
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    node = cluster.nodes[0]
    checkpoint = node.data / "checkpoints/0.checkpoint"

    def draft_mib() -> float:
        return disk_mib(node.data, "checkpoints/0.draft")

    with cluster.connect() as client:
        fill(client.table("t0", 256), 95)
        eventually(lambda: 0 < draft_mib() < 20, "a checkpoint to begin")
        earlier = checkpoint.stat().st_ino
        for nth in range(1, tables):
            with suppress(AssertionError):
                eventually(lambda: draft_mib() > 25 + 55 * nth, "most of the table to be written", 12)  # noqa: B023
            fill(table := client.table(f"t{nth}", 256), 20)
            client.drop_table(f"t{nth - 1}")
            fill(table, 95)
    eventually(lambda: checkpoint.stat().st_ino != earlier, "the checkpoint to be finished")
    peaks = [peak_mib(node)]
    for _ in range(2):
        node.restart()
        cluster.wait_healthy()
        peaks.append(peak_mib(node))
    assert max(peaks) <= 256, f"{peaks[0]} MiB while it ran, and {peaks[1:]} at its starts"


def mount(node: Node, size_mib: int, mounts: list[Path]) -> None:
    shell(f"mkdir {node.data}; mount -t tmpfs -o size={size_mib}m tmpfs {node.data}")
    mounts.append(node.data)


@pytest.mark.isolated
@pytest.mark.parametrize("disk", ["control", "full"])
def test_changes_of_rates_do_not_fill_a_node_whose_disk_is_full(
    start_cluster: StartCluster, mounts: list[Path], disk: str
) -> None:
    """One disk of three is full, and a scheduler sets the rates of 1,000 of the cluster's 2,000 tables.
    That node must stay within its --memory-limit, and the other two must go on saving pushes."""
    limits = ["--memory-limit", "128MiB", "--log-limit", "16MiB"]
    cluster = start_cluster(serve_arguments=limits, prepare=lambda node: mount(node, 256, mounts))
    node, client = cluster.nodes[0], cluster.connect()
    tables = make_tables(client, 2000, "x" * 80)
    if disk == "full":
        fill_disk(node.data)
    for table in tables[:1000]:
        table.set_lr(0.5, PATIENCE_S)
    elapse(1, "a watch of its memory")
    error, peak = count(tables[0]).exception(PATIENCE_S), peak_mib(node)
    close_quietly(client)
    assert error is None and peak <= 128, f"the node took {peak} MiB, and a push got: {error}"


@pytest.mark.parametrize("is_away", [False, True], ids=["control", "a node catches up"])
def test_a_node_that_catches_up_on_large_entries_stays_within_its_memory_limit(
    start_cluster: StartCluster, is_away: bool
) -> None:
    """A node misses one push with 14 MiB for each of 60 shards. Its IDs await admission, so it makes no row.
    No node may pass its --memory-limit while that one catches up."""
    cluster = start_cluster(shards=60, serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        table = client.table("t", 1024, lifetime=embedps.Lifetime(admit_after=10, candidates=2**14))
        if is_away:
            cluster.nodes[0].kill()
        count(table, np.arange(60 * 3600)).result(PATIENCE_S)
    if is_away:
        cluster.nodes[0].start()
    elapse(6, "a watch of the nodes' memory")
    cluster.wait_healthy()
    cluster.verify()
    peaks = [peak_mib(node) for node in cluster.nodes]
    assert max(peaks) <= 256, f"peaks of {peaks} MiB"


def test_a_small_node_keeps_its_limit_whatever_its_leader_accepts(tmp_path: Path) -> None:
    assert_holds("huge-push", tmp_path)


def test_equal_nodes_keep_their_limit_under_wide_pushes(tmp_path: Path) -> None:
    assert_holds("wide-pushes", tmp_path)


def test_the_buffers_of_a_nearly_full_node_together_stay_within_the_least_limit(
    start_cluster: StartCluster,
) -> None:
    """Parts of 4 MB keep coming, and pulls too, while two nodes at a time are paused."""
    cluster = start_cluster(7, shards=7, replicas=5, serve_arguments=["--memory-limit", "64MiB"])
    ids, is_over = np.arange(28_000), threading.Event()
    gradients = np.random.default_rng(0).standard_normal((len(ids), 256), dtype=np.float32)
    with cluster.connect() as client:
        client.table("t", 256).load(np.ones((38_000, 256), np.float32))

    def work(nth: int) -> None:
        table = (client := cluster.connect()).table("t")
        while not is_over.is_set():
            with suppress(embedps.Error, TimeoutError):
                if nth % 2:
                    table.pull(ids, 5)
                else:
                    table.push(ids, gradients, 5)
        close_quietly(client)

    with ThreadPoolExecutor(8) as pool:
        for nth in range(8):
            pool.submit(work, nth)
        try:
            for first in range(5):
                elapse(1, "the time between pauses")
                for step in Node.pause, Node.resume:
                    for node in cluster.nodes[first : first + 2]:
                        step(node)
                    elapse(1.5, "the length of a pause, and of the rest after it")
                assert max(map(peak_mib, cluster.nodes)) < 64
        finally:
            is_over.set()


def test_large_pushes_that_arrive_slowly_do_not_add_up_past_the_limit(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Sixteen workers hold the secret, so no quota bounds them. The end of each push takes its time."""
    cluster = one_node(start_cluster, monkeypatch, 64)
    (node,), slow_until = cluster.nodes, time.monotonic() + 10
    try_push(cluster, IDS, 256)

    def send_slowly(_: int) -> None:
        with Raw(node, SECRET, AS_OWNER) as worker:
            table = worker.table_id("t")
            request = push(0, worker.open_session(0), 0, section(table, np.arange(4800), 256), table)
            worker.socket.settimeout(PATIENCE_S)
            worker.socket.sendall(request[:-100])
            for byte in request[-100:]:
                elapse(0.5 if time.monotonic() < slow_until else 0, "the pace of a slow sender")
                worker.socket.sendall(bytes([byte]))
            worker.receive()

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(send_slowly, range(16)))
    assert peak_mib(node) < 64


def test_large_deletions_take_no_full_node_past_its_limit(start_cluster: StartCluster) -> None:
    """Each is one part of 4.5 MB. A node that has restarted takes them from its disk and from its peers."""
    cluster = start_cluster(shards=32, serve_arguments=["--memory-limit", "64MiB"])
    client, ids = cluster.connect(), np.arange(300) + (1 << 40)
    table = client.table("t", dim=256)
    while not table.push(ids, np.ones((len(ids), 256), np.float32), PATIENCE_S).exception(PATIENCE_S):
        ids += len(ids)
    shards, ended = table.shard_of(np.arange(32 * 560_000)), threading.Event()
    close_quietly(client)

    def delete(shard: int) -> None:
        worker, ids = cluster.connect(), np.flatnonzero(shards == shard)
        while not ended.is_set():
            with suppress(embedps.Error):
                worker.table("t").delete(ids, timeout=PATIENCE_S).result(PATIENCE_S)
        close_quietly(worker)

    with ThreadPoolExecutor(6) as pool:
        pool.map(delete, range(6))
        try:
            for tick in range(1, 101):
                elapse(0.2, "the pace of the measurements")
                peaks = [peak_mib(node) for node in cluster.nodes]
                assert max(peaks) < 64, f"MiB at the peak: {peaks}"
                if tick % 20 == 0:
                    cluster.nodes[0].restart()
        finally:
            ended.set()


def test_large_deletions_take_no_node_past_its_limit_that_has_no_room_for_two(
    start_cluster: StartCluster,
) -> None:
    """Each leader holds a part of its own, and none gets anywhere until it has taken another's too."""
    cluster = start_cluster(shards=128, serve_arguments=["--memory-limit", "64MiB"])
    client, ids = cluster.connect(), np.arange(300) + (1 << 40)
    table = client.table("t", dim=256)
    while not table.push(ids, np.ones((len(ids), 256), np.float32), PATIENCE_S).exception(PATIENCE_S):
        ids += len(ids)
    shards, workers = table.shard_of(np.arange(100_000)), [cluster.connect() for _ in range(6)]
    try:
        for shard, worker in enumerate(workers):
            worker.table("t").delete(np.resize(np.flatnonzero(shards == shard), 640_000), PATIENCE_S)
        for _ in range(60):
            elapse(0.2, "the pace of the measurements")
            assert max(map(peak_mib, cluster.nodes)) < 64
    finally:
        for worker in [client, *workers]:
            close_quietly(worker)
