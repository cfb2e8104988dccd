"""A `state_dict` holds no rows, and every way of loading one says so unless it is told to keep them."""

import copy
import io
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import embedps

pytest.importorskip("torch")

import torch
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.checkpoint.state_dict import get_model_state_dict, set_model_state_dict

from embedps.torch import Embedding, attach, keep_rows

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is", "error::UserWarning:embedps")


@pytest.fixture
def model(client: embedps.Client, name: str) -> Any:
    table = client.table(name, 1, optimizer=embedps.SGD(1.0), init=embedps.Zeros())
    return nn.Sequential(Embedding(table), nn.Linear(1, 1))


def train(model: Any) -> None:
    """Row 7 and the bias each go down by 1."""
    optimizer = attach(torch.optim.SGD(model.parameters(), 1.0))
    optimizer.zero_grad()
    (model[0](torch.tensor([7])) + model[1].bias).backward()
    optimizer.step()


def through_a_file(model: Any, folder: Path) -> Callable[[], Any]:
    torch.save(model.state_dict(), folder / "model.pt")
    return lambda: model.load_state_dict(torch.load(folder / "model.pt"))


def through_a_copy(model: Any, folder: Path) -> Callable[[], Any]:
    best = copy.deepcopy(model.state_dict())
    return lambda: model.load_state_dict(best)


def through_dcp(model: Any, folder: Path) -> Callable[[], Any]:
    dcp.save({"model": model}, checkpoint_id=folder)
    return lambda: dcp.load({"model": model}, checkpoint_id=folder)


def through_dcp_in_place(model: Any, folder: Path) -> Callable[[], Any]:
    dcp.save(model.state_dict(), checkpoint_id=folder)
    return lambda: dcp.load(model.state_dict(), checkpoint_id=folder)


def through_dcp_in_the_background(model: Any, folder: Path) -> Callable[[], Any]:
    dcp.async_save({"model": model}, checkpoint_id=folder).result()
    return lambda: dcp.load({"model": model}, checkpoint_id=folder)


def through_the_helpers_of_dcp(model: Any, folder: Path) -> Callable[[], Any]:
    state = {key: it.clone() for key, it in get_model_state_dict(model).items()}
    return lambda: set_model_state_dict(model, state)


WAYS = [
    through_a_file,
    through_a_copy,
    through_dcp,
    through_dcp_in_place,
    through_dcp_in_the_background,
    through_the_helpers_of_dcp,
]


@pytest.mark.parametrize("way", WAYS)
def test_loading_raises_unless_the_rows_are_to_be_kept(
    client: embedps.Client, model: Any, tmp_path: Path, way: Any
) -> None:
    bias = model[1].bias.item()
    with keep_rows():
        load = way(model, tmp_path)
    with (
        pytest.raises((RuntimeError, dcp.CheckpointException), match=r'Missing.*"0.rows"|restores no rows'),
        warnings.catch_warnings(),
    ):
        warnings.simplefilter("ignore")
        load()
    for row in -1, -2:
        train(model)
        with keep_rows():
            load()
        client.flush()
        assert (model[0].table.pull([7]).item(), model[1].bias.item()) == (row, bias)


@pytest.mark.parametrize("way", [through_a_file, through_dcp, through_dcp_in_place])
def test_a_job_hears_at_its_first_save_that_it_has_no_backup(model: Any, tmp_path: Path, way: Any) -> None:
    with pytest.warns(UserWarning, match="will lack the rows"):
        way(model, tmp_path)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_lax_load_raises_too_unless_it_leaves_the_module_out(model: Any, is_frozen: bool) -> None:
    model.requires_grad_(not is_frozen)
    with pytest.warns(UserWarning, match="keep_rows"), pytest.raises(RuntimeError, match="keep_rows"):
        model.load_state_dict(model.state_dict(), strict=False)
    with pytest.warns(UserWarning, match="keep_rows"):
        assert model.load_state_dict(model[1:].state_dict(), strict=False) == (["0.rows"], [])


def test_keeping_the_rows_keeps_the_check_of_other_keys(model: Any) -> None:
    """0.2.0 wrote no stand-ins. A model that had `nn.Embedding` wrote its `weight`."""
    state = {"0.weight": torch.ones(9, 1), "1.weight": torch.ones(1, 1)}
    with keep_rows():
        assert model.load_state_dict(state, strict=False) == (["1.bias"], ["0.weight"])


def test_a_saved_state_can_be_read_without_embedps(model: Any) -> None:
    with keep_rows():
        torch.save(model.state_dict(), file := io.BytesIO())
    assert b"embedps" not in file.getvalue()


def test_an_assigned_state_sets_the_dtype_and_the_model_trains_on(client: embedps.Client, model: Any) -> None:
    with keep_rows():
        model.load_state_dict(model.state_dict(), assign=True)
        model.load_state_dict({key: it.double() for key, it in model.state_dict().items()}, assign=True)
    assert model(torch.tensor([7])).dtype == torch.float64
    train(model)
    client.flush()
    assert model[0].table.pull([7]).item() == -1
