"""The scenarios. Each deals faults under load, and says what must be served meanwhile. The oracle does the
rest.

`safe` and `live` name the further promises that a wrong answer, or a lack of answers, breaks in a scenario.
`may_fail` has words from the errors that it gives pushes a cause for. `splits` says that it splits shards.
"""

from . import (  # noqa: F401
    ages,
    alterations,
    backups,
    checkpoints,
    clocks,
    crowds,
    disks,
    entries,
    evictions,
    faults,
    full_nodes,
    jobs,
    lasting,
    life,
    loads,
    lost_shards,
    mixtures,
    models,
    names,
    old_disks,
    reboots,
    recovering,
    refusals,
    security,
    series,
    soaks,
    splits,
    starts,
    teams,
    tickets,
    transfers,
    trees,
    upgrades,
    zones,
)
from .common import SCENARIOS

__all__ = ["SCENARIOS"]
