"""The record: each process appends events to a file of its own. All times are CLOCK_MONOTONIC.

kind      fields
call      who, call, what, timeout           a call begins
return    who, call, error                   it has ended; `error` is the name of its exception, or None
sent      who, column, table, number, op, keys, shards, batch
outcome   who, column, number, saved, refused, in_doubt, text        shards, by what became of the push
          `keys` has the same by keys, if shards are split and the outcome is not that of the whole push
read      who, table, source, began, ended, lag, keys, shards, rows
          `rows` has the columns, then the padding's least and most
took      who, column                        connect(writer=...) has returned
resumed   who, column, table, began, position
serves    began, shards, pullers, pushers, promises    these had to be served between `began` and `t`
refuses   began, shards                      these had no majority between `began` and `t`
excused   who, began, until                       the process was frozen or dead meanwhile
may_lose  began, shards                      `recover` gave up the pushes saved between `began` and `t`
voter_short  shards                          these were stuck for want of a given-up voter, until `recover`
differ    who, shards, text                  their rows differ from those of a run without faults
warned    who                                the process got the warning PushesLost
restore   began, generation, result          "done", "nothing" or "unknown"
restored  who, began, values, stray          the distinct values in one pull of the restored tables
life      who, life, world, start, went_back      a rank of job.py has resumed
raised    who, text                          one has failed, as it does when another is killed
step      who, began, wait                   only for the figures, since a busy machine decides it
fact      promises, holds, text              what needs no history to be judged
fault     text
"""

import os
import pickle
import struct
import threading
import time
from pathlib import Path

import numpy as np

now = time.monotonic
RECEIPTS = 1 << 40  # keys from here on are touched by a single push, and so count how often it was applied


def amount(number, keys: np.ndarray) -> np.ndarray:
    """What push `number` adds to each key: 2 to 252, so that sums are exact and tell histories apart."""
    return 2 + (number * 7919 + keys % 1_000_003 * (number % 241 + 1)) % 251


class Writer:
    def __init__(self, folder: Path, name: str):
        self.file, self.lock = (folder / f"{name}.record").open("ab", buffering=0), threading.Lock()

    def note(self, kind: str, **fields) -> None:
        data = pickle.dumps({"kind": kind, "t": now(), **fields})
        with self.lock:
            self.file.write(struct.pack("I", len(data)) + data)

    def fact(self, promises, holds, text: str) -> bool:
        self.note("fact", promises=promises, holds=bool(holds), text=text)
        return bool(holds)


class Reader:
    def __init__(self, folder: Path):
        self.folder, self.offsets, self.events = folder, {}, []

    def read(self) -> list[dict]:
        """All events so far. A last one that is not whole is left for the next time."""
        for path in self.folder.glob("*.record"):
            with open(path, "rb") as file:
                offset, size = self.offsets.get(path, 0), os.path.getsize(path)
                file.seek(offset)
                while (
                    offset + 4 <= size
                    and offset + 4 + (length := struct.unpack("I", file.read(4))[0]) <= size
                ):
                    self.events.append(pickle.loads(file.read(length)))
                    offset += 4 + length
                self.offsets[path] = offset
        return self.events
