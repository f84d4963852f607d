#!/usr/bin/env python3
"""m0 gets a new host, and the others get the new file. m1 gets a new disk, and catches up. With all ok, the old host boots once
more on an empty folder, and is switched off.

--control: m1 keeps its disk.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, run, say, within


def case(lab):
    old, m1, m2 = lab.begin(3)
    old.kill()
    new = lab.new_host_for(old)
    new.start()
    m1.await_ok()
    for host in (m2, m1):
        host.kill()
        if host is m1 and not CONTROL:
            host.wipe()
        host.take_file()
        host.start()
        new.await_ok()
    old.wipe()
    old.start()
    time.sleep(6)
    old.kill()
    say(f"the old host is off again; the new one has been told that it is replaced: {'newer host' in new.log()}")
    new.kill()
    new.start()
    time.sleep(1.5)
    is_ok = within(20, m1.is_all_ok) and new.insist("after", 10)
    got = "just that" if is_ok else "the new host is refused, even after a restart, and every shard has lost a replica"
    return not is_ok, "the old host is refused, and the new one serves on", got


run(case)
