"""Four runs crash one piece of linked code, one after another. Then the cluster is well, and a run with a sound input begins.

By default the code is an at-most-once call. With --idempotent it is a call that has three attempts. With --child it is a workflow,
and the sound run joins an ended run of that. In the control there are only two crashes.
"""

import os
import sys
import time
from pathlib import Path

import lab

SOUND = "sound".ljust(20, ".")
CRASHING, OTHER = ("tell", "tell") if "--idempotent" in sys.argv else ("parse", "join") if "--child" in sys.argv else ("pay", "pay")


def case() -> tuple[bool, str, object]:
    program = lab.under("CARGO_TARGET_DIR", "release/http-fragile")
    cluster = lab.Cluster(program).up("--shards", "1", env={**os.environ, "OUTSIDE": lab.path("outside")})
    Path(lab.path("outside")).touch()
    cluster.ask("PUT", "/v1/workflows/shop/parse/shared", SOUND)
    for number in range(2 if lab.CONTROL else 4):
        time.sleep(5 * (number == 3))
        cluster.ask("PUT", f"/v1/workflows/shop/{CRASHING}/p{number}?wait=false", f"!{number}".ljust(20, "."), done=(200, 202))
        lab.until(lambda run=f"/v1/runs/shop/{CRASHING}/p{number}": has_crashed(cluster.ask("GET", run)), "the crash", 100)
        cluster.settle()
    route = f"/v1/workflows/shop/{OTHER}/sound"
    run = lab.until(lambda: (it := cluster.clear("PUT", route, SOUND))[0] == 200 and it[1], "the sound run", 100)
    return run["status"] == "succeeded", "the sound run succeeds, if late", f"{run}; the outside got {Path(lab.path('outside')).read_text().split()}"


def has_crashed(run: dict) -> bool:
    return run["state"] == "failed" or "kill it, or mend" in str(run)


lab.main(case, lab.build_rust)
