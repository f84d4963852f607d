#!/usr/bin/env python3
"""Under a steady load, m2 is replaced by m3 in a zone that is 250 ms of round trip from the other two.

--control: m3 is as near as the others.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say, within


def case(lab):
    m0, _m1, m2 = lab.begin(3, place=lambda number, address: f"z{number}/{address}", create=["--leader-zone", "z0"])
    (m3,) = lab.growth(["m3"], without=["m2"], each=lambda name: ', zone = "far"')
    CONTROL or lab.slow(m3, "send_ms=250")
    m3.start()
    load = lab.load(m0, 800, 170)
    before, began = len(lab.charges()), time.monotonic()
    code, output = m0.command("grow", "--config", lab.file, "--patience-s", "40", timeout=120)
    took = time.monotonic() - began
    rate = (len(lab.charges()) - before) / took
    say(f"{rate:.0f} checkouts a second; {output.splitlines()[-1][:300]}")
    need(load.poll() is None, "the load has ended")
    left = [it["name"] for it in m0.shards() if m2.node in it["replicas"]]
    load.kill()
    say(f"without the load, the move ends: {bool(within(15, m0.is_all_ok))}")
    return code != 0, "`grow` moves the replicas while the cluster serves", f"exit {code} after {took:.0f} s, and still on m2: {left}"


run(case)
