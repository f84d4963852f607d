#!/usr/bin/env python3
"""Stopping one machine's `up --workers` kills its workers after 5 s, though they hold charges that have not left yet.

The gateway takes no connections for 9 s, of the 20 that a charge waits. `--control` stops no machine.
`--linked` has no workers, and stops the machine that holds the charges, which then waits for them.
"""

import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, need, run, say, within

LINKED = "--linked" in sys.argv
LANGUAGES = "mixed" if "--mixed" in sys.argv else "rust"


def case(lab):
    hosts = lab.begin(3, flags=[] if LINKED else ["--workers", LANGUAGES, "--workers-per-service", "1"])
    time.sleep(2)
    leader = next(it["leader"] for it in hosts[0].shards() if it["name"] == "payment/0")
    stopped = next(host for host in hosts if (host.node == leader) == LINKED)
    ingress = next(host for host in hosts if host is not stopped)
    lab.gateway.terminate()
    lab.gateway.wait()
    outcomes = ThreadPoolExecutor(40).map(lambda number: ingress.insist(f"k{number}", 40), range(40))
    time.sleep(1)
    if not CONTROL:
        stopped.process.send_signal(signal.SIGTERM)
    time.sleep(8)
    say(f"the gateway is back, and {stopped.name}'s `up` {'runs' if stopped.process.poll() is None else 'has ended'}")
    lab.gateway = subprocess.Popen(lab.gateway.args, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    outcomes = list(outcomes)
    need(all(outcomes), "a checkout has not ended")
    need(CONTROL or within(30, lambda: stopped.process.poll() == 0), "`up` did not end well")
    unresolved = sum(it.get("reason") == "payment_unresolved" for it in outcomes)
    return unresolved > 0, "a planned stop closes no charge", f"{unresolved} of 40 checkouts failed as `payment_unresolved`"


run(case)
