"""PyTorch modules whose rows live on the servers. A forward pass pulls them, and `step()` pushes.

>>> import torch, embedps.torch
>>> tags = embedps.torch.EmbeddingBag(client.table("tags", dim=2, optimizer=embedps.SGD(lr=0.5)), mode="sum")
>>> optimizer = torch.optim.Adam(tags.parameters())
>>> tags(torch.tensor([[7, 42, 7]])).sum().backward()
>>> optimizer.step()
>>> client.flush()
>>> tags.table.pull([7, 42]).tolist()
[[-1.0, -1.0], [-0.5, -0.5]]
"""

# First, so that the error without PyTorch names it, and not a package that comes with it.
import torch  # noqa: F401

from embedps.torch._checkpoint import load, save
from embedps.torch._checkpoints import Checkpoint, Checkpoints
from embedps.torch._collection import EmbeddingBagCollection, EmbeddingCollection
from embedps.torch._loop import accumulate, prefetch
from embedps.torch._modules import Embedding, EmbeddingBag
from embedps.torch._optimizer import attach
from embedps.torch._pipeline import TrainPipeline
from embedps.torch._state_dict import keep_rows
from embedps.torch._torchrec import KeyedTensor

__all__ = [
    "Checkpoint",
    "Checkpoints",
    "Embedding",
    "EmbeddingBag",
    "EmbeddingBagCollection",
    "EmbeddingCollection",
    "KeyedTensor",
    "TrainPipeline",
    "accumulate",
    "attach",
    "keep_rows",
    "load",
    "prefetch",
    "save",
]
