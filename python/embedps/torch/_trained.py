"""Which of a module's tables its backward passes have trained. A collection may only read the others."""

from collections.abc import Iterable

import numpy as np

from embedps._table import Table
from embedps.torch._gradient import Gradient
from embedps.torch._pulling import Lookup


class Trained:
    def __init__(self) -> None:
        # Those that have had IDs. A rare feature may have had none yet.
        self.read: set[Table] = set()
        # Those that have had a gradient.
        self.reached: set[Table] = set()
        self._moved: set[Table] = set()

    @property
    def tables(self) -> set[Table]:
        """Pooled features share one tensor, so one that is detached gets zeros while the others train."""
        return self._moved or self.reached

    def note_lookups(self, lookups: Iterable[Lookup]) -> None:
        for lookup in lookups:
            if not self.read.issuperset(members := lookup.tables.members):
                has_ids = np.diff(lookup.ends, prepend=0) > 0
                self.read.update(members[nth] for nth in lookup.positions[has_ids])

    def note(self, gradients: Iterable[Gradient], has_several: bool) -> None:
        for gradient in gradients:
            members = gradient.tables.members
            self.reached.update(members)
            if has_several and not self._moved.issuperset(members):
                _, positions = gradient.layout.keys()
                moved = positions[gradient.values.any(1).cpu().numpy()]
                self._moved.update(members[nth] for nth in np.flatnonzero(np.bincount(moved)))
