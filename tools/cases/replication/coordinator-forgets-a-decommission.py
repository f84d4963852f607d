#!/usr/bin/env python3
"""m0 is decommissioned and stays up, as its pod does under the chart. The coordinator's three disks are lost, and it is
overridden as runbook.md says. Later one machine dies, and 9 s after that another restarts.

--control: m0 is only drained.
--release: the same on the release in TIDEWATER_RELEASE.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say, within


def case(lab):
    if "--release" in sys.argv:
        lab.program = os.environ["TIDEWATER_RELEASE"] + "/bin/skylark"
    hosts = lab.begin(7, create=["--coordinator-replicas", "3"])
    m1, m2 = hosts[1:3]
    m1.must("drain" if CONTROL else "decommission", "m0")
    time.sleep(2)
    lost = [it for it in hosts if it.node in m1.shards()[0]["replicas"]]
    need(m1 not in lost and m2 not in lost, "the coordinator is elsewhere")
    for host in hosts:
        host.kill()
    for host in lost:
        host.wipe()
    for host in hosts:
        host.start()
    time.sleep(4)
    for _ in range(3):
        m1.command("override", "--all", "--accept-data-loss", "--even-in-doubt", timeout=5)
        if not m1.leaderless():
            break
    need(not m1.leaderless(), f"the override leaves {m1.leaderless()}")
    time.sleep(12)
    wrong = []
    if not within(8, m1.is_all_ok):
        waits = [it for it in m1.command("status")[1].splitlines() if "waits for" in it]
        wrong.append(f"20 s after the override: {' '.join(waits)}")
    say("m2 dies, and m1 restarts 9 s later")
    m2.kill()
    time.sleep(9)
    m1.kill()
    m1.start()
    if not hosts[5].insist("later", 10, timeout=2):
        wrong.append(f"no checkout, and no leader for {hosts[5].leaderless()}")
    return bool(wrong), "all becomes ok, and the cluster serves", "; ".join(wrong) or "so it is"


run(case)
