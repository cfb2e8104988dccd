"""Half a minute of faults drawn from a seed. Set EMBEDPS_TEST_SEED to try another sequence.

The seed fixes the faults, not the timing. A fault that leaves a disk as it was may overlap any other. After
one that loses data the repair is allowed to finish, as the promises require.
"""

import os
import random
import time

import pytest

from cluster import StartCluster
from load import StartLoad
from network import Network
from waiting import elapse

SEED = int(os.environ.get("EMBEDPS_TEST_SEED", 1))
ROUNDS = 14
FAULTS = ["kill", "stop", "power off", "pause", "cut off", "mute", "deafen", "lose packets"]


@pytest.mark.isolated
def test_random_faults(start_cluster: StartCluster, start_load: StartLoad) -> None:
    dice, network = random.Random(SEED), Network()
    cluster = start_cluster(
        5,
        shards=8,
        serve_arguments=["--log-limit", "4MiB"],
        init_arguments=["--grace", "2s"],
        prepare=network.attach,
    )
    load, nodes = start_load(cluster, through_outages=True), cluster.nodes

    for _ in range(ROUNDS):
        for node in dice.sample(nodes, dice.choice([1, 1, 2, 2, 3, 5])):
            fault = dice.choice(FAULTS)
            print(f"{time.strftime('%X')} {fault} {node}")
            match fault:
                case "kill":
                    node.kill()
                case "stop":
                    assert node.stop() == 0
                case "power off":
                    node.power_off()
                case "pause":
                    node.pause()
                case "cut off":
                    network.cut([node])
                case "mute":
                    network.silence([node], nodes)
                case "deafen":
                    network.silence(nodes, [node])
                case "lose packets":
                    network.drop(nodes, [node], "numgen random mod 100 < 15")
            elapse(dice.uniform(0, 0.3), "the time between faults")
        elapse(dice.choice([0.1, 0.5, 1, 3]), "the length of the faults")

        network.heal()
        for node in nodes:
            node.resume() if node.process else node.start()
        if dice.random() < 0.25:
            node = dice.choice(nodes)
            cluster.wait_settled()
            print(f"{time.strftime('%X')} destroy {node}")
            node.wipe()
            node.start()
            cluster.wait_settled()
        if dice.random() < 0.7:
            load.advance()
    cluster.wait_settled()
    load.finish()
