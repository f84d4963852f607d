#!/usr/bin/env python3
"""Two of three disks are short, so new workflows are refused. One link is cut, between one of those machines and the home's leader.
Room is then made on that machine. Control: no link is cut."""
from lab import *


def case():
    c = Cluster(3, 1, "--gateway", "http://127.0.0.1:9000")
    [tmpfs(c.dir(n), 400) for n in c.all]
    c.begin()
    leader = lambda: next((it["leader"] for it in c.shards() if it["name"] == "checkout/0"), None)
    home, numbers = int(within(20, leader)[-1]), iter(range(10**6))
    mended, short = (n for n in c.all if n != home)
    order = lambda: c.ask("PUT", f"/v1/checkouts/k{next(numbers)}", {"traveler": "t", "card": "c", "flight": "none", "seats": 1}, at=short)
    for n in (mended, short):
        sh("fallocate", "-l", f"{free_mb(c.dir(n)) - 30}M", f"{c.dir(n)}/other-files")
    assert within(30, lambda: "disk" in str(order()[1])), "nothing is refused"
    if not CONTROL:
        rules = "".join(f"ip saddr 127.0.0.{a + 2} ip daddr 127.0.0.{b + 2} drop; " for a, b in ((home, mended), (mended, home)))
        sh("nft", f"table inet cut {{ chain input {{ type filter hook input priority 0; {rules}}}; }}")
    os.remove(f"{c.dir(mended)}/other-files")
    is_taken = within(25, lambda: order()[0] == 200, 0.3)
    return is_taken, "new checkouts to run, since two of three disks have room", f"{order()}, with {leader()} leading the home"


os.environ["DEPOT"] = f"{os.environ['TIDEWATER_BIN']}/skylark"
run(case)
