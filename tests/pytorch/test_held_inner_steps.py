"""A wrapping optimizer raises between the inner steps of two modules, and no part of the batch is lost."""

from contextlib import ExitStack, closing, suppress

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, eventually

pytest.importorskip("torch")

from test_torch_inner_steps import InTurn, refuse, two_towers
from torch_loops import IDS, saved


def rows(client: embedps.Client, name: str) -> list[float]:
    """Row 7 of the first table, and row 8 of the second."""
    return [client.table(f"{name}-{nth}").pull([7 + nth], PATIENCE_S).item() for nth in range(2)]


def test_a_batch_is_whole_after_its_replay(cluster: Cluster, name: str) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        optimizer = InTurn(towers := two_towers(client, name))
        hook = optimizer.parts[1].register_step_pre_hook(refuse)
        for _ in range(3):
            if client.resume(*(it.table for it in towers)) > 0:
                break
            with client.batch(0), suppress(FloatingPointError, ValueError):
                optimizer.zero_grad()
                (towers[0](IDS) + towers[1](IDS + 1)).sum().backward()
                optimizer.step()
                client.flush(PATIENCE_S)
            hook.remove()
        assert (saved(client, towers[0]), saved(client, towers[1], 8)) == (-1, -1)


def test_a_flush_has_the_inner_step_before_one_that_raised(client: embedps.Client, name: str) -> None:
    optimizer = InTurn(towers := two_towers(client, name))
    optimizer.parts[1].register_step_pre_hook(refuse)
    (towers[0](IDS) + towers[1](IDS)).sum().backward()
    with pytest.raises(FloatingPointError):
        optimizer.step()
    assert saved(client, towers[0]) == -1


@pytest.mark.parametrize("flushes", [False, True])
@pytest.mark.parametrize("caught", [(), (FloatingPointError,)], ids=["raised", "caught"])
def test_a_batch_is_whole_after_a_restart(
    cluster: Cluster, client: embedps.Client, name: str, flushes: bool, caught: tuple[type[Exception], ...]
) -> None:
    for fails in True, False:
        writer = embedps.connect(cluster.address, PATIENCE_S, writer=name)
        with suppress(FloatingPointError), closing(writer), ExitStack() as ending, suppress(*caught):
            if flushes:
                ending.callback(writer.flush, PATIENCE_S)
            optimizer = InTurn(towers := two_towers(writer, name))
            if fails:
                optimizer.parts[1].register_step_pre_hook(refuse)
            assert writer.resume(*(it.table for it in towers)) == 0
            with writer.batch(0):
                (towers[0](IDS) + towers[1](IDS + 1)).sum().backward()
                optimizer.step()
    eventually(lambda: rows(client, name) == [-1, -1], "the whole batch")


@pytest.mark.parametrize(
    ("sequel", "expected"), [("other optimizer", [-1, -1]), ("same step", [-2, -1]), ("same batch", [-1, -1])]
)
def test_a_writer_keeps_the_inner_step_however_it_goes_on(
    cluster: Cluster, client: embedps.Client, name: str, sequel: str, expected: list[int]
) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as writer:
        optimizer = InTurn(towers := two_towers(writer, name))
        hook = optimizer.parts[1].register_step_pre_hook(refuse)
        (towers[0](IDS) + towers[1](IDS + 1)).sum().backward()
        with writer.batch(0), pytest.raises(FloatingPointError):
            optimizer.step()
        hook.remove()
        if sequel == "other optimizer":
            with writer.batch(1):
                optimizer.parts[1].step()
        elif sequel == "same step":
            with writer.batch(1):
                optimizer.step()
        else:
            with writer.batch(0), pytest.raises(ValueError, match="batch"):
                optimizer.step()
                writer.flush(PATIENCE_S)
    eventually(lambda: rows(client, name) == expected, "the writer's pushes")
