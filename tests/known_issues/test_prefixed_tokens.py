"""A token with a prefix must cost its holder no row, push or restore."""

import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from token_holders import IDS, Holder, ones

BESIDE_THE_SECRET = pytest.mark.parametrize("prefix", ["ads.", None], ids=["prefix", "control"])


@pytest.mark.open_bug("Tokens with a prefix fail in large pulls, large restores and rotations", always=False)
@BESIDE_THE_SECRET
def test_a_team_restores_its_snapshot_of_many_tables(
    start_cluster: StartCluster, tmp_path: Path, prefix: str | None
) -> None:
    """Long names only make the test quick. So do 900 tables with names of 52 characters."""
    cluster = start_cluster(1, replicas=1, shards=1)
    with Holder(cluster, prefix).connect() as team, ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda nth: team.table(f"ads.{nth:0>240}", 1), range(300)))
        team.snapshot(tmp_path / "s").result(PATIENCE_S)
        try:
            team.restore(tmp_path / "s", timeout=15)
        except embedps.SnapshotError as error:
            pytest.fail(f"the team cannot restore the snapshot that it has just taken: {error}")


@pytest.mark.open_bug("Tokens with a prefix fail in large pulls, large restores and rotations", always=False)
@pytest.mark.parametrize("held", ["secret", "plain_token", "control"])
def test_a_job_goes_on_with_the_tokens_that_a_rotation_gives_it(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, held: str
) -> None:
    """The three steps of docs/securing.md, in which the job gets a narrower token than it had.
    If it cannot go on, its error must at least say that its file holds another role or prefix."""
    old, new, nodes, jobs = (
        secrets.token_hex(32),
        secrets.token_hex(32),
        tmp_path / "nodes",
        tmp_path / "jobs",
    )
    nodes.write_text(old)
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(nodes))
    cluster = start_cluster(1, replicas=1, shards=1)

    def tokens(*terms: str) -> str:
        return cluster.run("token", "--role", "train", *terms).stdout

    def give_nodes(text: str) -> None:
        def count() -> int:
            return cluster.nodes[0].log.read_text().count("the credentials have been replaced")

        before = count()
        (tmp_path / "draft").write_text(text)
        (tmp_path / "draft").rename(nodes)
        eventually(lambda: count() > before, "the node to read its file")

    jobs.write_text({"secret": old, "plain_token": tokens(), "control": tokens("--prefix", "ads.")}[held])
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(jobs))
    client = cluster.connect()
    table = client.table("ads.t", 1)
    give_nodes(f"{new}\n{old}")
    jobs.write_text(tokens() if held == "secret" else tokens("--prefix", "ads."))
    give_nodes(new)
    time.sleep(0.5)
    table.push(IDS, ones(IDS))
    try:
        client.close(10)
    except embedps.PushError as error:
        assert "now holds" in str(error), f"the job has lost a push, and is not told why: {error}"


@pytest.mark.open_bug("Tokens with a prefix fail in large pulls, large restores and rotations", always=False)
@pytest.mark.parametrize("taken_by", [None, "ads."], ids=["operator", "control"])
def test_a_restore_warns_of_the_writers_that_it_unlists(
    start_cluster: StartCluster, tmp_path: Path, capfd: pytest.CaptureFixture[str], taken_by: str | None
) -> None:
    """A team restores a snapshot with a writer outside its prefix. The control took it by
    itself."""
    cluster = start_cluster(1, replicas=1, shards=2)
    with Holder(cluster, None).connect("rank-0") as earlier:
        earlier.table("ads.t", 1).push(IDS, ones(IDS), batch=0).result(PATIENCE_S)
    with Holder(cluster, taken_by).connect() as client:
        client.snapshot(tmp_path / "s").result(PATIENCE_S)
    with Holder(cluster, "ads.").connect("ads.w") as team:
        team.restore(tmp_path / "s")
        with pytest.raises(embedps.Error, match="unlisted"):
            team.resume(team.table("ads.t"))
    assert "WARNING" in capfd.readouterr().err, (
        "the restore has stopped the table's writers without a warning"
    )
