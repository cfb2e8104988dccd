"""TLS, roles and the replacing of secrets, on real processes."""

import os
import secrets
import shutil
import socket
import ssl
import subprocess
import threading
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, PROGRAM, Cluster, Node, StartCluster, eventually
from intruder import AS_OWNER, AS_PEERS, AS_READER, AS_TRAINER, Authority, is_closed, prove, pulsing, token
from load import StartLoad
from web import get, open_http

SECRET = secrets.token_hex(32)
IDS, ONES = np.arange(100), np.ones((100, 2), dtype=np.float32)


def write(file: Path, *lines: str) -> None:
    """Replaces it in one step."""
    file.with_suffix(".new").write_text("\n".join(lines) + "\n")
    file.with_suffix(".new").replace(file)


def assert_refused(cluster: Cluster, why: str) -> None:
    """A client and a command, with this process's environment, fail at once and say why."""
    with pytest.raises(embedps.ConnectError, match=why):
        cluster.connect()
    done = subprocess.run([PROGRAM, "status", "--address", cluster.address], capture_output=True, text=True)
    assert done.returncode == 1 and why in done.stderr, done.stderr


def test_each_token_does_what_its_role_allows_and_no_more(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    cluster = start_cluster(token=SECRET)
    train, read = token(cluster, "train"), token(cluster, "read")

    monkeypatch.setenv("EMBEDPS_TOKEN", train)
    with cluster.connect() as trainer:
        table = trainer.table("t", dim=2, optimizer=embedps.SGD(lr=2.0), init=embedps.Zeros())
        table.set_lr(1.0)
        table.push(IDS, ONES).result(PATIENCE_S)
        with pytest.raises(embedps.Error, match="needs the cluster's secret"):
            trainer.drop_table("t")

    monkeypatch.setenv("EMBEDPS_TOKEN", read)
    with cluster.connect() as reader:
        table = reader.table("t")
        for ack in (table.push(IDS, ONES), table.delete(IDS)):
            with pytest.raises(embedps.PushError, match="needs a train token") as failure:
                ack.result(PATIENCE_S)
            assert failure.value.refused == [0, 1, 2, 3]
        with pytest.raises(embedps.PushError):
            reader.flush()
        for call in (
            lambda: reader.table("u", dim=2),
            lambda: table.set_lr(9),
            lambda: reader.drop_table("t"),
        ):
            with pytest.raises(embedps.Error, match="the client has a read token"):
                call()
        eventually(lambda: (table.pull(IDS) == -1).all(), "the one push that was allowed")

    node = cluster.nodes[0]
    for held, claim in ((train, AS_TRAINER), (read, AS_READER)):
        for other in (AS_OWNER, *AS_PEERS, AS_TRAINER, AS_READER):
            with node.dial() as connection:
                assert prove(connection, held, other) == (other == claim)
        cluster.environment["EMBEDPS_TOKEN"] = held
        assert cluster.status()["nodes"]
        cluster.run("export", "t", str(tmp_path / f"export{claim}"))
        for command in (
            ["tables", "drop", "t"],
            ["drain", node.address],
            ["drain", "--undo", node.address],
            ["recover"],
            ["verify", "--timeout", "1"],
            ["token", "--role", "train"],
            ["status", "--page-key"],
            ["serve", "--listen", "127.0.0.1:0", "--data", str(tmp_path)],
        ):
            done = cluster.run(*command, check=False)
            assert done.returncode == 1 and "needs the cluster's secret" in done.stdout + done.stderr, command


def test_tls_carries_a_job_through_a_crash_and_a_change_of_authority(
    start_cluster: StartCluster, start_load: StartLoad, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    old, new = Authority(tmp_path / "old"), Authority(tmp_path / "new")
    live = old.issue(tmp_path / "live", monkeypatch)
    cluster = start_cluster(token=SECRET)
    monkeypatch.setenv("EMBEDPS_TOKEN", token(cluster, "train"))
    url = open_http(cluster)[0]
    load = start_load(cluster)

    def is_trusted_by(authority: Authority, address: str) -> bool:
        context = ssl.create_default_context(cafile=authority.certificate)
        connection = socket.create_connection(("127.0.0.1", int(address.rsplit(":", 1)[1])), PATIENCE_S)
        with (
            suppress(ssl.SSLCertVerificationError),
            context.wrap_socket(connection, server_hostname="127.0.0.1"),
        ):
            return True
        return False

    code, body = get(f"{url}/healthz")
    assert code == 400 and "https://" in body
    https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=old.certificate))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)
    with opener.open(url.replace("http", "https") + "/status.json", timeout=PATIENCE_S) as response:
        assert b'"healthy"' in response.read()

    write(live / "ca.pem", old.certificate.read_text(), new.certificate.read_text())
    renewed = new.issue(tmp_path / "renewed")
    for name in ("node.key", "node.pem"):
        shutil.copy(renewed / name, live / name)
    for address in (url, *(node.address for node in cluster.nodes)):
        eventually(lambda address=address: is_trusted_by(new, address), "the new certificate")  # type: ignore[misc]
        assert not is_trusted_by(old, address)
    for node in cluster.nodes:
        node.restart()
        cluster.wait_healthy()
        load.advance()
    load.finish()


def test_certificates_are_checked_and_a_mismatch_is_named(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    plain = start_cluster(1, replicas=1)
    ours, theirs = Authority(tmp_path / "ours"), Authority(tmp_path / "theirs")
    ours.issue(tmp_path / "elsewhere", monkeypatch, name="DNS:elsewhere.invalid")
    misnamed = start_cluster(1, init_arguments=None)
    ours.issue(tmp_path / "node", monkeypatch)
    secure = start_cluster(1, replicas=1)

    assert_refused(plain, "this side uses TLS and the other side does not")
    assert_refused(misnamed, "not valid for name")
    monkeypatch.setenv("EMBEDPS_TLS_CA", str(theirs.certificate))
    assert_refused(secure, "invalid peer certificate")
    monkeypatch.delenv("EMBEDPS_TLS_CA")
    assert_refused(secure, "the other side uses TLS and this side does not")

    for unset in ("EMBEDPS_TLS_CA", "EMBEDPS_TLS_CERT", "EMBEDPS_TLS_KEY"):
        command = [PROGRAM, "serve", "--listen", "127.0.0.1:0", "--data", str(tmp_path / "data")]
        environment = {**secure.environment, unset: ""}
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=PATIENCE_S)
        assert f"{unset}: it is not set" in done.stderr


def test_a_relay_gains_nothing_even_with_a_nodes_certificate(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    authority = Authority(tmp_path / "authority")
    files = authority.issue(tmp_path / "node", monkeypatch)
    node = start_cluster(1, replicas=1, token=SECRET).nodes[0]
    monkeypatch.setenv("EMBEDPS_TOKEN", SECRET)
    as_node, as_client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.create_default_context()
    as_node.load_cert_chain(files / "node.pem", files / "node.key")
    as_client.load_verify_locations(authority.certificate)
    verdicts = []

    def relay(server: socket.socket) -> None:
        with (
            as_node.wrap_socket(server.accept()[0], server_side=True) as front,
            as_client.wrap_socket(node.dial(), server_hostname="127.0.0.1") as back,
        ):
            for _ in range(2):
                back.sendall(front.recv(4096))
                front.sendall(reply := back.recv(4096))
            verdicts.append(reply)

    with socket.create_server(("127.0.0.1", 0)) as server:
        relaying = threading.Thread(target=relay, args=[server], daemon=True)
        relaying.start()
        with pytest.raises(embedps.ConnectError, match="different secrets"):
            embedps.connect(f"127.0.0.1:{server.getsockname()[1]}", PATIENCE_S)
        relaying.join()
    assert verdicts == [bytes(32)], "the node itself must refuse"


def test_a_secret_is_replaced_under_load_and_never_shown(
    start_cluster: StartCluster, start_load: StartLoad, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    old, new = SECRET, secrets.token_hex(32)
    cluster = start_cluster(token=old)
    files = [tmp_path / f"node{nth}" for nth in range(3)]
    cluster.environment.update(EMBEDPS_TOKEN="", EMBEDPS_LOG="debug")
    for node, file in zip(cluster.nodes, files, strict=True):
        write(file, old)
        cluster.environment["EMBEDPS_TOKEN_FILE"] = str(file)
        node.restart()
    old_token, workers = token(cluster, "train"), tmp_path / "workers"
    write(workers, old_token)
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(workers))
    load = start_load(cluster)

    def accepted(secret: str, claim: int = AS_OWNER) -> list[bool]:
        with ExitStack() as closing:
            return [prove(closing.enter_context(node.dial()), secret, claim) for node in cluster.nodes]

    write(files[0], "")
    eventually(lambda: "the old credentials stay in use" in cluster.nodes[0].log.read_text(), "a warning")
    assert all(accepted(old)) and not any(accepted(""))

    with ExitStack() as closing:
        claims = [(old, AS_OWNER), (old, AS_PEERS[0]), (old_token, AS_TRAINER)]
        thieves = [closing.enter_context(cluster.nodes[0].dial()) for _ in claims]
        assert all(prove(thief, *claim) for thief, claim in zip(thieves, claims, strict=True))
        closing.enter_context(pulsing(thieves[1]))
        for nth, file in enumerate(files):
            write(file, new, old)
            eventually(lambda nth=nth: accepted(new)[nth], "the new secret")  # type: ignore[misc]
            load.advance()
        tokens = token(cluster, "train").split()
        write(workers, *tokens)
        assert not any(is_closed(thief) for thief in thieves)
        for nth, file in enumerate(files):
            write(file, new)
            eventually(lambda nth=nth: not accepted(old)[nth], "the old secret to go")  # type: ignore[misc]
            load.advance()
        eventually(lambda: all(is_closed(thief) for thief in thieves), "the old secret's connections to end")
    assert not any(accepted(old_token, AS_TRAINER))
    load.finish()

    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", new)
    with pytest.raises(embedps.ConnectError, match="EMBEDPS_TOKEN_FILE: cannot read") as mistake:
        cluster.connect()
    shown = [cluster.logs(10**9), str(cluster.status()), cluster.run("--help").stdout, str(mistake.value)]
    assert not any(hidden[-32:] in text for hidden in (old, new, *tokens) for text in shown)


def test_up_hands_tls_and_the_secret_to_its_nodes_but_not_in_their_command_lines(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    Authority(tmp_path / "authority").issue(tmp_path / "node", monkeypatch)
    monkeypatch.setenv("EMBEDPS_TOKEN", SECRET)
    command = [PROGRAM, "up", "--nodes", "1", "--replicas", "1", "--port", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert up.stdout is not None
            address, _, pid, *_ = next(line for line in up.stdout if " pid " in line).split()
            assert os.fsencode(SECRET) not in Path(f"/proc/{pid}/cmdline").read_bytes()
            embedps.connect(address, PATIENCE_S).close()
        finally:
            up.terminate()


def accepts(cluster: Cluster, secret: str) -> bool:
    with cluster.nodes[0].dial() as connection:
        return prove(connection, secret, AS_OWNER)


def test_a_comment_is_no_secret(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    comments = ["# Ansible managed", f"#{secrets.token_hex(32)}"]
    write(tmp_path / "secrets", *comments, SECRET)
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(tmp_path / "secrets"))
    cluster = start_cluster(1, replicas=1)
    assert accepts(cluster, SECRET) and not any(accepts(cluster, comment) for comment in comments)
    assert "easy to guess" not in cluster.logs()


def test_a_secret_is_withdrawn_while_a_tls_file_is_of_no_use(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    files = Authority(tmp_path / "authority").issue(tmp_path / "node", monkeypatch)
    held = [secrets.token_hex(32) for _ in range(3)]
    write(tmp_path / "secrets", *held)
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(tmp_path / "secrets"))
    cluster = start_cluster(1, replicas=1)

    def works(secret: str) -> bool:
        cluster.environment.update(EMBEDPS_TOKEN_FILE="", EMBEDPS_TOKEN=secret)
        return bool(cluster.status())

    for harm in (lambda key: key.write_text("no key"), Path.unlink):
        withdrawn = held.pop()
        assert works(withdrawn)
        harm(files / "node.key")
        write(tmp_path / "secrets", *held)
        eventually(lambda withdrawn=withdrawn: not works(withdrawn), "the secret to go")  # type: ignore[misc]
        assert works(held[0])
    assert "EMBEDPS_TLS_KEY" in cluster.logs()


def test_a_short_secret_draws_a_warning(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, init_arguments=None, token="x")
    eventually(lambda: "easy to guess" in cluster.logs(), "the warning")


def test_no_other_user_can_read_a_nodes_folder(start_cluster: StartCluster) -> None:
    def prepare(node: Node) -> None:
        node.wrapper = ["sh", "-c", 'umask 0 && exec "$@"', "sh"]
        if node.data.parent.name == "node0":
            node.data.mkdir(mode=0o755)

    cluster = start_cluster(2, replicas=1, prepare=prepare)
    for node in cluster.nodes:
        node.kill()
        paths = [node.data, *node.data.rglob("*")]
        assert len(paths) > 4 and not [path for path in paths if path.stat().st_mode & 0o077]

    # As a careless restore leaves them.
    folders = [path for path in node.data.iterdir() if path.is_dir()]
    for folder in folders:
        folder.chmod(0o755)
    node.start()
    assert not [folder for folder in folders if folder.stat().st_mode & 0o077]


def test_a_secret_is_withdrawn_while_a_tls_file_hangs(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    """The node's key lies on a file system that hangs, for which a pipe without a writer stands in.
    A secret that is taken out of its own, sound file must still be withdrawn."""
    files = Authority(tmp_path / "authority").issue(tmp_path / "node", monkeypatch)
    kept, withdrawn = secrets.token_hex(32), secrets.token_hex(32)
    write(tmp_path / "secrets", kept, withdrawn)
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(tmp_path / "secrets"))
    cluster = start_cluster(1, replicas=1)
    cluster.environment.update(EMBEDPS_TOKEN_FILE="", EMBEDPS_TOKEN=withdrawn)
    assert cluster.status()
    os.mkfifo(files / "pipe")
    (files / "pipe").replace(files / "node.key")
    write(tmp_path / "secrets", kept)
    eventually(lambda: not cluster.status(), "the secret to be withdrawn", timeout=15)
    # By now the thread that reads the key hangs for certain.
    cluster.environment.update(EMBEDPS_TOKEN=kept)
    assert cluster.status()
    write(tmp_path / "secrets", secrets.token_hex(32))
    eventually(lambda: not cluster.status(), "the next secret to be withdrawn", timeout=15)
