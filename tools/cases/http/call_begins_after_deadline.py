"""An idle Rust worker is frozen, and is then sent an idempotent call with a deadline of 3 s. The node closes its connection
after 10 s, another worker makes the undo, and the run ends. The first worker wakes, and only now reads the call.

The control kills it in place of waking it.
"""

import os
import signal
import time
from pathlib import Path

import lab

RUN = "/v1/workflows/trips/stay/1"


def case():
    cluster, program = lab.Cluster("tidewater").up(), lab.under("CARGO_TARGET_DIR", "release/http-late_effect")

    def serve(service):
        count = lambda: len(cluster.ask("GET", "/v1/workers")["workers"])
        before = count()
        worker = lab.spawn([program, "worker", "--cluster", cluster.dir, service], "worker.log", env={**os.environ, "HOTEL": lab.path("hotel")})
        lab.until(lambda: count() > before, "the worker")
        cluster.settle()
        time.sleep(1)
        return worker

    serve("trips")
    first = serve("hotel")
    first.send_signal(signal.SIGSTOP)
    began = time.monotonic()
    cluster.ask("PUT", RUN + "?wait=false", done=(202,))
    serve("hotel")
    lab.say(lab.until(lambda: (it := cluster.call("GET", RUN))[0] == 200 and it[1], "the run's end"))
    calls = lambda: Path(lab.path("hotel")).read_text().split()
    lab.need(calls() == ["release"], f"the call was to go to the frozen worker: {calls()}")
    first.send_signal(signal.SIGKILL if lab.CONTROL else signal.SIGCONT)
    late = time.monotonic() - began
    time.sleep(2)
    return calls() == ["release"], "no attempt begins after the deadline of 3 s", f"{calls()} after {late:.0f} s"


lab.main(case, lab.build_rust)
