#!/usr/bin/env python3
"""K38. One client sends a formula that overflows a handler's stack, forty times a second for 30 s, with another last digit each time.
Another client bumps a counter. No machine is down.

--control: the formula is always the same.
"""
import sys

sys.dont_write_bytecode = True
from lab import *


def case():
    c = Cluster().begin()
    c.bump()

    def poison(n):
        c.ask("PUT", f"/v1/workflows/desk/formula/p{n}?wait=false", "(" * 20_000 + str(0 if CONTROL else n), timeout=3)

    def honest(n):
        began = time.time()
        return c.flow("bump", f"h{n}", "k", 5)[0] == 200 and time.time() - began < 5

    with ThreadPoolExecutor(300) as pool:
        jobs = []
        for n in range(1200):
            pool.submit(poison, n), time.sleep(0.025)
            if n % 10 == 0:
                jobs.append(pool.submit(honest, n))
    late = sum(not job.result() for job in jobs)
    ended = time.time()
    is_back = c.serves(90)
    after = f"service {'came back' if is_back else 'was still away'} {time.time() - ended:.0f} s after the last request"
    overflows = sum(c.log(n).count("has overflowed its stack") for n in c.all)
    return late <= 12, "the other client to be served within 5 s", f"{late} of its 120 runs late or refused, and {overflows} overflows; {after}"


run(case)
