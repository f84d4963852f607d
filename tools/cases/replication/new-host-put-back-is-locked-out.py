#!/usr/bin/env python3
"""m0 gets a new host, which is let in, and the others have not yet been restarted with the new file. The new host boots once
without its volume, and is then started on it again, as runbook.md advises.

--control: it only restarts.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, run, say, within


def case(lab):
    old, m1, _ = lab.begin(3)
    old.kill()
    new = lab.new_host_for(old)
    new.start()
    m1.await_ok()
    new.kill()
    if not CONTROL:
        new.take_image()
        new.wipe()
        new.start()
        m1.await_ok()
        new.kill()
        new.put_image_back()
    new.start()
    time.sleep(1.5)
    is_ok = within(30, m1.is_all_ok)
    say([line for line in new.log().splitlines() if "refused this host" in line][-1:])
    return not is_ok, "a node that comes back with an old disk catches up", "just that" if is_ok else "it is still refused after 30 s"


run(case)
