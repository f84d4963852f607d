"""Nodes have 1 GiB each. 1,500 runs sleep until one moment, and each then gets a report of 900 KB from a step, and ends. No fault.

In the control the reports have 900 bytes. A busy host may spread the load, and then the bug does not show.
So that the case cannot crowd out others, its files are on a small tmpfs, and its workers' heaps have a limit too.
"""

import os
import re
import time
from pathlib import Path

import lab
from harness import disks, waiting

RUNS, MEMORY, FILES_MB = 1500, 1 << 30, 3000
CODE = """
const shop = service("shop"), report = (id) => id.padEnd(CONTROL ? 900 : 900_000, "x");
const make = shop.handler("make", (state) => report(state.key));
shop.workflow("monthly", { expose: true }, async (flow, due) => {
  await flow.sleepUntil(new Date(due));
  return (await flow.call(make, { key: flow.id })).length;
});
await serve(shop);
"""


def case(it: lab.Lab) -> tuple[bool, str, object]:
    os.makedirs(nodes := f"{it.root}/m0/nodes")
    disks.tmpfs(nodes, FILES_MB)
    spawn = it.spawn
    it.spawn = lambda name, command: spawn(name, ["prlimit", f"--data={MEMORY}", "--core=0", *command])
    it.up()
    it.spawn = spawn
    for is_last in False, True:
        it.worker(CODE, wait=is_last, NODE_OPTIONS="--max-old-space-size=1024")

    # From here on nothing is required of the cluster, which may be down.
    due = time.time() + 8
    start = lambda number: time.time() < due and it.ask("PUT", f"/v1/workflows/shop/monthly/r{number}?wait=false", int(due * 1000))
    waiting.each(start, range(RUNS), 48)

    def failures() -> list[str]:
        logs = "".join(path.read_text(errors="replace") for path in Path(it.folder, "logs").glob("*.log"))
        return re.findall(r"memory allocation of .*|failed to allocate .*", logs)

    def have_ended() -> bool:
        time.sleep(0.5)
        status, found = it.ask("GET", "/v1/runs?ended=false&limit=1", timeout=2)
        return status == 200 and found is not None and not found["workflows"]

    lab.within(40, lambda: failures() or have_ended())
    found = failures()
    return not found, "runs wait for memory, and every node lives", found[:1] or "that"


lab.main(case)
