"""Lists the sleeps in tests that poll nothing and give no reason, and fails if there are any."""

import ast
import sys
from collections.abc import Iterator
from pathlib import Path

TESTS = Path(__file__).resolve().parents[1]
# The check of the promises shares no code with the harness, and draws the times of its faults at random.
EXEMPT = [TESTS / "promises", TESTS / "harness/waiting.py"]
ADVICE = """\
A test waits for an event: use `eventually`, harness/barriers.py or harness/failpoints.py.
If the time itself matters (a lease, an outage), call `elapse(seconds, reason)` of harness/waiting.py."""


def bare_sleeps(node: ast.AST, polls: bool = False) -> Iterator[int]:
    """Their lines. A sleep in a `while` loop only sets how often the loop looks at its condition."""
    if isinstance(node, ast.Call) and ast.unparse(node.func) in ("time.sleep", "sleep") and not polls:
        yield node.lineno
    for child in ast.iter_child_nodes(node):
        yield from bare_sleeps(child, polls or isinstance(node, ast.While))


if __name__ == "__main__":
    found = [
        f"{file.relative_to(TESTS.parent)}:{line}: a bare sleep"
        for file in sorted(TESTS.rglob("*.py"))
        if not any(map(file.is_relative_to, EXEMPT))
        for line in bare_sleeps(ast.parse(file.read_text()))
    ]
    sys.exit("\n".join([*found, ADVICE]) if found else 0)
