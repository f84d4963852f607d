#!/usr/bin/env python3
"""m0 moves to a second host, which dies while m2 is suspended. It moves back to its first address, and every machine gets the
newest file each time. Later m1's folder is emptied, the one bad disk. It starts with the newest file, while it reaches only the
second host, which has just booted again.

--image: m1's folder is put back to an image from the second host's time.
--control: m0 moves on to a third address.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say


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
    m2.kill()
    time.sleep(8)
    need(second.insist("by-the-pair"), "the pair does not serve")
    second.kill()
    m1.kill()
    m1.take_image()
    if CONTROL:
        third = lab.new_host_for(second)
    else:
        lab.edit(lambda text: text.replace(f'"{second.address}"', f'"{first.address}"'))
        third = first
        third.wipe()
    for host in (third, m1, m2):
        host.take_file()
        host.start()
    m1.await_ok()
    trip = need(third.insist("trip", seats=[77]), "no checkout on the third host")
    need(trip["status"] == "confirmed", trip)
    say("all is ok with the third host, and trip has seat 77")

    m1.kill()
    m1.put_image_back() if "--image" in sys.argv else m1.wipe()
    lab.cut([second, m1], [third, m2])
    second.start()
    m1.start()
    read = second.read("trip", 15)
    wrong = ["404 for a confirmed checkout"] if read == 404 else []
    if read != 503 and (other := second.insist("other", 5, seats=[77])) and other["status"] == "confirmed":
        wrong.append("seat 77 sold twice")
    return bool(wrong), "the second host is refused, and one bad disk costs only time", ", ".join(wrong) or "just that"


run(case)
