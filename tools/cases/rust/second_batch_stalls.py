"""A batch of children loses a race, and is started again under new ids. Control: the second batch has other inputs."""

import os
import time

from lab import CONTROL, main, need
import twins_lab  # noqa: F401

SIZE = int(os.environ.get("BATCH", "2000"))


def case(lab):
    run = lab.start("batch", f"{SIZE} {'again' * CONTROL}")
    need("the first batch", lambda: lab.once("GET", f"/v1/runs/app/item/first-{SIZE - 1}")[0] == 200)
    time.sleep(2)
    began, slowest, pings, result = time.monotonic(), 0, [], {}
    lab.once("PUT", f"/v1/workflows/{run.name}/signals/go/0", 0)
    while time.monotonic() < began + 30 and "succeeded" not in str(result):
        sent = time.monotonic()
        pings.append(lab.once("PUT", f"/v1/workflows/app/ping/{len(pings)}", "")[0])
        slowest = max(slowest, time.monotonic() - sent)
        result = lab.once("GET", f"/v1/workflows/{run.name}", timeout=1)[1]
        time.sleep(0.1)
    took, failed, gone = time.monotonic() - began, sum(it != 200 for it in pings), [name for name in lab.nodes if lab.is_gone(name)]
    verdict = f"after {took:.1f} s: {str(result)[:200]}; {failed} of {len(pings)} other runs failed, the slowest took {slowest:.1f} s; nodes gone: {gone}"
    return "succeeded" in str(result) and not failed and not gone, verdict


main(case)
