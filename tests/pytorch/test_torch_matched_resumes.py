"""A trainer that resumes inside `keep_rows` steps only if its dense layers are those of the rows' step."""

from contextlib import nullcontext

import pytest

from cluster import PATIENCE_S

pytest.importorskip("torch")

import torch
from torch import distributed, nn
from torch.distributed.checkpoint.state_dict import get_model_state_dict
from torch.optim import SGD

import embedps
from embedps.torch import Embedding, keep_rows, load, save
from torch_loops import on_two_ranks, saved, step, sums

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

GIVEN = {
    "the model": lambda model: model,
    "a state_dict": lambda model: model.state_dict(),
    "PyTorch's state_dict": get_model_state_dict,
}


def copy_of(model):
    return {key: it.clone() for key, it in model.state_dict().items()}


def two_steps(client, name, folder, dense=None):
    """Returns the model, and a trainer's checkpoints of the step before the folder's and of that step."""
    model = nn.Sequential(Embedding(sums(client, name)), nn.Linear(1, 1) if dense is None else dense)
    earlier = copy_of(model)
    step(SGD(model.parameters(), 1.0), model)
    save({"model": model}, folder, client).result(PATIENCE_S)
    return model, earlier, copy_of(model)


def check_resume(client, model, state, is_same, write=nn.Module.load_state_dict):
    before = saved(client, model[0])
    with keep_rows(), nullcontext() if is_same else pytest.raises(RuntimeError, match="the same step"):
        write(model, state)
        step(SGD(model.parameters(), 1.0), model[0])
    assert saved(client, model[0]) == pytest.approx(before - is_same)


def in_place(model, state):
    for key, it in model.state_dict().items():
        it.copy_(state[key])


@pytest.mark.parametrize("write", [nn.Module.load_state_dict, in_place])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("way", GIVEN)
def test_only_the_rows_step_is_resumed(client, name, tmp_path, way, dtype, write):
    model, earlier, same = two_steps(client, name, tmp_path)
    load({"model": GIVEN[way](model)}, tmp_path, client)
    model.to(dtype)
    check_resume(client, model, earlier, False, write)
    check_resume(client, model, same, True, write)


@pytest.mark.parametrize("way", ["a copy", "another model", "no dense layer", "frozen"])
def test_a_step_that_cannot_be_compared_is_refused(client, name, tmp_path, way):
    dense = {"no dense layer": nn.Identity(), "frozen": nn.Linear(1, 1).requires_grad_(False)}.get(way)
    model, earlier, _ = two_steps(client, name, tmp_path, dense)
    other = nn.Sequential(Embedding(model[0].table), nn.Linear(1, 1))
    load({"model": {"a copy": copy_of(model), "another model": other}.get(way, model)}, tmp_path, client)
    check_resume(client, model, earlier, False)


def test_a_layer_that_cannot_be_compared_is_not_vouched_for_by_an_idle_one(client, name, tmp_path):
    idle = nn.Linear(1, 1)
    idle.unused = nn.Parameter(torch.zeros(1))
    model, earlier, _ = two_steps(client, name, tmp_path, idle)
    load({"model": model}, tmp_path, client)
    for it in idle.weight, idle.bias:
        it.data = it.data.double()
    check_resume(client, model, earlier, False)


def resume_sharded(rank, address, name, folder):
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    with embedps.connect(address, PATIENCE_S) as client:
        dense = fully_shard(nn.Linear(1, 2), mesh=init_device_mesh("cpu", (2,)))
        model = nn.Sequential(Embedding(sums(client, name), gradient_scale=1), dense)
        earlier = copy_of(model)
        step(SGD(model.parameters(), 1.0), model)
        save({"model": model}, folder, client).result(PATIENCE_S)
        same = copy_of(model)
        distributed.barrier()
        load({"model": model}, folder, client)
        with keep_rows():
            model.load_state_dict(earlier)
            with pytest.raises(RuntimeError, match="the same step"):
                step(SGD(model.parameters(), 1.0), model[0])
            model.load_state_dict(same)
            step(SGD(model.parameters(), 1.0), model[0])


def test_sharded_dense_layers_are_compared(cluster, name, tmp_path):
    on_two_ranks(resume_sharded, tmp_path, cluster.address, name, tmp_path / "saved")
