#!/usr/bin/env python3
"""A leader that is cut off for one second has its calls closed, if the cut rejects packets. `--control` drops them instead.

The gateway takes no connections meanwhile, so that the leader is sure to hold some charges.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, need, run, say, within


def case(lab):
    hosts = lab.begin(3)
    time.sleep(2)
    payment = lambda host: next((it for it in host.shards() if it["name"] == "payment/0"), {})
    name = payment(hosts[0]).get("leader")
    leader = next(host for host in hosts if host.node == name)
    others = [host for host in hosts if host is not leader]
    lab.gateway.terminate()
    lab.gateway.wait()
    outcomes = ThreadPoolExecutor(40).map(lambda number: others[0].insist(f"k{number}", 40), range(40))
    time.sleep(1)

    verdict = "drop" if CONTROL else "tcp flags & rst == 0 reject with tcp reset"
    pairs = [pair for other in others for pair in ((leader, other), (other, leader))]
    rules = "".join(f"ip saddr {a.address} ip daddr {b.address} {verdict}; " for a, b in pairs)
    subprocess.run(["nft", f"table inet wall {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"], check=True)
    began = time.monotonic()
    time.sleep(1)
    subprocess.run(["nft", "delete", "table", "inet", "wall"], check=True)
    need(within(2.5, lambda: payment(leader).get("caught_up") and payment(others[0]).get("caught_up")), "it is not heard again in time")
    say(f"{leader.name} is heard again, {time.monotonic() - began:.1f} s after the cut began")

    # A `resolve` and its charge would race to the gateway. Here the old leader finds the gateway half a second later.
    rule = f"ip saddr {leader.address} tcp dport 6999 reject with tcp reset;"
    subprocess.run(["nft", f"table inet late {{ chain input {{ type filter hook input priority 0; {rule} }}; }}"], check=True)
    lab.gateway = subprocess.Popen(lab.gateway.args, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(0.5)
    subprocess.run(["nft", "delete", "table", "inet", "late"], check=True)
    outcomes = list(outcomes)
    need(all(outcomes), "a checkout has not ended")
    need(within(20, lambda: 'no longer leading shard="payment/0"' in leader.log()), "the leader was not voted out")
    unresolved = sum(it.get("reason") == "payment_unresolved" for it in outcomes)
    expected = "a leader that is heard again within 4 s closes no charge"
    return unresolved > 0, expected, f"{unresolved} of 40 checkouts failed as `payment_unresolved`"


run(case)
