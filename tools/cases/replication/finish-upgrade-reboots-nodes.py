#!/usr/bin/env python3
"""Under 6fd6bd7e, m0 and later m1 each boot once without their volume, and then get it back. The cluster is upgraded with one
stop. With all ok, `finish-upgrade` is run under load.

--control: the two only restart.  --one: only m0 was without its volume.
"""
import os
import sys
import threading
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run


def case(lab):
    newest, lab.program = lab.program, os.path.abspath(os.environ["TIDEWATER_RELEASE"] + "/bin/skylark")
    hosts = lab.begin(3)
    m2 = hosts[2]
    for host in hosts[:1 if "--one" in sys.argv else 2]:
        host.kill()
        if not CONTROL:
            host.take_image()
            host.wipe()
            host.start()
            m2.await_ok()
            host.kill()
            host.put_image_back()
        host.start()
        m2.await_ok()
    lab.program = newest
    for host in hosts:
        host.kill()
    for host in hosts:
        host.start()
    m2.await_ok()
    time.sleep(5)
    earlier = {host.name: len(host.log()) for host in hosts}
    over, outcomes = threading.Event(), []

    def client(number):
        turn = 0
        while not over.is_set():
            turn, began = turn + 1, time.monotonic()
            outcomes.append((m2.insist(f"c{number}-{turn}", 15) or {}, time.monotonic() - began))

    clients = [threading.Thread(target=client, args=(number,)) for number in range(48)]
    [it.start() for it in clients]
    time.sleep(2)
    need(outcomes and all(it.get("status") == "confirmed" for it, _ in outcomes), "the load is not served")
    m2.must("finish-upgrade")
    time.sleep(4)
    over.set()
    [it.join() for it in clients]
    failed = [it.get("reason") for it, _ in outcomes if it.get("status") != "confirmed"]
    down = [host.name for host in hosts if "has stepped down" in host.log()[earlier[host.name]:]]
    got = f"{down} stepped down, {len(failed)} of {len(outcomes)} failed {set(failed) or ''}, the slowest took {max(it[1] for it in outcomes):.1f} s"
    return bool(down or failed), "finish-upgrade stops no node and fails no checkout", got


run(case)
