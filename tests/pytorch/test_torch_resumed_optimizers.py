"""An optimizer and its schedulers are loaded as one, and whatever cannot be loaded leaves the rows alone."""

import copy
from functools import partial

import pytest

import embedps

pytest.importorskip("torch")

from torch import nn
from torch.optim import SGD, Adam, lr_scheduler
from torch.optim.lr_scheduler import CosineAnnealingLR, CyclicLR, ExponentialLR, LinearLR, OneCycleLR

from embedps.torch import Checkpoints, Embedding
from embedps.torch._checkpoints.optimizers import Optimizers
from jobs import IDS, Job, Model
from torch_loops import sums


class Life:
    """Of a job without a writer, which goes back to its checkpoint at each start."""

    def __init__(self, client, name, folder, build, schedules=None, keys="a", **options):
        self.model = Model({it: sums(client, name + it) for it in keys})
        self.optimizer = build(self.model)
        self.schedulers = {key: it(self.optimizer) for key, it in (schedules or {}).items()}
        self.checkpoints = Checkpoints(
            folder / name, client, self.model, self.optimizer, extra=self.schedulers, **options
        )

    def train(self, end):
        """Returns each step's rate."""
        rates = []
        for step in range(self.checkpoints.resume(), end):
            rates.append(float(self.optimizer.param_groups[0]["lr"]))
            self.optimizer.zero_grad()
            self.model(self.model.rows, IDS, step + 1).backward()
            self.optimizer.step()
            for it in self.schedulers.values():
                it.step()
        self.checkpoints.save(end)
        return rates


@pytest.fixture
def life(client, name, tmp_path):
    return lambda *args, job="", **options: Life(client, name + job, tmp_path, *args, **options)


class OwnState(SGD):
    """It has a `state_dict` of its own, and counts its steps in its groups."""

    def state_dict(self):
        return super().state_dict()

    def step(self, closure=None):
        for group in self.param_groups:
            group["steps"] = group.get("steps", 0) + 1
        super().step(closure)


def accelerated(model, lr):
    return pytest.importorskip("accelerate").Accelerator(cpu=True).prepare(Adam(model.parameters(), lr))


def keyed(model, lr):
    keyed = pytest.importorskip("torchrec.optim.keyed")
    parts = {"rows": model.rows, "dense": model.dense}.items()
    return keyed.CombinedOptimizer(
        [
            (key, keyed.KeyedOptimizerWrapper(dict(it.named_parameters()), lambda it: Adam(it, lr)))
            for key, it in parts
        ]
    )


def warmed_up(model, lr, is_combined=False):
    optim = pytest.importorskip("torchrec.optim")
    inner = optim.KeyedOptimizerWrapper(dict(model.named_parameters()), lambda it: Adam(it, lr))
    inner = keyed(model, lr) if is_combined else inner
    return optim.WarmupOptimizer(inner, [optim.WarmupStage(optim.WarmupPolicy.LINEAR, 5, 0.1)], lr)


OPTIMIZERS = {
    "plain": lambda model, lr: Adam(model.parameters(), lr),
    "own state": lambda model, lr: OwnState(model.parameters(), lr, momentum=0.5),
    "Accelerate": accelerated,
    "TorchRec": keyed,
    "TorchRec's warm-up": warmed_up,
}


def decay(optimizer):
    return ExponentialLR(optimizer, 0.5)


def warm_up(optimizer):
    return LinearLR(optimizer, 0.01, total_iters=2)


def as_0_5_0(self):
    """It saved every optimizer with a `state_dict` of its own whole."""
    return {key: copy.deepcopy(it.state_dict()) for key, it in self._given.items()}


@pytest.mark.parametrize(
    ("kind", "is_old"), [(it, False) for it in OPTIMIZERS] + [(it, True) for it in list(OPTIMIZERS)[1:]]
)
def test_an_optimizer_and_its_schedule_go_on_exactly(life, monkeypatch, kind, is_old):
    given = lambda it: OPTIMIZERS[kind](it, 0.1), {} if "warm-up" in kind else {"decay": decay}
    expected = (straight := life(*given, job="straight")).train(6)
    with monkeypatch.context() as patch:
        if is_old:
            patch.setattr(Optimizers, "to_save", as_0_5_0)
        life(*given).train(3)
    assert (resumed := life(*given)).train(6) == expected[3:]
    assert resumed.model.dense["a"] == straight.model.dense["a"]


@pytest.mark.parametrize("kind", list(OPTIMIZERS)[:-1])
def test_without_its_scheduler_an_optimizer_has_the_programs_rate(life, kind):
    life(lambda it: OPTIMIZERS[kind](it, 0.1), {"decay": lambda it: CosineAnnealingLR(it, 2)}).train(2)
    assert life(lambda it: OPTIMIZERS[kind](it, 0.03)).train(4) == [0.03] * 2
    last = life(lambda it: OPTIMIZERS[kind](it, 0.05), {"new": warm_up})
    assert last.train(8) == pytest.approx([0.0005, 0.02525, 0.05, 0.05])
    assert last.optimizer.param_groups[0].get("steps") == (8 if kind == "own state" else None)


def test_a_warm_up_of_combined_optimizers_goes_on_and_back(life):
    build = partial(warmed_up, lr=0.1, is_combined=True)
    expected = (straight := life(build, job="straight")).train(6)
    life(build).train(3)
    assert life(build).train(6) == expected[3:]
    straight.checkpoints.roll_back(step=0)
    assert straight.train(6) == expected


def test_a_scheduler_of_any_class_brings_its_rate_and_no_other_setting(life):
    class Halving:
        def __init__(self, optimizer):
            self.parts = {"groups": optimizer.param_groups}

        def step(self):
            self.parts["groups"][0]["lr"] /= 2

        state_dict, load_state_dict = dict, lambda *_: None

    life(lambda it: SGD(it.parameters(), 1.0), {"own": Halving}).train(2)
    resumed = life(lambda it: SGD(it.parameters(), 1.0, weight_decay=0.1), {"own": Halving})
    assert resumed.train(3) == [0.25] and resumed.optimizer.param_groups[0]["weight_decay"] == 0.1


def test_a_roll_back_leaves_the_rate_of_a_scheduler_that_is_not_saved(life):
    job = life(lambda it: SGD(it.parameters(), 1.0))
    job.schedulers = {"unsaved": warm_up(job.optimizer)}
    job.train(3)
    job.checkpoints.roll_back(step=0)
    assert job.optimizer.param_groups[0]["lr"] == pytest.approx(1)


def test_a_saved_rate_is_not_given_to_a_scheduler_that_begins_again(life):
    life(lambda it: SGD(it.parameters(), 1.0), {"decay": decay}).train(2)
    job = life(lambda it: SGD(it.parameters(), 1.0), {"decay": decay})
    job.schedulers["unsaved"] = warm_up(job.optimizer)
    with pytest.raises(ValueError, match=r"its schedulers \['LinearLR'\] would not"):
        job.train(3)


def test_a_group_that_the_loop_has_added_goes_on_with_its_schedule(life):
    def start(is_restart):
        job = life(lambda it: SGD(it.rows.parameters(), 1.0), {"decay": decay})
        if not is_restart:
            job.checkpoints.resume()
            job.checkpoints.resume = lambda: 0
        job.optimizer.add_param_group({"params": job.model.dense.parameters(), "lr": 0.5})
        return job

    start(is_restart=False).train(2)
    (job := start(is_restart=True)).train(3)
    assert [it["lr"] for it in job.optimizer.param_groups] == [1 / 8, 1 / 16]


def in_groups(model):
    return SGD(
        [{"params": model.dense.parameters()}, *({"params": it.parameters()} for it in model.rows.values())],
        1.0,
    )


@pytest.mark.parametrize(
    ("schedules", "keys", "message"),
    [
        ({"one": decay}, "ab", "other schedulers"),
        ({"one": decay, "new": warm_up}, "ab", "other schedulers"),
        ({"one": decay, "two": decay}, "ab", "other schedulers"),
        ({"one": decay, "two": warm_up}, "abc", "other groups"),
        ({"one": decay, "two": warm_up}, "a", "other groups"),
        ({"one": decay, "two": warm_up}, "ba", "other groups"),
    ],
)
def test_a_part_of_a_schedule_is_not_loaded(life, schedules, keys, message):
    life(in_groups, {"one": decay, "two": warm_up}, keys="ab").train(2)
    with pytest.raises(ValueError, match=message):
        life(in_groups, schedules, keys=keys).train(3)


@pytest.mark.parametrize("cycle", [OneCycleLR, lambda it, peak, steps: CyclicLR(it, 0.01, peak, steps)])
def test_another_peak_and_a_scheduler_without_its_optimizer_are_refused(life, client, tmp_path, cycle):
    for end in 1, 2:
        life(in_groups, {"one": lambda it: cycle(it, 1.0, 9)}).train(end)
    with pytest.raises(ValueError, match="another rate"):
        (job := life(in_groups, {"one": lambda it: cycle(it, 0.5, 9)})).train(3)
    with pytest.raises(ValueError, match="give Checkpoints that too"):
        Checkpoints(tmp_path, client, job.model, extra=job.schedulers)


def test_a_saved_group_is_not_left_out(life):
    life(in_groups).train(2)
    with pytest.raises(ValueError, match="lacks the saved groups"):
        life(lambda it: SGD(it.rows.parameters(), 1.0)).train(3)


@pytest.mark.parametrize("refuser", ["extra", "the model", "the optimizer"])
def test_a_roll_back_that_cannot_load_changes_nothing(client, name, tmp_path, refuser):
    job = Job(client, name, tmp_path, extra={"average": (average := nn.Linear(1, 1))})
    job.train(job.checkpoints.resume(), 4, every=2)
    nn.init.ones_(average.weight)
    errors = [RuntimeError("it does not fit")]

    def refuse(*_):
        if errors:
            raise errors.pop()

    {"extra": average, "the model": job.model}.get(refuser, job.optimizer).register_load_state_dict_post_hook(
        refuse
    )
    with pytest.raises((embedps.SnapshotError, RuntimeError), match="it does not fit"):
        job.checkpoints.roll_back(step=2)
    job.assert_at(4)
    assert average.weight == 1 and job.checkpoints.save(4)


@pytest.mark.parametrize(
    "change", ["a table is frozen", "a table is added", "a table is replaced", "its module is renamed too"]
)
def test_a_renamed_layer_is_refused(life, name, change):
    def renamed(model):
        model.top = model.dense
        del model.dense
        if change == "a table is frozen":
            model.rows["b"].requires_grad_(False)
        elif change == "its module is renamed too":
            model.rows["z"] = model.rows.pop("a")
        return SGD(model.parameters(), 1.0)

    life(lambda it: SGD(it.parameters(), 1.0), keys="ab").train(2)
    keys = {"a table is added": "abc", "a table is replaced": "ac"}.get(change, "ab")
    # A frozen table would be refused first, unless it is named.
    options = {"tables": [name + it for it in keys]} if "frozen" in change else {}
    with pytest.raises(embedps.SnapshotError, match="old names"):
        life(renamed, keys=keys, **options).checkpoints.resume()


def test_a_feature_comes_and_another_goes_in_two_restarts(life):
    life(in_groups, keys="ab").train(2)
    assert [life(in_groups, keys=it).checkpoints.resume() for it in ("abc", "ac")] == [2, 2]


@pytest.mark.parametrize("outer", ["SequentialLR", "ReduceLROnPlateau"])
def test_a_scheduler_without_its_bases_init_must_be_in_extra_too(client, name, tmp_path, outer):
    def start():
        rows = Embedding(sums(client, name))
        optimizer = SGD(rows.parameters(), 1.0)
        warm_up = LinearLR(optimizer, 0.1)
        arguments = ([warm_up], []) if outer == "SequentialLR" else ()
        unsaved = getattr(lr_scheduler, outer)(optimizer, *arguments)
        return Checkpoints(tmp_path, client, rows, optimizer, extra={"warm_up": warm_up}), unsaved

    checkpoints, _unsaved = start()
    checkpoints.resume()
    checkpoints.save(1)
    checkpoints, _unsaved = start()
    with pytest.raises(ValueError, match=outer):
        checkpoints.resume()
