"""Among hundreds of workers, nodes grant pushes within one window, and clients ration their probes."""

from machines import Cluster
from run import SERVE_S, Run

from .common import each, harm, scenario

# Parts of this size must be offered.
HEAVY = {"large": 3000, "every": 2, "pause": 0.2, "universe": 8000, "tables": ["sum"]}


def begin(run: Run, **options) -> Cluster:
    """Five nodes, so that each leads shards of several replica sets."""
    cluster = run.begin(columns=20, dim=128, trainers=2, readers=False, nodes=5, grace="10m", **options)
    crowd = [run.worker(role="bystander", clients=125, rows=40, pause=4, timeout=5) for _ in range(4)]
    run.worker(clients=10, **HEAVY)
    run.worker(writer="w", tables=["sum"], timeout=5)
    run.must_serve("a crowd connected", 2 * SERVE_S, workers=crowd, shards=[0], pushes=False)
    for node in cluster.nodes[:2]:
        run.reader_at(node)
    return cluster


@scenario("crowd", {"durability": "disk"}, safe=[79], live=[79])
@scenario("crowd-memory", {"durability": "memory"}, safe=[79], live=[79])
def crowd(run: Run, **options) -> None:
    """500 workers pull in lockstep, and ten push large steps, while leaders are killed, paused and cut off.
    Then those ten are frozen with their grants."""
    cluster = begin(run, shards=10, **options)
    for kind in "kill", "pause", "cut", "pause", "kill":
        harm(run, [cluster.leader()], [kind], seconds=(1, 4))
        run.must_serve("a leader failed")
        run.must_heal("a leader failed")
    heavy = next(it for it in run.trainers if it.settings.get("large"))
    heavy.pause()
    run.must_serve("workers were frozen", promises=[22, 79])
    run.finish()


@scenario("crowd-no-majority", {"kinds": ["kill", "freeze"]}, safe=[79], live=[4, 79])
@scenario("crowd-dead-majority", {"kinds": ["kill", "kill"]}, safe=[79], live=[4, 79])
def crowd_no_majority(run: Run, kinds: list[str]) -> None:
    """Under the load of `crowd`, two of a shard's nodes are killed or paused. Calls that need it must raise
    in time, and the other shards must serve."""
    cluster = begin(run, shards=10)
    lenient = run.worker(available=True, **HEAVY)
    run.worker(pulls=False, window=2, rows=30)
    for shard, kind in enumerate(kinds):
        two, status = cluster.holders(shard)[1:], cluster.status()
        lost = [it["id"] for it in status["shards"] if {node.address for node in two} <= set(it["replicas"])]
        sound = [it for it in cluster.shards if it not in lost]
        assert sound, "all shards have those two nodes"
        spared = run.worker(shards=sound, **HEAVY)
        # No table can be opened once the catalog has lost its majority too.
        run.must_serve("a worker started", shards=sound, workers=[*run.trainers, spared])
        each(two, kind)
        with run.without_majority(lost):
            run.sleep(12)
            run.must_serve(f"{two} failed", shards=sound, workers=[lenient, spared], promises=[4, 11, 79])
        run.end_faults()
        run.must_serve("the majority was back")
        spared.kill()
        run.must_heal("the majority was back")
    run.finish()
