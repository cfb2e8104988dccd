"""Known limits of the PyTorch layer, in which rows silently get another gradient than in PyTorch."""

from typing import Any

import pytest

import embedps

torch = pytest.importorskip("torch")
import embedps.torch  # noqa: E402


class SkipsSpikes(torch.optim.Optimizer):
    """SGD that skips the steps that its loop marks, and keeps a counter for each parameter."""

    def __init__(self, parameters: Any, counts_skips: bool) -> None:
        super().__init__(parameters, {"lr": 1.0})
        self.counts_skips, self.skips = counts_skips, False

    @torch.no_grad()
    def step(self, closure: None = None) -> None:
        for group in self.param_groups:
            for parameter in group["params"]:
                if parameter.grad is None:
                    continue
                if self.counts_skips or not self.skips:
                    self.state[parameter].setdefault("step", torch.zeros(())).add_(1)
                if not self.skips:
                    parameter.add_(parameter.grad, alpha=-group["lr"])


@pytest.mark.open_bug("Some PyTorch loops give the rows a wrong gradient", always=False)
@pytest.mark.parametrize("counts_skips", [False, True], ids=["control", "counts-skips"])
def test_a_step_that_a_custom_optimizer_skips_pushes_nothing(
    client: embedps.Client, name: str, counts_skips: bool
) -> None:
    """The second of three steps has a spike, and is skipped. Only the control does not count it."""

    def train(module: Any) -> None:
        optimizer = SkipsSpikes(module.parameters(), counts_skips)
        for scale in 1, 1000, 1:
            optimizer.zero_grad()
            (module(torch.tensor([0])).sum() * scale).backward()
            optimizer.skips = scale > 100
            optimizer.step()

    train(plain := torch.nn.Embedding.from_pretrained(torch.zeros(1, 2), freeze=False))
    table = client.table(name, 2, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
    try:
        train(embedps.torch.Embedding(table))
    except RuntimeError:
        client.flush()
        assert table.pull([0]).min() >= -1, "it raised only after it had pushed the skipped step"
        return
    client.flush()
    got, expected = table.pull([0]).tolist(), plain.weight.tolist()
    assert got == expected, f"the skipped step was pushed: {got}, where PyTorch has {expected}"
