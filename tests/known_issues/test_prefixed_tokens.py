"""A token with a prefix must cost its holder no row, push or restore."""

import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Node, StartCluster, eventually
from network import Network
from token_holders import IDS, Holder, failure, ones

BESIDE_A_PLAIN_TOKEN = pytest.mark.parametrize("prefix", ["ads.", ""], ids=["prefix", "control"])
BESIDE_THE_SECRET = pytest.mark.parametrize("prefix", ["ads.", None], ids=["prefix", "control"])


@pytest.mark.open_bug("A table that exists can be called dropped or unavailable", always=False)
@BESIDE_A_PLAIN_TOKEN
def test_a_table_that_was_renamed_into_a_prefix_takes_its_pushes(
    start_cluster: StartCluster, prefix: str
) -> None:
    """One node is paused for a tenth of a second, in which a table is renamed and then pushed
    to."""
    cluster = start_cluster(shards=6)
    with cluster.connect() as operator, Holder(cluster, prefix).connect() as team:
        assert failure(team.table("ads.other", 1)) is None
        for nth in range(60):
            assert failure(operator.table(f"staging.t{nth}", 1)) is None
            leader = cluster.catalog_leader()
            node = [node for node in cluster.nodes if node is not leader][nth % 2]
            node.pause()
            operator.rename_table(f"staging.t{nth}", f"ads.t{nth}")
            push = team.table(f"ads.t{nth}").push(IDS, ones(IDS))
            time.sleep(0.02)
            node.resume()
            error = push.exception(PATIENCE_S)
            assert error is None, f"a push that was made after rename {nth} had returned is lost: {error}"


@pytest.mark.open_bug("A table that exists can be called dropped or unavailable", always=False)
@pytest.mark.isolated
@BESIDE_A_PLAIN_TOKEN
def test_a_cut_off_node_does_not_call_a_teams_table_dropped(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, prefix: str
) -> None:
    """One node of three is cut off from the others, and a table is then renamed into the prefix."""
    network, secret = Network(), secrets.token_hex(32)

    def attach(node: Node) -> None:
        network.attach(node)
        node.arguments.remove("--insecure")

    monkeypatch.setenv("EMBEDPS_TOKEN", secret)
    cluster = start_cluster(shards=6, prepare=attach, token=secret)
    with cluster.connect() as operator:
        assert failure(operator.table("staging.t", 1)) is None
        leader = cluster.catalog_leader()
        network.cut([next(node for node in cluster.nodes if node is not leader)])
        operator.rename_table("staging.t", "ads.t", timeout=PATIENCE_S)
    holder, errors = Holder(cluster, prefix), []
    for _ in range(10):
        with holder.connect() as team:
            table = team.table("ads.t", timeout=PATIENCE_S)
            for _ in range(10):
                try:
                    assert (table.pull(IDS, PATIENCE_S) == -1).all()
                except embedps.TableNotFound as error:
                    errors.append(error)
    assert not errors, f"{len(errors)} pulls of 100 were told: {errors[0]}"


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


@pytest.mark.open_bug("Tokens with a prefix fail in large pulls, large restores and rotations", always=False)
@BESIDE_A_PLAIN_TOKEN
def test_a_teams_reader_gets_a_pull_that_is_too_large_for_one_request(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, prefix: str
) -> None:
    """The node must say that the pull is too large, so that the client asks in slices."""
    cluster = start_cluster(1, replicas=1, shards=1, serve_arguments=["--memory-limit", "128MiB"])
    with cluster.connect() as operator:
        assert failure(operator.table("ads.t", 1)) is None
    terms = ["--prefix", prefix] if prefix else []
    monkeypatch.setenv("EMBEDPS_TOKEN", cluster.run("token", "--role", "read", *terms).stdout.strip())
    with cluster.connect() as reader:
        try:
            assert reader.table("ads.t").pull(np.arange(300_000), 20).sum() == -len(IDS)
        except embedps.ShardUnavailable as error:
            pytest.fail(f"a healthy shard never answers the pull: {error}")
