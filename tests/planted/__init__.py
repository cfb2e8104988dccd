"""Bugs planted on purpose, to show that the tests can fail. `make planted` replays them.

Each is a few exact replacements in a scratch copy of the source. It names one of the checks of `make test`
that must then fail, and the words with which it must. A build error or any other failure is no catch.
"""

from planted import (
    data,
    deleting,
    early_commit,
    eviction,
    following,
    gradients,
    identities,
    levels,
    plans,
    pushes,
    reads,
    replicas,
    rollbacks,
    snapshots,
    splits,
    stops,
    storage,
    tokens,
    writers,
)

BUGS = [
    bug
    for kind in (
        pushes,
        writers,
        reads,
        early_commit,
        replicas,
        splits,
        levels,
        eviction,
        rollbacks,
        plans,
        stops,
        storage,
        data,
        deleting,
        identities,
        tokens,
        snapshots,
        following,
        gradients,
    )
    for bug in kind.BUGS
]
