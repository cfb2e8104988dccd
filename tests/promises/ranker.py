"""Starts a gateway, and notes its answers. With curl as the caller, it needs no generated client."""

import struct
import subprocess

import numpy as np

from record import now
from run import Run, holding
from steps import note_lookup

ADDRESS, KEYS = "127.0.0.1:7500", np.arange(100) ** 2  # under 128, so a list of flags has a head of 2 bytes
OK, UNAVAILABLE, TOO_LATE = "0", "14", ("1", "4")


def field(number: int, data: bytes) -> bytes:
    """A field of protobuf, with its length in two bytes."""
    return bytes([number << 3 | 2, len(data) & 127 | 128, len(data) >> 7]) + data


class Ranker:
    def __init__(self, run: Run):
        self.run, self.worker, self.answered_at = run, run.visitor(role="read"), 0.0
        assert any(self.worker.connect() for _ in range(4))
        with open(run.folder / "gateway.log", "a") as log:
            command = [run.release.program, "gateway", "--listen", ADDRESS, "--address", run.cluster.address]
            self.gateway = subprocess.Popen(command, stdout=log, stderr=log, env=holding(run.tokens["read"]))

    def look_up(self, step: int) -> None:
        name, skips = ("sum", "life")[step % 2], step % 3 == 0
        request = field(1, field(1, name.encode()) + field(2, KEYS.tobytes())) + bytes([2 << 3, skips])
        headers = "content-type: application/grpc", "te: trailers", "grpc-timeout: 500m"
        command = [
            "curl",
            "-sS",
            "--noproxy",
            "*",
            "--http2-prior-knowledge",
            "-m",
            "20",
            "-D",
            "/dev/stderr",
        ]
        command += [f"-H{it}" for it in (*headers, f"authorization: Bearer {self.run.tokens['read']}")]
        command += ["--data-binary", "@-", f"http://{ADDRESS}/embedps.v1.Embeddings/Lookup"]
        began = now()
        done = subprocess.run(
            command, input=struct.pack(">BI", 0, len(request)) + request, capture_output=True
        )
        if done.returncode and not self.answered_at:  # it does not listen yet
            return
        status = done.stderr.decode().partition("grpc-status: ")[2].partition("\r")[0]
        self.run.fact(
            [63], status in (OK, UNAVAILABLE, *TOO_LATE), f"the gateway says {done.stderr[-400:]!r}"
        )
        if status == OK:
            # The answer ends with the values and the two lists of flags.
            flags, size = 2 * (len(KEYS) + 2), 4 * len(KEYS) * self.worker.open[name].dim
            found, ok = np.frombuffer(done.stdout[-flags:], np.uint8).reshape(2, -1)[:, 2:] == 1
            rows = np.frombuffer(done.stdout[-flags - size : -flags], np.float32).reshape(len(KEYS), -1)
            self.run.fact([63], skips or ok.all(), "the gateway left rows out unasked")
            note_lookup(self.worker, name, KEYS, rows, found, ok, began, [63])
            if ok.all():
                self.answered_at = began
