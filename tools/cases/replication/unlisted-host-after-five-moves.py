#!/usr/bin/env python3
"""Without TLS, m0 gets a new host five times, and all is ok. The other two still have the first cluster file when the power fails.

--control: it gets a new host four times.
"""
import sys

sys.dont_write_bytecode = True
from lab import CONTROL, run


def case(lab):
    m0, m1, m2 = lab.begin(3)
    for _ in range(4 if CONTROL else 5):
        m0.kill()
        m0 = lab.new_host_for(m0)
        m0.start()
        m1.await_ok()
    for host in (m0, m1, m2):
        host.kill()
    for host in (m0, m1, m2):
        host.start()
    serves = m1.insist("after", 25)
    return not serves, "the cluster starts again", "just that" if serves else "503 for 25 s"


run(case)
