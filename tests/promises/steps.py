"""Trainers whose steps each touch many tables. It is started as workers.py is.

To the oracle, each table's part of a step is a push of its own.
"""

import itertools
import json
import os
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from record import now
from workers import Worker, ended, failed, main

NEW = 200  # IDs in each step that the table "churn" has never seen


class Stepper(Worker):
    def parts(self) -> Iterator[dict]:
        """For each step, each table's number, keys and rows."""
        numbers = itertools.count()
        while self.going():
            chosen = {name: next(numbers) for name in self.tables}
            yield {name: (number, *self.draw(number, name)[1:]) for name, number in chosen.items()}

    def note_step(self, parts: dict) -> dict[int, set[int]]:
        """Returns each number's shards."""
        return {
            number: set(self.note_sent(number, name, "push", keys).tolist())
            for name, (number, keys, _) in parts.items()
        }


class Arrays(Stepper):
    """Calls NumPy's interface. Every push also makes the table "churn" evict."""

    def train(self) -> None:
        churn = self.client.table("churn", timeout=60)
        for step, parts in enumerate(self.parts()):
            chosen = self.rng.permutation([*self.tables, "life"])[self.rng.integers(len(self.tables)) :]
            ids = {str(name): self.keys(name, self.rng.integers(2 * self.rows), self.rng) for name in chosen}
            began, ahead = now(), self.call(self.client.prefetch_many, self.by_table(ids))
            new = (self.column << 40) + step * NEW + np.arange(NEW)
            gradients = {self.open[name]: (keys, -rows) for name, (_, keys, rows) in parts.items()}
            gradients[churn] = new, -np.tile(value_of(new), churn.dim)
            touched, handle = self.note_step(parts), self.call(self.client.push_many, gradients)
            for _, lent in gradients.values():  # the caller may use its arrays again at once
                lent[:] = 1e6
            for number, shards in touched.items():
                if failed(handle):
                    self.note_outcome(number, refused=shards, text=f"not sent: {handle!r}")
                else:
                    self.pending[number] = handle, shards
            if not failed(ahead) and not failed(got := self.call(ahead.result, timeout=self.timeout + 1)):
                self.note_many(ids, got, began)
            if step % 2 and not failed(handle) and ended(handle, 0.1):
                self.collect()
                own = {name: keys for name, (_, keys, _) in parts.items()}
                (self.pull_many if step % 4 == 1 else self.look_up)({**ids, **own})
            elif step % 4 == 0:
                self.look_up(ids)
                self.look_up_churn(churn, new[-1] - self.rng.integers(min(step + 1, 60) * NEW, size=NEW))
            self.collect(self.pause)
        self.finish()

    def by_table(self, ids: dict) -> dict:
        return {self.open[name]: keys for name, keys in ids.items()}

    def note_many(self, ids: dict, got: dict, began: float) -> None:
        returned = now()
        for name, keys in ids.items():
            if len(keys):
                self.note_rows(name, keys, got[self.open[name]], began, returned)

    def pull_many(self, ids: dict) -> None:
        began, got = now(), self.call(self.client.pull_many, self.by_table(ids))
        if not failed(got):
            self.note_many(ids, got, began)

    def look_up(self, ids: dict) -> None:
        partial = self.rng.random() < 0.5
        call, timeout = (
            (self.client.lookup_many_available, 0.1) if partial else (self.client.lookup_many, None)
        )
        began, got = now(), self.call(call, self.by_table(ids), timeout=timeout)
        for name, keys in () if failed(got) else ids.items():
            rows, found, *ok = got[self.open[name]]
            note_lookup(self, name, keys, rows, found, ok[0] if partial else np.ones_like(found), began, [62])

    def look_up_churn(self, churn, keys: np.ndarray) -> None:
        if not failed(got := self.call(churn.lookup, keys)):
            wrong = (got[0] != value_of(keys) * got[1][:, None]).any(axis=1)
            text = f"{wrong.sum()} rows are neither evicted nor as pushed: {keys[wrong][:3]}"
            self.record.fact([60, 62], not wrong.any(), text)


class Tensors(Stepper):
    """Trains a PyTorch collection with `prefetch`. Only a flush tells it that its pushes are saved."""

    def train(self) -> None:
        import torch

        import embedps.torch

        torch.set_num_threads(1)
        tables, unsaved = {name: self.open[name] for name in self.tables}, {}
        module = embedps.torch.EmbeddingCollection(tables, push_on_backward=True, timeout=150)
        batches = (
            (parts, {name: torch.from_numpy(keys) for name, (_, keys, _) in parts.items()}, now())
            for parts in self.parts()
        )

        def flush(timeout: float) -> None:
            if not failed(self.call(self.client.flush, timeout=timeout)):
                while unsaved:
                    self.note_outcome(*unsaved.popitem())

        for parts, ids, began in embedps.torch.prefetch(batches, lambda batch: {module: batch[1]}):
            got = module(ids)
            for name, (_, keys, _) in parts.items():
                self.note_rows(name, keys, got[name].detach().numpy(), began, now())
            unsaved |= self.note_step(parts)
            gradients = [torch.from_numpy(-rows) for *_, rows in parts.values()]
            torch.autograd.backward([got[name] for name in parts], gradients)
            if self.rng.random() < 0.3:
                flush(self.timeout)
            self.collect(self.pause)
        flush(30)
        self.record.fact([12], not unsaved, f"{len(unsaved)} pushes of {self.who} were not saved")
        self.finish()


def value_of(keys: np.ndarray) -> np.ndarray:
    return (1 + keys[:, None] % 9973).astype(np.float32)


def note_lookup(worker: Worker, name: str, keys, rows, found, ok, began: float, promises: list[int]) -> None:
    """Every push adds to a row's padding. So an ID has a row exactly if that is not zero."""
    is_right = (found == (ok & (rows[:, -1] != 0))).all() and np.isnan(rows[~ok]).all()
    worker.record.fact(
        promises, is_right, f"a lookup of {worker.who} in {name} has flags that belie its rows"
    )
    if ok.any():
        worker.note_rows(name, keys[ok], rows[ok], began, now())


if __name__ == "__main__":
    settings = json.loads(sys.argv[2])
    main(Path(sys.argv[1]), settings, Tensors if settings.get("torch") else Arrays)
    os._exit(0)
