#!/usr/bin/env python3
"""Under 6fd6bd7e and without TLS, m0 gets a new host, and the other two keep the old cluster file. The cluster is upgraded with
one stop. That release kept no former hosts, so the two cannot tell whether their files or their disks are older. They must say what to
do, and once they have the newest file the cluster must serve, also after another stop.

--control: the other two are given the new file before the upgrade.
Needs TIDEWATER_RELEASE.
"""
import os
import sys

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say, within


def case(lab):
    newest, lab.program = lab.program, os.path.abspath(os.environ["TIDEWATER_RELEASE"] + "/bin/skylark")
    former, m1, m2 = lab.begin(3, flags=["--stop-notice-s", "0"])
    former.kill()
    m0 = lab.new_host_for(former)
    m0.start()
    m1.await_ok()
    lab.program = newest
    for host in (m0, m1, m2):
        host.stop()
    for host in (m0, m1, m2):
        if CONTROL:
            host.take_file()
        host.start()
    if not CONTROL:
        need(within(20, lambda: "give every machine the newest file" in m0.log()), "the new host is not told why it is refused")
        for host in (m1, m2):
            host.stop()
            host.take_file()
            host.start()
    m1.await_ok()
    say("upgraded, and all is ok")
    for host in (m0, m1, m2):
        host.stop()
    for host in (m0, m1, m2):
        host.start()
    serves = m1.insist("after", 25)
    say([line for line in m0.log().splitlines() if "refused" in line][-1:])
    return not serves, "the cluster starts again", "just that" if serves else "503 for 25 s"


run(case)
