"""What fewer bits in wire, storage and state cost in quality: two models, trained for long on real servers.

One is the MovieLens example's click model, with row-wise Adagrad. The other has two towers and Adam, and
picks the next token of Python's standard library from those of its batch. One worker waits for each push,
so runs with one seed differ only by their rounding. The models are tested on rows that came over their wire.
With --state, it trains the towers with each optimizer that can have bfloat16 state, with and without that.

    EMBEDPS_ADDRESS=... .venv/bin/python benchmarks/quality.py [--seeds 3] [--steps 100000] [--state]
"""

import argparse
import re
import statistics
import sys
import sysconfig
import uuid
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn

import embedps
import embedps.torch

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "examples/movielens"))

import model as click
from data import MovieLens, download

# Arguments of `client.table`. Each list begins with the form that the others are compared to.
Form = dict[str, Any]
FORMS: list[Form] = [{}, {"wire": "bfloat16"}, {"wire": "int8"}, {"wire": "int8", "storage": "float16"}]
STATE_FORMS: list[list[Form]] = [
    [{"optimizer": optimizer, "state": state} for state in ("float32", "bfloat16")]
    for optimizer in (
        embedps.Adagrad(lr=0.05),
        embedps.Adam(lr=0.002),
        embedps.FTRL(lr=0.05, beta=1e-3, l1=1e-4),
    )
]
# So small that the example's epochs take 17,500 steps.
CLICK_BATCH = 32
TOKEN_BATCH = 256
CONTEXT = 3


@contextmanager
def new_tables(
    names: tuple[str, ...], form: Form, seed: int, **definition: Any
) -> Iterator[tuple[embedps.Client, dict[str, embedps.Table]]]:
    torch.set_num_threads(1)
    torch.manual_seed(seed)
    definition |= {"dim": click.DIM, "init": click.INIT, **form}
    with embedps.connect() as client:
        tables = {
            name: client.table(f"quality-{name}-{uuid.uuid4()}", seed=100 * seed + nth, **definition)
            for nth, name in enumerate(names)
        }
        try:
            yield client, tables
        finally:
            for table in tables.values():
                client.drop_table(table.name)


def train_clicks(form: Form, seed: int, steps: int) -> float:
    data = MovieLens()
    with new_tables(click.FEATURES, form, seed, optimizer=click.SPARSE_OPTIMIZER) as (client, tables):
        model = click.ClickModel(embedps.torch.EmbeddingBagCollection(tables, mode="mean"), seed)
        optimizer = torch.optim.Adam(model.parameters(), click.DENSE_LR / 4)
        for batch in data.batches(seed, click.EPOCHS, CLICK_BATCH):
            optimizer.zero_grad()
            click.loss(model, batch).backward()
            optimizer.step()
            client.flush()
        return float(click.auc(model, data.test))


def library_tokens() -> tuple[Tensor, Tensor]:
    """Each run of `CONTEXT + 1` tokens: of nine files in ten, and of the tenth for the test."""
    root, numbers = Path(sysconfig.get_path("stdlib")), dict[str, int]()
    streams: tuple[list[int], list[int]] = [], []
    for nth, path in enumerate(sorted(path for path in root.rglob("*.py") if "-packages" not in str(path))):
        tokens = re.findall(r"\w+|\S", path.read_text(errors="replace"))
        streams[nth % 10 == 0].extend(numbers.setdefault(token, len(numbers)) for token in tokens)
    train, test = (torch.tensor(stream).unfold(0, CONTEXT + 1, 1) for stream in streams)
    return train, test[torch.randperm(len(test), generator=torch.Generator().manual_seed(0))]


def train_tokens(form: Form, seed: int, steps: int) -> float:
    train, test = library_tokens()
    with new_tables(("context", "next"), form, seed, optimizer=embedps.Adam(lr=0.002)) as (client, tables):

        def loss(runs: Tensor, learns: bool) -> float:
            # A token has a row for each place in the context.
            context = (runs[:, :-1] * CONTEXT + torch.arange(CONTEXT)).flatten()
            ids = {tables["context"]: context.numpy(), tables["next"]: runs[:, -1].numpy()}
            rows = {it: torch.from_numpy(got).requires_grad_() for it, got in client.pull_many(ids).items()}
            queries = rows[tables["context"]].view(len(runs), CONTEXT, -1).sum(1)
            value = nn.functional.cross_entropy(queries @ rows[tables["next"]].T, torch.arange(len(runs)))
            if learns:
                gradients = zip(rows, torch.autograd.grad(value, list(rows.values())), strict=True)
                client.push_many({it: (ids[it], gradient.numpy()) for it, gradient in gradients}).result()
            return float(value.item())

        for _ in range(steps):
            loss(train[torch.randint(len(train), (TOKEN_BATCH,))], learns=True)
        return statistics.fmean(loss(runs, learns=False) for runs in test.split(TOKEN_BATCH)[:-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--steps", type=int, default=100_000, help="of the two towers")
    parser.add_argument("--state", action="store_true")
    options = parser.parse_args()
    cases = [("two towers, loss", train_tokens, it) for it in (STATE_FORMS if options.state else [FORMS])]
    if not options.state:
        download()
        cases.insert(0, ("clicks, AUC", train_clicks, FORMS))
    print("| model | form | for each seed | change from float32 |\n|---|---|---|---|")
    with ProcessPoolExecutor(len(FORMS), get_context("spawn")) as pool:
        for name, train, forms in cases:
            seeds = range(options.seeds)
            runs = [[pool.submit(train, form, seed, options.steps) for seed in seeds] for form in forms]
            results = torch.tensor([[run.result() for run in of_form] for of_form in runs])
            for form, scores in zip(forms, results, strict=True):
                each = ", ".join(f"{score:.4f}" for score in scores)
                changes = ", ".join(f"{change:+.5f}" for change in scores - results[0])
                print(f"| {name} | {form} | {each} | {changes} |", flush=True)


if __name__ == "__main__":
    main()
