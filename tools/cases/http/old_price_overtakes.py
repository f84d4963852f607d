"""Forty prices are sent to a frozen node, and their hang-ups never arrive. Over a second later, newer ones go to another node.

The first wakes while those wait for their turns. In the control they are confirmed before it wakes.
"""

import time

import lab

ROUTES = [f"/v1/flights/f{number}" for number in range(40)]


def case() -> tuple[bool, str, object]:
    cluster = lab.Cluster("skylark").up("--shards", "1", "--flush-ms", "100")
    stale = []
    for old in 100, 300, 500:
        cluster.settle().freeze(2)
        first = [lab.send(cluster.hosts[2], cluster.token, "PUT", it, {"capacity": 9, "price": old}, timeout=30) for it in ROUTES]
        time.sleep(1.5)
        second = [lab.send(cluster.hosts[0], cluster.token, "PUT", it, {"capacity": 9, "price": old + 100}, timeout=30) for it in ROUTES]
        if not lab.CONTROL:
            cluster.wake(2)
        confirmed = [route for route, line in zip(ROUTES, second, strict=True) if line.getresponse().status == 200]
        cluster.wake(2)
        lab.say(len(confirmed), "confirmed; the older tries got", {line.getresponse().status for line in first})
        stale += [route for route in confirmed if cluster.ask("GET", route)["price"] == old]
    return not stale, "every confirmed price stands", f"{len(stale)} items have the price that came over a second earlier"


lab.main(case)
