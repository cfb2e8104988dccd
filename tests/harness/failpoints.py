"""Tells a test when a process reaches a named step, and can hold it there. Only the checked build has them.

A node's steps are the names in the replica crate's calls of `cover`, and a command's are those in calls of
`failpoints::reach`. crates/net/src/failpoints.rs is the other end.
"""

import functools
import os
import tempfile
from pathlib import Path

import pytest

from cluster import PROGRAM, Cluster, Node, eventually


@functools.cache
def has_failpoints(program: str = PROGRAM) -> bool:
    return b"FAILPOINTS" in Path(program).read_bytes()


class Failpoint:
    """One step of the nodes and commands that the cluster starts from now on.

    It does nothing until it is armed, and each arming catches only the first process that gets there.
    """

    def __init__(self, cluster: Cluster, step: str) -> None:
        if not has_failpoints():
            pytest.skip("needs the failpoints of the checked build")
        self.cluster, self.step = cluster, step
        self._file = Path(tempfile.mkdtemp(dir=cluster.memory), "armed")
        others = cluster.environment.get("FAILPOINTS", "")
        cluster.environment["FAILPOINTS"] = f"{others};{step}=return({self._file})"

    def arm(self, stops: bool = True) -> "Failpoint":
        """Unless it `stops`, the process only notes the step and goes on, so that its leases hold."""
        for earlier in self._file.parent.iterdir():
            earlier.unlink()
        self._stops, draft = stops, self._file.with_name("draft")
        draft.write_text("stop" if stops else "")
        draft.rename(self._file)
        return self

    def wait(self) -> int:
        """Returns the ID of the process that has reached the step, once it has stopped if it is to."""
        claim = eventually(lambda: next(self._file.parent.glob("armed.*"), None), f"the step {self.step!r}")
        pid = int(claim.suffix[1:])
        if self._stops:
            os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        return pid

    def wait_for_node(self) -> Node:
        """As `wait`. Kill the node, or resume it."""
        pid = self.wait()
        return next(node for node in self.cluster.nodes if node.process and node.process.pid == pid)


def in_nodes(cluster: Cluster, *steps: str) -> list[Failpoint]:
    """Restarts the nodes with these failpoints. Call it before `init`, so that the restart is no fault."""
    points = [Failpoint(cluster, step) for step in steps]
    for node in cluster.nodes:
        node.restart()
    return points
