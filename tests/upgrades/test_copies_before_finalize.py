"""Before `finalize`, a follower can neither mark its own copies, nor lock those that it takes over."""

from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from old.make_sample import TRAINED
from test_follow import Follow, assert_level, contents, count_up, follow
from test_follow_alterations import advice, train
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
        with pytest.raises(embedps.Error, match="embedps upgrade finalize"):
            owner.rename_table("pretrained", "t", swap=True)
        # Of the swaps by name, only those with a draft are made before level 3.
        owner.rename_table("pretrained", draft := "_follow/other@0")
        owner.rename_table("t", draft, swap=True)
        for _ in "before", "after":
            with suppress(embedps.Error):
                job.drop_table("t", PATIENCE_S)
            assert "t" in owner.tables()
            eventually(
                lambda: "level 4" in destination.run("upgrade", "finalize", check=False).stdout, "finalize"
            )


@pytest.mark.isolated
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
        eventually(lambda: "late" not in server.tables(), "the later copy to go")
        eventually(lambda: "early" not in server.tables(), "the earlier copy to go")


def trainable_pair(start_cluster: StartCluster, folder: Path) -> tuple[Cluster, Cluster]:
    """Both have a table with a learning rate, and the destination is at level 3."""
    pair = start_cluster(1, replicas=1), open_folders(start_cluster, unpack("level-3", folder), TRAINED, 3)
    count_up(pair[0])
    with pair[0].connect() as trainer, pair[1].connect() as server:
        server.table("t", 4, optimizer=embedps.SGD(1.0), seed=trainer.table("t").seed)
    return pair


@pytest.mark.isolated
def test_no_follower_overwrites_training_before_finalize(
    start_cluster: StartCluster, follow: Follow, tmp_path: Path
) -> None:
    source, destination = pair = trainable_pair(start_cluster, tmp_path)
    options = ["--overwrite", "t"]
    with destination.connect() as job:
        train(table := job.table("t"))
        trained = contents(destination)
        assert "set_lr(0)" in follow(*pair, *options).error()
        assert contents(destination) == trained
        table.set_lr(0)
        for restarts in False, True:
            assert_level(follower := follow(*pair, *options), *pair)
            if restarts:
                follower.kill()
            table.set_lr(1)
            train(table)
            trained = contents(destination)
            count_up(source)
            assert "set_lr(0)" in (follow(*pair, *options) if restarts else follower).error()
            table.set_lr(0)
            options = advice(follow(*pair, *options))
            assert contents(destination) == trained
        assert_level(follower := follow(*pair, *options), *pair)
        follower.kill()
        eventually(
            lambda: "level 4" in destination.run("upgrade", "finalize", check=False).stdout, "finalize"
        )
        count_up(source)
        assert_level(follow(*pair), *pair)
        assert 0 < job.table("t").lr < 1e-30
