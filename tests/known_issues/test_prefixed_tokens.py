"""A token with a prefix must cost its holder no row, push or restore."""

import secrets
import time
from pathlib import Path

import pytest

import embedps
from cluster import StartCluster, eventually
from token_holders import IDS, ones


@pytest.mark.open_bug("A rotation to a narrower token stops the job", always=False)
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
