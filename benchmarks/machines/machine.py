"""One machine's part in a run on many. Give every machine the same command, but for --host.

There are servers, workers' machines, and one observer, which forms the cluster, judges each run and keeps
the results. Set EMBEDPS_TOKEN on all. An OPTION is one of `embedps bench`.

These form their own clusters, and remove them:

    interactive [SHARE [RUNS [PROGRAM]]]   the standard job at this share of the floor's capacity,
                                           in turn with another release if one is given
    limit                                  the floor of `brief` on 12 servers, in groups side by side
    reference [TRIES]                      the rate that `brief` holds on 12 servers, likewise

These are the targets of `brief`. Each ends in a verdict, and a PERCENT is of the reference:

    prepare [OPTION...]           first of all: `start` and `form`, with a shard for each server
    rate [PERCENT [TRIES]]        does it hold? Each further try is ten points higher or lower
    at-once [PERCENT]             all workers start at the same moment
    fault NAME SECONDS [PERCENT]  for faults that you cause once the window has opened
    overload [PERCENT]            a minute at twice this, or twice the highest rate that has held

These are the phases by themselves:

    floor NAME RUN...                      fanout_floor.c says what a RUN is
    start                                  starts the servers; also after a reboot
    form [OPTION...]                       forms the cluster with these options of `init`, and fills it
    load NAME WARMUP SECONDS [OPTION...]   any job
    steady NAME SECONDS [OPTION...]        the same, with longer warm-ups until the backlog is steady
    stop                                   ends the servers, and DELETES their rows
"""

import argparse
import os
import resource
import sys
from collections.abc import Callable
from pathlib import Path

import brief
from phases import Machine

import scenarios

COMMANDS: dict[str, Callable[..., object]] = {
    "interactive": scenarios.interactive,
    "limit": brief.limit,
    "reference": brief.reference,
    "prepare": brief.prepare,
    "rate": brief.rate,
    "at-once": brief.at_once,
    "fault": brief.fault,
    "overload": brief.overload,
    "load": Machine.load,
    "steady": scenarios.steady,
    "stop": Machine.stop,
    "floor": Machine.floor,
    "start": Machine.start,
    "form": Machine.form,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--servers", required=True, metavar="HOST,...", help="each third is a zone")
    parser.add_argument("--workers", required=True, metavar="HOST,...")
    parser.add_argument("--observer", required=True, metavar="HOST")
    parser.add_argument("--host", required=True, help="which of those this machine is")
    parser.add_argument("--data", required=True, type=Path, help="a folder for large files")
    parser.add_argument("--out", required=True, type=Path, help="a folder for results and logs")
    parser.add_argument("--embedps", default="embedps", help="the program")
    parser.add_argument("--fanout", default="fanout", help="the floor's program")
    parser.add_argument("--interface", default="eth0", help="on which to count packets")
    parser.add_argument("--tunnel", default="", metavar="REGEX", help="the processes that carry the network")
    parser.add_argument("--rows", type=int, default=1_000_000, help="in the table, for each server")
    parser.add_argument(
        "--crowd", type=int, metavar="WORKERS", help="for `brief`, in place of its shrunken number"
    )
    parser.add_argument(
        "--reference", type=int, metavar="ROWS", help="a second for each server, in place of the measured"
    )
    parser.add_argument("command", choices=COMMANDS)
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    for folder in options.data, options.out:
        folder.mkdir(parents=True, exist_ok=True)
    os.environ["FANOUT_INTERFACE"] = options.interface
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    machine = Machine(options)
    COMMANDS[options.command](machine, *options.arguments)
    sys.exit(not machine.all_were_right)


if __name__ == "__main__":
    main()
