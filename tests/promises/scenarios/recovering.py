"""`recover`: it may lose only what its plan says, and what is acknowledged after it is saved like any other
push."""

import contextlib
import subprocess

import embedps
from machines import PROGRAM
from record import now
from run import SERVE_S

from .common import STEPS, Ledger, ballast, each, harm, rounds, scenario
from .plans import Recover, recover_until_healthy


@scenario("recover", {"nodes": 3}, safe=[25], live=[25], may_fail=["in doubt", "call resume", "Fenced"])
@scenario(
    "recover-five",
    {"nodes": 5, "replicas": 5},
    safe=[25],
    live=[25],
    may_fail=["in doubt", "call resume", "Fenced"],
)
def recover(run, **options):
    """All nodes are destroyed but one that holds every push. After `recover`, nodes fail while the shards
    grow again."""
    cluster = run.begin(shards=3, **options)
    run.worker(role="changes", pause=1)
    writer = run.worker(writer="w", tables=["sum"], timeout=5)
    ballast(run, lambda status: status["nodes"][0]["row_bytes"] > 10 << 20)
    for _ in rounds(40):
        survivor, *doomed = run.rng.sample(cluster.nodes, len(cluster.nodes))
        run.network.cut(behind := doomed[: len(doomed) // 2], cluster.others(*behind))
        run.sleep(2)
        run.must_serve(f"{behind} were cut off")
        each(doomed, "wipe")
        with run.without_majority():
            run.end_faults()
            run.sleep(3)
        run.record.note("fault", text="embedps recover")
        command = subprocess.Popen([PROGRAM, "recover", "--yes", "--address", cluster.address])
        cluster.first_to_log(run.rng.choice(STEPS), 5)
        for _ in range(2):
            harm(run, [run.rng.choice([survivor, *cluster.nodes])], seconds=(0.1, 1))
        run.sleep(3)
        command.kill()
        if not cluster.wait(lambda status: status["healthy"], 8):  # it was interrupted
            cluster.command("recover", "--yes", limit=SERVE_S)
        # `recover` fences it, and it then ends. Its successor must resume without a gap or a double.
        has_ended = cluster.wait(lambda _, old=writer: old.process.poll() is not None, SERVE_S)
        run.fact([25, 28], has_ended, f"{writer} goes on after `recover`")
        writer.kill()
        writer = run.worker(**writer.settings)
        if not (run.must_serve("recover") and run.must_heal("recover")):
            break
    run.finish()


@scenario(may_fail=["in doubt"])
def dead_and_reboot(run):
    """One node dies, and a second reboots with its disk. Two of three are a majority. Then `recover`, if it
    is needed."""
    cluster = run.begin(grace="5s")
    refusal = cluster.command("recover", "--yes")
    run.fact([25], cluster.status()["healthy"], f"recover has harmed a sound cluster: {refusal.stdout}")
    dead, rebooted = cluster.nodes[:2]
    dead.kill()
    run.must_serve(f"{dead} died")
    rebooted.reboot()
    rebooted.start()
    cluster.nodes.remove(dead)
    cluster.add()
    if not run.must_serve(f"{rebooted} rebooted while {dead} was dead"):
        done = cluster.command("recover", "--yes")
        run.fact([25], done.returncode == 0, done.stdout[-400:])
        run.record.note("fault", text="embedps recover")
        run.must_serve("recover", promises=[25])
    run.finish()


@scenario()
def given_up_and_reboot(run):
    """One node dies and is given up, with no spare. Then the others reboot, one at a time and together."""
    cluster = run.begin(grace="5s")
    dead, *rest = cluster.nodes
    dead.kill()
    run.must_serve(f"{dead} died")
    run.sleep(15)
    for nodes in (rest[:1], rest[1:], rest):
        for node in nodes:
            node.reboot()
        for node in nodes:
            node.start()
        run.must_serve(f"{nodes} rebooted after {dead} was given up")
    run.finish()


RECOVERS = {"safe": [25], "live": [25], "may_fail": ["in doubt"]}
SUMS = {"tables": ["sum"]}  # a deletion leaves no receipt, so nobody could tell whether it was given up
ORDERED = "starting the group anew"  # in a node's log


def begin(run, **options) -> Ledger:
    """The usual load, and 12 MB of older rows, so that a copy takes time."""
    run.begin(**{"shards": 3, "load": SUMS, **options})
    ledger = Ledger(run, rows=12_000, dim=256)
    ledger.push()
    return ledger


def settle(run, ledger, commands, after: str, since=None) -> bool:
    """Ends the faults. The shards must return, and have lost no more than the commands said, and had to."""
    run.end_faults()
    for command in commands:
        command.end(15)
    commands = [*commands, *recover_until_healthy(run)]
    healed = run.must_heal(after)
    for command in commands if since else ():
        command.give_up(since)
    return healed and ledger.must_have(after, [1, 5, 25]) and run.must_serve(after)


def destroy_all_but_one(run):
    """Returns the survivor, which holds every push, and the others, which are down and empty."""
    cluster = run.cluster
    survivor, *doomed = run.rng.sample(cluster.nodes, len(cluster.nodes))
    run.network.cut(behind := doomed[: len(doomed) // 2], cluster.others(*behind))
    run.sleep(2)
    run.must_serve(f"{behind} were cut off")
    each(doomed, "kill")
    if cluster.durability == "disk":
        each(doomed, "wipe")
    run.network.heal()
    return survivor, doomed


@scenario("recover-interrupted", {"durability": "disk"}, **RECOVERS)
@scenario("recover-interrupted-memory", {"durability": "memory"}, **RECOVERS)
def recover_interrupted(run, durability):
    """A forced `recover` is killed at any moment, and at once run again, up to three times. No disk is
    harmed."""
    ledger = begin(run, durability=durability)
    for _ in rounds(40):
        commands = []
        for _ in range(run.rng.randint(1, 3)):
            commands.append(Recover(run, "--force", run.rng.choice(["all", "all", "0,1", "catalog,2"])))
            if run.rng.random() < 0.5:
                run.cluster.first_to_log(run.rng.choice([ORDERED, *STEPS]), 4)
            else:
                commands[-1].chosen(4)
                run.sleep(0, 0.2)
            commands[-1].end()
        if not settle(run, ledger, commands, "an interrupted recover"):
            break
    run.finish()


@scenario("recover-doubled", {"forced": False}, **RECOVERS)
@scenario("recover-doubled-forced", {"forced": True}, **RECOVERS)
def recover_doubled(run, forced):
    """Two operators run `recover` at once: forced on a sound cluster, or after one node has died and one
    rebooted."""
    ledger, cluster = begin(run), run.cluster
    for _ in rounds(45):
        if not forced:
            dead, rebooted = run.rng.sample(cluster.nodes, 2)
            dead.kill()
            run.sleep(0, 1)
            rebooted.reboot()
            rebooted.start()
            run.sleep(3)
        commands = []
        for _ in range(2):
            commands.append(Recover(run, *["--force", "all"] * forced))
            run.sleep(0, run.rng.choice([0.001, 0.05, 0.3]))
        done = [command.end(max(0, commands[0].began + SERVE_S - now())) for command in commands]
        run.fact(
            [25],
            any(done),
            f"neither of two runs of recover succeeded in {SERVE_S} s: {commands[0].said[-300:]}",
        )
        if forced and run.rng.random() < 0.5:
            commands.append(Recover(run, "--force", "all"))
        if not forced:
            dead.wipe()
        if not settle(run, ledger, commands, "two runs of recover"):
            break
    run.finish()


@scenario("recover-chosen-crashes", {"faults": ["kill", "reboot"]}, **RECOVERS)
@scenario("recover-chosen-destroyed", {"faults": ["wipe"]}, **RECOVERS)
@scenario("recover-chosen-memory", {"faults": ["kill"], "durability": "memory"}, **RECOVERS)
def recover_chosen(run, faults, **options):
    """The node that a forced `recover` has chosen fails before the others have its rows. They had all, and
    are unharmed. If it keeps its own rows too, nothing may be lost, whatever a plan warns of."""
    ledger, cluster = begin(run, **options), run.cluster
    is_harmless = cluster.durability == "disk" and "wipe" not in faults
    for _ in rounds(40):
        run.network.cut(cluster.nodes, cluster.nodes, "slow", both=False)
        command = Recover(run, "--force", "all")
        chosen = command.chosen() or cluster.leader()
        chosen = cluster.first_to_log(ORDERED, run.rng.choice([0.05, 3, 3])) or chosen
        run.sleep(0, run.rng.choice([0.01, 0.5, 2]))
        harm(run, [chosen], faults, seconds=(0, 2))
        since = None if is_harmless else command.began
        if not settle(run, ledger, [command], f"{chosen}, which recover had chosen, failed", since):
            break
    run.finish()


@scenario("recover-amid-moves", {"forced": False}, **RECOVERS)
@scenario("recover-amid-moves-forced", {"forced": True}, **RECOVERS)
def recover_amid_moves(run, forced):
    """`recover` meets a drain and new nodes: forced, or when a node has died and others have rebooted with
    their disks."""
    ledger, cluster, rng = begin(run, nodes=5, shards=6, grace="4s"), run.cluster, run.rng
    for _ in rounds(60):
        if rng.random() < 0.6:
            run.network.cut(cluster.nodes, cluster.nodes, "slow", both=False)
        drained = rng.choice(cluster.nodes)
        drain = subprocess.Popen([PROGRAM, "drain", drained.address, "--address", cluster.address])
        cluster.first_to_log(rng.choice(STEPS), 5)
        dead = None
        if not forced:
            dead, *rebooted = rng.sample(cluster.nodes, rng.randint(2, 5))
            dead.kill()
            each(rebooted, "reboot")
            each(rebooted, "start")
            run.network.heal()
            run.sleep(3, 6)
        command = Recover(run, *["--force", "all"] * forced)
        command.end(rng.choice([2, 15]))
        drain.kill()
        if dead:
            dead.wipe()
        run.end_faults()
        commands = [command, *recover_until_healthy(run)]
        cluster.command("drain", "--undo", drained.address, limit=10)
        if not settle(run, ledger, commands, "recover amid moves", forced and command.began):
            break
    run.finish()


@scenario("recover-late-answer", {"forced": False}, **RECOVERS)
@scenario("recover-late-answer-forced", {"forced": True}, **RECOVERS)
def recover_late_answer(run, forced):
    """While `recover` waits for the operator's yes, its chosen node is drained or loses its disk. Others have
    every row."""
    ledger, cluster = begin(run, nodes=4 if forced else 3), run.cluster
    for fault in run.rng.sample(["wipe", "drain" if forced else "wipe", "reboot"], 3):
        if not forced:
            dead, rebooted = run.rng.sample(cluster.nodes, 2)
            dead.kill()
            run.must_serve(f"{dead} died")
            rebooted.reboot()
            rebooted.start()
            run.sleep(3)
        command = Recover(run, *["--force", "all"] * forced, asks=True)
        chosen = command.chosen() or cluster.leader()
        if fault == "drain":
            cluster.command("drain", chosen.address)
        else:
            harm(run, [chosen], [fault], seconds=(0, 0.1))
        run.sleep(0.5, 3)
        command.confirm()
        command.end(15)
        if fault == "drain":
            cluster.command("drain", "--undo", chosen.address, limit=10)
        if not settle(
            run, ledger, [command], f"a {fault} of {chosen} before the yes", forced and command.began
        ):
            break
    run.finish()


@scenario(**RECOVERS)
def recover_behind(run):
    """The only survivor was cut off for the last seconds. `recover` must warn, and lose those seconds
    alone."""
    ledger, cluster = begin(run), run.cluster
    for _ in rounds(30):
        survivor, *doomed = run.rng.sample(cluster.nodes, 3)
        run.network.cut(doomed[:1], cluster.others(doomed[0]))
        run.sleep(2)
        since = now()  # the survivor is in the only majority, so it has all that was saved until now
        run.network.heal()
        run.network.cut([survivor], doomed)
        run.must_serve(f"{survivor} was cut off")
        each(doomed, "wipe")
        run.end_faults()
        run.sleep(3)
        if not settle(run, ledger, [Recover(run)], "recover from a replica that was behind", since):
            break
    run.finish()


def saved_since(run, began: float) -> set[int]:
    """The shards that have acknowledged a push that was made since then."""
    events = [e for e in run.reader.read() if e["t"] > began]
    sent = {(e["who"], e["number"]) for e in events if e["kind"] == "sent"}
    return {
        s for e in events if e["kind"] == "outcome" and (e["who"], e["number"]) in sent for s in e["saved"]
    }


@scenario("second-fault", {"nodes": 3}, **RECOVERS)
@scenario("second-fault-five", {"nodes": 5, "replicas": 5}, **RECOVERS)
@scenario("second-fault-memory", {"nodes": 3, "durability": "memory"}, **RECOVERS)
def second_fault(run, **options):
    """After `recover` from one survivor, a minority is destroyed as soon as every shard has saved a push.
    None may be lost.

    The other nodes return late, and over slow links. Pushes may wait for them.
    """
    ledger, cluster = begin(run, **options), run.cluster
    for turn, _ in enumerate(rounds(45)):
        survivor, doomed = destroy_all_but_one(run)
        run.network.cut(cluster.nodes, doomed, "slow", both=False)
        each(doomed[: len(doomed) // 2 - 1] if turn % 2 else doomed, "start")
        run.sleep(3)
        command = Recover(run)
        for _ in rounds(2 * SERVE_S):
            if saved := saved_since(run, command.began) == set(cluster.shards):
                break
            if now() > command.began + 10:
                each(doomed, "start")
            run.sleep(0.01)
        if not run.fact(
            [25], saved, saved or f"no pushes {2 * SERVE_S} s after recover: {cluster.problems()}"
        ):
            break
        voters = (
            [
                m["node"]
                for shard in cluster.status().get("shards", [])
                for m in shard["members"]
                if m["voter"]
            ]
            if len(doomed) > 2
            else []
        )
        minority = [survivor, *sorted(doomed, key=lambda node: -voters.count(node.address))][
            : len(cluster.nodes) // 2
        ]
        each(minority, "wipe" if cluster.durability == "disk" else "kill")
        command.end()
        if not settle(run, ledger, [], f"{minority} were lost right after recover"):
            break
    run.finish()


@scenario(**RECOVERS)
def second_fault_catalog(run):
    """After `recover` from one survivor, a table is created, and that disk is lost as soon as it is. The
    table must stay."""
    cluster = run.begin(shards=2, trainers=1, readers=False, load=SUMS)
    survivor, doomed = destroy_all_but_one(run)
    each(list(run.workers), "kill")  # the shards may yet be on one disk, since they have saved nothing
    run.sleep(3)
    command, table = Recover(run), None
    for _ in rounds(2 * SERVE_S):
        with contextlib.suppress(embedps.Error, TimeoutError):
            table = embedps.connect(cluster.address, timeout=2).table("late", dim=4, timeout=2)
            break
        if now() > command.began + 10:
            each(doomed, "start")
    if run.fact([25], table, f"no table could be created after recover: {cluster.problems()}"):
        survivor.wipe()
        command.end()
        run.end_faults()
        recover_until_healthy(run)
        tables = cluster.command("tables").stdout
        run.fact(
            [1, 41],
            "late" in tables,
            f"a table that was created after recover is LOST with one disk: {tables[-300:]}",
        )
