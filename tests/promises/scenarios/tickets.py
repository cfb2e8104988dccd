"""The parts of a snapshot hold their ticket's cut, however late they begin."""

import shutil

import embedps
from record import now
from run import SERVE_S
from workers import parquet

from .common import harm, rounds, scenario


@scenario()
def snapshot_tickets(run):
    """A leader fails between the cut and the first part, or between two parts, and training goes on. A part
    with a later ticket must fail, and the right one must still finish the snapshot."""
    cluster = run.begin(readers=False)
    client, reader = embedps.connect(cluster.address), run.visitor(role="read")
    path = run.folder / "disks" / "snapshot"
    reader.connect()

    def write(ticket: str, part: int) -> Exception | None:
        try:
            client.snapshot(path, ticket=ticket, part=(part, 2), timeout=SERVE_S).result(2 * SERVE_S)
        except (embedps.Error, TimeoutError) as error:
            return error

    for _ in rounds(45):
        began, ticket, cut = now(), client.cut("step", tables=["sum"], timeout=SERVE_S), now()
        errors, harmed = [], run.rng.randrange(2)
        for turn, part in enumerate(run.rng.sample(range(2), 2)):
            if turn == harmed:
                harm(run, [cluster.leader()], ["kill", "pause", "cut", "reboot", "wipe"], seconds=(0.2, 2))
            if turn and not errors[0]:
                error = write(client.cut("step", tables=["sum"], timeout=SERVE_S), part)
                run.fact(
                    [52],
                    isinstance(error, embedps.SnapshotError),
                    f"a part of a later cut ends with {error!r}",
                )
            errors.append(write(ticket, part))
        if run.fact([33, 52], not any(errors), f"a part fails, though only one node did: {errors}"):
            reader.note_whole("sum", *parquet(path, run.record, 32), began, cut, "snapshot")
        shutil.rmtree(path, ignore_errors=True)
        if not run.must_heal("a fault"):
            break
    run.finish()
