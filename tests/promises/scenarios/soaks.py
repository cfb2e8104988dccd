"""The largest crowd and the longest run. `embedps bench` supplies most of their workers."""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator

from machines import PROGRAM, Machine
from record import now
from run import HEAL_S, SERVE_S, Run

from .common import each, harm, rounds, scenario, stutter
from .crowds import HEAVY


@contextlib.contextmanager
def benchmark(run: Run, workers: int, period_s: int, seconds: int) -> Iterator[None]:
    """Its workers pull and push small steps for so long. It judges a record of its own."""
    log = run.folder / "bench.log"
    words = (
        f"bench --soak --address={run.cluster.seeds} --rows=100000 --workers={workers} --period={period_s}s "
        f"--ids-per-step=64 --drop-overdue --seconds={seconds}"
    )
    with log.open("w") as file:
        command = subprocess.Popen([*Machine().inside, PROGRAM, *words.split()], stdout=file, stderr=file)
    deadline = now() + seconds + 2 * HEAL_S
    run.sleep(15)
    yield
    run.end_faults()
    with contextlib.suppress(subprocess.TimeoutExpired):
        command.wait(deadline - now())
    run.fact(
        [79], command.poll() == 0, f"the benchmark ends with {command.poll()}: {log.read_text()[-1500:]}"
    )


@scenario(safe=[79, 88], live=[79])
def crowd_thousands(run: Run) -> None:
    """3,000 workers pull and push on one replica set with little memory, beside a writer and snapshots.
    Leaders fail, also while slow disks or links overload the set. No push may be refused."""
    load = {"timeout": 150}  # P79 lets a push wait for two minutes among so many
    cluster = run.begin(
        columns=16, dim=128, trainers=3, load=load, shards=3, grace="10m", switches=True, memory=1024
    )
    run.worker(clients=10, **{**HEAVY, **load, "pause": 1})
    run.worker(writer="w", tables=["sum"], **load)
    run.worker(role="snapshots", pause=10, may_fail=True)
    with benchmark(run, workers=3000, period_s=5, seconds=130):
        for overload, kind in (None, "kill"), ("disks", "pause"), (None, "cut"), ("links", "kill"):
            for node in cluster.nodes:
                if overload == "disks":
                    node.switches.set(sync_ms=900)
                elif overload == "links":
                    run.network.cut([node], cluster.others(node), "slow", both=False)
            run.sleep(12 if overload else 3)
            harm(run, [cluster.leader()], [kind], seconds=(1, 4))
            run.end_faults()
            run.must_serve("a leader failed")
            run.must_heal("a leader failed")
    run.finish()


@scenario("soak", {"seconds": 3600})
@scenario("soak-brief", {"seconds": 120})
def soak(run: Run, seconds: int) -> None:
    """Faults of every kind, on five nodes with real file systems. The load is light: the usual workers, a
    writer, snapshots, `changes`, and 300 workers of the benchmark."""
    cluster = run.begin(
        load={"pause": 0.25}, readers=False, nodes=5, grace="10s", log="64MiB", ext4=1000, switches=True
    )
    rng, nodes = run.rng, cluster.nodes
    for node in nodes:
        run.reader_at(node, pause=1)
    run.worker(writer="w", tables=["life"], timeout=5, pause=0.25)
    run.worker(role="snapshots", pause=60, may_fail=True)
    run.worker(role="changes", pause=60)

    def settle(after: str) -> None:
        run.must_serve(after)
        run.must_heal(after)

    def pass_by() -> None:
        for _ in range(3):
            lasts = rng.choice([(0.1, 1), (1, 3), (1, 3), (11, 14)])
            victims = rng.sample(nodes, rng.choice([1, 1, 2, 3]))
            harm(run, victims, ["kill", "kill", "pause", "cut", "stop"], seconds=lasts)
            run.sleep(0.3, 1.5)

    def lose_disk() -> None:
        copy = (node := rng.choice(nodes)).copy_disk()
        pass_by()
        settle("passing faults")
        rng.choice([node.wipe, lambda: node.old_disk(copy, rng.choice(["kept", "erased"]))])()
        shutil.rmtree(copy)
        node.start()

    def lose_power() -> None:
        each(victims := rng.sample(nodes, rng.choice([1, 2, 5])), "reboot")
        each(victims, "start")

    def limp() -> None:
        if rng.random() < 0.5:
            stutter(run, cluster.leader(), 5)
        else:
            cluster.leader().switches.set(sync_ms=700)
            run.sleep(5)
        run.end_faults()

    def drain() -> None:
        address = rng.choice(nodes).address
        command = subprocess.Popen([PROGRAM, "drain", address, "--address", cluster.seeds])
        # Beside a node that is down and one that was just given up, it would rightly be refused.
        cluster.first_to_log("asks to drain", SERVE_S)
        harm(run, [rng.choice(nodes)])
        run.fact([21], command.wait(SERVE_S + HEAL_S) == 0, f"the drain of {address} failed")
        run.fact([21], cluster.command("drain", "--undo", address).returncode == 0, "it cannot be undone")

    with benchmark(run, workers=300, period_s=3, seconds=seconds + 15):
        for _ in rounds(seconds):
            (fault := rng.choice([pass_by, lose_disk, lose_power, limp, drain]))()
            settle(fault.__name__)
            run.sleep(1, 5)
    run.finish()
