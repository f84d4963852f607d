#!/usr/bin/env python3
"""m2 is paused for 8 s. The link m0-m1 is cut, and m2 resumes. All three are up, and only one link is bad.

--control: the pause is 2 s, so m2 is not suspended.  --old: the previous release.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, run, say


def case(lab):
    m0, m1, m2 = lab.begin(3)
    m2.pause()
    time.sleep(2 if CONTROL else 8)
    mend = lab.cut([m0], [m1])
    m2.resume()
    say("all three machines are up, and the link m0-m1 is cut")
    began = time.monotonic()
    outcome = m2.insist("during", 60)
    took, leaderless = time.monotonic() - began, m2.leaderless()
    if not outcome:
        code, output = m2.command("override", "--all", "--accept-data-loss", timeout=40)
        say(f"override: exit {code}, {output.splitlines()[-1]}; a checkout then ends: {bool(m2.insist('during', 10))}")
        mend()
        say(f"with the link mended, the checkout ends: {bool(m2.insist('during', 20))}")
    got = f"an outcome in {took:.1f} s" if outcome else f"503 for {took:.0f} s, and {len(leaderless)} shards with no leader"
    return not outcome, "work goes round one cut link between healthy machines", got


run(case)
