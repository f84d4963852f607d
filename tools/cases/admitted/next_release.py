#!/usr/bin/env python3
"""A cluster with a cluster file is upgraded to the made-up next release by `restart --rolling` and `finish-upgrade`, under load,
and each `up` is restarted. Then m2 comes back with an empty disk, or with --grow a fourth machine is added.

--control: the same steps, with this release as the new build.
"""
import sys
import threading
from pathlib import Path

sys.dont_write_bytecode = True
from lab import *


def case():
    c = Cluster()
    c.install(os.environ["DEPOT"])
    c.begin()
    stop, counts = threading.Event(), []

    def client():
        while not stop.is_set():
            counts.append(c.bump())

    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(client)
        try:
            c.install(os.environ["DEPOT" if CONTROL else "NEXT"])
            c.must("restart", "--rolling")
            say(c.must("finish-upgrade").strip())
            for n in c.all:
                c.stop(n), c.start(n), time.sleep(2)
                assert within(30, c.is_well), "not well after a restart of `up`"
        finally:
            stop.set()
        load.result()
    if counts != list(range(1, len(counts) + 1)):
        return False, "a counter that rises by one", "a gap or a repeat"
    say(f"upgraded under {len(counts)} runs")
    if "--grow" in sys.argv:
        with open(c.file, "a") as file:
            file.write('\n[[growth]]\nmachines = [{ name = "m3", host = "127.0.0.5" }]\n')
        c.start(n := 3)
        done = c.operate("grow", "--config", c.file, "--patience-s", "30")
        say(done.stdout[-500:])
        is_in = done.returncode == 0
    else:
        c.kill(n := 2), shutil.rmtree(c.dir(2)), c.start(2), time.sleep(4)
        is_in = within(40, lambda: c.is_well() and c.ask("GET", "/v1/queries/store/count/k", at=2) == (200, len(counts)))
    if not is_in:
        say(Path(f"{c.root}/m{n}.out").read_text()[-900:])
    return is_in, f"m{n} to join and catch up", "just that" if is_in else "a machine that stays out"


run(case, lambda: {"NEXT": os.environ.get("NEXT") or build_next_release()})
