#!/usr/bin/env python3
"""The cluster moves from m0-m2 to m3-m5, and the first three are decommissioned. They then start on copies of their
disks from before the move, and for some seconds the new machines do not reach them.

--control: they start on the disks that they had when they were switched off.
--after-the-cut: judge only what happens once the network is whole.
--never-moved: the other history with the same disks and the same cut, in which the three must serve.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say


def case(lab):
    former = lab.begin(3)
    former[2].pause()  # Any change of members before the copies are made.
    time.sleep(8)
    former[2].resume()
    former[0].await_ok()
    for host in former:
        host.stop()
        host.take_image()
        host.start()
        host.await_ok()
    present = lab.growth(["m3", "m4", "m5"], without=["m0", "m1", "m2"])
    if "--never-moved" in sys.argv:
        lab.cut(former, present)
        for host in former:
            host.stop()
            host.put_image_back()
        for host in former:
            host.start()
        serves = former[0].insist("trip")
        return not serves, "a cluster that was only stopped serves", "just that" if serves else "no checkout in 30 s"
    for host in present:
        host.start()
    former[0].must("grow", "--config", lab.file)
    for host in former:
        present[0].must("decommission", host.name)
    for host in former:
        host.stop()
    for name in ("trip", "repeated"):
        outcome = need(present[0].insist(name), "no checkout on the new machines")
        need(outcome["status"] == "confirmed", outcome)
    say("m0-m2 are decommissioned and off, and two checkouts are confirmed on m3-m5")

    mend = lab.cut(former, present)
    for host in former:
        CONTROL or host.put_image_back()
    for host in former:
        host.start()
    wrong = []
    if former[0].read("trip", 12) == 404:
        wrong.append("decommissioned m0 answers 404 for a confirmed checkout")
        former[0].insist("repeated", 6)
    if lab.charges().count("repeated") > 1:
        wrong.append("a repeated order is charged twice")
    if "--after-the-cut" in sys.argv:
        wrong.clear()
    mend()
    time.sleep(15)
    say(f"the network is whole, and the leaders that m3 sees are {sorted({str(it['leader']) for it in present[0].shards()})}")
    for host in (former[0], present[0]):
        if host.read("trip", 4) == 404:
            wrong.append(f"{host.name} answers 404 15 s after the network is whole")
    for host in former:
        host.kill()
    if (status := present[0].read("trip", 20)) != 200:
        wrong.append(f"with m0-m2 off again, m3 answers {status}")
    return bool(wrong), "former members' disks do not count", "; ".join(wrong) or "no wrong answer"


run(case)
