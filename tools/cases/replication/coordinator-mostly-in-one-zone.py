#!/usr/bin/env python3
"""A cluster begins in three zones, of three machines, one and one. The large zone is lost, and 10 s later another machine restarts.

--control: it is made with `--coordinator-replicas 3`.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say

ZONES = ["east", "east", "east", "west", "north"]


def case(lab):
    *east, west, north = lab.begin(5, place=lambda number, address: f"{ZONES[number]}/{address}",
                                   create=["--coordinator-replicas", "3"] if CONTROL else [])
    say(f"the coordinator is on {west.shards()[0]['replicas']}")
    for host in east:
        host.kill()
    time.sleep(10)
    need(west.insist("without-east"), "the other two zones do not serve")
    north.kill()
    north.start()
    outcome = west.insist("after", 30)
    got = "just that" if outcome else f"503 for 30 s, and {len(west.leaderless())} shards with no leader"
    return not outcome, "with three zones the cluster goes on when one is lost, and through a restart after that", got


run(case)
