#!/usr/bin/env python3
"""m0 gets a new host while m2 is suspended. The old host comes back, is told that it was replaced, and runs on.
Later m1 loses its folder, the one bad disk, and starts while it reaches only the old host.

--control: m1 keeps its folder.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say, within


def case(lab):
    old, m1, m2 = lab.begin(3)
    m2.kill()
    time.sleep(8)
    need(old.insist("by-the-pair"), "the pair does not serve")
    old.kill()
    new = lab.new_host_for(old)
    new.start()
    m2.take_file()
    m2.start()
    m1.await_ok()
    old.start()
    say(f"the old host has been told of the new: {bool(within(15, lambda: 'newer host' in old.log()))}")
    first = need(new.insist("trip", seats=[77]), "no checkout on the new host")
    need(first["status"] == "confirmed", first)
    say(f"all is ok with the new host, and trip is booked as {first['booking']}")

    m1.kill()
    if not CONTROL:
        m1.wipe()
    mend = lab.cut([old, m1], [new, m2])
    m1.take_file()
    m1.start()
    read = within(25, lambda: (it := m1.ask("GET", "/v1/checkouts/trip"))[0] in (200, 404) and it)
    say(f"m1 answers a read of trip with {read}")
    wrong = ["404 for a confirmed checkout"] if read and read[0] == 404 else []
    other = read and m1.insist("other", 10, seats=[77])
    if other and other["status"] == "confirmed":
        wrong.append("seat 77 sold twice")
    [host.insist("both", 10) for host in ((new, m1) if read else (new,))]
    if lab.charges().count("both") > 1:
        wrong.append("one checkout charged twice")
    mend()
    old.kill()
    time.sleep(8)
    say(f"the old host is off and the network whole; {sum(bool(it.get('diverged')) for it in m2.shards())} shards are DIVERGED")
    for name, outcome in (("trip", first), ("other", other)):
        if outcome and outcome["status"] == "confirmed":
            status = within(15, lambda: (it := m2.ask("GET", f"/v1/checkouts/{name}")[0]) in (200, 404) and it)  # noqa: B023
            if status != 200:
                wrong.append(f"confirmed `{name}` is {status or 'unreadable'} once the network is whole")
    return bool(wrong), "the old host is refused, and one bad disk costs only time", ", ".join(wrong) or "just that"


run(case)
