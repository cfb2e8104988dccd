"""A machine with several disks that listens on 0.0.0.0, as deploy/embedps.service has it."""

import pytest

from machines_with_disks import change_disks
from network import PORT


@pytest.mark.open_bug("With `--listen 0.0.0.0`, adding or removing a disk stops the machine's other nodes")
@pytest.mark.isolated
def test_the_other_folders_keep_their_ports_when_a_drained_disk_is_left_out() -> None:
    """ "Drain its node, and restart the command without its `--data`"."""
    change_disks(True, PORT, "bc")


@pytest.mark.open_bug("With `--listen 0.0.0.0`, adding or removing a disk stops the machine's other nodes")
@pytest.mark.isolated
def test_the_old_folders_keep_their_ports_when_a_disk_is_added() -> None:
    """ "Each old folder keeps its port, and the new one gets the lowest that is free"."""
    change_disks(True, None, "nabc")


@pytest.mark.isolated
@pytest.mark.parametrize(("drained_port", "disks"), [(PORT, "bc"), (None, "nabc")], ids=["left out", "added"])
def test_control_the_folders_keep_their_ports_on_one_address(drained_port: int | None, disks: str) -> None:
    """The same, with the host's name in `--listen`."""
    change_disks(False, drained_port, disks)
