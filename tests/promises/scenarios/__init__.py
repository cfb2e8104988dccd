"""The scenarios. Each deals faults under load, and says what must be served meanwhile. The oracle does the
rest.

`safe` and `live` name the further promises that a wrong answer, or a lack of answers, breaks in a scenario.
`may_fail` has words from the errors that it gives pushes a cause for.
"""

from . import (  # noqa: F401
    checkpoints,
    clocks,
    faults,
    lasting,
    life,
    loads,
    models,
    names,
    old_disks,
    recovering,
    refusals,
    security,
    transfers,
)
from .common import SCENARIOS

__all__ = ["SCENARIOS"]
