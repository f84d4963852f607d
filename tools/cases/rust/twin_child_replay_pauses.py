"""Runs try a child again with an equal `HashMap` of two entries. They sleep, and a signal wakes them under the same build.
Control: the second map is a clone of the first."""

import time

from lab import CONTROL, main, need
import twins_lab  # noqa: F401


def case(lab):
    runs = [lab.start("party_twice", "control" if CONTROL else "pair", str(number)) for number in range(40)]
    lab.delay_slow_call(4)
    time.sleep(5)
    for run in runs:
        lab.once("PUT", f"/v1/workflows/{run.name}/signals/go/0", 0)
    need("each run to end or pause", lambda: all(run.ended() or run.is_paused() for run in runs))
    paused = [run for run in runs if run.is_paused()]
    why = {run.history()["reason"] for run in paused}
    return not paused, f"expected no run to pause; {len(paused)} of {len(runs)} did: {why}"


main(case)
