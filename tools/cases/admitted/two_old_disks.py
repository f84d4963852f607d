#!/usr/bin/env python3
"""K1. m2 goes down, and m0 and m1 confirm ten more runs. They come back with copies of `flush-log/` from before those, and m2 with its own disk.
With --third-holds-all, m2 never goes down and has every run. The copies are then whole folders, from a time when m2 was suspended,
and m2 is paused while the two start.

--control: only m0 gets its old copy.
"""
import sys

sys.dont_write_bytecode = True
from lab import *


def case():
    c = Cluster().begin()
    holds_all = "--third-holds-all" in sys.argv
    folder = lambda n: c.data(n) + ("" if holds_all else "/flush-log")
    [c.bump() for _ in range(10)]
    time.sleep(1)
    send(signal.SIGSTOP, c.ups[2]) if holds_all else c.kill(2)
    away = c.ups.pop(2, None)
    time.sleep(8 * holds_all)
    assert c.serves(20)
    for n in (0, 1):
        send(signal.SIGSTOP, c.ups[n]), sh("cp", "-a", folder(n), f"{c.root}/copy{n}"), send(signal.SIGCONT, c.ups[n])
    if holds_all:
        send(signal.SIGCONT, away), time.sleep(3)
        assert within(30, c.is_well)
    confirmed = [c.bump() for _ in range(10)][-1]
    if holds_all:
        time.sleep(1), send(signal.SIGSTOP, away)
    c.kill(0, 1)
    for n in (0,) if CONTROL else (0, 1):
        shutil.rmtree(folder(n)), os.rename(f"{c.root}/copy{n}", folder(n))
    c.start(*((0, 1) if holds_all else c.all))
    return c.judge_count(confirmed)


run(case)
