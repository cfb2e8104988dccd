"""Passing faults of nodes, disks and links."""

import contextlib
import itertools
import subprocess

import numpy as np

import embedps
from machines import PROGRAM, terminate
from record import now
from run import SERVE_S

from .common import NO_DISK_ROOM, STEPS, ballast, each, harm, rounds, scenario
from .plans import recover_until_healthy


@scenario()
def calm(run):
    """No faults: the control."""
    run.begin()
    run.sleep(5)
    run.finish()


@scenario()
def long_cut(run):
    """Everybody is cut off from everybody for 130 s, far beyond the grace period and TCP's patience."""
    cluster = run.begin(nodes=4, grace="10s", readers=False, load={"pause": 0.2})
    run.network.cut(cluster.nodes, cluster.nodes + run.workers)
    with run.without_majority():
        run.sleep(130)
    run.finish()


@scenario(safe=[6])
def kill(run):
    """Kills the leader, two nodes, or all; also while they start."""
    cluster = run.begin(log="32MiB")
    for _ in rounds(30):
        (leader := cluster.leader()).kill()
        run.must_serve(f"{leader} was killed")
        leader.start()
        for _ in range(3):
            harm(run, run.rng.sample(cluster.nodes, run.rng.randint(1, 3)), ["kill"], seconds=(0, 1))
            run.sleep(0, 3)
    each(cluster.nodes[:2], "kill")
    with run.without_majority():
        run.sleep(3)
    cluster.nodes[0].start()
    run.must_serve("one of two killed nodes was started")
    run.finish()


@scenario()
def pause(run):
    """Pauses one, two or all nodes, for 50 ms to 15 s."""
    cluster = run.begin()
    (leader := cluster.leader()).pause()
    run.must_serve(f"{leader} was paused")
    leader.resume()
    for _ in rounds(30):
        harm(
            run,
            run.rng.sample(cluster.nodes, run.rng.randint(1, 3)),
            ["pause"],
            seconds=run.rng.choice([(0.05, 0.3), (0.3, 0.7), (0.7, 3)]),
        )
        run.sleep(0, 1)
    harm(run, cluster.nodes, ["pause"], seconds=(15, 15))
    run.finish()


@scenario()
def cut(run):
    """Cuts between nodes: two-way, one-way, one link only, new connections only, lossy and narrow."""
    cluster = run.begin()
    for how, both, count in [
        ("drop", True, 2),
        ("drop", False, 2),
        ("drop", True, 1),
        ("refuse", False, 2),
        ("no calls", False, 2),
        ("no calls", False, -2),
        ("drop", False, -2),
        ("lossy", True, 2),
        ("narrow", False, 2),
    ]:
        leader = cluster.leader()
        sides = [leader], cluster.others(leader)[: abs(count)]
        run.network.cut(*(sides if count > 0 else sides[::-1]), how, both)
        run.sleep(2.5)
        run.must_serve(f"a cut ({how}, both={both}, {count}) of {leader}")
        run.network.heal()
        run.sleep(0.5, 2)
    for node in cluster.nodes:
        run.network.cut([node], cluster.others(node))
    with run.without_majority():
        run.sleep(4)
    run.finish()


@scenario("flapping", {"nodes": 3})
@scenario("flapping-five", {"nodes": 5, "replicas": 5, "shards": 3})
def flapping(run, **options):
    """Random links fail for 0.1 to 1 s, under quick readers. Then for longer, while a majority still reach
    each other."""
    cluster, rng = run.begin(**{"shards": 3, **options}, readers=False), run.rng
    links = [([a], [b]) for a in cluster.nodes for b in cluster.others(a)]
    for node in cluster.nodes:
        run.reader_at(node, pause=0.02)
    for _ in rounds(20):
        for link in rng.sample(links, rng.randint(1, len(links) // 2)):
            run.network.cut(*link, both=False)
        run.sleep(0.1, 1)
        run.network.heal()
        run.sleep(0.1, 0.7)
    for _ in rounds(25):
        majority = rng.sample(cluster.nodes, len(cluster.nodes) // 2 + 1)
        for a, b in links:
            if not {*a, *b} <= set(majority) and rng.random() < 0.4:
                run.network.cut(a, b, rng.choice(["drop", "refuse", "no calls", "lossy"]), both=False)
        run.sleep(2)
        run.must_serve(f"links failed, though none among {majority}")
        run.network.heal()
    run.finish()


@scenario(live=[13])
def cut_workers(run):
    """Cuts between workers and nodes alone."""
    cluster = run.begin()
    for how, towards, count in [
        ("drop", True, 1),
        ("drop", False, 1),
        ("refuse", True, 1),
        ("drop", True, 2),
        ("refuse", True, 2),
    ]:
        nodes = cluster.holders(run.rng.choice(cluster.shards))[:count]
        run.network.cut(*((run.trainers, nodes) if towards else (nodes, run.trainers)), how, both=False)
        run.must_serve(f"the workers were cut off ({how}) from {nodes}")
        run.network.heal()
        run.sleep(1, 3)
    run.network.cut(run.trainers, cluster.nodes)
    run.sleep(15)
    run.finish()


@scenario("gray-node", {"between": "nodes"})
@scenario("gray-worker", {"between": "workers"}, live=[13])
def gray(run, between):
    """One node's links carry only small packets, as with a wrong MTU, or lose many. The other two nodes are
    sound."""
    cluster = run.begin()
    for how, both in ("small only", True), ("small only", False), ("lossy", True):
        node = cluster.leader()
        run.network.cut(
            *([node], cluster.others(node)) if between == "nodes" else (run.trainers, [node]), how, both
        )
        run.sleep(2)
        run.must_serve(f"a cut ({how}, both={both}) between {node} and the {between}")
        run.network.heal()
        run.must_serve("the network was whole again")
    run.finish()


@scenario(safe=[6])
def reboot(run):
    """Power cuts of one, two or all nodes, on real file systems. The marks are erased, and so is what was not
    synced."""
    cluster = run.begin(ext4=400, log="32MiB")
    for _ in rounds(35):
        nodes = run.rng.sample(cluster.nodes, run.rng.randint(1, 3))
        each(nodes, "pause")
        each(nodes, "reboot")
        for node in nodes:
            run.sleep(0, 1)
            node.start()
        if run.rng.random() < 0.7:
            run.must_serve(f"{nodes} rebooted")
        else:
            run.sleep(0, 3)
    run.finish()


@scenario("empty-disk", {"disk": "empty"}, safe=[6, 14])
@scenario("old-disk", {"disk": "kept"}, safe=[6, 14])
@scenario("old-disk-rebooted", {"disk": "erased"}, safe=[6, 14])
@scenario("old-disk-and-mark", {"disk": "old"}, safe=[6, 14])
@scenario("damaged-disk", {"disk": "damaged", "log": "16MiB", "dim": 128}, safe=[6, 14])
@scenario("bad-disk-five", {"disk": None, "nodes": 5, "replicas": 5, "shards": 3}, safe=[6, 14])
@scenario("bad-disk-memory", {"disk": None, "durability": "memory"}, safe=[7, 14])
def bad_disk(run, disk, **options):
    """A bare majority hold some pushes. A minority of them return with bad disks, and the other holders are
    paused.

    If that is at once, the rest must refuse. Or it is in the middle of catching up, and the returned ones
    fail again."""
    cluster, rng = run.begin(**options), run.rng
    ballast(run, lambda status: status["nodes"][0]["row_bytes"] > 5 << 20)
    for turn, _ in enumerate(rounds(45)):
        behind = rng.sample(cluster.nodes, len(cluster.nodes) // 2)
        bad = rng.sample(cluster.others(*behind), rng.randint(1, len(behind)))
        sound, kind, copies = (
            cluster.others(*behind, *bad),
            disk or rng.choice(["empty", "kept", "erased", "old"]),
            [],
        )
        for node in bad:
            stopped = cluster.durability == "memory" or rng.random() < 0.3
            if stopped:
                terminate([node])
            copies.append(node.copy_disk())
            if kind == "old":  # it moves to another machine, and leaves this disk and mark behind
                node.reboot()
            node.start()
            run.must_heal(f"{node} was restarted")
        run.network.cut(behind, bad + sound)
        run.sleep(0.5)
        run.must_serve(f"{behind} were cut off")
        at_once = turn % 3 == 0
        if at_once:
            each(sound, "freeze")
        for node, copy in zip(bad, copies, strict=False):
            if kind == "empty":
                node.wipe()
            elif kind == "damaged":
                node.damage(rng)
            else:
                node.old_disk(copy, kind)
        run.network.heal()
        run.network.cut(behind, sound)
        with run.without_majority() if at_once and kind != "damaged" else contextlib.nullcontext():
            each(bad, "start")
            if not at_once:
                run.sleep(0, rng.choice([0.2, 0.6, 1.5]))
                each(sound, "pause")
                harm(run, bad, ["kill", "stop", "pause"], seconds=(0, 0.1))
            run.sleep(6 if at_once else 3.5)
        run.end_faults()
        if not run.must_heal(f"{bad} returned with bad disks ({kind})"):
            break
    run.finish()


@scenario("rolling-restart", {"durability": "disk"}, live=[21])
@scenario("rolling-restart-memory", {"durability": "memory"}, safe=[7], live=[21])
def rolling_restart(run, durability):
    """Orderly stops of each node in turn, with and without a reboot or waiting; and of all at once."""
    cluster = run.begin(durability=durability)
    for wait, rebooting in (True, False), (True, True), (False, False), (False, True):
        for node in cluster.nodes:
            terminate([node])
            if rebooting:
                node.reboot()
            node.start()
            if wait:
                run.must_heal(f"{node} was restarted")
            else:
                run.sleep(0.5, 1.5)
        run.must_serve("a rolling restart")
    ballast(run, lambda status: status["nodes"][0]["row_bytes"] > 30 << 20)
    for _ in range(12):  # also while they start
        harm(run, run.rng.sample(cluster.nodes, run.rng.choice([1, 2, 3, 3])), ["stop"], seconds=(0, 0.1))
        run.sleep(0, run.rng.choice([0.05, 0.5, 3]))
    run.must_heal("many restarts")
    cluster.nodes[0].kill()
    harm(run, cluster.nodes[1:2], ["stop"])
    run.must_serve("an orderly restart beside a dead node")
    cluster.nodes[0].start()
    run.must_heal("the dead node was started")
    for rebooting in False, True:
        terminate(cluster.nodes)
        if rebooting:
            each(cluster.nodes, "reboot")
        each(cluster.nodes, "start")
        run.must_heal("all were restarted")
    run.finish()


@scenario("readiness", {"nodes": 3, "durability": "disk"}, safe=[6], live=[50])
@scenario("readiness-memory", {"nodes": 4, "durability": "memory"}, safe=[7], live=[50])
def readiness(run, **options):
    """One node after the other loses its data, as soon as the last one's /readyz says that it has caught
    up."""
    cluster = run.begin(**options)
    ballast(run, lambda status: status["nodes"][0]["row_bytes"] > 20 << 20)
    for node, _ in zip(itertools.cycle(cluster.nodes), rounds(25)):
        harm(run, [node], ["wipe"] + ["kill"] * (cluster.durability == "memory"), seconds=(0, 0.7))
        if not run.fact(
            [15],
            any(node.ready() or run.sleep(0.003) for _ in rounds(SERVE_S)),
            f"{node} did not get ready: {cluster.problems()}",
        ):
            break
    run.finish()


@scenario(live=[21])
def drain_and_add(run):
    """Replaces all three nodes by adding and draining, while others are killed, paused and cut off."""
    cluster = run.begin(grace="20s")
    for old in list(cluster.nodes):
        new = cluster.add()
        run.reader_at(new)
        cluster.wait(lambda status: new.address in str(status["nodes"]), 30)
        drain = subprocess.Popen(
            [PROGRAM, "drain", old.address, "--address", cluster.address],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        for _ in range(3):
            run.sleep(0.1, 1)
            harm(run, [run.rng.choice(cluster.nodes)], seconds=(0.2, 2))
        with contextlib.suppress(subprocess.TimeoutExpired):
            drain.wait(90)
        drain.kill()
        if not run.fact(
            [21],
            drain.wait() == 0,
            f"the drain of {old} ended with {drain.returncode}: {drain.stdout.read()[-300:]} "
            f"{cluster.problems()}",
        ):
            break
        old.wipe()
        cluster.nodes.remove(old)
        for node in cluster.nodes:
            node.join = cluster.address
        run.must_serve(f"{old} was drained and stopped")
    run.finish()


@scenario(safe=[19], live=[19])
def full_disk(run):
    """One disk fills up, and then all; a node is killed and restarted on a full disk."""
    cluster = run.begin(ext4=200, log="32MiB", dim=128)
    (leader := cluster.leader()).fill_disk()
    run.sleep(10)
    run.must_serve(f"the disk of {leader} filled up")
    each(cluster.nodes, "fill_disk")
    run.sleep(10)
    each(cluster.others(leader), "free_disk")
    run.must_serve("two disks had room again")
    harm(run, [leader], ["kill"])
    run.sleep(4)
    run.finish()


@scenario("full-disks", {"durability": "disk"}, safe=[19], live=[19])
@scenario("full-disks-memory", {"durability": "memory"}, safe=[19], live=[19], may_fail=[NO_DISK_ROOM])
def full_disks(run, durability):
    """Random disks are full for a while. Meanwhile their nodes crash or lose power, and one loses its
    data. In memory mode, new rows may be refused while most disks are full, and only then."""
    cluster = run.begin(ext4=150, log="16MiB", dim=256, durability=durability, load={"universe": 5000})
    shortages = []
    for _ in rounds(45):
        began, full = now(), run.rng.sample(cluster.nodes, run.rng.randint(1, 3))
        each(full, "fill_disk")
        run.sleep(1, 4)
        for node in full if durability == "disk" else cluster.nodes[:1]:
            run.rng.choice(
                [node.kill, node.reboot, node.resume] if len(full) > 1 else [node.wipe, node.kill]
            )()
            if node in full:
                node.fill_disk()
            node.start()
        run.sleep(1, 3)
        run.end_faults()
        if not run.must_heal("the disks had room again"):
            break
        if durability == "memory" and len(full) > 1:
            run.must_serve("the disks had room again")
            shortages.append((began, now()))
    run.finish()
    events = run.reader.read()
    sent_at = {(e["who"], e["number"]): e["t"] for e in events if e["kind"] == "sent"}
    needless = [
        e["t"]
        for e in events
        if e["kind"] == "outcome" and NO_DISK_ROOM in e["text"] and "not sent" not in e["text"]
        if not any(began < e["t"] and sent_at[e["who"], e["number"]] < ended for began, ended in shortages)
    ]
    run.fact([9, 19], not needless, f"{len(needless)} pushes were refused while most disks had room")


@scenario(safe=[7])
def memory_crashes(run):
    """In memory: each node in turn crashes, and the others are paused and cut off while it is rebuilt. Last,
    two crash."""
    cluster = run.begin(durability="memory")
    for _ in rounds(30):
        harm(run, [node := cluster.leader()], ["kill", "reboot"], seconds=(0, 2))
        harm(run, run.rng.sample(cluster.nodes, 1), ["pause", "cut"], seconds=(0.2, 1.5))
        if not run.must_heal(f"{node} crashed"):
            break
    run.must_serve("the crashes")
    a, b, c = cluster.nodes
    run.network.cut([c], [a, b])
    run.must_serve(f"{c} was cut off")
    each([a, b], "kill")
    with run.without_majority():
        run.network.heal()
        each([a, b], "start")
        run.sleep(8)


@scenario("five", {"durability": "disk"}, safe=[6, 14])
@scenario("five-memory", {"durability": "memory"}, safe=[7, 14])
def five(run, durability):
    """Five replicas: any two nodes fail at once, with their disks too. Three that are cut off are no
    majority."""
    cluster = run.begin(nodes=5, replicas=5, shards=4, durability=durability)
    for _ in rounds(35):
        two = cluster.holders(run.rng.choice(cluster.shards))[:2]
        copies = [node.copy_disk() for node in two]
        run.sleep(0.5, 1.5)
        for node, copy in zip(two, copies, strict=False):
            run.rng.choice(
                [
                    node.kill,
                    node.pause,
                    node.reboot,
                    node.wipe,
                    lambda: node.old_disk(copy, "erased"),
                    lambda: run.network.cut([node], cluster.others(node)),
                ]
            )()
        run.must_serve(f"{two} failed")
        run.end_faults()
        if not run.must_heal(f"{two} returned"):
            break
    a, b, c, d, e = run.rng.sample(cluster.nodes, 5)
    run.network.cut([a, b], [c, d, e])
    run.network.cut([c, d], [e])
    with run.without_majority():
        run.sleep(4)
    run.finish()


@scenario(live=[4, 11])
def no_majority(run):
    """Six nodes. Two of a shard's three are killed, paused or cut off, the catalog's too. The other shards
    must serve."""
    cluster = run.begin(nodes=6, shards=6, grace="10m", trainers=0, readers=False)
    plain, lenient = run.worker(), run.worker(available=True)
    for shard, kind in (0, "kill"), (1, "pause"), (2, "cut"), (3, "kill"):
        holders, status = cluster.holders(shard), cluster.status()
        two = run.rng.sample(holders, 2)
        lost = [s["id"] for s in status["shards"] if all(node.address in s["replicas"] for node in two)]
        sound = [s for s in cluster.shards if s not in lost]
        extra = [run.worker(shards=sound), run.worker(role="read", only=holders, timeout=0.5)]
        run.must_serve("a worker started")
        # No table can be opened once the catalog has lost its majority too.
        run.must_serve("a worker started", shards=sound, workers=extra[:1])
        for node in two:
            if kind == "cut":
                run.network.cut([node], cluster.others(node))
            elif kind == "pause":
                node.freeze()
            else:
                node.kill()
        with run.without_majority(lost):
            run.sleep(4)
            run.must_serve(
                f"{two} failed ({kind})", shards=sound, workers=[lenient, extra[0]], promises=[4, 11, 41]
            )
        run.end_faults()
        run.must_serve("the majority was back", workers=[plain, lenient], promises=[12])
        each(extra, "kill")
        run.must_heal("the majority was back", promises=[15])
    run.finish()


@scenario()
def repair(run):
    """Two nodes of five die for good, one after the other, and others fail during each repair. Then both
    return."""
    cluster = run.begin(nodes=5, grace="5s")
    for _ in range(2):
        (dead := cluster.leader()).kill()
        run.sleep(4, 6)
        for _ in range(2):
            harm(run, [run.rng.choice([node for node in cluster.nodes if node.process])], seconds=(0.2, 2))
        run.must_heal(f"{dead} died")
        harm(run, [cluster.leader()], ["reboot"])
        run.must_heal("a reboot after the repair")
    run.finish()


@scenario("chaos", {"nodes": 5, "grace": "6s"}, safe=[6, 14])
@scenario("chaos-three", {"nodes": 3, "grace": "6s"}, safe=[6, 14])
@scenario("chaos-five", {"nodes": 7, "replicas": 5, "grace": "6s"}, safe=[6, 14])
@scenario("chaos-memory", {"nodes": 5, "durability": "memory", "grace": "6s"}, safe=[7, 14])
def chaos(run, **options):
    """Random faults that overlap and outlast the grace period. Data is destroyed on one node at a time, in a
    healthy cluster."""
    cluster, rng = run.begin(log="32MiB", **options), run.rng
    run.worker(role="catalog")
    run.worker(writer="w", tables=["life"], timeout=5)
    if len(cluster.nodes) == 3:
        run.worker(only=cluster.nodes[:1], address=cluster.nodes[0].address)
    gentle = ["pause", "cut", "stop"] + (["kill", "kill"] if cluster.durability == "disk" else [])
    for _ in rounds(60):
        node = rng.choice(cluster.nodes)
        copy = node.copy_disk()
        for _ in range(3):
            harm(
                run,
                rng.sample(cluster.nodes, rng.choice([1, 1, 2, 3])),
                gentle,
                seconds=rng.choice([(0.1, 1), (1, 3), (6, 9)]),
            )
            run.sleep(0.3, 1.5)
        if not (run.must_serve("the faults ended") and run.must_heal("the faults ended")):
            break
        rng.choice([node.wipe, node.reboot, lambda: node.old_disk(copy, rng.choice(["kept", "erased"]))])()
        node.start()
        harm(run, [rng.choice(cluster.nodes)], ["pause", "cut"])
        if not run.must_heal(f"{node} returned"):
            break
    run.finish()


def stuck_a_voter_short(cluster, victim, replicas: int) -> list[int] | None:
    """The shards without a leader, if each such group lacks a voter, and has the victim for another."""
    status = cluster.status()
    stuck = [group for group in [*status["shards"], status["catalog"]] if not group["leader"]]
    voters = [[member["node"] for member in group["members"] if member["voter"]] for group in stuck]
    if stuck and all(len(nodes) < replicas and victim.address in nodes for nodes in voters):
        return [group["id"] for group in stuck if group is not status["catalog"]]


@scenario("moves", {"nodes": 5}, safe=[6, 14], live=[21])
@scenario("moves-reboots", {"nodes": 5, "ext4": 500}, safe=[6, 14], live=[21])
@scenario("moves-five", {"nodes": 7, "replicas": 5, "tls": True}, safe=[6, 14], live=[21])
@scenario("moves-five-reboots", {"nodes": 6, "replicas": 5, "ext4": 500}, safe=[6, 14], live=[21])
@scenario("moves-wide", {"nodes": 9, "shards": 36, "readers": False}, safe=[6, 14], live=[21])
@scenario("moves-single", {"nodes": 3, "replicas": 1, "ext4": 500}, safe=[6], live=[21])
@scenario("moves-memory", {"nodes": 5, "durability": "memory"}, safe=[7, 14], live=[21])
def moves(run, **options):
    """Replicas never stop moving, by drains and a short grace period, under faults that never wait for
    health.

    Either any nodes lose power, or one node, always the same, keeps losing its data."""
    cluster, rng = run.begin(log="32MiB", grace="2s", **options), run.rng
    run.worker(role="optimizers")
    run.worker(role="catalog")
    run.worker(role="changes", pause=2)
    run.worker(role="snapshots", pause=3, may_fail=True)
    run.worker(writer="w", tables=["sum"], timeout=5)
    ballast(run, lambda status: sum(node["row_bytes"] for node in status["nodes"]) > 60 << 20)
    victim, drained, commands = rng.choice(cluster.nodes), [], []
    copies = [victim.copy_disk()]
    kinds = (
        ["pause", "cut", "cut", "stop"]
        + ["kill"] * (cluster.durability == "disk")
        + ["reboot", "reboot"] * ("ext4" in options)
    )

    def command(*words):
        return commands.append(subprocess.Popen([PROGRAM, "drain", *words, "--address", cluster.seeds]))

    for _ in rounds(60):
        if rng.random() < 0.6:
            if drained:
                command("--undo", drained.pop().address)
            else:
                command((drained := [rng.choice(cluster.nodes)])[0].address)
        if "ext4" not in options and rng.random() < 0.3:
            copies.append(victim.copy_disk())
            if rng.random() < 0.3:
                victim.wipe()
            else:
                victim.old_disk(rng.choice(copies[-4:]), rng.choice(["kept", "erased"]))
            victim.start()
        nodes = rng.sample(cluster.nodes, rng.choice([1, 1, 1, 1, 2, 2, 3, len(cluster.nodes)]))
        if (
            (actor := cluster.first_to_log(rng.choice(STEPS), 1))
            and actor not in nodes
            and rng.random() < 0.6
        ):
            nodes[0] = actor
        harm(run, nodes, kinds, seconds=rng.choice([(0.1, 0.7), (0.5, 2), (2, 5)]))
        run.sleep(0.1, 1.5)
    each(commands, "kill")
    if not run.must_serve("the faults ended"):
        short = stuck_a_voter_short(cluster, victim, options.get("replicas", 3)) if copies[1:] else None
        recover_until_healthy(run)  # the outage still counts, and no loss is excused
        if short is not None:
            run.record.note("voter_short", shards=short)
    for node in cluster.nodes:
        cluster.command("drain", "--undo", node.address, limit=10)
    run.finish()


@scenario()
def timeouts(run):
    """Every call that takes a timeout, while all nodes are paused, cut off from each other, and dead."""
    cluster, caller = run.begin(trainers=0, readers=False), run.visitor(role="read")
    cluster.command("snapshot", path := run.folder / "disks" / "snapshot", "life")
    keys, rows = np.arange(50), np.ones((50, 4), np.float32)
    for turn, kind in enumerate(["pause", "cut", "kill"]):
        client = embedps.connect(cluster.address, writer="w", max_unacknowledged=1)
        table = client.table("spare", dim=4)
        for node in cluster.nodes:
            if kind == "cut":
                run.network.cut([node], cluster.others(node))
            else:
                getattr(node, kind)()
        run.sleep(0.3)
        for function, *arguments in [
            (table.pull, keys),
            (table.pull_available, keys),
            (table.changes,),
            (client.table, "new", 4),
            (client.tables,),
            (client.writers,),
            (client.drop_table, "new"),
            (client.forget_writer, "v"),
            (client.snapshot, path.with_name(f"{turn}")),
            (client.restore, path),
            (table.push, keys, rows),
            (table.push, keys, rows),
            (table.push_available, keys, rows),
            (table.set_lr, 0.5),
            (table.load, rows),
            (client.resume, table),
            (client.flush,),
            (client.close,),
            (embedps.connect, cluster.seeds),
        ]:
            caller.call(function, *arguments, timeout=0.5)
        run.end_faults()
        run.must_heal("the faults ended")
