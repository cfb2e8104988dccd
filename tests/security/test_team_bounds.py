"""The servers keep a team within its bounds, and no team can use up what all share."""

import signal
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
import raw
from barriers import sizes_heard
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually
from failpoints import Failpoint
from intruder import AS_TRAINER, token
from process_memory import peak_mib
from snapshots import count
from test_hostile_tokens import one_node
from token_holders import IDS, Holder, failure, ones
from waiting import elapse

SMALL = embedps.Lifetime(max_rows=1000)


@pytest.mark.heavy
def test_a_shard_can_be_rebuilt_whatever_a_team_alters(start_cluster: StartCluster) -> None:
    """A team pushes IDs whose hashes share ten bits, and only then gives its table admission.
    The pushes or the alteration may be refused."""
    cluster = start_cluster(shards=1, serve_arguments=["--memory-limit", "2GiB"])
    ads, node = Holder(cluster, "ads."), cluster.nodes[2]
    with raw.Raw(node, ads.token, AS_TRAINER) as trainer:
        ids = raw.ids_with_hashes(np.arange(28_800, dtype=np.uint64) << np.uint64(39), trainer.seed())
    with ads.connect() as team, suppress(embedps.Error):
        table = team.table("ads.t", 1024, optimizer=embedps.Adam(lr=0.1), wire="int8")
        for part in np.split(ids, 12):
            failure(table, part)
        table.alter(lifetime=embedps.Lifetime(admit_after=2, candidates=2**14))
        table.stats(PATIENCE_S)
    node.wipe()
    node.start()
    eventually(lambda: cluster.status().get("healthy"), "the shard of all teams to be rebuilt", timeout=45)


@pytest.mark.parametrize("shards", [4, 30])
def test_a_teams_restores_make_no_more_tables_than_a_cluster_may_have(
    start_cluster: StartCluster, shards: int
) -> None:
    """A token begins 30 restores of 1,000 tiny tables, and only then finishes them."""
    cluster = start_cluster(1, replicas=1, shards=shards, serve_arguments=["--memory-limit", "128MiB"])
    cluster.run("quota", "ads.", "10MiB")
    (node,), ads, last = cluster.nodes, Holder(cluster, "ads."), "ads.t"
    with ads.connect() as team:
        team.table(last, 1, lifetime=SMALL)
    # SGD with a rate of 1, zeros, and max_rows=4. The table's present rate follows.
    one, zero = struct.pack("<f", 1), struct.pack("<f", 0)
    definition = raw.var(1, 0) + one + raw.var(0, 0, 0) + zero + raw.var(0, 0, 0, 2, 0, 1, 0, 4, 0) + one
    with raw.Raw(node, ads.token, AS_TRAINER) as trainer:
        for key in range(1, 31):
            names = [f"ads.{key}.{nth}x" for nth in range(1000)]
            version = trainer.table_id(last)
            tables = b"".join(raw.text(name) + definition for name in names)
            if trainer.ask(raw.frame(raw.var(20, 3, key, version, len(names)) + tables)).kind == raw.REFUSED:
                break
            last = names[-1]
        for key in range(1, 31):
            trainer.ask(raw.frame(raw.var(20, 1, key)))
    with cluster.connect() as operator:
        made, peak = len(operator.tables(PATIENCE_S)), peak_mib(node)
    assert made <= min(4096, 32_768 // shards) and peak <= 128, (
        f"there are {made} tables, and the node took {peak} MiB of 128"
    )


@pytest.mark.parametrize(("dim", "max_rows"), [(1024, 32), (16, 20_000)], ids=["few_wide_rows", "many_rows"])
def test_a_team_reserves_no_more_than_its_quota(start_cluster: StartCluster, dim: int, max_rows: int) -> None:
    """A team creates tables until one is refused."""
    cluster = start_cluster(1, replicas=1, shards=16, serve_arguments=["--memory-limit", "512MiB"])
    cluster.run("quota", "ads.", "10MiB")
    reserved_mib, lifetime = 0.0, embedps.Lifetime(max_rows=max_rows)
    with Holder(cluster, "ads.").connect() as team, suppress(embedps.Error):
        for nth in range(100):
            table = team.table(f"ads.t{nth}", dim, optimizer=embedps.Adam(lr=0.1), lifetime=lifetime)
            reserved_mib += table.stats()["reserved_bytes"] / 2**20
    assert reserved_mib <= 10, f"they reserve {reserved_mib:.0f} MiB. {cluster.run('quota').stdout}"


def test_a_team_that_uses_its_whole_quota_is_restored_in_parts(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, replicas=1, shards=24)
    cluster.run("quota", "ads.", "16MiB")
    with (
        cluster.connect() as operator,
        Holder(cluster, "ads.").connect() as team,
        ThreadPoolExecutor() as pool,
    ):
        table, max_rows = team.table("ads.t", 4, lifetime=SMALL), 0
        for bit in reversed(range(6, 24)):
            with suppress(embedps.Error):
                table.alter(lifetime=embedps.Lifetime(max_rows=max_rows + 2**bit))
                max_rows += 2**bit
        table.load(np.ones((100, 4), np.float32))
        team.snapshot(tmp_path).result(PATIENCE_S)
        for client in operator, team:
            client.table("ads.t").load(np.zeros((100, 4), np.float32))
            for part in [pool.submit(client.restore, tmp_path, part=(nth, 2)) for nth in range(2)]:
                part.result()
            assert client.table("ads.t").pull(np.arange(100)).all()


def test_a_teams_restore_leaves_other_teams_room_to_train(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The snapshot is of another cluster, and is a tenth too large for what is free here."""
    with start_cluster(1, replicas=1, shards=2).connect() as source:
        source.table("ads.t", 64).load(np.ones((420_000, 64), np.float32))
        source.snapshot(tmp_path / "s").result(PATIENCE_S)
    cluster = start_cluster(1, replicas=1, shards=2, serve_arguments=["--memory-limit", "256MiB"])
    with Holder(cluster, "ads.").connect() as team, Holder(cluster, "feed.").connect() as other:
        table = other.table("feed.t", 64)
        table.load(np.ones((100_000, 64), np.float32))
        with suppress(embedps.SnapshotError):
            team.restore(tmp_path / "s")
        elapse(2, "the time between the restore and the other team's push")
        error = failure(table, IDS + 10**7)
        assert error is None, f"the restore has taken the memory that another team's pushes need: {error}"


@pytest.mark.parametrize(
    ("others_rows", "reserves", "refusal"),
    [(250_000, False, "a node needed the memory"), (500, True, "with their rows"), (50_000, False, None)],
    ids=["too many", "reserved", "control"],
)
def test_a_teams_restore_must_fit_at_its_last_step(
    start_cluster: StartCluster, tmp_path: Path, others_rows: int, reserves: bool, refusal: str | None
) -> None:
    """Another team's rows come after the command's own last check, as if it had made none.

    A node that sees them grow gives the restore up. If their room is only reserved, the catalog refuses.
    """
    with start_cluster(1, replicas=1, shards=2).connect() as source:
        source.table("ads.t", 64).load(np.ones((230_000, 64), np.float32))
        source.snapshot(tmp_path / "s").result(PATIENCE_S)
    cluster = start_cluster(1, replicas=1, shards=2, serve_arguments=["--memory-limit", "256MiB"])
    last_step = Failpoint(cluster, "load: only the last step is left").arm()
    environment = {**cluster.environment, "EMBEDPS_TOKEN": Holder(cluster, "ads.").token}
    command = [PROGRAM, "restore", str(tmp_path / "s")]
    with (
        Holder(cluster, "feed.").connect() as other,
        subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as restore,
    ):
        try:
            last_step.wait()
            table = other.table("feed.t", 64)
            for bits in range(17, 7, -1) if reserves else ():
                with suppress(embedps.Error):
                    other.table(f"feed.{bits}", 64, lifetime=embedps.Lifetime(max_rows=1 << bits))
            for ids in np.array_split(np.arange(others_rows), 25):
                assert failure(table, ids) is None
            sizes_heard(cluster)
            restore.send_signal(signal.SIGCONT)
            said = restore.communicate(timeout=PATIENCE_S)[1]
        finally:
            restore.kill()
        assert refusal in said if refusal else restore.returncode == 0, said
        assert failure(table, IDS + 10**7) is None


def test_a_table_that_its_quota_refuses_holds_no_room(start_cluster: StartCluster) -> None:
    """One team asks once a second for a table that is over its quota. Another creates one
    that fits."""
    cluster = start_cluster(shards=2, serve_arguments=["--memory-limit", "512MiB"])
    cluster.run("quota", "ads.", "10MiB")
    cluster.run("quota", "feed.", "200MiB")
    stop, refusals = threading.Event(), []
    with Holder(cluster, "ads.").connect() as team, Holder(cluster, "feed.").connect() as other:

        def keep_asking() -> None:
            while not stop.wait(1 if refusals else 0):
                try:
                    team.table("ads.t", 64, lifetime=embedps.Lifetime(max_rows=700_000))
                except embedps.Error as error:
                    refusals.append(str(error))

        asker = threading.Thread(target=keep_asking)
        asker.start()
        try:
            assert "their quota is 10 MiB" in eventually(lambda: refusals, "the first refusal")[0]
            other.table("feed.t", 64, lifetime=embedps.Lifetime(max_rows=300_000), timeout=20)
        except embedps.ShardUnavailable as error:
            pytest.fail(f"another team's refused table keeps this one from being created: {error}")
        finally:
            stop.set()
            asker.join()


def test_no_rate_makes_the_replicas_differ(start_cluster: StartCluster) -> None:
    """Only the signs of zeros differ, but `verify` fails for all teams."""
    cluster = start_cluster(shards=1)
    with Holder(cluster, "ads.").connect() as team:
        table = team.table("ads.t", 1, optimizer=embedps.SGD(lr=-0.0))
        table.assign(IDS, -0.0 * ones(IDS)).result(PATIENCE_S)
        assert failure(table) is None
    done = cluster.run("verify", check=False)
    assert done.returncode == 0, f"a team's table has made the replicas differ:\n{done.stdout}"


def test_a_team_restores_its_snapshot_of_many_tables(start_cluster: StartCluster, tmp_path: Path) -> None:
    """Long names only make the test quick. So do 900 tables with names of 52 characters."""
    cluster = start_cluster(1, replicas=1, shards=1)
    with Holder(cluster, "ads.").connect() as team, ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda nth: team.table(f"ads.{nth:0>240}", 1), range(300)))
        team.snapshot(tmp_path / "s").result(PATIENCE_S)
        try:
            team.restore(tmp_path / "s", timeout=PATIENCE_S)
        except embedps.SnapshotError as error:
            pytest.fail(f"the team cannot restore the snapshot that it has just taken: {error}")


def test_a_restore_warns_of_the_writers_that_it_unlists(
    start_cluster: StartCluster, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    """A team restores a snapshot with a writer outside its prefix."""
    cluster = start_cluster(1, replicas=1, shards=2)
    with Holder(cluster, None).connect("rank-0") as earlier:
        earlier.table("ads.t", 1).push(IDS, ones(IDS), batch=0).result(PATIENCE_S)
    with Holder(cluster, None).connect() as client:
        client.snapshot(tmp_path / "s").result(PATIENCE_S)
    with Holder(cluster, "ads.").connect("ads.w") as team:
        team.restore(tmp_path / "s")
        with pytest.raises(embedps.Error, match="unlisted"):
            team.resume(team.table("ads.t"))
    assert "WARNING" in capfd.readouterr().err, (
        "the restore has stopped the table's writers without a warning"
    )


def test_a_few_clones_at_once_end_no_snapshot_and_no_clone(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    clones = 6
    count(client.table(name, 16), np.arange(100_000))
    ticket = client.cut(tables=[name])
    with ExitStack() as stack, ThreadPoolExecutor(clones) as pool:
        others = [stack.enter_context(cluster.connect()) for _ in range(clones)]
        calls = [pool.submit(other.clone_table, name, f"{name}-{nth}") for nth, other in enumerate(others)]
        errors = [error for call in calls if (error := call.exception())]
    try:
        client.snapshot(tmp_path, ticket=ticket).result(PATIENCE_S)
    except embedps.SnapshotError as error:
        pytest.fail(f"clones have ended the snapshot, and {len(errors)} of each other: {error}")
    assert not errors, "clones have ended each other"


@pytest.mark.heavy
def test_a_team_leaves_room_for_another_teams_table(start_cluster: StartCluster) -> None:
    """It asks for a hundred at once, so that the map of their arrival has room for each."""
    cluster = start_cluster(1, replicas=1, shards=1)
    ads = Holder(cluster, "ads.")
    with raw.Raw(cluster.nodes[0], ads.token, AS_TRAINER) as trainer:
        for first in range(0, 4200, 100):
            requests = [raw.create_table(f"ads.{first + nth}") for nth in range(100)]
            trainer.socket.sendall(b"".join(requests))
            if None in [trainer.receive().kind for _ in requests]:
                for request in requests:
                    trainer.ask(request)
    with ads.connect() as team, Holder(cluster, "feed.").connect() as other:
        assert failure(other.table("feed.t", 1)) is None
        assert len(team.tables(PATIENCE_S)) == 4096 // 8 * 7
        with pytest.raises(embedps.Error, match="kept for other teams"):
            team.table("ads.more", 1)


def test_a_teams_cuts_do_not_end_another_teams_snapshot(start_cluster: StartCluster, tmp_path: Path) -> None:
    """The other team's snapshot was cut first."""
    cluster = start_cluster(shards=1)
    with Holder(cluster, "ads.").connect() as ads, Holder(cluster, "feed.").connect() as feed:
        assert failure(feed.table("feed.t", 4)) is None
        ticket = feed.cut()
        own = [ads.cut(tables=[ads.table(f"ads.{nth}", 1)]) for nth in range(70)]
        feed.snapshot(tmp_path / "feed", ticket=ticket).result(PATIENCE_S)
        ads.snapshot(tmp_path / "ads", ticket=own[-1]).result(PATIENCE_S)


def test_offers_without_a_prefix_keep_rows_alive_only_until_they_end(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Such a token may push to any table, so any row may be in the push that it offers and never sends."""
    cluster = one_node(start_cluster, monkeypatch, 1024)
    with (
        cluster.connect() as client,
        raw.Raw(cluster.nodes[0], token(cluster, "train"), AS_TRAINER) as trainer,
    ):
        offer = raw.frame(raw.var(23, 0) + trainer.open_session(0) + raw.var(0, 0, 100))
        table = client.table("t", 1, lifetime=embedps.Lifetime(expire_after=2))
        # A leader notes no offer until it has begun to count the seconds, as rows that expire show.
        assert failure(table) is None
        eventually(lambda: not table.pull(IDS, PATIENCE_S).any(), "the first rows to expire")
        trainer.ask(offer)
        assert failure(table) is None
        for _ in range(60):
            trainer.ask(offer)
            elapse(0.1, "the pace of the offers")
        assert table.pull(IDS, PATIENCE_S).all(), "a row has expired that the offered push may name"
        eventually(lambda: not table.pull(IDS, PATIENCE_S).any(), "expiry, though the session is still open")


@pytest.mark.parametrize("relay", [False, True], ids=["direct", "relayed"])
def test_a_teams_offers_keep_its_own_rows_alive_and_no_others(
    start_cluster: StartCluster, relay: bool
) -> None:
    """It opens a session, keeps offering a push, and never sends one."""
    cluster = start_cluster(shards=1) if relay else start_cluster(1, replicas=1, shards=1)
    ads, brief = Holder(cluster, "ads."), embedps.Lifetime(expire_after=2)
    node = next(node for node in cluster.nodes if not relay or node is not cluster.leader(0))
    with (
        ads.connect() as team,
        Holder(cluster, "feed.").connect() as other,
        raw.Raw(node, ads.token, AS_TRAINER) as trainer,
    ):
        own, foreign = team.table("ads.t", 1, lifetime=brief), other.table("feed.t", 1, lifetime=brief)
        opened = trainer.ask(raw.frame(raw.var(2, 0, 7), relay=relay))
        offer = raw.frame(raw.var(23, 0, opened.number()) + opened.take(8) + raw.var(0, 0, 100), relay=relay)

        def has_expired() -> bool:
            trainer.ask(offer)
            return not foreign.pull(IDS, PATIENCE_S).any()

        trainer.ask(offer)
        assert failure(own) is None
        for _ in range(2):
            assert failure(foreign) is None
            eventually(has_expired, "the other team's rows to expire")
        assert own.pull(IDS, PATIENCE_S).all(), "a row has expired that the offered push may name"


def test_a_teams_writers_take_no_node_past_its_memory_limit(start_cluster: StartCluster) -> None:
    """A token sends the request with which a restore sets positions, for a table that is in place."""
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    cluster.run("quota", "ads.", "1MiB")
    (node,), ads, feed = cluster.nodes, Holder(cluster, "ads."), Holder(cluster, "feed.")
    with ads.connect() as team, feed.connect() as other:
        team.table("ads.t", 1, lifetime=SMALL)
        assert failure(other.table("feed.t", 1)) is None
    with raw.Raw(node, ads.token, AS_TRAINER) as trainer:
        position = raw.var(0, 1, trainer.table_id("ads.t"), 1)
        for shard in range(4):
            for part in range(250):
                names = (raw.text(f"ads.{part}.{nth}.".ljust(250, "x")) for nth in range(200))
                op = raw.var(25, shard, 4, 200) + b"".join(name + position for name in names)
                if trainer.ask(raw.frame(op, shards=4)).kind == raw.REFUSED:
                    break
    peak = peak_mib(node)
    node.restart()
    is_served = False
    with feed.connect() as other, suppress(embedps.ShardUnavailable):
        is_served = bool((other.table("feed.t").pull(IDS, PATIENCE_S) == -1).all())
    assert peak <= 128 and is_served, (
        f"{peak} MiB of 128; another team is served after a restart: {is_served}"
    )


def test_a_teams_writers_leave_room_for_another_teams(start_cluster: StartCluster) -> None:
    """It takes new names until it is refused, and then pushes batches to more and more tables."""
    cluster = start_cluster(1, replicas=1, shards=16, serve_arguments=["--memory-limit", "64MiB"])
    ads, names = Holder(cluster, "ads."), [f"ads.{nth:0250}" for nth in range(5000)]
    with pytest.raises(embedps.Error, match="no room for more writers"):
        for name in names:
            with ads.connect(name):
                pass
    with pytest.raises(embedps.Error, match="no room for more writers"):
        for name in names:
            with ads.connect(name) as writer:
                for nth in range(10):
                    writer.table(f"ads.{nth}", 1).push(IDS, ones(IDS), batch=0).result(PATIENCE_S)
    with Holder(cluster, "feed.").connect(f"feed.{0:0250}") as other:
        other.table("feed.t", 1).push(IDS, ones(IDS), batch=0).result(PATIENCE_S)


@pytest.mark.heavy
def test_a_teams_sessions_leave_no_push_of_another_team_in_doubt(start_cluster: StartCluster) -> None:
    """It opens too many between two pushes of the other team, and again after a restart."""
    cluster = start_cluster(1, replicas=1, shards=256, serve_arguments=["--memory-limit", "64MiB"])
    (node,), ads, ids = cluster.nodes, Holder(cluster, "ads."), np.arange(5000)
    with Holder(cluster, "feed.").connect() as feed:
        table = feed.table("feed.t", 1)
        for has_restarted in (False, True):
            assert failure(table, ids) is None
            if has_restarted:
                node.restart()
            with raw.Raw(node, ads.token, AS_TRAINER) as trainer:
                for key in range(500):
                    trainer.ask(raw.frame(raw.var(2, 0, key), shards=256))
        assert failure(table, ids) is None
        assert (table.pull(ids, PATIENCE_S) == -3).all()


def test_a_teams_connections_leave_room_for_another_teams(start_cluster: StartCluster) -> None:
    """This node has room for 128 connections of train tokens."""
    cluster = start_cluster(1, replicas=1, shards=1, serve_arguments=["--memory-limit", "64MiB"])
    ads, feed = Holder(cluster, "ads."), Holder(cluster, "feed.")
    with ExitStack() as closing:
        with pytest.raises(ConnectionError):
            for _ in range(129):
                trainer = closing.enter_context(raw.Raw(cluster.nodes[0], ads.token, AS_TRAINER))
                trainer.ask(raw.frame(raw.var(4, 0)))
        with feed.connect() as other:
            assert failure(other.table("feed.t", 1)) is None


def test_a_teams_former_names_have_a_bound(start_cluster: StartCluster) -> None:
    """Every replica holds them all."""
    with Holder(start_cluster(1, replicas=1, shards=1), "ads.").connect() as team:
        with pytest.raises(embedps.Error, match="too many former names"):
            for nth in range(200):
                if nth % 50 == 0:
                    team.table(f"ads.{nth:0250}", 1)
                else:
                    team.rename_table(f"ads.{nth - 1:0250}", f"ads.{nth:0250}")
        team.drop_table(f"ads.{0:0250}")
        team.rename_table(f"ads.{nth - 1:0250}", f"ads.{nth:0250}")


def test_a_teams_restore_reserves_no_memory_that_is_in_use(start_cluster: StartCluster) -> None:
    """Its client makes no check. The table would fit on the node if that were empty."""
    cluster = start_cluster(1, replicas=1, shards=2, serve_arguments=["--memory-limit", "256MiB"])
    ads = Holder(cluster, "ads.")
    with ads.connect() as team, Holder(cluster, "feed.").connect() as other:
        other.table("feed.t", 64).load(np.ones((250_000, 64), np.float32))
        large = embedps.Lifetime(max_rows=300_000)

        def is_refused() -> bool:
            try:
                team.table("ads.large", 64, optimizer=embedps.SGD(lr=1), lifetime=large)
            except embedps.Error as error:
                return "MiB free" in str(error)
            team.drop_table("ads.large")
            return False

        eventually(is_refused, "the catalog to know of the rows")
        team.table("ads.last", 1)
    one, zero = struct.pack("<f", 1), struct.pack("<f", 0)
    definition = (
        raw.var(64, 0) + one + raw.var(0, 0, 0) + zero + raw.var(0, 0, 0, 2, 0, 1, 0, 300_000, 0) + one
    )
    with raw.Raw(cluster.nodes[0], ads.token, AS_TRAINER) as trainer:
        begin = raw.var(20, 3, 7, trainer.table_id("ads.last"), 1) + raw.text("ads.large") + definition
        assert trainer.ask(raw.frame(begin)).kind == raw.DONE
        assert trainer.ask(raw.frame(raw.var(20, 1, 7))).kind == raw.REFUSED
