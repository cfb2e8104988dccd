"""The client of embedps, a replicated parameter server for embedding tables.

>>> with embedps.connect() as client:
...     videos = client.table("videos", dim=2, optimizer=embedps.SGD(lr=0.5))
...     videos.push([7, 7], np.ones((2, 2), np.float32)).result()
...     videos.pull([7, 42]).tolist()
[[-1.0, -1.0], [0.0, 0.0]]
"""

import importlib
from typing import TYPE_CHECKING

from embedps._changes import Changes
from embedps._client import Client, connect
from embedps._definitions import (
    FTRL,
    SGD,
    Adagrad,
    Adam,
    Initializer,
    Lifetime,
    Normal,
    Optimizer,
    RowwiseAdagrad,
    Uniform,
    Zeros,
)
from embedps._errors import (
    ConnectError,
    Error,
    Fenced,
    HugeGradient,
    PushError,
    PushesLost,
    PushUnconfirmed,
    ShardUnavailable,
    SnapshotError,
    TableConflict,
    TableNotFound,
    TableRestored,
)
from embedps._handles import Handle
from embedps._native import VERSION as __version__
from embedps._table import Table

__all__ = [
    "FTRL",
    "SGD",
    "Adagrad",
    "Adam",
    "Changes",
    "Client",
    "ConnectError",
    "Error",
    "Fenced",
    "Handle",
    "HugeGradient",
    "Initializer",
    "Lifetime",
    "Normal",
    "Optimizer",
    "PushError",
    "PushUnconfirmed",
    "PushesLost",
    "RowwiseAdagrad",
    "ShardUnavailable",
    "SnapshotError",
    "Table",
    "TableConflict",
    "TableNotFound",
    "TableRestored",
    "Uniform",
    "Zeros",
    "__version__",
    "connect",
]

# A type checker that saw this would accept any misspelt name.
if not TYPE_CHECKING:

    def __getattr__(name):
        """The extras load on first use, so `import embedps` is enough and still needs only NumPy."""
        if name in ("ray", "torch"):
            return importlib.import_module(f"{__name__}.{name}")
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
