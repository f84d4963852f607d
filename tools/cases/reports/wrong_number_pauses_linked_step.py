"""A client gives a Python workflow -1, which that passes to a linked step that takes a `u32`. That is a defect, and no wait for another build.
So where defects fail their steps, the run must fail.

The control sends 1.
"""

import os
from typing import Any

import lab

CODE = """
create = Service.elsewhere("accounts").step("create", tuple[str, int], None)
@shop.workflow(expose=True)
async def join(flow: Flow, deposit: int) -> None:
    await flow.call(create, ("ada", deposit), key="ada")
serve(shop)
"""


def case(it: lab.Lab) -> tuple[bool, str, str]:
    def settled() -> dict[str, Any] | None:
        run = it.insist("GET", "/v1/runs/shop/join/1")[1]
        return run if run["state"] in ("succeeded", "failed", "paused") else None

    it.program = os.path.abspath(os.environ["TIDEWATER_BIN"]) + "/transfers"
    it.up("cluster", "--fail-on-defect")
    it.worker(CODE)
    it.start("join", 1, 1 if lab.CONTROL else -1)
    run = lab.need(120, settled, "an end or a pause")
    expected = "succeeded" if lab.CONTROL else "failed"
    return run["state"] == expected, f"the run has {expected}", f"{run['state']}: {run['reason']}"


lab.main(case)
