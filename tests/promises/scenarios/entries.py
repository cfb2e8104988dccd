"""From 16 replica sets on, a client's small pushes go through entry nodes, which keep and resend them."""

from .common import harm, rounds, scenario

SETS = 16


@scenario(safe=[72], live=[72])
def many_sets(run):
    """Trainers push through the entry nodes of 16 replica sets. One member each of six sets fails at once,
    or all members of one."""
    load = {"pause": 0.1}
    cluster = run.begin(nodes=3 * SETS, shards=3 * SETS, threads=1, log="16MiB", readers=False, load=load)
    run.must_heal("the start")
    found = {frozenset(shard["replicas"]) for shard in cluster.status()["shards"]}
    assert len(found) >= SETS, f"only {len(found)} replica sets"
    sets = [[node for node in cluster.nodes if node.address in it] for it in sorted(found, key=sorted)]
    for _ in rounds(30):
        members = [run.rng.choice(it) for it in run.rng.sample(sets, 6)]
        victims = run.rng.choice([members, members, run.rng.choice(sets)])
        harm(run, victims, ["kill", "kill", "pause", "cut"], seconds=(0.1, 2))
        run.must_serve("entry nodes failed")
        run.sleep(0.5, 1.5)
    run.finish()
