"""Tables are altered, cloned and renamed under training and faults."""

import contextlib
import random

import numpy as np

import embedps
from record import now
from run import HEAL_S, SERVE_S

from .common import Ledger, harm, meanwhile, rounds, scenario

# No row of a run gets so old, and no table so large. So the oracle goes on judging every row.
LIFETIMES = [
    {"admit_after": 1, "expire_after": seconds, "max_rows": None, "evict": "lru"} | capacity
    for seconds in (None, 86_400)
    for capacity in ({}, {"max_rows": 1_000_000}, {"max_rows": 1_500_000, "evict": "lfu"})
]
KEYS = np.arange(64)


def judge_clone(run, cloner: embedps.Client, reader, name: str, **conversion) -> None:
    """Clones the table, and notes the clone as a snapshot of it."""
    with contextlib.suppress(embedps.TableNotFound):
        cloner.drop_table("copy", SERVE_S)
    began = now()
    try:
        copy = cloner.clone_table(name, "copy", timeout=SERVE_S, **conversion)
    except embedps.Error as error:
        run.fact([58], False, f"a clone fails, though only one node did: {error!r}")
        return
    ended, keys = now(), np.arange(reader.universe)
    reader.note_rows(name, keys, copy.lookup(keys, SERVE_S)[0], began, ended, "snapshot", lag=0)
    run.fact([58], True, "")


@scenario(safe=[57], live=[57])
def alterations(run):
    """The trained tables get a new lifetime several times a second, one of them is cloned again and again,
    and leaders fail meanwhile. A third table's rows must show each new `max_gradient` at once."""
    cluster, reader = run.begin(), run.visitor(role="read")
    operator, cloner, tuner = (embedps.connect(cluster.address) for _ in range(3))
    dial = tuner.table("dial", dim=1)
    reader.connect()

    def alter(step: int) -> None:
        operator.table(("sum", "life")[step % 2]).alter(**random.choice(LIFETIMES), timeout=2)
        run.sleep(0.2)

    def turn(step: int) -> None:
        limit, wire = 1 + step % 255, random.choice(["float32", "bfloat16"])
        dial.alter(optimizer=embedps.SGD(lr=1.0, max_gradient=limit), wire=wire, timeout=1)
        dial.delete(KEYS)
        dial.push(KEYS, np.full((len(KEYS), 1), -256, np.float32)).result(SERVE_S)
        rows = dial.pull(KEYS)
        run.fact([57], (rows == limit).all(), f"after max_gradient={limit}, rows are {np.unique(rows)}")

    with meanwhile(alter), meanwhile(turn):
        for _ in rounds(45):
            with meanwhile(lambda _: judge_clone(run, cloner, reader, "sum")):
                run.sleep(0.1, 1)
                harm(run, [cluster.leader()], ["kill", "pause", "cut", "reboot", "wipe"], seconds=(0.2, 2))
            if not run.must_heal("a fault"):
                break
    run.finish()


@scenario(safe=[57])
def alter_beside_rebuild(run):
    """A small table gets another `max_rows` every second, while a wiped node is rebuilt over a slow link."""
    cluster, ledger = run.begin(shards=2, trainers=2, readers=False), Ledger(run, rows=10_000, dim=256)
    table, wiped = embedps.connect(cluster.address).table("bounded", dim=1), cluster.nodes[0]
    ledger.push()

    def alter(step: int) -> None:
        table.alter(lifetime=embedps.Lifetime(max_rows=(3000, 100_000)[step % 2]), timeout=2)
        run.sleep(1)

    with meanwhile(alter):
        wiped.wipe()
        run.network.cut([wiped], cluster.others(wiped), "slow")
        wiped.start()
        run.must_heal("a wipe among alterations")
    run.fact(
        [12], cluster.wait(lambda status: status["healthy"], HEAL_S), "it does not heal without them either"
    )
    run.finish()
    ledger.must_have("the rebuild", [1, 2])
