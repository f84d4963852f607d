#!/usr/bin/env python3
"""K70. Three zones. m0 is drained to m3, the other machine of its zone, with syncs of 100 ms. The zone is lost while a shard has four voters.

--control: it is lost once the drain has ended.
"""
import sys

sys.dont_write_bytecode = True
from lab import *


def case():
    c = Cluster(4, zones=["east", "west", "north", "east"]).begin()
    c.bump()
    [c.slow(n, "sync_ms=100") for n in c.all]
    drain = subprocess.Popen([c.program, "drain", "m0", "--dir", c.dir(1)], stdout=subprocess.DEVNULL)
    if CONTROL:
        assert drain.wait(90) == 0
    else:
        moving = within(40, lambda: [it for it in c.shards() if len(it["replicas"]) == 4], 0.005)
        assert moving, "no shard was seen with four voters"
        say(f"four voters in {[it['name'] for it in moving]}")
    c.kill(0, 3), drain.kill()
    [c.slow(n, "") for n in c.all]
    time.sleep(3)
    if within(40, lambda: c.shards() and not c.leaderless() and c.serves(1)):
        return True, "the other two zones to go on", "just that"
    stopped = c.leaderless()
    say(c.operate("override", "--all", "--accept-data-loss").stdout.strip().splitlines()[-1])
    time.sleep(5)
    return False, "the other two zones to go on", f"no leader for {stopped} after 40 s, and after an override none for {c.leaderless()}"


run(case)
