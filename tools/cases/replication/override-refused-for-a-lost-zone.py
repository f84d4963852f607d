#!/usr/bin/env python3
"""Nine machines in three zones lose power, and one zone never returns. All disks of the other six are sound.

--control: six machines, so that the lost zone has two.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, run, say


def case(lab):
    hosts = lab.begin(6 if CONTROL else 9, place=lambda number, address: f"z{number % 3}/{address}")
    for host in hosts:
        host.pause()
    for number, host in enumerate(hosts):
        host.kill()
        number % 3 and host.start()
    time.sleep(8)
    code, output = hosts[1].command("override", "--all", "--accept-data-loss", "--even-in-doubt", timeout=90)
    say([line for line in output.splitlines() if "coordinator/0 was" in line])
    outcome = hosts[1].insist("after", 20)
    got = "just that" if outcome else f"override exits with {code}, and {len(hosts[1].leaderless())} shards have no leader"
    return not outcome, "a majority of every shard is up, so an override restarts them", got


run(case)
