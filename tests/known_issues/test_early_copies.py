"""A follower's copy should go with its source, even if it was begun before `finalize`."""

from pathlib import Path

import pytest

from cluster import StartCluster, eventually
from old.make_sample import TRAINED
from test_follow import Follow, follow
from test_old_releases import open_folders, unpack

__all__ = ["follow"]  # a fixture


@pytest.mark.isolated
@pytest.mark.open_bug("A follower never drops a copy that it began before `finalize`")
def test_a_copy_from_before_finalize_goes_with_its_source(
    start_cluster: StartCluster, follow: Follow, tmp_path: Path
) -> None:
    destination = open_folders(start_cluster, unpack("level-2", tmp_path), TRAINED, 3)
    source = start_cluster(1, replicas=1)
    with source.connect() as trainer, destination.connect() as server:
        trainer.table("early", 4)
        (follower := follow(source, destination)).wait_until_level("early")
        follower.kill()
        eventually(
            lambda: "level 4" in destination.run("upgrade", "finalize", check=False).stdout, "finalize"
        )
        trainer.table("late", 4)
        follow(source, destination).wait_until_level("late")
        trainer.drop_table("early")
        trainer.drop_table("late")
        # The copy that is dropped last shows when the follower has dealt with both.
        eventually(lambda: "late" not in server.tables(), "the later copy to go")
        eventually(lambda: "early" not in server.tables(), "the earlier copy to go", timeout=2)
