"""A node that is drained for its reboot is in no shard, so a crash beside that reboot needs no operator."""

import subprocess

from machines import PROGRAM, Node
from run import HEAL_S, Run

from .common import each, scenario


def reboot(run: Run, node: Node, address: str, beside) -> None:
    """`beside` is called while the node is down."""
    cluster, log, go = run.cluster, run.folder / f"drain-{node}.log", run.folder / f"go-{node}"
    words = "drain", node.address, "--reboot", "--with", f"touch {go}; sleep 1", "--address", address
    with open(log, "w") as output:
        command = subprocess.Popen([PROGRAM, *words], stdout=output, stderr=output)
    if not run.fact([21, 78], cluster.wait(lambda _: go.exists(), HEAL_S), f"no reboot: {log.read_text()}"):
        return command.kill()
    node.reboot()
    beside()
    node.start()
    run.must_serve(f"{node} was rebooted", promises=[12, 78])
    cluster.wait(lambda _: command.poll() is not None, HEAL_S)
    run.fact(
        [78], command.poll() == 0, f"`drain --reboot` ends with {command.poll()}: {log.read_text()[-400:]}"
    )
    command.kill()
    cluster.command("drain", node.address, "--undo")
    run.must_heal(f"{node} was rebooted", promises=[15, 78])


@scenario(safe=[7, 78], live=[78])
def planned_reboots_memory(run: Run) -> None:
    """In memory: nodes are drained for a reboot. Meanwhile a leader crashes, or the catalog has no majority
    for longer than the command's patience. One command knows only the address of the node that it reboots."""
    cluster = run.begin(nodes=5, durability="memory", grace="10s", readers=False)
    run.worker(writer="w", tables=["sum"], timeout=5)

    def crash() -> None:
        (leader := cluster.leader()).kill()
        run.sleep(1, 3)
        leader.start()

    def outage(node: Node) -> None:
        members = [it for it in cluster.nodes if it.address in cluster.status()["catalog"]["replicas"]]
        each(paused := members[:2], "pause")
        node.start()
        run.sleep(30)
        each(paused, "resume")

    first, second, third = run.rng.sample(cluster.nodes, 3)
    reboot(run, first, cluster.address, crash)
    reboot(run, second, cluster.address, lambda: outage(second))
    reboot(run, third, third.address, lambda: run.sleep(25))
    run.finish()
