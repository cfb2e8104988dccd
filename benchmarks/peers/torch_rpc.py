"""PyTorch RPC as a parameter server: one copy of a dense table in memory, with row-wise Adagrad.

Each server has a core and a quarter of the rows. It needs no hash table, and its table lies on huge pages.
TensorPipe is held to TCP, as between machines; it would otherwise share memory with the workers.
"""

import contextlib
import ctypes
import os
import signal
import warnings
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import torch
from torch.distributed import rpc

from .job import DIM, LEARNING_RATE, PATIENCE_S, SERVERS, Floats, Ids, Peer, spawn

EPSILON = 1e-8
# Settings of glibc's mallopt.
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD = -1, -3

# A server's rows. RPC calls functions by name, so they can only find them here.
table: dict[str, torch.Tensor] = {}


def pull(ids: torch.Tensor) -> torch.Tensor:
    return table["weights"].index_select(0, ids)


def push(ids: torch.Tensor, gradients: torch.Tensor) -> None:
    squares = torch.linalg.vector_norm(gradients, dim=1).square_().div_(DIM)
    sums = table["sums"].index_select(0, ids).add_(squares)
    table["sums"].index_copy_(0, ids, sums)
    rates = sums.sqrt_().add_(EPSILON).reciprocal_().mul_(-LEARNING_RATE)
    # Scaled beforehand, because `alpha` would put index_add_ on a path that is several times slower.
    table["weights"].index_add_(0, ids, gradients.mul_(rates[:, None]))


def join(rank: int, world: int, folder: Path) -> None:
    os.environ["TP_SOCKET_IFNAME"] = os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    # Otherwise each message's buffer goes back to the kernel, and is faulted in again.
    ctypes.CDLL(None).mallopt(M_TRIM_THRESHOLD, 1 << 30)
    ctypes.CDLL(None).mallopt(M_MMAP_THRESHOLD, 32 << 20)
    options = rpc.TensorPipeRpcBackendOptions(
        init_method=(folder / "rendezvous").as_uri(),
        # A server has one core. With one thread its updates need no lock.
        num_worker_threads=1,
        rpc_timeout=PATIENCE_S,
        _transports=["uv"],
        _channels=["basic"],
    )
    rpc.init_rpc(f"rank{rank}", rank=rank, world_size=world, rpc_backend_options=options)


def serve(rank: int, rows: int, world: int, folder: Path) -> None:
    # NumPy asks for huge pages, and `full` touches them all.
    table["weights"] = torch.from_numpy(np.full((rows, DIM), 0, np.float32))
    table["sums"] = torch.from_numpy(np.full(rows, 0, np.float32))
    join(rank, world, folder)
    signal.pause()


class Client:
    def __init__(self, rank: int, world: int, folder: Path) -> None:
        join(rank, world, folder)
        self.unanswered: list[torch.futures.Future[None]] = []

    def pull(self, ids: list[Ids]) -> list[Floats]:
        calls = [rpc.rpc_async(server, pull, (torch.from_numpy(part),)) for server, part in enumerate(ids)]
        return [call.wait().numpy() for call in calls]

    def push(self, ids: list[Ids], gradients: Floats) -> None:
        # Sliced before it becomes a tensor, or RPC would send the whole storage.
        self.unanswered = [
            rpc.rpc_async(server, push, (torch.from_numpy(part), torch.from_numpy(gradients[: len(part)])))
            for server, part in enumerate(ids)
        ]

    def await_push(self) -> None:
        torch.futures.wait_all(self.unanswered)

    def read_copies(self, ids: list[Ids]) -> Iterator[list[Floats]]:
        yield self.pull(ids)


def start(stack: contextlib.ExitStack, rows: int, workers: int, cores: list[int], folder: Path) -> Peer:
    world = SERVERS + workers
    return Peer(
        [spawn(stack, [cores[n]], serve, n, rows // SERVERS + 1, world, folder) for n in range(SERVERS)],
        lambda number: Client(SERVERS + number, world, folder),
        lambda ordinals: (LEARNING_RATE / np.sqrt(ordinals)).astype(np.float32),
    )
