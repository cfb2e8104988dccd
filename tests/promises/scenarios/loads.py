"""Full memory, large pushes and many workers."""

import numpy as np

import embedps
from machines import Cluster
from run import SERVE_S
from workers import ended

from .common import FULL, ballast, each, harm, rounds, scenario, stutter


@scenario()
def early_pause(run):
    """Again and again a new cluster, or one that has just restarted, is paused whole for 0.5 s. It has one
    idle client."""
    for turn, _ in enumerate(rounds(60)):
        cluster = run.cluster = Cluster(run.folder, run.record, shards=run.rng.choice([1, 3, 12]))
        client = embedps.connect(cluster.address)
        table, keys, pushed = client.table("idle", dim=1), np.arange(64), 0
        for step in range(6):
            if step == 4:
                harm(run, cluster.nodes, ["kill"], seconds=(0, 0.1))
            run.sleep(0, run.rng.choice([0.05, 0.5]) if step != 4 else 3)
            each(cluster.nodes, "pause")
            early = run.rng.random() < 0.5 and table.push(keys, -np.ones((64, 1), np.float32))
            run.sleep(0.5)
            each(run.rng.sample(cluster.nodes, 3), "resume")
            handle, pushed = early or table.push(keys, -np.ones((64, 1), np.float32)), pushed + 1
            if not run.fact(
                [12], ended(handle, SERVE_S), f"a push got no answer in {SERVE_S} s: {cluster.problems()}"
            ):
                return
            run.fact(
                [2, 3, 5],
                (table.pull(keys) == pushed).all(),
                f"the rows lack a push, or have one twice, in cluster {turn}",
            )
        client.close()
        each(cluster.nodes, "wipe")


@scenario("unequal-memory", {"small": 128})
@scenario("unequal-memory-control", {"small": 4096})
def unequal_memory(run, small):
    """Two nodes have 4 GiB, and the third less. Pushes are of 12 MB, and all rows take 15 MB. It must keep
    up, and stand in for a dead one.

    The large pushes carry no receipts, which at 4 KiB each would soon outgrow the small node. Each adds to
    nearly every row, so the sums show one that is lost or doubled."""
    cluster = run.begin(
        shards=2,
        dim=1024,
        memory=4096,
        each=[{}, {}, {"memory": small}],
        durability="memory",
        threads=2,
        trainers=1,
        readers=False,
        load={"universe": 3000, "rows": 20, "pause": 0.5},
    )
    heavy = [
        run.worker(
            tables=["sum"],
            large=10_000,
            every=1,
            universe=3000,
            pause=0,
            timeout=30,
            pulls=False,
            receipts=False,
        )
        for _ in range(2)
    ]
    run.sleep(3)
    harm(run, cluster.nodes[2:], ["pause"], seconds=(3, 3))
    run.sleep(2)
    run.must_heal("the third node was paused for 3 s", within=20)
    taken = max(node.get("row_bytes") or 0 for node in cluster.status()["nodes"])
    assert taken < 32 << 20, f"rows take {taken >> 20} MiB, over half of the small node's room for them"
    cluster.nodes[0].kill()
    run.must_serve("a large node was killed")
    each(heavy, "kill")
    run.finish()


@scenario(may_fail=[FULL, "takes at once"])
def huge_push(run):
    """One node has 256 MiB and the others 4 GiB. A shard that one of those leads gets pushes of 110 MB, of
    rows that fit on all."""
    cluster = run.begin(
        shards=2,
        dim=1024,
        memory=4096,
        each=[{}, {}, {"memory": 256}],
        log="512MiB",
        trainers=2,
        load={"universe": 1000, "rows": 20, "pause": 0.2},
    )
    shard = next(shard for shard in cluster.shards if cluster.holders(shard)[0].memory == 4096)
    run.worker(
        tables=["sum"],
        shards=[shard],
        large=400_000,
        every=1,
        universe=54_000,
        pause=1,
        timeout=30,
        steps=5,
        pulls=False,
    )
    run.sleep(12)
    run.must_heal("large pushes", within=45)
    cluster.nodes[0].kill()
    run.must_serve("a large node was killed")
    run.finish()


@scenario(may_fail=[FULL])
def wide_pushes(run):
    """All nodes have 256 MiB. Two workers send pushes of 15 MB for each of six shards, which is allowed. One
    node is paused."""
    cluster = run.begin(
        dim=1024,
        memory=256,
        log="1GiB",
        trainers=2,
        readers=False,
        load={"universe": 1000, "rows": 20, "pause": 0.3},
    )
    heavy = run.worker(
        clients=2,
        tables=["sum"],
        large=50_000,
        every=1,
        universe=26_000,
        pause=0.1,
        timeout=30,
        steps=5,
        pulls=False,
    )
    cluster.nodes[2].pause()
    heavy.process.wait(90)
    run.finish()


@scenario("outgrown-node", {"away": True}, may_fail=[FULL])
@scenario("outgrown-node-control", {"away": False}, may_fail=[FULL])
def outgrown_node(run, away):
    """One node has 256 MiB and the others 2 GiB. While it is away, they are given 500 MiB of rows. It must
    keep its limit."""
    cluster = run.begin(memory=2048, each=[{}, {}, {"memory": 256}])
    small = cluster.nodes[2]
    if away:
        small.kill()
    table, count = ballast(
        run, lambda status: max(node.get("row_bytes") or 0 for node in status["nodes"]) > 500 << 20
    )
    small.start()
    run.sleep(15)
    run.must_serve("the small node returned", pushes=False)
    table.delete(np.arange(count)).exception(SERVE_S)
    run.finish()


@scenario(safe=[20], live=[20], may_fail=[FULL])
def full_memory(run):
    """The nodes fill up. They must answer pulls, come back from a kill and an empty disk, take deletions, and
    then pushes."""
    cluster = run.begin(memory=256)
    run.worker(writer="w", tables=["sum"], timeout=10)
    table, count = ballast(run, lambda status: False)
    run.must_serve("the memory filled up", pushes=False)
    for fault in "kill", "wipe":
        harm(run, [cluster.leader()], [fault])
        run.must_heal(f"a {fault} at the memory limit")
    error = table.delete(np.arange(count // 2)).exception(SERVE_S)
    run.fact([20], not error, f"a deletion at the limit failed: {error}")
    run.finish()


@scenario(safe=[20], live=[20], may_fail=[FULL])
def memory_pressure(run):
    """Rows take 80% of what they may. Then come large pulls and pushes, snapshots, changes and rebuilds, all
    at once."""
    cluster = run.begin(columns=12, memory=256, dim=64, log="32MiB", trainers=2)
    ballast(run, lambda status: status["nodes"][0]["row_bytes"] > 75 << 20)
    size = {"large": 50_000, "every": 1, "universe": 50_000, "timeout": 30, "pause": 2}
    heavy = [run.worker(tables=["sum"], clients=8, **size), run.worker(role="scan", clients=8, **size)]
    run.worker(role="snapshots", pause=3, may_fail=True)
    run.worker(role="changes", pause=3)
    for _ in rounds(30):
        each(heavy, "pause")
        harm(run, [cluster.leader()], ["pause", "cut", "wipe"], seconds=(0.5, 1))
        each(heavy, "resume")
        harm(run, [run.rng.choice(cluster.nodes)], ["pause", "cut"], seconds=(2, 5))
        if not run.must_heal("the faults ended"):
            break
    run.finish()


@scenario(may_fail=[FULL])
def nearly_full_repair(run):
    """A node dies when rows take 96% of what they may, and a new one of the same size is added. It must get
    the replicas."""
    cluster = run.begin(memory=256, grace="5s", load={"universe": 2000})
    ballast(run, lambda status: max(node["row_bytes"] for node in status["nodes"]) > 0.95 * (128 << 20))
    (dead := cluster.leader()).wipe()
    cluster.nodes.remove(dead)
    cluster.add()
    if not run.must_heal(f"{dead} was replaced by a node of its size", within=45):
        cluster.add(memory=1024)
    run.finish()


@scenario("big", {"durability": "disk", "threads": 2}, live=[22])
@scenario("big-short-log", {"durability": "disk", "threads": 3, "log": "16MiB"}, live=[22])
@scenario("big-memory", {"durability": "memory", "threads": 4}, safe=[7], live=[22])
def big(run, **options):
    """Large pushes and pulls among small ones, with 60,000 rows in a shard. Replicas are slowed, so that they
    lag in applying."""
    size = {"universe": 120_000, "timeout": 30}
    cluster = run.begin(shards=2, dim=64, load=size, **options)
    run.worker(large=40_000, every=7, **size)
    run.worker(large=10_000, every=4, **size)
    run.worker(role="scan", large=15_000, pause=0.4, **size)
    run.worker(role="snapshots", pause=5, may_fail=True, **size)
    for _ in rounds(35):
        stutter(run, run.rng.choice(cluster.nodes), 3)
        harm(run, [node := run.rng.choice(cluster.nodes)], ["pause", "cut", "kill", "wipe"], seconds=(0.3, 2))
        run.must_serve(f"{node} returned")
        if not run.must_heal(f"{node} returned", promises=[15]):
            break
    run.finish()


@scenario("stalled-threads", {"durability": "disk", "threads": 2})
@scenario("stalled-threads-memory", {"durability": "memory", "threads": 4})
def stalled_threads(run, **options):
    """Single threads of the nodes stand still for up to 2 s, in the middle of large pushes to big tables."""
    size = {"universe": 120_000, "timeout": 30}
    cluster = run.begin(shards=2, dim=128, log="64MiB", load=size, **options)
    run.worker(large=30_000, every=4, **size)
    run.worker(role="snapshots", pause=5, may_fail=True, **size)
    run.worker(role="changes", pause=5, **size)
    for _ in rounds(45):
        run.rng.choice(cluster.nodes).stall_a_thread(run.rng.uniform(0.1, run.rng.choice([0.4, 0.4, 2])))
        run.sleep(0, 0.2)
        if run.rng.random() < 0.05:
            harm(run, cluster.nodes[:1], ["kill", "wipe"], seconds=(0, 0.2))
    run.finish()


@scenario(live=[22])
def frozen_workers(run):
    """Workers with large pushes and pulls are frozen, cut off and killed in mid-call. The others must go
    on."""
    size = {"large": 30_000, "every": 1, "universe": 40_000, "timeout": 30, "pause": 0.3}
    cluster = run.begin(shards=3, dim=64, memory=512)
    steady, heavy = (
        run.trainers,
        [run.worker(tables=["sum"], **size) for _ in range(3)]
        + [run.worker(role="scan", **size) for _ in range(2)],
    )
    run.sleep(2)
    for turn in range(6):
        for worker in heavy:
            run.sleep(0, 0.2)
            worker.pause()
        if turn % 2:
            harm(run, [cluster.leader()])
        run.must_serve("workers were frozen", within=15, workers=steady)
        run.sleep(15 if turn == 0 else 1)
        each(heavy, "resume")
        run.sleep(0.5, 1)
    run.network.cut(heavy[:2], cluster.nodes)
    heavy[0].kill()
    run.must_serve("workers were cut off", within=15, workers=steady)
    run.finish()


@scenario()
def many_clients(run):
    """200 clients, each with a column of its own, through kills, pauses and cuts."""
    cluster = run.begin(columns=202, dim=204, trainers=2, readers=False, shards=4, load={"rows": 20})
    for _ in range(4):
        run.worker(clients=50, rows=12, pause=1.5, timeout=5, tables=["sum"])
    run.must_serve("200 clients connected")
    for count in 1, 1, 3, 1:
        harm(run, cluster.holders(0)[:count], seconds=(1, 3))
        run.must_serve("a fault ended")
    run.finish()


@scenario(may_fail=["in doubt"])
def sessions(run):
    """So many workers come and die that the shards end the sessions of frozen ones, who have pushes under
    way."""
    cluster = run.begin(
        shards=128,
        memory=64,
        readers=False,
        load={"universe": 2000, "large": 600, "every": 1, "pause": 0.3, "tables": ["sum"]},
    )
    sleepers = run.trainers[1:]
    run.worker(role="sessions")
    run.worker(role="sessions")
    for _ in rounds(45):
        run.network.cut(cluster.nodes, sleepers, both=False)  # their pushes arrive, and the answers do not
        run.sleep(0.3)
        each(sleepers, "pause")
        harm(run, [cluster.leader()], ["kill"])
        run.sleep(28)
        each(sleepers, "resume")
        run.must_serve("the workers woke up")
    run.finish()


@scenario("big-lone", {"durability": "disk", "shards": 1})
@scenario("big-lone-memory", {"durability": "memory", "shards": 2})
def big_lone(run, **options):
    """One worker alone pushes to big tables as fast as it can, on nodes with four threads. Replicas and
    single threads are slowed, and nodes fail."""
    size = {"universe": 120_000, "timeout": 30}
    cluster = run.begin(columns=1, dim=64, trainers=0, readers=False, threads=4, **options)
    run.worker(large=10_000, every=3, pause=0.01, **size)
    run.worker(role="scan", large=15_000, pause=0.4, **size)
    for node in cluster.nodes:
        run.reader_at(node)
    for _ in rounds(35):
        stutter(run, run.rng.choice(cluster.nodes), 2)
        run.rng.choice(cluster.nodes).stall_a_thread(run.rng.uniform(0.1, 1))
        harm(run, [node := run.rng.choice(cluster.nodes)], ["pause", "cut", "kill", "wipe"], seconds=(0.3, 2))
        run.must_serve(f"{node} returned")
        if not run.must_heal(f"{node} returned", promises=[15]):
            break
    run.finish()
