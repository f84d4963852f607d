#!/usr/bin/env python3
"""m0 gets a new host, and later moves back to the former one, by the steps of growing.md, "A new host". There is no TLS, so the
operator waits for all to be ok before restarting the others with the new file.

--control: it moves on to a third address, by the same steps.
"""
import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, run, say, within


def case(lab):
    first, m1, m2 = lab.begin(3)
    first.kill()
    second = lab.new_host_for(first)
    second.start()
    m1.await_ok()
    for host in (m1, m2):
        host.kill()
        host.take_file()
        host.start()
        second.await_ok()
    second.kill()
    if CONTROL:
        third = lab.new_host_for(second)
    else:
        lab.edit(lambda text: text.replace(f'"{second.address}"', f'"{first.address}"'))
        third = first
        third.wipe()
        third.take_file()
    os.makedirs(third.folder, 0o700)
    os.makedirs(f"{third.folder}/hosts", 0o700)
    shutil.copy(f"{m1.folder}/hosts/{m1.node}", f"{third.folder}/hosts/{third.node}")
    third.start()
    time.sleep(1.5)
    is_ok = within(25, m1.is_all_ok)
    say([line for line in third.log().splitlines() if "refused" in line][-1:])
    return not is_ok, "without TLS the host is let in at once", "just that" if is_ok else "it is still refused after 25 s"


run(case)
