"""The rows follow the schedule of the dense learning rate, step by step and on every worker.

Unless a test says otherwise its table has SGD with a rate of 1, so a row is minus the sum of its gradients.
"""

import io
import math
import struct
from collections.abc import Callable
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from intruder import AS_OWNER
from load import STALENESS_S
from raw import EDITED, Raw, frame, var
from waiting import elapse

pytest.importorskip("torch")

import torch
from torch import nn
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict, set_optimizer_state_dict
from torch.optim import SGD, lr_scheduler

from embedps.torch import Embedding, attach, load, save
from torch_loops import IDS, paused, pushing, right_or_refused, row, saved, step, sums
from torch_loops import counter as counter


@pytest.mark.parametrize("way", ["control", "a second job", "a restore"])
def test_the_rows_rate_does_not_depend_on_what_was_left_in_the_catalog(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, way: str
) -> None:
    """A job's schedule ends at a rate of 0, and the next job starts at the full rate. Or a restore brings
    back the rate of an earlier day. The rows must follow the dense rate all the same."""
    if way == "a second job":
        with cluster.connect() as earlier:
            rows = Embedding(sums(earlier, name))
            its = SGD(rows.parameters(), 0.5)
            scheduler = lr_scheduler.CosineAnnealingLR(its, T_max=3)
            for _ in range(4):
                step(its, rows)
                scheduler.step()
        elapse(1.5 * STALENESS_S, "the bound on a pull's staleness")
    module = Embedding(sums(client, name))
    optimizer = SGD(module.parameters(), 0.5)
    if way == "a restore":
        client.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
        optimizer.param_groups[0]["lr"] /= 100
        step(optimizer, module)
        client.restore(tmp_path)
    with right_or_refused(client, module, -3 * optimizer.param_groups[0]["lr"] / 0.5):
        for _ in range(3):
            step(optimizer, module)


@pytest.mark.parametrize("fault", ["control", "an outage", "a rate of 0 for FTRL"])
def test_a_rate_that_could_not_be_set_is_set_later(start_cluster: StartCluster, fault: str) -> None:
    """The step at which the rate falls raises, because the table's rate cannot be set.
    Later steps must not go on at the old rate without a word."""
    cluster = start_cluster(1, shards=1, replicas=1)
    is_ftrl = "FTRL" in fault
    with cluster.connect() as client:
        table = client.table("t", 1, optimizer=embedps.FTRL(1.0) if is_ftrl else embedps.SGD(1.0))
        module = Embedding(table, timeout=2)
        optimizer = SGD(module.parameters(), 1.0)
        optimizer.param_groups[0]["lr"] = rate = 0.0 if is_ftrl else 0.01
        module(IDS).backward()
        outage = paused(cluster) if fault == "an outage" else nullcontext()
        with outage, suppress(embedps.ShardUnavailable, ValueError):
            optimizer.step()
        # A request that timed out may yet be carried out.
        elapse(1, "the time between the failed step and the next")
        with right_or_refused(client, module, -3 * rate):
            for _ in range(3):
                step(optimizer, module)


def test_a_worker_with_a_scheduler_goes_on_without_the_catalog(start_cluster: StartCluster) -> None:
    """The catalog has no majority, and the row's shard serves. Connected workers are promised to go on.
    The rate may stay as it is, but no step may fail or lose its gradients."""
    cluster = start_cluster(3, shards=6, replicas=1)
    with cluster.connect() as client:
        module = Embedding(sums(client, "t"), timeout=3)
        optimizer = SGD(module.parameters(), 1.0)
        scheduler, home = lr_scheduler.ExponentialLR(optimizer, 0.5), module.table.shard_of([7])[0]
        step(optimizer, module)
        client.flush()
        for node in set(cluster.nodes) - set(cluster.replicas(home)):
            node.kill()
        for _ in range(3):
            before = saved(client, module)
            scheduler.step()
            step(optimizer, module)
            assert saved(client, module) < before


@pytest.mark.parametrize("first_lr", [1.0, 0.0], ids=["control", "from 0"])
def test_a_rate_that_starts_at_zero_is_followed(
    client: embedps.Client, counter: Embedding, first_lr: float
) -> None:
    """The optimizer is made with a rate of 0, to freeze a group or for a warm-up that the loop sets by hand.
    While the dense rate is 0 the rows must stand still."""
    with right_or_refused(client, counter, 0):
        optimizer = SGD(counter.parameters(), first_lr)
        optimizer.param_groups[0]["lr"] = 0.0
        for _ in range(3):
            step(optimizer, counter)


@pytest.mark.parametrize("way", ["control", "small changes"])
def test_each_push_has_the_rate_of_its_step(
    cluster: Cluster, client: embedps.Client, counter: Embedding, name: str, way: str
) -> None:
    """The rate falls by 9%. Or it starts a warm-up at 0.1%, as on another worker that has yet to step.
    The row must move as a parameter of the optimizer would."""
    factor = 0.91 if way == "small changes" else 0.001
    with cluster.connect() as other:
        rows = Embedding(other.table(name))
        its, ours = SGD(rows.parameters(), 1.0), SGD(counter.parameters(), 1.0)
        for optimizer in its, ours:
            lr_scheduler.LambdaLR(optimizer, lambda _: factor)
        step(ours, counter)
        assert saved(client, counter) == pytest.approx(-factor)
        step(its, rows)


@pytest.mark.parametrize("lr", [1.0, 0.01], ids=["control", "set_lr"])
def test_a_scheduler_changes_the_rate_that_was_set_by_its_factor(
    client: embedps.Client, name: str, lr: float
) -> None:
    """A table's rate is lowered with `set_lr`, as for fine-tuning, and a scheduler halves the dense rate.
    The second step must move the row half as far as the first."""
    module = Embedding(sums(client, name))
    module.table.set_lr(lr)
    optimizer = SGD(module.parameters(), 0.1)
    scheduler, rows = lr_scheduler.ExponentialLR(optimizer, 0.5), []
    for _ in range(2):
        optimizer.zero_grad()
        module(IDS).backward()
        optimizer.step()
        scheduler.step()
        rows.append(row(module))
    assert rows == pytest.approx([-lr, -1.5 * lr])


SCHEDULERS: dict[str, Callable[[Any], Any]] = {
    "warm-up from 0": lambda optimizer: lr_scheduler.LambdaLR(optimizer, lambda step: step / 8),
    "one cycle": lambda optimizer: lr_scheduler.OneCycleLR(optimizer, 0.2, 8, cycle_momentum=False),
    "plateau": lambda optimizer: lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0),
}


@pytest.mark.parametrize("schedule", SCHEDULERS)
@pytest.mark.parametrize("attaches_last", [False, True])
@pytest.mark.parametrize("kind", ["SGD", "Adagrad", "Adam"])
def test_a_schedule_that_is_resumed_moves_a_row_as_it_does_a_parameter(
    client: embedps.Client, name: str, schedule: str, attaches_last: bool, kind: str
) -> None:
    module = Embedding(client.table(name, 1, optimizer=getattr(embedps, kind)(lr=0.1)))
    twin, states = nn.Parameter(torch.zeros(1)), None
    for _ in range(2):
        optimizer = getattr(torch.optim, kind)([twin, *module.parameters()], lr=0.1)
        if not attaches_last:
            attach(optimizer)
        scheduler = SCHEDULERS[schedule](optimizer)
        if states:
            optimizer.load_state_dict(states[0])
            scheduler.load_state_dict(states[1])
        if attaches_last:
            attach(optimizer)
        for gradient in range(1, 4):
            optimizer.zero_grad()
            (gradient * (module(IDS) + twin)).sum().backward()
            optimizer.step()
            scheduler.step(*[1.0] if schedule == "plateau" else [])
            assert saved(client, module) == pytest.approx(twin.item(), rel=1e-4)
        states = optimizer.state_dict(), scheduler.state_dict()
    assert client.table(name).lr == pytest.approx(0.1)


@pytest.mark.parametrize(
    ("new_scheduler", "steps"),
    [
        (lambda it: lr_scheduler.CyclicLR(it, 0.001, 0.1), 0),
        (lambda it: lr_scheduler.ChainedScheduler([lr_scheduler.CyclicLR(it, 0.001, 0.1)]), 0),
        (lambda it: lr_scheduler.LambdaLR(it, lambda step: 1 + step), 2),
    ],
    ids=["cyclic", "cyclic in a chain", "a warm-up from the first rate"],
)
def test_a_schedule_that_peaks_far_above_the_first_rate_is_refused(
    client: embedps.Client, counter: Embedding, new_scheduler: Callable[[Any], Any], steps: int
) -> None:
    scheduler = new_scheduler(optimizer := SGD(counter.parameters(), 0.001))
    with pytest.raises(ValueError, match="embedps_full_lr"):
        for _ in range(3):
            step(optimizer, counter)
            scheduler.step()
    assert saved(client, counter) == pytest.approx(before := -sum(range(steps + 1)))
    (group := optimizer.param_groups[0])["embedps_full_lr"] = 0.1
    step(optimizer, counter)
    assert saved(client, counter) == pytest.approx(before - group["lr"] / 0.1)


def test_a_table_takes_one_factor_in_a_step(client: embedps.Client, counter: Embedding, name: str) -> None:
    other, sharing = Embedding(sums(client, f"{name}-other")), Embedding(client.table(name))
    optimizer = SGD([{"params": each.parameters()} for each in (counter, other, sharing)], 1.0)
    for group, lr in zip(optimizer.param_groups, (0.5, 0.25, 0.125), strict=True):
        group["lr"] = lr
    (counter(IDS) + other(IDS)).backward()
    optimizer.step()
    optimizer.zero_grad()
    (counter(IDS) + other(IDS) + sharing(IDS)).backward()
    with pytest.raises(ValueError, match="different schedules"):
        optimizer.step()
    assert (saved(client, counter), saved(client, other)) == (-0.5, -0.25)


@pytest.mark.parametrize("lr", [math.nan, math.inf, -1.0, 1e39])
def test_a_rate_that_is_no_rate_is_refused(client: embedps.Client, counter: Embedding, lr: float) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    optimizer.param_groups[0]["lr"] = lr
    with pytest.raises(ValueError, match="learning rate"):
        step(optimizer, counter)
    assert saved(client, counter) == 0


def test_factors_are_replayed_from_the_log_and_are_the_same_on_all_replicas(
    start_cluster: StartCluster,
) -> None:
    """The pushes are sent while a node is dead, so some are sent again, and that node gets them late."""
    cluster = start_cluster(3, shards=1, replicas=3)
    with cluster.connect() as client:
        module = Embedding(sums(client, "t"), timeout=PATIENCE_S)
        optimizer = SGD(module.parameters(), 1.0)
        scheduler, outputs = lr_scheduler.ExponentialLR(optimizer, 0.5), [module(IDS) for _ in range(4)]
        cluster.leader(0).kill()
        for output in outputs:
            optimizer.zero_grad()
            output.backward()
            optimizer.step()
            scheduler.step()
        assert saved(client, module) == -1.875
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.start()
        assert saved(client, module) == -1.875
    cluster.wait_healthy()
    cluster.verify()


def set_rate_as_0_2_0_did(cluster: Cluster, name: str, lr: float) -> None:
    """For a table that has just been created, whose version is its ID."""
    with Raw(cluster.nodes[0], cluster.secret, AS_OWNER) as raw:
        table = raw.table_id(name)
        assert raw.ask(frame(var(15, table, table) + struct.pack("<f", lr))).kind == EDITED


@pytest.mark.parametrize("way", ["an upgrade", "load", "a second save", "a bare restore", "an import"])
def test_a_rate_that_an_old_schedule_left_is_not_taken_for_the_users(
    start_cluster: StartCluster, name: str, tmp_path: Path, way: str
) -> None:
    """0.2.0 had set the rate to a hundredth, for a schedule or for the user, who alone can say which."""
    cluster = start_cluster(1, shards=1, replicas=1)

    def move(client: embedps.Client, folder: Path) -> None:
        """The table's rate goes into files, and comes back."""
        if way == "an upgrade":
            cluster.nodes[0].restart()
            # Only the catalog answers this. Without it the shard may be the one to refuse, as below.
            client.tables(PATIENCE_S)
        elif way == "an import":
            cluster.run("export", name, str(folder))
            client.drop_table(name)
            cluster.run("import", str(folder))
        else:
            state = {"model": Embedding(client.table(name))}
            for each in [folder / "1", folder / "2"] if way == "a second save" else [folder]:
                save(state, each, client).result(PATIENCE_S)
                client.table(name).set_lr(0.75)
                client.restore(each) if way == "a bare restore" else load(state, each, client)

    with cluster.connect() as client:
        sums(client, name)
        set_rate_as_0_2_0_did(cluster, name, 0.01)
        assert client.tables()[name].lr == 0.01
        move(client, tmp_path / "old")
    with cluster.connect() as client, cluster.connect() as other:
        module = Embedding(client.table(name))
        optimizer = SGD(module.parameters(), 1.0)
        for factor in 1.0, 0.25:
            optimizer.param_groups[0]["lr"] = factor
            with pytest.raises(ValueError, match=r"set_lr\(1\).*set_lr\(0.01\)"):
                step(optimizer, module)
        assert saved(client, module) == 0
        other.table(name).set_lr(lr := 1.0 if way == "load" else 0.01)
        optimizer.step()
        assert saved(client, module) == pytest.approx(-0.25 * lr)
        move(client, tmp_path / "new")
    with cluster.connect() as client:
        module = Embedding(client.table(name))
        step(SGD(module.parameters(), 1.0), module)
        assert saved(client, module) == pytest.approx(-1.25 * lr)


def test_an_old_rate_is_noticed_though_the_nodes_map_lacks_it(start_cluster: StartCluster, name: str) -> None:
    """The node dies before it has written its map, and the worker comes before the catalog has a leader."""
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        sums(client, name)
        set_rate_as_0_2_0_did(cluster, name, 0.01)
        cluster.nodes[0].restart()
    with cluster.connect() as client:
        assert_no_step_is_taken(client, Embedding(client.table(name)), 1.0)


@pytest.mark.parametrize("factor", [1.0, 0.25])
def test_an_old_rate_is_noticed_though_the_table_was_opened_before_it(
    start_cluster: StartCluster, name: str, factor: float
) -> None:
    """So it is for a worker that runs while an export of 0.2.0 is imported with `--restore-lr`."""
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client, cluster.connect() as other:
        module = Embedding(sums(client, name))
        set_rate_as_0_2_0_did(cluster, name, 0.01)
        wait_until_the_shard_has_the_rate(other, name)
        assert_no_step_is_taken(client, module, factor)
        # Without a schedule, nothing counts twice.
        module = pushing(other.table(name))
        module(IDS).sum().backward()
        assert saved(other, module) == pytest.approx(-0.01)


def wait_until_the_shard_has_the_rate(client: embedps.Client, name: str) -> None:
    client.tables(PATIENCE_S)[name].push([8], torch.ones(1, 1).cpu().numpy()).result(PATIENCE_S)


def assert_no_step_is_taken(client: embedps.Client, module: Embedding, factor: float) -> None:
    """A shard's refusal is raised by the next lookup or flush."""
    optimizer = SGD(module.parameters(), 1.0)
    optimizer.param_groups[0]["lr"] = factor
    with pytest.raises((ValueError, embedps.PushError), match=r"set_lr\(1\).*set_lr\(0.01\)"):
        step(optimizer, module)
        client.flush(PATIENCE_S)
    assert module.table.pull([7]).item() == 0


def test_a_rate_that_is_imported_into_another_table_is_not_taken_for_an_old_one(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    client.table(f"{name}-source", 1, optimizer=embedps.SGD(0.5))
    sums(client, name)
    cluster.run("export", f"{name}-source", str(tmp_path))
    cluster.run("import", str(tmp_path), "--table", name, "--restore-lr")
    module = Embedding(client.tables(PATIENCE_S)[name])
    step(SGD(module.parameters(), 1.0), module)
    assert saved(client, module) == -0.5


def resume(client: embedps.Client, module: Embedding, lr: float, has_scheduler: bool) -> None:
    """The first life's optimizer was made with 0.1, and its rows had a factor of 1."""
    optimizers = [SGD(module.parameters(), it) for it in (0.1, lr)]
    for optimizer in optimizers if has_scheduler else []:
        lr_scheduler.StepLR(optimizer, 100)
    with right_or_refused(client, module, -1):
        optimizers[1].load_state_dict(optimizers[0].state_dict())
        step(optimizers[1], module)


@pytest.mark.parametrize(("lr", "has_scheduler"), [(0.001, True), (0.001, False), (10.0, True)])
def test_an_optimizer_that_is_resumed_with_another_rate_is_right_or_refused(
    client: embedps.Client, counter: Embedding, lr: float, has_scheduler: bool
) -> None:
    resume(client, counter, lr, has_scheduler)


def test_an_optimizer_that_is_resumed_with_a_higher_rate_and_no_scheduler_is_right_or_refused(
    client: embedps.Client, counter: Embedding
) -> None:
    resume(client, counter, 10.0, has_scheduler=False)


@pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")
@pytest.mark.parametrize("lr", [0.001, 10.0])
@pytest.mark.parametrize("schedule", ["by hand, lower", "by hand, higher", "one cycle"])
@pytest.mark.parametrize("way", ["torch.save", "save", "get_state_dict"])
def test_the_full_rate_goes_wherever_the_dense_one_goes(
    client: embedps.Client, counter: Embedding, tmp_path: Path, way: str, schedule: str, lr: float
) -> None:
    old, new = (SGD(counter.parameters(), it) for it in (0.1, lr))
    if schedule == "one cycle":
        for optimizer in old, new:
            lr_scheduler.OneCycleLR(optimizer, optimizer.defaults["lr"], 8, cycle_momentum=False)
    else:
        old.param_groups[0]["lr"] = 0.025 if "lower" in schedule else 0.2
    if way == "torch.save":
        torch.save(old.state_dict(), file := io.BytesIO())
        new.load_state_dict(torch.load(io.BytesIO(file.getvalue()), weights_only=True))
    elif way == "save":
        save({"model": counter, "optimizer": old}, tmp_path, client).result(PATIENCE_S)
        load({"model": counter, "optimizer": new}, tmp_path, client)
    else:
        set_optimizer_state_dict(counter, new, get_optimizer_state_dict(counter, old))
    step(new, counter)
    assert saved(client, counter) == pytest.approx(-old.param_groups[0]["lr"] / 0.1)


@pytest.mark.parametrize("way", ["load_state_dict", "load"])
@pytest.mark.parametrize(("lr", "lowered"), [(0.1, 0.1), (0.1, 0.025), (10.0, 0.1), (0.001, 0.1)])
def test_a_state_without_the_full_rate_must_have_begun_at_ours_or_be_told_it(
    client: embedps.Client, counter: Embedding, tmp_path: Path, way: str, lr: float, lowered: float
) -> None:
    """0.2.0 wrote such. Its optimizer was made with 0.1."""
    state = SGD([nn.Parameter(torch.zeros(1))], 0.1).state_dict()
    state["param_groups"][0]["lr"] = lowered
    optimizer = SGD(counter.parameters(), lr)
    if way == "load":
        save({"model": counter, "optimizer": state}, tmp_path, client).result(PATIENCE_S)
        load({"model": counter, "optimizer": optimizer}, tmp_path, client)
    else:
        optimizer.load_state_dict(state)
    attach(optimizer)
    if lr != lowered:
        # Saving it again tells no more.
        optimizer.load_state_dict(optimizer.state_dict())
        with pytest.raises(ValueError, match="embedps_full_lr"):
            step(optimizer, counter)
        optimizer.param_groups[0]["embedps_full_lr"] = 0.1
    step(optimizer, counter)
    assert saved(client, counter) == pytest.approx(-lowered / 0.1)
