#!/usr/bin/env python3
"""K10. Build 2 adds `is_gift` to the lines of large orders, and fills it. Build 1 then counts a view of that order, and build 2 reads it.

--control: the order's own `is_gift` is false, so that it does not vouch for the lines'.
"""
import sys

sys.dont_write_bytecode = True
from lab import *


def deploy(c, build):
    os.environ["BUILD"] = build
    for n in c.all:
        c.stop(n), c.start(n), time.sleep(2)
        assert within(30, c.is_well)


def case():
    os.environ["BUILD"] = "2"
    c = Cluster().begin()
    gifts = lambda text: sum(line.get("is_gift", False) for line in json.loads(text)["lines"])
    lines = [{"amount": 1000}] + [{"amount": n, "is_gift": True} for n in range(1, 16)]
    assert gifts(c.output("view", "put", json.dumps({"is_gift": not CONTROL, "views": 0, "lines": lines}))) == 15
    deploy(c, "1")
    say(f"under build 1: {str(c.flow('view', 'old', '', 8))[:150]}")
    deploy(c, "2")
    left = gifts(c.output("view", "new", ""))
    return left == 15, "build 1 to wait, and 15 lines to stay gifts", f"{left} lines that are gifts"


run(case)
