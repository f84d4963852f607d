"""A worker of this SDK has the first try of `Retry::forever()` under way. The deploy is taken back: the same code, built with
6fd6bd7e's SDK, takes over. The try is refused. Control: a worker of this SDK takes over. Needs `--worker`."""

import time

import lab as base
from lab import CONTROL, main, need, within
import twins_lab


def case(lab):
    run = lab.start("forever", "plain")
    need("the first try", lambda: lab.calls("ship"))
    if not CONTROL:
        base.APP = twins_lab.program(twins_lab.release())
    lab.start_worker("2")
    time.sleep(2)
    lab.worker.terminate()
    time.sleep(1)
    lab.open("slow")
    lab.worker.wait(40)
    time.sleep(1)
    lab.open("depot")
    result = within(20, run.ended) or {key: run.history().get(key) for key in ("status", "reason")}
    return result["status"] in ("succeeded", "paused"), f"expected the retry to go on, or the run to pause; got {result} after {len(lab.calls('ship'))} tries"


base.build = twins_lab.build_both
main(case)
