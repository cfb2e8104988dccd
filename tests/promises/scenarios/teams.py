"""The limits of a team's token hold whichever node leads, and after restarts."""

import os
import subprocess

import embedps
from machines import PROGRAM
from run import SERVE_S

from .common import harm, rounds, scenario


@scenario()
def teams(run):
    """After each fault, an expired token and one with a prefix and a quota try what they may not."""
    cluster, secret = run.begin(shards=3, trainers=2, readers=False), os.environ["EMBEDPS_TOKEN"]

    def token(*options: str) -> str:
        return subprocess.check_output([PROGRAM, "token", "--role", "train", *options], text=True).strip()

    def connect(token: str) -> embedps.Client:
        os.environ["EMBEDPS_TOKEN"] = token
        try:
            return embedps.connect(cluster.address, timeout=SERVE_S)
        finally:
            os.environ["EMBEDPS_TOKEN"] = secret

    brief, team = token("--expires", "1s"), connect(token("--prefix", "ads."))
    bounded = {"dim": 2, "lifetime": embedps.Lifetime(max_rows=10_000)}
    team.table("ads.a", **bounded)
    assert (done := cluster.command("quota", "ads.", "800KiB")).returncode == 0, done.stdout
    run.sleep(3)
    for _ in rounds(15):
        harm(run, run.rng.sample(cluster.nodes, run.rng.choice([1, 3])), seconds=(0.2, 2))
        run.must_serve("a fault")
        for call, expected in (
            (lambda: team.table("sum"), "TableNotFound"),
            (lambda: team.rename_table("ads.a", "sum", swap=True), "is not for this token"),
            (lambda: team.table("ads.b", **bounded), "quota"),
            (lambda: connect(brief), "has expired"),
        ):
            try:
                result = call()
            except embedps.Error as error:
                result = error
            run.fact([68], expected in repr(result), f"instead of {expected!r}, the token got {result!r}")
        run.fact([68], (seen := list(team.tables())) == ["ads.a"], f"the token sees {seen}")
    run.finish()
