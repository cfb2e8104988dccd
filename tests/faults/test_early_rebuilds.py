"""While a silent zone is waited for, no other zone gets three of a shard's five voters."""

import pytest

from cluster import PATIENCE_S, Node, StartCluster
from tallies import IDS, connected, count, error_of, tally
from waiting import elapse

GRACE_S, SHARDS = 8, 6


@pytest.mark.parametrize(
    ("layout", "swaps_disk"),
    [("abcabcabc", True), ("abcaca", False)],
    ids=["new_disk", "unequal_zones"],
)
def test_no_zone_saves_pushes_alone_while_another_is_waited_for(
    start_cluster: StartCluster, layout: str, swaps_disk: bool
) -> None:
    names = iter(layout)

    def prepare(node: Node) -> None:
        node.arguments += ["--memory-limit", "1GiB", "--zone", next(names)]

    def zones_of(shard: int) -> list[str]:
        return [node.arguments[-1] for node in cluster.replicas(shard)]

    grace = ["--grace", f"{GRACE_S}s"]
    cluster = start_cluster(len(layout), shards=SHARDS, replicas=5, prepare=prepare, init_arguments=grace)
    cluster.wait_settled()
    zones = {name: [it for it in cluster.nodes if it.arguments[-1] == name] for name in "abc"}
    assert all(zones_of(shard).count(name) < 3 for shard in range(SHARDS) for name in zones)
    silent = min(zones, key=zones_of(0).count) if layout.count("b") > 1 else "c"
    swapped = next(it for it in cluster.replicas(0) if it not in zones[silent])
    with connected(cluster) as client:
        count(table := client.table("t", 1)).result(PATIENCE_S)
        for node in zones[silent]:
            node.kill()
        elapse(2 * GRACE_S, "two grace periods")
        if swaps_disk:
            swapped.wipe()
            swapped.start()
        elapse(GRACE_S, "a grace period")
        status = cluster.status()
        held = [[cluster.node(it).arguments[-1] for it in shard["replicas"]] for shard in status["shards"]]
        paused, lost = sorted(
            sorted({*zones} - {silent}), key=lambda name: max(it.count(name) for it in held)
        )
        for node in zones[paused]:
            node.kill()
        elapse(4, "the length of the second zone's outage")
        parts = [IDS[table.shard_of(IDS) == shard] for shard in range(SHARDS)]
        pushes = [(ids, count(table, ids)) for ids in parts]
        elapse(4, "a watch for pushes that one zone saves alone")
        saved = [ids for ids, push in pushes if push.done() and not error_of(push.result)]
    for node in zones[lost]:
        node.wipe()
    for node in zones[paused] + zones[silent]:
        node.start()
    if saved:
        elapse(3, "the time that the nodes are back before the operator acts")
        cluster.run("recover", "--yes", check=False)
        with connected(cluster) as client:
            found = [tally(client.table("t", 1).pull(ids)) for ids in saved]
        assert found == [{2: len(ids)} for ids in saved], "acknowledged pushes were lost with one zone"
