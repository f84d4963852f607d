#!/usr/bin/env python3
"""Stops and resumes the nodes of a cluster on this host, as crowded hosts do to their virtual machines.

Run `skylark load --summary` beside it, and read `elections`. The stops are those of the simulation in
examples/skylark/tests/simulation/faults/starved.rs.
"""

import argparse
import heapq
import json
import os
import random
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple


class Crowding(NamedTuple):
    """In seconds. Stops follow a Pareto distribution: one in a hundred is ten times the shortest."""

    mean_gap: float
    shortest_stop: float


QUIET, CROWDED, STARVED = Crowding(0.2, 0.001), Crowding(0.05, 0.006), Crowding(0.02, 0.015)
# From a node's number and the seconds so far.
PATTERNS: dict[str, Callable[[int, float], Crowding]] = {
    "crowded": lambda _node, _time: CROWDED,
    "bursts": lambda node, elapsed: STARVED if (elapsed + 5 * node) % 12 < 2 else CROWDED,
    "one-in-three": lambda node, _time: STARVED if node % 3 == 0 else QUIET,
}


def crowd(pids: list[int], pattern: Callable[[int, float], Crowding], seconds: float, dice: random.Random) -> None:
    began = time.monotonic()
    changes = [(0.0, node, False) for node in range(len(pids))]
    try:
        while changes[0][0] < seconds:
            due, node, stops = heapq.heappop(changes)
            time.sleep(max(0, began + due - time.monotonic()))
            os.kill(pids[node], signal.SIGSTOP if stops else signal.SIGCONT)
            mean_gap, shortest_stop = pattern(node, due)
            span = shortest_stop * min(dice.paretovariate(2), 100) if stops else dice.expovariate(1 / mean_gap)
            heapq.heappush(changes, (due + span, node, not stops))
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dir", type=Path, help="the cluster's folder")
    parser.add_argument("pattern", choices=PATTERNS)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    nodes = json.loads((options.dir / "cluster.json").read_text())["nodes"]
    crowd([node["pid"] for node in nodes], PATTERNS[options.pattern], options.seconds, random.Random(options.seed))
