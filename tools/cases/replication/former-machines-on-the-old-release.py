#!/usr/bin/env python3
"""As former-machines-take-over, but with no cut. The images of m0-m2 are from before an upgrade, and hold the old program too.

--control: they boot the images with the new program.
Needs TIDEWATER_RELEASE.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say


def case(lab):
    new, old = lab.program, os.environ["TIDEWATER_RELEASE"] + "/bin/skylark"
    lab.program = old
    former = lab.begin(3)
    lab.program = new
    for host in former:
        host.stop()
    for host in former:
        host.take_image()
        host.start()
    former[0].await_ok()
    present = lab.growth(["m3", "m4", "m5"], without=["m0", "m1", "m2"])
    for host in present:
        host.start()
    former[0].must("grow", "--config", lab.file)
    for host in former:
        present[0].must("decommission", host.name)
    for host in former:
        host.stop()
    for name in ("trip", "repeated"):
        need(need(present[0].insist(name), "no checkout")["status"] == "confirmed", "not confirmed")
    say("m0-m2 are decommissioned and off, and two checkouts are confirmed on m3-m5")
    lab.program = new if CONTROL else old
    for host in former:
        host.put_image_back()
        host.start()
        time.sleep(4)  # So that the present machines reach each before the three can meet.
    wrong = []
    if former[0].read("trip", 8) == 404:
        wrong.append("decommissioned m0 answers 404 for a confirmed checkout")
        former[0].insist("repeated", 6)
    if lab.charges().count("repeated") > 1:
        wrong.append("a repeated order is charged twice")
    say([it[:260] for it in former[0].log().splitlines() if " ERROR " in it or " WARN " in it][-3:])
    return bool(wrong), "former members' disks do not count", "; ".join(wrong) or "no wrong answer"


run(case)
