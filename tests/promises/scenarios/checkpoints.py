"""What is left when memory or the catalog is lost: the newest sound checkpoint, and the rows of untouched
shards.

A checkpoint may hold parts of pushes, so these scenarios keep a ledger, and have none of the usual load.
"""

import embedps
from machines import terminate

from .common import Ledger, each, scenario
from .plans import Recover, recover_until_healthy

KEPT = [5, 25]


def write_checkpoints(run) -> None:
    """In memory mode an orderly stop writes all rows to the disks."""
    terminate(run.cluster.nodes, [7])
    run.end_faults()
    run.must_heal("an orderly stop")


def crash_and_recover(run, meanwhile=lambda: None) -> str:
    """Returns what `recover` said."""
    each(run.cluster.nodes, "kill")
    meanwhile()
    run.end_faults()
    commands = recover_until_healthy(run, patience=5)
    run.must_heal("recover")
    return f"recover said {[command.said[:400] for command in commands]}"


@scenario("memory-moves-crash", {"replicas": 3, "moved": True}, live=[25])
@scenario("memory-moves-crash-single", {"replicas": 1, "moved": True}, live=[25])
@scenario("memory-moves-crash-control", {"replicas": 3, "moved": False}, live=[25])
def memory_moves_crash(run, replicas, moved):
    """In memory: the rows are in checkpoints, all replicas move to new nodes, and all nodes crash. Those rows
    must return."""
    cluster = run.begin(shards=3, replicas=replicas, durability="memory", trainers=0, readers=False)
    ledger = Ledger(run)
    written = ledger.push(5)
    write_checkpoints(run)
    ledger.push(2)
    if moved:
        old = list(cluster.nodes)
        for _ in old:
            cluster.add()
        cluster.wait(lambda status: len(status["nodes"]) == 6, 30)
        for node in old:
            done = cluster.command("drain", node.address)
            run.fact([21], done.returncode == 0, done.stdout[-300:])
        ledger.must_have("the moves", [7])
        run.sleep(0, 3)
    ledger.must_have(f"a crash of all nodes, {crash_and_recover(run)}", KEPT, written)


@scenario(live=[25])
def damaged_checkpoint(run):
    """In memory: all nodes crash, and one has a bad byte in each checkpoint. The sound ones must be used."""
    cluster = run.begin(shards=3, durability="memory", trainers=0, readers=False)
    ledger = Ledger(run, dim=128)
    for node in cluster.nodes:

        def damage():
            for path in node.data.glob("checkpoints/[0-9]*"):
                data = bytearray(path.read_bytes())
                data[int(len(data) * run.rng.uniform(0.1, 0.6))] ^= 4
                path.write_bytes(data)
            node.fault("has a flipped bit in each checkpoint")

        ledger.push(2)
        write_checkpoints(run)
        if not ledger.must_have(f"{node} was damaged, {crash_and_recover(run, damage)}", KEPT):
            break


@scenario(live=[25])
def old_replica(run):
    """In memory: one node was stopped long ago. The others crash with newer checkpoints, and all return."""
    cluster = run.begin(shards=3, durability="memory", trainers=0, readers=False, grace="10m")
    ledger, (stopped, *others) = Ledger(run), run.rng.sample(cluster.nodes, 3)
    ledger.push()
    terminate([stopped], [7])
    ledger.push(9)
    terminate(others, [7])
    each(others, "start")
    written = ledger.saved
    ledger.push()
    run.sleep(2)
    ledger.must_have(f"two crashes, {crash_and_recover(run)}", KEPT, written)


@scenario("catalog-rolled-back", {"new_tables": 1}, live=[25])
@scenario("catalog-rolled-back-busy", {"new_tables": 12}, live=[25])
def catalog_rolled_back(run, new_tables):
    """The catalog's nodes go back to before a table was made, and make others. Sound shards must keep
    its rows."""
    cluster = run.begin(nodes=9, shards=6, trainers=0, readers=False, grace="10m")
    status = cluster.status()
    catalog = [node for node in cluster.nodes if node.address in status["catalog"]["replicas"]]
    sound = [s["id"] for s in status["shards"] if sum(node.address in s["replicas"] for node in catalog) <= 1]
    assert sound, "every shard has two nodes of the catalog"
    copies = [node.copy_disk() for node in catalog]
    ledger = Ledger(run)
    ledger.push(3)
    run.sleep(2)
    each(catalog, "kill")
    for node, copy in zip(catalog, copies, strict=True):
        node.old_disk(copy, "erased")
    run.network.cut(catalog, cluster.others(*catalog))
    each(catalog, "start")
    try:
        with embedps.connect(",".join(node.address for node in catalog), timeout=10) as client:
            for number in range(new_tables):
                client.table(f"other{number}", dim=1, timeout=10)
    except (embedps.Error, TimeoutError):
        pass  # it may well refuse
    run.network.heal()
    run.sleep(5)
    Recover(run).end(40)
    recover_until_healthy(run)
    run.must_heal("the catalog was rolled back")
    ledger.must_have("the catalog was rolled back and recovered", [1, *KEPT], shards=sound)
