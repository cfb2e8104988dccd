"""Above 32 nodes, announcements reach the catalog through a tree. No live node may be given up for it."""

import re
import subprocess
import time

import embedps
from machines import Node
from record import now
from releases import CURRENT, EARLIER
from run import HEAL_S, SERVE_S, Run

from .common import each, scenario
from .mixtures import must_serve_split
from .splits import split_under_faults
from .upgrades import finalize, roll, upgrading

NODES, GRACE_S = 42, 10
GIVEN_UP = re.compile(r"silent for the grace period.*?node\S*=\S*?(198\.18\.\d+\.2:7400)")


def begin(run: Run, **options) -> list[list[Node]]:
    """Returns the nodes of each of three zones."""
    run.defaults = {"pause": 0.15}
    cluster = run.begin(
        nodes=NODES,
        shards=NODES // 3,
        threads=1,
        log="16MiB",
        grace=f"{GRACE_S}s",
        each=[{"zone": "abc"[n % 3]} for n in range(NODES)],
        trainers=3,
        readers=False,
        **options,
    )
    run.worker(writer="w", tables=["sum"], timeout=5)
    run.must_heal("the start")
    return [cluster.nodes[zone::3] for zone in range(3)]


def inner_nodes(run: Run) -> list[Node]:
    """The running nodes outside the catalog and the seeds, those that talk to the most other nodes first."""
    cluster = run.cluster
    ips, catalog = {node.machine.ip for node in cluster.nodes}, cluster.status()["catalog"]["replicas"]

    def peers(node: Node) -> int:
        lines = subprocess.check_output(
            [*node.machine.inside, "ss", "-Htn", "state", "established"], text=True
        )
        return len({line.split()[3].split(":")[0] for line in lines.splitlines()} & ips)

    counts = {node: peers(node) for node in cluster.nodes[3:] if node.process and node.address not in catalog}
    run.record.note("fault", text=f"the nodes' peers: {sorted(counts.values(), reverse=True)}")
    return sorted(counts, key=counts.get, reverse=True)


def apart(run: Run, nodes: list[Node], count: int) -> list[Node]:
    """The first so many of them that share no shard."""
    status, chosen = run.cluster.status(), []
    groups = [{it["node"] for it in group["members"]} for group in (*status["shards"], status["catalog"])]
    for node in nodes:
        if not any({node.address, other.address} <= group for other in chosen for group in groups):
            chosen.append(node)
    return chosen[:count]


def catalog_leader(run: Run) -> Node:
    assert run.cluster.wait(lambda status: status["catalog"]["leader"], SERVE_S), run.cluster.problems()
    address = run.cluster.status()["catalog"]["leader"]
    return next(node for node in run.cluster.nodes if node.address == address)


def given_up(run: Run) -> list[str]:
    return [it for node in run.cluster.nodes for it in GIVEN_UP.findall(node.log.read_text(errors="replace"))]


def must_rebuild_only(run: Run, victims: list[Node], fault, what: str) -> None:
    """The victims fail until they hold no replica. Then they return."""
    cluster, before, began = run.cluster, given_up(run), now()
    addresses = {node.address for node in victims}
    fault(victims)
    run.must_serve(what)
    with embedps.connect(cluster.address, timeout=SERVE_S) as client:
        client.table(f"after{began:.0f}", 2, timeout=SERVE_S).pull(range(1000), SERVE_S)

    def is_rebuilt(status: dict) -> bool:
        groups = *status["shards"], status["catalog"]
        return not any(it["node"] in addresses for group in groups for it in group["members"])

    rebuilt = cluster.wait(is_rebuilt, GRACE_S + HEAL_S)
    run.fact([15, 77], rebuilt, rebuilt or f"nothing is rebuilt after {what}: {cluster.problems()}")
    run.record.note("fault", text=f"rebuilt {now() - began:.0f} s after {what}")
    must_have_given_up(run, before, addresses, what)
    run.end_faults()
    run.must_heal(f"the end of this: {what}")


def must_have_given_up(run: Run, before: list[str], addresses: set[str], what: str) -> None:
    after = given_up(run)
    found = {it for it in after if after.count(it) > before.count(it)}
    run.fact([77], found == addresses, f"after {what}, {sorted(found)} are given up, not {sorted(addresses)}")


def harm_the_tree(run: Run, zones: list[list[Node]], kinds: list[str]) -> None:
    cluster = run.cluster
    time.sleep(15)  # until unused connections have closed
    for kind in kinds:
        victims = apart(run, [catalog_leader(run), *inner_nodes(run)], 4)
        must_rebuild_only(run, victims, lambda nodes, kind=kind: each(nodes, kind), f"a {kind} in the tree")

    zone = next(zone for zone in zones if catalog_leader(run) in zone)
    before = given_up(run)
    run.network.cut(zone, cluster.others(*zone) + run.workers)
    run.must_serve("the zone of the catalog's leader was cut off")
    time.sleep(2.5 * GRACE_S)
    run.network.heal()
    run.must_heal("the zone returned")
    must_have_given_up(run, before, set(), "a zone was cut off for a while")

    def fault(node: Node) -> None:
        each(victims := apart(run, [node, *inner_nodes(run)], 3), "pause")
        run.sleep(1, 3)
        each(victims, "resume")

    split_under_faults(run, len(cluster.shards) + 4, fault)
    must_serve_split(run)
    must_have_given_up(run, before, set(), "short pauses during a split")
    run.finish()


@scenario("tree", {"durability": "disk"}, safe=[70], live=[70, 77], splits=True)
@scenario("tree-memory", {"durability": "memory"}, safe=[70], live=[70, 77], splits=True)
def tree(run: Run, **options) -> None:
    """Among 42 nodes, the tree's inner nodes and the catalog's leader are killed or paused until they are
    rebuilt. Then a zone is cut off, and shards are split. No other node may be given up."""
    harm_the_tree(run, begin(run, **options), ["kill", "pause"])


@scenario(**upgrading(safe=[70], live=[70, 77], splits=True))
def upgrade_tree(run: Run) -> None:
    """As `tree`, after an upgrade under the old release's workers and writer. One zone is rolled back first,
    and a node is rebuilt while the releases are mixed."""
    zones = begin(run)
    run.fact([64], run.cluster.command("repairs", "pause").returncode == 0, "repairs cannot be paused")
    roll(run, zones[:2], CURRENT)
    roll(run, zones[:1], EARLIER)
    run.fact([64], run.cluster.command("repairs", "resume").returncode == 0, "repairs cannot be resumed")
    must_rebuild_only(
        run, [catalog_leader(run)], lambda nodes: each(nodes, "kill"), "a kill amid two releases"
    )
    roll(run, [zones[0], zones[2]], CURRENT)
    finalize(run)
    writer = run.workers[-1]
    writer.kill()
    run.must_serve("an old writer restarted", workers=[run.worker(**writer.settings)])
    harm_the_tree(run, zones, [run.rng.choice(["kill", "pause"])])
