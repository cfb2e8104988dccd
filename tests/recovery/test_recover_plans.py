"""`recover` starts from the best that is left, loses no more than it says, and may be run twice at once."""

import os
import pty
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import OWN_GROUP, PATIENCE_S, PROGRAM, Cluster, Node, StartCluster, eventually
from test_deleting import flip_a_byte
from waiting import elapse

IDS = np.arange(1000)
IN_MEMORY = ["--durability", "memory"]
# For what may also never happen.
SHORT_S = 8.0


def counts(
    client: embedps.Client, name: str = "counts", dim: int = 1, timeout: float = PATIENCE_S
) -> embedps.Table:
    return client.table(name, dim=dim, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros(), timeout=timeout)


def add(cluster: Cluster, pushes: int, ids: np.ndarray = IDS, dim: int = 1) -> None:
    """Adds 1 to each row so many times, and returns once all of that is acknowledged."""
    with cluster.connect() as client:
        table = counts(client, dim=dim)
        for _ in range(pushes):
            table.push(ids, -np.ones((len(ids), dim), np.float32), PATIENCE_S).result(PATIENCE_S)


def values(cluster: Cluster, ids: np.ndarray = IDS, timeout: float = PATIENCE_S) -> set[float]:
    """All the different values that a new client reads."""
    with cluster.connect() as client:
        return set(np.unique(client.table("counts", timeout=timeout).pull(ids, timeout=timeout)).tolist())


def wait_for_checkpoints(cluster: Cluster, nodes: Sequence[Node]) -> None:
    """Until each of the nodes has finished another checkpoint of shard 0. In memory mode that takes 23 s."""

    def finished() -> dict[str, int]:
        return {it["node"]: it["checkpoints"] for it in cluster.status()["shards"][0]["members"]}

    before = finished()
    eventually(lambda: all(finished()[it.address] > before[it.address] for it in nodes), "checkpoints")


def reboot_onto(old_disks: dict[Node, Path]) -> None:
    for node, disk in old_disks.items():
        node.power_off()
        node.restore_disk(disk)
    for node in old_disks:
        node.start()


def shard_apart_from_the_catalog(cluster: Cluster) -> int:
    status = cluster.wait_settled()
    catalog = {*status["catalog"]["replicas"]}
    return int(next(it["id"] for it in status["shards"] if not catalog & {*it["replicas"]}))


def wait_for_line(node: Node, *words: str, since: int = 0, timeout: float = PATIENCE_S) -> None:
    """More closely than `eventually` does."""
    deadline = time.monotonic() + timeout
    while not any(all(it in line for it in words) for line in node.log.read_text()[since:].splitlines()):
        assert time.monotonic() < deadline, f"{node} has not logged {words}"
        time.sleep(0.001)


@contextmanager
def recovering(
    cluster: Cluster, *arguments: str, terminal: int | None = None
) -> Iterator[subprocess.Popen[str]]:
    """With a terminal, it asks first."""
    with subprocess.Popen(
        [PROGRAM, "recover", *arguments, *([] if terminal else ["--yes"])],
        env=cluster.environment,
        stdin=terminal,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        **OWN_GROUP,
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def read_plan(recover: subprocess.Popen[str]) -> str:
    """Returns once it asks."""
    output = recover.stdout
    assert output is not None
    return "".join(iter(lambda: output.readline().partition("This cannot be undone")[0], ""))


def strace(*arguments: str) -> list[str]:
    if not shutil.which("strace"):
        pytest.skip("needs strace")
    return ["strace", "-qq", "-o", os.devnull, *arguments]


@contextmanager
def hung_log(node: Node) -> Iterator[None]:
    """The node's writes to its log wait, and nothing else is touched."""
    assert node.process
    tasks = Path(f"/proc/{node.process.pid}/task").iterdir()
    task = next(it for it in tasks if (it / "comm").read_text().strip() == "log-writer")
    inject = ["-e", "trace=/^pwrite", "-e", "inject=/^pwrite:delay_enter=30s"]
    with subprocess.Popen([*strace(*inject), "-p", task.name]) as tracer:
        try:
            eventually(lambda: "TracerPid:\t0" not in (task / "status").read_text(), "strace to attach", 10)
            yield
        finally:
            tracer.kill()


# An order names what it starts from.


def test_a_forced_recover_does_not_start_from_a_replica_that_has_moved_away(
    start_cluster: StartCluster,
) -> None:
    """While `recover --force` waits for its "yes", new nodes come, and balancing moves replicas to them.
    No node has failed. It must refuse or use a replica that exists, and not start healthy shards empty."""
    cluster = start_cluster(shards=8)
    add(cluster, 3)
    keyboard, terminal = pty.openpty()
    command = [PROGRAM, "recover", "--force", "all"]
    with subprocess.Popen(
        command,
        env=cluster.environment,
        stdin=terminal,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as recover:
        try:
            said = read_plan(recover)
            for _ in range(3):
                cluster.add_node()
            eventually(
                lambda: [it["replicas"] for it in cluster.wait_settled()["nodes"]] == [4] * 6, "balance"
            )
            os.write(keyboard, b"yes\n")
            said += recover.communicate(timeout=PATIENCE_S)[0]
        finally:
            recover.kill()
            os.close(keyboard)
            os.close(terminal)
    assert values(cluster) == {3}, said


def test_recover_does_not_go_on_with_a_node_that_has_lost_the_chosen_replica(
    start_cluster: StartCluster,
) -> None:
    """`recover` says that it loses nothing. Its chosen node fails, and returns with a new disk meanwhile.
    The other survivor has every push, so the shard must not be started empty, nor that replica deleted."""
    cluster = start_cluster(shards=1)
    add(cluster, 3)
    cluster.verify()
    dead, *survivors = cluster.nodes
    dead.wipe()
    survivors[0].power_off()
    survivors[0].start()
    with ThreadPoolExecutor() as pool:
        recover = pool.submit(cluster.run, "recover", "--yes", "--timeout", "20", check=False)
        (chosen,) = eventually(
            lambda: [it for it in survivors if "asks to recover shard 0" in it.log.read_text()], "the order"
        )
        chosen.wipe()
        chosen.start()
    said = recover.result().stdout + recover.result().stderr
    assert "LOSES NOTHING" in said
    if recover.result().returncode:
        cluster.run("recover", "--yes")
    assert values(cluster) == {3}, said


def test_a_crash_of_the_chosen_node_during_recover_loses_nothing(start_cluster: StartCluster) -> None:
    """`recover` says that it loses nothing. Its chosen node is killed just as a checkpoint gets its name.
    It starts again at once, and no disk is harmed, so every row must still be there."""
    cluster = start_cluster(shards=8)
    add(cluster, 3)
    cluster.verify()
    dead, *survivors = cluster.nodes
    dead.wipe()
    survivors[0].power_off()
    survivors[0].start()
    files = {node: [node.data / "checkpoints" / f"{it}.checkpoint" for it in range(8)] for node in survivors}
    with ThreadPoolExecutor() as pool:
        recover = pool.submit(cluster.run, "recover", "--yes", "--timeout", "20", check=False)
        (chosen, *_) = eventually(
            lambda: [it for it in survivors if "asks to recover shard" in it.log.read_text()], "the orders"
        )

        def inodes() -> list[int]:
            return [os.stat(file).st_ino for file in files[chosen]]

        before = inodes()
        while inodes() == before and not recover.done():
            pass
        chosen.restart()
    said = recover.result().stdout + recover.result().stderr
    assert "LOSES NOTHING" in said
    if recover.result().returncode:
        cluster.run("recover", "--yes")
    assert values(cluster) == {3}, (said, re.findall("giving up the replica.*", chosen.log.read_text()))


# The plan takes the best.


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_recover_takes_a_new_checkpoint_rather_than_an_old_replica(
    start_cluster: StartCluster, durability: str
) -> None:
    """One node is stopped for maintenance. Later the others lose their replicas, but not a checkpoint.
    `recover` must go back to the newest checkpoint, and not to the day on which the first was stopped."""
    cluster = start_cluster(shards=1, init_arguments=["--durability", durability])
    stopped, one, other = cluster.nodes
    add(cluster, 1)
    cluster.verify()
    stopped.stop()
    add(cluster, 99)
    wait_for_checkpoints(cluster, [one, other])
    one.kill()
    other.kill()
    if durability == "disk":
        one.wipe()
        flip_a_byte(min((other.data / "log").glob("*.log")), 4096 + 30)
    cluster.start()
    eventually(lambda: all(it["up"] for it in cluster.status()["nodes"]), "all nodes")

    plan = cluster.run("recover", "--yes").stdout
    assert values(cluster) == {100}, plan


def test_recover_takes_a_sound_checkpoint_rather_than_a_damaged_one(start_cluster: StartCluster) -> None:
    """In memory mode all three nodes crash. Their checkpoints hold the same rows, and one has a bad byte.
    `recover` must not bring back half of that one, call it a success, and throw the two sound ones away."""
    cluster, ids = start_cluster(shards=1, init_arguments=IN_MEMORY), np.arange(20_000)
    add(cluster, 1, ids, dim=64)
    wait_for_checkpoints(cluster, cluster.nodes)
    for node in cluster.nodes:
        node.kill()
    cluster.start()
    plan = cluster.run("recover", check=False).stdout
    (chosen,) = [node for node in cluster.nodes if f"checkpoint on {node}" in plan]
    file = chosen.data / "checkpoints" / "0.checkpoint"
    flip_a_byte(file, file.stat().st_size // 4)

    done = cluster.run("recover", "--yes", check=False)
    if done.returncode:  # It may also refuse, and take another the next time.
        done = cluster.run("recover", "--yes")
    with cluster.connect() as client:
        lost = int((client.table("counts").pull(ids, timeout=PATIENCE_S)[:, 0] != 1).sum())
    assert lost == 0, f"{lost} of {len(ids)} rows from before the checkpoint are gone:\n{done.stdout}"


def test_a_damaged_checkpoint_is_used_only_once_the_plan_has_said_so(start_cluster: StartCluster) -> None:
    cluster, ids = start_cluster(1, shards=1, replicas=1, init_arguments=IN_MEMORY), np.arange(20_000)
    (node,) = cluster.nodes
    add(cluster, 1, ids, dim=64)
    node.stop()
    node.start()
    cluster.wait_healthy()
    node.restart()
    file = node.data / "checkpoints" / "0.checkpoint"
    flip_a_byte(file, file.stat().st_size // 2)

    first = cluster.run("recover", "--yes", check=False)
    assert first.returncode and "found its checkpoint damaged" in first.stderr, "the order is not refused"
    assert "LEFT CLOSED" in cluster.run("recover", "--yes", check=False).stdout
    assert "DAMAGED" in cluster.run("recover", "--yes", "--empty").stdout
    with cluster.connect() as client:
        assert set(client.table("counts").pull(ids, timeout=PATIENCE_S).flat) == {0, 1}


def test_of_two_histories_recover_keeps_the_one_with_all_pushes(start_cluster: StartCluster) -> None:
    """Two runs of `recover` did not know of each other, and the shard halts. One side has 100 pushes more.
    The third must start from that side, as docs/recovery.md says."""
    cluster = start_cluster(shards=1)
    first, second, third = cluster.nodes
    add(cluster, 3)
    cluster.verify()
    second.kill()
    third.wipe()
    # Each side gets an empty node, so that it has two replicas.
    spare = cluster.add_node()
    cluster.run("recover", "--yes")
    add(cluster, 100)
    first.kill()
    spare.kill()

    second.start()
    third.start()
    cluster.run("recover", "--yes")
    # So this side's map has the higher version.
    for nth in range(60):
        cluster.run("repairs", "--grace", f"{100 + nth}s")
    first.start()
    eventually(lambda: cluster.status()["shards"][0]["halted"], "the shard to halt", 20)

    # Both catalogs have changed, so one must be named. That does not choose the shard's side.
    plan = cluster.run("recover", "--yes", "--keep", f"catalog={second.address}").stdout
    assert values(cluster) == {103}, plan


@pytest.mark.filterwarnings("ignore::embedps.PushesLost")
def test_two_forced_runs_at_once_halt_nothing(start_cluster: StartCluster) -> None:
    """Under load two plans start from different nodes, since each takes the replica that is ahead now."""
    cluster = start_cluster(shards=3)
    add(cluster, 3)
    done = threading.Event()

    def train() -> None:
        with cluster.connect() as client:
            table = counts(client, "busy")
            while not done.is_set():
                with suppress(embedps.Error, TimeoutError):
                    table.push(IDS, np.ones((len(IDS), 1), np.float32), 1)

    with ThreadPoolExecutor() as pool:
        pool.submit(train)
        try:
            for _ in range(6):
                cluster.wait_settled()
                with (
                    recovering(cluster, "--force", "all") as one,
                    recovering(cluster, "--force", "all") as other,
                ):
                    said = [it.communicate(timeout=PATIENCE_S)[0] for it in (one, other)]
                assert 0 in (one.returncode, other.returncode), said
                assert "halted" not in "".join(said), said
        finally:
            done.set()
    cluster.wait_settled()
    assert values(cluster) == {3}


def test_two_forced_runs_at_once_and_a_third_lose_no_old_rows(start_cluster: StartCluster) -> None:
    """Two operators force one shard at the same moment, from different nodes. No disk is harmed.
    If that halts it, the third run that they are told of must keep the rows, and not an empty history."""
    cluster = start_cluster(6, shards=2)
    add(cluster, 3)
    shard = shard_apart_from_the_catalog(cluster)
    second, third, first = sorted(cluster.replicas(shard), key=lambda it: it.address)
    for _ in range(2):
        cluster.verify()
        keyboard, terminal = pty.openpty()
        # Under load two plans differ by themselves, since each takes the replica that is ahead just then.
        first.kill()
        third.kill()
        with recovering(cluster, "--force", str(shard), terminal=terminal) as other:
            said = read_plan(other)
            first.start()
            third.start()
            cluster.wait_settled()
            since = len(second.log.read_text())
            with recovering(cluster, "--force", str(shard)) as one:
                # The pause widens a window of 50 ms, and decides which side the catalog hears of first.
                with suppress(AssertionError):
                    wait_for_line(second, "is deleted", since=since, timeout=SHORT_S)
                first.pause()
                os.write(keyboard, b"yes\n")
                said += other.communicate(timeout=PATIENCE_S)[0]
                first.resume()
                said += one.communicate(timeout=PATIENCE_S)[0]
        os.close(keyboard)
        os.close(terminal)
        elapse(1, "the time before the third run")
        said += cluster.run("recover", "--yes").stdout
        assert values(cluster) == {3}, said
        cluster.wait_settled()


def test_recover_takes_no_checkpoint_of_another_cluster(start_cluster: StartCluster) -> None:
    """A node has lost its log, and is started for another cluster. Its checkpoint has more pushes.
    That cluster's `recover` must not take it for its own."""
    old = start_cluster(1, shards=1, replicas=1, init_arguments=IN_MEMORY)
    add(old, 50)
    old.nodes[0].stop()
    cluster = start_cluster(shards=1)
    add(cluster, 3)
    cluster.verify()
    _, dead, stranger = cluster.nodes
    dead.wipe()
    stranger.wipe()
    (stranger.data / "checkpoints").mkdir(parents=True)
    shutil.copy(old.nodes[0].data / "checkpoints" / "0.checkpoint", stranger.data / "checkpoints")
    stranger.log.write_text("")
    stranger.start()
    eventually(
        lambda: re.search("(joined the|does not join) cluster", stranger.log.read_text()), "its verdict"
    )

    plan = cluster.run("recover", "--yes").stdout
    assert values(cluster) == {3}, plan


@pytest.mark.open_bug(
    "`recover` can undo the last outcomes of a shard whose majority was destroyed", always=False
)
def test_recover_applies_no_push_that_a_later_leader_has_refused(start_cluster: StartCluster) -> None:
    """A leader crashes alone with a push in its log. The others are out of memory, and refuse it.
    They are destroyed, and `recover` starts from the first. A refused push is never applied."""
    cluster = start_cluster(shards=1)
    add(cluster, 1, np.arange(1000, 150_000), dim=256)
    cluster.verify()
    leader = cluster.leader(0)
    others = [node for node in cluster.nodes if node is not leader]
    with cluster.connect() as client:
        table, ones = client.table("counts"), np.ones((len(IDS), 256), np.float32)
        table.push(IDS + 1000, 0 * ones, PATIENCE_S).result(PATIENCE_S)
        for node in others:
            node.pause()
        push = table.push(IDS, -ones, PATIENCE_S)
        elapse(1, "the length of the pause")
        for node in cluster.nodes:
            node.kill()
        for node in others:
            node.arguments += ["--memory-limit", "280MiB"]
            node.start()
        error = push.exception(PATIENCE_S)
        assert isinstance(error, embedps.PushError) and list(error.refused) == [0]
        with suppress(embedps.PushError):
            client.flush()
    for node in others:
        node.wipe()
    leader.start()
    plan = cluster.run("recover", "--yes").stdout
    assert values(cluster) == {0}, plan


# The catalog's map.


def roll_the_catalog_back(cluster: Cluster, changes: int = 300) -> tuple[list[Node], list[int]]:
    """Its nodes go back to before the table was made, and start while the others are down after a crash.
    Returns those others, and the shards that have a majority on them."""
    status = cluster.wait_settled()
    old = [cluster.node(address) for address in status["catalog"]["replicas"]]
    others = [node for node in cluster.nodes if node not in old]
    sound = [it["id"] for it in status["shards"] if len({*map(str, others)} & {*it["replicas"]}) >= 2]
    old_disks = {node: node.save_disk() for node in old}
    for node in old:
        node.start()
    cluster.wait_healthy()
    add(cluster, 3)
    # So the table is not one from "just before the failure", and the true map stays the newest by far.
    with cluster.connect() as client:
        other = counts(client, "other")
        for nth in range(changes):
            other.set_lr(2 + nth, timeout=PATIENCE_S)
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    return others, sound


def test_recover_of_the_catalog_takes_the_newest_map(start_cluster: StartCluster) -> None:
    """The catalog's three nodes return on old disks, and give up the other three, which return later.
    `recover` must take their newer map, as it says, and not have their sound shards delete a table."""
    cluster = start_cluster(6, shards=4, init_arguments=["--grace", "8s"])
    others, sound = roll_the_catalog_back(cluster)
    eventually(lambda: any(it["state"] == "dead" for it in cluster.status().get("nodes", [])), "a change")
    forgetful_version = cluster.status()["map_version"]
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: all(cluster.status()["shards"][it]["healthy"] for it in sound), "the sound shards")
    before = cluster.status()
    assert before["map_version"] > forgetful_version and all(before["shards"][it]["rows"] for it in sound)

    plan = cluster.run("recover", "--yes").stdout
    elapse(3, "a watch that no rows are deleted")
    after = cluster.status()
    assert [after["shards"][it]["rows"] for it in sound] == [before["shards"][it]["rows"] for it in sound], (
        plan
    )
    assert "counts" in [table["name"] for table in after["tables"]]


@pytest.mark.parametrize("unanswered", [20, 0], ids=["bug", "control"])
def test_recover_of_the_catalog_prefers_a_committed_map_to_a_deposed_leaders_log(
    start_cluster: StartCluster, unanswered: int
) -> None:
    """The catalog's leader crashes with requests in its log. Its followers go on, and are later destroyed.
    Other nodes hold the newest map, so `recover` must keep its table, and the rows of their sound shards."""
    cluster = start_cluster(6, shards=4)
    status = cluster.wait_settled()
    leader = cluster.catalog_leader()
    followers = [cluster.node(it) for it in status["catalog"]["replicas"] if it != leader.address]
    sound = [it["id"] for it in status["shards"] if not {*it["replicas"]} & {*status["catalog"]["replicas"]}]
    assert sound

    # A job starts, and each of its workers asks for its table, while only the leader's disk writes.
    def open_table(client: embedps.Client) -> None:
        with suppress(embedps.Error):
            counts(client, timeout=1)
        client.close()

    workers = [cluster.connect() for _ in range(unanswered)]
    with hung_log(followers[0]), hung_log(followers[1]), ThreadPoolExecutor(20) as pool:
        list(pool.map(open_table, workers))
        for node in (leader, *followers):
            # A traced process cannot be waited for yet.
            assert node.process
            node.process.kill()
    for node in (leader, *followers):
        node.kill()
    for node in followers:
        node.start()
    add(cluster, 3)
    before = eventually(lambda: [cluster.status()["shards"][it]["rows"] for it in sound], "rows")

    for node in followers:
        node.wipe()
    leader.start()
    plan = cluster.run("recover", "--yes").stdout
    elapse(3, "a watch that no rows are deleted")
    assert all(before) and [cluster.status()["shards"][it]["rows"] for it in sound] == before, plan


def test_recover_keeps_the_tables_of_a_map_with_a_lower_version(start_cluster: StartCluster) -> None:
    """The catalog returns on old disks, and makes so many changes that its map passes the true one.
    The true map's table has rows in sound shards, so `recover` must ask, and lose neither table."""
    cluster = start_cluster(6, shards=4)
    others, sound = roll_the_catalog_back(cluster, changes=0)
    with cluster.connect() as client:
        counts(client, "new")
    for nth in range(60):
        cluster.run("repairs", "--grace", f"{100 + nth}s")
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: all(cluster.status()["shards"][it]["healthy"] for it in sound), "the sound shards")
    before = [cluster.status()["shards"][it]["rows"] for it in sound]

    assert cluster.run("recover", "--yes", check=False).returncode
    plan = cluster.run("recover", "--yes", f"--keep=catalog={others[0]}").stdout
    cluster.run("tables", "adopt", "new", "--empty")
    assert {table["name"] for table in cluster.status()["tables"]} == {"counts", "other", "new"}, plan
    with cluster.connect() as client:
        assert all(before) and (counts(client).pull(IDS, PATIENCE_S) == 3).sum() == sum(before), plan


# The command.


def test_a_forced_recover_that_leaves_a_shard_alone_does_not_succeed(start_cluster: StartCluster) -> None:
    """One replica is still loading when `recover --force all` runs, as after going back to volume snapshots.
    The command must start that shard anew too, or fail."""
    cluster = start_cluster(6, shards=4)
    add(cluster, 3)
    slow = cluster.replicas(0)[0]
    slow.kill()
    file = slow.data / "checkpoints" / "0.checkpoint"
    slow.wrapper = strace("-Df", "-P", str(file), "-e", "trace=openat", "-e", "inject=openat:delay_enter=10s")
    slow.start()
    done = cluster.run("recover", "--yes", "--force", "all", check=False)
    assert done.returncode or "Left alone" not in done.stdout, done.stdout


def test_pushes_outlive_a_forced_recover_whose_node_falls_silent_as_it_begins(
    start_cluster: StartCluster,
) -> None:
    """The chosen node hangs before anybody has heard of its new history, and the command is given up.
    Whatever the others acknowledge from then on must still be there when that node returns."""
    cluster, ballast = start_cluster(shards=1), np.arange(1000, 50_000)
    add(cluster, 1, ballast, dim=64)
    cluster.verify()
    with recovering(cluster, "--force", "0") as recover:
        assert recover.stdout is not None
        plan = recover.stdout.readline() + recover.stdout.readline()
        (chosen,) = [node for node in cluster.nodes if f"replica on {node}." in plan]
        wait_for_line(chosen, "starting the group anew")
        chosen.pause()
    with cluster.connect() as client:
        push = client.table("counts").push(IDS, -np.ones((len(IDS), 64), np.float32), PATIENCE_S)
        with suppress(TimeoutError):
            push.result(SHORT_S / 2)
        chosen.resume()
        push.result(PATIENCE_S)
    eventually(lambda: "no longer a member" in cluster.logs(1000), "the others to give way")
    cluster.wait_settled()
    assert values(cluster) == {1}


def test_recover_ends_if_its_chosen_node_reboots(start_cluster: StartCluster) -> None:
    """The chosen node starts the shard anew, and reboots before the command has heard of it.
    The command must go on or say what to do, and not wait for its timeout, which is 10 minutes by default."""
    cluster = start_cluster(shards=1)
    add(cluster, 3)
    cluster.verify()
    for node in cluster.nodes[1:]:
        node.wipe()
    with recovering(cluster, "--timeout", "40") as recover:
        wait_for_line(cluster.nodes[0], "starting the group anew", "shard=0")
        recover.send_signal(signal.SIGSTOP)
        eventually(lambda: cluster.status()["shards"][0]["leader"], "the shard to be started anew")
        cluster.nodes[0].power_off()
        cluster.nodes[0].start()
        recover.send_signal(signal.SIGCONT)
        said = recover.communicate(timeout=PATIENCE_S)[0]
    assert "timed out" not in said and "gave up" not in said, said


def test_recover_ends_if_its_chosen_node_stays_away(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1)
    add(cluster, 3)
    cluster.verify()
    survivor, *others = cluster.nodes
    for node in others:
        node.wipe()
    with recovering(cluster) as recover:
        wait_for_line(survivor, "asks to recover")
        survivor.kill()
        said = recover.communicate(timeout=PATIENCE_S)[0]
    assert recover.returncode and "run `embedps recover` again" in said, said
    cluster.start()
    cluster.run("recover", "--yes")
    assert values(cluster) == {3}


def test_two_operators_at_once_do_not_block_each_other(start_cluster: StartCluster) -> None:
    """Two nodes are destroyed, and two operators run `recover` at the same moment.
    One of them must succeed."""
    cluster = start_cluster(shards=1)
    add(cluster, 3)
    cluster.verify()
    for node in cluster.nodes[1:]:
        node.wipe()
    with recovering(cluster, "--timeout", "30") as one, recovering(cluster, "--timeout", "30") as other:
        said = [it.communicate(timeout=PATIENCE_S)[0] for it in (one, other)]
    assert 0 in (one.returncode, other.returncode), said


def test_a_plan_still_holds_after_an_empty_node_has_stopped(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1, init_arguments=["--grace", "2s"])
    survivor, lost, empty = cluster.nodes
    add(cluster, 3)

    def groups() -> list[dict]:
        status = cluster.status()
        return [*status["shards"], status["catalog"]]

    # Two voters are left. The third node returns empty while there is no leader to invite it.
    empty.wipe()
    eventually(lambda: all(len(it["replicas"]) == 2 for it in groups()), "the voter's removal")
    lost.wipe()
    eventually(lambda: not any(it["leader"] for it in groups()), "the leaders to step down")
    for node in (empty, lost):
        node.start()
        eventually(lambda: node.log.read_text().count("joined the cluster") == 2, "its map")  # noqa: B023

    keyboard, terminal = pty.openpty()
    with recovering(cluster, terminal=terminal) as recover:
        assert str(survivor) in read_plan(recover)
        empty.kill()
        os.write(keyboard, b"yes\n")
        said = recover.communicate(timeout=PATIENCE_S)[0]
    os.close(keyboard)
    os.close(terminal)
    assert "the cluster has changed" not in said and values(cluster) == {3}, said
