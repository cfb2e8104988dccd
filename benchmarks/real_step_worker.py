"""One case of real_step.py. For each number that it reads it takes so many steps, and prints their cost."""

import itertools
import json
import os
import resource
import socket
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

import embedps

BATCHES = 8
# Of so many equally likely IDs for each draw, 79% of the draws are distinct.
ROWS_PER_ID = 2.03
MIXED_WIDTHS = [64, 4, 128, 16, 32, 256, 8, 48, 20]


@dataclass
class Case:
    # One of `FACES`.
    face: str = "prefetch"
    ids: int = 600_000
    tables: int = 1
    # Of each table, or 0 for mixed widths.
    dim: int = 64
    wire: str = "float32"
    compute_ms: int = 0
    # For PyTorch: "cpu", "cuda", or "clock" to simulate a GPU; and how many batches to prefetch.
    device: str = "clock"
    depth: int = 1
    # Or "real": three replicas in memory, and a process for each node.
    servers: str = "stub"
    nodes: int = 513
    shards: int = 512
    tls: int = 0
    # A folder with another build's `embedps` and `python/`.
    build: str = ""


def tables_of(case: Case, client: embedps.Client) -> list[embedps.Table]:
    dims = itertools.islice(itertools.cycle([case.dim] if case.dim else MIXED_WIDTHS), case.tables)
    definition = {
        "optimizer": embedps.RowwiseAdagrad(0.05),
        "init": embedps.Uniform(-0.01, 0.01),
        "wire": case.wire,
    }
    return [client.table(f"{case.wire}-{dim}-{nth}", dim, **definition) for nth, dim in enumerate(dims)]


def batches_of(case: Case) -> np.ndarray:
    """int64, by batch and table."""
    count = case.ids // case.tables
    ranks = np.random.default_rng().integers(round(ROWS_PER_ID * count), size=(BATCHES, case.tables, count))
    return (ranks * case.tables + np.arange(case.tables)[:, None]) * 0x1E3779B97F4A7C15


def sockets(case: Case, _: embedps.Client) -> Iterator[None]:
    """The floor: a step's bytes in float32, over a blocking connection for each shard, and nothing else."""
    count = max(1, round(0.79 * case.ids / case.shards))
    sizes = [8 * count, 4 * case.dim * count, (8 + 4 * case.dim) * count, 64]
    messages = [np.ones((case.shards, size), np.uint8) for size in sizes]
    listener, callers = socket.create_server(("127.0.0.1", 0)), [socket.socket() for _ in range(case.shards)]
    for each in listener, *callers:
        each.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    pairs = [(caller, caller.connect(listener.getsockname()) or listener.accept()[0]) for caller in callers]
    if is_server := os.fork() == 0:
        os.sched_setaffinity(0, set(range(os.cpu_count())) - os.sched_getaffinity(0) or {0})
    for pair in pairs:
        pair[not is_server].close()
    while True:
        for nth, parts in enumerate(messages):
            for pair, part in zip(pairs, itertools.repeat(parts[0]) if is_server else parts, strict=False):
                if nth % 2 == is_server:
                    pair[is_server].sendall(part)
                elif not pair[is_server].recv_into(part, 0, socket.MSG_WAITALL):
                    os._exit(0)
        if not is_server:
            yield time.sleep(case.compute_ms / 1000)


def arrays(case: Case, client: embedps.Client) -> Iterator[None]:
    """NumPy's interface: a row and a gradient for each ID. The face "prefetch" pulls one step ahead."""
    tables = tables_of(case, client)
    batches = [dict(zip(tables, ids, strict=True)) for ids in batches_of(case)]
    gradients = {table: np.full((len(ids), table.dim), 1e-3, np.float32) for table, ids in batches[0].items()}
    pull = client.prefetch_many(batches[0])
    for ids, following in itertools.pairwise(itertools.cycle(batches)):
        if case.face == "prefetch":
            pull.result()
            pull = client.prefetch_many(following)
        else:
            client.pull_many(ids)
        time.sleep(case.compute_ms / 1000)
        client.push_many({table: (ids[table], gradients[table]) for table in tables})
        yield


def matrices(case: Case, client: embedps.Client) -> Iterator[None]:
    """The host's share of a step on a GPU, without PyTorch: one layout and two matrices for each width."""
    native, tables, batches, widths = client._connection.native, tables_of(case, client), batches_of(case), []
    for dim in {table.dim for table in tables}:
        members = [nth for nth, table in enumerate(tables) if table.dim == dim]
        ids, runs = batches[:, members].reshape(BATCHES, -1).copy().view(np.uint64), np.arange(len(members))
        row_bytes = {"float32": 4 * dim, "bfloat16": 2 * dim, "int8": 4 + dim}[case.wire]
        rest = runs, (runs + 1) * batches.shape[2], np.empty(ids.shape[1], np.int32)
        rows, gradients = np.ones((2, ids.shape[1], row_bytes), np.uint8)
        widths.append(([tables[nth]._native for nth in members], ids, rest, rows, gradients))
    for step in itertools.cycle(range(BATCHES)):
        wanted, pushed = [], []
        for natives, ids, rest, rows, gradients in widths:
            layout = native.lay_out(len(natives), ids[step], *rest)
            wanted.append((natives, layout, rows[: layout.rows].ravel()))
            pushed.append((natives, layout, gradients[: layout.rows].ravel(), [], 1.0))
        native.pull_into(wanted, 60)
        time.sleep(case.compute_ms / 1000)
        native.push_from(pushed, None, 60)
        yield


def pytorch(case: Case, client: embedps.Client) -> Iterator[None]:
    from real_step_torch import steps

    return steps(case, tables_of(case, client), batches_of(case))


FACES = {"sockets": sockets, "numpy": arrays, "prefetch": arrays, "matrices": matrices}
FACES |= dict.fromkeys(["embedding", "bag", "bags", "sequences", "torchrec", "resident"], pytorch)


def clocks() -> np.ndarray:
    return np.array([time.process_time(), time.thread_time(), time.perf_counter()])


def main() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    case = Case(**json.loads(sys.argv[1]))
    with embedps.connect() as client:
        steps, after = FACES[case.face](case, client), clocks()
        for line in sys.stdin:
            # What the last turn's prefetch used after that had ended counts too.
            before = np.array([after[0], *clocks()[1:]])
            for _ in range(int(line)):
                next(steps)
            client.flush(120)
            after = clocks()
            print(json.dumps(list(after - before)), flush=True)


if __name__ == "__main__":
    main()
