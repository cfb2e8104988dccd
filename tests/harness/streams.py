"""A worker that trains from a stream as a named writer, and records all that it sends and gets back.

Run as `streams.py ADDRESS WRITER FOLDER`. A batch depends on its number alone. Each line of the record is
written before the step that it announces, so a kill at any moment leaves a record that the checker can judge.
The stream ends at the batch that the file FOLDER/end names, once there is one.
"""

import json
import os
import sys
import time
from collections import deque
from pathlib import Path
from typing import Any

import numpy as np

import embedps

WRITERS = 2
IDS = np.arange(24)
PATIENCE_S = 60.0
FENCED_EXIT_CODE = 3


def open_table(client: embedps.Client) -> embedps.Table:
    return client.table("oracle", 2 * WRITERS, timeout=PATIENCE_S)


def read(table: embedps.Table) -> dict[str, Any]:
    """As a stranger: a process need not see at once what was acknowledged to an earlier one."""
    begin_ns, values = time.monotonic_ns(), table.pull(IDS, PATIENCE_S).ravel().tolist()
    times = {"begin_ns": begin_ns, "end_ns": time.monotonic_ns()}
    return {"pull": {"worker": WRITERS, "rows": IDS.tolist(), "values": values, **times}}


def train(address: str, writer: int, folder: Path) -> None:
    record = os.open(folder / f"{writer}-{os.getpid()}.jsonl", os.O_WRONLY | os.O_CREAT)

    def note(*lines: dict[str, Any]) -> None:
        os.write(record, "".join(json.dumps(line) + "\n" for line in lines).encode())

    client = embedps.connect(address, PATIENCE_S, writer=f"stream-{writer}")
    table, end = open_table(client), folder / "end"
    batch = client.resume(table, timeout=PATIENCE_S)
    note({"resume": {"worker": writer, "batch": batch, "end_ns": time.monotonic_ns()}})
    # One writer goes by an offset of its own, which is older.
    batch = max(0, batch - 5 * writer)
    unanswered: deque[tuple[embedps.Handle[None], list[dict[str, Any]]]] = deque()
    while not end.exists() or batch < int(end.read_text()):
        ids = IDS[np.random.default_rng([writer, batch]).random(len(IDS)) < 0.2]
        weight, shards = pow(batch + 1009 * writer + 2, 11, 8191) - 4095, table.shard_of(ids)
        gradients = np.zeros((len(ids), 2 * WRITERS), np.float32)
        gradients[:, 2 * writer : 2 * writer + 2] = -1, -weight
        common = {"worker": writer, "batch": batch, "weight": weight, "sent_ns": time.monotonic_ns()}
        parts = [{**common, "shard": s, "rows": ids[shards == s].tolist()} for s in set(shards.tolist())]
        note(*({"push": {**part, "outcome": "pending"}} for part in parts))
        unanswered.append((table.push(ids, gradients, PATIENCE_S, batch=batch), parts))
        while unanswered and unanswered[0][0].done():
            ack, parts = unanswered.popleft()
            ack.result()
            note(*({"push": {**part, "outcome": "saved", "acked_ns": time.monotonic_ns()}} for part in parts))
        if batch % 8 == 0:
            note(read(table))
            time.sleep(0.02)
        batch += 1
    client.close(PATIENCE_S)


if __name__ == "__main__":
    try:
        train(sys.argv[1], int(sys.argv[2]), Path(sys.argv[3]))
    except embedps.Fenced:
        sys.exit(FENCED_EXIT_CODE)
