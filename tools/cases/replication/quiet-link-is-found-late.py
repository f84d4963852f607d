#!/usr/bin/env python3
"""On six idle machines, one link at a time is cut, between a home's leader and a machine of the other copyset. One read crosses it.

--control: a hundred reads a second cross the link meanwhile.
"""
import sys
import threading
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say


def case(lab):
    hosts = lab.begin(6, create=["--coordinator-replicas", "3"], shards="3")
    names = {it["shards"][0]: it["id"] for it in (need(hosts[0].insist(f"trip-{n}"), "no checkout") for n in range(30))}
    homes, waits = [it for it in hosts[0].shards() if it["name"] in names], []
    time.sleep(3)
    for home in homes:
        (leader,), name = [host for host in hosts if host.node == home["leader"]], names[home["name"]]
        for asked in (host for host in hosts if host.node not in home["replicas"]):
            mend = lab.cut([leader], [asked])
            for number in range(100 * CONTROL):
                threading.Timer(number / 100, asked.read, (name, 0)).start()
            began = time.monotonic()
            asked.read(name, 10)
            waits.append(round(time.monotonic() - began, 1))
            say(f"{asked.name} to {leader.name}: {waits[-1]} s")
            mend()
            time.sleep(1)
    return sum(wait > 2.5 for wait in waits) >= 2, "about half a second each", f"{sorted(waits)} s"


run(case)
