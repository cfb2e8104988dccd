"""Files of credentials as people save and replace them."""

import secrets
import subprocess
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from token_holders import IDS, ones
from web import needs


def make_certificates(folder: Path) -> None:
    """With the commands of docs/securing.md, and a second authority that signs nothing."""
    new = [
        needs("openssl"),
        *["req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "365"],
    ]
    for arguments in (
        "-subj /CN=embedps -addext keyUsage=critical,keyCertSign -keyout ca.key -out ca.pem",
        "-subj /CN=other -addext keyUsage=critical,keyCertSign -keyout other.key -out other.pem",
        "-subj /CN=node -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE "
        "-addext subjectAltName=IP:127.0.0.1 -keyout node.key -out node.pem",
    ):
        subprocess.run([*new, *arguments.split()], cwd=folder, check=True, capture_output=True)


@pytest.mark.parametrize("authorities", [["ca"], ["ca", "other"]], ids=["one", "two"])
def test_a_pem_file_may_begin_with_a_byte_order_mark(
    start_cluster: StartCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    authorities: list[str],
) -> None:
    make_certificates(tmp_path)
    for variable, file in {"CA": "ca.pem", "CERT": "node.pem", "KEY": "node.key"}.items():
        (tmp_path / file).write_text((tmp_path / file).read_text(), encoding="utf-8-sig")
        monkeypatch.setenv(f"EMBEDPS_TLS_{variable}", str(tmp_path / file))
    cluster = start_cluster(1, replicas=1)
    text = "".join((tmp_path / f"{it}.pem").read_text("utf-8-sig") for it in authorities)
    (edited := tmp_path / "edited.pem").write_bytes(text.replace("\n", "\r\n").encode("utf-8-sig"))
    cluster.environment["EMBEDPS_TLS_CA"] = str(edited)
    done = cluster.run("tables", check=False)
    assert done.returncode == 0, done.stderr


TRAIN, TEAM = "--role=train", "--role=train --prefix=ads."


@pytest.mark.parametrize(
    ("held", "terms"), [("", TRAIN), (TEAM, TEAM), (TRAIN, "--role=read"), (TRAIN, TEAM)]
)
def test_a_job_loses_no_push_to_a_rotation_that_narrows_its_token(
    start_cluster, monkeypatch, tmp_path, held, terms
):
    """The three steps of docs/securing.md. With a token that it cannot take, the job says why it waits."""
    old, new = secrets.token_hex(32), secrets.token_hex(32)
    nodes, jobs = tmp_path / "nodes", tmp_path / "jobs"
    nodes.write_text(old)
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(nodes))
    cluster = start_cluster(1, replicas=1, shards=1)

    def give_nodes(text):
        def count():
            return cluster.nodes[0].log.read_text().count("the credentials have been replaced")

        before = count()
        (tmp_path / "draft").write_text(text)
        (tmp_path / "draft").rename(nodes)
        eventually(lambda: count() > before, "the node to read its file")

    jobs.write_text(cluster.run("token", *held.split()).stdout if held else old)
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(jobs))
    with cluster.connect() as client:
        table = client.table("ads.t", 1)
        give_nodes(f"{new}\n{old}")
        jobs.write_text(cluster.run("token", *terms.split()).stdout)
        give_nodes(new)
        eventually(lambda: "has been withdrawn" in cluster.nodes[0].log.read_text(), "the connection to end")
        push = table.push(IDS, ones(IDS))
        if held == TRAIN:
            with pytest.raises(embedps.Error, match=r"now holds a (read token|token for another prefix)"):
                table.pull(IDS, timeout=5)
            jobs.write_text(cluster.run("token", "--role", "train").stdout)
        push.result(PATIENCE_S)
        if held != TEAM:
            with pytest.raises(embedps.Error, match="secret"):
                client.drop_table("ads.t")
