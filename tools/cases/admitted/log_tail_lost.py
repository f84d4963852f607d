#!/usr/bin/env python3
"""K2. m2 goes down, and m0 and m1 confirm one more run and lose power. The end of their logs is then lost: the last file is cut short,
or its last flushes are zeros (--zeros), or the newest file is deleted with `ended-` (--delete). All three start.

--control: only m0's log is harmed.
"""
import sys

sys.dont_write_bytecode = True
from lab import *


def segments(c, n):
    return {path: open(path, "rb").read() for path in sorted(glob.glob(f"{c.data(n)}/flush-log/0*"))}


def harm(c, n, before):
    changed = [(path, now) for path, now in segments(c, n).items() if now.strip(b"\0") and now != before.get(path)]
    path, now = changed[-1]
    if "--delete" in sys.argv:
        return [os.remove(it) for it in [path, *glob.glob(f"{c.data(n)}/flush-log/ended-*")]]
    kept = len(os.path.commonprefix([now, before.get(path, b"")]))
    say(f"m{n} loses the last {len(now.rstrip(bytes(1))) - kept} bytes that were written to a file of {len(now)}")
    os.truncate(path, kept)
    if "--zeros" in sys.argv:
        os.truncate(path, len(now))


def case():
    c = Cluster().begin()
    [c.bump() for _ in range(20)]
    time.sleep(1)
    c.kill(2)
    assert c.serves(20)
    if "--delete" in sys.argv:
        notes = lambda: {it for n in (0, 1) for it in glob.glob(f"{c.data(n)}/flush-log/ended-*")}
        first, keys = notes(), iter(range(1000))
        assert within(20, lambda: c.save([next(keys)]) or not first & notes(), 0), "no new file was begun"
    time.sleep(0.3)
    before = {n: segments(c, n) for n in (0, 1)}
    confirmed = c.bump()
    c.kill(0, 1)
    for n in (0,) if CONTROL else (0, 1):
        harm(c, n, before[n])
    c.start(0, 1, 2)
    return c.judge_count(confirmed)


run(case)
