"""The PyTorch modules beside their namesakes. PyTorch is slow to import, so only these scenarios do."""

import threading
from typing import Any

import numpy as np

from run import SERVE_S, Run
from workers import side_by_side

from .common import harm, rounds, scenario

ROWS, DIM, RATE = 200, 8, 0.05
KINDS = {
    "plain": ("Embedding", {"padding_idx": 3}),
    "summed": ("EmbeddingBag", {"mode": "sum"}),
    "mean": ("EmbeddingBag", {"mode": "mean", "padding_idx": 3}),
    "most": ("EmbeddingBag", {"mode": "max", "include_last_offset": True}),
}


class Twins:
    """One model twice: with its rows on the servers, and in plain PyTorch. With Adagrad, a gradient that is
    pushed in two parts gives other rows, as does one that is lost or doubled."""

    def __init__(self, run: Run, on_step: bool, attached: bool):
        import torch

        import embedps.torch

        torch.set_num_threads(1)
        torch.manual_seed(run.rng.randrange(2**32))
        self.run, self.on_step, self.client = run, on_step, embedps.connect(run.cluster.address)
        self.ours, self.theirs, self.tables = torch.nn.ModuleDict(), torch.nn.ModuleDict(), {}
        for name, (kind, options) in KINDS.items():
            self.theirs[name] = getattr(torch.nn, kind)(ROWS, DIM, **options)
            self.tables[name] = self.client.table(name, dim=DIM, optimizer=embedps.Adagrad(lr=RATE, eps=0.01))
            self.tables[name].load(self.theirs[name].weight.detach())
            self.ours[name] = getattr(embedps.torch, kind)(
                self.tables[name], push_on_backward=not on_step, **options
            )
        self.ours["dense"], self.theirs["dense"] = torch.nn.Linear(DIM, 1), torch.nn.Linear(DIM, 1)
        self.ours["dense"].load_state_dict(self.theirs["dense"].state_dict())
        self.optimizers = [
            torch.optim.Adagrad(model.parameters(), lr=RATE, eps=0.01) for model in (self.ours, self.theirs)
        ]
        if attached:
            self.optimizers[0] = embedps.torch.attach(self.optimizers[0])

    @staticmethod
    def loss(model: Any, seed: int) -> Any:
        import torch

        draw = torch.Generator().manual_seed(seed)
        ids, weights = torch.randint(ROWS, (5, 24), generator=draw), torch.rand(24, generator=draw)
        offsets = torch.tensor([0, 5, 5, 11, 20, 23, 24])  # one bag is empty
        pooled = (
            model["plain"](ids[0].view(6, 4)).sum(1)
            + model["plain"](ids[0, :6])  # the same rows once more
            + model["summed"](ids[1], offsets[:-1], per_sample_weights=weights)
            + model["mean"](ids[2].view(6, 4))
            + model["mean"](ids[3], offsets[:-1])
            + model["most"](ids[4], offsets)
        )
        return (model["dense"](pooled) - torch.randn(6, 1, generator=draw)).square().mean()

    def step(self, seed: int, both: bool = True) -> None:
        import torch

        for model, optimizer in list(zip((self.ours, self.theirs), self.optimizers, strict=True))[: 1 + both]:
            optimizer.zero_grad()
            for part in range(1 + self.on_step):
                self.loss(model, 2 * seed + part).backward()
            if self.on_step:
                torch.nn.utils.clip_grad_norm_(model.parameters(), 2.0)
            optimizer.step()
        with torch.no_grad():  # neither of these may push
            self.loss(self.ours, seed)
        self.ours.requires_grad_(False)["dense"].requires_grad_()
        self.loss(self.ours, seed).backward()
        self.ours.requires_grad_()
        if self.on_step:  # nor may a pass that no step follows
            self.loss(self.ours, seed).backward()
        self.client.flush(timeout=SERVE_S)

    def compare(self, after: str) -> bool:
        """Then takes the rounding out, which would otherwise add up."""
        import torch

        mine = {
            name: torch.from_numpy(table.pull(np.arange(ROWS), timeout=SERVE_S))
            for name, table in self.tables.items()
        }
        mine["dense"] = self.ours["dense"].weight.detach()
        gaps = {name: (rows - self.theirs[name].weight).abs().max().item() for name, rows in mine.items()}
        for name, rows in mine.items():
            self.theirs[name].weight.data.copy_(rows)
        self.theirs["dense"].bias.data.copy_(self.ours["dense"].bias)
        return self.run.fact(
            [42, 48],
            all(gap < 1e-4 for gap in gaps.values()),
            f"after {after}, weights differ from PyTorch's by {gaps}",
        )


@scenario("pytorch", {"on_step": False})
@scenario("pytorch-step", {"on_step": True})
@scenario("pytorch-attached", {"on_step": True, "attached": True})
def pytorch(run: Run, on_step: bool, attached: bool = False) -> None:
    """A model trains beside its twin in plain PyTorch while nodes fail. Now and then it is saved, trained
    further alone, and loaded."""
    import embedps.torch

    cluster, done = run.begin(shards=3, trainers=2, readers=False), threading.Event()
    twins = Twins(run, on_step, attached)

    def train() -> None:
        for turn, _ in enumerate(rounds(30)):
            for step in range(100 * turn, 100 * turn + 40):
                twins.step(step)
                twins.compare(f"step {step}")
            state, path = (
                {"model": twins.ours, "optimizer": twins.optimizers[0]},
                run.folder / "disks" / f"saved-{turn}",
            )
            embedps.torch.save(state, path, twins.client, metadata={"turn": turn}).result(2 * SERVE_S)
            for step in range(3):
                twins.step(step, both=False)
            metadata = embedps.torch.load(state, path, twins.client)
            run.fact([48], metadata == {"turn": turn}, f"load returned {metadata} in turn {turn}")
            twins.compare(f"load {turn}")
        done.set()

    def disturb() -> None:
        while not done.wait(0.5):
            harm(run, [cluster.leader()], ["kill", "pause", "cut", "wipe"], seconds=(0.2, 2))
            run.must_heal("a fault")

    side_by_side([train, disturb])
    run.finish()
    twins.compare("a restart of all nodes")
