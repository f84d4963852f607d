"""One machine's clock is 70 s ahead while a run ends there. It is mended, and somebody lists the runs. Control: nobody lists them."""

import json
import os
import time

from lab import CONTROL, main, need


def application(tw, app):
    @app.workflow(expose=True)
    async def job(flow: tw.Flow, _: None) -> None:
        pass


def case(lab):
    def restart(env):
        lab.kill_node("node-1")
        need("its end", lambda: not os.path.exists(f"/proc/{lab.nodes['node-1']['pid']}/fd/0"))
        time.sleep(0.5)
        lab.start_node("node-1", env)
        time.sleep(2)
        lab.wait_until_ready()

    def run_some(prefix):
        return [lab.ask("PUT", f"/v1/workflows/app/job/{prefix}{number}", None) for number in range(12)]

    lab.set_clocks(70)
    restart(lab.with_fake_clock())
    need("its lead", lambda: any(it["leader"] == "node-1" and it["name"].startswith("app/") for it in lab.shards()))
    run_some("early")
    then = time.monotonic()
    restart(lab.env)
    if not CONTROL:
        lab.ask("GET", "/v1/runs?workflow=app/job&state=any&limit=2")
    ahead = 70 - (time.monotonic() - then)
    time.sleep(max(0, ahead - 58))
    began = time.time_ns() // 1000
    run_some("late")
    found = lab.runs(f"workflow=app/job&state=any&since={began - 10**6}&until={time.time_ns() // 1000 + 10**6}")
    got = f"{len(found)}, after a listing whose newest run was {ahead:.0f} s ahead; at {began}: {json.dumps(lab.history('job', 'late0'))[:300]}"
    return len(found) == 12, f"expected a search by time to find the 12 runs that have just ended, with every clock right; got {got}"


main(application, case, flags=["--threads", "1"])
