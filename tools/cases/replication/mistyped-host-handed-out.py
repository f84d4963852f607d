#!/usr/bin/env python3
"""With TLS, running machines are given a cluster file in which m0's host is mistyped as m1's. Then m0's node restarts.

--control: the machines keep the old file.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, Lab, run, within


def case(lab: Lab) -> tuple[bool, str, str]:
    m0, m1, m2 = lab.begin(3, flags=["--tls", "--stop-notice-s", "0"])
    lab.edit(lambda text: text.replace(f'"{m0.address}"', f'"{m1.address}"'))
    for host in [] if CONTROL else (m0, m1, m2):
        host.take_file()
    time.sleep(6)  # Time for `up` to go wrong. A slow host can only hide the bug.
    m0.command("restart", "--machine", "m0", "--patience-s", "30")
    is_ok = m0.insist("after", 60) and within(120, m1.is_all_ok)
    return not is_ok, "one machine is not taken for another", "just that" if is_ok else "m0 is cut off"


run(case)
