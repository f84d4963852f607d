#!/usr/bin/env python3
"""A growth adds m3 and m4, and names m0 in `without`. m0 is drained, and `undrain` is run by mistake. Then m1 dies.

--control: m0 stays drained.  --never-drained: only the growth leaves it out.
"""
import sys

sys.dont_write_bytecode = True
from lab import CONTROL, run, say, within


def case(lab):
    m0, m1, m2 = lab.begin(3, flags=["--replace-after-s", "10"])
    for host in lab.growth(["m3", "m4"], without=["m0"]):
        host.start()
    m2.must("grow", "--config", lab.file)
    if "--never-drained" not in sys.argv:
        m2.must("drain", "m0")
        CONTROL or say(f"undrain exits with {m2.command('undrain', 'm0')[0]}")
    m1.kill()
    within(40, lambda: m2.is_all_ok() and all(m1.node not in it["replicas"] for it in m2.shards()))
    held = [it["name"] for it in m2.shards() if m0.node in it["replicas"]]
    return bool(held), "a machine that is named in `without` holds nothing from then on", f"it holds {len(held)} replicas {held}"


run(case)
