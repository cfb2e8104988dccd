"""Machines get another disk."""

from machines import terminate
from run import HEAL_S, Run

from .common import Ledger, harm, scenario


@scenario(safe=[87], live=[87])
def added_disks(run: Run) -> None:
    """Each of three machines in turn is restarted with a second `--data`, while its rows take more than half
    of its memory. It is killed or cut off as its replicas move. No push of a new ID may be refused."""
    cluster = run.begin(shards=12, memory=512, threads=2, grace="10m", readers=False)
    ledger = Ledger(run, rows=140_000, dim=256)
    ledger.push()
    for node in cluster.nodes:
        terminate([node])
        node.options += ["--data", node.disk / "second"]
        node.start()
        cluster.first_to_log("copying the shard", 20)
        run.sleep(0, 0.5)
        harm(run, [node], ["kill", "cut"], seconds=(0.2, 2))
        run.must_serve("a disk was added")
        run.must_heal("a disk was added")

    def has_spread(status: dict) -> bool:
        return len({node for shard in status["shards"] for node in shard["replicas"]}) == 6

    run.fact([87], cluster.wait(has_spread, HEAL_S), "a disk that was added has got no replica")
    run.finish()
    ledger.must_have("the moves", [1, 2, 87])
