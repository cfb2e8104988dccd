"""Snapshots that spool to disk, and restores in parts."""

import subprocess

import numpy as np

import embedps
from machines import PROGRAM
from record import now
from run import SERVE_S
from workers import parquet

from .common import Ledger, ballast, harm, scenario


@scenario(safe=[73])
def snapshot_spools(run):
    """On full nodes, every row changes between a cut and its writing, before and after a leader fails."""
    cluster = run.begin(shards=3, memory=256, trainers=0, readers=False)
    ledger, client = Ledger(run, rows=150_000, dim=64), embedps.connect(cluster.address)
    table = client.table(ledger.name)

    def change_all() -> None:
        ledger.sent += 1
        for keys in np.array_split(ledger.keys, 50):
            error = table.push(keys, -np.ones((len(keys), table.dim), np.float32)).exception(SERVE_S)
            run.fact([33, 73], not error, f"a push to existing rows failed: {error!r}")
        ledger.saved += 1

    change_all()
    ballast(run, lambda _: False)
    for fault in run.rng.sample(["kill", "pause", "cut", "reboot"], 4):
        held, ticket = ledger.saved, client.cut("step", tables=[ledger.name], timeout=SERVE_S)
        change_all()
        harm(run, [cluster.leader()], [fault], seconds=(0.2, 2))
        change_all()
        path = run.folder / "disks" / f"snapshot-{fault}"
        error = client.snapshot(path, ticket=ticket, part=(0, 1), timeout=SERVE_S).exception(2 * SERVE_S)
        if run.fact([33, 73], not error, f"after a {fault}, the snapshot failed: {error!r}"):
            ids, values = parquet(path, run.record, 32)
            is_right = len(ids) == len(ledger.keys) and (values == held).all()
            run.fact([32, 73], is_right, f"the cut at {held} has {len(ids)} rows of {np.unique(values)}")
        if not run.must_heal(f"a {fault}"):
            break
    run.finish()
    ledger.must_have("the snapshots", [1, 2])


@scenario(splits=True)
def restore_parts(run):
    """Six tables that share their files are restored in three parts, under readers, while shards are split
    and a leader fails."""
    cluster, keys, names = run.begin(shards=3, trainers=2), np.arange(20_000), list("abcdef")
    client, disks = embedps.connect(cluster.address), run.folder / "disks"
    for generation in range(7, 0, -1):
        for number, name in enumerate(names):
            client.table(name, dim=2).assign(keys, np.tile(np.float32([generation, number]), (len(keys), 1)))
        client.flush(timeout=SERVE_S)
        client.snapshot(disks / f"generation-{generation}", tables=names).result(SERVE_S)
    run.record.note("restore", began=now(), generation=1, result="done")
    run.sleep(0.3)
    for only in None, *([node] for node in cluster.nodes):
        run.worker(role="restored", only=only, pause=0.01)

    def start(*words) -> subprocess.Popen:
        return subprocess.Popen([PROGRAM, *words, "--address", cluster.seeds])

    for generation in range(2, 8):
        run.record.note("restore", began=(began := now()), generation=generation, result="unknown")
        split = start("split", "--shards", str(2 + generation))
        run.sleep(0, 0.5)
        restore = ["restore", disks / f"generation-{generation}", "--part"]
        parts = [start(*restore, f"{part}/3") for part in range(3)]
        run.sleep(0, 0.2)
        harm(run, [cluster.leader()], seconds=(0.2, 2))
        codes = [part.wait(150) for part in parts]
        if run.fact([74], not any(codes), f"though only one node failed, the parts exit with {codes}"):
            run.record.note("restore", began=began, generation=generation, result="done")
            for number, name in enumerate(names):
                rows = np.unique(client.table(name, timeout=SERVE_S).pull(keys, SERVE_S), axis=0).tolist()
                run.fact(
                    [74], rows == [[generation, number]], f"generation {generation} of {name} has {rows}"
                )
        run.fact([71], split.wait(150) == 0, "a split beside a restore failed")
    run.finish()
