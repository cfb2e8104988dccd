"""Files of credentials as people save and name them."""

import subprocess
from pathlib import Path

import pytest

from cluster import StartCluster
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


@pytest.mark.open_bug("A few valid inputs are mishandled", always=False)
@pytest.mark.parametrize("encoding", ["utf-8-sig", pytest.param("utf-8", id="control-no-mark")])
@pytest.mark.parametrize("authorities", [["ca"], ["ca", "other"]], ids=["one", "two"])
def test_a_pem_file_may_begin_with_a_byte_order_mark(
    start_cluster: StartCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    authorities: list[str],
    encoding: str,
) -> None:
    """The first certificate of the file is skipped without a word."""
    make_certificates(tmp_path)
    for variable, file in {"CA": "ca.pem", "CERT": "node.pem", "KEY": "node.key"}.items():
        monkeypatch.setenv(f"EMBEDPS_TLS_{variable}", str(tmp_path / file))
    cluster = start_cluster(1, replicas=1)
    text = "".join((tmp_path / f"{it}.pem").read_text() for it in authorities)
    (edited := tmp_path / "edited.pem").write_bytes(text.replace("\n", "\r\n").encode(encoding))
    cluster.environment["EMBEDPS_TLS_CA"] = str(edited)
    done = cluster.run("tables", check=False)
    assert done.returncode == 0 or "byte order mark" in done.stderr.replace("-", " "), done.stderr
