#!/usr/bin/env python3
"""As `former-machines-take-over --after-the-cut`, but a token is created on the former machines during the cut.
Only what happens once the network is whole is judged.

--control: no token is created.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say


def case(lab):
    former = lab.begin(3)
    for host in former:
        host.stop()
        host.take_image()
        host.start()
        host.await_ok()
    present = lab.growth(["m3", "m4", "m5"], without=["m0", "m1", "m2"])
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
        host.put_image_back()
    for host in former:
        host.start()
    need(former[0].read("trip", 12) == 404, "the former machines do not serve behind the cut")
    CONTROL or former[0].must("tokens", "create", "shop")
    wrong = []
    mend()
    time.sleep(15)
    say(f"the network is whole, and the leaders that m3 sees are {sorted({str(it['leader']) for it in present[0].shards()})}")
    for host in (former[0], present[0]):
        if host.read("trip", 4) == 404:
            wrong.append(f"{host.name} answers 404 15 s after the network is whole")
    former[0].insist("repeated", 4)
    if lab.charges().count("repeated") > 1:
        wrong.append("an order that is repeated then is charged twice")
    say([it[:260] for it in former[0].log().splitlines() if "refused" in it][-1:])
    for host in former:
        host.kill()
    if (status := present[0].read("trip", 20)) != 200:
        wrong.append(f"with m0-m2 off again, m3 answers {status}")
    return bool(wrong), "former members' disks do not count", "; ".join(wrong) or "no wrong answer"


run(case)
