"""The PyTorch faces of real_step.py. Each looks a batch up, takes its gradient, and steps an optimizer.

"embedding" and "bag" have a module for each table. "bags" and "sequences" have one collection, and "torchrec"
gives that a `KeyedJaggedTensor`. "resident" pools rows that are on the device already, so a GPU idles for as
long as another face's step is longer than this one's.
"""

import itertools
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from copy import copy
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

import embedps
from embedps import torch as ours

BAGS = 1024
BUS_BYTES_PER_S = 50e9


def steps(case: Any, tables: list[embedps.Table], ids: np.ndarray) -> Iterator[None]:
    count, keys = ids.shape[2], [f"f{nth}" for nth in range(len(tables))]
    offsets = torch.arange(min(count, BAGS)) * count // min(count, BAGS)
    device = "cpu" if case.device == "clock" else case.device
    compute = {"cpu": sleep, "cuda": multiply, "clock": simulate_gpu}[case.device](case)
    arrays = list(torch.from_numpy(ids))
    if case.face == "resident":
        yield from resident(arrays[0].to(device), offsets.to(device), case.dim, compute)
    if case.face in ("embedding", "bag"):
        kind, rest = (ours.Embedding, []) if case.face == "embedding" else (ours.EmbeddingBag, [offsets])
        model = nn.ModuleList(map(kind, tables))
        loader = itertools.cycle([dict(zip(model, it, strict=True)) for it in arrays])
    else:
        kind, rest = ours.EmbeddingCollection if case.face == "sequences" else ours.EmbeddingBagCollection, []
        model = kind(dict(zip(keys, tables, strict=True)))
        make = jagged if case.face == "torchrec" else mapped
        # Each copy is a new batch, in which TorchRec has cached nothing.
        loader = ({model: copy(it)} for it in itertools.cycle([make(keys, it, offsets) for it in arrays]))
    optimizer = ours.attach(torch.optim.SGD(model.to(device).parameters(), 1.0))
    for batch in ours.prefetch(loader, lambda it: it, depth=case.depth) if case.depth else loader:
        outputs = [it for module, given in batch.items() for it in tensors_of(module(given, *rest))]
        compute()
        torch.autograd.backward(outputs, [it.detach() for it in outputs])
        optimizer.step()
        optimizer.zero_grad()
        yield


def mapped(keys: list[str], ids: Tensor, offsets: Tensor) -> Any:
    return {key: (own, offsets.clone()) for key, own in zip(keys, ids, strict=True)}


def jagged(keys: list[str], ids: Tensor, offsets: Tensor) -> Any:
    from torchrec import KeyedJaggedTensor

    lengths = offsets.diff(append=torch.tensor([ids.shape[1]])).repeat(len(keys))
    return KeyedJaggedTensor(keys, ids.ravel(), lengths=lengths)


def tensors_of(output: Any) -> list[Tensor]:
    if isinstance(output, Tensor):
        return [output]
    return list(output.values()) if isinstance(output, dict) else [output.values()]


def resident(ids: Tensor, offsets: Tensor, dim: int, compute: Callable[[], None]) -> Iterator[None]:
    distinct, places = ids.ravel().unique(return_inverse=True)
    rows = torch.zeros(len(distinct), dim, device=ids.device, requires_grad=True)
    offsets = (torch.arange(len(ids), device=ids.device)[:, None] * ids.shape[1] + offsets).ravel()
    while True:
        pooled = functional.embedding_bag(places, rows, offsets, mode="sum")
        compute()
        torch.autograd.grad(pooled, rows, pooled)[0][0, 0].item()
        yield


def sleep(case: Any) -> Callable[[], None]:
    return lambda: time.sleep(case.compute_ms / 1000)


def multiply(case: Any) -> Callable[[], None]:
    """Each product takes an H200 about a millisecond."""
    matrix = torch.randn(7168, 7168, dtype=torch.bfloat16, device="cuda")
    return lambda: [(matrix @ matrix).shape for _ in range(case.compute_ms)]


def simulate_gpu(case: Any) -> Callable[[], None]:
    """The host does what it does beside a GPU. Kernels and launches are free, and copies only take time."""
    gradients, free_at = torch.full([case.ids * (case.dim or 256)], 1e-3), 0.0
    bus_s = 0.79 * case.ids * (case.dim or 64) * getattr(torch, case.wire).itemsize / BUS_BYTES_PER_S

    def compute() -> None:
        nonlocal free_at
        free_at = max(free_at, time.perf_counter()) + case.compute_ms / 1000

    def matrix(rows: int, floats: int) -> Tensor:
        return gradients[: rows * floats].view(rows, floats)

    class Kernel(torch.autograd.Function):
        @staticmethod
        def forward(context: Any, rows: Tensor, outputs: int) -> Tensor:
            context.shape = rows.shape
            return torch.empty(outputs, 0)

        @staticmethod
        def backward(context: Any, _: Tensor) -> tuple[Tensor, None]:
            return matrix(*context.shape), None

    class Download(ours._devices.Download):
        def __init__(self, tensors: list[Tensor]) -> None:
            super().__init__(tensors)
            self.done_at = free_at + bus_s

        def wait(self) -> list[np.ndarray]:
            time.sleep(max(0, self.done_at - time.perf_counter()))
            return super().wait()

    @contextmanager
    def uploading(_: torch.device) -> Iterator[None]:
        yield time.sleep(bus_s * (case.dim > 0))

    functional.embedding = lambda places, rows, *_: Kernel.apply(rows, len(places))
    functional.embedding_bag = lambda _, rows, offsets, **__: Kernel.apply(rows, len(offsets))
    ours._pulling.uploading, ours._pushing.Download = uploading, Download
    # Older builds pack on the host.
    if wires := getattr(ours, "_wires", None):
        ours._kernels._is_large_on_cpu = lambda *_: False
        ours._pushing.has_streams = lambda _: True
        wires.unpack = lambda packed, dim, _: matrix(len(packed), dim)
        wires.pack = lambda values, wire: (
            matrix(len(values), wires.row_bytes(values.shape[1], wire) // 4).view(torch.uint8),
            gradients[0],
        )
    return compute
