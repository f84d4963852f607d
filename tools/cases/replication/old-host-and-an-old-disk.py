#!/usr/bin/env python3
"""m0 gets a new host while m2 is suspended, and every machine gets the new file. Later m1's folder is put back to an image from
before that, the one bad disk. It starts with the new file, while it reaches only the old host, which has just booted again.

--control: m1 keeps its folder.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say


def case(lab):
    old, m1, m2 = lab.begin(3)
    m2.kill()
    time.sleep(8)
    need(old.insist("by-the-pair"), "the pair does not serve")
    old.kill()
    m1.kill()
    m1.take_image()
    new = lab.new_host_for(old)
    for host in (new, m1, m2):
        host.take_file()
        host.start()
    m1.await_ok()
    first = need(new.insist("trip", seats=[77]), "no checkout on the new host")
    need(first["status"] == "confirmed", first)
    say("all is ok with the new host, and trip has seat 77")

    m1.kill()
    CONTROL or m1.put_image_back()
    lab.cut([old, m1], [new, m2])
    old.start()
    m1.start()
    read = m1.read("trip", 15)
    wrong = ["404 for a confirmed checkout"] if read == 404 else []
    if read != 503:
        if (other := m1.insist("other", 5, seats=[77])) and other["status"] == "confirmed":
            wrong.append("seat 77 sold twice")
        [host.insist("both", 5) for host in (new, m1)]
        if lab.charges().count("both") > 1:
            wrong.append("one checkout charged twice")
    return bool(wrong), "the old host is refused, and one bad disk costs only time", ", ".join(wrong) or "just that"


run(case)
