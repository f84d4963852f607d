"""The same code, deployed on Python 3.12 or later after 3.11, does not fit the journals of its runs.

It needs both kinds of Python: on the PATH, or installed side by side.
"""

import asyncio
import shutil
import subprocess
import sys
from pathlib import Path

import lab
from tidewater import Flow, Service, Signal, View

shop, approve, stage = Service("shop", shards=1), Signal("approve"), View("stage", str)


@shop.workflow(expose=True, signals=[approve], views=[stage])
async def order(flow: Flow) -> None:
    flow.publish(stage, "waiting")
    await asyncio.gather(*(asyncio.wait_for(flow.signal(approve), 3600) for _ in range(2)))


def python(*minors):
    for minor in minors:
        for path in shutil.which(f"python3.{minor}"), *Path(sys.base_prefix).parent.glob(f"3.{minor}*/bin/python3"):
            if path and subprocess.run([path, "-c", "import asyncio, ssl"], capture_output=True, check=False).returncode == 0:
                return path
    raise LookupError(f"no Python 3.{minors[0]}")


def case(it):
    it.python = python(11)
    it.restart_worker()
    it.client.start(order, id="1")
    lab.until(lambda: it.client.view(order, stage, id="1"), "the wait")
    it.python = python(11) if lab.CONTROL else python(12, 13, 14)
    it.restart_worker()
    for id in "ab":
        it.client.signal(order, approve, None, id="1", signal_id=id)
    state = it.settle(order, "1", 10).state
    assert it.workers[0].poll() is None, "the worker did not start"
    return state == "succeeded", "the run to end under the same code", state


lab.main(case, shop)
