"""Teams share a cluster: tokens with a prefix or an expiry, and quotas."""

import json
import secrets
import struct
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
import raw
from cluster import PATIENCE_S, PROGRAM, Cluster, eventually
from intruder import AS_TRAINER, is_closed, prove

IDS, ONES = np.arange(100), np.ones((100, 2), dtype=np.float32)


class Team:
    """It has a new prefix, and a train token for that."""

    def __init__(self, cluster: Cluster, prefix: str = "") -> None:
        self.cluster, self.prefix = cluster, prefix or f"team{secrets.token_hex(4)}."
        self.token = cluster.run("token", "--role", "train", "--prefix", self.prefix).stdout.strip()

    def connect(self, writer: str | None = None) -> embedps.Client:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("EMBEDPS_TOKEN", self.token)
            return embedps.connect(self.cluster.address, writer=writer, timeout=PATIENCE_S)

    def run(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        environment = {**self.cluster.environment, "EMBEDPS_TOKEN": self.token}
        return subprocess.run([PROGRAM, *arguments], env=environment, capture_output=True, text=True)


@pytest.fixture
def team(cluster: Cluster) -> Team:
    return Team(cluster)


@pytest.fixture(scope="module", autouse=True)
def secret_table(cluster: Cluster) -> Iterator[embedps.Table]:
    """Another team's table and writer, which no test may see or change."""
    with embedps.connect(cluster.address, writer="secret.writer", timeout=PATIENCE_S) as other:
        table = trained(other, "secret.table", batch=0)
        yield table
        assert (other.table("secret.table").pull(IDS) == -1).all() and table.lr == 1
        table.push(IDS, ONES, batch=1).result(PATIENCE_S)
        assert other.writers()["secret.writer"] == {"secret.table": 2}


def trained(client: embedps.Client, name: str, batch: int | None = None) -> embedps.Table:
    table = client.table(name, dim=2, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
    table.push(IDS, ONES, batch=batch).result(PATIENCE_S)
    return table


def test_a_token_manages_the_tables_under_its_prefix(team: Team, tmp_path: Path) -> None:
    name, writer = team.prefix + "t", team.prefix + "w"
    with team.connect(writer) as client:
        table = trained(client, name, batch=0)
        client.snapshot(tmp_path / "s", metadata={"step": 1}).result(PATIENCE_S)
        table.push(IDS, ONES, batch=1).result(PATIENCE_S)
        assert client.restore(tmp_path / "s") == {"step": 1}
        assert (table.pull(IDS) == -1).all() and client.writers() == {writer: {name: 1}}

        client.table(name).alter(optimizer=embedps.SGD(lr=0.5))
        client.rename_table(name, name + "2")
        assert client.table(name + "2").lr == 0.5
        assert (client.clone_table(name + "2", name + "3").pull(IDS) == -1).all()
        client.drop_table(name + "2")
        assert team.run("tables", "drop", name + "3").returncode == 0
        assert client.tables() == {}
    assert not any(b"secret" in file.read_bytes() for file in tmp_path.rglob("*.json"))


def test_a_token_sees_and_changes_nothing_outside(team: Team, cluster: Cluster, tmp_path: Path) -> None:
    cluster.run("snapshot", str(tmp_path / "all"))
    with team.connect() as client:
        own = trained(client, team.prefix + "t")
        assert list(client.tables()) == [own.name] and client.writers() == {}
        with pytest.raises(embedps.TableNotFound):
            client.table("secret.table")
        for call in (
            lambda: client.table("secret.table", dim=2),
            lambda: client.rename_table(own.name, "elsewhere"),
            lambda: client.rename_table(own.name, "secret.table", swap=True),
            lambda: client.clone_table(own.name, "elsewhere"),
            lambda: client.restore(tmp_path / "all"),
            lambda: client.forget_writer("secret.writer"),
            lambda: team.connect("secret.writer"),
        ):
            with pytest.raises(embedps.Error, match="is not for this token"):
                call()
    status = team.run("status", "--json").stdout
    assert "secret" not in status and [table["name"] for table in json.loads(status)["tables"]] == [own.name]
    assert "cluster's secret" in team.run("quota", team.prefix, "1TiB").stderr


def test_a_table_outside_cannot_be_reached_by_its_id(
    team: Team, cluster: Cluster, secret_table: embedps.Table
) -> None:
    ids = IDS[secret_table.shard_of(IDS) == 0]
    with raw.Raw(cluster.catalog_leader(), cluster.secret, 0) as owner, team.connect() as client:
        table, own = owner.table_id("secret.table"), owner.table_id(trained(client, team.prefix + "t").name)
    for node in cluster.nodes:
        with raw.Raw(node, team.token, AS_TRAINER) as trainer:

            def ask(op: bytes, payload: bytes | None = None, through: raw.Raw = trainer) -> raw.Reply:
                return through.ask(raw.frame(op, payload, relay=True, shards=4))

            opened = ask(raw.var(2, 0, 7))
            session = raw.var(opened.number()) + opened.take(8)
            for op, payload in [
                (raw.var(0, 0, 0, 0, 0), raw.section(table, ids)),
                (raw.var(1, 0) + session + raw.var(0, 0, 0, 0, 0), raw.section(table, ids, 0, raw.DELETE)),
                (raw.var(17, 0, 0, table, 0, 0, 0), None),
                (raw.var(17, 0, 0, own, 0, 1, table, 0), None),
                (raw.var(18, 0, 0, 7, 1, table), None),
                (raw.var(15, table, table) + struct.pack("<f", 9), None),
                (raw.var(8, table), None),
            ]:
                assert ask(op, payload).kind == raw.REFUSED


def test_a_table_that_is_renamed_away_is_gone_for_an_open_handle(
    team: Team, cluster: Cluster, client: embedps.Client
) -> None:
    with team.connect() as member:
        gone, kept = (trained(member, team.prefix + name) for name in ("gone", "kept"))
        moved = client.rename_table(gone.name, "secret." + gone.name)
        client.table("secret.later" + team.prefix, dim=2).push(IDS, ONES).result(PATIENCE_S)
        assert list(member.tables()) == [kept.name]
        with pytest.raises(embedps.TableNotFound):
            gone.pull(IDS)
        kept.push(IDS, ONES).result(PATIENCE_S)
        assert (moved.pull(IDS) == -1).all()


def test_a_snapshot_does_not_forget_the_batches_of_a_writer_outside(
    team: Team, cluster: Cluster, tmp_path: Path
) -> None:
    name = team.prefix + "t"
    with (
        embedps.connect(cluster.address, writer="secret.helper", timeout=PATIENCE_S) as helper,
        team.connect() as member,
    ):
        trained(helper, name, batch=0)
        member.snapshot(tmp_path / "s").result(PATIENCE_S)
        member.restore(tmp_path / "s")
        with pytest.raises(embedps.Error, match="count twice"):
            helper.resume(helper.table(name))
    assert not any(b"secret" in file.read_bytes() for file in tmp_path.rglob("*.json"))


def test_a_team_restores_and_trains_what_a_writer_outside_has_trained(
    team: Team, cluster: Cluster, tmp_path: Path
) -> None:
    """Such are all snapshots from before the team had its token."""
    neighbour, teams = Team(cluster), []
    with embedps.connect(cluster.address, writer="secret.earlier", timeout=PATIENCE_S) as earlier:
        for each in team, neighbour:
            teams.append((each, trained(earlier, each.prefix + "t", batch=0).name))
        earlier.snapshot(tmp_path / "s").result(PATIENCE_S)
    for each, name in teams:
        with each.connect() as member:
            member.restore(tmp_path / "s", tables=[name])
    with team.connect(team.prefix + "w") as member:
        table = member.table(team.prefix + "t")
        with pytest.raises(embedps.Error, match="unlisted"):
            member.resume(table)
        member.forget_writer("(unlisted)")
        table.push(IDS, ONES, batch=member.resume(table)).result(PATIENCE_S)
        assert (table.pull(IDS) == -2).all()
    with neighbour.connect(neighbour.prefix + "w") as member, pytest.raises(embedps.Error, match="unlisted"):
        member.resume(member.table(neighbour.prefix + "t"))


def test_a_teams_snapshots_do_not_end_anothers(team: Team, client: embedps.Client, tmp_path: Path) -> None:
    with team.connect() as member:
        trained(member, team.prefix + "t")
        ticket = client.cut(tables=["secret.table"])
        for _ in range(5):
            member.cut()
    client.snapshot(tmp_path / "s", ticket=ticket).result(PATIENCE_S)


def test_a_quota_bounds_the_capacities_under_its_prefix(team: Team, cluster: Cluster, tmp_path: Path) -> None:
    def restore_part(index: int) -> None:
        done = team.run("restore", str(tmp_path / "s"), f"--part={index}/3")
        assert done.returncode == 0, done.stderr

    small, large = (embedps.Lifetime(max_rows=rows) for rows in (10_000, 1_000_000))
    with team.connect() as client:
        table = trained(client, team.prefix + "a")
        assert "max_rows" in cluster.run("quota", team.prefix, "800KiB", check=False).stderr
        table.alter(lifetime=small)
        assert team.prefix in cluster.run("quota", team.prefix, "800KiB").stdout
        for call in (
            lambda: client.table(team.prefix + "b", dim=2),
            lambda: client.table(team.prefix + "b", dim=2, lifetime=small),
            lambda: table.alter(lifetime=large),
            lambda: table.alter(lifetime=embedps.Lifetime()),
        ):
            with pytest.raises(embedps.Error, match="quota"):
                call()
        client.snapshot(tmp_path / "s").result(PATIENCE_S)
        client.restore(tmp_path / "s")
        table = client.table(table.name)
        table.push(IDS, ONES).result(PATIENCE_S)
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(restore_part, range(3)))
        assert (client.table(table.name).pull(IDS) == -1).all()
        cluster.run("quota", team.prefix, "--remove")
        client.table(team.prefix + "b", dim=2)


def test_a_token_that_expires_loses_its_connections_and_a_worker_takes_the_next(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, name: str
) -> None:
    def token(lifetime: str) -> str:
        return cluster.run("token", "--role", "train", "--expires", lifetime).stdout.strip()

    # However slow the machine is, some token lasts until it is used.
    for lifetime_s in (2, 8, 32):
        connection = cluster.nodes[0].dial()
        if prove(connection, brief := token(f"{lifetime_s}s"), AS_TRAINER):
            break
        connection.close()
    (tmp_path / "tokens").write_text(f"{brief}\n{token('30d')}\n")
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(tmp_path / "tokens"))
    with connection, cluster.connect() as worker:
        table = trained(worker, name)
        eventually(lambda: is_closed(connection), "the end of the connection")
        table.push(IDS, ONES).result(PATIENCE_S)
        assert (table.pull(IDS) == -2).all()
    (tmp_path / "tokens").write_text(brief)
    with pytest.raises(embedps.ConnectError, match="has expired"):
        cluster.connect()


def test_a_team_can_free_the_name_of_a_table_that_has_left_its_prefix(
    client: embedps.Client, team: Team, name: str
) -> None:
    with team.connect() as own:
        trained(own, old := f"{team.prefix}t")
        client.rename_table(old, name, timeout=PATIENCE_S)
        own.drop_table(old, PATIENCE_S)
        assert own.table(old, 1).stats()["rows"] == 0
    assert (client.table(name).pull(IDS) == -1).all()


def test_a_pattern_gets_no_quota_unless_a_table_begins_with_it(start_cluster):
    cluster = start_cluster(1, replicas=1)
    assert 'such as "ads."' in cluster.run("quota", "ads.*", "1MiB", check=False).stderr
    assert "no quotas" in cluster.run("quota").stdout
    with cluster.connect() as client:
        client.table("ads.*t", 1, lifetime=embedps.Lifetime(max_rows=1000))
    assert "ads.*" in cluster.run("quota", "ads.*", "1GiB").stdout
