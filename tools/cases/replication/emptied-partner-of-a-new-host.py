#!/usr/bin/env python3
"""m0 gets a new host, which is let in, and m1 has not yet been given the new file. m2 dies, and is suspended. m1 then comes back
on an empty folder, the one bad disk.

--control: m1 keeps its folder.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run


def case(lab):
    old, m1, m2 = lab.begin(3)
    old.kill()
    new = lab.new_host_for(old)
    new.start()
    m1.await_ok()
    m2.kill()
    time.sleep(8)
    need(new.insist("by-the-pair"), "the pair does not serve")
    m1.kill()
    CONTROL or m1.wipe()
    m1.start()
    is_ok = new.insist("after", 25)
    return not is_ok, "the pair restarts, even if one of its disks is empty", "just that" if is_ok else "no checkout in 25 s"


run(case)
