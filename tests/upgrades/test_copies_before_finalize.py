"""Before `finalize`, a table that takes the place of a follower's copy inherits its reserved names."""

from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from old.make_sample import TRAINED
from test_follow import Follow, count_up, follow
from test_old_releases import open_folders, unpack
from token_holders import Holder

__all__ = ["follow"]  # a fixture


@pytest.mark.isolated
def test_a_train_token_drops_no_table_that_was_swapped_in_before_finalize(
    start_cluster: StartCluster, follow: Follow, tmp_path: Path
) -> None:
    destination = open_folders(start_cluster, unpack("level-2", tmp_path), TRAINED, 3)
    count_up(source := start_cluster(1, replicas=1))
    (follower := follow(source, destination)).wait_until_level()
    follower.kill()
    with destination.connect() as owner, Holder(destination, "").connect() as job:
        owner.table("pretrained", 4, optimizer=embedps.SGD(0.0)).load(np.ones((9, 4)))
        owner.rename_table("pretrained", "t", swap=True)
        for _ in "before", "after":
            with suppress(embedps.Error):
                job.drop_table("t", PATIENCE_S)
            assert "t" in owner.tables()
            eventually(
                lambda: "level 4" in destination.run("upgrade", "finalize", check=False).stdout, "finalize"
            )
