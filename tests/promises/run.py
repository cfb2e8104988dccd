"""What every scenario has: a cluster, its workers, the record, and the checks at the end."""

import contextlib
import itertools
import json
import math
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import embedps
from machines import Cluster, Machine, Network, sh, terminate
from oracle import unserved
from record import Reader, Writer, now
from releases import CURRENT
from workers import Worker

SERVE_S, HEAL_S = 40, 90  # far above what the documents say, so that a busy machine breaks no promise
TRAINERS = [{"timeout": 150}, {}, {"available": True}, {"pulls": False, "window": 300, "rows": 30}]


def holding(token: str | Path) -> dict[str, str]:
    """The environment of a process that has only this token, or this file of tokens."""
    rest = {key: value for key, value in os.environ.items() if not key.startswith("EMBEDPS_TOKEN")}
    return {**rest, "EMBEDPS_TOKEN_FILE" if isinstance(token, Path) else "EMBEDPS_TOKEN": str(token)}


class Process:
    """One process of workers.py, on a machine of its own."""

    def __init__(self, run: "Run", name: str, settings: dict, token: str | Path, only=None, release=CURRENT):
        self.run, self.name, self.settings, self.machine, self.frozen = run, name, settings, Machine(), None
        self.clients = [f"{name}/{index}" for index in range(settings.get("clients", 1))]
        self.trains = settings.get("role", "train") == "train" and not {"shards", "steps"} & set(
            settings
        )  # on every shard, until the end
        self.only, self.log = only, run.folder / f"{name}.log"
        if only:
            run.network.cut([self], run.cluster.others(*only), "refuse", both=False, lasting=True)
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                [
                    *self.machine.inside,
                    sys.executable,
                    Path(__file__).with_name(settings.get("program", "workers.py")),
                    run.folder,
                    json.dumps({"name": name, "version": release.version(), **settings}),
                ],
                stdout=log,
                stderr=log,
                env=holding(token) | release.environment,
            )

    def __repr__(self) -> str:
        return self.name

    def pause(self) -> None:
        self.frozen = now()
        self.process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        if self.frozen:
            self.process.send_signal(signal.SIGCONT)
            self.run.record.note("excused", who=self.name, began=self.frozen, until=now())
            self.frozen = None

    def kill(self) -> None:
        self.run.record.note("excused", who=self.name, began=self.frozen or now(), until=math.inf)
        self.run.record.fact(
            [18],
            self.process.poll() in (None, 0),
            f"{self} has failed with {self.process.returncode}: {self.log.read_text()[-600:]}",
        )
        self.process.kill()
        self.process.wait()
        self.run.workers.remove(self)


class Run:
    def __init__(self, folder: Path, seed: int, safe=(), live=(), may_fail=(), splits=False, release=CURRENT):
        """`safe` and `live` are further promises that a wrong answer, or a lack of answers, breaks in this
        scenario. Nodes, workers and tokens begin as those of `release`."""
        random.seed(seed)
        self.folder, self.rng, self.live = folder, random.Random(seed), list(live)
        self.record, self.reader = Writer(folder, "scenario"), Reader(folder)
        self.record.note("start", safe=list(safe), may_fail=list(may_fail), splits=splits)
        self.splits, self.release = splits, release
        self.defaults = {}  # settings of every worker
        self.fact, self.network = self.record.fact, Network(self.record)
        self.workers, self.numbers, self.next_column, self.cluster = [], itertools.count(), 0, None
        (folder / "marks").mkdir()
        sh("mount", "-t", "tmpfs", "none", folder / "marks")
        self.tokens = {
            role: subprocess.check_output([release.program, "token", "--role", role], text=True).strip()
            for role in ("train", "read")
        }

    def begin(self, columns=8, dim=16, trainers=4, readers=True, load=None, tls=False, **cluster) -> Cluster:
        """The usual load: four kinds of trainer, and for each node a reader that reaches no other."""
        if load is None:
            load = {}
        if tls:
            self.use_tls()
        self.cluster = Cluster(self.folder, self.record, release=self.release, **cluster)
        self.columns = columns
        with embedps.connect(self.cluster.address, timeout=30) as client:
            for name in ("sum", "life"):
                client.table(name, dim=dim)
        for n in range(trainers):
            self.worker(**{**TRAINERS[n], **load})
        for node in self.cluster.nodes[:5] if readers else ():
            self.reader_at(node)
        self.must_serve("the start")
        return self.cluster

    def use_tls(self) -> None:
        new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"
        names = ",".join(f"IP:198.18.{n}.2" for n in range(1, 30))
        for line in (
            f"{new} -subj /CN=embedps -addext keyUsage=critical,keyCertSign -keyout ca.key -out ca.pem",
            f"{new} -subj /CN=node -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -addext "
            f"subjectAltName={names} -keyout node.key -out node.pem",
        ):
            subprocess.run(line.split(), cwd=self.folder, check=True, capture_output=True)
        os.environ.update(
            EMBEDPS_TLS_CA=f"{self.folder}/ca.pem",
            EMBEDPS_TLS_CERT=f"{self.folder}/node.pem",
            EMBEDPS_TLS_KEY=f"{self.folder}/node.key",
        )

    def settings(self, **settings) -> dict:
        if settings.get("role", "train") == "train" and "column" not in settings:
            settings["column"] = self.next_column
            self.next_column += settings.get("clients", 1)
            assert self.next_column <= self.columns
        return {
            "address": self.cluster.address,
            "columns": self.columns,
            "shard_count": len(self.cluster.shards),
            "splits": self.splits,
            **self.defaults,
            **settings,
        }

    def worker(self, only=None, release=None, **settings) -> Process:
        role = settings.get("role", "train")
        token = (
            os.environ["EMBEDPS_TOKEN"]
            if role in ("catalog", "optimizers", "late_clone", "job")
            else self.tokens["read" if role in ("read", "scan", "changes", "copy") else "train"]
        )
        name = f"{role}{next(self.numbers)}"
        self.workers.append(
            Process(self, name, self.settings(**settings), token, only, release or self.release)
        )
        return self.workers[-1]

    def reader_at(self, node, pause=0.06) -> Process:
        return self.worker(role="read", only=[node], address=node.seed, timeout=0.5, pause=pause)

    def visitor(self, **settings) -> Worker:
        """A client in this process, which reaches every node."""
        return Worker(self.folder, self.record, f"visitor{next(self.numbers)}", **self.settings(**settings))

    @property
    def trainers(self) -> list[Process]:
        return [worker for worker in self.workers if worker.trains and not worker.frozen and not worker.only]

    def sleep(self, least: float, most: float | None = None) -> None:
        time.sleep(self.rng.uniform(least, most or least))

    def must_serve(
        self, after: str, within=SERVE_S, shards=None, workers=None, promises=(), pushes=True
    ) -> bool:
        """Waits until each trainer has had a pull answered and a push saved on each shard."""
        workers = workers or self.trainers
        window = {
            "began": now(),
            "t": math.inf,
            "after": after,
            "shards": shards or self.cluster.shards,
            "promises": list(promises or [12, *self.live]),
            "pullers": [
                client
                for worker in workers
                if worker.settings.get("pulls", True)
                for client in worker.clients
            ],
            "pushers": [
                client for worker in workers if worker.trains or shards for client in worker.clients if pushes
            ],
        }
        while (lacking := unserved(self.reader.read(), window)) and now() < window["began"] + within:
            time.sleep(0.25)
        self.record.note(
            "serves",
            **{
                **window,
                "t": now(),
                "after": after + (f" (status: {self.cluster.problems()})" if lacking else ""),
            },
        )
        return not lacking

    def must_heal(self, after: str, within=HEAL_S, promises=(), cluster=None) -> bool:
        cluster = cluster or self.cluster
        healthy = cluster.wait(lambda status: status["healthy"] and not status["moving"], within)
        return self.fact(
            promises or [15, *self.live],
            healthy,
            healthy or f"not healthy {within} s after {after}: {cluster.problems()}",
        )

    @contextlib.contextmanager
    def without_majority(self, shards=None):
        began = now()
        yield
        self.record.note("refuses", began=began, shards=shards or self.cluster.shards)

    def end_faults(self) -> None:
        self.network.heal()
        for worker in self.workers:
            worker.resume()
        for node in self.cluster.nodes:
            node.free_disk()
            if node.switches:
                node.switches.set()
            if node.process and node.examine():
                node.resume(quietly=True)
            node.start()

    def stop_workers(self, seconds: float) -> None:
        (self.folder / "stop").touch()
        deadline = now() + seconds
        for worker in list(self.workers):
            with contextlib.suppress(subprocess.TimeoutExpired):
                worker.process.wait(max(0, deadline - now()))
            if seconds:
                self.fact(
                    [12],
                    worker.process.poll() is not None,
                    f"{worker} was still stuck after {seconds} s in a sound cluster",
                )
            worker.kill()

    def read_everything(self, source="final", tables=(), **settings) -> None:
        time.sleep(0.25)
        kinds = ("sent", "read") if self.splits else ("sent",)  # relabel.py needs every key's shard
        reader, sent = (
            self.visitor(role="read", timeout=SERVE_S, **settings),
            [e for e in self.reader.read() if e["kind"] in kinds],
        )
        tables = tables or {e["table"] for e in sent}
        answered = any(reader.connect(("sum", "life", *tables)) for _ in range(4))
        for table in tables if answered else ():
            answered &= reader.pull(
                table,
                np.unique(np.concatenate([e["keys"] for e in sent if e["table"] == table])),
                source=source,
                lag=0,
            )
        self.fact(
            [12], answered, answered or f"a new client could not read the rows: {self.cluster.problems()}"
        )

    def verify(self) -> None:
        done = self.cluster.command("verify", "--timeout", "60s")
        self.fact([16], done.returncode == 0, done.stdout[-400:])

    def finish(self) -> None:
        """Ends all faults. The cluster must heal, and hold every push; also after a restart of all its
        nodes."""
        cluster = self.cluster
        self.end_faults()
        served = self.must_serve(
            "the faults ended", workers=[worker for worker in self.workers if worker.trains]
        )
        healed = served and self.must_heal("the faults ended")
        self.fact(
            [24],
            not any(shard["halted"] for shard in cluster.status().get("shards", [])),
            f"halted: {cluster.problems()}",
        )
        self.stop_workers(60 if served else 0)
        # A cluster that was too slow may have lost something as well.
        self.read_everything()
        self.verify()
        if healed:
            if cluster.durability == "memory":
                terminate(cluster.nodes, [7])
            else:
                for node in cluster.nodes:
                    node.kill()
            self.end_faults()
            if self.must_heal("a restart of all nodes"):
                self.read_everything()
                self.verify()

    def close(self) -> None:
        self.stop_workers(0)
        for node in self.cluster.nodes if self.cluster else ():
            if node.process:
                node.examine()
        for log in self.folder.glob("*.log"):
            panics = [line for line in log.read_text(errors="replace").splitlines() if "panicked" in line]
            self.fact([18], not panics, f"{log.name}: {panics[:1]}")
