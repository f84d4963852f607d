#!/usr/bin/env python3
"""The link m0-m2 is cut. m2 is paused for 8 s, and resumes. 25 s later m0 is killed, which leaves m1 and m2 with a sound link.

--control: the link is not cut.  --old: the previous release.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say


def case(lab):
    m0, m1, m2 = lab.begin(3)
    CONTROL or lab.cut([m0], [m2])
    m2.pause()
    time.sleep(8)
    m2.resume()
    began = time.monotonic()
    need(m2.insist("resumed", 15), "m2 does not serve after its pause")
    time.sleep(max(0, 25 - (time.monotonic() - began)))
    m0.kill()
    say("m2 has been answering for 25 s, and m0 is killed")
    outcome = m1.insist("after", 45)
    got = "an outcome" if outcome else f"503 for 45 s, and no leader for {m1.leaderless()}"
    return not outcome, "m2 regains its vote within tenths of a second of answering, so m1 and m2 go on", got


run(case)
