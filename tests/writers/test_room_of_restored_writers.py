"""Writers that had room before a restore can `resume` after it."""

from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from token_holders import IDS, Holder, ones


@pytest.mark.parametrize("prefix", [None, "ads."])
def test_running_writers_resume_after_a_restore(
    start_cluster: StartCluster, tmp_path: Path, prefix: str | None
) -> None:
    """The job has three quarters of the writers that fit."""
    cluster = start_cluster(1, replicas=1, shards=32, serve_arguments=["--memory-limit", "128MiB"])
    team, names = Holder(cluster, prefix), [f"ads.t{nth}" for nth in range(200)]
    with ExitStack() as stack:
        operator, job = stack.enter_context(cluster.connect()), []
        for name in names:
            operator.table(name, 1)
        with suppress(embedps.Error):
            while len(job) < 200:
                client = stack.enter_context(team.connect(f"ads.w{len(job)}"))
                tables = list(client.tables().values())
                client.resume(*tables)
                client.push_many({it: (IDS[:1], ones(IDS[:1])) for it in tables}, batch=0).result(PATIENCE_S)
                job.append((client, tables))
        fitting, job = len(job), job[: len(job) * 3 // 4]
        for nth in range(len(job), fitting + 1):
            operator.forget_writer(f"ads.w{nth}")
        operator.snapshot(tmp_path).result(PATIENCE_S)
        operator.restore(tmp_path)
        errors = []
        for client, tables in job:
            try:
                assert client.resume(*tables) == 1
            except embedps.Error as error:
                errors.append(error)
        assert job and not errors, f"{len(errors)} of {len(job)} failed, where {fitting} fit: {errors[:1]}"


def test_a_teams_writers_keep_their_positions_if_it_drops_its_tables_and_restores_them(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The team has 20 writers, where 45 fit."""
    cluster = start_cluster(1, replicas=1, shards=32, serve_arguments=["--memory-limit", "128MiB"])
    team, names = Holder(cluster, "ads."), [f"ads.t{nth}" for nth in range(200)]
    with team.connect() as client:
        for name in names:
            client.table(name, 1)
        for nth in range(20):
            with team.connect(f"ads.w{nth}") as writer:
                batch = {table: (IDS[:1], ones(IDS[:1])) for table in writer.tables().values()}
                writer.push_many(batch, batch=0).result(PATIENCE_S)
        client.snapshot(tmp_path).result(PATIENCE_S)
        for name in names:
            client.drop_table(name)
        client.restore(tmp_path)
    positions = []
    for nth in range(20):
        with team.connect(f"ads.w{nth}") as writer, suppress(embedps.Error):
            positions.append(writer.resume(*writer.tables().values()))
    assert positions == [1] * 20
