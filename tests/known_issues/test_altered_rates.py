"""An `alter` should leave the learning rate of the definition alone unless it names it."""

import pytest

import embedps


@pytest.mark.open_bug("An `alter` of the optimizer makes the present learning rate the definition's")
def test_alter_keeps_the_rate_of_the_definition(client: embedps.Client, name: str) -> None:
    (table := client.table(name, 1, optimizer=embedps.Adam(1.0))).set_lr(0.125)
    table.alter(max_gradient=10)
    assert (table.optimizer.lr, table.lr) == (1.0, 0.125)
