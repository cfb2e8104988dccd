"""Names that lead to the wrong node, and `init` where it must do nothing."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import embedps
from machines import PROGRAM, Cluster, Hosts, Node
from run import SERVE_S, Run

from .common import each, harm, rounds, scenario


def init(nodes: list[Node], count: int, shards: int, seconds: int) -> subprocess.CompletedProcess:
    seeds = ",".join(node.seed for node in nodes)
    words = f"init --nodes {count} --shards {shards} --timeout {seconds}s --address {seeds}"
    return subprocess.run([PROGRAM, *words.split()], capture_output=True, text=True, timeout=seconds + 60)


def shards_at(node: Node) -> int | None:
    """How many shards the node's cluster has, which tells the clusters of a scenario apart."""
    try:
        with embedps.connect(node.seed, timeout=5) as client:
            return len(np.unique(client.table("probe", dim=1).shard_of(np.arange(1000))))
    except embedps.Error:
        return None


@scenario(safe=[46], live=[46])
def wrong_names(run: Run) -> None:
    """The nodes' names lead to each other, or into another cluster with the same secret and tables."""
    cluster = run.begin(named=True)
    other, keys = Cluster(run.folder, run.record, named=True), np.arange(20_000)
    with embedps.connect(other.address) as client:
        for name in "sum", "life":  # no row of the first cluster is ever negative
            client.table(name, dim=16).assign(keys, -np.ones((len(keys), 16), np.float32))

    def mislead(names: dict[Node, Node]) -> None:
        Hosts.lead(run.folder, names)
        run.record.note("fault", text=f"names lead to {names}")

    for turn in range(8):
        a, b, c = run.rng.sample(cluster.nodes, 3)
        twin = dict(zip(cluster.nodes, other.nodes, strict=True))
        if turn % 4 < 2:  # whoever answers to the others' names makes no majority with the last node
            mislead({b: twin[b], c: twin[c]} if turn % 2 else {b: a, c: a})
            each([b, c], "kill")
            with run.without_majority():
                run.sleep(3)
        else:
            mislead({a: twin[a]} if turn % 2 else {a: b, b: a})
            harm(run, [a] if turn % 2 else [a, b], ["kill"], seconds=(0, 0.5))
            if turn % 2:
                run.must_serve(f"the name of {a} led into another cluster")
            run.sleep(3)
        run.end_faults()
        run.sleep(0, 1)
        mislead({node: node for node in cluster.nodes})
        run.must_serve("the names were right again")
        if not run.must_heal("the names were right again"):
            break
    run.finish()
    run.must_heal("the names of another cluster led to it", cluster=other)
    with embedps.connect(other.address) as client:
        for name in "sum", "life":
            run.fact(
                [46],
                (client.table(name).pull(keys, timeout=SERVE_S) == -1).all(),
                f"pushes to {name} have landed in the other cluster",
            )


@scenario(safe=[46], live=[46])
def init_again(run: Run) -> None:
    """`init` is run on a cluster under load: whole, with nodes down or cut off, and with one that returns
    empty."""
    cluster = run.begin()
    a, b, c = cluster.nodes

    def must_refuse(nodes: list[Node], count: int, state: str) -> None:
        done = init(nodes, count, 5, 4)
        run.fact([46], done.returncode != 0, f"init of {nodes} succeeded {state}: {done.stdout}")

    must_refuse(cluster.nodes, 3, "in a sound cluster")
    each([b, c], "kill")
    must_refuse([a], 1, "while the others were down")
    run.end_faults()
    run.must_heal("two nodes returned")
    for cut in True, False:
        a.wipe()
        if cut:
            run.network.cut([a], [b, c])
        a.start()
        must_refuse([a], 3, "on its empty disk")
        must_refuse(cluster.nodes, 3, f"while {a} was empty")
        run.end_faults()
        run.must_heal(f"{a} returned empty")
    for node in cluster.nodes:
        run.fact([46], (found := shards_at(node)) == 6, f"{node} is in a cluster of {found} shards, not 6")
    run.finish()


@scenario()
def inits_at_once(run: Run) -> None:
    """Three `init`s run at once, each at another of three new nodes that share their seeds. They make one
    cluster."""
    for _ in rounds(30):
        nodes = [Node(run.folder, run.record) for _ in range(3)]
        for node in nodes:
            node.join = ",".join(node.seed for node in nodes)
            node.start()
        run.sleep(0, 1)
        with ThreadPoolExecutor() as pool:
            tries = {shards: pool.submit(init, [node], 3, shards, 20) for shards, node in enumerate(nodes, 2)}
        made = [shards for shards, done in tries.items() if done.result().returncode == 0]
        if not made:  # all may give way, but then the nodes must still be free, or of one cluster
            init(nodes, 3, 7, 20)
        found = {shards_at(node) for node in nodes}
        run.fact(
            [46],
            len(found) == 1 and None not in found and set(made) <= found,
            f"the inits of {made} shards succeeded, and {nodes} are in clusters of {found}: "
            f"{[done.result().stderr for done in tries.values()]}",
        )
        each(nodes, "wipe")
