#!/usr/bin/env python3
"""m2 is down. m0 loses `hosts/`, and m1 its whole folder, the one bad disk. They restart, and then m2 comes back.

--control: m0 keeps `hosts/`.
"""
import shutil
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say, within


def case(lab):
    m0, m1, m2 = lab.begin(3)
    m2.kill()
    time.sleep(8)
    m0.kill()
    m1.kill()
    CONTROL or shutil.rmtree(f"{m0.folder}/hosts")
    m1.wipe()
    m0.start()
    m1.start()
    need(m0.insist("by-the-pair"), "the pair does not restart")
    time.sleep(2)
    m2.start()
    is_ok = within(40, m0.is_all_ok)
    say(f"m2 is taken for a machine of another cluster: {'another cluster' in m2.log() + m0.log()}")
    return not is_ok, "the hosts are learnt again, and m2 rejoins", "just that" if is_ok else "m2 is still refused after 40 s"


run(case)
