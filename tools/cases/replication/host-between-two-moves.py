#!/usr/bin/env python3
"""m0 moves to a second host, which dies while m2 is suspended, and moves back. m1 is never given another file.
Later m1 starts on a bad disk, while it reaches only the second host, which has just booted again.

--first-image: that disk is from before the first move.
--second-image: it is from the second host's time. The two then see what they see in emptied-partner-of-a-new-host.py --control.
With neither it is empty, and they see what they see in emptied-partner-of-a-new-host.py.
--control: m1 keeps its disk.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, Lab, need, run, within


def case(lab: Lab) -> tuple[bool, str, str]:
    first, m1, m2 = lab.begin(3)
    m1.kill()
    m1.take_image()
    m1.start()
    m1.await_ok(120)
    first.kill()
    second = lab.new_host_for(first)
    second.start()
    need(second.insist("by-the-second", 90), "the second host does not serve")
    m1.await_ok(120)
    shards, logged = len(need(within(90, m1.shards), "no status")), len(second.log())
    m2.kill()
    need(within(90, lambda: second.log()[logged:].count(f'suspended="{m2.node}"') >= shards), "m2 is not suspended")
    time.sleep(3)  # Two more entries confirm it, and nothing shows them.
    need(second.insist("by-the-pair", 90), "the pair does not serve")
    second.kill()
    m1.kill()
    if "--second-image" in sys.argv:
        m1.take_image()
    first.wipe()
    for host in (first, m1, m2):
        host.start()
    trip = need(first.insist("trip", 90, seats=[77]), "no checkout after the move back")
    need(trip["status"] == "confirmed", trip)
    m1.await_ok(120)

    m1.kill()
    if not CONTROL:
        m1.put_image_back() if {"--first-image", "--second-image"} & set(sys.argv) else m1.wipe()
    lab.cut([second, m1], [first, m2])
    second.start()
    m1.start()
    status = within(90, lambda: "refused a link" in second.log() or (it := second.read("trip", 1)) != 503 and it)
    is_lost = status == 404 or second.read("trip", 10) == 404
    return is_lost, "the second host is refused", "404 for a confirmed checkout" if is_lost else "just that"


run(case)
