"""The folder of a snapshot that has failed or hangs takes a later one, and a finished one never changes."""

import contextlib
import itertools
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually
from snapshots import remote, s3, stored_rows, ticket_option
from test_backups import IDS, count

__all__ = ["remote", "s3"]  # fixtures


def snapshot_in_two_parts(client: embedps.Client, location: str, metadata: Any) -> None:
    ticket = client.cut(metadata)
    for rank in range(2):
        client.snapshot(location, ticket=ticket, part=(rank, 2)).result(PATIENCE_S)


def test_the_folder_of_parts_that_failed_takes_those_of_a_later_step(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client:
        for name in "ab":
            count(client.table(name, 1))
        s3.hang_after(1)  # the listing
        # A drop fails only a snapshot that has named the table.
        failing = client.snapshot(remote, ticket=client.cut(1, tables=["a", "b"]), part=(0, 2))
        assert s3.hangs.wait(PATIENCE_S)
        client.drop_table("b")
        eventually(lambda: stored_rows(cluster) == len(IDS), "the dropped rows to be freed")
        s3.wake.set()
        assert failing.exception(PATIENCE_S)
        snapshot_in_two_parts(client, remote, 2)
        assert client.restore(remote) == 2


@pytest.mark.parametrize("command", ["snapshot", "export"])
def test_a_run_that_wakes_late_with_another_number_of_parts_spoils_nothing_that_is_finished(
    s3: S3,
    remote: str,
    start_cluster: StartCluster,
    tmp_path: Path,
    command: str,
) -> None:
    """Part 0/2 hangs before its first file, and the job is run again as one part, which finishes.
    When the first run wakes, the finished snapshot or export must stay as it is."""
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client:
        count(client.table("t", 4)).result(PATIENCE_S)
    write = ["snapshot", remote] if command == "snapshot" else ["export", "t", remote]
    ticket = ticket_option(cluster, tmp_path) if command == "snapshot" else []
    read = ["restore" if command == "snapshot" else "import", remote]
    s3.hang_after(1)  # the listing
    with subprocess.Popen([PROGRAM, *write, *ticket, "--part", "0/2"], env=cluster.environment):
        try:
            assert s3.hangs.wait(PATIENCE_S)
            eventually(lambda: len(s3.hung) >= 2, "its other file to hang too")
            s3.let_pass(sys.maxsize)
            cluster.run(*write)
            cluster.run(*read)
        finally:
            s3.wake.set()
    cluster.run(*read)


def test_the_folder_of_a_snapshot_that_failed_can_be_used_again(
    s3: S3,
    remote: str,
    start_cluster: StartCluster,
) -> None:
    """A snapshot is killed while it renames its files, so the folder holds no finished one.
    The next call must either write its own there, or fail and leave no finished part."""
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        count(client.table("t", 4)).result(PATIENCE_S)
        s3.hang_after(3)  # the listing, the draft, and the look for a manifest
        command = [PROGRAM, "snapshot", remote, "--metadata", '"first"']
        with subprocess.Popen(command, env=cluster.environment) as killed:
            assert s3.hangs.wait(PATIENCE_S)
            killed.kill()
        s3.let_pass(sys.maxsize)
        with pytest.raises(embedps.SnapshotError, match="no finished snapshot"):
            client.restore(remote)
        try:
            client.snapshot(remote, "second").result(PATIENCE_S)
        except embedps.SnapshotError as error:
            with contextlib.suppress(embedps.SnapshotError):
                pytest.fail(f"it failed ({error}), and left the finished snapshot {client.restore(remote)!r}")
        else:
            assert client.restore(remote) == "second"


def test_a_snapshot_may_hang_at_any_request_and_its_folder_takes_a_later_one(
    s3: S3, name: str, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        table = client.table("t", 1)
        for requests in itertools.count():
            prefix = f"{name}-{requests}"
            location, first = f"s3://bucket/{prefix}", ["--metadata", "1"]
            table.assign(IDS, np.ones((len(IDS), 1), np.float32)).result(PATIENCE_S)
            s3.hang_after(requests)
            with subprocess.Popen([PROGRAM, "snapshot", location, *first], env=cluster.environment) as hung:
                try:
                    eventually(lambda: s3.hangs.is_set() or hung.poll() is not None, "the snapshot to hang")
                    if "_manifest-0-of-1.json" in s3.digests(prefix):
                        break
                    count(table).result(PATIENCE_S)
                    s3.let_pass(sys.maxsize)
                    client.snapshot(location, 2).result(PATIENCE_S)
                    finished = s3.digests(prefix)
                finally:
                    s3.wake.set()
            assert s3.digests(prefix) == finished, f"it hung after {requests} requests"
            assert len(finished) == 2, "a file, and the manifest"
            assert client.restore(location) == 2 and (table.pull(IDS) == 2).all()
            assert hung.returncode == 1
    assert requests > 8


def test_a_part_that_is_killed_while_it_renames_its_files_leaves_the_folder_to_a_later_step(
    s3: S3, name: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    """Once it has made the claim, the other parts of a later step must wait for that step's run of it."""
    cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as client:
        count(client.table("t", 1)).result(PATIENCE_S)
        for requests in itertools.count():
            prefix = f"{name}-{requests}"
            location, first = (
                f"s3://bucket/{prefix}",
                [*ticket_option(cluster, tmp_path, "--metadata", "1"), "--part", "0/2"],
            )
            s3.hang_after(requests)
            with subprocess.Popen([PROGRAM, "snapshot", location, *first], env=cluster.environment) as killed:
                assert s3.hangs.wait(PATIENCE_S)
                killed.kill()
            s3.let_pass(sys.maxsize)
            if {file.split("-")[0] for file in s3.digests(prefix)} >= {"rows", "_claim.json"}:
                break
            snapshot_in_two_parts(client, location, 2)
            assert client.restore(location) == 2 and len(s3.digests(prefix)) == 4
        assert len(s3.digests(prefix)) == 2, "a file, and the claim"
        with pytest.raises(embedps.SnapshotError, match=r"another ticket.*or part 0/2 before this one"):
            client.snapshot(location, ticket=client.cut(2), part=(1, 2), timeout=3).result(PATIENCE_S)
        assert len(s3.digests(prefix)) == 2
        early = client.snapshot(location, ticket=(ticket := client.cut(2)), part=(1, 2))
        eventually(lambda: any(it.startswith("rows-1") for it in s3.digests(prefix)), "part 1 to wait")
        client.snapshot(location, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
        early.result(PATIENCE_S)
        assert client.restore(location) == 2 and len(s3.digests(prefix)) == 4


@pytest.mark.parametrize("way", ["control", "claimed"])
def test_the_folder_of_a_part_that_died_before_its_manifest_can_be_used_again(
    s3: S3, remote: str, start_cluster: StartCluster, tmp_path: Path, way: str
) -> None:
    """Part 0/2 is killed when it has made the claim. No part is finished, so a later step must succeed."""
    cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as client:
        count(client.table("t", 1)).result(PATIENCE_S)
        s3.hang_at("/_claim.json", after=0 if way == "control" else 1)
        command = [
            PROGRAM,
            "snapshot",
            remote,
            *ticket_option(cluster, tmp_path, "--metadata", "1"),
            "--part",
            "0/2",
        ]
        with subprocess.Popen(command, env=cluster.environment) as killed:
            assert s3.hangs.wait(PATIENCE_S)
            killed.kill()
        s3.let_pass(sys.maxsize)
        snapshot_in_two_parts(client, remote, 2)
        assert client.restore(remote) == 2


def test_a_second_attempt_does_not_finish_a_part_that_died_after_its_claim(
    s3: S3, name: str, remote: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    """No part of the first was finished. The second has the same metadata, and its part 0 is the slower."""
    cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as client:
        count(table := client.table("t", 1)).result(PATIENCE_S)
        s3.hang_at("/_claim.json", after=1)
        command = [
            PROGRAM,
            "snapshot",
            remote,
            *ticket_option(cluster, tmp_path, "--metadata", "1"),
            "--part",
            "0/2",
        ]
        with subprocess.Popen(command, env=cluster.environment) as killed:
            assert s3.hangs.wait(PATIENCE_S)
            killed.kill()
        s3.let_pass(sys.maxsize)
        count(table).result(PATIENCE_S)
        error = client.snapshot(remote, ticket=client.cut(1), part=(1, 2), timeout=3).exception(PATIENCE_S)
        if error is None:
            client.restore(remote)
            pytest.fail(f"the dead part is finished, and rows are of steps {np.unique(table.pull(IDS))}")
        assert "part 0/2 before this one" in str(error)
        early = client.snapshot(remote, ticket=(ticket := client.cut(1)), part=(1, 2))
        eventually(lambda: any(it.startswith("rows-1") for it in s3.digests(name)), "part 1 to wait")
        client.snapshot(remote, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
        early.result(PATIENCE_S)
        count(table).result(PATIENCE_S)
        assert client.restore(remote) == 1 and (table.pull(IDS, PATIENCE_S) == 2).all()


def test_of_three_snapshots_that_race_for_a_folder_one_succeeds_and_is_restored(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    count(client.table(name, 1)).result(PATIENCE_S)

    def succeeds(folder: Path, step: int) -> bool:
        with contextlib.suppress(embedps.SnapshotError):
            client.snapshot(folder, step, tables=[name]).result(PATIENCE_S)
            return True
        return False

    with ThreadPoolExecutor(3) as pool:
        for folder in (tmp_path / str(nth) for nth in range(5)):
            outcomes = list(pool.map(succeeds, [folder] * 3, range(3)))
            assert sum(outcomes) == 1 and client.restore(folder) == outcomes.index(True)


def test_a_url_that_has_lost_a_slash_is_no_local_folder(
    client: embedps.Client, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    for location in Path("s3://bucket/a"), Path("s3://bucket/a").resolve():
        with pytest.raises(embedps.SnapshotError, match="as a string"):
            client.snapshot(location, tables=[client.table(name, 1)]).result(PATIENCE_S)
    assert not any(tmp_path.iterdir())


def test_a_failed_snapshot_leaves_no_files_and_a_killed_ones_drafts_keep_nobody_out(
    s3: S3, client: embedps.Client, name: str, remote: str
) -> None:
    count(client.table(name, 1)).result(PATIENCE_S)
    faults = iter([None, None, None, "403 AccessDenied"])

    def fail_the_last_draft(request: dict[str, Any]) -> str | None:
        if fault := next(faults, None) if request["REQUEST_METHOD"] == "PUT" else None:
            eventually(lambda: len(s3.digests(name)) == 3, "the other drafts")
        return fault

    s3.fault = fail_the_last_draft
    assert client.snapshot(remote, tables=[name]).exception(PATIENCE_S)
    assert not s3.digests(name)
    s3.call("PUT", f"/{name}/_draft-0-of-1-abc", b"rows")
    ticket = client.cut(tables=[name])
    for rank in range(2):
        client.snapshot(remote, ticket=ticket, part=(rank, 2)).result(PATIENCE_S)
    assert len(s3.digests(name)) == 6, "a file for each shard, and two manifests"


def test_a_snapshot_fails_if_its_manifest_cannot_be_synced(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    client.table(name, 1)
    folder, library = tmp_path / "snapshot", tmp_path / "failing.so"
    source = f"""
        #include <errno.h>
        #include <unistd.h>
        int fsync(int file) {{
            return access("{folder}/_manifest-0-of-1.json", F_OK) ? 0 : (errno = EIO, -1);
        }}
    """
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=source, text=True, check=True)
    environment = {**cluster.environment, "LD_PRELOAD": str(library)}
    done = subprocess.run(
        [PROGRAM, "snapshot", folder, name], env=environment, capture_output=True, text=True
    )
    assert done.returncode == 1 and "cannot write _manifest" in done.stderr


def test_refused_snapshots_oust_no_cut(client: embedps.Client, name: str, tmp_path: Path) -> None:
    table = client.table(name, dim=1)
    ticket = client.cut(tables=[table])
    (full := tmp_path / "full").mkdir()
    (full / "other").touch()
    for _ in range(70):
        with pytest.raises(embedps.SnapshotError):
            client.snapshot(full, tables=[table]).result(PATIENCE_S)
    client.snapshot(tmp_path / "good", ticket=ticket).result(PATIENCE_S)
