"""Changes of tables and folders that the one who acts next cannot see."""

from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from old.make_sample import TRAINED
from test_changes_made_once import on_another_machine, run_until_it_shows
from test_old_releases import open_folders, unpack
from test_table_races import filled


@pytest.mark.open_bug("The retry of a drop or a swap from another machine is a new change")
def test_the_retry_of_a_drop_from_another_machine_spares_a_new_table(start_cluster: StartCluster) -> None:
    command = ["tables", "drop", "t"]
    with (cluster := start_cluster(2, replicas=1)).connect() as job:
        filled(job, "t", 1)
        run_until_it_shows(cluster, command, lambda: not job.tables())
        filled(job, "t", 2)
        with on_another_machine(cluster):
            cluster.run(*command, check=False)
        assert "t" in job.tables()


@pytest.mark.isolated
@pytest.mark.open_bug("Before `finalize`, an idle worker's first pushes after a swap go to the old table")
def test_no_push_is_saved_in_a_swapped_out_table_before_finalize(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = open_folders(start_cluster, unpack("level-3", tmp_path), TRAINED, 3)
    with cluster.connect() as operator, suppress(embedps.PushError), cluster.connect() as worker:
        (table := worker.table("live", 1)).push([7], np.ones((1, 1), np.float32)).result(PATIENCE_S)
        operator.rename_table(operator.clone_table("live", "next"), "live", swap=True)
        assert table.push([7], np.ones((1, 1), np.float32)).exception(PATIENCE_S)
