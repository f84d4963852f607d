#!/usr/bin/env python3
"""m0 gets a new host, and the others get the new file. The old host then boots once more, without its `hosts/`, and is switched off.

--empty: it has lost its whole folder, as after a change of disk.  --control: it has lost nothing.
"""
import shutil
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
    for host in (m1, m2):
        host.stop()
        host.take_file()
        host.start()
        new.await_ok()
    CONTROL or shutil.rmtree(old.folder if "--empty" in sys.argv else f"{old.folder}/hosts")
    old.start()
    time.sleep(8)
    old.kill()
    say(f"the old host is off again; the new one has been told that it is replaced: {'newer host' in new.log()}")
    new.stop()
    new.start()
    is_ok = within(40, m1.is_all_ok) and new.insist("after", 10)
    got = "just that" if is_ok else "the new host is refused, even after a restart, and every shard has lost a replica"
    return not is_ok, "the old host is refused, and the new one serves on", got


run(case)
