"""Former members and majorities that return on old disks."""

import itertools

from machines import terminate
from run import SERVE_S

from .common import HALTED, each, rounds, scenario


@scenario("former-members", {"count": 3, "mark": "erased", "how": "in reach"}, safe=[14], may_fail=[HALTED])
@scenario(
    "former-members-cut",
    {"count": 3, "mark": "erased", "how": "cut"},
    safe=[14],
    may_fail=[HALTED, "in doubt"],
)
@scenario(
    "former-members-unlisted",
    {"count": 3, "mark": "erased", "how": "unlisted"},
    safe=[14],
    may_fail=[HALTED, "in doubt"],
)
@scenario(
    "former-two-cut", {"count": 2, "mark": "old", "how": "cut"}, safe=[14], may_fail=[HALTED, "in doubt"]
)
@scenario(
    "former-two-left", {"count": 2, "mark": "left", "how": "cut"}, safe=[14], may_fail=[HALTED, "in doubt"]
)
@scenario("former-one-cut", {"count": 1, "mark": "left", "how": "cut"}, safe=[14], may_fail=[HALTED])
def former_members(run, count, mark, how):
    """The first three nodes are replaced. Some return on old disks: in reach, cut off for 6 s, or no longer
    in anyone's list."""
    cluster = run.begin(grace="5s", readers=False)
    former = list(cluster.nodes)
    copies = [node.copy_disk() for node in former]
    present = [cluster.add(join=cluster.seeds) for _ in former]
    cluster.wait(lambda status: len(status["nodes"]) == 6, 30)
    for node in former:
        assert (done := cluster.command("drain", node.address)).returncode == 0, done.stdout
        node.kill()
    cluster.nodes = present
    run.must_heal("the drains")
    run.must_serve("the drains")
    if how == "cut":
        run.network.cut(former, present + run.workers)
    elif how == "unlisted":  # as docs/operations.md says under Shrink
        for node in present:
            node.join = cluster.address
            terminate([node])
            node.start()
            run.must_heal("a rolling restart")
        assert cluster.wait(lambda status: len(status["nodes"]) == 3, 60)
    for node, copy in list(zip(former, copies, strict=False))[:count]:
        node.old_disk(copy, mark)
    each(former[:count], "start")
    late = run.worker(address=cluster.seeds)  # a job that still has the first addresses
    run.sleep(6)
    run.network.heal()
    run.sleep(6)
    served = run.must_serve(
        "the former members had returned",
        20,
        workers=[w for w in run.trainers if w is not late],
        promises=[12, 24],
    )
    late.kill()
    each(former, "kill")
    if not served:  # to see what is left of the pushes
        run.record.note("fault", text=f"embedps recover: {cluster.command('recover', '--yes').stdout}")
    run.finish()


@scenario("one-old-disk", {"marks": ["erased", "kept"]}, safe=[14], may_fail=[HALTED, "in doubt"])
@scenario(
    "one-old-disk-five",
    {"marks": ["erased", "kept"], "nodes": 5, "replicas": 5},
    safe=[14],
    may_fail=[HALTED, "in doubt"],
)
@scenario(
    "one-old-disk-memory",
    {"marks": ["erased", "kept"], "durability": "memory"},
    safe=[14],
    may_fail=[HALTED, "in doubt"],
)
@scenario("one-old-machine", {"marks": ["left"], "moves": True}, safe=[14], may_fail=[HALTED, "in doubt"])
@scenario("one-copied-mark", {"marks": ["old"]}, safe=[14], may_fail=[HALTED, "in doubt"])
def one_old_disk(run, marks, moves=False, **options):
    """Only B ever goes back. Its peers fail and are replaced. Then B returns on its old disk, and they on
    their own, apart from the others."""
    cluster, rng = run.begin(shards=2, grace="2s", readers=False, trainers=2, **options), run.rng
    for _ in itertools.islice(rounds(45), 6):
        b, mark, former = rng.choice(cluster.nodes), rng.choice(marks), []
        if moves or rng.random() < 0.3:
            terminate([b])
        copy = b.copy_disk()
        if moves:  # to another machine, with a copy of its disk or without, and leaves disk and mark behind
            b.reboot()
            if rng.random() < 0.5:
                b.wipe()
        b.start()
        run.must_heal(f"the disk of {b} was copied")
        for node in rng.sample(cluster.others(b), rng.randint(1, len(cluster.nodes) - 1)):
            new = cluster.add()
            if mark in ("old", "left") or rng.random() < 0.7:
                if cluster.durability == "memory":
                    terminate([node])
                else:
                    node.kill()
            else:
                cluster.wait(lambda status: new.address in str(status["nodes"]), 30)
                cluster.command("drain", node.address)
                if rng.random() < 0.3:
                    node.wipe()
                else:
                    node.kill()
            cluster.nodes.remove(node)
            former.append(node)
            run.must_heal(f"{node} was replaced")
        count = rng.randint(0, len(cluster.nodes) // 2) * (mark not in ("old", "left"))
        behind = rng.sample(cluster.others(b), count)
        run.network.cut(behind, rest := cluster.others(b, *behind))
        run.network.cut(behind, [b])
        run.sleep(1)
        b.old_disk(copy, mark)
        run.network.heal()
        run.network.cut(side := [b, *former, *behind], rest)
        each(side, "start")
        address = ",".join(node.address for node in side)
        late = [
            run.worker(only=side, address=address),
            run.worker(role="read", only=side, address=address, timeout=0.5),
        ]
        run.sleep(8)
        run.network.heal()
        run.sleep(2)
        each(late, "kill")
        if not run.must_heal(f"{b} returned", 20, promises=[15, 24]):
            each(former, "kill")
            run.record.note("fault", text=f"embedps recover: {cluster.command('recover', '--yes').stdout}")
            break
        for node in former:  # they may have been given replicas again
            cluster.command("drain", node.address)
            node.kill()
    run.finish()


@scenario(safe=[23], may_fail=[HALTED])
def two_old_disks(run):
    """Two of three nodes return on old disks, while the sound one runs, and so do the workers."""
    cluster = run.begin()
    two = cluster.nodes[:2]
    copies = [node.copy_disk() for node in two]
    run.sleep(3)
    each(two, "kill")
    for node, copy in zip(two, copies, strict=False):
        node.old_disk(copy, "erased")
    each(two, "start")
    run.sleep(12)


@scenario(safe=[23], may_fail=[HALTED])
def rollback(run):
    """All nodes return on old disks. Only workers that have pushed since are there, and none may get an older
    row."""
    cluster = run.begin(readers=False)
    copies = [node.copy_disk() for node in cluster.nodes]
    run.sleep(3)
    each(cluster.nodes, "kill")
    for node, copy in zip(cluster.nodes, copies, strict=False):
        node.old_disk(copy, "erased")
    each(cluster.nodes, "start")
    run.fact(
        [23],
        cluster.wait(lambda status: all(s["halted"] for s in status["shards"]), SERVE_S),
        f"no halt: {cluster.problems()}",
    )
    run.sleep(3)
