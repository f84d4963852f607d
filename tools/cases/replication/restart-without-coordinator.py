#!/usr/bin/env python3
"""A cluster has grown from m0-m2 to six machines. The first three go down, and the coordinator with them. The shards on m3-m5
go on. Then m3, m4 and m5 restart, one at a time.

--control: m0 stays up, so the coordinator is down just the same.
"""
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say, within


def case(lab):
    first = lab.begin(3, shards="2")
    later = lab.growth(["m3", "m4", "m5"])
    for host in later:
        host.start()
    first[0].must("grow", "--config", lab.file)
    theirs = {it["name"] for it in later[0].shards() if set(it["replicas"]) == {host.node for host in later}}
    outcomes = [need(later[0].insist(f"trip-{number}"), "no checkout") for number in range(20)]
    name = need([it["id"] for it in outcomes if it["shards"][0] in theirs], "no home is on m3-m5")[0]
    time.sleep(3)
    for host in first[CONTROL:]:
        host.kill()
    time.sleep(2)
    need(all(host.read(name, 10) == 200 for host in later), "m3-m5 do not serve alone")

    def have_caught_up(asked):
        return sum(it["name"] in theirs and it["caught_up"] for it in asked.shards()) == len(theirs)

    failing = []
    for at, host in enumerate(later):
        host.stop()
        host.start()
        time.sleep(2)
        need(within(20, lambda: have_caught_up(later[at - 1])), f"{host.name} does not catch up")  # noqa: B023
        status = host.read(name, 25)
        say(f"{host.name} has restarted and caught up, and answers {status}")
        failing += [host.name] * (status != 200)
    got = f"503 for 25 s from each of {failing}, though the shard is ok and on those very machines" if failing else "just that"
    return bool(failing), "without the coordinator, shards that have their quorum go on serving", got


run(case)
