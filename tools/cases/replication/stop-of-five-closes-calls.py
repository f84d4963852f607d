#!/usr/bin/env python3
"""A planned stop of every machine closes charges, with five replicas, if the leader's machine is the last to start again.

`--control` lets a follower's machine be the last. `--far` has quick disks and distant zones, in place of slow disks.
"""

import signal
import sys
import threading
import time

from lab import CONTROL, need, run, say, within

FAR = "--far" in sys.argv
ZONES = ["z0", "z1", "z1", "z2", "z2"]


def case(lab):
    hosts = lab.begin(5, place=lambda number, address: f"{ZONES[number]}/{address}",
                      create=["--replicas", "5", "--leader-zone", "z0"], flags=["--flush-ms", "8" if FAR else "200", "--stop-notice-s", "0"])
    leader, *followers = hosts
    for host in hosts * FAR:
        lab.slow(host, "send_ms=60")
    time.sleep(3 * FAR)
    need(within(30, lambda: {it["leader"] for it in leader.shards()} == {leader.node}), "m0 does not lead every shard")
    accepted, is_over = [], threading.Event()

    def order(name):
        accepted.append(name)
        leader.checkout(name)

    def load():
        for number in range(10_000):
            if is_over.wait(0.01):
                return
            threading.Thread(target=order, args=[f"k{number}"], daemon=True).start()

    threading.Thread(target=load, daemon=True).start()
    need(within(20, lambda: len(lab.charges()) > 100), "the load does not begin")
    for host in followers:
        host.process.send_signal(signal.SIGINT)
    time.sleep(0.2 * FAR)
    leader.process.send_signal(signal.SIGINT)
    is_over.set()
    need([host.process.wait(30) for host in hosts] == [0] * 5, "an `up` did not end well")
    need(not any("handover is not complete" in host.log() for host in hosts), "a node ran out of time to stop")
    say("all five have stopped in good order")

    last = followers[-1] if CONTROL else leader
    first = [host for host in hosts if host is not last]
    for host in first:
        host.start()
    need(within(30, lambda: first[0].shards() and not first[0].leaderless()), "four machines do not serve")
    last.start()
    say(f"{last.name} starts last")
    first[0].await_ok()
    outcomes = {}

    def settle(names):
        for name in names:
            outcomes[name] = first[0].insist(name)

    threads = [threading.Thread(target=settle, args=[accepted[at::20]]) for at in range(20)]
    [it.start() for it in threads], [it.join() for it in threads]
    need(all(outcomes.values()), "a checkout has not ended")
    unresolved = [name for name, it in outcomes.items() if it.get("reason") == "payment_unresolved"]
    got = f"{len(unresolved)} of {len(outcomes)} checkouts failed as `payment_unresolved`"
    return bool(unresolved), "a planned stop closes no charge", got


run(case)
