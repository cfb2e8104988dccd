"""Waits until what a test is about to read, or to rely on, has caught up with what the test has done.

Each barrier returns the first `status` that passes it, and leaves out the nodes that are down.
"""

import time
from collections.abc import Callable
from typing import Any

from cluster import Cluster, Node, eventually

Status = dict[str, Any]

# A few of a node's ticks, at each of which it measures its rows.
MEASURING_S = 0.1
# Longer than a leader waits before it hands over to the node that the catalog prefers.
HANDOVER_S = 3.0


def status_when(cluster: Cluster, holds: Callable[[Status], object], what: str) -> Status:
    return eventually(lambda: status if (status := cluster.status()) and holds(status) else {}, what)


def steady_leaders(cluster: Cluster) -> Status:
    """Every group is healthy and has a leader that its members agree on, with no move or handover to come.

    That is the node which the catalog prefers. Beside other load it may be too slow for the lead, so a leader
    that has outlasted the time for a handover counts too.
    """
    first_seen: dict[tuple[Any, ...], float] = {}

    def is_steady(group: dict[str, Any]) -> bool:
        terms, now = {member["term"] for member in group["members"]}, time.monotonic()
        has_stayed = now - first_seen.setdefault((group["id"], group["leader"], *terms), now) > HANDOVER_S
        return len(terms) == 1 and (group["leader"] == group["target"][0] or has_stayed)

    def holds(status: Status) -> bool:
        return status["healthy"] and not status["moving"] and all([*map(is_steady, _groups(status))])

    return status_when(cluster, holds, "leaders that stay")


def steady_leader(cluster: Cluster, shard: int) -> Node:
    return cluster.node(steady_leaders(cluster)["shards"][shard]["leader"])


def fresh_status(cluster: Cluster) -> Status:
    """Every follower has applied what its group had applied at the call, and has measured its rows since."""
    first = status_when(cluster, bool, "a node to answer")
    applied = {group["id"]: max(it["applied"] for it in group["members"]) for group in _groups(first)}

    def has_applied(status: Status) -> bool:
        return all(
            member["applied"] >= applied.get(group["id"], 0)
            for group in _groups(status)
            for member in group["members"]
            if group["leader"] and member["phase"] in ("following", "leading")
        )

    caught_up = status_when(cluster, has_applied, "the replicas to catch up")
    due_s = {node["address"]: node["uptime_s"] + MEASURING_S for node in _up(caught_up)}
    return status_when(
        cluster,
        lambda status: all(node["uptime_s"] >= due_s.get(node["address"], 0) for node in _up(status)),
        "the nodes to measure their rows",
    )


def sizes_heard(cluster: Cluster) -> Status:
    """The catalog's leader has heard every node announce sizes that are newer than the call."""

    def announcements_since(since: float) -> Status:
        asked = time.monotonic()
        status = cluster.status()
        ages = [node["heard_s"] for node in _up(status)] if status else [None]
        return status if all(age is not None and asked - age > since for age in ages) else {}

    status = fresh_status(cluster)
    # The first announcement to arrive may have been on its way already.
    for _ in range(2):
        since = time.monotonic()
        status = eventually(lambda: announcements_since(since), "the catalog to hear the sizes")  # noqa: B023
    return status


def map_spread(cluster: Cluster) -> Status:
    """Every node has the newest map that any had at the call."""
    version = max(node["map_version"] for node in status_when(cluster, bool, "a node to answer")["nodes"])
    return status_when(
        cluster,
        lambda status: all(node["map_version"] >= version for node in _up(status)),
        f"every node to have map {version}",
    )


def _groups(status: Status) -> list[dict[str, Any]]:
    return [*status["shards"], status["catalog"]]


def _up(status: Status) -> list[dict[str, Any]]:
    return [node for node in status["nodes"] if node["up"]]
