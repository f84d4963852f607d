#!/usr/bin/env python3
"""As former-machines-on-the-old-release, but the images boot behind a cut, and a token is created there.
Only what happens once the network is whole is judged.

--grown: a shard is split there too.
--control: no token is created.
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
    former = lab.begin(3, flags=["--stop-notice-s", "0"])
    lab.program = new
    for host in former:
        host.stop()
        host.take_image()
        host.start()
        host.await_ok()
    former[0].must("finish-upgrade")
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
    lab.program, mend = old, lab.cut(former, present)
    for host in former:
        host.put_image_back()
        host.start()
    need(former[0].read("trip", 30) == 404, "the former machines do not serve behind the cut")
    CONTROL or former[0].must("tokens", "create", "shop")
    if "--grown" in sys.argv and not CONTROL:
        with open(former[0].file, "a") as file:
            file.write("\n[[growth]]\nshards = { payment = 2 }\n")
        former[0].must("grow", "--config", former[0].file)
    mend()
    time.sleep(15)
    wrong = []
    if former[0].read("trip", 8) == 404:
        wrong.append("decommissioned m0 answers 404 for a confirmed checkout")
        former[0].insist("repeated", 6)
    if lab.charges().count("repeated") > 1:
        wrong.append("a repeated order is charged twice")
    say([it[:260] for it in former[0].log().splitlines() if " ERROR " in it or " WARN " in it][-3:])
    return bool(wrong), "former members' disks do not count", "; ".join(wrong) or "no wrong answer"


run(case)
