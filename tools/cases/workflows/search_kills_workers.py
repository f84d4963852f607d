"""Ninety runs sleep. A build is deployed whose replay of nine of them ends the worker's process. Its workers are restarted whenever
they die. One search for paused runs is sent. With `--alone` there is one worker and one run. Control: no replay ends a process."""

import copy
import os
import sys
import threading
import time

from lab import CONTROL, main, need, note, within

ALONE = "--alone" in sys.argv
WORKERS, IDS = (1, [7]) if ALONE else (8, range(90))


def application(tw, app):
    @app.workflow(expose=True)
    async def nap(flow: tw.Flow) -> None:
        if os.environ["LAB_BUILD"] == "2" and flow.id.endswith("7") and not CONTROL:
            note("death")
            time.sleep(0 if ALONE else os.getpid() % 7 * 0.15 + 0.3)  # noqa: ASYNC251
            os._exit(1)
        await flow.sleep(3600)


def case(lab):
    def supervise(own):
        while True:
            own.worker = None
            own.deploy("2")
            own.worker.wait()

    def search():
        need("the new build", lambda: [it["build"] for it in lab.ask("GET", "/v1/workers")["workers"]] == ["2"] * WORKERS, 90)
        time.sleep(1)
        return lab.once("GET", "/v1/runs?state=paused&check_sleepers=true", timeout=30)

    for id in IDS:
        lab.start("nap", id)
    need("the runs to sleep", lambda: len(lab.runs("workflow=app/nap&state=sleeping")) == len(IDS), 90)
    lab.worker.terminate()
    for _ in range(WORKERS):
        threading.Thread(target=supervise, args=[copy.copy(lab)], daemon=True).start()
    if ALONE:
        # A new leader knows nothing of the replay, so one such answer proves nothing.
        is_silent = all(status == 200 and not page["workflows"] for status, page in (search() for _ in range(3)))
        deaths = len(lab.notes("death"))
        return not (is_silent and deaths), f"expected a search that kills the worker to name the run or fail; got {deaths} deaths, and {'no' if is_silent else 'a'} sign"
    status, answered = search()[0], time.monotonic()
    is_quiet = within(40, lambda: time.monotonic() > 10 + max([answered] + [it["at"] for it in lab.notes("death")]))
    late = [it["at"] - answered for it in lab.notes("death") if it["at"] > answered]
    return is_quiet, f"expected workers to stop dying soon after the search's answer ({status}); got {len(late)} more deaths, the last after {max(late, default=0):.0f} s"


main(application, case)
