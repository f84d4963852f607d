#!/usr/bin/env python3
"""K66. m2 is paused for 8 s. m1 dies, and m2 goes on. Two nodes that never restarted are up, on sound disks.

--control: m2 is paused for 2 s.
"""
import sys

sys.dont_write_bytecode = True
from lab import *


def case():
    c = Cluster().begin()
    c.bump()
    send(signal.SIGSTOP, c.ups[2]), time.sleep(2 if CONTROL else 8)
    c.kill(1)
    send(signal.SIGCONT, c.ups[2])
    if c.serves(40):
        return True, "two sound replicas of three to serve", "just that"
    stopped = c.leaderless()
    c.operate("override", "--all", "--accept-data-loss")
    return False, "two sound replicas of three to serve", f"503 for 40 s, and no leader for {stopped}; an override brings service back: {c.serves(15)}"


run(case)
