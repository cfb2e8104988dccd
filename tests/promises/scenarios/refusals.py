"""Pushes that are refused or must wait: nobody may take them for saved, and nothing may overtake or outlive
them."""

import contextlib
import itertools

import numpy as np

import embedps
from record import now
from run import SERVE_S
from workers import ended, side_by_side

from .common import FULL, Ledger, ballast, each, harm, rounds, scenario


@scenario(may_fail=[FULL])
def threads_flush(run):
    """Six threads share a client. Each pushes and flushes, while the nodes fill up, empty and pause."""
    cluster = run.begin(shards=3, memory=128, trainers=1, readers=False)
    client = embedps.connect(cluster.address)
    table, deadline, refused = client.table("shared", dim=4), now() + 35, []

    def train(thread: int) -> None:
        keys, saved = np.arange(30) + 100 * thread, np.zeros(30)
        while now() < deadline:
            # A full node refuses only the pushes that need a new row.
            ids = np.r_[keys, np.random.default_rng().integers(1 << 32, 1 << 62, 30)]
            handle, error = table.push(ids, -np.ones((60, 4), np.float32), timeout=SERVE_S), None
            try:
                client.flush(timeout=SERVE_S)
            except embedps.PushError as raised:
                error = raised
            run.fact(
                [1, 47],
                error or handle.done(),
                f"flush returned before the push of thread {thread} had ended",
            )
            if failure := handle.exception(SERVE_S):
                refused.append(thread)
                run.fact(
                    [1, 9, 47],
                    error,
                    f"flush returned, though the push of its thread {thread} failed: {failure}",
                )
            saved += np.isin(table.shard_of(keys), failure.saved if failure else cluster.shards)
            rows = table.pull(keys, timeout=SERVE_S)[:, 0]
            run.fact(
                [2, 3, 9, 47],
                (rows == saved).all(),
                f"thread {thread} reads {rows[:5]}, and saved {saved[:5]}",
            )
            run.sleep(0, 0.02)

    def disturb() -> None:
        while now() < deadline:
            filler, count = ballast(run, lambda status: False)
            for _ in range(3):
                harm(run, run.rng.sample(cluster.nodes, 2), ["pause"], seconds=(0.1, 0.5))
                run.sleep(0.5, 1)
            filler.delete(np.arange(count // 2)).exception(SERVE_S)
            run.sleep(1)

    side_by_side([disturb, *(lambda thread=thread: train(thread) for thread in range(6))])
    assert refused, "no push was refused"
    run.finish()


@scenario(live=[19])
def expiry_full_disks(run):
    """All disks are full for longer than rows live. Rows whose next push arrived in time must keep their
    earlier ones."""
    cluster = run.begin(shards=1, ext4=100, log="16MiB", trainers=0, readers=False)
    table = embedps.connect(cluster.address).table("brief", dim=4, lifetime=embedps.Lifetime(expire_after=8))
    row, keys, judged = np.ones((1, 4), np.float32), itertools.count(), 0
    for _ in rounds(150):
        each(cluster.nodes, "fill_disk")
        for _ in rounds(
            100
        ):  # a log has reserved some room; the shard's own entries are to take the last of it
            first = table.push(key := [next(keys)], -100 * row)
            if not ended(first, 1) or cluster.first_to_log("the log is waiting", 2):
                break
        if early := first.done():
            run.sleep(3, 4)
            second = table.push(key, -row)
            run.sleep(14)
        run.end_faults()
        if early and run.fact(
            [19], ended(second, SERVE_S), f"no answer, though there is room: {cluster.problems()}"
        ):
            value, judged = table.pull(key, timeout=SERVE_S)[0, 0], judged + 1
            right = 100 if second.exception() else 101, 0  # it may have expired since
            run.fact(
                [1, 31], value in right, f"a row is {value} after a push of 100 and, within 7 s, one of 1"
            )
        run.must_heal("the disks had room again")
        if judged == 2:
            break
    assert judged
    run.finish()


@scenario("growth", {"memory": 512, "dim": 64, "wire": "float32"}, live=[20], may_fail=[FULL])
@scenario("growth-int8", {"memory": 1024, "dim": 128, "wire": "int8"}, live=[20], may_fail=[FULL])
def growth(run, memory, dim, wire):
    """Two workers push steps of 470,000 new rows with Adam until they are refused. Then a node returns
    empty."""
    cluster = run.begin(shards=6, memory=memory, durability="memory", threads=2, trainers=1, readers=False)
    gradients = np.ones((470_000, dim), np.float32)

    def grow(worker: int) -> None:
        table = embedps.connect(cluster.address).table(
            "growing", dim=dim, optimizer=embedps.Adam(lr=0.1), wire=wire
        )
        for step in range(8):
            keys = np.arange(len(gradients)) + (2 * step + worker) * len(gradients)
            if table.push(keys, gradients, timeout=SERVE_S).exception(2 * SERVE_S):
                break

    side_by_side([lambda worker=worker: grow(worker) for worker in range(2)])
    run.must_serve("the table grew into the limit", pushes=False)
    harm(run, [cluster.leader()], ["wipe"])
    run.must_heal("a node returned empty to a full cluster", within=45)
    embedps.connect(cluster.address).drop_table("growing")
    run.finish()


@scenario()
def float16(run):
    """Tables in float16 through kills, cuts and rebuilds. Whole numbers count exactly, and all replicas round
    alike."""
    cluster = run.begin(shards=3, log="16MiB", trainers=2)
    ledger = Ledger(run, storage="float16", rows=5000)
    noise = embedps.connect(cluster.address).table(
        "noise", dim=16, storage="float16", optimizer=embedps.Adagrad(lr=0.01)
    )
    deadline, rng = now() + 25, np.random.default_rng(1)

    def train() -> None:
        while now() < deadline and ledger.sent < 2000:  # float16 has every whole number up to 2,048
            noise.push(
                rng.integers(50_000, size=5000), rng.standard_normal((5000, 16), np.float32), timeout=SERVE_S
            )
            ledger.push(3)
            run.sleep(0.21)
            ledger.must_have("a fault", [1, 2, 3, 42])

    def disturb() -> None:
        while now() < deadline:
            harm(run, [cluster.leader()], ["kill", "pause", "cut", "wipe", "reboot"], seconds=(0.2, 2))
            run.must_heal("a fault")

    side_by_side([train, disturb])
    run.finish()
    ledger.must_have("a restart of all nodes", [1, 2, 42])


@scenario()
def refused_batches(run):
    """One shard refuses a writer's batch as too large. No later one may pass it there, whatever nodes fail
    meanwhile."""
    cluster = run.begin(shards=3, memory=128, trainers=1, readers=False)
    client = embedps.connect(cluster.address, writer="w")
    table, keys, batch = client.table("batches", dim=1024), np.arange(30), 0
    ones = -np.ones((6000, 1024), np.float32)
    for _ in rounds(25):
        shard, many = run.rng.choice(cluster.shards), np.arange(100, 30_000)
        many = many[table.shard_of(many) == shard][: len(ones)]
        failure = table.push(np.concatenate([keys, many[30:]]), ones, batch=batch).exception(SERVE_S)
        assert failure and list(failure.refused) == [shard], failure
        harm(
            run, cluster.holders(shard)[: run.rng.choice([1, 3])], ["kill", "reboot", "stop"], seconds=(0, 1)
        )
        with contextlib.suppress(embedps.Error):
            later = table.push(keys, ones[:30], batch=batch + 1).exception(SERVE_S)
            run.fact(
                [29],
                later and shard in later.refused,
                f"batch {batch + 1} passed a refused one on shard {shard}",
            )
        position = client.resume(table, timeout=SERVE_S)
        run.fact(
            [27, 29], position == batch, f"resume gave {position}, and shard {shard} lacks batch {batch}"
        )
        for number in batch, batch + 1:
            table.push(keys, ones[:30], batch=number).result(SERVE_S)
        batch += 2
        rows = table.pull(keys, timeout=SERVE_S)
        run.fact([26, 29], (rows == batch).all(), f"after {batch} batches, rows are {np.unique(rows)}")
        run.must_heal("a fault")
    run.finish()


@scenario()
def writers_names(run):
    """New writers connect until the shards have no room for names. After rebuilds and restarts none is
    forgotten."""
    cluster = run.begin(shards=64, memory=64, trainers=0, readers=False, durability="memory")
    keys, names = np.arange(8), []
    for name in (f"writer-{number}" for number in itertools.islice(itertools.count(), 2000)):
        try:
            with embedps.connect(cluster.address, writer=name, timeout=10) as client:
                client.table("sum").push(keys, np.zeros((8, 16), np.float32), batch=len(names)).result(
                    SERVE_S
                )
        except embedps.Error as error:
            run.record.note("fault", text=f"{name} is refused: {error!r}")
            break
        names.append(name)
    assert 0 < len(names) < 2000
    for node in cluster.nodes:
        harm(run, [node], ["wipe"], seconds=(0, 0.1))
        run.must_heal(f"{node} returned empty")
    run.finish()
    for number, name in enumerate(names):
        with embedps.connect(cluster.address, writer=name) as client:
            position = client.resume(client.table("sum"))
            run.fact([29], position == number + 1, f"{name} resumes at {position}, not {number + 1}")
