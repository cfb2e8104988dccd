"""Eavesdroppers, relays, secrets that are withdrawn, and floods."""

import contextlib
import os
import re
import resource
import secrets
import socket
import ssl
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import embedps
from machines import PROGRAM, Node
from record import now
from run import SERVE_S, Run, holding
from workers import ended

from .common import Ledger, each, harm, rounds, scenario

EVERY_PROTOCOL, SO_RCVBUFFORCE = 3, 33
DESCRIPTORS = 512


@contextlib.contextmanager
def acting_as(token: str) -> Iterator[None]:
    before = dict(os.environ)
    os.environ.pop("EMBEDPS_TOKEN_FILE", None)
    os.environ["EMBEDPS_TOKEN"] = token
    try:
        yield
    finally:
        del os.environ["EMBEDPS_TOKEN"]
        os.environ.update(before)


def token_of(secret: str, role: str) -> str:
    return subprocess.check_output([PROGRAM, "token", "--role", role], text=True, env=holding(secret)).strip()


def must_be_hidden(run: Run, hidden: list[str]) -> None:
    """The records have the text of every error that a worker got."""
    texts = {path.name: path.read_bytes() for kind in ("*.log", "*.record") for path in run.folder.glob(kind)}
    texts["the status"] = run.cluster.command("status", "--json").stdout.encode()
    for name, text in texts.items():
        run.fact(
            [44], not any(secret.encode() in text for secret in hidden), f"{name} has a secret or a token"
        )


@scenario("eavesdropper", {"tls": True})
@scenario("eavesdropper-control", {"tls": False})
def eavesdropper(run: Run, tls: bool) -> None:
    """All packets are read while nodes restart and are rebuilt. None has a secret, and with TLS none has a
    row or a table's name."""
    hidden, name, row = (
        [os.environ["EMBEDPS_TOKEN"], *run.tokens.values()],
        "overheard",
        np.float32([[1234.567, -7654.321, 0.1357, 9753.1]]),
    )
    wanted = {"a row": row.tobytes(), "a table's name": name.encode(), "a metric": b"embedps_queue_bytes"} | {
        f"secret {n}": secret.encode() for n, secret in enumerate(hidden)
    }
    tap, heard = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(EVERY_PROTOCOL)), Counter()
    tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)

    def listen() -> None:
        while packet := tap.recv(1 << 17):
            heard.update(["a packet", *(what for what, text in wanted.items() if text in packet)])

    threading.Thread(target=listen, daemon=True).start()
    cluster = run.begin(tls=tls, trainers=2, readers=False)
    table, keys = embedps.connect(cluster.address).table(name, dim=4), np.arange(500)
    for fault in "kill", "wipe", "cut":
        table.assign(keys, row.repeat(len(keys), axis=0)).result(SERVE_S)
        harm(run, [node := cluster.leader()], [fault])
        run.must_heal(f"a {fault}")
        table.pull(keys, timeout=SERVE_S)
        with contextlib.suppress(OSError), socket.create_connection((node.machine.ip, 7480), 5) as page:
            page.sendall(b"GET /metrics HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")
            while page.recv(1 << 16):
                pass
    run.finish()
    assert heard["a packet"] > 1000, heard
    for what in wanted:
        if tls or what.startswith("secret"):
            run.fact([44], not heard[what], f"{heard[what]} packets have {what}")
        else:
            assert heard[what], f"the eavesdropper is deaf to {what}"
    must_be_hidden(run, hidden)


def relay(run: Run, node: Node, certificate: str) -> tuple[str, Counter]:
    """Ends TLS with that certificate, and passes all on to the node. Returns its address, and the bytes from
    each side."""
    front, back = (
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER),
        ssl.create_default_context(cafile=run.folder / "ca.pem"),
    )
    front.load_cert_chain(run.folder / f"{certificate}.pem", run.folder / f"{certificate}.key")
    listener, passed = socket.create_server(("127.0.0.1", 0)), Counter()

    def carry(plain: socket.socket) -> None:
        with (
            contextlib.suppress(OSError),
            front.wrap_socket(plain, server_side=True) as caller,
            back.wrap_socket(
                socket.create_connection((node.machine.ip, 7400)), server_hostname=node.machine.ip
            ) as callee,
        ):
            while True:
                for side, source, sink in ("caller", caller, callee), ("node", callee, caller):
                    source.settimeout(0.01)
                    with contextlib.suppress(TimeoutError):
                        if not (data := source.recv(1 << 16)):
                            return
                        passed[side] += len(data)
                        sink.sendall(data)

    def accept() -> None:
        while True:
            threading.Thread(target=carry, args=listener.accept()[:1], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}", passed


@scenario()
def relays(run: Run) -> None:
    """Somebody stands between a caller and a node: with a good certificate, with one for another name, and
    with one of his own."""
    cluster, hidden = (
        run.begin(tls=True, trainers=1, readers=False),
        [os.environ["EMBEDPS_TOKEN"], *run.tokens.values()],
    )
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 -subj /CN=node"
    new += " -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    for name, signer in ("good", "-CA ca.pem -CAkey ca.key"), ("own", ""):
        subprocess.run(
            f"{new} {signer} -keyout {name}.key -out {name}.pem".split(),
            cwd=run.folder,
            check=True,
            capture_output=True,
        )
    for certificate in "good", "node", "own":
        address, passed = relay(run, cluster.nodes[0], certificate)
        for token in hidden:
            error = None
            try:
                with acting_as(token):
                    embedps.connect(address, timeout=2).close()
            except embedps.ConnectError as raised:
                error = raised
            run.fact([44], error, f"a proof was relayed with the certificate {certificate}: {error}")
        if certificate == "good":
            assert passed["caller"] and passed["node"], f"the relay passed nothing on: {error}"
        else:
            run.fact([44], not passed["caller"], f"a caller trusted the certificate {certificate}")
    run.finish()
    must_be_hidden(run, hidden)


@scenario("new-secret", {"tls": False}, live=[44])
@scenario("new-secret-tls", {"tls": True}, live=[44])
def new_secret(run: Run, tls: bool) -> None:
    """The secret is replaced twice under load and faults. Workers go on, and whoever has only the old one is
    thrown out."""
    files = {role: run.folder / f"{role}.tokens" for role in ("secret", "train", "read")}
    old, hidden, keys = os.environ.pop("EMBEDPS_TOKEN"), [], np.arange(100)

    def write(role: str, *lines: str) -> None:
        (draft := run.folder / "draft").write_text("\n".join(lines) + "\n")
        draft.rename(files[role])

    def hand_out(*valid: str) -> None:
        for role in "train", "read":
            write(role, *(token_of(secret, role) for secret in valid))

    write("secret", old)
    hand_out(old)
    os.environ["EMBEDPS_TOKEN_FILE"], run.tokens = str(files["secret"]), files
    cluster, ledger = run.begin(tls=tls), Ledger(run, rows=len(keys))
    for turn in range(2):
        new, clients, tables = secrets.token_hex(16), [], {}
        held = {"secret": old} | {role: token_of(old, role) for role in ("train", "read")}
        hidden += [*held.values(), new, token_of(new, "train"), token_of(new, "read")]
        for role, token in held.items():
            with acting_as(token):
                clients.append(embedps.connect(cluster.address))
            tables[role] = clients[-1].table(ledger.name)
            tables[role].pull(keys)
        ledger.push()
        write("secret", f"{new} is no valid line", old)  # the warning must not quote it
        run.sleep(2)
        write("secret", new, old)
        run.sleep(2)
        hand_out(new, old)
        harm(run, [cluster.leader()])
        run.must_serve("a secret was added")
        run.must_heal("a secret was added")
        tables["train"].push(keys, np.zeros((len(keys), 16), np.float32)).result(SERVE_S)
        if turn:
            cluster.nodes[0].pause()
        write("secret", new)
        run.record.note("fault", text="the old secret is withdrawn")
        run.sleep(1)
        cluster.nodes[0].resume()
        run.sleep(4)
        for role, table in tables.items():
            rows = saved = None
            with contextlib.suppress(embedps.Error, TimeoutError):
                rows = table.pull(keys, timeout=1)
            with contextlib.suppress(embedps.Error, TimeoutError):
                handle = table.push(keys, np.full((len(keys), 16), 100, np.float32), timeout=1)
                saved = ended(handle, 1) and not handle.exception()
            run.fact([44], rows is None and not saved, f"a withdrawn {role} still works after 4 s")
        run.must_serve("the old secret was withdrawn")
        ledger.must_have("pushes with withdrawn tokens", [44])
        for client in clients:
            with contextlib.suppress(embedps.Error, TimeoutError):
                client.close(timeout=0.1)
        old = new
    run.finish()
    must_be_hidden(run, hidden)


def must_have_room(run: Run, during: str) -> None:
    """The memory is the most that a node has ever taken."""
    for node in run.cluster.nodes:
        process = Path(f"/proc/{node.process.pid}")
        used, peak = (
            len(list((process / "fd").iterdir())),
            int(re.search(r"VmHWM:\s*(\d+)", (process / "status").read_text())[1]) >> 10,
        )
        run.fact(
            [45],
            used < DESCRIPTORS - 8 and peak <= node.memory,
            f"during {during}, {node} has {used} of {DESCRIPTORS} descriptors, "
            f"and took {peak} of {node.memory} MiB",
        )
        run.fact(
            [45],
            "Too many open files" not in node.log.read_text(errors="replace"),
            f"during {during}, {node} ran out of descriptors",
        )


def is_open(connection: socket.socket) -> bool:
    try:
        while connection.recv(1 << 16, socket.MSG_DONTWAIT):
            pass
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


@scenario("strangers", {"tls": False}, live=[45])
@scenario("strangers-tls", {"tls": True}, live=[45])
def strangers(run: Run, tls: bool) -> None:
    """Thousands of connections to both ports say nothing, half of something, or nonsense. Workers, new ones
    too, and a restart must get through."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    cluster, held, done = (
        run.begin(tls=tls, memory=128, descriptors=DESCRIPTORS, readers=False),
        {7400: [], 7480: []},
        threading.Event(),
    )
    openings = [
        b"",
        b"\x16\x03\x01\x3f\xff" + bytes(8000),
        b"\xff" * 100_000,
        os.urandom(100_000),
        b"GET /" + b"a" * 15_000,
        b"GET /metrics HTTP/1.1\r\n\r\n",
    ]

    def flood(port: int) -> None:
        while not done.wait(0.001):
            with contextlib.suppress(OSError):
                connection = socket.create_connection((run.rng.choice(cluster.nodes).machine.ip, port), 0.2)
                connection.setblocking(False)
                held[port].append(connection)
                connection.send(run.rng.choice([b"", run.rng.choice(openings)]))
            if len(held[port]) > 3000:
                held[port].pop(0).close()

    floods = [threading.Thread(target=flood, args=(port,), daemon=True) for port in held]
    each(floods, "start")
    for fault in "kill", "wipe":
        for _ in rounds(5):
            must_have_room(run, "a flood")
            time.sleep(0.2)
        run.worker()
        harm(run, [cluster.leader()], [fault], seconds=(0, 1))
        run.must_serve(f"a {fault} in a flood")
        run.must_heal(f"a {fault} in a flood")
    done.set()
    each(floods, "join")
    over = now()
    for port, seconds in (7400, 5), (7480, 30):
        assert len(held[port]) > DESCRIPTORS, "the flood was too small"
        while (left := [c for c in held[port] if is_open(c)]) and now() < over + seconds + 5:
            time.sleep(0.5)
        run.fact([45], not left, f"{len(left)} connections to port {port} outlived their {seconds} s by 5 s")
    must_have_room(run, "a flood")
    run.finish()


@scenario(live=[45])
def greedy_tokens(run: Run) -> None:
    """Read tokens leave large answers unread, and then both kinds of token take all the connections that they
    can get."""
    cluster = run.begin(shards=3, dim=64, memory=256, descriptors=DESCRIPTORS, readers=False)
    scans = run.worker(role="scan", clients=24, large=60_000, universe=10**6, pause=5, timeout=30)
    for _ in range(3):
        run.sleep(0.3, 0.6)
        scans.pause()
        run.must_serve("answers were left unread")
        must_have_room(run, "unread answers")
        scans.resume()
    scans.kill()

    def connect(_: int) -> embedps.Client | None:
        with contextlib.suppress(embedps.Error, TimeoutError):
            client = embedps.connect(cluster.address, timeout=0.5)
            client.table("sum", timeout=0.5).pull(np.arange(30), timeout=0.5)
            return client
        return None

    clients = []
    for role, count in ("read", DESCRIPTORS // 4), ("train", DESCRIPTORS * 3 // 4):
        with acting_as(run.tokens[role]), ThreadPoolExecutor(32) as pool:
            clients += (got := list(filter(None, pool.map(connect, range(count)))))
        run.fact([45], len(got) < count, f"{len(got)} of {count} clients with a {role} token got in")
        must_have_room(run, f"a flood of {role} tokens")
        run.must_serve(f"{role} tokens took all their connections")
        run.must_heal(f"{role} tokens took all their connections")
    harm(run, [cluster.leader()], ["kill"], seconds=(0, 1))
    run.must_heal("a restart among too many clients")
    must_have_room(run, "a restart among too many clients")
    each(clients, "close")
    run.finish()
