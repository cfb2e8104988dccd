"""Opens tables by name and creates those that are missing, with a few requests however many they are."""

import hashlib
import time
from collections.abc import Mapping
from dataclasses import fields
from typing import Any

from embedps import _native
from embedps._connection import Connection
from embedps._definitions import Definition, check_name, given_parts
from embedps._errors import ShardUnavailable
from embedps._table import Table, renew_all

_IF_RESERVED = (
    "A table that a restore has dropped is also waited for. If that restore has died, run it again, or for "
    "a roll-back call embedps.torch.Checkpoints.finish_roll_back"
)


def open_tables(
    connection: Connection, definitions: Mapping[str, Mapping[str, Any]], timeout: float
) -> dict[str, Table]:
    """Nothing is created unless all that exist fit their definitions."""
    deadline = time.monotonic() + timeout
    wanted = {name: _given(name, parts) for name, parts in definitions.items()}
    native, left_s = connection.within(timeout)
    found = native.find_tables([(name, "dim" in given) for name, given in wanted.items()], left_s)
    tables = {
        name: _checked(connection, table, wanted[name])
        for name, table in zip(wanted, found, strict=True)
        if table is not None
    }
    if missing := [name for name in wanted if name not in tables]:
        new = [(name, Definition(1, _seed_of(name)).with_parts(wanted[name])) for name in missing]
        try:
            created = native.create_missing(new, max(0.0, deadline - time.monotonic()))
        except ShardUnavailable as error:
            if not error.shards:
                error.args = (f"{error}. {_IF_RESERVED}",)
            raise
        # Another worker may have come first, with another definition.
        tables |= {it.name: _checked(connection, it, wanted[it.name]) for it in created}
    renew_all(connection, [table._native for table in tables.values()])
    return {name: tables[name] for name in wanted}


def _given(name: str, parts: Mapping[str, Any]) -> dict[str, Any]:
    check_name(name)
    if not isinstance(parts, Mapping):
        raise TypeError(f"the definition of {name!r} must be a dict, such as {{'dim': 64}}, not {parts!r}")
    known = [it.name for it in fields(Definition)]
    if unknown := [key for key in parts if key not in known]:
        raise TypeError(f"the definition of {name!r} has {unknown}, but can only have {known}")
    return given_parts(**parts)


def _checked(connection: Connection, native: _native.Table, given: dict[str, Any]) -> Table:
    table = Table(connection, native)
    if "dim" in given:
        table._left_out = frozenset({"optimizer", "init", "state"} - given.keys())
    if given:
        native.compare(table._definition().with_parts(given))
    return table


def _seed_of(name: str) -> int:
    return int.from_bytes(hashlib.blake2b(name.encode(), digest_size=8).digest(), "little")
