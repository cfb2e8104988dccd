"""`recover`: it may lose only what its plan says, and what is acknowledged after it is saved like any other
push."""

import subprocess

from machines import PROGRAM
from run import SERVE_S

from .common import STEPS, ballast, each, harm, rounds, scenario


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
    run.worker(writer="w", tables=["sum"], timeout=5)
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
