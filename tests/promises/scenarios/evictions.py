"""Tables with `max_rows` take endless new IDs under faults, in a cluster that another table has filled."""

import numpy as np

import embedps
from run import SERVE_S
from workers import ended

from .common import ballast, harm, meanwhile, rounds, scenario

MAX_ROWS, NEW = 60_000, 1500
HOT = np.arange(300)


@scenario(safe=[60], live=[60])
def evictions(run):
    """Each step pushes the same hot IDs and many new ones to two bounded tables, while leaders fail.
    No step may be refused, the hot rows must hold every step, and every other row just its own."""
    cluster = run.begin(shards=3, memory=256, trainers=0)
    client, steps = embedps.connect(cluster.address), 0
    lifetimes = [embedps.Lifetime(max_rows=MAX_ROWS, evict=evict) for evict in ("lru", "lfu")]
    tables = [client.table(it.evict, dim=8, lifetime=it) for it in lifetimes]
    ballast(run, lambda _: False)

    def train(_: int) -> None:
        nonlocal steps
        ids = np.concatenate([HOT, len(HOT) + steps * NEW + np.arange(NEW)])
        handle = client.push_many(dict.fromkeys(tables, (ids, np.full((len(ids), 8), -1, np.float32))))
        steps += 1
        is_saved = ended(handle, SERVE_S) and not handle.exception()
        run.fact([60], is_saved, "a push to tables with max_rows was not saved")
        for table in tables:
            rows, expected = table.pull(ids)[:, 0], np.repeat([steps, 1], [len(HOT), NEW])
            run.fact([60], (rows == expected).all(), f"after {steps} steps, warm rows are {np.unique(rows)}")
            if steps % 25 == 0:  # a count that does not rely on `stats`
                found = table.lookup(np.arange(ids[-1] + 1), SERVE_S)[1].sum()
                run.fact([60], found <= MAX_ROWS, f"after {steps} steps, {found} IDs have a row")
            stats = table.stats(SERVE_S)
            adds_up = stats["rows"] + stats["evicted"] == len(HOT) + steps * NEW
            run.fact([60], adds_up and stats["rows"] <= MAX_ROWS, f"after {steps} steps: {stats}")

    with meanwhile(train):
        for _ in rounds(40):
            run.sleep(0.5, 2)
            harm(run, [cluster.leader()], ["kill", "pause", "cut", "reboot", "wipe"], seconds=(0.2, 2))
            if not run.must_heal("a fault"):
                break
    run.fact([60], steps * NEW > MAX_ROWS, f"only {steps} steps were made, so nothing was evicted")
    run.finish()
