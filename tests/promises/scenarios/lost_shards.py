"""A shard that has no replica left must answer nobody until its rows are back, or are given up on purpose."""

import numpy as np

import embedps
from record import now
from run import SERVE_S

from .common import Ledger, each, harm, meanwhile, scenario
from .plans import Recover, recover_until_healthy
from .recovering import SUMS

CLOSED = {"safe": [51], "live": [51], "may_fail": ["in doubt"]}
LOADING = "taking the shard's rows from a snapshot"  # in a node's log


def must_stay_closed(run, lost: list, spared) -> None:
    """Shard 0 refuses through runs of `recover`, restarts and the grace period, while shard 1 serves."""
    with run.without_majority([0]):
        for options in [], ["--force", "0"]:
            run.sleep(6)
            (command := Recover(run, *options)).end(2 * SERVE_S)
            run.fact(
                [51],
                command.process.returncode == 1 and "CLOSED" in command.said,
                f"recover does not leave the shard closed: {command.said[-400:]}",
            )
            run.must_serve("the other shard was lost", shards=[1], workers=[spared], promises=[4, 51])
            harm(run, run.cluster.others(*lost), ["kill"], seconds=(0, 1))
        run.must_serve("the other nodes restarted", shards=[1], workers=[spared], promises=[4, 51])


def load(run, path) -> None:
    """The node that takes the rows is killed in the first attempt."""
    command = Recover(run, "--from", str(path))
    loading = run.cluster.first_to_log(LOADING, SERVE_S)
    assert loading, command.said
    run.sleep(0, 0.1)
    harm(run, [loading], ["kill"], seconds=(0, 1))
    if not command.end(SERVE_S):
        command = Recover(run, "--from", str(path))
        run.fact([51], command.end(2 * SERVE_S), f"the second load fails too: {command.said[-400:]}")


@scenario("closed-returns", {"way": "returns"}, **CLOSED)
@scenario("closed-loaded", {"way": "loaded"}, **CLOSED)
@scenario("closed-emptied", {"way": "emptied"}, **CLOSED)
def closed(run, way):
    """All nodes of one shard are lost under load. It must stay closed until they return with their disks, or
    `recover` is given a snapshot or `--empty`."""
    since, path = now(), run.folder / "disks" / "snapshot"
    cluster = run.begin(nodes=6, shards=2, grace="4s", load=SUMS)
    spared, lost = run.worker(shards=[1], **SUMS), cluster.holders(0)
    assert not set(lost) & set(cluster.holders(1))
    ledger = Ledger(run, rows=30_000, dim=256)
    ledger.push()
    if way == "loaded":
        since = now()
        assert (done := cluster.command("snapshot", path)).returncode == 0, done.stdout
    ledger.push()
    kept = {"returns": 2, "loaded": 1, "emptied": 0}[way]
    table = embedps.connect(cluster.address).table("ledger")
    run.sleep(1)

    def watch(_) -> None:
        values = set(np.unique(table.pull(ledger.keys[::300], timeout=0.3)).tolist())
        run.fact([4, 51], values <= {2, kept}, f"a reader got rows of {values} pushes, not {kept} or 2")

    with meanwhile(watch):
        each(lost, "kill")
        if way != "returns":
            each(lost, "wipe")
            each(lost, "start")
        must_stay_closed(run, lost, spared)
        if way == "loaded":
            load(run, path)
        elif way == "emptied":
            command = Recover(run, "--empty")
            run.fact([51], command.end(2 * SERVE_S), f"recover --empty fails: {command.said[-400:]}")
        run.end_faults()
        recover_until_healthy(run, patience=20)
        if way != "returns":
            run.record.note("may_lose", began=since, shards=[0])
        run.must_serve("the shard was opened")
    run.finish()
    ledger.must_have("the shard was opened", [1, 51], least=kept, shards=[0])
    ledger.must_have("the other shard was opened", [1, 51], shards=[1])
