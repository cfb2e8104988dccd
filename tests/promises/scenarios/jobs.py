"""A job with `Checkpoints` is killed, resumed, rolled back and forked, while its cluster fails."""

import contextlib
import subprocess
from collections.abc import Iterator

from releases import CURRENT, EARLIER
from run import SERVE_S, Run

from .common import harm, rounds, scenario
from .crowds import begin
from .mixtures import FAULTS, must_serve_split
from .splits import split_under_faults
from .upgrades import finalize, roll, upgrading


@contextlib.contextmanager
def resumed_job(run: Run) -> Iterator[None]:
    """Runs job.py meanwhile. Its end is that of the scenario."""

    def events(kind: str) -> list[dict]:
        return [e for e in run.reader.read() if e["kind"] == kind]

    job = run.worker(program="job.py", role="job", release=CURRENT)
    assert any(events("life") or run.sleep(0.5) for _ in rounds(4 * SERVE_S)), job.log.read_text()[-900:]
    yield
    run.end_faults()
    (run.folder / "job-ends").touch()
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.process.wait(3 * SERVE_S)
    run.fact([86], job.process.poll() == 0, f"the job did not end: {job.log.read_text()[-900:]}")
    run.finish()
    assert any(e["went_back"] for e in events("life")), "no roll-back came to its end"


def harm_leader(run: Run) -> None:
    harm(run, [run.cluster.leader()], FAULTS, seconds=(0.2, 2))
    run.must_heal("a fault")
    run.sleep(0, 2)


@scenario("resumed-job", {"is_crowded": False}, safe=[86])
@scenario("crowd-resumed-job", {"is_crowded": True}, safe=[79, 86], live=[79])
def resumed_job_amid_faults(run: Run, is_crowded: bool) -> None:
    """The ranks of a job with `Checkpoints` are killed, change their number, roll back and fork, while
    leaders fail. Each sample must count once."""
    if is_crowded:
        begin(run, shards=10)
    else:
        run.begin(trainers=2, readers=False)
    with resumed_job(run):
        for _ in rounds(90):
            harm_leader(run)


@scenario(safe=[70, 86], live=[70], splits=True)
def resumed_job_splits(run: Run) -> None:
    """As `resumed-job`, while two shards become twelve."""
    run.begin(trainers=2, readers=False, shards=2)
    with resumed_job(run):
        for shards in 3, 4, 6, 8, 12:
            split_under_faults(run, shards, lambda _: harm_leader(run))
            must_serve_split(run)
            run.sleep(8)


@scenario(**upgrading(safe=[86]))
def upgrade_resumed_job(run: Run) -> None:
    """As `resumed-job`, with the new release's job, through an upgrade, a rollback, the upgrade again and
    `finalize`."""
    cluster = run.begin(trainers=2, readers=False)
    with resumed_job(run):
        for release in CURRENT, EARLIER, CURRENT:
            for node in run.rng.sample(cluster.nodes, 3):
                roll(run, [[node]], release)
                run.sleep(3)
                harm_leader(run)
        finalize(run)
        for _ in rounds(20):
            harm_leader(run)
