"""Clusters of the earlier release are upgraded to this one, while that release's workers go on."""

import contextlib
import subprocess
from collections import Counter
from collections.abc import Callable

import numpy as np

import embedps
from machines import Node, terminate
from releases import CURRENT, EARLIER, Release
from run import SERVE_S, Run
from workers import STATEFUL

from .common import each, harm, rounds, scenario
from .mixtures import LOSES, MIXED, cloning, everything, harm_zone, losing_shards, split
from .plans import Recover

# Its eps drowns the sums of squares. So this Adagrad adds as SGD does, and the oracle can judge it.
NARROW = {"optimizer": embedps.Adagrad(lr=2.0**80, eps=2.0**80, decay=0.99), "state": "bfloat16"}
# Random rounding of the state moved rows by up to 0.02, and a state that was lost halfway by about 0.3.
TOLERANCE = 0.1


def upgrading(safe=(), live=(), **about) -> dict:
    return {"safe": [*safe, 69], "live": [*live, 69], "release": EARLIER, **about}


def roll(run: Run, zones: list[list[Node]], release: Release, stop: Callable = terminate) -> None:
    """Restarts one zone after the other with that release. None of that may raise the level."""
    level = run.cluster.status()["level"]
    for zone in zones:
        stop(zone)
        for node in zone:
            node.release = release
            node.fault(f"gets release {release.version()}")
            node.start()
        run.must_heal(f"{zone} got release {release.version()}")
    run.fact([69], run.cluster.status()["level"] == level, "restarts have changed the level")


def finalize(run: Run, fault: Callable | None = None) -> None:
    """With `fault`, a first attempt is interrupted by it."""
    cluster, level = run.cluster, run.cluster.status()["level"]
    cluster.release = CURRENT
    said = cluster.command("upgrade", "status").stdout
    run.fact([69], "no way back" in said, f"all nodes are ready, but `upgrade status` says: {said}")
    run.record.note("fault", text="embedps upgrade finalize")
    if fault:
        command = subprocess.Popen([CURRENT.program, "upgrade", "finalize", "--address", cluster.address])
        cluster.first_to_log("is now at level", run.rng.choice([run.rng.uniform(0, 0.1), 5]))
        fault()
        command.kill()
    done = cluster.command("upgrade", "finalize")
    is_raised = done.returncode == 0 and cluster.status()["level"] == level + 1
    run.fact([69], is_raised, f"the level is not raised: {done.stdout[-400:]}")


def must_be_too_early(run: Run) -> None:
    cluster = run.cluster
    if len({node.release.program for node in cluster.nodes}) > 1:
        said = cluster.command("upgrade", "finalize", release=CURRENT).stdout
        run.fact([75], "old release still runs" in said, f"beside an old node, `finalize` says: {said}")
    said = cluster.command("tables", "confirm", "sum", release=CURRENT).stdout
    run.fact([75], "upgrade finalize" in said, f"before `finalize`, `tables confirm` says: {said[-400:]}")


def must_turn_the_old_release_away(run: Run, node: Node, old_disk) -> None:
    """As a command, on an upgraded folder, on a folder that has missed the upgrade, and as a new node."""
    cluster = run.cluster

    def must_log(node: Node, text: str) -> None:
        is_logged = any(text in node.log.read_text() or run.sleep(0.2) for _ in rounds(SERVE_S))
        run.fact([75], is_logged, f"{node} does not log {text!r}: {node.log.read_text()[-400:]}")

    def files() -> dict:
        return {path: hash(path.read_bytes()) for path in node.data.rglob("*") if path.is_file()}

    said = cluster.command("status", release=EARLIER).stdout
    run.fact([75], "use the release that the nodes run" in said, f"the old `status` says: {said[-400:]}")
    run.worker(role="late_clone")

    terminate([node])
    before, node.release = files(), EARLIER
    node.start()
    code, node.process = node.process.wait(SERVE_S), None
    run.fact(
        [75], code == 1 and files() == before, f"the old program changed a folder, or exited with {code}"
    )
    must_log(node, "run the newer release")

    node.old_disk(old_disk)
    node.start()
    latecomer = cluster.add(release=EARLIER)
    for it in node, latecomer:
        must_log(it, "speaks the cluster's level")
    run.must_serve("old nodes were turned away")
    terminate([node, cluster.nodes.pop()])
    node.release = CURRENT
    node.start()
    run.must_heal("a node that had missed the upgrade got it")


@contextlib.contextmanager
def training_narrow_state(run: Run):
    """Workers of both releases train tables that the new level has made. One is cloned to float32 state."""
    with embedps.connect(run.cluster.address, timeout=SERVE_S) as client:
        client.table("narrow", 16, **NARROW)
        for prefix, release in ("old.", EARLIER), ("new.", CURRENT):
            for name in "first", "again":
                for n, kind in enumerate(STATEFUL[:2]):
                    client.table(f"{prefix}{name}{n}", 8, seed=1, state="bfloat16", **kind)
            run.worker(role="optimizers", release=release, prefix=prefix, tolerance=TOLERANCE, pause=0.1)
    run.worker(release=EARLIER, tables=["narrow"])
    run.must_serve("a table got bfloat16 state", promises=[76])
    with cloning(run, "narrow", state="float32"):
        yield


@scenario("upgrade", {"nodes": 3}, **upgrading(**MIXED))
@scenario("upgrade-memory", {"nodes": 3, "durability": "memory"}, **upgrading(**MIXED))
@scenario("upgrade-zones", {"nodes": 6}, **upgrading(**MIXED))
@scenario("upgrade-zones-memory", {"nodes": 6, "durability": "memory"}, **upgrading(**MIXED))
def upgrade(run: Run, **options) -> None:
    """An upgrade, a rollback, the upgrade again and `finalize`, under the load of `mixed-splits` from the old
    release's workers, gateway and follower. Zones fail while the releases are mixed, and again once tables
    have bfloat16 state. Shards are split while the releases are mixed, and after `finalize`."""
    with everything(run, shards=3, **options) as zones:
        cluster, absentee = run.cluster, run.rng.choice(run.cluster.nodes)
        old_disk = absentee.copy_disk()

        def stop(zone: list[Node]) -> None:
            if run.rng.random() < 0.7:
                terminate(zone)
            each(zone, run.rng.choice(["kill", "reboot"]))

        for release in CURRENT, EARLIER, CURRENT:
            order, first = run.rng.sample(zones, 3), run.rng.choice([1, 2])
            roll(run, order[:first], release, stop)
            cluster.release = run.rng.choice([CURRENT, EARLIER])
            must_be_too_early(run)
            harm_zone(run, zones)
            if release is EARLIER:
                split(run, zones, 4)
            roll(run, order[first:], release, stop)
            must_be_too_early(run)
        finalize(run, lambda: harm_zone(run, zones, run.rng.choice(cluster.nodes)))
        with training_narrow_state(run):
            must_turn_the_old_release_away(run, absentee, old_disk)
            harm_zone(run, zones)
            split(run, zones, 6)
            harm(run, run.rng.choice(zones), ["wipe"])


@scenario(**upgrading(**LOSES))
def upgrade_recover(run: Run) -> None:
    """As `mixed-recover` without a split. The snapshot is from before an upgrade."""
    with losing_shards(run, splits=False) as zones:
        roll(run, zones, CURRENT)
        finalize(run)


@scenario("upgrade-recover-midway", {"is_new": True}, **upgrading(**LOSES))
@scenario("upgrade-recover-old", {"is_new": False}, **upgrading(**LOSES))
def upgrade_recover_midway(run: Run, is_new: bool) -> None:
    """As `upgrade-recover`, while some zones run each release, and with either release's commands. The new
    one must refuse, and succeed once the nodes that it names run the new program."""

    def obey(path) -> None:
        cluster = run.cluster
        old = [node for node in cluster.nodes if node.release is EARLIER]
        (command := Recover(run, "--from", str(path))).end(SERVE_S)
        named = [node for node in cluster.nodes if node.address in command.said]
        is_refused = command.process.returncode == 1 and "nothing was changed" in command.said
        run.fact(
            [83],
            is_refused and named and set(named) <= set(old),
            f"beside the old nodes {old}, recover says: {command.said[-400:]}",
        )
        for node in named:
            terminate([node])
            node.release = CURRENT
            node.start()
            run.sleep(1)
        cluster.wait(lambda status: status["catalog"]["leader"], SERVE_S)
        run.sleep(3)

    with losing_shards(run, splits=False, before_load=obey if is_new else None) as zones:
        roll(run, run.rng.sample(zones, run.rng.choice([1, 2])), CURRENT)
        run.cluster.release = CURRENT if is_new else EARLIER


@scenario("upgrade-timed", {"nodes": 4}, **upgrading())
@scenario("upgrade-timed-memory", {"nodes": 4, "durability": "memory"}, **upgrading())
@scenario("upgrade-timed-zones", {"nodes": 6, "zones": 3}, **upgrading())
def upgrade_timed(run: Run, nodes: int, zones=0, **options) -> None:
    """The documented upgrade, rollback, upgrade and `finalize`, without faults. Four old workers each step on
    16,384 IDs ten times a second. No step may fail, and the figures say how long they waited."""
    rows, places = 1_000_000, [{"zone": f"z{n % zones}"} for n in range(nodes) if zones]
    cluster = run.begin(
        trainers=2,
        readers=False,
        nodes=nodes,
        shards=2 * nodes,
        threads=1,
        log="512MiB",
        each=places,
        **options,
    )
    groups = [cluster.nodes[n :: zones or nodes] for n in range(zones or nodes)]
    client = embedps.connect(cluster.address)
    client.table("model", 64, optimizer=embedps.RowwiseAdagrad(lr=0.05)).load(np.ones((rows, 64), np.float32))
    for _ in range(4):
        run.worker(role="timed", rows=16_384, universe=rows, pause=0.1)
    run.sleep(5)
    for release in CURRENT, EARLIER, CURRENT:
        roll(run, groups, release)
    finalize(run)
    client.table("narrow", 16, **NARROW)
    run.worker(tables=["narrow"])
    run.finish()


@scenario(**upgrading())
def upgrade_absentee(run: Run) -> None:
    """After `finalize`, one node still runs the old release. One new client after another opens, alters,
    swaps, clones and restores tables, and takes a writer's name. Each call must succeed, and be right."""
    cluster, keys, failures = run.begin(trainers=2, readers=False, shards=3, grace="10m"), np.arange(100), []
    with embedps.connect(cluster.address) as client:
        widths = {name: client.table(name, dim).dim for name, dim in (("a", 1), ("b", 2))}
    absentee = cluster.holders(0)[0]
    old_disk = absentee.copy_disk()
    roll(run, [[node] for node in cluster.nodes], CURRENT)
    finalize(run)
    absentee.old_disk(old_disk)
    absentee.release = EARLIER
    absentee.start()
    run.must_serve("an old node returned")

    def swap(client: embedps.Client, _) -> None:
        client.rename_table("a", "b", swap=True)
        widths["a"], widths["b"] = widths["b"], widths["a"]

    def open_name(client: embedps.Client, _) -> None:
        found = client.table("a").dim
        run.fact([80], found == widths["a"], f"the table of width {found} was opened, though it was swapped")

    def write(client: embedps.Client, number: int) -> None:
        with embedps.connect(cluster.address, writer="job") as writer:
            table = writer.table(f"t{number}", 1)
            run.fact([82], writer.resume(table, writer.table("a")) == 0, "a forgotten name has a position")
            table.push(keys, -np.ones((len(keys), 1), np.float32), batch=0)
        client.forget_writer("job")

    def alter(client: embedps.Client, number: int) -> None:
        client.table(f"t{number}").alter(optimizer=embedps.SGD(lr=1.0, max_gradient=9))

    def clone(client: embedps.Client, number: int) -> None:
        rows = client.clone_table(f"t{number}", f"clone{number}").pull(keys)
        run.fact([58], (rows == 1).all(), f"a clone has {np.unique(rows)}")

    def restore(client: embedps.Client, number: int) -> None:
        client.snapshot(path := run.folder / "disks" / f"t{number}", tables=[f"t{number}"]).result()
        client.restore(path)
        rows = client.table(f"t{number}").pull(keys)
        run.fact([34], (rows == 1).all(), f"a restored table has {np.unique(rows)}")

    for number, _ in enumerate(rounds(40)):
        for call in swap, open_name, write, alter, clone, restore:
            try:
                with embedps.connect(cluster.address) as client:
                    call(client, number)
            except (embedps.Error, TimeoutError, ValueError) as error:
                failures.append((call.__name__, repr(error)))
    counts = Counter(name for name, _ in failures)
    run.fact([100], not failures, f"in {number + 1} rounds, {counts} failed: {dict(failures)}")
    terminate([absentee])
    absentee.release = CURRENT
    run.finish()
