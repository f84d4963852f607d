#!/usr/bin/env python3
"""K81. A bit flips in a table of a running leader. A minute later, with `status` all ok, one follower comes back empty.

--control: the leader restarts just after the flip, and so checks its tables.
"""
import sys

sys.dont_write_bytecode = True
from lab import *


def case():
    c = Cluster().begin()
    c.save(range(600))
    assert within(60, lambda: all(used_mb(f"{c.data(n)}/settled-store") > 20 for n in c.all)), "no rows were stored"
    time.sleep(20)
    lead = lambda: int(next(it for it in c.shards() if it["name"].startswith("store"))["leader"][-1])
    leader = lead()
    table = max(glob.glob(f"{c.data(leader)}/settled-store/{c.largest_shard()}/*"), key=os.path.getsize)
    flip(table, os.path.getsize(table) // 2)
    if CONTROL:
        c.stop(leader), c.start(leader)
    time.sleep(60)
    assert c.is_well() and c.serves(10)
    empty = (leader + 1) % 3
    c.kill(empty), shutil.rmtree(c.dir(empty)), c.start(empty)
    time.sleep(10)
    if c.serves(30):
        return True, "the shard to be rebuilt", "just that"
    say(c.operate("status").stdout[-1200:])
    return False, "the shard to be rebuilt", f"503 for 30 s, and no leader for {c.leaderless()}"


run(case)
