"""A collection has no children, where TorchRec's has one for each table.

So a loop over a model's childless modules comes to the collection, but means each table by itself. Such a
loop must ask for the collection's children, or for the names of the model's modules, and this notes both. A
walk without names that only passes it does not count.
"""

import sys
import traceback
from collections.abc import Callable
from typing import Any

_WALKS = "modules", "named_modules", "children", "named_children"


def _noting(method: Callable[..., Any]) -> Any:
    def noted(self: "Children") -> Any:
        self.note_question(())
        return method(self)

    return noted


class Children(dict[str, Any]):
    """A collection's `_modules`, which programs read too."""

    is_asked_for = False

    def note_question(self, through: tuple[str, ...] = _WALKS) -> None:
        """PyTorch asks too, as for `parameters()` and `train()`, but hands no module to the program then."""
        frames = (it for it, _ in traceback.walk_stack(sys._getframe(2)))
        asker = next(it for it in frames if it.f_code.co_name not in through)
        self.is_asked_for |= not asker.f_globals.get("__name__", "").startswith(("torch.", "embedps."))

    __len__, __iter__ = _noting(dict.__len__), _noting(dict.__iter__)
    keys, values, items = _noting(dict.keys), _noting(dict.values), _noting(dict.items)
