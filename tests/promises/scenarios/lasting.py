"""Faults of a minority that do not pass. The nodes that are left are a majority, and must serve."""

import numpy as np

import embedps
from record import now
from run import SERVE_S
from workers import ended

from .common import Ledger, ballast, each, harm, rounds, scenario
from .plans import recover_until_healthy


@scenario()
def slow_syncs(run):
    """Each sync of one node takes 0.5 to 1.2 s. The cluster must serve, also once the leader beside it is
    killed."""
    cluster = run.begin(shards=3, switches=True)
    for sync_ms in 500, 700, 1200:
        leader = cluster.leader()
        slow = run.rng.choice(cluster.others(leader))
        slow.switches.set(sync_ms=sync_ms)
        run.sleep(2)
        run.must_serve(f"the syncs of {slow} took {sync_ms} ms")
        assert slow.switches.struck
        leader.kill()
        served = run.must_serve(f"{leader} was killed while the syncs of {slow} took {sync_ms} ms")
        run.end_faults()
        if not (served and run.must_heal("the disk was quick again")):
            break
    run.finish()


@scenario()
def hung_disk(run):
    """The disk of a leader hangs: in a sound cluster, and while another node returns from a crash or a
    reboot."""
    cluster = run.begin(shards=3, switches=True)
    for fault in None, "kill", "reboot", "reboot":
        leader = cluster.leader()
        other = run.rng.choice(cluster.others(leader))
        if fault:
            getattr(other, fault)()
            run.must_serve(f"{other} failed ({fault})")
        leader.switches.set(hung=1)
        run.sleep(0.3, 1)
        other.start()
        served = run.must_serve(f"the disk of {leader} hung, and {other} returned from {fault}")
        run.end_faults()
        if not (served and run.must_heal("the disk worked again")):
            break
    run.finish()


@scenario()
def two_bad_of_five(run):
    """Five replicas. A leader reaches only one follower, whose disk hangs; or both have other lasting
    faults."""
    cluster, rng = run.begin(nodes=5, replicas=5, shards=3, switches=True), run.rng
    faults = {
        "apart": lambda node: run.network.cut([node], sound),
        "hung": lambda node: node.switches.set(hung=1),
        "slow": lambda node: node.switches.set(sync_ms=3000),
        "small only": lambda node: run.network.cut(
            [node], cluster.others(node), "small only", rng.random() < 0.5
        ),
    }
    for kinds in [
        ("apart", "hung"),
        ("apart", "small only"),
        *(rng.choices(list(faults), k=2) for _ in range(3)),
    ]:
        leader, follower, *sound = cluster.holders(rng.choice(cluster.shards))
        faults[kinds[1]](follower)
        faults[kinds[0]](leader)
        run.sleep(2)
        served = run.must_serve(f"the leader {leader} and {follower} had the faults {kinds}")
        run.end_faults()
        if not (served and run.must_heal("the faults ended")):
            break
    run.finish()


@scenario(live=[19])
def no_room_for_checkpoints(run):
    """A leader's disk has room for its log, but not for a checkpoint of its rows. The other two have large
    disks."""
    cluster = run.begin(shards=1, dim=256, log="16MiB", ext4=600, load={"universe": 5000, "rows": 400})
    (small := cluster.leader()).fill_disk(leave_mib=130)
    ballast(run, lambda status: max(node.get("row_bytes") or 0 for node in status["nodes"]) > 80 << 20)
    for _ in rounds(40):
        run.sleep(3)
        if not run.must_serve(f"{small} had no room for a checkpoint"):
            break
    run.finish()


@scenario()
def large_packets_lost(run):
    """A leader's large packets are lost, and then there is an election, which it may win again with its
    longer log."""
    cluster = run.begin(shards=3)
    for _ in rounds(40):
        node = cluster.leader()
        others = cluster.others(node)
        run.network.cut([node], others, "small only", both=False)
        run.sleep(0.05, 0.3)
        if run.rng.random() < 0.5:
            each(others, "pause")
            run.sleep(1.5, 3)
            each(others, "resume")
        else:
            each(cluster.nodes, "kill")
            each(cluster.nodes, "start")
        served = run.must_serve(f"an election, while {node} could send only small packets")
        run.end_faults()
        if not (served and run.must_heal("the network was whole again")):
            break
    run.finish()


@scenario()
def map_lost(run):
    """A quiet shard's leader receives only small packets from the other nodes. A new table must take a small
    push."""
    cluster = run.begin(shards=3, trainers=0, readers=False)
    client = embedps.connect(cluster.address)
    for number in range(40):
        client.table(f"a-table-that-makes-the-map-large-{number}", dim=1)
    status = cluster.status()
    leaders = {shard["leader"] for shard in status["shards"]} - {status["catalog"]["leader"]}
    node = next(node for node in cluster.nodes if node.address in leaders)
    run.network.cut(cluster.others(node), [node], "small only", both=False)
    table, keys = client.table("new", dim=1, timeout=SERVE_S), np.arange(12)
    saved = (
        ended(handle := table.push(keys, -np.ones((12, 1), np.float32)), SERVE_S) and not handle.exception()
    )
    run.fact([12], saved, f"a push to a new table was not saved in {SERVE_S} s: {cluster.problems()}")
    run.finish()


@scenario("stuck-nodes", {"between": "nodes"})
@scenario("stuck-workers", {"between": "workers"}, live=[13])
def stuck(run, between):
    """Present connections carry nothing, while new ones work. Then a leader is killed."""
    cluster = run.begin(shards=3, switches=True)
    for everywhere in True, False:
        leader = cluster.leader()
        nodes = cluster.nodes if everywhere else cluster.others(leader)
        for node in nodes:
            node.switches.stick(nodes if between == "nodes" else run.trainers)
        if not everywhere:
            leader.kill()
        if not run.must_serve(f"the connections between {nodes} and the {between} got stuck"):
            each(cluster.nodes, "kill")  # to see what is left of the pushes
            break
        run.end_faults()
        if not run.must_heal("connections got stuck"):
            break
    run.finish()


@scenario("read-errors", {"replicas": 3}, safe=[6], may_fail=["in doubt"])
@scenario("read-errors-single", {"replicas": 1}, safe=[6], may_fail=["in doubt"])
def read_errors(run, replicas):
    """All nodes restart, and one read of each fails once. No byte is harmed. A node may exit, and is then
    started again. All must be there without any further start."""
    cluster = run.begin(shards=3, replicas=replicas, log="16MiB", switches=True)
    ledger, struck = Ledger(run, dim=128), False
    ledger.push(3)
    for nth, _ in zip(run.rng.sample(range(1, 25), 24), rounds(60), strict=False):
        each(cluster.nodes, "kill")
        for node in cluster.nodes:
            node.switches.set(failing_read=nth)
            node.start()
        run.sleep(2)
        for node in cluster.nodes:
            struck |= node.switches.struck
            node.switches.set()
        run.sleep(0.5)
        for node in cluster.nodes:
            if node.process.poll() is not None:
                node.process = None
        run.end_faults()
        if not run.must_serve(after := f"read {nth} failed once on each node"):
            recover_until_healthy(run)
            ledger.must_have(after, [1, 5, 6])
            break
        if not (run.must_heal(after) and ledger.must_have(after, [1, 5, 6])):
            break
    assert struck
    run.finish()


@scenario(live=[55])
def small_log(run):
    """The rows take five times the log, and workers push as fast as they can. After a fault the cluster must
    become healthy under that load, mostly stay so, and copy no more shards."""
    cluster = run.begin(dim=256, log="8MiB", memory=128, trainers=2, load={"rows": 30, "receipts": False})
    light = run.trainers
    size = {"large": 2000, "every": 1, "universe": 45_000, "timeout": SERVE_S}
    heavy = run.worker(clients=6, tables=["sum"], pause=0, pulls=False, receipts=False, **size)
    assert cluster.wait(lambda status: (status["nodes"][0].get("row_bytes") or 0) > 40 << 20, 2 * SERVE_S)

    def copies() -> int:
        return sum(node.log.read_text().count("copying the shard") for node in cluster.nodes)

    for fault in run.rng.sample(["pause", "kill", "wipe"], 2):
        harm(run, [cluster.leader()], [fault], seconds=(4, 4))
        if not (run.must_serve(f"a {fault}", workers=light) and run.must_heal(f"a {fault}")):
            break
        before, looks = copies(), []
        for _ in rounds(20):
            looks.append(bool(cluster.status().get("healthy")))
            run.sleep(0.2)
        run.fact([55], 2 * sum(looks) > len(looks), f"healthy at only {sum(looks)} of {len(looks)} looks")
        run.fact([55], copies() == before, f"{copies() - before} shards were copied in 20 s without a fault")
    assert copies()
    began = now()
    # A new push may wait behind its worker's backlog, which is a known limit. But every backlog must move.
    run.must_serve("the faults ended", workers=[heavy], promises=[12])
    served = {e["who"] for e in run.reader.read() if e["kind"] == "outcome" and e["t"] > began and e["saved"]}
    run.fact([55], served >= set(heavy.clients), f"{set(heavy.clients) - served} got no push saved")
    heavy.kill()
    run.finish()


@scenario(safe=[6], live=[56])
def reboot_beside_cut(run):
    """Two nodes cannot reach each other, and both reach the third. Both lose power, or one and the third, or
    all three. The shards must serve while the link stays cut."""
    cluster = run.begin(shards=3, ext4=300, log="32MiB")
    for chosen in run.rng.sample([(0, 1), (0, 2), (1, 2), (0, 1, 2)], 4):
        nodes = run.rng.sample(cluster.nodes, 3)
        run.network.cut(nodes[:1], nodes[1:2], run.rng.choice(["drop", "refuse"]), run.rng.random() < 0.7)
        run.sleep(0, 6)
        each(rebooted := [nodes[index] for index in chosen], "reboot")
        each(rebooted, "start")
        served = run.must_serve(f"{rebooted} rebooted, with the link of {nodes[:2]} cut")
        run.end_faults()
        if not (served and run.must_heal("the link was mended")):
            break
    run.finish()
