"""What a table remembers besides its rows, through faults and a restore."""

import numpy as np

import embedps
from record import now
from run import SERVE_S

from .common import harm, meanwhile, scenario

OLD, YOUNG, BUSY = (np.arange(500) + first for first in (0, 1000, 2000))
ONES, EXPIRE_S = np.ones((500, 2), np.float32), 32


@scenario()
def restored_ages(run):
    """A leader fails, and a snapshot is restored. Admission must go on from its counts, and rows must expire
    by the age that they had: neither early nor late."""
    cluster = run.begin(shards=3, trainers=2, readers=False)
    client, path = embedps.connect(cluster.address), run.folder / "disks" / "snapshot"
    aging = client.table("aging", dim=2, lifetime=embedps.Lifetime(expire_after=EXPIRE_S))
    gated = client.table("gated", dim=2, lifetime=embedps.Lifetime(admit_after=3))
    for keys in OLD, OLD, YOUNG:
        gated.push(keys, -ONES).result(SERVE_S)
    sent, _, saved = now(), aging.push(OLD, -ONES).result(SERVE_S), now()

    def train(_: int) -> None:
        aging.push(BUSY, -ONES).result(SERVE_S)

    with meanwhile(train):
        run.sleep(EXPIRE_S * 0.7)
    stopped = now()
    snapshot = client.snapshot(path, tables=["aging", "gated"], timeout=SERVE_S)
    harm(run, [cluster.leader()], seconds=(0.2, 1))
    snapshot.result(SERVE_S)
    client.restore(path)
    run.must_serve("a restore")
    due = saved + EXPIRE_S * 9 / 8 + 2 + 0.2 + (now() - stopped)  # rows need not age in a fault or a restore

    for keys, value in (OLD, 1), (YOUNG, 0):
        gated.push(keys, -ONES).result(SERVE_S)
        rows = gated.pull(keys, SERVE_S)
        run.fact([31, 67], (rows == value).all(), f"restored counts give {np.unique(rows)}, not {value}")
    with meanwhile(train):
        while (began := now()) and (found := aging.lookup(OLD, SERVE_S)[1]).any() and began < due:
            run.fact([31], found.all() or now() >= sent + EXPIRE_S, "some rows have expired early")
            run.sleep(0.1)
    run.fact([31], now() >= sent + EXPIRE_S, f"rows have expired after {now() - sent:.1f} s")
    run.fact([66, 67], not found.any(), f"{found.sum()} rows are left after {began - saved:.1f} s")
    run.finish()
