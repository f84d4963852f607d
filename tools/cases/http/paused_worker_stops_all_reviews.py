"""examples/reviews, unchanged, with two workers. One is frozen in the middle of its transaction, and stays so.

A host that loses its power or its network leaves the same open transaction, until TCP's keep-alive ends it in two hours.
To hit that moment every time, the script holds a lock until the worker is there. With `--by-chance` it holds none, and
freezes the worker under load. The control kills the worker at that moment. It needs PostgreSQL's server programs.
"""

import itertools
import signal
import subprocess
import sys
import threading
import time

import lab
from reviews_lab import URL, Reviews, make_venv, sql


def case():
    reviews = Reviews("--seconds", "0")
    submit, has_ended = reviews.submit, reviews.has_ended
    first = reviews.start_worker()
    submit("first", "kettle")
    lab.until(lambda: has_ended("first"), "the first review")

    if "--by-chance" in sys.argv:
        is_open = "SELECT 1 FROM pg_locks WHERE relation = 'ratings'::regclass"
        for attempt in itertools.count(1):
            lab.need(attempt < 50, "a freeze within a transaction")
            load = threading.Thread(target=lambda: [submit(f"load-{attempt}-{it}", "kettle") for it in range(30)])  # noqa: B023
            load.start()
            time.sleep(0.15)
            first.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            if sql("-c", is_open):
                break
            first.send_signal(signal.SIGCONT)
            load.join()
        lab.say(f"freeze {attempt} fell within a transaction")
    else:
        blocker = lab.spawn(["psql", "-q", URL], "psql.log", stdin=subprocess.PIPE, text=True)
        print("BEGIN; LOCK TABLE ratings;", file=blocker.stdin, flush=True)
        lab.until(lambda: sql("-c", "SELECT 1 FROM pg_locks WHERE relation = 'ratings'::regclass"), "the lock")
        submit("second", "kettle")
        lab.until(lambda: sql("-c", "SELECT 1 FROM pg_locks WHERE NOT granted"), "the worker's second write")
        first.send_signal(signal.SIGSTOP)
        blocker.communicate("COMMIT;")
    if lab.CONTROL:
        first.kill()

    lab.until(lambda: reviews.workers() == 0, "the nodes to give that worker up")
    reviews.start_worker()
    for number in range(4):
        submit(f"kettle-{number}", "kettle")
    time.sleep(3)
    others = [f"other-{number}" for number in range(10)]
    for id in others:
        submit(id, id)
    end = time.monotonic() + (seconds := 200 if "--long" in sys.argv else 30)
    count = lambda: (sum(has_ended(f"kettle-{number}") for number in range(4)), sum(map(has_ended, others)))
    while count() != (4, 10) and time.monotonic() < end:
        time.sleep(0.5)
    lab.say(sql("-c", "SELECT state, wait_event, count(*) FROM pg_stat_activity WHERE state IS NOT NULL GROUP BY 1, 2").split("\n"))
    kettles, ended = count()
    got = f"{kettles} of 4 reviews of that product, and {ended} of 10 of other products, ended within {seconds} s"
    return (kettles, ended) == (4, 10), "the sound worker takes over from one that counts as killed", got


lab.main(case, make_venv)
