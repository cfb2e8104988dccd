"""A machine with several disks that listens on 0.0.0.0, as deploy/embedps.service has it."""

import os
import subprocess
from contextlib import suppress

from cluster import PATIENCE_S, PROGRAM, Cluster, Node, eventually
from network import PORT, Network
from tallies import IDS, connected, count, tally


class Machine:
    """One `embedps serve` with a folder for each disk. Its host's name is its address."""

    def __init__(self, node: Node, listens_everywhere: bool) -> None:
        self.node, self.host = node, node.address.partition(":")[0]
        self.listen = f"{'0.0.0.0' if listens_everywhere else self.host}:{PORT}"
        self.process: subprocess.Popen[bytes] | None = None

    def start(self, disks: str) -> None:
        node = self.node
        named = ["unshare", "--uts", "sh", "-c", f'hostname {self.host} && exec "$@"', "-"]
        serve = [PROGRAM, "serve", "--listen", self.listen, "--join", node.cluster.address, "--insecure"]
        serve += ["--memory-limit", "1GiB", "--threads", "1", "--stop-with-stdin"]
        serve += [f"--data={node.log.parent / disk}" for disk in disks]
        with node.log.open("ab") as log:
            self.process = subprocess.Popen(
                [*node.wrapper, *named, *serve],
                env={**os.environ, **node.cluster.environment, "EMBEDPS_MARK_DIR": str(node.marks)},
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
            )

    def stop(self) -> None:
        if self.process:
            self.process.terminate()
            self.process.communicate(timeout=PATIENCE_S)
            self.process = None


def change_disks(listens_everywhere: bool, drained_port: int | None, disks: str) -> None:
    cluster = Cluster(3, prepare=Network().attach)
    machines = [Machine(node, listens_everywhere) for node in cluster.nodes]
    try:
        for machine in machines:
            machine.start("abc")
        cluster.run("init", "--nodes", "9", "--shards", "9")
        with connected(cluster) as client:
            count(client.table("t", 1, timeout=PATIENCE_S)).result(PATIENCE_S)
            before = tally(client.table("t").pull(IDS, PATIENCE_S))
        changed = machines[0]
        if drained_port:
            cluster.run("drain", f"{changed.host}:{drained_port}")
        cluster.wait_settled()
        changed.stop()
        changed.start(disks)

        with suppress(AssertionError):
            eventually(lambda: cluster.run("status", "--check", check=False).returncode == 0, "health", 20)
        refusals = {line for line in changed.node.log.read_text().splitlines() if "belongs to" in line}
        status = cluster.run("status", "--check", check=False)
        assert status.returncode == 0 and not refusals, "\n".join([*refusals, status.stdout])
        with connected(cluster) as client:
            assert tally(client.table("t").pull(IDS, PATIENCE_S)) == before
    finally:
        for machine in machines:
            machine.stop()
        cluster.close()
