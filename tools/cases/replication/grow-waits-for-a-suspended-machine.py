#!/usr/bin/env python3
"""With `replace_after_s` = 600, a machine dies. 8 s later it is replaced as the guide says: a new one, with the old name in `without`.

--control: the old machine is alive.  --old: the previous release.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, run, say


def case(lab):
    m0, _m1, m2 = lab.begin(3, flags=["--replace-after-s", "600"])
    CONTROL or m2.kill()
    time.sleep(8)
    (m3,) = lab.growth(["m3"], without=["m2"])
    m3.start()
    began = time.monotonic()
    code, output = m0.command("grow", "--config", lab.file, "--patience-s", "60")
    say(output.splitlines()[-1][:300])
    moved = sum(m3.node in it["replicas"] for it in m0.shards())
    return code != 0, "`grow` moves the dead machine's replicas to the new one", f"exit {code} after {time.monotonic() - began:.0f} s, with {moved} of 11 moved"


run(case)
