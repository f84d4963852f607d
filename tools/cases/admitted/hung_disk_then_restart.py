#!/usr/bin/env python3
"""K68. m2's syncs hang. A minute later, m1 is stopped and started. With --override, the operator then overrides.

--control: m2 is dead for that minute instead.
"""
import sys

sys.dont_write_bytecode = True
from lab import *


def case():
    c = Cluster().begin()
    c.bump()
    c.kill(2) if CONTROL else (c.slow(2, "sync_ms=1000000"), hung := c.ups.pop(2))
    for _ in range(12):
        time.sleep(5)
        assert c.serves(20), "the other two do not serve"
    c.stop(1), c.start(1)
    if "--override" not in sys.argv:
        serves = c.serves(40)
        return serves, "a restart to cost only a moment", "just that" if serves else "503 for 40 s"
    c.serves(15)
    said = [(c.operate("override", *which, "--accept-data-loss"), time.sleep(2))[0] for which in (["--all"], ["--all", "--even-in-doubt"], ["store/0"])]
    said = [(it.returncode, it.stdout.strip().splitlines()[-1]) for it in said]
    if c.serves(15):
        return True, "service after an override", "just that"
    power_off(hung), time.sleep(3)
    c.operate("override", "--all", "--accept-data-loss")
    return False, "service after an override", f"503, and {said}; once m2 is killed, an override helps: {c.serves(10)}"


run(case)
