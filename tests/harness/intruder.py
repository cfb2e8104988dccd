"""What a test needs to pose as somebody: the handshake by hand, and certificates."""

import hashlib
import hmac
import os
import re
import select
import shutil
import socket
import struct
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from cluster import Cluster
from web import needs

_PROTOCOL = (Path(__file__).parents[2] / "crates/protocol/src/lib.rs").read_text()
WIRE_VERSION = int(re.findall(r"pub const WIRE_VERSION: u32 = (\d+);", _PROTOCOL)[0])
# The claims of crates/net/src/handshake.rs.
AS_OWNER, AS_PEERS, AS_TRAINER, AS_READER = 0, (1, 2, 3), 4, 5
# The magic, version, nonce and levels of either side. A caller's claim follows.
OPENING_BYTES = 54


def token(cluster: Cluster, role: str) -> str:
    return cluster.run("token", "--role", role).stdout.strip()


def prove(connection: socket.socket, secret: str, claim: int) -> bool:
    """Whether the node accepts the secret or token for that claim."""
    # A nonce, any level, any version of the workers' protocol, the claim, and the token's terms.
    terms = re.sub(r"^embedps-[a-z]+-[0-9a-f]{64}|^.*", "", secret).encode()
    hello = (
        b"embedps\0" + struct.pack("<I32x5HBH", WIRE_VERSION, 1, 999, 0, 1, 999, claim, len(terms)) + terms
    )
    if not call(connection, hello, secret):
        return False
    # The node then says who it is, which may come later than its proof.
    receive(connection, int.from_bytes(receive(connection, 11)[9:], "little"))
    return True


def receive(connection: socket.socket, count: int) -> bytes:
    """So many bytes, unless the other side hangs up first."""
    data = b""
    while len(data) < count and (more := connection.recv(count - len(data))):
        data += more
    return data


def sign(secret: str, *parts: bytes) -> bytes:
    return hmac.digest(secret.encode(), b"".join(parts), "sha256")


def hear_hello(caller: socket.socket) -> bytes:
    start = receive(caller, OPENING_BYTES + 3)
    return start + receive(caller, int.from_bytes(start[OPENING_BYTES + 1 :], "little"))


def route_of(caller: socket.socket) -> bytes:
    """What a node in our place would say of this local connection: see crates/net/src/route.rs."""
    ends = "{}:{} {}:{} ".format(*caller.getpeername(), *caller.getsockname())
    place = Path("/proc/sys/kernel/random/boot_id").read_text() + os.readlink("/proc/self/ns/net")
    return hashlib.sha256((ends + place).encode()).digest()


def call(node: socket.socket, hello: bytes, secret: str) -> bool:
    """The caller's side of a handshake."""
    node.sendall(hello)
    said = hello + receive(node, OPENING_BYTES + 32)
    node.sendall(b"\0" + sign(secret, b"caller", said))
    return receive(node, 32) == sign(secret, b"node", said)


def answer(caller: socket.socket, hello: bytes, secret: str) -> None:
    """The side of a node that speaks what its caller does."""
    greeting = hello[:OPENING_BYTES] + route_of(caller)
    caller.sendall(greeting)
    receive(caller, 33)
    caller.sendall(sign(secret, b"node", hello, greeting))


@contextmanager
def pulsing(peer: socket.socket) -> Iterator[None]:
    """Sends signs of life, without which a node drops a peer's connection after ten seconds."""
    is_over = threading.Event()

    def pulse() -> None:
        with suppress(OSError):
            while not is_over.wait(1):
                peer.sendall(bytes(4))

    (thread := threading.Thread(target=pulse)).start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def is_closed(connection: socket.socket) -> bool:
    """Whether the other side has hung up."""
    poll = select.poll()
    poll.register(connection, select.POLLRDHUP)
    return bool(poll.poll(0))


def _make_certificate(certificate: Path, key: Path, subject: str, *arguments: str | Path) -> None:
    request = ["req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "2"]
    files: list[str | Path] = ["-subj", f"/CN={subject}", "-out", certificate, "-keyout", key]
    subprocess.run([needs("openssl"), *request, *files, *arguments], check=True, capture_output=True)


class Authority:
    """Signs certificates, with the commands that docs/securing.md shows."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir()
        self.certificate, self.key = folder / "ca.pem", folder / "ca.key"
        _make_certificate(self.certificate, self.key, folder.name, "-addext", "keyUsage=critical,keyCertSign")

    def sign_again(self, folder: Path, days: int) -> None:
        """Replaces a node's certificate by one for whatever key it has now. Negative days make it expired."""
        request = ["req", "-new", "-key", str(folder / "node.key"), "-subj", "/CN=node"]
        request += ["-addext", "subjectAltName=IP:127.0.0.1"]
        asked = subprocess.run([needs("openssl"), *request], check=True, capture_output=True).stdout
        sign = ["x509", "-req", "-copy_extensions", "copy", "-days", str(days)]
        files: list[str | Path] = ["-CA", self.certificate, "-CAkey", self.key, "-out", folder / "node.pem"]
        subprocess.run([needs("openssl"), *sign, *files], input=asked, check=True)

    def issue(self, folder: Path, use: pytest.MonkeyPatch | None = None, name: str = "IP:127.0.0.1") -> Path:
        """Fills a new folder with a node's three files. With `use`, the environment names them."""
        folder.mkdir()
        shutil.copy(self.certificate, folder)
        extensions = ["-addext", f"subjectAltName={name}", "-addext", "basicConstraints=CA:FALSE"]
        signer: list[str | Path] = ["-CA", self.certificate, "-CAkey", self.key]
        _make_certificate(folder / "node.pem", folder / "node.key", "node", *signer, *extensions)
        if use is not None:
            for variable, file in (("CA", "ca.pem"), ("CERT", "node.pem"), ("KEY", "node.key")):
                use.setenv(f"EMBEDPS_TLS_{variable}", str(folder / file))
        return folder
